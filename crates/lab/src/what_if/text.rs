//! An answer, for people.

use std::fmt;

use tessa_wire::IsdAs;

use super::{Answer, Failure, Harm, Kind, Pairs};

/// JSON has the groups and the names beyond these.
const GROUPS: usize = 6;
const NAMES: usize = 3;

impl fmt::Display for Answer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{} members; {} pairs, counting each direction", self.members, self.pairs)?;
        for name in &self.unknown_in_policies {
            writeln!(f, "A policy names {name}, which is not in the topology")?;
        }
        if self.undecided.count > 0 {
            list(f, "Undecided, since their policy is too intricate to search", &self.undecided)?;
        }
        if self.unreachable.count > 0 {
            list(f, "No allowed path, even with no failure", &self.unreachable)?;
        }
        let more = if self.failed.is_empty() { "" } else { "more " };
        if !self.failed.is_empty() {
            writeln!(f, "\nFailed: {}", some_of(&self.failed))?;
            list(f, "Cut off", &self.cut_off)?;
        }
        writeln!(f)?;
        for (kind, pairs) in &self.no_spare {
            let what = if *kind == Kind::Member { "member in between" } else { kind.word() };
            list(f, &format!("No spare for one {more}{what}"), pairs)?;
        }
        if !self.worst.is_empty() {
            let next = if self.failed.is_empty() { "single" } else { "next" };
            writeln!(f, "\n{:>8}  {:>8}  The worst {next} failures", "cut off", "moved")?;
        }
        for Harm { failure, cut_off, moved } in &self.worst {
            writeln!(f, "{:>8}  {moved:>8}  {failure}", cut_off.count)?;
        }
        Ok(())
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {}", self.kind.word(), self.name)?;
        self.far_end.map_or(Ok(()), |end| write!(f, " to {end}"))
    }
}

impl Kind {
    fn word(self) -> &'static str {
        match self {
            Kind::Link => "link",
            Kind::Router => "router",
            Kind::Member => "member",
        }
    }
}

fn list(f: &mut fmt::Formatter<'_>, title: &str, Pairs { count, groups }: &Pairs) -> fmt::Result {
    writeln!(f, "{title}: {count} {}", if *count == 1 { "pair" } else { "pairs" })?;
    for group in groups.iter().take(GROUPS) {
        let [from, to] = [&group.from, &group.to].map(|it| some_of::<IsdAs>(it));
        writeln!(f, "{:>8}  from {from} to {to}", group.each().count())?;
    }
    match groups.iter().skip(GROUPS).flat_map(|it| it.each()).count() {
        0 => Ok(()),
        rest => writeln!(f, "{rest:>8}  others, which --json lists"),
    }
}

fn some_of<T: ToString>(all: &[T]) -> String {
    let shown = if all.len() > NAMES + 1 { NAMES } else { all.len() };
    let names = Vec::from_iter(all[..shown].iter().map(T::to_string)).join(", ");
    if shown < all.len() { format!("{names} and {} more", all.len() - shown) } else { names }
}
