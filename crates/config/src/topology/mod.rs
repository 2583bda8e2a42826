//! One network's routers, replicas and links.

mod json;

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use aws_lc_rs::digest::{SHA256, digest};
use serde::{Deserialize, Deserializer, Serialize, de};
use tessa_wire::{END_HOST_PORT, IfId, IsdAs, LinkTo};

use crate::PortRange;
use json::TopologyJson;

/// Below this, a packet has no room for a path and a message.
const MIN_MTU: u16 = 512;

/// What SCION's `topology.json` says.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "TopologyJson", into = "TopologyJson")]
pub struct Topology {
    /// This network.
    pub isd_as: IsdAs,
    /// Whether it is one of its domain's cores.
    pub core: bool,
    /// The largest SCION packet inside the network.
    pub mtu: u16,
    /// The ports that routers deliver to directly.
    pub dispatched_ports: PortRange,
    /// The control replicas, in the order of their names.
    pub replicas: Vec<Service>,
    /// The routers, in the order of their names.
    pub routers: Vec<Router>,
}

/// A control replica.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Service {
    /// Its name, such as `control-1`.
    pub name: String,
    /// Its address, for both TCP and UDP.
    pub addr: SocketAddr,
}

/// A border router.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Router {
    /// Its name, such as `router-A`.
    pub name: String,
    /// Where hosts and the other routers reach it.
    pub internal_addr: SocketAddr,
    /// Its links, in the order of their numbers.
    pub interfaces: Vec<Interface>,
}

impl Router {
    /// What segments and busy notices call it; never 0. It follows from the name, so that it outlasts
    /// changes to links and other routers. Two routers that happen to share one are merely taken to fail
    /// together.
    pub fn tag(&self) -> u16 {
        let hash = digest(&SHA256, self.name.as_bytes());
        u16::from_be_bytes([hash.as_ref()[0], hash.as_ref()[1]]).max(1)
    }
}

/// This network's end of a link.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Interface {
    /// Its number.
    pub id: IfId,
    /// This end's underlay address.
    pub local: SocketAddr,
    /// The far end's underlay address.
    pub remote: SocketAddr,
    /// The neighbour.
    pub isd_as: IsdAs,
    /// What the neighbour is to us.
    pub link_to: LinkTo,
    /// The largest SCION packet on the link.
    pub mtu: u16,
    /// The far end's number, or 0 if it is not given. Peering links need it.
    pub remote_id: IfId,
    /// Keepalive settings.
    pub bfd: Bfd,
}

/// A link's keepalive settings. What is not set is the router's choice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Bfd {
    /// Whether to run no BFD, and take the link for up.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub disable: bool,
    /// How many missed keepalives mean down.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub detect_mult: Option<u8>,
    /// The shortest gap between the keepalives that we send.
    #[serde(serialize_with = "humantime_serde::serialize", deserialize_with = "interval")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub desired_min_tx_interval: Option<Duration>,
    /// The shortest gap between the keepalives that we ask for.
    #[serde(serialize_with = "humantime_serde::serialize", deserialize_with = "interval")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub required_min_rx_interval: Option<Duration>,
}

fn interval<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Duration>, D::Error> {
    let parse = |text: String| {
        tessa_clock::parse_duration(&text)
            .map_err(|error| de::Error::custom(format!("{text:?} is no interval: {error}")))
    };
    Option::deserialize(from)?.map(parse).transpose()
}

impl Bfd {
    fn has_sane_intervals(&self) -> bool {
        let sane = Duration::from_millis(1)..=Duration::from_secs(60);
        let intervals = [self.desired_min_tx_interval, self.required_min_rx_interval];
        intervals.iter().flatten().all(|interval| sane.contains(interval))
    }
}

impl Topology {
    /// Every interface of every router.
    pub fn interfaces(&self) -> impl Iterator<Item = &Interface> {
        self.routers.iter().flat_map(|router| &router.interfaces)
    }

    /// The interface numbered `id`.
    pub fn interface(&self, id: IfId) -> Option<&Interface> {
        self.interfaces().find(|interface| interface.id == id)
    }

    /// The router called `name`.
    pub fn router(&self, name: &str) -> Option<&Router> {
        self.routers.iter().find(|router| router.name == name)
    }

    /// The router that owns interface `id`.
    pub fn router_of(&self, id: IfId) -> Option<&Router> {
        self.routers.iter().find(|router| router.interfaces.iter().any(|i| i.id == id))
    }

    /// The place in [`Topology::replicas`] of the replica called `name`.
    pub fn replica_index(&self, name: &str) -> Option<usize> {
        self.replicas.iter().position(|replica| replica.name == name)
    }

    /// Fails if routers would hand a replica's packets to the end host port instead.
    pub(crate) fn check_ports(&self) -> Result<(), String> {
        let is_reached = |port| port == END_HOST_PORT || self.dispatched_ports.contains(port);
        match self.replicas.iter().find(|it| !is_reached(it.addr.port())) {
            Some(replica) => {
                let (name, port) = (&replica.name, replica.addr.port());
                Err(format!("dispatched_ports must hold port {port}, or no packet reaches {name}"))
            }
            None => Ok(()),
        }
    }

    pub(crate) fn check(&self) -> Result<(), String> {
        if self.isd_as.is_wildcard() {
            return Err(format!("isd_as {} is a wildcard", self.isd_as));
        }
        if !(1..=5).contains(&self.replicas.len()) {
            let count = self.replicas.len();
            return Err(format!("control_service lists {count} replicas; run 1, 3 or 5"));
        }
        let mtus = self.interfaces().map(|interface| interface.mtu).chain([self.mtu]);
        if let Some(mtu) = mtus.min().filter(|mtu| *mtu < MIN_MTU) {
            return Err(format!("an mtu of {mtu} carries no message; the least is {MIN_MTU}"));
        }
        let mut seen = BTreeSet::new();
        for interface in self.interfaces() {
            let problem = match interface {
                Interface { id: 0, .. } => "cannot be used: numbers start at 1",
                Interface { id, .. } if !seen.insert(*id) => "is on two routers",
                Interface { isd_as, .. } if isd_as.is_wildcard() || *isd_as == self.isd_as => {
                    "needs another network as its isd_as"
                }
                Interface { link_to: LinkTo::Core, .. } if !self.core => {
                    "is a core link, but attributes lacks \"core\""
                }
                Interface { link_to: LinkTo::Parent, .. } if self.core => {
                    "leads to a parent, which a core cannot have"
                }
                Interface { link_to: LinkTo::Peer, remote_id: 0, .. } => {
                    "is a peering link, so it needs remote_interface_id"
                }
                Interface { bfd, .. } if !bfd.has_sane_intervals() => {
                    "needs bfd intervals from 1ms to 60s"
                }
                _ => continue,
            };
            return Err(format!("interface {} {problem}", interface.id));
        }
        Ok(())
    }
}
