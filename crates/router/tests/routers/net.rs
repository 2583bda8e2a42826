//! Real routers joined in memory, in virtual time.
//!
//! ```text
//!   1 ===== 2      cores
//!   |     / |
//!   3 ---'..4      3 has two parents, and peers with 4
//!  / \      |
//! 5   6     7
//! ```
//!
//! A network's interface towards network N has the number N.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tessa_clock::{Mono, Now, Wall};
use tessa_config::{Bfd, Interface, Router, Service, Settings, Topology};
use tessa_router::{DropReason, Forwarder, Keys, Table, Watch};
use tessa_underlay::{Outbox, SocketPair};
use tessa_wire::LinkTo::{Child, Core, Peer};
use tessa_wire::status::{InterfaceState, StatusKey};
use tessa_wire::*;

const LINKS: [(u16, u16, LinkTo); 8] = [
    (1, 2, Core),
    (1, 3, Child),
    (2, 3, Child),
    (2, 4, Child),
    (3, 4, Peer),
    (3, 5, Child),
    (3, 6, Child),
    (4, 7, Child),
];
pub const START: u32 = 1_800_000_000;
pub const MTU: u16 = 9000;

pub fn isd_as(network: u16) -> IsdAs {
    IsdAs::new(1, network.into())
}

pub fn key(network: u16) -> HopKey {
    HopKey::new([network as u8; 16])
}

/// The key that each network also accepts.
pub fn old_key(network: u16) -> HopKey {
    HopKey::new([100 + network as u8; 16])
}

pub fn status_key() -> StatusKey {
    StatusKey::new(b"internal")
}

pub fn addr(network: u16, host: u16, port: u16) -> SocketAddr {
    ([10, 0, network as u8, host as u8], port).into()
}

pub fn host(network: u16) -> ScionAddr {
    ScionAddr::new(isd_as(network), addr(network, 200, 31_000))
}

/// How a network's links are shared among routers.
#[derive(Clone, Copy, Debug)]
pub enum Routers {
    One,
    OnePerLink,
}

pub struct Node {
    pub network: u16,
    pub config: Router,
    pub table: Arc<Table>,
    pub forwarder: Forwarder,
    pub watch: Watch,
    pub paused: bool,
    pub waiting: VecDeque<(SocketPair, Vec<u8>)>,
}

/// 64 kbit/s, behind a queue of half a second.
#[derive(Default)]
pub struct ThinLine {
    /// Each packet, with when it arrives and where.
    queue: VecDeque<(Mono, usize, SocketPair, Vec<u8>)>,
}

impl ThinLine {
    fn offer(&mut self, now: Mono, node: usize, route: SocketPair, packet: Vec<u8>) {
        let free = self.queue.back().map_or(now, |it| it.0);
        if free <= now + Duration::from_millis(500) {
            // With the headers of UDP, IP and Ethernet.
            let takes = Duration::from_micros(125 * (packet.len() as u64 + 42));
            self.queue.push_back((free + takes, node, route, packet));
        }
    }
}

pub struct Net {
    pub now: Now,
    pub nodes: Vec<Node>,
    /// What the first network sends to the second is lost.
    pub cut: BTreeSet<(u16, u16)>,
    /// The share of it that is lost.
    pub loss: BTreeMap<(u16, u16), f64>,
    /// The line that it takes, if that is thin.
    pub thin: BTreeMap<(u16, u16), ThinLine>,
    pub rng: fastrand::Rng,
    /// A network whose keepalives have the reference router's flow label.
    pub foreign: Option<u16>,
    pub link_reports: usize,
    /// Picks keepalives to lose, by the network that sends them.
    pub lose_keepalive: fn(u16, &bfd::Control) -> bool,
    /// A network that goes on calling its neighbour by one number, as the reference router does.
    pub keeps_first_discriminator: Option<(u16, Option<u32>)>,
    /// Whether BFD polls are discarded, as the reference router does.
    pub lose_polls: bool,
    pub keepalives: usize,
    /// What reached anything but a router.
    pub received: Vec<(SocketAddr, Vec<u8>)>,
}

pub fn topology(network: u16, routers: Routers) -> Topology {
    let ends = LINKS.iter().flat_map(|&(a, b, kind)| [(a, b, kind), (b, a, kind.reversed())]);
    let interfaces = ends.filter(|end| end.0 == network).map(|(_, far, link_to)| Interface {
        id: far,
        local: addr(network, 100, far),
        remote: addr(far, 100, network),
        isd_as: isd_as(far),
        link_to,
        mtu: MTU,
        remote_id: network,
        bfd: Bfd::default(),
    });
    let groups: Vec<Vec<_>> = match routers {
        Routers::One => vec![interfaces.collect()],
        Routers::OnePerLink => interfaces.map(|interface| vec![interface]).collect(),
    };
    let router = |(n, interfaces)| Router {
        name: format!("router-{n}"),
        internal_addr: addr(network, n, 1),
        interfaces,
    };
    let replica = |n| Service { name: format!("control-{n}"), addr: addr(network, 50, n) };
    Topology {
        isd_as: isd_as(network),
        core: network <= 2,
        mtu: MTU,
        dispatched_ports: "31000-32767".parse().unwrap(),
        replicas: (1..=3).map(replica).collect(),
        routers: (1..).zip(groups).map(router).collect(),
    }
}

