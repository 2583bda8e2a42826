//! Promise 2: a saved segment has a majority, and stays retrievable.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};

use super::revocations::{Revocations, Withdrawal};
use super::world::World;
use crate::Tally;
use crate::graph::{End, Exit, Name};
use crate::history::{KeyTag, Lookup, Nanos, Rollover, SECOND, Saved, Shelf, Version, network_of};

/// The segments that networks have called saved, and what may rightly hide them.
#[derive(Default)]
pub(crate) struct Shelves {
    /// By the saving network and its shelf; then by id.
    saved: HashMap<(Name, Shelf), BTreeMap<String, Kept>>,
    pub revocations: Revocations,
    /// By replica and segment, the start of the last lookup whose answer held it.
    served: HashMap<String, HashMap<String, Nanos>>,
    /// Segments missing from an answer, which wait for late lines that tell of a revocation.
    missing: VecDeque<Missing>,
}

#[derive(Clone)]
struct Kept {
    since: Nanos,
    expiry: Nanos,
    version: Option<Version>,
    replicas: Vec<u8>,
    path: Vec<Exit>,
    keys: Vec<KeyTag>,
}

struct Missing {
    start: Nanos,
    end: Nanos,
    replica: String,
    /// How many segments the answer held.
    answer_size: usize,
    id: String,
    kept: Kept,
}

/// Servers stop serving 2 s before expiry, by a clock that may be 2 s ahead.
const BEFORE_EXPIRY: Nanos = 4 * SECOND;
/// A complete answer goes by reports younger than this, so it may go by a link state that has been
/// replaced for so long.
const REPORT_AGE: Nanos = 33 * SECOND / 10;
/// A replaced root counts for 5 s more, and a segment takes up to 5 s to save.
const OLD_ROOT: Nanos = 10 * SECOND;
/// How much later than its effect a revocation may be dated.
const NEWS: Nanos = 3 * SECOND;
/// How far behind the others a line may come, on a machine that is overloaded.
const LATE_LINES: Nanos = 30 * SECOND;

impl Shelves {
    pub fn saved(&mut self, world: &World, t: Nanos, saved: &Saved, tally: &mut Tally) {
        let Saved { network, shelf, segment, version, expiry, replicas, .. } = saved;
        let of = world.replicas(*network);
        let votes = replicas.iter().collect::<BTreeSet<_>>().len();
        tally.check(2 * votes > of, || {
            format!("{network} called {segment} saved with {votes} of {of} replicas")
        });
        let path: Vec<_> = saved.exits.iter().filter_map(|end| world.graph.exit(*end)).collect();
        if !path.is_empty() {
            let shelf = self.saved.entry((*network, *shelf)).or_default();
            shelf.retain(|_, kept| kept.expiry > t);
            let (expiry, version, replicas) = (*expiry, *version, replicas.clone());
            let kept = Kept { since: t, expiry, version, replicas, path, keys: saved.keys.clone() };
            shelf.insert(segment.clone(), kept);
        }
    }

    /// Holds a complete answer against what was saved before its lookup began.
    pub fn answered(&mut self, world: &World, t: Nanos, lookup: &Lookup, tally: &mut Tally) {
        let Lookup { start, ref replica, ref segments, ref down, .. } = *lookup;
        let key = network_of(replica).zip(lookup.complete_for);
        let shelf = key.and_then(|key| self.saved.get(&key));
        let due =
            |(_, kept): &(&String, &Kept)| kept.since < start && t + BEFORE_EXPIRY < kept.expiry;
        // Only for a link state from before the history is the replica's word taken.
        let was_down_all_along =
            |end| down.contains(&end) && self.revocations.periods_down(end).is_empty();
        for (id, kept) in shelf.into_iter().flatten().filter(due) {
            if segments.contains(id) {
                tally.checked += 1;
                self.served.entry(replica.clone()).or_default().insert(id.clone(), start);
            } else if !kept.ends().any(was_down_all_along) {
                let (replica, id, kept) = (replica.clone(), id.clone(), kept.clone());
                let missing =
                    Missing { start, end: t, replica, answer_size: segments.len(), id, kept };
                if !self.revoked(world, &missing) {
                    self.missing.push_back(missing);
                }
            }
        }
    }

