//! One open try: whom to call, and what each answer means.
//!
//! **Doubt** begins with an offer that is not proven to have done nothing, or with a restart. Only the
//! arbiter's record ends it. Without doubt the try may move to another arbiter, or be voided here.

mod deputies;
mod ends;
mod states;
mod ways;

use std::time::Duration;

use bytes::Bytes;
use tessa_clock::Mono;
use tessa_endpoint::Address;
use tessa_endpoint::pacing::Fate;

use self::states::{Body, Message, Offer, Phase, UnderWay, Voids};
use self::ways::Ways;
use super::destination::Destination;
use super::instances::{Doubt, Instances};
use super::roll::{PROBE_AFTER, Roll, Standing};
use super::voids::VoidLines;
use super::{Call, Sent};
use crate::settle::plan::{Kept, MAX_OFFERING};
use crate::settle::wire::Question;
use crate::settle::{Arbiter, EVERY_TRY, Order, Record, Route, Wishes};

/// The pause from one void to the next doubles within these. The longest lets a key settle within 5 s of
/// its arbiter's return.
pub(super) const VOID_PAUSES: (Duration, Duration) =
    (Duration::from_millis(100), Duration::from_millis(3200));

/// How long a try in doubt waits for its name, as after a pause. It is then settled, since a verdict may be waiting.
const LAPSE_PATIENCE: Duration = Duration::from_secs(2);

pub(super) struct Attempt {
    phase: Phase,
    /// When offering stops at the latest.
    ends: Mono,
    instances: Instances,
    offer: Offer,
    voids: Voids,
    is_in_doubt: bool,
    /// Whether an application has answered an offer by putting it off. Before a ledger, that leaves doubt.
    is_deferred: bool,
    /// Whether an offer has met the void of an earlier arbiter, which was none of its own.
    pub is_barred: bool,
    ways: Ways,
}

/// What a try needs next.
pub(super) enum Step {
    /// Nothing before an answer, a sync, or this time.
    Wait(Option<Mono>),
    /// A record that names this arbiter.
    Bind(Address, Arbiter),
    /// A record of where its offers went, so that a crash does not lose that.
    KeepRoute,
    /// Its stored body.
    Load,
    Call(Box<Call>),
    /// A turn to send a void.
    Void,
    /// Nobody has it or can get it.
    End,
}

impl Attempt {
    pub fn new(order: Order, ends: Mono, roll: &Roll, now: Mono) -> Attempt {
        let name = order.name.clone();
        let mut attempt = Attempt::of_order(order, ends, roll);
        attempt.instances.rank(name.as_ref(), roll, now);
        attempt
    }

    fn of_order(order: Order, ends: Mono, roll: &Roll) -> Attempt {
        let Order { to, kind, body, protected, wishes: Wishes { is_bulk, .. }, .. } = order;
        let (body, offers) = (Body::Here(body), usize::MAX);
        Attempt::of(Message { kind, body, protected, is_bulk, offers }, &to, ends, roll)
    }

    /// The next round of a stored message.
    pub fn of_round(record: &Record, to: &[Address], ends: Mono, known: &Roll) -> Attempt {
        let &Kept { ref kind, protected, is_bulk, .. } = record.kept().expect("it is stored");
        let (kind, offers) = (kind.to_string(), to.len());
        let message = Message { kind, body: Body::Stored, protected, is_bulk, offers };
        let ways = Ways::after(record.route.clone().unwrap_or_default());
        Attempt { ways, ..Attempt::of(message, to, ends, known) }
    }

    fn of(message: Message, to: &[Address], ends: Mono, known: &Roll) -> Attempt {
        let mut instances = Instances::default();
        instances.add(to, known);
        let (phase, offer, voids, ways) =
            (Phase::Offering(message), Offer::None, Voids::None, Ways::default());
        Attempt {
            phase,
            ends,
            instances,
            offer,
            voids,
            is_in_doubt: false,
            is_deferred: false,
            is_barred: false,
            ways,
        }
    }

