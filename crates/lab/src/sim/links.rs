//! Links, and routers as far as replicas can tell: each reports its links' states, late.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tessa_wire::status::{InterfaceState, Status, StatusKey};

use super::Blueprint;
use super::world::{Happening, Input, NodeId, World};

/// The longest that a router takes to notice a change of a link.
const DETECTION: Duration = Duration::from_millis(1_500);
const INSIDE_MEMBER: Duration = Duration::from_micros(200);

pub(super) struct Links {
    key: StatusKey,
    /// By slot.
    pub ends: Vec<End>,
    /// By member, then in the order of its topology.
    pub routers: Vec<Vec<Router>>,
    /// Replicas, each with a router that it cannot reach.
    pub parted: BTreeSet<(NodeId, usize)>,
}

#[derive(Clone)]
pub(super) struct End {
    /// What this end sends is lost.
    pub cut: bool,
    /// Since when the link has not worked both ways.
    pub broken_since: Option<Duration>,
    /// When it was last seen broken.
    pub last_broken: Option<Duration>,
    state: InterfaceState,
    member: usize,
    router: usize,
}

#[derive(Default)]
pub(super) struct Router {
    pub dead: bool,
    /// It forwards but reports nothing, as a stock router does.
    pub mute: bool,
    pub was_mute: bool,
    slots: Vec<usize>,
    askers: BTreeMap<NodeId, u64>,
    sequence: u64,
}

impl Links {
    pub fn new(blueprint: &Blueprint) -> Links {
        let end = End {
            cut: false,
            broken_since: None,
            last_broken: None,
            state: InterfaceState::Up,
            member: 0,
            router: 0,
        };
        let mut ends = vec![end; 2 * blueprint.topology.links.len()];
        let mut routers = Vec::new();
        for (member, config) in blueprint.members.iter().enumerate() {
            let describe = |(router, listed): (usize, &tessa_config::Router)| {
                let slots = listed
                    .interfaces
                    .iter()
                    .filter_map(|link| blueprint.slot(config.topology.isd_as, link.id));
                let slots: Vec<_> = slots.collect();
                slots
                    .iter()
                    .for_each(|&slot| (ends[slot].member, ends[slot].router) = (member, router));
                Router { slots, ..Router::default() }
            };
            routers.push(config.topology.routers.iter().enumerate().map(describe).collect());
        }
        let key = StatusKey::new(blueprint.secret.as_bytes());
        Links { key, ends, routers, parted: BTreeSet::new() }
    }

    /// Whether the replica reaches the router of this link end.
    pub fn is_within_reach(&self, node: NodeId, slot: usize) -> bool {
        !self.parted.contains(&(node, self.ends[slot].router))
    }

    fn is_alive(&self, slot: usize) -> bool {
        !self.routers[self.ends[slot].member][self.ends[slot].router].dead
    }

    /// Whether a router at either end of the link has ever been mute. Only the replicas at the far
    /// end vouch for such a link, so it is revoked whenever they cannot be reached.
    pub fn was_mute(&self, slot: usize) -> bool {
        [slot, slot ^ 1]
            .iter()
            .any(|&slot| self.routers[self.ends[slot].member][self.ends[slot].router].was_mute)
    }

    fn passes(&self, slot: usize) -> bool {
        !self.ends[slot].cut && self.is_alive(slot) && self.is_alive(slot ^ 1)
    }
}

impl World {
    /// Whether a packet that leaves by this link end arrives. A router sends nothing over a link
    /// that it takes for down.
    pub fn link_carries(&self, slot: usize) -> bool {
        self.links.passes(slot) && self.links.ends[slot].state == InterfaceState::Up
    }

    /// A link's one-way delay.
    pub fn link_latency(&self, slot: usize) -> Duration {
        Duration::from_secs_f64(self.blueprint.topology.links[slot / 2].latency_ms / 1e3)
    }

    /// Notes that a link may have broken or been repaired. Each end notices in its own time.
    pub(super) fn on_link_changed(&mut self, slot: usize) {
        let (now, works) = (self.elapsed(), self.links.passes(slot) && self.links.passes(slot ^ 1));
        for slot in [slot, slot ^ 1] {
            let end = &mut self.links.ends[slot];
            end.last_broken = Some(now);
            end.broken_since = if works { None } else { end.broken_since.or(Some(now)) };
            // The extremes matter most: a busy link and an idle one.
            let delays = [DETECTION / 30, DETECTION, DETECTION.mul_f64(self.rng.f64())];
            let delay = delays[self.rng.usize(..delays.len())];
            self.schedule(delay, Happening::Keepalive(slot));
        }
    }

    pub(super) fn set_router_dead(&mut self, member: usize, index: usize, dead: bool) {
        let router = &mut self.links.routers[member][index];
        router.dead = dead;
        router.askers.clear();
        for slot in router.slots.clone() {
            self.links.ends[slot].state = InterfaceState::Unknown;
            self.on_link_changed(slot);
        }
    }

    pub(super) fn judge_link(&mut self, slot: usize) {
        let alive = self.links.is_alive(slot);
        let end = &mut self.links.ends[slot];
        let state =
            if end.broken_since.is_some() { InterfaceState::Down } else { InterfaceState::Up };
        if alive && std::mem::replace(&mut end.state, state) != state {
            let (member, router) = (end.member, end.router);
            let askers: Vec<_> =
                self.links.routers[member][router].askers.keys().copied().collect();
            askers.into_iter().for_each(|node| self.report_to(node, router));
        }
    }

    pub(super) fn ask_router(&mut self, node: NodeId, index: usize, datagram: &[u8]) {
        let router = &mut self.links.routers[self.nodes[node].member][index];
        if let Ok(Status::Ask { nonce }) = self.links.key.open(datagram)
            && !(router.dead || router.mute || self.nodes[node].isolated)
        {
            router.askers.insert(node, nonce);
            self.report_to(node, index);
        }
    }

    fn report_to(&mut self, node: NodeId, index: usize) {
        let router = &mut self.links.routers[self.nodes[node].member][index];
        if self.nodes[node].isolated || router.mute || self.links.parted.contains(&(node, index)) {
            return;
        }
        router.sequence += 1;
        let states = router
            .slots
            .iter()
            .map(|&slot| (self.blueprint.topology.end(slot).id, self.links.ends[slot].state));
        let report = Status::Report {
            nonce: router.askers[&node],
            sequence: router.sequence,
            interfaces: states.collect(),
        };
        self.send_input(INSIDE_MEMBER, node, Input::Router(index, self.links.key.seal(&report)));
    }
}
