//! Lets time pass: carries packets to nodes, plays their rounds, and stands in for the control plane
//! and for applications.

use std::ops::Range;
use std::time::Duration;

use tessa_clock::Mono;
use tessa_underlay::SocketPair;
use tessa_wire::IsdAs;

use super::host::Host;
use super::network::Door;
use super::node::{Datagram, NodeId, Round, Work};
use super::router::{self, Router};
use super::{HOST, Program, ROUTER, World, fingerprint};
use crate::directory::NoPaths;
use crate::{Engine, Event, Request};

/// How long a link state takes from a router's verdict to a host, in milliseconds. That verdict comes
/// 1.4 s after a silent cut, and the lab's hosts have it after about 2 s.
const LINK_STATE_TAKES: Range<u64> = 300..900;

impl World {
    /// Lets `duration` pass.
    pub fn run(&mut self, duration: Duration) {
        let end = self.now.mono + duration;
        loop {
            while let Some((network, door, packet)) = self.network.next_arrival(self.now.mono) {
                self.deliver(network, door, packet);
            }
            while let Some((id, packet)) = self.machines.next_arrival(self.now.mono) {
                self.nodes.deliver(id, packet);
            }
            self.deliver_link_states();
            let mut due = self.nodes.take_due(self.now.mono);
            due.sort_by_key(|&id| self.programs[id].0);
            due.into_iter().for_each(|id| self.play(id));
            if self.now.mono >= end {
                return;
            }
            let link_state = self.link_states.first().map_or(end, |it| it.0);
            let arrival = self.network.deadline().min(self.machines.deadline());
            let next = self.nodes.deadline().min(arrival).min(link_state).min(end);
            self.now = self.now + (next - self.now.mono);
        }
    }

    fn deliver(&mut self, network: IsdAs, door: Door, bytes: Vec<u8>) -> Option<()> {
        let (sender, from, to) = match door {
            Door::Path => ((network, ROUTER), ROUTER, HOST),
            Door::Inside(from, to) => ((network, from), from, to),
            Door::Link(id) => {
                let link = &self.network.links[usize::from(id) - 1];
                let side = link.side_of(network)?;
                let [near, far] = [side, 1 - side].map(|it| router::address(link.routers[it]));
                ((link.ends[1 - side], far), router::link_address(id, 1 - side), near)
            }
        };
        let id = *self.addresses.get(&(network, to))?;
        let socket = match (door, &self.programs[id].1) {
            (_, Program::Nothing) => return None,
            (Door::Link(link), Program::Router(it)) => it.interfaces.binary_search(&link).ok()? + 1,
            _ => 0,
        };
        let route = SocketPair { socket, remote: from };
        let mut packet = Datagram { arrived: self.now.mono, route, bytes };
        if !self.machines.all.is_empty() {
            packet = self.machines.carry([*self.addresses.get(&sender)?, id], packet)?;
        }
        self.nodes.deliver(id, packet);
        Some(())
    }

    fn deliver_link_states(&mut self) {
        while let Some(&(_, id, (isd_as, interface), down)) =
            self.link_states.first().filter(|it| it.0 <= self.now.mono)
        {
            self.link_states.pop_first();
            if let Program::Host(host) = &mut self.programs[id].1 {
                host.engine.set_link(isd_as, interface, down, self.now);
                self.nodes.change(id, |node| {
                    node.due = node.due.min(self.now.mono);
                    node.chores += self.link_state_cost;
                });
            }
        }
    }

    fn play(&mut self, id: NodeId) {
        let (network, round) = (self.programs[id].0, self.nodes.begin(id, self.now.mono));
        let mut program = std::mem::replace(&mut self.programs[id].1, Program::Nothing);
        match &mut program {
            Program::Host(host) => self.play_host(id, network, host, round),
            Program::Router(router) => self.play_router(id, network, router, round),
            Program::Nothing => _ = self.nodes.end(id, Work::default(), Mono::NEVER, self.now.mono),
        }
        self.programs[id].1 = program;
    }

