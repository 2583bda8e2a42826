//! SCION's path policy (ACL and sequence), written apart from the endpoints' own.

use crate::graph::{End, Exit, Name};

/// What a sender allows. The default forbids only what all do: to leave a domain and enter it again.
#[derive(Clone, Debug, Default)]
pub struct Policy {
    acl: Vec<(bool, Predicate)>,
    sequence: Option<Pattern>,
}

/// A policy that the checker cannot read.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("cannot read {0:?} in a path policy")]
pub struct BadPolicy(pub String);

/// One network on a path, with the interfaces by which the path enters and leaves it (0: none).
#[derive(Clone, Copy, Debug)]
struct Hop {
    name: Name,
    enters: u16,
    leaves: u16,
}

#[derive(Clone, Copy, Debug, Default)]
struct Predicate {
    name: Name,
    first: u16,
    second: Option<u16>,
}

#[derive(Clone, Debug)]
enum Pattern {
    Hop(Predicate),
    Chain(Vec<Pattern>),
    Either(Vec<Pattern>),
    Repeat { inner: Box<Pattern>, optional: bool, many: bool },
}

/// How deep a sequence's brackets may nest.
const MAX_DEPTH: usize = 64;

impl Policy {
    /// Reads ACL entries such as `"- 2-ff00:2:7"`, and a sequence such as `"1 0* 2"`.
    pub fn new(acl: &[String], sequence: Option<&str>) -> Result<Policy, BadPolicy> {
        let entry = |text: &String| {
            let (sign, rest) = text.trim().split_at_checked(1).unwrap_or_default();
            let predicate = match rest.trim() {
                "" => Predicate::default(),
                rest => Predicate::parse(rest)?,
            };
            matches!(sign, "+" | "-").then_some((sign == "+", predicate))
        };
        let acl = acl.iter().map(|text| entry(text).ok_or_else(|| BadPolicy(text.clone())));
        let sequence = sequence.filter(|text| !text.trim().is_empty()).map(|text| {
            let mut rest = text;
            let pattern = Pattern::chain(&mut rest, 0).filter(|_| rest.trim().is_empty());
            pattern.ok_or_else(|| BadPolicy(text.to_owned()))
        });
        Ok(Policy { acl: acl.collect::<Result<_, _>>()?, sequence: sequence.transpose()? })
    }

    /// Whether a sender with this policy may use the path.
    pub fn allows(&self, path: &[Exit]) -> bool {
        let returns = |(place, exit): (usize, &Exit)| {
            let there = exit.to.0.domain();
            exit.from.0.domain() != there
                && path[..place].iter().any(|e| e.from.0.domain() == there)
        };
        !path.iter().enumerate().any(returns)
            && path.iter().all(|exit| self.allows_link(exit))
            && self.sequence.as_ref().is_none_or(|pattern| {
                let hops = hops(path);
                pattern.ends(&hops, 1, false) >> hops.len() & 1 == 1
            })
    }

    /// Whether the ACL lets a packet over this link, in this direction.
    pub(crate) fn allows_link(&self, exit: &Exit) -> bool {
        self.allows_interface(exit.from, false) && self.allows_interface(exit.to, true)
    }

    /// Whether some path that begins like this could match the sequence.
    pub(crate) fn allows_start(&self, path: &[Exit]) -> bool {
        self.sequence.as_ref().is_none_or(|pattern| {
            let mut hops = hops(path);
            hops.pop();
            pattern.ends(&hops, 1, true) >> hops.len() & 1 == 1
        })
    }

    fn allows_interface(&self, End(name, id): End, entering: bool) -> bool {
        let applies = |predicate: &Predicate| {
            let wanted = predicate.second.filter(|_| !entering).unwrap_or(predicate.first);
            predicate.names(name) && (wanted == 0 || wanted == id)
        };
        let entry = self.acl.iter().find(|(_, predicate)| applies(predicate));
        entry.map_or(self.acl.is_empty(), |(allow, _)| *allow)
    }
}

fn hops(path: &[Exit]) -> Vec<Hop> {
    let mut hops = Vec::with_capacity(path.len() + 1);
    let mut enters = 0;
    // No SCION path is longer; the bound keeps positions within a `u128`.
    for exit in path.iter().take(100) {
        hops.push(Hop { name: exit.from.0, enters, leaves: exit.from.1 });
        enters = exit.to.1;
    }
    hops.extend(path.last().map(|exit| Hop { name: exit.to.0, enters, leaves: 0 }));
    hops
}

impl Predicate {
    fn parse(text: &str) -> Option<Predicate> {
        let (name, interfaces) = text.split_once('#').unwrap_or((text, "0"));
        let name = if name.contains('-') { name.parse() } else { format!("{name}-0").parse() };
        let (first, second) = match interfaces.split_once(',') {
            Some((first, second)) => (first, Some(second.parse().ok()?)),
            None => (interfaces, None),
        };
        Some(Predicate { name: name.ok()?, first: first.parse().ok()?, second })
    }

    fn names(&self, name: Name) -> bool {
        [0, name.domain()].contains(&self.name.domain())
            && [0, name.number()].contains(&self.name.number())
    }

