//! When each session must next be tended.

use tessa_clock::Mono;

use super::SessionKey;
use crate::engine::ahead::place_of;

type Chore = (Mono, SessionKey);

/// A tournament among all sessions, four at a time.
///
/// Every other message moves its session's time. That is one cache line here, whose place is known beforehand,
/// and seldom a second. A search tree took a dozen, one after another.
#[derive(Default)]
pub(super) struct Chores {
    /// The earliest of the group at `n` is also at place `n - 1`, counted through all groups.
    groups: Vec<Group>,
    /// The first of the groups that have a place for each session.
    leaves: usize,
    first: Option<Chore>,
}

#[derive(Clone, Copy)]
#[repr(align(64))]
struct Group([Chore; 4]);

impl Chores {
    #[inline]
    pub fn first(&self) -> Option<Chore> {
        self.first
    }

    /// Starts loading a session's place.
    #[inline]
    pub fn prefetch(&self, key: SessionKey) {
        let group = self.groups.as_ptr().wrapping_add(self.leaves + place_of(key) / 4);
        tessa_underlay::prefetch_at(group);
    }

    /// Gives a session its time, which may be never.
    pub fn set(&mut self, key: SessionKey, at: Mono) {
        while self.leaves + place_of(key) / 4 >= self.groups.len() {
            self.grow();
        }
        let (mut place, mut chore) = (4 * self.leaves + place_of(key), (at, key));
        loop {
            let Group(group) = &mut self.groups[place / 4];
            let earliest = |[a, b, c, d]: [Chore; 4]| a.min(b).min(c.min(d));
            let before = earliest(*group);
            group[place % 4] = chore;
            chore = earliest(*group);
            if chore == before {
                return;
            } else if place < 4 {
                return self.first = Some(chore).filter(|it| it.0 != Mono::NEVER);
            }
            place = place / 4 - 1;
        }
    }

    #[cold]
    fn grow(&mut self) {
        let (leaves, idle) = (self.groups.len(), Group([(Mono::NEVER, SessionKey::default()); 4]));
        let old = std::mem::replace(
            self,
            Chores { groups: vec![idle; 4 * leaves + 1], leaves, first: None },
        );
        let chores = old.groups[old.leaves..].iter().flat_map(|it| it.0);
        chores.filter(|it| it.0 != Mono::NEVER).for_each(|(at, key)| self.set(key, at));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;
    use slotmap::KeyData;

    use super::*;

    proptest! {
        #[test]
        fn the_first_is_the_earliest_and_of_those_the_lowest(
            steps in prop::collection::vec((prop_oneof![0..6u64, 0..300u64], prop::option::of(0..9u64)), 0..300),
        ) {
            let (mut chores, mut times) = (Chores::default(), BTreeMap::new());
            for (place, at) in steps {
                let key = SessionKey::from(KeyData::from_ffi(place));
                chores.set(key, at.map_or(Mono::NEVER, Mono));
                times.insert(key, at);
                let all = times.iter().filter_map(|(&key, &at)| Some((Mono(at?), key)));
                prop_assert_eq!(chores.first(), all.min());
            }
        }
    }
}
