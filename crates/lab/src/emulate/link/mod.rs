//! The links of one router.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use fastrand::Rng;
use foldhash::quality::FixedState;
use foldhash::{HashMap, HashSet};
use tessa_config::Topology;
use tessa_underlay::bundle::{self, Offer};
use tessa_underlay::{Arrival, Route, Seam, prefetch};
use tessa_wire::{IfId, IsdAs, Packet, bfd, protocol};

use super::FaultTable;
use super::damage::{self, Fate};
use super::line::{Bursts, Queue};
use crate::layout::NodeSpec;
use crate::scenario::Degradation;
use crate::topology::Capacity;

/// The most that one router's links hold in flight. Beyond it they drop what arrives.
const MAX_HELD_BYTES: usize = 256 << 20;

/// Learns, from the links themselves, where endpoints' packets go.
pub trait Witness: Send {
    /// A packet left `from` and is on its way over the link. `bad_hop` is the index of the hop
    /// field that this link altered in it.
    fn crossed(&mut self, from: (IsdAs, IfId), packet: &[u8], digest: u64, bad_hop: Option<u8>);

    /// Packets whose [`digest`] is a multiple of this are shown; 0 shows none.
    fn sample_one_in(&self) -> u64;
}

/// A hash of the part of a packet that routers leave alone, so that every link gets the same.
/// `payload` is [`Packet::payload`].
#[inline]
pub fn digest(payload: &[u8]) -> u64 {
    // Endpoints' packets start with a session and a counter, and go on with ciphertext.
    const ENOUGH: usize = 48;
    FixedState::with_seed(0).hash_one(&payload[..payload.len().min(ENOUGH)])
}

/// Delays, cuts and degrades one router's links as the fault table says.
pub struct Links {
    table: FaultTable,
    node: usize,
    /// The table's count of changes when it was last read, and whether any fault was ours.
    faults: (u64, bool),
    /// By local address.
    ends: HashMap<SocketAddr, End>,
    /// By the slot of the end that sends, for the links that are noisy.
    bursts: HashMap<usize, Bursts>,
    /// The member's routers and replicas.
    infrastructure: HashSet<SocketAddr>,
    witness: Option<Box<dyn Witness>>,
    rng: Rng,
    held: InFlight,
}

#[derive(Clone, Copy)]
struct End {
    slot: usize,
    far: (IsdAs, IfId),
    latency: Duration,
    capacity: Capacity,
    /// What the far end sends waits here.
    queue: Queue,
    /// The latest keepalive that came in a datagram of its own.
    keepalive: Option<bfd::Control>,
}

#[derive(Default)]
struct InFlight {
    /// By when they are due, then in the order of arrival.
    datagrams: BTreeMap<(Instant, u64), Held>,
    /// All that was due by then has been released.
    released: Option<Instant>,
    count: u64,
    bytes: usize,
}

struct Held {
    route: Route,
    sender_slot: usize,
    bytes: Box<[u8]>,
}

impl Links {
    /// The links of the router that `spec` describes, in the network that `topology` describes.
    pub fn new(
        table: FaultTable,
        spec: &NodeSpec,
        topology: &Topology,
        witness: Option<Box<dyn Witness>>,
    ) -> Links {
        let ends = spec.ends.iter().map(|end| {
            let latency = Duration::from_secs_f64(end.latency_ms / 1e3);
            (
                end.local,
                End {
                    slot: end.slot,
                    far: (end.neighbour, end.remote_id),
                    latency,
                    capacity: end.capacity,
                    queue: Queue::default(),
                    keepalive: None,
                },
            )
        });
        let routers = topology.routers.iter().map(|router| router.internal_addr);
        Links {
            table,
            node: spec.index,
            faults: (0, false),
            ends: ends.collect(),
            bursts: HashMap::default(),
            infrastructure: routers.chain(topology.replicas.iter().map(|r| r.addr)).collect(),
            witness,
            rng: Rng::with_seed(spec.index as u64),
            held: InFlight::default(),
        }
    }

