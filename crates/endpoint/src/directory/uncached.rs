//! Lookups that an application asks for itself, each tried again as its replica tells.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::{replace, take};
use std::time::Duration;

use tessa_clock::{Mono, Now, Wall};
use tessa_path::set::{Fetched, Gaps};
use tessa_wire::IsdAs;

use super::fetch::{Ending, Fetch, PATIENCE, still_good};
use super::host::Host;
use super::{Attempt, Directory, Lookup, LookupId, Outcome};

/// Lookups that may be open at once. A further one ends at once, as busy.
const MAX_OPEN: usize = 65_536;

/// A lookup is not tried again once it is this old.
const GIVE_UP_AFTER: Duration = Duration::from_secs(30);

/// After a try that got no reply, a lookup waits half as long as it has been open, within these
/// bounds. The least pause after any other.
const NO_REPLY_PAUSES: [Duration; 2] = [Duration::from_millis(100), Duration::from_millis(800)];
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

    /// A lookup to try now, and when it was first asked for.
    pub fn take_due(&mut self, now: Mono) -> Option<(LookupId, (Lookup, Mono))> {
        let (_, id) = (self.next_due() <= now).then(|| self.due.pop_first())??;
        Some((id, *self.open.get(&id)?))
    }

    /// The try that `fetch` was. It has yet to pass [`Directory::hand_over`].
    pub fn on_ended(
        &mut self,
        id: LookupId,
        fetch: &Fetch,
        ending: Ending,
        host: &Host,
        now: Now,
    ) -> Attempt {
        let wish = self.open.remove(&id).unwrap_or_default();
        let (outcome, sets) = match ending {
            Ok(mut answers) => {
                let sets = std::array::from_fn(|at| answers.sets[at].take().unwrap_or_default());
                let partial = may_lack(&sets, host, wish.0.dst, now.wall);
                (Outcome::Answered { partial }, sets.map(|fetched| fetched.set))
            }
            Err(outcome) => (outcome, Default::default()),
        };
        let Fetch { replica, started, losses, .. } = *fetch;
        self.follow_up(
            Attempt { id, replica, started, outcome, last: true, sets, losses, wish },
            now.mono,
        )
    }

    /// Plans the next try, if the outcome calls for one.
    fn follow_up(&mut self, mut attempt: Attempt, now: Mono) -> Attempt {
        let pause = match attempt.outcome {
            Outcome::Busy { retry } => retry.max(LEAST_PAUSE),
            Outcome::NoReply => {
                ((now - attempt.wish.1) / 2).clamp(NO_REPLY_PAUSES[0], NO_REPLY_PAUSES[1])
            }
            Outcome::Answered { .. } | Outcome::Refused(_) => return attempt,
        };
        attempt.last = now - attempt.wish.1 >= GIVE_UP_AFTER;
        if !attempt.last {
            self.open.insert(attempt.id, attempt.wish);
            self.due.insert((now + pause, attempt.id));
        }
        attempt
    }
}

/// Sets can have segments and still lack the one that these two networks need.
fn may_lack(sets: &[Fetched; 3], host: &Host, dst: IsdAs, now: Wall) -> bool {
    let mut gaps = Gaps::default();
    sets.iter().for_each(|fetched| gaps |= fetched.gaps);
    let [ups, cores, downs] = sets.each_ref().map(|fetched| fetched.set.segments());
    let is_above_us = |core| core == host.me || ups.iter().any(|up| up.first() == core);
    let is_above_dst = |core| core == dst || downs.iter().any(|down| down.first() == core);
    let are_joined = || {
        cores.iter().any(|core| is_above_dst(core.first()) && is_above_us(core.last()))
            || downs.iter().map(|down| down.first()).chain([dst]).any(is_above_us)
    };
    let has_both_ends =
        (host.core || !ups.is_empty()) && (!downs.is_empty() || host.is_core(dst, now));
    let may_gain = gaps.detouring || has_both_ends && (gaps.truncated || gaps.unheard);
    gaps.partial || may_gain && !are_joined()
}

impl Directory {
    /// Judges an answer at the moment at which the application gets it. If that is no longer the
    /// last try, poll again.
    ///
    /// A replica sends its TRCs ahead of its answers. So this host knows all that its replica did
    /// when the question left, and perhaps nothing later: that may wait behind other answers.
    pub(crate) fn hand_over(&mut self, mut attempt: Attempt, now: Now) -> Attempt {
        let Outcome::Answered { partial } = &mut attempt.outcome else { return attempt };
        if now.mono - attempt.started.mono > PATIENCE {
            (attempt.outcome, attempt.sets) = (Outcome::NoReply, Default::default());
            return self.uncached.follow_up(attempt, now.mono);
        }
        let trust = &self.host.trust;
        let judged = replace(&mut attempt.losses, trust.losses()) == trust.losses()
            && now.wall < trust.next_change();
        for set in &mut attempt.sets {
            let whole = set.digest();
            *set = still_good(take(set), judged, trust, now.wall);
            *partial |= set.digest() != whole;
        }
        attempt
    }
}
