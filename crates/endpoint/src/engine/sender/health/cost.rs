//! Sums up what is known of each of a peer's paths, and puts a price on it.

use std::time::Duration;

use smallvec::SmallVec;
use tessa_clock::Mono;
use tessa_underlay::prefetch;

use super::estimate::Estimate;
use super::{HostHealth, PathHealth};
use crate::engine::sender::paths::{PartId, PathKey, PathState, Paths, Route, entry};
use crate::engine::sender::recovery::{HostRtt, Search};
use crate::engine::sender::tuning::{
    AFTERMATH, BREACH, EXCESS_COST, GRACE, HEAVY, HEAVY_SCORE, ONSET, PROMISE, RETRY, SETBACK,
    TOGETHER, TRIAL, UNCONFIRMED,
};
use crate::spread;

/// What speaks for and against one candidate that is neither expired nor signed down. Times are in seconds.
#[derive(Clone, Copy, Debug, Default)]
pub struct Rating {
    pub place: usize,
    pub key: Option<PathKey>,
    pub is_current: bool,
    /// The peer has stated a preference, which allows this path.
    pub is_shared: bool,
    /// Its own packets have shown a heavy loss.
    pub is_lossy: bool,
    /// It has lately lost a packet at a reported queue.
    pub overflows: bool,
    /// That loss was real, while another path delivers with none, and the peer has no limit.
    pub is_last_resort: bool,
    /// Its usual round trip, and how much slower it has been measured.
    pub delay: f32,
    pub surplus: f32,
    /// That was within the last second.
    pub is_measured: bool,
    /// The networks on it.
    pub nodes: u8,
    /// The chances that it has a hostile part, and that a message on it would break promise 4.
    pub guilt: f32,
    pub exposure: f32,
    /// By how many packets the highest lasting loss score of its parts passes what chance explains.
    pub excess: f32,
    /// The acks that would clear its suspects, and all its parts.
    pub owed_by_suspects: u32,
    pub owed: u32,
    /// It would take the peer back to a part that it has left for a loss, and has yet to pass a trial.
    pub is_untried: bool,
    /// A router's notice says that one of its links is down.
    pub is_noticed: bool,
    /// The last that is known of it is a loss.
    pub is_failing: bool,
    /// It has had acks in the last few seconds, and no loss counts against it.
    pub is_blameless: bool,
    /// It has had no ack since another path was cut.
    pub is_unheard: bool,
    /// It has had an ack during the search that is on, or else in the last second.
    pub is_acked: bool,
    /// A probe of the search's latest stage is under way on it.
    pub is_awaited: bool,
    /// Its recent losses.
    pub lost: u8,
    pub used_at: Mono,
}

/// A part's share of a [`Rating`].
#[derive(Clone, Copy, Default)]
struct Charge {
    guilt: f32,
    exposure: f32,
    excess: f32,
    owed: u32,
    owed_as_suspect: u32,
    is_untried: bool,
}

/// The charges of the comparison that is under way. Most parts are on many of a peer's paths.
#[derive(Default)]
pub(super) struct Charges {
    comparison: u64,
    by_part: Vec<(u64, Charge)>,
}

impl Charges {
    #[inline]
    fn get(&mut self, id: PartId, work_out: impl FnOnce() -> Charge) -> Charge {
        let known = entry(&mut self.by_part, id);
        if known.0 != self.comparison {
            *known = (self.comparison, work_out());
        }
        known.1
    }
}

/// The exposure that bars a path.
const BARRED: f32 = ONSET / 4.0;

pub type Ratings = SmallVec<[Rating; 32]>;

impl Rating {
    /// Whether messages keep off it while they have any other way.
    pub fn is_barred(&self) -> bool {
        self.exposure > BARRED || self.excess > 0.0 || self.is_last_resort
    }

    /// Whether it may take a message that has a path already.
    pub fn is_fit(&self) -> bool {
        !self.is_barred() && !self.is_noticed && !self.is_failing && !self.is_convicted()
    }

    /// Whether it can take traffic from `other` and lengthen no queue: it is no longer, or has just shown that it has none.
    pub fn adds_no_load_to(&self, other: &Rating) -> bool {
        self.nodes <= other.nodes || self.is_measured && self.surplus == 0.0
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
        // As for a part that is both convicted and suspect.
        let breach = breach + 2.0 * f32::from(self.is_last_resort);
        SETBACK * (loss + facts + f32::from(self.overflows))
            + BREACH * breach
            + EXCESS_COST * self.excess
    }

