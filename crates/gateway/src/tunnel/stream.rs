//! Copies one TCP connection to and from messages.
//!
//! Data is acknowledged only once it is written to the socket, so a slow reader slows the writer
//! at the far end. Frames are numbered, so sending one again after an unknown outcome is harmless.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::{BufMut, Bytes, BytesMut};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use super::frame::{Frame, Kind};
use crate::{Address, Endpoint, Pending, SendError, Unknown};

/// The most data in one frame, and the most frames under way in one direction.
const FRAME_BYTES: usize = 64 << 10;
const WINDOW: u64 = 32;
/// A connection outlasts an outage of at least this long.
const PATIENCE: Duration = Duration::from_secs(30);

/// Why a connection was reset.
#[derive(Debug, thiserror::Error)]
pub(super) enum Broken {
    #[error("the local connection failed: {0}")]
    Socket(#[from] std::io::Error),
    #[error("{0}")]
    Send(#[from] SendError),
    #[error("the other side reset the connection")]
    Reset,
}

/// The far end of one connection.
#[derive(Clone)]
pub(super) struct Remote {
    pub endpoint: Arc<Endpoint>,
    pub peer: Address,
    pub stream: u64,
}

/// Data and end frames, each with its unacknowledged message. The endpoint's inbox bounds them.
pub(super) type Arrivals = mpsc::UnboundedReceiver<(Frame, Pending)>;

impl Remote {
    pub async fn signal(&self, kind: Kind, timeout: Duration) -> Result<(), SendError> {
        let frame = Frame::signal(kind, self.stream).to_bytes();
        self.endpoint.send_within(self.peer, frame, timeout).await.map(drop)
    }

    /// Sends a frame until it is acknowledged, for as long as the other side answers pings.
    async fn deliver(self, frame: Bytes) -> Result<(), SendError> {
        loop {
            match self.endpoint.send_within(self.peer, frame.clone(), PATIENCE).await {
                Err(SendError::Unknown(Unknown::SessionEnded)) => {}
                Err(_) => self.signal(Kind::Ping, PATIENCE).await?,
                Ok(_) => return Ok(()),
            }
        }
    }

    /// Carries `socket` until both directions have ended. If either fails, both sockets are reset,
    /// so that a transfer that was cut short never looks complete.
    pub async fn carry(
        &self,
        mut socket: TcpStream,
        arrivals: Arrivals,
        reset: impl Future<Output = ()>,
    ) -> Result<(), Broken> {
        socket.set_nodelay(true)?;
        let (reader, writer) = socket.split();
        let both = async { tokio::try_join!(self.upload(reader), download(arrivals, writer)) };
        let result = tokio::select! {
            result = both => result.map(drop),
            error = self.watch() => Err(error.into()),
            () = reset => Err(Broken::Reset),
        };
        if result.is_err() {
            socket.set_zero_linger()?;
        }
        result
    }

    /// Notices a peer that has gone while the connection is idle.
    async fn watch(&self) -> SendError {
        loop {
            tokio::time::sleep(PATIENCE).await;
            if let Err(error) = self.signal(Kind::Ping, PATIENCE).await {
                return error;
            }
        }
    }

    async fn upload(&self, mut socket: ReadHalf<'_>) -> Result<(), Broken> {
        let mut sends = JoinSet::new();
        // Whether each frame is acknowledged, from the oldest that is not.
        let (mut oldest, mut done) = (0, VecDeque::new());
        let (mut buffer, mut ended) = (BytesMut::new(), false);
        while !(ended && done.is_empty()) {
            buffer.reserve(FRAME_BYTES);
            let mut room = (&mut buffer).limit(FRAME_BYTES);
            tokio::select! {
                read = socket.read_buf(&mut room), if !ended && (done.len() as u64) < WINDOW => {
                    ended = read? == 0;
                    let kind = if ended { Kind::End } else { Kind::Data };
                    let (sequence, data) = (oldest + done.len() as u64, buffer.split().freeze());
                    let frame = Frame { kind, stream: self.stream, sequence, data }.to_bytes();
                    let delivery = self.clone().deliver(frame);
                    sends.spawn(async move { delivery.await.map(|()| sequence) });
                    done.push_back(false);
                }
                Some(sent) = sends.join_next() => {
                    done[(sent.map_err(std::io::Error::from)?? - oldest) as usize] = true;
                    while done.pop_front_if(|done| *done).is_some() {
                        oldest += 1;
                    }
                }
            }
        }
        Ok(())
    }
}

async fn download(mut arrivals: Arrivals, mut socket: WriteHalf<'_>) -> Result<(), Broken> {
    let (mut next, mut early) = (0, BTreeMap::new());
    loop {
        let (frame, pending) = arrivals.recv().await.ok_or(Broken::Reset)?;
        if frame.sequence < next {
            pending.acknowledge();
        } else if frame.sequence - next < WINDOW {
            early.insert(frame.sequence, (frame, pending));
        }
        while let Some((frame, pending)) = early.remove(&next) {
            socket.write_all(&frame.data).await?;
            pending.acknowledge();
            next += 1;
            if frame.kind == Kind::End {
                return Ok(socket.shutdown().await?);
            }
        }
    }
}
