//! Waiting for news on a descriptor that is read elsewhere, or not at all.

use std::io;
use std::os::fd::AsFd;

use tokio::net::unix::pipe::Receiver;

/// Tells when a descriptor has become readable since it was last cleared.
///
/// It holds a copy as the reading end of a pipe, the one safe type that the runtime watches for
/// reading alone. A socket would also wake the process after each send.
pub(super) struct Edge(Receiver);

impl Edge {
    pub fn of(descriptor: impl AsFd) -> io::Result<Edge> {
        Receiver::from_owned_fd_unchecked(descriptor.as_fd().try_clone_to_owned()?).map(Edge)
    }

    pub async fn wait(&self) -> io::Result<()> {
        self.0.readable().await
    }

    /// Saying "would block" makes the runtime wait for the next edge.
    pub fn clear(&self) {
        let _ = self.0.try_io(|| Err::<(), _>(io::ErrorKind::WouldBlock.into()));
    }
}
