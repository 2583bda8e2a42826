//! Notices when this process loses datagrams since the kernel has granted it smaller buffers than it asked for.

use std::collections::BTreeMap;
use std::os::fd::{AsRawFd, BorrowedFd, RawFd};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use socket2::SockRef;
use tessa_clock::Deadline;

use crate::{BUFFER_BYTES, sys};

/// An alarm stands for so long after a loss was noticed: two of Prometheus's default scrapes, and an alert's minute.
const ALARM_LASTS: Duration = Duration::from_secs(180);

static SMALL: Mutex<Small> = Mutex::new(Small { overflows: BTreeMap::new(), alarm: None });

struct Small {
    /// The open sockets with a small buffer, and what each had dropped at the last look.
    overflows: BTreeMap<RawFd, u32>,
    /// Until when, and the buffer's size.
    alarm: Option<(Deadline, usize)>,
}

/// Has a socket watched while it lives. It must be dropped before that is closed.
#[derive(Debug)]
pub(crate) struct Watched(RawFd);

impl Watched {
    /// `None` if it has the whole buffer.
    pub fn if_small(socket: BorrowedFd) -> Option<Watched> {
        granted(socket).filter(|&bytes| bytes < BUFFER_BYTES)?;
        small().overflows.insert(socket.as_raw_fd(), sys::overflows(socket).unwrap_or(0));
        Some(Watched(socket.as_raw_fd()))
    }
}

impl Drop for Watched {
    fn drop(&mut self) {
        small().overflows.remove(&self.0);
    }
}

/// Says so if such a buffer has lately been full.
#[expect(unsafe_code)]
pub fn small_buffer_alarm() -> Option<String> {
    let Small { overflows, alarm } = &mut *small();
    for (&fd, last) in overflows {
        // SAFETY: a socket leaves the map, under this lock, before it is closed.
        let socket = unsafe { BorrowedFd::borrow_raw(fd) };
        if sys::overflows(socket).is_ok_and(|count| std::mem::replace(last, count) != count) {
            *alarm = granted(socket).map(|bytes| (Deadline::after(ALARM_LASTS), bytes));
        }
    }
    let (_, bytes) = alarm.filter(|(until, _)| !until.has_passed())?;
    Some(format!(
        "packets were lost in a full receive buffer, which net.core.rmem_max limits to {bytes} bytes; \
         set that to {BUFFER_BYTES} on this machine, and restart"
    ))
}

/// The kernel reports twice what it granted (socket(7)).
fn granted(socket: BorrowedFd) -> Option<usize> {
    Some(SockRef::from(&socket).recv_buffer_size().ok()? / 2)
}

fn small() -> MutexGuard<'static, Small> {
    SMALL.lock().expect("nothing panics while it holds the sockets")
}
