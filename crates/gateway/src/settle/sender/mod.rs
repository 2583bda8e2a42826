//! The sending side: requests and the ends of calls come in, and records, calls and answers go out.
//!
//! | Record | Synced before |
//! | --- | --- |
//! | Bound, with an arbiter | An offer to that arbiter, and "unknown" |
//! | Bound, voided for every try | The answer to a DELETE |
//! | Void | "Not sent" |
//! | A verdict | Nothing, since the arbiter would repeat it. Without an arbiter, the answer |

mod attempt;
mod claims;
mod instances;
mod missing;
mod outbox;
mod payment;
mod roll;
mod turn;
mod waiting;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use tessa_clock::{Mono, Now, Wall};
use tessa_endpoint::pacing::Fate;
use tessa_endpoint::{Address, IsdAs, MAX_LATENESS};

use self::attempt::Attempt;
pub(crate) use self::claims::{Claim, Claims};
pub(crate) use self::outbox::{Outbox, Unread};
use self::payment::Payment;
pub(crate) use self::roll::Roll;
use self::turn::Shared;
use super::census::Census;
use super::wire::{Enclosed, Question, Word};
use super::{
    Arbiter, Book, EVERY_TRY, Key, Machine, NoOutcome, Order, Record, Route, State, Trail,
};
use crate::log::{Seq, Stage};
use crate::meter::Outcome;

/// The answer to a request. A record that is [`State::Bound`] stands for "unknown".
pub(crate) type Told = Result<Arc<Record>, NoOutcome>;

/// `W` names a request that waits.
pub(crate) struct Sender<W> {
    payments: HashMap<Key, Payment<W>>,
    claims: Claims,
    shared: Shared<W>,
}

pub(crate) enum Action<W> {
    /// Its end must come back, to [`Sender::hear`].
    Call(Box<Call>),
    /// The record's stored body must come back, to [`Sender::load`].
    Load(Arc<Record>),
    /// For [`Sender::advance`], of the sender that owns the key.
    Wake(Key),
    Tell(W, Told),
    /// A try has ended after so long, or is overdue.
    Count(IsdAs, Outcome, Duration),
}

#[derive(Clone, Debug)]
pub(crate) struct Call {
    pub id: u64,
    pub key: Key,
    pub to: Address,
    pub sent: Sent,
    pub deadline: Mono,
    pub leave_by: Mono,
    pub protected: bool,
    pub is_bulk: bool,
    /// An offer has one.
    pub trail: Option<Arc<Trail>>,
}

impl Call {
    /// One that has no message.
    fn asking(question: Question, key: Key, id: u64, to: Address, deadline: Mono) -> Call {
        let sent = Sent::Call(question, Bytes::new());
        Call {
            id,
            key,
            to,
            sent,
            deadline,
            leave_by: deadline,
            protected: false,
            is_bulk: false,
            trail: None,
        }
    }
}

#[derive(Clone, Debug)]
pub(crate) enum Sent {
    Call(Question, Bytes),
    /// A message for a peer that takes no calls.
    Plain {
        key: String,
        kind: String,
        body: Bytes,
    },
}

/// How a call ended.
#[derive(Clone, Debug)]
pub(crate) enum Heard {
    /// Also for a plain message's acknowledgement, and for a peer that turns out to take no calls.
    Word(Word),
    /// The transport has proven that nothing acted on it.
    Unsent { why: String, may_pass: bool },
    /// Anything may have become of it.
    Lost(String),
}

