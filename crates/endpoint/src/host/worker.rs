//! The thread that runs a host's driver for async callers.
//!
//! Its queues need no bound of their own: each command has a caller waiting for it or answers a
//! delivery, and deliveries count against their endpoint's inbox until they are answered.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use slotmap::{DefaultKey, Key, KeyData, SlotMap};
use tessa_clock::{Clock, Deadline, Mono, Now};
use tessa_path::{PeerPolicy, Policy};
use tokio::sync::{oneshot, watch};

use super::arrivals::{AnswerTime, Inbox};
use super::endings::{Endings, Waiter};
use super::mailbox::Mailbox;
use crate::engine::Recalled;
use crate::message::SWEEP_GAP;
use crate::{
    Address, Driver, EndpointId, EndpointOptions, Event, NotSent, NumberTaken, Reply, Status,
    Submission, Token, Witness,
};

/// How long receipts wait for the application, so that its acknowledgements can share their packet.
const PROMPT: Duration = Duration::from_micros(500);
/// The most commands between two turns. Larger lumps would have the threads along a message's way
/// take turns, and not work side by side.
const COMMANDS_PER_TURN: usize = 256;

type Connecting = oneshot::Sender<Result<(), NotSent>>;

pub(super) enum Command {
    Open(EndpointOptions, Inbox, watch::Sender<()>, oneshot::Sender<Result<Address, NumberTaken>>),
    StopReceiving(EndpointId),
    Close(EndpointId),
    Remove(EndpointId),
    /// It holds only during that life of the endpoint.
    SetPolicy(EndpointId, watch::Receiver<()>, Policy, std::sync::mpsc::Sender<()>),
    SetPeerPolicy(EndpointId, watch::Receiver<()>, Address, Option<PeerPolicy>),
    Connect(EndpointId, Address, Duration, Connecting),
    /// With its deadline, which the wait in this queue must not move.
    Send(Submission, Deadline, Option<Arc<dyn Witness>>, Waiter),
    Answer(Token, fn(&mut Driver, Token)),
    Acknowledge(Token, Reply),
    Status(oneshot::Sender<Status>),
    Stop,
}

pub(super) struct Worker {
    pub clock: Clock,
    pub recalled: Recalled,
    pub answer_time: Arc<AnswerTime>,
    mailbox: Arc<Mailbox<Command>>,
    thread: Option<JoinHandle<()>>,
}

impl Worker {
    pub fn start(mut driver: Driver) -> io::Result<Worker> {
        let recalled = driver.serve_another_thread(PROMPT);
        let (clock, mailbox) = (driver.clock().clone(), Arc::new(Mailbox::new(driver.waker())));
        let answer_time = Arc::<AnswerTime>::default();
        let mut state = State {
            driver,
            mailbox: Arc::clone(&mailbox),
            lives: BTreeMap::new(),
            inboxes: BTreeMap::new(),
            filled: Vec::new(),
            answer_time: Arc::clone(&answer_time),
            sweep_at: Mono::NEVER,
            sends: SlotMap::new(),
            endings: Endings::default(),
            connecting: BTreeMap::new(),
            closing: BTreeSet::new(),
        };
        let thread = std::thread::Builder::new().name("tessa-host".into()).spawn(move || {
            if let Err(error) = state.run() {
                tracing::error!(%error, "the host's socket failed");
                state.end_sends();
            }
        })?;
        Ok(Worker { clock, recalled, answer_time, mailbox, thread: Some(thread) })
    }

    /// If the thread has ended, the command is dropped, and whoever waits for its reply sees that.
    pub fn tell(&self, command: Command) {
        self.mailbox.post(command);
    }
}

/// Waits until the last acknowledgements have been sent.
impl Drop for Worker {
    fn drop(&mut self) {
        self.tell(Command::Stop);
        if self.thread.take().is_some_and(|thread| thread.join().is_err()) {
            tracing::error!("the host's thread panicked");
        }
    }
}

struct State {
    driver: Driver,
    mailbox: Arc<Mailbox<Command>>,
    /// Each is dropped when its endpoint has gone.
    lives: BTreeMap<EndpointId, watch::Sender<()>>,
    inboxes: BTreeMap<EndpointId, Inbox>,
    /// The endpoints for which this turn has gathered deliveries.
    filled: Vec<EndpointId>,
    answer_time: Arc<AnswerTime>,
    /// When some delivery may have waited too long.
    sweep_at: Mono,
    sends: SlotMap<DefaultKey, (EndpointId, Waiter)>,
    endings: Endings,
    /// The calls that wait, in the order of their deadlines. Each gets one event.
    connecting: BTreeMap<(EndpointId, Address), VecDeque<(Mono, Connecting)>>,
    closing: BTreeSet<EndpointId>,
}

/// However the thread ends, nobody waits for it for ever.
impl Drop for State {
    fn drop(&mut self) {
        self.mailbox.close();
    }
}

