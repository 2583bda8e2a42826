//! Where the lab puts emulated links under a router's sockets.

use std::net::SocketAddr;
use std::time::Instant;

use crate::Route;

/// A datagram that a socket received.
#[derive(Clone, Copy, Debug)]
pub struct Arrival {
    /// The socket and the sender.
    pub route: Route,
    /// The socket's address.
    pub local: SocketAddr,
    /// When the kernel got it, which may be well before it was read.
    pub at: Instant,
}

/// Sits between the sockets and the code that uses them, which cannot tell that it is there.
///
/// Datagrams are held at the *receiving* end, counting from when the kernel got them. A held
/// datagram then comes out at the receiver's next batch, as it would from a long cable.
pub trait Seam: Send {
    /// Whether what `local` sends to `remote` leaves at all.
    fn passes(&mut self, local: SocketAddr, remote: SocketAddr) -> bool;

    /// Sees a received datagram. Returns true to let it through now, or false having dropped it
    /// or kept a copy for [`release`](Self::release).
    fn admit(&mut self, arrival: Arrival, datagram: &mut [u8]) -> bool;

    /// Hands over the held datagrams that are due.
    fn release(&mut self, now: Instant, deliver: &mut dyn FnMut(Route, &mut [u8]));

    /// When the next held datagram is due.
    fn next_due(&self) -> Option<Instant>;
}
