//! The operator's word on a sent key.
//!
//! What the operator has found in the receiver's books stays true only if no offer can still be acted on. So the word
//! that nobody has a message is taken only once the last offer that may have arrived has run out.

use tessa_clock::{Mono, Now, Wall};

use super::Sender;
use super::payment::Payment;
use super::turn::Proof;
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
        self.shared.check_ruling(payment, ruling, now.mono)?;
        payment.check_at_rest(ruling.state, now.mono)?;
        self.shared.end(payment, Proof::Operator(ruling.state), Some(BY_OPERATOR.to_owned()), now);
        Ok(())
    }
}

impl<W> Payment<W> {
    /// Checks that no offer is under way, and that none could belie the operator's `word`.
    pub(super) fn check_at_rest(&self, word: State, now: Mono) -> Result<(), NoOutcome> {
        let Some(attempt) = self.attempt.as_ref().filter(|it| it.may_have_arrived()) else {
            return Ok(());
        };
        if word == State::Void {
            NoOutcome::check_run_out(self.acted_on_until, now)?;
        }
        let why = || NoOutcome::NotOpen("it is still being offered".to_owned());
        (!attempt.awaits_answer()).then_some(()).ok_or_else(why)
    }
}
