//! Packets that wait for the next flush, by next hop.

use std::net::SocketAddr;

use foldhash::HashMap;

use crate::bundle;

/// A queue keeps at most so much memory between flushes.
const KEPT_BYTES: usize = 256 << 10;
/// Queues beyond so many are freed after each flush.
const KEPT_QUEUES: usize = 256;

/// One of our sockets, by its index, and an address at the other end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Route {
    /// Which socket.
    pub socket: usize,
    /// The other end.
    pub remote: SocketAddr,
}

/// Packets to send. Its owner bounds it by flushing.
#[derive(Debug, Default)]
pub struct Outbox {
    queues: Vec<Queue>,
    index: HashMap<Route, usize>,
    /// The queues that hold something, in the order of their first packets.
    filled: Vec<usize>,
    latest: usize,
    bytes: usize,
}

/// The packets for one route, framed as a bundle's body.
#[derive(Debug)]
pub(crate) struct Queue {
    pub route: Route,
    pub body: Vec<u8>,
    pub packets: usize,
    urgent_end: usize,
}

impl Outbox {
    /// Queues the packet that `fill` appends to the buffer that it is given.
    #[inline]
    pub fn queue(&mut self, route: Route, fill: impl FnOnce(&mut Vec<u8>)) {
        self.append(route, fill);
    }

    /// Like [`queue`](Self::queue), but ahead of all packets that are not urgent.
    pub fn queue_urgent(&mut self, route: Route, fill: impl FnOnce(&mut Vec<u8>)) {
        let len = self.append(route, fill);
        let queue = &mut self.queues[self.latest];
        queue.body[queue.urgent_end..].rotate_right(len);
        queue.urgent_end += len;
    }

    /// Takes out every packet, for a network that has no sockets.
    pub fn take_packets(&mut self) -> Vec<(Route, Vec<u8>)> {
        let mut packets = Vec::new();
        self.drain(|queue| {
            let mut body = &queue.body[..];
            while let Some((entry, rest)) = bundle::first_len(body).map(|len| body.split_at(len)) {
                packets.push((queue.route, entry[bundle::PREFIX_LEN..].to_vec()));
                body = rest;
            }
        });
        packets
    }

    /// Bytes waiting.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Empties every queue through `send`.
    pub(crate) fn drain(&mut self, mut send: impl FnMut(&Queue)) {
        for at in self.filled.drain(..) {
            let queue = &mut self.queues[at];
            send(queue);
            queue.body.clear();
            queue.body.shrink_to(KEPT_BYTES);
            (queue.packets, queue.urgent_end) = (0, 0);
        }
        self.bytes = 0;
        if self.queues.len() > KEPT_QUEUES {
            *self = Outbox::default();
        }
    }

    /// Returns by how much the queue grew, and leaves its place in `latest`.
    #[inline]
    fn append(&mut self, route: Route, fill: impl FnOnce(&mut Vec<u8>)) -> usize {
        if self.queues.get(self.latest).is_none_or(|queue| queue.route != route) {
            self.latest = *self.index.entry(route).or_insert_with(|| {
                self.queues.push(Queue { route, body: Vec::new(), packets: 0, urgent_end: 0 });
                self.queues.len() - 1
            });
        }
        let queue = &mut self.queues[self.latest];
        let before = queue.body.len();
        if bundle::append(&mut queue.body, fill) {
            if before == 0 {
                self.filled.push(self.latest);
            }
            queue.packets += 1;
        }
        self.bytes += queue.body.len() - before;
        queue.body.len() - before
    }
}
