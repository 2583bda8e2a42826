//! What a judge found on one machine, and the verdict that the findings of all machines give.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::Tally;
use crate::delivery::ledgers::Ledgers;
use crate::delivery::messages::{Counts, Span};
use crate::delivery::remote::Remote;
use crate::history::{Nanos, SECOND, Share};

/// How soon traffic must leave a failed link.
pub(crate) const FAILOVER: Nanos = SECOND;

/// What one history shows. As JSON, which leaves out its [`Ledgers`], it does not grow with the load.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Findings {
    pub(crate) share: Option<Share>,
    pub(crate) promises: Promises,
    pub(crate) messages: Counts,
    pub(crate) remote: Option<Remote>,
    pub(crate) events: Vec<EventFindings>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) classes: Option<Classes>,
}

/// What the histories of a run show together.
#[derive(Clone, Debug)]
pub struct Verdict {
    /// For each promise, how often it was checked and broken.
    pub promises: Promises,
    /// What became of the messages.
    pub messages: Counts,
    /// In the scenario's order.
    pub events: Vec<EventFindings>,
    /// If events harmed machines.
    pub classes: Option<Classes>,
    /// The numbers of the machines whose findings were not given.
    pub missing: BTreeSet<u16>,
}

/// The promises, by their names in the report.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Promises {
    /// A packet crosses only networks listed in its header, and ends at a bad hop.
    pub listed_networks_only: Tally,
    /// A saved segment has a majority and stays retrievable.
    pub saved_segments_stay: Tally,
    /// Endpoints get no forged, tampered or expired segment.
    pub only_valid_segments: Tally,
    /// Traffic leaves a failed link within 1 s.
    pub failover_1s: Tally,
    /// Lookups exclude a cut link within 5 s.
    pub revoked_excluded_5s: Tally,
    /// Servers answer or say that they are busy, and do not stay busy. No outcome is unknown without
    /// a fault.
    pub busy_when_overloaded: Tally,
    /// A message arrives once and intact, or its sender learns otherwise.
    pub delivered_once: Tally,
    /// No packet crosses what its sender forbids.
    pub policy_respected: Tally,
    /// A flow has 20 paths, where topology and policy allow so many.
    #[serde(default)]
    pub enough_paths: Tally,
    /// A flow that can avoid a harmed machine has no message refused, unknown or over 1 s late.
    /// Most runs harm no machine, and their reports leave it out.
    #[serde(default, skip_serializing_if = "Tally::is_untested")]
    pub harm_contained: Tally,
}

/// The flows, by what they have to do with the harmed machines.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Classes {
    /// They have an end there, or some fault leaves them no permitted path or no running end.
    pub end: Class,
    /// They were sending through a router there, and have a way round.
    pub cross: Class,
    /// All others.
    pub bystander: Class,
}

/// What became of some flows' messages that were due from 1 s before the harm on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Class {
    /// The flows that had any.
    pub flows: u64,
    /// Handed to a sender.
    pub offered: u64,
    /// Arrived.
    pub delivered: u64,
    /// Of those, after more than 1 s.
    pub late: u64,
    /// The sender was told that they were not sent.
    pub refused: u64,
    /// The sender was told that the outcome is unknown.
    pub unknown: u64,
    /// The longest delay of those that arrived.
    pub worst_delay: Nanos,
    /// Due while the harm is [measured](crate::measured_during), but for its first second.
    pub due_during: u64,
    /// Arrived in that time, whenever they were due.
    pub arrived_during: u64,
    /// From the harm's end until the last message was due that failed or was unusually slow.
    pub calm_after: Nanos,
}

impl Class {
    pub(crate) fn add(&mut self, other: &Class) {
        self.flows += other.flows;
        self.offered += other.offered;
        self.delivered += other.delivered;
        self.late += other.late;
        self.refused += other.refused;
        self.unknown += other.unknown;
        self.worst_delay = self.worst_delay.max(other.worst_delay);
        self.due_during += other.due_during;
        self.arrived_during += other.arrived_during;
        self.calm_after = self.calm_after.max(other.calm_after);
    }
}

/// What was measured around one event. `None` does not apply to it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct EventFindings {
    /// What it was aimed at; `None` if it was never played.
    pub target: Option<String>,
    /// The links that it touched.
    #[serde(skip)]
    pub links: Vec<usize>,
    /// Senders that used those links in the 5 s before it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub endpoints_hit: Option<u64>,
    /// The longest delay of a message due from 1 s before it to 5 s after.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub worst_delay: Option<Nanos>,
    /// The longest time from a flow's first loss on the link to its last message over it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub moved_off: Option<Nanos>,
    /// From the cut to the start of the last lookup whose answer held the link.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub excluded: Option<Nanos>,
    /// Whether it touched any, so that the promise of failover applies.
    pub(crate) is_link_fault: bool,
    /// `worst_delay`, of only the messages that arrived.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub worst_arrived: Option<Nanos>,
    /// What a message that never arrives counts as.
    pub(crate) rest_of_run: Nanos,
    /// Messages of its window, sent to other machines, that may or may not have arrived.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) in_doubt: Vec<Span>,
    /// By flow, the machine that those were sent to.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(crate) receivers: BTreeMap<u32, u16>,
}

