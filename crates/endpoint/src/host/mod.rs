//! The async interface: a [`Host`] and its [`Endpoint`]s.

mod arrivals;
mod bulk;
mod crew;
mod endings;
mod numbers;
mod outcome;
mod received;
mod trust;
mod withdrawal;
mod worker;

use std::future::pending;
use std::num::NonZeroUsize;
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use tessa_clock::Deadline;
use tessa_path::{PeerPolicy, Policy};
use tokio::sync::{oneshot, watch};

use self::arrivals::Arrivals;
use self::bulk::Bulk;
pub use self::bulk::Priority;
use self::crew::Crew;
use self::numbers::Numbers;
pub use self::outcome::{Acknowledged, Report, SendError, Unsettled};
pub use self::received::{Message, Pending, Permit};
use self::withdrawal::Withdrawal;
use self::worker::{Command, Order};
use crate::driver::lanes::FIRST;
use crate::message::DEFAULT_TIMEOUT;
use crate::{
    Address, Driver, EndpointOptions, Engine, HostOptions, MAX_THREADS, NotSent, NumberTaken,
    OpenError, Outcome, Reply, SharedPath, Stats, Status, Submission, Unknown, Witness,
};

/// How long a send waits, at first and at most, before it offers a busy host its message again.
const BUSY_PAUSE: (Duration, Duration) = (Duration::from_millis(2), Duration::from_millis(100));

/// One process's place in a member network: a socket, and the paths that its endpoints share.
///
/// It works on a thread of its own, and on [several](HostOptions::threads) once it is busy. They end when the
/// host and all its endpoints are dropped.
#[derive(Clone)]
pub struct Host {
    resolver: crate::Resolver,
    crew: Arc<Crew>,
    numbers: Arc<Numbers>,
}

/// Sends and receives messages under one address and policy, with its host's key.
///
/// Dropping it closes it at once. For a planned stop, [`close`](Self::close) it first.
pub struct Endpoint {
    crew: Arc<Crew>,
    numbers: Arc<Numbers>,
    address: Address,
    deliveries: Arc<Arrivals>,
    is_stopped: AtomicBool,
    is_closed: AtomicBool,
    /// Ends when the host has removed it. Its number may then be another endpoint's.
    life: watch::Receiver<()>,
    bulk: Bulk,
}

/// How one message is sent.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SendOptions {
    /// How long to keep trying, any wait for room included. By default, [`DEFAULT_TIMEOUT`].
    pub timeout: Duration,
    /// If it is not on its way when only so much of the timeout remains, it ends as not sent. That
    /// leaves time to try another receiver.
    pub reserve: Duration,
    /// Whether it goes on two paths at once, which share as little as the topology allows.
    pub protected: bool,
    /// Whether it yields to other messages.
    pub priority: Priority,
    /// At most [`MAX_LABEL`](crate::MAX_LABEL) bytes that travel with the body, such as its type.
    pub label: Bytes,
}

impl Default for SendOptions {
    fn default() -> SendOptions {
        SendOptions {
            timeout: DEFAULT_TIMEOUT,
            reserve: Duration::ZERO,
            protected: false,
            priority: Priority::Normal,
            label: Bytes::new(),
        }
    }
}

/// How one message is sent, with its times fixed as instants.
#[derive(Clone, Debug)]
pub struct Terms {
    /// Until when to keep trying, any wait for room included.
    pub deadline: Deadline,
    /// If it is not on its way by then, it ends as not sent. That leaves time to try another receiver.
    pub leave_by: Deadline,
    /// Whether it goes on two paths at once, which share as little as the topology allows.
    pub protected: bool,
    /// Whether it yields to other messages.
    pub priority: Priority,
    /// At most [`MAX_LABEL`](crate::MAX_LABEL) bytes that travel with the body, such as its type.
    pub label: Bytes,
    /// Is told of each path before the message takes it.
    pub witness: Option<Arc<dyn Witness>>,
}

impl Terms {
    /// With no reserve, no protection, no label and no witness.
    pub fn by(deadline: Deadline) -> Terms {
        let (protected, priority, label, witness) = Default::default();
        Terms { deadline, leave_by: deadline, protected, priority, label, witness }
    }
}

/// Why an endpoint cannot be opened or used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum HostError {
    /// Its number is in use.
    #[error(transparent)]
    NumberTaken(#[from] NumberTaken),
    /// The host's socket has failed. The log says how.
    #[error("the host has stopped, because its socket failed")]
    Stopped,
    /// It has been told to stop receiving.
    #[error("the endpoint is closed")]
    Closed,
}

impl Host {
    /// Joins the network whose folder is `netdir`, on a free port.
    pub fn open(netdir: impl AsRef<Path>) -> Result<Host, OpenError> {
        Host::open_with(netdir, HostOptions::default())
    }

