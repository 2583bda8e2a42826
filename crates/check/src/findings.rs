//! What a judge found on one machine, and the verdict that the findings of all machines give.

use serde::{Deserialize, Serialize};

use crate::history::{Nanos, SECOND};
use crate::judge::messages::{Counts, Remote, Span};

/// How soon traffic must leave a failed link.
pub(crate) const FAILOVER: Nanos = SECOND;

/// What one history shows. Its size does not grow with the load.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Findings {
    pub(crate) promises: Promises,
    pub(crate) messages: Counts,
    pub(crate) remote: Option<Remote>,
    pub(crate) events: Vec<EventFindings>,
}

/// What all histories of a run show together.
#[derive(Clone, Debug)]
pub struct Verdict {
    /// For each promise, how often it was checked and broken.
    pub promises: Promises,
    /// What became of the messages.
    pub messages: Counts,
    /// In the scenario's order.
    pub events: Vec<EventFindings>,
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
}

/// How one promise fared.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    /// How many observations could have shown it broken.
    pub checked: u64,
    /// How many did.
    pub broken: u64,
    /// The first few of those, in words.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub examples: Vec<String>,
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
    /// What a message that never arrives counts as.
    pub(crate) rest_of_run: Nanos,
    /// Messages of its window, sent to other machines, that may or may not have arrived.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) in_doubt: Vec<Span>,
}

const MAX_EXAMPLES: usize = 3;

impl Tally {
    /// Counts one check; `what` describes it if it failed.
    pub(crate) fn check(&mut self, held: bool, what: impl FnOnce() -> String) {
        self.checked += 1;
        self.fail(u64::from(!held), what);
    }

    /// Counts `times` breaks among checks that are counted elsewhere.
    pub(crate) fn fail(&mut self, times: u64, what: impl FnOnce() -> String) {
        self.broken += times;
        if times > 0 && self.examples.len() < MAX_EXAMPLES {
            self.examples.push(what());
        }
    }
}

macro_rules! for_each_promise {
    ($($name:ident),*) => {
        impl Promises {
            /// Each promise, with its name.
            pub fn all(&self) -> [(&'static str, &Tally); 9] {
                [$((stringify!($name), &self.$name)),*]
            }

            fn merge(&mut self, other: Promises) {$(
                self.$name.checked += other.$name.checked;
                self.$name.broken += other.$name.broken;
                self.$name.examples.extend(other.$name.examples);
                self.$name.examples.truncate(MAX_EXAMPLES);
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
    enough_paths
);

impl Promises {
    /// Whether none was broken.
    pub fn held(&self) -> bool {
        self.all().iter().all(|(_, tally)| tally.broken == 0)
    }
}

impl Findings {
    /// In the scenario's order.
    pub fn events(&self) -> &[EventFindings] {
        &self.events
    }
}

impl Verdict {
    /// Joins the findings of all machines of one run.
    pub fn of(parts: impl IntoIterator<Item = Findings>) -> Verdict {
        let mut all = Findings::default();
        for part in parts {
            all.promises.merge(part.promises);
            all.messages.merge(&part.messages);
            if let Some(remote) = part.remote {
                all.remote.get_or_insert_default().merge(remote);
            }
            all.events.resize_with(part.events.len().max(all.events.len()), Default::default);
            all.events.iter_mut().zip(part.events).for_each(|(all, part)| all.merge(part));
        }
        let Findings { mut promises, mut messages, remote, mut events } = all;
        if let Some(remote) = remote {
            let arrived = remote.reconcile(&mut messages, &mut promises.delivered_once);
            for event in &mut events {
                let missing = std::mem::take(&mut event.in_doubt).into_iter().find(|s| !arrived(s));
                if let Some(Span(flow, seq, _)) = missing {
                    event.worst_delay = event.worst_delay.max(Some(event.rest_of_run));
                    let what =
                        || format!("message {seq} of flow {flow} is not known to have arrived");
                    promises.failover_1s.fail(event.is_link_fault.into(), what);
                }
            }
        }
        Verdict { promises, messages, events }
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
        self.moved_off = self.moved_off.max(other.moved_off);
        self.excluded = self.excluded.max(other.excluded);
        self.rest_of_run = self.rest_of_run.max(other.rest_of_run);
        self.in_doubt.extend(other.in_doubt);
    }
}
