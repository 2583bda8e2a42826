//! The network under test, and what the lab has done to it.

use std::ops::Range;

use foldhash::{HashMap, HashMapExt, HashSet};

use crate::graph::{Graph, Name};
use crate::history::{Event, Harm, Nanos, Setup, network_of};
use crate::paths::Towards;
use crate::policy::{BadPolicy, Policy};

/// The topology, the senders' policies, and the faults so far.
pub struct World {
    /// The topology.
    pub graph: Graph,
    /// The scenario's policies, and last the one that allows everything.
    policies: Vec<Policy>,
    /// For each network, the position of its policy.
    policy_of: Vec<usize>,
    replicas: HashMap<Name, u8>,
    pub(crate) faults: Vec<Fault>,
}

/// An event that was played.
pub(crate) struct Fault {
    pub event: Event,
    /// It is not the scenario's.
    pub is_outside: bool,
    /// The nodes that it stops.
    pub stopped: HashSet<String>,
    /// The networks in which it stops a host.
    pub without_host: HashSet<Name>,
    /// Ends at `Nanos::MAX` until it is undone.
    pub during: Range<Nanos>,
    /// Until when it is known to have lasted: a fault from outside is seen to have ended only later.
    pub seen_until: Nanos,
}

/// Answers "is there a permitted path?" for many pairs, with some links out.
pub struct Reach<'a> {
    world: &'a World,
    down: &'a [usize],
    searches: HashMap<(usize, usize), Towards<'a>>,
    answers: HashMap<(usize, usize), bool>,
}

impl World {
    /// The world before any fault.
    pub fn new(setup: &Setup) -> Result<World, BadPolicy> {
        let parsed = setup.policies.iter().map(|p| Policy::new(&p.acl, p.sequence.as_deref()));
        let policies = parsed.chain([Ok(Policy::default())]).collect::<Result<_, _>>()?;
        let policy_of = |name: &Name| {
            let first = setup.policies.iter().position(|policy| policy.networks.contains(name));
            first.unwrap_or(setup.policies.len())
        };
        Ok(World {
            graph: Graph::new(setup.networks.clone(), setup.links.clone()),
            policies,
            policy_of: setup.networks.iter().map(policy_of).collect(),
            replicas: setup.networks.iter().copied().zip(setup.replicas.iter().copied()).collect(),
            faults: Vec::new(),
        })
    }

    /// The policy of the senders in the network at `position`.
    pub fn policy(&self, position: usize) -> &Policy {
        &self.policies[self.policy_of[position]]
    }

    /// Searches for paths that avoid the links `down`.
    pub fn reach<'a>(&'a self, down: &'a [usize]) -> Reach<'a> {
        Reach { world: self, down, searches: HashMap::new(), answers: HashMap::new() }
    }

    pub(crate) fn replicas(&self, network: Name) -> usize {
        self.replicas.get(&network).map_or(0, |count| usize::from(*count))
    }

    /// A fault is over at `t`, and was last `seen` in force then.
    pub(crate) fn end(&mut self, which: (usize, bool), t: Nanos, seen: Nanos) -> Option<()> {
        let fault = self.faults.iter_mut().find(|it| (it.event.index, it.is_outside) == which)?;
        if !fault.event.momentary {
            (fault.during.end, fault.seen_until) = (t, seen.min(t).max(fault.during.start));
        }
        Some(())
    }

    /// The faults that lasted into `period`.
    pub(crate) fn faults_in(&self, period: Range<Nanos>) -> impl Iterator<Item = &Fault> {
        self.faults
            .iter()
            .filter(move |f| f.during.start <= period.end && period.start <= f.during.end)
    }

    /// The links that did not count as paths at some time in `period`.
    pub(crate) fn links_down(&self, period: Range<Nanos>) -> Vec<usize> {
        let harmful = self.faults_in(period).filter(|fault| fault.event.harm != Harm::Slight);
        harmful.flat_map(|fault| fault.event.links.iter().copied()).collect()
    }
}

impl Fault {
    pub fn new(t: Nanos, event: &Event, is_outside: bool) -> Fault {
        let hosts = event.stopped.iter().filter(|node| node.contains("/host"));
        let end = if event.momentary { t } else { Nanos::MAX };
        Fault {
            event: event.clone(),
            is_outside,
            stopped: event.stopped.iter().cloned().collect(),
            without_host: hosts.filter_map(|host| network_of(host)).collect(),
            during: t..end,
            seen_until: end,
        }
    }

    /// What the report calls it.
    pub fn name(&self) -> String {
        let kind = if self.is_outside { "outside fault" } else { "event" };
        format!("{kind} {}", self.event.index + 1)
    }
}

impl<'a> Reach<'a> {
    /// Whether senders in one network have a permitted path to another. Both are positions.
    pub fn has_path(&mut self, from: usize, to: usize) -> bool {
        if let Some(answer) = self.answers.get(&(from, to)) {
            return *answer;
        }
        let answer = from == to || self.towards(from, to).reachable(from);
        self.answers.insert((from, to), answer);
        answer
    }

    /// The search that applies to senders in `from` who want to reach `to`.
    pub fn towards(&mut self, from: usize, to: usize) -> &Towards<'a> {
        let Reach { world, down, .. } = *self;
        let search = || Towards::new(&world.graph, world.policy(from), down, to);
        self.searches.entry((world.policy_of[from], to)).or_insert_with(search)
    }
}
