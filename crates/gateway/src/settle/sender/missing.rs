//! Answers that did not come with their verdict.
//!
//! A void of a try that has a verdict changes nothing, and its arbiter repeats the verdict with the answer.

use std::sync::Arc;

use tessa_clock::{Now, Wall};
use tessa_endpoint::Address;
use tessa_endpoint::courier::Answer;

use super::{Heard, Sender};
use crate::log::Stage;
use crate::settle::wire::{Enclosed, Question, Word};
use crate::settle::{Arbiter, Key, NoOutcome, Record, SETTLE_WAIT};

impl Record {
    /// The question that may bring its missing answer, and the instances to ask, the one that gave it first, and then
    /// the `present` ones.
    pub fn question_for_answer(&self, present: &[Address]) -> Option<(Question, Vec<Address>)> {
        let (by, arbiter) = self.bound.filter(|_| self.lacks_answer())?;
        let mut to = vec![by];
        for &it in present.iter().chain(&self.to) {
            let is_shared =
                matches!(arbiter, Arbiter::Ledger(_)) || self.arbiter_at(it) == Some(arbiter);
            if is_shared && it.isd_as == by.isd_as && !to.contains(&it) {
                to.push(it);
            }
        }
        Some((self.void_for(arbiter, self.round()), to))
    }

    /// Whether its answer is missing, and may still come.
    pub fn lacks_answer(&self) -> bool {
        matches!(self.answer.as_deref(), Some(Answer::Missing(cause, _)) if cause.may_pass())
    }
}

impl<W> Sender<W> {
    /// Takes the end of that question, and tells `who` the key's record.
    pub fn hear_answer(&mut self, who: W, key: &Key, ended: (Heard, Enclosed), now: Now) {
        let found = self.find(key, now).and_then(|it| it.ok_or(NoOutcome::NoRecord).map(drop));
        if let Some(payment) = self.payments.get_mut(key).filter(|it| it.record.lacks_answer())
            && let (Heard::Word(Word::Decided(state)), Enclosed { answer, .. }) = ended
            && state.agrees_with(payment.record.state)
            && let Some(answer) = self.shared.book.to_keep(answer, &payment.record)
        {
            match *answer {
                // Asking must not fill the log.
                Answer::Missing(cause, _) if cause.may_pass() => {
                    Arc::make_mut(&mut payment.record).answer = Some(answer);
                }
                _ => self.shared.put(payment, Stage::Noted, |it| it.answer = Some(answer)),
            }
        }
        self.answer(who, key, found.map(|()| Wall::default()), now.mono + SETTLE_WAIT, now);
    }
}