    /// Joins the network whose folder is `netdir`.
    pub fn open_with(netdir: impl AsRef<Path>, options: HostOptions) -> Result<Host, OpenError> {
        let cores = || std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
        let threads = match options.threads {
            Some(asked) if asked.get() > MAX_THREADS => return Err(OpenError::Threads(asked)),
            asked => asked.map_or_else(cores, NonZeroUsize::get).min(MAX_THREADS),
        };
        let mut driver = Driver::open(netdir, options)?;
        driver.diagnose(true);
        let resolver = driver.names.resolver(driver.waker());
        Ok(Host {
            resolver,
            crew: Arc::new(Crew::start(driver, threads)?),
            numbers: Arc::default(),
        })
    }

    /// Opens an endpoint.
    pub async fn endpoint(&self, options: EndpointOptions) -> Result<Endpoint, HostError> {
        let (alive, life) = watch::channel(());
        let number = self.numbers.take(options.number, life.clone())?;
        let options = Box::new(EndpointOptions { number: Some(number), ..options });
        // If the caller stops waiting, dropping this removes it again.
        let endpoint = Endpoint {
            crew: Arc::clone(&self.crew),
            numbers: Arc::clone(&self.numbers),
            address: Address { endpoint: number, ..self.crew.address },
            deliveries: Arc::default(),
            is_stopped: false.into(),
            is_closed: false.into(),
            life,
            bulk: Bulk::new(),
        };
        let arrivals = &endpoint.deliveries;
        self.ask_all(|reply| {
            Command::Open(options.clone(), arrivals.clone(), alive.clone(), reply)
        })
        .await?;
        Ok(endpoint)
    }

    /// Starts all its threads now, and shares the members out among them.
    ///
    /// A host does that by itself within a second or two of being busy, at the price of a handshake for each
    /// session that moves. Call this before the sessions open, if a peak may come faster.
    pub async fn spread(&self) -> Result<(), HostError> {
        let (reply, answer) = oneshot::channel();
        self.crew.tell(FIRST, Command::Order(Order::Spread(reply)));
        answer.await.map_err(|_| HostError::Stopped)
    }

    /// Each lane's answer to a command, beginning with the first's.
    async fn ask_all<T>(
        &self,
        command: impl Fn(oneshot::Sender<T>) -> Command,
    ) -> Result<(T, Vec<T>), HostError> {
        let mut awaited = Vec::new();
        self.crew.tell_all(|| {
            let (reply, answer) = oneshot::channel();
            awaited.push(answer);
            command(reply)
        });
        let first = awaited.remove(FIRST).await.map_err(|_| HostError::Stopped)?;
        let mut others = Vec::new();
        for answer in awaited {
            // One that could not be started gives none, and has no members.
            others.extend(answer.await);
        }
        Ok((first, others))
    }

    /// Says what names resolve to. From the first call on, the host keeps a copy of all of them.
    pub fn resolver(&self) -> crate::Resolver {
        self.resolver.clone().start()
    }

    /// Counts since the host started.
    pub async fn stats(&self) -> Result<Stats, HostError> {
        Ok(self.status().await?.stats)
    }

    /// Those counts, its sessions, its routes and the links that it avoids.
    pub async fn status(&self) -> Result<Status, HostError> {
        let (mut status, others) = self.ask_all(Command::Status).await?;
        others.into_iter().for_each(|other| status.absorb(other));
        Ok(status)
    }
}

impl Endpoint {
    /// Where others reach it.
    pub fn address(&self) -> Address {
        self.address
    }

    /// Sends one message of up to 16 MiB, and tries for [`DEFAULT_TIMEOUT`].
    ///
    /// Sends may run at the same time, and then arrive in any order. Dropping the future does not
    /// call the message back.
    pub async fn send(
        &self,
        to: Address,
        body: impl Into<Bytes>,
    ) -> Result<Acknowledged, SendError> {
        self.send_within(to, body, DEFAULT_TIMEOUT).await
    }

    /// Like [`send`](Self::send), but tries for `timeout`. That includes any wait for room.
    pub async fn send_within(
        &self,
        to: Address,
        body: impl Into<Bytes>,
        timeout: Duration,
    ) -> Result<Acknowledged, SendError> {
        self.send_with(to, body, SendOptions { timeout, ..SendOptions::default() }).await
    }

    /// Like [`send`](Self::send), with `options`.
    pub async fn send_with(
        &self,
        to: Address,
        body: impl Into<Bytes>,
        SendOptions { timeout, reserve, protected, priority, label }: SendOptions,
    ) -> Result<Acknowledged, SendError> {
        let deadline = Deadline::after(timeout);
        let terms = Terms {
            deadline,
            leave_by: deadline - reserve,
            protected,
            priority,
            label,
            witness: None,
        };
        self.send_by(to, body, terms).await.result
    }