impl<W> Sender<W> {
    /// Takes up the tries that the log has open, of its share of the keys. Fails if it cannot read one.
    /// Whoever brings a request must hold a claim to its key for this side.
    pub fn new(
        book: Book,
        address: Address,
        outbox: Outbox,
        now: Now,
        claims: Claims,
    ) -> Result<Sender<W>, String> {
        let mut open = book.open(false)?;
        open.retain(|(record, _)| claims.claim_for_any(&record.key).is_own());
        let mut sender = Sender {
            payments: HashMap::default(),
            claims,
            shared: Shared::new(book, address, outbox),
        };
        for (mut record, mut seq) in open {
            // The log that this one was copied from may have gone on to another arbiter. Only a ledger is
            // the same at every instance.
            let is_one_member = record.to.iter().all(|to| to.isd_as == record.to[0].isd_as);
            let is_settled_there = match record.bound {
                Some((_, Arbiter::Ledger(_))) => is_one_member,
                bound => bound.is_some() && record.to.len() == 1 && record.name.is_none(),
            };
            let place = record.kept().map(|kept| kept.place);
            if sender.shared.book.is_inherited(seq) && (!is_settled_there || place.is_some()) {
                if !is_settled_there {
                    record.bound = record.to.first().map(|&to| (to, Arbiter::Nobody));
                }
                // It may have begun further rounds too, so all are voided, and none follows.
                record.plan.iter_mut().for_each(|plan| (plan.round, plan.kept) = (None, None));
                seq = sender.shared.book.put(&record, Stage::Open);
                place.inspect(|&place| sender.shared.outbox.bodies.free(place, seq));
            }
            let (key, is_stored) = (record.key.clone(), record.kept().is_some());
            let mut payment = Payment::new(record, seq, &sender.claims, now.mono);
            if !is_stored || payment.record.bound.is_some() {
                payment.attempt = Some(Box::new(Attempt::resume(&payment.record)));
            }
            payment.overdue = (!is_stored).then_some(now.mono + MAX_LATENESS);
            sender.shared.open_tries.add(payment.mark);
            sender.payments.insert(key.clone(), payment);
            sender.advance(&key, now);
        }
        Ok(sender)
    }

    /// From now on it shares what it hears of instances with all who have this `roll`.
    pub fn learn_with(&mut self, roll: &Roll) {
        self.shared.watch.roll = roll.clone();
    }

    /// Opens a try that is offered until `ends`, unless the key has one that this request repeats.
    pub fn offer(&mut self, who: W, order: Order, ends: Mono, until: Mono, now: Now) {
        let (key, deadline) = (order.key.clone(), order.deadline.unwrap_or_default());
        let taken = self.take_order(order, ends, now);
        self.answer(who, &key, taken.map(|()| deadline), until, now);
    }

    pub fn read(&mut self, who: W, key: &Key, until: Mono, now: Now) {
        let found = self.find(key, now).and_then(|it| it.ok_or(NoOutcome::NoRecord).map(drop));
        self.answer(who, key, found.map(|()| Wall::default()), until, now);
    }

    /// Voids every try of the key, if it still can. `deadline` is the payment's own, if the client says.
    pub fn void(&mut self, who: W, key: &Key, deadline: Option<Wall>, until: Mono, now: Now) {
        let taken = self.take_void(key, deadline, now);
        self.answer(who, key, taken.map(|()| EVERY_TRY), until, now);
    }

    /// Names further instances through which the key's open try may settle.
    pub fn widen(&mut self, key: &Key, to: &[Address], now: Now) {
        self.payments.get_mut(key).into_iter().for_each(|it| self.shared.widen(it, to, now));
    }

    /// Ends a try with the operator's word.
    pub fn settle(&mut self, who: W, key: &Key, state: State, now: Now) {
        let settled = self.take_word(key, state, now);
        self.answer(
            who,
            key,
            settled.map(|()| Wall::default()),
            now.mono + super::SETTLE_WAIT,
            now,
        );
    }

    /// An offer has strayed from the paths that the log has.
    pub fn trace(&mut self, call: &Call, now: Now) {
        if let Some(attempt) = self.payments.get_mut(&call.key).and_then(|it| it.attempt.as_mut()) {
            attempt.trace();
            self.advance(&call.key, now);
        }
    }

