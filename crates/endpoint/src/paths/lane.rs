//! Paths in use, and what receipts show of their delay.

use std::net::SocketAddr;
use std::time::Duration;

use smallvec::SmallVec;
use tessa_clock::{Mono, Wall};
use tessa_underlay::prefetch;

use super::{LaneKey, PartId, Paths, Record, RouteKey, SAFE_MTU, jams};
use crate::SharedPath;

/// A lane this much slower than its route's best is treated as one that loses packets, so a link
/// cannot hold messages up by teaching senders to wait.
const MAX_QUEUE: Duration = Duration::from_millis(250);
/// No longer queue is expected of a new lane, even if most of a host's traffic meets it.
const MAX_USUAL_QUEUE: Duration = Duration::from_millis(70);

pub(crate) struct Lane {
    pub path: SharedPath,
    /// The first router. A path within the network has none.
    pub router: Option<SocketAddr>,
    /// That router and the links.
    pub parts: SmallVec<[PartId; 8]>,
    pub mtu: u16,
    pub(super) expiry: Wall,
    pub(super) route: RouteKey,
    /// Its place among the route's candidates, and how often they have been replaced.
    pub(super) place: usize,
    pub(super) edition: u32,
    /// Twice the announced latency.
    pub announced: Duration,
    pub record: Record,
}

/// What one receipt showed about delay.
pub(crate) struct Timing {
    /// How much later it came than the lane's usual round trip.
    pub over_usual: Duration,
    /// How long it spent in queues, as far as can be told.
    pub queued: Duration,
}

/// What one more link adds to a round trip beyond its announced latency: the time spent in
/// routers, which nobody announces. It makes a path through fewer of them the faster one.
#[derive(Default)]
pub(super) struct Toll {
    /// What choices go by. It moves in steps, since each makes every session choose again.
    pub posted: Duration,
    mean: Duration,
    samples: u64,
}

impl Toll {
    const MOST: Duration = Duration::from_millis(20);
    const LEAST_STEP: Duration = Duration::from_millis(2);

    fn add(&mut self, sample: Duration) {
        self.samples = (self.samples + 1).min(256);
        self.mean = blend(self.mean, sample.min(Self::MOST), self.samples.max(16));
        if self.mean.abs_diff(self.posted) > Self::LEAST_STEP.max(self.posted / 2) {
            self.posted = self.mean;
        }
    }
}

impl Lane {
    /// Whether a packet sent at `sent` or later has been answered.
    pub fn worked_since(&self, sent: Mono) -> bool {
        self.record.answered >= sent
    }

    fn links(&self) -> &[PartId] {
        &self.parts[usize::from(self.router.is_some())..]
    }
}

impl Paths {
    /// The round trip to expect on a lane.
    pub fn round_trip(&self, lane: &Lane) -> Duration {
        let excess = match lane.record.excess {
            Some(excess) if excess <= MAX_QUEUE => excess,
            Some(excess) => excess.min(self.least_excess(lane) + MAX_QUEUE),
            None => {
                self.least_excess(lane).max(self.toll_of(&lane.parts))
                    + self.mean_queue.min(MAX_USUAL_QUEUE)
            }
        };
        lane.announced + excess
    }

    /// The round trip that a lane would have with no queue.
    pub fn quickest(&self, lane: &Lane) -> Duration {
        lane.announced + self.least_excess(lane)
    }

    pub(super) fn toll_of(&self, parts: &[PartId]) -> Duration {
        self.toll.posted * parts.len() as u32
    }

    pub(super) fn least_excess(&self, lane: &Lane) -> Duration {
        self.routes.get(lane.route).map_or(Duration::ZERO, |route| route.least_excess.get())
    }

    /// Whether its last packet was lost; or its last two, where losses are common.
    pub fn is_failing(&self, lane: &Lane) -> bool {
        let Record { answered, lost, losses, .. } = lane.record;
        lost > answered && (losses > 1 || !self.noise.is_restless())
    }

    /// Whether a lane is kept out of use by its strikes alone, and has lost nothing sent at `sent` or later.
    pub fn is_redeeming(&self, key: LaneKey, sent: Mono) -> bool {
        let Lane { record, parts, .. } = &self.lanes[key];
        record.is_struck() && record.lost < sent && self.parts.marked(parts).all(|it| it.is_sound())
    }

