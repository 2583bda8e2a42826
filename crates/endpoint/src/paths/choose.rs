//! Picks the lane for a new packet.
//!
//! Each path has a cost in time: its announced round trip and a toll for each link, plus penalties
//! for measured slowness, for its last packet having been lost, and for each part in doubt. The
//! cheapest wins, and its session keeps it until something changes.

use std::time::Duration;

use smallvec::SmallVec;
use tessa_clock::{Mono, Now};

use super::{Diagnosis, Lane, LaneKey, PartId, Paths, Record, RouteKey};
use crate::engine::SessionKey;

/// The cost of a lane's last packet having been lost.
const FAILING: Duration = Duration::from_millis(500);
/// The cost of its having lost one for certain, until it has proved good.
const STRUCK: Duration = Duration::from_secs(1);
/// The cost of one more fault that would have to exist for a path to be sound.
pub(super) const FAULT: Duration = Duration::from_secs(2);
/// For this long, a lane's losses say something of the others in its route.
const TELLING: Duration = Duration::from_secs(5);
/// A lane counts as slow once it takes this much longer than is usual on this host.
const SLOW_MARGIN: Duration = Duration::from_millis(20);
/// By this long after a failure, link states have told of all that was cut with it.
pub(super) const FATHOMED: Duration = Duration::from_millis(4500);
/// A queue this long is worth going round, by a lane that has just been seen to have none.
const LONG_QUEUE: Duration = Duration::from_millis(100);
const JUST_SEEN: Duration = Duration::from_secs(2);
const RETEST_EVERY: Duration = Duration::from_secs(2);
/// How long a session stays on a second best lane without a look at the others.
const REFUGE_FOR: Duration = Duration::from_secs(1);
/// The same for one that is in doubt itself.
const DOUBTED_FOR: Duration = Duration::from_millis(100);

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
    pub favourite: Favourite,
    /// A lane that would have won but for its own record, or its lack of one, and is due for a probe.
    pub retest: Option<LaneKey>,
}

/// A lane that has won. It goes on winning until it gets a penalty, or its route new paths.
#[derive(Clone, Copy)]
pub(crate) struct Favourite {
    pub key: LaneKey,
    edition: u32,
    toll_us: u32,
    /// If a faster lane was hindered: until when it holds, unless a part recovers before.
    until: Mono,
    recoveries: u32,
    /// How many of its parts were in doubt, and whether one was convicted.
    doubts: (u8, bool),
}

/// A path that is unexpired and not signed down, and what it costs.
#[derive(Clone, Copy)]
pub(super) struct Priced {
    /// Its place among the route's candidates.
    pub place: usize,
    pub total: Duration,
    /// The cost without penalties, and the penalty for the lane's own record.
    base: Duration,
    own: Duration,
    /// How many of its parts are in doubt, and whether one is convicted or has been for some time.
    pub doubted: u8,
    pub is_shunned: bool,
    pub is_convicted: bool,
    /// One of its parts has been a likely cause of loss for some time.
    is_left: bool,
    record: Record,
}

/// A route's usable paths.
pub(super) struct Prices {
    pub list: SmallVec<[Priced; 64]>,
    /// The least cost without penalties of a path that is signed down.
    down: Duration,
    /// When a failure began whose extent is not known yet.
    pub unfathomed: Mono,
    /// The lanes that have been losing packets.
    pub diagnosis: Diagnosis,
}

