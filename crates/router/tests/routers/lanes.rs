//! One link between two routers that have several threads each.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use tessa_clock::{Mono, Now, Wall};
use tessa_router::{Forwarder, LanePorts, Lanes, Thread, Watch};
use tessa_underlay::{Outbox, SocketPair};
use tessa_wire::status::InterfaceState;

use crate::*;

/// The link between networks 1 and 2 has this socket at both ends, and these ports.
const LINK: usize = 1;
const OWN_PORTS: (u16, u16) = (2, 1);

/// A thread's open lane: its socket, its port and its peer.
struct Port {
    next: u16,
    open: Option<(usize, u16, Option<SocketAddr>)>,
}

impl LanePorts for Port {
    fn open(&mut self, socket: usize, _: SocketAddr) -> Option<u16> {
        self.next += 1;
        assert_eq!(self.open.replace((socket, self.next, None)), None);
        Some(self.next)
    }

    fn connect(&mut self, lane: SocketPair, _: SocketPair) -> bool {
        self.open.as_mut().unwrap().2 = Some(lane.remote);
        true
    }

    fn close(&mut self, _: usize) {
        self.open.take().unwrap();
    }
}

struct Worker {
    forwarder: Forwarder,
    port: Port,
    waiting: Vec<(SocketPair, Vec<u8>)>,
}

struct Pair {
    now: Now,
    ends: [(Watch, Vec<Worker>); 2],
    /// By source and destination port.
    drops: fn(u16, u16) -> bool,
}

/// What became of some load.
#[derive(Debug, Default)]
struct Outcome {
    lost: usize,
    /// The ports by which each thread's packets arrived.
    ways: BTreeMap<usize, BTreeSet<(u16, u16)>>,
    /// When each thread's sender was first warned, in milliseconds.
    warned: BTreeMap<usize, u32>,
}

fn end(network: u16, of: usize, now: Now) -> (Watch, Vec<Worker>) {
    let node = Node::start(&topology(network, Routers::One), "router-1", now);
    let worker = |index| {
        let mut forwarder = Forwarder::new(node.table.clone());
        forwarder.lanes = Lanes::new(node.table.clone(), Thread { index, of });
        let next = network * 10_000 + index as u16 * 1000 + (now.wall.as_secs() % 100) as u16 * 9;
        Worker { forwarder, port: Port { next, open: None }, waiting: Vec::new() }
    };
    let workers = (0..of).map(worker).collect();
    (node.watch, workers)
}

impl Pair {
    fn new(ours: usize, theirs: usize) -> Pair {
        let now = Now { mono: Mono(0), wall: Wall::from_secs(START.into()) };
        Pair { now, ends: [end(1, ours, now), end(2, theirs, now)], drops: |_, _| false }
    }

    /// With four threads at each end, and every lane open.
    fn with_lanes() -> Pair {
        let mut pair = Pair::new(4, 4);
        assert_eq!(pair.load(20, 600).lost, 0);
        pair
    }

    /// Each of network 1's threads gets so many packets a millisecond from a sender of its own.
    fn load(&mut self, per_ms: usize, ms: u32) -> Outcome {
        let (mut outcome, path) = (Outcome::default(), path(&[segment(&[2, 1]).up(0)]));
        let from_host = SocketPair { socket: 0, remote: host(1).socket_addr().unwrap() };
        let packet = udp(host(1), host(2), &path, b"pay");
        for at in 0..ms {
            self.now = self.now + Duration::from_millis(1);
            for worker in &mut self.ends[0].1 {
                worker.waiting.extend(vec![(from_host, packet.clone()); per_ms]);
                outcome.lost += per_ms;
            }
            for side in 0..2 {
                (0..self.ends[side].1.len()).for_each(|it| self.round(side, it, at, &mut outcome));
            }
        }
        outcome
    }

    fn round(&mut self, side: usize, index: usize, at: u32, outcome: &mut Outcome) {
        let [(watch, ours), (_, theirs)] = self.ends.get_disjoint_mut([side, 1 - side]).unwrap();
        let (thread, mut out) = (Thread { index, of: ours.len() }, Outbox::default());
        let Worker { forwarder, port, waiting } = &mut ours[index];
        for (route, mut packet) in waiting.drain(..) {
            forwarder.handle(self.now, route, &mut packet, &mut out);
        }
        forwarder.consult(self.now, watch, |socket| thread.listens(socket), &mut out);
        forwarder.tend_lanes(self.now, watch, port, &mut out);
        let deadline = watch.deadline(self.now.mono, |socket| thread.listens(socket));
        assert!(deadline.min(forwarder.lanes.deadline()) > self.now.mono, "the thread would spin");
        for (route, packet) in out.take_packets() {
            let from = match port.open {
                Some((socket, port, _)) if socket == route.socket => port,
                _ if route.socket == LINK => 2 - side as u16,
                _ => {
                    match route.socket {
                        0 if error_in(&packet).is_some() => {
                            _ = outcome.warned.entry(index).or_insert(at)
                        }
                        0 => outcome.lost -= 1,
                        _ => {}
                    }
                    continue;
                }
            };
            let (to, remote) = (route.remote.port(), addr(side as u16 + 1, 100, from));
            let by_lane = |(at, it): (usize, &Worker)| {
                it.port.open.filter(|it| (it.1, it.2) == (to, Some(remote))).map(|it| (at, it.0))
            };
            let reader = match route.socket {
                LINK => Some((LINK % theirs.len(), LINK)),
                _ => theirs.iter().enumerate().find_map(by_lane),
            };
            if let Some((reader, socket)) = reader.filter(|_| !(self.drops)(from, to)) {
                if packet.ends_with(b"pay") {
                    outcome.ways.entry(index).or_default().insert((from, to));
                }
                theirs[reader].waiting.push((SocketPair { socket, remote }, packet));
            }
        }
    }

