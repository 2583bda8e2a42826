//! A thread that runs one of a host's lanes for async callers.
//!
//! Its queues need no bound of their own: each command has a caller waiting for it or answers a
//! delivery, and deliveries count against their endpoint's inbox until they are answered.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use slotmap::{DefaultKey, Key, KeyData, SlotMap};
use tessa_clock::{Deadline, Mono, Now};
use tessa_path::{PeerPolicy, Policy};
use tokio::sync::{oneshot, watch};

use super::arrivals::{Arrivals, Inbox};
use super::crew::Desk;
use super::endings::{Endings, Waiter};
use crate::driver::lanes::{Lane, LaneId};
use crate::message::SWEEP_GAP;
use crate::tally::Tally;
use crate::{
    Address, EndpointId, EndpointOptions, Engine, Event, NotSent, Reply, Status, Submission, Token,
    Witness,
};

/// The most commands between two turns. Larger lumps would have the threads along a message's way
/// take turns, and not work side by side.
const COMMANDS_PER_TURN: usize = 256;

type Connecting = oneshot::Sender<Result<(), NotSent>>;

pub(super) enum Command {
    Open(Box<EndpointOptions>, Arc<Arrivals>, watch::Sender<()>, oneshot::Sender<()>),
    StopReceiving(EndpointId),
    Abandon(EndpointId, fn(&[u8]) -> bool),
    Close(EndpointId),
    Remove(EndpointId),
    /// It holds only during that life of the endpoint. The last is dropped once the policy binds.
    SetPolicy(EndpointId, watch::Receiver<()>, Policy, std::sync::mpsc::Sender<()>),
    SetPeerPolicy(EndpointId, watch::Receiver<()>, Address, Option<PeerPolicy>),
    Prefer(EndpointId, Address, Option<PeerPolicy>),
    Connect(EndpointId, Address, Duration, Connecting),
    /// With its deadline, which the wait in this queue must not move. Its tag is 0, unless it can be withdrawn.
    Send(Submission, Deadline, Option<Arc<dyn Witness>>, Waiter),
    /// The send that came with this tag.
    Withdraw(u64),
    Answer(Token, fn(&mut Engine, Token)),
    Acknowledge(Token, Reply),
    IsAwaited(Token, oneshot::Sender<bool>),
    Status(oneshot::Sender<Status>),
    Trust(super::trust::Look),
    Order(Order),
}

/// A command about the threads themselves, which ends a [`Worker::run`].
pub(super) enum Order {
    /// Start the side lanes.
    Fork,
    /// Share all members out among them.
    Spread(oneshot::Sender<()>),
    Stop,
}

pub(super) struct Worker<L> {
    pub lane: L,
    id: LaneId,
    pub desk: Arc<Desk>,
    commands: VecDeque<Command>,
    /// Each is dropped when its endpoint has gone from this lane.
    lives: BTreeMap<EndpointId, watch::Sender<()>>,
    inboxes: BTreeMap<EndpointId, Inbox>,
    /// The endpoints for which this turn has gathered deliveries.
    filled: Vec<EndpointId>,
    /// When some delivery may have waited too long.
    sweep_at: Mono,
    /// Each with the tag that it came with. The engine knows it by its key.
    sends: SlotMap<DefaultKey, (EndpointId, Waiter, u64)>,
    sending: Tally,
    withdrawable: HashMap<u64, (DefaultKey, Address)>,
    endings: Endings,
    /// The calls that wait, in the order of their deadlines. Each gets one event.
    connecting: BTreeMap<(EndpointId, Address), VecDeque<(Mono, Connecting)>>,
    closing: BTreeSet<EndpointId>,
    /// Those of them that the engine has yet to close, and whose last send may have ended.
    drained: Vec<EndpointId>,
}

/// However the thread ends, nobody waits for it for ever.
impl<L> Drop for Worker<L> {
    fn drop(&mut self) {
        self.desk.mailbox.close();
    }
}