    /// Like [`send_with`](Self::send_with), but no pause can move its deadline, and every outcome
    /// comes with its paths.
    pub async fn send_by(&self, to: Address, body: impl Into<Bytes>, terms: Terms) -> Report {
        let plain = Submission::new(self.address.endpoint, to, body);
        self.submit(plain, terms, pending(), Acknowledged::new).await
    }

    /// Like [`send_by`](Self::send_by), but no more of it is sent once its name has gone
    /// [`astray`](crate::Resolver::astray), or the future is dropped. It is then not sent, or unknown if it has left whole.
    pub async fn send_until(
        &self,
        to: Address,
        body: impl Into<Bytes>,
        terms: Terms,
        astray: impl Future<Output = ()>,
    ) -> Report {
        let plain = Submission::new(self.address.endpoint, to, body);
        let plain = Submission { tag: Withdrawal::new_tag(), ..plain };
        self.submit(plain, terms, astray, Acknowledged::new).await
    }

    /// Like [`send_by`](Self::send_by), but the acknowledgement carries the application's reply.
    ///
    /// Only an endpoint that [answers calls](EndpointOptions::answers_calls) gets it. For any other
    /// it ends as [`NotSent::NoCalls`].
    pub async fn call(&self, to: Address, body: impl Into<Bytes>, terms: Terms) -> Report<Reply> {
        let call = Submission { is_call: true, ..Submission::new(self.address.endpoint, to, body) };
        self.submit(call, terms, pending(), |_, _, reply| reply).await
    }

    /// Like [`call`](Self::call), but dropping the future [withdraws](Engine::withdraw) the message, as
    /// does a name that goes `astray`.
    pub(crate) async fn call_until_dropped(
        &self,
        to: Address,
        body: Bytes,
        terms: Terms,
        astray: impl Future<Output = ()>,
    ) -> Report<Reply> {
        let plain = Submission::new(self.address.endpoint, to, body);
        let call = Submission { is_call: true, tag: Withdrawal::new_tag(), ..plain };
        self.submit(call, terms, astray, |_, _, reply| reply).await
    }

    /// If it is `acknowledged`, that gets its paths, whether it was resent, and its reply.
    async fn submit<T>(
        &self,
        plain: Submission,
        terms: Terms,
        astray: impl Future<Output = ()>,
        acknowledged: impl FnOnce(&[SharedPath], bool, Reply) -> T,
    ) -> Report<T> {
        if terms.priority != Priority::Bulk {
            return self.submit_now(plain, terms, astray, acknowledged).await;
        }
        let (to, bytes, times) = (plain.to, plain.body.len(), [terms.leave_by, terms.deadline]);
        Box::pin(self.bulk.pace(
            to,
            bytes,
            times,
            self.submit_now(plain, terms, astray, acknowledged),
        ))
        .await
    }

    async fn submit_now<T>(
        &self,
        plain: Submission,
        terms: Terms,
        astray: impl Future<Output = ()>,
        acknowledged: impl FnOnce(&[SharedPath], bool, Reply) -> T,
    ) -> Report<T> {
        let Terms { deadline, leave_by, protected, priority, label, witness } = terms;
        let (reserve, yields, leads) =
            (deadline - leave_by, priority.yields(), priority == Priority::Control);
        let submission = Submission { label, reserve, protected, yields, leads, ..plain };
        let (mut paths, mut resent, mut pause) = (Vec::new(), false, BUSY_PAUSE.0);
        // A message that has waited for room needs time for a failover, or it would end in doubt.
        let last_try = leave_by.min(deadline - (deadline.left() / 4).min(Duration::from_secs(1)));
        let mut astray = pin!(astray);
        let (outcome, reply) = loop {
            if self.is_closed.load(Ordering::Relaxed) {
                break (Outcome::NotSent(NotSent::Closed), Reply::default());
            } else if withdrawal::is_due(astray.as_mut()).await {
                break (Outcome::NotSent(NotSent::Withdrawn), Reply::default());
            }
            let (waiter, answer) = endings::channel();
            let lane = self.crew.lane_of(submission.to.isd_as);
            self.crew
                .tell(lane, Command::Send(submission.clone(), deadline, witness.clone(), waiter));
            let withdrawal = Withdrawal { crew: &self.crew, lane, tag: submission.tag };
            let Some(settled) = withdrawal.once(astray.as_mut(), answer).await else {
                break (Outcome::Unknown(Unknown::SessionEnded), Reply::default());
            };
            resent |= settled.resent || !paths.is_empty() && !settled.paths.is_empty();
            for path in settled.paths {
                if !paths.contains(&path) {
                    paths.push(path);
                }
            }
            if settled.outcome != Outcome::NotSent(NotSent::Busy) || last_try.left() <= pause {
                break (settled.outcome, settled.reply);
            }
            // In place, the timer would make every send's future larger.
            Box::pin(tokio::time::sleep(pause)).await;
            pause = (pause * 2).min(BUSY_PAUSE.1);
        };
        Report::new(outcome, paths, deadline, |paths| acknowledged(paths, resent, reply))
    }

