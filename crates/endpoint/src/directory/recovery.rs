//! How a route gets new paths when its own lose their trust, as when a domain replaces its keys.
//!
//! Then half of all routes on all hosts need new segments within seconds, so they get them in
//! three steps, of which the first two go in batches with the host's other routes:
//!
//! 1. just enough to send, and as a rule to outlast one link, while the old paths serve as spares;
//! 2. once all routes have that, the usual choice of ways into the destination and, at a core, out of it;
//! 3. the full set, whose core segments cost more than all the rest.

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use tessa_clock::{Mono, Wall};
use tessa_path::set::pause_by_size;
use tessa_path::{Path, Segment};

use super::route::{FEW_PATHS, Host};
use super::verdicts::{DISTRUST_GRACE, Verdict};

/// How many paths a route makes of the first replacements.
pub(super) const PATHS: usize = 6;

/// Beaconing takes about this long to bring the first replacements.
pub(super) const FIRST_AFTER: Duration = Duration::from_millis(300);

/// How old a cached answer may be at the first try. Caches leave out superseded segments anyway.
pub(super) const MAX_AGE: Duration = Duration::from_secs(10);

/// How many it makes in the second step.
const SECOND_PATHS: usize = 16;

/// That follows the first step by this long, in a small and in a large network. So it is as evenly
/// spread, and even where servers are slow, all routes have had their first step by then.
const SECOND_STEP_AFTER: Range<Duration> = Duration::from_secs(4)..Duration::from_secs(12);

/// When a host in a large network begins to fetch full sets, counted likewise, and for how long.
/// Its first ones bring the core segments, so hosts begin at different times.
const REFILL_FROM: Range<Duration> = Duration::from_secs(24)..Duration::from_secs(40);
const REFILL_FOR: Duration = Duration::from_secs(24);

/// The least of either in a small network: beaconing has settled, and the old paths last longer.
const REFILL_LEAST: Duration = Duration::from_secs(3);

/// A set with a segment younger than this may be in the middle of being replaced.
const UNSETTLED_FOR: Duration = Duration::from_secs(10);

/// Tries for replacements before the lookup is widened. Until then they are just not beaconed yet.
const NARROW_TRIES: u32 = 5;

/// A host spreads its first tries over so many beats, in batches within these bounds. All hosts at
/// once would make more work than servers and hosts can do, and messages would wait for it.
const BATCHES: usize = 7;
const BATCH_SIZES: RangeInclusive<usize> = 4..=256;

/// With so many batches unanswered, the next one waits.
const OPEN_BATCHES: usize = 3;

const BEAT: Duration = Duration::from_millis(300);
const LONGEST_PAUSE: Duration = Duration::from_secs(8);
const REVIEW_GAP: Duration = Duration::from_millis(500);

/// A route's search for paths in place of those that are losing trust.
pub(super) struct Recovery {
    pub began: Mono,
    pub is_second_step: bool,
    /// How many links all of its old paths crossed, so that no new ones can avoid them either.
    unavoidable: usize,
    tries: u32,
}

/// What follows an answer.
pub(super) enum Next {
    Again,
    /// Again, and for more segments if there are more.
    Wider,
    /// The step is done.
    Done,
}

/// The moments at which a host asks for replacements. Its routes keep to them, and so share their
/// messages. Other hosts have other moments.
pub(super) struct Beat(Duration);

/// Lets a host's lookups for replacements start, one batch at each beat.
#[derive(Default)]
pub(super) struct Batches {
    size: usize,
    open: usize,
    /// How many more the present batch takes, and when the next one begins.
    room: usize,
    next_at: Mono,
}

impl Recovery {
    /// For a route of whose paths only the `good` ones stay, unless those will do.
    pub fn if_needed<'a>(
        all: impl Iterator<Item = &'a Path> + Clone,
        good: impl Iterator<Item = &'a Path> + Clone,
        now: Mono,
    ) -> Option<Recovery> {
        let recovery = Recovery {
            began: now,
            is_second_step: false,
            unavoidable: common_links(all),
            tries: 0,
        };
        (good.clone().count() < FEW_PATHS || !recovery.is_robust(good)).then_some(recovery)
    }

    /// Whether the route's `good` paths will do after all.
    pub fn is_moot<'a>(&self, good: impl Iterator<Item = &'a Path> + Clone) -> bool {
        good.clone().next().is_some() && self.is_robust(good)
    }

    /// An answer has given the route these `paths`, or none. Then its policy may be to blame.
    pub fn on_answer(&mut self, paths: Option<&[Path]>, is_forbidden: bool) -> Next {
        self.tries = self.tries.saturating_add(1);
        match paths {
            Some(paths) if self.is_robust(paths.iter()) || self.tries >= NARROW_TRIES => Next::Done,
            None if is_forbidden || self.tries >= NARROW_TRIES => Next::Wider,
            _ => Next::Again,
        }
    }

    /// How many paths the route makes of an answer.
    pub fn paths(&self) -> usize {
        if self.is_second_step { SECOND_PATHS } else { PATHS }
    }

    /// Goes on to the second step and returns when, unless that is done or the `refill` comes in time.
    pub fn second_step(&mut self, refill: Mono, host: &Host, now: Mono) -> Option<Mono> {
        if self.is_second_step || refill <= self.began + DISTRUST_GRACE {
            return None;
        }
        (self.is_second_step, self.tries) = (true, 0);
        let after = pause_by_size(&host.trust, SECOND_STEP_AFTER.end).max(SECOND_STEP_AFTER.start);
        Some(host.beat.after(after - BEAT / 2, now).min(refill))
    }

    /// The least time until the next try.
    pub fn pause(&self) -> Duration {
        let doublings = self.tries.saturating_sub(2 * NARROW_TRIES);
        (BEAT / 3 * self.tries.min(NARROW_TRIES))
            .saturating_mul(2u32.saturating_pow(doublings))
            .min(LONGEST_PAUSE)
    }

    /// Whether `paths` outlast each failure of one link that the old paths would have.
    pub fn is_robust<'a>(&self, paths: impl Iterator<Item = &'a Path> + Clone) -> bool {
        common_links(paths) <= self.unavoidable
    }
}

