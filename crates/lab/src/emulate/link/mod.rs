//! The links of one router.

mod flight;

use std::hash::BuildHasher;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use fastrand::Rng;
use foldhash::quality::FixedState;
use foldhash::{HashMap, HashSet};
use tessa_config::Topology;
use tessa_underlay::{
    Arrival, Held, Packets, Release, Seam, SocketPair, Train, bundle, overhead, prefetch,
};
use tessa_wire::{IfId, IsdAs, Packet, bfd, protocol};

use self::flight::{Flying, InFlight};
use super::damage::{self, Fate};
use super::line::{Bursts, Queue};
use super::{FaultTable, Port};
use crate::layout::NodeSpec;
use crate::scenario::{Degradation, Direction};
use crate::topology::Capacity;

/// Datagrams that leave a line's queue within this time are handed over together, as a network
/// card's interrupt would.
const COALESCED: Duration = Duration::from_micros(100);

/// Learns, from the links themselves, where endpoints' packets go.
pub trait Witness: Send {
    /// A packet left `from` and has come over the link. `bad_hop` is the index of the hop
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
    port: Option<Box<Port>>,
}

struct End {
    slot: usize,
    far: (IsdAs, IfId),
    latency: Duration,
    capacity: Capacity,
    /// What the far end sends waits here.
    queue: Queue,
    /// Where endpoints' packets wait once more, if the link is hostile and has a rate.
    hostile_queue: Queue,
    /// The latest keepalive that came in a datagram of its own.
    keepalive: Option<bfd::Control>,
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
                    hostile_queue: Queue::default(),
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
            port: None,
        }
    }

    /// The same, in a lab with emulated machines.
    pub fn behind(self, port: Option<Port>) -> Links {
        Links { port: port.map(Box::new), ..self }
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
}

impl Seam for Links {
    /// A cut also acts on what is sent, in case the far end is not one of the lab's routers.
    fn passes(&mut self, local: SocketAddr, remote: SocketAddr) -> bool {
        !self.has_fault()
            || !self.isolates(local, remote)
                && !self.ends.get(&local).is_some_and(|end| self.table.is_cut(end.slot))
    }

    fn queues(&self, remote: SocketAddr) -> bool {
        self.port.as_ref().is_some_and(|port| port.is_apart(remote))
    }

    fn depart(&mut self, route: SocketPair, datagram: [&[u8]; 2], now: Instant) -> bool {
        self.port.as_mut().is_none_or(|port| port.depart(route, datagram, now))
    }

    fn take_departures(&mut self, now: Instant) -> Vec<(SocketPair, Box<[u8]>)> {
        self.port.as_mut().map(|port| port.take(Direction::Out, now)).unwrap_or_default()
    }

    fn admit(&mut self, arrival: &mut Arrival, train: &Train<'_>) -> bool {
        let has_fault = self.has_fault();
        if has_fault && self.isolates(arrival.local, arrival.route.remote) {
            return false;
        }
        let Some(end) = self.ends.get_mut(&arrival.local) else {
            return self.port.as_mut().is_none_or(|port| port.admit(arrival.route, train));
        };
        let (is_repeat, sender) = (end.repeats_keepalive(train.bytes), end.slot ^ 1);
        let mut in_burst = || self.bursts.get_mut(&sender).is_some_and(|it| it.drops(arrival.at));
        if has_fault && (self.table.is_cut(sender) || in_burst()) {
            return false;
        }
        let how = has_fault.then(|| self.table.degradation(sender)).flatten();
        let (due, step) = (arrival.at + end.latency, Some(train.step));
        if how.is_none() && end.capacity.bandwidth_mbit.is_none() {
            // Delaying an unchanging series only shifts its phase, and would cost a wake-up for each.
            // One that spent its delay in the socket overtakes none that is held.
            let passes = is_repeat || end.latency.is_zero() || Some(due) <= self.held.released;
            if passes {
                arrival.at = due;
            } else {
                self.held.hold(due, Flying::new(arrival.route, sender, step, train.bytes));
            }
            return passes;
        }
        let fates: Vec<_> = train
            .datagrams()
            .map(|it| end.carry(how.as_ref(), *arrival, it, &mut self.rng))
            .collect();
        let (mut rest, period) =
            (&*train.bytes, |queued: Duration| queued.div_duration_f64(COALESCED) as u64);
        for run in fates.chunk_by(|a, b| a.map(period) == b.map(period)) {
            let bytes;
            (bytes, rest) = rest.split_at(rest.len().min(run.len() * train.step));
            if let Some(queued) = run[run.len() - 1] {
                self.held.hold(due + queued, Flying::new(arrival.route, sender, step, bytes));
            }
        }
        false
    }

