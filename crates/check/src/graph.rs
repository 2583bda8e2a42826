//! The networks and links of a topology, as the checker sees them.

use std::fmt;
use std::str::FromStr;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};

/// A topology. Networks and links are known by their positions in the lists it was made from.
#[derive(Clone, Debug)]
pub struct Graph {
    networks: Vec<Name>,
    links: Vec<Link>,
    positions: HashMap<Name, usize>,
    exits: Vec<Vec<Exit>>,
    by_end: HashMap<End, Exit>,
}

/// One link.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Link {
    /// The first end: the parent, on a [`Kind::Child`] link.
    pub a: End,
    /// The second end.
    pub b: End,
    /// What `b` is to `a`.
    pub kind: Kind,
    /// One way.
    pub latency_us: u32,
}

/// What the far end of a link is to the near one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Kind {
    /// Another core.
    Core,
    /// A provider.
    Parent,
    /// A customer.
    Child,
    /// A peer.
    Peer,
}

/// One interface of one network.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct End(pub Name, pub u16);

/// A link, seen from one of its ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Exit {
    /// The link's position.
    pub link: usize,
    /// Twice that, plus one if it is seen from its second end.
    pub slot: u32,
    /// Where a packet leaves.
    pub from: End,
    /// Where it arrives.
    pub to: End,
    /// The position of the network that it leaves.
    pub from_network: usize,
    /// The position of the network where it arrives.
    pub to_network: usize,
    /// What that network is to this one.
    pub kind: Kind,
}

impl Exit {
    /// The same link, seen from its other end.
    pub fn reversed(&self) -> Exit {
        let kind = match self.kind {
            Kind::Parent => Kind::Child,
            Kind::Child => Kind::Parent,
            same => same,
        };
        let (from_network, to_network) = (self.to_network, self.from_network);
        Exit {
            link: self.link,
            slot: self.slot ^ 1,
            from: self.to,
            to: self.from,
            from_network,
            to_network,
            kind,
        }
    }
}

impl Graph {
    /// Links that name a network outside `networks` lead nowhere.
    pub fn new(networks: Vec<Name>, links: Vec<Link>) -> Graph {
        let positions: HashMap<_, _> = networks.iter().enumerate().map(|(i, n)| (*n, i)).collect();
        let mut exits = vec![Vec::new(); networks.len()];
        let mut by_end = HashMap::default();
        for (link, &Link { a, b, kind, .. }) in links.iter().enumerate() {
            let (Some(&at_a), Some(&at_b)) = (positions.get(&a.0), positions.get(&b.0)) else {
                continue;
            };
            let out = Exit {
                link,
                slot: 2 * link as u32,
                from: a,
                to: b,
                from_network: at_a,
                to_network: at_b,
                kind,
            };
            for exit in [out, out.reversed()] {
                exits[exit.from_network].push(exit);
                by_end.insert(exit.from, exit);
            }
        }
        Graph { networks, links, positions, exits, by_end }
    }

    /// Every network.
    pub fn networks(&self) -> &[Name] {
        &self.networks
    }

    /// Every link.
    pub fn links(&self) -> &[Link] {
        &self.links
    }

    /// The position of a network.
    pub fn position(&self, name: Name) -> Option<usize> {
        self.positions.get(&name).copied()
    }

    /// The links of the network at `position`.
    pub fn exits(&self, position: usize) -> &[Exit] {
        &self.exits[position]
    }

    /// The link that starts at the end with this number: see [`Exit::slot`].
    pub fn exit_at(&self, slot: u32) -> Option<Exit> {
        let link = self.links.get(slot as usize / 2)?;
        self.exit(if slot.is_multiple_of(2) { link.a } else { link.b })
    }

    /// The link that starts at `end`.
    pub fn exit(&self, end: End) -> Option<Exit> {
        self.by_end.get(&end).copied()
    }
}

/// An ISD-AS, in its 64-bit form.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Name(pub u64);

impl Name {
    /// The trust domain.
    pub fn domain(self) -> u16 {
        (self.0 >> 48) as u16
    }

    /// The AS number.
    pub fn number(self) -> u64 {
        self.0 << 16 >> 16
    }
}

impl FromStr for Name {
    type Err = String;
    fn from_str(text: &str) -> Result<Name, String> {
        let parse = || {
            let (domain, rest) = text.split_once('-')?;
            let groups: Vec<_> = rest.split(':').map(|g| u16::from_str_radix(g, 16)).collect();
            let number = match groups[..] {
                [Ok(a), Ok(b), Ok(c)] => u64::from(a) << 32 | u64::from(b) << 16 | u64::from(c),
                _ => rest.parse::<u32>().ok()?.into(),
            };
            Some(Name(u64::from(domain.parse::<u16>().ok()?) << 48 | number))
        };
        parse().ok_or_else(|| format!("{text:?} is not an ISD-AS"))
    }
}

impl TryFrom<String> for Name {
    type Error = String;
    fn try_from(text: String) -> Result<Name, String> {
        text.parse()
    }
}

impl From<Name> for String {
    fn from(name: Name) -> String {
        name.to_string()
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let n = self.number();
        if n >> 32 == 0 {
            write!(f, "{}-{n}", self.domain())
        } else {
            write!(f, "{}-{:x}:{:x}:{:x}", self.domain(), n >> 32, (n >> 16) as u16, n as u16)
        }
    }
}

impl fmt::Debug for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl fmt::Display for End {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}#{}", self.0, self.1)
    }
}

/// Two domains with two cores each, members under them, and a peering link between the domains.
#[cfg(test)]
pub(crate) fn example() -> Graph {
    let names = ["1-1", "1-2", "1-11", "1-12", "1-13", "2-1", "2-2", "2-11"];
    let end = |name: &str, id| End(name.parse().unwrap(), id);
    let links = [
        ("1-1", 1, "1-2", 1, Kind::Core),
        ("1-1", 2, "2-1", 1, Kind::Core),
        ("1-2", 2, "2-2", 1, Kind::Core),
        ("2-1", 2, "2-2", 2, Kind::Core),
        ("1-1", 3, "1-11", 1, Kind::Child),
        ("1-11", 2, "1-12", 1, Kind::Child),
        ("1-11", 3, "1-13", 1, Kind::Child),
        ("2-2", 3, "2-11", 1, Kind::Child),
        ("1-11", 4, "2-11", 2, Kind::Peer),
    ];
    let links =
        links.map(|(a, i, b, j, kind)| Link { a: end(a, i), b: end(b, j), kind, latency_us: 1000 });
    Graph::new(names.map(|name| name.parse().unwrap()).to_vec(), links.to_vec())
}
