//! What a state machine waits for: times, and the log.

use std::collections::{BTreeMap, BTreeSet};

use tessa_clock::{Mono, Now};

use crate::log::Seq;

/// A state machine, as its driver sees it.
pub(crate) trait Machine {
    type Action;

    /// Goes on with whatever waited for the time, or for the log to sync.
    fn poll(&mut self, now: Now);

    /// Takes what the driver has to do.
    fn actions(&mut self) -> Vec<Self::Action>;

    /// When to poll next: at that time, or once that record is durable.
    fn wanted(&self) -> (Option<Mono>, Option<Seq>);
}

/// Each `T` comes up once its time has come, and once its record is durable.
pub(super) struct Agenda<T> {
    times: BTreeSet<(Mono, T)>,
    syncs: BTreeMap<Seq, T>,
}

impl<T: Ord + Clone> Agenda<T> {
    pub fn new() -> Agenda<T> {
        Agenda { times: BTreeSet::new(), syncs: BTreeMap::new() }
    }

    /// Moves the one time of `item`, which the caller keeps in `set`.
    pub fn move_time(&mut self, item: &T, set: &mut Option<Mono>, to: Option<Mono>) {
        if *set != to {
            if let Some(old) = std::mem::replace(set, to) {
                self.times.remove(&(old, item.clone()));
            }
            self.times.extend(to.map(|to| (to, item.clone())));
        }
    }

    /// A record belongs to one item.
    pub fn after_sync(&mut self, seq: Seq, item: &T) {
        self.syncs.entry(seq).or_insert_with(|| item.clone());
    }

    /// An item that is due. If its time has come, the caller must move that.
    pub fn due(&mut self, now: Mono, durable: Seq) -> Option<T> {
        let synced = self.syncs.first_entry().filter(|first| *first.key() <= durable);
        let timely = || self.times.first().filter(|(at, _)| *at <= now).map(|(_, it)| it.clone());
        synced.map(|first| first.remove()).or_else(timely)
    }

    pub fn timers(&self) -> usize {
        self.times.len()
    }

    pub fn wanted(&self) -> (Option<Mono>, Option<Seq>) {
        (self.times.first().map(|(at, _)| *at), self.syncs.keys().next().copied())
    }
}
