//! What each path of a route costs.
//!
//! The cost is a time: the announced round trip and a toll for each link, plus penalties for
//! measured slowness, for the path's own losses, and for each part in doubt.

use std::time::Duration;

use smallvec::SmallVec;
use tessa_clock::{Mono, Now};

use super::{Chooser, Diagnosis, Lane, PartId, Paths, Record};

/// The cost of a lane's last packet having been lost. It grows with the square of such losses in a row.
const FAILING: Duration = Duration::from_millis(500);
/// The cost of its having lost one for certain, until it has proved good.
const STRUCK: Duration = Duration::from_secs(1);
/// The cost of one more fault that would have to exist for a path to be sound.
pub(super) const FAULT: Duration = Duration::from_secs(2);
/// For this long, a lane's losses say something of the others in its route.
pub(super) const TELLING: Duration = Duration::from_secs(5);
/// A lane counts as slow once it takes this much longer than is usual on this host.
const SLOW_MARGIN: Duration = Duration::from_millis(20);
/// By this long after a failure, link states have told of all that was cut with it.
pub(super) const FATHOMED: Duration = Duration::from_millis(4500);
/// A queue this long is worth going round, by a lane that has just been seen to have none.
pub(super) const LONG_QUEUE: Duration = Duration::from_millis(100);
const JUST_SEEN: Duration = Duration::from_secs(2);
/// A stall of up to this long makes several receipts in a row overdue, with none lost.
const STALL: Duration = Duration::from_millis(450);

/// A path that is unexpired and not signed down, and what it costs.
#[derive(Clone, Copy)]
pub(super) struct Priced {
    /// Its place among the route's candidates.
    pub place: usize,
    pub total: Duration,
    /// The cost without penalties, and the penalty for the lane's own record.
    pub base: Duration,
    pub own: Duration,
    /// How many of its parts are in doubt, and whether one is convicted or has been for some time.
    pub doubted: u8,
    pub is_shunned: bool,
    pub is_convicted: bool,
    /// One of its parts has been a likely cause of loss for some time.
    is_left: bool,
    /// It has been silent for no longer than a stall lasts.
    is_lively: bool,
    /// It has answered a search, and no notice has come since. Doubts do not count: the search's own
    /// losses cast them on the parts that it shares with dead paths.
    pub is_found: bool,
    pub record: Record,
}

/// A route's usable paths.
pub(super) struct Prices {
    pub list: SmallVec<[Priced; 64]>,
    /// The least cost without penalties of a path that is signed down.
    pub down: Duration,
    /// When a failure began whose extent is not known yet.
    pub unfathomed: Mono,
    /// The lanes that have been losing packets.
    pub diagnosis: Diagnosis,
}

impl Prices {
    /// Drops the paths that a search has not found, if it has found any.
    pub fn keep_found(&mut self) {
        if self.list.iter().any(|it| it.is_found) {
            self.list.retain(|it| it.is_found);
        }
    }

    /// Drops the paths that flows have left for good reason, as long as another has had no worse
    /// than one overdue receipt, or a short silence. That may be a mere delay, and is no cause to go back.
    pub fn stay_away(&mut self) {
        let is_refuge = |it: &Priced| {
            let is_fair =
                !it.record.is_struck() && it.record.losses <= 1 && it.own < FAILING + LONG_QUEUE;
            !it.is_left && (is_fair || it.is_lively)
        };
        if self.list.iter().any(is_refuge) {
            self.list.retain(|it| !it.is_left);
        }
    }

    /// Links fail together, and a host hears only of those that it uses. So between a failure and
    /// the link states that follow it, paths that have worked since are the only safe ones. This
    /// drops the others, and those that are not `fit`, unless none would be left.
    pub fn keep_proven(&mut self, fit: impl Fn(&Priced) -> bool) {
        let is_kept = |it: &Priced| it.record.answered >= self.unfathomed && fit(it);
        if self.list.iter().any(is_kept) {
            self.list.retain(|it| is_kept(it));
        }
    }
}

/// The first of `paths` whose total and `surcharge` are the least. No surcharge is below `floor`, so
/// most need not be worked out.
pub(super) fn cheapest<'a>(
    paths: impl Iterator<Item = &'a Priced>,
    floor: Duration,
    surcharge: impl Fn(&Priced) -> Duration,
) -> Option<&'a Priced> {
    let mut best = (None, Duration::MAX);
    for path in paths {
        if path.total + floor < best.1 {
            let cost = path.total + surcharge(path);
            if cost < best.1 {
                best = (Some(path), cost);
            }
        }
    }
    best.0
}