    /// Finds paths and opens a session ahead of need, unless one is open. It tries for `timeout`.
    pub async fn connect(&self, to: Address, timeout: Duration) -> Result<(), NotSent> {
        let (reply, answer) = oneshot::channel();
        if !self.is_closed.load(Ordering::Relaxed) {
            let lane = self.crew.lane_of(to.isd_as);
            self.crew.tell(lane, Command::Connect(self.address.endpoint, to, timeout, reply));
        } else {
            drop(reply);
        }
        answer.await.unwrap_or(Err(NotSent::Closed))
    }

    /// Waits for a message. Its sender waits until the application has saved it and calls
    /// [`Pending::acknowledge`]. Safe to cancel.
    pub async fn recv(&self) -> Result<Pending, HostError> {
        while let Some((delivery, lane)) = self.deliveries.next().await {
            if let Some(pending) = Pending::new(delivery, lane, &self.crew) {
                return Ok(pending);
            }
        }
        let is_stopped = self.is_stopped.load(Ordering::Relaxed);
        Err(if is_stopped { HostError::Closed } else { HostError::Stopped })
    }

    /// Replaces the policy. It binds every packet that leaves once this has returned, also while the
    /// endpoint closes. That takes a turn of the host's threads, for which this one blocks.
    pub fn set_policy(&self, policy: Policy) {
        let (reply, bound) = std::sync::mpsc::channel();
        let (number, life) = (self.address.endpoint, &self.life);
        self.crew.tell_all(move || {
            Command::SetPolicy(number, life.clone(), policy.clone(), reply.clone())
        });
        // Nothing is ever sent on it, so this waits for every thread. One that has stopped sends nothing.
        let _ = bound.recv();
    }

    /// Has the policy that `peer` has stated bind what this endpoint sends there, beside its own, also of
    /// messages under way. It takes effect ahead of every later send and answer.
    ///
    /// Each is kept until it is removed by `None`, and each different one costs a route. So bound
    /// what a member may state.
    pub fn set_peer_policy(&self, peer: Address, policy: Option<PeerPolicy>) {
        let (number, life) = (self.address.endpoint, &self.life);
        self.crew.tell_all(|| Command::SetPeerPolicy(number, life.clone(), peer, policy.clone()));
    }

    /// Has what goes to `peer` keep to the paths that `policy` allows, for as long as one of them works.
    /// It is kept, and costs, as with [`set_peer_policy`](Self::set_peer_policy), which overrides it.
    pub fn prefer(&self, peer: Address, policy: Option<PeerPolicy>) {
        self.crew.tell_all(|| Command::Prefer(self.address.endpoint, peer, policy.clone()));
    }

    /// Takes no more messages, and gives back those that no `recv` has taken. Their senders wait
    /// for a successor at this address, or learn "not sent". A [`Pending`] can still be answered,
    /// and the endpoint can still send.
    pub async fn stop_receiving(&self) {
        if !self.is_stopped.swap(true, Ordering::Relaxed) {
            self.crew.tell_all(|| Command::StopReceiving(self.address.endpoint));
        }
        self.give_all_back();
    }

    /// Ends the sends under way whose body `is_moot`, as closing would: as not sent, or as unknown if they
    /// have left whole. An endpoint's last words then need not wait behind them.
    pub fn abandon(&self, is_moot: fn(&[u8]) -> bool) {
        self.crew.tell_all(|| Command::Abandon(self.address.endpoint, is_moot));
    }

    fn give_all_back(&self) {
        for (delivery, lane) in self.deliveries.close() {
            self.crew.tell(lane, Command::Answer(delivery.token, Engine::give_back));
        }
    }

    /// Stops receiving, lets its own sends end, waits up to 5 s for each [`Pending`] to be answered,
    /// and gives its senders time to hear. Only a `Pending` that is still unanswered ends unknown.
    pub async fn close(&self) {
        self.stop_receiving().await;
        if !self.is_closed.swap(true, Ordering::Relaxed) {
            self.crew.tell_all(|| Command::Close(self.address.endpoint));
        }
        // Nothing is ever sent on it, so this waits for its end.
        let _ = self.life.clone().changed().await;
    }
}

impl Drop for Endpoint {
    fn drop(&mut self) {
        self.give_all_back();
        if !*self.is_closed.get_mut() {
            self.crew.tell_all(|| Command::Remove(self.address.endpoint));
            self.numbers.free(self.address.endpoint, &self.life);
        }
    }
}
