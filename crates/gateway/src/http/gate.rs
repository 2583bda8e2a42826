//! A socket that writes a message only while that may be handed over, and knows how much of a request has arrived.
//!
//! It writes the request's bytes itself, since only so is their number known. The HTTP library reads the reply,
//! and what it writes only tells the gate to begin.

use std::future::poll_fn;
use std::io::ErrorKind::UnexpectedEof;
use std::io::{self, ErrorKind, IoSlice, Write};
use std::pin::Pin;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::buf::Chain;
use bytes::{Buf, Bytes};
use socket2::SockRef;
use tessa_endpoint::{Deadline, Permit};
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout_at};

use super::site::Site;
use super::tls::Session;
use crate::cutoff;
use crate::reach::reach;
use crate::tcp;

/// The range of TCP_USER_TIMEOUT, an int of milliseconds in which zero means none (tcp(7)).
const USER_TIMEOUTS: (Duration, Duration) =
    (Duration::from_millis(1), Duration::from_millis(i32::MAX as u64));

/// A body up to this length fits the smallest receive buffer (tcp_rmem in tcp(7)) and any first window, so it leaves at once.
const SHORT_BODY: usize = 4096;

/// A connection to the application. Clones share it, and it ends with the last.
#[derive(Clone)]
pub(super) struct Gate(Arc<Shared>);

struct Shared {
    socket: TcpStream,
    /// What it has encrypted is still bound by the permit.
    tls: Option<Mutex<Box<Session>>>,
    opening: Mutex<Option<Opening>>,
    /// The kernel tells of a reset once. If it has told a write, the read would see an orderly end.
    was_reset: AtomicBool,
    has_been_answered: AtomicBool,
    /// Whether the server has closed its side in order.
    has_ended: AtomicBool,
}

/// Those of the messages in one request, which has at least one.
#[derive(Clone)]
pub(super) struct Permits(pub Arc<[Permit]>);

impl Permits {
    pub fn hand_over_by(&self) -> Deadline {
        self.0.iter().map(|it| it.hand_over_by).min().expect("there is one")
    }

    fn still_hold(&self) -> bool {
        self.0.iter().all(Permit::still_holds)
    }
}

/// The passage of one request.
struct Opening {
    permits: Permits,
    /// Of its head and its body.
    rest: Chain<Bytes, Bytes>,
    /// Whether the library awaits a reply. It does not if it has found the connection closed.
    is_awaited: bool,
    has_begun: bool,
    /// A paused process's kernel goes on sending. So a long request's last byte is written only when the rest has left.
    is_long: bool,
    /// The connection's counters before its first byte, if an earlier request was answered there.
    before: Option<tcp::Counts>,
}

impl Gate {
    /// The gate starts closed. If the socket ends while it is not, the connection is reset, so that
    /// bytes which the kernel still holds do not arrive later.
    pub async fn to(site: &Site, patience: Duration) -> io::Result<Gate> {
        let limit = Instant::now() + patience;
        let mut socket = reach(&site.server, patience).await?;
        socket.set_nodelay(true)?;
        let tls = match &site.tls {
            Some(tls) => Some(Box::new(timeout_at(limit, tls.begin(&mut socket)).await??).into()),
            None => None,
        };
        Ok(Gate(Arc::new(Shared {
            socket,
            tls,
            opening: Mutex::default(),
            was_reset: false.into(),
            has_been_answered: false.into(),
            has_ended: false.into(),
        })))
    }

    /// Whether it trusts the application by TLS files that have been replaced, or by an old check.
    pub fn is_outdated(&self) -> bool {
        self.0.tls().is_some_and(|tls| tls.is_outdated())
    }

    /// Returns false if the server has closed the connection, though the runtime has not heard of that.
    pub fn open(&self, permits: Permits, head: Bytes, body: Bytes) -> bool {
        let (is_long, rest) = (body.len() > SHORT_BODY, head.chain(body));
        let is_kept = self.0.has_been_answered.load(Relaxed);
        let before = is_kept.then(|| tcp::counts(&self.0.socket).ok()).flatten();
        let opening =
            Opening { permits, rest, is_awaited: false, has_begun: false, is_long, before };
        let is_open = before.is_none_or(|it| it.is_open);
        *self.0.opening() = is_open.then_some(opening);
        is_open
    }

    /// Whether the application can have seen a part of the request, which has failed.
    pub fn may_have_been_read(&self) -> bool {
        let socket = SockRef::from(&self.0.socket);
        self.0.opening().as_ref().is_some_and(|it| it.has_begun && !self.has_crossed_a_close(it))
            && !self.0.tls().is_some_and(|mut tls| tls.was_refused(&mut &*socket))
    }

    /// Whether the server closed the connection, as an idle one, before any of the request had reached it: its end
    /// has acknowledged no byte. A reset shows nothing, since it may follow a request that was read.
    fn has_crossed_a_close(&self, Opening { before, .. }: &Opening) -> bool {
        self.0.has_ended.load(Relaxed)
            && before.zip(tcp::counts(&self.0.socket).ok()).is_some_and(|(before, now)| {
                now.acknowledged == before.acknowledged && now.received > before.received
            })
    }

    fn has_more(&self) -> bool {
        self.0.opening().as_ref().is_some_and(|it| it.rest.has_remaining())
    }

    /// Closes the gate if all of the request has reached the application's machine, and says whether it is closed.
    pub fn close_if_arrived(&self) -> io::Result<bool> {
        let has_arrived = self.0.opening().is_none()
            || !self.has_more()
                && self.0.tls().is_none_or(|tls| tls.is_flushed())
                && tcp::unacknowledged(&self.0.socket)? == 0;
        self.0.opening().take_if(|_| has_arrived);
        Ok(has_arrived)
    }

