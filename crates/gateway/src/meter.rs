//! Outcomes, and counting them.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use serde::{Serialize, Serializer};
use tessa_endpoint::SendError;
use tessa_ops::{Histogram, Snapshot};

/// What became of a message, in the words of replies, audit records and metrics.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Outcome {
    Acknowledged,
    NotSent,
    Unknown,
    Rejected,
}

impl Outcome {
    const ALL: [Outcome; 4] =
        [Outcome::Acknowledged, Outcome::NotSent, Outcome::Unknown, Outcome::Rejected];

    pub fn of<T>(result: &Result<T, SendError>) -> Outcome {
        match result {
            Ok(_) => Outcome::Acknowledged,
            Err(SendError::NotSent(_)) => Outcome::NotSent,
            Err(SendError::Unknown(_)) => Outcome::Unknown,
        }
    }

    pub fn word(self) -> &'static str {
        ["acknowledged", "not_sent", "unknown", "rejected"][self as usize]
    }
}

impl Serialize for Outcome {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self.word())
    }
}

/// Counts messages by outcome, and how long they took.
#[derive(Default)]
pub(crate) struct Meter {
    outcomes: [AtomicU64; 4],
    delays: Histogram,
}

impl Meter {
    pub fn record(&self, outcome: Outcome, delay: Duration) {
        self.outcomes[outcome as usize].fetch_add(1, Relaxed);
        if outcome == Outcome::Acknowledged {
            self.delays.record(delay);
        }
    }

    pub fn report(&self, total: &'static str, seconds: &'static str, snapshot: &mut Snapshot) {
        for outcome in Outcome::ALL {
            let count = self.outcomes[outcome as usize].load(Relaxed);
            snapshot.counter(total, &[("outcome", outcome.word())], count);
        }
        snapshot.histogram(seconds, &self.delays);
    }
}