    fn sift(&mut self, arrival: Arrival, packets: &mut Packets<'_>) {
        if let Some(port) = &self.port {
            port.count(packets, self.ends.contains_key(&arrival.local));
        }
        let has_fault = self.has_fault();
        let Some(end) = self.ends.get_mut(&arrival.local) else { return };
        let (sender, mut sample) = (end.slot ^ 1, Sample::of(&mut self.witness, end.far));
        let Some(how) = has_fault.then(|| self.table.degradation(sender)).flatten() else {
            if let Some(sample) = &mut sample {
                packets.iter().for_each(|packet| sample.offer(packet, None));
            }
            return;
        };
        packets.retain(|packet| {
            let headers = usize::from(overhead(arrival.local));
            let capacity = how.capacity.bandwidth_mbit.map(|_| how.capacity.or(end.capacity));
            let enqueue = |len| {
                end.hostile_queue.pass(capacity.unwrap_or_default(), arrival.at, len + headers)
            };
            let Some(Fate { delay, duplicate, bad_hop, corrupt }) =
                damage::draw(&how, enqueue, packet, &mut self.rng)
            else {
                return false;
            };
            if let Some(sample) = &mut sample {
                sample.offer(packet, bad_hop);
            }
            if corrupt {
                damage::corrupt(packet, &mut self.rng);
            }
            for delay in [Some(delay).filter(|it| !it.is_zero()), duplicate].into_iter().flatten() {
                self.held
                    .hold(arrival.at + delay, Flying::new(arrival.route, sender, None, packet));
            }
            delay.is_zero()
        });
    }

    fn warm(&self) {
        prefetch(self);
        tessa_underlay::prefetch_each(self.ends.values());
    }

    fn release(&mut self, now: Instant, deliver: Release<'_>) {
        let has_fault = self.has_fault();
        while let Some((due, Flying { route, sender_slot, step, mut bytes })) = self.held.take(now)
        {
            if !(has_fault && self.table.is_cut(sender_slot)) {
                prefetch(&*bytes);
                let held = match step {
                    Some(step) => Held::Datagrams(Train { bytes: &mut bytes, step }),
                    None => Held::Packet(&mut bytes),
                };
                deliver(self, route, due, held);
            }
        }
        let arrivals = self.port.as_mut().map(|port| port.take(Direction::In, now));
        for (route, mut bytes) in arrivals.into_iter().flatten() {
            let step = bytes.len().max(1);
            deliver(self, route, now, Held::Datagrams(Train { bytes: &mut bytes, step }));
        }
    }

    fn next_due(&self) -> Option<Instant> {
        self.held
            .next_due()
            .into_iter()
            .chain(self.port.as_ref().and_then(|it| it.next_due()))
            .min()
    }
}

impl End {
    /// How long one datagram takes to get onto the line. `None` if it is lost, too large, or finds
    /// the queue full.
    #[inline]
    fn carry(
        &mut self,
        how: Option<&Degradation>,
        arrival: Arrival,
        datagram: &[u8],
        rng: &mut Rng,
    ) -> Option<Duration> {
        let len = datagram.len() + usize::from(overhead(arrival.local));
        let Some(how) = how else { return self.queue.pass(self.capacity, arrival.at, len) };
        let is_too_large = how.datagram_mtu.is_some_and(|mtu| len > mtu.into());
        if how.hostile {
            let packet = bundle::lone_packet(datagram).and_then(|it| Packet::parse(it).ok());
            let is_spared = packet.is_some_and(|packet| !damage::is_endpoint_traffic(&packet));
            return (is_spared || !is_too_large)
                .then(|| self.queue.pass(self.capacity, arrival.at, len))?;
        }
        if is_too_large {
            return None;
        }
        let queued = self.queue.pass(how.capacity.or(self.capacity), arrival.at, len);
        queued.filter(|_| rng.f64() >= how.loss)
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

/// Shows the witness its share of one link's packets.
struct Sample<'a> {
    witness: &'a mut dyn Witness,
    one_in: u64,
    from: (IsdAs, IfId),
}

impl<'a> Sample<'a> {
    fn of(witness: &'a mut Option<Box<dyn Witness>>, from: (IsdAs, IfId)) -> Option<Sample<'a>> {
        let witness = witness.as_deref_mut()?;
        let one_in = witness.sample_one_in();
        (one_in > 0).then_some(Sample { witness, one_in, from })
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
