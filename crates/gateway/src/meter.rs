//! Outcomes, and counting them.

use std::collections::BTreeMap;
use std::sync::RwLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use serde::{Serialize, Serializer};
use tessa_endpoint::{IsdAs, SendError};
use tessa_ops::{Histogram, Snapshot};

/// The most members that are counted apart, since a client can name any: four times the next size of network.
const MAX_MEMBERS: usize = 4096;
const UNPOISONED: &str = "nothing panics while it holds the counts";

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
    payments: RwLock<BTreeMap<IsdAs, [AtomicU64; 4]>>,
}

impl Meter {
    pub fn record(&self, outcome: Outcome, delay: Duration) {
        self.outcomes[outcome as usize].fetch_add(1, Relaxed);
        if outcome == Outcome::Acknowledged {
            self.delays.record(delay);
        }
    }

    /// Also counts it for the `member` at the other end, or for 0-0 if there are too many.
    pub fn record_payment(&self, member: IsdAs, outcome: Outcome, delay: Duration) {
        self.record(outcome, delay);
        self.with_counts(member, |counts| _ = counts[outcome as usize].fetch_add(1, Relaxed));
    }

    /// Has a member's counters reported before its first outcome. A series that first appears with failures shows no rise.
    pub fn expect(&self, member: IsdAs) {
        self.with_counts(member, |_| {});
    }

    fn with_counts(&self, member: IsdAs, change: impl Fn(&[AtomicU64; 4])) {
        if self.payments.read().expect(UNPOISONED).get(&member).map(&change).is_none() {
            let mut payments = self.payments.write().expect(UNPOISONED);
            let member = if payments.len() < MAX_MEMBERS { member } else { IsdAs::default() };
            change(payments.entry(member).or_default());
        }
    }

    pub fn report_payments(&self, direction: &str, snapshot: &mut Snapshot) {
        for (member, counts) in &*self.payments.read().expect(UNPOISONED) {
            let member = member.to_string();
            for (outcome, count) in Outcome::ALL.iter().zip(counts) {
                let labels =
                    [("direction", direction), ("member", &member), ("outcome", outcome.word())];
                snapshot.counter("tessa_gateway_payments_total", &labels, count.load(Relaxed));
            }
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
