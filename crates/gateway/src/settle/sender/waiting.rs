//! An open try that is not being offered: it follows another key, or waits in its line.

use std::ops::ControlFlow::{self, Break, Continue};
use std::sync::Arc;
use std::time::Duration;

use tessa_clock::{Mono, Now};
use tessa_endpoint::MAX_LATENESS;
use tessa_endpoint::pacing::{Fate, Past, Seat};

use super::Action;
use super::attempt::Attempt;
use super::destination::Destination;
use super::outbox::Payee;
use super::payment::{Payment, due_by_clock};
use super::roll::Roll;
use super::turn::{Proof, Shared};
use crate::log::Stage;
use crate::settle::plan::{After, Kept};
use crate::settle::{Arbiter, BY_DELETE, EVERY_TRY, Key, Record, State};

/// Stored messages that share a deadline end so far apart, unless somebody asks. The threads then write
/// 20,000 records a second, which holds no other payment up.
pub(super) const EXPIRY_GAP: Duration = Duration::from_micros(200);

/// From a failed read of the key that a message follows to the next, and between two looks at a clock that is ahead.
const READ_PAUSE: Duration = Duration::from_secs(1);
const LEAD_UNREADABLE: &str = "; the log cannot read that key";
const LEAD_ABSENT: &str = "; the log lacks that key, or has forgotten it";

impl<W> Shared<W> {
    /// Gives the try an attempt, or ends it. Failing both, says when to look again at the latest.
    pub fn set_off(&mut self, payment: &mut Payment<W>, now: Now) -> ControlFlow<Mono> {
        let record = Arc::clone(&payment.record);
        let ends = payment.unsent.as_ref().map_or(payment.stored_until(now), |it| it.ends());
        let ready = match () {
            () if record.voided == EVERY_TRY => Err(BY_DELETE.to_owned()),
            () if ends < payment.began => Err("the timeout passed before it was tried".to_owned()),
            () if ends <= now.mono => Err(too_late(payment)),
            () if let Destination::Elsewhere(why) = self.watch.roll.destination(&record) => {
                Err(why)
            }
            () => self.has_its_lead(payment),
        };
        payment.is_clock_ahead = record.kept().is_some() && record.deadline <= now.wall;
        drop(record);
        let stagger = EXPIRY_GAP * (payment.seq % (1 + self.agenda.timers() as u64)) as u32;
        let turn = match ready {
            // The step may have been right, so it is not offered meanwhile.
            Ok(_) if payment.is_clock_ahead => {
                self.leave_line(payment, Fate::Withdrawn, now);
                return Break(ends.min(now.mono + READ_PAUSE + stagger));
            }
            Ok(true) if let Err(until) = self.unblock(payment, now) => {
                return Break(until.map_or(ends + stagger, |at| at.min(ends + stagger)));
            }
            Ok(is_ready) => is_ready.then(|| self.turn_in_line(payment, now)).flatten(),
            Err(why) => {
                self.end(payment, Proof::Untaken, Some(why), now);
                return Continue(());
            }
        };
        match turn.filter(|_| payment.unsent.is_some() || self.outbox.stops_at().is_none()) {
            Some(at) if at <= now.mono => {}
            Some(at) => return Break(at.min(ends)),
            None if payment.lead_trouble == Some(LEAD_UNREADABLE) => {
                return Break(ends.min(now.mono + READ_PAUSE));
            }
            None if payment.is_awaited() || payment.unsent.is_some() => return Break(ends),
            None => return Break(ends + stagger),
        }
        let (left, waited) = (ends - now.mono, now.mono - payment.began);
        // A guess at the receiver's pace does not end a stored message.
        let is_late = payment.seat.as_ref().is_some_and(|seat| !seat.has_time(left, waited));
        if is_late && payment.record.kept().is_none() {
            self.end(payment, Proof::Untaken, Some(too_late(payment)), now);
            return Continue(());
        }
        payment.attempt = payment.unsent.take().or_else(|| {
            // A receiver that has failed is first asked whether it is there, which needs no record and no body.
            let has_failed = payment.seat.as_ref().and_then(Seat::failure).is_some();
            let known = if has_failed { &Roll::default() } else { &self.watch.roll };
            let ends = due_by_clock(&payment.record, now)
                .min(now.mono + payment.record.round_time(payment.short_rounds));
            let mut to = self.watch.roll.for_round(&payment.record, now.mono);
            to.sort_by_key(|to| payment.hung.iter().position(|it| it == to));
            Some(Box::new(Attempt::of_round(&payment.record, &to, ends, known)))
        });
        Continue(())
    }

