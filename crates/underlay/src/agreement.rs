//! Who has agreed to take bundles, and how long.
//!
//! An offer is a lease: it lapses unless renewed, so a peer that is replaced by stock SCION soon
//! gets plain packets again. A peer is asked only while there is traffic worth bundling, so idle
//! nodes exchange nothing. Once agreed, every bundle renews the offer, a keepalive's too: a link
//! that suddenly fills cannot afford a round trip of plain packets.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use foldhash::HashMap;

use crate::SocketPair;
use crate::bundle::{self, Datagram, HEADER_LEN, Header, Kind, PREFIX_LEN};
use crate::line::{FLOOR, Line, Questions};
use crate::outbox::Queue;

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

/// The bytes of IP and UDP in front of a datagram for `peer`.
pub fn overhead(peer: SocketAddr) -> u16 {
    if peer.is_ipv4() { 20 + 8 } else { 40 + 8 }
}

/// The offers that peers have made. A process's threads share one.
#[derive(Debug)]
pub struct Agreements {
    enabled: bool,
    table: Mutex<Table>,
}

#[derive(Debug)]
struct Table {
    mtu: u16,
    /// The longest datagram for those peers to which `mtu` does not apply.
    limits: HashMap<SocketAddr, u16>,
    peers: HashMap<SocketAddr, SharedPeer>,
    swept: Instant,
}

type SharedPeer = Arc<Mutex<Peer>>;

/// One thread's way to the [`Agreements`]. It goes to their table only for a peer that is new to it,
/// so threads meet only where they talk to the same peer.
#[derive(Debug)]
pub(crate) struct Peers {
    all: Arc<Agreements>,
    known: HashMap<SocketAddr, SharedPeer>,
    /// By socket, the one that it had last. A link's socket has no other.
    latest: Vec<Option<(SocketAddr, SharedPeer)>>,
}

#[derive(Debug)]
struct Peer {
    /// What we offer.
    ours: u16,
    /// The lesser of both ends' limits, and when the peer last stated its own.
    offer: Option<(u16, Instant)>,
    /// The longest datagram from it since our last bundle.
    longest: u16,
    line: Line,
    counting_since: Instant,
    sent: usize,
    other_version: Option<u8>,
    /// The table has dropped it, so whoever still holds it must ask again.
    is_forgotten: bool,
}

/// How packets go to one peer at present.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Agreement {
    /// The longest datagram that both ends' settings allow, if the peer takes bundles.
    pub declared: Option<u16>,
    /// The longest that the line has turned out to carry, if that is less.
    pub narrowed_to: Option<u16>,
    /// The version of bundles that the peer speaks, if it is not ours.
    pub other_version: Option<u8>,
}

/// How to send one queue.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Terms {
    /// The length of its bundles and their header, or `None` for one packet a datagram.
    pub bundles: Option<(u16, Header)>,
    /// What drops long datagrams may well drop trains of short ones.
    pub is_narrow: bool,
    pub questions: Option<Questions>,
    /// The limit that questions offer.
    pub ours: u16,
}

/// What the datagrams of one train say, apart from their packets.
#[derive(Debug, Default)]
pub(crate) struct News {
    longest: usize,
    limit: Option<u16>,
    confirmed: u16,
    other_version: Option<u8>,
    /// Questions and answers, with their lengths.
    talk: Vec<(Header, u16)>,
}

impl News {
    #[inline]
    pub fn note(&mut self, datagram: Datagram, len: usize) {
        self.longest = self.longest.max(len);
        match datagram {
            Datagram::Bundle(header) => {
                self.limit = Some(header.limit);
                self.confirmed = self.confirmed.max(header.longest);
                if header.kind != Kind::Packets {
                    self.talk.push((header, len as u16));
                }
            }
            Datagram::OtherVersion(version) => self.other_version = Some(version),
            Datagram::Plain | Datagram::Malformed => {}
        }
    }

    pub fn is_other_version(&self) -> bool {
        self.other_version.is_some()
    }
}

impl Agreements {
    /// No offers yet.
    pub fn new(Bundling { enabled, mtu }: Bundling) -> Agreements {
        let (limits, peers) = Default::default();
        Agreements {
            enabled,
            table: Mutex::new(Table { mtu, limits, peers, swept: Instant::now() }),
        }
    }

    /// Gives some peers a longest datagram of their own, in place of the one that the MTU allows.
    pub fn with_limits(self, limits: impl IntoIterator<Item = (SocketAddr, u16)>) -> Agreements {
        self.table().limits.extend(limits);
        self
    }

    /// From now on `peer` has the longest datagram of `other`, or else the one that the MTU allows.
    pub fn limit_like(&self, peer: SocketAddr, other: Option<SocketAddr>) {
        let mut table = self.table();
        match other.and_then(|other| table.limits.get(&other).copied()) {
            Some(limit) => table.limits.insert(peer, limit),
            None => table.limits.remove(&peer),
        };
    }

