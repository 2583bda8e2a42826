//! The flows, and which links their messages have lately taken.

use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;

use super::messages::Ledger;

use crate::history::{Nanos, SECOND};

/// Every flow and every path that a sender has named.
#[derive(Default)]
pub struct Traffic {
    pub(crate) flows: Vec<Flow>,
    /// Each as the slots of the link ends that it leaves by.
    pub(crate) paths: Vec<Box<[u32]>>,
    /// By path: whether it crosses a link that has failed.
    pub(crate) is_harmed: Vec<bool>,
    names: HashSet<Arc<str>>,
}

/// What a sender's every message touches comes first, and fills one cache line.
#[repr(C, align(64))]
pub(crate) struct Flow {
    /// The last message's time and path; the time is 0 before the first.
    pub latest: (Nanos, u32),
    pub ledger: Ledger,
    pub sender: u32,
    /// The networks' positions.
    pub from: usize,
    pub to: usize,
    pub from_host: Arc<str>,
    pub to_host: Arc<str>,
    pub sent_here: bool,
    pub received_here: bool,
    /// The machine that has the other side.
    pub peer: Option<u16>,
    /// Like `latest`, for the other paths of the last few seconds.
    pub earlier: Vec<(Nanos, u32)>,
}

/// How long a link counts as in use after a message took it.
const RECENT: Nanos = 5 * SECOND;

impl Traffic {
    /// The slots that messages left by in the 5 s before `now`, each after its sender. One sender's
    /// come together, and may repeat.
    pub fn recent(&self, now: Nanos) -> impl Iterator<Item = (u32, u32)> + '_ {
        self.flows.iter().flat_map(move |flow| {
            flow.recent_paths(now).flat_map(|path| self.path(path)).map(|slot| (flow.sender, *slot))
        })
    }

    /// For each flow, the last path that it took and then those of the few seconds before it moved there.
    pub fn taken(&self) -> impl Iterator<Item = impl Iterator<Item = &[u32]>> {
        self.flows.iter().map(|flow| {
            let used = [&flow.latest].into_iter().chain(flow.earlier.iter().rev());
            used.filter(|(t, _)| *t > 0).map(|(_, path)| self.path(*path))
        })
    }

    /// The addresses of the table that each message is looked up in.
    pub fn memory(&self) -> Range<usize> {
        let Range { start, end } = self.flows.as_ptr_range();
        start.addr()..end.addr()
    }

    /// How many endpoints sent a message over any of `links` in the 5 s before `now`.
    pub(crate) fn senders_over(&self, now: Nanos, links: &[usize]) -> u64 {
        let mut listed = vec![false; links.iter().max().map_or(0, |last| last + 1)];
        links.iter().for_each(|link| listed[*link] = true);
        let is_over: Vec<_> = self.paths.iter().map(|path| crosses(path, &listed)).collect();
        let hit = |flow: &&Flow| flow.recent_paths(now).any(|path| is_over[path as usize]);
        self.flows.iter().filter(hit).map(|flow| flow.sender).collect::<HashSet<_>>().len() as u64
    }

    /// `harmed` is by link.
    pub(crate) fn add_path(&mut self, slots: Box<[u32]>, harmed: &[bool]) {
        self.is_harmed.push(crosses(&slots, harmed));
        self.paths.push(slots);
    }

    pub(crate) fn mark_harmed(&mut self, harmed: &[bool]) {
        self.is_harmed = self.paths.iter().map(|path| crosses(path, harmed)).collect();
    }

    /// The slots that a numbered path leaves by; none if the number is unknown.
    pub fn path(&self, path: u32) -> &[u32] {
        self.paths.get(path as usize).map_or(&[], |exits| exits)
    }

    /// Whether a message's sender was told that it was not sent, or that its outcome is unknown.
    pub fn has_failed(&self, flow: u32, seq: u32) -> bool {
        self.flows.get(flow as usize).is_some_and(|flow| flow.ledger.has_failed(seq))
    }

    /// How many messages of a flow were offered, and how many of them delivered, refused and of
    /// unknown outcome, as far as this history tells.
    pub fn outcomes(&self, flow: u32) -> [u64; 4] {
        self.flows.get(flow as usize).map_or([0; 4], |flow| flow.ledger.outcomes())
    }

    pub(crate) fn intern(&mut self, name: &str) -> Arc<str> {
        let name = self.names.get(name).cloned().unwrap_or_else(|| name.into());
        self.names.insert(name.clone());
        name
    }
}

fn crosses(slots: &[u32], links: &[bool]) -> bool {
    slots.iter().any(|slot| links.get(*slot as usize / 2) == Some(&true))
}

impl Flow {
    pub fn recent_paths(&self, now: Nanos) -> impl Iterator<Item = u32> {
        let used = self.earlier.iter().chain([&self.latest]);
        used.filter(move |(t, _)| *t > 0 && t + RECENT >= now).map(|(_, path)| *path)
    }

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
