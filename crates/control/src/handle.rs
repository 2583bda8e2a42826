//! How tasks and threads reach the replica.

use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use prost::Message;
use tessa_clock::Now;
use tessa_ops::Snapshot;
use tessa_proto::tessa::Envelope;
use tessa_proto::tessa::envelope::Body;
use tessa_proto::tessa::lookup::Answer;
use tessa_rpc::Peer;
use tokio::signal::unix::Signal;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};

use crate::backlog::{Backlog, Charge};
use crate::replica::Replica;

/// When this many inputs wait, connections are not read. They take turns as room comes.
const INPUT_QUEUE: usize = 256;

/// Hosts' frames over the first size wait to be decoded while those in the queue come to the second.
const SMALL_FRAME_BYTES: usize = 16 << 10;
const LARGE_FRAMES_BYTES: usize = 1 << 20;

/// A large frame's share of the queue, given back when it is dropped.
pub(crate) type Room = Option<OwnedSemaphorePermit>;

type Call = Box<dyn FnOnce(&mut Replica, Now) + Send>;

/// Something for the driver. `u64`s number the connections.
pub(crate) enum Input {
    Opened(Peer, Outbox),
    Message(Peer, u64, Body, Room),
    Closed(Peer, u64),
    Written(io::Result<()>),
    Call(Call),
    Snapshot(oneshot::Sender<Snapshot>),
    Reload,
    Stop,
}

/// A way into the replica from another task or thread.
#[derive(Clone)]
pub(crate) struct Handle {
    inputs: mpsc::Sender<Input>,
    room: Arc<Semaphore>,
    last_connection: Arc<AtomicU64>,
}

impl Handle {
    pub fn new() -> (Handle, mpsc::Receiver<Input>) {
        let (inputs, receiver) = mpsc::channel(INPUT_QUEUE);
        let room = Arc::new(Semaphore::new(LARGE_FRAMES_BYTES));
        (Handle { inputs, room, last_connection: Arc::default() }, receiver)
    }

    /// Runs `work` on the replica. `None` if it is shutting down.
    pub async fn call<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Replica, Now) -> T + Send + 'static,
    ) -> Option<T> {
        let (reply, result) = oneshot::channel();
        let call: Call = Box::new(move |replica, now| drop(reply.send(work(replica, now))));
        self.inputs.send(Input::Call(call)).await.ok()?;
        result.await.ok()
    }

    /// For the operator's thread.
    pub fn snapshot(&self) -> Snapshot {
        let (reply, result) = oneshot::channel();
        self.send_blocking(Input::Snapshot(reply));
        result.blocking_recv().unwrap_or_default()
    }

    pub fn send_blocking(&self, input: Input) {
        // This fails only during shutdown.
        let _ = self.inputs.blocking_send(input);
    }

    /// From now on, turns `signal` into an input.
    pub fn pass_on(&self, mut signal: Signal, input: fn() -> Input) {
        let inputs = self.inputs.clone();
        tokio::task::spawn_local(async move {
            while signal.recv().await.is_some() && inputs.send(input()).await.is_ok() {}
        });
    }

    /// Joins as a host.
    pub async fn open_host(&self, from: IpAddr, backlog: Arc<Backlog>) -> (Inlet, Outlet) {
        let ends = self.open(Peer::Host, backlog).await;
        let host = ends.0.peer;
        let locate: Call = Box::new(move |replica, _| replica.on_located(host, from));
        let _ = self.inputs.send(Input::Call(locate)).await;
        ends
    }

    /// Joins as the peer that `name` makes of the connection's number.
    pub async fn open(
        &self,
        name: impl FnOnce(u64) -> Peer,
        backlog: Arc<Backlog>,
    ) -> (Inlet, Outlet) {
        let connection = self.last_connection.fetch_add(1, Ordering::Relaxed);
        let peer = name(connection);
        let (messages, receiver) = mpsc::unbounded_channel();
        let limit = if let Peer::Sibling(_) = peer { 128 << 20 } else { 32 << 20 };
        let outbox = Outbox { connection, messages, backlog: backlog.clone(), limit };
        let _ = self.inputs.send(Input::Opened(peer, outbox)).await;
        let (inputs, room) = (self.inputs.clone(), self.room.clone());
        (Inlet { peer, connection, inputs, room, backlog }, Outlet { receiver })
    }
}

