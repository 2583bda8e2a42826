//! Keys of which the log may lack records.
//!
//! A start cannot tell a crash from a disk that went back to a snapshot, so **the log's silence about a key counts only
//! within the run that first heard of it.** Any other key has a **gap**, in which it may have been offered to any of its
//! instances. What became of it is then known only to them, and a **sweep** asks them, by voiding it:
//!
//! - It is offered to an arbiter only once all others have voided that offer's deadline, and each of their instances has
//!   said that it knows of no later try. A ledger does not know of one that it has yet to commit.
//! - It is "not sent" only once all have voided the try.
//!
//! For the same reason a stored message that ends before its deadline is swept. A snapshot would bring it back.
//! That void reaches its deadline, so no round of a message from before this start steps over that.

use std::sync::Arc;
use std::time::Duration;

use tessa_clock::{Mono, Now, Wall};
use tessa_endpoint::Address;

use super::attempt::{Attempt, VOID_PAUSES};
use super::payment::Payment;
use super::turn::Shared;
use super::{Action, Call, Heard, Sent};
use crate::log::Stage;
use crate::settle::wire::{Enclosed, Question, Word};
use crate::settle::{Arbiter, Route, State};

/// So many failures take over 3 s, which is longer than a failover.
const STUCK_AFTER: u32 = 6;

#[derive(Default)]
pub(super) struct Sweep {
    instances: Vec<Instance>,
    /// Why the try is "not sent", once all have voided it. It is no longer offered.
    pub ending: Option<String>,
    /// What it last waited for.
    pub hindrance: Option<String>,
    /// Whether that is an instance which has failed again and again.
    pub is_stuck: bool,
    /// Whether an offer waits for an arbiter whose instances have all failed.
    pub is_blocked: bool,
}

#[derive(Clone)]
struct Instance {
    address: Address,
    arbiter: Option<Arbiter>,
    /// How far it has voided the key.
    voided: Wall,
    /// The last deadline that it has voided itself, knowing of no later one.
    cleared: Wall,
    /// How many of its calls in a row have brought no void.
    failures: u32,
    /// Whether its last call did not get as far as its arbiter.
    is_down: bool,
    /// The id of the void that is under way.
    call: Option<u64>,
    not_before: Mono,
    pause: Duration,
    failure: String,
}

impl Instance {
    /// Whether the word of that instance and arbiter is its own too. A ledger's name is its member's to give.
    fn is_behind(&self, (to, arbiter): (Address, Arbiter)) -> bool {
        let is_shared = self.arbiter == Some(arbiter) && arbiter != Arbiter::Nobody;
        self.address == to || self.address.isd_as == to.isd_as && is_shared
    }
}

impl Sweep {
    /// Takes an instance in, with its arbiter unless one is known for it.
    fn add(&mut self, address: Address, arbiter: Option<Arbiter>) -> &mut Instance {
        let at = self.instances.iter().position(|it| it.address == address).unwrap_or_else(|| {
            let (voided, cleared, failures, call, not_before) = Default::default();
            let (pause, failure) = (VOID_PAUSES.0, "it has not answered yet".to_owned());
            let new = Instance {
                address,
                arbiter,
                voided,
                cleared,
                failures,
                is_down: false,
                call,
                not_before,
                pause,
                failure,
            };
            self.instances.push(new);
            self.instances.len() - 1
        });
        let instance = &mut self.instances[at];
        instance.arbiter = instance.arbiter.or(arbiter);
        instance
    }

    /// Notes that an instance's arbiter has voided the key so far.
    pub fn note_void(&mut self, (to, arbiter): (Address, Arbiter), reach: Wall) {
        let instance = self.add(to, None);
        (instance.arbiter, instance.voided) = (Some(arbiter), instance.voided.max(reach));
    }

    /// That instance, and those that share its arbiter.
    fn all_behind(&self, one: &Instance) -> impl Iterator<Item = &Instance> {
        let its = (one.address, one.arbiter.unwrap_or(Arbiter::Nobody));
        self.instances.iter().filter(move |it| it.is_behind(its))
    }

