//! Links that delay, lose and damage packets. Where no real routers run, a packet just follows its path.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};
use std::net::SocketAddr;
use std::time::Duration;

use tessa_clock::Mono;
use tessa_wire::{IfId, IsdAs, LinkTo, Packet, ScionPath, protocol};

use super::traffic::Traffic;
use crate::Prefix;

/// What IPv4 and UDP add to a packet between real routers.
pub(super) const UNDERLAY_HEADERS: usize = 28;
/// The largest IP packet, which routers and hosts fill with the packets that leave together.
pub(super) const IP_MTU: usize = 1500;

/// A link between two networks. Its number, counted from 1, is the interface at both ends.
#[derive(Clone, Debug)]
pub struct Link {
    /// The networks that it joins.
    pub ends: [IsdAs; 2],
    /// Its one-way delay, which paths announce.
    pub latency: Duration,
    /// What happens to packets that each end sends.
    pub faults: [Fault; 2],
    /// Its faults spare keepalives and notices, so that it looks healthy.
    pub is_hostile: bool,
    /// What the second end is to the first.
    pub kind: LinkTo,
    /// The number of each end's router, within its network.
    pub routers: [u8; 2],
    /// The bytes of receipts that it has carried.
    pub returned_bytes: u64,
    /// Packets put on it so far.
    pub packets: u64,
    /// The sessions whose senders have put any on it.
    pub sessions: BTreeSet<u64>,
    /// The time that each packet takes to send, and the longest queue. By default none.
    pub capacity: Option<(Duration, Duration)>,
    /// Its rate and its queue, each way. By default it has no limit.
    pub line: Option<Line>,
    /// Packets gather for up to this long and cross together, as between busy routers. No path
    /// announces it.
    pub wait: Duration,
    free_at: Mono,
    /// For each end, when its line will have sent what it has queued.
    line_free_at: [Mono; 2],
    /// For each end, when its latest bundle leaves, and a draw that all its packets share.
    bundles: [(Mono, f64); 2],
}

impl Link {
    /// A sound one, with no limit.
    pub fn new(ends: [IsdAs; 2], latency: Duration) -> Link {
        Link {
            ends,
            latency,
            faults: Default::default(),
            is_hostile: false,
            kind: LinkTo::Core,
            routers: [0; 2],
            returned_bytes: 0,
            packets: 0,
            sessions: BTreeSet::new(),
            capacity: None,
            line: None,
            line_free_at: [Mono(0); 2],
            wait: Duration::ZERO,
            free_at: Mono(0),
            bundles: Default::default(),
        }
    }

    /// Which of its ends is in `network`.
    pub(super) fn side_of(&self, network: IsdAs) -> Option<usize> {
        self.ends.iter().position(|&end| end == network)
    }
}

/// A leased line, whose queue drops what would wait too long.
#[derive(Clone, Copy, Debug)]
pub struct Line {
    /// Megabits a second.
    pub mbit: u64,
    /// The longest wait.
    pub queue: Duration,
}

/// What a link silently does to packets in one direction.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Fault {
    /// The share that vanishes.
    pub loss: f64,
    /// The share of bundles that vanishes, each with all its packets.
    pub bundle_loss: f64,
    /// The share in which one bit of the payload flips.
    pub corrupt: f64,
    /// The share that comes again up to 2 s later.
    pub replay: f64,
    /// Added to the delay of each.
    pub delay: Duration,
    /// Packets longer than this vanish.
    pub mtu: Option<usize>,
}

impl Fault {
    /// Everything vanishes.
    pub const CUT: Fault = Fault {
        loss: 1.0,
        bundle_loss: 0.0,
        corrupt: 0.0,
        replay: 0.0,
        delay: Duration::ZERO,
        mtu: None,
    };

    /// Whether it takes so many packets that flows must leave the link, and not only resend.
    pub fn is_heavy(&self) -> bool {
        self.loss + self.bundle_loss + self.corrupt >= 0.2
    }
}

/// How a packet reaches a network.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Door {
    /// It is on its way, among no real routers.
    Path,
    Link(IfId),
    /// From the first address inside the network to the second.
    Inside(SocketAddr, SocketAddr),
}

/// When a packet reaches which network. The count keeps equal times in order.
type Travelling = (Mono, u64, IsdAs, Door, Vec<u8>);

pub(super) struct Network {
    pub links: Vec<Link>,
    /// The networks that no path passes through.
    pub stubs: BTreeSet<IsdAs>,
    pub has_routers: bool,
    /// All that has been put on its links.
    pub carried: Traffic,
    travelling: BinaryHeap<Reverse<Travelling>>,
    count: u64,
    random: fastrand::Rng,
}

