//! Carries TCP over messages, so that unmodified programs get verified paths and failover.

mod frame;
mod stream;

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;

use self::frame::{Frame, Kind};
use self::stream::{Arrivals, Broken, Remote};
use crate::{Address, DEFAULT_TIMEOUT, Endpoint, HostError, Pending};

/// The most connections, and resets being sent, at once. Past it, new connections are turned away.
const MAX_STREAMS: usize = 1024;
/// How long the serving side tries to reach its target.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(4);
/// The pause after a failed accept, which mostly means that descriptors have run out.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// Connects each tunnel that reaches `endpoint` to `target`, a `HOST:PORT`. The endpoint's `allow`
/// list says who may.
pub async fn serve(endpoint: Arc<Endpoint>, target: String) -> Result<Infallible, HostError> {
    let mut switch = Switch::new(endpoint, Some(target));
    loop {
        switch.step().await?;
    }
}

/// Carries each connection to `listener` through the tunnel served at `to`.
pub async fn connect(
    endpoint: Arc<Endpoint>,
    to: Address,
    listener: TcpListener,
) -> Result<Infallible, HostError> {
    let mut switch = Switch::new(endpoint, None);
    loop {
        tokio::select! {
            step = switch.step() => step?,
            accepted = listener.accept(), if switch.has_room() => match accepted {
                Ok((socket, _)) => switch.dial(to, socket),
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(ACCEPT_PAUSE).await;
                }
            },
        }
    }
}

/// Hands the frames that reach one endpoint to their connections.
struct Switch {
    endpoint: Arc<Endpoint>,
    target: Option<String>,
    streams: HashMap<(Address, u64), Line>,
    tasks: JoinSet<Option<(Address, u64)>>,
}

/// The switch's end of one connection. Dropping it resets the connection.
struct Line {
    frames: mpsc::UnboundedSender<(Frame, Pending)>,
    _alive: oneshot::Sender<Infallible>,
}

impl Switch {
    fn new(endpoint: Arc<Endpoint>, target: Option<String>) -> Switch {
        Switch { endpoint, target, streams: HashMap::new(), tasks: JoinSet::new() }
    }

    fn has_room(&self) -> bool {
        self.tasks.len() < MAX_STREAMS
    }

    /// Handles one frame or one finished connection. Safe to cancel.
    async fn step(&mut self) -> Result<(), HostError> {
        tokio::select! {
            pending = self.endpoint.recv_pending() => self.dispatch(pending?),
            Some(finished) = self.tasks.join_next() => {
                if let Ok(Some(name)) = finished {
                    self.streams.remove(&name);
                }
            }
        }
        Ok(())
    }

    fn dispatch(&mut self, pending: Pending) {
        let Some(frame) = Frame::parse(pending.message.body.clone()) else { return };
        let (peer, stream) = (pending.message.from, frame.stream);
        let remote = Remote { endpoint: Arc::clone(&self.endpoint), peer, stream };
        match (frame.kind, self.streams.get(&(peer, stream)), &self.target) {
            (Kind::Data | Kind::End, Some(line), _) => {
                // A closed line has written its end, so this is a repeat.
                if let Err(mpsc::error::SendError((_, pending))) =
                    line.frames.send((frame, pending))
                {
                    pending.acknowledge();
                }
                return;
            }
            (Kind::Open | Kind::Ping, Some(_), _) => {}
            (Kind::Reset, ..) => drop(self.streams.remove(&(peer, stream))),
            _ if !self.has_room() => return,
            (Kind::Open, None, Some(target)) => {
                let target = target.clone();
                self.spawn(remote, async move {
                    let connecting =
                        tokio::time::timeout(CONNECT_TIMEOUT, TcpStream::connect(target));
                    Ok(connecting.await.map_err(std::io::Error::from)??)
                });
            }
            (_, None, _) => {
                self.tasks.spawn(async move {
                    // Best effort: the other side asks again if it misses this.
                    let _ = remote.signal(Kind::Reset, DEFAULT_TIMEOUT).await;
                    None
                });
                // Data for a connection that is gone must not look as if it had been written.
                if frame.kind != Kind::Ping {
                    return;
                }
            }
        }
        pending.acknowledge();
    }

    fn dial(&mut self, peer: Address, socket: TcpStream) {
        let remote =
            Remote { endpoint: Arc::clone(&self.endpoint), peer, stream: fastrand::u64(..) };
        self.spawn(remote.clone(), async move {
            if let Err(error) = remote.signal(Kind::Open, 2 * DEFAULT_TIMEOUT).await {
                socket.set_zero_linger()?;
                return Err(error.into());
            }
            Ok(socket)
        });
    }

    /// Runs one connection, from `opening` its socket to its end.
    fn spawn(
        &mut self,
        remote: Remote,
        opening: impl Future<Output = Result<TcpStream, Broken>> + Send + 'static,
    ) {
        let (frames, arrivals): (_, Arrivals) = mpsc::unbounded_channel();
        let (alive, dropped) = oneshot::channel();
        let name = (remote.peer, remote.stream);
        self.streams.insert(name, Line { frames, _alive: alive });
        self.tasks.spawn(async move {
            let reset = async { drop(dropped.await) };
            let carried = async { remote.carry(opening.await?, arrivals, reset).await }.await;
            if let Err(error) = carried {
                tracing::warn!(peer = %remote.peer, %error, "a tunnelled connection was reset");
                if !matches!(error, Broken::Reset) {
                    let _ = remote.signal(Kind::Reset, DEFAULT_TIMEOUT).await;
                }
            }
            Some(name)
        });
    }
}
