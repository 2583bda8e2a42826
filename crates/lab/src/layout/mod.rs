//! Every process of a lab: its name, its machine and its addresses.

mod addresses;
mod choice;
mod dir;

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

pub use dir::LabDir;
pub(crate) use dir::remove;
use serde::{Deserialize, Serialize};
use tessa_config::Settings;
use tessa_wire::{IfId, IsdAs};

use crate::scenario::{MachineSpec, Scenario};
use crate::topology::Capacity;
use crate::topology::{End, Topology};
pub use crate::topology::{Node, Role, nodes};
pub(crate) use choice::{Choice, Senders};

/// The one machine of a lab that was not planned. No host name has a space in it.
const LOCAL: &str = "this machine";

/// A topology, turned into processes and addresses.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Layout {
    /// What it was made from.
    pub topology: Topology,
    /// One, unless it was planned for many.
    pub machines: Vec<Machine>,
    /// Network by network: routers, replicas, hosts.
    pub nodes: Vec<Node>,
    /// Each link end's address, by slot (see [`Topology::slot`]).
    pub end_addrs: Vec<SocketAddr>,
    /// The index of each link end's router, by slot.
    pub end_routers: Vec<usize>,
    /// How packets travel.
    pub underlay: Underlay,
    /// How long a segment lives.
    pub segment_lifetime_s: u32,
    /// In a plan, what each of the scenario's events hits. Otherwise empty.
    pub(crate) choices: Vec<Choice>,
    /// The scenario's machines, which the one real machine emulates.
    #[serde(default)]
    pub emulated: Vec<MachineSpec>,
}

/// A machine that runs some of the nodes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Machine {
    /// As given to `--machine`.
    pub name: String,
    /// Where other machines reach it.
    pub ip: IpAddr,
}

/// How packets travel between the nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Underlay {
    /// One SCION packet per datagram.
    pub plain: bool,
    /// The largest IP packet.
    pub mtu: u16,
    /// How long busy nodes let packets gather, if not what suits the number of nodes a machine.
    #[serde(default)]
    pub batch_wait_ms: Option<u8>,
}

/// What one process needs of the layout. It is small, so thousands can start at once.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeSpec {
    /// Its place in [`Layout::nodes`] and in the fault table.
    pub index: usize,
    /// The node.
    pub node: Node,
    /// Whether its network is a core.
    pub core: bool,
    /// Whether the nodes on its machine are too few to crowd each other.
    #[serde(default)]
    pub is_among_few: bool,
    /// Whether they are so many that the replicas together outweigh the hosts.
    #[serde(default)]
    pub is_in_throng: bool,
    /// A router's link ends.
    pub ends: Vec<EndSpec>,
    /// In a lab with emulated machines.
    #[serde(default)]
    pub site: Option<Site>,
}

/// Where a node stands among the emulated machines.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Site {
    /// The position of its own, if it is on one.
    pub machine: Option<usize>,
    /// Whom a router exchanges datagrams with.
    pub neighbours: Vec<(SocketAddr, Neighbour)>,
    /// How long it lets packets gather.
    pub batch_wait_ms: f64,
}

/// A node that a router exchanges datagrams with.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Neighbour {
    /// The position of its emulated machine, if it is on one.
    pub machine: Option<usize>,
    /// Whether it is a router too.
    pub is_router: bool,
}

/// One end of an emulated link.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct EndSpec {
    /// The interface.
    pub id: IfId,
    /// Its place in the fault table. The far end's is `slot ^ 1`.
    pub slot: usize,
    /// The network at the far end.
    pub neighbour: IsdAs,
    /// The far end's interface.
    pub remote_id: IfId,
    /// This end's address.
    pub local: SocketAddr,
    /// The far end's.
    pub remote: SocketAddr,
    /// One way.
    pub latency_ms: f64,
    /// The link's rate and its queue.
    #[serde(default)]
    pub capacity: Capacity,
}

/// From so many nodes on, they compete for a machine.
const CROWD: usize = 64;
/// From so many on, the replicas alone fill it for seconds when they start. That is about 80 members.
const THRONG: usize = 512;

impl Layout {
    /// Lays a scenario's topology out on this machine's loopback, at addresses that are free now.
    pub fn local(scenario: &Scenario, underlay: Underlay) -> anyhow::Result<Layout> {
        let machine = Machine { name: LOCAL.to_owned(), ip: Ipv4Addr::LOCALHOST.into() };
        let mut layout = Layout::unplaced(scenario, vec![machine], underlay);
        layout.address_on_loopback()?;
        Ok(layout)
    }

    /// Every node on machine 0, and no addresses yet.
    pub(crate) fn unplaced(
        scenario: &Scenario,
        machines: Vec<Machine>,
        underlay: Underlay,
    ) -> Layout {
        let topology = scenario.topology.clone();
        let nodes = nodes(&topology);
        let index: BTreeMap<&str, usize> =
            nodes.iter().enumerate().map(|(index, node)| (&*node.name, index)).collect();
        let router =
            |(_, end): (usize, &End)| index[&*format!("{}/router-{}", end.isd_as, end.router)];
        let end_routers = topology.ends().map(router).collect();
        let segment_lifetime_s = scenario.segment_lifetime_s;
        Layout {
            topology,
            machines,
            nodes,
            end_addrs: Vec::new(),
            end_routers,
            underlay: underlay.or_as_in(scenario),
            segment_lifetime_s,
            emulated: scenario.machines.clone(),
            choices: Vec::new(),
        }
    }

    /// Whether `tessa lab plan` made it.
    pub fn is_plan(&self) -> bool {
        self.machines.iter().any(|machine| machine.name != LOCAL)
    }

