//! Where to send: functions with no state, over what is known of each of a peer's paths.

use std::time::Duration;

use smallvec::SmallVec;
use tessa_clock::Mono;

use super::links::PartId;
use super::peer::Peer;
use super::route::{PathKey, PathState};
use super::tuning::{
    AFTERMATH, BREACH, EXCESS_COST, GRACE, HEAVY, HEAVY_SCORE, ONSET, RETRY, SETBACK, TOGETHER,
    TRIAL, UNCONFIRMED,
};
use super::{Context, PROMISE};
use crate::spread;

/// A candidate that is neither expired nor signed down. Times are in seconds.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Rating {
    pub place: usize,
    pub key: Option<PathKey>,
    pub is_current: bool,
    /// The peer has a [`preference`](super::preference), which allows it.
    pub is_shared: bool,
    /// Its own packets have shown a heavy loss.
    pub is_lossy: bool,
    /// It has lately lost one at a queue, or at what a router says is one.
    pub overflows: bool,
    /// Its usual round trip, and how much slower it has been measured.
    pub delay: f32,
    pub surplus: f32,
    /// The chances that it has a hostile part, and that a message on it would break promise 4.
    pub guilt: f32,
    pub exposure: f32,
    /// By how many packets the largest lasting loss score of its parts passes what chance explains.
    pub excess: f32,
    /// The acks that would clear its suspects, and all its parts.
    pub owed_by_suspects: u32,
    pub owed: u32,
    /// It would take the peer back to a part that it has left for a loss, and has yet to pass a trial.
    pub is_untried: bool,
    pub is_noticed: bool,
    pub is_failing: bool,
    /// It has not acked since another path was cut.
    pub is_unheard: bool,
    /// It has acked the search that is on, or else in the last second.
    pub is_acked: bool,
    /// A probe of the search's latest stage is under way on it.
    pub is_awaited: bool,
    pub lost: u8,
    pub used_at: Mono,
}

/// The exposure that bars a path.
const BARRED: f32 = ONSET / 4.0;

pub(super) type Ratings = SmallVec<[Rating; 32]>;

impl Rating {
    /// Whether messages keep off it while they have any other way.
    pub fn is_barred(&self) -> bool {
        self.exposure > BARRED || self.excess > 0.0
    }

    /// Whether it may take a message that has a path already.
    pub fn is_fit(&self) -> bool {
        !self.is_barred() && !self.is_noticed && !self.is_failing && !self.is_convicted()
    }

    pub fn is_convicted(&self) -> bool {
        self.guilt > 1.0 - HEAVY
    }

    /// The price of what speaks against it. A notice may be false, so it counts for less than a link that
    /// is known to lose. The root makes small chances of breaking the promise count.
    pub fn risk(&self) -> f32 {
        let facts = 2.0 * f32::from(self.is_failing) + 4.0 * f32::from(self.is_noticed);
        let breach = self.exposure.sqrt() + (1.0 - (1.0 - self.guilt) / HEAVY).clamp(0.0, 1.0);
        // A hostile part that lets an ack through is not dead.
        let loss = self.guilt * if self.is_acked { HEAVY } else { 1.0 };
        SETBACK * (loss + facts + f32::from(self.overflows))
            + BREACH * breach
            + EXCESS_COST * self.excess
    }

    pub fn cost(&self) -> f32 {
        self.delay + self.surplus + self.risk()
    }

    /// The same for what the current path has no room for, which a full line takes as far as its limit allows.
    pub fn cost_as_detour(&self) -> f32 {
        Rating { overflows: false, ..*self }.cost()
    }
}

/// A key to order by. Floats that are not negative order as their bits do.
pub(super) fn order(cost: f32) -> u32 {
    debug_assert!(cost >= 0.0);
    cost.to_bits()
}

