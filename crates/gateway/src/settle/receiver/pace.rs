//! Whether the application would answer one more request in time, going by its answers so far.
//!
//! A server with W workers that each take S answers the Nth request at once in `max(S, N * S / W)`. An
//! answer that took T, with N open at its start, shows that S / W is at most T / N. That bound is safe, but takes
//! all slowness for a queue. So there is one rule beside it: **only requests that take longer than they do by
//! themselves show a queue,** and while none shows, refusing a message would help no other.
//! `journal/handing-over-in-time.md` has the figures.

use std::collections::VecDeque;
use std::time::Duration;

use tessa_clock::Mono;
use tessa_endpoint::DEFAULT_TIMEOUT;

use super::queue::{Queue, Ticket};

/// Enough that a few odd answers do not decide, and few enough to forget a stall at once.
const SAMPLES: usize = 9;
/// What is handed over at once before any answer, to messages with the usual timeout: TCP's initial window
/// (RFC 6928).
const FIRST_WINDOW: u32 = 10;
/// A queue within the application is not shared out by member, so it stays short enough for a message with
/// the usual timeout, however long its own messages may wait.
const MOST_QUEUE: Duration = Duration::from_millis(DEFAULT_TIMEOUT.as_millis() as u64 / 2);
/// An application that is quicker than this raises the safe bound over fourfold with each answer's time, and
/// so reaches a member's whole share within the second that a message waits.
const SLOW: Duration = Duration::from_millis(500);
/// Time alone can give a message its turn, so those that wait are looked at this often.
pub(super) const GLANCE: Duration = Duration::from_millis(SLOW.as_millis() as u64 / 10);
/// A slow application is tried with at least so many times the workers that it has shown. From the first window, that
/// reaches a member's whole share in four rounds, and if it has no more, the last is answered within three.
const TRIAL: u32 = 3;
/// A request may take longer than any before it by so much, by chance. A message's last chance has twice that in hand.
const CHANCE: f64 = 0.1;
/// An answer that takes under this part of a slow one may have needed no worker, as if refused at the door.
const TRIFLE: u32 = 3;
/// What a request takes by itself is forgotten once all open requests have been replaced so often without it.
const MEMORY: f64 = 10.0;
/// An application that answers a smaller share in time gets only what is safe.
const HOPE: f64 = 0.1;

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

#[derive(Default)]
pub(super) struct Pace {
    queue: Queue,
    /// The answers whose requests began last. Under load they are the quick ones.
    begun: VecDeque<Sample>,
    quickest: Duration,
    /// The least that this has been since a request was alone. A queue holds up even the quickest.
    floor: Duration,
    answered_at: Mono,
    /// When the last silence ended that no message could have outlasted.
    stalled_until: Mono,
    /// Of the answers' seconds, open requests and number. They fade over as many answers as are open. In the
    /// second, each counts by its time, so those that skip a queue do not speak for those in it.
    sums: [[f64; 3]; 2],
    /// The share of them that were late, stalls aside.
    late: f64,
    workers: Workers,
}

/// What the answers have shown of the application's.
#[derive(Default)]
struct Workers {
    /// The longest that a request has had one.
    own_time: Duration,
    /// The longest answer of late, and for how much of the [`MEMORY`] that has been noted.
    longest: (Duration, f64),
    /// It has at least so many, or about so many if it has shown a queue.
    count: f64,
    /// How long the open requests took when they last showed one.
    queued: Option<Duration>,
}

impl Sample {
    /// Whether this answer alone vouches for a request behind `open` others.
    pub fn has_time(&self, open: usize, left: Duration) -> bool {
        self.took.max(self.each() * (open as u32 + 1)) <= left / 2
    }

    fn each(&self) -> Duration {
        self.took / self.open as u32
    }
}

impl Pace {
    pub fn open(&self) -> usize {
        self.queue.len()
    }

    pub fn begin(&mut self, now: Mono) -> Ticket {
        self.queue.begin(now)
    }

    /// There is a `sample` if the application has worked on it.
    pub fn end(&mut self, ticket: Ticket, sample: Option<Sample>, now: Mono) {
        let served = self.queue.end(ticket, sample.is_some(), now);
        let Some(sample @ Sample { began, took, had, open }) = sample else { return };
        self.begun.insert(self.begun.partition_point(|it| it.began <= began), sample);
        if self.begun.len() > SAMPLES {
            self.begun.pop_front();
        }
        self.quickest = self.begun.iter().map(|it| it.took).fold(Duration::MAX, Duration::min);
        let is_fresh = open == 1 || self.begun.len() == 1;
        self.floor = if is_fresh { self.quickest } else { self.floor.min(took) };
        let weight = 1.0 / open.max(SAMPLES) as f64;
        let terms = [took.as_secs_f64(), open as f64, 1.0];
        for (sums, by) in self.sums.iter_mut().zip([1.0, terms[0]]) {
            sums.iter_mut().zip(terms).for_each(|(sum, term)| *sum += term * by - *sum * weight);
        }
        if now - std::mem::replace(&mut self.answered_at, now).max(began) > had.max(MOST_QUEUE) {
            self.stalled_until = now;
        }
        if began >= self.stalled_until {
            self.late += (f64::from(took > had) - self.late) * weight;
            let served = served.min(now - self.stalled_until);
            if let Some(least) = self.workers.observe(sample, served, self.open_time(), weight) {
                self.queue.note_served(ticket, now - least.max(self.least()));
            }
        }
    }

