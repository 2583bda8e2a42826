//! What all keys share, and how one key is moved on.

use std::collections::HashMap;
use std::ops::ControlFlow::{Break, Continue};
use std::sync::Arc;

use tessa_clock::{Mono, Now, Wall};
use tessa_endpoint::courier::Answer;
use tessa_endpoint::pacing::Fate;
use tessa_endpoint::{Address, MAX_LATENESS};

use super::attempt::{Attempt, Step};
use super::payment::Payment;
use super::roll::{PROBE_PATIENCE, Watch};
use super::voids::VoidLines;
use super::{Action, Call, Outbox, Sent};
use crate::log::{Seq, Stage};
use crate::meter::Outcome;
use crate::settle::agenda::Agenda;
use crate::settle::census::{Census, Mark};
use crate::settle::wire::Question;
use crate::settle::{
    Book, EVERY_TRY, Key, MAX_OFFERING, Marks, NoOutcome, Order, Record, Route, State, deadline_at,
    system_time,
};

/// The most instances whose last route one thread keeps, in about 2 MB. Past it, all are learnt anew.
const MAX_ROUTES: usize = 4096;

pub(super) struct Shared<W> {
    pub book: Book,
    pub address: Address,
    pub watch: Watch,
    pub outbox: Outbox,
    pub agenda: Agenda<Key>,
    pub actions: Vec<Action<W>>,
    pub open_tries: Census,
    pub voids: VoidLines,
    /// Where the last offer to each instance went.
    routes: HashMap<Address, Route>,
    pub last_call: u64,
    pub began: Mono,
}

/// The only grounds on which a try ends.
#[derive(Clone, Copy)]
pub(super) enum Proof {
    /// This log opened it, and each of its offers, if any, is proven to have done nothing.
    Untaken,
    /// The record of the one arbiter that may have it.
    Arbiter(State),
    /// One of those two, and then each of its instances has voided it.
    Swept,
    Operator(State),
}

impl<W> Shared<W> {
    pub fn new(book: Book, address: Address, outbox: Outbox, now: Mono) -> Shared<W> {
        let (watch, actions, open_tries, voids, routes, last_call) = Default::default();
        Shared {
            book,
            address,
            watch,
            outbox,
            agenda: Agenda::new(),
            actions,
            open_tries,
            voids,
            routes,
            last_call,
            began: now,
        }
    }

    /// Does all that the key can do now. Returns whether it is still in use.
    pub fn turn(&mut self, payment: &mut Payment<W>, now: Now) -> bool {
        let (key, durable) = (payment.record.key.clone(), self.book.durable());
        let call_at = self.call(payment, durable, now);
        let mind_at = self.mind(payment, now);
        if !payment.is_open() {
            self.wake(self.outbox.take_followers(&key));
        }
        if payment.overdue.take_if(|at| *at <= now.mono).is_some() {
            self.open_tries.remove(payment.mark);
            payment.mark.is_overdue = true;
            self.open_tries.add(payment.mark);
            self.actions.push(Action::Count(
                payment.mark.member,
                Outcome::Unknown,
                now.mono - payment.began,
            ));
        }
        let is_stuck = payment.record.kept().is_some() && self.is_stuck(payment, now.mono);
        if payment.is_open() && payment.mark.is_stuck != is_stuck {
            self.open_tries.remove(payment.mark);
            payment.mark.is_stuck = is_stuck;
            self.open_tries.add(payment.mark);
        }
        if let Some(until) = self.outbox.stops_at().filter(|_| payment.record.kept().is_some()) {
            payment.hasten(until);
        }
        let tell = |who, told| self.actions.push(Action::Tell(who, told));
        let tell_at = payment.tell(durable, now.mono, tell);
        let wake = [call_at, mind_at, tell_at, payment.overdue, payment.expire_next(now.mono)]
            .into_iter()
            .flatten()
            .min();
        self.agenda.move_time(&key, &mut payment.wake, wake);
        let is_in_use = payment.is_open() || payment.is_awaited();
        if is_in_use && payment.seq > durable {
            self.agenda.after_sync(payment.seq, &key);
        }
        is_in_use
    }

    /// Whether a stored message waits for an instance whose word a restart has made necessary, and that gives none.
    fn is_stuck(&self, payment: &Payment<W>, now: Mono) -> bool {
        let (record, attempt) = (&payment.record, payment.attempt.as_ref());
        let is_in_vain = attempt.is_some_and(|it| it.voids_in_vain(record, &self.voids, now));
        let is_gone =
            |(to, arbiter)| self.watch.roll.arbiter_at(to).is_some_and(|it| it != arbiter);
        let has_gap = self.book.has_gap(record);
        record.awaited().is_none()
            && (has_gap && payment.sweep.as_ref().is_some_and(|it| it.is_stuck)
                || is_in_vain
                    && !record.is_held()
                    && (has_gap || record.bound.is_some_and(is_gone)))
    }

