//! The ids of a list in an order that all processes share, so that two can compare any span of it by one digest.
//!
//! This is range-based set reconciliation. It costs what the two differ in, and a round trip for each factor of 40
//! in the list's length.

use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use tessa_clock::{Mono, Now};
use tessa_wire::Isd;

use super::{Holdings, Shelf};
use crate::MaterialId;

/// An index that is out of date serves for this long. What it lacks is listed by its place.
const REBUILD_GAP: Duration = Duration::from_secs(1);
/// The bits of a key that follow its domain.
const ID_BITS: u32 = 48;
const PART_BYTES: usize = size_of::<u64>() + size_of::<u128>();

/// A range of keys.
pub type Span = RangeInclusive<u64>;

/// One for each [`Shelf`]. Each is made when it is needed.
#[derive(Default)]
pub struct Indexes([Option<Index>; 3]);

/// One list, as it was at some place.
pub struct Index {
    /// In order: each id's key, and the XOR of all ids up to it.
    sums: Vec<(u64, u128)>,
    /// The place.
    pub up_to: u64,
    made_at: Mono,
}

impl Indexes {
    /// That of what is `held` on a shelf, or was a moment ago.
    pub fn of(&mut self, shelf: Shelf, held: Holdings, now: Now) -> &Index {
        let (index, up_to) = (&mut self.0[shelf as usize], shelf.last(held));
        index.take_if(|it| it.up_to != up_to && it.made_at + REBUILD_GAP <= now.mono);
        index.get_or_insert_with(|| {
            Index::new(shelf.since(0, held, now.wall).map(|it| (it.isd, it.id)), up_to, now.mono)
        })
    }
}

impl Index {
    fn new(ids: impl Iterator<Item = (Isd, MaterialId)>, up_to: u64, made_at: Mono) -> Index {
        let mut sums = Vec::from_iter(ids.map(|(isd, id)| {
            let id = u128::from_be_bytes(id.0);
            (u64::from(isd) << ID_BITS | id as u64 & ((1 << ID_BITS) - 1), id)
        }));
        sums.sort_unstable();
        (1..sums.len()).for_each(|at| sums[at].1 ^= sums[at - 1].1);
        Index { sums, up_to, made_at }
    }

    /// In `room` bytes: the ids in `span`, or else its parts. `None` if there is no room for two of those.
    pub(super) fn describe(&self, span: &Span, room: usize) -> Option<(Bytes, Bytes)> {
        let [start, end] = self.places(span);
        let (count, fit) = (end - start, room / size_of::<MaterialId>());
        if count <= fit {
            let ids = (start..end).map(|at| MaterialId(self.digest([at, at + 1]).to_be_bytes()));
            return Some((MaterialId::join(ids), Bytes::new()));
        }
        // Half full, so that a part that differs can be listed even if the next question is shorter.
        let each = count.div_ceil(Some(room / PART_BYTES).filter(|&it| it >= 2)?).max(fit / 2);
        let mut lasts =
            Vec::from_iter((start + each..end).step_by(each).map(|at| self.sums[at - 1].0));
        lasts.push(*span.end());
        lasts.dedup();
        let (mut first, mut parts) = (*span.start(), Vec::new());
        for last in lasts {
            parts.extend(last.to_be_bytes());
            parts.extend(self.digest(self.places(&(first..=last))).to_be_bytes());
            first = last.saturating_add(1);
        }
        Some((Bytes::new(), parts.into()))
    }

    /// Where another's `parts` of `span` differ from this, within `domains`.
    pub fn differences(&self, span: &Span, parts: &[u8], domains: &[Isd]) -> Vec<Span> {
        let (mut first, mut found) = (*span.start(), Vec::new());
        for part in parts.as_chunks::<PART_BYTES>().0 {
            let (last, digest) = part.split_first_chunk().expect("a part begins with a key");
            let last = u64::from_be_bytes(*last).min(*span.end());
            if self.digest(self.places(&(first..=last))).to_be_bytes() != digest {
                let within = domains.iter().map(|&isd| {
                    let start = u64::from(isd) << ID_BITS;
                    first.max(start)..=last.min(start | ((1 << ID_BITS) - 1))
                });
                found.extend(within.filter(|it| !it.is_empty()));
            }
            first = first.max(last.saturating_add(1));
        }
        found
    }

    fn places(&self, span: &Span) -> [usize; 2] {
        let start = self.sums.partition_point(|it| it.0 < *span.start());
        [start, self.sums.partition_point(|it| it.0 <= *span.end()).max(start)]
    }

    /// Of the ids between two places.
    fn digest(&self, places: [usize; 2]) -> u128 {
        let [before, after] = places.map(|at| at.checked_sub(1).map_or(0, |at| self.sums[at].1));
        before ^ after
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn ids(numbers: std::ops::Range<u32>, domains: u32) -> Vec<(Isd, MaterialId)> {
        numbers
            .map(|n| ((n % domains) as Isd + 1, MaterialId::of([&n.to_be_bytes()[..]])))
            .collect()
    }

    /// What is found lacking in domains 1 to 6, and by how many round trips and questions.
    fn compare(
        own: &[(Isd, MaterialId)],
        other: &[(Isd, MaterialId)],
    ) -> (BTreeSet<MaterialId>, [usize; 2]) {
        let [mine, theirs] = [own, other].map(|it| Index::new(it.iter().copied(), 0, Mono::START));
        let (mut spans, mut found, mut cost) = (vec![0..=u64::MAX], BTreeSet::new(), [0, 0]);
        while !spans.is_empty() {
            cost = [cost[0] + 1, cost[1] + spans.len()];
            for span in std::mem::take(&mut spans) {
                let (ids, parts) = theirs.describe(&span, 1000).unwrap();
                assert!(ids.len() + parts.len() <= 1000);
                found.extend(MaterialId::split(&ids));
                spans.extend(mine.differences(&span, &parts, &[1, 2, 3, 4, 5, 6]));
            }
        }
        own.iter().for_each(|it| _ = found.remove(&it.1));
        (found, cost)
    }

    #[test]
    fn a_comparison_costs_what_differs_and_not_what_is_held() {
        for count in [0, 10, 1_000, 10_000, 100_000] {
            let (own, other) = (ids(0..count, 6), ids(0..count + 1, 6));
            assert_eq!(compare(&own, &own), (BTreeSet::new(), [1, 1]));
            let (found, [trips, questions]) = compare(&own, &other);
            assert!(found.into_iter().eq([other[count as usize].1]));
            assert!(trips <= 3 && questions <= 4, "{count}: {trips}, {questions}");
        }
    }

    #[test]
    fn all_that_is_lacking_is_found_whatever_else_is_held() {
        for (own, other) in [(0..0, 0..5_000), (2_000..9_000, 0..5_000), (0..4_900, 3..5_000)] {
            let lacking =
                other.clone().filter(|it| !own.contains(it)).flat_map(|n| ids(n..n + 1, 6));
            let lacking = BTreeSet::from_iter(lacking.map(|it| it.1));
            assert_eq!(compare(&ids(own, 6), &ids(other, 6)).0, lacking);
        }
    }

    #[test]
    fn a_domain_that_only_the_other_trusts_is_passed_over() {
        let other = ids(0..70_000, 7);
        let own = Vec::from_iter(other.iter().copied().filter(|it| it.0 != 7));
        let (found, [_, questions]) = compare(&own, &other);
        assert!(found.is_empty() && questions <= 2, "{questions}");
    }
}
