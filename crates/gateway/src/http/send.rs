//! Carries clients' requests to the sending side, and its calls over the network.

use std::collections::VecDeque;
use std::future::pending;
use std::iter::from_fn;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use tessa_clock::{Clock, Mono, Now, Wall};
use tessa_endpoint::courier::Answered;
use tessa_endpoint::{
    Address, DEFAULT_TIMEOUT, Deadline, MAX_LATENESS, NotSent, Priority, Refusal, SendError, Terms,
};
use tessa_ops::Snapshot;
use tokio::sync::{Notify, SetOnce, oneshot};
use tokio::task::{JoinSet, yield_now};
use tokio::time::{sleep, timeout};

use super::driver::Driver;
use super::label::Label;
use super::rights::Client;
use super::threads::Threads;
use super::{Front, Gateway};
use crate::settle::foreign::{self, Inquiry};
use crate::settle::sender::{self, Action, Call, Claim, Claims, Heard, Outbox, Roll, Sent};
use crate::settle::wire::{Enclosed, Question, Why, Word};
use crate::settle::{
    Arbiter, Book, Census, Deletion, Key, NoOutcome, Order, Record, Ruling, SETTLE_WAIT, State,
    Told, head,
};

/// The most keys that a thread wakes for each sync, so that very many which follow one key hold no payment up.
const MAX_WAKES: usize = 64;

/// How long a plain message that has left may still be acknowledged once its BIC has moved: the bound on a failover.
/// Nobody could be asked about it afterwards.
const PLAIN_GRACE: Duration = Duration::from_secs(1);

/// With the thread that it waits on.
type Waiter = (oneshot::Sender<Told>, usize);
type Sender = sender::Sender<Waiter>;

/// A sending side for each thread, with the keys that it has claimed. One for all would be a lock that every
/// payment takes three times, around state that the last holder has in its cache.
pub(super) struct Senders {
    each: Vec<Driver<Sender>>,
    pub roll: Roll,
    /// For each, the keys that others have woken. Each open key is there a few times at most.
    woken: Vec<Woken>,
    pub outbox: Outbox,
    pub clock: Clock,
    claims: Vec<Claims>,
}

#[derive(Default)]
struct Woken {
    keys: Mutex<VecDeque<Key>>,
    added: Notify,
    /// Ends the thread's calls, at the end of a stop or of a lead.
    is_over: SetOnce<()>,
}

impl Woken {
    fn keys(&self) -> MutexGuard<'_, VecDeque<Key>> {
        self.keys.lock().expect("nothing panics while it holds the keys")
    }
}

impl Senders {
    pub fn new(
        book: &Book,
        here: Address,
        clock: &Clock,
        names: super::names::HostNames,
        threads: usize,
    ) -> Result<Senders, String> {
        let claims = Claims::for_sides(threads);
        let roll = Roll::new(Some(Box::new(names)), fastrand::u32(..));
        let outbox = Outbox::open(book, Default::default())?;
        let mut each = Vec::<Driver<Sender>>::new();
        for side in &claims {
            let mut sender =
                Sender::new(book.clone(), here, outbox.clone(), clock.now(), side.clone())?;
            sender.learn_with(&roll);
            each.push(Driver::new(sender, clock.clone()));
        }
        let woken = each.iter().map(|_| Woken::default()).collect();
        Ok(Senders { each, roll, woken, outbox, clock: clock.clone(), claims })
    }

    pub fn count(&self) -> usize {
        self.each.len()
    }

    pub fn are_quiet(&self) -> bool {
        self.each.iter().all(|it| it.look(|sender| sender.is_quiet(self.clock.mono())))
    }

    /// Withdraws the calls that are still under way, for which closing the endpoint would wait, and makes no more.
    pub fn hang_up(&self) {
        self.woken.iter().for_each(|it| _ = it.is_over.set(()));
    }

    pub fn open_keys(&self) -> Census {
        let mut all = Census::default();
        self.each.iter().for_each(|it| it.look(|sender| all.add_all(sender.open_keys())));
        all
    }

