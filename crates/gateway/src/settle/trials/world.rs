//! Two sending gateways of one member, two instances of its peer, and all that lies between them.
//!
//! A call or a request may arrive long after its deadline, or never. So no answer can rest on time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use tessa_clock::{Mono, Now, Wall};
use tessa_endpoint::Address;

use super::WEEK;
use super::books::{Asked, Books, Payment};
use super::clients::{Client, payment_of};
use super::load::Workers;
use super::node::{Node, Process};
use super::split::Split;
use crate::bodies;
use crate::log::sim::SimDisk;
use crate::settle::receiver::{self, Answer, Arrival, Caller, JobId, Receiver, Request};
use crate::settle::sender::{self, Call, Heard, Outbox, Sender, Sent, Unread};
use crate::settle::wire::{Question, Why, Word};
use crate::settle::{Arbiter, Book, Machine, Record, State, Told};

/// Nodes 0 and 1 send, and 2 and 3 receive.
pub const NODES: usize = 4;

type Event = Box<dyn FnOnce(&mut World)>;
/// Takes the end of a call.
pub type Ending = Box<dyn FnOnce(&mut World, Heard)>;

pub struct World {
    pub rng: Rng,
    pub now: Mono,
    pub has_ledger: bool,
    /// Whether each instance has a ledger of its own.
    pub has_two_ledgers: bool,
    /// Whether a proxy before the ledger says "not taken" of requests that it has passed on.
    pub has_proxy: bool,
    /// The instance to which there is no path.
    pub unreachable: Option<usize>,
    /// Whether the application at an instance answers a key's POSTs with 429.
    pub defers: fn(usize, usize) -> bool,
    pub is_application_down: bool,
    /// The bytes a second at which bodies travel, if that takes time.
    pub line_rate: Option<u32>,
    /// The length of clients' bodies, unless they are short.
    pub body_bytes: Option<usize>,
    /// Whether the second instance takes no calls.
    pub has_old_peer: bool,
    /// Whether clients store messages, and give them an order and a priority.
    pub uses_outbox: bool,
    /// Whether the application rejects one payment in five.
    pub rejects: bool,
    /// Of every 100 calls and requests, how many meet a fault.
    pub faults: u8,
    pub senders: [Node<Sender<(Payment, Asked)>>; 2],
    /// Those of their last processes.
    pub outboxes: [Option<Outbox>; 2],
    pub receivers: [Node<Split>; 2],
    pub books: Books,
    /// Without these, the application works on any number of requests at once.
    pub workers: Option<Workers>,
    pub clients: BTreeMap<Payment, Client>,
    /// What has happened at least once.
    pub seen: BTreeSet<String>,
    pub fault: Option<String>,
    /// How many the senders have made.
    pub calls: usize,
    /// By how much a round's deadline may pass its message's.
    pub most_excess: Duration,
    /// Whether calls lack the client's deadline, as those of 4f7809c1 do.
    pub has_old_payers: bool,
    /// Whether a replica confirms the clock of a sender that starts.
    pub confirms_clocks: bool,
    /// Of the first sender's disk, oldest first.
    pub snapshots: Vec<SimDisk>,
    /// The latest deadline of any offer.
    pub offered_until: Mono,
    events: BTreeMap<(Mono, u64), Event>,
    endings: BTreeMap<u64, Ending>,
    count: u64,
}

#[derive(Clone, Copy)]
pub struct CallId(pub u64);

impl Caller for CallId {
    type Permit = ();

    fn permit(&self) {}
}

/// Does the same to a node of either kind.
macro_rules! at_node {
    ($world:expr, $at:expr, |$node:ident| $body:expr) => {
        match $at {
            at @ ..2 => {
                let $node = &mut $world.senders[at];
                $body
            }
            at => {
                let $node = &mut $world.receivers[at - 2];
                $body
            }
        }
    };
}
pub(super) use at_node;