impl State {
    fn run(&mut self) -> io::Result<()> {
        let (mut commands, mut until) = (VecDeque::new(), Mono(0));
        loop {
            self.driver.turn(until.min(self.sweep_at))?;
            if until == Mono::NEVER {
                self.mailbox.wake_up();
            }
            self.publish_all();
            self.close();
            until = Mono(0);
            if commands.is_empty() && !self.mailbox.take_or_doze(&mut commands) {
                until = Mono::NEVER;
                continue;
            }
            let now = self.driver.clock().now();
            for command in commands.drain(..commands.len().min(COMMANDS_PER_TURN)) {
                if self.obey(command, now).is_break() {
                    self.driver.flush();
                    return Ok(());
                }
            }
        }
    }

    fn publish_all(&mut self) {
        let now = self.driver.clock().mono();
        while let Some(event) = self.driver.next_event_at(now) {
            self.publish(event);
        }
        self.endings.flush();
        for number in self.filled.drain(..) {
            let Some(inbox) = self.inboxes.get_mut(&number) else { continue };
            let unsent = inbox.flush(now, &mut self.sweep_at);
            unsent.into_iter().for_each(|delivery| self.driver.give_back(delivery.token));
        }
        if now >= self.sweep_at {
            let (needs, mut next) = (2 * self.answer_time.get(), Mono::NEVER);
            let late = self.inboxes.values().flat_map(|inbox| inbox.sweep(now, needs, &mut next));
            late.for_each(|token| self.driver.give_back(token));
            self.sweep_at = next.max(now + SWEEP_GAP);
        }
    }

    /// Tells each send what is known of it, before the thread ends.
    fn end_sends(&mut self) {
        self.inboxes.clear();
        self.lives.keys().for_each(|&number| self.driver.remove_endpoint(number));
        self.publish_all();
    }

    /// Closes the endpoints whose own sends have ended, and reports those that are gone.
    fn close(&mut self) {
        for number in std::mem::take(&mut self.closing) {
            if !self.driver.has_endpoint(number) {
                self.driver.flush();
                self.lives.remove(&number);
                continue;
            } else if !self.sends.values().any(|&(from, _)| from == number) {
                self.driver.close_endpoint(number);
            }
            self.closing.insert(number);
        }
    }

    fn publish(&mut self, event: Event) {
        match event {
            Event::Delivered(delivery) => match self.inboxes.get_mut(&delivery.to) {
                Some(inbox) => {
                    self.filled.extend(inbox.gathered.is_empty().then_some(delivery.to));
                    inbox.gathered.push(delivery);
                }
                None => self.driver.give_back(delivery.token),
            },
            Event::Settled(settled) => {
                self.driver.set_witness(settled.tag, None);
                if let Some((_, waiter)) = self.sends.remove(KeyData::from_ffi(settled.tag).into())
                {
                    self.endings.push(waiter, settled);
                }
            }
            Event::Connected { from, to, result } => {
                let calls = self.connecting.entry((from, to)).or_default();
                if let Some((_, reply)) = calls.pop_front() {
                    let _ = reply.send(result.map(drop));
                }
                if calls.is_empty() {
                    self.connecting.remove(&(from, to));
                }
            }
            Event::Transmitted { .. } | Event::Directory(_) => {}
        }
    }

    fn obey(&mut self, command: Command, now: Now) -> ControlFlow<()> {
        match command {
            Command::Open(options, inbox, alive, reply) => {
                let opened = self.driver.add_endpoint(options);
                match (reply.send(opened), opened) {
                    (Ok(()), Ok(address)) => {
                        self.inboxes.insert(address.endpoint, inbox);
                        self.lives.insert(address.endpoint, alive);
                    }
                    (Err(_), Ok(address)) => self.driver.remove_endpoint(address.endpoint),
                    (_, Err(_)) => {}
                }
            }
            Command::StopReceiving(number) => {
                self.inboxes.remove(&number);
                self.driver.stop_receiving(number);
            }
            Command::Close(number) => _ = self.closing.insert(number),
            Command::Remove(number) => {
                self.inboxes.remove(&number);
                self.lives.remove(&number);
                self.driver.remove_endpoint(number);
            }
            Command::SetPolicy(number, life, policy, reply) => {
                if life.has_changed().is_ok() {
                    self.driver.set_policy(number, policy);
                }
                let _ = reply.send(());
            }
            Command::SetPeerPolicy(number, life, peer, policy) => {
                if life.has_changed().is_ok() {
                    self.driver.set_peer_policy(number, peer, policy);
                }
            }
            Command::Connect(from, to, timeout, reply) => {
                let until = self.driver.clock().mono() + timeout;
                let calls = self.connecting.entry((from, to)).or_default();
                calls.insert(calls.partition_point(|it| it.0 <= until), (until, reply));
                self.driver.connect_within(from, to, timeout);
            }
            Command::Send(submission, deadline, witness, waiter) => {
                let tag = self.sends.insert((submission.from, waiter)).data().as_ffi();
                self.driver.set_witness(tag, witness);
                let timeout = self.driver.clock().mono_at(deadline) - now.mono;
                self.driver.submit_at(Submission { tag, timeout, ..submission }, now);
            }
            Command::Answer(token, with) => with(&mut self.driver, token),
            Command::Acknowledge(token, reply) => self.driver.reply(token, reply),
            Command::Status(reply) => drop(reply.send(self.driver.status())),
            Command::Stop => return ControlFlow::Break(()),
        }
        ControlFlow::Continue(())
    }
}