    /// Whether a fault is in force at this router or on any of its links.
    #[inline]
    fn has_fault(&mut self) -> bool {
        let Links { table, faults, .. } = self;
        let changes = table.link_changes();
        if faults.0 != changes {
            let mut slots = self.ends.values().flat_map(|end| [end.slot, end.slot ^ 1]);
            let is_faulty = |slot| table.is_cut(slot) || table.degradation(slot).is_some();
            let noisy =
                |slot| table.noise(slot).map(|(it, since)| (slot, Bursts::new(it, since, slot)));
            self.bursts = self.ends.values().filter_map(|end| noisy(end.slot ^ 1)).collect();
            let is_noisy = !self.bursts.is_empty();
            *faults = (changes, is_noisy || table.is_isolated(self.node) || slots.any(is_faulty));
        }
        faults.1
    }

    fn isolates(&self, local: SocketAddr, remote: SocketAddr) -> bool {
        self.table.is_isolated(self.node)
            && (self.ends.contains_key(&local) || self.infrastructure.contains(&remote))
    }

    /// Gives each packet of a datagram its own fate. See [`damage::draw`] for `queued`.
    fn degrade(
        &mut self,
        end: End,
        how: &Degradation,
        queued: Option<Duration>,
        arrival: Arrival,
        datagram: &mut [u8],
    ) {
        let header = Offer::of(datagram).map(Offer::to_bytes);
        let mut by_delay = BTreeMap::<Duration, Vec<u8>>::new();
        by_delay.extend(header.map(|header| (Duration::ZERO, header.to_vec())));
        let mut sample = Sample::of(&mut self.witness, end);
        _ = bundle::unpack(datagram, |packet| {
            let Some(Fate { delay, duplicate, bad_hop, corrupt }) =
                damage::draw(how, queued, packet, &mut self.rng)
            else {
                return;
            };
            if let Some(sample) = &mut sample {
                sample.offer(packet, bad_hop);
            }
            if corrupt {
                damage::corrupt(packet, &mut self.rng);
            }
            for delay in [Some(delay), duplicate].into_iter().flatten() {
                match header {
                    Some(header) => {
                        let bundle = by_delay.entry(delay).or_insert_with(|| header.to_vec());
                        bundle::append(bundle, |out| out.extend_from_slice(packet));
                    }
                    None => self.held.hold(end, delay, arrival, packet),
                }
            }
        });
        for (delay, bundle) in by_delay {
            self.held.hold(end, delay, arrival, &bundle);
        }
    }
}

impl Seam for Links {
    /// A cut also acts on what is sent, in case the far end is not one of the lab's routers.
    fn passes(&mut self, local: SocketAddr, remote: SocketAddr) -> bool {
        !self.has_fault()
            || !self.isolates(local, remote)
                && !self.ends.get(&local).is_some_and(|end| self.table.is_cut(end.slot))
    }

    fn admit(&mut self, arrival: Arrival, datagram: &mut [u8]) -> bool {
        let has_fault = self.has_fault();
        if has_fault && self.isolates(arrival.local, arrival.route.remote) {
            return false;
        }
        let Some(end) = self.ends.get_mut(&arrival.local) else { return true };
        let (is_repeat, sender) = (end.repeats_keepalive(datagram), end.slot ^ 1);
        let mut in_burst = || self.bursts.get_mut(&sender).is_some_and(|it| it.drops(arrival.at));
        if has_fault && (self.table.is_cut(sender) || in_burst()) {
            return false;
        }
        let how = has_fault.then(|| self.table.degradation(sender)).flatten();
        let (queued, end) = (end.enqueue(how.as_ref(), arrival, datagram.len()), *end);
        if let Some(how) = how.filter(|how| how.hostile || queued.is_some()) {
            self.degrade(end, &how, queued, arrival, datagram);
            return false;
        }
        let Some(queued) = queued else { return false };
        if let Some(mut sample) = Sample::of(&mut self.witness, end) {
            _ = bundle::unpack(datagram, |packet| sample.offer(packet, None));
        }
        // Delaying an unchanging series only shifts its phase, and would cost a wake-up for each.
        // One that spent its delay in the socket overtakes none that is held.
        let passes = queued.is_zero() && (is_repeat || end.latency.is_zero())
            || Some(arrival.at + queued + end.latency) <= self.held.released;
        if !passes {
            self.held.hold(end, queued, arrival, datagram);
        }
        passes
    }

