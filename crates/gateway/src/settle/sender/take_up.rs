//! The tries that a start or a take-over finds open.
//!
//! Each is settled as if it was in doubt, and only a stored message is offered again. A group's new leader differs in three things:
//!
//! - The request that opened a try may still wait at another seat. If that relays it at once, the offer goes on.
//! - It takes stored messages up a few at a time, or as they are asked for, so that it can serve at once.
//! - The former leader may not know that it is one, and may still make an offer that it has recorded.

use std::collections::VecDeque;
use std::time::Duration;

use tessa_clock::{Mono, Now};
use tessa_endpoint::MAX_LATENESS;

use super::attempt::Attempt;
use super::payment::Payment;
use super::turn::Shared;
use super::{Claim, Sender};
use crate::settle::book::Last;
use crate::settle::{Arbiter, EVERY_TRY, Key, NoOutcome, Order, Ruling};

/// How long a try waits for its request, at the usual pace. A seat relays that as soon as it hears of the new leader.
///
/// A later one is only a repeat. It may have been held up for any time, and the receiver may have forgotten the first offer.
const RELAY_PATIENCE: Duration = Duration::from_millis(250);
/// So many stored messages take about a millisecond.
const AT_ONCE: usize = 256;

/// The stored messages that have yet to be taken up, oldest first.
#[derive(Default)]
pub(super) struct Untaken(VecDeque<(Key, Claim)>);

impl Untaken {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl<W> Sender<W> {
    /// Fails if it cannot read one that does not wait.
    pub(super) fn take_up_all(&mut self, now: Now) -> Result<(), String> {
        for open in self.shared.outbox.take_found(|key| self.claims.claim_for_any(key).is_own()) {
            if open.may_wait && self.shared.book.0.is_lead() {
                let claim = self.claims.claim(&open.key);
                self.untaken.0.push_back((open.key, claim));
            } else {
                self.take_up(open.read()?, now)?;
                self.advance(&open.key, now);
            }
        }
        Ok(())
    }

    pub(super) fn take_up_more(&mut self, now: Now) {
        for _ in 0..AT_ONCE {
            let Some((key, _claim)) = self.untaken.0.pop_front() else { return };
            // The outbox has read it, so this fails only once the lead has ended.
            let _ = self.find(&key, now);
            self.advance(&key, now);
        }
    }

    /// Takes the key up now, if it is waiting for that.
    pub(super) fn find_open(&mut self, key: &Key, now: Now) -> Result<(), NoOutcome> {
        if !self.untaken.is_empty() {
            self.find(key, now)?;
            self.advance(key, now);
        }
        Ok(())
    }

    pub(super) fn take_up(&mut self, last: Last, now: Now) -> Result<(), String> {
        let (record, seq) = self.shared.inherit(last)?;
        let (key, is_stored) = (record.key.clone(), record.kept().is_some());
        let may_go_on = record.marks.origin.is_some()
            && !(is_stored || record.marks.is_inherited)
            && record.plan.as_ref().is_none_or(|it| it.round.is_none())
            && !matches!(record.bound, Some((_, Arbiter::Nobody)));
        let mut payment = Payment::new(record, seq, &self.claims, now);
        if !is_stored || payment.record.bound.is_some() || payment.record.is_held() {
            payment.attempt = Some(Box::new(Attempt::resume(&payment.record)));
        }
        if self.is_clock_trusted {
            payment.trust_clock(now);
        }
        (payment.may_have_ended, payment.awaits_relay) = (true, may_go_on);
        payment.overdue = (!is_stored).then_some(now.mono + MAX_LATENESS);
        self.shared.open_tries.add(payment.mark);
        self.payments.insert(key, payment);
        Ok(())
    }
}

impl<W> Shared<W> {
    /// Until when the try waits for the request that has opened it, if it does.
    pub fn relay_awaited(&self, payment: &mut Payment<W>, now: Mono) -> Option<Mono> {
        let (until, record) =
            (self.began + self.book.0.pace().stretch(RELAY_PATIENCE), &payment.record);
        payment.awaits_relay &= now < until
            && payment.is_open()
            && record.voided != EVERY_TRY
            && record.kept().is_none();
        payment.awaits_relay.then_some(until)
    }

    /// Offers the try again if this is the request that it waits for. Otherwise gives that back.
    pub fn take_relayed(
        &self,
        payment: &mut Payment<W>,
        order: Order,
        ends: Mono,
        now: Mono,
    ) -> Option<Order> {
        let is_awaited = self.relay_awaited(payment, now).is_some()
            && order.origin == payment.record.marks.origin;
        // This leader's clock may find a deadline far enough to store, where the last one's did not. Such an order
        // has left its body in the outbox, which the try knows nothing of.
        if !is_awaited || order.wishes.stored.is_some() {
            return Some(order);
        }
        let attempt =
            Some(Box::new(Attempt::take_over(&payment.record, order, ends, &self.watch.roll)));
        (payment.awaits_relay, payment.overdue) = (false, Some(ends + MAX_LATENESS));
        (payment.attempt, payment.unsent) =
            if payment.record.bound.is_some() { (attempt, None) } else { (None, attempt) };
        None
    }

    /// Checks that no former leader can make an offer which would belie the operator's word that nothing is booked.
    pub fn check_ruling(
        &self,
        payment: &Payment<W>,
        ruling: Ruling,
        now: Mono,
    ) -> Result<(), NoOutcome> {
        let left = self.began + payment.record.round_time(u32::MAX) + MAX_LATENESS - now;
        if self.book.0.is_lead()
            && payment.may_have_ended
            && ruling.state.denies_booking()
            && !left.is_zero()
        {
            let why = format!(
                "the group's former leader may still offer it for {} s",
                left.as_secs() + 1
            );
            return Err(NoOutcome::NotOpen(why));
        }
        Ok(())
    }
}