    /// The keys that have an open try, each with its client.
    pub fn open_names(&self) -> Vec<(Arc<str>, Option<Arc<str>>)> {
        let (mut all, names) =
            (Vec::new(), |it: &Record| (Arc::clone(&it.key.name), it.client.clone()));
        self.each.iter().for_each(|it| it.look(|side| all.extend(side.open_records().map(names))));
        all
    }

    /// Counts the instances that are out, by member, and lists them.
    pub fn report_instances(&self, snapshot: &mut Snapshot) {
        let mut out = self.roll.out(self.clock.mono());
        out.sort_unstable();
        for of_one in out.chunk_by(|a, b| a.isd_as == b.isd_as) {
            let labels = [("member", &*of_one[0].isd_as.to_string())];
            snapshot.gauge("tessa_gateway_instances_out", &labels, of_one.len() as f64);
        }
        snapshot.status("instances_out", Vec::from_iter(out.iter().map(Address::to_string)));
    }
}

impl Gateway {
    /// A POST. It is offered until `ends`, and waits for `wait`, or until no answer can be on its way.
    pub(super) async fn offer(
        self: &Arc<Self>,
        client: &Client,
        order: Order,
        ends: Deadline,
        wait: Option<Duration>,
    ) -> Told {
        let (key, ends) = (order.key.clone(), self.senders.clock.mono_at(ends));
        if let Some(Some(first)) = &order.wishes.after {
            Box::pin(self.book.warm(first)).await;
        }
        // A client that does not wait can leave any number of keys in use.
        let stays = wait == Some(Duration::ZERO);
        let claim = if stays { Claims::claim_for_any } else { Claims::claim };
        self.request_with(&key, claim, |sender, who, now| {
            let checked = self.check_client(client, &key, Client::owns);
            let until = wait.map_or(ends.max(now.mono) + MAX_LATENESS, |wait| now.mono + wait);
            match checked {
                Ok(()) => sender.offer(who, order, ends, until, now),
                Err(why) => drop(who.0.send(Err(why))),
            }
        })
        .await
    }

    /// A GET.
    pub(super) async fn read(self: &Arc<Self>, key: &Key, wait: Duration) -> Told {
        self.request(key, |sender, who, now| sender.read(who, key, None, now.mono + wait, now))
            .await
    }

    /// The same, for a POST with this `deadline` whose terms cannot be taken.
    pub(super) async fn read_for(self: &Arc<Self>, key: &Key, deadline: Option<Wall>) -> Told {
        self.request(key, |sender, who, now| sender.read(who, key, deadline, now.mono, now)).await
    }

    /// A POST that is known to be a repeat, and may open no try.
    pub(super) async fn repeat(self: &Arc<Self>, order: Order) -> Told {
        self.request(&order.key.clone(), |sender, who, now| sender.repeat(who, order, now)).await
    }

    /// A DELETE.
    pub(super) async fn void(
        self: &Arc<Self>,
        client: &Client,
        key: Key,
        it: &Deletion,
        wait: Duration,
    ) -> Told {
        self.request(&key, |sender, who, now| match self.check_client(client, &key, Client::sees) {
            Ok(()) => sender.void(who, &key, it, now.mono + wait, now),
            Err(why) => drop(who.0.send(Err(why))),
        })
        .await
    }

    /// It holds for as long as the key's side is locked, since only that writes the key.
    fn check_client(
        &self,
        client: &Client,
        key: &Key,
        may: fn(&Client, Option<&Arc<str>>) -> bool,
    ) -> Result<(), NoOutcome> {
        match client.name {
            Some(_) => self.book.check_client(key, |owner| may(client, owner)),
            None => Ok(()),
        }
    }

    /// The operator's word, for a key that was sent or received.
    pub(super) async fn settle(self: &Arc<Self>, key: Key, ruling: Ruling) -> Told {
        match key.member {
            None => {
                self.request(&key, |sender, who, now| sender.settle(who, &key, ruling, now)).await
            }
            Some(_) => {
                let (record, seq) = self.receiving.settle(&key, ruling)?;
                let late = |_| NoOutcome::NoRoom("the log has not reached the disk in time".into());
                timeout(SETTLE_WAIT, self.log().synced(seq)).await.map_err(late)?;
                Ok(Arc::new(record))
            }
        }
    }

