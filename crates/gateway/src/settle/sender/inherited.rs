//! Open tries in a log that is not the one that opened them.
//!
//! After a backup was taken, the original log may have offered a try to any instance, also one that a repeat added.
//! It may have told a client "not sent", too, which leaves no trace anywhere else. So the copy offers nothing by itself.
//! It voids the try at each instance that it knows, which brings the verdict if one has it.
//!
//! A stored message is **held**, with its body. Once the operator has **released** it, its instances are asked again.
//! It becomes this log's own, and is sent like any other, only if they share a ledger and that voids it. A gateway's log
//! knows only what went through itself, so its void says nothing of an instance that the copy does not know.

use std::time::Duration;

use tessa_clock::{Mono, Now, Wall};

use super::attempt::Attempt;
use super::destination::Destination;
use super::payment::Payment;
use super::turn::Shared;
use super::{Call, Heard, Sender, Sent};
use crate::log::Stage;
use crate::settle::book::Last;
use crate::settle::foreign::shared_ledger;
use crate::settle::plan::STEP;
use crate::settle::wire::{Question, Word};
use crate::settle::{Arbiter, Key, NoOutcome, Record, SETTLE_WAIT, State};

/// How often a released message looks where its name leads.
const NAME_PAUSE: Duration = Duration::from_secs(5);

const OPEN: &str = "it was open when this log was copied, so it is not offered again; unless its \
     receiver has a verdict, the operator must settle it";
const HELD: &str = "it was stored when this log was copied, and is held for `tessa gateway resend`";
const RELEASED: &str = "it was stored when this log was copied, and is sent once its receiver's ledger has said that it lacks it";
const NO_LEDGER: &str = "it was stored when this log was copied; its instances lack it, but share no ledger, so \
     another may have booked it; ask its receiver, and then settle the key, or name it to `tessa gateway resend`";
const IN_DOUBT: &str = "it was stored when this log was copied, and an instance cannot say that it lacks it; \
     ask its receiver, and then settle the key, or name it to `tessa gateway resend`";

/// What an inherited try waits for.
pub(super) fn reason(record: &Record) -> String {
    record.kept().and(record.reason.as_deref()).unwrap_or(OPEN).to_owned()
}

impl Record {
    pub fn is_held(&self) -> bool {
        self.marks.is_inherited && self.kept().is_some()
    }

    /// How far its voids reach. Until the operator says that the original has stopped, they leave that a last round.
    pub(super) fn reach_of_void(&self) -> Wall {
        if self.is_held() && !self.marks.is_released { self.deadline - STEP } else { self.round() }
    }
}

impl<W> Payment<W> {
    pub fn review_at(&self, now: Mono) -> Option<Mono> {
        let record = &self.record;
        (record.marks.is_released && record.is_held() && record.name.is_some())
            .then(|| now + NAME_PAUSE)
    }

    /// Notes an instance that has voided every round of a held message.
    pub fn note_void(&mut self, call: &Call, heard: &Heard) {
        if let Sent::Call(Question::Void { about, .. }, _) = &call.sent
            && let Heard::Word(Word::Decided(State::Void)) = heard
            && self.record.marks.is_released
        {
            self.voided_at.push((call.to, about.arbiter));
        }
    }
}

impl<W> Shared<W> {
    /// An open try that a start has found, as it is to be settled.
    pub fn take_up(&mut self, (mut record, seq): Last) -> Result<Last, String> {
        let (member, is_inherited) = (record.from.isd_as, self.book.is_inherited(seq));
        // A key's scope at its arbiter is the sending member, so another's calls would be about another key.
        let is_foreign = member != self.address.isd_as;
        if !is_inherited && is_foreign && !matches!(record.bound, Some((_, Arbiter::Nobody))) {
            return Err(format!(
                "the log has open payments of {member}, and this gateway is of {}; give that member's \
                 --net, or another --state, or else --new-id, which leaves them to the operator",
                self.address.isd_as
            ));
        } else if !is_inherited {
            return Ok((record, seq));
        } else if is_foreign {
            record.bound = Some((*record.to.first().unwrap_or(&record.from), Arbiter::Nobody));
        }
        (record.marks.is_inherited, record.marks.is_released) = (true, false);
        record.reason = Some(if record.is_held() { HELD } else { OPEN }.to_owned());
        let seq = self.book.put(&record, Stage::Open);
        Ok((record, seq))
    }

