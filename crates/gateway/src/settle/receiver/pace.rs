//! Whether the application would answer one more request in time.
//!
//! **It has no more requests open than it has just finished in as much time as the next one has left,** but for
//! a first window. That is a count of answers, and however quick one is, it vouches for [`ROUNDS`] at most. Signs
//! of a queue and late answers lower it, and nothing else does. `journal/handing-over-in-time.md` has the figures.

use std::collections::VecDeque;
use std::time::Duration;

use tessa_clock::Mono;
use tessa_endpoint::DEFAULT_TIMEOUT;

use super::MAX_REQUESTS;
use super::queue::{Queue, Ticket};

/// Enough that a few odd answers do not decide, and few enough to forget a stall at once.
const SAMPLES: usize = 9;
/// What an application that has shown nothing may have open: TCP's initial window (RFC 6928).
pub(super) const FIRST_WINDOW: u32 = 10;
/// With no queue it may have so many more than it has shown, or one that needs all of the time could never show more.
/// Two rounds pass before too many show as a queue, so no more than a first window is ever at risk.
const GROWTH: usize = FIRST_WINDOW as usize / 2;
/// The same while it has lately been late.
const WARY_GROWTH: usize = 2;
/// One answer vouches for so many requests at most.
const ROUNDS: u32 = 4;
/// A queue within the application is not shared out by member, so it stays short enough for a message with
/// the usual timeout, however long its own messages may wait.
const MOST_QUEUE: Duration = Duration::from_millis(DEFAULT_TIMEOUT.as_millis() as u64 / 2);
/// A request may take longer than any before it by so much, by chance.
const CHANCE: f64 = 0.1;
/// Requests that begin so close together may reach the application in any order, each on its own connection.
const MOST_RACE: Duration = Duration::from_millis(50);
/// An answer that takes under this part of a slow one may have needed no worker, as if refused at the door.
const TRIFLE: u32 = 3;
/// What answers have shown is forgotten once all open requests have been replaced so often without it.
const MEMORY: f64 = 10.0;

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

struct Finished {
    at: Mono,
    took: Duration,
    /// As in [`Queue::cleared`].
    cleared: usize,
}

#[derive(Default)]
pub(super) struct Pace {
    queue: Queue,
    /// The latest answers, but for those that skipped a queue.
    finished: VecDeque<Finished>,
    /// The answers whose requests began last. Under load they are the quick ones.
    begun: VecDeque<Sample>,
    /// The quickest answer since a request was alone. A queue holds up even the quickest.
    floor: Duration,
    answered_at: Mono,
    last_begun: Mono,
    /// When the last silence ended that no message could have outlasted.
    stalled_until: Mono,
    /// Of the answers' number, their seconds and the squares of those. They fade over as many answers as are open.
    sums: [f64; 3],
    /// The longest that a request has had a worker.
    own_time: Duration,
    /// The longest answer of late, and for how much of the [`MEMORY`] that has been noted.
    longest: (Duration, f64),
    /// How long the open requests took when they showed a queue, and until when that counts.
    queued: (Duration, Mono),
    /// Until when an answer that came too late counts. Uneven times can hide a queue, but not that.
    wary_until: Mono,
}

impl Sample {
    /// Whether this answer alone vouches for one request behind `open` others.
    pub fn has_time(&self, open: usize, left: Duration) -> bool {
        self.took.max(self.took / self.open as u32 * (open as u32 + 1)) <= left / 2
    }
}

impl Pace {
    pub fn open(&self) -> usize {
        self.queue.len()
    }

    pub fn begin(&mut self, answer_by: Mono, now: Mono) -> Ticket {
        self.last_begun = now;
        self.queue.begin(answer_by, now)
    }

    pub fn note_asked(&mut self, ticket: Ticket, now: Mono) {
        self.queue.note_asked(ticket, now);
    }

    /// For how long no request has begun.
    pub fn quiet(&self, now: Mono) -> Duration {
        now - self.last_begun
    }

    /// Whether a message with so much time `left` is handed over now.
    pub fn has_time(&self, left: Duration, now: Mono) -> bool {
        self.quiet(now) >= 2 * self.drained_in(now) || self.admits(left, now)
    }

    /// There is a `sample` if the application has worked on it.
    pub fn end(&mut self, ticket: Ticket, sample: Option<Sample>, now: Mono) {
        let ticket = self.queue.redeem(ticket);
        let earliest = sample.map(|it| {
            self.queue.earliest(ticket, it.began - it.took.mul_f64(CHANCE).min(MOST_RACE))
        });
        let served = self.queue.end(ticket, earliest, now);
        let Some((sample @ Sample { began, took, had, open }, ticket)) = sample.zip(earliest)
        else {
            return;
        };
        self.begun.insert(self.begun.partition_point(|it| it.began <= began), sample);
        if self.begun.len() > SAMPLES {
            self.begun.pop_front();
        }
        self.floor = match open == 1 || self.begun.len() == 1 {
            true => self.begun.iter().map(|it| it.took).fold(took, Duration::min),
            false => self.floor.min(took),
        };
        let (weight, seconds) = (1.0 / open.max(SAMPLES) as f64, took.as_secs_f64());
        for (sum, term) in self.sums.iter_mut().zip([1.0, seconds, seconds * seconds]) {
            *sum += term - *sum * weight;
        }
        if now - std::mem::replace(&mut self.answered_at, now).max(began) > had.max(MOST_QUEUE) {
            self.stalled_until = now;
        }
        if began >= self.stalled_until {
            if took > had.mul_f64(1.0 + CHANCE) {
                self.wary_until = self.wary_until.max(now + took.mul_f64(MEMORY));
            }
            self.look_for_queue(took, served.min(now - self.stalled_until), weight, now);
            let least = self.own_time / TRIFLE;
            if took >= least {
                self.queue.note_served(ticket, now - least.max(self.least()));
            }
        }
        if !self.shows_queue(now) || took >= self.open_time() / TRIFLE {
            self.finished.push_back(Finished {
                at: now,
                took,
                cleared: self.queue.cleared(ticket),
            });
            if self.finished.len() > MAX_REQUESTS[0] {
                self.finished.pop_front();
            }
        }
    }