    /// After a restart nothing more is offered. So no offer leaves over a minute after its try's first,
    /// whatever the clock has done, and the receiver remembers for longer than that.
    pub fn resume(record: &Record) -> Attempt {
        let (mut instances, known) = (Instances::default(), Roll::default());
        instances.add(record.bound.map(|(to, _)| to).as_slice(), &known);
        instances.add(&record.to, &known);
        let is_in_doubt = record.bound.is_some() || record.marks.is_inherited;
        let mut route = record.route.clone().unwrap_or(Route::default().estimated(is_in_doubt));
        route.is_estimate |= record.marks.is_inherited;
        let restarted = || "the gateway was restarted before it was taken".to_owned();
        Attempt {
            phase: Phase::Settling(Some(record.reason.clone().unwrap_or_else(restarted))),
            ends: Mono::default(),
            instances,
            offer: Offer::None,
            voids: Voids::None,
            is_in_doubt,
            is_deferred: false,
            is_barred: false,
            ways: Ways::after(route),
        }
    }

    /// That of a former leader's try, with its request. It is in doubt if that leader may have offered it.
    pub fn take_over(record: &Record, order: Order, ends: Mono, roll: &Roll) -> Attempt {
        let Attempt { is_in_doubt, ways, .. } = Attempt::resume(record);
        let to = record.bound.iter().map(|it| it.0).chain(record.to.iter().copied()).collect();
        Attempt { is_in_doubt, ways, ..Attempt::of_order(Order { to, ..order }, ends, roll) }
    }

    /// A repeat may name an instance's new address. Returns all instances if it did.
    pub fn widen(&mut self, record: &Record, to: &[Address], roll: &Roll) -> Option<Vec<Address>> {
        // Any instance may have an inherited try.
        if !record.marks.is_inherited {
            self.instances.make_room(to, &self.in_use(record));
        }
        self.instances.add(to, roll).then(|| self.instances.addresses().collect())
    }

    fn in_use(&self, record: &Record) -> [Option<Address>; 3] {
        let [offer, void] = [self.offer.call(), self.voids.call()].map(|call| Some(call?.to));
        [record.bound.map(|(to, _)| to), offer, void]
    }

    pub fn addresses(&self) -> impl ExactSizeIterator<Item = Address> {
        self.instances.addresses()
    }

    /// Takes up what the try's name leads to now.
    fn follow_name(&mut self, record: &Record, roll: &Roll, now: Mono) {
        let known = self.addresses().len();
        if self.is_in_doubt {
            self.instances.add(&roll.successors(record), roll);
        }
        let (why, may_pass) = match roll.destination(record) {
            Destination::Addresses => return,
            Destination::Listed(service) => {
                let listed =
                    service.instances().map(|(to, _)| to).chain(record.added().iter().copied());
                let is_new = |to: &Address| self.addresses().take(known).all(|it| it != *to);
                let added = listed.clone().filter(is_new).count();
                self.instances.relist(listed, &self.in_use(record), roll);
                if let (Some(message), Some(name)) = (self.phase.message_mut(), &record.name) {
                    message.offers = message.offers.saturating_add(added);
                    if self.phase.go_on() || added > 0 {
                        self.instances.reorder(&roll.in_turn(name, &service, now));
                    }
                }
                return;
            }
            Destination::Nowhere { .. } if !record.added().is_empty() => {
                self.instances.relist(record.added().iter().copied(), &self.in_use(record), roll);
                self.phase.go_on();
                return;
            }
            Destination::Nowhere { why, may_pass } => (why, may_pass),
            Destination::Elsewhere(why) => (why, false),
        };
        if let Some(since) = self.phase.hinder(why, now)
            && (!may_pass || self.is_in_doubt && since + LAPSE_PATIENCE <= now)
        {
            self.phase.settle();
        }
    }

    /// The id and the instance of the offer or describe that is under way.
    pub fn under_way(&self) -> Option<(u64, Address)> {
        self.offer.call().map(|call| (call.id, call.to))
    }

    /// The arbiter for the try's first record, if it is known, which saves a sync.
    pub fn first_choice(&self, now: Mono) -> Doubt {
        let (instance, _) = self.instances.for_offer(None, now, self.ends)?;
        Some((instance.address, instance.arbiter?))
    }

    /// Whether the message could still leave.
    pub fn is_offering(&self) -> bool {
        self.phase.message().is_some() || self.offer.call().is_some()
    }

