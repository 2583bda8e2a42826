//! The sets that a host holds. Its routes share them, and make their paths of them.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::time::Duration;

use foldhash::fast::FixedState;
use tessa_clock::{Mono, Now, Wall};
use tessa_path::set::{Breadth, Fetched, SegmentSet, SetKind, SetName};
use tessa_path::{Segment, Verified};

/// A set that no fetch asked for in this time is dropped. Paths keep their own segments.
const UNUSED_FOR: Duration = Duration::from_secs(7_200);

/// The same for one whose segments have all expired.
const EXPIRED_UNUSED_FOR: Duration = Duration::from_secs(60);

/// How many segments a set keeps beside its last answer: one more answer's worth.
const MAX_EXTRA: usize = 64;

#[derive(Default)]
pub(super) struct Sets(BTreeMap<SetName, Held>);

#[derive(Default)]
pub(super) struct Held {
    /// The last answer. `None` if there have only been answers to questions that named what to avoid.
    pub fetched: Option<Fetched>,
    /// The segments of those, and the ones of earlier answers that the last lacked since it had gaps.
    extra: Vec<Verified<Segment>>,
    /// The trust store's count of losses when the last answer's signers were judged.
    pub losses: u64,
    used: Mono,
}

impl Sets {
    pub fn get(&self, name: SetName) -> Option<&Held> {
        self.0.get(&name)
    }

    pub fn fetched(&self, name: SetName) -> Option<&Fetched> {
        self.get(name)?.fetched.as_ref()
    }

    /// Changes when any of these sets does, or its gaps.
    pub fn stamp(&self, names: &[SetName]) -> u64 {
        let each = |&name| self.fetched(name).map(|it| (it.set.digest(), it.gaps.bits()));
        FixedState::default().hash_one(Vec::from_iter(names.iter().map(each)))
    }

    /// Whether there has been an answer for some set of this kind, if only an empty one.
    pub fn holds(&self, kind: SetKind) -> bool {
        let mut sets = self.0.range(SetName { kind, breadth: Breadth::Few, local: false }..);
        sets.next().is_some_and(|(name, _)| name.kind == kind)
    }

    /// Every segment of this kind, whatever breadth it came in. Some may have lapsed.
    pub fn of_kind(&self, kind: SetKind) -> impl Iterator<Item = &Verified<Segment>> {
        let sets = self.0.range(SetName { kind, breadth: Breadth::Few, local: false }..);
        sets.take_while(move |(name, _)| name.kind == kind).flat_map(|(_, held)| held.segments())
    }

    /// Takes an answer, unless a later question was answered first.
    pub fn replace(&mut self, name: SetName, fetched: &Fetched, losses: u64, now: Wall) {
        let held = self.0.entry(name).or_default();
        if held.fetched.as_ref().is_some_and(|old| old.asked > fetched.asked) {
            return;
        }
        let has_gaps = fetched.gaps.partial || fetched.gaps.reduced;
        let earlier =
            held.fetched.as_ref().filter(|_| has_gaps).map_or(&[][..], |it| it.set.segments());
        let kept = earlier.iter().chain(&held.extra).filter(|_| has_gaps);
        held.extra = missing_from(&fetched.set, kept, now);
        (held.fetched, held.losses, held.used) = (Some(fetched.clone()), losses, fetched.asked);
    }

    /// Takes the answer to a question that named what to avoid.
    pub fn add(&mut self, name: SetName, fetched: &Fetched, now: Wall) {
        let held = self.0.entry(name).or_default();
        let others = missing_from(&fetched.set, held.extra.iter(), now);
        held.extra = fetched.set.segments().iter().cloned().chain(others).take(MAX_EXTRA).collect();
        held.used = fetched.asked;
    }

    pub fn forget_unused(&mut self, now: Now) {
        self.0.retain(|_, held| {
            let has_expired =
                held.segments().map(|it| it.expiry()).max().is_some_and(|last| last < now.wall);
            now.mono - held.used < if has_expired { EXPIRED_UNUSED_FOR } else { UNUSED_FOR }
        });
    }
}

impl Held {
    pub fn segments(&self) -> impl Iterator<Item = &Verified<Segment>> {
        self.fetched.iter().flat_map(|fetched| fetched.set.segments()).chain(&self.extra)
    }
}

fn missing_from<'a>(
    set: &SegmentSet,
    others: impl Iterator<Item = &'a Verified<Segment>>,
    now: Wall,
) -> Vec<Verified<Segment>> {
    let is_missing = |old: &&Verified<Segment>| {
        old.servable(now) && set.segments().binary_search_by_key(&old.id(), |s| s.id()).is_err()
    };
    others.filter(is_missing).take(MAX_EXTRA).cloned().collect()
}