/// The path for messages, on this `stage` of a search.
///
/// From the second stage only an ack counts, or the hope of one, so no wrong estimate can keep a message
/// from a path that works. With no search on, a path is taken for its speed only once it has acked and is clear.
/// Before the second stage, mere doubts about its own path send no peer back to a part that it has left.
pub(super) fn best(paths: &[Rating], stage: u8) -> Option<Rating> {
    let own = paths.iter().find(|it| it.is_current);
    let present = own.map_or(0.0, |it| it.delay + it.surplus);
    // What a search has found is not left for a path that still owes it an ack.
    let is_owing =
        |it: &Rating| it.is_awaited && !it.is_acked && own.is_some_and(|own| own.is_acked);
    let is_hope = |it: &Rating| it.is_awaited && !(it.is_untried && it.is_failing);
    let may_stay = own.is_some_and(|it| !it.is_noticed && !it.is_lossy);
    let key = |it: &Rating| match stage {
        0 | 1 if may_stay && it.is_untried => (true, order(it.cost())),
        0 if it.is_current || it.is_acked && it.owed_by_suspects == 0 => (false, order(it.cost())),
        0 => (
            it.is_failing || is_owing(it),
            order(it.cost().max(present + it.risk()) + it.delay / 16.0),
        ),
        _ if it.is_acked => (false, order(it.cost())),
        _ => (stage > 2 || stage == 2 && !is_hope(it), order(it.cost() + SETBACK)),
    };
    paths.iter().min_by_key(|it| key(it)).copied()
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
    while !common.is_empty() || cover.len() < width {
        let key = |it: &Rating| {
            let shared = parts(it.place).iter().filter(|&&id| used.has(id)).count() as f32;
            let is_idle = common.iter().all(|id| parts(it.place).contains(id));
            (is_idle, order(it.cost() + SETBACK * shared / parts(base).len().max(1) as f32))
        };
        let is_new = |it: &&Rating| {
            !it.is_noticed && it.place != base && cover.iter().all(|other| other.place != it.place)
        };
        match paths.iter().filter(is_new).map(|it| (key(it), it)).min_by_key(|it| it.0) {
            Some(((is_idle, _), next)) if !is_idle || cover.len() < width => {
                common.retain(|id| parts(next.place).contains(id));
                used.extend(parts(next.place));
                cover.push(*next);
            }
            _ => break,
        }
    }
    cover
}

/// A bit for each part.
#[derive(Default)]
struct PartSet(SmallVec<[u64; 64]>);

impl PartSet {
    fn extend(&mut self, ids: &[PartId]) {
        for &id in ids {
            let word = (id / u64::BITS) as usize;
            self.0.resize(self.0.len().max(word + 1), 0);
            self.0[word] |= 1 << (id % u64::BITS);
        }
    }

    fn has(&self, id: PartId) -> bool {
        self.0.get((id / u64::BITS) as usize).is_some_and(|word| word >> (id % u64::BITS) & 1 == 1)
    }
}

/// Puts first the paths that have waited longest for a packet.
pub(super) fn in_turn(paths: &mut [Rating]) {
    paths.sort_by_key(|it| (it.used_at, order(it.cost())));
}

impl Peer {
    /// Gathers what is known of each usable candidate.
    pub fn judge(&mut self, cx: &mut Context) -> Ratings {
        let now = cx.now.mono;
        if !self.steering.was_overloaded || now - cx.health.weighed_at >= RETRY {
            cx.health.estimate.weigh(now);
            cx.health.weighed_at = now;
        }
        self.steering.suspects.refresh(&cx.health.estimate, now);
        let candidates = cx.routes.all[self.route].candidates.len();
        let mut keys: SmallVec<[_; 64]> = smallvec::smallvec![None; candidates];
        for &key in self.known() {
            cx.paths[key].place.into_iter().for_each(|place| keys[place] = Some(key));
        }
        let cut_at = self.cuts(cx).max();
        let barred_by = self.cuts(cx).filter(|&at| now - at >= GRACE).max();
        let node_delay = self.node_delay(cx);
        let judge = |(place, key): (usize, Option<PathKey>)| {
            let mut it = self.judge_parts(place, node_delay, cx)?;
            let (state, search) = (key.map(|key| &cx.paths[key]), &self.steering.search);
            let acked = state.map(|it| it.acked);
            it.is_unheard = acked < cut_at;
            it.exposure += if acked < barred_by { ONSET } else { 0.0 };
            let Some(state @ PathState { record, .. }) = state else { return Some(it) };
            it.exposure += if record.drops_replies(now) { ONSET } else { 0.0 };
            let since = if search.stage > 0 { search.since } else { now - PROMISE - record.rtt };
            let is_acked = !record.is_failing() && record.passed >= since.max(Mono(1));
            Some(Rating {
                key,
                is_current: key == self.current(),
                surplus: state.surplus(node_delay).as_secs_f32(),
                is_failing: record.is_failing(),
                is_acked,
                is_awaited: state.awaited > 0 && record.missed < search.widened,
                lost: record.lost,
                is_untried: it.is_untried && !(is_acked && record.run >= TRIAL),
                overflows: record.overflow > 0,
                owed: it.owed.max(record.overflow.into()),
                is_lossy: record.lossy_since().is_some(),
                used_at: state.used_at,
                ..it
            })
        };
        let mut paths = keys.into_iter().enumerate().filter_map(judge).collect();
        self.keep_shared(&mut paths, cx);
        paths
    }

