//! What one link, one far member, or all hosts together may cost.
//!
//! The network may hold more revocations than any fixed burst carries, and a member that lacks some deals with revoked
//! hosts. So one copy of what is held is free at both ends: the sender's store bounds what it gives, and the receiver's
//! what it takes.

use std::time::Duration;

use tessa_clock::{Budget, Mono};

/// The bytes per second and at once, counting what they send and what they ask for. Past that, their messages are
/// dropped and counted.
const BUDGET: Budget = Budget::new(512 << 10, 16 << 20);
/// What a message costs beyond its size.
const MESSAGE_BYTES: usize = 256;
/// From one free copy to the next.
const COPY_GAP: Duration = Duration::from_secs(600);

pub(super) struct Account {
    budget: Budget,
    /// What it has paid for pieces that the store has grown by. That is spent first.
    refunded: usize,
    /// How many pieces of its free copy it has had, and when it may have another.
    copied: (usize, Mono),
}

impl Default for Account {
    fn default() -> Account {
        Account { budget: BUDGET, refunded: 0, copied: (0, Mono(0)) }
    }
}

impl Account {
    /// Pays for a message of this size, and returns whether it could.
    pub fn charge(&mut self, bytes: usize, now: Mono) -> bool {
        let cost = bytes + MESSAGE_BYTES;
        let is_within = cost <= self.refunded + self.budget.available(now);
        if is_within {
            self.budget.spend(cost.saturating_sub(self.refunded), now);
            self.refunded = self.refunded.saturating_sub(cost);
        }
        is_within
    }

    pub fn refund(&mut self, bytes: usize) {
        self.refunded += bytes;
    }

    /// Whether so many more `pieces` are within its copy of all that are `held`.
    pub fn copies(&mut self, pieces: usize, held: usize, now: Mono) -> bool {
        if self.copied.1 <= now {
            self.copied = (0, now + COPY_GAP);
        }
        self.copied.0 += pieces;
        self.copied.0 <= held
    }
}
