//! When one path's packets left, and when they were acked.

use std::ops::Range;
use std::time::Duration;

use tessa_clock::Mono;
use tessa_wire::notice::Load;

use super::rtt::PathRtt;
use super::waits::Longest;

/// Recovery's facts about one path.
pub struct Timing {
    pub(super) rtt: PathRtt,
    /// The longest wait that routers have reported for this path alone.
    pub(super) wait: Longest,
    pub(super) awaited: u32,
    /// From the first to the last packet number that took it.
    numbers: Range<u64>,
    used_at: Mono,
    pub(super) acked: Mono,
    pub(super) heard: Mono,
}

impl Timing {
    pub fn new(announced: Duration, nodes: u8, now: Mono) -> Timing {
        let (wait, awaited, numbers, acked, heard) = Default::default();
        let rtt = PathRtt::new(announced, nodes);
        Timing { rtt, wait, awaited, numbers, used_at: now, acked, heard }
    }

    /// Starts from what `other`, a path to the same peer, has measured.
    pub fn inherit(&mut self, other: &Timing) {
        self.rtt.compare(&other.rtt);
    }

    #[inline]
    pub(super) fn on_sent(&mut self, number: u64, now: Mono) {
        if self.numbers.is_empty() {
            self.numbers.start = number;
        }
        (self.numbers.end, self.used_at, self.awaited) = (number + 1, now, self.awaited + 1);
    }

    /// Takes a router's report that counts for this path alone.
    pub fn on_queue_report(&mut self, load: Load, now: Mono) {
        self.wait.note(load, now);
    }

    #[inline]
    pub fn rtt(&self) -> &PathRtt {
        &self.rtt
    }

    /// How many of its packets are neither acked nor overdue.
    pub fn awaited(&self) -> u32 {
        self.awaited
    }

    /// When its latest packet left.
    pub fn used_at(&self) -> Mono {
        self.used_at
    }

    /// When the latest of its acked packets left.
    pub fn acked(&self) -> Mono {
        self.acked
    }

    /// When its latest ack came.
    pub fn heard(&self) -> Mono {
        self.heard
    }

    pub(super) fn may_have_carried(&self, number: u64) -> bool {
        self.numbers.contains(&number)
    }
}
