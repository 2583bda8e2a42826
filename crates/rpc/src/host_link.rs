//! A host's connection to one replica. It never blocks and needs no runtime.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read};
use std::net::{SocketAddr, TcpStream};
use std::os::fd::{AsFd, BorrowedFd};
use std::time::Duration;

use bytes::{Buf, Bytes};
use socket2::{Domain, SockRef, Socket, Type};
use tessa_proto::tessa::envelope::Body;

use crate::frame::{self, Decoder, HOST_PREFACE};

/// Past this many unsent bytes, the replica is taken for dead and [`HostLink::flush`] fails.
const MAX_BACKLOG_BYTES: usize = 2 * frame::MAX_FRAME_BYTES;

/// Past this many bytes without a message that this release knows, [`HostLink::receive`] fails.
const MAX_SKIPPED_BYTES: usize = 2 * frame::MAX_FRAME_BYTES;

/// The connection fails once the replica's machine has acknowledged nothing for this long. After an
/// outage, news would otherwise wait out TCP's back-off. A replica that is merely slow is kept.
const UNREACHABLE_AFTER: Duration = Duration::from_secs(2);

/// A connection that is open or opening. After any error, drop it and connect again.
///
/// Poll its descriptor for reading, and for writing while [`HostLink::wants_write`].
#[derive(Debug)]
pub struct HostLink {
    stream: TcpStream,
    backlog: VecDeque<Bytes>,
    backlog_bytes: usize,
    decoder: Decoder,
    read_since_message: usize,
}

impl HostLink {
    /// Starts to connect. Messages may be queued at once.
    pub fn connect(replica: SocketAddr) -> io::Result<HostLink> {
        let socket = Socket::new(Domain::for_address(replica), Type::STREAM.nonblocking(), None)?;
        socket.set_tcp_nodelay(true)?;
        socket.set_tcp_user_timeout(Some(UNREACHABLE_AFTER))?;
        match socket.connect(&replica.into()) {
            Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => return Err(error),
            _ => {}
        }
        Ok(HostLink {
            stream: socket.into(),
            backlog: [Bytes::from_static(HOST_PREFACE)].into(),
            backlog_bytes: HOST_PREFACE.len(),
            decoder: Decoder::default(),
            read_since_message: 0,
        })
    }

    /// Queues a message for the next [`HostLink::flush`].
    pub fn send(&mut self, body: Body) {
        let frame = frame::encode(body);
        self.backlog_bytes += frame.len();
        self.backlog.push_back(frame);
    }

    /// Whether queued bytes are waiting for the socket.
    pub fn wants_write(&self) -> bool {
        !self.backlog.is_empty()
    }

    /// Writes as much as the socket takes.
    pub fn flush(&mut self) -> io::Result<()> {
        while self.wants_write() {
            let slices: Vec<_> =
                self.backlog.iter().take(64).map(|f| io::IoSlice::new(f)).collect();
            let sent =
                SockRef::from(&self.stream).send_vectored_with_flags(&slices, libc::MSG_NOSIGNAL);
            match sent {
                Ok(written) => self.forget(written),
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) => return Err(error),
            }
        }
        if self.backlog_bytes > MAX_BACKLOG_BYTES {
            return Err(io::Error::new(ErrorKind::TimedOut, "the replica has stopped reading"));
        }
        Ok(())
    }

    /// The next message, or `None` once the socket has nothing more.
    pub fn receive(&mut self) -> io::Result<Option<Body>> {
        loop {
            if let Some(body) = self.decoder.pop().map_err(io::Error::other)? {
                self.read_since_message = 0;
                return Ok(Some(body));
            }
            if self.read_since_message > MAX_SKIPPED_BYTES {
                return Err(io::Error::new(ErrorKind::InvalidData, "the replica sends nonsense"));
            }
            let mut chunk = [0; 32 << 10];
            match self.stream.read(&mut chunk) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Ok(read) => {
                    self.read_since_message += read;
                    self.decoder.push(&chunk[..read]);
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(None),
                Err(error) => return Err(error),
            }
        }
    }

    /// Whether much more of an unfinished message has arrived since this last said so.
    pub fn take_progress(&mut self) -> bool {
        self.decoder.take_progress()
    }

    fn forget(&mut self, mut written: usize) {
        self.backlog_bytes -= written;
        while let Some(frame) = self.backlog.front_mut() {
            if written < frame.len() {
                return frame.advance(written);
            }
            written -= frame.len();
            self.backlog.pop_front();
        }
    }
}

impl AsFd for HostLink {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.stream.as_fd()
    }
}