    /// How to ask after a stored message that a copied log holds.
    pub(super) fn inquiry_for(self: &Arc<Self>, key: &Key) -> Result<Inquiry, NoOutcome> {
        let (claim, mut inquiry) = (self.senders.claims[0].claim_for_any(key), None);
        feed(self, claim.side, |sender, now| inquiry = Some(sender.inquire(key, now)));
        inquiry.expect("the event is run at once")
    }

    /// Sends such a message.
    pub(super) async fn resend(self: &Arc<Self>, key: Key, is_forced: bool) -> Told {
        self.request(&key, |sender, who, now| sender.resend(who, &key, is_forced, now)).await
    }

    /// Asks a ledger about a key that another log may have paid.
    pub(super) async fn inquire(self: &Arc<Self>, mut inquiry: Inquiry, wait: Duration) -> Told {
        let ends = Deadline::after(wait.max(foreign::PATIENCE));
        let ask = |to: Address, question: Question| {
            let (gateway, by) =
                (Arc::clone(self), Deadline::after(inquiry_patience(&question)).min(ends));
            async move {
                let sent = Sent::Call(question, Bytes::new());
                (to, gateway.transmit(to, sent, Terms::by(by), pending()).await)
            }
        };
        while !ends.has_passed() {
            let pause = sleep(foreign::PAUSE);
            let calls = inquiry.calls().into_iter().map(|(to, question)| ask(to, question));
            let mut heard = Vec::new();
            for (to, (end, enclosed)) in calls.collect::<JoinSet<_>>().join_all().await {
                enclosed.answer.into_iter().for_each(|answer| inquiry.enclose(answer));
                heard.push((to, end));
            }
            match inquiry.hear(heard) {
                Some(told) => return told,
                None if inquiry.has_failed() => pause.await,
                None => {}
            }
        }
        Ok(inquiry.unknown())
    }

    /// Asks again for the answer that a final `record` lacks, also at those of `to` that may have it.
    pub(super) async fn fetch_answer(
        self: &Arc<Self>,
        record: Arc<Record>,
        to: &[Address],
        wait: Duration,
    ) -> Told {
        let present = [to, &self.senders.roll.successors(&record)].concat();
        let Some((question, instances)) = record.question_for_answer(&present) else {
            return Ok(record);
        };
        let ends = Deadline::after(wait.min(DEFAULT_TIMEOUT));
        for (left, to) in (1..=instances.len() as u32).rev().zip(instances) {
            if ends.has_passed() {
                break;
            }
            // One that is silent must leave time for the others.
            let terms =
                Terms { leave_by: Deadline::after(ends.left() / (left + 1)), ..Terms::by(ends) };
            let ended = self
                .transmit(to, Sent::Call(question.clone(), Bytes::new()), terms, pending())
                .await;
            if let (Heard::Word(Word::Decided(_)), _) = ended {
                let key = &record.key;
                return self
                    .request(key, |it, who, now| it.hear_answer(who, key, ended, now))
                    .await;
            }
        }
        Ok(record)
    }

    async fn request(
        self: &Arc<Self>,
        key: &Key,
        event: impl FnOnce(&mut Sender, Waiter, Now),
    ) -> Told {
        self.request_with(key, Claims::claim_for_any, event).await
    }

    /// The `claim` decides which side gets a key that is not in use.
    async fn request_with(
        self: &Arc<Self>,
        key: &Key,
        claim: fn(&Claims, &Key) -> Claim,
        event: impl FnOnce(&mut Sender, Waiter, Now),
    ) -> Told {
        self.book.warm(key).await;
        let ((who, told), here) = (oneshot::channel(), Threads::current().unwrap_or(0));
        let claim = claim(&self.senders.claims[here], key);
        feed(self, claim.side, |sender, now| event(sender, (who, here), now));
        drop(claim);
        told.await.unwrap_or_else(|_| Err(NoOutcome::NoRoom("the gateway is stopping".to_owned())))
    }
}