impl World {
    /// The receivers' logs `keep` final keys for so long.
    pub fn new(seed: u64, has_ledger: bool, keep: Duration) -> World {
        let mut rng = Rng::with_seed(seed);
        let senders = ["1-1,10.0.0.1:1/0", "1-1,10.0.0.2:1/0"]
            .map(|address| Node::new(address, rng.u64(..), Duration::from_secs(86_400)));
        let receivers = ["1-2,10.0.1.1:1/0", "1-2,10.0.1.2:1/0"]
            .map(|address| Node::new(address, rng.u64(..), keep));
        let (books, workers, clients, seen, fault, events, endings, count) = Default::default();
        let (now, has_old_peer, faults) = (Mono::START, false, 0);
        World {
            rng,
            now,
            has_ledger,
            has_two_ledgers: false,
            has_proxy: false,
            unreachable: None,
            is_application_down: false,
            line_rate: None,
            body_bytes: None,
            defers: |_, _| false,
            has_old_peer,
            rejects: true,
            uses_outbox: false,
            faults,
            senders,
            outboxes: [None, None],
            calls: 0,
            most_excess: Duration::from_secs(1),
            has_old_payers: false,
            confirms_clocks: true,
            snapshots: Vec::new(),
            offered_until: now,
            receivers,
            books,
            workers,
            clients,
            seen,
            fault,
            events,
            endings,
            count,
        }
    }

    pub fn after(&mut self, time: Duration, event: impl FnOnce(&mut World) + 'static) {
        self.count += 1;
        self.events.insert((self.now + time, self.count), Box::new(event));
    }

    pub fn run_for(&mut self, time: Duration) {
        let until = self.now + time;
        while let Some(next) = self.events.first_entry().filter(|next| next.key().0 <= until) {
            self.now = next.key().0;
            next.remove()(self);
        }
        self.now = until;
    }

    /// From 0.1 ms up to `most_ms`, with each order of magnitude about as likely.
    pub fn delay(&mut self, most_ms: u64) -> Duration {
        let micros = 100.0 * (most_ms as f64 * 10.0).powf(self.rng.f64());
        Duration::from_micros(micros as u64)
    }

    pub fn is_faulty(&mut self) -> bool {
        self.rng.u8(..100) < self.faults
    }

    fn transit(&mut self) -> Duration {
        if self.is_faulty() { self.delay(2000) * 10 } else { self.delay(50) }
    }

    pub fn start(&mut self, at: usize) -> Result<(), String> {
        let (seed, now, ledger) = (self.rng.u64(..), self.now, self.has_ledger.then_some([1; 16]));
        let ledger = ledger.map(|it| if self.has_two_ledgers { [at as u8; 16] } else { it });
        match at {
            _ if at_node!(self, at, |node| node.process.is_some()) => return Ok(()),
            ..2 => self.senders[at].start(seed, now, |book, address, now| {
                let limits = bodies::Limits { file_bytes: 500, ..Default::default() };
                let outbox = self.outboxes[at].insert(Outbox::open(&book, limits)?).clone();
                Sender::new(
                    book,
                    address,
                    outbox,
                    now,
                    crate::settle::sender::Claims::for_sides(1).remove(0),
                )
            })?,
            _ => self.receivers[at - 2].start(seed, now, |book, here, _| {
                Split::new(Receiver::new(book, here, true, ledger)?, seed)
            })?,
        }
        match at {
            ..2 if self.confirms_clocks => self.send(at, Sender::trust_clock),
            _ => self.act(at),
        }
        Ok(())
    }

    pub fn send(&mut self, at: usize, event: impl FnOnce(&mut Sender<(Payment, Asked)>, Now)) {
        let now = self.senders[at].now(self.now);
        if let Some(process) = &mut self.senders[at].process {
            event(&mut process.machine, now);
        }
        self.act(at);
    }

    pub fn receive(&mut self, at: usize, event: impl FnOnce(&mut Split, Now)) {
        let now = self.receivers[at].now(self.now);
        if let Some(process) = &mut self.receivers[at].process {
            event(&mut process.machine, now);
        }
        self.act(at + 2);
    }

    /// Has the node's writer commit, and polls it.
    pub fn sync(&mut self, at: usize) {
        let now = self.now;
        at_node!(self, at, |node| node.sync(now));
        if at < 2 && self.senders[at].process.is_some() {
            self.outboxes[at].as_ref().unwrap().bodies.tidy();
        }
        self.poll(at);
    }

    fn poll(&mut self, at: usize) {
        if at < 2 { self.send(at, Sender::poll) } else { self.receive(at - 2, Split::poll) }
    }

