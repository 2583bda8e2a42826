//! Keeping to the paths that a peer prefers, for as long as one of them works.
//!
//! A stall of either host looks like a failure of every path, and only a packet on another path could tell them
//! apart at once. So a doubt must outlast a stall before those are used. A steered route has the paths under
//! either policy, so that needs no lookup. A trial brings the peer back. See `journal/keeping-to-shared-paths.md`.

use std::time::Duration;

use tessa_clock::Mono;

use crate::engine::sender::admission::Pressure;
use crate::engine::sender::health::{Rating, Ratings, Record};
use crate::engine::sender::paths::{PathKey, PathState, Paths};
use crate::engine::sender::recovery::{Cargo, HostRecovery, Recovery, Sent};
use crate::engine::sender::sessions::Messages;
use crate::engine::sender::tuning::{FEW, PROMISE, RETRY, UNCONFIRMED};

/// A shorter trouble may be a stall. The rest of promise 4's second is enough for a search of the other paths.
const PATIENCE: Duration = Duration::from_millis(PROMISE.as_millis() as u64 / 3);
/// A path that is so much slower than usual, or holds messages for so long, has a queue that a spare may lack.
const MOST_WAIT: f32 = PROMISE.as_secs_f32() / 5.0;

#[derive(Default)]
pub struct Preference {
    kept_out: Vec<Rating>,
    adherence: Adherence,
    /// The peer has returned to the shared paths, and they are on probation until then.
    probation: Mono,
    /// For how long they were last left at least.
    held_for: Duration,
}

/// Whether a peer keeps to the shared paths, which are those that both ends allow.
#[derive(Clone, Copy, Default)]
enum Adherence {
    #[default]
    Kept,
    /// None of them has seemed sound `since` then. They are judged again when that is `due`.
    Doubted { since: Mono, due: Mono },
    /// All paths are used, `until` then at least. The search has yet to take in the others, if that is `due`.
    Left { until: Mono, due: Mono, have_failed: bool },
}

/// What tells how long a doubt may last: the peer's search, its round trips, and what holds it back.
#[derive(Clone, Copy)]
pub struct Outlook<'a> {
    pub recovery: &'a Recovery,
    pub host: &'a HostRecovery,
    pub pressure: Pressure<'a>,
}

impl Outlook<'_> {
    fn stage_rto(self, paths: Paths) -> Duration {
        self.host.stage_rto(paths, self.pressure)
    }

    /// Whether a path has no queue but that of its own bulk. Only packets count that left `from` then on.
    fn is_quick(self, it: &Rating, from: Mono, paths: Paths) -> bool {
        let record = record(it, paths);
        let (sampled, filled_until) = (record.sampled(), record.filled_until());
        let surplus = if sampled >= from.max(filled_until) { it.surplus } else { 0.0 };
        paths.now < filled_until
            || self.pressure.toll(it.place, paths).as_secs_f32() + surplus < MOST_WAIT
    }

    /// When a doubt ends that began `since` then. A shared spare has its try first, and all a second, if there is time.
    fn end_of_patience(self, since: Mono, has_spare: bool, paths: Paths) -> Mono {
        let rto = paths.current().map_or(RETRY, |key| self.host.rto(key, paths));
        let reported =
            self.pressure.lasting_strain(paths).max(self.recovery.socket_wait(paths.now));
        let latest = last_chance(since, rto);
        let tries = rto * (1 + u32::from(has_spare));
        latest.min(since + (tries + rto).clamp(PATIENCE, PROMISE / 2).max(tries) + reported)
    }
}

/// Until when a message that has waited `since` then has time for a probe of the other paths, and for its way.
fn last_chance(since: Mono, rto: Duration) -> Mono {
    since + PROMISE - rto * 3 / 2
}

fn record(it: &Rating, paths: Paths) -> Record {
    it.key.map(|key| paths[key].record).unwrap_or_default()
}

/// When a path's latest acked packet left, or would have left but for the queue of its own bulk.
fn silent_since(it: &Rating, paths: Paths) -> Mono {
    let Some(PathState { record, timing, .. }) = it.key.map(|key| &paths[key]) else {
        return Mono(0);
    };
    let delay = Duration::from_secs_f32(it.delay);
    match record.was_filled() {
        true => timing.heard() - delay,
        // Shorter packets count until a large one has had time for a second try.
        false => timing.acked().min(record.passed() + delay),
    }
}

/// Whether nothing speaks against a path: it is new or forgotten, or its latest packet has been acked.
fn is_proved(it: &Rating, paths: Paths) -> bool {
    let is_clean = |key: PathKey| paths[key].timing.acked() >= paths[key].timing.used_at();
    match it.is_acked {
        true => it.owed == 0 || usize::from(it.lost) < FEW,
        false => it.owed == 0 && it.key.is_none_or(is_clean),
    }
}

impl Preference {
    /// The paths that it keeps out, if the peer is sent protected messages. Their copies may take one.
    pub fn kept_out(&self) -> &[Rating] {
        &self.kept_out
    }

    #[inline]
    pub fn due(&self) -> Mono {
        match self.adherence {
            Adherence::Kept => Mono::NEVER,
            Adherence::Doubted { due, .. } | Adherence::Left { due, .. } => due,
        }
    }

