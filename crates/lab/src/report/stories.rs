//! The slowest and the first failed messages, each with what happened to it on the way.

use serde::{Deserialize, Serialize};
use tessa_check::Judge;
use tessa_check::history::{Attempt, Nanos};

use super::millis;
use crate::load::Trail;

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
    pub slowest: Vec<Story>,
    pub failed: Vec<Story>,
    /// The slowest first: delay in microseconds, flow, number and due time. One for each flow.
    #[serde(skip)]
    delays: Vec<(u64, u32, u32, Nanos)>,
    /// Trails, with when they were settled.
    #[serde(skip)]
    slow_trails: Vec<(Nanos, Trail)>,
    #[serde(skip)]
    failed_trails: Vec<(Nanos, Trail)>,
}

const MAX_SLOWEST: usize = 6;
const MAX_FAILED: usize = 3;
/// So many of the slowest to settle are kept, in the hope that the slowest deliveries are
/// among them.
const MAX_TRAILS: usize = 4096;

impl Stories {
    #[inline]
    pub fn delivered(&mut self, flow: u32, seq: u32, due: Nanos, delay: u64) {
        if self.delays.get(MAX_SLOWEST - 1).is_some_and(|fastest| delay <= fastest.0) {
            return;
        }
        self.delays.retain(|other| other.1 != flow || other.0 >= delay);
        if self.delays.iter().all(|other| other.1 != flow) {
            let place = self.delays.partition_point(|other| other.0 >= delay);
            self.delays.insert(place, (delay, flow, seq, due));
            self.delays.truncate(MAX_SLOWEST);
        }
    }

    pub fn trail(&mut self, settled: Nanos, trail: Trail) {
        if trail.failure.is_some() && self.failed_trails.len() < MAX_FAILED {
            self.failed_trails.push((settled, trail.clone()));
        }
        self.slow_trails.push((settled, trail));
        if self.slow_trails.len() >= 2 * MAX_TRAILS {
            self.slow_trails
                .sort_by_key(|(t, trail)| std::cmp::Reverse(t.saturating_sub(trail.due)));
            self.slow_trails.truncate(MAX_TRAILS);
        }
    }

    /// Puts what was picked into words.
    pub fn tell(&mut self, start: Nanos, judge: &Judge, describe: impl Fn(u32) -> String) {
        let story = |flow, seq, due: Nanos, trail: Option<&(Nanos, Trail)>| {
            let since = |t: Nanos| millis(t.saturating_sub(due) / 1000);
            let attempt = |attempt: &Attempt| {
                let exits: Vec<_> = judge
                    .traffic()
                    .path(attempt.path)
                    .iter()
                    .filter_map(|slot| Some(judge.world().graph.exit_at(*slot)?.from.to_string()))
                    .collect();
                (since(attempt.t), exits.join(" "))
            };
            Story {
                flow: describe(flow),
                seq,
                due_s: (due.saturating_sub(start) / 1_000_000) as f64 / 1000.0,
                delay_ms: None,
                submitted_ms: trail.map(|(_, trail)| since(trail.submitted)),
                settled_ms: trail.map(|(settled, _)| since(*settled)),
                failure: trail.and_then(|(_, trail)| trail.failure.clone()),
                attempts: trail
                    .iter()
                    .flat_map(|(_, trail)| &trail.attempts)
                    .map(attempt)
                    .collect(),
            }
        };
        for &(delay, flow, seq, due) in &self.delays {
            let trail = self.slow_trails.iter().find(|(_, t)| (t.flow, t.seq) == (flow, seq));
            self.slowest
                .push(Story { delay_ms: Some(millis(delay)), ..story(flow, seq, due, trail) });
        }
        self.failed =
            self.failed_trails.iter().map(|t| story(t.1.flow, t.1.seq, t.1.due, Some(t))).collect();
    }

    /// Keeps one story of each kind.
    pub fn shorten(&mut self) {
        self.slowest.truncate(1);
        self.failed.truncate(1);
    }

    pub fn merge(&mut self, other: Stories) {
        self.slowest.extend(other.slowest);
        self.slowest
            .sort_by(|a, b| b.delay_ms.unwrap_or(0.0).total_cmp(&a.delay_ms.unwrap_or(0.0)));
        self.slowest.truncate(MAX_SLOWEST);
        self.failed.extend(other.failed);
        self.failed.sort_by(|a, b| a.due_s.total_cmp(&b.due_s));
        self.failed.truncate(MAX_FAILED);
    }
}
