//! Sockets, an inbox and an outbox, for one thread.

use std::io;
use std::net::SocketAddr;
use std::ops::AddAssign;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::{Instant, SystemTime, UNIX_EPOCH};

use smallvec::SmallVec;

use crate::bundle::{self, Offer};
use crate::sys::{self, Inbox};
use crate::transmit::Datagrams;
use crate::{Agreements, Arrival, Outbox, Route, Seam, Socket};

/// Most sockets hold one bundle, so a turn's first read makes room for only so many datagrams.
const FIRST_READ: usize = 4;
/// Full reads of one socket before the others get their turn.
const READS_PER_TURN: usize = 8;
/// An outbox that holds so much is sent at once.
const FLUSH_BYTES: usize = 512 << 10;

/// One thread's access to a set of sockets.
pub struct Underlay {
    inbox: Inbox,
    seam: Option<Box<dyn Seam>>,
    packets: PacketLayer,
}

/// Everything above the seam.
struct PacketLayer {
    sockets: Vec<Arc<Socket>>,
    agreements: Arc<Agreements>,
    may_ask: Box<dyn Fn(Route) -> bool + Send>,
    outbox: Outbox,
    /// Who waits for our offer.
    askers: Vec<Route>,
    traffic: Traffic,
}

/// What one round of receiving brought.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Batch {
    /// Packets handed over.
    pub packets: usize,
    /// Their bytes.
    pub bytes: usize,
    /// Whether a socket may hold more.
    pub more: bool,
}

impl AddAssign for Batch {
    fn add_assign(&mut self, other: Batch) {
        self.packets += other.packets;
        self.bytes += other.bytes;
        self.more |= other.more;
    }
}

/// Running totals.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    /// Datagrams received.
    pub datagrams_received: u64,
    /// Bundles that ended within a packet.
    pub bundles_malformed: u64,
    /// Datagrams sent.
    pub datagrams_sent: u64,
    /// Packets in them.
    pub packets_sent: u64,
    /// Their bytes, without UDP and IP headers.
    pub bytes_sent: u64,
    /// Packets that the kernel refused to send, as when its buffer was full.
    pub packets_unsent: u64,
}

impl Underlay {
    /// `may_ask` says who may be sent a request for bundles. Routers drop one that they do not
    /// know, but a stock application would see it as an error.
    pub fn new(
        sockets: Vec<Arc<Socket>>,
        agreements: Arc<Agreements>,
        may_ask: impl Fn(Route) -> bool + Send + 'static,
    ) -> Underlay {
        let packets = PacketLayer {
            sockets,
            agreements,
            may_ask: Box::new(may_ask),
            outbox: Outbox::default(),
            askers: Vec::new(),
            traffic: Traffic::default(),
        };
        Underlay { inbox: Inbox::new(), seam: None, packets }
    }

    /// Puts `seam` under the sockets.
    pub fn insert_seam(&mut self, seam: Box<dyn Seam>) -> io::Result<()> {
        self.seam = Some(seam);
        self.packets.sockets.iter().try_for_each(|socket| socket.stamp_arrivals())
    }

    /// Takes the seam out again, with the datagrams that it holds.
    pub fn take_seam(&mut self) -> Option<Box<dyn Seam>> {
        self.seam.take()
    }

    /// The sockets that a [`Route`] counts in.
    pub fn sockets(&self) -> &[Arc<Socket>] {
        &self.packets.sockets
    }

    /// Where to queue packets.
    pub fn outbox(&mut self) -> &mut Outbox {
        &mut self.packets.outbox
    }

    /// Running totals.
    pub fn traffic(&self) -> Traffic {
        self.packets.traffic
    }

    /// Hands `each` a bounded share of the packets that wait at one socket, a datagram's at a
    /// time. Never blocks. Returns `None` if the socket held no datagram.
    pub fn receive(
        &mut self,
        socket: usize,
        mut each: impl FnMut(Route, &mut [&mut [u8]], &mut Outbox),
    ) -> io::Result<Option<Batch>> {
        let source = self.packets.sockets[socket].clone();
        let local = source.local_addr();
        let mut batch = Batch { more: true, ..Batch::default() };
        let mut datagrams = 0;
        for slots in [FIRST_READ].into_iter().chain([sys::SLOTS; READS_PER_TURN]) {
            let Underlay { inbox, seam, packets } = self;
            let mut clocks = None;
            let read = inbox.receive(source.as_fd(), slots, |received| {
                if !leads_to(&source, received.from) {
                    return;
                }
                let (now, unix) = *clocks.get_or_insert_with(|| {
                    (
                        Instant::now(),
                        SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default(),
                    )
                });
                let age = received.arrived.map(|at| unix.saturating_sub(at)).unwrap_or_default();
                let route = Route { socket, remote: received.from };
                let arrival = Arrival { route, local, at: now.checked_sub(age).unwrap_or(now) };
                for datagram in
                    received.bytes.chunks_mut(received.segment_len.unwrap_or(usize::MAX))
                {
                    if seam.as_mut().is_none_or(|seam| seam.admit(arrival, datagram)) {
                        packets.unpack(route, datagram, now, &mut batch, &mut each);
                    }
                }
            });
            self.flush_if_full();
            match read {
                Ok(count) => (batch.more, datagrams) = (count == slots, datagrams + count),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => batch.more = false,
                // What a connected socket reports is about an earlier datagram, never fatal.
                Err(error) if source.is_stale_error(&error) || source.peer_addr().is_some() => {}
                Err(error) => return Err(error),
            }
            if !batch.more {
                break;
            }
        }
        Ok((datagrams > 0 || batch.more).then_some(batch))
    }

