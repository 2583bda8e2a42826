//! The thread that runs a host's driver for async callers.
//!
//! Its queues need no bound of their own: each command has a caller waiting for it or answers a
//! delivery, and deliveries count against their endpoint's inbox until they are answered.

use std::collections::BTreeMap;
use std::io;
use std::ops::ControlFlow;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use tessa_clock::{Clock, Mono};
use tessa_path::Policy;
use tokio::sync::mpsc::UnboundedSender;
use tokio::sync::oneshot;

use crate::{
    Address, Delivery, Driver, EndpointId, EndpointOptions, Event, NotSent, NumberTaken, Settled,
    Status, Submission, Token, Waker,
};

/// How long receipts wait for the application, so that its acknowledgements can share their packet.
const PROMPT: Duration = Duration::from_micros(500);
/// The most commands between two turns.
const COMMANDS_PER_TURN: usize = 1024;

type Connecting = oneshot::Sender<Result<(), NotSent>>;

pub(super) enum Command {
    Open(EndpointOptions, UnboundedSender<Delivery>, oneshot::Sender<Result<Address, NumberTaken>>),
    StopReceiving(EndpointId),
    Close(EndpointId, oneshot::Sender<()>),
    Remove(EndpointId),
    SetPolicy(EndpointId, Policy),
    Connect(EndpointId, Address, Duration, Connecting),
    /// With its deadline, which the wait in this queue must not move.
    Send(Submission, Mono, oneshot::Sender<Settled>),
    Answer(Token, fn(&mut Driver, Token)),
    Status(oneshot::Sender<Status>),
    Stop,
}

pub(super) struct Worker {
    pub clock: Clock,
    commands: mpsc::Sender<Command>,
    waker: Waker,
    /// Whether the thread will look at its commands without being woken again.
    alerted: Arc<AtomicBool>,
    thread: Option<JoinHandle<()>>,
}

impl Worker {
    pub fn start(driver: Driver) -> io::Result<Worker> {
        let (commands, queue) = mpsc::channel();
        let (waker, alerted) = (driver.waker(), Arc::new(AtomicBool::new(false)));
        let clock = driver.clock().clone();
        let mut state = State {
            driver,
            inboxes: BTreeMap::new(),
            sends: HashMap::default(),
            connecting: BTreeMap::new(),
            closing: BTreeMap::new(),
            next_tag: 0,
            unanswered: 0,
        };
        let flag = Arc::clone(&alerted);
        let thread = std::thread::Builder::new().name("tessa-host".into()).spawn(move || {
            if let Err(error) = state.run(&queue, &flag) {
                tracing::error!(%error, "the host's socket failed");
            }
        })?;
        Ok(Worker { clock, commands, waker, alerted, thread: Some(thread) })
    }

    /// If the thread has ended, the command is dropped, and whoever waits for its reply sees that.
    pub fn tell(&self, command: Command) {
        if self.commands.send(command).is_ok() && !self.alerted.swap(true, Ordering::SeqCst) {
            self.waker.wake();
        }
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
    inboxes: BTreeMap<EndpointId, UnboundedSender<Delivery>>,
    sends: HashMap<u64, (EndpointId, oneshot::Sender<Settled>)>,
    connecting: BTreeMap<(EndpointId, Address), Vec<Connecting>>,
    closing: BTreeMap<EndpointId, oneshot::Sender<()>>,
    next_tag: u64,
    /// Deliveries of this turn that the application has not answered yet.
    unanswered: usize,
}

impl State {
    fn run(&mut self, commands: &mpsc::Receiver<Command>, alerted: &AtomicBool) -> io::Result<()> {
        let mut until = Mono(0);
        loop {
            self.driver.turn(until)?;
            self.unanswered = 0;
            while let Some(event) = self.driver.next_event() {
                self.publish(event);
            }
            self.close();
            alerted.store(false, Ordering::SeqCst);
            let prompt_until = Instant::now() + PROMPT;
            until = Mono(0);
            for _ in 0..COMMANDS_PER_TURN {
                let command = match self.unanswered {
                    0 => commands.try_recv().ok(),
                    _ => commands.recv_timeout(prompt_until - Instant::now()).ok(),
                };
                let Some(command) = command else {
                    until = Mono::NEVER;
                    break;
                };
                if self.obey(command).is_break() {
                    self.driver.flush();
                    return Ok(());
                }
            }
            self.close();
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
            Event::Delivered(delivery) => {
                let token = delivery.token;
                if self.inboxes.get(&delivery.to).is_some_and(|inbox| inbox.send(delivery).is_ok())
                {
                    self.unanswered += 1;
                } else {
                    self.driver.give_back(token);
                }
            }
            Event::Settled(settled) => {
                if let Some((_, reply)) = self.sends.remove(&settled.tag) {
                    // The caller may have stopped waiting.
                    let _ = reply.send(settled);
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

    fn obey(&mut self, command: Command) -> ControlFlow<()> {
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
                self.next_tag += 1;
                self.sends.insert(self.next_tag, (submission.from, reply));
                let timeout = deadline - self.driver.clock().mono();
                self.driver.submit(Submission { tag: self.next_tag, timeout, ..submission });
            }
            Command::Answer(token, with) => {
                self.unanswered = self.unanswered.saturating_sub(1);
                with(&mut self.driver, token);
            }
            Command::Status(reply) => drop(reply.send(self.driver.status())),
            Command::Stop => return ControlFlow::Break(()),
        }
        ControlFlow::Continue(())
    }
}