    /// How packets go to `peer`.
    pub fn with(&self, peer: SocketAddr) -> Agreement {
        self.table().peers.get(&peer).map_or_else(Agreement::default, |peer| {
            let peer = lock(peer);
            let declared = peer.limit(Instant::now());
            let narrowed_to = peer.line.certainly_fits().filter(|fits| Some(*fits) < declared);
            Agreement { declared, narrowed_to, other_version: peer.other_version }
        })
    }

    fn table(&self) -> MutexGuard<'_, Table> {
        lock(&self.table)
    }
}

impl Peers {
    pub fn new(all: Arc<Agreements>) -> Peers {
        Peers { all, known: HashMap::default(), latest: Vec::new() }
    }

    /// Takes in what a train that came by `route` said, and has `reply` send bundles of some length
    /// that hold no packets.
    #[inline]
    pub fn hear(
        &mut self,
        route: SocketPair,
        news: News,
        now: Instant,
        reply: impl FnMut(Header, u16),
    ) {
        if news.limit.is_some() || news.is_other_version() || news.longest > FLOOR.into() {
            self.with(route, now, |peer| peer.hear(route.remote, news, now, reply));
        }
    }

    /// The terms for sending `queue`. `may_ask` says whether a
    /// peer that has made no offer may be asked for one.
    #[inline]
    pub fn terms(&mut self, queue: &Queue, may_ask: impl FnOnce() -> bool, now: Instant) -> Terms {
        self.with(queue.route, now, |peer| peer.terms(queue, may_ask, now)).unwrap_or_default()
    }

    /// The kernel says that `route` carries datagrams of only `fits` bytes whole.
    pub fn refused(&mut self, route: SocketPair, fits: u16, now: Instant) {
        self.with(route, now, |peer| peer.line.refused(fits, now));
    }

    pub fn warm(&self) {
        crate::prefetch(&self.all.enabled);
        self.latest.iter().take(64).flatten().for_each(|(_, peer)| crate::prefetch(&**peer));
    }

    /// Lets go of the peers that have fallen silent.
    pub fn shed(&mut self, now: Instant) {
        self.all.table().sweep(now);
        self.known.retain(|_, peer| !lock(peer).is_forgotten);
    }

    /// `None` if bundles are off, or there is no room for another peer.
    #[inline]
    fn with<T>(
        &mut self,
        route: SocketPair,
        now: Instant,
        act: impl FnOnce(&mut Peer) -> T,
    ) -> Option<T> {
        let SocketPair { socket, remote } = route;
        while self.all.enabled {
            match self.latest.get(socket) {
                Some(Some((addr, peer))) if *addr == remote => {
                    let mut peer = lock(peer);
                    if !peer.is_forgotten {
                        return Some(act(&mut peer));
                    }
                    self.known.remove(&remote);
                }
                Some(_) => {}
                None => self.latest.resize(socket + 1, None),
            }
            self.latest[socket] = Some((remote, self.find(remote, now)?));
        }
        None
    }

