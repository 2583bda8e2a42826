//! Copies one TCP connection to and from messages.
//!
//! Frames are numbered, so sending one again after an unknown outcome is harmless.

use std::convert::Infallible;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use bytes::{BufMut, Bytes, BytesMut};
use socket2::SockRef;
use tessa_endpoint::{Address, SendError, Unknown};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::sync::{Notify, watch};
use tokio::task::JoinSet;

use super::Tunnel;
use super::frame::{Frame, Kind};
use super::window::{FRAME_BYTES, FRAME_COST, MIN_WINDOW, Overrun, Window, cost};

/// The most frames under way in one direction. Beyond it, small writes gather in the socket.
const FRAMES_UNDER_WAY: usize = 32;
/// How long a ping may go unanswered: the 30 s of an outage that a connection outlasts, and 5 s for
/// lookups to offer the way again.
const PATIENCE: Duration = Duration::from_secs(35);
/// With [`PATIENCE`], a peer that has gone is noticed after 40 s, and the manual's 45 s have slack.
const PING_GAP: Duration = Duration::from_secs(5);
/// The wait after a send that failed: a quarter of the bound on a failover.
const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// The limit that stands for [`Kind::Done`].
const DONE: u64 = u64::MAX;

/// Why a connection was reset.
#[derive(Debug, thiserror::Error)]
pub(super) enum Broken {
    #[error("the local connection failed: {0}")]
    Socket(#[from] std::io::Error),
    #[error("{0}")]
    Send(#[from] SendError),
    #[error("the other side reset the connection")]
    Reset,
    #[error("the other side sent more than it had credit for")]
    Overrun,
    #[error("the tunnel is full, and this member held the most connections")]
    Displaced,
    #[error("the tunnel is stopping")]
    Stopping,
}

/// One connection, as its task and the switch share it.
pub(super) struct Stream {
    tunnel: Arc<Tunnel>,
    peer: Address,
    number: u64,
    window: Mutex<Window>,
    arrived: Notify,
    /// How much the other side lets this one send.
    limit: watch::Sender<u64>,
}

impl Stream {
    pub fn new(tunnel: Arc<Tunnel>, peer: Address, number: u64) -> Arc<Stream> {
        let (window, limit) = (Window::new().into(), watch::Sender::new(MIN_WINDOW));
        Arc::new(Stream { tunnel, peer, number, window, arrived: Notify::new(), limit })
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
            Kind::Open | Kind::Ping => {}
        }
        Ok(())
    }

    fn window(&self) -> std::sync::MutexGuard<'_, Window> {
        self.window.lock().expect("nothing panics while it holds the window")
    }

    /// Sends a frame that has no data. A peer that has restarted hears it too.
    pub async fn signal(&self, kind: Kind, timeout: Duration) -> Result<(), SendError> {
        let (frame, began) = (Frame::signal(kind, self.number).to_bytes(), Instant::now());
        match self.tunnel.send(self.peer, frame.clone(), timeout).await {
            Err(SendError::Unknown(it)) if it.why == Unknown::SessionEnded => {
                self.tunnel.send(self.peer, frame, timeout.saturating_sub(began.elapsed())).await
            }
            result => result,
        }
    }

    /// Sends a frame until it is acknowledged, for as long as the other side answers pings.
    async fn deliver(
        self: Arc<Self>,
        kind: Kind,
        sequence: u64,
        data: Bytes,
    ) -> Result<(), SendError> {
        let frame = Frame { kind, stream: self.number, sequence, data }.to_bytes();
        while self.tunnel.send(self.peer, frame.clone(), PATIENCE).await.is_err() {
            tokio::time::sleep(RETRY_PAUSE).await;
            self.ping().await?;
        }
        Ok(())
    }

    /// Fails only once the other side has been out of reach for all of [`PATIENCE`], whatever the cause.
    async fn ping(&self) -> Result<(), SendError> {
        let end = Instant::now() + PATIENCE;
        loop {
            match self.signal(Kind::Ping, end.saturating_duration_since(Instant::now())).await {
                Err(_) if Instant::now() + RETRY_PAUSE < end => {
                    tokio::time::sleep(RETRY_PAUSE).await
                }
                result => return result,
            }
        }
    }