    /// Returns when the try has more to do by itself.
    fn call(&mut self, payment: &mut Payment<W>, durable: Seq, now: Now) -> Option<Mono> {
        if payment.awaits_relay
            && let Some(until) = self.relay_awaited(payment, now.mono)
        {
            return Some(until);
        }
        loop {
            // Those who wait for a try that finds no room are told so.
            let _ = self.open_next(payment, now);
            if payment.is_open() && payment.attempt.is_none() {
                match self.set_off(payment, now) {
                    Break(until) => return Some(until),
                    Continue(()) => continue,
                }
            }
            let swept = self.sweep(payment, now.mono);
            match swept {
                Err(until) if payment.is_ending() => return until,
                Ok(())
                    if let Some(why) = payment.sweep.as_mut().and_then(|it| it.ending.take()) =>
                {
                    self.end(payment, Proof::Swept, Some(why), now);
                    continue;
                }
                _ => {}
            }
            if payment.is_blocked() && self.step_aside(payment, now) {
                continue;
            }
            let attempt = payment.attempt.as_mut()?;
            self.last_call += 1;
            let (may_leave, roll) = (payment.seq <= durable && swept.is_ok(), &self.watch.roll);
            match attempt.step(&payment.record, may_leave, self.last_call, roll, now.mono) {
                Step::Wait(until) => {
                    // Its instance may have had no alternative as it began.
                    if let Some((id, to)) = attempt.under_way() {
                        self.watch.begin(
                            id,
                            to,
                            payment.record.name.as_ref(),
                            attempt.addresses(),
                            now.mono,
                        );
                        for deputy in attempt.to_probe(&payment.record, &self.watch.roll, now.mono)
                        {
                            self.watch.name(deputy, true, now.mono);
                        }
                    }
                    return until.into_iter().chain(swept.err().flatten()).min();
                }
                Step::Bind(..) if payment.may_have_ended && payment.record.is_out_of_rounds() => {
                    let why = "it is void up to its deadline, and may have ended before a restart";
                    self.end(payment, Proof::Untaken, Some(why.to_owned()), now);
                }
                Step::Bind(to, arbiter) => {
                    attempt.expect(self.routes.get(&to));
                    let next = (Some((to, arbiter)), attempt.route_to_record());
                    let (lasts, has_gap) =
                        (attempt.ends() - now.mono, self.book.has_gap(&payment.record));
                    payment.seat.iter_mut().for_each(|seat| seat.set_out(now.mono));
                    self.put(payment, Stage::Open, |record| {
                        (record.bound, record.route) = next;
                        self.watch.roll.note_shared(record);
                        if record.kept().is_some() {
                            record.begin_round(now.wall, lasts);
                        } else if has_gap {
                            record.pass_own_voids();
                        }
                    });
                }
                Step::Load => self.actions.push(Action::Load(Arc::clone(&payment.record))),
                Step::KeepRoute => {
                    let route = attempt.route_to_record();
                    self.put(payment, Stage::Open, |record| record.route = route);
                }
                Step::Call(mut call) => {
                    if let Sent::Call(Question::Offer { is_doubted, .. }, _) = &mut call.sent {
                        *is_doubted |= self.book.has_gap(&payment.record);
                    }
                    if call.trail.is_some() {
                        payment.acted_on_until =
                            payment.acted_on_until.max(call.deadline + MAX_LATENESS);
                    }
                    self.place(call, &payment.record, attempt, now.mono);
                }
                Step::Void => {
                    let Some(to) = attempt.take_turn_to_void(&payment.record, &mut self.voids)
                    else {
                        let again_at = self.voids.look_again(now.mono);
                        return Some(swept.err().flatten().map_or(again_at, |at| at.min(again_at)));
                    };
                    let call = attempt.void(&payment.record, to, self.last_call, now.mono);
                    self.place(Box::new(call), &payment.record, attempt, now.mono);
                    for other in attempt.to_ask_again(&payment.record, &self.voids, now.mono) {
                        self.watch.name(other, true, now.mono);
                    }
                }
                Step::End => {
                    let (why, fate) = match attempt.failures(&payment.record) {
                        _ if payment.record.voided == EVERY_TRY => {
                            (crate::settle::BY_DELETE.to_owned(), Fate::Withdrawn)
                        }
                        why => (why, attempt.fate(&payment.record)),
                    };
                    self.end_round(payment, fate, why, now);
                }
            }
        }
    }

