//! What clients and the operator ask of a key.
//!
//! A request that names a deadline gets an outcome only if the log is complete for that deadline, and only once the
//! key's record has it, so that the key is remembered for as long as the request may be repeated.

use std::sync::Arc;
use std::time::Duration;

use tessa_clock::{Mono, Now, Wall};
use tessa_endpoint::MAX_LATENESS;

use super::payment::Payment;
use super::{Action, Sender};
use crate::log::Stage;
use crate::settle::{
    Deletion, EVERY_TRY, Key, MAX_OFFERING, Marks, NoOutcome, Order, Record, State,
};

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

    /// Takes a POST that may open no try and prolong none. Its terms are obeyed or refused as any other's.
    pub fn repeat(&mut self, who: W, order: Order, now: Now) {
        let (key, deadline) = (order.key.clone(), order.deadline);
        let found = self.find(&key, now).and_then(|it| it.map(drop).ok_or(NoOutcome::NoRecord));
        let order = Order { deadline: None, origin: Default::default(), ..order };
        match found.and_then(|()| self.take_order(order, now.mono, now)) {
            Ok(()) => self.read(who, &key, deadline, now.mono, now),
            Err(why) => self.answer(who, &key, Err(why), now.mono, now),
        }
    }

    /// Opens nothing. `deadline` is that of a POST which is to be told the outcome.
    pub fn read(&mut self, who: W, key: &Key, deadline: Option<Wall>, until: Mono, now: Now) {
        let found = self.cover(key, deadline, now);
        self.answer(who, key, found.map(|()| deadline.unwrap_or_default()), until, now);
    }

    /// Voids every try of the key, if it still can.
    pub fn void(&mut self, who: W, key: &Key, deletion: &Deletion, until: Mono, now: Now) {
        let taken = self.take_void(key, deletion, now);
        let taken = taken.and_then(|()| self.cover(key, deletion.deadline, now));
        self.answer(who, key, taken.map(|()| EVERY_TRY), until, now);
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
            if record.state == State::Bound {
                assert!(
                    self.shared.book.0.is_lead(),
                    "an open try stays in memory, once it is taken up"
                );
                self.take_up((record, seq), now).map_err(NoOutcome::NoRoom)?;
            } else {
                self.payments.insert(key.clone(), Payment::new(record, seq, &self.claims, now));
            }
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
        let Some(order) = shared.take_relayed(payment, order, ends, now.mono) else {
            return Ok(());
        };
        shared.take_repeat(payment, order, ends, now)
    }

    fn take_void(&mut self, key: &Key, deletion: &Deletion, now: Now) -> Result<(), NoOutcome> {
        self.find(key, now)?;
        let (shared, Deletion { to, name, deadline, is_of_earlier_run, client }) =
            (&mut self.shared, deletion);
        let latest = deadline.unwrap_or_default().max(now.wall + DELETE_LASTS);
        // A stored message that a move of its BIC has ended would go on from a snapshot, if that moved back.
        let is_unproven = |it: &Record| {
            let was_stored = it.deadline - it.time > MAX_OFFERING && it.marks.settled < it.deadline;
            shared.book.has_gap(it)
                || was_stored
                    && now.wall < it.deadline
                    && shared.watch.roll.has_moved(it)
                    && !it.to.is_empty()
        };
        let last = match self.payments.get_mut(key) {
            Some(it) if !it.is_open() && it.record.may_go_on() && is_unproven(&it.record) => {
                Some(Arc::clone(&it.record))
            }
            Some(payment) => {
                shared.widen(payment, to, true, now);
                payment.next = None;
                if payment.record.may_go_on() {
                    shared.put(payment, payment.stage(), |record| {
                        (record.voided, record.marks.latest) =
                            (EVERY_TRY, latest.max(record.marks.latest));
                    });
                }
                return Ok(());
            }
            None => None,
        };
        // The DELETE is a try of its own, which stands for all that the log does not have.
        shared.book.check_complete(key, last.as_deref(), *deadline)?;
        shared.book.admit(shared.address.isd_as).map_err(NoOutcome::NoRoom)?;
        let mut record = Record::deleted(key.clone(), shared.address, now.wall);
        record.marks = shared.first_marks(key, *is_of_earlier_run);
        record.client = last.as_ref().map_or(client, |it| &it.client).clone();
        record.name = name.clone();
        if let Some(mut last) = last.map(Arc::unwrap_or_clone) {
            last.renew_opened(now.wall);
            record.marks = Marks { settled: Wall(0), run: 0, ..last.marks };
            (record.opened, record.content, record.plan) =
                (last.opened, last.content, last.plan.clone());
            (record.to, record.name) = (last.to.clone(), last.name.clone());
        }
        record.marks.latest = latest.max(record.marks.latest);
        let has_gap = shared.book.has_gap(&record);
        if has_gap {
            record.state = State::Bound;
            record.to.extend(Vec::from_iter(to.iter().filter(|it| !record.to.contains(it))));
        }
        let seq = shared.book.put(&record, if has_gap { Stage::Open } else { Stage::Ended });
        let new = || Payment::new(record.clone(), seq, &self.claims, now);
        let payment = self.payments.entry(key.clone()).or_insert_with(new);
        (payment.record, payment.seq) = (Arc::new(record), seq);
        if has_gap {
            payment.begin(None, now);
            payment.overdue = Some(now.mono + MAX_LATENESS);
            shared.open_tries.add(payment.mark);
        }
        Ok(())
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
