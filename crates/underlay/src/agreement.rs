//! Who has agreed to take bundles.
//!
//! An offer is a lease: it lapses unless renewed, so a peer that is replaced by stock SCION soon
//! gets plain packets again. A peer is asked only while there is traffic worth bundling, so idle
//! nodes exchange nothing. Once agreed, any packet carries the renewal, a keepalive too: a link
//! that suddenly fills cannot afford a round trip of plain packets.

use std::net::SocketAddr;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use foldhash::HashMap;

const LEASE: Duration = Duration::from_secs(3);
const ASK_EVERY: Duration = Duration::from_secs(1);
/// Packets within [`ASK_EVERY`] that make a peer worth asking.
const WORTH_ASKING: usize = 8;
/// Peers beyond so many get plain packets.
const MAX_PEERS: usize = 8192;

/// Whether to use bundles, and how large.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bundling {
    /// Whether to offer and send bundles.
    pub enabled: bool,
    /// The largest IP packet that the underlay carries whole.
    pub mtu: u16,
}

impl Bundling {
    /// The largest UDP payload to `peer`.
    fn limit(self, peer: SocketAddr) -> u16 {
        self.mtu.saturating_sub(if peer.is_ipv4() { 20 + 8 } else { 40 + 8 })
    }
}

/// The offers that peers have made. A process's threads share one.
#[derive(Debug)]
pub struct Agreements {
    bundling: Bundling,
    table: Mutex<Table>,
}

#[derive(Debug)]
struct Table {
    peers: HashMap<SocketAddr, Peer>,
    swept: Instant,
}

#[derive(Debug)]
struct Peer {
    offer: Option<(u16, Instant)>,
    counting_since: Instant,
    sent: usize,
    /// When a lone packet last carried our offer.
    renewed: Instant,
}

/// How to send to one peer now.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Terms {
    /// The largest bundle; 0 for none.
    pub limit: usize,
    /// Whether to ask for an offer.
    pub ask: bool,
    /// Whether even a lone packet goes in a bundle, to renew our own offer.
    pub renew: bool,
}

impl Agreements {
    /// No offers yet.
    pub fn new(bundling: Bundling) -> Agreements {
        let table = Table { peers: HashMap::default(), swept: Instant::now() };
        Agreements { bundling, table: Mutex::new(table) }
    }

    /// Whether `peer` takes bundles at present.
    pub fn has_agreed(&self, peer: SocketAddr) -> bool {
        self.table().peers.get(&peer).is_some_and(|peer| peer.limit(Instant::now()) > 0)
    }

    /// What we offer `peer`, if anything.
    pub(crate) fn our_limit(&self, peer: SocketAddr) -> Option<u16> {
        self.bundling.enabled.then(|| self.bundling.limit(peer))
    }

    pub(crate) fn offered(&self, from: SocketAddr, limit: u16, now: Instant) {
        if let Some(ours) = self.our_limit(from)
            && let Some(peer) = self.table().peer(from, now)
        {
            peer.offer = Some((limit.min(ours), now));
        }
    }

    /// The terms for sending `packets` to a peer that we may ask, or may only listen to.
    pub(crate) fn terms(
        &self,
        to: SocketAddr,
        may_ask: bool,
        packets: usize,
        now: Instant,
    ) -> Terms {
        if !self.bundling.enabled {
            return Terms::default();
        }
        let mut table = self.table();
        let Some(peer) = table.peer(to, now) else { return Terms::default() };
        if now - peer.counting_since >= ASK_EVERY {
            (peer.counting_since, peer.sent) = (now, 0);
        }
        let became_worth_it = peer.sent < WORTH_ASKING && peer.sent + packets >= WORTH_ASKING;
        peer.sent += packets;
        let stale = peer.offer.is_none_or(|(_, at)| now - at >= ASK_EVERY);
        let limit = peer.limit(now);
        let renew = limit > 0 && now - peer.renewed >= ASK_EVERY;
        if renew {
            peer.renewed = now;
        }
        Terms { limit, ask: may_ask && became_worth_it && stale, renew }
    }

    fn table(&self) -> MutexGuard<'_, Table> {
        self.table.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Table {
    fn peer(&mut self, addr: SocketAddr, now: Instant) -> Option<&mut Peer> {
        if now - self.swept >= LEASE {
            self.swept = now;
            self.peers.retain(|_, peer| peer.limit(now) > 0 || now - peer.counting_since < LEASE);
        }
        if self.peers.len() >= MAX_PEERS {
            return self.peers.get_mut(&addr);
        }
        let new = Peer { offer: None, counting_since: now, sent: 0, renewed: now };
        Some(self.peers.entry(addr).or_insert(new))
    }
}

impl Peer {
    fn limit(&self, now: Instant) -> usize {
        self.offer.filter(|(_, at)| now - *at < LEASE).map_or(0, |(limit, _)| limit.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_peer_is_asked_once_a_second_and_its_offer_lapses() {
        let agreements = Agreements::new(Bundling { enabled: true, mtu: 9000 });
        let (peer, start) = ("127.0.0.1:1".parse().unwrap(), Instant::now());
        let terms =
            |packets, ms| agreements.terms(peer, true, packets, start + Duration::from_millis(ms));
        assert_eq!(terms(1, 0), Terms { limit: 0, ask: false, renew: false });
        assert_eq!(terms(20, 1), Terms { limit: 0, ask: true, renew: false });
        assert_eq!(terms(20, 2), Terms { limit: 0, ask: false, renew: false });
        agreements.offered(peer, 60_000, start);
        assert_eq!(terms(20, 3), Terms { limit: 8972, ask: false, renew: false });
        assert_eq!(terms(20, 1500), Terms { limit: 8972, ask: true, renew: true });
        assert_eq!(terms(1, 2000), Terms { limit: 8972, ask: false, renew: false });
        assert_eq!(terms(1, 3001), Terms { limit: 0, ask: false, renew: false });
    }
}