    fn place(&mut self, call: Box<Call>, record: &Record, attempt: &Attempt, now: Mono) {
        self.watch.begin(call.id, call.to, record.name.as_ref(), attempt.addresses(), now);
        self.actions.push(Action::Call(call));
    }

    /// Sends the probes that are due. They belong to the empty key, which no payment has.
    pub fn probe(&mut self, now: Mono) {
        while let Some(to) = self.watch.next_probe(self.last_call + 1, now) {
            self.last_call += 1;
            let (key, deadline) = (Key::sent(""), now + PROBE_PATIENCE);
            let probe = Call::asking(Question::Describe, key, self.last_call, to, deadline);
            self.actions.push(Action::Call(Box::new(probe)));
        }
    }

    pub fn learn_route(&mut self, to: Address, route: &Route) {
        if !route.paths().is_empty() && self.routes.get(&to) != Some(route) {
            if self.routes.len() >= MAX_ROUTES {
                self.routes.clear();
            }
            self.routes.insert(to, route.clone());
        }
    }

    /// Those of a key that the log lacks.
    pub fn first_marks(&self, key: &Key, is_of_earlier_run: bool) -> Marks {
        let run = if is_of_earlier_run { 0 } else { self.book.run() };
        Marks { horizon: self.book.horizon(key), run, ..Marks::default() }
    }

    /// Writes a try's first record, which follows the key's `last`. Only a message that is not stored has its attempt yet.
    pub fn open(
        &mut self,
        order: Order,
        last: Option<&Record>,
        ends: Mono,
        now: Now,
    ) -> Result<(Record, Seq, Option<Box<Attempt>>), NoOutcome> {
        let member = order.to.first().unwrap_or(&self.address).isd_as;
        self.book.admit(member).map_err(NoOutcome::NoRoom)?;
        let by_timeout = || deadline_at(system_time(now.wall + (ends - now.mono)));
        // An arbiter's mark is zero while it has voided nothing.
        let deadline = order.deadline.or_else(by_timeout).unwrap_or_default().max(Wall(1));
        let first = || self.first_marks(&order.key, order.is_of_earlier_run);
        let marks = last.map_or_else(first, |last| last.marks);
        let mut record = Record {
            key: order.key.clone(),
            state: State::Bound,
            time: now.wall,
            opened: now.wall,
            deadline,
            voided: last.map(|last| last.voided).unwrap_or_default(),
            from: self.address,
            to: order.to.clone(),
            name: order.name.clone(),
            bound: None,
            content: Some(order.content),
            reason: None,
            route: None,
            plan: None,
            answer: None,
            client: order.client.clone().or_else(|| last?.client.clone()),
            marks: Marks {
                latest: marks.latest.max(deadline),
                is_inherited: false,
                follows_only_own: order.wishes.follows_only_own,
                origin: order.origin,
                ..marks
            },
        };
        last.inspect(|last| record.keep_terms_of(last));
        record.take_terms(&order);
        record.take_body(&order);
        let lost_until = self.began + MAX_OFFERING;
        // A request with only a timeout may have opened a try that the log has lost, and its voids must reach that.
        if order.is_of_earlier_run
            && last.is_none()
            && now.mono < lost_until
            && let Some(reach) = deadline_at(system_time(now.wall + (lost_until - now.mono)))
            && deadline < reach
        {
            record.plan_mut().round = Some(reach);
            if record.kept().is_some() {
                record.void_round();
            }
        }
        if let Some(last) = last.filter(|it| self.book.has_gap(it)) {
            let former = Record { plan: None, ..last.clone() };
            record.add_others(&self.watch.roll.instances_of(&former).0);
        }
        self.watch.roll.note_shared(&mut record);
        let may_wait = order.wishes.is_bulk || record.awaited().is_some();
        let attempt = || Box::new(Attempt::new(order, ends, &self.watch.roll, now.mono));
        let mut attempt = record.kept().is_none().then(attempt);
        if let Some(attempt) = attempt.as_mut().filter(|_| !may_wait) {
            record.bound = attempt.first_choice(now.mono);
            attempt.expect(record.bound.and_then(|(to, _)| self.routes.get(&to)));
        }
        let seq = self.book.put(&record, Stage::Open);
        self.open_tries.add(Mark::of(&record));
        Ok((record, seq, attempt))
    }