    /// Carries out a machine's actions, and arranges for what it waits for.
    fn act(&mut self, at: usize) {
        let (now, sync_time) = (self.now, self.delay(100));
        let Some((poll_in, sync_in)) = at_node!(self, at, |node| {
            let sync_time = sync_time + (node.hangs_until - now);
            node.process.as_mut().map(|process| plan(process, now, sync_time))
        }) else {
            return;
        };
        poll_in.into_iter().for_each(|time| self.after(time, move |world| world.poll(at)));
        sync_in.into_iter().for_each(|time| self.after(time, move |world| world.sync(at)));
        if at < 2 {
            for action in self.senders[at].process.as_mut().unwrap().machine.actions() {
                match action {
                    sender::Action::Call(call) => self.place(at, call),
                    sender::Action::Load(record) => self.load(at, record),
                    sender::Action::Wake(key) => {
                        let time = self.delay(1);
                        self.send_after(time, at, move |sender, now| sender.advance(&key, now));
                    }
                    sender::Action::Tell((payment, asked), told) => self.tell(payment, asked, told),
                    sender::Action::Count(..) => {}
                }
            }
        } else {
            for action in self.receivers[at - 2].process.as_mut().unwrap().machine.actions() {
                match action {
                    receiver::Action::Ask(job, request, ()) => self.ask(at - 2, job, request),
                    receiver::Action::Reply(id, word, _) => self.reply(id, word),
                    receiver::Action::Count { .. } | receiver::Action::Wake(_) => {}
                }
            }
        }
    }

    /// The event is lost with the process.
    fn send_after(
        &mut self,
        time: Duration,
        at: usize,
        event: impl FnOnce(&mut Sender<(Payment, Asked)>, Now) + 'static,
    ) {
        let run = self.senders[at].run;
        self.after(time, move |world| {
            if world.senders[at].run == run {
                world.send(at, event);
            }
        });
    }

    fn load(&mut self, at: usize, record: Arc<Record>) {
        let (outbox, fails) = (self.outboxes[at].clone().unwrap(), self.is_faulty());
        let time = if self.is_faulty() { self.transit() } else { self.delay(1) };
        self.send_after(time, at, move |sender, now| {
            let body = if fails { Err(Unread::ForNow("EIO".into())) } else { outbox.read(&record) };
            sender.load(&record, body, now);
        });
    }

    pub fn tell(&mut self, payment: Payment, asked: Asked, told: Told) {
        let asked = match asked {
            _ if !told.as_ref().is_ok_and(|it| it.hides_message()) => asked,
            Asked::Post(_) => return,
            _ => Asked::Foreign,
        };
        self.seen.insert(format!("told {}", variant(told.as_ref().map(|record| record.state))));
        told.iter().for_each(|record| self.books.note(payment, asked, record));
        let client = self.clients.get_mut(&payment).unwrap();
        if let (Ok(record), false) = (&told, asked == Asked::Foreign) {
            let log = self.senders[payment.1].log_id();
            if record.state.is_verdict() {
                client.verdict_by = log;
            } else if client.verdict_by == log {
                self.fault = Some(format!("a verdict was taken back: {record:?}"));
            }
            if let Asked::Post(Some(deadline)) = asked {
                client.answered.push(deadline);
                if record.kept().is_some() && record.deadline < deadline {
                    self.fault = Some(format!("stored for less than was asked: {record:?}"));
                }
            }
        }
        let is_for_days = |it: &Record| it.kept().is_some() && it.deadline - it.time > WEEK / 2;
        client.is_promised |= told.as_deref().is_ok_and(is_for_days);
        (client.last, client.told_at) = (Some(told), self.now);
    }

