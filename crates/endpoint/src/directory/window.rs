//! The queues in which routes wait for lookups, and how many lookups of each a host has open.
//!
//! When a whole network starts, every host needs hundreds of answers at once. A server goes on
//! fetching what it has said "busy" to, so a window only limits its work if those lookups are tried
//! again before others, and if it shrinks when servers fall behind.

use std::time::Duration;

use tessa_clock::Mono;
use tessa_path::set::Need;
use tessa_trust::CHANGEOVER;

use super::verdicts::DISTRUST_GRACE;

/// Its bounds. The largest brings about 1,000 signatures, which a replica checks well within its
/// deadline. Answers that draw on the budget would only wait for it, and grow old.
const SMALLEST: usize = 4;
const FIRST: usize = 8;
const LARGEST: [usize; Need::ALL.len()] = [48, 16, 8, SMALLEST];

/// After new keys a host spreads the lookups for its first paths over the time that its old ones have
/// left, in rounds that are expected to take as long as a replica may. All hosts ask at once, so more
/// in flight only lengthens the queues while there is time. With none left, messages wait for them.
const ROUND: Duration = Duration::from_secs(1);

/// A replica checks the few down segments of so many routes within its deadline, like [`LARGEST`].
/// Only a host whose first round is larger exceeds that.
const LARGEST_ROUND: usize = 160;

/// A round in which beaconing had nothing yet puts the next off for this long. Those lookups are
/// parked, where no window limits them.
const EMPTY_ROUND: Duration = Duration::from_millis(600);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Queue {
    Of(Need),
    /// For first paths under new keys. Their senders still have the old ones.
    Renewal,
    /// For the usual sets of routes that new keys have left short of paths. They take the turns of
    /// refreshes, ahead of routes that have only lost some to spare.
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
        match self {
            Queue::Of(need) => need as usize,
            Queue::Renewal => Need::ALL.len(),
            Queue::Refill => Need::ALL.len() + 1,
        }
    }

    pub fn need(self) -> Need {
        match self {
            Queue::Of(need) => need,
            Queue::Renewal => Need::NoPath,
            Queue::Refill => Need::Refresh,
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
        let largest = LARGEST.get(queue.place()).copied().unwrap_or(SMALLEST);
        Window {
            size: FIRST.min(largest),
            largest,
            open: 0,
            halved: Mono(0),
            closed_until: Mono(0),
        }
    }

    /// Sizes the window of [`Queue::Renewal`] for the most routes that have waited there since it
    /// was last empty, and for the time that is `left` until their old paths end.
    pub fn fit(&mut self, waiting: usize, left: Duration) {
        let share_in =
            |time: Duration| waiting.div_ceil((time.div_duration_f32(ROUND) as usize).max(1));
        let most = share_in(CHANGEOVER + DISTRUST_GRACE).max(LARGEST_ROUND);
        let before = if waiting + self.open == 0 { SMALLEST } else { self.largest };
        self.largest = before.max(share_in(left).min(most));
        self.size = self.largest;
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

    /// An answer has given no path, since beaconing is not that far.
    pub fn on_too_early(&mut self, now: Mono) {
        self.closed_until = self.closed_until.max(now) + EMPTY_ROUND / self.size as u32;
    }

    /// A lookup that `started` then got no answer, and may be tried again at `retry_at`.
    pub fn on_failure(&mut self, started: Mono, retry_at: Mono, now: Mono) {
        (self.open, self.closed_until) = (self.open - 1, self.closed_until.max(retry_at));
        if self.halved <= started {
            (self.size, self.halved) = ((self.size / 2).max(SMALLEST), now);
        }
    }
}