impl Paths {
    pub(super) fn prices(&self, by: Chooser, now: Now) -> Prices {
        let route = &self.routes[by.route];
        let mut prices = Prices {
            list: SmallVec::new(),
            down: Duration::MAX,
            unfathomed: Mono::NEVER,
            diagnosis: Diagnosis::default(),
        };
        let lanes = route.candidates.iter().filter_map(|it| it.lane);
        let lost = lanes.map(|key| self.lanes[key].record.lost).max().unwrap_or_default();
        for (place, candidate) in route.candidates.iter().enumerate() {
            if candidate.expiry <= now.wall {
                continue;
            }
            let (parts, announced) = (route.blamable(candidate), candidate.announced());
            let lane = candidate.lane.map(|key| &self.lanes[key]);
            let own = lane.map_or(Duration::ZERO, |lane| self.own_penalty(lane));
            let record = lane.map(|lane| lane.record).unwrap_or_default();
            let is_clear = now.mono - record.answered < JUST_SEEN
                && record.excess.is_some_and(|it| it < route.least_excess.get() + LONG_QUEUE / 2);
            let queue = self.mean_queue.saturating_sub(LONG_QUEUE) * u32::from(!is_clear);
            let base = announced + self.toll_of(parts) + queue + spread(announced, parts, by.salt);
            let mut priced = Priced {
                place,
                total: base + own,
                base,
                own,
                doubted: 0,
                is_shunned: false,
                is_convicted: false,
                is_left: false,
                is_found: route.search.has_found(&record, route.least_excess.get(), now.mono),
                is_lively: now.mono - record.answered < announced + STALL,
                record,
            };
            let mut is_down = false;
            for part in self.parts.marked(parts) {
                is_down |= part.down;
                if !part.doubt.is_outweighed(record.answered, lost) {
                    priced.total += part.doubt.penalty(now.mono);
                }
                priced.is_found &= !part.doubt.is_noticed();
                priced.doubted += u8::from(part.doubt.is_suspect());
                priced.is_shunned |= part.doubt.is_settled(now.mono) || part.doubt.is_convicted();
                priced.is_left |= part.doubt.is_settled(now.mono) && part.doubt.is_likely();
                priced.is_convicted |= part.doubt.is_convicted();
                let is_certain = part.down || part.doubt.is_noticed() || !self.noise.is_high();
                let failed_at = part.doubt.failed_at(now.mono).filter(|_| is_certain);
                let failed_at = failed_at.filter(|&at| !part.down || now.mono - at < FATHOMED);
                prices.unfathomed = prices.unfathomed.min(failed_at.unwrap_or(Mono::NEVER));
            }
            if lane.is_some_and(|it| self.is_losing(it))
                && now.mono - record.lost < TELLING
                && !is_down
            {
                prices.diagnosis.add(place, route.exposure(candidate), &self.parts);
            }
            if is_down {
                prices.down = prices.down.min(base);
            } else {
                prices.list.push(priced);
            }
        }
        prices
    }

    pub(super) fn own_penalty(&self, lane: &Lane) -> Duration {
        let over = lane.record.excess.unwrap_or_default();
        let mut slowness = over.saturating_sub(self.mean_queue * 2 + SLOW_MARGIN);
        if slowness > self.toll_of(&lane.parts) {
            slowness = slowness.saturating_sub(self.least_excess(lane));
        } else {
            slowness = Duration::ZERO;
        }
        let losses = u32::from(lane.record.losses.clamp(1, 5)) * u32::from(self.is_failing(lane));
        slowness + FAILING * losses.pow(2) + STRUCK * u32::from(self.is_struck(lane))
    }

    pub(super) fn is_struck(&self, lane: &Lane) -> bool {
        lane.record.is_struck() && !self.noise.is_high()
    }

    fn is_losing(&self, lane: &Lane) -> bool {
        self.is_failing(lane) || self.is_struck(lane)
    }
}

/// A cost of up to 2 ms and a sixteenth of the round trip, fixed for each session and path.
fn spread(announced: Duration, parts: &[PartId], salt: u32) -> Duration {
    let most = 2_000_000 + announced.as_nanos() as u64 / 16;
    let seed =
        parts.iter().fold(u64::from(salt), |seed, &part| seed.rotate_left(13) ^ u64::from(part));
    Duration::from_nanos(fastrand::Rng::with_seed(seed).u64(..most))
}