    /// Takes the end of a call.
    pub fn hear(&mut self, call: &Call, heard: Heard, enclosed: Enclosed, now: Now) {
        let taken = call.trail.as_ref().map(|trail| trail.route());
        taken.iter().for_each(|route| self.shared.learn_route(call.to, route));
        let route = taken.unwrap_or_else(|| Route::new(Vec::new(), enclosed.networks));
        if let Heard::Word(Word::Arbiter(arbiter)) = heard {
            self.shared.watch.roll.learn(call.to, arbiter);
        }
        self.shared.watch.hear(call.id, call.to, &heard, now.mono);
        if let Some(payment) = self.payments.get_mut(&call.key)
            && let Some(attempt) = &mut payment.attempt
            && let Some((state, by)) = attempt.hear(&payment.record, call.id, heard, &route)
        {
            // An offer that finds itself void was voided by somebody else, such as a DELETE at another gateway.
            let is_own_void = matches!(call.sent, Sent::Call(Question::Void { .. }, _));
            match state == State::Void && is_own_void && payment.record.kept().is_some() {
                true => self.shared.void_round(payment, now),
                false => self.shared.decide(payment, (state, enclosed.answer), by, now),
            }
        }
        if let Sent::Call(Question::Void { .. }, _) = call.sent {
            self.shared.end_void(call.to);
            while let Some(key) = self.shared.next_in_line(call.to) {
                self.payments.entry(key.clone()).and_modify(|it| it.is_in_line = false);
                self.advance(&key, now);
            }
        }
        self.advance(&call.key, now);
    }

    /// Takes what came of an [`Action::Load`] for this `record`.
    pub fn load(&mut self, record: &Record, body: Result<Bytes, Unread>, now: Now) {
        if let Some(payment) = self.payments.get_mut(&record.key)
            && let Some(attempt) = &mut payment.attempt
        {
            let is_lost =
                matches!(body, Err(Unread::Damaged)) && payment.record.kept() == record.kept();
            match body {
                Ok(body) => attempt.load(body),
                Err(why) => attempt.give_up(payment.record.bound, why.to_string(), now.mono),
            }
            if is_lost {
                self.shared.leave_line(payment, Fate::Withdrawn, now);
                self.shared.unstore(payment, now);
            }
            self.advance(&record.key, now);
        }
    }

    /// The keys that have an open try.
    pub fn open_keys(&self) -> &Census {
        &self.shared.open_tries
    }

    /// Whether a stop would cut no try short.
    pub fn is_quiet(&self) -> bool {
        self.payments.values().all(|payment| {
            payment.overdue.is_none()
                && payment.attempt.as_ref().is_none_or(|it| !it.awaits_answer())
        })
    }

    /// The key's state, which stays in memory until [`advance`](Self::advance) finds no use for it.
    fn find(&mut self, key: &Key, now: Now) -> Result<Option<&mut Payment<W>>, NoOutcome> {
        if !self.payments.contains_key(key)
            && let Some((record, seq)) = self.shared.book.get(key).map_err(NoOutcome::NoRoom)?
        {
            assert_ne!(record.state, State::Bound, "an open try stays in memory");
            self.payments.insert(key.clone(), Payment::new(record, seq, &self.claims, now.mono));
        }
        Ok(self.payments.get_mut(key))
    }