    pub fn cost(&self) -> f32 {
        self.delay + self.surplus + self.risk()
    }

    /// Its cost for what the current path has no room for, which a full line takes as far as its limit allows.
    pub fn cost_as_detour(&self) -> f32 {
        Rating { overflows: false, ..*self }.cost()
    }
}

/// A key to order costs by. Floats that are not negative order as their bits do.
pub fn order(cost: f32) -> u32 {
    debug_assert!(cost >= 0.0);
    cost.to_bits()
}

/// Puts first the paths that have waited longest for a packet.
pub fn in_turn(ratings: &mut [Rating]) {
    ratings.sort_by_key(|it| (it.used_at, order(it.cost())));
}

impl HostHealth {
    /// Starts loading all that a comparison reads, which would wait for each part in turn.
    fn prefetch_to_compare(&self, route: &Route) {
        let candidates = (0..route.candidates.len()).map(|place| route.parts(place));
        prefetch(&route.candidates[..]);
        candidates.clone().for_each(prefetch);
        for &id in candidates.flatten().filter(|&&id| self.estimate.is_watched(id)) {
            self.estimate.prefetch(id);
            self.charges.by_part.get(id as usize).into_iter().for_each(prefetch);
        }
    }
}

impl PathHealth {
    /// Rates each usable candidate.
    pub fn costs(
        &mut self,
        search: &Search,
        host: &mut HostHealth,
        rtt: &HostRtt,
        paths: Paths,
    ) -> Ratings {
        let now = paths.now;
        host.estimate.weigh(now);
        self.suspects.refresh(&host.estimate, now);
        host.charges.comparison += 1;
        let mut keys: SmallVec<[_; 64]> = smallvec::smallvec![None; paths.route().candidates.len()];
        for (key, state) in paths.known() {
            state.place.into_iter().for_each(|place| keys[place] = Some(key));
        }
        host.prefetch_to_compare(paths.route());
        let cut_at = cuts(paths).max();
        let barred_by = cuts(paths).filter(|&at| now - at >= GRACE).max();
        let node_delay = node_delay(rtt, paths);
        let has_sound_path = paths.known().any(|(_, PathState { record, .. })| {
            record.has_passed_lately(now) && !record.has_lost_at_a_queue(now)
        });
        let rate = |(place, key): (usize, Option<PathKey>)| {
            let mut it = self.rate_parts(place, node_delay, host, paths)?;
            let state = key.map(|key| &paths[key]);
            let acked = state.map(|it| it.timing.acked());
            it.is_unheard = acked < cut_at;
            it.exposure += if acked < barred_by { ONSET } else { 0.0 };
            let Some(state @ PathState { record, timing, .. }) = state else { return Some(it) };
            it.exposure += if record.drops_replies(now) { ONSET } else { 0.0 };
            let since = if search.stage > 0 { search.since } else { now - PROMISE - record.rtt };
            let is_acked = !record.is_failing() && record.passed >= since.max(Mono(1));
            let usual = state.announced + node_delay * state.nodes.into();
            Some(Rating {
                key,
                is_current: key == paths.current(),
                surplus: record.slower_than(usual).as_secs_f32(),
                is_failing: record.is_failing(),
                is_measured: now - record.sampled < PROMISE + record.rtt,
                is_blameless: !record.is_failing()
                    && it.owed == 0
                    && record.overflow == 0
                    && record.has_passed_lately(now),
                is_acked,
                is_awaited: timing.awaited() > 0 && record.missed < search.widened,
                lost: record.lost,
                is_untried: (it.is_untried || record.overflow > 0 && key != paths.current())
                    && !(is_acked && record.run >= TRIAL),
                overflows: record.overflow > 0,
                is_last_resort: has_sound_path && record.has_lost_at_a_queue(now),
                owed: it.owed.max(record.overflow.into()),
                is_lossy: record.lossy_since().is_some(),
                used_at: timing.used_at(),
                ..it
            })
        };
        keys.into_iter().enumerate().filter_map(rate).collect()
    }