    /// Whether a lane shows no loss, and its route no congestion.
    pub fn is_clear(&self, key: LaneKey, now: Mono) -> bool {
        let lane @ Lane { record, parts, route, .. } = &self.lanes[key];
        let is_doubted = || self.parts.marked(parts).any(|it| it.doubt.is_likely());
        let is_losing = if self.noise.is_high() {
            !record.vouches() || is_doubted()
        } else {
            record.is_struck() && is_doubted()
        };
        !is_losing && !self.jams.hold(*route, lane.links(), now)
    }

    /// A piece has got through on a lane, after waiting so long in queues.
    pub fn note_queue(&mut self, key: LaneKey, queued: Duration, now: Mono) {
        if queued >= jams::QUEUE {
            self.jams.note(self.lanes[key].route, self.lanes[key].links(), now);
        }
    }

    /// Whether the host meets long queues only elsewhere, as behind a link that delays.
    pub fn is_bystander(&self, lane: &Lane, now: Mono) -> bool {
        self.jams.are_elsewhere(lane.route, lane.links(), now)
    }

    /// Whether the lane or one of its parts has something to prove.
    pub fn is_on_trial(&self, lane: &Lane) -> bool {
        lane.record.is_struck() || self.parts.marked(&lane.parts).next().is_some()
    }

    /// Whether a part of the lane is signed down or convicted.
    pub fn has_failed(&self, key: LaneKey) -> bool {
        self.parts.any_failed(&self.lanes[key].parts)
    }

    /// Whether a router has said that a link of the lane is down, and nothing has refuted it.
    pub fn is_cut(&self, key: LaneKey) -> bool {
        self.parts.marked(&self.lanes[key].parts).any(|part| part.doubt.is_noticed())
    }

    /// Whether a move from one lane to another leaves losses, or their likely cause, behind.
    pub fn has_escaped(&self, from: LaneKey, to: LaneKey) -> bool {
        let is_left = |id: &PartId| {
            self.parts.is_marked(*id)
                && self.parts[*id].doubt.is_likely()
                && !self.lanes[to].parts.contains(id)
        };
        self.lanes.get(from).is_some_and(|from| {
            from.parts.iter().any(is_left)
                || self.is_struck(from) && !self.is_struck(&self.lanes[to])
        })
    }

    /// Starts loading what a receipt on `lane` needs of its route.
    pub fn prefetch_route(&self, lane: &Lane) {
        self.routes.get(lane.route).into_iter().for_each(|route| prefetch(&route.least_excess));
    }

    /// The largest packet to send on a lane. One in doubt may be swallowing large packets.
    pub fn mtu(&self, lane: &Lane) -> u16 {
        let doubted = self.parts.marked(&lane.parts).any(|part| part.doubt.is_suspect());
        lane.mtu.min(if doubted || self.is_failing(lane) { SAFE_MTU } else { u16::MAX })
    }

    /// A packet of `size` bytes, sent at `sent`, has been answered. If it is not `in_order`, an earlier one may be lost.
    pub fn credit(
        &mut self,
        key: LaneKey,
        size: u16,
        sent: Mono,
        in_order: bool,
        now: Mono,
    ) -> Option<Timing> {
        let over_usual = (now - sent).saturating_sub(self.round_trip(self.lanes.get(key)?));
        self.noise.count(false, now);
        let lane = &mut self.lanes[key];
        let (record, excess) = (&mut lane.record, (now - sent).saturating_sub(lane.announced));
        if record.lost == sent && excess < MAX_QUEUE {
            record.lost = Mono(0);
        }
        record.excess = Some(record.excess.map_or(excess, |old| blend(old, excess, 8).min(excess)));
        let least = &mut self.routes.get_mut(lane.route)?.least_excess;
        least.add(excess, now);
        let queued = excess - least.get();
        self.mean_queue = blend(self.mean_queue, queued.min(2 * MAX_QUEUE), 64);
        lane.record.answer(sent, in_order && queued < MAX_QUEUE);
        if queued < MAX_QUEUE {
            self.toll.add(least.get() / lane.parts.len().max(1) as u32);
            self.speak_for(key, size, sent, in_order, now);
        }
        Some(Timing { over_usual, queued })
    }
}

/// Moves `old` a `1/weight` of the way to `new`.
fn blend(old: Duration, new: Duration, weight: u64) -> Duration {
    Duration::from_nanos((old.as_nanos() as u64 * (weight - 1) + new.as_nanos() as u64) / weight)
}
