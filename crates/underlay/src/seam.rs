//! Where the lab puts emulated links under a router's sockets.

use std::net::SocketAddr;
use std::time::Instant;

use crate::{Packets, SocketPair, Train};

/// Where and when datagrams were received.
#[derive(Clone, Copy, Debug)]
pub struct Arrival {
    /// The socket and the sender.
    pub route: SocketPair,
    /// The socket's address.
    pub local: SocketAddr,
    /// When the kernel got them, which may be well before they were read.
    pub at: Instant,
}

/// What a seam has held back.
#[derive(Debug)]
pub enum Held<'a> {
    /// Datagrams that [`Seam::admit`] kept.
    Datagrams(Train<'a>),
    /// A packet that [`Seam::sift`] kept.
    Packet(&'a mut [u8]),
}

/// Gets the seam itself, which is to sift the packets, and what it has held back until that time.
pub type Release<'a> = &'a mut dyn FnMut(&mut dyn Seam, SocketPair, Instant, Held<'_>);

/// Sits between the sockets and the code that uses them, which cannot tell that it is there.
///
/// It sees datagrams, as a line does, and then the packets that they are joined into. Both are held
/// at the *receiving* end, counting from when the kernel got them, and come out at the receiver's
/// next batch, as they would from a long cable. A queue that several senders share must be
/// charged in the order of sending, so a seam can also hold datagrams before they leave.
pub trait Seam: Send {
    /// Whether what `local` sends to `remote` leaves at all.
    fn passes(&mut self, local: SocketAddr, remote: SocketAddr) -> bool;

    /// Whether what is sent to `remote` must be shown to [`depart`](Self::depart).
    fn queues(&self, remote: SocketAddr) -> bool;

    /// Sees one datagram, in two parts, that is about to be sent. Returns true to let it leave now,
    /// or false having dropped it or kept a copy for [`take_departures`](Self::take_departures).
    fn depart(&mut self, route: SocketPair, datagram: [&[u8]; 2], now: Instant) -> bool;

    /// The datagrams that [`depart`](Self::depart) kept and that leave `now`, in their order.
    fn take_departures(&mut self, now: Instant) -> Vec<(SocketPair, Box<[u8]>)>;

    /// Sees received datagrams. Returns true to let all through now, or false having dropped each
    /// or kept a copy for [`release`](Self::release). If they have spent their time on the line in
    /// the socket, it moves their `arrival` to when that ended.
    fn admit(&mut self, arrival: &mut Arrival, train: &Train<'_>) -> bool;

    /// Sees the packets of datagrams that have come through. It may alter them, and take out those
    /// that it drops or keeps a copy of.
    fn sift(&mut self, arrival: Arrival, packets: &mut Packets<'_>);

    /// See [`Underlay::warm`](crate::Underlay::warm).
    fn warm(&self);

    /// Hands over what is due.
    fn release(&mut self, now: Instant, deliver: Release<'_>);

    /// When the next thing that it holds is due, to be handed over or to leave.
    fn next_due(&self) -> Option<Instant>;
}
