//! What the member's processes say of themselves.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::thread;

use serde::Deserialize;
use tessa_clock::Clock;
use tessa_config::Member;
use tessa_wire::{IfId, IsdAs, LinkTo};

/// The status of each router and replica that answered, by name.
#[derive(Default)]
pub(crate) struct Evidence(pub BTreeMap<String, Status>);

/// The keys of `/status` that matter here. Routers and replicas each fill in their own.
#[derive(Default, Deserialize)]
#[serde(default)]
pub(crate) struct Status {
    pub alarms: Vec<String>,
    pub interfaces: Vec<InterfaceStatus>,
    pub siblings: Vec<Sibling>,
    pub neighbours: Vec<Neighbour>,
    pub silent_routers: Option<Vec<String>>,
    pub untrusted_peers: Vec<IsdAs>,
    pub certificate_trusted: Option<bool>,
    pub clock_ok: Option<bool>,
    wall_ns: Option<u64>,
    /// How far its clock is ahead of ours, less what the round trip could explain.
    #[serde(skip)]
    pub lead_s: f64,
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
}

/// A replica's view of another.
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
    pub clock_offset_ms: Option<f64>,
}

impl Evidence {
    /// Asks all processes at once, so that a frozen one costs one timeout.
    pub fn gather(member: &Member, clock: &Clock) -> Evidence {
        let routers = member.topology.routers.iter().map(|router| &router.name);
        let names = routers.chain(member.topology.replicas.iter().map(|replica| &replica.name));
        thread::scope(|scope| {
            let ask = |name| {
                scope.spawn(move || {
                    Some((String::clone(name), ask(member.metrics_addr(name)?, clock)?))
                })
            };
            let asking: Vec<_> = names.map(ask).collect();
            Evidence(asking.into_iter().filter_map(|thread| thread.join().ok()?).collect())
        })
    }

    /// What the replicas know of the neighbour at `id`.
    pub fn neighbour(&self, id: IfId) -> impl Iterator<Item = &Neighbour> {
        self.0.values().flat_map(|status| &status.neighbours).filter(move |view| view.id == id)
    }
}

fn ask(addr: SocketAddr, clock: &Clock) -> Option<Status> {
    let before = clock.now().wall.0;
    let mut status: Status = serde_json::from_str(&tessa_ops::get(addr, "/status").ok()?).ok()?;
    let after = clock.now().wall.0.max(before);
    status.lead_s =
        status.wall_ns.map_or(0.0, |at| (at as f64 - at.clamp(before, after) as f64) / 1e9);
    Some(status)
}
