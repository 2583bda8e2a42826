//! One UDP socket, set up for batches.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU64};

use nix::sys::socket::{setsockopt, sockopt};
use socket2::{Domain, SockRef, Type};

use crate::overflow::Watched;
use crate::{overhead, sys};

/// The kernel buffer that we ask for each way. It gives at most `net.core.rmem_max`.
pub const BUFFER_BYTES: usize = 4 << 20;

/// A non-blocking UDP socket with large buffers.
#[derive(Debug)]
pub struct Socket {
    /// First, so that it is dropped before the socket is closed.
    _watched: Option<Watched>,
    udp: UdpSocket,
    local: SocketAddr,
    peer: Option<SocketAddr>,
    /// Why it does not have its address yet, as an `errno`; 0 once it has.
    unbound: AtomicI32,
    /// Whether the kernel knows the peer too.
    connected: AtomicBool,
    refusals: AtomicU64,
    segments: bool,
}

impl Socket {
    /// A socket that talks to anyone.
    pub fn bind(local: SocketAddr) -> io::Result<Socket> {
        let socket = Socket::new(local, None)?;
        SockRef::from(&socket.udp).bind(&local.into())?;
        Ok(Socket { local: socket.udp.local_addr()?, ..socket })
    }

    /// A socket that talks to `peer` alone; what others send to it is dropped. So that one link
    /// does not keep a router from starting, the peer need not have a route yet, and `local` need
    /// not be available yet: see [`why_unbound`](Self::why_unbound).
    pub fn connect(local: SocketAddr, peer: SocketAddr) -> io::Result<Socket> {
        let socket = Socket::new(local, Some(peer))?;
        socket.unbound.store(libc::EADDRNOTAVAIL, Relaxed);
        socket.mend();
        Ok(socket)
    }

    /// Another socket at its address. The kernel shares the senders among them, and keeps each on one.
    /// [`bind`](Self::bind) still finds the address taken.
    pub fn twin(&self) -> io::Result<Socket> {
        let twin = Socket::new(self.local, None)?;
        [self, &twin].into_iter().try_for_each(|it| SockRef::from(&it.udp).set_reuse_port(true))?;
        SockRef::from(&twin.udp).bind(&self.local.into())?;
        Ok(twin)
    }

    /// The same socket, talking to `peer` alone from now on.
    pub fn towards(&self, peer: SocketAddr) -> io::Result<Socket> {
        let udp = self.udp.try_clone()?;
        udp.connect(peer)?;
        let (unbound, refusals) = Default::default();
        let _watched = Watched::if_small(udp.as_fd());
        Ok(Socket {
            _watched,
            udp,
            peer: Some(peer),
            connected: true.into(),
            unbound,
            refusals,
            ..*self
        })
    }

    fn new(local: SocketAddr, peer: Option<SocketAddr>) -> io::Result<Socket> {
        let socket = socket2::Socket::new(Domain::for_address(local), Type::DGRAM, None)?;
        socket.set_nonblocking(true)?;
        socket.set_recv_buffer_size(BUFFER_BYTES)?;
        socket.set_send_buffer_size(BUFFER_BYTES)?;
        // Both offloads only save work, and some kernels and sandboxes lack them.
        _ = setsockopt(&socket, sockopt::UdpGroSegment, &true);
        let segments = setsockopt(&socket, sockopt::UdpGsoSegment, &0).is_ok();
        // Without the kernel's times of arrival, no backlog is ever seen.
        setsockopt(&socket, sockopt::ReceiveTimestampns, &true)?;
        let (unbound, connected, refusals) = Default::default();
        let _watched = Watched::if_small(socket.as_fd());
        Ok(Socket {
            _watched,
            udp: socket.into(),
            local,
            peer,
            unbound,
            connected,
            refusals,
            segments,
        })
    }

    /// Why it could not take its address when it last tried. Until it has, it carries nothing.
    #[inline]
    pub fn why_unbound(&self) -> Option<io::Error> {
        Some(self.unbound.load(Acquire))
            .filter(|errno| *errno != 0)
            .map(io::Error::from_raw_os_error)
    }

    /// Whether [`mend`](Self::mend) could ever do anything.
    pub fn may_need_mending(&self) -> bool {
        self.peer.is_some() && (self.why_unbound().is_some() || self.local.ip().is_unspecified())
    }

    /// Takes its address, if it has not yet and now can. On the any-address, where the kernel keeps
    /// the source address of the route that it was connected by, it takes that of today's route.
    /// Returns whether it did either.
    pub fn mend(&self) -> bool {
        let Some(peer) = self.peer.filter(|_| self.may_need_mending()) else { return false };
        if self.why_unbound().is_some() {
            if let Err(error) = SockRef::from(&self.udp).bind(&self.local.into()) {
                self.unbound.store(error.raw_os_error().unwrap_or(libc::EINVAL), Release);
                return false;
            }
        } else {
            let source = |socket: &UdpSocket| socket.local_addr().ok().map(|addr| addr.ip());
            if self.asker(peer).is_none_or(|asker| source(&asker) == source(&self.udp)) {
                return false;
            }
            self.connected.store(false, Relaxed);
            _ = rustix::net::connect_unspec(&self.udp);
        }
        self.connected.store(self.udp.connect(peer).is_ok(), Relaxed);
        self.unbound.store(0, Release);
        true
    }

    /// The address that it is bound to.
    pub fn local_addr(&self) -> SocketAddr {
        self.local
    }

    /// Whether datagrams are sent without an address.
    pub(crate) fn is_connected(&self) -> bool {
        self.connected.load(Relaxed)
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

    /// The receive buffer that the kernel grants a new socket.
    pub(crate) fn granted_bytes() -> io::Result<usize> {
        Socket::new(([0; 4], 0).into(), None)?.receive_buffer_bytes()
    }

    /// How often the kernel has dropped what arrived, as when the receive buffer was full.
    pub fn overflows(&self) -> io::Result<u32> {
        sys::overflows(self.as_fd())
    }

    /// How many bytes of its send buffer are taken, and how many it has.
    pub fn send_buffer(&self) -> io::Result<[u32; 2]> {
        sys::send_buffer(self.as_fd())
    }

    /// Whether `error` is the network's verdict on an *earlier* datagram, which a connected
    /// socket reports once, in place of doing what it was asked.
    pub(crate) fn is_stale_error(&self, error: &io::Error) -> bool {
        let refused = error.kind() == io::ErrorKind::ConnectionRefused;
        self.refusals.fetch_add(refused.into(), Relaxed);
        refused || matches!(error.raw_os_error(), Some(libc::EINTR | libc::EMSGSIZE))
    }

    /// Whether the kernel splits one buffer into datagrams for us.
    pub(crate) fn segments(&self) -> bool {
        self.segments
    }

    /// The longest datagram that the kernel's route to `remote` carries whole.
    pub(crate) fn route_limit(&self, remote: SocketAddr) -> Option<u16> {
        let mtu = sys::route_mtu(self.asker(remote)?.as_fd(), remote).ok()?;
        u16::try_from(mtu).ok()?.checked_sub(overhead(remote))
    }

    /// Another socket, by which to ask the kernel about its route to `remote`.
    fn asker(&self, remote: SocketAddr) -> Option<UdpSocket> {
        let mut any_port = self.local;
        any_port.set_port(0);
        UdpSocket::bind(any_port).ok().filter(|asker| asker.connect(remote).is_ok())
    }
}

impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.udp.as_fd()
    }
}