    /// Opens the try that waits, if the one before it has been voided.
    pub fn open_next(&mut self, payment: &mut Payment<W>, now: Now) -> Result<(), NoOutcome> {
        if !payment.is_open()
            && let Some((order, ends)) = payment.next.take().map(|next| *next)
            && payment.record.state == State::Void
            && order.deadline > Some(payment.record.voided)
        {
            let (record, seq, attempt) = self.open(order, Some(&payment.record), ends, now)?;
            (payment.record, payment.seq) = (Arc::new(record), seq);
            payment.begin(attempt, now);
        }
        Ok(())
    }

    /// Ends the try with its arbiter's record, which the `call` has brought.
    pub fn decide(
        &mut self,
        payment: &mut Payment<W>,
        (state, answer): (State, Option<Arc<Answer>>),
        call: &Call,
        is_settled: bool,
        now: Now,
    ) {
        let (record, by) = (Arc::make_mut(&mut payment.record), call.to);
        record.bound = Some((by, call.arbiter()));
        record.answer = self.book.to_keep(answer.filter(|_| state.is_verdict()), record);
        let why = match state {
            State::Void if payment.record.voided == EVERY_TRY => {
                Some(crate::settle::BY_DELETE.to_owned())
            }
            _ if is_settled => Some(crate::settle::by_operator_at(by)),
            State::Void => Some(format!("{by}: it was voided there before it was taken")),
            _ => state.reason(),
        };
        self.leave_line(payment, Fate::Answered, now);
        self.end(payment, Proof::Arbiter(state), why, now);
    }

    pub fn end(&mut self, payment: &mut Payment<W>, proof: Proof, why: Option<String>, now: Now) {
        assert!(payment.is_open(), "only an open try ends");
        let is_inherited = payment.record.marks.is_inherited;
        let is_in_doubt = payment.attempt.as_ref().is_some_and(|it| it.may_have_arrived());
        let (state, holds) = match proof {
            Proof::Untaken => (State::Void, !is_in_doubt && !is_inherited),
            Proof::Arbiter(state) => (state, state != State::Void || !is_inherited),
            Proof::Swept => (State::Void, true),
            Proof::Operator(state) => (state, true),
        };
        assert!(holds, "a try that may have been taken is not called not sent");
        payment.record.awaited().inspect(|first| self.outbox.unfollow(first, &payment.record.key));
        self.leave_line(payment, Fate::Withdrawn, now);
        let has_gap = self.book.has_gap(&payment.record);
        // The clock and the names would end it in a snapshot too.
        let could_return = || {
            now.mono < payment.stored_until(now)
                && (payment.record.voided == EVERY_TRY
                    || !self.watch.roll.has_moved(&payment.record))
        };
        if match proof {
            Proof::Untaken => has_gap || could_return(),
            Proof::Arbiter(state) => has_gap && state == State::Void,
            Proof::Swept | Proof::Operator(_) => false,
        } {
            return self.end_by_sweep(payment, why.unwrap_or_default(), now);
        }
        // A try that waits behind this one must not set off as the operator is told "not sent".
        let settled = matches!(proof, Proof::Operator(State::Void)).then(|| {
            let next = payment.next.take().and_then(|next| next.0.deadline);
            next.unwrap_or(payment.record.deadline)
        });
        let record = &payment.record;
        let route = match payment.attempt.take().or(payment.unsent.take()) {
            Some(attempt) => attempt.route(),
            None => Some(record.route.clone().unwrap_or_default()),
        };
        let mut kept = None;
        self.put(payment, Stage::Ended, |record| {
            kept = record.plan.as_mut().and_then(|plan| plan.kept.take());
            (record.state, record.reason, record.route) = (state, why, route);
            if state == State::Void {
                // The client's next try must be later than every round.
                record.void_round();
                record.voided = record.voided.max(settled.unwrap_or(record.deadline));
                (record.bound, record.marks.settled) =
                    (None, settled.unwrap_or(record.marks.settled));
                record.marks.run = settled.map_or(record.marks.run, |_| self.book.run());
            }
        });
        kept.inspect(|kept| self.outbox.bodies.free(kept.place, payment.seq));
        (payment.overdue, payment.sweep) = (None, None);
        self.open_tries.remove(payment.mark);
        self.actions.push(Action::Count(
            payment.mark.member,
            state.outcome(),
            now.mono - payment.began,
        ));
    }

    pub fn put(&self, payment: &mut Payment<W>, stage: Stage, change: impl FnOnce(&mut Record)) {
        change(Arc::make_mut(&mut payment.record));
        payment.seq = self.book.put(&payment.record, stage);
    }
}
