//! One open try: whom to call, and what each answer means.
//!
//! **Doubt** begins with an offer that is not proven to have done nothing, or with a restart. Only the
//! arbiter's record ends it. Without doubt the try may move to another arbiter, or be voided here.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tessa_clock::{Mono, Wall};
use tessa_endpoint::Address;
use tessa_endpoint::pacing::Fate;

use super::destination::Destination;
use super::instances::{Doubt, Instance, Instances};
use super::roll::{PROBE_AFTER, Roll, Standing};
use super::{Call, Heard, Sent};
use crate::settle::plan::{Kept, MAX_OFFERING, REMEMBERED};
use crate::settle::wire::{About, Question, Why, Word};
use crate::settle::{Arbiter, EVERY_TRY, Order, Record, Route, State, Trail, Wishes};

/// The pause from one void to the next doubles within these. The longest lets a key settle within 5 s of
/// its arbiter's return.
pub(super) const VOID_PAUSES: (Duration, Duration) =
    (Duration::from_millis(100), Duration::from_millis(3200));

/// How long a try in doubt waits for its name, as after a pause. It is then settled, since a verdict may be waiting.
const LAPSE_PATIENCE: Duration = Duration::from_secs(2);

pub(super) struct Attempt {
    /// `None` once offering has stopped.
    message: Option<Message>,
    /// When it stops at the latest.
    ends: Mono,
    instances: Instances,
    /// Why it is not offered, if that is no instance's doing.
    hindrance: Option<String>,
    hindered_at: Mono,
    is_in_doubt: bool,
    /// Whether an application has answered an offer by putting it off. Before a ledger, that leaves doubt.
    is_deferred: bool,
    /// A describe or an offer that is under way.
    offering: Option<UnderWay>,
    /// When to look whether that offer's instance is out.
    check_at: Mono,
    voiding: Option<UnderWay>,
    /// When the next void may leave. Zero until one has left for the bound arbiter.
    void_at: Mono,
    void_pause: Duration,
    /// Where its offers are known to have gone.
    route: Route,
    /// Where the last message to the bound instance went.
    pub usual_route: Route,
    /// That of the offer that is under way.
    trail: Option<Arc<Trail>>,
    /// Those of offers that were given up, by call, until their ends come.
    given_up: Vec<(u64, Arc<Trail>)>,
}

struct Message {
    kind: String,
    body: Body,
    protected: bool,
    is_bulk: bool,
    /// How many more offers it may have. A round has one for each instance, since its line paces the next.
    offers: usize,
}

/// A stored one is read only once it has somewhere to go.
enum Body {
    Stored,
    Loading,
    Here(Bytes),
}

#[derive(Clone, Copy)]
struct UnderWay {
    id: u64,
    to: Address,
    began: Mono,
    leave_by: Mono,
    is_describe: bool,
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
    /// A turn to send a void to this instance.
    Void(Address),
    /// Nobody has it or can get it.
    End,
}

impl Attempt {
    pub fn new(order: Order, ends: Mono, roll: &Roll, now: Mono) -> Attempt {
        let Order { to, kind, body, protected, wishes: Wishes { is_bulk, .. }, .. } = order;
        let (body, offers) = (Body::Here(body), usize::MAX);
        let mut attempt =
            Attempt::of(Message { kind, body, protected, is_bulk, offers }, &to, ends, roll);
        attempt.instances.rank(roll, now);
        attempt
    }

    /// The next round of a stored message.
    pub fn of_round(record: &Record, to: &[Address], ends: Mono, known: &Roll) -> Attempt {
        let &Kept { ref kind, protected, is_bulk, .. } = record.kept().expect("it is stored");
        let (kind, offers) = (kind.to_string(), to.len());
        let message = Message { kind, body: Body::Stored, protected, is_bulk, offers };
        let route = record.route.clone().unwrap_or_default();
        Attempt { route, ..Attempt::of(message, to, ends, known) }
    }

    fn of(message: Message, to: &[Address], ends: Mono, known: &Roll) -> Attempt {
        let mut instances = Instances::default();
        instances.add(to, known);
        Attempt { message: Some(message), ends, ..Attempt::idle(instances) }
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
        let hindrance = Some(record.reason.clone().unwrap_or_else(restarted));
        Attempt { is_in_doubt, hindrance, route, ..Attempt::idle(instances) }
    }

