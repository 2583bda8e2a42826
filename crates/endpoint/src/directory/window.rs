//! The queues in which routes wait for lookups, and how many lookups of each a host has open.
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

/// The first questions under new keys are parked until beaconing has segments, and more would only add to the work
/// of the busiest seconds. But then the time that old paths have left holds few round trips, so the window grows far.
const RENEWALS: usize = 512;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Queue {
    Of(Need),
    /// For first paths under new keys. Their senders still have the old ones.
    Renewal,
    /// For the routes that new keys have left short of paths, once others have had their first.
    Refill,
}

impl Queue {
    pub const ALL: [Queue; 6] = [
        Queue::Of(Need::NoPath),
        Queue::Of(Need::NoSpare),
        Queue::Of(Need::TooFew),
        Queue::Refill,
        Queue::Of(Need::Refresh),
        Queue::Renewal,
    ];

    pub fn place(self) -> usize {
        Queue::ALL.iter().position(|&it| it == self).expect("all are listed")
    }

    pub fn need(self) -> Need {
        match self {
            Queue::Of(need) => need,
            Queue::Renewal => Need::NoPath,
            Queue::Refill => Need::TooFew,
        }
    }
}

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
    pub fn new(queue: Queue) -> Window {
        let largest = match queue {
            Queue::Renewal => RENEWALS,
            _ => LARGEST[queue.need() as usize],
        };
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

    /// Nothing waits for it. What it has grown to says nothing about the next time.
    pub fn on_empty(&mut self) {
        if self.open == 0 {
            self.size = self.size.min(FIRST);
        }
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