    /// Whether it has so few nodes that they hardly queue for a core.
    pub fn is_small(&self) -> bool {
        self.nodes.len() < CROWD
    }

    /// How long busy nodes let packets gather. Processes that share a machine can afford fewer
    /// wake-ups, and under load they wait longer still.
    pub(crate) fn batch_wait_ms(&self) -> f64 {
        match (self.underlay.batch_wait_ms, self.machines.len(), self.is_small()) {
            (Some(ms), ..) => ms.into(),
            (None, 1, true) => Settings::default().batch_wait_ms,
            _ => 4.0,
        }
    }

    /// The default settings, with that wait and its growth. Only in a throng does waking up cost so much that the
    /// longest pays.
    pub(crate) fn batching(&self) -> Settings {
        let usual = Settings::default();
        let is_throng = self.nodes.len() / self.machines.len().max(1) >= THRONG;
        Settings {
            batch_wait_ms: self.batch_wait_ms(),
            batch_wait_grows: !self.is_small(),
            longest_batch_wait_ms: if is_throng { 48.0 } else { usual.longest_batch_wait_ms },
            ..usual
        }
    }

    /// The index of the node with this name.
    pub fn place_of(&self, name: &str) -> Option<usize> {
        self.nodes.iter().position(|node| node.name == name)
    }

    /// The nodes of one role on one machine, with their indices.
    pub fn nodes_on(&self, machine: usize, role: Role) -> impl Iterator<Item = (usize, &Node)> {
        self.nodes.iter().enumerate().filter(move |(_, n)| n.machine == machine && n.role == role)
    }

    /// Every node's own view, by index.
    pub fn specs(&self) -> Vec<NodeSpec> {
        let is_core = |network| self.topology.network(network).is_some_and(|n| n.core);
        let mut crowds = vec![0; self.machines.len().max(1)];
        self.nodes.iter().for_each(|node| crowds[node.machine] += 1);
        let mut specs: Vec<NodeSpec> = (self.nodes.iter().cloned().enumerate())
            .map(|(index, node)| NodeSpec {
                index,
                core: is_core(node.network),
                is_among_few: crowds[node.machine] < CROWD,
                is_in_throng: crowds[node.machine] >= THRONG,
                node,
                ends: Vec::new(),
                site: None,
            })
            .collect();
        for (slot, end) in self.topology.ends() {
            specs[self.end_routers[slot]].ends.push(EndSpec {
                id: end.id,
                slot,
                neighbour: self.topology.end(slot ^ 1).isd_as,
                remote_id: self.topology.end(slot ^ 1).id,
                local: self.end_addrs[slot],
                remote: self.end_addrs[slot ^ 1],
                latency_ms: self.topology.links[slot / 2].latency_ms,
                capacity: self.topology.links[slot / 2].capacity,
            });
        }
        if !self.emulated.is_empty() {
            specs.iter_mut().zip(self.sites()).for_each(|(spec, site)| spec.site = Some(site));
        }
        specs
    }

    /// By node.
    fn sites(&self) -> Vec<Site> {
        let site = |node| Site {
            machine: self.emulated.iter().position(|machine| machine.holds(node)),
            neighbours: Vec::new(),
            batch_wait_ms: self.batch_wait_ms(),
        };
        let mut sites: Vec<Site> = self.nodes.iter().map(site).collect();
        let seen: Vec<_> = (self.nodes.iter().zip(&sites))
            .map(|(node, it)| Neighbour {
                machine: it.machine,
                is_router: node.role == Role::Router,
            })
            .collect();
        for (router, site) in
            self.nodes.iter().zip(&mut sites).filter(|it| it.0.role == Role::Router)
        {
            let own = self.nodes.iter().zip(&seen).filter(|it| it.0.network == router.network);
            site.neighbours.extend(own.map(|(node, neighbour)| (node.addr, *neighbour)));
        }
        for (slot, router) in self.end_routers.iter().enumerate() {
            let far = (self.end_addrs[slot ^ 1], seen[self.end_routers[slot ^ 1]]);
            sites[*router].neighbours.push(far);
        }
        sites
    }
}

impl Underlay {
    /// This, with what it leaves open taken from `scenario`.
    pub(crate) fn or_as_in(self, scenario: &Scenario) -> Underlay {
        Underlay { batch_wait_ms: self.batch_wait_ms.or(scenario.batch_wait_ms), ..self }
    }
}

/// Bundles, on an ordinary network.
impl Default for Underlay {
    fn default() -> Underlay {
        Underlay { plain: false, mtu: 1500, batch_wait_ms: None }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nodes_are_named_and_matched() {
        let text = "ASes: {1-1: {core: true, replicas: 1, endpoints: 201}, 1-2: {endpoints: 0}}\n\
                    links: [{a: 1-1-A, b: 1-2#4, linkAtoB: CHILD}, {a: 1-1-A, b: 1-2#5, linkAtoB: CHILD}]";
        let nodes = nodes(&Topology::parse("t", text).unwrap());
        let matching = |pattern| -> Vec<&str> {
            nodes.iter().filter(|node| node.matches(pattern)).map(|node| &*node.name).collect()
        };
        assert_eq!(matching("*/router-*"), ["1-1/router-A", "1-2/router-4", "1-2/router-5"]);
        assert_eq!(matching("1-*/c*l-1"), ["1-1/control-1", "1-2/control-1"]);
        assert_eq!(matching("1-1/host-3"), ["1-1/host-3"]);
        assert!(matching("1-1/host").is_empty() && matching("*-2/host-*").is_empty());
        assert_eq!(nodes.iter().map(|node| node.endpoints).sum::<u32>(), 201);
    }
}
