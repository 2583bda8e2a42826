//! Hands the frames that reach one endpoint to their connections.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use nix::sys::resource::{Resource, getrlimit};
use tessa_endpoint::policies::{Mark, Statement};
use tessa_endpoint::{Address, HostError, IsdAs, NotSent, Pending, Reply};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

use super::Tunnel;
use super::carry::carry;
use super::frame::{BadFrame, Frame, Kind, OTHER_POLICIES};
use super::peer::Peer;
use super::stream::{Broken, Opening, Stream};
use super::tellers::{Tellers, Told};
use crate::reach::reach;

/// The most connections at once. Past it, local ones wait to be accepted. One from another member
/// displaces a connection of the member that holds the most, or is declined and asks again.
const MAX_STREAMS: usize = 1024;
/// The descriptors that are left to the rest of the process, where its limit is low.
const OTHER_FILES: u64 = 64;
/// The most resets being sent at once. Past it, the other side learns of one by its next frame.
const MAX_RESETS: usize = 2 * MAX_STREAMS;
/// How long the serving side tries to reach its target.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(4);
/// How long a tunnel that stops waits for its next reset to arrive: a backlog and a failover.
const FAREWELL: Duration = Duration::from_secs(2);
/// How long it then waits for its endpoint to close. Frames that are left in doubt do no harm.
const CLOSING: Duration = Duration::from_secs(1);

/// A connection's peer and number.
type Name = (Address, u64);

pub(super) struct Switch {
    tunnel: Arc<Tunnel>,
    target: Option<String>,
    capacity: usize,
    lines: HashMap<Name, Arc<Stream>>,
    carriers: JoinSet<(Name, Arc<Stream>, Result<End, Broken>)>,
    resets: JoinSet<()>,
    tellers: Tellers,
}

/// How a connection's task ends, unless the connection is broken.
enum End {
    Completed,
    /// Its number is spent, and its client still waits.
    DialAgain(TcpStream),
}

impl Switch {
    pub fn new(tunnel: Arc<Tunnel>, target: Option<String>) -> Switch {
        let files = getrlimit(Resource::RLIMIT_NOFILE).map_or(u64::MAX, |(soft, _)| soft);
        let capacity = files.saturating_sub(OTHER_FILES).clamp(1, MAX_STREAMS as u64) as usize;
        let (carriers, resets) = (JoinSet::new(), JoinSet::new());
        let tellers = Tellers::new(Arc::clone(&tunnel));
        Switch { tunnel, target, capacity, lines: HashMap::new(), carriers, resets, tellers }
    }

    pub fn has_room(&self) -> bool {
        self.lines.len() < self.capacity
    }

    /// Handles one frame or one finished connection. Safe to cancel.
    pub async fn step(&mut self) -> Result<(), HostError> {
        tokio::select! {
            pending = self.tunnel.station.endpoint.recv() => self.dispatch(pending?),
            Some(Ok((name, stream, end))) = self.carriers.join_next() => {
                if let Some(socket) = self.ended(name, &stream, end) {
                    self.dial(name.0, socket, stream.since);
                }
            }
            Some(_) = self.resets.join_next() => {}
            told = self.tellers.next() => self.follow(told),
        }
        self.tunnel.counts.open.store(self.lines.len(), Relaxed);
        Ok(())
    }

    /// Resets every connection, and tells the other ends.
    pub async fn stop(mut self) -> Result<(), HostError> {
        self.lines.drain().for_each(|(_, stream)| stream.cut(Broken::Stopping));
        // On a full line their data would keep the resets waiting for seconds.
        self.tunnel.station.endpoint.abandon(Frame::is_data);
        while let Some(Ok((name, stream, end))) = self.carriers.join_next().await {
            self.ended(name, &stream, end);
        }
        while let Ok(Some(_)) = timeout(FAREWELL, self.resets.join_next()).await {}
        let _ = timeout(CLOSING, self.tunnel.station.endpoint.close()).await;
        Ok(())
    }

    /// Acknowledges a frame only if a connection has taken it. A refusal returns on the frame's own
    /// path, so the other side hears it even when this side can send nothing.
    fn dispatch(&mut self, pending: Pending) {
        let peer = pending.message.from;
        let answer =
            Frame::parse(pending.message.body.clone()).and_then(|frame| match frame.kind {
                Kind::Policy => self.hear(peer, frame).map(Some),
                Kind::Open if !pending.is_call() => Err(BadFrame::Malformed),
                Kind::Open => Ok(self.open(peer, frame)),
                _ => Ok(self.take((peer, frame.stream), frame).then(Reply::default)),
            });
        match answer.inspect_err(|error| tracing::warn!(%peer, %error, "a peer is not understood"))
        {
            Ok(Some(reply)) => drop(pending.reply(reply)),
            _ => pending.decline(),
        }
    }

    /// Takes a statement. A connecting end hears only the end that it connects to.
    fn hear(&mut self, from: Address, frame: Frame) -> Result<Reply, BadFrame> {
        let statement = Statement::parse(frame.to_bytes()).ok_or(BadFrame::Malformed)?;
        let peer = Address { endpoint: statement.endpoint, ..from };
        if (self.target.is_some() || self.is_connected(peer))
            && self.tunnel.policies.hear(peer, &statement, |it| self.is_connected(it), drop)
            && statement.asks
        {
            self.tellers.tell(peer);
        }
        Ok(Reply::default())
    }

