//! Finds the sockets that are worth reading.
//!
//! Plain `poll`, since a router has tens of sockets: a socket in an epoll set costs both the sender
//! and the receiver something for every datagram, also while the router is not asleep on it.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::net::UnixStream;
use std::time::Duration;

use nix::poll::{PollFd, PollFlags};
use nix::sys::eventfd::EventFd;
use tessa_underlay::Poller;

/// One thread's sockets.
pub struct Listener<'a> {
    /// The sockets, then the signal to stop, and then the bell.
    fds: Vec<PollFd<'a>>,
    bell: Option<&'a EventFd>,
    indices: Vec<usize>,
    poller: Poller,
}

impl<'a> Listener<'a> {
    /// Listens to those of `sockets` that `listens` picks by their index, to `stop`, and to a `bell` that
    /// only ends a wait.
    pub fn new(
        sockets: impl Iterator<Item = BorrowedFd<'a>>,
        listens: impl Fn(usize) -> bool,
        stop: &'a UnixStream,
        bell: Option<&'a EventFd>,
    ) -> Listener<'a> {
        let (indices, fds): (_, Vec<_>) =
            sockets.enumerate().filter(|(at, _)| listens(*at)).unzip();
        let fds = fds
            .into_iter()
            .chain([stop.as_fd()])
            .chain(bell.map(AsFd::as_fd))
            .map(|fd| PollFd::new(fd, PollFlags::POLLIN));
        Listener { fds: fds.collect(), bell, indices, poller: Poller::default() }
    }

    /// Has `read` read every socket that holds datagrams. Returns whether `stop` is readable. Never
    /// blocks.
    pub fn round(&mut self, mut read: impl FnMut(usize) -> io::Result<()>) -> io::Result<bool> {
        self.wait(Duration::ZERO)?;
        let mut ready = self.fds.iter().map(|fd| fd.any() == Some(true));
        for (index, _) in self.indices.iter().zip(&mut ready).filter(|(_, is_ready)| *is_ready) {
            read(*index)?;
        }
        let is_stopped = ready.next() == Some(true);
        if let (Some(bell), Some(true)) = (self.bell, ready.next()) {
            bell.read()?;
        }
        Ok(is_stopped)
    }

    /// Waits until anything is readable, or for `timeout` at most.
    pub fn wait(&mut self, timeout: Duration) -> io::Result<()> {
        self.poller.wait(&mut self.fds, Some(timeout))
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::unix::net::UnixDatagram;

    use super::*;

    #[test]
    fn only_this_threads_sockets_with_datagrams_are_read_until_it_is_to_stop() {
        let pairs = [(); 4].map(|()| UnixDatagram::pair().unwrap());
        let (stop, mut stopper) = UnixStream::pair().unwrap();
        let sockets = pairs.iter().map(|(_, socket)| socket.as_fd());
        let mut listener = Listener::new(sockets, |index| index > 0, &stop, None);
        for index in [0, 1, 3] {
            pairs[index].0.send(b"x").unwrap();
        }
        for is_stopped in [false, true] {
            let mut read = Vec::new();
            let note = |index| {
                read.push(index);
                Ok(())
            };
            assert_eq!(listener.round(note).unwrap(), is_stopped);
            assert_eq!(read, [1, 3]);
            stopper.write_all(b"x").unwrap();
        }
    }
}