    fn matches(&self, hop: &Hop) -> bool {
        self.names(hop.name)
            && match self.second {
                Some(out) => {
                    [0, hop.enters].contains(&self.first) && [0, hop.leaves].contains(&out)
                }
                None => [0, hop.enters, hop.leaves].contains(&self.first),
            }
    }
}

impl Pattern {
    fn chain(text: &mut &str, depth: usize) -> Option<Pattern> {
        let mut parts = Vec::new();
        while !text.trim_start().is_empty() && !text.trim_start().starts_with(')') {
            let mut choices = vec![Pattern::repeated(text, depth)?];
            while take(text, '|') {
                choices.push(Pattern::repeated(text, depth)?);
            }
            parts.push(Pattern::Either(choices));
        }
        (!parts.is_empty()).then_some(Pattern::Chain(parts))
    }

    fn repeated(text: &mut &str, depth: usize) -> Option<Pattern> {
        let inner = if take(text, '(') {
            let inner = (depth < MAX_DEPTH).then(|| Pattern::chain(text, depth + 1))??;
            take(text, ')').then_some(inner)?
        } else {
            let start = text.trim_start();
            let end = start.find(|c: char| c.is_whitespace() || "?+*|()".contains(c));
            let (word, rest) = start.split_at(end.unwrap_or(start.len()));
            *text = rest;
            Pattern::Hop(Predicate::parse(word)?)
        };
        let (mut optional, mut many) = (false, false);
        while let Some(sign) = "?+*".chars().find(|sign| take(text, *sign)) {
            optional |= sign != '+';
            many |= sign != '?';
        }
        Some(Pattern::Repeat { inner: Box::new(inner), optional, many })
    }

    /// The positions (one bit each) where a match can end, if it begins at one of `starts`.
    /// With `open`, the hops may go on, so whatever is asked for past their end matches.
    fn ends(&self, hops: &[Hop], starts: u128, open: bool) -> u128 {
        match self {
            Pattern::Hop(predicate) => {
                let matching = hops.iter().enumerate().filter(|(_, hop)| predicate.matches(hop));
                let matching = matching.fold(0, |bits, (i, _)| bits | 1 << i);
                (starts & matching) << 1 | if open { starts & 1 << hops.len() } else { 0 }
            }
            Pattern::Chain(parts) => parts.iter().fold(starts, |at, p| p.ends(hops, at, open)),
            Pattern::Either(parts) => parts.iter().fold(0, |at, p| at | p.ends(hops, starts, open)),
            Pattern::Repeat { inner, optional, many } => {
                let mut all = inner.ends(hops, starts, open);
                let mut fresh = if *many { all & !starts } else { 0 };
                while fresh != 0 {
                    fresh = inner.ends(hops, fresh, open) & !all;
                    all |= fresh;
                }
                if *optional { all | starts } else { all }
            }
        }
    }
}

fn take(text: &mut &str, sign: char) -> bool {
    text.trim_start().strip_prefix(sign).map(|rest| *text = rest).is_some()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::graph::example;

    /// 1-11 #1>3 1-1 #2>1 2-1 #2>2 2-2
    fn path() -> Vec<Exit> {
        let exit = |(name, id): (&str, u16)| example().exit(End(name.parse().unwrap(), id));
        [("1-11", 1), ("1-1", 2), ("2-1", 2)].into_iter().filter_map(exit).collect()
    }

    #[test]
    fn the_first_matching_acl_entry_decides_each_interface() {
        for (acl, allowed) in [
            (&["- 3", "+"][..], true),
            (&["- 2", "+"], false),
            (&["+ 2-1", "+ 2-2", "- 2", "+"], true),
            (&["- 1-1#2", "+"], false),
            (&["- 1-1#2,3", "+"], true),
            (&["- 1-1#3,9", "+"], false),
            (&["+ 1", "-"], false),
        ] {
            let entries: Vec<_> = acl.iter().map(|entry| entry.to_string()).collect();
            assert_eq!(Policy::new(&entries, None).unwrap().allows(&path()), allowed, "{acl:?}");
        }
    }

    #[test]
    fn a_sequence_matches_the_whole_path() {
        for (sequence, allowed) in [
            ("0*", true),
            ("1+ 2+", true),
            ("1+ 2", false),
            ("1-11#0,1 1-1#3,2 0 2-2#2", true),
            ("1 1-2|1-1 2*", true),
            ("(1 1)|(3 3) 3? (2-1|2-2)+", true),
            ("0* 1-2 0*", false),
        ] {
            let policy = Policy::new(&[], Some(sequence)).unwrap();
            assert_eq!(policy.allows(&path()), allowed, "{sequence}");
            assert!(!allowed || (1..=3).all(|n| policy.allows_start(&path()[..n])), "{sequence}");
        }
        assert!(!Policy::new(&[], Some("2 0*")).unwrap().allows_start(&path()[..1]));
    }

    proptest! {
        #[test]
        fn any_text_is_read_or_refused(text in "[-+0-2#,:|*?() é]{0,24}") {
            for policy in [Policy::new(&[], Some(&text)), Policy::new(&[text], None)] {
                if let Ok(policy) = policy && policy.allows(&path()) {
                    prop_assert!(policy.allows_start(&path()));
                }
            }
        }
    }
}
