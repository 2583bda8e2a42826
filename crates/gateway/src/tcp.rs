//! What the kernel knows of a TCP connection, and no safe wrapper asks for.

use std::io::{self, Read};
use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsFd, AsRawFd};

use nix::errno::Errno;
use nix::libc;
use nix::net::if_::if_nameindex;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use socket2::{SockRef, Socket, Type};

/// Some of the values of `tcpi_state`.
const ESTABLISHED: u8 = 1;
const SYN_RECEIVED: u8 = 3;
pub(crate) const CLOSED: u8 = 7;
const LISTENING: u8 = 10;
const SOCK_DIAG_BY_FAMILY: u16 = 20;
/// The length of an nlmsghdr and an inet_diag_msg, which attributes follow.
const DIAGNOSIS_BYTES: usize = 88;

/// How many bytes have been written that the other end's kernel has not acknowledged.
pub(crate) fn unacknowledged(socket: &impl AsFd) -> io::Result<usize> {
    let mut count: libc::c_int = 0;
    // SAFETY: on a socket this is SIOCOUTQ (tcp(7)), which writes one int.
    Errno::result(unsafe { libc::ioctl(socket.as_fd().as_raw_fd(), libc::TIOCOUTQ, &mut count) })?;
    Ok(count as usize)
}

/// Whether every byte that was written has left this machine. If not, the socket next becomes writable once they have
/// (TCP_NOTSENT_LOWAT, in which 0 is the system's default).
pub(crate) fn has_sent_all(socket: &impl AsFd) -> io::Result<bool> {
    SockRef::from(socket).set_tcp_notsent_lowat(1)?;
    let has_sent = has(socket, PollFlags::POLLOUT)?;
    if has_sent {
        SockRef::from(socket).set_tcp_notsent_lowat(0)?;
    }
    Ok(has_sent)
}

/// Whether the other side's end has arrived, even behind data that is not yet read.
pub(crate) fn has_ended(socket: &impl AsFd) -> io::Result<bool> {
    has(socket, PollFlags::from_bits_retain(libc::POLLRDHUP))
}

/// Whether the other side is sure not to wait for room here. Linux closes no window until half of the buffer is used.
pub(crate) fn peer_has_room(socket: &impl AsFd) -> io::Result<bool> {
    // SAFETY: these are integers.
    let [used, size]: [u32; 2] = unsafe { option(socket, libc::SOL_SOCKET, libc::SO_MEMINFO) }?;
    Ok(used < size / 2 || has_ended(socket)?)
}

fn has(socket: &impl AsFd, event: PollFlags) -> io::Result<bool> {
    Ok(poll(&mut [PollFd::new(socket.as_fd(), event)], PollTimeout::ZERO)? > 0)
}

/// The connection's counters and ages (tcp(7)).
pub(crate) fn info(socket: &impl AsFd) -> io::Result<libc::tcp_info> {
    // SAFETY: the structure holds only integers.
    unsafe { option(socket, libc::IPPROTO_TCP, libc::TCP_INFO) }
}

/// How many bytes have passed each way. The other side's end counts as one.
#[derive(Clone, Copy)]
pub(crate) struct Counts {
    pub acknowledged: u64,
    pub received: u64,
    pub is_open: bool,
}

pub(crate) fn counts(socket: &impl AsFd) -> io::Result<Counts> {
    info(socket).map(|it| Counts {
        acknowledged: it.tcpi_bytes_acked,
        received: it.tcpi_bytes_received,
        is_open: it.tcpi_state == ESTABLISHED,
    })
}

/// # Safety
///
/// Any bytes must be a valid `T`.
unsafe fn option<T>(socket: &impl AsFd, level: libc::c_int, name: libc::c_int) -> io::Result<T> {
    let (fd, mut len) = (socket.as_fd().as_raw_fd(), size_of::<T>() as libc::socklen_t);
    // SAFETY: the kernel writes at most `len` bytes.
    unsafe {
        let mut value: T = std::mem::zeroed();
        Errno::result(libc::getsockopt(fd, level, name, (&raw mut value).cast(), &mut len))?;
        Ok(value)
    }
}

/// How many bytes wait to be read from the socket at the other end. Fails as [`peer`] does.
pub(crate) fn unread_by_peer(socket: &impl AsFd) -> io::Result<u32> {
    const IDIAG_RQUEUE_AT: usize = 72;
    number_at(&peer(socket)?, IDIAG_RQUEUE_AT)
}

