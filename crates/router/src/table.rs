//! What one router needs of its member's configuration, laid out for forwarding.

use std::net::SocketAddr;

use tessa_config::{Bfd, Interface, PortRange, Settings, Topology};
use tessa_underlay::{LineQueue, SocketPair};
use tessa_wire::status::StatusKey;
use tessa_wire::{HopField, HopKey, IfId, InfoField, IsdAs, LinkTo};

/// The socket that hosts, replicas and the member's other routers talk to. Link `n` of our own
/// has socket `n + 1`. After those comes a place for the lane of each link, a sibling's too.
pub(crate) const INTERNAL: usize = 0;

/// One router's forwarding table.
#[derive(Debug)]
pub struct Table {
    pub(crate) isd_as: IsdAs,
    pub(crate) addr: SocketAddr,
    /// What segments call this router.
    pub(crate) tag: u16,
    pub(crate) keys: Keys,
    pub(crate) ports: PortRange,
    pub(crate) replicas: Vec<SocketAddr>,
    /// Our own links, then one to each of the member's other routers.
    pub(crate) links: Vec<Link>,
    own_links: usize,
    /// By interface number.
    exits: Vec<Option<Exit>>,
}

/// A router's secrets.
#[derive(Clone, Debug)]
pub struct Keys {
    /// Makes and checks hop fields.
    pub current: HopKey,
    /// Also accepted, during a rotation.
    pub other: Option<HopKey>,
    /// Authenticates link reports to the replicas. Stock control services ask for none.
    pub status: Option<StatusKey>,
}

impl Keys {
    #[inline]
    pub(crate) fn verify(&self, info: &InfoField, hop: &HopField) -> bool {
        self.current.verify(info, hop)
            || self.other.as_ref().is_some_and(|key| key.verify(info, hop))
    }
}

/// The way to another router.
#[derive(Clone, Debug)]
pub(crate) struct Link {
    pub route: SocketPair,
    pub far: Far,
    /// Its queue while it is empty, if its rate is known.
    pub queue: Option<LineQueue>,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Far {
    /// A neighbour's router.
    Neighbour(Interface),
    /// Another of this member's routers, by name.
    Sibling(String),
}

impl Link {
    #[inline]
    pub fn interface(&self) -> Option<&Interface> {
        match &self.far {
            Far::Neighbour(interface) => Some(interface),
            Far::Sibling(_) => None,
        }
    }

    /// What makes it the same link after a reload. A zone's number changes when its device is made anew.
    pub fn ends(&self) -> impl PartialEq + use<> {
        let place = |addr: SocketAddr| (addr.ip(), addr.port());
        (place(self.route.remote), self.interface().map(|i| (i.id, place(i.local), i.isd_as)))
    }

    pub fn bfd(&self) -> Bfd {
        self.interface().map_or(Bfd::default(), |interface| interface.bfd)
    }
}

/// How to reach one of the member's interfaces.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Exit {
    /// Ours, or the one to the router that owns the interface.
    pub link: usize,
    pub link_to: LinkTo,
}

/// Who handed us a packet.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Sender<'a> {
    /// A host or a replica.
    Host,
    /// Another of the member's routers, over that link.
    Sibling(usize),
    /// A neighbour, over that link.
    Outside(usize, &'a Interface),
}

impl Sender<'_> {
    #[inline]
    pub fn link(self) -> Option<usize> {
        match self {
            Sender::Host => None,
            Sender::Sibling(link) | Sender::Outside(link, _) => Some(link),
        }
    }

    #[inline]
    pub fn is_outside(self) -> bool {
        matches!(self, Sender::Outside(..))
    }
}

impl Table {
    /// The table of the router called `name`, if the topology has one.
    pub fn new(topology: &Topology, name: &str, keys: Keys) -> Option<Table> {
        let us = topology.router(name)?;
        let highest = topology.interfaces().map(|interface| interface.id).max().unwrap_or(0);
        let mut exits = vec![None; usize::from(highest) + 1];
        let mut links = Vec::new();
        let mut add = |link: Link, interfaces: &[Interface]| {
            for Interface { id, link_to, .. } in interfaces {
                exits[usize::from(*id)] = Some(Exit { link: links.len(), link_to: *link_to });
            }
            links.push(link);
        };
        for (index, interface) in us.interfaces.iter().enumerate() {
            let route = SocketPair { socket: index + 1, remote: interface.remote };
            add(
                Link { route, far: Far::Neighbour(interface.clone()), queue: None },
                std::slice::from_ref(interface),
            );
        }
        for sibling in topology.routers.iter().filter(|router| router.name != name) {
            let route = SocketPair { socket: INTERNAL, remote: sibling.internal_addr };
            add(
                Link { route, far: Far::Sibling(sibling.name.clone()), queue: None },
                &sibling.interfaces,
            );
        }
        Some(Table {
            isd_as: topology.isd_as,
            addr: us.internal_addr,
            tag: us.tag(),
            keys,
            ports: topology.dispatched_ports,
            replicas: topology.replicas.iter().map(|replica| replica.addr).collect(),
            links,
            own_links: us.interfaces.len(),
            exits,
        })
    }

    /// The same, with the rates that `settings` give its links.
    pub fn with_lines(mut self, settings: &Settings) -> Table {
        for link in &mut self.links {
            let line = link.interface().and_then(|interface| settings.line(interface.id));
            link.queue = line.map(|(mbit, depth)| LineQueue::new(mbit, depth));
        }
        self
    }

    /// Whether the rate of any link is known.
    pub(crate) fn has_rates(&self) -> bool {
        self.links.iter().any(|link| link.queue.is_some())
    }

    /// Our address on `link`.
    pub(crate) fn near_end(&self, link: &Link) -> SocketAddr {
        link.interface().map_or(self.addr, |interface| interface.local)
    }

    /// Whether any of the router's own sockets has this port.
    pub(crate) fn needs_port(&self, port: u16) -> bool {
        self.addr.port() == port || self.links.iter().any(|link| self.near_end(link).port() == port)
    }

    #[inline]
    pub(crate) fn lane_socket(&self, link: usize) -> usize {
        self.own_links + 1 + link
    }

    /// The link whose lane has this socket, unless it is one of the router's own.
    #[inline]
    pub(crate) fn lane_link(&self, socket: usize) -> Option<usize> {
        socket.checked_sub(self.lane_socket(0))
    }

    /// The link that has this socket to itself, or for a lane.
    pub(crate) fn link_at(&self, socket: usize) -> Option<usize> {
        self.lane_link(socket).or(socket.checked_sub(INTERNAL + 1))
    }

    pub(crate) fn warm(&self) {
        tessa_underlay::prefetch_each(self.links.iter());
        tessa_underlay::prefetch(&self.exits[..self.exits.len().min(128)]);
    }

    #[inline]
    pub(crate) fn exit(&self, interface: IfId) -> Option<Exit> {
        *self.exits.get(usize::from(interface))?
    }

    #[inline]
    pub(crate) fn sender(&self, route: SocketPair) -> Sender<'_> {
        let own = route.socket.checked_sub(1);
        match own.and_then(|link| Some((link, self.links.get(link)?.interface()?))) {
            Some((link, interface)) => Sender::Outside(link, interface),
            None => (self.siblings().position(|addr| addr == route.remote))
                .map_or(Sender::Host, |at| Sender::Sibling(self.own_links + at)),
        }
    }

    /// The addresses of the member's other routers.
    #[inline]
    pub(crate) fn siblings(&self) -> impl Iterator<Item = SocketAddr> {
        self.links[self.own_links..].iter().map(|link| link.route.remote)
    }
}
