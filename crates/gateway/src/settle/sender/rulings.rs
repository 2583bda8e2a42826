//! The operator's word on a sent key.
//!
//! What the operator has found in the receiver's books stays true only if no offer can still be acted on. So the word
//! that nobody has booked a message is taken only once the last offer that may have arrived has run out.

use tessa_clock::{Mono, Now, Wall};
use tessa_endpoint::MAX_LATENESS;

use super::Sender;
use super::payment::Payment;
use super::turn::{Proof, Shared};
use crate::settle::{BY_OPERATOR, Key, NoOutcome, Ruling, SETTLE_WAIT, State};

impl<W> Sender<W> {
    /// Ends a try with the operator's word.
    pub fn settle(&mut self, who: W, key: &Key, ruling: Ruling, now: Now) {
        let settled = self.take_ruling(key, ruling, now).map(|()| Wall::default());
        self.answer(who, key, settled, now.mono + SETTLE_WAIT, now);
    }

    fn take_ruling(&mut self, key: &Key, ruling: Ruling, now: Now) -> Result<(), NoOutcome> {
        self.find(key, now)?;
        let payment = self.payments.get_mut(key).ok_or(NoOutcome::NoRecord)?;
        if !payment.is_open() {
            return payment.record.repeats(ruling.state);
        }
        payment.record.is_meant_by(ruling)?;
        self.shared.check_at_rest(payment, ruling.state, now.mono)?;
        self.shared.end(payment, Proof::Operator(ruling.state), Some(BY_OPERATOR.to_owned()), now);
        Ok(())
    }
}

impl<W> Shared<W> {
    /// Checks that no offer is under way, and that none could belie the operator's `word`.
    pub(super) fn check_at_rest(
        &self,
        payment: &Payment<W>,
        word: State,
        now: Mono,
    ) -> Result<(), NoOutcome> {
        self.check_ruling(payment, Ruling { state: word, deadline: None }, now)?;
        let record = &payment.record;
        // A log that has lost records does not know of the offers that they had.
        if let Some(age) = self.book.0.age_of_loss()
            && word.denies_booking()
            && (self.book.has_gap(record) || record.marks.is_inherited)
        {
            let left = (record.round_time(u32::MAX) + MAX_LATENESS).saturating_sub(age);
            NoOutcome::check_run_out(now + left, now)?;
        }
        let Some(attempt) = payment.attempt.as_ref().filter(|it| it.may_have_arrived()) else {
            return Ok(());
        };
        if word.denies_booking() {
            NoOutcome::check_run_out(payment.acted_on_until, now)?;
        }
        let why = || NoOutcome::NotOpen("it is still being offered".to_owned());
        (!attempt.awaits_answer()).then_some(()).ok_or_else(why)
    }
}
