//! Picks the lane for a new packet. The cheapest wins, and its session keeps it until something changes.

use std::time::Duration;

use tessa_clock::{Mono, Now};

use super::price::{FAULT, LONG_QUEUE, Priced, cheapest};
use super::{Lane, LaneKey, PartId, Paths, RouteKey};
use crate::engine::SessionKey;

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

impl Paths {
    /// The cheapest lane, if any path is unexpired and not signed down.
    pub fn best(&mut self, by: Chooser, now: Now) -> Option<Choice> {
        let mut prices = self.prices(by, now);
        let all = prices.list.clone();
        let since = prices.unfathomed;
        prices.keep_found();
        prices.stay_away();
        prices.keep_proven(|it| {
            !it.is_convicted
                && (it.record.lost < since || self.noise.is_high())
                && it.own < LONG_QUEUE
        });
        let route = &self.routes[by.route];
        let faults = |it: &Priced| {
            FAULT * prices.diagnosis.faults_besides(route.exposure(&route.candidates[it.place]))
        };
        let best = *cheapest(prices.list.iter(), FAULT * prices.diagnosis.fewest_faults(), faults)?;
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
}

impl Favourite {
    /// Whether it won only because a faster lane was hindered.
    pub fn is_refuge(&self) -> bool {
        self.until != Mono::NEVER
    }
}
