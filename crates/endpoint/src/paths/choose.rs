//! Picks the lanes that a packet takes.
//!
//! Each lane has a cost in time: its announced round trip, plus penalties for measured slowness,
//! for its last packet having been lost, and for each part in doubt. The cheapest wins.

use std::time::Duration;

use slotmap::Key;
use smallvec::SmallVec;
use tessa_clock::Now;

use super::{Lane, LaneKey, PartId, Paths, RouteKey};
use crate::engine::SessionKey;

/// The cost of a lane's last packet having been lost.
const FAILING: Duration = Duration::from_millis(500);
/// A lane counts as slow once it takes this much longer than is usual on this host.
const SLOW_MARGIN: Duration = Duration::from_millis(20);
/// What a spare copy gives up to avoid one more part, and so to save another copy.
const SHARED_PART: Duration = Duration::from_millis(60);
/// A spare copy avoids lanes that cost this much more than the best: those known to be broken.
const HOPELESS: Duration = Duration::from_secs(6);
const RETEST_EVERY: Duration = Duration::from_secs(2);

/// The session that a choice is made for.
#[derive(Clone, Copy)]
pub(crate) struct Chooser {
    pub session: SessionKey,
    pub route: RouteKey,
    /// Gives each session its own favourite among lanes that are nearly as fast.
    pub salt: u32,
    /// Whether it can send probes.
    pub can_probe: bool,
}

pub(crate) struct Choice {
    pub lane: LaneKey,
    pub favourite: Option<Favourite>,
    /// A lane that would have won but for its own record, and is due for a probe.
    pub retest: Option<LaneKey>,
}

/// A lane that won with no penalty on it or on any faster one. It goes on winning until it gets
/// a penalty itself, or its route gets new paths.
#[derive(Clone, Copy)]
pub(crate) struct Favourite {
    pub key: LaneKey,
    edition: u32,
}

struct Cost {
    total: Duration,
    /// The share of it that comes from the lane's own record.
    own: Duration,
    doubted: SmallVec<[PartId; 4]>,
}

impl Cost {
    fn is_plain(&self) -> bool {
        self.own.is_zero() && self.doubted.is_empty()
    }
}

impl Paths {
    /// The cheapest lane, if any path is unexpired and not signed down.
    pub fn best(&mut self, by: Chooser, now: Now) -> Option<Choice> {
        let mut best: Option<(Duration, LaneKey)> = None;
        let (mut retest, mut is_unhindered) = (None, true);
        for index in 0..self.routes[by.route].paths.len() {
            let least = self.routes[by.route].paths[index].latency() * 2;
            if best.is_some_and(|(cost, _)| cost <= least) {
                break;
            }
            let priced = self.price(by, index, now);
            is_unhindered &= priced.as_ref().is_some_and(|(_, cost)| cost.is_plain());
            let Some((lane, cost)) = priced else { continue };
            for &id in &cost.doubted {
                let part = &mut self.parts[id];
                part.missed_at = now.mono;
                if by.can_probe && (cost.doubted.len() == 1 || part.witness.is_none()) {
                    part.witness = Some(by.session);
                }
            }
            if cost.doubted.is_empty() && !cost.own.is_zero() {
                let tried = self.lanes[lane].answered.max(self.lanes[lane].lost);
                retest = Some(retest.map_or((tried, lane), |old| (tried, lane).min(old)));
            }
            best = Some(best.map_or((cost.total, lane), |old| (cost.total, lane).min(old)));
        }
        let (_, lane) = best?;
        let is_due = by.can_probe && now.mono >= self.routes[by.route].retest_at;
        let retest = retest.map(|(_, other)| other).filter(|&other| is_due && other != lane);
        if retest.is_some() {
            self.routes[by.route].retest_at = now.mono + RETEST_EVERY;
        }
        let edition = self.routes[by.route].edition;
        let favourite = is_unhindered.then_some(Favourite { key: lane, edition });
        Some(Choice { lane, favourite, retest })
    }

