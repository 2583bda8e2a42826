//! Promise 2: a saved segment has a majority, and stays retrievable.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};

use super::world::World;
use crate::findings::Tally;
use crate::graph::{End, Exit, Name};
use crate::history::{Lookup, Nanos, Rollover, SECOND, Saved, Shelf, network_of};

/// The segments that networks have called saved, and what may rightly hide them.
#[derive(Default)]
pub(crate) struct Shelves {
    /// By the saving network and its shelf; then by id.
    saved: HashMap<(Name, Shelf), BTreeMap<String, Kept>>,
    /// When each segment was last withdrawn.
    withdrawn: HashMap<String, Nanos>,
    /// For interfaces that were ever declared down: until when.
    down_until: BTreeMap<End, Nanos>,
    /// Segments missing from an answer, which wait a moment for news of a revocation.
    missing: VecDeque<Missing>,
}

#[derive(Clone)]
struct Kept {
    since: Nanos,
    expiry: Nanos,
    path: Vec<Exit>,
}

struct Missing {
    start: Nanos,
    end: Nanos,
    replica: String,
    id: String,
    kept: Kept,
}

/// Servers stop serving 2 s before expiry, by a clock that may be 2 s ahead.
const BEFORE_EXPIRY: Nanos = 4 * SECOND;
/// How long after a link or a member is back its segments may still be hidden.
const RESTORING: Nanos = 10 * SECOND;
/// How long news of a revocation may take to reach the history.
const NEWS: Nanos = 3 * SECOND;

impl Shelves {
    pub fn saved(&mut self, world: &World, t: Nanos, saved: &Saved, tally: &mut Tally) {
        let Saved { network, shelf, segment, expiry, replicas, .. } = saved;
        let of = world.replicas(*network);
        let votes = replicas.iter().collect::<BTreeSet<_>>().len();
        tally.check(2 * votes > of, || {
            format!("{network} called {segment} saved with {votes} of {of} replicas")
        });
        let path: Vec<_> = saved.exits.iter().filter_map(|end| world.graph.exit(*end)).collect();
        if !path.is_empty() {
            let shelf = self.saved.entry((*network, *shelf)).or_default();
            shelf.retain(|_, kept| kept.expiry > t);
            shelf.insert(segment.clone(), Kept { since: t, expiry: *expiry, path });
        }
    }

    pub fn withdrawn(&mut self, t: Nanos, segment: &str) {
        self.withdrawn.insert(segment.to_owned(), t);
    }

    pub fn link_state(&mut self, t: Nanos, network: Name, down: &[u16]) {
        let known = self.down_until.range_mut(End(network, 0)..=End(network, u16::MAX));
        known.for_each(|(_, until)| *until = t.min(*until));
        self.down_until.extend(down.iter().map(|id| (End(network, *id), Nanos::MAX)));
    }

    /// Holds a complete answer against what was saved before its lookup began.
    pub fn answered(&mut self, t: Nanos, lookup: &Lookup, tally: &mut Tally) {
        let key = network_of(&lookup.replica).zip(lookup.complete_for);
        let shelf = key.and_then(|key| self.saved.get(&key));
        let due = |(_, kept): &(&String, &Kept)| {
            kept.since < lookup.start && t + BEFORE_EXPIRY < kept.expiry
        };
        for (id, kept) in shelf.into_iter().flatten().filter(due) {
            if lookup.segments.contains(id) {
                tally.checked += 1;
            } else if !kept
                .path
                .iter()
                .any(|e| lookup.down.contains(&e.from) || lookup.down.contains(&e.to))
            {
                let (replica, id, kept) = (lookup.replica.clone(), id.clone(), kept.clone());
                self.missing.push_back(Missing { start: lookup.start, end: t, replica, id, kept });
            }
        }
    }

    /// Judges the segments that went missing long enough before `now`.
    pub fn advance(&mut self, world: &World, now: Nanos, tally: &mut Tally) {
        while let Some(missing) = self.missing.pop_front_if(|m| m.end + NEWS <= now) {
            if !self.revoked(world, &missing) {
                let Missing { replica, id, kept, start, .. } = missing;
                let (from, age) = (kept.path[0].from, (start - kept.since) / 1_000_000);
                tally.check(false, || {
                    format!("{replica} left out {id} (from {from}), saved {age} ms before")
                });
            }
        }
    }

    fn revoked(&self, world: &World, Missing { start, end, id, kept, .. }: &Missing) -> bool {
        let since = start.saturating_sub(RESTORING);
        let declared_down =
            |end: &End| self.down_until.get(end).is_some_and(|until| *until >= since);
        let cut_off = |exit: &Exit| {
            declared_down(&exit.from)
                || declared_down(&exit.to)
                || world.faults_in(since..*end).any(|fault| fault.event.links.contains(&exit.link))
        };
        // A rollover hides a segment until its signers have new certificates, or for good if
        // their keys are replaced.
        let distrusted = world.faults.iter().any(|fault| {
            fault.event.rollover.is_some_and(|Rollover { domain, grace, new_keys }| {
                let hidden_from =
                    if new_keys { kept.since.saturating_sub(RESTORING) } else { since };
                let signs =
                    |exit: &Exit| [exit.from, exit.to].iter().any(|end| end.0.domain() == domain);
                (hidden_from.saturating_sub(grace)..=*end).contains(&fault.during.start)
                    && kept.path.iter().any(signs)
            })
        });
        let withdrawn = self.withdrawn.get(id).is_some_and(|t| t + NEWS >= kept.since);
        withdrawn || distrusted || kept.path.iter().any(cut_off)
    }
}