    pub fn take_in_others(&mut self) -> bool {
        let Adherence::Left { due, .. } = &mut self.adherence else { return false };
        *due = Mono::NEVER;
        true
    }

    /// A narrow line passes any trial once it has been left. It shows by a queue, or by failing again.
    fn left(&mut self, is_queued: bool, now: Mono) -> Adherence {
        self.held_for = match now < self.probation {
            _ if is_queued => UNCONFIRMED,
            true => (2 * self.held_for).clamp(PROMISE, UNCONFIRMED),
            false => Duration::ZERO,
        };
        Adherence::Left { until: now + self.held_for, due: now, have_failed: true }
    }

    pub fn keep_shared(&mut self, ratings: &mut Ratings, outlook: Outlook, paths: Paths) {
        let Some(source) = paths.preferred_route() else { return };
        let is_sought =
            source.paths.is_empty() && source.lack.as_ref().is_none_or(|it| it.is_transient());
        let shared: Ratings = ratings.iter().copied().filter(|it| it.is_shared).collect();
        let adherence = self.review(&shared, is_sought, outlook, paths);
        let before = std::mem::replace(&mut self.adherence, adherence);
        self.kept_out.clear();
        if !matches!(adherence, Adherence::Left { .. }) {
            self.kept_out
                .extend(ratings.iter().filter(|it| paths.own.is_protected && !it.is_shared));
            *ratings = shared;
            if matches!(before, Adherence::Left { have_failed: true, .. }) {
                self.probation = paths.now + UNCONFIRMED;
            }
        }
    }

    /// What becomes of the preference, by what is known of the `shared` paths. A lookup of more `is_sought`.
    fn review(
        &mut self,
        shared: &[Rating],
        is_sought: bool,
        outlook: Outlook,
        paths: Paths,
    ) -> Adherence {
        let (now, recovery) = (paths.now, outlook.recovery);
        let is_silent = recovery.has_lost_hello()
            || recovery.is_searching() && shared.iter().all(|it| !it.is_acked);
        // On a long path no rate is measured within promise 4's second.
        let is_far = paths.current().is_some() && outlook.stage_rto(paths) > RETRY;
        let is_judged = |it: &Rating| {
            is_far && it.is_convicted() && record(it, paths).loss_score() > FEW as f32
        };
        let is_lossy = |it: &Rating| it.is_lossy || is_judged(it);
        let delivers = |it: &Rating| !is_silent && !it.is_noticed && !is_lossy(it);
        let is_sound = |it: &Rating| delivers(it) && outlook.is_quick(it, Mono(0), paths);
        let since = match self.adherence {
            left @ Adherence::Left { until, .. } => {
                let may_return = shared.iter().any(|it| is_sound(it) && is_proved(it, paths));
                return if now >= until && may_return { Adherence::Kept } else { left };
            }
            _ if shared.iter().any(is_sound) => return Adherence::Kept,
            Adherence::Doubted { since, .. } => since,
            Adherence::Kept if recovery.is_searching() => recovery.search().since,
            Adherence::Kept if is_silent => now - outlook.stage_rto(paths),
            Adherence::Kept => now,
        };
        // A heavy loss has been in doubt from its start. A notice is only a doubt too: a router's stall brings one.
        let hopes = shared.iter().filter(|it| !(is_judged(it) && it.is_barred()));
        let in_doubt = |it: &Rating| match record(it, paths).lossy_since().filter(|_| is_lossy(it))
        {
            Some(lossy) => lossy.min(since),
            None if is_silent && !it.is_noticed => since.max(silent_since(it, paths)),
            None => since,
        };
        let last_hope = hopes.map(in_doubt).max();
        let since = last_hope.unwrap_or(since);
        let has_spare = shared.iter().filter(|it| !it.is_noticed).count() > 1;
        let due = outlook.end_of_patience(since, has_spare, paths);
        if (is_sought || last_hope.is_some()) && now < due {
            Adherence::Doubted { since, due }
        } else if shared
            .iter()
            .any(|it| delivers(it) && outlook.is_quick(it, since + PATIENCE, paths))
        {
            Adherence::Doubted { since, due: Mono::NEVER }
        } else if shared.is_empty() {
            Adherence::Left { until: now, due: now, have_failed: false }
        } else {
            self.left(shared.iter().any(delivers), now)
        }
    }

    pub fn allow_last_tries(
        &mut self,
        resent: &[Sent],
        messages: &Messages,
        outlook: Outlook,
        paths: Paths,
    ) {
        // Two losses come by chance, on a path that has had all else acked `since` the first.
        let works = |it: &Record, since: Mono| it.passed() > since && it.loss_score() < FEW as f32;
        let is_last = |sent: &Sent| match sent.cargo {
            Cargo::Lead(piece) if piece.losses > 0 && !piece.is_ask && !piece.is_large => {
                messages.get(piece.message).is_some_and(|it| {
                    paths.now >= last_chance(it.submitted, outlook.stage_rto(paths))
                        && !works(&paths[sent.path].record, it.first_sent)
                })
            }
            _ => false,
        };
        if paths.preferred_route().is_some()
            && !matches!(self.adherence, Adherence::Left { .. })
            && resent.iter().any(is_last)
            && !outlook.pressure.is_overloaded(paths)
        {
            self.adherence = self.left(false, paths.now);
        }
    }
}