    fn release(&mut self, now: Instant, deliver: &mut dyn FnMut(Route, &mut [u8])) {
        let has_fault = self.has_fault();
        self.held.released = Some(now);
        while let Some(entry) = self.held.datagrams.first_entry().filter(|e| e.key().0 <= now) {
            let mut held = entry.remove();
            self.held.bytes -= held.bytes.len();
            if !(has_fault && self.table.is_cut(held.sender_slot)) {
                prefetch(&*held.bytes);
                deliver(held.route, &mut held.bytes);
            }
        }
    }

    fn next_due(&self) -> Option<Instant> {
        self.held.datagrams.first_key_value().map(|((due, _), _)| *due)
    }
}

impl End {
    /// How long one datagram with `len` bytes of UDP payload takes to get onto the line. `None` if it
    /// is too large, or the queue is full.
    #[inline]
    fn enqueue(
        &mut self,
        how: Option<&Degradation>,
        arrival: Arrival,
        len: usize,
    ) -> Option<Duration> {
        let ip_and_udp_headers = if arrival.local.is_ipv4() { 28 } else { 48 };
        let len = len + ip_and_udp_headers;
        if how.and_then(|how| how.datagram_mtu).is_some_and(|mtu| len > mtu.into()) {
            return None;
        }
        let capacity = how.map_or(self.capacity, |how| how.capacity.or(self.capacity));
        self.queue.pass(capacity, arrival.at, len)
    }

    /// Whether `datagram` is a keepalive of a link that is up, and the same as the last.
    fn repeats_keepalive(&mut self, datagram: &[u8]) -> bool {
        let packet = bundle::lone_packet(datagram).and_then(|packet| Packet::parse(packet).ok());
        let packet = packet.filter(|packet| packet.next_header() == protocol::BFD);
        packet.and_then(|packet| bfd::Control::parse(packet.payload()).ok()).is_some_and(
            |control| {
                self.keepalive.replace(control) == Some(control) && control.state == bfd::State::Up
            },
        )
    }
}

impl InFlight {
    fn hold(&mut self, end: End, extra: Duration, arrival: Arrival, bytes: &[u8]) {
        if self.bytes + bytes.len() <= MAX_HELD_BYTES {
            self.bytes += bytes.len();
            self.count += 1;
            let held =
                Held { route: arrival.route, sender_slot: end.slot ^ 1, bytes: bytes.into() };
            self.datagrams.insert((arrival.at + end.latency + extra, self.count), held);
        }
    }
}

/// Shows the witness its share of one link's packets.
struct Sample<'a> {
    witness: &'a mut dyn Witness,
    one_in: u64,
    from: (IsdAs, IfId),
}

impl<'a> Sample<'a> {
    fn of(witness: &'a mut Option<Box<dyn Witness>>, end: End) -> Option<Sample<'a>> {
        let witness = witness.as_deref_mut()?;
        let one_in = witness.sample_one_in();
        (one_in > 0).then_some(Sample { witness, one_in, from: end.far })
    }

    #[inline]
    fn offer(&mut self, bytes: &[u8], bad_hop: Option<u8>) {
        if let Some(packet) = Packet::parse(bytes).ok().filter(damage::is_endpoint_traffic) {
            let digest = digest(packet.payload());
            if digest.is_multiple_of(self.one_in) {
                self.witness.crossed(self.from, bytes, digest, bad_hop);
            }
        }
    }
}

#[cfg(test)]
mod tests;
