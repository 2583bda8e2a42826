//! Wakes a host's loop from another thread.

use std::io;
use std::sync::Arc;

use nix::sys::eventfd::{EfdFlags, EventFd};

/// Ends a [`Driver::turn`](crate::Driver::turn) from another thread.
#[derive(Clone)]
pub struct Waker(pub(crate) Arc<EventFd>);

impl Waker {
    pub(crate) fn new() -> io::Result<Waker> {
        Ok(Waker(Arc::new(EventFd::from_flags(EfdFlags::EFD_NONBLOCK | EfdFlags::EFD_CLOEXEC)?)))
    }

    /// Makes the present or the next turn return soon.
    pub fn wake(&self) {
        // It fails only if the counter is full, and then the driver is awake anyway.
        let _ = self.0.write(1);
    }
}
