//! Finds the sockets that are worth reading.
//!
//! Epoll costs both the sender and the receiver something for every datagram. A socket that has
//! datagrams in most rounds is therefore taken out of it, and simply read.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::net::UnixStream;
use std::time::Duration;

use nix::errno::Errno;
use nix::poll::{PollFd, PollFlags, ppoll};
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags, EpollTimeout};

const STOP: u64 = u64::MAX;
/// A socket that had datagrams in so many rounds in a row is read in every round.
const STREAK: u8 = 5;
/// It then gains a point for each round with datagrams and loses two for each without. At none it
/// goes back, so it stays while about two rounds in three have some.
const MAX_POINTS: u8 = 16;

/// One thread's sockets, by their index.
pub struct Listener<'a> {
    epoll: Epoll,
    events: Vec<EpollEvent>,
    sockets: Vec<Listened<'a>>,
    /// The sockets that are not in the epoll set.
    busy: Vec<usize>,
    round: u32,
}

struct Listened<'a> {
    fd: BorrowedFd<'a>,
    is_busy: bool,
    /// Its points if it is busy, and otherwise its streak up to the round `last_ready`.
    score: u8,
    last_ready: u32,
}

impl<'a> Listener<'a> {
    /// Listens to those of `sockets` that `listens` picks, and to `stop`.
    pub fn new(
        sockets: impl Iterator<Item = BorrowedFd<'a>>,
        listens: impl Fn(usize) -> bool,
        stop: &UnixStream,
    ) -> io::Result<Listener<'a>> {
        let sockets: Vec<_> =
            sockets.map(|fd| Listened { fd, is_busy: false, score: 0, last_ready: 0 }).collect();
        let epoll = Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?;
        epoll.add(stop, readable(STOP))?;
        for (index, socket) in sockets.iter().enumerate().filter(|(at, _)| listens(*at)) {
            epoll.add(socket.fd, readable(index as u64))?;
        }
        let events = vec![EpollEvent::empty(); sockets.len() + 1];
        Ok(Listener { epoll, events, sockets, busy: Vec::new(), round: 0 })
    }

    /// Has `read` read every socket that may hold datagrams; it says whether that one did. Returns
    /// whether `stop` is readable. Never blocks.
    pub fn round(&mut self, mut read: impl FnMut(usize) -> io::Result<bool>) -> io::Result<bool> {
        self.round = self.round.wrapping_add(1);
        let count = interruptible(self.epoll.wait(&mut self.events, EpollTimeout::ZERO))?;
        for &index in &self.busy {
            let socket = &mut self.sockets[index];
            socket.score = match read(index)? {
                true => (socket.score + 1).min(MAX_POINTS),
                false => socket.score.saturating_sub(2),
            };
            if socket.score == 0 {
                self.epoll.add(socket.fd, readable(index as u64))?;
                socket.is_busy = false;
            }
        }
        self.busy.retain(|index| self.sockets[*index].is_busy);

        let ready = self.events[..count].iter().map(EpollEvent::data);
        for index in ready.clone().filter(|data| *data != STOP).map(|data| data as usize) {
            read(index)?;
            let socket = &mut self.sockets[index];
            let goes_on = socket.last_ready.wrapping_add(1) == self.round;
            (socket.score, socket.last_ready) =
                (if goes_on { socket.score + 1 } else { 1 }, self.round);
            if socket.score >= STREAK {
                self.epoll.delete(socket.fd)?;
                socket.is_busy = true;
                self.busy.push(index);
            }
        }
        Ok(ready.into_iter().any(|data| data == STOP))
    }

    /// Sleeps until anything is readable, or for `timeout` at most.
    pub fn wait(&self, timeout: Duration) -> io::Result<()> {
        let busy = self.busy.iter().map(|index| self.sockets[*index].fd);
        let fds = busy.chain([self.epoll.0.as_fd()]).map(|fd| PollFd::new(fd, PollFlags::POLLIN));
        interruptible(ppoll(&mut fds.collect::<Vec<_>>(), Some(timeout.into()), None))?;
        Ok(())
    }
}

fn readable(data: u64) -> EpollEvent {
    EpollEvent::new(EpollFlags::EPOLLIN, data)
}

fn interruptible<T: Default>(result: nix::Result<T>) -> nix::Result<T> {
    result.or_else(|errno| if errno == Errno::EINTR { Ok(T::default()) } else { Err(errno) })
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixDatagram;
    use std::time::Instant;

    use super::*;

    #[test]
    fn no_datagram_is_missed_as_a_socket_turns_busy_and_quiet_again() {
        let (sender, socket) = UnixDatagram::pair().unwrap();
        socket.set_nonblocking(true).unwrap();
        let (stop, _other_end) = UnixStream::pair().unwrap();
        let mut listener = Listener::new([socket.as_fd()].into_iter(), |_| true, &stop).unwrap();
        for (rounds, every, ends_busy) in [(40, 1, true), (60, 3, false), (40, 1, true)] {
            for round in 0..rounds {
                let (sends, mut came) = (round % every == 0, false);
                if sends {
                    sender.send(b"x").unwrap();
                    let began = Instant::now();
                    listener.wait(Duration::from_secs(20)).unwrap();
                    assert!(began.elapsed() < Duration::from_secs(10));
                }
                let read = |_| {
                    came = socket.recv(&mut [0]).is_ok();
                    Ok(came)
                };
                assert!(!listener.round(read).unwrap());
                assert_eq!(came, sends);
            }
            assert_eq!(listener.busy.len(), usize::from(ends_busy));
        }
    }
}
