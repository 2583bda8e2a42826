//! Keeping to the paths that a peer prefers, for as long as one of them works.
//!
//! A stall of either host looks like a failure of every path, and only a packet on another path could tell them
//! apart at once. So a doubt must outlast a stall before those are used. A steered route has the paths under
//! either policy, so that needs no lookup. A [`trial`](super::trial) brings the peer back. See `journal/keeping-to-shared-paths.md`.

use std::time::Duration;

use tessa_clock::Mono;

use super::choice::{Rating, Ratings};
use super::flight::{Cargo, Sent};
use super::peer::Peer;
use super::record::Record;
use super::tuning::{FEW, RETRY, UNCONFIRMED};
use super::{Context, PROMISE};

/// A shorter trouble may be a stall. The rest of promise 4's second is enough for a search of the other paths.
const PATIENCE: Duration = Duration::from_millis(PROMISE.as_millis() as u64 / 3);
/// A path that is so much slower than usual, or holds messages for so long, has a queue that a spare may lack.
const MOST_WAIT: f32 = PROMISE.as_secs_f32() / 5.0;

#[derive(Default)]
pub(super) struct Preference {
    /// The paths that it keeps out, if the peer is sent protected messages. Their copies may take one.
    pub kept_out: Vec<Rating>,
    adherence: Adherence,
    /// It has returned to its paths, and they are on probation until then.
    probation: Mono,
    /// For how long they were last left at least.
    held_for: Duration,
}

#[derive(Clone, Copy, Default)]
enum Adherence {
    #[default]
    Kept,
    /// None of its paths has seemed sound `since` then. They are judged again when that is `due`.
    Doubted { since: Mono, due: Mono },
    /// All paths are used, `until` then at least. The search has yet to take in the others, if that is `due`.
    Left { until: Mono, due: Mono, have_failed: bool },
}

/// What has waited `since` then still has time for a probe of the other paths, and for its way.
fn last_chance(since: Mono, rto: Duration) -> Mono {
    since + PROMISE - rto * 3 / 2
}

fn record(it: &Rating, cx: &Context) -> Record {
    it.key.map(|key| cx.paths[key].record).unwrap_or_default()
}

/// When the latest packet left that it acked, or would have left but for the queue of its own bulk.
fn silent_since(it: &Rating, cx: &Context) -> Mono {
    let Some(state) = it.key.map(|key| &cx.paths[key]) else { return Mono(0) };
    let delay = Duration::from_secs_f32(it.delay);
    match state.record.was_filled {
        true => state.heard - delay,
        // Shorter ones count until a large one has had time for a second try.
        false => state.acked.min(state.record.passed + delay),
    }
}

/// Nothing speaks against a path that is new or forgotten, or has acked its latest packet.
fn is_proved(it: &Rating, cx: &Context) -> bool {
    let is_clean = |key| cx.paths[key].acked >= cx.paths[key].used_at;
    match it.is_acked {
        true => it.owed == 0 || usize::from(it.lost) < FEW,
        false => it.owed == 0 && it.key.is_none_or(is_clean),
    }
}

impl Preference {
    /// A narrow line passes any trial once it has been left. It shows by a queue, or by failing again.
    fn left(&mut self, is_queued: bool, now: Mono) -> Adherence {
        self.held_for = match now < self.probation {
            _ if is_queued => UNCONFIRMED,
            true => (2 * self.held_for).clamp(PROMISE, UNCONFIRMED),
            false => Duration::ZERO,
        };
        Adherence::Left { until: now + self.held_for, due: now, have_failed: true }
    }

    #[inline]
    pub fn due(&self) -> Mono {
        match self.adherence {
            Adherence::Kept => Mono::NEVER,
            Adherence::Doubted { due, .. } | Adherence::Left { due, .. } => due,
        }
    }
}

impl Peer {
    /// Leaves only the shared `paths` of a steered route, unless none of them works.
    pub fn keep_shared(&mut self, paths: &mut Ratings, cx: &Context) {
        let Some(sources) = cx.routes.all[self.route].sources else { return };
        let source = &cx.routes.all[sources.shared];
        let is_sought =
            source.paths.is_empty() && source.lack.as_ref().is_none_or(|it| it.is_transient());
        let shared: Ratings = paths.iter().copied().filter(|it| it.is_shared).collect();
        let adherence = self.adherence(&shared, is_sought, cx);
        let (is_protected, preference) =
            (self.steering.is_protected, &mut self.steering.preference);
        let before = std::mem::replace(&mut preference.adherence, adherence);
        preference.kept_out.clear();
        if !matches!(adherence, Adherence::Left { .. }) {
            preference.kept_out.extend(paths.iter().filter(|it| is_protected && !it.is_shared));
            *paths = shared;
            if matches!(before, Adherence::Left { have_failed: true, .. }) {
                preference.probation = cx.now.mono + UNCONFIRMED;
            }
        }
    }