impl Front {
    pub(super) async fn transmit(
        &self,
        to: Address,
        sent: Sent,
        terms: Terms,
        astray: impl Future<Output = ()>,
    ) -> (Heard, Enclosed) {
        let endpoint = &self.station.endpoint;
        let no_headers = || (Heard::Word(Word::Declined(Why::NoHeaders)), Enclosed::default());
        match sent {
            Sent::Call(question, body) => {
                let (label, body) = head::write_call(&question, body);
                let terms = Terms { label, ..terms };
                let result = self.courier.call_until(to, body, terms, astray).await;
                let is_signed =
                    matches!(&question, Question::Offer { kind, .. } if head::is_signed(kind));
                match result.map_or_else(|it| (failed(it), Enclosed::default()), replied) {
                    (Heard::Word(Word::Declined(Why::Unreadable)), _) if is_signed => no_headers(),
                    ended => ended,
                }
            }
            Sent::Plain { kind, .. } if head::is_signed(&kind) => no_headers(),
            Sent::Plain { key, kind, body } => {
                let kind = head::type_of(&kind).to_owned();
                let terms = Terms { label: Label::new(kind, key).to_bytes(), ..terms };
                let result = endpoint.send_until(to, body, terms, astray).await.result;
                let acknowledged = |_| Heard::Word(Word::Decided(State::Acknowledged));
                (result.map_or_else(failed, acknowledged), Enclosed::default())
            }
        }
    }
}

fn inquiry_patience(question: &Question) -> Duration {
    if *question == Question::Describe { foreign::PATIENCE } else { 4 * foreign::PATIENCE }
}

/// Begins a stop of the outbox.
pub(super) fn stop(gateway: &Arc<Gateway>) {
    (0..gateway.senders.count()).for_each(|thread| feed(gateway, thread, Sender::stop));
}

/// Tells the sending sides once a replica has confirmed the clock. They cannot tell a long stop from a wrong clock.
pub(super) async fn confirm_clock(gateway: &Arc<Gateway>) {
    let mut pause = Duration::from_millis(10);
    while !gateway.station.host.status().await.is_ok_and(|it| it.is_clock_confirmed) {
        tokio::time::sleep(pause).await;
        pause = (2 * pause).min(Duration::from_secs(1));
    }
    (0..gateway.senders.count()).for_each(|thread| feed(gateway, thread, Sender::trust_clock));
}

/// Keeps a thread's sending side going.
pub(super) async fn run(gateway: &Arc<Gateway>, thread: usize) {
    let (log, woken) = (&gateway.book.0, &gateway.senders.woken[thread]);
    let waking = async {
        loop {
            let keys: Vec<_> = from_fn(|| woken.keys().pop_front()).take(MAX_WAKES).collect();
            feed(gateway, thread, |sender, now| {
                keys.iter().for_each(|key| sender.advance(key, now))
            });
            yield_now().await;
            match keys.len() {
                MAX_WAKES => log.synced(log.last()).await,
                _ => woken.added.notified().await,
            }
        }
    };
    tokio::select! {
        biased;
        never = gateway.senders.each[thread].run(log, |actions| act(gateway, thread, actions)) => never,
        never = waking => never,
    }
}

fn feed(gateway: &Arc<Gateway>, thread: usize, event: impl FnOnce(&mut Sender, Now)) {
    act(gateway, thread, gateway.senders.each[thread].feed(event).1);
}

fn act(gateway: &Arc<Gateway>, thread: usize, actions: Vec<Action<Waiter>>) {
    for action in actions {
        match action {
            Action::Call(call) => {
                let its = Arc::clone(gateway);
                gateway.threads.run_on(thread, move || drop(tokio::spawn(make(its, thread, call))));
            }
            Action::Load(record) => {
                let (its, (_, runtime)) =
                    (Arc::clone(gateway), gateway.threads.pick(thread as u64));
                runtime.spawn(async move {
                    let body = super::store::load(&its, Arc::clone(&record)).await;
                    feed(&its, thread, |sender, now| sender.load(&record, body, now));
                });
            }
            Action::Wake(key) => {
                let woken =
                    &gateway.senders.woken[gateway.senders.claims[thread].claim_for_any(&key).side];
                woken.keys().push_back(key);
                woken.added.notify_one();
            }
            Action::Tell((who, thread), told) => {
                gateway.threads.run_on(thread, move || drop(who.send(told)))
            }
            Action::Count(member, outcome, took) => {
                gateway.station.sent.record_payment(member, outcome, took)
            }
        }
    }
}

