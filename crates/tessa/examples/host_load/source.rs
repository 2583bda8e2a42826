//! One stream of messages: when each is due, and how they have ended.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant};

/// The load rises evenly for so long before it is measured.
pub const RAMP_S: f64 = 4.0;

pub struct Source {
    numbers: Range<usize>,
    first: usize,
    per_s: f64,
    began: Instant,
}

/// How the messages after the ramp have ended, and how many of all have failed for each reason.
#[derive(Default)]
pub struct Score {
    pub delays: Vec<Duration>,
    pub failed: BTreeMap<String, usize>,
}

impl Source {
    /// How many messages a source makes, with those of the ramp.
    pub fn count(per_s: f64, seconds: f64) -> usize {
        (per_s * (RAMP_S / 2.0 + seconds)) as usize
    }

    pub fn new(numbers: Range<usize>, per_s: f64, began: Instant) -> Source {
        Source { first: numbers.start, numbers, per_s, began }
    }

    fn due_s(&self, number: usize) -> f64 {
        let at_full_rate = (number - self.first) as f64 / self.per_s;
        match at_full_rate < RAMP_S / 2.0 {
            true => (2.0 * RAMP_S * at_full_rate).sqrt(),
            false => at_full_rate + RAMP_S / 2.0,
        }
    }

    fn due(&self, number: usize) -> Instant {
        self.began + Duration::from_secs_f64(self.due_s(number))
    }

    /// When the next message is due, if there is one.
    pub fn next_due(&self) -> Option<Instant> {
        self.numbers.clone().next().map(|number| self.due(number))
    }

    pub fn take_due(&mut self, now: Instant) -> Option<usize> {
        self.next_due().filter(|&due| due <= now).and_then(|_| self.numbers.next())
    }

    /// Notes when a message was acknowledged, or why it was not.
    pub fn note(&self, number: usize, acknowledged: Result<Instant, String>, score: &mut Score) {
        match acknowledged {
            Ok(at) if self.due_s(number) >= RAMP_S => score.delays.push(at - self.due(number)),
            Ok(_) => {}
            Err(why) => *score.failed.entry(why).or_default() += 1,
        }
    }
}