    /// Takes a message out of its line while its sweep is blocked, so that it holds up no other. Returns whether that
    /// has ended a round.
    pub fn step_aside(&mut self, payment: &mut Payment<W>, now: Now) -> bool {
        let is_idle = payment.attempt.as_ref().is_some_and(|it| !it.may_have_arrived());
        let ends_round = is_idle && now.mono < payment.stored_until(now);
        match ends_round {
            true => self.end_round(payment, Fate::Withdrawn, String::new(), now),
            false if is_idle => self.leave_line(payment, Fate::Withdrawn, now),
            false => {}
        }
        ends_round
    }

    /// Fails, with the time to look again, until the instances that have blocked its last round answer.
    fn unblock(&mut self, payment: &mut Payment<W>, now: Now) -> Result<(), Option<Mono>> {
        if !payment.is_blocked() || payment.record.kept().is_none() {
            return Ok(());
        }
        Arc::make_mut(&mut payment.record).renew_opened(now.wall);
        let swept = self.sweep(payment, now.mono);
        if payment.is_blocked() { swept } else { Ok(()) }
    }

    /// Whether the key that it follows, if any, is acknowledged. Fails if that has ended otherwise.
    fn has_its_lead(&mut self, payment: &mut Payment<W>) -> Result<bool, String> {
        let Some(first) = payment.record.awaited().cloned() else { return Ok(true) };
        self.outbox.follow(&first, &payment.record.key);
        let state;
        (state, payment.lead_trouble) = match self.book.get(&first) {
            Ok(Some((lead, _))) if !payment.record.may_follow(&lead) => {
                return Err(format!("it follows {:?}, which is another client's", first.name));
            }
            Ok(Some((record, _))) => (record.state, None),
            Ok(None) => (State::Bound, Some(LEAD_ABSENT)),
            Err(_) => (State::Bound, Some(LEAD_UNREADABLE)),
        };
        match state {
            State::Bound => return Ok(false),
            State::Acknowledged => self.outbox.unfollow(&first, &payment.record.key),
            _ => {
                return Err(format!(
                    "it follows {:?}, which is {}",
                    first.name,
                    state.outcome().word()
                ));
            }
        }
        let met = |it: &mut Record| it.plan_mut().after = Some(After { key: first, is_met: true });
        match payment.record.kept() {
            Some(_) => self.put(payment, Stage::Open, met),
            None => met(Arc::make_mut(&mut payment.record)),
        }
        Ok(true)
    }

    /// From when it may go, if its turn has come.
    fn turn_in_line(&mut self, payment: &mut Payment<W>, now: Now) -> Option<Mono> {
        if payment.seat.is_none() {
            let record = &payment.record;
            let is_bulk = match (record.kept(), &payment.unsent) {
                (Some(kept), _) => kept.is_bulk,
                (None, Some(attempt)) if attempt.is_bulk() => true,
                (None, _) => return Some(now.mono),
            };
            // One that is turned down again and again must not hold the others up.
            let (past, since) = match (payment.was_deferred, payment.has_failed) {
                (true, _) => (Past::Deferred, now.wall),
                (false, true) => (Past::Failed, record.time),
                (false, false) => (Past::Untried, record.time),
            };
            let mut seat = self.outbox.lines().seat(Payee::of(record), is_bulk, past, since);
            let bytes = record.content.map_or(0, |content| content.bytes as usize);
            let keys = seat.join(record.key.clone(), bytes, now.mono);
            self.wake(keys.into_iter().filter(|key| *key != record.key));
            payment.seat = Some(seat);
        }
        payment.seat.as_mut()?.turn()
    }

