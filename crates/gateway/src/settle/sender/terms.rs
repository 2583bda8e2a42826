//! What a request changes about a key that the log has.
//!
//! A request's **terms** are its name, its addresses and the key that it follows. They go into the key's record before it
//! is answered, and bind what sets off from then on. If they cannot, the request is refused and changes nothing.

use std::sync::Arc;

use tessa_clock::{Mono, Now};
use tessa_endpoint::Address;
use tessa_endpoint::pacing::Fate;

use super::attempt::Attempt;
use super::payment::Payment;
use super::turn::Shared;
use crate::log::Stage;
use crate::settle::plan::{After, Kept};
use crate::settle::{EVERY_TRY, Key, NoOutcome, Order, Record, head};

impl<W> Shared<W> {
    /// Takes a request for the same payment. With a later deadline it prolongs the try, or is the next.
    pub fn take_repeat(
        &mut self,
        payment: &mut Payment<W>,
        order: Order,
        ends: Mono,
        now: Now,
    ) -> Result<(), NoOutcome> {
        let (record, waiting) = (&payment.record, payment.next_deadline());
        // The voids of an open try's own rounds bar no request.
        let is_barred = !payment.is_open() || record.voided == EVERY_TRY;
        let latest = waiting.max(Some(record.deadline)).max(is_barred.then_some(record.voided));
        let is_later = order.deadline > latest && !record.state.is_verdict();
        check_name(payment, &order)?;
        if !is_barred {
            check_signed(payment, &order, is_later)?;
            self.amend(payment, &order, is_later, now)?;
        }
        self.widen(payment, &order.to, order.name.is_none(), now);
        if is_later && is_prolonged_by(payment, &order) {
            self.prolong(payment, &order, now);
        } else if is_later {
            payment.next = Some(Box::new((order, ends)));
            self.open_next(payment, now)?;
        }
        Ok(())
    }

    /// Gives an open try the name and the lead of an `order`.
    fn amend(
        &mut self,
        payment: &mut Payment<W>,
        order: &Order,
        is_later: bool,
        now: Now,
    ) -> Result<(), NoOutcome> {
        let (lead, prolongs) =
            (payment.record.new_lead(order), is_later && is_prolonged_by(payment, order));
        let may_have_left = payment.attempt.as_ref().is_some_and(|it| it.may_have_arrived());
        match lead {
            // Requests can overtake each other, so only their deadlines tell which is the client's last word.
            Some(_) if !is_later => {
                return Err(NoOutcome::Unmet("another `after` needs a later deadline"));
            }
            // A try of its own would be told apart by its deadline.
            Some(Some(_)) if prolongs && may_have_left => {
                return Err(NoOutcome::Unmet("it may have left, so it cannot follow another yet"));
            }
            _ => {}
        }
        let is_named = order.name.is_some() && payment.record.name.is_none();
        if lead.is_none() && !(is_named && (prolongs || payment.record.key_name().is_none())) {
            return Ok(());
        }
        payment.record.awaited().inspect(|first| self.outbox.unfollow(first, &order.key));
        self.put(payment, Stage::Open, |record| {
            record.take_terms(order);
            if is_named && prolongs {
                (record.plan_mut().added, record.name) = (record.to.clone(), order.name.clone());
            }
        });
        if payment.attempt.is_none() {
            self.leave_line(payment, Fate::Withdrawn, now);
        } else if lead.is_some_and(Option::is_some) && !may_have_left {
            let why = "a later request has given it another key to follow".to_owned();
            self.end_round(payment, Fate::Withdrawn, why, now);
        }
        Ok(())
    }

    /// Adds those of `to` to an open try that are of its receiving members; a sweep asks the rest. `is_given` says that the client gave them as
    /// addresses, so they stay whatever the try's name lists.
    pub fn widen(&mut self, payment: &mut Payment<W>, to: &[Address], is_given: bool, now: Now) {
        let is_strange =
            |new: &&Address| payment.record.to.iter().all(|it| it.isd_as != new.isd_as);
        let strangers = Vec::from_iter(to.iter().filter(is_strange).copied());
        if !strangers.is_empty()
            && payment.is_open()
            && self.book.has_gap(&payment.record)
            && Arc::make_mut(&mut payment.record).add_others(&strangers)
        {
            self.put(payment, Stage::Open, |_| {});
        }
        let (record, mut resumed, is_open) = (&payment.record, None, payment.is_open());
        let attempt = match payment.attempt.as_deref_mut().or(payment.unsent.as_deref_mut()) {
            Some(attempt) => attempt,
            None if is_open => resumed.insert(Attempt::resume(record)),
            None => return,
        };
        let is_member = |new: &Address| record.to.iter().any(|it| it.isd_as == new.isd_as);
        let to = Vec::from_iter(to.iter().copied().filter(is_member));
        let is_wider = attempt.widen(record, &to, &self.watch.roll).is_some();
        let (mut all, payee) =
            (Vec::from_iter(attempt.addresses()), record.name.as_ref().and(record.payee()));
        all.sort_by_key(|it| Some(it.isd_as) != payee);
        let is_added = |it: &Address| {
            record.added().contains(it) || is_given && to.contains(it) && Some(it.isd_as) == payee
        };
        let added = Vec::from_iter(all.iter().copied().filter(is_added));
        if is_wider || added.iter().any(|it| !record.added().contains(it)) {
            self.put(payment, Stage::Open, |record| {
                record.to = all;
                if payee.is_some() {
                    record.plan_mut().added = added;
                }
            });
            if payment.attempt.is_none() {
                self.leave_line(payment, Fate::Withdrawn, now);
            }
        }
    }

