//! Hands the frames that reach one endpoint to their connections.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tessa_endpoint::{Address, DEFAULT_TIMEOUT, HostError, IsdAs, Pending};
use tokio::net::{TcpSocket, TcpStream, lookup_host};
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::Tunnel;
use super::frame::{Frame, Kind};
use super::stream::{Broken, Stream};

/// The most connections at once. Past it, local ones wait to be accepted. One from another member
/// displaces a connection of the member that holds the most, or is reset.
const MAX_STREAMS: usize = 1024;
/// The most resets being sent at once. Past it, the other side learns of one by its next frame.
const MAX_RESETS: usize = 2 * MAX_STREAMS;
/// How long the serving side tries to reach its target.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(4);
/// How long a tunnel that stops waits for its resets to arrive: the bound on a failover.
const FAREWELL: Duration = Duration::from_secs(1);

/// A connection's peer and number.
type Name = (Address, u64);

pub(super) struct Switch {
    tunnel: Arc<Tunnel>,
    target: Option<String>,
    lines: HashMap<Name, Line>,
    /// Counts the connections opened, to tell the newest.
    opened: u64,
    carriers: JoinSet<(Name, u64, Result<(), Broken>)>,
    resets: JoinSet<()>,
}

/// The switch's end of one connection.
struct Line {
    stream: Arc<Stream>,
    serial: u64,
    cut: oneshot::Sender<Broken>,
}

impl Switch {
    pub fn new(tunnel: Arc<Tunnel>, target: Option<String>) -> Switch {
        let (carriers, resets) = (JoinSet::new(), JoinSet::new());
        Switch { tunnel, target, lines: HashMap::new(), opened: 0, carriers, resets }
    }

    pub fn has_room(&self) -> bool {
        self.lines.len() < MAX_STREAMS
    }

    /// Handles one frame or one finished connection. Safe to cancel.
    pub async fn step(&mut self) -> Result<(), HostError> {
        tokio::select! {
            pending = self.tunnel.station.endpoint.recv_pending() => self.dispatch(pending?),
            Some(Ok((name, serial, result))) = self.carriers.join_next() => {
                if self.lines.get(&name).is_some_and(|line| line.serial == serial) {
                    self.lines.remove(&name);
                }
                self.ended(name, result);
            }
            Some(_) = self.resets.join_next() => {}
        }
        self.tunnel.counts.open.store(self.lines.len(), Relaxed);
        Ok(())
    }

    /// Resets every connection, and tells the other ends.
    pub async fn stop(mut self) -> Result<(), HostError> {
        for (_, line) in self.lines.drain() {
            let _ = line.cut.send(Broken::Stopping);
        }
        while let Some(Ok((name, _, result))) = self.carriers.join_next().await {
            self.ended(name, result);
        }
        let _ = timeout(FAREWELL, self.resets.join_all()).await;
        let _ = timeout(FAREWELL, self.tunnel.station.endpoint.close()).await;
        Ok(())
    }

    fn dispatch(&mut self, pending: Pending) {
        let peer = pending.message.from;
        let frame = match Frame::parse(pending.message.body.clone()) {
            Ok(frame) => frame,
            Err(error) => return tracing::warn!(%peer, %error, "a peer is not understood"),
        };
        pending.acknowledge();
        let name = (peer, frame.stream);
        if let Some(line) = self.lines.get(&name) {
            if let Err(why) = line.stream.take(frame) {
                self.cut(name, why);
            }
        } else if let (Kind::Open, Some(target)) = (frame.kind, self.target.clone())
            && self.make_room(peer.isd_as)
        {
            self.spawn(name, |_| async move {
                Ok(timeout(CONNECT_TIMEOUT, reach(&target)).await.map_err(io::Error::from)??)
            });
        } else if frame.kind != Kind::Reset {
            self.reset(name);
        }
    }

    pub fn dial(&mut self, peer: Address, socket: TcpStream) {
        self.spawn((peer, fastrand::u64(..)), |stream| async move {
            stream.signal(Kind::Open, 2 * DEFAULT_TIMEOUT).await?;
            Ok(socket)
        });
    }

    /// Whether `member` may open a connection. If need be, the largest holder loses its newest.
    fn make_room(&mut self, member: IsdAs) -> bool {
        if self.has_room() {
            return true;
        }
        let mut held = BTreeMap::<IsdAs, usize>::new();
        self.lines.keys().for_each(|(peer, _)| *held.entry(peer.isd_as).or_default() += 1);
        let own = held.get(&member).copied().unwrap_or(0);
        let rank = |(name, line): &(&Name, &Line)| (held[&name.0.isd_as], line.serial);
        match self.lines.iter().max_by_key(rank) {
            Some((&name, _)) if held[&name.0.isd_as] > own + 1 => self.cut(name, Broken::Displaced),
            _ => {}
        }
        self.has_room()
    }

    /// Runs one connection, from `opening` its socket to its end.
    fn spawn<F>(&mut self, name: Name, opening: impl FnOnce(Arc<Stream>) -> F)
    where
        F: Future<Output = Result<TcpStream, Broken>> + Send + 'static,
    {
        let stream = Stream::new(Arc::clone(&self.tunnel), name.0, name.1);
        let (opening, (cut, cutting)) = (opening(Arc::clone(&stream)), oneshot::channel());
        self.opened += 1;
        let serial = self.opened;
        self.lines.insert(name, Line { stream: Arc::clone(&stream), serial, cut });
        self.carriers.spawn(async move {
            let mut cut = Box::pin(async { cutting.await.unwrap_or(Broken::Stopping) });
            let opened = tokio::select! {
                opened = opening => opened,
                why = &mut cut => Err(why),
            };
            (name, serial, async { stream.carry(opened?, cut).await }.await)
        });
    }

    fn cut(&mut self, name: Name, why: Broken) {
        if let Some(line) = self.lines.remove(&name) {
            // Its task may have ended just now.
            let _ = line.cut.send(why);
        }
    }

    fn ended(&mut self, name: Name, result: Result<(), Broken>) {
        let counts = &self.tunnel.counts;
        (if result.is_ok() { &counts.completed } else { &counts.reset }).fetch_add(1, Relaxed);
        let Err(error) = result else { return };
        tracing::warn!(peer = %name.0, %error, "a tunnelled connection was reset");
        if !matches!(error, Broken::Reset) {
            self.reset(name);
        }
    }

    /// Best effort: if the other side misses it, its next frame or ping brings another.
    fn reset(&mut self, (peer, number): Name) {
        if self.resets.len() < MAX_RESETS {
            let stream = Stream::new(Arc::clone(&self.tunnel), peer, number);
            self.resets
                .spawn(async move { drop(stream.signal(Kind::Reset, DEFAULT_TIMEOUT).await) });
        }
    }
}

/// Connects to `target` with a linger time of zero from the start.
async fn reach(target: &str) -> io::Result<TcpStream> {
    let mut result = Err(io::ErrorKind::AddrNotAvailable.into());
    for address in lookup_host(target).await? {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_zero_linger()?;
        result = socket.connect(address).await;
        if result.is_ok() {
            break;
        }
    }
    result
}
