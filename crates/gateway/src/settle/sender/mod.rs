//! The sending side: requests and the ends of calls come in, and records, calls and answers go out.
//!
//! | Record | Synced before |
//! | --- | --- |
//! | Bound, with an arbiter | An offer to that arbiter, and "unknown" |
//! | Bound, voided for every try | The answer to a DELETE |
//! | Void, or a verdict | Telling it |
//! | Any, with a request's deadline as its latest | The answer to that request |

mod attempt;
mod claims;
mod destination;
mod inherited;
mod instances;
mod missing;
mod outbox;
mod payment;
mod requests;
mod roll;
mod rulings;
mod sweep;
mod take_up;
mod terms;
mod turn;
mod voids;
mod waiting;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use tessa_clock::{Mono, Now};
use tessa_endpoint::pacing::Fate;
use tessa_endpoint::{Address, IsdAs, MAX_LATENESS};

pub(crate) use self::claims::{Claim, Claims};
pub(crate) use self::destination::Names;
pub(crate) use self::outbox::{Outbox, Unread};
use self::payment::Payment;
pub(crate) use self::roll::Roll;
use self::take_up::Untaken;
use self::turn::Shared;
use super::census::Census;
use super::wire::{Enclosed, Question, Word};
use super::{Arbiter, Book, Key, Machine, NoOutcome, Record, Route, State, Trail};
use crate::log::Seq;
use crate::meter::Outcome;

/// The answer to a request. A record that is [`State::Bound`] stands for "unknown".
pub(crate) type Told = Result<Arc<Record>, NoOutcome>;

/// `W` names a request that waits.
pub(crate) struct Sender<W> {
    payments: HashMap<Key, Payment<W>>,
    untaken: Untaken,
    is_clock_trusted: bool,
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
    /// It is withdrawn once this name is no longer known to lead there.
    pub name: Option<tessa_endpoint::Name>,
}