    fn find(&mut self, addr: SocketAddr, now: Instant) -> Option<SharedPeer> {
        if let Some(peer) = self.known.get(&addr) {
            return Some(peer.clone());
        }
        let peer = self.all.table().peer(addr, now)?;
        if self.known.len() > MAX_PEERS {
            self.known.clear();
        }
        self.known.insert(addr, peer.clone());
        Some(peer)
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Table {
    fn sweep(&mut self, now: Instant) {
        if now - self.swept >= LEASE {
            self.swept = now;
            self.peers.retain(|_, peer| {
                let mut peer = lock(peer);
                peer.is_forgotten = peer.limit(now).is_none() && now - peer.counting_since >= LEASE;
                !peer.is_forgotten
            });
        }
    }

    fn peer(&mut self, addr: SocketAddr, now: Instant) -> Option<SharedPeer> {
        self.sweep(now);
        // A link is never crowded out.
        if self.peers.len() >= MAX_PEERS && !self.limits.contains_key(&addr) {
            return self.peers.get(&addr).cloned();
        }
        let new = || Peer {
            ours: self.limits.get(&addr).map_or(self.mtu - overhead(addr), |it| *it).max(FLOOR),
            offer: None,
            longest: 0,
            line: Line::default(),
            counting_since: now,
            sent: 0,
            other_version: None,
            is_forgotten: false,
        };
        Some(self.peers.entry(addr).or_insert_with(|| Arc::new(Mutex::new(new()))).clone())
    }
}

impl Peer {
    #[inline]
    fn hear(
        &mut self,
        from: SocketAddr,
        news: News,
        now: Instant,
        mut reply: impl FnMut(Header, u16),
    ) {
        self.longest = self.longest.max(news.longest as u16);
        if let Some(version) = news.other_version
            && self.other_version.replace(version).is_none()
        {
            tracing::warn!(
                peer = %from,
                "speaks version {version} of bundles and we speak {}, so packets go one a datagram",
                bundle::VERSION
            );
        }
        let Some(limit) = news.limit.filter(|limit| *limit >= FLOOR) else { return };
        let declared = limit.min(self.ours);
        (self.offer, self.other_version) = (Some((declared, now)), None);
        self.line.confirmed(news.confirmed);
        for (Header { kind, number, length, .. }, len) in news.talk {
            if kind == Kind::Question {
                let answer = Header { number, length: len, ..self.header(Kind::Answer) };
                reply(answer, HEADER_LEN as u16);
            } else if let Some(questions) = self.line.answered(number, length, declared, now) {
                let question = Header { number: questions.number, ..self.header(Kind::Question) };
                questions.lengths.into_iter().for_each(|len| reply(question, len));
            }
        }
    }

    #[inline]
    fn terms(&mut self, queue: &Queue, may_ask: impl FnOnce() -> bool, now: Instant) -> Terms {
        if now - self.counting_since >= ASK_EVERY {
            (self.counting_since, self.sent) = (now, 0);
        }
        let was_worth_it = self.sent >= WORTH_ASKING;
        // Only a peer that has agreed can tell us that a long packet did not arrive.
        self.sent += if queue.body.len() > FLOOR.into() { WORTH_ASKING } else { queue.packets };
        let is_stale = self.offer.is_none_or(|(_, at)| now - at >= ASK_EVERY);
        let ask = is_stale && !was_worth_it && self.sent >= WORTH_ASKING && may_ask();
        let mut terms =
            Terms { questions: ask.then(Questions::short), ours: self.ours, ..Terms::default() };
        let Some(declared) = self.limit(now) else { return terms };

        terms.questions = self.line.poll(declared, now).or(terms.questions);
        terms.is_narrow = self.line.fits().is_some();
        let size = self.line.fits().map_or(declared, |fits| fits.min(declared));
        let (bare, bundled) = (queue.body.len() - PREFIX_LEN, queue.body.len() + HEADER_LEN);
        if queue.packets == 1 && (bare..bundled).contains(&size.into()) {
            self.line.sent(bare as u16, now);
        } else {
            self.line.sent(bundled.min(size.into()) as u16, now);
            terms.bundles = Some((size, self.header(Kind::Packets)));
        }
        terms
    }

    #[inline]
    fn limit(&self, now: Instant) -> Option<u16> {
        self.offer.filter(|(_, at)| now - *at < LEASE).map(|(limit, _)| limit)
    }

    #[inline]
    fn header(&mut self, kind: Kind) -> Header {
        let longest = std::mem::take(&mut self.longest);
        Header { kind, limit: self.ours, longest, length: 0, number: 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Outbox, SocketPair};

    #[test]
    fn a_busy_peer_is_asked_once_a_second_and_its_offer_lapses() {
        let agreements = Arc::new(Agreements::new(Bundling { enabled: true, mtu: 9000 }));
        let [mut sender, mut hearer] = [(); 2].map(|()| Peers::new(agreements.clone()));
        let route = SocketPair { socket: 0, remote: "127.0.0.1:1".parse().unwrap() };
        let (start, offer) = (Instant::now(), || News { limit: Some(60_000), ..News::default() });
        let mut terms = |packets, ms| {
            let (mut outbox, mut said) = (Outbox::default(), (None, false));
            (0..packets).for_each(|_| outbox.queue(route, |out| out.push(0)));
            outbox.drain(crate::outbox::Which::All, |queue| {
                let terms = sender.terms(queue, || true, start + Duration::from_millis(ms));
                said = (terms.bundles.map(|(size, _)| size), terms.questions.is_some());
            });
            said
        };
        assert_eq!(terms(1, 0), (None, false));
        assert_eq!(terms(20, 1), (None, true));
        assert_eq!(terms(20, 2), (None, false));
        hearer.hear(route, offer(), start, |_, _| {});
        assert_eq!(terms(20, 3), (Some(8972), false));
        assert_eq!(terms(20, 1500), (Some(8972), true));
        assert_eq!(terms(1, 2000), (Some(8972), false));
        assert_eq!(terms(1, 3001), (None, false));

        let later = start + Duration::from_secs(10);
        hearer.shed(later);
        assert!(agreements.table().peers.is_empty());
        hearer.hear(route, offer(), later, |_, _| {});
        assert_eq!(terms(1, 10_001), (Some(8972), false), "threads agree on a peer that returns");
    }
}
