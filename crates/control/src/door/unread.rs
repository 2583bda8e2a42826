//! How much each connection has brought since the worker last ended a turn.
//!
//! A turn takes in all that was waiting when it began, so at most twice as much is ever unread.

use std::collections::BTreeMap;

use tessa_proto::tessa::envelope::Body;
use tessa_rpc::Peer;

use crate::handle::size_in_memory;

/// Every connection may bring this much: a batch of 40 questions. All that can be open come to 70 MiB.
const MODEST_BYTES: usize = 4 << 10;
/// One may bring so much while all have brought under the second. The worker takes about 0.2 s to
/// verify a MiB of segments.
const AMPLE_BYTES: usize = 1 << 20;
const CROWDED_BYTES: usize = 8 << 20;
/// Past this, no TCP connection is read. It takes thousands of them, each with a large message.
const FULL_BYTES: usize = 64 << 20;

/// Past its share, a connection's questions are told "busy". After any other message, it is not read
/// until the turn has ended.
#[derive(Default)]
pub(crate) struct Unread {
    by_peer: BTreeMap<Peer, usize>,
    total: usize,
}

impl Unread {
    /// Whether this message would be within its sender's share.
    pub fn has_room(&self, peer: Peer, body: &Body) -> bool {
        let own = self.by_peer.get(&peer).copied().unwrap_or(0);
        own < AMPLE_BYTES && self.total < CROWDED_BYTES
            || own + size_in_memory(body) <= MODEST_BYTES
    }

    pub fn add(&mut self, peer: Peer, body: &Body) {
        let bytes = size_in_memory(body);
        *self.by_peer.entry(peer).or_default() += bytes;
        self.total += bytes;
    }

    /// Counts what is no connection's message.
    pub fn add_other(&mut self, bytes: usize) {
        self.total += bytes;
    }

    pub fn is_full(&self) -> bool {
        self.total >= FULL_BYTES
    }
}

#[cfg(test)]
mod tests {
    use tessa_proto::tessa::lookup::LookupMessage;

    use super::*;

    #[test]
    fn greedy_connections_are_bounded_and_leave_room_for_a_modest_one() {
        let batch = |count| {
            let questions = vec![Default::default(); count];
            Body::Lookup(LookupMessage { questions, answers: Vec::new() })
        };
        let (mut unread, large) = (Unread::default(), batch(1_000));
        for greedy in (0..10_000).map(|count| Peer::Host(count / 20)) {
            if unread.has_room(greedy, &large) {
                unread.add(greedy, &large);
            }
        }
        assert!(unread.by_peer[&Peer::Host(0)] < AMPLE_BYTES + size_in_memory(&large));
        assert!(unread.total < CROWDED_BYTES + size_in_memory(&large));
        assert!(unread.has_room(Peer::Caller(1), &batch(30)));
    }
}
