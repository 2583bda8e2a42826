//! One connection, as the frames of both sides see it.
//!
//! Every frame but the open is numbered or says the same each time, so sending it again after an
//! unknown outcome is harmless.

use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use tessa_endpoint::{DEFAULT_TIMEOUT, NotSent, Refusal, SendError};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep};

use super::frame::{FAILING, Frame, Kind};
use super::peer::{Gone, PATIENCE, Peer};
use super::window::{MIN_WINDOW, Overrun, Window};

/// How often a side asks whether the other still has the connection.
const PING_GAP: Duration = Duration::from_secs(5);
/// The wait after a send that failed: a quarter of the bound on a failover.
pub(super) const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// The limit that stands for [`Kind::Done`].
pub(super) const DONE: u64 = u64::MAX;

/// Why a connection was reset.
#[derive(Debug, thiserror::Error)]
pub(super) enum Broken {
    #[error("the local connection failed: {0}")]
    Socket(#[from] std::io::Error),
    #[error("not sent: {0}")]
    Refused(NotSent),
    #[error(transparent)]
    Gone(Gone),
    #[error("the other side reset the connection")]
    Reset,
    #[error("the other side's connection failed, and the program here only writes")]
    Deadlocked,
    #[error("the other side sent more than it had credit for")]
    Overrun,
    #[error("the tunnel is full, and this member held the most connections")]
    Displaced,
    #[error("the far end cannot be told of the new policy, and goes on sending under the old one")]
    Untold,
    #[error("the tunnel is stopping")]
    Stopping,
}

/// How a request to open has ended.
pub(super) enum Opening {
    Taken,
    /// A process at the peer's address may have taken it, and may since have been replaced. Another
    /// request under this number could join two of the server's connections into one.
    InDoubt,
}

/// What a connection's task and the switch share.
pub(super) struct Stream {
    pub peer: Arc<Peer>,
    number: u64,
    /// When its socket was accepted, or its open came.
    pub since: Instant,
    window: Mutex<Window>,
    arrived: Notify,
    /// How much the other side lets this one send.
    pub limit: watch::Sender<u64>,
    /// Whether the other side's socket has failed.
    pub is_failing: watch::Sender<bool>,
    why_cut: Mutex<Option<Broken>>,
    was_cut: Notify,
}

impl Stream {
    pub fn new(peer: Arc<Peer>, number: u64, since: Instant) -> Arc<Stream> {
        Arc::new(Stream {
            peer,
            number,
            since,
            window: Window::new().into(),
            arrived: Notify::new(),
            limit: watch::Sender::new(MIN_WINDOW),
            is_failing: watch::Sender::new(false),
            why_cut: Mutex::default(),
            was_cut: Notify::new(),
        })
    }

    /// Takes a frame from the other side.
    pub fn take(&self, frame: Frame) -> Result<(), Broken> {
        let raise = |to: u64| self.limit.send_modify(|limit| *limit = to.max(*limit));
        match frame.kind {
            Kind::Data | Kind::End => {
                self.window().take(frame).map_err(|Overrun| Broken::Overrun)?;
                self.arrived.notify_one();
            }
            Kind::Credit => raise(frame.sequence.min(DONE - 1)),
            Kind::Done => raise(DONE),
            Kind::Reset => return Err(Broken::Reset),
            Kind::Ping if frame.sequence == FAILING => drop(self.is_failing.send_replace(true)),
            Kind::Open | Kind::Ping | Kind::Policy => {}
        }
        Ok(())
    }

    /// Waits for the next data or end in the other side's order.
    pub async fn next(&self) -> Frame {
        loop {
            if let Some(frame) = self.window().pop() {
                return frame;
            }
            self.arrived.notified().await;
        }
    }

    pub fn window(&self) -> MutexGuard<'_, Window> {
        self.window.lock().expect("nothing panics while it holds the window")
    }

    /// Has [`Stream::broken`] return.
    pub fn cut(&self, why: Broken) {
        let mut held = self.why_cut.lock().expect("nothing panics while it holds this");
        // A reset lets the reader catch up first, and so must not hide any other cause.
        if matches!(*held, None | Some(Broken::Reset)) {
            *held = Some(why);
        }
        self.was_cut.notify_one();
    }

