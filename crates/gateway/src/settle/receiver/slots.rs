//! The requests that are open at the application, shared out by member.

use std::collections::{BTreeMap, BTreeSet};

use tessa_clock::Mono;
use tessa_endpoint::IsdAs;

use super::JobId;
use super::pace::{Pace, SLOW, Sample};

pub(super) struct Slots {
    /// One member gets a quarter.
    most: usize,
    held: usize,
    last_taken: Mono,
    /// When the first request since it was last idle has shown the application to be slow.
    slow_at: Option<Mono>,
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
    /// It holds a slot, and so many are held now.
    Go(JobId, usize),
    TooLate(JobId),
}

impl Slots {
    pub fn new(most: usize) -> Slots {
        let (last_taken, slow_at, last_answers, shares, turns) = Default::default();
        Slots { most, held: 0, last_taken, slow_at, pace: Pace::new(), last_answers, shares, turns }
    }

    pub fn held(&self) -> usize {
        self.held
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
        let is_idle = quiet >= 2 * pace.drained_in(self.held);
        // Before the first answer, silence must show that the application is slow.
        let may_trust = pace.has_answers() || self.slow_at.is_some_and(|at| at <= now);
        // The application may hang on some members' messages only, which must not shut the others out.
        let last = self.last_answers.get(&member).filter(|_| own == 0);
        let has_time = is_idle
            || pace.is_safe(self.held, left)
            || may_trust && pace.is_trusted(self.held, left)
            || last.is_some_and(|it| it.has_time(self.held, left));
        (has_time && self.held < self.most && own < self.most / 4).then(|| {
            if self.held == 0 {
                self.slow_at = Some(now + SLOW);
            }
            (self.held, self.last_taken) = (self.held + 1, now);
            self.change(member, |share| {
                share.waiting.remove(&job);
                share.held += 1;
            });
            Turn::Go(job, self.held)
        })
    }

    /// When a job that waits may get its turn although nothing else has happened.
    pub fn wakes_at(&self, now: Mono) -> Option<Mono> {
        self.slow_at.filter(|&at| at > now && !self.pace.has_answers() && !self.turns.is_empty())
    }

    /// There is a `sample` if the application has worked on it.
    pub fn release(&mut self, member: IsdAs, sample: Option<Sample>) {
        self.held -= 1;
        self.change(member, |share| share.held -= 1);
        if let Some(sample) = sample {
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
