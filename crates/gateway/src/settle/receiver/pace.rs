//! How long the application would take over one more request, going by its last answers.
//!
//! A server with W workers that each take S answers the Nth request at once in `max(S, N * S / W)`. An
//! answer that took T, with N open at its start, shows that S is at most T, and S / W at most T / N. So the
//! estimates err on the slow side, and come down as more is tried. `journal/handing-over-in-time.md`.

use std::collections::VecDeque;
use std::time::Duration;

use tessa_endpoint::DEFAULT_TIMEOUT;

/// Enough for a median that ignores a few odd answers, and few enough to forget a stall at once.
const SAMPLES: usize = 9;
/// What is handed over before the first answer, to messages with the usual timeout: TCP's initial
/// window (RFC 6928).
const FIRST_WINDOW: u32 = 10;
/// A queue within the application is not shared out by member, so it stays short enough for a message with
/// the usual timeout, however long its own messages may wait.
const MOST_QUEUE: Duration = Duration::from_millis(DEFAULT_TIMEOUT.as_millis() as u64 / 2);

pub(super) struct Pace {
    /// How long each took, and that divided by how many were open at its start.
    answers: VecDeque<(Duration, Duration)>,
    quickest: Duration,
    slowest: Duration,
    /// What each open request adds to the wait of the next.
    each: Duration,
}

impl Pace {
    pub fn new() -> Pace {
        let (answers, quickest, slowest) = Default::default();
        Pace { answers, quickest, slowest, each: MOST_QUEUE / FIRST_WINDOW }
    }

    /// `open` counts the request itself.
    pub fn observe(&mut self, took: Duration, open: usize) {
        if self.answers.len() == SAMPLES {
            self.answers.pop_front();
        }
        self.answers.push_back((took, took / open as u32));
        let times = self.answers.iter().map(|&(took, _)| took);
        (self.quickest, self.slowest) =
            (times.clone().fold(took, Duration::min), times.fold(took, Duration::max));
        let mut shares = [Duration::MAX; SAMPLES];
        shares.iter_mut().zip(&self.answers).for_each(|(place, &(_, share))| *place = share);
        shares.sort_unstable();
        self.each = shares[(self.answers.len() - 1) / 2];
    }

    /// When so many requests should all have been answered.
    pub fn drained_in(&self, open: usize) -> Duration {
        self.quickest.max(self.each * open as u32)
    }

    /// Whether not even the quickest answer would come within `left`.
    pub fn is_hopeless(&self, left: Duration) -> bool {
        self.quickest > left
    }

    /// Whether a request behind `open` others would be answered within `left`. Half of that is kept for
    /// what the estimate misses.
    pub fn has_time(&self, open: usize, left: Duration) -> bool {
        let wait = self.each * open as u32;
        let is_safe = wait <= (left / 2).min(MOST_QUEUE.max(4 * self.quickest));
        // An application that needs most of the time for one request shows its workers only if it is given
        // more than it has proven. So while all answers come in time, it gets half as much again.
        is_safe || self.slowest <= left && wait <= self.quickest * 3 / 2
    }
}
