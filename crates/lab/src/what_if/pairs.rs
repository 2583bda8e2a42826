//! Many pairs of members, in few words.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use tessa_wire::IsdAs;

/// Senders, each with a receiver. The two directions are two pairs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Pairs {
    /// How many.
    pub count: usize,
    /// Each pair is in just one. The largest comes first.
    pub groups: Vec<Group>,
}

/// Each of some senders, with each of some receivers but itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Group {
    /// The senders.
    pub from: Vec<IsdAs>,
    /// The receivers.
    pub to: Vec<IsdAs>,
}

impl Pairs {
    /// Every one of them.
    pub fn each(&self) -> impl Iterator<Item = (IsdAs, IsdAs)> {
        self.groups.iter().flat_map(Group::each)
    }
}

impl Group {
    /// Every pair in it.
    pub fn each(&self) -> impl Iterator<Item = (IsdAs, IsdAs)> {
        let all = self.from.iter().flat_map(|from| self.to.iter().map(move |to| (*from, *to)));
        all.filter(|(from, to)| from != to)
    }
}

/// Senders with the same receivers make a group. So do those that differ only by themselves.
impl FromIterator<(IsdAs, IsdAs)> for Pairs {
    fn from_iter<I: IntoIterator<Item = (IsdAs, IsdAs)>>(pairs: I) -> Pairs {
        let mut receivers = BTreeMap::<_, BTreeSet<_>>::new();
        pairs.into_iter().for_each(|(from, to)| _ = receivers.entry(from).or_default().insert(to));
        let count = receivers.values().map(BTreeSet::len).sum();
        let with = |from: &IsdAs, to: &BTreeSet<_>| to | &BTreeSet::from([*from]);
        let mut votes = BTreeMap::<_, usize>::new();
        for key in receivers.iter().flat_map(|(from, to)| [to.clone(), with(from, to)]) {
            *votes.entry(key).or_default() += 1;
        }
        let mut senders = BTreeMap::<_, Vec<_>>::new();
        for (from, to) in receivers {
            let wider = with(&from, &to);
            senders
                .entry(if votes[&wider] > votes[&to] { wider } else { to })
                .or_default()
                .push(from);
        }
        let groups = senders.into_iter().map(|(to, from)| Group { from, to: Vec::from_iter(to) });
        let mut groups = Vec::from_iter(groups);
        groups.sort_by_key(|it| (std::cmp::Reverse(it.from.len() * it.to.len()), it.from[0]));
        Pairs { count, groups }
    }
}