    fn take_order(&mut self, order: Order, ends: Mono, now: Now) -> Result<(), NoOutcome> {
        self.find(&order.key, now)?;
        let (shared, key) = (&mut self.shared, order.key.clone());
        let Some(payment) = self.payments.get_mut(&key) else {
            let has_passed = |deadline: &Wall| *deadline <= now.wall;
            shared.check_horizon(&key, order.deadline.filter(has_passed))?;
            let (record, seq, attempt) = shared.open(order, None, ends, now)?;
            let mut payment = Payment::new(record, seq, &self.claims, now.mono);
            payment.begin(attempt, now.mono);
            self.payments.insert(key, payment);
            return Ok(());
        };
        if !payment.record.matches(&order.to, order.name.as_ref(), &order.content) {
            return Err(NoOutcome::Conflict);
        }
        shared.widen(payment, &order.to, now);
        let waiting = payment.next.as_ref().and_then(|next| next.0.deadline);
        let latest = payment.record.deadline.max(payment.record.voided);
        if order.deadline > waiting.max(Some(latest)) && !payment.record.state.is_verdict() {
            // One whose name did not resolve has no member to be stored for.
            if payment.is_open() && order.wishes.stored.is_some() && !payment.record.to.is_empty() {
                shared.prolong(payment, &order, now);
                return Ok(());
            }
            payment.next = Some(Box::new((order, ends)));
            return shared.open_next(payment, now);
        }
        if let Some(later) =
            order.deadline.filter(|&it| it > latest && order.wishes.stored.is_some())
        {
            shared.remember(payment, later);
        }
        Ok(())
    }

    fn take_void(&mut self, key: &Key, deadline: Option<Wall>, now: Now) -> Result<(), NoOutcome> {
        self.find(key, now)?;
        let shared = &mut self.shared;
        let Some(payment) = self.payments.get_mut(key) else {
            shared.check_horizon(key, deadline)?;
            shared.book.admit(shared.address.isd_as).map_err(NoOutcome::NoRoom)?;
            let record = Record::deleted(key.clone(), shared.address, now.wall);
            let seq = shared.book.put(&record, Stage::Ended);
            self.payments.insert(key.clone(), Payment::new(record, seq, &self.claims, now.mono));
            return Ok(());
        };
        payment.next = None;
        if payment.record.voided != EVERY_TRY && !payment.record.state.is_verdict() {
            let stage = if payment.is_open() { Stage::Open } else { Stage::Noted };
            shared.put(payment, stage, |record| record.voided = EVERY_TRY);
        }
        Ok(())
    }

    fn take_word(&mut self, key: &Key, state: State, now: Now) -> Result<(), NoOutcome> {
        self.find(key, now)?;
        let payment = self.payments.get_mut(key).ok_or(NoOutcome::NoRecord)?;
        match &payment.attempt {
            _ if !payment.is_open() => payment.record.repeats(state),
            Some(attempt) if !attempt.is_offering() => {
                self.shared.end(payment, state, Some(super::BY_OPERATOR.to_owned()), now);
                Ok(())
            }
            _ => Err(NoOutcome::NotOpen("it is still being offered".to_owned())),
        }
    }

    /// Lets a request wait for the outcome of a try with the deadline in `taken`, or refuses it.
    fn answer(&mut self, who: W, key: &Key, taken: Result<Wall, NoOutcome>, until: Mono, now: Now) {
        match taken {
            Ok(deadline) => {
                let payment = self.payments.get_mut(key).expect("a request's key is in memory");
                payment.wait(who, deadline, now.mono, until);
            }
            Err(why) => self.shared.actions.push(Action::Tell(who, Err(why))),
        }
        self.advance(key, now);
    }

    /// Does all that the key can do now.
    pub fn advance(&mut self, key: &Key, now: Now) {
        if self.payments.get_mut(key).is_some_and(|payment| !self.shared.turn(payment, now)) {
            self.payments.remove(key);
        }
    }
}

impl<W> Machine for Sender<W> {
    type Action = Action<W>;

    fn poll(&mut self, now: Now) {
        self.shared.probe(now.mono);
        let durable = self.shared.book.durable();
        while let Some(key) = self.shared.agenda.due(now.mono, durable) {
            self.advance(&key, now);
        }
    }

    fn actions(&mut self) -> Vec<Action<W>> {
        std::mem::take(&mut self.shared.actions)
    }

    fn wanted(&self) -> (Option<Mono>, Option<Seq>) {
        let (time, seq) = self.shared.agenda.wanted();
        (time.into_iter().chain(self.shared.watch.wanted()).min(), seq)
    }
}