    /// Hands `each` the packets that the seam has held until now.
    pub fn receive_held(
        &mut self,
        mut each: impl FnMut(Route, &mut [&mut [u8]], &mut Outbox),
    ) -> Batch {
        let mut batch = Batch::default();
        if let Some(seam) = &mut self.seam {
            let now = Instant::now();
            seam.release(now, &mut |route, datagram| {
                // The sockets may have changed since the datagram came.
                let sockets = &self.packets.sockets;
                let socket = match route.socket {
                    at if sockets.get(at).is_some_and(|s| leads_to(s, route.remote)) => Some(at),
                    _ => sockets.iter().position(|s| s.peer_addr() == Some(route.remote)),
                };
                if let Some(socket) = socket {
                    let route = Route { socket, ..route };
                    self.packets.unpack(route, datagram, now, &mut batch, &mut each);
                }
            });
        }
        batch
    }

    /// When [`receive_held`](Self::receive_held) next has something.
    pub fn next_held(&self) -> Option<Instant> {
        self.seam.as_ref()?.next_due()
    }

    /// Sends what is queued, and frees the buffers, which bursts and peers long gone have left large.
    pub fn shed(&mut self) {
        self.flush();
        self.packets.outbox = Outbox::default();
        self.inbox.release_pages();
    }

    /// Sends what is queued, if that has become a lot.
    #[inline]
    pub fn flush_if_full(&mut self) {
        if self.packets.outbox.bytes() >= FLUSH_BYTES {
            self.flush();
        }
    }

    /// Sends what is queued. What the kernel has no room for is dropped and counted.
    pub fn flush(&mut self) {
        let PacketLayer { sockets, agreements, may_ask, outbox, askers, traffic } =
            &mut self.packets;
        let now = Instant::now();
        let header = |route: Route, ask| {
            Offer { limit: agreements.our_limit(route.remote).unwrap_or(0), ask }.to_bytes()
        };
        let mut send = |route: Route, datagrams: &Datagrams<'_>| {
            let socket = &sockets[route.socket];
            if self.seam.as_mut().is_none_or(|seam| seam.passes(socket.local_addr(), route.remote))
            {
                datagrams.send(socket, route.remote, traffic);
            }
        };
        for route in askers.drain(..) {
            let (offer, mut datagrams) = (header(route, false), Datagrams::default());
            datagrams.add(&[&offer], 0);
            send(route, &datagrams);
        }
        outbox.drain(|queue| {
            let route = queue.route;
            let terms = agreements.terms(route.remote, may_ask(route), queue.packets, now);
            let (offer, question) = (header(route, false), header(route, true));
            let mut datagrams = Datagrams::default();
            match terms.limit {
                0 => datagrams.add_plain(&queue.body),
                _ => datagrams.add_bundles(queue, &offer, terms),
            }
            if terms.ask {
                datagrams.add(&[&question], 0);
            }
            send(route, &datagrams);
        });
    }
}

fn leads_to(socket: &Socket, remote: SocketAddr) -> bool {
    socket.peer_addr().is_none_or(|peer| peer == remote)
}

impl PacketLayer {
    #[inline]
    fn unpack(
        &mut self,
        route: Route,
        datagram: &mut [u8],
        now: Instant,
        batch: &mut Batch,
        each: &mut impl FnMut(Route, &mut [&mut [u8]], &mut Outbox),
    ) {
        self.traffic.datagrams_received += 1;
        batch.bytes += datagram.len();
        if let Some(offer) = Offer::of(datagram) {
            self.agreements.offered(route.remote, offer.limit, now);
            // Askers beyond a batch's worth ask again in a second.
            let offering = self.agreements.our_limit(route.remote).is_some();
            if offer.ask && offering && self.askers.len() < sys::SLOTS * READS_PER_TURN {
                self.askers.push(route);
            }
        }
        let mut packets = SmallVec::<[_; 32]>::new();
        let whole = bundle::unpack(datagram, |packet| packets.push(packet));
        batch.packets += packets.len();
        each(route, &mut packets, &mut self.outbox);
        self.traffic.bundles_malformed += u64::from(whole.is_err());
    }
}
