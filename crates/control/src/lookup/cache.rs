//! The cached sets, within a bound on their number and size.

use std::collections::BTreeMap;
use std::time::Duration;

use tessa_clock::{Mono, Now};
use tessa_path::set::{Breadth, SetKind, SetName};

use super::entry::Entry;

/// Past either bound, the sets that were used longest ago are dropped, down to three quarters
/// of it. Sets that requests wait for stay; admission bounds those.
const MAX_SETS: usize = 32_768;
const MAX_BYTES: usize = 128 << 20;

/// A set that nobody asked for in this time is dropped at a later request.
const UNUSED_FOR: Duration = Duration::from_secs(7_200);

/// The same for one whose segments have all expired, and how often both are looked for.
const SWEEP_EVERY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Cache {
    entries: BTreeMap<SetName, Entry>,
    bytes: usize,
    swept: Mono,
}

impl Cache {
    /// The set's entry, made if need be, and marked as used.
    pub fn open(&mut self, name: SetName, now: Now) -> &mut Entry {
        if now.mono - self.swept > SWEEP_EVERY {
            self.sweep(now);
        }
        if self.entries.len() > MAX_SETS || self.bytes > MAX_BYTES {
            self.make_room();
        }
        let entry = self.entries.entry(name).or_default();
        entry.used = now.mono;
        entry
    }

    pub fn get(&mut self, name: SetName) -> Option<&mut Entry> {
        self.entries.get_mut(&name)
    }

    /// The entries of one kind, at any breadth.
    pub fn of_kind(&mut self, kind: SetKind) -> impl Iterator<Item = (SetName, &mut Entry)> {
        let entries =
            self.entries.range_mut(SetName { kind, breadth: Breadth::Few, local: false }..);
        entries.take_while(move |(name, _)| name.kind == kind).map(|(&name, entry)| (name, entry))
    }

    /// For changes to the segments that an entry holds.
    pub fn update(&mut self, name: SetName, change: impl FnOnce(&mut Entry)) {
        if let Some(entry) = self.entries.get_mut(&name) {
            self.bytes -= entry.bytes().min(self.bytes);
            change(entry);
            self.bytes += entry.bytes();
        }
    }

    pub fn on_stopped(&mut self, length: Duration) {
        self.entries.values_mut().for_each(|entry| entry.on_stopped(length));
    }

    pub fn sets(&self) -> usize {
        self.entries.len()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    fn sweep(&mut self, now: Now) {
        self.swept = now.mono;
        self.entries.retain(|_, entry| {
            let unused_for = now.mono - entry.used;
            !entry.waiting.is_empty()
                || unused_for < SWEEP_EVERY
                || unused_for < UNUSED_FOR && !entry.has_expired(now.wall)
        });
        self.bytes = self.entries.values().map(Entry::bytes).sum();
    }

    fn make_room(&mut self) {
        self.bytes = self.entries.values().map(Entry::bytes).sum();
        let idle = self.entries.iter().filter(|(_, entry)| entry.waiting.is_empty());
        let mut idle: Vec<_> = idle.map(|(&name, entry)| (entry.used, name)).collect();
        idle.sort();
        for (_, name) in idle {
            if self.entries.len() < MAX_SETS / 4 * 3 && self.bytes < MAX_BYTES / 4 * 3 {
                break;
            }
            self.bytes -= self.entries.remove(&name).map_or(0, |entry| entry.bytes());
        }
    }
}
