//! What the member's processes say of themselves.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr, TcpStream, UdpSocket};
use std::thread;
use std::time::Duration;

use serde::Deserialize;
use tessa_clock::Clock;
use tessa_config::{Member, Router};
use tessa_ops::metric_sum;
use tessa_wire::{IfId, IsdAs, LinkTo};

use crate::traceroute::{self, Reply};

/// How long a replica's machine has to accept a connection.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Evidence {
    /// Each router and replica that answered, by name.
    pub nodes: BTreeMap<String, Status>,
    /// Those that took the question and gave no answer.
    pub frozen: BTreeSet<String>,
    /// Replicas whose pages cannot be read from here, but that take hosts' connections.
    pub listening: BTreeSet<String>,
    /// Routers whose pages cannot be read from here, and what came of a packet to each.
    pub forwarding: BTreeMap<String, Reply>,
}

/// The keys of `/status` that matter here. Routers and replicas each fill in their own.
#[derive(Default, Deserialize)]
#[serde(default)]
pub(crate) struct Status {
    /// Its address in topology.json.
    node_address: Option<SocketAddr>,
    pub alarms: Vec<String>,
    pub interfaces: Vec<InterfaceStatus>,
    pub siblings: Vec<Sibling>,
    pub neighbours: Vec<Neighbour>,
    neighbour_clocks: Vec<NeighbourClock>,
    pub silent_routers: Option<Vec<String>>,
    pub trusted_peers: Vec<IsdAs>,
    pub untrusted_peers: Vec<IsdAs>,
    certificate_trusted: Option<bool>,
    pub clock_ok: Option<bool>,
    /// The fingerprint of the key that a replica uses, or of those that a router accepts.
    pub forwarding_keys: Vec<u32>,
    pub links_down: Vec<IfId>,
    links_drained: Vec<IfId>,
    links_answering_probes: Vec<IfId>,
    links_refusing_probes: Vec<IfId>,
    pub neighbours_links_down: BTreeMap<IsdAs, Vec<IfId>>,
    pub revoked_keys: Vec<String>,
    /// The own member's, each with its time in Unix nanoseconds.
    pub revoked_addresses: Vec<(std::net::IpAddr, u64)>,
    /// No grant counts that the member has signed by then.
    pub grants_end_up_to: Option<u64>,
    pub version: Option<String>,
    pub commit: Option<String>,
    banned: Vec<IsdAs>,
    has_segments: Option<bool>,
    wall_ns: Option<u64>,
    /// How far its clock is ahead of ours, less what the round trip could explain.
    #[serde(skip)]
    pub lead_s: f64,
    /// These two are from `/metrics`, and 0 if it lacks them.
    #[serde(skip)]
    pub certificate_left_s: f64,
    #[serde(skip)]
    pub receive_buffer_bytes: f64,
}

/// A router's view of one of its interfaces.
#[derive(Deserialize)]
pub(crate) struct InterfaceStatus {
    pub id: IfId,
    pub state: String,
    /// Why it is not up.
    pub cause: Option<String>,
    /// Who last sent BFD over the link, even if it was refused.
    pub bfd_from: Option<IsdAs>,
    pub bfd_from_id: Option<IfId>,
    /// Whether the neighbour's router takes part in measuring it.
    pub loss_measured: Option<bool>,
    /// By direction.
    #[serde(default)]
    pub loss: BTreeMap<Direction, Loss>,
}

/// Seen from the own router.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Direction {
    In,
    Out,
}

/// What became of the packets that went one way over a link.
#[derive(Deserialize)]
pub(crate) struct Loss {
    pub sent: u64,
    pub lost: u64,
    pub ratio: f64,
    pub lossy: bool,
    pub congestion_ratio: f64,
    pub congested: bool,
}

/// A replica's view of another, or a router's.
#[derive(Deserialize)]
pub(crate) struct Sibling {
    pub name: String,
    /// Routers list their siblings too, without this key.
    pub connected: Option<bool>,
}

/// A replica's view of a neighbour, with what that neighbour says of the link.
#[derive(Deserialize)]
pub(crate) struct Neighbour {
    pub id: IfId,
    pub connected: bool,
    pub remote_id: Option<IfId>,
    /// What we are to the neighbour, in its own configuration.
    pub link_to: Option<LinkTo>,
}

/// What came of a replica's questions about a neighbour's clock.
#[derive(Deserialize)]
pub(crate) struct NeighbourClock {
    id: IfId,
    /// The last is overdue.
    silent: bool,
    pub offset_ms: Option<f64>,
}

impl Status {
    /// Whether this replica is connected to the neighbour at `id`, and gets answers.
    pub fn hears_neighbour(&self, id: IfId) -> bool {
        self.neighbours.iter().any(|it| it.id == id && it.connected)
            && !self.neighbour_clocks.iter().any(|it| it.id == id && it.silent)
    }
}

impl Status {
    pub fn is_replica(&self) -> bool {
        self.certificate_trusted.is_some()
    }
}