macro_rules! for_each_promise {
    ($($name:ident),*) => {
        impl Promises {
            /// Each promise, with its name.
            pub fn all(&self) -> [(&'static str, &Tally); 10] {
                [$((stringify!($name), &self.$name)),*]
            }

            fn merge(&mut self, other: Promises, missing: &BTreeSet<u16>) {$(
                self.$name.merge(other.$name, missing);
            )*}

            fn forget_peers(&mut self) {$(
                self.$name.forget_peers();
            )*}
        }
    };
}

for_each_promise!(
    listed_networks_only,
    saved_segments_stay,
    only_valid_segments,
    failover_1s,
    revoked_excluded_5s,
    busy_when_overloaded,
    delivered_once,
    policy_respected,
    enough_paths,
    harm_contained
);

impl Promises {
    /// Whether none was broken.
    pub fn held(&self) -> bool {
        self.all().iter().all(|(_, tally)| tally.broken == 0)
    }

    /// These promises make allowance for faults, and no judge was told that a machine had failed.
    /// The others must hold whatever fails.
    fn allow_for_unseen_faults(&mut self) {
        for tally in [
            &mut self.failover_1s,
            &mut self.revoked_excluded_5s,
            &mut self.busy_when_overloaded,
            &mut self.enough_paths,
        ] {
            tally.undecided = std::mem::take(&mut tally.broken);
        }
    }
}

impl Findings {
    /// In the scenario's order.
    pub fn events(&self) -> &[EventFindings] {
        &self.events
    }

    /// Its side of each flow with another machine, if it has any and they are at hand.
    pub fn ledgers(&self) -> Option<&Ledgers> {
        self.remote.as_ref()?.ledgers.as_ref()
    }

    /// Gives back the ledgers that were kept apart from it.
    pub fn set_ledgers(&mut self, ledgers: Ledgers) {
        if let Some(remote) = &mut self.remote {
            remote.ledgers = Some(ledgers);
        }
    }

    /// Drops what is needed only for a verdict without another machine.
    pub fn forget_peers(&mut self) {
        self.promises.forget_peers();
        self.remote.iter_mut().for_each(Remote::forget_peers);
        self.events.iter_mut().for_each(|event| event.receivers.clear());
    }
}

impl Verdict {
    /// Joins the findings of the machines of one run.
    pub fn of(parts: impl IntoIterator<Item = Findings>) -> Verdict {
        let mut parts = Vec::from_iter(parts);
        let mut remotes = parts.iter_mut().filter_map(|part| part.remote.as_mut());
        let ledgers =
            remotes.try_fold(Ledgers::default(), |all, it| Some(all.merge(it.ledgers.take()?)));
        let shares = || parts.iter().filter_map(|part| part.share);
        let machines = shares().map(|share| share.machines).max().unwrap_or(0);
        let is_missing = |machine: &u16| shares().all(|share| share.machine != *machine);
        let missing: BTreeSet<_> = (0..machines).filter(is_missing).collect();
        let mut all = Findings::default();
        for part in parts {
            all.promises.merge(part.promises, &missing);
            all.messages.merge(&part.messages);
            if let Some(remote) = part.remote {
                all.remote.get_or_insert_default().merge(remote);
            }
            // Machines are harmed only in a lab that has one history.
            all.classes = all.classes.or(part.classes);
            all.events.resize_with(part.events.len().max(all.events.len()), Default::default);
            all.events.iter_mut().zip(part.events).for_each(|(all, part)| all.merge(part));
        }
        let Findings { mut promises, mut messages, remote, mut events, classes, .. } = all;
        let (remote, tally) = (remote.unwrap_or_default(), &mut promises.delivered_once);
        let differences = match ledgers {
            Some(ledgers) => ledgers.reconcile(remote.unnumbered, &missing, &mut messages, tally),
            None if missing.is_empty() => remote.reconcile(&mut messages, tally),
            None => remote.reconcile_without(&missing, &mut messages, tally),
        };
        for event in &mut events {
            let is_heard = |flow| event.receivers.get(&flow).is_none_or(|it| !missing.contains(it));
            let is_wanting = |span: &Span| is_heard(span.0) && !differences.all_arrived(span);
            let wanting = std::mem::take(&mut event.in_doubt).into_iter().find(is_wanting);
            if let Some(Span(flow, seq, _)) = wanting {
                event.worst_delay = event.worst_delay.max(Some(event.rest_of_run));
                let what = || format!("message {seq} of flow {flow} is not known to have arrived");
                promises.failover_1s.fail(event.is_link_fault.into(), what);
            }
        }
        if !missing.is_empty() {
            promises.allow_for_unseen_faults();
            events.iter_mut().for_each(|event| event.worst_delay = event.worst_arrived);
        }
        promises.forget_peers();
        Verdict { promises, messages, events, classes, missing }
    }

    /// Whether every machine was heard, and no promise broken.
    pub fn held(&self) -> bool {
        self.missing.is_empty() && self.promises.held()
    }
}

impl EventFindings {
    fn merge(&mut self, other: EventFindings) {
        if self.target.is_none() {
            (self.target, self.is_link_fault) = (other.target, other.is_link_fault);
        }
        self.endpoints_hit =
            self.endpoints_hit.into_iter().chain(other.endpoints_hit).reduce(|a, b| a + b);
        self.worst_delay = self.worst_delay.max(other.worst_delay);
        self.worst_arrived = self.worst_arrived.max(other.worst_arrived);
        self.moved_off = self.moved_off.max(other.moved_off);
        self.excluded = self.excluded.max(other.excluded);
        self.rest_of_run = self.rest_of_run.max(other.rest_of_run);
        self.in_doubt.extend(other.in_doubt);
    }
}