    fn play_router(&mut self, id: NodeId, network: IsdAs, router: &mut Router, round: Round) {
        let read = round.packets.len();
        let (sent, due) = router.play(round, self.now);
        assert!(due > self.now.mono, "a router's next deadline has passed already");
        let leaves = self.nodes.end(id, Work { read, ..Work::default() }, due, self.now.mono);
        router.note_sent(&sent, leaves);
        for (route, packet) in sent {
            match route.socket.checked_sub(1) {
                Some(link) => self.network.cross(network, router.interfaces[link], packet, leaves),
                None => {
                    let door = Door::Inside(router.addr, route.remote);
                    self.network.put(leaves, network, door, packet);
                }
            }
        }
        for (link, down) in router.take_verdicts() {
            let hosts = self.addresses.iter().filter(|(place, _)| place.1 == HOST);
            for (_, &host) in hosts {
                let at = self.now.mono + Duration::from_millis(self.random.u64(LINK_STATE_TAKES));
                self.link_states.insert((at, host, (network, link), down));
            }
        }
    }

    /// Plays directory, application and socket to one host.
    fn play_host(&mut self, id: NodeId, network: IsdAs, host: &mut Host, round: Round) {
        let (now, scanned) = (self.now, host.engine.stats().scanned);
        host.begin(&round, &self.trust, now);
        let engine = &mut host.engine;
        while let Some(request) = engine.next_request() {
            self.hash.add_request(&request, now.mono);
            self.pleas.extend(matches!(request, Request::More { .. }).then_some(now.mono));
            let Request::Want { route, dst, policy } = request else { continue };
            let paths = match &mut self.directory {
                Some(directory) => directory.paths(&self.network, [network, dst], &policy),
                None => self.paths(network, dst, &policy),
            };
            let found = match (policy.check_ends(network, dst), paths) {
                (Err(rejection), _) => Err(NoPaths::Policy(rejection)),
                (_, paths) if paths.is_empty() => Err(NoPaths::NoneExists(dst)),
                (_, paths) => Ok(paths.into()),
            };
            self.routes.push((network, route));
            engine.set_paths(route, found, now);
        }
        self.take_events(network, engine);
        let mut sent = Vec::new();
        engine.flush(now, |next_hop, packet| sent.push((next_hop, packet.to_vec())));
        self.take_events(network, engine);
        let scanned = engine.stats().scanned - scanned;
        let work = Work { read: round.packets.len(), made: sent.len(), scanned };
        let leaves = self.nodes.end(id, work, engine.deadline(), now.mono);
        self.hash.add_round(engine);
        if let Some((_, last)) = sent.last() {
            last.clone_into(self.last_packets.entry(network).or_default());
        }
        for (next_hop, packet) in sent {
            self.hash.add_packet(next_hop, &packet, leaves);
            let door =
                if self.network.has_routers { Door::Inside(HOST, next_hop) } else { Door::Path };
            self.network.put(leaves, network, door, packet);
        }
    }

    fn take_events(&mut self, network: IsdAs, host: &mut Engine) {
        while let Some(event) = host.next_event(self.now.mono) {
            self.hash.add_event(network, &event, self.now.mono);
            match event {
                Event::Delivered(delivery) => {
                    let print = fingerprint([delivery.from.isd_as, network], &delivery.body);
                    let record = self.places.get(&print).map(|&place| &mut self.messages[place]);
                    match record.filter(|it| it.body == delivery.body) {
                        Some(record) => record.delivered.push(self.now.mono),
                        None => self.strays += 1,
                    }
                    if self.prompt {
                        host.acknowledge(delivery.token);
                    } else {
                        self.unacknowledged.push((network, delivery.token));
                    }
                }
                Event::Settled(settled) => {
                    let record = &mut self.messages[settled.tag as usize];
                    self.strays += usize::from(record.settled.replace(settled).is_some());
                }
                Event::Transmitted { tag, path, resend } => {
                    let record = &mut self.messages[tag as usize];
                    record.packets.push((self.now.mono, path));
                    record.resent_at = record.resent_at.or(resend.then_some(self.now.mono));
                    record.repeats += usize::from(resend);
                }
                Event::Connected { .. } | Event::Directory(_) => {}
            }
        }
    }
}
