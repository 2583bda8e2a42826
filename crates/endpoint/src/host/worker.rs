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
use tessa_clock::Mono;
use tessa_path::Policy;
use tokio::sync::mpsc::UnboundedSender;
use tokio::sync::oneshot;

use crate::{
    Address, Delivery, Driver, EndpointId, EndpointOptions, Event, NumberTaken, Settled, Stats,
    Submission, Token, Waker,
};

/// How long receipts wait for the application, so that its acknowledgements can share their packet.
const PROMPT: Duration = Duration::from_micros(500);
/// The most commands between two turns.
const COMMANDS_PER_TURN: usize = 1024;

pub(super) enum Command {
    Open(EndpointOptions, UnboundedSender<Delivery>, oneshot::Sender<Result<Address, NumberTaken>>),
    Close(EndpointId),
    SetPolicy(EndpointId, Policy),
    Send(Submission, oneshot::Sender<Settled>),
    Acknowledge(Token),
    Discard(Token),
    Stats(oneshot::Sender<Stats>),
    Stop,
}

pub(super) struct Worker {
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
        let (inboxes, sends) = (BTreeMap::new(), HashMap::default());
        let mut state = State { driver, inboxes, sends, next_tag: 0, unanswered: 0 };
        let flag = Arc::clone(&alerted);
        let thread = std::thread::Builder::new().name("tessa-host".into()).spawn(move || {
            if let Err(error) = state.run(&queue, &flag) {
                tracing::error!(%error, "the host's socket failed");
            }
        })?;
        Ok(Worker { commands, waker, alerted, thread: Some(thread) })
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
    sends: HashMap<u64, oneshot::Sender<Settled>>,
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
        }
    }

    fn publish(&mut self, event: Event) {
        match event {
            Event::Delivered(delivery) => {
                let token = delivery.token;
                match self.inboxes.get(&delivery.to).map(|inbox| inbox.send(delivery)) {
                    Some(Ok(())) => self.unanswered += 1,
                    _ => self.driver.discard(token),
                }
            }
            Event::Settled(settled) => {
                if let Some(reply) = self.sends.remove(&settled.tag) {
                    // The caller may have stopped waiting.
                    let _ = reply.send(settled);
                }
            }
            Event::Connected { .. } | Event::Transmitted { .. } | Event::Directory(_) => {}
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
            Command::Close(number) => {
                self.inboxes.remove(&number);
                self.driver.remove_endpoint(number);
            }
            Command::SetPolicy(number, policy) => self.driver.set_policy(number, policy),
            Command::Send(submission, reply) => {
                self.next_tag += 1;
                self.sends.insert(self.next_tag, reply);
                self.driver.submit(Submission { tag: self.next_tag, ..submission });
            }
            Command::Acknowledge(token) => {
                self.unanswered = self.unanswered.saturating_sub(1);
                self.driver.acknowledge(token);
            }
            Command::Discard(token) => self.driver.discard(token),
            Command::Stats(reply) => drop(reply.send(self.driver.stats())),
            Command::Stop => return ControlFlow::Break(()),
        }
        ControlFlow::Continue(())
    }
}
