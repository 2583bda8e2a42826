//! Proof of life from a neighbour whose BFD settings are slower than ours.
//!
//! BFD lets each end choose how soon the *other* notices its death. We vouch for a link on our own
//! terms, so we poll such a neighbour, which must answer at once whatever its intervals (RFC 5880,
//! section 6.8.7). An answer proves both directions.

use std::time::Duration;

use tessa_clock::Mono;

/// Polls in one detection time: twice the usual three, as a poll and its answer can each be lost.
const POLLS: u32 = 6;

/// The polling of one slow neighbour.
#[derive(Clone, Copy, Debug)]
pub struct Polling {
    /// When the next poll is due.
    pub due: Mono,
    /// When it last answered, or else when polling began.
    answered_at: Mono,
    /// The reference router never does.
    pub answers: bool,
    /// The link has gone unproven for too long.
    pub has_lapsed: bool,
}

impl Polling {
    pub fn new(now: Mono) -> Polling {
        Polling { due: now, answered_at: now, answers: false, has_lapsed: false }
    }

    /// Whether to poll now.
    pub fn take(&mut self, now: Mono, detection: Duration) -> bool {
        let is_due = now >= self.due;
        if is_due {
            self.due = now + detection / POLLS;
        }
        is_due
    }

    pub fn answered(&mut self, at: Mono) {
        (self.answered_at, self.answers) = (self.answered_at.max(at), true);
    }

    /// When the link was last proven, if anything was last `heard` then. Ordinary packets count
    /// only from a neighbour that answers no poll but `keeps_up`; rarer ones would make the link flap.
    pub fn proven_at(&self, heard: Mono, keeps_up: bool) -> Mono {
        if keeps_up && !self.answers { heard } else { self.answered_at }
    }
}