fn number_at(reply: &[u8], at: usize) -> io::Result<u32> {
    let bytes = reply.get(at..).and_then(<[u8]>::first_chunk);
    Ok(u32::from_ne_bytes(*bytes.ok_or(io::ErrorKind::InvalidData)?))
}

/// The socket at the other end (sock_diag(7)). Fails unless that is in this network namespace.
fn peer(socket: &impl AsFd) -> io::Result<Vec<u8>> {
    let socket = SockRef::from(socket);
    let ends = socket.peer_addr()?.as_socket().zip(socket.local_addr()?.as_socket());
    let (theirs, ours) = ends.ok_or(io::ErrorKind::InvalidInput)?;
    let on = |device| {
        let reply = diagnose(theirs, ours, device, u32::MAX, 0);
        reply.map(|reply| reply.filter(|it| it[17] != LISTENING)).transpose()
    };
    let mut reply = on(0);
    // One that is bound to a device is found only there.
    if reply.is_none() && (theirs.ip() == ours.ip() || theirs.ip().to_canonical().is_loopback()) {
        reply = if_nameindex()?.iter().find_map(|device| on(device.index()));
    }
    reply.unwrap_or(Err(io::ErrorKind::NotFound.into()))
}

/// Whether a SYN to this port has been answered, and the handshake is not over.
pub(crate) fn has_handshakes(listener: SocketAddr) -> io::Result<bool> {
    let anybody = SocketAddr::new(listener.ip(), 0);
    Ok(diagnose(listener, anybody, 0, 1 << SYN_RECEIVED, libc::NLM_F_DUMP)?.is_some())
}

/// The socket with these ends, or in a dump the first with these ports and one of the `states`.
fn diagnose(
    local: SocketAddr,
    remote: SocketAddr,
    device: u32,
    states: u32,
    flags: libc::c_int,
) -> io::Result<Option<Vec<u8>>> {
    let family = if local.is_ipv4() { libc::AF_INET } else { libc::AF_INET6 };
    let padded = |ip| match ip {
        IpAddr::V4(ip) => (u128::from(ip.to_bits()) << 96).to_be_bytes(),
        IpAddr::V6(ip) => ip.octets(),
    };
    // An nlmsghdr, and an inet_diag_req_v2 for any cookie.
    let request = [
        &72u32.to_ne_bytes()[..],
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &((libc::NLM_F_REQUEST | flags) as u16).to_ne_bytes(),
        &[0; 8],
        &[family as u8, libc::IPPROTO_TCP as u8, 0, 0],
        &states.to_ne_bytes(),
        &local.port().to_be_bytes(),
        &remote.port().to_be_bytes(),
        &padded(local.ip()),
        &padded(remote.ip()),
        &device.to_ne_bytes(),
        &[0xff; 8],
    ];
    let (kind, protocol) = (Type::DGRAM.nonblocking(), libc::NETLINK_SOCK_DIAG.into());
    let mut kernel = Socket::new(libc::AF_NETLINK.into(), kind, Some(protocol))?;
    kernel.send(&request.concat())?;
    let mut reply = vec![0; 1024];
    let len = kernel.read(&mut reply)?;
    reply.truncate(len);
    let is_socket = len >= DIAGNOSIS_BYTES && reply[4..6] == SOCK_DIAG_BY_FAMILY.to_ne_bytes();
    Ok(is_socket.then_some(reply))
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn a_local_peer_is_found_though_it_is_bound_to_a_device() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let theirs = Socket::new(socket2::Domain::IPV4, Type::STREAM, None).unwrap();
        theirs.bind_device(Some(b"lo")).unwrap();
        theirs.connect(&listener.local_addr().unwrap().into()).unwrap();
        assert_eq!(unread_by_peer(&listener.accept().unwrap().0).unwrap(), 0);
    }

    #[test]
    fn each_byte_that_a_local_peer_reads_is_seen() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut ours = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let mut theirs = listener.accept().unwrap().0;
        ours.write_all(b"12345").unwrap();
        for left in (0..5).rev() {
            theirs.read_exact(&mut [0]).unwrap();
            assert_eq!(unread_by_peer(&ours).unwrap(), left);
        }
    }
}
