//! When a request reached this machine.
//!
//! A message's timeout runs from then. If it ran from when the request is read, a gateway that was
//! stalled would send what its clients had long given up, and perhaps paid by other means.

use std::io::{self, ErrorKind, IoSliceMut};
use std::os::fd::{AsFd, AsRawFd};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use std::time::{Duration, UNIX_EPOCH};

use nix::sys::socket::{ControlMessageOwned, MsgFlags, recvmsg, setsockopt, sockopt};
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::Instant;

/// Has the kernel note when bytes arrive on the connections of `listener`, accepted or not.
pub(super) fn stamp(listener: &impl AsFd) -> io::Result<()> {
    Ok(setsockopt(listener, sockopt::ReceiveTimestampns, &true)?)
}

/// When the bytes last read from a [`Stamped`] socket arrived, in Unix nanoseconds; 0 if unknown.
#[derive(Clone, Default)]
pub(super) struct Arrival(Arc<AtomicU64>);

pub(super) struct Stamped {
    socket: TcpStream,
    arrival: Arrival,
}

impl Arrival {
    pub fn of(socket: TcpStream) -> (Arrival, Stamped) {
        let arrival = Arrival::default();
        (arrival.clone(), Stamped { socket, arrival })
    }

    pub fn instant(&self) -> Instant {
        let (now, at) = (Instant::now(), Some(self.0.load(Relaxed)).filter(|&it| it != 0));
        let age = at.and_then(|ns| (UNIX_EPOCH + Duration::from_nanos(ns)).elapsed().ok());
        age.and_then(|age| now.checked_sub(age)).unwrap_or(now)
    }
}

impl Stamped {
    fn receive(&self, into: &mut [u8]) -> io::Result<usize> {
        // One control message with a `timespec`, as in cmsg(3), with room to spare.
        let (mut slices, mut control) = ([IoSliceMut::new(into)], [0; 64]);
        let fd = self.socket.as_raw_fd();
        let read = recvmsg::<()>(fd, &mut slices, Some(&mut control), MsgFlags::empty())?;
        let stamp = read.cmsgs()?.find_map(|message| match message {
            ControlMessageOwned::ScmTimestampns(at) => Some(Duration::from(at).as_nanos() as u64),
            _ => None,
        });
        self.arrival.0.store(stamp.unwrap_or(0), Relaxed);
        Ok(read.bytes)
    }
}

impl AsyncRead for Stamped {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context,
        into: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        loop {
            ready!(self.socket.poll_read_ready(cx))?;
            let (room, mut read) = (into.initialize_unfilled(), None);
            // A short read has emptied the socket (epoll(7)). Saying so saves a call that finds nothing.
            let result = self.socket.try_io(Interest::READABLE, || {
                let len = *read.insert(self.receive(room)?);
                if (1..room.len()).contains(&len) {
                    Err(ErrorKind::WouldBlock.into())
                } else {
                    Ok(())
                }
            });
            match (read, result) {
                (Some(len), _) => {
                    into.advance(len);
                    return Poll::Ready(Ok(()));
                }
                (None, Err(error)) if error.kind() == ErrorKind::WouldBlock => {}
                (None, result) => return Poll::Ready(result),
            }
        }
    }
}

impl AsyncWrite for Stamped {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(cx, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}