    pub fn ends(&self) -> Mono {
        self.ends
    }

    pub fn is_bulk(&self) -> bool {
        self.phase.message().is_some_and(|message| message.is_bulk)
    }

    /// Its message's [head](crate::settle::head), while that may be offered.
    pub fn head(&self) -> Option<&str> {
        Some(&self.phase.message()?.kind)
    }

    pub fn awaits_answer(&self) -> bool {
        matches!(self.offer, Offer::Sent { .. })
    }

    pub fn may_have_arrived(&self) -> bool {
        self.is_in_doubt || self.awaits_answer()
    }

    /// Takes what came of [`Step::Load`].
    pub fn load(&mut self, body: Bytes) {
        if let Some(message) = self.phase.message_mut() {
            message.body = Body::Here(body);
        }
    }

    /// Makes no further offer, since the one to `bound` could not leave.
    pub fn give_up(&mut self, bound: Doubt, why: String, now: Mono) {
        if let (true, Some((to, _))) = (self.phase.settle(), bound) {
            self.instances.fail(to, why, true, now);
        }
    }

    /// Where its offers went, unless one is under way of which nothing is known yet.
    pub fn route(&self) -> Option<Route> {
        self.ways.route()
    }

    /// What the log should have of that.
    pub fn route_to_record(&self) -> Option<Route> {
        let mut route = self.ways.known.clone();
        route.is_estimate |= self.is_offering();
        Some(route).filter(|route| !route.networks().is_empty())
    }

    /// Takes the way of the offer so far.
    pub fn trace(&mut self) {
        self.ways.trace();
    }

    /// Takes where the last message to the bound instance went.
    pub fn expect(&mut self, route: Option<&Route>) {
        self.ways.usual = route.cloned().unwrap_or_default();
    }

    pub fn failures(&self, record: &Record) -> String {
        let untried = match self.is_offering() {
            true => "it has not answered yet",
            false => "the timeout passed before it was tried",
        };
        let failures = |named: &[Address]| self.instances.failures(named, untried);
        match record.bound.filter(|_| self.is_in_doubt || self.offer.call().is_some()) {
            _ if record.marks.is_inherited => super::inherited::reason(record),
            Some((to, _)) if self.instances.has_failed(to) => failures(&[to]),
            Some((to, Arbiter::Nobody)) if !self.is_offering() => {
                format!(
                    "{to}: it settles no keys, or this log was restored; the operator must ask it"
                )
            }
            Some((to, _)) => format!("{to}: it has not answered yet"),
            None if let Some(why) = self.phase.hindrance() => why.clone(),
            None if record.name.is_some() => failures(&Vec::from_iter(self.addresses())),
            None => failures(&record.to),
        }
    }

    /// What its line learns from a round that was not taken.
    pub fn fate(&self, record: &Record) -> Fate {
        (if self.is_deferred { Fate::Deferred } else { Fate::Failed })(self.failures(record))
    }

    /// `record` is the try's last, and `id` is for a call that may begin.
    pub fn step(
        &mut self,
        record: &Record,
        may_leave: bool,
        id: u64,
        roll: &Roll,
        now: Mono,
    ) -> Step {
        self.follow_name(record, roll, now);
        let is_spent = self.phase.message().is_some_and(|it| it.offers == 0);
        if now >= self.ends || record.voided == EVERY_TRY || is_spent {
            self.phase.settle();
        }
        let is_recorded = match self.is_offering() {
            true => record.route.as_ref().unwrap_or(&Route::default()).covers(&self.ways.known),
            false => !self.is_in_doubt || record.route == self.route_to_record(),
        };
        if !is_recorded {
            return Step::KeepRoute;
        }
        match (&self.phase, self.offer) {
            (Phase::Settling(_), _) => self.settle(record, roll, now),
            (Phase::Hindered { .. }, Offer::None) => {
                Step::Wait(Some(self.ends.min(now + PROBE_AFTER)))
            }
            (Phase::Offering(_), Offer::None) => {
                self.go_on(record, may_leave, id, roll, now).unwrap_or_else(|| {
                    self.phase.settle();
                    self.settle(record, roll, now)
                })
            }
            _ => match self.check(record, roll, now) {
                Some(until) => Step::Wait(Some(until.min(self.ends))),
                None => self.step(record, may_leave, id, roll, now),
            },
        }
    }