    fn idle(instances: Instances) -> Attempt {
        Attempt {
            message: None,
            ends: Mono::default(),
            instances,
            hindrance: None,
            hindered_at: Mono::default(),
            is_in_doubt: false,
            is_deferred: false,
            offering: None,
            check_at: Mono::default(),
            voiding: None,
            void_at: Mono::default(),
            void_pause: VOID_PAUSES.0,
            route: Route::default(),
            usual_route: Route::default(),
            trail: None,
            given_up: Vec::new(),
        }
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
        let [offer, void] = [self.offering, self.voiding].map(|call| Some(call?.to));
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
                if let (Some(message), Some(name)) = (&mut self.message, &record.name) {
                    message.offers = message.offers.saturating_add(added);
                    if self.hindrance.take().is_some() || added > 0 {
                        self.instances.reorder(&roll.in_turn(name, &service, now));
                    }
                }
                return;
            }
            Destination::Nowhere { .. } if !record.added().is_empty() => {
                self.instances.relist(record.added().iter().copied(), &self.in_use(record), roll);
                self.hindrance.take_if(|_| self.message.is_some());
                return;
            }
            Destination::Nowhere { why, may_pass } => (why, may_pass),
            Destination::Elsewhere(why) => (why, false),
        };
        if self.message.is_some() {
            if self.hindrance.replace(why).is_none() {
                self.hindered_at = now;
            }
            let is_to_settle = self.is_in_doubt && self.hindered_at + LAPSE_PATIENCE <= now;
            self.message.take_if(|_| !may_pass || is_to_settle);
        }
    }

    /// The id and the instance of the offer or describe that is under way.
    pub fn under_way(&self) -> Option<(u64, Address)> {
        self.offering.map(|call| (call.id, call.to))
    }

    /// The arbiter for the try's first record, if it is known, which saves a sync.
    pub fn first_choice(&self, now: Mono) -> Doubt {
        let (instance, _) = self.instances.for_offer(None, now, self.ends)?;
        Some((instance.address, instance.arbiter?))
    }

    /// Whether the message could still leave.
    pub fn is_offering(&self) -> bool {
        self.message.is_some() || self.offering.is_some()
    }

    pub fn ends(&self) -> Mono {
        self.ends
    }

    pub fn is_bulk(&self) -> bool {
        self.message.as_ref().is_some_and(|message| message.is_bulk)
    }

    pub fn awaits_answer(&self) -> bool {
        self.offering.is_some_and(|call| !call.is_describe)
    }

    pub fn may_have_arrived(&self) -> bool {
        self.is_in_doubt || self.awaits_answer()
    }

    /// Takes what came of [`Step::Load`].
    pub fn load(&mut self, body: Bytes) {
        self.message.iter_mut().for_each(|message| message.body = Body::Here(body.clone()));
    }

    /// Makes no further offer, since the one to `bound` could not leave.
    pub fn give_up(&mut self, bound: Doubt, why: String, now: Mono) {
        if let (Some(_), Some((to, _))) = (self.message.take(), bound) {
            self.instances.fail(to, why, true, now);
        }
    }

    /// Where its offers went, unless one is under way of which nothing is known yet.
    pub fn route(&self) -> Option<Route> {
        let mut route = self.route.clone();
        let given_up = self.given_up.iter().map(|(_, trail)| trail);
        self.trail.iter().chain(given_up).for_each(|trail| route.add(&trail.route()));
        route.is_estimate |= !self.given_up.is_empty();
        (route.is_estimate || self.trail.is_none() || !route.networks().is_empty()).then_some(route)
    }

    /// What the log should have of that.
    pub fn route_to_record(&self) -> Option<Route> {
        let mut route = self.route.clone();
        route.is_estimate |= self.is_offering();
        Some(route).filter(|route| !route.networks().is_empty())
    }

    /// Takes the way of the offer so far.
    pub fn trace(&mut self) {
        self.trail.iter().for_each(|trail| self.route.add(&trail.route()));
    }

    fn may_lack_route(&self) -> bool {
        self.route.is_estimate || self.trail.is_some()
    }

    pub fn failures(&self, record: &Record) -> String {
        let untried = match self.is_offering() {
            true => "it has not answered yet",
            false => "the timeout passed before it was tried",
        };
        let failures = |named: &[Address]| self.instances.failures(named, untried);
        match record.bound.filter(|_| self.is_in_doubt || self.offering.is_some()) {
            _ if record.marks.is_inherited => super::inherited::reason(record),
            Some((to, _)) if self.instances.has_failed(to) => failures(&[to]),
            Some((to, Arbiter::Nobody)) if !self.is_offering() => {
                format!(
                    "{to}: it settles no keys, or this log was restored; the operator must ask it"
                )
            }
            Some((to, _)) => format!("{to}: it has not answered yet"),
            None if let Some(why) = &self.hindrance => why.clone(),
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
        let is_spent = self.message.as_ref().is_some_and(|it| it.offers == 0);
        if now >= self.ends || record.voided == EVERY_TRY || is_spent {
            self.message = None;
        }
        let is_recorded = match self.is_offering() {
            true => record.route.as_ref().unwrap_or(&Route::default()).covers(&self.route),
            false => !self.is_in_doubt || record.route == self.route_to_record(),
        };
        if !is_recorded {
            return Step::KeepRoute;
        }
        if self.message.is_some() {
            if self.offering.is_some() {
                return match self.check(record, roll, now) {
                    Some(until) => Step::Wait(Some(until.min(self.ends))),
                    None => self.step(record, may_leave, id, roll, now),
                };
            } else if self.hindrance.is_some() {
                return Step::Wait(Some(self.ends.min(now + PROBE_AFTER)));
            }
            self.instances.rank(roll, now);
            // Once a void has left, an offer that found itself void could not tell whose void that is.
            let has_voided = self.void_at > Mono::default();
            if self.voiding.is_some() {
                return Step::Wait(Some(self.ends));
            } else if now < self.void_at {
                return Step::Wait(Some(self.void_at.min(self.ends)));
            } else if has_voided
                || self.is_deferred && self.is_in_doubt && self.has_other_site(record, roll, now)
            {
                return Step::Void(self.instances.for_void(record.bound).address);
            }
            match self.offer(record, may_leave, id, now) {
                Some(step) => return step,
                None => self.message = None,
            }
        }
        // A DELETE's void does not wait for the offer that is under way, but the end of the try does. At the
        // deadline that offer is about to end by itself.
        self.offering.take_if(|call| call.is_describe);
        // Nobody could be asked about a plain message that was withdrawn.
        if record.voided == EVERY_TRY && !matches!(record.bound, Some((_, Arbiter::Nobody))) {
            self.trail.iter().for_each(|trail| trail.withdraw());
        }
        match (self.offering, record.bound) {
            (None, _) if !self.is_in_doubt => Step::End,
            (Some(_), _) if record.voided != EVERY_TRY => Step::Wait(None),
            (_, Some((_, Arbiter::Nobody))) => Step::Wait(None),
            _ if self.voiding.is_some() => Step::Wait(None),
            _ if now < self.void_at => Step::Wait(Some(self.void_at)),
            _ => {
                self.instances.rank(roll, now);
                record.bound.inspect(|&(_, arbiter)| self.instances.find(arbiter, roll));
                self.to_void(record).map_or(Step::Wait(None), |it| Step::Void(it.address))
            }
        }
    }

    /// The instances that get no void, and are worth asking who decides there by now, since the others do not settle it.
    pub fn to_ask_again(&self, record: &Record) -> impl Iterator<Item = Address> {
        self.instances.strangers(record.bound.filter(|_| self.void_pause == VOID_PAUSES.1))
    }

    /// An inherited try is voided at each instance in turn, until none is left.
    fn to_void(&self, record: &Record) -> Option<&Instance> {
        match record.marks.is_inherited {
            true => self.instances.unspent(),
            false => Some(self.instances.for_void(record.bound)),
        }
    }

    /// Whether another arbiter might take the message, once the bound one has voided it.
    fn has_other_site(&self, record: &Record, roll: &Roll, now: Mono) -> bool {
        let mut others = self.instances.elsewhere(record.bound, now, self.ends);
        others.any(|it| roll.health_of(it).standing(now) == Standing::In)
    }

    /// Nobody that it has called has the message, and it calls no more.
    pub fn stop(&mut self) {
        (self.message, self.offering, self.is_in_doubt) = (None, None, false);
    }

    /// Its arbiter has said that it is void.
    pub fn end_doubt(&mut self) {
        self.is_in_doubt = false;
    }

    /// Takes the arbiter's reply to a void of the try's own. Returns whether the try goes on at other arbiters.
    pub fn pass_over(&mut self, record: &Record) -> bool {
        let goes_on = self.message.is_some();
        (self.is_in_doubt, self.is_deferred) = (false, self.is_deferred && !goes_on);
        if goes_on {
            self.instances.rule_out(record.bound);
            (self.void_at, self.void_pause) = (Mono::default(), VOID_PAUSES.0);
        }
        goes_on
    }

    /// `None` if no instance is left to offer it to.
    fn offer(&mut self, record: &Record, may_leave: bool, id: u64, now: Mono) -> Option<Step> {
        let doubt = record.bound.filter(|_| self.is_in_doubt);
        let (instance, leave_by) = self.instances.for_offer(doubt, now, self.ends)?;
        let (to, message) = (instance.address, self.message.as_mut()?);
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
                message.offers -= 1;
                let about = about(record, arbiter);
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
        self.offering =
            Some(UnderWay { id, to, began: now, leave_by, is_describe: arbiter.is_none() });
        let key = record.key.clone();
        let mut expected = self.route.clone();
        expected.add(&self.usual_route);
        let trail = arbiter.map(|_| Arc::new(Trail::expecting(expected)));
        (self.trail, self.check_at) = (trail.clone(), now + PROBE_AFTER);
        let call = Call { id, key, to, sent, deadline, leave_by, protected, is_bulk, trail, name };
        Some(Step::Call(Box::new(call)))
    }

    /// Gives the offer up for lost if its instance is out, and another could settle it. Otherwise returns when
    /// to look again.
    fn check(&mut self, record: &Record, roll: &Roll, now: Mono) -> Option<Mono> {
        let (Some(bound), Some(trail), Some(offer)) = (record.bound, &self.trail, self.offering)
        else {
            return Some(Mono::NEVER);
        };
        // A name may gain an instance at any time.
        let may_have_deputy = record.name.is_some() || self.addresses().len() > 1;
        if !(may_have_deputy && matches!(bound.1, Arbiter::Ledger(_))) {
            return Some(Mono::NEVER);
        } else if now < self.check_at {
            return Some(self.check_at);
        }
        // One that has not left comes back by itself, and leaves no doubt.
        let has_left = trail.has_begun() || offer.leave_by + PROBE_AFTER <= now;
        let is_out = |address| roll.health_of(address).standing(now) == Standing::Out;
        let is_silent = has_left && is_out(offer.to);
        if is_silent {
            self.instances.forget_hearsay(bound.1);
        }
        if !is_silent || self.instances.deputies((offer.to, bound.1), now, self.ends).all(is_out) {
            let out_at = roll.health_of(offer.to).out_at().filter(|&at| now < at);
            self.check_at = out_at.unwrap_or(now + PROBE_AFTER);
            return Some(self.check_at);
        }
        let (route, trail) = (trail.route(), Arc::clone(trail));
        trail.withdraw();
        self.hear(record, offer.id, Heard::Lost("it has fallen silent".to_owned()), &route);
        self.given_up.push((offer.id, trail));
        None
    }

    /// The call that [`Step::Void`] asked for.
    pub fn void(&mut self, record: &Record, id: u64, now: Mono) -> Call {
        let instance = self.to_void(record).expect("the step has found one");
        // A call that names nobody does nothing, and is told who decides there.
        let arbiter = match record.bound.filter(|_| !record.marks.is_inherited) {
            Some((_, arbiter)) => arbiter,
            None => instance.arbiter.unwrap_or(Arbiter::Nobody),
        };
        let (to, deadline) = (instance.address, now + instance.patience);
        self.voiding =
            Some(UnderWay { id, to, began: now, leave_by: deadline, is_describe: false });
        self.void_at = now + self.void_pause;
        self.void_pause = (2 * self.void_pause).min(VOID_PAUSES.1);
        let question = record.void_for(arbiter, record.reach_of_void());
        Call::asking(question, record.key.clone(), id, to, deadline)
    }

    /// Takes the end of a call, with an offer's way or what a void's reply says of that. Returns the arbiter's record, if that has come.
    pub fn hear(&mut self, record: &Record, id: u64, heard: Heard, route: &Route) -> Option<State> {
        if self.given_up.extract_if(.., |(call, _)| *call == id).count() > 0 {
            self.route.add(route);
        }
        let offer = self.offering.take_if(|call| call.id == id);
        let UnderWay { to, began, is_describe, .. } =
            offer.or_else(|| self.voiding.take_if(|call| call.id == id))?;
        let is_offer = offer.is_some() && !is_describe;
        if is_offer || offer.is_none() && self.may_lack_route() {
            self.route.add(route);
        }
        self.trail.take_if(|_| is_offer);
        let is_ledger = matches!(record.bound, Some((_, Arbiter::Ledger(_))));
        if let Some((_, arbiter)) = record.bound
            && (matches!(heard, Heard::Lost(_))
                || self.is_in_doubt && matches!(heard, Heard::Unsent { .. }))
        {
            self.instances.forget_hearsay(arbiter);
        }
        let (why, may_pass, may_have_acted) = match heard {
            Heard::Word(
                Word::Decided(State::Void | State::Conflict)
                | Word::Settled(State::Void)
                | Word::Overtaken
                | Word::Arbiter(Arbiter::Nobody),
            ) if record.marks.is_inherited => ("it has no verdict".to_owned(), false, false),
            Heard::Word(Word::Decided(state) | Word::Settled(state)) if !is_describe => {
                return Some(state);
            }
            Heard::Word(Word::Overtaken) if !is_describe => return Some(State::Void),
            Heard::Word(Word::Arbiter(arbiter)) => {
                self.instances.learn(to, arbiter);
                if is_describe {
                    return None;
                }
                ("it has another log or ledger now".to_owned(), true, false)
            }
            // Before a ledger, a status proves nothing.
            Heard::Word(Word::Open | Word::Declined(Why::NotTaken)) if is_ledger => {
                self.is_deferred |= is_offer;
                ("its application has given no final answer".to_owned(), true, true)
            }
            Heard::Word(Word::Declined(why)) => {
                self.is_deferred |= matches!(why, Why::NotTaken | Why::PutOff);
                (why.to_string(), why.may_pass(), false)
            }
            Heard::Unsent { why, may_pass } => (why, may_pass || offer.is_none(), false),
            Heard::Word(Word::Forgotten) => {
                ("its log has forgotten so far back".into(), false, true)
            }
            Heard::Word(Word::Open | Word::Settled(_) | Word::Overtaken | Word::Decided(_)) => {
                // A log never hands a message over twice.
                ("its application has given no final answer".to_owned(), offer.is_none(), true)
            }
            Heard::Word(Word::Taken) => {
                self.message = None;
                ("its application answers as if it had no ledger".to_owned(), false, true)
            }
            Heard::Lost(why) => {
                self.is_deferred &= !is_offer;
                (why, true, true)
            }
        };
        self.instances.fail(to, why, may_pass, began);
        if is_offer && may_have_acted {
            self.is_in_doubt = true;
            // A peer without calls would take a second offer for a second message, and so would a log that has
            // forgotten the first by the time it arrives.
            if matches!(record.bound, Some((_, Arbiter::Nobody)))
                || !is_ledger && began + REMEMBERED < self.ends
            {
                self.message = None;
            }
        }
        None
    }
}

impl Record {
    /// The call that voids its key at `arbiter`, up to the deadline `reach`.
    pub(in crate::settle) fn void_for(&self, arbiter: Arbiter, reach: Wall) -> Question {
        let about = about(self, arbiter);
        let about = About { deadline: reach, until: about.until.max(reach), ..about };
        Question::Void { about, fingerprint: self.content.map(|it| it.fingerprint) }
    }
}

fn about(record: &Record, arbiter: Arbiter) -> About {
    let (opened, deadline) = (record.opened, record.round());
    let until = record.deadline.max(deadline);
    let (key, name) = (record.key.name.to_string(), record.key_name().cloned());
    About { arbiter, opened, deadline, until, key, name }
}