    /// Looks after the body and the seat of a try that has an attempt. Returns when they need that again.
    pub fn mind(&mut self, payment: &mut Payment<W>, now: Now) -> Option<Mono> {
        let attempt = payment.attempt.as_ref()?;
        let passed = payment.seat.as_mut().filter(|seat| seat.is_out()).map(|seat| {
            match attempt.is_offering() {
                true => seat.lapse(now.mono),
                false => Ok(seat.finish(attempt.fate(&payment.record), now.mono)),
            }
        });
        let lapses_at = passed.and_then(|passed| passed.map(|keys| self.wake(keys)).err());
        let until = payment.stored_until(now);
        // A peer that takes no calls cannot say that a round is void.
        let is_stuck =
            !attempt.is_offering() && matches!(payment.record.bound, Some((_, Arbiter::Nobody)));
        if now.mono < until && payment.record.voided != EVERY_TRY && !is_stuck {
            return lapses_at.or(Some(until));
        }
        self.unstore(payment, now);
        lapses_at
    }

    /// Makes the present round the last, which is then settled as any try is.
    pub fn unstore(&mut self, payment: &mut Payment<W>, now: Now) {
        let Some(&Kept { place, .. }) = payment.record.kept() else { return };
        let is_early = now.mono < payment.stored_until(now);
        self.put(payment, Stage::Open, |record| {
            record.plan_mut().kept = None;
            // A snapshot still has it stored, so its instances must learn of its end.
            record.marks.run = if is_early { 0 } else { record.marks.run };
        });
        self.outbox.bodies.free(place, payment.seq);
        payment.overdue = Some(now.mono + MAX_LATENESS);
    }

    /// Takes the arbiter's word that a stored message's round is void.
    pub fn void_round(&mut self, payment: &mut Payment<W>, now: Now) {
        let record = Arc::make_mut(&mut payment.record);
        record.void_round();
        payment.attempt.iter_mut().for_each(|attempt| attempt.end_doubt());
        // An instance whose application hangs would use up the next round too.
        let bound = record.bound.map(|(to, _)| to);
        payment.hung.retain(|&to| Some(to) != bound);
        payment.hung.extend(bound);
        self.end_round(
            payment,
            Fate::Withdrawn,
            "its time was up before it was taken".to_owned(),
            now,
        );
    }

    /// Ends a round that has done nothing, and the try with it unless its message is still stored.
    pub fn end_round(&mut self, payment: &mut Payment<W>, fate: Fate, why: String, now: Now) {
        let own = payment.attempt.as_ref().map(|attempt| attempt.fate(&payment.record));
        payment.was_deferred = matches!(own, Some(Fate::Deferred(_)));
        self.leave_line(payment, fate, now);
        if payment.stored_until(now) <= now.mono {
            return self.end(payment, Proof::Untaken, Some(why), now);
        }
        let route = payment.attempt.take().expect("only an attempt has a round").route();
        // So a restart brings no doubt, and a DELETE needs no receiver.
        if payment.record.bound.is_some() {
            payment.has_failed = true;
            self.put(payment, Stage::Open, |record| (record.bound, record.route) = (None, route));
        }
    }

    pub fn leave_line(&mut self, payment: &mut Payment<W>, fate: Fate, now: Now) {
        let keys = payment.seat.take().map(|seat| seat.leave(fate, now.mono));
        self.wake(keys.into_iter().flatten());
    }

    pub fn wake(&mut self, keys: impl IntoIterator<Item = Key>) {
        self.actions.extend(keys.into_iter().map(Action::Wake));
    }
}

fn too_late<W>(payment: &Payment<W>) -> String {
    format!("its time ran out while {}", payment.hold_up())
}