    /// Those that have yet to void it so far, but for the arbiter that is to get the `offer`.
    fn owing(&self, reach: Wall, offer: Option<(Address, Arbiter)>) -> Vec<Instance> {
        let voided = self.instances.iter().filter(|it| it.voided >= reach);
        let done = voided.filter_map(|it| Some((it.address, it.arbiter?)));
        let owes = |it: &&Instance| match offer {
            Some(bound) => it.cleared < reach && !it.is_behind(bound),
            None => !done.clone().any(|by| it.is_behind(by)),
        };
        self.instances.iter().filter(owes).cloned().collect()
    }
}

impl<W> Shared<W> {
    /// Has the try end as "not sent" once it is swept.
    pub fn end_by_sweep(&mut self, payment: &mut Payment<W>, why: String, now: Now) {
        self.unstore(payment, now);
        self.put(payment, Stage::Open, |record| {
            record.voided = record.voided.max(record.round()).max(record.deadline);
            (record.bound, record.reason) = (None, Some(why.clone()));
            record.renew_opened(now.wall);
        });
        let attempt = payment.attempt.take().or(payment.unsent.take());
        let attempt = attempt.unwrap_or_else(|| Box::new(Attempt::resume(&payment.record)));
        payment.attempt.insert(attempt).stop();
        payment.sweep.get_or_insert_default().ending = Some(why);
    }

    /// Places the voids that must precede the try's offer, or its end. Fails, with the time to look again, unless all
    /// have been answered.
    pub fn sweep(&mut self, payment: &mut Payment<W>, now: Mono) -> Result<(), Option<Mono>> {
        let (record, is_ending) = (payment.record.clone(), payment.is_ending());
        let is_offering = payment.attempt.as_ref().is_some_and(|it| it.is_offering());
        let offer = record.bound.filter(|_| is_offering && self.book.has_gap(&record));
        let reach = match offer {
            Some(_) => record.round(),
            None if is_ending => record.voided,
            None if payment.is_blocked() && payment.attempt.is_none() => record.round(),
            None => {
                if let Some(sweep) = &mut payment.sweep {
                    (sweep.hindrance, sweep.is_stuck, sweep.is_blocked) = (None, false, false);
                }
                return Ok(());
            }
        };
        let (sweep, roll) = (payment.sweep.get_or_insert_default(), &self.watch.roll);
        let (all, unheard) = roll.instances_of(&record);
        for to in all {
            sweep.add(to, roll.arbiter_at(to).or(record.arbiter_at(to)));
        }
        let (mut owing, lines) = (sweep.owing(reach, offer), &self.voids);
        // A peer that settles no keys can never say. That must not keep its messages from leaving.
        owing.retain(|it| is_ending || it.arbiter != Some(Arbiter::Nobody));
        sweep.is_stuck =
            owing.iter().any(|it| it.failures >= STUCK_AFTER || lines.is_stuck(it.address, now));
        let has_failed = |it: &Instance| it.is_down || lines.failure(it.address).is_some();
        sweep.is_blocked =
            !is_ending && owing.iter().any(|it| sweep.all_behind(it).all(has_failed));
        let mut again_at = unheard.as_ref().map(|_| now + VOID_PAUSES.1);
        let knows_none = sweep.instances.is_empty() && !roll.is_unpublished(&record);
        let failure = |it: &Instance| {
            format!("{}: {}", it.address, lines.failure(it.address).unwrap_or(&it.failure))
        };
        sweep.hindrance = (owing.iter().find(|it| has_failed(it)).or(owing.first()).map(failure))
            .or(unheard)
            .or(knows_none.then(|| "none is known, so give DELETE the payment's `to`".into()));
        if sweep.hindrance.is_none() {
            return Ok(());
        }
        let is_durable = payment.seq <= self.book.durable();
        for it in owing.iter().filter(|it| it.call.is_none() && is_durable) {
            if now < it.not_before {
                again_at = Some(it.not_before.min(again_at.unwrap_or(Mono::NEVER)));
            } else if !self.voids.take_turn(&record.key, it.address) {
                again_at = Some(self.voids.look_again(now).min(again_at.unwrap_or(Mono::NEVER)));
            } else {
                self.last_call += 1;
                let asked = payment.sweep.get_or_insert_default().add(it.address, None);
                (asked.call, asked.not_before) = (Some(self.last_call), now + it.pause);
                asked.pause = (2 * it.pause).min(VOID_PAUSES.1);
                // A call that names nobody does nothing, and is told who decides there.
                let void = record.void_for(it.arbiter.unwrap_or(Arbiter::Nobody), reach);
                let (key, by) = (record.key.clone(), now + VOID_PAUSES.0 * 10 + it.pause);
                let call = Call::asking(void, key, self.last_call, it.address, by);
                self.actions.push(Action::Call(Box::new(call)));
                // Its next round must pass this void.
                Arc::make_mut(&mut payment.record).void_round();
            }
        }
        Err(again_at)
    }

