//! Which networks there are and how they are linked: SCION's `.topo` file.

mod capacity;
mod generate;
mod nodes;
mod parse;

use std::fmt;
use std::path::Path;
use std::str::FromStr;

pub use capacity::Capacity;
pub use generate::Shape;
use serde::{Deserialize, Serialize};
use tessa_config::PortRange;
use tessa_wire::{IfId, Isd, IsdAs, LinkTo};

use crate::input::{self, InputError, Source};
pub use nodes::{Node, Role, nodes};

/// The MTU of a network or link that states none.
pub const DEFAULT_MTU: u16 = 1472;

/// A checked topology: every end names a network, and every network hangs from a core.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Topology {
    /// In the file's order.
    pub networks: Vec<Network>,
    /// In the file's order.
    pub links: Vec<Link>,
}

/// One member network.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Network {
    /// Its name.
    pub isd_as: IsdAs,
    /// Whether it is a core of its domain.
    pub core: bool,
    /// Whether it votes on its domain's TRC.
    pub voting: bool,
    /// Whether the TRC lists it as authoritative.
    pub authoritative: bool,
    /// Whether it holds a root and a CA.
    pub issuing: bool,
    /// The issuing network that certifies it.
    pub cert_issuer: IsdAs,
    /// The largest SCION packet inside it.
    pub mtu: u16,
    /// Whether its inner addresses are IPv6.
    pub ipv6: bool,
    /// The ports that its routers deliver to directly.
    pub dispatched_ports: PortRange,
    /// How many endpoints a scenario runs in it.
    pub endpoints: u32,
    /// How many control replicas it runs.
    pub replicas: u8,
}

/// A link between two networks.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Link {
    /// One end.
    pub a: End,
    /// The other.
    pub b: End,
    /// What `b` is to `a`. Never `Parent`: such a link is stored turned round.
    pub kind: LinkTo,
    /// The largest SCION packet on it.
    pub mtu: u16,
    /// Whether its addresses are IPv6.
    pub ipv6: bool,
    /// One way.
    pub latency_ms: f64,
    /// Its rate and its queue.
    #[serde(default)]
    pub capacity: Capacity,
}

/// One end of a link, with the router that holds it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct End {
    /// The network.
    pub isd_as: IsdAs,
    /// The router's tag.
    pub router: String,
    /// The interface.
    pub id: IfId,
}

/// The name of a link's end, as in `1-ff00:0:110#1`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct LinkEnd {
    /// The network.
    pub isd_as: IsdAs,
    /// The interface.
    pub id: IfId,
}

impl Topology {
    /// Reads and checks a `.topo` file.
    pub fn load(path: &Path) -> Result<Topology, InputError> {
        Topology::parse(&path.to_string_lossy(), &input::read(path)?)
    }

    /// Checks the text of a `.topo` file. Errors call it `file`.
    pub fn parse(file: &str, text: &str) -> Result<Topology, InputError> {
        parse::topology(Source(file), text)
    }

    /// The network with this name.
    pub fn network(&self, isd_as: IsdAs) -> Option<&Network> {
        self.networks.iter().find(|network| network.isd_as == isd_as)
    }

    /// The trust domains, ascending.
    pub fn domains(&self) -> Vec<Isd> {
        let mut domains: Vec<Isd> = self.networks.iter().map(|n| n.isd_as.isd()).collect();
        domains.sort_unstable();
        domains.dedup();
        domains
    }

    /// Every link end with its slot: twice the link's index, plus one for a `b` end.
    pub fn ends(&self) -> impl Iterator<Item = (usize, &End)> {
        self.links.iter().flat_map(|link| [&link.a, &link.b]).enumerate()
    }

    /// The slot of `end`. The far end's is `slot ^ 1`, and the link's index `slot / 2`.
    pub fn slot(&self, end: LinkEnd) -> Option<usize> {
        self.ends().find(|(_, other)| other.name() == end).map(|(slot, _)| slot)
    }

    /// The end in `slot`.
    pub fn end(&self, slot: usize) -> &End {
        let link = &self.links[slot / 2];
        if slot.is_multiple_of(2) { &link.a } else { &link.b }
    }
}

impl End {
    /// Its name, which leaves out the router.
    pub fn name(&self) -> LinkEnd {
        LinkEnd { isd_as: self.isd_as, id: self.id }
    }
}

/// The `.topo` file that reads back as this topology.
impl fmt::Display for Topology {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let underlay = |f: &mut fmt::Formatter<'_>, mtu, ipv6| {
            if mtu != DEFAULT_MTU {
                write!(f, ", mtu: {mtu}")?;
            }
            writeln!(f, "{}}}", if ipv6 { ", underlay: UDP/IPv6" } else { "" })
        };
        writeln!(f, "ASes:")?;
        for n in &self.networks {
            write!(f, "  \"{}\": {{", n.isd_as)?;
            let roles = [
                ("core", n.core),
                ("voting", n.voting),
                ("authoritative", n.authoritative),
                ("issuing", n.issuing),
            ];
            for (role, _) in roles.iter().filter(|(_, held)| *held) {
                write!(f, "{role}: true, ")?;
            }
            if n.cert_issuer != n.isd_as {
                write!(f, "cert_issuer: \"{}\", ", n.cert_issuer)?;
            }
            if n.replicas != parse::DEFAULT_REPLICAS {
                write!(f, "replicas: {}, ", n.replicas)?;
            }
            if n.dispatched_ports != PortRange::ALL {
                write!(f, "dispatched_ports: \"{}\", ", n.dispatched_ports)?;
            }
            write!(f, "endpoints: {}", n.endpoints)?;
            underlay(f, n.mtu, n.ipv6)?;
        }
        writeln!(f, "links:")?;
        for link in &self.links {
            let [a, b] = [&link.a, &link.b].map(|e| format!("{}-{}#{}", e.isd_as, e.router, e.id));
            let kind = format!("{:?}", link.kind).to_uppercase();
            let latency = link.latency_ms;
            write!(f, "  - {{a: \"{a}\", b: \"{b}\", linkAtoB: {kind}, latency_ms: {latency}")?;
            let Capacity { bandwidth_mbit, queue_ms } = link.capacity;
            for (key, value) in [("bandwidth_mbit", bandwidth_mbit), ("queue_ms", queue_ms)] {
                value.map_or(Ok(()), |value| write!(f, ", {key}: {value}"))?;
            }
            underlay(f, link.mtu, link.ipv6)?;
        }
        Ok(())
    }
}

impl fmt::Display for LinkEnd {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}#{}", self.isd_as, self.id)
    }
}

/// A router tag, as in `1-ff00:0:110-A#1`, is allowed and dropped.
impl FromStr for LinkEnd {
    type Err = String;
    fn from_str(text: &str) -> Result<LinkEnd, String> {
        match parse::end(text)? {
            (isd_as, _, Some(id)) => Ok(LinkEnd { isd_as, id }),
            _ => Err(format!("{text:?} names no interface; write it as \"{text}#1\"")),
        }
    }
}

impl From<LinkEnd> for String {
    fn from(end: LinkEnd) -> String {
        end.to_string()
    }
}

impl TryFrom<String> for LinkEnd {
    type Error = String;
    fn try_from(text: String) -> Result<LinkEnd, String> {
        text.parse()
    }
}
