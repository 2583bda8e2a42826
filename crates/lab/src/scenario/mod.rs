//! What a run does: the load, the senders' policies and the events.

mod event;
mod machine;
mod origin;
mod parse;
mod parse_event;
mod shipped;

use std::iter::once;
use std::ops::Range;
use std::path::Path;

pub use event::{
    Action, Degradation, Disk, Event, FloodKind, LinkChoice, NodeChoice, Noise, Stalls,
};
pub use machine::{Direction, Line, MachineSpec};
pub use origin::Origin;
use serde::{Deserialize, Serialize};
pub use shipped::{Shipped, copy_examples};
use tessa_wire::IsdAs;

use crate::input::{self, InputError, Source};
use crate::topology::Topology;

/// A message of at least so many bytes carries its flow and its number.
pub(crate) const NUMBERED_FROM: u32 = 12;

/// A `share` is of what was used in so many seconds before its event.
pub(crate) const SHARE_OF_S: f64 = 1.0;

/// A checked scenario: every name in it matches something in its topology.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Scenario {
    /// The network to play it on.
    pub topology: Topology,
    /// Fixes flows, sizes, send times and every "any".
    pub seed: u64,
    /// How long messages are offered.
    pub duration_s: f64,
    /// How long a segment lives.
    pub segment_lifetime_s: u32,
    /// What the endpoints send.
    pub load: LoadSpec,
    /// The first that matches a sender's network applies.
    pub policies: Vec<PolicyRule>,
    /// In the file's order, which need not be the order in time.
    pub events: Vec<Event>,
    /// The emulated machines. A node that is on none has no line.
    #[serde(default)]
    pub machines: Vec<MachineSpec>,
    /// How long busy nodes let packets gather, unless an option says.
    #[serde(default)]
    pub batch_wait_ms: Option<u8>,
}

/// What the endpoints send.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LoadSpec {
    /// Over all endpoints, open loop.
    pub messages_per_s: f64,
    /// Changes of that rate, in order of time.
    pub steps: Vec<RateStep>,
    /// How many peers in other networks each endpoint sends to.
    pub peers_per_endpoint: u32,
    /// Zipf exponent, for how much an endpoint sends and how often it is a peer.
    pub skew: f64,
    /// The share of peers drawn from the sender's own domain.
    pub same_domain: f64,
    /// Sizes in bytes, with shares that add up to 1.
    pub sizes: Vec<(u32, f64)>,
    /// Uncached lookups by random endpoints.
    pub lookups_per_s: f64,
    /// Flows on top of the rest.
    pub flows: Vec<FlowSpec>,
    /// With `scale_flows`, the rates as written: `messages_per_s`, then each flow's. A new total is
    /// shared out in these proportions. Their sum is over 0.
    #[serde(default)]
    pub proportions: Option<Vec<f64>>,
}

/// From `at_s` on, the rate is `factor` times `messages_per_s`. Before the first step it is 1.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RateStep {
    /// Seconds after time 0.
    pub at_s: f64,
    /// At least 0.
    pub factor: f64,
}

/// A flow from an endpoint of one network to one of another. Flows between the same two share a
/// session.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct FlowSpec {
    /// The sender's network.
    pub from: IsdAs,
    /// The receiver's.
    pub to: IsdAs,
    /// The places of the sender and the receiver among their networks' endpoints, from 0.
    #[serde(default)]
    pub endpoints: [u32; 2],
    /// Its own rate.
    pub messages_per_s: f64,
    /// The size of all its messages, in place of the load's sizes.
    #[serde(default)]
    pub bytes: Option<u32>,
    /// Whether each is sent on two paths at once.
    #[serde(default)]
    pub protected: bool,
}

/// The path policy of the senders in some networks.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PolicyRule {
    /// A zero ISD or AS is a wildcard.
    pub networks: Vec<IsdAs>,
    /// SCION's `acl`; empty allows all.
    pub acl: Vec<String>,
    /// SCION's `sequence`.
    pub sequence: Option<String>,
}

impl LoadSpec {
    /// `messages_per_s`, then each listed flow's rate.
    pub(crate) fn rates(&self) -> impl Iterator<Item = f64> {
        once(self.messages_per_s).chain(self.flows.iter().map(|flow| flow.messages_per_s))
    }