    /// The step of a message that has no call under way. `None` if no instance is left to offer it to.
    fn go_on(
        &mut self,
        record: &Record,
        may_leave: bool,
        id: u64,
        roll: &Roll,
        now: Mono,
    ) -> Option<Step> {
        self.instances.rank(record.name.as_ref(), roll, now);
        Some(match self.voids {
            Voids::UnderWay(..) => Step::Wait(Some(self.ends)),
            Voids::Paused(pause) if now < pause.until => {
                Step::Wait(Some(pause.until.min(self.ends)))
            }
            Voids::None
                if !(self.is_deferred
                    && self.is_in_doubt
                    && self.has_other_site(record, roll, now)) =>
            {
                self.offer(record, may_leave, id, now)?
            }
            // Once a void has left, an offer that found itself void could not tell whose void that is.
            _ => Step::Void,
        })
    }

    /// The step of a try that makes no further offer.
    fn settle(&mut self, record: &Record, roll: &Roll, now: Mono) -> Step {
        if let Offer::Describing(_) = self.offer {
            self.offer = Offer::None;
        }
        // Nobody could be asked about a plain message that was withdrawn.
        if record.voided == EVERY_TRY && !matches!(record.bound, Some((_, Arbiter::Nobody))) {
            self.ways.trail.iter().for_each(|trail| trail.withdraw());
        }
        match (self.offer, self.voids, record.bound) {
            (Offer::None, ..) if !self.is_in_doubt => Step::End,
            // A DELETE's void does not wait for the offer that is under way, but the end of the try does. At the
            // deadline that offer is about to end by itself.
            (Offer::Sent { .. }, ..) if record.voided != EVERY_TRY => Step::Wait(None),
            (.., Some((_, Arbiter::Nobody))) | (_, Voids::UnderWay(..), _) => Step::Wait(None),
            (_, Voids::Paused(pause), _) if now < pause.until => Step::Wait(Some(pause.until)),
            _ => {
                self.instances.rank(record.name.as_ref(), roll, now);
                record.bound.inspect(|&(_, arbiter)| self.instances.find(arbiter, roll));
                self.to_void(record).next().map_or(Step::Wait(None), |_| Step::Void)
            }
        }
    }

    /// The instances that get no void, and are worth asking who decides there by now, since the others do not settle it.
    pub fn to_ask_again(&self, record: &Record, lines: &VoidLines, now: Mono) -> Vec<Address> {
        let doubt = record.bound.filter(|_| self.voids_in_vain(record, lines, now));
        self.instances.strangers(doubt).collect()
    }

    /// Whether it is in doubt, and its voids have settled nothing for longer than a failover takes.
    pub fn voids_in_vain(&self, record: &Record, lines: &VoidLines, now: Mono) -> bool {
        self.is_in_doubt
            && (self.voids.are_in_vain() || self.to_void(record).all(|to| lines.is_stuck(to, now)))
    }

    /// Those that can take its void, in order. An inherited try is voided at each instance in turn, until none is left.
    fn to_void(&self, record: &Record) -> impl Iterator<Item = Address> + Clone {
        self.instances.for_void(record.bound, record.marks.is_inherited)
    }

    /// Where its void may go now. It waits for an instance that fails only if all do.
    pub fn take_turn_to_void(&self, record: &Record, lines: &mut VoidLines) -> Option<Address> {
        let mut all = self.to_void(record);
        match all.clone().find(|&to| lines.failure(to).is_none()) {
            Some(to) => lines.take_turn(&record.key, to).then_some(to),
            None => all.find(|&to| lines.take_turn(&record.key, to)),
        }
    }

    /// Whether another arbiter might take the message, once the bound one has voided it.
    fn has_other_site(&self, record: &Record, roll: &Roll, now: Mono) -> bool {
        let mut others = self.instances.elsewhere(record.bound, now, self.ends);
        others.any(|it| roll.standing(it, record.name.as_ref(), now) == Standing::In)
    }