impl<L: Lane> Worker<L> {
    pub fn new(lane: L, id: LaneId, desk: Arc<Desk>) -> Worker<L> {
        let (lives, inboxes, filled, sends, endings, connecting, closing) = Default::default();
        let (commands, sweep_at) = (VecDeque::new(), Mono::NEVER);
        Worker {
            lane,
            id,
            desk,
            commands,
            lives,
            inboxes,
            filled,
            sweep_at,
            sends,
            sending: Tally::default(),
            withdrawable: HashMap::default(),
            endings,
            connecting,
            closing,
            drained: Vec::new(),
        }
    }

    /// What makes the worker of a lane that is forked now, with this one's endpoints.
    pub fn heir<S: Lane>(
        &self,
        id: LaneId,
        desk: Arc<Desk>,
    ) -> impl FnOnce(S) -> Worker<S> + use<L, S> {
        let (lives, closing) = (self.lives.clone(), self.closing.clone());
        let ends =
            Vec::from_iter(self.inboxes.iter().map(|(&number, it)| (number, it.arrivals.clone())));
        move |lane| {
            let mut heir = Worker::new(lane, id, desk);
            heir.inboxes.extend(ends.into_iter().map(|(number, it)| (number, Inbox::new(it, id))));
            heir.drained.extend(&closing);
            (heir.lives, heir.closing) = (lives, closing);
            heir
        }
    }

    /// Works until it meets an order, or the lane `needs_attention`.
    pub fn run(&mut self, needs_attention: impl Fn(&L) -> bool) -> io::Result<Option<Order>> {
        let mut until = Mono(0);
        while !needs_attention(&self.lane) {
            self.lane.turn(until.min(self.sweep_at))?;
            if until == Mono::NEVER {
                self.desk.mailbox.wake_up();
            }
            self.publish_all();
            self.close();
            until = Mono(0);
            if self.commands.is_empty() && !self.desk.mailbox.take_or_doze(&mut self.commands) {
                until = Mono::NEVER;
                continue;
            }
            let now = self.lane.clock().now();
            for _ in 0..COMMANDS_PER_TURN {
                let Some(command) = self.commands.pop_front() else { break };
                if let ControlFlow::Break(order) = self.obey(command, now) {
                    self.lane.flush();
                    return Ok(Some(order));
                }
            }
        }
        Ok(None)
    }

    fn publish_all(&mut self) {
        let now = self.lane.clock().mono();
        while let Some(event) = self.lane.next_event_at(now) {
            self.publish(event);
        }
        self.endings.flush();
        for number in self.filled.drain(..) {
            let Some(inbox) = self.inboxes.get_mut(&number) else { continue };
            let unsent = inbox.flush(now, &mut self.sweep_at);
            unsent.into_iter().for_each(|delivery| self.lane.engine().give_back(delivery.token));
        }
        if now >= self.sweep_at {
            let (needs, mut next) = (2 * self.desk.answer_time.get(), Mono::NEVER);
            let late = self.inboxes.values().flat_map(|inbox| inbox.sweep(now, needs, &mut next));
            late.for_each(|token| self.lane.engine().give_back(token));
            self.sweep_at = next.max(now + SWEEP_GAP);
        }
    }

    /// Tells each send what is known of it, before the thread ends.
    pub fn fail(&mut self, error: &io::Error) {
        tracing::error!(%error, "the host's socket failed");
        self.inboxes.clear();
        let now = self.lane.clock().now();
        self.lives.keys().for_each(|&number| self.lane.engine().remove_endpoint(number, now));
        self.publish_all();
    }

    /// Closes the endpoints whose own sends have ended, and reports those that are gone.
    fn close(&mut self) {
        if self.closing.is_empty() {
            return;
        }
        for number in std::mem::take(&mut self.drained) {
            if !self.sending.has_any(number) {
                self.change(|engine, now| engine.close_endpoint(number, now));
            }
        }
        if self.lane.engine().endpoint_count() < self.lives.len() {
            self.lane.flush();
            let engine = self.lane.engine();
            for gone in self.closing.extract_if(.., |&it| !engine.has_endpoint(it)) {
                self.lives.remove(&gone);
            }
        }
    }

    /// Calls `change` with a fresh reading of the time.
    fn change<T>(&mut self, change: impl FnOnce(&mut Engine, Now) -> T) -> T {
        let now = self.lane.clock().now();
        change(self.lane.trusting_engine(now), now)
    }