    /// Replaces `messages_per_s`, or with `scale_flows` the total.
    fn set_rate(&mut self, messages_per_s: f64) {
        let Some(proportions) = &self.proportions else {
            self.messages_per_s = messages_per_s;
            return;
        };
        let sum: f64 = proportions.iter().sum();
        let listed = self.flows.iter_mut().map(|flow| &mut flow.messages_per_s);
        for (rate, written) in once(&mut self.messages_per_s).chain(listed).zip(proportions) {
            *rate = written * messages_per_s / sum;
        }
    }

    /// In bytes, leaving aside flows that have a size of their own.
    pub(crate) fn mean_size(&self) -> f64 {
        self.sizes.iter().map(|(size, share)| f64::from(*size) * share).sum()
    }

    /// The size of the shortest message that `flow` may have.
    pub(crate) fn shortest_of(&self, flow: &FlowSpec) -> u32 {
        flow.bytes.or(self.sizes.iter().map(|(size, _)| *size).min()).unwrap_or(0)
    }
}

impl Scenario {
    /// Whether an event hits a whole machine.
    pub(crate) fn hits_a_machine(&self) -> bool {
        self.events.iter().any(|event| event.action.nodes() == Some(&NodeChoice::BusiestMachine))
    }

    /// Whether it has what only a lab on one real machine can play.
    pub(crate) fn emulates_machines(&self) -> bool {
        !self.machines.is_empty() || self.events.iter().any(|event| event.action.slows())
    }

    /// Whether `action` makes the nodes that it hits a harmed machine.
    pub(crate) fn harms_machine(&self, action: &Action) -> bool {
        let stops =
            matches!(action, Action::Kill { .. } | Action::Pause { .. } | Action::Isolate { .. });
        action.slows() && !action.is_roomy_line() || stops && !self.machines.is_empty()
    }

    /// From the start of the first such event to the end of the last, in seconds after time 0.
    pub(crate) fn machines_harmed(&self) -> Option<Range<f64>> {
        let harms = self.events.iter().filter(|event| self.harms_machine(&event.action));
        let end = |it: &Event| (it.at_s + it.for_s.unwrap_or(f64::INFINITY)).min(self.duration_s);
        harms.map(|it| it.at_s..end(it)).reduce(|a, b| a.start.min(b.start)..a.end.max(b.end))
    }

    /// Reads and checks a scenario and the topology that it names.
    pub fn load(path: &Path) -> Result<Scenario, InputError> {
        let folder = path.parent().unwrap_or(Path::new(""));
        parse::scenario(Source(&path.to_string_lossy()), &input::read(path)?, |name| {
            Topology::load(&folder.join(name))
        })
    }

    /// Reads a scenario, or a topology as a scenario in which nothing happens.
    pub fn load_either(path: &Path) -> Result<Scenario, InputError> {
        let (file, text) = (path.to_string_lossy(), input::read(path)?);
        if parse::is_topology(Source(&file), &text)? {
            Topology::parse(&file, &text).map(Scenario::idle)
        } else {
            Scenario::load(path)
        }
    }

    /// The scenario that `tessa lab run` plays when it is given none. It fits two cores.
    pub fn built_in() -> Scenario {
        parse::scenario(Source("built-in.yaml"), include_str!("built-in.yaml"), |name| {
            Topology::parse(name, include_str!("built-in.topo"))
        })
        .expect("the built-in scenario is valid")
    }

    /// No load and no events.
    pub fn idle(topology: Topology) -> Scenario {
        Scenario {
            topology,
            seed: 1,
            duration_s: 0.0,
            segment_lifetime_s: 21_600,
            load: LoadSpec {
                messages_per_s: 0.0,
                steps: Vec::new(),
                peers_per_endpoint: 8,
                skew: 0.0,
                same_domain: 0.0,
                sizes: vec![(256, 1.0)],
                lookups_per_s: 0.0,
                flows: Vec::new(),
                proportions: None,
            },
            policies: Vec::new(),
            events: Vec::new(),
            machines: Vec::new(),
            batch_wait_ms: None,
        }
    }

    /// Replaces the rate and the seed, where they are given.
    pub fn replace(&mut self, messages_per_s: Option<f64>, seed: Option<u64>) {
        if let Some(rate) = messages_per_s {
            self.load.set_rate(rate);
        }
        self.seed = seed.unwrap_or(self.seed);
    }

    /// The index of the policy that applies to senders in `network`.
    pub fn policy_of(&self, network: IsdAs) -> Option<usize> {
        self.policies.iter().position(|rule| rule.networks.iter().any(|n| n.matches(network)))
    }
}
