//! A socket that writes a message only while that may be handed over, and knows how much of a request has arrived.

use std::future::poll_fn;
use std::io::{self, ErrorKind, IoSlice};
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use socket2::SockRef;
use tessa_endpoint::Permit;
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;

use crate::cutoff;
use crate::tcp;

/// The range of TCP_USER_TIMEOUT, an int of milliseconds in which zero means none (tcp(7)).
const USER_TIMEOUTS: (Duration, Duration) =
    (Duration::from_millis(1), Duration::from_millis(i32::MAX as u64));

/// A connection to the application. Clones share it, and it ends with the last.
#[derive(Clone)]
pub(super) struct Gate(Arc<Shared>);

struct Shared {
    socket: TcpStream,
    opening: Mutex<Option<Opening>>,
}

/// The passage of one request.
struct Opening {
    permit: Permit,
    written: usize,
}

impl Gate {
    /// The gate starts closed. If the socket ends while it is not, the connection is reset, so that
    /// bytes which the kernel still holds do not arrive later.
    pub fn before(socket: TcpStream) -> io::Result<Gate> {
        socket.set_zero_linger()?;
        Ok(Gate(Arc::new(Shared { socket, opening: Mutex::default() })))
    }

    pub fn open(&self, permit: Permit) {
        *self.0.opening() = Some(Opening { permit, written: 0 });
    }

    /// How many bytes have passed since it was opened.
    pub fn written(&self) -> usize {
        self.0.opening().as_ref().map_or(0, |opening| opening.written)
    }

    /// Closes the gate if the request's `len` bytes have all reached the application's machine, and says
    /// whether it is closed.
    pub fn close_after(&self, len: usize) -> io::Result<bool> {
        let has_arrived = self.0.opening().is_none()
            || self.written() == len && tcp::unacknowledged(&self.0.socket)? == 0;
        self.0.opening().take_if(|_| has_arrived);
        Ok(has_arrived)
    }

    /// Writes what is left of a request of `len` bytes that ends with `body`. Fails if the connection has.
    pub async fn write_rest(&self, len: usize, body: &[u8]) -> io::Result<()> {
        while self.written() != len {
            let start = (body.len() + self.written()).checked_sub(len);
            let rest = start.and_then(|at| body.get(at..)).ok_or(ErrorKind::WriteZero)?;
            poll_fn(|cx| self.poll_send(cx, &[IoSlice::new(rest)])).await?;
        }
        self.0.socket.peer_addr().map(drop)
    }

    fn poll_send(&self, cx: &mut Context, slices: &[IoSlice]) -> Poll<io::Result<usize>> {
        let socket = &self.0.socket;
        loop {
            ready!(socket.poll_write_ready(cx))?;
            let mut opening = self.0.opening();
            let opening = opening.as_mut().filter(|opening| opening.permit.still_holds());
            let opening = opening.ok_or(ErrorKind::TimedOut)?;
            let limit = opening.permit.hand_over_by;
            // The kernel resends by itself, also while this process is paused.
            let patience = limit.left().clamp(USER_TIMEOUTS.0, USER_TIMEOUTS.1);
            SockRef::from(socket).set_tcp_user_timeout(Some(patience))?;
            let write =
                || cutoff::before(limit, socket, |fd| SockRef::from(&fd).send_vectored(slices));
            match socket.try_io(Interest::WRITABLE, write) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                written => return Poll::Ready(written.inspect(|len| opening.written += len)),
            }
        }
    }
}

impl Shared {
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
        loop {
            ready!(self.0.socket.poll_read_ready(cx))?;
            match self.0.socket.try_read_buf(into) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                read => return Poll::Ready(read.map(drop)),
            }
        }
    }
}

impl AsyncWrite for Gate {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_send(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.poll_send(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    /// The socket stays open, since a request may have to be completed.
    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
