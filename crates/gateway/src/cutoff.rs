//! A system call that is not begun after a deadline, wherever its thread is paused.
//!
//! A look at the clock would not do, since the pause may come between that and the call. So the call
//! gets a copy of its descriptor, and a timer's signal spoils the copy at the deadline. A thread handles
//! its signals before it goes on, be it after SIGSTOP, a frozen cgroup, a wait for a core or a suspend.

use std::cell::{Cell, RefCell};
use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::time::Duration;

use nix::fcntl::OFlag;
use nix::libc;
use nix::sys::signal::{
    SaFlags, SigAction, SigEvent, SigHandler, SigSet, SigevNotify, Signal, sigaction,
};
use nix::sys::timer::{Expiration, Timer, TimerSetTimeFlags};
use nix::time::ClockId;
use nix::unistd::{dup3, gettid};
use tessa_clock::Deadline;

const SIGNAL: Signal = Signal::SIGALRM;

thread_local! {
    static CUTTER: RefCell<Option<Cutter>> = const { RefCell::new(None) };
    /// The cutter's `dead` and `copy`. It needs no allocation or destructor, so a handler may read it.
    static DESCRIPTORS: Cell<Option<(RawFd, RawFd)>> = const { Cell::new(None) };
}

struct Cutter {
    timer: Timer,
    /// The reading end of a pipe: no socket, no folder, and nothing to write to.
    _dead: OwnedFd,
    copy: OwnedFd,
}

/// Makes this thread's timer, unless it has one. Without it, [`before`] makes no call.
pub fn prepare() -> io::Result<()> {
    CUTTER.with_borrow_mut(|cutter| {
        if cutter.is_none() {
            // The kernel's word for this is EAGAIN, which a caller would take for a full socket.
            *cutter = Some(Cutter::new().map_err(|error| {
                io::Error::other(format!(
                    "no message can be handed over, since there is no timer to keep its deadline \
                     ({error}); raise the limit on pending signals (ulimit -i) or on open files"
                ))
            })?);
        }
        Ok(())
    })
}

/// Gives `call` a descriptor for `file` that works only until `deadline`. A call that is blocked then,
/// as on a full pipe, fails too. The error for either is [`ErrorKind::TimedOut`].
pub fn before<T>(
    deadline: Deadline,
    file: impl AsFd,
    call: impl FnOnce(BorrowedFd) -> io::Result<T>,
) -> io::Result<T> {
    prepare()?;
    CUTTER.with_borrow_mut(|cutter| {
        let cutter = cutter.as_mut().expect("it has just been prepared");
        cutter.set(deadline.since_boot())?;
        dup3(file, &mut cutter.copy, OFlag::O_CLOEXEC)?;
        // This covers a signal that came before the copy was made.
        let result = match deadline.has_passed() {
            true => Err(ErrorKind::TimedOut.into()),
            false => call(cutter.copy.as_fd()),
        };
        // Neither can fail, and what the call did must be told.
        let _ = cutter.set(Duration::ZERO);
        spoil(0);
        result.map_err(|error| match error.raw_os_error() {
            Some(libc::EBADF | libc::ENOTSOCK | libc::ENOTDIR) if deadline.has_passed() => {
                ErrorKind::TimedOut.into()
            }
            _ => error,
        })
    })
}

impl Cutter {
    fn new() -> io::Result<Cutter> {
        let handling =
            SigAction::new(SigHandler::Handler(spoil), SaFlags::SA_RESTART, SigSet::empty());
        // SAFETY: the handler reads a constant thread-local, and makes one async-signal-safe call.
        unsafe { sigaction(SIGNAL, &handling) }?;
        SigSet::from(SIGNAL).thread_unblock()?;
        let to = SigevNotify::SigevThreadId {
            signal: SIGNAL,
            thread_id: gettid().as_raw(),
            si_value: 0,
        };
        let timer = Timer::new(ClockId::CLOCK_BOOTTIME, SigEvent::new(to))?;
        let (dead, copy): (OwnedFd, OwnedFd) = io::pipe().map(|(a, b)| (a.into(), b.into()))?;
        DESCRIPTORS.set(Some((dead.as_raw_fd(), copy.as_raw_fd())));
        Ok(Cutter { timer, _dead: dead, copy })
    }

    /// Zero stops the timer.
    fn set(&mut self, since_boot: Duration) -> io::Result<()> {
        let at = Expiration::OneShot(since_boot.into());
        Ok(self.timer.set(at, TimerSetTimeFlags::TFD_TIMER_ABSTIME)?)
    }
}

impl Drop for Cutter {
    fn drop(&mut self) {
        DESCRIPTORS.set(None);
    }
}

extern "C" fn spoil(_: libc::c_int) {
    if let Some((dead, copy)) = DESCRIPTORS.get() {
        // SAFETY: both belong to this thread's cutter, and both stay open.
        unsafe { libc::dup3(dead, copy, libc::O_CLOEXEC) };
    }
}

#[cfg(test)]
mod tests {
    use nix::unistd::write;

    use super::*;

    #[test]
    fn a_call_after_a_pause_or_behind_a_full_pipe_fails_at_the_deadline() {
        let (reader, writer) = io::pipe().unwrap();
        let put = |ms, pause, bytes: &[u8]| {
            let deadline = Deadline::after(Duration::from_millis(ms));
            let written = before(deadline, &writer, |fd| {
                std::thread::sleep(Duration::from_millis(pause));
                Ok(write(fd, bytes)?)
            });
            written.map_err(|error| error.kind())
        };
        assert_eq!(put(200, 300, b"late"), Err(ErrorKind::TimedOut));
        assert_eq!(put(60_000, 0, b"in time"), Ok(7));
        let blocked = std::iter::repeat_with(|| put(200, 0, &[b' '; 4096])).find(Result::is_err);
        assert_eq!(blocked, Some(Err(ErrorKind::TimedOut)));
        drop(writer);
        assert_eq!(io::read_to_string(reader).unwrap().trim(), "in time");
    }
}
