//! The requests that are open at the application, shared out by member.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tessa_clock::Mono;
use tessa_endpoint::IsdAs;

use super::JobId;
use super::pace::Pace;

pub(super) struct Slots {
    /// One member gets a quarter.
    most: usize,
    held: usize,
    last_taken: Mono,
    pace: Pace,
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
        let (last_taken, shares, turns) = Default::default();
        Slots { most, held: 0, last_taken, pace: Pace::new(), shares, turns }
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
        // Only an answer can correct the estimate, so an application that should be idle gets one request.
        let is_idle = self.held == 0 || now >= self.last_taken + self.pace.drained_in(self.held);
        if !is_idle && self.pace.is_hopeless(left) {
            self.leave(member, job);
            return Some(Turn::TooLate(job));
        }
        // A member that holds none may use the margin, so that others' hung requests do not shut it out.
        let ahead = if own == 0 { self.held / 2 } else { self.held };
        let has_room = self.held < self.most && own < self.most / 4;
        (has_room && (is_idle || self.pace.has_time(ahead, left))).then(|| {
            (self.held, self.last_taken) = (self.held + 1, now);
            self.change(member, |share| {
                share.waiting.remove(&job);
                share.held += 1;
            });
            Turn::Go(job, self.held)
        })
    }

    /// `work` is how long the application worked on it, if it did, and what [`Turn::Go`] said.
    pub fn release(&mut self, member: IsdAs, work: Option<(Duration, usize)>) {
        self.held -= 1;
        self.change(member, |share| share.held -= 1);
        work.into_iter().for_each(|(took, open)| self.pace.observe(took, open));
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