    /// Once every instance has answered for a released message, makes it this log's own, or holds it again.
    pub fn review_release(&mut self, payment: &mut Payment<W>) {
        let (record, voided) = (&payment.record, &payment.voided_at);
        let is_released = record.marks.is_released && record.is_held();
        let Some(attempt) = payment.attempt.as_ref().filter(|it| is_released && it.has_asked_all())
        else {
            return;
        };
        let has_voided = |to| voided.iter().any(|(at, _)| *at == to);
        // Only its name tells which instances were added after the copy.
        let knows_all = match self.watch.roll.destination(record) {
            Destination::Addresses => true,
            Destination::Listed(service)
                if service.instances().all(|(to, _)| attempt.addresses().any(|it| it == to)) =>
            {
                true
            }
            Destination::Listed(_) | Destination::Nowhere { .. } => return,
            Destination::Elsewhere(_) => false,
        };
        let is_lacked = knows_all
            && attempt.addresses().chain(record.to.iter().copied()).all(has_voided)
            && record.bound.is_none_or(|(_, bound)| voided.iter().any(|(_, by)| *by == bound));
        let why = match shared_ledger(voided) {
            _ if !is_lacked => IN_DOUBT,
            None => NO_LEDGER,
            Some(_) => return self.adopt(payment),
        };
        self.put(payment, Stage::Open, |record| {
            (record.marks.is_released, record.reason) = (false, Some(why.to_owned()));
        });
    }

    fn adopt(&mut self, payment: &mut Payment<W>) {
        (payment.attempt, payment.voided_at) = (None, Vec::new());
        self.put(payment, Stage::Open, |record| {
            record.void_round();
            (record.marks.is_inherited, record.marks.is_released) = (false, false);
            (record.from, record.bound, record.reason) = (self.address, None, None);
        });
        self.open_tries.remove(payment.mark);
        payment.mark.is_inherited = false;
        self.open_tries.add(payment.mark);
    }
}

impl<W> Sender<W> {
    /// Takes the operator's word that no client was told "not sent" of a held message. Returns whether it is one.
    pub fn release(&mut self, key: &Key, now: Now) -> bool {
        let Some(payment) = self.payments.get_mut(key).filter(|it| it.record.is_held()) else {
            return false;
        };
        if !payment.record.marks.is_released {
            // The original may have run on since the instances were last asked.
            self.shared.put(payment, Stage::Open, |record| {
                (record.marks.is_released, record.reason) = (true, Some(RELEASED.to_owned()));
            });
            payment.attempt = Some(Box::new(Attempt::resume(&payment.record)));
            payment.voided_at.clear();
            self.advance(key, now);
        }
        true
    }

    /// Takes that word, and the further one that its receiver does not have it.
    pub fn resend(&mut self, who: W, key: &Key, now: Now) {
        let is_held = self.find(key, now).map(|found| found.map(|it| it.record.is_held()));
        let taken = match (is_held, self.payments.get_mut(key)) {
            (Ok(Some(true)), Some(payment)) => {
                self.shared.adopt(payment);
                Ok(Wall::default())
            }
            (Ok(None), _) => Err(NoOutcome::NoRecord),
            (Ok(_), _) => {
                Err(NoOutcome::NotOpen("it is no stored message that is held".to_owned()))
            }
            (Err(why), _) => Err(why),
        };
        self.answer(who, key, taken, now.mono + SETTLE_WAIT, now);
    }
}
