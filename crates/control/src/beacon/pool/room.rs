//! How many more segments a pool may take beside those that it must keep.

use tessa_path::set::Need;

use super::cover_of;
use crate::beacon::entry::Entry;
use crate::beacon::parts::Cover;

/// A pool holds so many more than its share.
const BEYOND_SHARE: usize = 32;

/// And so many more that avoid what all others pass through. So a neighbour that fills the pool with ever
/// better offers cannot keep out a way round itself.
const FOR_WAYS_ROUND: usize = 16;

pub(super) struct Room {
    limit: usize,
    taken: usize,
    cover: Cover,
}

impl Room {
    pub fn beside<'a>(staying: impl ExactSizeIterator<Item = &'a Entry>, share: usize) -> Room {
        Room { limit: share + BEYOND_SHARE, taken: staying.len(), cover: cover_of(staying) }
    }

    /// Whether one more fits.
    pub fn take(&mut self, entry: &Entry) -> bool {
        let is_way_round = || self.cover.need_of(&entry.route, u32::MAX) <= Need::NoSpare;
        let fits =
            self.taken < self.limit || self.taken < self.limit + FOR_WAYS_ROUND && is_way_round();
        if fits {
            self.taken += 1;
            self.cover.add(&entry.route, entry.latency_us());
        }
        fits
    }

    /// How many more of any kind do.
    pub fn left(&self) -> usize {
        self.limit.saturating_sub(self.taken)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::beacon::route::tests::route;

    #[test]
    fn a_pool_that_one_neighbour_has_filled_takes_only_a_way_round_it() {
        let via = |member, link| Entry::new(route(&[(1, 1, link), (1, member, link), (1, 99, 0)]));
        let staying = Vec::from_iter((1..=63).map(|link| via(2, link)));
        let mut room = Room::beside(staying.iter(), 32);
        let taken = [via(2, 64), via(2, 65), via(3, 66), via(3, 67)].map(|it| room.take(&it));
        assert_eq!((taken, room.left()), ([true, false, true, false], 0));
    }
}