    fn publish(&mut self, event: Event) {
        match event {
            Event::Delivered(delivery) => match self.inboxes.get_mut(&delivery.to) {
                Some(inbox) => {
                    self.filled.extend(inbox.gathered.is_empty().then_some(delivery.to));
                    inbox.gathered.push(delivery);
                }
                None => self.lane.engine().give_back(delivery.token),
            },
            Event::Settled(settled) => {
                self.lane.engine().set_witness(settled.tag, None);
                let key = KeyData::from_ffi(settled.tag).into();
                if let Some((from, waiter, tag)) = self.sends.remove(key) {
                    self.sending.remove(from);
                    if self.closing.contains(&from) && !self.sending.has_any(from) {
                        self.drained.push(from);
                    }
                    if tag != 0 {
                        self.withdrawable.remove(&tag);
                    }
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

    fn obey(&mut self, command: Command, now: Now) -> ControlFlow<Order> {
        match command {
            Command::Open(options, arrivals, alive, reply) => {
                let opened = self.change(|engine, now| engine.add_endpoint(*options, now));
                let number = opened.expect("a number is given out once it is free").endpoint;
                self.inboxes.insert(number, Inbox::new(arrivals, self.id));
                self.lives.insert(number, alive);
                let _ = reply.send(());
            }
            Command::StopReceiving(number) => {
                self.inboxes.remove(&number);
                self.change(|engine, now| engine.stop_receiving(number, now));
            }
            Command::Abandon(number, is_moot) => {
                self.change(|engine, now| engine.abandon(number, is_moot, now));
            }
            Command::Close(number) => {
                self.closing.insert(number);
                self.drained.push(number);
            }
            Command::Remove(number) => {
                self.inboxes.remove(&number);
                self.lives.remove(&number);
                self.change(|engine, now| engine.remove_endpoint(number, now));
            }
            Command::SetPolicy(number, life, policy, _bound) => {
                if life.has_changed().is_ok() {
                    self.change(|engine, now| engine.set_policy(number, policy, now));
                }
            }
            Command::SetPeerPolicy(number, life, peer, policy) => {
                if life.has_changed().is_ok() {
                    self.change(|engine, now| engine.set_peer_policy(number, peer, policy, now));
                }
            }
            Command::Prefer(number, peer, policy) => {
                self.change(|engine, now| engine.prefer(number, peer, policy, now));
            }
            Command::Connect(from, to, timeout, reply) => {
                let until = self.lane.clock().mono() + timeout;
                let calls = self.connecting.entry((from, to)).or_default();
                calls.insert(calls.partition_point(|it| it.0 <= until), (until, reply));
                self.change(|engine, now| engine.connect(from, to, timeout, now));
            }
            Command::Send(submission, deadline, witness, waiter) => {
                let key = self.sends.insert((submission.from, waiter, submission.tag));
                self.sending.add(submission.from);
                if submission.tag != 0 {
                    self.withdrawable.insert(submission.tag, (key, submission.to));
                }
                let tag = key.data().as_ffi();
                self.lane.engine().set_witness(tag, witness);
                let timeout = self.lane.clock().mono_at(deadline) - now.mono;
                self.lane.submit_at(Submission { tag, timeout, ..submission }, now);
            }
            Command::Withdraw(tag) => {
                if let Some((key, to)) = self.withdrawable.remove(&tag) {
                    self.lane.engine().withdraw(self.sends[key].0, to, key.data().as_ffi(), now);
                }
            }
            Command::Answer(token, with) => with(self.lane.engine(), token),
            Command::Acknowledge(token, reply) => self.lane.engine().reply(token, reply),
            Command::IsAwaited(token, reply) => {
                _ = reply.send(self.lane.engine().is_awaited(token, now))
            }
            Command::Status(reply) => drop(reply.send(self.lane.status())),
            Command::Trust(look) => {
                let (signer, trust) = self.lane.trust(now);
                look(signer, trust);
            }
            Command::Order(order) => return ControlFlow::Break(order),
        }
        ControlFlow::Continue(())
    }
}