async fn make(gateway: Arc<Gateway>, thread: usize, call: Box<Call>) {
    let is_over = &gateway.senders.woken[thread].is_over;
    if is_over.initialized() {
        return;
    }
    let at = |time: Mono| gateway.senders.clock.deadline(time);
    let deadline = at(call.deadline);
    gateway.silence.iter().for_each(|it| it.call(call.to, deadline));
    // With any reserve, an instance that has been quiet for a second is asked first if it is there.
    let leave_by = at(call.leave_by).min(deadline - Duration::from_millis(1));
    let witness = call.trail.clone().map(|trail| trail as _);
    // Its line has paced it.
    let (protected, priority) =
        (call.protected, if call.is_bulk { Priority::Low } else { Priority::Normal });
    let terms = Terms { leave_by, protected, priority, witness, ..Terms::by(deadline) };
    let tracing = async {
        let Some(trail) = &call.trail else { return pending().await };
        loop {
            trail.strayed().await;
            feed(&gateway, thread, |sender, now| sender.trace(&call, now));
        }
    };
    let astray = async {
        let Some(name) = &call.name else { return pending().await };
        let has_begun = || call.trail.as_ref().is_some_and(|it| it.has_begun());
        let grace = if let Sent::Plain { .. } = call.sent { PLAIN_GRACE } else { Duration::ZERO };
        Box::pin(gateway.resolver.astray(name, call.to, has_begun, grace)).await
    };
    let mut is_given_up = false;
    let unwanted = async {
        let Some(trail) = &call.trail else { return astray.await };
        tokio::select! {
            () = trail.withdrawn() => is_given_up = true,
            () = astray => {}
        }
    };
    let (mut heard, networks) = tokio::select! {
        biased;
        ended = gateway.transmit(call.to, call.sent.clone(), terms, unwanted) => ended,
        never = tracing => never,
        _ = is_over.wait() => return,
    };
    // The library knows only one cause of a withdrawal, which is that of its names.
    if let (true, Heard::Unsent { why, .. } | Heard::Lost(why)) = (is_given_up, &mut heard) {
        "it had not answered when its offer was withdrawn".clone_into(why);
    }
    gateway.silence.iter().for_each(|it| it.hear(&heard));
    feed(&gateway, thread, |sender, now| sender.hear(&call, heard, networks, now));
}

fn replied(Answered { reply, answer }: Answered) -> (Heard, Enclosed) {
    match Word::parse(&reply) {
        Some((word, networks)) => {
            (Heard::Word(word), Enclosed { networks, answer: answer.map(Arc::new) })
        }
        None => (Heard::Lost("its reply is not a gateway's".to_owned()), Enclosed::default()),
    }
}

fn failed(error: SendError) -> Heard {
    match error {
        SendError::NotSent(NotSent::NoCalls) => Heard::Word(Word::Arbiter(Arbiter::Nobody)),
        SendError::NotSent(why) => Heard::Unsent { may_pass: may_pass(&why), why: why.to_string() },
        SendError::Unknown(unknown) => Heard::Lost(unknown.why.to_string()),
    }
}

/// Whether the same instance may take the message a little later.
fn may_pass(why: &NotSent) -> bool {
    match why {
        NotSent::NoPaths(why) => why.is_transient(),
        why => !matches!(why, NotSent::Closed | NotSent::Declined(Refusal::ByApplication)),
    }
}

#[cfg(test)]
mod tests {
    use tessa_endpoint::directory::NoPaths;

    use super::*;

    #[test]
    fn only_a_final_failure_rules_an_instance_out() {
        let there = "1-1".parse().unwrap();
        let passing = [NoPaths::Busy, NoPaths::Partial(there), NoPaths::NoneForNow(there)];
        assert!(passing.map(NotSent::NoPaths).iter().chain([&NotSent::NoAnswer]).all(may_pass));
        assert!(!may_pass(&NotSent::NoPaths(NoPaths::NoneExists(there))));
        assert!(!may_pass(&NotSent::Declined(Refusal::ByApplication)));
    }
}
