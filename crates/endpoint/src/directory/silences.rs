//! Tells a replica that replies late from a host that is late to write its question or to read the reply.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use tessa_clock::Mono;

use super::fetch::PATIENCE;

/// A question that is written within this of its turn's beginning counts from that beginning.
const PROMPT: Duration = Duration::from_millis(10);
/// Each late turn takes that long, so these cover the 10 s after which a question counts as lost.
/// Past it, the oldest is forgotten.
const MAX_LATE_TURNS: usize = 1_024;

pub(super) struct Silences {
    /// One moment on both clocks. A turn is told the time only at its beginning.
    origin: (Mono, Instant),
    /// When late turns began, and when they had written their questions.
    late_turns: BTreeMap<Mono, Mono>,
    /// When each replica was last found silent.
    found: BTreeMap<usize, Mono>,
}

impl Silences {
    pub fn new(now: Mono) -> Silences {
        let (late_turns, found) = Default::default();
        Silences { origin: (now, Instant::now()), late_turns, found }
    }

    /// The turn that `began` then has written its questions.
    pub fn on_written(&mut self, began: Mono) {
        let now = self.origin.0 + self.origin.1.elapsed();
        self.late_turns.extend((now - began > PROMPT).then_some((began, now)));
        if self.late_turns.len() > MAX_LATE_TURNS {
            self.late_turns.pop_first();
        }
    }

    /// From when a replica is silent that has not replied to a question of the turn that `began` then.
    pub fn limit(&self, began: Mono) -> Mono {
        *self.late_turns.get(&began).unwrap_or(&began) + PATIENCE
    }

    /// The socket holds nothing more of a replica whose oldest open question was `asked` then.
    pub fn on_drained(&mut self, replica: usize, asked: Mono, now: Mono) {
        if self.limit(asked) <= now {
            self.found.insert(replica, now);
        }
    }

    pub fn last(&self, replica: usize) -> Option<Mono> {
        self.found.get(&replica).copied()
    }
}