    /// Judges the segments that went missing long enough before `now`.
    pub fn advance(&mut self, world: &World, now: Nanos, tally: &mut Tally) {
        while let Some(missing) = self.missing.pop_front_if(|m| m.end + LATE_LINES <= now) {
            if !self.revoked(world, &missing) {
                tally.check(false, || self.evidence(&missing));
            }
        }
    }

    fn revoked(&self, world: &World, Missing { start, end, id, kept, .. }: &Missing) -> bool {
        let since = start.saturating_sub(REPORT_AGE);
        let mut down = kept.ends().flat_map(|end| self.revocations.periods_down(end));
        let declared_down = down.any(|down| down.start <= end + NEWS && since <= down.end);
        // A rollover hides a segment until its signers have new certificates, or for good if
        // their keys are replaced.
        let distrusted = world.faults.iter().any(|fault| {
            fault.event.rollover.is_some_and(|Rollover { domain, grace, new_keys }| {
                let hidden_from = if new_keys { kept.since } else { *start };
                let signs =
                    |exit: &Exit| [exit.from, exit.to].iter().any(|end| end.0.domain() == domain);
                (hidden_from.saturating_sub(grace.saturating_add(OLD_ROOT))..=*end)
                    .contains(&fault.during.start)
                    && kept.path.iter().any(signs)
            })
        });
        let covers = |withdrawal: &Withdrawal| match withdrawal.up_to.zip(kept.version) {
            Some((up_to, version)) => version <= up_to && withdrawal.t <= end + NEWS,
            None => kept.since <= withdrawal.t + NEWS,
        };
        let withdrawn = self.revocations.withdrawals_of(id).iter().any(covers);
        // A ban ends a segment for good. What is saved after its lifting counts again.
        let held_for = kept.since.saturating_sub(NEWS)..*end;
        let banned = kept.ends().any(|end| self.revocations.was_banned(end.0, held_for.clone()));
        let lost_key = kept.keys.iter().any(|key| self.revocations.was_revoked_by(*key, *end));
        withdrawn || banned || lost_key || declared_down || distrusted
    }

    /// All that is known of a missing segment, with times from the start of the lookup.
    fn evidence(&self, missing: &Missing) -> String {
        let Missing { start, replica, answer_size, id, kept, .. } = missing;
        let at = |t: Nanos| match t {
            Nanos::MAX => "the end".to_owned(),
            t => format!("{:+} ms", (i128::from(t) - i128::from(*start)) / 1_000_000),
        };
        let exits: Vec<_> = kept.path.iter().map(|exit| exit.from.to_string()).collect();
        let served = match self.served.get(replica).and_then(|served| served.get(id)) {
            Some(&t) => format!("it last served it at {}", at(t)),
            None => "it never served it".to_owned(),
        };
        let periods = kept.ends().flat_map(|end| {
            self.revocations.periods_down(end).iter().map(move |period| (end, period))
        });
        let down = match periods.min_by_key(|(_, period)| period.end.abs_diff(*start)) {
            Some((end, down)) => {
                format!("{end} was down from {} to {}", at(down.start), at(down.end))
            }
            None => "no link was down".to_owned(),
        };
        let withdrawn = match self.revocations.withdrawals_of(id).last() {
            Some(Withdrawal { t, up_to }) => format!("{up_to:?} was withdrawn at {}", at(*t)),
            None => "no withdrawal".to_owned(),
        };
        format!(
            "{replica} left out {id} (version {:?}, by {}) from a complete answer of {answer_size} \
             begun at t={start}; saved at {} by replicas {:?}; {served}; {down}; {withdrawn}",
            kept.version.unwrap_or_default(),
            exits.join(" "),
            at(kept.since),
            kept.replicas,
        )
    }
}

impl Kept {
    /// Both ends of each of its links.
    fn ends(&self) -> impl Iterator<Item = End> {
        self.path.iter().flat_map(|exit| [exit.from, exit.to])
    }
}
