//! What clients and the operator ask of a key.
//!
//! A request that names a deadline gets an outcome only if the log is complete for that deadline, and only once the
//! key's record has it, so that the key is remembered for as long as the request may be repeated.

use std::time::Duration;

use tessa_clock::{Mono, Now, Wall};
use tessa_endpoint::Address;

use super::payment::Payment;
use super::turn::Proof;
use super::{Action, Sender};
use crate::log::Stage;
use crate::settle::{BY_OPERATOR, EVERY_TRY, Key, NoOutcome, Order, Record, Ruling, SETTLE_WAIT};

/// A DELETE counts as a deadline so far ahead at least, for a POST to be stored that is still on its way. It outlasts
/// any run of holidays.
const DELETE_LASTS: Duration = Duration::from_secs(7 * 24 * 3600);

impl<W> Sender<W> {
    /// Opens a try that is offered until `ends`, unless the key has one that this request repeats.
    pub fn offer(&mut self, who: W, order: Order, ends: Mono, until: Mono, now: Now) {
        let (key, deadline) = (order.key.clone(), order.deadline);
        let taken =
            self.take_order(order, ends, now).and_then(|()| self.cover(&key, deadline, now));
        self.answer(who, &key, taken.map(|()| deadline.unwrap_or_default()), until, now);
    }

    /// Opens nothing. `deadline` is that of a POST which is to be told the outcome.
    pub fn read(&mut self, who: W, key: &Key, deadline: Option<Wall>, until: Mono, now: Now) {
        let found = self.cover(key, deadline, now);
        self.answer(who, key, found.map(|()| deadline.unwrap_or_default()), until, now);
    }

    /// Voids every try of the key, if it still can. `deadline` is the payment's own, if the client says.
    pub fn void(&mut self, who: W, key: &Key, deadline: Option<Wall>, until: Mono, now: Now) {
        let taken =
            self.take_void(key, deadline, now).and_then(|()| self.cover(key, deadline, now));
        self.answer(who, key, taken.map(|()| EVERY_TRY), until, now);
    }

    /// Names further instances through which the key's open try may settle.
    pub fn widen(&mut self, key: &Key, to: &[Address], now: Now) {
        self.payments.get_mut(key).into_iter().for_each(|it| self.shared.widen(it, to, true, now));
    }

    /// Ends a try with the operator's word.
    pub fn settle(&mut self, who: W, key: &Key, ruling: Ruling, now: Now) {
        let settled = self.take_ruling(key, ruling, now).map(|()| Wall::default());
        self.answer(who, key, settled, now.mono + SETTLE_WAIT, now);
    }

    /// The key's state, which stays in memory until [`advance`](Self::advance) finds no use for it.
    pub(super) fn find(
        &mut self,
        key: &Key,
        now: Now,
    ) -> Result<Option<&mut Payment<W>>, NoOutcome> {
        if !self.payments.contains_key(key)
            && let Some((record, seq)) = self.shared.book.get(key).map_err(NoOutcome::NoRoom)?
        {
            let payment = Payment::new(record, seq, &self.claims, now);
            assert!(!payment.is_open(), "an open try stays in memory");
            self.payments.insert(key.clone(), payment);
        }
        Ok(self.payments.get_mut(key))
    }

    /// Makes a known key's outcome good for a request's `deadline`.
    fn cover(&mut self, key: &Key, deadline: Option<Wall>, now: Now) -> Result<(), NoOutcome> {
        self.find(key, now)?;
        let payment = self.payments.get_mut(key).ok_or(NoOutcome::NoRecord)?;
        self.shared.book.check_complete(key, Some(&payment.record), deadline)?;
        let Some(later) = deadline.filter(|&it| it > payment.record.marks.latest) else {
            return Ok(());
        };
        if !payment.is_open() {
            self.shared.book.admit_again(&payment.record).map_err(NoOutcome::NoRoom)?;
        }
        self.shared.put(payment, payment.stage(), |record| record.marks.latest = later);
        Ok(())
    }

    fn take_order(&mut self, order: Order, ends: Mono, now: Now) -> Result<(), NoOutcome> {
        self.find(&order.key, now)?;
        let (shared, key) = (&mut self.shared, order.key.clone());
        let payment = self.payments.get_mut(&key);
        shared.book.check_complete(&key, payment.as_ref().map(|it| &*it.record), order.deadline)?;
        let Some(payment) = payment else {
            let (record, seq, attempt) = shared.open(order, None, ends, now)?;
            let mut payment = Payment::new(record, seq, &self.claims, now);
            payment.begin(attempt, now);
            self.payments.insert(key, payment);
            return Ok(());
        };
        if !payment.record.matches(&order.to, order.name.as_ref(), &order.content) {
            return Err(NoOutcome::Conflict);
        }
        shared.take_repeat(payment, order, ends, now)
    }

    fn take_void(&mut self, key: &Key, deadline: Option<Wall>, now: Now) -> Result<(), NoOutcome> {
        self.find(key, now)?;
        let (shared, latest) =
            (&mut self.shared, deadline.unwrap_or_default().max(now.wall + DELETE_LASTS));
        let Some(payment) = self.payments.get_mut(key) else {
            shared.book.check_complete(key, None, deadline)?;
            shared.book.admit(shared.address.isd_as).map_err(NoOutcome::NoRoom)?;
            let mut record = Record::deleted(key.clone(), shared.address, now.wall);
            (record.marks.latest, record.marks.horizon) = (latest, shared.book.horizon(key));
            let seq = shared.book.put(&record, Stage::Ended);
            self.payments.insert(key.clone(), Payment::new(record, seq, &self.claims, now));
            return Ok(());
        };
        payment.next = None;
        if payment.record.voided != EVERY_TRY && !payment.record.state.is_verdict() {
            shared.put(payment, payment.stage(), |record| {
                (record.voided, record.marks.latest) = (EVERY_TRY, latest.max(record.marks.latest));
            });
        }
        Ok(())
    }

    fn take_ruling(&mut self, key: &Key, ruling: Ruling, now: Now) -> Result<(), NoOutcome> {
        self.find(key, now)?;
        let payment = self.payments.get_mut(key).ok_or(NoOutcome::NoRecord)?;
        match &payment.attempt {
            _ if !payment.is_open() => payment.record.repeats(ruling.state),
            Some(attempt) if !attempt.is_offering() => {
                payment.record.is_meant_by(ruling)?;
                let proof = Proof::Operator(ruling.state);
                self.shared.end(payment, proof, Some(BY_OPERATOR.to_owned()), now);
                Ok(())
            }
            _ => Err(NoOutcome::NotOpen("it is still being offered".to_owned())),
        }
    }

    /// Lets a request wait for the outcome of a try with the deadline in `taken`, or refuses it.
    pub(super) fn answer(
        &mut self,
        who: W,
        key: &Key,
        taken: Result<Wall, NoOutcome>,
        until: Mono,
        now: Now,
    ) {
        match taken {
            Ok(deadline) => {
                let payment = self.payments.get_mut(key).expect("a request's key is in memory");
                payment.wait(who, deadline, now.mono, until);
            }
            Err(why) => self.shared.actions.push(Action::Tell(who, Err(why))),
        }
        self.advance(key, now);
    }
}