impl Call {
    /// The one that it names.
    fn arbiter(&self) -> Arbiter {
        match &self.sent {
            Sent::Call(Question::Offer { about, .. } | Question::Void { about, .. }, _) => {
                about.arbiter
            }
            _ => Arbiter::Nobody,
        }
    }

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
            name: None,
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
        let (payments, untaken, is_clock_trusted) = Default::default();
        let shared = Shared::new(book, address, outbox, now.mono);
        let mut sender = Sender { payments, untaken, is_clock_trusted, claims, shared };
        sender.take_up_all(now)?;
        Ok(sender)
    }

    /// From now on it shares what it hears of instances with all who have this `roll`.
    pub fn learn_with(&mut self, roll: &Roll) {
        self.shared.watch.roll = roll.clone();
    }

    /// Another machine's clock agrees with this one's, so the stored messages that the start has found end by it.
    pub fn trust_clock(&mut self, now: Now) {
        self.is_clock_trusted = true;
        let count = self.payments.len() as u64;
        for (key, payment) in &mut self.payments {
            if let Some(due) = payment.trust_clock(now) {
                let place = if payment.is_awaited() { 0 } else { payment.seq % count };
                let turn = due + waiting::EXPIRY_GAP * place as u32;
                let wake = turn.min(payment.wake.unwrap_or(Mono::NEVER));
                self.shared.agenda.move_time(key, &mut payment.wake, Some(wake));
            }
        }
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
        let route = taken.unwrap_or_else(|| Route::new(Vec::new(), enclosed.networks.clone()));
        if let Heard::Word(Word::Arbiter(arbiter)) = heard {
            self.shared.watch.roll.learn(call.to, arbiter);
        }
        self.shared.watch.hear(call.id, call.to, &heard, now.mono);
        if let Sent::Call(Question::Void { .. }, _) = call.sent {
            self.shared.voids.hear(call.id, call.to, &heard, now.mono);
        }
        if let Some(payment) = self.payments.get_mut(&call.key) {
            let is_unanswered = call.trail.is_some() && !matches!(heard, Heard::Word(_));
            self.shared.hear_sweep(payment, call, (&heard, &enclosed), now);
            // An inherited try stays in doubt, although its arbiter has voided the last offer that it knows of.
            if let (Sent::Call(Question::Void { about, .. }, _), Heard::Word(Word::Decided(_))) =
                (&call.sent, &heard)
                && payment.record.marks.is_inherited
                && payment.record.is_last_offer_within(about)
            {
                payment.acted_on_until = now.mono;
            }
            payment.short_rounds +=
                u32::from(is_unanswered && call.deadline <= now.mono + MAX_LATENESS);
        }
        let is_settled = matches!(heard, Heard::Word(Word::Settled(_)));
        if let Some(payment) = self.payments.get_mut(&call.key)
            && let Some(attempt) = &mut payment.attempt
            && let Some(state) = attempt.hear(&payment.record, call.id, heard, &route)
        {
            if let Sent::Call(Question::Offer { about, .. } | Question::Void { about, .. }, _) =
                &call.sent
                && state == State::Void
                && self.shared.book.has_gap(&payment.record)
            {
                let bound = payment.record.bound.map(|(to, _)| to);
                for to in bound.into_iter().chain([call.to]) {
                    payment
                        .sweep
                        .get_or_insert_default()
                        .note_void((to, about.arbiter), about.deadline);
                }
            }
            // An offer that finds itself void was voided by somebody else, such as another gateway with that key.
            let is_void = matches!(call.sent, Sent::Call(Question::Void { .. }, _));
            let is_own_void = is_void && state == State::Void && !is_settled && !attempt.is_barred;
            if is_own_void && attempt.pass_over(&payment.record) {
                Arc::make_mut(&mut payment.record).void_round();
            } else if is_own_void && payment.record.kept().is_some()
                || state == State::Void
                    && !is_settled
                    && Arc::make_mut(&mut payment.record)
                        .skip_rounds(self.shared.book.0.has_predecessor())
            {
                self.shared.void_round(payment, now);
            } else {
                self.shared.decide(payment, (state, enclosed.answer), call, is_settled, now);
            }
        }
        if let Sent::Call(Question::Void { .. }, _) = call.sent {
            self.call_next(call.to, now);
        }
        self.advance(&call.key, now);
    }

    /// Gives keys that wait to send a void to `to` their turns.
    fn call_next(&mut self, to: Address, now: Now) {
        while let Some(key) = self.shared.voids.next(to) {
            self.advance(&key, now);
        }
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
            if let Some(kept) = record.kept().filter(|_| is_lost) {
                // Another seat's copy may be whole.
                if self.shared.book.0.is_lead() {
                    self.shared.book.0.note_damaged_file(kept.place.file);
                } else {
                    self.shared.outbox.bodies.note_damage(kept.place);
                    self.shared.leave_line(payment, Fate::Withdrawn, now);
                    self.shared.unstore(payment, now);
                }
            }
            self.advance(&record.key, now);
        }
    }

    /// The keys that have an open try.
    pub fn open_keys(&self) -> &Census {
        &self.shared.open_tries
    }

    /// Their last records.
    pub fn open_records(&self) -> impl Iterator<Item = &Record> {
        self.payments.values().filter(|it| it.is_open()).map(|it| &*it.record)
    }

    /// Stored messages begin no further round, and those who wait for one are soon told that it is stored.
    pub fn stop(&mut self, now: Now) {
        self.shared.outbox.stop(now.mono);
        let awaited = self.payments.iter().filter(|(_, payment)| payment.is_awaited());
        for key in Vec::from_iter(awaited.map(|(key, _)| key.clone())) {
            self.advance(&key, now);
        }
    }

    /// Whether a stop would cut no try short. A round is not cut short if the next start can ask its arbiter.
    pub fn is_quiet(&self, now: Mono) -> bool {
        let is_time = self.shared.outbox.stops_at().is_some_and(|at| at <= now);
        self.payments.values().all(|Payment { record, overdue, attempt, .. }| {
            let can_ask = !matches!(record.bound, Some((_, Arbiter::Nobody)));
            is_time && can_ask && record.kept().is_some()
                || overdue.is_none() && attempt.as_ref().is_none_or(|it| !it.awaits_answer())
        })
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
        self.take_up_more(now);
        self.shared.probe(now.mono);
        while let Some(to) = self.shared.voids.rested(now.mono) {
            self.call_next(to, now);
        }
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
        let at_once = (!self.untaken.is_empty()).then_some(self.shared.began);
        let times = [time, self.shared.watch.wanted(), self.shared.voids.wanted(), at_once];
        (times.into_iter().flatten().min(), seq)
    }
}
