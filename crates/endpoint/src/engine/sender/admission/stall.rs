//! The time after a host has stalled, in which all that has waited for it, or in it, wants to leave at once.

use std::time::Duration;

use tessa_clock::Mono;

use crate::DEFAULT_TIMEOUT;
use crate::engine::sender::tuning::{PROMISE, STRAINED};

/// A stall counts for as long again as it lasted.
#[derive(Clone, Copy, Default)]
pub struct Stall {
    lasted: Duration,
    until: Mono,
}

impl Stall {
    /// A packet has lain in the host's socket for this `wait`.
    #[inline]
    pub fn observe(&mut self, wait: Duration, now: Mono) {
        let until = now + wait.min(DEFAULT_TIMEOUT);
        if wait > STRAINED && until > self.until {
            *self = Stall { lasted: wait, until };
        }
    }

    #[inline]
    pub fn counts(self, now: Mono) -> bool {
        now < self.until
    }

    /// What it adds to the strain, which paces the backlog. That of a short stall may as well leave at once.
    #[inline]
    pub fn strain(self, now: Mono) -> Duration {
        if self.counts(now) && self.lasted > PROMISE { self.lasted } else { Duration::ZERO }
    }
}
