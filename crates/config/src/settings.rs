//! `tessa.json`: what SCION's topology has no place for.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessa_wire::{IfId, Isd};

use crate::unique::unique;
use crate::{Bic, Topology};

const VERSION: u32 = 1;
/// What carriers' shapers commonly buffer, and the lab's lines.
const USUAL_QUEUE_MS: f64 = 50.0;
const USUAL_LONGEST_WAIT_MS: f64 = 32.0;

fn is_usual_longest_wait(ms: &f64) -> bool {
    *ms == USUAL_LONGEST_WAIT_MS
}

/// A member's settings. Every key is optional.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// The file format's version.
    pub version: u32,
    /// Whether to put several packets in one datagram where the other end agrees.
    pub bundles: bool,
    /// The largest IP packet that the underlay carries whole. Bundles stay within it, and on a link
    /// within that link's `mtu` too.
    pub underlay_mtu: u16,
    /// Interfaces whose lines carry `underlay_mtu` although their `mtu` is less.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub wide_lines: BTreeSet<IfId>,
    /// How long a busy router or host lets packets gather. It saves wake-ups and datagrams, at the
    /// price of that much delay at each hop, so it is for machines that are short of either
    /// (journal/batching.md).
    pub batch_wait_ms: f64,
    /// Whether that wait grows as the machine fills. It keeps a lab of thousands of
    /// nodes on one machine from tipping over; elsewhere an unrelated job would slow every payment
    /// (journal/batching.md).
    pub batch_wait_grows: bool,
    /// How far it grows. Only a machine with many nodes for each core gains from more than the default, and
    /// every wait on a path comes out of the second in which a flow must leave a failed link
    /// (journal/growing-batches.md).
    #[serde(skip_serializing_if = "is_usual_longest_wait")]
    pub longest_batch_wait_ms: f64,
    /// How long the segments that this member originates last.
    pub segment_lifetime_s: f64,
    /// Each link's one-way delay, which beacons announce.
    #[serde(skip_serializing_if = "BTreeMap::is_empty", deserialize_with = "unique")]
    pub latency_ms: BTreeMap<IfId, f64>,
    /// The rate at which each line carries what we send, counting whole IP packets. A router reports
    /// the queue only of a link that is listed here.
    #[serde(skip_serializing_if = "BTreeMap::is_empty", deserialize_with = "unique")]
    pub bandwidth_mbit: BTreeMap<IfId, f64>,
    /// The longest that such a line lets a packet wait before it drops it. 50 unless set.
    #[serde(skip_serializing_if = "BTreeMap::is_empty", deserialize_with = "unique")]
    pub queue_ms: BTreeMap<IfId, f64>,
    /// Interfaces to announce as down while they still forward.
    pub drained: BTreeSet<IfId>,
    /// The address that hosts bind. By default, the one that leads to the first router.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub host_ip: Option<IpAddr>,
    /// For each of these BICs, the only domain whose word on it counts.
    #[serde(skip_serializing_if = "BTreeMap::is_empty", deserialize_with = "unique")]
    pub pinned_bics: BTreeMap<Bic, Isd>,
    /// Per router or replica, by its name in the topology.
    #[serde(deserialize_with = "unique")]
    pub nodes: BTreeMap<String, NodeSettings>,
}

/// The settings of one router or replica.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NodeSettings {
    /// Where it serves metrics, health and status.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub metrics: Option<SocketAddr>,
    /// Where it keeps its data, absolute or relative to the member's folder.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub data_dir: Option<PathBuf>,
    /// How many threads a router forwards with. Unless set, one for each core, up to 8.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub threads: Option<std::num::NonZeroUsize>,
    /// The ports that a router may open to spread a heavy link over its threads. Any, unless set.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lane_ports: Option<crate::PortRange>,
}

impl Default for Settings {
    fn default() -> Settings {
        Settings {
            version: VERSION,
            bundles: true,
            underlay_mtu: 1500,
            wide_lines: BTreeSet::new(),
            batch_wait_ms: 0.0,
            batch_wait_grows: false,
            longest_batch_wait_ms: USUAL_LONGEST_WAIT_MS,
            segment_lifetime_s: 21_600.0,
            latency_ms: BTreeMap::new(),
            bandwidth_mbit: BTreeMap::new(),
            queue_ms: BTreeMap::new(),
            drained: BTreeSet::new(),
            host_ip: None,
            pinned_bics: BTreeMap::new(),
            nodes: BTreeMap::new(),
        }
    }
}

