//! Where to send: functions with no state, over what is known of each of a peer's paths.

use smallvec::SmallVec;

use crate::engine::sender::health::{Rating, Ratings, order};
use crate::engine::sender::paths::PartId;
use crate::engine::sender::tuning::SETBACK;

/// The path for messages, on this `stage` of a search.
///
/// From the second stage only an ack counts, or the hope of one, so no wrong estimate can keep a message
/// from a path that works. With no search on, a path is taken for its speed only once it is acked and clear,
/// or was left for a false alarm.
/// Before the second stage, mere doubts about its own path send no peer back to a part that it has left. Nor does
/// one whose path `is_bound` take a longer one then, unless that has proved prompt, or a timeout has borne out a notice.
pub(super) fn best(
    paths: &[Rating],
    stage: u8,
    is_bound: impl Fn(&Rating) -> bool,
) -> Option<Rating> {
    let own = paths.iter().find(|it| it.is_current);
    let present = own.map_or(0.0, |it| it.delay + it.surplus);
    // What a search has found is not left for a path that still owes it an ack.
    let is_owing =
        |it: &Rating| it.is_awaited && !it.is_acked && own.is_some_and(|own| own.is_acked);
    let is_hope = |it: &Rating| it.is_awaited && !(it.is_untried && it.is_failing);
    let may_stay = own.is_some_and(|it| !it.is_noticed && !it.is_lossy);
    let is_home = |it: &Rating| it.is_blameless && own.is_some_and(|own| it.delay < own.delay);
    let key = |it: &Rating| match stage {
        0 | 1 if may_stay && it.is_untried => (true, order(it.cost())),
        0 if it.is_current || (it.is_acked || is_home(it)) && it.owed_by_suspects == 0 => {
            (false, order(it.cost()))
        }
        0 => (
            it.is_failing || is_owing(it),
            order(it.cost().max(present + it.risk()) + it.delay / 16.0),
        ),
        _ if it.is_acked => (false, order(it.cost())),
        _ => (stage > 2 || stage == 2 && !is_hope(it), order(it.cost() + SETBACK)),
    };
    let bound = own.filter(|it| stage < 2 && !(it.is_noticed && it.is_failing) && is_bound(it));
    let is_open = |it: &&Rating| bound.is_none_or(|own| it.adds_no_load_to(own));
    paths.iter().filter(is_open).min_by_key(|it| key(it)).copied()
}

/// Where there are queues, takes each path to be as slow as the slowest, unless it has just shown that it is far
/// less so. Such paths then compare by their usual delay, which takes a peer home.
///
/// A longer path loads more links. Flows that fled from each queue would keep all of them full, like calls that
/// overflow in a telephone network without trunk reservation.
pub fn level_delays(paths: &mut [Rating]) {
    let most = paths.iter().filter(|it| it.is_measured).map(|it| it.surplus).fold(0.0, f32::max);
    // A delay that takes much of promise 4's second is worth fleeing from.
    let level = most.min(SETBACK);
    for it in paths {
        it.surplus =
            if it.is_measured { level.min(4.0 * it.surplus).max(it.surplus) } else { level };
    }
}

/// At least `width` paths that have little in common with `base` and each other. They go on until
/// no avoidable part of the `lost` path is common to all: whichever has failed, some path does without it.
pub(super) fn cover<'a>(
    paths: &[Rating],
    [lost, base]: [usize; 2],
    width: usize,
    parts: impl Fn(usize) -> &'a [PartId],
) -> Ratings {
    let mut common = SmallVec::<[_; 16]>::from_slice(parts(base));
    let (mut cover, mut used) = (Ratings::new(), PartSet::default());
    used.extend(&common);
    common.retain(|id| parts(lost).contains(id));
    let others = paths.iter().filter(|it| !it.is_noticed && it.place != base);
    let mut others =
        SmallVec::<[_; 32]>::from_iter(others.map(|it| (it, it.cost(), parts(it.place))));
    let length = parts(base).len().max(1) as f32;
    while !common.is_empty() || cover.len() < width {
        // A path is idle if it has all that is common. That is asked only of one that can win.
        let mut best: Option<((bool, u32), usize)> = None;
        for (index, &(_, cost, parts)) in others.iter().enumerate() {
            let price = order(cost + SETBACK * used.count(parts) as f32 / length);
            let beats = |key| best.is_none_or(|best| key < best.0);
            if beats((common.is_empty(), price))
                && let key = (common.iter().all(|id| parts.contains(id)), price)
                && beats(key)
            {
                best = Some((key, index));
            }
        }
        let Some((_, index)) = best.filter(|it| !it.0.0 || cover.len() < width) else { break };
        let (next, _, parts) = others.remove(index);
        common.retain(|id| parts.contains(id));
        used.extend(parts);
        cover.push(*next);
    }
    cover
}

