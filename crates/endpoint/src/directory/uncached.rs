//! Lookups that an application asks for itself, each tried again as its replica tells.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tessa_clock::Mono;

use super::fetch::{Ending, Fetch};
use super::{Attempt, Lookup, LookupId, Outcome};

/// Lookups that may be open at once. A further one ends at once, as busy.
const MAX_OPEN: usize = 65_536;

/// A lookup is not tried again once it is this old.
const GIVE_UP_AFTER: Duration = Duration::from_secs(30);

/// The pause after a try that got no reply, and the least after any.
const NO_REPLY_PAUSE: Duration = Duration::from_millis(100);
const LEAST_PAUSE: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct Uncached {
    open: BTreeMap<LookupId, (Lookup, Mono)>,
    due: BTreeSet<(Mono, LookupId)>,
    next_id: u64,
}

impl Uncached {
    /// The lookup's number; as an error if there is no room for it.
    pub fn add(&mut self, lookup: Lookup, now: Mono) -> Result<LookupId, LookupId> {
        self.next_id += 1;
        let id = LookupId(self.next_id);
        if self.open.len() >= MAX_OPEN {
            return Err(id);
        }
        self.open.insert(id, (lookup, now));
        self.due.insert((now, id));
        Ok(id)
    }

    pub fn next_due(&self) -> Mono {
        self.due.first().map_or(Mono::NEVER, |(due, _)| *due)
    }

    pub fn take_due(&mut self, now: Mono) -> Option<(LookupId, Lookup)> {
        let (_, id) = (self.next_due() <= now).then(|| self.due.pop_first())??;
        Some((id, self.open.get(&id)?.0))
    }

    pub fn on_ended(&mut self, id: LookupId, fetch: &Fetch, ending: Ending, now: Mono) -> Attempt {
        let (outcome, sets) = match ending {
            Ok(sets) => {
                let partial = sets.iter().any(|fetched| fetched.gaps.partial);
                (Outcome::Answered { partial }, sets.map(|fetched| fetched.set))
            }
            Err(outcome) => (outcome, Default::default()),
        };
        let pause = match outcome {
            Outcome::Busy { retry } => Some(retry.max(LEAST_PAUSE)),
            Outcome::NoReply => Some(NO_REPLY_PAUSE),
            Outcome::Answered { .. } | Outcome::Refused(_) => None,
        };
        let young = self.open.get(&id).is_some_and(|(_, began)| now - *began < GIVE_UP_AFTER);
        let pause = pause.filter(|_| young);
        match pause {
            Some(pause) => drop(self.due.insert((now + pause, id))),
            None => drop(self.open.remove(&id)),
        }
        let (replica, started, last) = (fetch.replica, fetch.started, pause.is_none());
        Attempt { id, replica, started, outcome, last, sets }
    }
}
