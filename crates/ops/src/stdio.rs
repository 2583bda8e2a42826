//! Standard output and error that wait for their reader.
//!
//! A parent may have made them non-blocking, as Node does. That flag is shared with it, so it stays.

use std::io::{self, ErrorKind, Write};
use std::os::fd::AsFd;

use nix::poll::{PollFd, PollFlags, poll};

/// How often a wait tries its call again, since a signal handler may have replaced the descriptor.
const RETRY_MS: u8 = 100;

/// A writer that blocks whatever its descriptor's flags are, and holds nothing back.
pub struct Blocking<W>(W);

/// Standard output.
pub fn stdout() -> Blocking<io::Stdout> {
    Blocking(io::stdout())
}

/// Standard error.
pub fn stderr() -> Blocking<io::Stderr> {
    Blocking(io::stderr())
}

/// Writes some of `bytes` to `out`, with no buffer, once there is room.
pub fn write_blocking(out: impl AsFd, bytes: &[u8]) -> io::Result<usize> {
    loop {
        match nix::unistd::write(&out, bytes).map_err(io::Error::from) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                _ = poll(&mut [PollFd::new(out.as_fd(), PollFlags::POLLOUT)], RETRY_MS);
            }
            written => return written,
        }
    }
}

impl<W: AsFd> Write for Blocking<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        write_blocking(&self.0, bytes)
    }

    /// In one write, so that a pipe keeps it apart from another writer's.
    fn write_fmt(&mut self, text: std::fmt::Arguments) -> io::Result<()> {
        self.write_all(text.to_string().as_bytes())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
