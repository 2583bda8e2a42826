//! The flows, and which links their messages have lately taken.

use std::collections::HashSet;
use std::sync::Arc;

use super::messages::Ledger;
use crate::graph::Exit;
use crate::history::{Nanos, SECOND};

/// Every flow and every path that a sender has named.
#[derive(Default)]
pub struct Traffic {
    pub(crate) flows: Vec<Flow>,
    pub(crate) paths: Vec<Box<[Exit]>>,
    names: HashSet<Arc<str>>,
}

pub(crate) struct Flow {
    pub sender: u32,
    /// The networks' positions.
    pub from: usize,
    pub to: usize,
    pub from_host: Arc<str>,
    pub to_host: Arc<str>,
    pub sent_here: bool,
    pub received_here: bool,
    pub ledger: Ledger,
    /// The last message's time and path; the time is 0 before the first.
    pub latest: (Nanos, u32),
    /// The same for other paths of the last few seconds.
    pub earlier: Vec<(Nanos, u32)>,
}

/// How long a link counts as in use after a message took it.
const RECENT: Nanos = 5 * SECOND;

impl Traffic {
    /// For each of `groups` groups of links, how many endpoints sent a message over it in the 5 s
    /// before `now`. `groups_of` names the groups that a link belongs to.
    pub fn senders<G: IntoIterator<Item = usize>>(
        &self,
        now: Nanos,
        groups: usize,
        groups_of: impl Fn(usize) -> G,
    ) -> Vec<u64> {
        let mut counts = vec![0; groups];
        let mut counted = vec![u32::MAX; groups];
        for flow in &self.flows {
            let used = flow.earlier.iter().chain([&flow.latest]);
            let used = used.filter(|(t, _)| *t > 0 && t + RECENT >= now);
            let exits = used.flat_map(|(_, path)| self.path(*path));
            for group in exits.flat_map(|exit| groups_of(exit.link)) {
                counts[group] += u64::from(counted[group] != flow.sender);
                counted[group] = flow.sender;
            }
        }
        counts
    }

    /// How many endpoints sent a message over any of `links` in the 5 s before `now`.
    pub fn senders_over(&self, now: Nanos, links: &[usize]) -> u64 {
        self.senders(now, 1, |link| links.contains(&link).then_some(0))[0]
    }

    /// The links of a numbered path; none if the number is unknown.
    pub fn path(&self, path: u32) -> &[Exit] {
        self.paths.get(path as usize).map_or(&[], |exits| exits)
    }

    /// Whether a message's sender was told that it was not sent, or that its outcome is unknown.
    pub fn has_failed(&self, flow: u32, seq: u32) -> bool {
        self.flows.get(flow as usize).is_some_and(|flow| flow.ledger.has_failed(seq))
    }

    pub(crate) fn intern(&mut self, name: &str) -> Arc<str> {
        let name = self.names.get(name).cloned().unwrap_or_else(|| name.into());
        self.names.insert(name.clone());
        name
    }
}

impl Flow {
    /// Notes a transmission. True if the flow did not use this path last time.
    #[inline]
    pub fn used(&mut self, t: Nanos, path: u32) -> bool {
        let before = std::mem::replace(&mut self.latest, (t, path));
        if before.0 > 0 && before.1 != path {
            self.earlier.retain(|(then, earlier)| *earlier != path && then + RECENT >= t);
            self.earlier.push(before);
        }
        before.0 == 0 || before.1 != path
    }

    pub fn describe(&self, number: usize) -> String {
        format!("flow {number} ({} to {})", self.from_host, self.to_host)
    }
}
