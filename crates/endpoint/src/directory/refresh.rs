//! When a host looks up routes that lack nothing urgent.
//!
//! After new keys, half of all routes on all hosts want their usual sets again. The budget counts only
//! this host's signature checks, but each lookup costs the servers on its way several times as much,
//! and other hosts may still wait for their first paths. How long this host waited for its own shows
//! how little the network has to spare, so the waits here follow from that.

use std::time::Duration;

use tessa_clock::Mono;

/// After new keys, beaconing makes the spares first and the rest in about this time, where the
/// machines are fast enough.
pub(super) const REFILL_AFTER: Duration = Duration::from_secs(3);

/// What first new paths take on idle machines: beaconing, and a round trip between domains.
const PROMPT: Duration = Duration::from_millis(700);

/// A longer wait than this says no more.
const SLOWEST: Duration = Duration::from_secs(4);

/// The least pause for each lookup.
const LEAST_GAP: Duration = Duration::from_millis(120);

#[derive(Default)]
pub(super) struct Refreshes {
    /// No lookup starts before this.
    pub not_before: Mono,
    /// When routes began to lose trust, and how long so many of them have waited in all.
    began: Mono,
    waits: (Duration, u32),
    /// Until then, a route that loses trust does so for the same cause.
    lasts_until: Mono,
}

impl Refreshes {
    pub fn on_distrust(&mut self, now: Mono) {
        if self.lasts_until <= now {
            (self.began, self.waits) = (now, Default::default());
            self.not_before = self.not_before.max(now + REFILL_AFTER);
        }
        self.lasts_until = now + SLOWEST;
    }

    /// A route has its first new path.
    pub fn on_replaced(&mut self, now: Mono) {
        let wait = (now - self.began).min(SLOWEST);
        self.waits = (self.waits.0 + wait, self.waits.1 + 1);
        self.not_before = self.not_before.max(now + 4 * self.late());
    }

    /// A refresh has ended after this long. Servers that are slow get a rest.
    pub fn on_end(&mut self, took: Duration, now: Mono) {
        self.not_before = self.not_before.max(now + 4 * took.saturating_sub(PROMPT).min(SLOWEST));
    }

    /// Whether first new paths came about as fast as they can.
    pub fn are_cheap(&self) -> bool {
        self.late() < PROMPT
    }

    pub fn on_start(&mut self, now: Mono) {
        self.not_before = self.not_before.max(now) + LEAST_GAP + self.late() / 2;
    }

    /// How much longer than [`PROMPT`] routes have waited on average.
    fn late(&self) -> Duration {
        (self.waits.0 / self.waits.1.max(1)).saturating_sub(PROMPT)
    }
}
