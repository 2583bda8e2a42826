//! How a route gets new paths when its own lose their trust, as when a domain replaces its keys.
//!
//! Then a quarter of all routes on all hosts need new segments within seconds. So each first asks
//! for just enough to send and to fail over, in batches with its host's other routes, and fetches
//! its full set in the seconds for which its old paths may still serve as spares.

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use tessa_clock::Mono;
use tessa_path::Path;
use tessa_path::set::pause_by_size;

use super::route::{FEW_PATHS, Host};
use super::verdicts::{DISTRUST_GRACE, Verdict};

/// How many paths a route makes of the first replacements.
pub(super) const PATHS: usize = 6;

/// Beaconing takes about this long to bring the first replacements.
pub(super) const FIRST_AFTER: Duration = Duration::from_millis(300);

/// How old a cached answer may be at the first try. Caches leave out superseded segments anyway.
pub(super) const MAX_AGE: Duration = Duration::from_secs(10);

/// When the full set is fetched in a large network, counted from the first sign of new keys: after
/// all routes have their first paths, and before the old ones end.
const REFILL: Range<Duration> = Duration::from_millis(4_500)..Duration::from_millis(8_000);

/// And at the earliest, when beaconing has settled.
const REFILL_NOT_BEFORE: Duration = Duration::from_millis(1_500);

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
    /// How many links all of its old paths crossed, so that no new ones can avoid them either.
    unavoidable: usize,
    tries: u32,
}

/// What follows an answer.
pub(super) enum Next {
    Again,
    /// Again, and for more segments if there are more.
    Wider,
    /// The recovery is over. The full set is fetched next.
    Refill,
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
        let recovery = Recovery { began: now, unavoidable: common_links(all), tries: 0 };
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
            Some(paths) if self.is_robust(paths.iter()) || self.tries >= NARROW_TRIES => {
                Next::Refill
            }
            None if is_forbidden || self.tries >= NARROW_TRIES => Next::Wider,
            _ => Next::Again,
        }
    }

    /// The least time until the next try.
    pub fn pause(&self) -> Duration {
        let doublings = self.tries.saturating_sub(2 * NARROW_TRIES);
        (BEAT / 3 * self.tries.min(NARROW_TRIES))
            .saturating_mul(2u32.saturating_pow(doublings))
            .min(LONGEST_PAUSE)
    }

    /// Whether `paths` outlast each failure of one link that the old paths would have.
    fn is_robust<'a>(&self, paths: impl Iterator<Item = &'a Path> + Clone) -> bool {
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

/// When a route whose paths began to lose trust at `began` fetches its full set.
pub(super) fn refill_at(began: Mono, host: &mut Host, now: Mono) -> Mono {
    let from = (began + pause_by_size(&host.trust, REFILL.start).max(REFILL_NOT_BEFORE)).max(now);
    let spread = pause_by_size(&host.trust, REFILL.end - REFILL.start);
    host.beat.after(from - now + spread.mul_f32(host.rng.f32()), now)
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
