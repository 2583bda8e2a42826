//! What a key's record says to a call, and what record follows from an answer.

use std::sync::Arc;

use bytes::Bytes;
use tessa_clock::{Mono, Wall};
use tessa_endpoint::{Address, IsdAs, Name, courier};

use super::slots::Holder;
use crate::log::Stage;
use crate::settle::wire::{Why, Word};
use crate::settle::{
    Arbiter, Content, EVERY_TRY, Fingerprint, Key, Marks, Record, Route, Services, State,
};

/// An offer or a void that has arrived.
#[derive(Clone, Debug)]
pub(crate) struct Request {
    pub from: Address,
    pub key: Key,
    /// The one that it names. A plain message names nobody.
    pub arbiter: Arbiter,
    pub opened: Wall,
    pub deadline: Wall,
    /// That of the whole try, of which this may be a round.
    pub until: Wall,
    /// An answer that is given by then reaches the caller.
    pub answer_by: Mono,
    pub fingerprint: Option<Fingerprint>,
    /// The one that its sender has bound the key to.
    pub name: Option<Name>,
    /// `None` for a void.
    pub message: Option<Offered>,
}

#[derive(Clone, Debug)]
pub(crate) struct Offered {
    pub kind: String,
    pub body: Bytes,
    pub content: Content,
    pub route: Route,
    pub is_bulk: bool,
    /// Its sender says that an earlier offer may have been taken.
    pub is_doubted: bool,
    /// Why the name that it was sent to is not known to lead here.
    pub stray: Option<String>,
}

/// What came of a request to the application.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Answer {
    /// A verdict, or a ledger's void, with what the application said beside a verdict.
    Decided(State, Option<Arc<courier::Answer>>),
    /// It did not see the request, or has said that it did not take it.
    NotTaken(Why, String),
    /// It may have acted.
    Unanswered(String),
    /// It has answered 2xx without its ledger's word.
    Taken(String),
}

impl Request {
    pub(super) fn member(&self) -> IsdAs {
        self.from.isd_as
    }

    pub(super) fn holder(&self) -> Holder {
        (self.member(), self.message.as_ref().is_some_and(|it| it.is_bulk))
    }

    /// The number of the one that is asked. They share their ledger, so any can answer a void.
    pub fn application(&self, services: &Services) -> usize {
        services.choose(self.name.as_ref()).unwrap_or(0)
    }

    pub(super) fn is_for_ledger(&self) -> bool {
        matches!(self.arbiter, Arbiter::Ledger(_))
    }

    /// Whether it asks about the try of this record. One that names no message asks for any verdict.
    pub(super) fn is_about(&self, record: &Record) -> bool {
        record.deadline == self.deadline || self.fingerprint.is_none() && record.state.is_verdict()
    }

    pub(super) fn is_of_try(&self, record: &Record) -> bool {
        (record.from, record.opened, record.deadline) == (self.from, self.opened, self.deadline)
    }

    /// A call by address may be for any name, and so may a key that came by address.
    fn has_other_name(&self, record: &Record) -> bool {
        self.name.as_ref().zip(record.name.as_ref()).is_some_and(|(own, its)| own != its)
    }

    /// Whether the application may have the key, and no ledger would know a repeat.
    pub(super) fn is_held_by(&self, last: &Record) -> bool {
        let is_unclear = last.state == State::Handed || hides_its_message(last);
        is_unclear && !(self.is_for_ledger() && is_of_ledger(last))
    }

    /// Whether it is an offer that an earlier arbiter of this instance has voided. It is not taken, but only the present
    /// one can call it void, since it may have got the try through another instance.
    pub(super) fn is_barred_by(&self, last: &Record) -> bool {
        self.message.is_some() && !last.state.is_verdict() && self.deadline <= last.barred()
    }

    /// The answer that the key's `last` record gives for good, if any.
    pub(super) fn decided_by(&self, last: &Record) -> Option<State> {
        let recorded = last.content.map(|content| content.fingerprint);
        let is_same_content = recorded.is_some() && recorded == self.fingerprint;
        // A ledger's verdicts are only copied here, and it knows which message it decided.
        let is_copy = self.is_for_ledger() && !is_of_log(last);
        let lacks_name = self.name.is_some() && last.name.is_none() && !self.is_of_try(last);
        match last.state.is_verdict() {
            true if is_copy && lacks_name => None,
            true if is_same_content && last.state != State::Conflict => {
                Some(if self.has_other_name(last) { State::Conflict } else { last.state })
            }
            // The name may have been the conflict, and an earlier release's void does not repeat it.
            true if is_same_content && (self.name == last.name || self.is_of_try(last)) => {
                Some(State::Conflict)
            }
            // A void's verdict has no content. The ledger may take longer to repeat it than any void waits.
            true if self.message.is_none() && recorded.is_none() && self.is_of_try(last) => {
                Some(last.state)
            }
            true if self.fingerprint.is_none() && last.state != State::Conflict => Some(last.state),
            true if is_copy || hides_its_message(last) => None,
            true => Some(State::Conflict),
            false => (self.deadline <= self.voided_in(last)).then_some(State::Void),
        }
    }

