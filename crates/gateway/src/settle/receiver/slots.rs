//! The requests that are open at the application, shared out by member.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tessa_clock::Mono;
use tessa_endpoint::IsdAs;

use super::JobId;
use super::pace::{Pace, SLOW, Sample};
use super::queue::{Queue, Ticket};

/// Time alone can give a job its turn, so those that wait are looked at this often.
const GLANCE: Duration = Duration::from_millis(SLOW.as_millis() as u64 / 10);

pub(super) struct Slots {
    /// One member gets a quarter.
    most: usize,
    held: usize,
    last_taken: Mono,
    queue: Queue,
    pace: Pace,
    /// One for each proven member that has sent.
    last_answers: BTreeMap<IsdAs, Sample>,
    shares: BTreeMap<IsdAs, Share>,
    /// The members that wait, by how many they hold, and then by who has waited longest.
    turns: BTreeSet<(usize, JobId, IsdAs)>,
}

#[derive(Default)]
struct Share {
    held: usize,
    /// Oldest first, each with the time by which it should be answered.
    waiting: BTreeMap<JobId, Mono>,
}

/// The end of a job's wait.
pub(super) enum Turn {
    /// It holds a slot.
    Go(JobId, Ticket),
    TooLate(JobId),
}

impl Slots {
    pub fn new(most: usize) -> Slots {
        let (last_taken, queue, last_answers, shares, turns) = Default::default();
        Slots { most, held: 0, last_taken, queue, pace: Pace::new(), last_answers, shares, turns }
    }

    pub fn join(&mut self, member: IsdAs, job: JobId, answer_by: Mono) {
        self.change(member, |share| _ = share.waiting.insert(job, answer_by));
    }

    pub fn leave(&mut self, member: IsdAs, job: JobId) {
        self.change(member, |share| _ = share.waiting.remove(&job));
    }

    /// The member that holds least goes first, and nobody passes it.
    pub fn next(&mut self, now: Mono) -> Option<Turn> {
        let &(own, job, member) = self.turns.first()?;
        let left = self.shares[&member].waiting[&job] - now;
        let (pace, quiet) = (&self.pace, now - self.last_taken);
        // Only an answer can correct an estimate, so now and then a request goes whatever that says.
        if left < pace.least() && quiet < 2 * pace.least() {
            self.leave(member, job);
            return Some(Turn::TooLate(job));
        }
        let open = self.queue.len();
        let is_idle = quiet >= 2 * pace.drained_in(open);
        // The application may hang on some members' messages only, which must not shut the others out.
        let last = self.last_answers.get(&member).filter(|_| own == 0);
        let has_time = is_idle
            || pace.is_safe(open, left)
            || pace.is_trusted(open, left, self.queue.ages(now))
            || last.is_some_and(|it| it.has_time(open, left));
        (has_time && self.held < self.most && own < self.most / 4).then(|| {
            (self.held, self.last_taken) = (self.held + 1, now);
            self.change(member, |share| {
                share.waiting.remove(&job);
                share.held += 1;
            });
            Turn::Go(job, self.queue.begin(now))
        })
    }

    /// When a job that waits may get its turn although nothing else has happened.
    pub fn wakes_at(&self, now: Mono) -> Option<Mono> {
        (!self.turns.is_empty()).then_some(now + GLANCE)
    }

    /// There is a `sample` if the application has worked on it.
    pub fn release(&mut self, member: IsdAs, ticket: Ticket, sample: Option<Sample>) {
        self.held -= 1;
        self.change(member, |share| share.held -= 1);
        // One that was late with no queue would have been so at any pace.
        let was_queued = self.queue.end(ticket, sample.is_some());
        if let Some(sample) = sample.filter(|it| was_queued || it.took <= it.had) {
            self.pace.observe(sample);
            let last = self.last_answers.entry(member).or_insert(sample);
            *last = std::cmp::max_by_key(*last, sample, |it| it.began);
        }
    }

    fn change(&mut self, member: IsdAs, change: impl FnOnce(&mut Share)) {
        let turn = |it: &Share| it.waiting.keys().next().map(|&job| (it.held, job, member));
        let share = self.shares.entry(member).or_default();
        turn(share).map(|turn| self.turns.remove(&turn));
        change(share);
        self.turns.extend(turn(share));
        if share.held == 0 && share.waiting.is_empty() {
            self.shares.remove(&member);
        }
    }
}