    /// Gives an open try the later deadline of an `order`. What is under way becomes a round of it.
    fn prolong(&mut self, payment: &mut Payment<W>, order: &Order, now: Now) {
        payment.next = None;
        if payment.attempt.is_none() {
            self.leave_line(payment, Fate::Withdrawn, now);
        }
        let old =
            payment.record.kept().filter(|_| order.wishes.stored.is_some()).map(|kept| kept.place);
        self.put(payment, Stage::Open, |record| {
            if record.kept().is_none() {
                record.plan_mut().round = Some(record.round());
            }
            record.deadline = order.deadline.expect("only a deadline stores a message");
            record.marks.latest = record.marks.latest.max(record.deadline);
            record.reason.take_if(|_| !record.marks.is_inherited);
            record.take_body(order);
            record.follow_move(order, self.book.has_gap(record));
        });
        old.into_iter().for_each(|place| self.outbox.bodies.free(place, payment.seq));
        self.open_tries.remove(payment.mark);
        payment.begin(None, now);
        self.open_tries.add(payment.mark);
    }
}

/// Refuses a name for a try that may have arrived without one. Its verdict would pass for that name's.
fn check_name<W>(payment: &Payment<W>, order: &Order) -> Result<(), NoOutcome> {
    let record = &payment.record;
    let is_new = order.name.is_some() && record.key_name().is_none() && record.content.is_some();
    let may_have_arrived =
        || payment.attempt.as_ref().map_or(record.bound.is_some(), |it| it.may_have_arrived());
    match is_new && payment.is_open() && may_have_arrived() {
        true => {
            Err(NoOutcome::Unmet("it may have arrived by address, so it cannot go to a name yet"))
        }
        false => Ok(()),
    }
}

/// Refuses a repeat whose signature would not be delivered, or that would go on without the try's.
fn check_signed<W>(payment: &Payment<W>, order: &Order, is_later: bool) -> Result<(), NoOutcome> {
    let offered = || payment.attempt.as_ref().or(payment.unsent.as_ref())?.head();
    let own = payment.record.kept().map(|it| &*it.kind).or_else(offered);
    match own {
        Some(own) if !head::covers(own, &order.kind) => {
            Err(NoOutcome::Unmet("it has no signature or digest, as this has"))
        }
        Some(own) if is_later && !head::covers(&order.kind, own) => {
            Err(NoOutcome::Unmet("a later deadline needs its signature or digest too"))
        }
        _ => Ok(()),
    }
}

/// Whether a later deadline belongs to the open try, since that or the `order` is stored.
fn is_prolonged_by<W>(payment: &Payment<W>, order: &Order) -> bool {
    let record = &payment.record;
    // One whose name did not resolve has no member to be stored for.
    let may_be_stored = payment.is_open() && !record.to.is_empty() && !record.marks.is_inherited;
    record.kept().is_some() || may_be_stored && order.wishes.stored.is_some()
}

impl Record {
    /// A new try begins with the terms of the key's `last`, but for its addresses.
    pub(super) fn keep_terms_of(&mut self, last: &Record) {
        if let Some(after) = last.after() {
            self.plan_mut().after = Some(after.clone());
        }
        if self.name.is_none() && last.key_name().is_some() {
            self.plan_mut().key_name = last.key_name().cloned();
        }
    }

    /// What the `order` follows, if that is another key or none.
    fn new_lead<'a>(&self, order: &'a Order) -> Option<&'a Option<Key>> {
        order.wishes.after.as_ref().filter(|it| it.as_ref() != self.after().map(|after| &after.key))
    }

    pub(super) fn take_terms(&mut self, order: &Order) {
        if let Some(lead) = self.new_lead(order) {
            self.plan_mut().after = lead.clone().map(|key| After { key, is_met: false });
        }
        if self.key_name().is_none() && order.name.is_some() {
            self.plan_mut().key_name = order.name.clone();
        }
    }

    pub(super) fn take_body(&mut self, order: &Order) {
        // One with a `timeout` stores no body, and prolongs a stored message all the same.
        let stored = order.wishes.stored.as_ref().map(|body| body.take());
        if let Some(place) = stored.or(self.kept().map(|it| it.place)) {
            self.plan_mut().kept = Some(Kept {
                place,
                kind: order.kind.as_str().into(),
                protected: order.protected,
                is_bulk: order.wishes.is_bulk,
            });
        }
    }

    /// A later deadline is for the BIC's new owner. A round that is in doubt, or a gap, first settles with the former one.
    fn follow_move(&mut self, order: &Order, has_gap: bool) {
        // The original of a restored log may have paid the former owner.
        let may_move = order.name.is_some() && !self.marks.is_inherited;
        if may_move && order.to.first().is_some_and(|to| Some(to.isd_as) != self.payee()) {
            let in_doubt = self.bound.map(|(to, _)| to.isd_as);
            self.to.retain(|it| (has_gap || Some(it.isd_as) == in_doubt) && !order.to.contains(it));
            self.plan_mut().added.clear();
            self.to.splice(..0, order.to.iter().copied());
        }
    }
}