    /// Returns when the connection is cut, or its peer has gone. Safe to cancel.
    pub async fn broken(&self) -> Broken {
        tokio::select! {
            why = self.next_cut() => why,
            gone = self.peer.gone(self.since) => Broken::Gone(gone),
        }
    }

    /// Returns when this side gives the connection up, whatever the other does. Safe to cancel.
    pub async fn given_up(&self) {
        while matches!(self.next_cut().await, Broken::Reset) {}
    }

    async fn next_cut(&self) -> Broken {
        loop {
            self.was_cut.notified().await;
            let why = self.why_cut.lock().expect("nothing panics while it holds this").take();
            if let Some(why) = why {
                return why;
            }
        }
    }

    /// Returns once the other side has said that its socket has failed.
    pub async fn failing(&self) {
        _ = self.is_failing.subscribe().wait_for(|&is_failing| is_failing).await;
    }

    /// Whether it is broken by a reset that has data before it.
    pub fn has_last_words(&self, why: &Broken) -> bool {
        matches!(why, Broken::Reset) && *self.is_failing.borrow() && self.window().has_more()
    }

    /// Waits for the connection to the server. A client's reset ends that only if it has no data before it.
    pub async fn connected<T>(
        &self,
        connecting: impl Future<Output = std::io::Result<T>>,
    ) -> Result<T, Broken> {
        let mut connecting = pin!(connecting);
        let why = tokio::select! {
            socket = &mut connecting => return Ok(socket?),
            why = self.broken() => why,
        };
        if !self.has_last_words(&why) {
            return Err(why);
        }
        let socket = tokio::select! {
            socket = connecting => socket?,
            () = self.given_up() => return Err(why),
        };
        self.cut(why);
        Ok(socket)
    }

    /// Asks the serving side to connect, again and again while it is full or out of reach.
    pub async fn open(&self) -> Result<Opening, Broken> {
        use Refusal::*;
        let (peer, mut pause) = (&self.peer, Duration::ZERO);
        loop {
            match peer.open(self.number, 2 * DEFAULT_TIMEOUT).await {
                Ok(true) => return Ok(Opening::Taken),
                Ok(false) => {
                    sleep(pause).await;
                    peer.introduce().await;
                }
                Err(SendError::Unknown(_)) => {
                    sleep(RETRY_PAUSE).await;
                    return Ok(Opening::InDoubt);
                }
                Err(SendError::NotSent(
                    why @ (NotSent::Unverified(_)
                    | NotSent::NoCalls
                    | NotSent::Declined(NotAllowed | Untrusted | OtherVersion(_))),
                )) => return Err(Broken::Refused(why)),
                Err(SendError::NotSent(why)) => {
                    pause = pause.max(RETRY_PAUSE);
                    // The policy that is held for it may be what is in the way, and may have been replaced.
                    if !why.was_seen() && peer.tunnel.policies.is_bound_by(peer.address) {
                        peer.introduce().await;
                    }
                    sleep(pause).await;
                }
            }
            pause = (2 * pause).clamp(RETRY_PAUSE, PING_GAP / 2);
        }
    }

    /// Sends a frame until it is acknowledged. If the other side declines it, that side no longer
    /// has the connection, so this cuts it and never returns.
    pub async fn deliver(self: Arc<Self>, kind: Kind, sequence: u64, data: Bytes) {
        let frame = Frame { kind, stream: self.number, sequence, data }.to_bytes();
        while let Err(error) = self.peer.send(frame.clone(), PATIENCE).await {
            if error == SendError::NotSent(NotSent::Declined(Refusal::ByApplication)) {
                self.cut(Broken::Reset);
                return std::future::pending().await;
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Pings without end, so that an idle connection too learns that it is broken.
    pub async fn keep_alive(self: &Arc<Self>) -> std::convert::Infallible {
        loop {
            sleep(PING_GAP).await;
            Arc::clone(self).deliver(Kind::Ping, 0, Bytes::new()).await;
        }
    }

    /// Tells the other side of a reset. If it misses that, its next frame is declined.
    pub async fn reset(self: Arc<Self>) {
        let frame = Frame::signal(Kind::Reset, self.number).to_bytes();
        let _ = self.peer.send(frame, DEFAULT_TIMEOUT).await;
    }
}