impl Prices {
    /// Drops the paths that flows have left for good reason, as long as another has had no worse
    /// than one overdue receipt. That may be a mere delay, and is no cause to go back.
    pub fn stay_away(&mut self) {
        let is_refuge = |it: &Priced| {
            !it.is_left
                && !it.record.is_struck()
                && it.record.losses <= 1
                && it.own < FAILING + LONG_QUEUE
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

impl Paths {
    /// The cheapest lane, if any path is unexpired and not signed down.
    pub fn best(&mut self, by: Chooser, now: Now) -> Option<Choice> {
        let mut prices = self.prices(by, now);
        let all = prices.list.clone();
        let since = prices.unfathomed;
        prices.stay_away();
        prices.keep_proven(|it| {
            !it.is_convicted
                && (it.record.lost < since || self.noise.is_high())
                && it.own < LONG_QUEUE
        });
        let route = &self.routes[by.route];
        let faults = |it: &Priced| {
            prices.diagnosis.faults_besides(route.exposure(&route.candidates[it.place]))
        };
        let best = *prices.list.iter().min_by_key(|it| it.total + FAULT * faults(it))?;
        let missed = || all.iter().filter(|it| it.base < best.total);
        let is_hindered = missed().next().is_some() || prices.down < best.total;
        for priced in missed().filter(|it| it.doubted > 0) {
            self.note_missed(by, priced, now.mono);
        }
        let is_due = by.can_probe && now.mono >= self.routes[by.route].retest_at;
        let retest = missed().filter(|it| is_due && it.doubted == 0 && it.place != best.place);
        let retest = retest.min_by_key(|it| it.record.answered.max(it.record.lost));
        let retest = retest.map(|it| self.lane(by.route, it.place));
        if retest.is_some() {
            self.routes[by.route].retest_at = now.mono + RETEST_EVERY;
        }
        let key = self.lane(by.route, best.place);
        let favourite = Favourite {
            key,
            edition: self.lanes[key].edition,
            toll_us: self.toll.posted.as_micros() as u32,
            until: match best.doubted {
                0 if is_hindered => now.mono + REFUGE_FOR,
                0 => Mono::NEVER,
                _ => now.mono + DOUBTED_FOR,
            },
            doubts: (best.doubted, best.is_convicted),
            recoveries: self.parts.recoveries(),
        };
        Some(Choice { favourite, retest })
    }

    /// A session would take this path but for its doubted parts, which makes them worth a probe.
    fn note_missed(&mut self, by: Chooser, priced: &Priced, now: Mono) {
        let route = &self.routes[by.route];
        for &id in route.blamable(&route.candidates[priced.place]) {
            if self.parts.is_marked(id) && self.parts[id].doubt.is_suspect() {
                let part = &mut self.parts[id];
                part.missed_at = now;
                if by.can_probe && (priced.doubted == 1 || part.witness.is_none()) {
                    part.witness = Some(by.session);
                }
            }
        }
    }

    /// Whether a favourite still wins.
    pub fn is_sound(&self, favourite: &Favourite, now: Now) -> bool {
        let holds = !favourite.is_refuge()
            || now.mono < favourite.until && favourite.recoveries == self.parts.recoveries();
        holds
            && favourite.toll_us == self.toll.posted.as_micros() as u32
            && self.lanes.get(favourite.key).is_some_and(|lane| {
                lane.edition == favourite.edition
                    && now.wall < lane.expiry
                    && self.doubts_of(lane) == Some(favourite.doubts)
                    && self.own_penalty(lane).is_zero()
            })
    }

    /// How many of a lane's parts are in doubt, and whether one is convicted; unless one is down.
    fn doubts_of(&self, lane: &Lane) -> Option<(u8, bool)> {
        self.parts.marked(&lane.parts).try_fold((0, false), |(count, convicted), part| {
            let count = count + u8::from(part.doubt.is_suspect());
            (!part.down).then_some((count, convicted || part.doubt.is_convicted()))
        })
    }

    /// The lane that tests `part` with the least else in doubt.
    pub fn best_across(&mut self, by: Chooser, part: PartId, now: Now) -> Option<LaneKey> {
        let (prices, route) = (self.prices(by, now), &self.routes[by.route]);
        let crosses = |it: &&Priced| route.blamable(&route.candidates[it.place]).contains(&part);
        let place = prices.list.iter().filter(crosses).min_by_key(|it| it.total)?.place;
        Some(self.lane(by.route, place))
    }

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
                record,
            };
            let mut is_down = false;
            for part in self.parts.marked(parts) {
                is_down |= part.down;
                if !part.doubt.is_outweighed(record.answered, lost) {
                    priced.total += part.doubt.penalty(now.mono);
                }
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

    fn own_penalty(&self, lane: &Lane) -> Duration {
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

    fn is_struck(&self, lane: &Lane) -> bool {
        lane.record.is_struck() && !self.noise.is_high()
    }

    fn is_losing(&self, lane: &Lane) -> bool {
        self.is_failing(lane) || self.is_struck(lane)
    }
}

impl Favourite {
    /// Whether it won only because a faster lane was hindered.
    pub fn is_refuge(&self) -> bool {
        self.until != Mono::NEVER
    }
}

/// A cost of up to 2 ms and a sixteenth of the round trip, fixed for each session and path.
fn spread(announced: Duration, parts: &[PartId], salt: u32) -> Duration {
    let most = 2_000_000 + announced.as_nanos() as u64 / 16;
    let seed =
        parts.iter().fold(u64::from(salt), |seed, &part| seed.rotate_left(13) ^ u64::from(part));
    Duration::from_nanos(fastrand::Rng::with_seed(seed).u64(..most))
}
