//! What is on its way over one router's links.

use std::collections::BTreeMap;
use std::time::Instant;

use tessa_underlay::SocketPair;

/// The most that one router's links hold in flight. Beyond it they drop what arrives.
const MAX_BYTES: usize = 256 << 20;

#[derive(Default)]
pub struct InFlight {
    /// By when they are due, then in the order of arrival.
    flying: BTreeMap<(Instant, u64), Flying>,
    /// All that was due by then has been taken.
    pub released: Option<Instant>,
    count: u64,
    bytes: usize,
}

/// A train of datagrams, or one packet.
pub struct Flying {
    pub route: SocketPair,
    pub sender_slot: usize,
    /// The length of a train's datagrams.
    pub step: Option<usize>,
    pub bytes: Box<[u8]>,
}

impl Flying {
    pub fn new(route: SocketPair, sender_slot: usize, step: Option<usize>, bytes: &[u8]) -> Flying {
        Flying { route, sender_slot, step, bytes: bytes.into() }
    }
}

impl InFlight {
    pub fn hold(&mut self, due: Instant, flying: Flying) {
        if self.bytes + flying.bytes.len() <= MAX_BYTES {
            self.bytes += flying.bytes.len();
            self.count += 1;
            self.flying.insert((due, self.count), flying);
        }
    }

    /// The next that is due by `now`, and when it was.
    pub fn take(&mut self, now: Instant) -> Option<(Instant, Flying)> {
        self.released = Some(now);
        let ((due, _), flying) =
            self.flying.first_entry().filter(|it| it.key().0 <= now)?.remove_entry();
        self.bytes -= flying.bytes.len();
        Some((due, flying))
    }

    pub fn next_due(&self) -> Option<Instant> {
        self.flying.first_key_value().map(|((due, _), _)| *due)
    }
}
