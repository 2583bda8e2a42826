//! The slowest and the first failed messages, each with what happened to it on the way.
//!
//! Only a message's receiver knows its delay, and only its sender what it did. So each machine lists
//! the slowest messages that it received, and the trails of those that it thinks were the slowest
//! that it sent. They are matched up once the machines' parts are merged.

use std::cmp::Reverse;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tessa_check::history::{Attempt, Nanos};
use tessa_check::{Judge, window_of};

use super::millis;
use super::time::{Latencies, StageSums};
use crate::Scenario;
use crate::traffic::Trail;

/// One message. Its times count from when it was due.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Story {
    /// Its sender and receiver.
    pub flow: String,
    /// Its number within that flow.
    pub seq: u32,
    /// When it was due, from time 0.
    pub due_s: f64,
    /// Its delay, if it is known to have arrived.
    pub delay_ms: Option<f64>,
    /// When its host got round to sending it.
    pub submitted_ms: Option<f64>,
    /// When its sender learnt the outcome.
    pub settled_ms: Option<f64>,
    /// Why it was not acknowledged.
    pub failure: Option<String>,
    /// When it left and left again, and by which interfaces.
    pub attempts: Vec<(f64, String)>,
}

/// Picks the messages that are worth a story.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Stories {
    /// The whole run, and then the windows of the first events.
    periods: Vec<Period>,
    /// What senders know, the likeliest to be wanted first, each with its flow's number.
    sent: Vec<(u32, Sent)>,
    pub failed: Vec<Story>,
    #[serde(skip)]
    failed_trails: Vec<Trail>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Period {
    /// The slowest first, each with its flow's number. They lack what the sender knows.
    slowest: Vec<(u32, Story)>,
    /// When its messages are due, from time 0.
    #[serde(skip)]
    due: Range<Nanos>,
    /// How many of them get a story.
    #[serde(skip)]
    room: usize,
    /// The slowest first: delay in microseconds, flow, number and due time. One for each flow.
    #[serde(skip)]
    delays: Vec<(u64, u32, u32, Nanos)>,
    #[serde(skip)]
    trails: Vec<Trail>,
}

/// A message's number, when it was submitted and settled, and its attempts.
#[derive(Clone, Serialize, Deserialize)]
struct Sent(u32, f64, f64, Vec<(f64, String)>);

const MAX_SLOWEST: usize = 12;
/// So many flows' slowest messages of each period are kept, to tell what their delay is made of.
const MAX_RANKED: usize = 100;
const MAX_FAILED: usize = 3;
/// So many events get a story of their own.
pub(super) const MAX_EVENTS: usize = 8;
/// For each period. A part has room for fewer.
const MAX_TRAILS: usize = 1024;

impl Stories {
    pub fn new(scenario: &Scenario) -> Stories {
        let period = |due, room| Period { due, room, ..Period::default() };
        let events = scenario.events.iter().take(MAX_EVENTS);
        let events = events.map(|event| period(window_of((event.at_s * 1e9) as Nanos), 1));
        let periods = [period(0..Nanos::MAX, MAX_SLOWEST)].into_iter().chain(events).collect();
        Stories { periods, ..Stories::default() }
    }

    /// A message that was `due` so long after time 0 took `delay` microseconds.
    #[inline]
    pub fn delivered(&mut self, flow: u32, seq: u32, due: Nanos, delay: u64) {
        for Period { due: period, delays, .. } in &mut self.periods {
            if delays.get(MAX_RANKED - 1).is_some_and(|last| delay <= last.0)
                || !period.contains(&due)
            {
                continue;
            }
            delays.retain(|other| other.1 != flow || other.0 >= delay);
            if delays.iter().all(|other| other.1 != flow) {
                let place = delays.partition_point(|other| other.0 >= delay);
                delays.insert(place, (delay, flow, seq, due));
                delays.truncate(MAX_RANKED);
            }
        }
    }

    /// Time 0 is `start`.
    pub fn trail(&mut self, start: Nanos, trail: Trail) {
        if trail.failure.is_some() && self.failed_trails.len() < MAX_FAILED {
            self.failed_trails.push(trail.clone());
        }
        let due = trail.due.saturating_sub(start);
        for period in self.periods.iter_mut().filter(|period| period.due.contains(&due)) {
            period.trails.push(trail.clone());
            if period.trails.len() >= 2 * MAX_TRAILS {
                period.rank_trails();
            }
        }
    }

