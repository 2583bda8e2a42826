//! Open tries in a log that is not the one that opened them.
//!
//! After a backup was taken, the original log may have offered a try to any instance, also one that a repeat added, and
//! it may still be running. So the copy offers nothing by itself. It voids the try at each instance that it knows, which
//! brings the verdict if one has it. A stored message is **held**, with its body, until the operator names it.

use tessa_clock::{Now, Wall};

use super::Sender;
use super::attempt::Attempt;
use super::destination::Destination;
use super::payment::Payment;
use super::turn::Shared;
use crate::log::Stage;
use crate::settle::book::Last;
use crate::settle::foreign::Inquiry;
use crate::settle::{Arbiter, Key, NoOutcome, Record, SETTLE_WAIT, State};

/// What an inherited try waits for.
pub(super) fn reason(record: &Record) -> String {
    let open = "it was open when this log was copied, so it is not offered again; unless its receiver has a \
        verdict, the operator must settle it";
    let held = "it was stored when this log was copied, and is held for `tessa gateway resend`";
    if record.is_held() { held } else { open }.to_owned()
}

fn not_held() -> NoOutcome {
    NoOutcome::NotOpen("it is no stored message that is held".to_owned())
}

impl Record {
    pub fn is_held(&self) -> bool {
        self.marks.is_inherited && self.kept().is_some()
    }

    /// How far its voids reach. Those of a held message leave the original some rounds.
    pub(super) fn reach_of_void(&self) -> Wall {
        if self.is_held() { self.short_of_deadline(self.time) } else { self.round() }
    }
}

impl<W> Shared<W> {
    /// An open try that a start has found, as it is to be settled.
    pub fn inherit(&mut self, (mut record, seq): Last) -> Result<Last, String> {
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
        record.marks.is_inherited = true;
        record.reason = Some(reason(&record));
        let seq = self.book.put(&record, Stage::Open);
        Ok((record, seq))
    }
}

impl<W> Sender<W> {
    /// What must show that a held message's receiver lacks it. The try asks again too, so that it records a verdict.
    pub fn inquire(&mut self, key: &Key, now: Now) -> Result<Inquiry, NoOutcome> {
        self.find_open(key, now)?;
        let payment = self.payments.get_mut(key).filter(|it| it.record.is_held());
        let payment = payment.ok_or_else(not_held)?;
        let mut record = Record::clone(&payment.record);
        // Only its name tells which instances were added after the copy.
        match self.shared.watch.roll.destination(&record) {
            Destination::Addresses => {}
            Destination::Listed(service) => {
                let listed = service.instances().map(|(to, _)| to);
                record.to.extend(listed.filter(|to| !payment.record.to.contains(to)));
            }
            Destination::Nowhere { why, .. } | Destination::Elsewhere(why) => {
                return Err(NoOutcome::NotOpen(format!("its instances are not known: {why}")));
            }
        }
        payment.attempt = Some(Box::new(Attempt::resume(&record)));
        self.advance(key, now);
        Ok(Inquiry::about(record))
    }

    /// Takes the operator's word that nobody has a stored message which is in doubt or from before this start. It then
    /// goes on like any other. Unless the word `is_forced`, the message's ledger has voided every earlier offer.
    pub fn resend(&mut self, who: W, key: &Key, is_forced: bool, now: Now) {
        let _ = self.find_open(key, now);
        let (shared, payment) = (&mut self.shared, self.payments.get_mut(key));
        let is_in_doubt = |it: &Payment<W>| {
            now.mono < it.stored_until(now)
                && it.attempt.as_ref().is_some_and(|it| it.may_have_arrived())
        };
        let is_meant = |it: &Payment<W>| {
            it.record.kept().is_some() && (shared.book.has_gap(&it.record) || is_in_doubt(it))
        };
        let taken = payment.filter(|it| is_meant(it)).ok_or_else(not_held).and_then(|payment| {
            if is_forced || !payment.record.is_held() {
                shared.check_at_rest(payment, State::Void, now.mono)?;
            }
            if is_in_doubt(payment) && !payment.record.is_held() {
                shared.void_round(payment, now);
            }
            payment.attempt.take_if(|_| payment.record.is_held());
            payment.sweep = None;
            payment.may_have_ended &= !payment.record.is_held();
            shared.put(payment, Stage::Open, |record| {
                if record.is_held() {
                    record.void_round();
                    record.plan_mut().round = None;
                    (record.from, record.bound, record.reason) = (shared.address, None, None);
                }
                (record.marks.is_inherited, record.marks.run) = (false, shared.book.run());
            });
            shared.open_tries.remove(payment.mark);
            payment.mark.is_inherited = false;
            shared.open_tries.add(payment.mark);
            Ok(Wall::default())
        });
        self.answer(who, key, taken, now.mono + SETTLE_WAIT, now);
    }
}
