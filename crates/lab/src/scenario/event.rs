//! The events of a scenario.

use serde::{Deserialize, Serialize};
use tessa_wire::{Isd, IsdAs};

use super::parse_event::RawEvent;
use super::{Direction, Line};
use crate::input::{InputError, Source};
use crate::topology::{Capacity, LinkEnd, Topology};

/// Something that happens during a run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Event {
    /// Seconds after time 0.
    pub at_s: f64,
    /// When it is undone. Without this it lasts.
    pub for_s: Option<f64>,
    /// What happens.
    pub action: Action,
}

/// What an event does.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    /// Drops everything on a link, and on the next busiest until `min_endpoints` senders are hit.
    Cut { link: LinkChoice, one_way: bool, min_endpoints: Option<u32> },
    /// Mistreats a link's packets.
    Degrade { link: LinkChoice, one_way: bool, how: Degradation },
    /// So many of the busiest links drop everything one way, in bursts.
    Noise { links: u32, burst_ms: f64, every_s: f64 },
    /// SIGKILL, and after `for_s` a restart on `disk`.
    Kill { nodes: NodeChoice, disk: Disk },
    /// SIGSTOP, then SIGCONT.
    Pause { nodes: NodeChoice },
    /// Cuts the nodes off from every other router and replica.
    Isolate { nodes: NodeChoice },
    /// SIGSTOP and SIGCONT, again and again.
    Stall { nodes: NodeChoice, stall_ms: f64, every_s: f64 },
    /// The nodes together get this `share` of the processor time that they used before.
    Starve { nodes: NodeChoice, share: f64 },
    /// Changes machines' lines. With a `share`, each gets that much of the bytes that it carried before.
    Line { nodes: NodeChoice, direction: Option<Direction>, line: Line, share: Option<f64> },
    /// Machines lose all datagrams, both ways, in bursts.
    Drop { nodes: NodeChoice, burst_ms: f64, every_s: f64 },
    /// Shifts the nodes' wall clocks.
    SkewClock { nodes: NodeChoice, offset_s: f64 },
    /// So many endpoints each look up every peer afresh, at once.
    Stampede { endpoints: u32 },
    /// The replicas put bad segments into their answers.
    Lie { nodes: NodeChoice },
    /// A member offers distinct segments as beacons and registrations.
    Flood { from: IsdAs, segments_per_s: f64, kind: FloodKind },
    /// A new TRC replaces a domain's roots.
    Rollover { isd: Isd, grace_s: u32, new_keys: bool },
}

/// Which link an event hits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LinkChoice {
    /// The link with this end.
    End(LinkEnd),
    /// The link that the most endpoints sent over in the last 5 s.
    Busiest { core_only: bool },
    /// One drawn from the links in use.
    Any { core_only: bool },
}

/// Which nodes an event hits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeChoice {
    /// Names, with `*` as a wildcard.
    Named(Vec<String>),
    /// The router that the most endpoints sent through in the last 5 s.
    BusiestRouter,
    /// Every node on that router's machine, in a lab on many machines.
    BusiestMachine,
    /// Every node on the scenario's machines at these positions.
    Machines(Vec<usize>),
}

/// What a degraded link does. The first five are shares of its packets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Degradation {
    /// Dropped.
    pub loss: f64,
    /// Damaged.
    pub corrupt: f64,
    /// Sent twice.
    pub duplicate: f64,
    /// Held back.
    pub reorder: f64,
    /// With a later hop field altered.
    pub bad_hop: f64,
    /// Added to the link's latency.
    pub delay_ms: f64,
    /// Larger packets vanish.
    pub mtu: Option<u16>,
    /// Larger IP packets vanish, with all that they carry.
    #[serde(default)]
    pub datagram_mtu: Option<u16>,
    /// In place of the link's own rate and queue.
    #[serde(default)]
    pub capacity: Capacity,
    /// Spares BFD, SCMP and control traffic.
    pub hostile: bool,
}

/// Bursts in which a link drops everything one way.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Noise {
    /// How long each lasts.
    pub burst_ms: f64,
    /// The mean time between two on one link.
    pub every_s: f64,
    /// Fixes their times.
    pub seed: u64,
}

/// Times in which nodes stand still.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stalls {
    /// How long each lasts.
    pub stall_ms: f64,
    /// The mean time from the start of one to that of the next.
    pub every_s: f64,
    /// Fixes their times.
    pub seed: u64,
}

/// What a killed node finds on its disk when it starts again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Disk {
    /// What it left.
    #[default]
    Kept,
    /// Nothing.
    Empty,
    /// What was there at time 0.
    Old,
}

/// What a flood offers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum FloodKind {
    /// Properly signed segments.
    #[default]
    Valid,
    /// Signed with a key that nobody certified.
    Forged,
    /// Changed after signing.
    Tampered,
    /// Past their expiry.
    Expired,
}

impl Event {
    /// Checks one event, such as `{do: cut, link: "1-ff00:0:110#1"}`, that is to be played now.
    pub fn parse(text: &str, topology: &Topology) -> Result<Event, InputError> {
        let source = Source("the event");
        source.parse::<RawEvent>(text)?.check(source, topology, &[], None)
    }
}

impl Action {
    /// The word after `do`.
    pub fn name(&self) -> &'static str {
        match self {
            Action::Cut { .. } => "cut",
            Action::Degrade { .. } => "degrade",
            Action::Noise { .. } => "noise",
            Action::Kill { .. } => "kill",
            Action::Pause { .. } => "pause",
            Action::Isolate { .. } => "isolate",
            Action::Stall { .. } => "stall",
            Action::Starve { .. } => "starve",
            Action::Line { .. } => "line",
            Action::Drop { .. } => "drop",
            Action::SkewClock { .. } => "skew_clock",
            Action::Stampede { .. } => "stampede",
            Action::Lie { .. } => "lie",
            Action::Flood { .. } => "flood",
            Action::Rollover { .. } => "rollover",
        }
    }

    /// Whether it makes a machine slow.
    pub fn slows(&self) -> bool {
        use Action::{Drop, Line, Stall, Starve};
        matches!(self, Stall { .. } | Starve { .. } | Line { .. } | Drop { .. })
    }

    /// Whether it only fits lines to their load. That is background, and harms no machine.
    pub fn is_roomy_line(&self) -> bool {
        let Action::Line { line, share: Some(share), .. } = self else { return false };
        *share >= 1.0 && line.datagrams_per_s.is_none()
    }

    /// Whether it goes by what was used before it.
    pub fn has_share(&self) -> bool {
        matches!(self, Action::Starve { .. } | Action::Line { share: Some(_), .. })
    }

    /// The link that it hits, if it hits one.
    pub fn link(&self) -> Option<LinkChoice> {
        match self {
            Action::Cut { link, .. } | Action::Degrade { link, .. } => Some(*link),
            _ => None,
        }
    }

    /// The nodes that it hits, if it hits any.
    pub fn nodes(&self) -> Option<&NodeChoice> {
        match self {
            Action::Kill { nodes, .. }
            | Action::Pause { nodes }
            | Action::Isolate { nodes }
            | Action::Stall { nodes, .. }
            | Action::Starve { nodes, .. }
            | Action::Line { nodes, .. }
            | Action::Drop { nodes, .. }
            | Action::SkewClock { nodes, .. }
            | Action::Lie { nodes } => Some(nodes),
            _ => None,
        }
    }
}
