//! The calls that a seat has taken from peers. It keeps each one's body and permit, and asks the lead what to do.
//!
//! A record names the call that it hands over, and nobody else may end that hand-over. So **a holder says what became
//! of each call that a lead may have recorded, to whoever leads, until the reply comes.** A paused holder then needs no
//! fence in time.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use tessa_clock::Mono;

use super::Link;
use crate::group::Outlook;
use crate::settle::Origin;
use crate::settle::receiver::{Answer, Caller, Offered, Request, ToHolder, ToLead};
use crate::settle::wire::{Enclosed, Why, Word};

pub(crate) struct Holder<C: Caller> {
    link: Link,
    /// Whether its seat has been stranded since its last session ended.
    was_stranded: bool,
    /// The endpoint's inbox bounds those that have a caller, and each session adds as many at most.
    calls: BTreeMap<Origin, Call<C>>,
    actions: Vec<HolderAction<C>>,
}

struct Call<C> {
    request: Arc<Request>,
    /// `None` once it has had its reply, or waits under another name.
    caller: Option<C>,
    phase: Phase,
}

enum Phase {
    /// No lead has heard of it under this name.
    New,
    /// The present session's lead has.
    Asked,
    Posting,
    Answered(Answer),
}

pub(crate) enum HolderAction<C: Caller> {
    Send(ToLead),
    /// POST the offer, or DELETE for the void. The answer must come back, to [`Holder::hear`].
    Ask(Origin, Arc<Request>, C::Permit),
    Reply(C, Word, Enclosed),
}

impl<C: Caller> Holder<C> {
    /// So many for one seat, whose calls all have different names. `run` is the random part of that seat's.
    pub fn many(count: usize, run: u64, now: Mono) -> Vec<Holder<C>> {
        let one = |number| {
            let link =
                Link { last: Origin { run, number }, step: count as u64, ..Link::new(run, now) };
            Holder { link, was_stranded: false, calls: BTreeMap::new(), actions: Vec::new() }
        };
        (0..count as u64).map(one).collect()
    }

    /// Which of so many has the call with that name.
    pub fn of(origin: Origin, count: usize) -> usize {
        (origin.number % count as u64) as usize
    }

    /// Whether it declines all calls, so that payers turn to another seat. Unlike clients they do that by themselves.
    pub fn is_leaderless(&self, now: Mono) -> bool {
        self.was_stranded || self.link.is_overdue(now)
    }

    pub fn call(&mut self, request: Arc<Request>, caller: C) {
        let (origin, is_up) = (self.link.next(), self.link.is_up());
        self.actions
            .extend(is_up.then(|| HolderAction::Send(ToLead::Call(origin, Arc::clone(&request)))));
        let phase = if is_up { Phase::Asked } else { Phase::New };
        self.calls.insert(origin, Call { request, caller: Some(caller), phase });
    }

    /// Takes a message of the present session.
    pub fn receive(&mut self, message: ToHolder) {
        match message {
            ToHolder::Go(origin) => {
                if let Some(Call { request, caller: Some(caller), phase: phase @ Phase::Asked }) =
                    self.calls.get_mut(&origin)
                {
                    *phase = Phase::Posting;
                    self.actions.push(HolderAction::Ask(
                        origin,
                        Arc::clone(request),
                        caller.permit(),
                    ));
                }
            }
            ToHolder::Reply(origin, word, enclosed) => {
                let caller = self.calls.remove(&origin).and_then(|it| it.caller);
                self.actions.extend(caller.map(|it| HolderAction::Reply(it, word, enclosed)));
            }
        }
    }

    /// Takes what came of a [`HolderAction::Ask`].
    pub fn hear(&mut self, origin: Origin, answer: Answer) {
        let call = self.calls.get_mut(&origin).expect("a lead replies only to a POST that is over");
        (call.request, call.phase) = (without_body(&call.request), Phase::Answered(answer));
        self.actions.extend(report(origin, call).filter(|_| self.link.is_up()));
    }

    /// A session has begun.
    pub fn connect(&mut self) {
        self.link.connect();
        self.was_stranded = false;
        // First, so that a key is returned before it is asked for again.
        self.actions.extend(self.calls.iter().filter_map(|(&origin, call)| report(origin, call)));
        for (&origin, call) in self.calls.iter_mut().filter(|it| matches!(it.1.phase, Phase::New)) {
            call.phase = Phase::Asked;
            self.actions.push(HolderAction::Send(ToLead::Call(origin, Arc::clone(&call.request))));
        }
    }

    /// The session has ended. Its lead may have recorded any call that it had heard of, so each is returned, and takes a new name.
    pub fn disconnect(&mut self, now: Mono) {
        self.link.disconnect(now);
        let asked = self.calls.extract_if(.., |_, it| matches!(it.phase, Phase::Asked));
        for (origin, call) in Vec::from_iter(asked) {
            if call.request.message.is_some() {
                let phase = Phase::Answered(Answer::NotTaken(
                    Why::NoRoom,
                    "its seat lost its leader".to_owned(),
                ));
                self.calls.insert(
                    origin,
                    Call { request: without_body(&call.request), caller: None, phase },
                );
            }
            self.calls.insert(self.link.next(), Call { phase: Phase::New, ..call });
        }
    }

    pub fn expect(&mut self, outlook: Outlook) {
        self.link.outlook = outlook;
        self.was_stranded |= outlook.is_stranded && !self.link.is_up();
    }

    /// Declines what has waited for a leader in vain, and returns what its driver has to do.
    pub fn poll(&mut self, now: Mono) -> Vec<HolderAction<C>> {
        if self.is_leaderless(now) {
            let new = self.calls.extract_if(.., |_, it| matches!(it.phase, Phase::New));
            let decline = |caller| {
                HolderAction::Reply(caller, Word::Declined(Why::NoRoom), Enclosed::default())
            };
            self.actions.extend(new.filter_map(|(_, it)| it.caller).map(decline));
            // Another seat may have its answer, or get it from the ledger. A plain message's sender can ask none.
            let is_over = |it: &&mut Call<C>| {
                matches!(it.phase, Phase::Answered(_)) && !it.request.key.is_plain()
            };
            let callers = self.calls.values_mut().filter(is_over).filter_map(|it| it.caller.take());
            self.actions
                .extend(callers.map(|it| HolderAction::Reply(it, Word::Open, Enclosed::default())));
        }
        std::mem::take(&mut self.actions)
    }

    /// Whether any call is yet to be replied to, or any answer to be committed.
    pub fn has_calls(&self) -> bool {
        !self.calls.is_empty()
    }
}

fn report<C: Caller>(origin: Origin, call: &Call<C>) -> Option<HolderAction<C>> {
    let Phase::Answered(answer) = &call.phase else { return None };
    Some(HolderAction::Send(ToLead::Answer(origin, Arc::clone(&call.request), answer.clone())))
}

/// One that is over may wait for a leader for long.
fn without_body(request: &Request) -> Arc<Request> {
    let message = request.message.clone().map(|it| Offered { body: Bytes::new(), ..it });
    Arc::new(Request { message, ..request.clone() })
}