    /// What the delay of each period's slowest messages is made of, where both ends are here.
    pub fn stages(&self, latency: Latencies) -> impl Iterator<Item = StageSums> {
        self.periods.iter().enumerate().map(move |(number, period)| {
            let told = period.delays.iter().filter_map(|&(micros, flow, seq, _)| {
                let trail = period.trails.iter().find(|it| (it.flow, it.seq) == (flow, seq))?;
                Some((trail, micros * 1000))
            });
            let of = if number == 0 { "the run".to_owned() } else { format!("event {number}") };
            StageSums::of(format!("slowest of {of}"), told, latency)
        })
    }

    /// Puts what was picked into words.
    pub fn tell(&mut self, start: Nanos, judge: &Judge, describe: impl Fn(u32) -> String) {
        let bare = |flow, seq, due: Nanos| Story {
            flow: describe(flow),
            seq,
            due_s: (due / 1_000_000) as f64 / 1000.0,
            ..Story::default()
        };
        let mut ranked = Vec::new();
        for period in &mut self.periods {
            period.slowest = Vec::from_iter(period.delays.iter().take(period.room).map(
                |&(delay, flow, seq, due)| {
                    (flow, Story { delay_ms: Some(millis(delay)), ..bare(flow, seq, due) })
                },
            ));
            period.rank_trails();
            ranked.extend(period.trails.drain(..).enumerate());
        }
        ranked.sort_by_key(|(rank, _)| *rank);
        let mut seen = foldhash::HashSet::default();
        ranked.retain(|(_, trail)| seen.insert((trail.flow, trail.seq)));
        self.sent = ranked.iter().map(|(_, trail)| (trail.flow, Sent::of(trail, judge))).collect();
        self.failed = Vec::from_iter(self.failed_trails.drain(..).map(|trail| {
            let story = bare(trail.flow, trail.seq, trail.due.saturating_sub(start));
            Story { failure: trail.failure.clone(), ..story.with(&Sent::of(&trail, judge)) }
        }));
    }

    /// Leaves out the least useful trails. False if there are none.
    pub fn thin_out(&mut self) -> bool {
        let had = self.sent.len();
        self.sent.truncate(had * 7 / 8);
        had > 0
    }

    /// Keeps one story of each kind.
    pub fn shorten(&mut self) {
        self.periods.iter_mut().skip(1).for_each(|period| period.slowest.clear());
        self.periods.iter_mut().for_each(|period| period.slowest.truncate(1));
        self.failed.truncate(1);
    }

    pub fn merge(&mut self, other: Stories) {
        for (period, other) in self.periods.iter_mut().zip(other.periods) {
            period.slowest.extend(other.slowest);
            let delay = |(_, story): &(u32, Story)| story.delay_ms.unwrap_or(0.0);
            period.slowest.sort_by(|a, b| delay(b).total_cmp(&delay(a)));
            period.slowest.truncate(MAX_SLOWEST);
        }
        self.sent.extend(other.sent);
        self.failed.extend(other.failed);
        self.failed.sort_by(|a, b| a.due_s.total_cmp(&b.due_s));
        self.failed.truncate(MAX_FAILED);
    }

    /// The slowest of the run, or of those around an event.
    pub fn slowest(&self, event: Option<usize>) -> impl Iterator<Item = Story> {
        let period = self.periods.get(event.map_or(0, |index| index + 1));
        period.into_iter().flat_map(|period| &period.slowest).map(|(flow, story)| {
            let sent = self.sent.iter().find(|(of, sent)| (of, sent.0) == (flow, story.seq));
            sent.map_or_else(|| story.clone(), |(_, sent)| story.clone().with(sent))
        })
    }
}

impl Period {
    fn rank_trails(&mut self) {
        self.trails.sort_by_key(|trail| Reverse(trail.likely_delay()));
        self.trails.truncate(MAX_TRAILS);
    }
}

impl Sent {
    fn of(trail: &Trail, judge: &Judge) -> Sent {
        let since = |t: Nanos| millis(t.saturating_sub(trail.due) / 1000);
        let attempt = |attempt: &Attempt| {
            let exits = judge.traffic().path(attempt.path).iter();
            let exits = exits.filter_map(|slot| judge.world().graph.exit_at(*slot));
            let exits: Vec<_> = exits.map(|exit| exit.from.to_string()).collect();
            (since(attempt.t), exits.join(" "))
        };
        let attempts = trail.attempts.iter().map(attempt).collect();
        Sent(trail.seq, since(trail.submitted), since(trail.settled), attempts)
    }
}

impl Story {
    fn with(self, Sent(_, submitted, settled, attempts): &Sent) -> Story {
        let (submitted_ms, settled_ms) = (Some(*submitted), Some(*settled));
        Story { submitted_ms, settled_ms, attempts: attempts.clone(), ..self }
    }
}
