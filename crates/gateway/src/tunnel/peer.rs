//! What the connections to one far end share: whether it answers, and the way there.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use tessa_endpoint::policies::{Mark, TELLING};
use tessa_endpoint::{Address, SendError};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until, timeout};

use super::Tunnel;
use super::frame::{Frame, Kind, OTHER_POLICIES};
use super::pace::Pace;

/// How long a peer may acknowledge nothing: the 5 s between pings, the 30 s of an outage that a
/// connection outlasts, and 5 s for lookups to offer the way again. The manual's 45 s have slack.
pub(super) const PATIENCE: Duration = Duration::from_secs(40);

pub(super) struct Peer {
    pub tunnel: Arc<Tunnel>,
    pub address: Address,
    state: Mutex<State>,
    /// Held by the connection whose turn is next. Others wait for it in order.
    next: tokio::sync::Mutex<()>,
    freed: Notify,
    /// Held while the two ends state their policies.
    introducing: tokio::sync::Mutex<()>,
}

struct State {
    acknowledged: Option<Instant>,
    /// Why the last send since then failed.
    failure: Option<String>,
    pace: Pace,
}

/// Why a peer is taken to be gone.
#[derive(Debug, thiserror::Error)]
#[error(
    "the other side has taken nothing for {} s{}",
    PATIENCE.as_secs(),
    .0.as_ref().map_or_else(String::new, |error| format!(": {error}"))
)]
pub(super) struct Gone(Option<String>);

/// A data frame's part of what may be under way, until it is dropped.
pub(super) struct Charge {
    peer: Arc<Peer>,
    cost: u64,
    began: Instant,
    took: Option<Duration>,
}

impl Peer {
    pub fn new(tunnel: Arc<Tunnel>, address: Address) -> Arc<Peer> {
        let state = State { acknowledged: None, failure: None, pace: Pace::new() }.into();
        Arc::new(Peer {
            tunnel,
            address,
            state,
            next: Default::default(),
            freed: Notify::new(),
            introducing: Default::default(),
        })
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics while it holds this")
    }

    /// Sends one frame, once.
    pub async fn send(&self, frame: Bytes, timeout: Duration) -> Result<(), SendError> {
        let result = self.tunnel.send(self.address, frame, timeout).await;
        self.note(result.as_ref().err());
        result
    }

    /// Asks it once to open a connection. Returns whether it has, or else holds other policies.
    pub async fn open(&self, number: u64, timeout: Duration) -> Result<bool, SendError> {
        let Some(marks) = self.tunnel.policies.marks(self.address) else { return Ok(false) };
        let frame = Frame { data: Mark::to_bytes(marks), ..Frame::signal(Kind::Open, number) };
        let result = self.tunnel.call(self.address, frame.to_bytes(), timeout).await;
        if result.as_deref() == Ok(OTHER_POLICIES) {
            self.state().failure = Some("the two ends have not taken each other's policies".into());
            return Ok(false);
        }
        self.note(result.as_ref().err());
        result.map(|_| true)
    }

    /// Has the two ends state their policies to each other, once for all connections that wait.
    pub async fn introduce(&self) {
        let Ok(_introducing) = self.introducing.try_lock() else {
            return drop(self.introducing.lock().await);
        };
        let heard = self.tunnel.policies.heard();
        if self.tunnel.policies.tell(self.address, true).await.is_ok() {
            _ = timeout(2 * TELLING, heard).await;
        }
    }

    fn note(&self, failure: Option<&SendError>) {
        let failure = failure.map(|error| match self.tunnel.policies.apart(self.address, error) {
            Some(apart) => apart.to_string(),
            None => error.to_string(),
        });
        let mut state = self.state();
        if failure.is_none() {
            state.acknowledged = Some(Instant::now());
        }
        state.failure = failure;
    }

    /// Returns once the peer has acknowledged no frame of any connection for [`PATIENCE`], counted
    /// from `since` at the earliest.
    pub async fn gone(&self, since: Instant) -> Gone {
        loop {
            let end = self.state().acknowledged.map_or(since, |at| at.max(since)) + PATIENCE;
            if Instant::now() >= end {
                return Gone(self.state().failure.clone());
            }
            sleep_until(end).await;
        }
    }

    /// Waits for a connection's turn, and says how much data its frame may have.
    pub async fn turn(&self) -> usize {
        let _next = self.next.lock().await;
        loop {
            if let Some(room) = self.state().pace.room() {
                return room;
            }
            self.freed.notified().await;
        }
    }

    /// Counts a frame that was read in its turn.
    pub fn charge(self: &Arc<Self>, cost: u64) -> Charge {
        self.state().pace.began(cost);
        Charge { peer: Arc::clone(self), cost, began: Instant::now(), took: None }
    }
}

impl Charge {
    pub fn acknowledged(mut self) {
        self.took = Some(self.began.elapsed());
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.peer.state().pace.ended(self.cost, self.took);
        self.peer.freed.notify_one();
    }
}