    /// Rates a candidate by its parts alone.
    fn rate_parts(
        &self,
        place: usize,
        node_delay: Duration,
        host: &mut HostHealth,
        paths: Paths,
    ) -> Option<Rating> {
        let (route, links) = (paths.route(), paths.links());
        let candidate = Some(&route.candidates[place]).filter(|_| !paths.is_expired(place))?;
        let (nodes, is_shared) = (candidate.nodes, candidate.is_shared);
        let (mut it, mut hash) =
            (Rating { place, nodes, is_shared, ..Rating::default() }, self.salt);
        it.is_noticed = links.is_any_reported(route.links(place));
        if it.is_noticed && route.links(place).iter().any(|&id| links[id].down) {
            return None;
        }
        for &id in route.parts(place) {
            hash = (hash ^ id).wrapping_mul(0x9e37_79b1);
            if host.estimate.is_watched(id) {
                let part = host.charges.get(id, || self.charge(id, &host.estimate, paths));
                (it.guilt, it.exposure) = (it.guilt + part.guilt, it.exposure + part.exposure);
                (it.excess, it.owed) = (it.excess.max(part.excess), it.owed.max(part.owed));
                it.owed_by_suspects = it.owed_by_suspects.max(part.owed_as_suspect);
                it.is_untried |= part.is_untried;
            }
        }
        // Ordinary batching is left out, so that a calm network's paths can be forecast.
        let usual = candidate.announced + TOGETHER * candidate.nodes.into();
        let batching = node_delay.saturating_sub(4 * TOGETHER) * candidate.nodes.into();
        let delay = (usual + spread(usual, (hash >> 24) as u8) + batching + candidate.in_routers)
            .as_secs_f32();
        Some(Rating { delay, owed: it.owed.max(it.owed_by_suspects), ..it })
    }

    /// What one part adds to the rating of each path over it.
    fn charge(&self, id: PartId, estimate: &Estimate, paths: Paths) -> Charge {
        let (exposure, owed_as_suspect) = self.suspects.get(id);
        let mut it = Charge { exposure, owed_as_suspect, ..Charge::default() };
        let is_avoidable = !paths.route().unavoidable.contains(&id);
        if estimate.guilt(id) > 0.0 && is_avoidable {
            (it.guilt, it.owed) = (estimate.guilt(id), estimate.owed(id));
        }
        // Only a part that has lost this peer's messages can cost it the promise, whoever is blamed.
        let (score, is_suspect) = (estimate.loss_score(id), self.suspects.has(id));
        let lost = score.lasting(paths.now) * if is_suspect { 1.0 } else { estimate.guilt(id) };
        if lost > HEAVY_SCORE.into() && is_avoidable {
            (it.excess, it.owed) = (lost - f32::from(HEAVY_SCORE), it.owed.max(score.owed()));
        }
        let is_left = || paths.current().is_some_and(|key| !paths[key].parts.contains(&id));
        it.is_untried = (exposure > BARRED || is_suspect && lost > HEAVY_SCORE.into()) && is_left();
        it
    }

    /// When the costs may have changed with no event, for a peer that has chosen the `best`.
    pub fn costs_hold_until(&self, best: &Rating, was_overloaded: bool, paths: Paths) -> Mono {
        let now = paths.now;
        if best.exposure > 0.0 {
            // The estimate changes all the time, and tells no peer.
            return now + if was_overloaded { RETRY } else { RETRY / 8 };
        }
        let bars = cuts(paths).map(|at| at + GRACE).filter(|&at| at > now);
        bars.fold(self.suspects.changes_at(now), Mono::min)
    }
}

/// When a peer's paths were cut, while that speaks against its other paths too. Links fail together, and only
/// the first of their link states tells that the rest are coming. A link that works again says nothing.
fn cuts(paths: Paths) -> impl Iterator<Item = Mono> {
    paths.known().filter_map(move |(_, state)| {
        let cut_at = state.record.cut_at.filter(|&at| paths.now - at < UNCONFIRMED)?;
        let is_settled = |&id: &_| match &paths.links()[id] {
            link if link.down => paths.now - link.down_at >= AFTERMATH,
            link => link.mended_at > cut_at,
        };
        (!state.links.iter().any(is_settled)).then_some(cut_at)
    })
}

/// What a node adds to a round trip, at best. The host's own figure may all come from one slow link.
fn node_delay(host: &HostRtt, paths: Paths) -> Duration {
    let measured = paths.known().filter_map(|(key, state @ PathState { record, .. })| {
        let rtt = if paths.current() == Some(key) { record.least_rtt } else { record.rtt };
        (paths.now - record.sampled < PROMISE + record.rtt && !rtt.is_zero())
            .then(|| rtt.saturating_sub(state.announced) / state.nodes.into())
    });
    measured.fold(host.batching(1), Duration::min)
}