    /// Takes the end of a call, if that is a sweep's.
    pub fn hear_sweep(
        &mut self,
        payment: &mut Payment<W>,
        call: &Call,
        (heard, enclosed): (&Heard, &Enclosed),
        now: Now,
    ) {
        let mut instances = payment.sweep.iter_mut().flat_map(|it| &mut it.instances);
        let (Some(asked), Sent::Call(Question::Void { about, .. }, _)) =
            (instances.find(|it| it.call == Some(call.id)), &call.sent)
        else {
            return;
        };
        (asked.call, asked.failures) = (None, asked.failures.saturating_add(1));
        asked.is_down = !matches!(heard, Heard::Word(it) if !matches!(it, Word::Declined(_)));
        asked.failure = match *heard {
            // An arbiter that has decided another message under this key never took this one.
            Heard::Word(Word::Decided(State::Void | State::Conflict)) => {
                (asked.voided, asked.cleared, asked.failures) = (about.deadline, about.deadline, 0);
                return;
            }
            // The gap hides a later try, a DELETE or the operator's word, which this offer must not follow.
            Heard::Word(word @ (Word::Overtaken | Word::Settled(State::Void))) => {
                (asked.voided, asked.failures) = (about.deadline, 0);
                let record = Arc::make_mut(&mut payment.record);
                if let Some(attempt) =
                    payment.attempt.as_mut().filter(|_| about.deadline == record.round())
                {
                    attempt.give_up(
                        record.bound,
                        format!("{} has voided a later try", call.to),
                        now.mono,
                    );
                    if word != Word::Overtaken || !record.skip_rounds(false) {
                        self.unstore(payment, now);
                    }
                }
                return;
            }
            Heard::Word(word @ (Word::Decided(state) | Word::Settled(state))) => {
                let own = payment.attempt.take().and_then(|it| it.route());
                let mut route = own.unwrap_or_default().estimated(true);
                route.add(&Route::new(Vec::new(), enclosed.networks.clone()));
                Arc::make_mut(&mut payment.record).route = Some(route);
                let (verdict, is_settled) =
                    ((state, enclosed.answer.clone()), word == Word::Settled(state));
                return self.decide(payment, verdict, call, is_settled, now);
            }
            Heard::Word(Word::Arbiter(arbiter)) => {
                if asked.arbiter.replace(arbiter) != Some(arbiter) {
                    (asked.voided, asked.cleared) = Default::default();
                }
                // Another key may have learnt that meanwhile. The call was no failure, so the next need not wait.
                if about.arbiter != arbiter {
                    asked.not_before = Mono::default();
                }
                let is_plain = arbiter == Arbiter::Nobody;
                if is_plain { "it settles no keys" } else { "it has not answered yet" }.to_owned()
            }
            Heard::Word(Word::Forgotten) => "its log has forgotten so far back".to_owned(),
            Heard::Word(Word::Open | Word::Taken) => {
                "its application has given no final answer".to_owned()
            }
            Heard::Word(Word::Declined(why)) => why.to_string(),
            Heard::Unsent { ref why, .. } | Heard::Lost(ref why) => why.clone(),
        };
    }
}