impl Network {
    pub fn new(links: Vec<Link>, seed: u64) -> Network {
        let random = fastrand::Rng::with_seed(seed);
        let (stubs, has_routers, carried, travelling, count) = Default::default();
        Network { links, stubs, has_routers, carried, travelling, count, random }
    }

    /// A packet reaches network `at` at `when`.
    pub fn put(&mut self, when: Mono, at: IsdAs, door: Door, packet: Vec<u8>) {
        self.count += 1;
        self.travelling.push(Reverse((when, self.count, at, door, packet)));
    }

    pub fn deadline(&self) -> Mono {
        self.travelling.peek().map_or(Mono::NEVER, |next| next.0.0)
    }

    /// Moves the packets that are due. Returns the next that a host or a real router is to read.
    pub fn next_arrival(&mut self, now: Mono) -> Option<(IsdAs, Door, Vec<u8>)> {
        while self.deadline() <= now {
            let Reverse((_, _, at, door, mut packet)) = self.travelling.pop()?;
            match (door == Door::Path).then(|| advance(&mut packet)).flatten() {
                Some(egress) => self.cross(at, egress, packet, now),
                None => return Some((at, door, packet)),
            }
        }
        None
    }

    /// Puts a packet on a link. Those of one end must come in the order of their times.
    pub fn cross(&mut self, from: IsdAs, egress: IfId, mut packet: Vec<u8>, now: Mono) {
        let link = &mut self.links[usize::from(egress) - 1];
        let side = usize::from(link.ends[1] == from);
        let is_spared = link.is_hostile
            && Packet::parse(&packet).is_ok_and(|it| it.next_header() != protocol::UDP);
        let fault = if is_spared { Fault::default() } else { link.faults[side] };
        let (to, prefix) = (link.ends[1 - side], prefix_of(&packet));
        let (door, size) = match self.has_routers {
            true => (Door::Link(egress), (packet.len() + UNDERLAY_HEADERS) as u64),
            false => (Door::Path, packet.len() as u64),
        };
        link.packets += 1;
        self.carried.add(prefix.map(|it| it.kind), size);
        link.sessions.extend(prefix.filter(|it| !it.kind.is_returning()).map(|it| it.session));
        let mut sent = now;
        if let Some((each, longest_queue)) = link.capacity {
            if link.free_at - now > longest_queue {
                return;
            }
            link.free_at = link.free_at.max(now) + each;
            sent = link.free_at;
        }
        if let Some(line) = link.line {
            let free_at = &mut link.line_free_at[side];
            if *free_at - now > line.queue {
                return;
            }
            *free_at = sent.max(*free_at) + Duration::from_nanos(size * 8000 / line.mbit);
            sent = *free_at;
        }
        link.returned_bytes +=
            if prefix.is_some_and(|it| it.kind.is_returning()) { size } else { 0 };
        let bundle = &mut link.bundles[side];
        if !link.wait.is_zero() && bundle.0 < sent {
            *bundle = (sent + link.wait.mul_f64(self.random.f64()), self.random.f64());
        }
        if bundle.1 < fault.bundle_loss {
            return;
        }
        let when = sent.max(bundle.0) + link.latency + fault.delay;
        if self.random.f64() < fault.loss || fault.mtu.is_some_and(|mtu| packet.len() > mtu) {
            return;
        }
        if self.random.f64() < fault.corrupt {
            let from_end = self.random.usize(1..=14);
            let at = packet.len() - from_end;
            packet[at] ^= 1 << self.random.u8(..8);
        }
        if self.random.f64() < fault.replay {
            let later = Duration::from_millis(self.random.u64(..2000));
            self.put(when + later, to, door, packet.clone());
        }
        self.put(when, to, door, packet);
    }
}

fn prefix_of(packet: &[u8]) -> Option<Prefix> {
    Some(Prefix::parse(Packet::parse(packet).ok()?.udp().ok()?.payload)?.0)
}

/// Moves a packet's path on by one hop, and returns the interface to leave by.
fn advance(packet: &mut [u8]) -> Option<IfId> {
    let mut packet = Packet::parse(packet).ok()?;
    let mut path = ScionPath::parse(packet.path_bytes_mut()).ok()?;
    let (_, egress) = path.hop().travelled(path.info().cons_dir);
    path.advance().ok().map(|()| egress)
}