    fn place(&mut self, at: usize, call: Box<Call>) {
        let (run, from) = (self.senders[at].run, self.senders[at].address);
        let (to, sent, deadline) = (call.to, call.sent.clone(), call.deadline);
        if call.trail.is_some() {
            self.offered_until = self.offered_until.max(deadline);
            // A plain message does not name its try, but the judge must know it.
            let book = Book(self.senders[at].process.as_ref().unwrap().log.clone());
            let (record, _) = book.get(&call.key).unwrap().unwrap();
            let payment = payment_of(&call.key.name, from);
            // A resent message cannot pass a DELETE for the former log, nor a stored one from before a restart pass one
            // at the other gateway. That leaves no later try to bar either.
            let client = &self.clients[&payment];
            let twin = self.clients.get(&(payment.0, 1 - payment.1));
            let is_void_for_good = client.has_voided && client.log != self.senders[at].log_id()
                || twin.is_some_and(|it| it.has_voided)
                    && record.kept().is_some()
                    && book.has_gap(&record);
            let most = match is_void_for_good {
                true => 2 * (record.deadline - record.time),
                false => self.most_excess,
            };
            // A try that stands for a lost one is named by the longest timeout.
            let named = record.deadline.max(client.lost_until);
            assert!(
                record.round() <= named + most,
                "a round is too far past its deadline: {record:?}"
            );
            self.books.rounds.entry((payment, record.round())).or_insert(record.deadline);
            if let Sent::Plain { .. } = sent {
                self.clients.get_mut(&payment).unwrap().plain_try = record.round();
            }
        }
        let ending = move |world: &mut World, heard| {
            if world.senders[at].run == run {
                world.send(at, |sender, now| sender.hear(&call, heard, Default::default(), now));
            }
        };
        self.call(from, to, sent, deadline, Box::new(ending));
    }

    /// The transport. Each call ends once, by its deadline. It is doubled only if its caller hears nothing.
    pub fn call(&mut self, from: Address, to: Address, sent: Sent, deadline: Mono, ending: Ending) {
        (self.count, self.calls) = (self.count + 1, self.calls + 1);
        let (id, at) = (CallId(self.count), usize::from(to == self.receivers[1].address));
        self.endings.insert(id.0, ending);
        let is_old = self.has_old_peer && at == 1;
        let fault = self.is_faulty().then(|| self.rng.u8(..3));
        let is_down = self.receivers[at].process.is_none() && self.rng.bool();
        let (time, left) = (self.transit(), deadline - self.now);
        if self.unreachable == Some(at) {
            let heard = Heard::Unsent { why: "no path".to_owned(), may_pass: true };
            return self.after(time.min(left), move |world| world.end(id, heard));
        } else if fault == Some(0) || is_down {
            let heard = Heard::Unsent { why: "no path".to_owned(), may_pass: self.rng.u8(..8) > 0 };
            return self.after(time.min(left), move |world| world.end(id, heard));
        }
        // A session can end at any time, and leave the call on its way.
        let lost_in = if self.is_faulty() { left.min(time) } else { left };
        self.after(lost_in, move |world| world.end(id, Heard::Lost("no answer".to_owned())));
        let copies = match (fault, &sent) {
            (Some(1), _) => vec![],
            (Some(_), Sent::Call(..)) => vec![CallId(0); 2],
            _ => vec![id],
        };
        for id in copies {
            let (sent, mut time) = (sent.clone(), self.transit());
            if let (Sent::Call(_, body), Some(rate)) = (&sent, self.line_rate) {
                time += Duration::from_secs(body.len() as u64) / rate;
            }
            self.after(time, move |world| match sent {
                Sent::Call(..) if is_old => world.reply(id, Word::Arbiter(Arbiter::Nobody)),
                Sent::Call(question, body) => world.arrive(at, id, from, deadline, question, body),
                Sent::Plain { key, .. } => world.take_plain(id, payment_of(&key, from)),
            });
        }
    }

    fn arrive(
        &mut self,
        at: usize,
        id: CallId,
        from: Address,
        answer_by: Mono,
        question: Question,
        body: bytes::Bytes,
    ) {
        let Some(process) = &self.receivers[at].process else { return };
        if let Question::Describe = question {
            return self.reply(id, process.machine.describe());
        }
        let mut request = request_of(from, answer_by, question, body);
        request.until = if self.has_old_payers { Wall::NEVER } else { request.until };
        self.receive(at, |receiver, now| receiver.call(request, id, now));
    }

    /// A peer without calls books whatever comes.
    fn take_plain(&mut self, id: CallId, payment: Payment) {
        let deadline = self.clients[&payment].plain_try;
        self.books.decide(payment, deadline, State::Acknowledged);
        self.reply(id, Word::Decided(State::Acknowledged));
    }