    /// Carries `socket` until each side has written all that the other read, or `cut` comes.
    ///
    /// The socket comes with a linger time of zero and keeps it until then. So however this ends,
    /// and even if the process is killed, a transfer that was cut short ends in a reset.
    pub async fn carry(
        self: &Arc<Self>,
        mut socket: TcpStream,
        mut cut: impl Future<Output = Broken> + Unpin,
    ) -> Result<(), Broken> {
        socket.set_nodelay(true)?;
        let (reader, writer) = socket.split();
        let (written, told) = (Notify::new(), Notify::new());
        let both = async {
            let download = async { self.download(writer).await.map(|()| written.notify_one()) };
            tokio::try_join!(self.upload(reader), download)
        };
        let mut tell = Box::pin(async {
            written.notified().await;
            Arc::clone(self).deliver(Kind::Done, 0, Bytes::new()).await?;
            told.notify_one();
            std::future::pending::<Result<Infallible, SendError>>().await
        });
        // The other side forgets a finished connection, and answers late frames with a reset.
        tokio::select! {
            biased;
            result = both => drop(result?),
            Err(error) = &mut tell => return Err(error.into()),
            error = self.watch() => return Err(error.into()),
            why = &mut cut => return Err(why),
        }
        SockRef::from(&socket).set_linger(None)?;
        drop(socket);
        tokio::select! {
            _ = tell => {}
            () = told.notified() => {}
            _ = cut => {}
        }
        Ok(())
    }

    /// Notices a peer that has gone while the connection is idle.
    async fn watch(&self) -> SendError {
        loop {
            tokio::time::sleep(PING_GAP).await;
            if let Err(error) = self.ping().await {
                return error;
            }
        }
    }

    async fn upload(self: &Arc<Self>, mut socket: ReadHalf<'_>) -> Result<(), Broken> {
        let (mut sends, mut limit) = (JoinSet::new(), self.limit.subscribe());
        let (mut sequence, mut spent, mut ended) = (0, 0, false);
        let mut buffer = BytesMut::new();
        loop {
            let granted = *limit.borrow_and_update();
            if ended && granted == DONE {
                return Ok(());
            }
            let room = granted.saturating_sub(spent + FRAME_COST).min(FRAME_BYTES as u64) as usize;
            let may_read = !ended && room > 0 && sends.len() < FRAMES_UNDER_WAY;
            buffer.reserve(room);
            let mut space = (&mut buffer).limit(room);
            tokio::select! {
                read = socket.read_buf(&mut space), if may_read => {
                    let len = read?;
                    ended = len == 0;
                    let kind = if ended { Kind::End } else { Kind::Data };
                    sends.spawn(Arc::clone(self).deliver(kind, sequence, buffer.split().freeze()));
                    (sequence, spent) = (sequence + 1, spent + cost(len));
                    self.tunnel.counts.bytes_sent.fetch_add(len as u64, Relaxed);
                }
                Some(sent) = sends.join_next() => sent.map_err(std::io::Error::from)??,
                _ = limit.changed() => {}
            }
        }
    }

    async fn download(self: &Arc<Self>, mut socket: WriteHalf<'_>) -> Result<(), Broken> {
        let mut credits;
        loop {
            let Some(frame) = self.window().pop() else {
                self.arrived.notified().await;
                continue;
            };
            socket.write_all(&frame.data).await?;
            if frame.kind == Kind::End {
                return Ok(socket.shutdown().await?);
            }
            let (len, counts) = (frame.data.len(), &self.tunnel.counts);
            counts.bytes_received.fetch_add(len as u64, Relaxed);
            if let Some(limit) = self.window().wrote(len, counts.open.load(Relaxed)) {
                // A credit replaces all before it. If it cannot get through, `watch` notices.
                credits = JoinSet::new();
                credits.spawn(Arc::clone(self).deliver(Kind::Credit, limit, Bytes::new()));
            }
        }
    }
}
