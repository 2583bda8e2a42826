//! A receiver's sides, as one machine.

use tessa_clock::{Mono, Now};

use super::world::CallId;
use crate::log::Seq;
use crate::settle::receiver::{Action, Answer, JobId, Receiver, Request, Sides};
use crate::settle::wire::Word;
use crate::settle::{Key, Machine, NoOutcome, Record, Ruling};

/// A side that another wakes goes on only at the next poll, so its jobs can end before it has their turns.
pub struct Split {
    sides: Sides,
    each: Vec<Receiver<CallId>>,
    is_woken: bool,
    actions: Vec<Action<CallId>>,
}

impl Split {
    pub fn new(receiver: Receiver<CallId>, seed: u64) -> Result<Split, String> {
        let sides = Sides::new(1 + seed as usize % 3, seed);
        Ok(Split { each: receiver.split(&sides)?, sides, is_woken: false, actions: Vec::new() })
    }

    pub fn describe(&self) -> Word {
        self.each[0].describe()
    }

    pub fn call(&mut self, request: Request, caller: CallId, now: Now) {
        self.at(request.key.side(&self.sides), |it| it.call(request, caller, now));
    }

    pub fn hear(&mut self, job: JobId, answer: Answer, now: Now) {
        self.at(self.sides.of_job(job), |it| it.hear(job, answer, now));
    }

    pub fn settle(
        &mut self,
        key: &Key,
        ruling: Ruling,
        now: Now,
    ) -> Result<(Record, Seq), NoOutcome> {
        self.at(key.side(&self.sides), |it| it.settle(key, ruling, now.mono))
    }

    fn at<T>(&mut self, side: usize, event: impl FnOnce(&mut Receiver<CallId>) -> T) -> T {
        let result = event(&mut self.each[side]);
        self.actions.extend(self.each[side].actions());
        self.is_woken |=
            self.actions.extract_if(.., |it| matches!(it, Action::Wake(_))).count() > 0;
        result
    }
}

impl Machine for Split {
    type Action = Action<CallId>;

    fn poll(&mut self, now: Now) {
        self.is_woken = false;
        (0..self.each.len()).for_each(|side| self.at(side, |it| it.poll(now)));
    }

    fn actions(&mut self) -> Vec<Action<CallId>> {
        std::mem::take(&mut self.actions)
    }

    fn wanted(&self) -> (Option<Mono>, Option<Seq>) {
        let (times, seqs): (Vec<_>, Vec<_>) = self.each.iter().map(Machine::wanted).unzip();
        let times = times.into_iter().flatten().chain(self.is_woken.then_some(Mono::START));
        (times.min(), seqs.into_iter().flatten().min())
    }
}