    /// When the open requests should all have been answered.
    pub fn drained_in(&self) -> Duration {
        let usual = Duration::from_secs_f64(self.sums[0][0] / self.sums[0][2].max(1.0));
        if self.open() == 0 { Duration::ZERO } else { usual.max(self.each() * self.open() as u32) }
    }

    /// What even a request that is alone takes. One slow answer may be chance, so it goes by two.
    pub fn least(&self) -> Duration {
        if self.begun.len() < 2 { Duration::ZERO } else { self.floor }
    }

    /// Whether a message with so much time `left` is handed over now. Those behind it have `least_left`.
    pub fn admits(&self, left: Duration, least_left: impl Fn() -> Duration, now: Mono) -> bool {
        let (open, floor) = (self.open() as u32, self.floor);
        // Half of the time to spare is kept for what the estimate misses.
        let budget = ((left + floor) / 2).min(MOST_QUEUE.max(2 * floor));
        if self.each() * (open + 1) <= budget && self.quickest <= left {
            return true;
        } else if left < floor || self.shows_queue(now) {
            return false;
        }
        // Before the first answer, the wait for it is as likely past half way as not.
        let longest = self.workers.own_time.max(self.queue.longest_served(now));
        let (own, spread) = match self.begun.is_empty() {
            true => (2 * longest, Duration::ZERO),
            false => (longest, longest.saturating_sub(floor)),
        };
        // Messages wait for what a trial shows, while they can. The more that answers differ, the sooner they cannot.
        let rounds =
            left.saturating_sub(own).min(MOST_QUEUE.max(TRIAL * own)).div_duration_f64(own);
        own >= SLOW && (open < FIRST_WINDOW || f64::from(open) < rounds * self.workers.count)
            || least_left() <= own.mul_f64(1.0 + 2.0 * CHANCE) + spread + GLANCE
    }

    fn shows_queue(&self, now: Mono) -> bool {
        self.workers.queued.is_some()
            || !self.begun.is_empty() && self.queue.standing(now) > self.workers.unqueued()
            || self.quickest > 2 * self.floor + SLOW / 2
            || self.late > 1.0 - HOPE
    }

    /// The mean time of the requests that are open at any moment, among which the slow ones are.
    fn open_time(&self) -> Duration {
        Duration::try_from_secs_f64(self.sums[1][0] / self.sums[1][2]).unwrap_or_default()
    }

    /// What each open request adds to an answer's time at most, by Little's law.
    fn each(&self) -> Duration {
        let [seconds, open, _] = self.sums[usize::from(self.open_time() > self.workers.unqueued())];
        Duration::try_from_secs_f64(seconds / open).unwrap_or(MOST_QUEUE / FIRST_WINDOW)
    }
}

impl Workers {
    /// The longest that an answer takes with no queue.
    fn unqueued(&self) -> Duration {
        self.own_time.mul_f64(1.0 + CHANCE)
    }

    /// Some request has been `served` for so long. Returns for how long this one was at least, if it needed a worker.
    fn observe(
        &mut self,
        sample: Sample,
        served: Duration,
        open_time: Duration,
        weight: f64,
    ) -> Option<Duration> {
        self.longest = (self.longest.0.max(sample.took).max(served), self.longest.1 + weight);
        if self.longest.1 >= MEMORY {
            self.own_time = self.own_time.min(std::mem::take(&mut self.longest).0);
        }
        self.own_time = self.own_time.max(served);
        let (open, unqueued) = (sample.open as f64, self.unqueued());
        self.queued.take_if(|it| *it <= unqueued);
        let least = Some(self.own_time.max(SLOW) / TRIFLE).filter(|&least| least <= sample.took)?;
        if sample.took.min(open_time) > unqueued {
            self.count = open * self.own_time.div_duration_f64(sample.took);
            self.queued = Some(open_time);
        } else if sample.took <= unqueued && (self.queued.is_none() || open >= 2.0 * self.count) {
            (self.count, self.queued) = (self.count.max(open), None);
        }
        Some(least)
    }
}
