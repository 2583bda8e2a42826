//! Copies one TCP connection to and from frames.

use std::future::pending;
use std::io;
use std::net::Shutdown;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::{BufMut, Bytes, BytesMut};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncWriteExt, Interest};
use tokio::net::TcpStream;
use tokio::net::tcp::WriteHalf;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::frame::{FAILING, Kind};
use super::peer::PATIENCE;
use super::reader;
use super::stream::{Broken, DONE, Stream};
use super::window::{FRAME_BYTES, FRAME_COST, cost};
use crate::tcp;

/// Beyond so many frames under way in one direction, small writes gather in the socket. Only the credit
/// bounds full frames.
const FRAMES_UNDER_WAY: usize = 32;
/// A program's own keepalives end at the tunnel, which must therefore ask the other program itself.
/// It does so after this much silence: half of the minute after which load balancers commonly forget a connection.
const IDLE: Duration = Duration::from_secs(30);
/// How many probes then go unanswered, over as long as a silent far end is waited for.
const PROBES: u32 = 4;

/// Carries `socket` until each side has written all that the other read, or the stream is broken.
///
/// The socket comes with a linger time of zero and keeps it until then. So however this ends, and
/// even if the process is killed, a transfer that was cut short ends in a reset.
pub(super) async fn carry(stream: &Arc<Stream>, mut socket: TcpStream) -> Result<(), Broken> {
    socket.set_nodelay(true)?;
    let mut done = JoinSet::new();
    copy(stream, &mut socket, &mut done).await?;
    SockRef::from(&socket).set_linger(None)?;
    tokio::select! {
        _ = done.join_next() => {}
        why = stream.broken() => if !matches!(why, Broken::Reset | Broken::Gone(_)) {
            return Ok(());
        },
    }
    // Once it is closed, the kernel keeps a socket for a stalled reader only for some minutes.
    tokio::select! {
        () = reader::caught_up(&socket, || false) => {}
        () = stream.given_up() => {}
    }
    Ok(())
}

/// Copies both ways, and starts to tell the other side in `done` once its end is written.
async fn copy(
    stream: &Arc<Stream>,
    socket: &mut TcpStream,
    done: &mut JoinSet<()>,
) -> Result<(), Broken> {
    let (reader, writer) = socket.split();
    let (socket, mut upload) = (reader.as_ref(), Upload::new(stream));
    let (is_written, both_ended) = (AtomicBool::new(false), AtomicBool::new(false));
    let mut writing = pin!(download(stream, writer));
    let download = async {
        writing.as_mut().await?;
        is_written.store(true, Relaxed);
        // A socket that was reset seems to have ended too, but then this shutdown fails. Tokio's does not.
        let has_ended = tcp::has_ended(socket)?;
        SockRef::from(socket).shutdown(Shutdown::Write)?;
        both_ended.store(has_ended, Relaxed);
        done.spawn(Arc::clone(stream).deliver(Kind::Done, 0, Bytes::new()));
        Ok(())
    };
    // A reset is noticed even while the socket is neither read nor written.
    let failure = async {
        socket.ready(Interest::ERROR).await?;
        // A program that has long since closed answers our end with one, and has lost nothing.
        if both_ended.load(Relaxed) {
            return pending().await;
        }
        Err(socket.take_error()?.unwrap_or_else(|| io::ErrorKind::ConnectionReset.into()))
    };
    let mut deadlocked = pin!(async {
        stream.failing().await;
        reader::deadlocked(socket).await;
    });
    // The other side declines late frames of a connection that it has finished, but only after this
    // side has had its done.
    let copied = tokio::select! {
        biased;
        both = async { tokio::try_join!(download, upload.all(socket)) } => both.map(drop).map_err(Broken::Socket),
        failed = failure => failed.map_err(Broken::Socket),
        Err(error) = probe(socket) => Err(Broken::Socket(error)),
        why = stream.broken() => Err(why),
        () = &mut deadlocked => Err(Broken::Deadlocked),
        never = stream.keep_alive() => match never {},
    };
    // What a program wrote before its connection failed goes before the reset, however long its reader takes.
    match copied {
        Err(Broken::Socket(_)) => {
            let notice = Arc::clone(stream).deliver(Kind::Ping, FAILING, Bytes::new());
            tokio::select! {
                _ = async { tokio::join!(notice, upload.last_words(socket)) } => {}
                () = stream.failing() => {}
                _ = stream.broken() => {}
                never = stream.keep_alive() => match never {},
            }
        }
        Err(Broken::Reset | Broken::Gone(_)) if *stream.is_failing.borrow() => {
            // Its frames will never be acknowledged, and take room from the peer's other connections.
            drop(upload);
            tokio::select! {
                false = async { is_written.load(Relaxed) || writing.await.is_ok() } => {}
                () = reader::caught_up(socket, || stream.window().has_more()) => {}
                () = deadlocked => {}
                () = stream.given_up() => {}
            }
        }
        _ => {}
    }
    copied
}

/// Has the kernel probe a silent program, until that has sent its end. One that has closed is soon
/// forgotten by its own kernel, and a probe would then reset what is still on its way to the reader.
async fn probe(socket: &TcpStream) -> io::Result<()> {
    let probes = TcpKeepalive::new().with_interval(PATIENCE / PROBES).with_retries(PROBES);
    SockRef::from(socket).set_tcp_keepalive(&probes.with_time(IDLE))?;
    while !tcp::has_ended(socket)? {
        sleep(IDLE / 3).await;
    }
    SockRef::from(socket).set_keepalive(false)
}

/// Writes the other side's data, up to its end.
async fn download(stream: &Arc<Stream>, mut socket: WriteHalf<'_>) -> io::Result<()> {
    let mut credit;
    loop {
        let frame = stream.next().await;
        socket.write_all(&frame.data).await?;
        let (len, counts) = (frame.data.len(), &stream.peer.tunnel.counts);
        counts.bytes_received.fetch_add(len as u64, Relaxed);
        let limit = stream.window().wrote(len, counts.open.load(Relaxed));
        if frame.kind == Kind::End {
            return Ok(());
        }
        if let Some(limit) = limit {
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
    /// The last frame had no room for more.
    was_full: bool,
}

impl<'a> Upload<'a> {
    fn new(stream: &'a Arc<Stream>) -> Upload<'a> {
        Upload {
            stream,
            sends: JoinSet::new(),
            sequence: 0,
            spent: 0,
            buffer: BytesMut::new(),
            was_full: false,
        }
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
        while let Ok(1..) = self.read(socket).await {
            self.send(Kind::Data);
        }
        while self.sends.join_next().await.is_some() {}
    }

    /// Reads one frame's data, when there is credit and it is this connection's turn. Safe to cancel.
    async fn read(&mut self, socket: &TcpStream) -> io::Result<usize> {
        while self.sends.try_join_next().is_some() {}
        if self.sends.len() >= FRAMES_UNDER_WAY && !self.was_full {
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
        self.was_full = len == FRAME_BYTES;
        peer.tunnel.counts.bytes_sent.fetch_add(len as u64, Relaxed);
    }

    /// Waits for a limit from the other side that `suffices`.
    async fn granted(&self, suffices: impl Fn(u64) -> bool) -> u64 {
        let mut limit = self.stream.limit.subscribe();
        *limit.wait_for(|&limit| suffices(limit)).await.expect("the stream holds the sender")
    }
}