impl Node {
    pub fn start(topology: &Topology, name: &str, now: Now) -> Node {
        Node::start_with(topology, &Settings::default(), name, now)
    }

    pub fn start_with(topology: &Topology, settings: &Settings, name: &str, now: Now) -> Node {
        let network = topology.isd_as.asn() as u16;
        let keys = Keys {
            current: key(network),
            other: Some(old_key(network)),
            status: Some(status_key()),
        };
        let table = Arc::new(Table::new(topology, name, keys).unwrap().with_lines(settings));
        Node {
            network,
            config: topology.router(name).unwrap().clone(),
            table: table.clone(),
            forwarder: Forwarder::new(table.clone()),
            watch: Watch::new(table, now, now.mono.0 + u64::from(network)),
            paused: false,
            waiting: VecDeque::new(),
        }
    }

    fn sockets(&self) -> impl Iterator<Item = SocketAddr> {
        [self.config.internal_addr]
            .into_iter()
            .chain(self.config.interfaces.iter().map(|i| i.local))
    }
}

impl Net {
    /// With every link up.
    pub fn new(routers: Routers) -> Net {
        let now = Now { mono: Mono(0), wall: Wall::from_secs(START.into()) };
        let start = |topology: Topology| -> Vec<_> {
            topology
                .routers
                .iter()
                .map(|router| Node::start(&topology, &router.name, now))
                .collect()
        };
        let nodes = (1..=7).flat_map(|network| start(topology(network, routers))).collect();
        let (cut, received) = Default::default();
        let mut net = Net {
            now,
            nodes,
            cut,
            loss: BTreeMap::new(),
            thin: BTreeMap::new(),
            rng: fastrand::Rng::with_seed(0),
            foreign: None,
            link_reports: 0,
            lose_keepalive: |_, _| false,
            keeps_first_discriminator: None,
            lose_polls: false,
            keepalives: 0,
            received,
        };
        net.wait(10);
        net
    }

    /// The router of `network` that has `interface`.
    pub fn node(&mut self, network: u16, interface: u16) -> &mut Node {
        let owns = |node: &Node| node.config.interfaces.iter().any(|i| i.id == interface);
        self.nodes.iter_mut().find(|node| node.network == network && owns(node)).unwrap()
    }

    pub fn state(&mut self, network: u16, interface: u16) -> InterfaceState {
        self.node(network, interface).watch.interfaces().find(|(id, _)| *id == interface).unwrap().1
    }

    /// Sends from a network's host to the router that has `interface`.
    pub fn send(&mut self, network: u16, interface: u16, packet: &[u8]) {
        self.send_from(host(network).socket_addr().unwrap(), network, interface, packet);
    }

    pub fn send_from(&mut self, from: SocketAddr, network: u16, interface: u16, packet: &[u8]) {
        self.inject(network, interface, SocketPair { socket: 0, remote: from }, packet);
    }

    pub fn inject(&mut self, network: u16, interface: u16, route: SocketPair, packet: &[u8]) {
        self.node(network, interface).waiting.push_back((route, packet.to_vec()));
        self.settle();
    }

    pub fn wait(&mut self, ms: u32) {
        for _ in 0..ms {
            self.now = self.now + Duration::from_millis(1);
            for line in self.thin.values_mut() {
                while let Some((_, node, route, packet)) =
                    line.queue.pop_front_if(|it| it.0 <= self.now.mono)
                {
                    self.nodes[node].waiting.push_back((route, packet));
                }
            }
            self.settle();
        }
    }

    /// The one packet that has reached a host since the last call.
    pub fn take(&mut self) -> (SocketAddr, Vec<u8>) {
        assert_eq!(self.received.len(), 1, "drops: {:?}", self.drops());
        self.received.remove(0)
    }

    /// Every drop so far, with its network.
    pub fn drops(&self) -> Vec<(u16, DropReason)> {
        let of = |node: &Node| -> Vec<_> {
            let each = |reason: &DropReason| {
                vec![(node.network, *reason); node.forwarder.dropped(*reason) as usize]
            };
            DropReason::ALL.iter().flat_map(each).collect()
        };
        self.nodes.iter().flat_map(of).collect()
    }