    fn state(&self) -> InterfaceState {
        self.ends[0].0.interfaces().next().unwrap().1
    }

    fn open_ports(&self) -> usize {
        self.ends.iter().flat_map(|end| &end.1).filter(|it| it.port.open.is_some()).count()
    }
}

impl Outcome {
    /// How many pairs of ports carried it. Nothing may be amiss, and each thread must have kept to one.
    #[track_caller]
    fn calm_ways(&self) -> usize {
        assert!(self.lost == 0 && self.warned.is_empty(), "{self:?}");
        assert!(self.ways.values().all(|ways| ways.len() == 1), "{self:?}");
        BTreeSet::from_iter(self.ways.values()).len()
    }
}

#[test]
fn only_a_heavy_link_gets_lanes_and_as_many_as_both_ends_have_threads() {
    for (ours, theirs, ways) in [(4, 4, 4), (4, 2, 2), (2, 5, 2), (4, 1, 1), (10, 10, 8)] {
        let mut pair = Pair::new(ours, theirs);
        assert_eq!((pair.load(1, 2000).calm_ways(), pair.open_ports()), (1, 0));
        assert_eq!(pair.load(20, 600).lost, 0);
        assert_eq!(pair.load(1, 2000).calm_ways(), ways, "{ours} and {theirs}");
        pair.load(0, 6000);
        assert_eq!((pair.load(1, 500).calm_ways(), pair.open_ports()), (ways, 2 * (ways - 1)));
    }
}

#[test]
fn a_firewall_that_knows_only_the_links_own_ports_costs_no_packet() {
    let firewalls: [fn(u16, u16) -> bool; 3] =
        [|from, _| from > 2, |from, _| from >= 20_000, |_, to| to >= 20_000];
    for drops in firewalls {
        let mut pair = Pair { drops, ..Pair::new(4, 4) };
        assert_eq!(pair.load(12, 2500).calm_ways(), 1);
        assert_eq!(pair.open_ports(), 6);
        pair.load(0, 6000);
        assert_eq!(pair.open_ports(), 0);
    }
}

#[test]
fn a_lane_that_fails_alone_warns_its_senders_and_is_left_within_80_ms() {
    let cuts: [fn(u16, u16) -> bool; 2] = [|from, _| from / 1000 == 12, |_, to| to / 1000 == 12];
    for drops in cuts {
        let mut pair = Pair { drops, ..Pair::with_lanes() };
        assert_eq!(Vec::from_iter(pair.load(1, 80).warned.into_keys()), [2]);
        let outcome = pair.load(1, 3000);
        assert_eq!((outcome.calm_ways(), pair.state()), (3, InterfaceState::Up));
        assert_eq!(outcome.ways[&2], [OWN_PORTS].into());
        pair.drops = |_, _| false;
        assert_eq!(pair.load(12, 1500).lost, 0);
        assert_eq!(pair.load(1, 100).calm_ways(), 4);
    }
}

#[test]
fn a_cut_warns_every_threads_senders_and_lanes_keep_no_link_up() {
    let cuts: [fn(u16, u16) -> bool; 3] = [|_, _| true, |from, _| from == 1, |from, _| from == 2];
    for drops in cuts {
        let mut pair = Pair { drops, ..Pair::with_lanes() };
        assert_eq!(pair.load(1, 80).warned.len(), 4);
        pair.load(1, 1420);
        assert_eq!(pair.state(), InterfaceState::Down);
    }
}

#[test]
fn lanes_return_after_either_end_restarts() {
    for network in [1, 2] {
        let mut pair = Pair::with_lanes();
        pair.load(1, 1000);
        pair.ends[usize::from(network) - 1] = end(network, 4, pair.now);
        pair.load(1, 80);
        assert_eq!(pair.load(12, 3000).lost, 0);
        assert_eq!(pair.load(1, 100).calm_ways(), 4);
    }
}