    /// Nobody that it has called has the message, and it calls no more.
    pub fn stop(&mut self) {
        self.phase.settle();
        (self.offer, self.is_in_doubt) = (Offer::None, false);
    }

    /// Its arbiter has said that it is void.
    pub fn end_doubt(&mut self) {
        self.is_in_doubt = false;
    }

    /// Takes the arbiter's reply to a void of the try's own. Returns whether the try goes on at other arbiters.
    pub fn pass_over(&mut self, record: &Record) -> bool {
        let goes_on = self.phase.message().is_some();
        (self.is_in_doubt, self.is_deferred) = (false, self.is_deferred && !goes_on);
        if goes_on {
            self.instances.rule_out(record.bound);
            self.voids = Voids::None;
        }
        goes_on
    }

    fn offer(&mut self, record: &Record, may_leave: bool, id: u64, now: Mono) -> Option<Step> {
        let doubt = record.bound.filter(|_| self.is_in_doubt);
        let (instance, leave_by) = self.instances.for_offer(doubt, now, self.ends)?;
        let (to, message) = (instance.address, self.phase.message_mut()?);
        if now < instance.not_before {
            return Some(Step::Wait(Some(instance.not_before)));
        }
        let (protected, is_bulk) = (message.protected, message.is_bulk);
        // There is time to ask whether it shares the ledger, unless the bound instance has fallen silent.
        let is_to_describe = self.is_deferred && instance.arbiter.is_none();
        let arbiter = doubt.map(|(_, it)| it).or(instance.arbiter).filter(|_| !is_to_describe);
        let name = record.name.clone().filter(|_| !record.added().contains(&to));
        let (deadline, sent) = match arbiter {
            None => (leave_by, Sent::Call(Question::Describe, Bytes::new())),
            Some(arbiter) if doubt.is_none() && record.bound != Some((to, arbiter)) => {
                return Some(Step::Bind(to, arbiter));
            }
            Some(arbiter) => {
                let (kind, body) = match &message.body {
                    Body::Stored => {
                        message.body = Body::Loading;
                        return Some(Step::Load);
                    }
                    Body::Here(body) if may_leave => (message.kind.clone(), body.clone()),
                    _ => return Some(Step::Wait(Some(self.ends))),
                };
                let is_whole = record.content.is_some_and(|it| it.bytes as usize == body.len());
                assert!(is_whole, "an offer has the body that its record names");
                message.offers -= 1;
                let about = record.about(arbiter);
                let (listed_as, is_doubted) = (name.is_some().then_some(to), self.is_in_doubt);
                match arbiter {
                    // A stop waits for this one, since nobody could be asked afterwards.
                    Arbiter::Nobody => (
                        self.ends.min(now + MAX_OFFERING),
                        Sent::Plain { key: about.key, kind, body },
                    ),
                    _ => (
                        self.ends,
                        Sent::Call(
                            Question::Offer { about, kind, is_bulk, listed_as, is_doubted },
                            body,
                        ),
                    ),
                }
            }
        };
        let (key, call) = (record.key.clone(), UnderWay { id, to, began: now });
        let sent_offer = Offer::Sent { call, leave_by, check_at: now + PROBE_AFTER };
        self.offer = arbiter.map_or(Offer::Describing(call), |_| sent_offer);
        let trail = arbiter.map(|_| self.ways.begin());
        let call = Call { id, key, to, sent, deadline, leave_by, protected, is_bulk, trail, name };
        Some(Step::Call(Box::new(call)))
    }

    /// The call that [`Step::Void`] asked for.
    pub fn void(&mut self, record: &Record, to: Address, id: u64, now: Mono) -> Call {
        let instance = self.instances.at(to);
        // A call that names nobody does nothing, and is told who decides there.
        let arbiter = match record.bound.filter(|_| !record.marks.is_inherited) {
            Some((_, arbiter)) => arbiter,
            None => instance.arbiter.unwrap_or(Arbiter::Nobody),
        };
        let deadline = now + instance.patience;
        self.voids.begin(UnderWay { id, to, began: now });
        let question = record.void_for(arbiter, record.reach_of_void());
        Call::asking(question, record.key.clone(), id, to, deadline)
    }
}