    /// Whether a favourite still wins on `route`.
    pub fn is_sound(&self, favourite: Favourite, route: RouteKey, now: Now) -> bool {
        self.lanes.get(favourite.key).is_some_and(|lane| {
            lane.route == route
                && self.routes[route].edition == favourite.edition
                && now.wall < lane.path.expiry()
                && !lane.parts.iter().any(|&part| self.parts.is_marked(part))
                && self.own_penalty(lane).is_zero()
        })
    }

    /// Adds lanes to `chosen` until every part of `lost_on` that can be avoided is avoided by one of
    /// them. If one part was to blame, some copy then gets through. Unless `desperate`, lanes known
    /// to be broken are left out.
    pub fn cover(
        &mut self,
        by: Chooser,
        chosen: &mut SmallVec<[LaneKey; 2]>,
        lost_on: LaneKey,
        desperate: bool,
        now: Now,
    ) {
        let Some(mut common) = self.lanes.get(lost_on).map(|lane| lane.parts.clone()) else {
            return;
        };
        common.retain(|part| chosen.iter().all(|&lane| self.lanes[lane].parts.contains(part)));
        if common.is_empty() {
            return;
        }
        let mut others = self.price_all(by, now);
        let least = others.iter().map(|&(cost, _)| cost).min().unwrap_or_default();
        others.retain(|&(cost, _)| desperate || cost < least + HOPELESS);
        loop {
            let helpful = others.iter().filter_map(|&(cost, lane)| {
                let shared = common.iter().filter(|it| self.lanes[lane].parts.contains(it)).count();
                (shared < common.len()).then(|| (cost + SHARED_PART * shared as u32, lane))
            });
            let Some((_, next)) = helpful.min() else { return };
            common.retain(|part| self.lanes[next].parts.contains(part));
            chosen.push(next);
        }
    }

    /// The lane that tests `part` with the least else in doubt.
    pub fn best_across(&mut self, by: Chooser, part: PartId, now: Now) -> Option<LaneKey> {
        let lanes = self.price_all(by, now).into_iter();
        lanes
            .filter(|&(_, lane)| self.lanes[lane].parts.contains(&part))
            .min()
            .map(|(_, lane)| lane)
    }

    fn price_all(&mut self, by: Chooser, now: Now) -> Vec<(Duration, LaneKey)> {
        (0..self.routes[by.route].paths.len())
            .filter_map(|index| self.price(by, index, now))
            .map(|(lane, cost)| (cost.total, lane))
            .collect()
    }

    fn price(&mut self, by: Chooser, index: usize, now: Now) -> Option<(LaneKey, Cost)> {
        let key = self.lane(by.route, index)?;
        let lane = &self.lanes[key];
        if lane.path.expiry() <= now.wall {
            return None;
        }
        let own = self.own_penalty(lane);
        let total = lane.announced + own + spread(lane, key, by.salt);
        let mut cost = Cost { total, own, doubted: SmallVec::new() };
        for &id in lane.parts.iter().filter(|&&id| self.parts.is_marked(id)) {
            let part = &self.parts[id];
            if part.down {
                return None;
            }
            if part.doubt.exists() {
                cost.total += part.doubt.penalty(now.mono);
                cost.doubted.push(id);
            }
        }
        Some((key, cost))
    }

    fn own_penalty(&self, lane: &Lane) -> Duration {
        let tolerated = || self.least_excess(lane) + self.usual_queue * 2 + SLOW_MARGIN;
        let slowness = lane.excess.map_or(Duration::ZERO, |it| it.saturating_sub(tolerated()));
        if lane.is_failing() { slowness + FAILING } else { slowness }
    }
}

/// A cost of up to 2 ms and a sixteenth of the round trip, fixed for each session and lane.
fn spread(lane: &Lane, key: LaneKey, salt: u32) -> Duration {
    let most = 2_000_000 + lane.announced.as_nanos() as u64 / 16;
    let draw = fastrand::Rng::with_seed(key.data().as_ffi() ^ u64::from(salt) << 24).u64(..most);
    Duration::from_nanos(draw)
}
