//! A socket that writes nothing after a given time.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll};

use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::Instant;

/// When a [`Gated`] socket stops writing.
///
/// A timer would not do: after this process has been stalled, the timer and the write are both due,
/// and either may run first.
#[derive(Clone)]
pub(super) struct Gate(Arc<Mutex<Option<Instant>>>);

pub(super) struct Gated {
    socket: TcpStream,
    gate: Gate,
}

impl Gate {
    /// The gate starts closed. If the socket ends while it is not, the connection is reset, so that
    /// bytes which the kernel still holds do not arrive later.
    pub fn before(socket: TcpStream) -> io::Result<(Gate, Gated)> {
        socket.set_zero_linger()?;
        let gate = Gate(Arc::default());
        Ok((gate.clone(), Gated { socket, gate }))
    }

    pub fn open_until(&self, limit: Instant) {
        *self.limit() = Some(limit);
    }

    /// Call it once all that was written has been answered.
    pub fn close(&self) {
        *self.limit() = None;
    }

    fn limit(&self) -> MutexGuard<'_, Option<Instant>> {
        self.0.lock().expect("nothing panics while it holds the gate")
    }
}

impl Drop for Gated {
    fn drop(&mut self) {
        if self.gate.limit().is_none() {
            // Failing that, the application sees a reset of an idle connection.
            let _ = SockRef::from(&self.socket).set_linger(None);
        }
    }
}

impl AsyncRead for Gated {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        into: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_read(cx, into)
    }
}

impl AsyncWrite for Gated {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        if self.gate.limit().is_none_or(|limit| Instant::now() >= limit) {
            return Poll::Ready(Err(io::ErrorKind::TimedOut.into()));
        }
        Pin::new(&mut self.socket).poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::io::AsyncWriteExt;

    use super::*;

    #[tokio::test]
    async fn nothing_is_written_after_a_stall() {
        let server = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let socket = TcpStream::connect(server.local_addr().unwrap()).await.unwrap();
        let (gate, mut socket) = Gate::before(socket).unwrap();
        gate.open_until(Instant::now() + Duration::from_secs(60));
        socket.write_all(b"in time").await.unwrap();
        gate.open_until(Instant::now() + Duration::from_millis(10));
        std::thread::sleep(Duration::from_millis(20));
        assert!(socket.write_all(b"late").await.is_err());
        gate.close();
        drop(socket);
        assert_eq!(io::read_to_string(server.accept().unwrap().0).unwrap(), "in time");
    }
}