    fn judge_parts(&self, place: usize, node_delay: Duration, cx: &Context) -> Option<Rating> {
        let (route, estimate) = (&cx.routes.all[self.route], &cx.health.estimate);
        let candidate = Some(&route.candidates[place]).filter(|it| cx.now.wall < it.expiry)?;
        let mut it = Rating { place, is_shared: candidate.is_shared, ..Rating::default() };
        let mut hash = self.steering.salt;
        it.is_noticed = cx.links.is_any_reported(route.links(place));
        if it.is_noticed && route.links(place).iter().any(|&id| cx.links[id].down) {
            return None;
        }
        for &id in route.parts(place) {
            hash = (hash ^ id).wrapping_mul(0x9e37_79b1);
            if !estimate.is_watched(id) {
                continue;
            }
            if estimate.guilt(id) > 0.0 && !route.unavoidable.contains(&id) {
                (it.guilt, it.owed) =
                    (it.guilt + estimate.guilt(id), it.owed.max(estimate.owed(id)));
            }
            // Only a part that has lost this peer's messages can cost it the promise, whoever is blamed.
            let (loss_score, is_suspect) =
                (estimate.loss_score(id), self.steering.suspects.has(id));
            let lost =
                loss_score.lasting(cx.now.mono) * if is_suspect { 1.0 } else { estimate.guilt(id) };
            if lost > HEAVY_SCORE.into() && !route.unavoidable.contains(&id) {
                (it.excess, it.owed) =
                    (it.excess.max(lost - f32::from(HEAVY_SCORE)), it.owed.max(loss_score.owed()));
            }
            let (exposure, owed) = self.steering.suspects.get(id);
            let is_left = || self.current().is_some_and(|key| !cx.paths[key].parts.contains(&id));
            it.is_untried |=
                (exposure > BARRED || is_suspect && lost > HEAVY_SCORE.into()) && is_left();
            (it.exposure, it.owed_by_suspects) =
                (it.exposure + exposure, it.owed_by_suspects.max(owed));
        }
        // Ordinary batching is left out, so that a calm network's paths can be forecast.
        let usual = candidate.announced + TOGETHER * candidate.nodes.into();
        let batching = node_delay.saturating_sub(4 * TOGETHER) * candidate.nodes.into();
        let delay = (usual + spread(usual, (hash >> 24) as u8) + batching).as_secs_f32();
        Some(Rating { delay, owed: it.owed.max(it.owed_by_suspects), ..it })
    }

    /// When its paths were cut, while that speaks against others too. Links fail together, and only the
    /// first of their link states tells that the rest are coming. A link that works again says nothing.
    pub fn cuts<'a>(&'a self, cx: &'a Context) -> impl Iterator<Item = Mono> {
        let now = cx.now.mono;
        self.known().iter().map(|&key| &cx.paths[key]).filter_map(move |state| {
            let cut_at = state.record.cut_at.filter(|&at| now - at < UNCONFIRMED)?;
            let is_settled = |&id: &_| match &cx.links[id] {
                link if link.down => now - link.down_at >= AFTERMATH,
                link => link.mended_at > cut_at,
            };
            (!state.links.iter().any(is_settled)).then_some(cut_at)
        })
    }

    /// What a node adds to a round trip, at best. The host's own figure may all come from one slow link.
    fn node_delay(&self, cx: &Context) -> Duration {
        let measured = self.known().iter().filter_map(|&key| {
            let state @ PathState { record, .. } = &cx.paths[key];
            let rtt = if self.current() == Some(key) { record.least_rtt } else { record.rtt };
            (cx.now.mono - record.sampled < PROMISE + record.rtt && !rtt.is_zero())
                .then(|| state.node_delay(rtt))
        });
        measured.fold(cx.rtt.batching(1), Duration::min)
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
        best(paths, stage).unwrap().place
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