    /// Writes what is left of the request. Fails if the connection has.
    pub async fn write_rest(&self) -> io::Result<()> {
        poll_fn(|cx| self.poll_rest(cx)).await?;
        self.0.socket.peer_addr().map(drop)
    }

    fn poll_rest(&self, cx: &mut Context) -> Poll<io::Result<()>> {
        loop {
            ready!(self.poll_encrypted(cx))?;
            if !self.has_more() {
                return Poll::Ready(Ok(()));
            }
            ready!(self.poll_permitted(cx, |socket, rest| match self.0.tls() {
                None => socket.write_vectored(rest),
                Some(mut tls) => {
                    let len = tls.write(rest)?;
                    match tls.flush(socket) {
                        Err(error) if error.kind() != ErrorKind::WouldBlock => Err(error),
                        _ => Ok(len),
                    }
                }
            }))?;
        }
    }

    /// Writes what has been encrypted, and found no room in the socket.
    fn poll_encrypted(&self, cx: &mut Context) -> Poll<io::Result<()>> {
        while let Some(mut tls) = self.0.tls().filter(|tls| !tls.is_flushed()) {
            ready!(self.poll_permitted(cx, |socket, _| tls.flush(socket).map(|_| 0)))?;
        }
        Poll::Ready(Ok(()))
    }

    /// Has `write` use the socket, if the permit holds. It returns how much of the request's rest it took.
    fn poll_permitted(
        &self,
        cx: &mut Context,
        mut write: impl FnMut(&mut dyn Write, &[IoSlice]) -> io::Result<usize>,
    ) -> Poll<io::Result<()>> {
        let socket = &self.0.socket;
        loop {
            ready!(socket.poll_write_ready(cx))?;
            let mut opening = self.0.opening();
            let opening = opening.as_mut().filter(|opening| opening.permits.still_hold());
            let opening = opening.ok_or(ErrorKind::TimedOut)?;
            let limit = opening.permits.hand_over_by();
            // The kernel resends by itself, also while this process is paused.
            let patience = limit.left().clamp(USER_TIMEOUTS.0, USER_TIMEOUTS.1);
            SockRef::from(socket).set_tcp_user_timeout(Some(patience))?;
            let (head, body) = (opening.rest.first_ref(), opening.rest.last_ref());
            let kept_back = usize::from(opening.is_long && body.len() > 1);
            let rest = [IoSlice::new(head), IoSlice::new(&body[..body.len() - kept_back])];
            let write = || {
                if opening.is_long && body.len() == 1 && !tcp::has_sent_all(socket)? {
                    return Err(ErrorKind::WouldBlock.into());
                }
                cutoff::before(limit, socket, |fd| write(&mut &*SockRef::from(&fd), &rest))
            };
            match socket.try_io(Interest::WRITABLE, write) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                written => {
                    opening.rest.advance(written?);
                    opening.has_begun = true;
                    return Poll::Ready(Ok(()));
                }
            }
        }
    }
}

impl Shared {
    fn tls(&self) -> Option<MutexGuard<'_, Box<Session>>> {
        self.tls.as_ref().map(|tls| tls.lock().expect("nothing panics while it holds the gate"))
    }

    fn opening(&self) -> MutexGuard<'_, Option<Opening>> {
        self.opening.lock().expect("nothing panics while it holds the gate")
    }
}

impl Drop for Shared {
    fn drop(&mut self) {
        if self.opening().is_none() {
            // Failing that, the application sees a reset of an idle connection.
            let _ = SockRef::from(&self.socket).set_linger(None);
        }
    }
}

impl AsyncRead for Gate {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context,
        into: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let before = into.filled().len();
        loop {
            let read = match self.0.tls() {
                None => self.0.socket.try_read_buf(into).map(drop),
                Some(mut tls) => (tls.read(&mut Ready(&self.0.socket), into.initialize_unfilled()))
                    .map(|len| into.advance(len)),
            };
            match read {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                Ok(()) if into.filled().len() == before && self.0.was_reset.load(Relaxed) => {
                    return Poll::Ready(Err(ErrorKind::ConnectionReset.into()));
                }
                read => {
                    let has_read = into.filled().len() > before;
                    self.0.has_been_answered.fetch_or(has_read, Relaxed);
                    // That is TLS's word for an end with no notice.
                    let is_end = read.as_ref().err().is_none_or(|it| it.kind() == UnexpectedEof);
                    self.0.has_ended.fetch_or(is_end && !has_read, Relaxed);
                    return Poll::Ready(read);
                }
            }
            ready!(self.0.socket.poll_read_ready(cx))?;
        }
    }
}

/// What a socket holds, as far as the runtime has heard.
struct Ready<'a>(&'a TcpStream);

impl io::Read for Ready<'_> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        self.0.try_read(into)
    }
}

impl AsyncWrite for Gate {
    fn poll_write(self: Pin<&mut Self>, _: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.0.opening().iter_mut().for_each(|it| it.is_awaited = true);
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        if !self.0.opening().as_ref().is_some_and(|it| it.is_awaited) {
            return Poll::Ready(Ok(()));
        }
        // A server may answer early and hang up (RFC 9112, section 9.5), so only the read ends the exchange then.
        Poll::Ready(ready!(self.poll_rest(cx)).or_else(|error| match error.kind() {
            ErrorKind::BrokenPipe => Ok(()),
            ErrorKind::ConnectionReset => {
                self.0.was_reset.store(true, Relaxed);
                Ok(())
            }
            _ => Err(error),
        }))
    }

    /// The socket stays open, since a request may have to be completed.
    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
