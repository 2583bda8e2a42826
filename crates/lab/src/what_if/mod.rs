//! Who loses every path if some things fail, from a topology and its policies alone.
//!
//! The rules for paths and policies are those by which a host [searches the map](tessa_path::map).

mod pairs;
mod part;
#[cfg(test)]
mod tests;
mod text;

use std::cell::LazyCell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use foldhash::HashMap;
use serde::Serialize;
use tessa_path::Policy;
use tessa_path::map::{Prospect, Surveyor};
use tessa_wire::IsdAs;

pub use self::pairs::{Group, Pairs};
pub use self::part::Kind;
use self::part::{Part, Parts};
use crate::topology::LinkEnd;
use crate::{Scenario, parallel};

/// So many senders with one policy and domain share their work. More would leave cores idle.
const SENDERS_TOGETHER: usize = 16;

/// What is asked.
#[derive(Clone, Debug, Default)]
pub struct Question {
    /// The links, routers and members that fail together, as a user names them.
    pub fail: Vec<String>,
    /// Only senders that match one of these count, if there are any.
    pub from: Vec<IsdAs>,
    /// The same for receivers.
    pub to: Vec<IsdAs>,
    /// Every sender's, in place of the scenario's.
    pub policy: Option<Policy>,
    /// How many single failures to list.
    pub top: usize,
}

/// What follows from the failures.
#[derive(Clone, Debug, Serialize)]
pub struct Answer {
    /// In the whole topology.
    pub members: usize,
    /// Those that were asked about, but for those with a failed member at an end.
    pub pairs: usize,
    /// What the senders' policies name and the topology lacks, perhaps by a slip.
    pub unknown_in_policies: BTreeSet<IsdAs>,
    /// What fails.
    pub failed: Vec<Failure>,
    /// The pairs that have no allowed path even before.
    pub unreachable: Pairs,
    /// Those that lose their last.
    pub cut_off: Pairs,
    /// Those for which the search gave up. They are in no other list.
    pub undecided: Pairs,
    /// Of the rest, those that one more failure of each kind would cut off. A pair's own two members do not count.
    pub no_spare: BTreeMap<Kind, Pairs>,
    /// The further single failures that cut off most pairs, and then those that move most.
    pub worst: Vec<Harm>,
}

/// A link, router or member.
#[derive(Clone, Debug, Serialize)]
pub struct Failure {
    /// Which of those.
    pub kind: Kind,
    /// As a question may give it.
    pub name: String,
    /// A link's other end.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub far_end: Option<LinkEnd>,
}

/// What one failure does.
#[derive(Clone, Debug, Serialize)]
pub struct Harm {
    /// What fails.
    #[serde(flatten)]
    pub failure: Failure,
    /// The pairs that lose every allowed path.
    pub cut_off: Pairs,
    /// How many others lose their fastest, and move to a spare.
    pub moved: usize,
}

/// What some pairs come to. It names members by their places.
#[derive(Default)]
struct Tally {
    pairs: usize,
    unreachable: Vec<(u32, u32)>,
    cut_off: Vec<(u32, u32)>,
    undecided: Vec<(u32, u32)>,
    /// Whom each part would cut off, and how many it would move.
    harms: HashMap<Part, (Vec<(u32, u32)>, usize)>,
}

