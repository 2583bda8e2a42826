//! What the kernel knows of a TCP connection, and no safe wrapper asks for.

use std::io;
use std::os::fd::{AsFd, AsRawFd};

use nix::errno::Errno;
use nix::libc;

/// How many bytes have been written that the other end's kernel has not acknowledged.
pub(crate) fn unacknowledged(socket: &impl AsFd) -> io::Result<usize> {
    let mut count: libc::c_int = 0;
    // SAFETY: on a socket this is SIOCOUTQ (tcp(7)), which writes one int.
    Errno::result(unsafe { libc::ioctl(socket.as_fd().as_raw_fd(), libc::TIOCOUTQ, &mut count) })?;
    Ok(count as usize)
}

/// The connection's counters and ages (tcp(7)).
pub(crate) fn info(socket: &impl AsFd) -> io::Result<libc::tcp_info> {
    let (fd, mut len) =
        (socket.as_fd().as_raw_fd(), size_of::<libc::tcp_info>() as libc::socklen_t);
    // SAFETY: the structure holds only integers, and the kernel writes at most `len` bytes of it.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let place = (&raw mut info).cast();
        Errno::result(libc::getsockopt(fd, libc::IPPROTO_TCP, libc::TCP_INFO, place, &mut len))?;
        Ok(info)
    }
}