impl Beat {
    pub fn new(rng: &mut fastrand::Rng) -> Beat {
        Beat(BEAT.mul_f32(rng.f32()))
    }

    /// The first moment that is at least `pause` away.
    pub fn after(&self, pause: Duration, now: Mono) -> Mono {
        let since_start = (now + pause - Mono(0)).saturating_sub(self.0);
        let beats = (since_start.as_nanos() as u64).next_multiple_of(BEAT.as_nanos() as u64);
        Mono(beats) + self.0
    }
}

impl Batches {
    /// When the next lookup may start; never, until one ends.
    pub fn next_start(&self) -> Mono {
        match self.open + self.size <= OPEN_BATCHES * self.size {
            _ if self.room > 0 => Mono(0),
            true => self.next_at,
            false => Mono::NEVER,
        }
    }

    /// A lookup starts, and so many others are `waiting`.
    pub fn on_start(&mut self, waiting: usize, beat: &Beat, now: Mono) {
        if self.room == 0 {
            let share =
                (waiting + 1).div_ceil(BATCHES).clamp(*BATCH_SIZES.start(), *BATCH_SIZES.end());
            self.size = self.size.max(share);
            (self.room, self.next_at) = (self.size, beat.after(BEAT / 3, now));
        }
        (self.open, self.room) = (self.open + 1, self.room - 1);
        if waiting == 0 {
            self.room = 0;
        }
    }

    pub fn on_end(&mut self) {
        self.open -= 1;
    }
}

/// Whether the segment may be one of the first replacements in its set.
pub(super) fn is_new(segment: &Segment, now: Wall) -> bool {
    now <= segment.version().signed_at + UNSETTLED_FOR
}

/// When a route whose paths began to lose trust at `began` fetches its full set.
pub(super) fn refill_at(began: Mono, host: &mut Host, now: Mono) -> Mono {
    let turn = (REFILL_FROM.end - REFILL_FROM.start).mul_f32(host.beat.0.div_duration_f32(BEAT));
    // The work grows with the hosts that ask, and with the segments that each must check.
    let scaled =
        |pause| pause_by_size(&host.trust, pause_by_size(&host.trust, pause)).max(REFILL_LEAST);
    (began + scaled(REFILL_FROM.start + turn)).max(now) + scaled(REFILL_FOR).mul_f32(host.rng.f32())
}

/// When paths with these verdicts are next judged, if some are losing trust and still allowed.
pub(super) fn next_review(verdicts: &[Verdict], now: Mono) -> Option<Mono> {
    match verdicts.iter().filter(|&&verdict| verdict < Verdict::Unusable).max()? {
        Verdict::InGrace => Some(now + REVIEW_GAP),
        Verdict::Superseded => Some(now + DISTRUST_GRACE),
        Verdict::Good | Verdict::Unusable => None,
    }
}

/// How many links all of `paths` cross.
fn common_links<'a>(mut paths: impl Iterator<Item = &'a Path> + Clone) -> usize {
    let Some(first) = paths.next() else { return 0 };
    first.links().filter(|&link| paths.clone().all(|path| path.links().any(|l| l == link))).count()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The sizes of the batches that start among `waiting` routes, if they are `answered` or not.
    fn batches(mut waiting: usize, answered: bool) -> Vec<usize> {
        let (mut batches, mut sizes) = (Batches::default(), Vec::new());
        let beat = Beat::new(&mut fastrand::Rng::with_seed(1));
        while waiting > 0 && batches.next_start() != Mono::NEVER {
            let (now, before) = (batches.next_start(), waiting);
            while waiting > 0 && batches.next_start() <= now {
                waiting -= 1;
                batches.on_start(waiting, &beat, now);
            }
            sizes.push(before - waiting);
            (waiting..before).filter(|_| answered).for_each(|_| batches.on_end());
        }
        sizes
    }

    #[test]
    fn lookups_are_spread_over_the_beats_and_wait_for_slow_servers() {
        assert_eq!(batches(3, true), [3]);
        assert_eq!(batches(210, true), [30; BATCHES]);
        assert_eq!(batches(210, false), [30; OPEN_BATCHES]);
    }
}
