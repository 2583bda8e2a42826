//! Sums up what is known of each of a peer's paths, and puts a price on it.

use std::time::Duration;

use smallvec::SmallVec;
use tessa_clock::Mono;

use super::charges::Charges;
use super::{HostHealth, PathHealth};
use crate::engine::sender::paths::{PathKey, PathState, Paths};
use crate::engine::sender::recovery::{HostRtt, Search};
use crate::engine::sender::tuning::{
    AFTERMATH, BREACH, EXCESS_COST, GRACE, HEAVY, ONSET, PROMISE, RETRY, SETBACK, TOGETHER, TRIAL,
    UNCONFIRMED,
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

/// The exposure that bars a path.
pub(super) const BARRED: f32 = ONSET / 4.0;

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

impl PathHealth {
    /// Rates each usable candidate. A peer that `is_limited` needs even a full line's room.
    pub fn costs(
        &mut self,
        search: &Search,
        is_limited: bool,
        host: &mut HostHealth,
        rtt: &HostRtt,
        paths: Paths,
    ) -> Ratings {
        let now = paths.now;
        host.estimate.weigh(now);
        self.suspects.refresh(&host.estimate, now);
        paths.route().prefetch_to_compare();
        let mut keys: SmallVec<[_; 64]> = smallvec::smallvec![None; paths.route().candidates.len()];
        for (key, state) in paths.known() {
            state.place.into_iter().for_each(|place| keys[place] = Some(key));
        }
        host.charges.work_out(&host.estimate, &self.suspects, paths);
        let cut_at = cuts(paths).max();
        let barred_by = cuts(paths).filter(|&at| now - at >= GRACE).max();
        let node_delay = node_delay(rtt, paths);
        let has_sound_path = paths.known().any(|(_, PathState { record, .. })| {
            record.has_passed_lately(now) && !record.has_lost_at_a_queue(now)
        });
        let rate = |(place, key): (usize, Option<PathKey>)| {
            let mut it = self.rate_parts(place, node_delay, &host.charges, paths)?;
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
                is_last_resort: !is_limited && has_sound_path && record.has_lost_at_a_queue(now),
                owed: it.owed.max(record.overflow.into()),
                is_lossy: record.lossy_since().is_some(),
                used_at: timing.used_at(),
                ..it
            })
        };
        keys.into_iter().enumerate().filter_map(rate).collect()
    }

    /// Rates a candidate by its parts alone.
    #[inline]
    fn rate_parts(
        &self,
        place: usize,
        node_delay: Duration,
        charges: &Charges,
        paths: Paths,
    ) -> Option<Rating> {
        let route = paths.route();
        let candidate = &route.candidates[place];
        let (sum, hash) = charges.sum(route.parts_in_all(place), self.salt);
        if sum.is_down || paths.is_expired(place) {
            return None;
        }
        // Ordinary batching is left out, so that a calm network's paths can be forecast.
        let usual = candidate.announced + TOGETHER * candidate.nodes.into();
        let batching = node_delay.saturating_sub(4 * TOGETHER) * candidate.nodes.into();
        let delay = (usual + spread(usual, (hash >> 24) as u8) + batching + candidate.in_routers)
            .as_secs_f32();
        Some(Rating {
            place,
            nodes: candidate.nodes,
            is_shared: candidate.is_shared,
            delay,
            guilt: sum.guilt,
            exposure: sum.exposure,
            excess: sum.excess,
            owed: sum.owed.max(sum.owed_as_suspect),
            owed_by_suspects: sum.owed_as_suspect,
            is_untried: sum.is_untried,
            is_noticed: sum.is_reported,
            ..Rating::default()
        })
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