    /// Runs, as the daemon would, each router that has packets or a deadline.
    fn settle(&mut self) {
        let now = self.now;
        let has_work = |node: &Node| {
            !node.paused
                && (!node.waiting.is_empty() || node.watch.deadline(now.mono, |_| true) <= now.mono)
        };
        while let Some(at) = self.nodes.iter().position(has_work) {
            let (node, mut out) = (&mut self.nodes[at], Outbox::default());
            for (route, mut packet) in node.waiting.drain(..) {
                node.forwarder.handle(now, route, &mut packet, &mut out);
            }
            node.forwarder.consult(now, &mut node.watch, |_| true, &mut out);
            let (network, sockets) = (node.network, node.sockets().collect::<Vec<_>>());
            let packets = out.take_packets();
            let offered = packets.iter().map(|(route, packet)| (route.socket, packet.len() as u64));
            node.forwarder.sent(now.mono, &mut node.watch, offered);
            for (route, packet) in packets {
                self.carry(network, sockets[route.socket], route.remote, packet);
            }
        }
    }

    fn carry(&mut self, network: u16, from: SocketAddr, to: SocketAddr, mut packet: Vec<u8>) {
        let is_keepalive = Packet::parse(&packet).is_ok_and(|p| p.next_header() == protocol::BFD);
        self.keepalives += usize::from(is_keepalive);
        self.link_reports += usize::from(packet[4] == protocol::LINK_REPORT);
        if is_keepalive && self.foreign == Some(network) {
            packet[1..4].copy_from_slice(&[0x80, 0xde, 0xad]);
        }
        if is_keepalive {
            let start = packet.len() - Packet::parse(&packet).unwrap().payload().len();
            let mut control = bfd::Control::parse(&packet[start..]).unwrap();
            if self.lose_polls && control.poll || (self.lose_keepalive)(network, &control) {
                return;
            }
            if let Some((_, first)) =
                self.keeps_first_discriminator.as_mut().filter(|(keeper, _)| *keeper == network)
            {
                control.your_discriminator = *first.get_or_insert(control.your_discriminator);
                packet.truncate(start);
                control.write(&mut packet);
            }
        }
        for (at, node) in self.nodes.iter_mut().enumerate() {
            let Some(socket) = node.sockets().position(|addr| addr == to) else { continue };
            let way = (network, node.network);
            let is_lost = self.loss.get(&way).is_some_and(|share| self.rng.f64() < *share);
            if !self.cut.contains(&way) && !is_lost {
                let route = SocketPair { socket, remote: from };
                match self.thin.get_mut(&way) {
                    Some(line) => line.offer(self.now.mono, at, route, packet),
                    None => node.waiting.push_back((route, packet)),
                }
            }
            return;
        }
        self.received.push((to, packet));
    }
}

pub type Part = (InfoField, Vec<HopField>);

/// A beacon that went through some networks, with the SegID that each hop was made with.
pub struct Segment {
    networks: Vec<u16>,
    hops: Vec<(InfoField, HopField)>,
}

pub fn segment(networks: &[u16]) -> Segment {
    segment_with(networks, START, key)
}

pub fn segment_with(networks: &[u16], timestamp: u32, key: fn(u16) -> HopKey) -> Segment {
    let mut info = InfoField { peer: false, cons_dir: true, seg_id: 0x1234, timestamp };
    let neighbour = |at: usize| networks.get(at).copied().unwrap_or(0);
    let hop = |(at, network): (usize, &u16)| {
        let made =
            (info, key(*network).hop(&info, 63, neighbour(at.wrapping_sub(1)), neighbour(at + 1)));
        info.fold(&made.1.mac);
        made
    };
    Segment { networks: networks.to_vec(), hops: networks.iter().enumerate().map(hop).collect() }
}

impl Segment {
    /// From its `top`th network to its last.
    pub fn down(&self, top: usize) -> Part {
        (self.hops[top].0, self.hops[top..].iter().map(|(_, hop)| *hop).collect())
    }

    /// From its last network to its `top`th.
    pub fn up(&self, top: usize) -> Part {
        let info = InfoField { cons_dir: false, ..self.hops.last().unwrap().0 };
        (info, self.down(top).1.into_iter().rev().collect())
    }

    /// Like [`down`](Self::down) or [`up`](Self::up), but over the `top`th network's peering link.
    pub fn peering(&self, top: usize, peer: u16, cons_dir: bool) -> Part {
        let (mut after, main) = self.hops[top];
        after.fold(&main.mac);
        let mut hops = self.down(top).1;
        hops[0] = key(self.networks[top]).hop(&after, 63, peer, main.egress);
        let first = if cons_dir || hops.len() == 1 { after } else { self.hops.last().unwrap().0 };
        if !cons_dir {
            hops.reverse();
        }
        (InfoField { peer: true, cons_dir, ..first }, hops)
    }
}

pub fn udp(from: ScionAddr, to: ScionAddr, path: &RawPath, payload: &[u8]) -> Vec<u8> {
    let mut packet = Vec::new();
    Header::new(from, to, path).write_udp(&mut packet, payload);
    packet
}
