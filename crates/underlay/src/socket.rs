//! One UDP socket, set up for batches.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use nix::sys::socket::{setsockopt, sockopt};
use socket2::{Domain, SockRef, Type};

/// The kernel buffer that we ask for each way. It gives at most `net.core.rmem_max`.
const BUFFER_BYTES: usize = 4 << 20;

/// A non-blocking UDP socket with large buffers.
#[derive(Debug)]
pub struct Socket {
    udp: UdpSocket,
    local: SocketAddr,
    peer: Option<SocketAddr>,
    /// Whether the kernel knows the peer too.
    connected: bool,
    refusals: AtomicU64,
    segments: AtomicBool,
}

impl Socket {
    /// A socket that talks to anyone.
    pub fn bind(local: SocketAddr) -> io::Result<Socket> {
        let socket = socket2::Socket::new(Domain::for_address(local), Type::DGRAM, None)?;
        socket.set_nonblocking(true)?;
        socket.set_recv_buffer_size(BUFFER_BYTES)?;
        socket.set_send_buffer_size(BUFFER_BYTES)?;
        socket.bind(&local.into())?;
        // Both offloads only save work, and some kernels and sandboxes lack them.
        _ = setsockopt(&socket, sockopt::UdpGroSegment, &true);
        let segments = AtomicBool::new(setsockopt(&socket, sockopt::UdpGsoSegment, &0).is_ok());
        let udp = UdpSocket::from(socket);
        Ok(Socket {
            local: udp.local_addr()?,
            udp,
            peer: None,
            connected: false,
            refusals: 0.into(),
            segments,
        })
    }

    /// A socket that talks to `peer` alone; what others send to it is dropped. The peer need not
    /// have a route yet, so that one dead link does not keep a router from starting.
    pub fn connect(local: SocketAddr, peer: SocketAddr) -> io::Result<Socket> {
        let socket = Socket::bind(local)?;
        let unreachable = [io::ErrorKind::NetworkUnreachable, io::ErrorKind::HostUnreachable];
        let connected = match socket.udp.connect(peer) {
            Err(error) if unreachable.contains(&error.kind()) => false,
            result => result.map(|()| true)?,
        };
        Ok(Socket { peer: Some(peer), connected, ..socket })
    }

    /// The address that it is bound to.
    pub fn local_addr(&self) -> SocketAddr {
        self.local
    }

    /// Whether datagrams are sent without an address.
    pub(crate) fn is_connected(&self) -> bool {
        self.connected
    }

    /// The one address that it talks to.
    pub fn peer_addr(&self) -> Option<SocketAddr> {
        self.peer
    }

    /// How often the peer's machine has answered that nothing takes our datagrams.
    pub fn refusals(&self) -> u64 {
        self.refusals.load(Relaxed)
    }

    /// The receive buffer that the kernel granted.
    pub fn receive_buffer_bytes(&self) -> io::Result<usize> {
        SockRef::from(&self.udp).recv_buffer_size()
    }

    /// Has the kernel note when each datagram arrives.
    pub(crate) fn stamp_arrivals(&self) -> io::Result<()> {
        Ok(setsockopt(&self.udp, sockopt::ReceiveTimestampns, &true)?)
    }

    /// Whether `error` is the network's verdict on an *earlier* datagram, which a connected
    /// socket reports once, in place of doing what it was asked.
    pub(crate) fn is_stale_error(&self, error: &io::Error) -> bool {
        let refused = error.kind() == io::ErrorKind::ConnectionRefused;
        self.refusals.fetch_add(refused.into(), Relaxed);
        refused || error.kind() == io::ErrorKind::Interrupted
    }

    /// Whether the kernel splits one buffer into datagrams for us.
    pub(crate) fn segments(&self) -> bool {
        self.segments.load(Relaxed)
    }

    pub(crate) fn stop_segmenting(&self) {
        self.segments.store(false, Relaxed);
    }
}

impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.udp.as_fd()
    }
}