    /// How far that record voids the key at the arbiter which this call names. A try that one has voided may have
    /// gone on to another, so only the operator's word bars an offer whoever decides. But no try is to
    /// follow a void of every try, so the log takes that over.
    fn voided_in(&self, last: &Record) -> Wall {
        let is_same = last.bound.is_some_and(|(_, its)| its == self.arbiter)
            || !self.is_for_ledger() && (!is_of_ledger(last) || last.voided == EVERY_TRY);
        let own = if is_same { last.voided } else { Wall(0) };
        let asks_ledger = self.message.is_none() && self.is_for_ledger();
        if asks_ledger { own } else { own.max(last.marks.settled) }
    }

    /// The record that puts this try into `state`, at the gateway `here`.
    pub(super) fn record(
        &self,
        last: Option<&Record>,
        state: State,
        here: Address,
        now: Wall,
    ) -> Record {
        // A void says little about its try, so what an offer said is kept.
        let is_same = |last: &&Record| {
            let recorded = last.content.map(|content| content.fingerprint);
            let is_same_message = self.fingerprint.is_none() || recorded == self.fingerprint;
            last.deadline == self.deadline && is_same_message && !self.has_other_name(last)
        };
        let (voided, same) =
            (last.map(|it| self.voided_in(it)).unwrap_or_default(), last.filter(is_same));
        // But a ledger that was given no fingerprint tells its verdict on whichever message it has decided.
        let offered = same.and_then(|it| it.content);
        let offered = offered.filter(|_| !state.is_verdict() || self.fingerprint.is_some());
        let route = |it: &Offered| it.route.clone();
        let was_first = self.message.as_ref().is_some_and(|it| !it.is_doubted)
            || same.is_some_and(|it| it.state == State::Handed && !it.marks.is_second_hand);
        // The ledger may still commit that POST, whatever it says of an earlier try.
        let handed = last.map(|it| match it.state {
            State::Handed => it.deadline.max(it.marks.handed),
            _ => it.marks.handed,
        });
        let voided = if state == State::Void { voided.max(self.deadline) } else { voided };
        Record {
            key: self.key.clone(),
            state,
            time: same.map_or(now, |it| it.time),
            opened: self.opened,
            deadline: self.deadline,
            voided,
            from: self.from,
            to: vec![here],
            name: self
                .name
                .clone()
                .or(same.filter(|_| self.message.is_none()).and_then(|it| it.name.clone())),
            bound: Some((here, self.arbiter)),
            content: self.message.as_ref().map(|it| it.content).or(offered),
            reason: state.reason(),
            route: self.message.as_ref().map(route).or(same.and_then(|it| it.route.clone())),
            plan: None,
            answer: None,
            client: None,
            marks: Marks {
                latest: self.until,
                handed: handed.filter(|&it| it > self.deadline).unwrap_or_default(),
                barred: last.map(Record::barred).filter(|&it| it > voided).unwrap_or_default(),
                is_operators: false,
                origin: Default::default(),
                is_second_hand: self.is_for_ledger() && !was_first,
                ..last.map(|it| it.marks).unwrap_or_default()
            },
        }
    }
}

impl Answer {
    /// Before a ledger a status proves nothing, since a proxy may give it after the application has committed.
    pub(super) fn before_ledger(self) -> Answer {
        match self {
            Answer::NotTaken(Why::NotTaken, why) => Answer::Unanswered(why),
            answer => answer,
        }
    }

    /// The state that follows from it, and the reply.
    pub fn meaning(&self) -> (State, Word) {
        match *self {
            Answer::Decided(state, _) => (state, Word::Decided(state)),
            Answer::NotTaken(why, _) => (State::Returned, Word::Declined(why)),
            Answer::Unanswered(_) => (State::Handed, Word::Open),
            Answer::Taken(_) => (State::Handed, Word::Taken),
        }
    }

    pub fn reason(&self) -> Option<String> {
        match self {
            Answer::Decided(state, _) => state.reason(),
            Answer::NotTaken(_, why) | Answer::Unanswered(why) | Answer::Taken(why) => {
                Some(why.clone())
            }
        }
    }
}

/// Whether the log was the arbiter of this record. That holds also once the application has a ledger.
pub(super) fn is_of_log(record: &Record) -> bool {
    matches!(record.bound, Some((_, Arbiter::Log(_))))
}

pub(super) fn is_of_ledger(record: &Record) -> bool {
    matches!(record.bound, Some((_, Arbiter::Ledger(_))))
}

/// Whether only the ledger knows which message it has decided: its verdict came by a void, or was a conflict.
fn hides_its_message(record: &Record) -> bool {
    let is_unnamed = record.content.is_none() || record.state == State::Conflict;
    record.state.is_verdict() && is_of_ledger(record) && is_unnamed
}

/// The stage of a record that is written once the application is no longer being asked. Only where the log
/// decides does a message without an answer wait here, for the operator.
pub(super) fn stage_at_rest(record: &Record) -> Stage {
    match record.state {
        State::Handed if is_of_log(record) => Stage::Open,
        // It may be offered again within the same try.
        State::Returned if !record.key.is_plain() => Stage::Noted,
        _ => Stage::Ended,
    }
}