impl Settings {
    /// The most that `batch_wait_ms` may be. Small machines whose network takes their own cores gain from 20
    /// (journal/a-fleet-for-the-peak.md).
    pub const MOST_BATCH_WAIT_MS: u8 = 24;

    /// `batch_wait_ms` as a duration.
    pub fn batch_wait(&self) -> Duration {
        Duration::from_secs_f64(self.batch_wait_ms / 1e3)
    }

    /// The batching wait on a full machine.
    pub fn longest_batch_wait(&self) -> Duration {
        let grows = self.batch_wait_grows && self.batch_wait_ms > 0.0;
        let ms = if grows { self.longest_batch_wait_ms } else { 0.0 };
        Duration::from_secs_f64(ms / 1e3).max(self.batch_wait())
    }

    /// What a host takes each router to add to a round trip, when it chooses a path. Routers are expected to wait as the
    /// host does. A peer keeps its path while the load changes, so a wait that grows counts as on a busy machine
    /// (journal/counting-routers.md).
    pub fn router_delay(&self) -> Duration {
        self.batch_wait().max(self.longest_batch_wait() / 4)
    }

    /// `segment_lifetime_s` as a duration.
    pub fn segment_lifetime(&self) -> Duration {
        Duration::from_secs_f64(self.segment_lifetime_s)
    }

    /// The announced delay of the link at `interface`; zero if none is set.
    pub fn latency(&self, interface: IfId) -> Duration {
        Duration::from_secs_f64(self.latency_ms.get(&interface).map_or(0.0, |ms| ms / 1e3))
    }

    /// The rate in Mbit/s of the line at `interface`, and the depth of its queue, if the rate is set.
    pub fn line(&self, interface: IfId) -> Option<(f64, Duration)> {
        let depth_ms = self.queue_ms.get(&interface).unwrap_or(&USUAL_QUEUE_MS);
        Some((*self.bandwidth_mbit.get(&interface)?, Duration::from_secs_f64(depth_ms / 1e3)))
    }

    pub(crate) fn check(&self, topology: &Topology) -> Result<(), String> {
        if self.version != VERSION {
            return Err(format!("has version {}; this release reads {VERSION}", self.version));
        }
        let most = f64::from(Settings::MOST_BATCH_WAIT_MS);
        if self.batch_wait_ms != 0.0 && !(0.2..=most).contains(&self.batch_wait_ms) {
            return Err(format!("batch_wait_ms must be 0, or from 0.2 to {most}"));
        }
        if !(12.0..=48.0).contains(&self.longest_batch_wait_ms) {
            return Err("longest_batch_wait_ms must be from 12 to 48".to_owned());
        }
        if self.underlay_mtu < 1280 {
            return Err(format!("underlay_mtu is {}; the least is 1280", self.underlay_mtu));
        }
        if !(10.0..=86_400.0).contains(&self.segment_lifetime_s) {
            return Err("segment_lifetime_s must be from 10 to 86400".to_owned());
        }
        let ranges = [
            ("latency_ms", &self.latency_ms, 0.0, 6e4),
            ("bandwidth_mbit", &self.bandwidth_mbit, 0.001, 1e7),
            ("queue_ms", &self.queue_ms, 0.0, 6e4),
        ];
        for (key, values, least, most) in ranges {
            if let Some((id, _)) = values.iter().find(|(_, it)| !(least..=most).contains(*it)) {
                return Err(format!("{key} of interface {id} must be from {least} to {most}"));
            }
        }
        if let Some(id) = self.queue_ms.keys().find(|id| !self.bandwidth_mbit.contains_key(id)) {
            return Err(format!("queue_ms of interface {id} needs its bandwidth_mbit"));
        }
        let named = [
            ("drained", &self.drained),
            ("wide_lines", &self.wide_lines),
            ("bandwidth_mbit", &self.bandwidth_mbit.keys().copied().collect()),
        ];
        for (key, ids) in named {
            if let Some(id) = ids.iter().find(|id| topology.interface(**id).is_none()) {
                return Err(format!("{key} names interface {id}, which topology.json lacks"));
            }
        }
        let known =
            |name| topology.router(name).is_some() || topology.replica_index(name).is_some();
        match self.nodes.keys().find(|name| !known(name.as_str())) {
            Some(name) => Err(format!("nodes names {name:?}, which topology.json lacks")),
            None => Ok(()),
        }
    }
}
