//! Links that delay, lose and damage packets, and routers that do nothing but follow the path.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};
use std::time::Duration;

use tessa_clock::{Mono, Wall};
use tessa_path::{Path, PathHop};
use tessa_wire::{HopField, IfId, InfoField, IsdAs, Packet, RawPath, ScionPath};

use crate::Prefix;

/// The most paths that a host is given, and the most networks on one.
const MAX_PATHS: usize = 50;
const MAX_HOPS: usize = 7;
/// The MTU that every path announces.
const MTU: u16 = 1472;

/// A link between two networks. Its number, counted from 1, is the interface at both ends.
#[derive(Clone, Debug)]
pub struct Link {
    /// The networks that it joins.
    pub ends: [IsdAs; 2],
    /// Its one-way delay, which paths announce.
    pub latency: Duration,
    /// What happens to packets that each end sends.
    pub faults: [Fault; 2],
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
    pub(super) fn new(ends: [IsdAs; 2], latency: Duration) -> Link {
        Link {
            ends,
            latency,
            faults: Default::default(),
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

/// When a packet reaches which network. The count keeps equal times in order.
type Travelling = (Mono, u64, IsdAs, Vec<u8>);

pub(super) struct Network {
    pub links: Vec<Link>,
    /// The networks that no path passes through.
    pub stubs: BTreeSet<IsdAs>,
    travelling: BinaryHeap<Reverse<Travelling>>,
    count: u64,
    random: fastrand::Rng,
}

impl Network {
    pub fn new(links: Vec<Link>, seed: u64) -> Network {
        let random = fastrand::Rng::with_seed(seed);
        Network { links, stubs: BTreeSet::new(), travelling: BinaryHeap::new(), count: 0, random }
    }

    /// The fastest loop-free paths that `allowed` accepts.
    pub fn paths(&self, src: IsdAs, dst: IsdAs, allowed: impl Fn(&[PathHop]) -> bool) -> Vec<Path> {
        let mut found = Vec::new();
        let mut open = vec![(vec![PathHop { isd_as: src, ingress: 0, egress: 0 }], Duration::ZERO)];
        while let Some((hops, latency)) = open.pop() {
            let at = hops[hops.len() - 1].isd_as;
            if at == dst {
                found.extend(allowed(&hops).then(|| path(&hops, latency)));
                continue;
            }
            for (id, link) in (1..).zip(&self.links).filter(|(_, link)| link.ends.contains(&at)) {
                let next = link.ends[usize::from(link.ends[0] == at)];
                let is_open = next == dst || !self.stubs.contains(&next);
                if is_open && hops.len() < MAX_HOPS && hops.iter().all(|hop| hop.isd_as != next) {
                    let mut longer = hops.clone();
                    longer[hops.len() - 1].egress = id;
                    longer.push(PathHop { isd_as: next, ingress: id, egress: 0 });
                    open.push((longer, latency + link.latency));
                }
            }
        }
        found.sort_by_key(Path::latency);
        found.truncate(MAX_PATHS);
        found
    }

    /// A packet reaches network `at` at `when`.
    pub fn put(&mut self, when: Mono, at: IsdAs, packet: Vec<u8>) {
        self.count += 1;
        self.travelling.push(Reverse((when, self.count, at, packet)));
    }

    pub fn deadline(&self) -> Mono {
        self.travelling.peek().map_or(Mono::NEVER, |next| next.0.0)
    }

    /// Moves the packets that are due. Returns the next that is at the end of its path.
    pub fn next_arrival(&mut self, now: Mono) -> Option<(IsdAs, Vec<u8>)> {
        while self.deadline() <= now {
            let Reverse((_, _, at, mut packet)) = self.travelling.pop()?;
            match advance(&mut packet) {
                Some(egress) => self.cross(at, egress, packet, now),
                None => return Some((at, packet)),
            }
        }
        None
    }

    fn cross(&mut self, from: IsdAs, egress: IfId, mut packet: Vec<u8>, now: Mono) {
        let link = &mut self.links[usize::from(egress) - 1];
        let side = usize::from(link.ends[1] == from);
        let (fault, to) = (link.faults[side], link.ends[1 - side]);
        link.packets += 1;
        link.sessions.extend(session_of(&packet));
        let (each, longest_queue) = link.capacity.unwrap_or_default();
        if link.free_at - now > longest_queue {
            return;
        }
        link.free_at = link.free_at.max(now) + each;
        let mut sent = link.free_at;
        if let Some(line) = link.line {
            let free_at = &mut link.line_free_at[side];
            if *free_at - now > line.queue {
                return;
            }
            *free_at =
                sent.max(*free_at) + Duration::from_nanos(packet.len() as u64 * 8000 / line.mbit);
            sent = *free_at;
        }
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
            self.put(when + later, to, packet.clone());
        }
        self.put(when, to, packet);
    }
}

/// The session of a packet whose path its sender chose.
fn session_of(packet: &[u8]) -> Option<u64> {
    let (prefix, _) = Prefix::parse(Packet::parse(packet).ok()?.udp().ok()?.payload)?;
    (!prefix.kind.is_returning()).then_some(prefix.session)
}

/// Moves a packet's path on by one hop, and returns the interface to leave by.
fn advance(packet: &mut [u8]) -> Option<IfId> {
    let mut packet = Packet::parse(packet).ok()?;
    let mut path = ScionPath::parse(packet.path_bytes_mut()).ok()?;
    let (_, egress) = path.hop().travelled(path.info().cons_dir);
    path.advance().ok().map(|()| egress)
}

fn path(hops: &[PathHop], latency: Duration) -> Path {
    let fields: Vec<_> =
        hops.iter().map(|it| HopField::new(63, it.ingress, it.egress, [0; 6])).collect();
    let info = InfoField { cons_dir: true, ..InfoField::default() };
    match RawPath::scion(&[(info, fields)]) {
        Ok(raw) if hops.len() > 1 => Path::new(hops, raw, Wall::NEVER, MTU, latency),
        _ => Path::local(hops[0].isd_as, MTU),
    }
}
