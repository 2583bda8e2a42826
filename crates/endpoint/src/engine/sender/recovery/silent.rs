//! Shares out the host's budget for probing peers that have fallen silent.
//!
//! A peer whose stage the budget cannot pay for has no timer. It stands in one queue, which is served as the budget
//! refills. Each ack adds to that, so after an outage each peer that is found pays for finding several more.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use tessa_clock::{Budget, Mono};

use crate::engine::sender::PeerKey;
use crate::engine::sender::tuning::SILENT_RETRIES;

pub struct SilentPeers {
    budget: Budget,
    /// Each with the time of its last stage. The earliest goes first, so a peer that has run out of messages for a
    /// while does not lose its place. One that has been found since leaves its entry behind.
    waiting: BinaryHeap<Reverse<(Mono, PeerKey)>>,
}

impl SilentPeers {
    pub fn new() -> SilentPeers {
        SilentPeers { budget: SILENT_RETRIES, waiting: BinaryHeap::new() }
    }

    #[inline]
    pub(super) fn on_ack(&mut self) {
        self.budget.earn_one_in(1);
    }

    /// Pays for a peer's stage. It passes no peer that waits, unless it `has_turn`.
    pub(super) fn pay(&mut self, has_turn: bool, now: Mono) -> bool {
        (has_turn || self.waiting.is_empty()) && self.budget.take(now)
    }

    /// Queues a peer whose last stage was `widened` then.
    pub fn join(&mut self, peer: PeerKey, widened: Mono) {
        self.waiting.push(Reverse((widened, peer)));
    }

    /// When the budget can pay for the first that waits.
    #[inline]
    pub fn due(&self) -> Mono {
        if self.waiting.is_empty() { Mono::NEVER } else { self.budget.ready_at(1) }
    }

    /// Takes out that peer, if it is due, as it has joined.
    #[inline]
    pub fn next(&mut self, now: Mono) -> Option<(PeerKey, Mono)> {
        if now < self.due() {
            return None;
        }
        self.waiting.pop().map(|Reverse((widened, peer))| (peer, widened))
    }
}