/// A connection's messages to the replica. Dropping it ends the connection.
pub(crate) struct Inlet {
    peer: Peer,
    connection: u64,
    inputs: mpsc::Sender<Input>,
    room: Arc<Semaphore>,
    backlog: Arc<Backlog>,
}

impl Inlet {
    /// Counts so many bytes that have been read and not decoded, unless they are few.
    pub fn charge(&self, bytes: usize) -> Option<Charge> {
        (bytes > SMALL_FRAME_BYTES).then(|| self.backlog.charge(bytes))
    }

    /// Waits until a frame of this size may be decoded.
    pub async fn room_for(&self, bytes: usize) -> Room {
        if bytes <= SMALL_FRAME_BYTES || matches!(self.peer, Peer::Sibling(_)) {
            return None;
        }
        self.room.clone().acquire_many_owned(bytes.min(LARGE_FRAMES_BYTES) as u32).await.ok()
    }

    /// Waits for room in the replica's queue.
    pub async fn send(&self, body: Body) {
        self.send_in(None, body).await;
    }

    /// The same for a message that holds `room` until the replica has taken it.
    pub async fn send_in(&self, room: Room, body: Body) {
        let _ = self.inputs.send(Input::Message(self.peer, self.connection, body, room)).await;
    }
}

impl Drop for Inlet {
    fn drop(&mut self) {
        let (inputs, closed) = (self.inputs.clone(), Input::Closed(self.peer, self.connection));
        if let Ok(runtime) = tokio::runtime::Handle::try_current() {
            runtime.spawn(async move { drop(inputs.send(closed).await) });
        }
    }
}

/// The replica's messages to a connection.
pub(crate) struct Outlet {
    receiver: mpsc::UnboundedReceiver<(Body, Charge)>,
}

impl Outlet {
    /// The next message, or `None` once the replica has hung up. Keep the charge until it is sent.
    pub async fn recv(&mut self) -> Option<(Body, Charge)> {
        self.receiver.recv().await
    }

    pub fn is_empty(&self) -> bool {
        self.receiver.is_empty()
    }

    pub fn is_hung_up(&self) -> bool {
        self.receiver.is_closed()
    }
}

/// The driver's end of an [`Outlet`]. Dropping it hangs up.
pub(crate) struct Outbox {
    pub connection: u64,
    messages: mpsc::UnboundedSender<(Body, Charge)>,
    backlog: Arc<Backlog>,
    limit: usize,
}

impl Outbox {
    /// Queues a message. Returns false if the far end has fallen too far behind to be kept.
    pub fn push(&self, body: Body) -> bool {
        // A short answer takes far more room here than on the wire.
        let answers = if let Body::Lookup(it) = &body { it.answers.capacity() } else { 0 };
        let envelope = Envelope { body: Some(body) };
        let size = envelope.encoded_len() + size_of::<Body>() + answers * size_of::<Answer>();
        self.backlog.behind().is_none_or(|(bytes, _)| bytes < self.limit)
            && envelope
                .body
                .is_some_and(|body| self.messages.send((body, self.backlog.charge(size))).is_ok())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::timeout;

    use super::*;

    #[tokio::test]
    async fn large_frames_wait_until_the_replica_has_taken_others_and_small_ones_pass() {
        let (handle, mut inputs) = Handle::new();
        let (inlet, _outlet) = handle.open(Peer::Host, Arc::default()).await;
        inlet
            .send_in(inlet.room_for(LARGE_FRAMES_BYTES).await, Body::Lookup(Default::default()))
            .await;
        let has_room = async |bytes| timeout(Duration::ZERO, inlet.room_for(bytes)).await.is_ok();
        assert!(has_room(SMALL_FRAME_BYTES).await && !has_room(SMALL_FRAME_BYTES + 1).await);
        while inputs.try_recv().is_ok() {}
        assert!(has_room(LARGE_FRAMES_BYTES).await);
    }
}