    /// What becomes of the preference, by what is known of the `shared` paths. A lookup of more `is_sought`.
    fn adherence(&mut self, shared: &[Rating], is_sought: bool, cx: &Context) -> Adherence {
        let (now, steering) = (cx.now.mono, &self.steering);
        let is_silent =
            steering.greeted.0 > 0 || self.is_searching() && shared.iter().all(|it| !it.is_acked);
        // On a long path no rate is measured within promise 4's second.
        let is_far = self.current().is_some() && self.rto(cx) > RETRY;
        let is_judged =
            |it: &Rating| is_far && it.is_convicted() && record(it, cx).loss_score() > FEW as f32;
        let is_lossy = |it: &Rating| it.is_lossy || is_judged(it);
        let delivers = |it: &Rating| !is_silent && !it.is_noticed && !is_lossy(it);
        let is_sound = |it: &Rating| delivers(it) && self.is_quick(it, Mono(0), cx);
        let since = match steering.preference.adherence {
            left @ Adherence::Left { until, .. } => {
                let may_return = shared.iter().any(|it| is_sound(it) && is_proved(it, cx));
                return if now >= until && may_return { Adherence::Kept } else { left };
            }
            _ if shared.iter().any(is_sound) => return Adherence::Kept,
            Adherence::Doubted { since, .. } => since,
            Adherence::Kept if self.is_searching() => steering.search.since,
            Adherence::Kept if is_silent => now - self.rto(cx),
            Adherence::Kept => now,
        };
        // A heavy loss has been in doubt from its start. A notice is only a doubt too: a router's stall brings one.
        let hopes = shared.iter().filter(|it| !(is_judged(it) && it.is_barred()));
        let in_doubt = |it: &Rating| match record(it, cx).lossy_since().filter(|_| is_lossy(it)) {
            Some(lossy) => lossy.min(since),
            None if is_silent && !it.is_noticed => since.max(silent_since(it, cx)),
            None => since,
        };
        let last_hope = hopes.map(in_doubt).max();
        let since = last_hope.unwrap_or(since);
        let has_spare = shared.iter().filter(|it| !it.is_noticed).count() > 1;
        let due = self.end_of_patience(since, has_spare, cx);
        if (is_sought || last_hope.is_some()) && now < due {
            Adherence::Doubted { since, due }
        } else if shared.iter().any(|it| delivers(it) && self.is_quick(it, since + PATIENCE, cx)) {
            Adherence::Doubted { since, due: Mono::NEVER }
        } else if shared.is_empty() {
            Adherence::Left { until: now, due: now, have_failed: false }
        } else {
            let is_queued = shared.iter().any(delivers);
            self.steering.preference.left(is_queued, now)
        }
    }

    /// Whether it has no queue but that of its own bulk. Only the round trips of packets count that left `from` then on.
    fn is_quick(&self, it: &Rating, from: Mono, cx: &Context) -> bool {
        let Record { sampled, filled_until, .. } = record(it, cx);
        let surplus = if sampled >= from.max(filled_until) { it.surplus } else { 0.0 };
        cx.now.mono < filled_until || self.toll(it.place, cx).as_secs_f32() + surplus < MOST_WAIT
    }

    /// When a doubt ends that began `since` then. A shared spare has its try first, and all a second, if there is time.
    fn end_of_patience(&self, since: Mono, has_spare: bool, cx: &Context) -> Mono {
        let now = cx.now.mono;
        let rto = self.current().map_or(RETRY, |key| cx.paths[key].rtt.rto(&cx.rtt, now));
        let reported = self.lasting_strain(cx).max(self.socket_wait.at(now));
        let latest = last_chance(since, rto);
        let tries = rto * (1 + u32::from(has_spare));
        latest.min(since + (tries + rto).clamp(PATIENCE, PROMISE / 2).max(tries) + reported)
    }

    /// Gives all paths to the last try of a message that has been `resent` in vain.
    pub fn allow_last_tries(&mut self, resent: &[Sent], cx: &Context) {
        let (now, preference) = (cx.now.mono, &self.steering.preference);
        // Two losses come by chance, on a path that has acked all else `since` the first.
        let works = |it: Record, since: Mono| it.passed > since && it.loss_score() < FEW as f32;
        let is_last = |sent: &Sent| match sent.cargo {
            Cargo::Lead(piece) if piece.losses > 0 && !piece.is_ask && !piece.is_large => {
                let message = cx.messages.get(piece.message);
                message.is_some_and(|it| {
                    now >= last_chance(it.submitted, self.rto(cx))
                        && !works(cx.paths[sent.path].record, it.first_sent)
                })
            }
            _ => false,
        };
        if cx.routes.all[self.route].sources.is_some()
            && !matches!(preference.adherence, Adherence::Left { .. })
            && resent.iter().any(is_last)
            && !self.is_overloaded(cx)
        {
            self.steering.preference.adherence = self.steering.preference.left(false, now);
        }
    }

    /// Ends a doubt, and lets the paths that the preference has kept out catch up with the search.
    pub fn review_preference(&mut self, cx: &mut Context) {
        let mut others = self.plan(cx);
        if let Adherence::Left { due, .. } = &mut self.steering.preference.adherence {
            *due = Mono::NEVER;
            self.log("the shared paths are left", self.current(), cx);
            others.retain(|it| !it.is_shared);
            self.take_in(&others, cx);
        }
    }
}
