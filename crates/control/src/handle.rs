//! How tasks and threads reach the replica.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tessa_clock::{Mono, Now};
use tessa_ops::Snapshot;
use tessa_proto::tessa::envelope::Body;
use tessa_proto::tessa::lookup::{Answer, Interface, Question};
use tessa_rpc::Peer;
use tessa_trust::Chain;
use tessa_wire::IsdAs;
use tokio::signal::unix::Signal;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot, watch};

use crate::backlog::{Backlog, Charge};
use crate::context::Sender;
use crate::replica::Replica;

/// When this many inputs wait, connections are not read. They take turns as room comes.
const INPUT_QUEUE: usize = 256;

/// Hosts' frames over the first size wait to be decoded while those in the queue come to the second.
const SMALL_FRAME_BYTES: usize = 16 << 10;
const LARGE_FRAMES_BYTES: usize = 1 << 20;

/// A large frame's share of the queue, given back when it is dropped.
pub(crate) type Room = Option<OwnedSemaphorePermit>;

type Call = Box<dyn FnOnce(&mut Replica, Now) + Send>;

/// How long a [`Place`] is used before it is read from the TRCs again.
const PLACE_LIFE: Duration = Duration::from_secs(1);

/// Something for the door. `u64`s number the connections.
pub(crate) enum Knock {
    Opened(Peer, Outbox),
    Message(Peer, u64, Body, Room),
    Closed(Peer, u64),
    Input(Input),
    Stop,
}

/// Something for the replica.
pub(crate) enum Input {
    Opened(Sender, Option<Chain>),
    Message {
        from: Peer,
        body: Body,
        read: Mono,
        _room: Room,
    },
    NewKey(Peer, Chain),
    Closed(Peer),
    /// A status datagram or an SCMP message, from this address.
    Router(SocketAddr, Vec<u8>),
    /// The question of another member's host, by this router.
    Guest(SocketAddr, Vec<u8>),
    Written(io::Result<()>),
    Call(Call),
    Snapshot(oneshot::Sender<Snapshot>),
    Reload,
}

/// What a connection's task may know of the replica without waiting for it.
#[derive(Default)]
pub(crate) struct Place {
    pub me: IsdAs,
    /// Of all domains, in order.
    pub cores: Vec<IsdAs>,
    /// The replica may not have heard of everybody yet.
    pub is_starting: bool,
    /// The trust store's generation that it was read at, and until when it is used.
    read: (u64, Mono),
}

/// A way into the replica from another task or thread.
#[derive(Clone)]
pub(crate) struct Handle {
    inputs: mpsc::Sender<Knock>,
    room: Arc<Semaphore>,
    last_connection: Arc<AtomicU64>,
    place: watch::Sender<Place>,
}

impl Handle {
    pub fn new() -> (Handle, mpsc::Receiver<Knock>) {
        let (inputs, receiver) = mpsc::channel(INPUT_QUEUE);
        let room = Arc::new(Semaphore::new(LARGE_FRAMES_BYTES));
        (
            Handle { inputs, room, last_connection: Arc::default(), place: Default::default() },
            receiver,
        )
    }

    pub fn place(&self) -> watch::Ref<'_, Place> {
        self.place.borrow()
    }

    /// Keeps [`Handle::place`] current.
    pub fn note_place(&self, replica: &Replica, now: Now) {
        let (trust, (generation, until)) = (replica.trust(), self.place().read);
        if generation != trust.generation() || until <= now.mono {
            let cores = trust.domains().flat_map(|isd| trust.cores(isd, now.wall));
            let mut cores = Vec::from_iter(cores.copied());
            cores.sort();
            self.place.send_replace(Place {
                me: replica.member().topology.isd_as,
                cores,
                is_starting: replica.is_starting(now.mono),
                read: (trust.generation(), now.mono + PLACE_LIFE),
            });
        }
    }

    /// Runs `work` on the replica. `None` if it is shutting down.
    pub async fn call<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Replica, Now) -> T + Send + 'static,
    ) -> Option<T> {
        let (reply, result) = oneshot::channel();
        let call: Call = Box::new(move |replica, now| drop(reply.send(work(replica, now))));
        self.inputs.send(Knock::Input(Input::Call(call))).await.ok()?;
        result.await.ok()
    }

    /// For the operator's thread.
    pub fn snapshot(&self) -> Snapshot {
        let (reply, result) = oneshot::channel();
        self.send_blocking(Input::Snapshot(reply));
        result.blocking_recv().unwrap_or_else(|_| {
            let mut snapshot = Snapshot::default();
            snapshot.alarm("the replica is stopping");
            snapshot
        })
    }

    /// For the disk's thread.
    pub fn on_written(&self, result: io::Result<()>) {
        self.send_blocking(Input::Written(result));
    }

    /// For the thread that writes the names.
    pub fn on_names_written(&self, result: Result<(), String>) {
        self.send_blocking(Input::Call(Box::new(|replica, _| replica.on_names_written(result))));
    }

    fn send_blocking(&self, input: Input) {
        // This fails only during shutdown.
        let _ = self.inputs.blocking_send(Knock::Input(input));
    }

    /// From now on, turns `signal` into an input.
    pub fn pass_on(&self, mut signal: Signal, input: fn() -> Knock) {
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
        let _ = self.inputs.send(Knock::Input(Input::Call(locate))).await;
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
        let (hold, is_held) = watch::channel(false);
        let outbox = Outbox { connection, messages, backlog: backlog.clone(), limit, hold };
        let _ = self.inputs.send(Knock::Opened(peer, outbox)).await;
        let (inputs, room) = (self.inputs.clone(), self.room.clone());
        (Inlet { peer, connection, inputs, room, backlog, is_held }, Outlet { receiver })
    }
}

/// A connection's messages to the replica. Dropping it ends the connection.
pub(crate) struct Inlet {
    peer: Peer,
    connection: u64,
    inputs: mpsc::Sender<Knock>,
    room: Arc<Semaphore>,
    backlog: Arc<Backlog>,
    is_held: watch::Receiver<bool>,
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
        // This fails only once the door has hung up.
        let _ = self.is_held.clone().wait_for(|is_held| !is_held).await;
        let _ = self.inputs.send(Knock::Message(self.peer, self.connection, body, room)).await;
    }
}

impl Drop for Inlet {
    fn drop(&mut self) {
        let (inputs, closed) = (self.inputs.clone(), Knock::Closed(self.peer, self.connection));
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
    hold: watch::Sender<bool>,
}

impl Outbox {
    /// Queues a message. Returns false if the far end has fallen too far behind to be kept.
    pub fn push(&self, body: Body) -> bool {
        let size = size_in_memory(&body);
        self.backlog.behind().is_none_or(|(bytes, _)| bytes < self.limit)
            && self.messages.send((body, self.backlog.charge(size))).is_ok()
    }

    /// Whether the connection's further messages wait where they are.
    pub fn set_held(&self, is_held: bool) {
        self.hold.send_replace(is_held);
    }
}

/// Roughly. A question or a short answer takes far more room here than on the wire.
pub(crate) fn size_in_memory(body: &Body) -> usize {
    let of_question =
        |it: &Question| size_of::<Question>() + it.avoid.len() * size_of::<Interface>();
    size_of::<Input>()
        + match body {
            Body::Lookup(it) if it.answers.is_empty() => it.questions.iter().map(of_question).sum(),
            Body::Lookup(it) => {
                body.encoded_len()
                    + it.answers.capacity() * size_of::<Answer>()
                    + it.questions.capacity() * size_of::<Question>()
            }
            _ => body.encoded_len(),
        }
}

#[cfg(test)]
mod tests {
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