impl Evidence {
    /// Asks all processes at once, so that a frozen one costs one timeout.
    pub fn gather(member: &Member, clock: &Clock) -> Evidence {
        let routers =
            member.topology.routers.iter().map(|it| (&it.name, it.internal_addr, Some(it)));
        let replicas = member.topology.replicas.iter().map(|it| (&it.name, it.addr, None));
        let examine = |(name, addr, router): (&String, SocketAddr, Option<&Router>)| {
            let status = pages_of(member, name, addr.ip()).map(|pages| ask(pages, clock));
            // Two nodes may have been given one address for their pages.
            let is_another = |status: &Status| status.node_address.is_some_and(|it| it != addr);
            let status = status.filter(|status| !status.as_ref().is_ok_and(is_another));
            let is_unread = !matches!(status, Some(Ok(_)));
            let reply = router
                .filter(|_| is_unread)
                .and_then(|router| traceroute::ask(member, router, clock.now().wall));
            let is_listening = router.is_none()
                && is_unread
                && TcpStream::connect_timeout(&addr, CONNECT_TIMEOUT).is_ok();
            (name.clone(), status, is_listening, reply)
        };
        let mut evidence = Evidence::default();
        thread::scope(|scope| {
            let asking: Vec<_> =
                routers.chain(replicas).map(|it| scope.spawn(move || examine(it))).collect();
            for (name, status, is_listening, reply) in asking.into_iter().flat_map(|it| it.join()) {
                evidence.forwarding.extend(reply.map(|reply| (name.clone(), reply)));
                match status {
                    Some(Ok(status)) => evidence.nodes.extend([(name, status)]),
                    Some(Err(error)) if error.kind() == ErrorKind::WouldBlock => {
                        evidence.frozen.extend([name])
                    }
                    _ => evidence.listening.extend(is_listening.then_some(name)),
                }
            }
        });
        evidence
    }

    /// The replicas that answered.
    pub fn replicas(&self) -> impl Iterator<Item = &Status> {
        self.nodes.values().filter(|status| status.is_replica())
    }

    /// What the replicas know of the neighbour at `id`.
    pub fn neighbour(&self, id: IfId) -> impl Iterator<Item = &Neighbour> {
        self.replicas().flat_map(|status| &status.neighbours).filter(move |view| view.id == id)
    }

    pub fn neighbour_clock(&self, id: IfId) -> impl Iterator<Item = &NeighbourClock> {
        self.replicas().flat_map(|status| &status.neighbour_clocks).filter(move |it| it.id == id)
    }

    pub fn is_banned(&self, member: IsdAs) -> bool {
        self.replicas().any(|status| status.banned.contains(&member))
    }

    /// Whether the member's own link state lists the interface as down.
    pub fn is_declared_down(&self, id: IfId) -> bool {
        self.replicas().any(|status| status.links_down.contains(&id))
    }

    /// Whether a replica runs with the interface drained, if any has answered.
    pub fn is_drained(&self, id: IfId) -> Option<bool> {
        self.replicas().map(|it| it.links_drained.contains(&id)).max()
    }

    /// Whether the link's router answers the replicas' probes with "interface down".
    pub fn refuses_probes(&self, id: IfId) -> bool {
        self.replicas().any(|status| status.links_refusing_probes.contains(&id))
    }

    /// Whether the replicas probe the links of this running router, and nothing comes back over `id`.
    pub fn loses_probes(&self, router: &String, id: IfId) -> bool {
        let probes = |it: &Status| it.silent_routers.iter().flatten().any(|it| it == router);
        self.forwarding.get(router) == Some(&Reply::Runs)
            && self.replicas().any(probes)
            && !self.replicas().any(|status| status.links_answering_probes.contains(&id))
    }

    pub fn has_no_segments(&self) -> bool {
        self.replicas().filter_map(|status| status.has_segments).max() == Some(false)
    }
}

/// Where this machine can read the pages of the node at `ip`. Another machine's loopback address
/// would lead to a process of this one.
pub(crate) fn pages_of(member: &Member, name: &str, ip: IpAddr) -> Option<SocketAddr> {
    let pages = member.metrics_addr(name)?;
    if UdpSocket::bind((ip, 0)).is_ok() {
        Some(pages)
    } else if pages.ip().is_unspecified() {
        Some(SocketAddr::new(ip, pages.port()))
    } else {
        (!pages.ip().is_loopback()).then_some(pages)
    }
}

fn ask(addr: SocketAddr, clock: &Clock) -> io::Result<Status> {
    let before = clock.now().wall.0;
    let mut status: Status = serde_json::from_str(&tessa_ops::get(addr, "/status")?)?;
    let after = clock.now().wall.0.max(before);
    status.lead_s =
        status.wall_ns.map_or(0.0, |at| (at as f64 - at.clamp(before, after) as f64) / 1e9);
    let metrics = tessa_ops::get(addr, "/metrics")?;
    status.certificate_left_s = metric_sum(&metrics, "tessa_certificate_seconds_left");
    status.receive_buffer_bytes = metric_sum(&metrics, "tessa_receive_buffer_bytes");
    Ok(status)
}
