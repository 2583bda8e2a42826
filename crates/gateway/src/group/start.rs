//! The rules for a start. Raft assumes that no disk goes back, and a seat cannot tell whether its own has.
//! So **every start is taken for one on an old disk,** and learns from the other two what it may have promised.
//!
//! - It takes part only once both have reported, since either may be the only one that has an entry which it acknowledged.
//! - It counts as having voted in the highest term that it or they have.
//! - It helps no log win an election that ends before theirs: the **floor**.
//! - Seats talk only to each other's latest run, so nothing that an earlier one said counts any longer.
//! - Of two seats that began empty, neither knows what the third lacks. The later one takes no part.
//! - Two that have both yet to catch up may both have gone back. They take part, but **doubt** the log's silence.

use super::SEATS;
use super::state::Renewal;
use super::wire::{End, Report, Run};

pub(super) struct Start {
    pub seat: usize,
    pub run: Run,
    /// The latest known of each seat. A new one is saved before anything more is said.
    pub runs: [Run; SEATS],
    pub has_joined: bool,
    pub is_filling: bool,
    has_caught_up: bool,
    /// Whether it has rested on the report of a seat that was not current either.
    has_doubted: bool,
    answers: [Option<Answer>; SEATS],
}

#[derive(Clone, Copy)]
struct Answer {
    run: Run,
    /// The lowest that the seat has reported. What it has dropped since was never committed.
    end: End,
    is_filling: bool,
    is_founding: bool,
}

impl Start {
    pub fn new(seat: usize, mut runs: [Run; SEATS], random: u64, is_filling: bool) -> Start {
        let run = Run { number: runs[seat].number + 1, random };
        runs[seat] = run;
        let (has_joined, has_caught_up, has_doubted, answers) = Default::default();
        Start { seat, run, runs, has_joined, is_filling, has_caught_up, has_doubted, answers }
    }

    pub fn others(&self) -> impl Iterator<Item = usize> + use<> {
        let own = self.seat;
        (0..SEATS).filter(move |&it| it != own)
    }

    /// Returns whether it is later than was known.
    pub fn learn(&mut self, seat: usize, run: Run) -> bool {
        let is_later = run > self.runs[seat];
        self.runs[seat] = self.runs[seat].max(run);
        if is_later && seat == self.seat && !self.has_joined {
            *self = Start::new(seat, self.runs, self.run.random, self.is_filling);
        }
        is_later
    }

    /// Whether another process has started on this seat since.
    pub fn is_outrun(&self) -> bool {
        self.runs[self.seat] != self.run
    }

    /// Takes the report of a seat's latest run.
    pub fn hear(&mut self, seat: usize, report: &Report) {
        if self.has_caught_up || self.has_joined && self.is_filling && report.is_filling {
            return;
        }
        let is_founding = report.foundation.is_some();
        // What a seat said while it could not be counted says nothing of what it has now.
        let counts = |it: &Answer| self.has_joined || self.counts(seat, it);
        let end = self.answers[seat].filter(counts).map_or(report.end, |it| it.end.min(report.end));
        let is_used = !self.has_joined || self.answers[seat].is_some_and(|it| end < it.end);
        self.has_doubted |= is_used && !report.is_current;
        self.answers[seat] =
            Some(Answer { run: self.runs[seat], end, is_filling: report.is_filling, is_founding });
    }

    fn counts(&self, seat: usize, answer: &Answer) -> bool {
        answer.run == self.runs[seat]
            && !answer.is_founding
            && !(answer.is_filling && self.is_filling)
    }

    /// The seats whose report it still needs.
    pub fn awaited(&self) -> impl Iterator<Item = usize> {
        self.others().filter(|&seat| {
            !self.has_joined && self.answers[seat].is_none_or(|it| !self.counts(seat, &it))
        })
    }

    /// Whether the others both have a log.
    pub fn are_others_filled(&self) -> bool {
        self.others().all(|seat| {
            self.answers[seat].is_some_and(|it| it.run == self.runs[seat] && !it.is_filling)
        })
    }

    /// Whether a log with this end may ask for votes, this seat's own too.
    pub fn may_stand(&self, end: End) -> bool {
        self.answers.iter().flatten().all(|it| it.end <= end)
    }

    /// Takes the end of its own log. Returns whether that has just ended its filling.
    pub fn reach(&mut self, end: End) -> bool {
        self.has_caught_up |= self.has_joined && self.may_stand(end);
        self.has_caught_up && std::mem::take(&mut self.is_filling)
    }

    /// Whether the log needs a later renewal than this.
    pub fn doubts(&self, last: &Renewal) -> bool {
        self.has_doubted && !last.starts.contains(&self.run.random)
    }

    pub fn is_current(&self, last: &Renewal) -> bool {
        self.has_caught_up && !self.doubts(last)
    }
}