/// A bit for each part.
#[derive(Default)]
struct PartSet(SmallVec<[u64; 128]>);

impl PartSet {
    fn extend(&mut self, ids: &[PartId]) {
        for &id in ids {
            let word = (id / u64::BITS) as usize;
            self.0.resize(self.0.len().max(word + 1), 0);
            self.0[word] |= 1 << (id % u64::BITS);
        }
    }

    /// How many of these it has.
    fn count(&self, ids: &[PartId]) -> u32 {
        let words = &self.0[..];
        let word = |id: PartId| words.get((id / u64::BITS) as usize).copied().unwrap_or(0);
        ids.iter().map(|&id| (word(id) >> (id % u64::BITS) & 1) as u32).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each takes 10 ms longer than the one before.
    fn paths<const N: usize>() -> [Rating; N] {
        std::array::from_fn(|place| Rating {
            place,
            delay: 0.01 * (place + 1) as f32,
            ..Rating::default()
        })
    }

    fn pick(paths: &[Rating], stage: u8) -> usize {
        best(paths, stage, |_| false).unwrap().place
    }

    #[test]
    fn a_peer_returns_only_to_a_path_that_is_acked_but_leaves_a_failing_one_at_once() {
        let mut all = paths::<2>();
        assert_eq!(pick(&all, 0), 0);
        all[1].is_current = true;
        assert_eq!(pick(&all, 0), 1);
        assert_eq!(pick(&[Rating { is_acked: true, ..all[0] }, all[1]], 0), 0);
        assert_eq!(pick(&[all[0], Rating { is_failing: true, ..all[1] }], 0), 0);
    }

    #[test]
    fn the_one_path_that_acks_a_wide_search_is_taken_whatever_speaks_against_it() {
        let mut all = paths::<3>();
        all[2] = Rating { is_acked: true, guilt: 3.0, exposure: 3.0, is_noticed: true, ..all[2] };
        all[1].is_awaited = true;
        assert_eq!([1, 2, 3].map(|stage| pick(&all, stage)), [0, 1, 2]);
        let found = [all[1], Rating { is_current: true, ..all[2] }];
        assert_eq!(pick(&found, 0), 2, "and it is kept");
        all[1].is_awaited = false;
        assert_eq!(pick(&all, 2), 2);
    }

    #[test]
    fn a_notice_moves_a_peer_but_not_onto_a_link_that_has_lost_its_messages() {
        let mut all = paths::<2>();
        all[0] = Rating { is_current: true, is_noticed: true, ..all[0] };
        assert_eq!(pick(&all, 1), 1);
        all[1].exposure = 0.5;
        assert_eq!(pick(&all, 1), 0);
    }

    #[test]
    fn a_cover_avoids_each_part_that_any_path_avoids_however_slow() {
        let parts: [&[PartId]; 5] = [&[0, 1, 2], &[0, 1, 3], &[0, 1, 4], &[0, 5, 2], &[0, 6, 7]];
        let mut all = paths::<5>();
        (all[3].delay, all[4].is_noticed) = (9.0, true);
        let places = |width| {
            Vec::from_iter(cover(&all, [0; 2], width, |it| parts[it]).iter().map(|it| it.place))
        };
        assert_eq!([places(0), places(8)], [vec![1, 3], vec![1, 3, 2]]);
        assert!(
            cover(&all, [4, 0], 0, |it| parts[it]).is_empty(),
            "it avoids the lost path already"
        );
    }
}
