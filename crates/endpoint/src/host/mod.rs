//! The async interface: a [`Host`] and its [`Endpoint`]s.

mod worker;

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tessa_path::Policy;
use tokio::sync::{Mutex, mpsc, oneshot};
use tokio::time::Instant;

use self::worker::{Command, Worker};
use crate::{
    Address, Delivery, Driver, EndpointOptions, HostOptions, NotSent, NumberTaken, OpenError,
    Outcome, SharedPath, Stats, Submission, Token, Unknown,
};

/// How long [`Endpoint::send`] keeps trying.
pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a send waits, at first and at most, before it offers a busy host its message again.
const BUSY_PAUSE: (Duration, Duration) = (Duration::from_millis(2), Duration::from_millis(100));

/// One process's place in a member network: a socket, and the paths that its endpoints share.
///
/// It works on a thread of its own, which ends when the host and all its endpoints are dropped.
#[derive(Clone)]
pub struct Host {
    worker: Arc<Worker>,
}

/// Sends and receives messages under one address, key and policy. Dropping it closes it.
pub struct Endpoint {
    worker: Arc<Worker>,
    address: Address,
    deliveries: Mutex<mpsc::UnboundedReceiver<Delivery>>,
}

/// A received message.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Message {
    /// The sender, for whom its member has vouched. Replies go here.
    pub from: Address,
    /// The contents.
    pub body: Bytes,
}

/// A received message whose sender is still waiting. If it is dropped unacknowledged, the sender
/// learns "outcome unknown".
pub struct Pending {
    /// The message.
    pub message: Message,
    token: Option<Token>,
    worker: Arc<Worker>,
}

/// The receiving application has the message, once and intact.
#[derive(Clone, Debug)]
pub struct Acknowledged {
    /// Every path that a part of it was sent on.
    pub paths: Vec<SharedPath>,
    /// Whether any part was sent more than once.
    pub resent: bool,
}

/// A send that did not end in an acknowledgement.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SendError {
    /// No byte left this host, so sending it again is safe.
    #[error("not sent: {0}")]
    NotSent(NotSent),
    /// It may have been delivered. Ask the receiver before sending it again.
    #[error("outcome unknown: {0}")]
    Unknown(Unknown),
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
}

impl Host {
    /// Joins the network whose folder is `netdir`, on a free port.
    pub fn open(netdir: impl AsRef<Path>) -> Result<Host, OpenError> {
        Host::open_with(netdir, HostOptions::default())
    }

    /// Joins the network whose folder is `netdir`.
    pub fn open_with(netdir: impl AsRef<Path>, options: HostOptions) -> Result<Host, OpenError> {
        Ok(Host { worker: Arc::new(Worker::start(Driver::open(netdir, options)?)?) })
    }

    /// Opens an endpoint.
    pub async fn endpoint(&self, options: EndpointOptions) -> Result<Endpoint, HostError> {
        let (inbox, deliveries) = mpsc::unbounded_channel();
        let (reply, answer) = oneshot::channel();
        self.worker.tell(Command::Open(options, inbox, reply));
        let address = answer.await.map_err(|_| HostError::Stopped)??;
        Ok(Endpoint { worker: Arc::clone(&self.worker), address, deliveries: deliveries.into() })
    }

    /// Counts since the host started.
    pub async fn stats(&self) -> Result<Stats, HostError> {
        let (reply, answer) = oneshot::channel();
        self.worker.tell(Command::Stats(reply));
        answer.await.map_err(|_| HostError::Stopped)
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
        let (from, body, began) = (self.address.endpoint, body.into(), Instant::now());
        let mut pause = BUSY_PAUSE.0;
        loop {
            let left = timeout.saturating_sub(began.elapsed());
            let submission = Submission { from, to, body: body.clone(), tag: 0, timeout: left };
            let (reply, answer) = oneshot::channel();
            self.worker.tell(Command::Send(submission, reply));
            let settled = answer.await.map_err(|_| SendError::Unknown(Unknown::SessionEnded))?;
            match settled.outcome {
                Outcome::Acknowledged => {
                    return Ok(Acknowledged {
                        paths: settled.paths.into_vec(),
                        resent: settled.resent,
                    });
                }
                Outcome::NotSent(NotSent::Busy) if began.elapsed() + pause < timeout => {
                    tokio::time::sleep(pause).await;
                    pause = (pause * 2).min(BUSY_PAUSE.1);
                }
                Outcome::NotSent(why) => return Err(SendError::NotSent(why)),
                Outcome::Unknown(why) => return Err(SendError::Unknown(why)),
            }
        }
    }

    /// Waits for a message and acknowledges it. Safe to cancel.
    pub async fn recv(&self) -> Result<Message, HostError> {
        Ok(self.recv_pending().await?.acknowledge())
    }

    /// Waits for a message, and leaves the acknowledgement until the application has, say, saved
    /// it. Safe to cancel.
    pub async fn recv_pending(&self) -> Result<Pending, HostError> {
        let delivery = self.deliveries.lock().await.recv().await;
        let Delivery { from, body, token, .. } = delivery.ok_or(HostError::Stopped)?;
        let worker = Arc::clone(&self.worker);
        Ok(Pending { message: Message { from, body }, token: Some(token), worker })
    }

    /// Replaces the policy. It binds every later send, and every later packet of earlier ones.
    pub fn set_policy(&self, policy: Policy) {
        self.worker.tell(Command::SetPolicy(self.address.endpoint, policy));
    }
}

impl Drop for Endpoint {
    fn drop(&mut self) {
        self.worker.tell(Command::Close(self.address.endpoint));
    }
}

impl Pending {
    /// Tells the sender that the application has the message.
    pub fn acknowledge(mut self) -> Message {
        if let Some(token) = self.token.take() {
            self.worker.tell(Command::Acknowledge(token));
        }
        self.message.clone()
    }
}

impl Drop for Pending {
    fn drop(&mut self) {
        if let Some(token) = self.token {
            self.worker.tell(Command::Discard(token));
        }
    }
}