    fn reply(&mut self, id: CallId, word: Word) {
        self.seen.insert(format!("word {}", variant(Ok::<_, ()>(word))));
        if !self.is_faulty() {
            let (word, time) = (Word::parse(&word.to_bytes(&[])).unwrap().0, self.transit());
            self.after(time, move |world| world.end(id, Heard::Word(word)));
        }
    }

    fn end(&mut self, id: CallId, heard: Heard) {
        self.endings.remove(&id.0).into_iter().for_each(|ending| ending(self, heard.clone()));
    }

    /// The application. It may act long after the gateway has given up, or has crashed.
    fn ask(&mut self, at: usize, job: JobId, request: Arc<Request>) {
        let run = self.receivers[at].run;
        let answer = move |world: &mut World, answer| {
            let time = world.delay(50);
            world.after(time, move |world| {
                if world.receivers[at].run == run {
                    world.receive(at, |receiver, now| receiver.hear(job, answer, now));
                }
            });
        };
        let fault = self.is_faulty().then(|| self.rng.u8(..4));
        if self.is_application_down {
            return answer(self, Answer::NotTaken(Why::Unreachable, "refused".to_owned()));
        }
        let is_deferred = (self.defers)(at, payment_of(&request.key.name, request.from).0);
        match fault.or((is_deferred && request.message.is_some()).then_some(0)) {
            Some(0 | 1) => return answer(self, Answer::NotTaken(Why::NotTaken, "429".to_owned())),
            Some(_) if self.has_proxy => {
                answer(self, Answer::NotTaken(Why::NotTaken, "503".into()))
            }
            Some(_) => answer(self, Answer::Unanswered("500".to_owned())),
            None => {}
        }
        let payment = payment_of(&request.key.name, request.from);
        let (now, random, transit) = (self.now, self.rng.f64(), self.transit());
        let time = self.workers.as_mut().map_or(transit, |it| it.take(now, random, payment.1));
        let busy_until = self.books.busy_until.entry(payment).or_default();
        *busy_until = (now + time).max(*busy_until);
        self.after(time, move |world| {
            let is_rejected = world.rng.usize(..5) == 0 && world.rejects;
            let verdict = if is_rejected { State::Rejected(409) } else { State::Acknowledged };
            let (deadline, verdict) = (request.deadline, request.message.as_ref().map(|_| verdict));
            let state = match verdict {
                _ if fault == Some(2) => return,
                _ if let Arbiter::Ledger(ledger) = request.arbiter => {
                    world.books.transact(ledger, payment, deadline, request.fingerprint, verdict)
                }
                Some(verdict) => {
                    world.books.decide(payment, deadline, verdict);
                    verdict
                }
                None => panic!("an application with no ledger was sent a DELETE"),
            };
            if fault.is_none() {
                answer(world, Answer::Decided(state, None));
            }
        });
    }
}

/// What a receiver reads in a call.
pub fn request_of(
    from: Address,
    answer_by: Mono,
    question: Question,
    body: bytes::Bytes,
) -> Request {
    let (arrival, question) =
        (Arrival { from, answer_by, networks: &[], body }, Question::parse(&question.to_bytes()));
    let request = arrival.call(question.unwrap(), |_, _| Ok(()));
    Arc::unwrap_or_clone(request.expect("a describe is no request").hashed())
}

/// How long it is until a poll and a sync that are not arranged yet.
fn plan<M: Machine>(
    process: &mut Process<M>,
    now: Mono,
    sync_time: Duration,
) -> (Option<Duration>, Option<Duration>) {
    let (time, seq) = process.machine.wanted();
    let is_new = |at: &Mono| process.polls_at.is_none_or(|set| set <= now || *at < set);
    let poll_at = time.filter(is_new);
    let is_due = seq.is_some() && process.syncs_at.is_none_or(|set| set <= now);
    let sync_at = is_due.then_some(now + sync_time);
    (process.polls_at, process.syncs_at) =
        (poll_at.or(process.polls_at), sync_at.or(process.syncs_at));
    (poll_at.map(|at| at - now), sync_at.map(|at| at - now))
}

fn variant(value: Result<impl std::fmt::Debug, impl std::fmt::Debug>) -> String {
    let text = value.map_or_else(|it| format!("{it:?}"), |it| format!("{it:?}"));
    text.split('(').next().unwrap().to_owned()
}