    /// When the open requests should all have been answered, even one by one. Only a further one shows whether those
    /// that stand are slow by themselves, so that wait starts short, and grows with their age.
    fn drained_in(&self, now: Mono) -> Duration {
        let all = self.usual_time() * self.open() as u32;
        let standing = self.usual_time().max(self.queue.standing(now) / ROUNDS);
        if self.begun.is_empty() { all } else { all.min(standing) }
    }

    /// What even a request that is alone takes. One slow answer may be chance, so it goes by two.
    pub fn least(&self) -> Duration {
        if self.begun.len() < 2 { Duration::ZERO } else { self.floor }
    }

    /// Whether its answers vouch for a message with so much time `left`.
    fn admits(&self, left: Duration, now: Mono) -> bool {
        let (open, floor, usual) = (self.open(), self.floor, self.usual_time());
        let few = FIRST_WINDOW as usize;
        let growth = if now < self.wary_until { WARY_GROWTH } else { GROWTH };
        if left < floor {
            false
        } else if self.shows_queue(now) {
            // Half of the time to spare is kept for what the count misses.
            let budget = ((left + floor) / 2).min(MOST_QUEUE.max(2 * floor));
            open < few && usual * (open as u32 + 1) <= budget
                || self.has_finished(open + 1, budget, now)
        } else if open < few || self.has_finished(open + 1 - growth, left, now) {
            true
        } else {
            // With no queue, those that have been overtaken are slow by themselves. They leave the first window
            // to others while answers vouch for them, and no longer count once they are overdue.
            let (overtaken, rest) = self.queue.overtaken_and_rest(now);
            match rest < few {
                true => self.has_finished(overtaken.min(rest), left.max(DEFAULT_TIMEOUT), now),
                false => self.has_finished(overtaken + rest + 1, left, now),
            }
        }
    }

    /// Whether its answers have just come at a rate of `count` in `time`. Each is spread over as long as it took.
    fn has_finished(&self, count: usize, time: Duration, now: Mono) -> bool {
        // For how long it surely counts, for how long at most, and for how many.
        let worth = |span: Duration| {
            (span.mul_f64(1.0 - CHANCE), span, time.div_duration_f64(span).min(ROUNDS.into()))
        };
        let (mut shown, least_span) = (0.0, time.min(DEFAULT_TIMEOUT) / ROUNDS);
        let if_quick = worth(least_span);
        self.finished.iter().rev().any(|&Finished { at, took, cleared }| {
            let (surely, at_most, vouches_for) =
                if took <= least_span { if_quick } else { worth(took) };
            // Its worker's next answer may come early, and must not find it still counting.
            if now - at < surely {
                shown += vouches_for;
            }
            // That sum errs low. What has just been cleared within one answer's time can be cleared again,
            // unless that has lately been too late.
            let again = if now - at < at_most && self.wary_until <= now {
                cleared as f64 * vouches_for.min(1.0)
            } else {
                0.0
            };
            shown.max(again) >= count as f64
        })
    }

    /// Only requests that take longer than they do by themselves show a queue.
    fn shows_queue(&self, now: Mono) -> bool {
        let (took, until) = self.queued;
        now < until && took > self.unqueued()
            || !self.begun.is_empty() && self.queue.standing(now) > self.unqueued()
    }

    /// An answer `took` so long, and some request has been `served` for so long.
    fn look_for_queue(&mut self, took: Duration, served: Duration, weight: f64, now: Mono) {
        self.longest = (self.longest.0.max(took).max(served), self.longest.1 + weight);
        if self.longest.1 >= MEMORY {
            self.own_time = self.own_time.min(std::mem::take(&mut self.longest).0);
        }
        self.own_time = self.own_time.max(served);
        let took = took.min(self.open_time());
        if took > self.unqueued() {
            self.queued = (took, self.queued.1.max(now + took.mul_f64(MEMORY)));
        }
    }

    /// The longest that an answer takes with no queue.
    pub fn unqueued(&self) -> Duration {
        self.own_time.mul_f64(1.0 + CHANCE)
    }

    /// The mean time of an answer.
    fn usual_time(&self) -> Duration {
        Duration::try_from_secs_f64(self.sums[1] / self.sums[0])
            .unwrap_or(MOST_QUEUE / FIRST_WINDOW)
    }

    /// The mean time of the requests that are open at any moment, among which the slow ones are.
    fn open_time(&self) -> Duration {
        Duration::try_from_secs_f64(self.sums[2] / self.sums[1]).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Otherwise a line that has once formed, and leaves its messages no time to spare, never goes away.
    #[test]
    fn each_answer_makes_room_for_a_message_that_has_only_as_long() {
        let (took, gap) = (Duration::from_secs(4), Duration::from_millis(100));
        let (mut pace, mut open) = (Pace::default(), VecDeque::<(Ticket, Mono)>::new());
        for step in 0..200 {
            let now = Mono::START + gap * step;
            if let Some((ticket, began)) = open.pop_front_if(|it| it.1 + took <= now) {
                pace.end(ticket, Some(Sample { began, took, had: took, open: ticket.open }), now);
            }
            assert!(step < 80 || pace.has_time(took, now), "at step {step}");
            open.push_back((pace.begin(now + took, now), now));
        }
    }
}
