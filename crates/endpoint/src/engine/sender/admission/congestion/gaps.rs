//! Tells the losses of a short outage from those of a full queue.
//!
//! A full queue goes on serving, so what it drops has left together with something that arrives. A link that
//! blinks drops all that leaves for a while, and sending less would save none of that.

use tessa_clock::Mono;

use crate::engine::sender::recovery::slot;
use crate::engine::sender::tuning::SIGNS;

/// When the packets left that have lately crossed a link.
#[derive(Default)]
pub struct Gaps {
    /// A bit for each slot of time that one left in. The lowest stands for the `newest` such slot.
    passed: u128,
    newest: u64,
    /// The slot that ends the latest gap with a loss, and how many of its losses have counted.
    counted: (u64, u8),
}

impl Gaps {
    pub fn on_ack(&mut self, sent: Mono) {
        let newest = self.newest.max(slot(sent));
        let aged = |bits: u128, from: u64| bits.unbounded_shl((newest - from).min(128) as u32);
        (self.passed, self.newest) = (aged(self.passed, self.newest) | aged(1, slot(sent)), newest);
    }

    /// How many of `count` losses that left at `sent` may be a queue's. A gap counts as a few, since a very
    /// thin line leaves one after each packet.
    pub fn weigh(&mut self, count: u8, sent: Mono) -> u8 {
        let age @ 1..128 = self.newest.saturating_sub(slot(sent)) else { return count };
        let until_next @ 1.. = (self.passed << (127 - age)).leading_zeros() else { return count };
        let end = slot(sent) + u64::from(until_next);
        let before = if self.counted.0 == end { self.counted.1 } else { 0 };
        self.counted = (end, (before + count).min(SIGNS));
        self.counted.1 - before
    }
}