    /// Takes a request to open, if both ends hold the same policies.
    fn open(&mut self, peer: Address, frame: Frame) -> Option<Reply> {
        let (policies, name) = (&self.tunnel.policies, (peer, frame.stream));
        let marks = policies.marks(peer).map(|[own, theirs]| Mark::to_bytes([theirs, own]));
        if marks.as_ref() != Some(&frame.data) {
            return Reply::new(OTHER_POLICIES).ok();
        }
        self.take(name, frame).then(Reply::default)
    }

    fn is_connected(&self, peer: Address) -> bool {
        self.lines.keys().any(|name| name.0 == peer)
    }

    /// Sees to it that every end with a connection has this end's policy.
    fn follow(&mut self, told: Told) {
        match told {
            Told::Reloaded => self.lines.keys().for_each(|it| self.tellers.tell_of_reload(it.0)),
            Told::Failed(peer, true) if self.is_connected(peer) => {
                self.tellers.tell_of_reload(peer)
            }
            Told::Failed(peer, false) if self.is_connected(peer) => self.tellers.tell(peer),
            // Its next frame is then declined, which is the only word that can still reach it.
            Told::Untold(peer) => self.cut_all(peer, || Broken::Untold),
            Told::NoTunnel(peer) => self.cut_all(peer, || Broken::Refused(NotSent::NoCalls)),
            Told::Failed(..) => {}
        }
    }

    fn take(&mut self, name: Name, frame: Frame) -> bool {
        if let Some(stream) = self.lines.get(&name) {
            if frame.kind == Kind::Data {
                self.tellers.on_data(name.0);
            }
            if let Err(why) = stream.take(frame) {
                stream.cut(why);
            }
        } else if let (Kind::Open, Some(target)) = (frame.kind, self.target.clone())
            && self.make_room(name.0.isd_as)
        {
            let stream = Stream::new(self.peer(name.0), name.1, Instant::now());
            self.spawn(name, Arc::clone(&stream), async move {
                let socket = stream.connected(reach(&target, CONNECT_TIMEOUT)).await?;
                carry(&stream, socket).await.map(|()| End::Completed)
            });
        } else {
            return frame.kind == Kind::Reset;
        }
        true
    }

    /// Opens a connection under a new number, for a client that has waited `since`.
    pub fn dial(&mut self, to: Address, socket: TcpStream, since: Instant) {
        let number = fastrand::u64(..);
        let stream = Stream::new(self.peer(to), number, since);
        self.spawn((to, number), Arc::clone(&stream), async move {
            let opening = tokio::select! {
                opening = stream.open() => opening?,
                why = stream.broken() => {
                    if !stream.has_last_words(&why) {
                        return Err(why);
                    }
                    // They have overtaken the reply to the open.
                    stream.cut(why);
                    Opening::Taken
                }
            };
            match opening {
                Opening::Taken => carry(&stream, socket).await.map(|()| End::Completed),
                Opening::InDoubt => Ok(End::DialAgain(socket)),
            }
        });
    }

    fn peer(&self, address: Address) -> Arc<Peer> {
        match self.lines.iter().find(|((peer, _), _)| *peer == address) {
            Some((_, stream)) => Arc::clone(&stream.peer),
            None => Peer::new(Arc::clone(&self.tunnel), address),
        }
    }

    /// Whether `member` may open a connection. If need be, the largest holder loses its newest.
    fn make_room(&mut self, member: IsdAs) -> bool {
        if self.has_room() {
            return true;
        }
        let mut held = BTreeMap::<IsdAs, usize>::new();
        self.lines.keys().for_each(|(peer, _)| *held.entry(peer.isd_as).or_default() += 1);
        let own = held.get(&member).copied().unwrap_or(0);
        let rank = |(name, stream): &(&Name, &Arc<Stream>)| (held[&name.0.isd_as], stream.since);
        match self.lines.iter().max_by_key(rank) {
            Some((&name, _)) if held[&name.0.isd_as] > own + 1 => self.cut(name, Broken::Displaced),
            _ => {}
        }
        self.has_room()
    }

    fn spawn(
        &mut self,
        name: Name,
        stream: Arc<Stream>,
        task: impl Future<Output = Result<End, Broken>> + Send + 'static,
    ) {
        self.lines.insert(name, Arc::clone(&stream));
        self.carriers.spawn(async move { (name, stream, task.await) });
    }

    fn cut(&mut self, name: Name, why: Broken) {
        if let Some(stream) = self.lines.remove(&name) {
            stream.cut(why);
        }
    }

    fn cut_all(&mut self, peer: Address, why: fn() -> Broken) {
        self.lines.extract_if(|name, _| name.0 == peer).for_each(|(_, stream)| stream.cut(why()));
    }

    /// Forgets a connection whose task has ended. Returns its socket if its client still waits.
    fn ended(
        &mut self,
        name: Name,
        stream: &Arc<Stream>,
        end: Result<End, Broken>,
    ) -> Option<TcpStream> {
        if self.lines.get(&name).is_some_and(|line| Arc::ptr_eq(line, stream)) {
            self.lines.remove(&name);
        }
        self.tunnel.policies.touch(name.0);
        if !matches!(end, Ok(End::Completed) | Err(Broken::Reset | Broken::Refused(_)))
            && self.resets.len() < MAX_RESETS
        {
            self.resets.spawn(Arc::clone(stream).reset());
        }
        let count = match end {
            Ok(End::DialAgain(socket)) => return Some(socket),
            Ok(End::Completed) => &self.tunnel.counts.completed,
            Err(error) => {
                tracing::warn!(peer = %name.0, %error, "a tunnelled connection was reset");
                &self.tunnel.counts.reset
            }
        };
        count.fetch_add(1, Relaxed);
        None
    }
}
