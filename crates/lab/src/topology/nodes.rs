//! The processes that a topology needs.

use std::collections::BTreeMap;
use std::fmt;
use std::net::{Ipv4Addr, SocketAddr};

use serde::{Deserialize, Serialize};
use tessa_wire::IsdAs;

use crate::topology::Topology;

/// The most endpoints that share a host process.
pub const ENDPOINTS_PER_HOST: u32 = 100;

/// What a process does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// Forwards packets.
    Router,
    /// A control replica.
    Control,
    /// Runs endpoints.
    Host,
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Role::Router => "router",
            Role::Control => "control",
            Role::Host => "host",
        })
    }
}

/// One process.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Node {
    /// As in `1-ff00:0:110/control-1`.
    pub name: String,
    /// What it does.
    pub role: Role,
    /// Whose it is.
    pub network: IsdAs,
    /// Index into [`Layout::machines`](crate::Layout::machines).
    pub machine: usize,
    /// A router's internal address, a replica's one address, or where a host binds.
    pub addr: SocketAddr,
    /// Where it serves metrics and health.
    pub metrics: SocketAddr,
    /// How many endpoints a host runs; 0 for the other roles.
    pub endpoints: u32,
}

impl Node {
    /// Its name within its network, as in `control-1`.
    pub fn local_name(&self) -> &str {
        self.name.split_once('/').map_or(&self.name, |(_, name)| name)
    }

    /// Whether `pattern`, in which `*` stands for any text, is its name.
    pub fn matches(&self, pattern: &str) -> bool {
        let Some((head, pattern)) = pattern.split_once('*') else { return pattern == self.name };
        let (middle, tail) = pattern.rsplit_once('*').unwrap_or(("", pattern));
        let rest = self.name.strip_prefix(head).and_then(|rest| rest.strip_suffix(tail));
        rest.and_then(|rest| {
            middle.split('*').try_fold(rest, |rest, part| Some(rest.split_once(part)?.1))
        })
        .is_some()
    }
}

/// The nodes of `topology` in the layout's order, all on machine 0 and with no addresses yet.
pub fn nodes(topology: &Topology) -> Vec<Node> {
    let mut tags: BTreeMap<IsdAs, Vec<&str>> = BTreeMap::new();
    for (_, end) in topology.ends() {
        tags.entry(end.isd_as).or_default().push(&end.router);
    }
    let nowhere = SocketAddr::new(Ipv4Addr::UNSPECIFIED.into(), 0);
    let mut nodes = Vec::new();
    for network in &topology.networks {
        let mut add = |role, tag: &dyn fmt::Display, endpoints| {
            nodes.push(Node {
                name: format!("{}/{role}-{tag}", network.isd_as),
                role,
                network: network.isd_as,
                machine: 0,
                addr: nowhere,
                metrics: nowhere,
                endpoints,
            });
        };
        let mut tags = tags.remove(&network.isd_as).unwrap_or_default();
        tags.sort_unstable();
        tags.dedup();
        tags.iter().for_each(|tag| add(Role::Router, tag, 0));
        (1..=network.replicas).for_each(|number| add(Role::Control, &number, 0));
        let hosts = network.endpoints.div_ceil(ENDPOINTS_PER_HOST);
        for host in 0..hosts {
            let extra = u32::from(host < network.endpoints % hosts);
            add(Role::Host, &(host + 1), network.endpoints / hosts + extra);
        }
    }
    nodes
}
