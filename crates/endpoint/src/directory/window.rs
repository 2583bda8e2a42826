//! How many lookups of one need a host has open.
//!
//! When a whole network starts, every host needs hundreds of answers at once. A server goes on
//! fetching what it has said "busy" to, so a window only limits its work if those lookups are tried
//! again before others, and if it shrinks when servers fall behind.

use tessa_clock::Mono;
use tessa_path::set::Need;

/// Its bounds. The largest brings about 1,000 signatures, which a replica checks well within its
/// deadline. Answers that draw on the budget would only wait for it, and grow old.
const SMALLEST: usize = 4;
const FIRST: usize = 8;
const LARGEST: [usize; Need::ALL.len()] = [48, 16, 8, SMALLEST];

pub(super) struct Window {
    size: usize,
    largest: usize,
    /// Parked lookups do not count.
    open: usize,
    /// When it was last halved. Lookups that started earlier say nothing of its present size.
    halved: Mono,
    /// No batch starts before this.
    pub closed_until: Mono,
}

impl Window {
    pub fn new(need: Need) -> Window {
        let largest = LARGEST[need as usize];
        Window {
            size: FIRST.min(largest),
            largest,
            open: 0,
            halved: Mono(0),
            closed_until: Mono(0),
        }
    }

    /// One message costs far less than many, so a batch waits until half of the window is free.
    pub fn has_room_for_batch(&self) -> bool {
        self.open <= self.size / 2
    }

    pub fn is_full(&self) -> bool {
        self.open >= self.size
    }

    pub fn on_start(&mut self) {
        self.open += 1;
    }

    /// It doubles with each window of whole answers.
    pub fn on_answer(&mut self, is_whole: bool) {
        self.open -= 1;
        self.size = (self.size + usize::from(is_whole)).min(self.largest);
    }

    /// A lookup that `started` then got no answer, and may be tried again at `retry_at`.
    pub fn on_failure(&mut self, started: Mono, retry_at: Mono, now: Mono) {
        (self.open, self.closed_until) = (self.open - 1, self.closed_until.max(retry_at));
        if self.halved <= started {
            (self.size, self.halved) = ((self.size / 2).max(SMALLEST), now);
        }
    }
}
