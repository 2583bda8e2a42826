//! Copies one TCP connection to and from frames.

use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::{BufMut, Bytes, BytesMut};
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use socket2::SockRef;
use tokio::io::{AsyncWriteExt, Interest};
use tokio::net::TcpStream;
use tokio::net::tcp::WriteHalf;
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::frame::Kind;
use super::stream::{Broken, DONE, Stream};
use super::window::{FRAME_COST, cost};

/// The most frames under way in one direction. Beyond it, small writes gather in the socket.
const FRAMES_UNDER_WAY: usize = 32;
/// How long what a failed socket still holds may make no progress: the bound on a failover.
const LAST_WORDS: Duration = Duration::from_secs(1);

/// Carries `socket` until each side has written all that the other read, or the stream is broken.
///
/// The socket comes with a linger time of zero and keeps it until then. So however this ends, and
/// even if the process is killed, a transfer that was cut short ends in a reset.
pub(super) async fn carry(stream: &Arc<Stream>, mut socket: TcpStream) -> Result<(), Broken> {
    socket.set_nodelay(true)?;
    let (reader, mut writer) = socket.split();
    let (reader, mut upload, mut done) = (reader.as_ref(), Upload::new(stream), JoinSet::new());
    let both_ended = AtomicBool::new(false);
    let download = async {
        download(stream, &mut writer).await?;
        both_ended.store(has_ended(reader)?, Relaxed);
        writer.shutdown().await?;
        done.spawn(Arc::clone(stream).deliver(Kind::Done, 0, Bytes::new()));
        Ok(())
    };
    // A program that has long since closed answers our end with a reset, and has lost nothing.
    let failure = async {
        let error = failure(reader).await;
        if both_ended.load(Relaxed) { std::future::pending().await } else { error }
    };
    // What has arrived is written before a reset is heeded. The other side declines late frames of
    // a connection that it has finished, but only after this side has had its done.
    let carried = tokio::select! {
        biased;
        both = async { tokio::try_join!(download, upload.all(reader)) } => both.map(drop),
        error = failure => Err(error),
        why = stream.broken() => return Err(why),
        never = stream.keep_alive() => match never {},
    };
    if let Err(error) = carried {
        tokio::select! {
            _ = upload.last_words(reader) => {}
            _ = stream.broken() => {}
        }
        return Err(error.into());
    }
    SockRef::from(&socket).set_linger(None)?;
    drop(socket);
    tokio::select! {
        _ = done.join_next() => {}
        _ = stream.broken() => {}
    }
    Ok(())
}

/// Returns when `socket` is reset, even if it is neither being read nor written.
async fn failure(socket: &TcpStream) -> io::Error {
    match socket.ready(Interest::ERROR).await.and_then(|_| socket.take_error()) {
        Ok(error) => error.unwrap_or_else(|| io::ErrorKind::ConnectionReset.into()),
        Err(error) => error,
    }
}

/// Whether the program's end has arrived, even behind data that is not yet read.
fn has_ended(socket: &TcpStream) -> io::Result<bool> {
    let hang_up = PollFlags::from_bits_retain(nix::libc::POLLRDHUP);
    Ok(poll(&mut [PollFd::new(socket.as_fd(), hang_up)], PollTimeout::ZERO)? > 0)
}

/// Writes the other side's data, up to its end.
async fn download(stream: &Arc<Stream>, socket: &mut WriteHalf<'_>) -> io::Result<()> {
    let mut credit;
    loop {
        let frame = stream.next().await;
        socket.write_all(&frame.data).await?;
        if frame.kind == Kind::End {
            return Ok(());
        }
        let (len, counts) = (frame.data.len(), &stream.peer.tunnel.counts);
        counts.bytes_received.fetch_add(len as u64, Relaxed);
        if let Some(limit) = stream.window().wrote(len, counts.open.load(Relaxed)) {
            // A credit replaces all before it.
            credit = JoinSet::new();
            credit.spawn(Arc::clone(stream).deliver(Kind::Credit, limit, Bytes::new()));
        }
    }
}

/// The sending half of a connection.
struct Upload<'a> {
    stream: &'a Arc<Stream>,
    sends: JoinSet<()>,
    sequence: u64,
    /// How much of the other side's credit is used.
    spent: u64,
    buffer: BytesMut,
}

impl<'a> Upload<'a> {
    fn new(stream: &'a Arc<Stream>) -> Upload<'a> {
        Upload { stream, sends: JoinSet::new(), sequence: 0, spent: 0, buffer: BytesMut::new() }
    }

    /// Sends the socket's data and its end, and waits until the other side has written them.
    async fn all(&mut self, socket: &TcpStream) -> io::Result<()> {
        while self.read(socket).await? > 0 {
            self.send(Kind::Data);
        }
        self.send(Kind::End);
        self.granted(|limit| limit == DONE).await;
        Ok(())
    }

    /// Sends what a failed socket still holds, such as the reason for a refusal. It sends no end:
    /// once its error has been taken, a socket that was reset reads like one that ended in order.
    async fn last_words(&mut self, socket: &TcpStream) {
        while let Ok(Ok(1..)) = timeout(LAST_WORDS, self.read(socket)).await {
            self.send(Kind::Data);
        }
        while let Ok(Some(_)) = timeout(LAST_WORDS, self.sends.join_next()).await {}
    }

    /// Reads one frame's data, when there is credit and it is this connection's turn. Safe to cancel.
    async fn read(&mut self, socket: &TcpStream) -> io::Result<usize> {
        if self.sends.len() == FRAMES_UNDER_WAY {
            self.sends.join_next().await;
        }
        let used = self.spent + FRAME_COST;
        let credit = self.granted(|limit| limit > used).await - used;
        loop {
            socket.readable().await?;
            let room = credit.min(self.stream.peer.turn().await as u64) as usize;
            self.buffer.reserve(room);
            match socket.try_read_buf(&mut (&mut self.buffer).limit(room)) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => return result,
            }
        }
    }

    /// Sends what was read last.
    fn send(&mut self, kind: Kind) {
        let (data, peer) = (self.buffer.split().freeze(), &self.stream.peer);
        let (len, charge) = (data.len(), peer.charge(cost(data.len())));
        let delivery = Arc::clone(self.stream).deliver(kind, self.sequence, data);
        self.sends.spawn(async move {
            delivery.await;
            charge.acknowledged();
        });
        (self.sequence, self.spent) = (self.sequence + 1, self.spent + cost(len));
        peer.tunnel.counts.bytes_sent.fetch_add(len as u64, Relaxed);
    }

    /// Waits for a limit from the other side that `suffices`.
    async fn granted(&self, suffices: impl Fn(u64) -> bool) -> u64 {
        let mut limit = self.stream.limit.subscribe();
        *limit.wait_for(|&limit| suffices(limit)).await.expect("the stream holds the sender")
    }
}
