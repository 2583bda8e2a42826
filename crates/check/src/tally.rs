//! How one promise fared.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

/// How one promise fared.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    /// How many observations could have shown it broken.
    pub checked: u64,
    /// How many did.
    pub broken: u64,
    /// How many more looked so, but may be owed to a machine that is missing.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub undecided: u64,
    /// The first few of those, in words.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub examples: Vec<String>,
    /// How many of the breaks were on flows with each other machine. Only one machine's tally has it.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    by_peer: BTreeMap<u16, u64>,
    /// Likewise, that machine for each example.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    example_peers: Vec<Option<u16>>,
}

impl Tally {
    pub(crate) fn is_untested(&self) -> bool {
        self.checked == 0
    }

    /// Counts one check; `what` describes it if it failed.
    pub(crate) fn check(&mut self, held: bool, what: impl FnOnce() -> String) {
        self.checked += 1;
        self.fail(u64::from(!held), what);
    }

    /// Counts `times` breaks among checks that are counted elsewhere.
    pub(crate) fn fail(&mut self, times: u64, what: impl FnOnce() -> String) {
        self.fail_with(None, times, what);
    }

    /// The same on a flow, whose other side may be on the machine `peer`.
    pub(crate) fn fail_with(
        &mut self,
        peer: Option<u16>,
        times: u64,
        what: impl FnOnce() -> String,
    ) {
        if times == 0 {
            return;
        }
        self.broken += times;
        peer.into_iter().for_each(|peer| *self.by_peer.entry(peer).or_default() += times);
        // One peer never takes every example, since it may turn out to be missing.
        let is_greedy = peer.is_some() && self.example_peers == [peer; MAX_EXAMPLES - 1];
        if self.examples.len() < MAX_EXAMPLES && !is_greedy {
            self.examples.push(what());
            self.example_peers.push(peer);
        }
    }

    /// Adds one machine's tally, less what failed on its flows with the `missing` ones.
    pub(crate) fn merge(&mut self, other: Tally, missing: &BTreeSet<u16>) {
        let excused: u64 = missing.iter().filter_map(|peer| other.by_peer.get(peer)).sum();
        self.checked += other.checked - excused;
        self.broken += other.broken - excused;
        let mut peers = other.example_peers.into_iter();
        let counts = |_: &String| peers.next().flatten().is_none_or(|it| !missing.contains(&it));
        self.examples.extend(other.examples.into_iter().filter(counts));
        self.examples.truncate(MAX_EXAMPLES);
    }

    pub(crate) fn forget_peers(&mut self) {
        (self.by_peer, self.example_peers) = Default::default();
    }
}

const MAX_EXAMPLES: usize = 3;

fn is_zero(count: &u64) -> bool {
    *count == 0
}