/// Fails if the question names something that the topology lacks.
pub fn answer(scenario: &Scenario, question: &Question) -> Result<Answer> {
    let (networks, parts) = (&scenario.topology.networks, Parts::of(&scenario.topology));
    let mut failed = BTreeSet::new();
    for word in &question.fail {
        failed.extend(parts.named(word).context("--fail")?);
    }
    let chosen = |patterns: &[IsdAs]| -> Result<Vec<u32>> {
        let mut places = BTreeSet::new();
        for pattern in patterns.iter().chain(patterns.is_empty().then_some(&IsdAs(0))) {
            places.extend(parts.members(*pattern)?);
        }
        Ok(places.into_iter().filter(|it| !failed.contains(&Part(Kind::Member, *it))).collect())
    };
    let mut senders = chosen(&question.from).context("--from")?;
    let receivers = chosen(&question.to).context("--to")?;
    let rules = scenario.policies.iter().map(|it| Policy::new(&it.acl, it.sequence.as_deref()));
    let (rules, any) = (rules.collect::<Result<Vec<_>, _>>()?, Policy::default());

    let name = |place: u32| networks[place as usize].isd_as;
    let (whole, left) = (parts.plan_without(&BTreeSet::new()), parts.plan_without(&failed));
    let policy_of = |from| {
        let own = || scenario.policy_of(name(from)).map(|at| &rules[at]);
        question.policy.as_ref().or_else(own).unwrap_or(&any)
    };
    senders.sort_by_cached_key(|from| (policy_of(*from), name(*from)));
    let alike =
        senders.chunk_by(|a, b| (policy_of(*a), name(*a).isd()) == (policy_of(*b), name(*b).isd()));
    let tallies = parallel::map(
        &Vec::from_iter(alike.flat_map(|it| it.chunks(SENDERS_TOGETHER))),
        |senders| {
            let parts_of = &|member, id| parts.at(member, id);
            let [mut whole, mut left] = [&whole, &left].map(|plan| Surveyor::new(plan, parts_of));
            let mut tally = Tally::default();
            for &from in *senders {
                let after = left.survey(name(from), policy_of(from));
                let before = LazyCell::new(|| whole.survey(name(from), policy_of(from)));
                for &to in receivers.iter().filter(|to| **to != from) {
                    let before = || if failed.is_empty() { None } else { before.get(&name(to)) };
                    tally.count((from, to), after.get(&name(to)), before);
                }
            }
            tally
        },
    );
    let tally = tallies.into_iter().fold(Tally::default(), Tally::merged);

    let named = |pairs: &[(u32, u32)]| pairs.iter().map(|it| (name(it.0), name(it.1))).collect();
    let failure =
        |part: Part| Failure { kind: part.0, name: parts.name(part), far_end: parts.far_end(part) };
    let no_spare = [Kind::Link, Kind::Router, Kind::Member].map(|kind| {
        let harms = tally.harms.iter().filter(|(part, _)| part.0 == kind);
        (kind, named(&Vec::from_iter(harms.flat_map(|(_, (pairs, _))| pairs).copied())))
    });
    let mut worst = Vec::from_iter(&tally.harms);
    worst.sort_by_key(|(part, (pairs, moved))| (Reverse((pairs.len(), *moved)), **part));
    let worst = worst.into_iter().take(question.top).map(|(part, (pairs, moved))| Harm {
        failure: failure(*part),
        cut_off: named(pairs),
        moved: *moved,
    });
    Ok(Answer {
        members: networks.len(),
        pairs: tally.pairs,
        unknown_in_policies: (senders.iter().flat_map(|from| policy_of(*from).networks()))
            .collect::<BTreeSet<_>>()
            .into_iter()
            .filter(|named| !networks.iter().any(|it| named.matches(it.isd_as)))
            .collect(),
        failed: failed.iter().copied().map(failure).collect(),
        unreachable: named(&tally.unreachable),
        cut_off: named(&tally.cut_off),
        undecided: named(&tally.undecided),
        no_spare: no_spare.into(),
        worst: worst.collect(),
    })
}

impl Tally {
    fn count<'a>(
        &mut self,
        pair: (u32, u32),
        after: Option<&Prospect<Part>>,
        before: impl FnOnce() -> Option<&'a Prospect<Part>>,
    ) {
        self.pairs += 1;
        match after {
            Some(Prospect::Paths { preferred, needs }) => {
                let ends = [pair.0, pair.1].map(|it| Part(Kind::Member, it));
                for part in preferred.iter().filter(|it| !ends.contains(it)) {
                    let (cut_off, moved) = self.harms.entry(*part).or_default();
                    if needs.contains(part) { cut_off.push(pair) } else { *moved += 1 }
                }
            }
            Some(Prospect::Undecided) => self.undecided.push(pair),
            None => match before() {
                Some(Prospect::Paths { .. }) => self.cut_off.push(pair),
                Some(Prospect::Undecided) => self.undecided.push(pair),
                None => self.unreachable.push(pair),
            },
        }
    }

    fn merged(mut self, other: Tally) -> Tally {
        self.pairs += other.pairs;
        self.unreachable.extend(other.unreachable);
        self.cut_off.extend(other.cut_off);
        self.undecided.extend(other.undecided);
        for (part, (pairs, moved)) in other.harms {
            let harm = self.harms.entry(part).or_default();
            harm.0.extend(pairs);
            harm.1 += moved;
        }
        self
    }
}
