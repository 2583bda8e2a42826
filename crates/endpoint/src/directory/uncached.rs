//! Lookups that an application asks for itself, each tried again as its replica tells.
//!
//! A first try starts at once, since the application is owed a reply. Further ones share a [`Window`], so
//! replicas that are busy get a few at a time however many wait.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::{replace, take};
use std::time::Duration;

use tessa_clock::{Mono, Now, Wall};
use tessa_path::set::{Fetched, Gaps, Need};
use tessa_wire::IsdAs;

use super::fetch::{Ending, Fetch, PATIENCE, still_good};
use super::host::Host;
use super::route::{KEEPS_PLACE, backoff};
use super::window::{Queue, Window};
use super::{Attempt, Directory, Lookup, LookupId, Outcome};

/// Lookups that may be open at once. A further one ends at once, as busy.
const MAX_OPEN: usize = 65_536;

/// A lookup is not tried again once it is this old.
const GIVE_UP_AFTER: Duration = Duration::from_secs(30);

/// After a try that got no reply, a lookup waits half as long as it has been open, within these
/// bounds. After "busy" the least pause doubles with each try, to the same upper bound.
const NO_REPLY_PAUSES: [Duration; 2] = [Duration::from_millis(100), Duration::from_millis(800)];
const LEAST_PAUSE: Duration = Duration::from_millis(10);

pub(super) struct Uncached {
    open: BTreeMap<LookupId, Open>,
    /// When each that is not being tried ends its pause, or else its wait for the window.
    due: BTreeSet<(Mono, LookupId)>,
    /// Those that wait for the window, by [`Open::round`].
    waiting: BTreeSet<(u32, LookupId)>,
    window: Window,
    next_id: u64,
}

#[derive(Default)]
struct Open {
    /// With when it was asked for.
    wish: (Lookup, Mono),
    failures: u32,
    is_in_window: bool,
}

impl Open {
    /// A replica goes on fetching what it has said "busy" to, so that keeps its place for a few tries.
    fn round(&self) -> u32 {
        self.failures / KEEPS_PLACE
    }

    fn last_try(&self) -> Mono {
        self.wish.1 + GIVE_UP_AFTER
    }
}

impl Uncached {
    pub fn new() -> Uncached {
        let (open, due, waiting) = Default::default();
        Uncached { open, due, waiting, window: Window::new(Queue::Of(Need::NoPath)), next_id: 0 }
    }

    /// The lookup's number; as an error if there is no room for it.
    pub fn add(&mut self, lookup: Lookup, now: Mono) -> Result<LookupId, LookupId> {
        self.next_id += 1;
        let id = LookupId(self.next_id);
        if self.open.len() >= MAX_OPEN {
            return Err(id);
        }
        self.open.insert(id, Open { wish: (lookup, now), ..Open::default() });
        self.due.insert((now, id));
        Ok(id)
    }

    pub fn next_due(&self) -> Mono {
        self.due.first().map_or(Mono::NEVER, |(due, _)| *due).min(self.next_retry())
    }

    fn next_retry(&self) -> Mono {
        let has_one = !self.waiting.is_empty() && !self.window.is_full();
        if has_one { self.window.closed_until } else { Mono::NEVER }
    }

    /// A lookup to try now, and when it was first asked for.
    pub fn take_due(&mut self, now: Mono) -> Option<(LookupId, (Lookup, Mono))> {
        while let Some(&(_, id)) = self.due.first().filter(|(due, _)| *due <= now) {
            self.due.pop_first();
            let open = self.open.get(&id)?;
            if open.failures == 0 || open.last_try() <= now {
                self.waiting.remove(&(open.round(), id));
                return Some((id, open.wish));
            }
            self.waiting.insert((open.round(), id));
            self.due.insert((open.last_try(), id));
        }
        let (_, id) = (self.next_retry() <= now).then(|| self.waiting.pop_first())??;
        let open = self.open.get_mut(&id)?;
        self.due.remove(&(open.last_try(), id));
        self.window.on_start();
        open.is_in_window = true;
        Some((id, open.wish))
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
        let Open { wish, failures, is_in_window } = self.open.remove(&id).unwrap_or_default();
        let (outcome, sets) = match ending {
            Ok(mut answers) => {
                let sets = std::array::from_fn(|at| answers.sets[at].take().unwrap_or_default());
                let partial = may_lack(&sets, host, wish.0.dst, now.wall);
                (Outcome::Answered { partial }, sets.map(|fetched| fetched.set))
            }
            Err(outcome) => (outcome, Default::default()),
        };
        let Fetch { replica, started, losses, .. } = *fetch;
        let attempt = Attempt { id, replica, started, outcome, last: true, sets, losses, wish };
        match pause_after(&attempt, failures, now.mono) {
            _ if !is_in_window => {}
            Some(pause) => self.window.on_failure(started.mono, now.mono + pause, now.mono),
            None => self.window.on_answer(true),
        }
        self.follow_up(attempt, failures, now.mono)
    }

    /// Plans the next try, if the outcome calls for one.
    fn follow_up(&mut self, mut attempt: Attempt, failures: u32, now: Mono) -> Attempt {
        let Some(pause) = pause_after(&attempt, failures, now) else { return attempt };
        let open = Open { wish: attempt.wish, failures: failures + 1, is_in_window: false };
        attempt.last = open.last_try() <= now;
        if !attempt.last {
            self.open.insert(attempt.id, open);
            self.due.insert((now + pause, attempt.id));
        }
        attempt
    }
}

/// The pause after a try that so many `failures` came before, unless it has ended the lookup.
fn pause_after(attempt: &Attempt, failures: u32, now: Mono) -> Option<Duration> {
    let [least, most] = NO_REPLY_PAUSES;
    match attempt.outcome {
        Outcome::Busy { retry } => Some(retry.max(backoff(LEAST_PAUSE, 2, failures, most))),
        Outcome::NoReply => Some(((now - attempt.wish.1) / 2).clamp(least, most)),
        Outcome::Answered { .. } | Outcome::Refused(_) => None,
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
            return self.uncached.follow_up(attempt, 0, now.mono);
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
