//! The thread that runs a host's driver for async callers.
//!
//! Its queues need no bound of their own: each command has a caller waiting for it or answers a
//! delivery, and deliveries count against their endpoint's inbox until they are answered.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use slotmap::{DefaultKey, Key, KeyData, SlotMap};
use tessa_clock::{Clock, Mono, Now};
use tessa_path::Policy;
use tokio::sync::oneshot;

use super::arrivals::Inbox;
use super::mailbox::Mailbox;
use super::replies::{Replies, Reply};
use crate::engine::Recalled;
use crate::{
    Address, Driver, EndpointId, EndpointOptions, Event, NotSent, NumberTaken, Status, Submission,
    Token,
};

/// How long receipts wait for the application, so that its acknowledgements can share their packet.
const PROMPT: Duration = Duration::from_micros(500);
/// The most commands between two turns. Larger lumps would have the threads along a message's way
/// take turns, and not work side by side.
const COMMANDS_PER_TURN: usize = 256;

type Connecting = oneshot::Sender<Result<(), NotSent>>;

pub(super) enum Command {
    Open(EndpointOptions, Inbox, oneshot::Sender<Result<Address, NumberTaken>>),
    StopReceiving(EndpointId),
    Close(EndpointId, oneshot::Sender<()>),
    Remove(EndpointId),
    SetPolicy(EndpointId, Policy),
    Connect(EndpointId, Address, Duration, Connecting),
    /// With its deadline, which the wait in this queue must not move.
    Send(Submission, Mono, Reply),
    Answer(Token, fn(&mut Driver, Token)),
    Status(oneshot::Sender<Status>),
    Stop,
}

pub(super) struct Worker {
    pub clock: Clock,
    pub recalled: Recalled,
    mailbox: Arc<Mailbox<Command>>,
    thread: Option<JoinHandle<()>>,
}

impl Worker {
    pub fn start(mut driver: Driver) -> io::Result<Worker> {
        let recalled = driver.serve_another_thread(PROMPT);
        let (clock, mailbox) = (driver.clock().clone(), Arc::new(Mailbox::new(driver.waker())));
        let mut state = State {
            driver,
            mailbox: Arc::clone(&mailbox),
            inboxes: BTreeMap::new(),
            filled: Vec::new(),
            sends: SlotMap::new(),
            replies: Replies::default(),
            connecting: BTreeMap::new(),
            closing: BTreeMap::new(),
        };
        let thread = std::thread::Builder::new().name("tessa-host".into()).spawn(move || {
            if let Err(error) = state.run() {
                tracing::error!(%error, "the host's socket failed");
            }
        })?;
        Ok(Worker { clock, recalled, mailbox, thread: Some(thread) })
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
    inboxes: BTreeMap<EndpointId, Inbox>,
    /// The endpoints for which this turn has gathered deliveries.
    filled: Vec<EndpointId>,
    sends: SlotMap<DefaultKey, (EndpointId, Reply)>,
    replies: Replies,
    connecting: BTreeMap<(EndpointId, Address), Vec<Connecting>>,
    closing: BTreeMap<EndpointId, oneshot::Sender<()>>,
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
            self.driver.turn(until)?;
            if until == Mono::NEVER {
                self.mailbox.wake_up();
            }
            let now = self.driver.clock().mono();
            while let Some(event) = self.driver.next_event_at(now) {
                self.publish(event);
            }
            self.replies.flush();
            for number in self.filled.drain(..) {
                let unsent = self.inboxes.get_mut(&number).map(Inbox::flush).unwrap_or_default();
                unsent.into_iter().for_each(|delivery| self.driver.give_back(delivery.token));
            }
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

    /// Closes the endpoints whose own sends have ended, and reports those that are gone.
    fn close(&mut self) {
        for (number, reply) in std::mem::take(&mut self.closing) {
            if !self.driver.has_endpoint(number) {
                self.driver.flush();
                let _ = reply.send(());
                continue;
            } else if !self.sends.values().any(|&(from, _)| from == number) {
                self.driver.close_endpoint(number);
            }
            self.closing.insert(number, reply);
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
                if let Some((_, reply)) = self.sends.remove(KeyData::from_ffi(settled.tag).into()) {
                    self.replies.push(reply, settled);
                }
            }
            Event::Connected { from, to, result } => {
                for reply in self.connecting.remove(&(from, to)).unwrap_or_default() {
                    let _ = reply.send(result.clone().map(drop));
                }
            }
            Event::Transmitted { .. } | Event::Directory(_) => {}
        }
    }

    fn obey(&mut self, command: Command, now: Now) -> ControlFlow<()> {
        match command {
            Command::Open(options, inbox, reply) => {
                let opened = self.driver.add_endpoint(options);
                match (reply.send(opened), opened) {
                    (Ok(()), Ok(address)) => drop(self.inboxes.insert(address.endpoint, inbox)),
                    (Err(_), Ok(address)) => self.driver.remove_endpoint(address.endpoint),
                    (_, Err(_)) => {}
                }
            }
            Command::StopReceiving(number) => {
                self.inboxes.remove(&number);
                self.driver.stop_receiving(number);
            }
            Command::Close(number, reply) => drop(self.closing.insert(number, reply)),
            Command::Remove(number) => {
                self.inboxes.remove(&number);
                self.driver.remove_endpoint(number);
            }
            Command::SetPolicy(number, policy) => self.driver.set_policy(number, policy),
            Command::Connect(from, to, timeout, reply) => {
                self.connecting.entry((from, to)).or_default().push(reply);
                self.driver.connect_within(from, to, timeout);
            }
            Command::Send(submission, deadline, reply) => {
                let tag = self.sends.insert((submission.from, reply)).data().as_ffi();
                let timeout = deadline - now.mono;
                self.driver.submit_at(Submission { tag, timeout, ..submission }, now);
            }
            Command::Answer(token, with) => with(&mut self.driver, token),
            Command::Status(reply) => drop(reply.send(self.driver.status())),
            Command::Stop => return ControlFlow::Break(()),
        }
        ControlFlow::Continue(())
    }
}
