//! Whether the application would answer one more request in time, going by its answers so far.
//!
//! A server with W workers that each take S answers the Nth request at once in `max(S, N * S / W)`. An
//! answer that took T, with N open at its start, shows that S / W is at most T / N. That bound is safe, and
//! a quick application soon improves it. A slow one would need many rounds, so it is trusted with more than it
//! has shown while there is no sign of a queue. `journal/handing-over-in-time.md` has the figures.

use std::collections::VecDeque;
use std::time::Duration;

use tessa_clock::Mono;
use tessa_endpoint::DEFAULT_TIMEOUT;

use super::queue::Ages;

/// Enough for a median that ignores a few odd answers, and few enough to forget a stall at once.
const SAMPLES: usize = 9;
/// What is handed over at once before any answer, to messages with the usual timeout: TCP's initial window
/// (RFC 6928).
const FIRST_WINDOW: u32 = 10;
/// A queue within the application is not shared out by member, so it stays short enough for a message with
/// the usual timeout, however long its own messages may wait.
const MOST_QUEUE: Duration = Duration::from_millis(DEFAULT_TIMEOUT.as_millis() as u64 / 2);
/// An application that is quicker than this raises the safe bound over fourfold with each answer's time, and
/// so reaches a member's whole share within the second that a message waits.
pub(super) const SLOW: Duration = Duration::from_millis(500);
/// Each timely answer raises the ceiling by this, so a single worker is given too much once in eight times.
const GROWTH: f64 = 1.1;

/// A slow application is tried with at least so many times the workers that it has shown. From the first window, that
/// reaches a member's whole share in four rounds, and if it has no more, the last is answered within three.
const TRIAL: u32 = 3;

/// One answer.
#[derive(Clone, Copy)]
pub(super) struct Sample {
    pub began: Mono,
    pub took: Duration,
    /// How long it could have taken.
    pub had: Duration,
    /// How many were open at its start, itself included.
    pub open: usize,
}

pub(super) struct Pace {
    /// Those that came last. After a lull they are the slow ones.
    answers: VecDeque<Sample>,
    /// Those whose requests began last. Under load they are the quick ones.
    begun: VecDeque<Sample>,
    quickest: Duration,
    /// The median of the last answers' times.
    usual: Duration,
    /// What each open request adds to an answer's time: by Little's law, the ratio of the sums of the two.
    each: Duration,
    /// In seconds, and in requests. They fade over as many answers as are open, so that a run of requests which
    /// need no worker cannot speak for a whole queue.
    sums: (f64, f64),
    /// The times of the last two requests that had the application to themselves, newest first.
    alone: [Duration; 2],
    /// What a request takes with no queue.
    unqueued: Duration,
    /// The most that it has worked on at once.
    workers: usize,
    /// The most that were open at the start of a request that took longer, as if it had waited for one.
    crowd: usize,
    /// How many a slow application is trusted with.
    ceiling: f64,
}

impl Sample {
    /// Whether this answer alone vouches for a request behind `open` others.
    pub fn has_time(&self, open: usize, left: Duration) -> bool {
        self.took.max(self.took / self.open as u32 * (open as u32 + 1)) <= left / 2
    }
}

impl Pace {
    pub fn new() -> Pace {
        let (answers, begun, sums, quickest, usual, alone) = Default::default();
        let (each, unqueued, ceiling) = (MOST_QUEUE / FIRST_WINDOW, Duration::MAX, f64::INFINITY);
        Pace {
            answers,
            begun,
            sums,
            quickest,
            usual,
            each,
            alone,
            unqueued,
            workers: 0,
            crowd: 0,
            ceiling,
        }
    }

    pub fn observe(&mut self, sample: Sample) {
        let Sample { began, took, had, open } = sample;
        self.answers.push_back(sample);
        self.begun.insert(self.begun.partition_point(|it| it.began <= began), sample);
        if self.answers.len() > SAMPLES {
            self.answers.pop_front();
            self.begun.pop_front();
        }
        self.quickest = self.begun.iter().map(|it| it.took).fold(Duration::MAX, Duration::min);
        self.usual = self.median();
        let kept = 1.0 - 1.0 / open.max(SAMPLES) as f64;
        self.sums = (self.sums.0 * kept + took.as_secs_f64(), self.sums.1 * kept + open as f64);
        self.each = Duration::from_secs_f64(self.sums.0 / self.sums.1);
        if open == 1 {
            (self.alone, self.unqueued) = ([took, self.alone[0]], took);
        } else {
            self.unqueued = self.unqueued.min(self.usual);
        }
        if took > self.unqueued * 3 / 2 {
            self.crowd = self.crowd.max(open);
        } else if took >= SLOW {
            self.workers = self.workers.max(open);
        }
        if took > had && open > 1 {
            self.ceiling =
                self.ceiling.min(open as f64 * had.div_duration_f64(took)).floor().max(1.0);
        } else if took <= had && 2.0 * open as f64 > self.ceiling {
            self.ceiling *= GROWTH;
        }
    }

    /// When so many requests should all have been answered.
    pub fn drained_in(&self, open: usize) -> Duration {
        if open == 0 { Duration::ZERO } else { self.usual.max(self.each * open as u32) }
    }

    /// What even a request that is alone takes. One slow answer may be chance, so it goes by two.
    pub fn least(&self) -> Duration {
        self.alone[0].min(self.alone[1]).min(self.quickest)
    }

    /// Whether a request behind `open` others would be answered within `left`, even by a single worker. Half
    /// of the time is kept for what the estimate misses.
    pub fn is_safe(&self, open: usize, left: Duration) -> bool {
        self.each * (open as u32 + 1) <= (left / 2).min(MOST_QUEUE) && self.quickest <= left
    }

    /// Whether a slow application is trusted with it. Until it has been
    /// late or shows a queue, it is tried with ever more, and gets all that cannot wait for what comes of that.
    /// Once it has been late it gets half as much again as its answers vouch for.
    pub fn is_trusted(&self, open: usize, left: Duration, ages: Ages) -> bool {
        // Before the first answer, silence shows that it is slow. Its wait is then as likely past half way as not.
        let (least, unqueued) = match self.answers.is_empty() {
            true => (ages.standing, 2 * ages.standing),
            false => (self.unqueued, self.unqueued),
        };
        if least < SLOW || self.quickest > left {
            return false;
        }
        if self.ceiling.is_infinite() {
            // What a much quicker request has overtaken is slow by itself. So may the next be.
            let is_by_itself =
                self.begun.back().is_some_and(|it| ages.overtaken > it.took + SLOW / 2);
            let longest = if is_by_itself { unqueued.max(ages.overtaken) } else { unqueued };
            let shows_queue = ages.standing > longest * 3 / 2
                || self.crowd >= 2 * self.workers.max(1)
                || self.usual > left.min(2 * unqueued);
            let at_worst = left.min(MOST_QUEUE.max(TRIAL * unqueued));
            let rounds = (at_worst.as_nanos() / unqueued.as_nanos()) as usize;
            let is_last_chance = left <= longest.max(self.usual) * 7 / 5;
            return open < rounds * self.workers
                || !shows_queue && (open < FIRST_WINDOW as usize || is_last_chance);
        }
        let may_wait = left.min(self.unqueued * 3 / 2);
        (open + 1) as f64 <= self.ceiling && self.each * open as u32 <= may_wait
    }

    fn median(&self) -> Duration {
        let mut all = [Duration::MAX; SAMPLES];
        all.iter_mut().zip(&self.answers).for_each(|(place, sample)| *place = sample.took);
        all.sort_unstable();
        all[(self.answers.len() - 1) / 2]
    }
}
