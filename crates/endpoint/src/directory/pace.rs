//! When a host starts the lookups for its routes.
//!
//! When a whole network starts, every host needs hundreds of answers at
//! once. Servers that are asked for all of them fall behind on their link-state reports and can
//! then answer none, while a trickle of single lookups costs them a wake-up each. So a host asks
//! in rounds, and rests after a round for as much longer as it was slow.

use std::time::Duration;

use tessa_clock::Mono;

/// A round doubles after a full one, and halves after a mostly "busy" one, within these bounds.
const SMALLEST_ROUND: u32 = 8;
const LARGEST_ROUND: u32 = 48;

/// About what an uncached lookup takes on idle servers: three round trips, one between domains.
const PROMPT: Duration = Duration::from_millis(450);

/// The rest after a full round, as a multiple of the time that its lookups took beyond that.
const REST_FACTOR: f32 = 4.0;
const LONGEST_REST: Duration = Duration::from_secs(4);

pub(super) struct Pace {
    size: u32,
    round: Round,
    rests_until: Mono,
}

/// Ends when none of its lookups is open.
#[derive(Default)]
struct Round {
    started: u32,
    open: u32,
    /// Summed over its lookups.
    lateness: Duration,
    /// The longest retry time that it was told.
    busy: Option<Duration>,
    refusals: u32,
}

impl Default for Pace {
    fn default() -> Pace {
        Pace { size: SMALLEST_ROUND, round: Round::default(), rests_until: Mono(0) }
    }
}

impl Pace {
    /// When the next lookup may start; never, until this round ends.
    pub fn next_start(&self) -> Mono {
        if self.round.started < self.size { self.rests_until } else { Mono::NEVER }
    }

    pub fn on_start(&mut self) {
        self.round.started += 1;
        self.round.open += 1;
    }

    /// `busy` is the retry time, if that was the reply.
    pub fn on_end(
        &mut self,
        took: Duration,
        busy: Option<Duration>,
        rng: &mut fastrand::Rng,
        now: Mono,
    ) {
        self.round.open -= 1;
        self.round.lateness += took.saturating_sub(PROMPT);
        self.round.busy = self.round.busy.max(busy);
        self.round.refusals += u32::from(busy.is_some());
        if self.round.open > 0 {
            return;
        }
        let Round { started, lateness, busy, refusals, .. } = std::mem::take(&mut self.round);
        // A round that was not full is no burden, and senders are waiting for the next.
        let lateness = if started == self.size { lateness / self.size } else { Duration::ZERO };
        let rest = lateness.mul_f32(REST_FACTOR).min(LONGEST_REST);
        self.rests_until = now + rest.mul_f32(0.5 + rng.f32()) + busy.unwrap_or_default();
        // A few stragglers say nothing of the rest.
        if refusals * 2 > started {
            self.size = (self.size / 2).max(SMALLEST_ROUND);
        } else if started == self.size {
            self.size = (self.size * 2).min(LARGEST_ROUND);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn ms(millis: u64) -> Duration {
        Duration::from_millis(millis)
    }

    /// Runs a round of at most `wanted` lookups, and returns its size and the rest after it.
    fn round(
        pace: &mut Pace,
        wanted: u32,
        took: Duration,
        busy: Option<Duration>,
    ) -> (u32, Duration) {
        let (now, mut count) = (pace.next_start() + took, 0);
        while count < wanted && pace.next_start() != Mono::NEVER {
            pace.on_start();
            count += 1;
        }
        (0..count).for_each(|_| pace.on_end(took, busy, &mut fastrand::Rng::with_seed(1), now));
        (count, pace.next_start() - now)
    }

    #[test]
    fn prompt_rounds_grow_and_follow_each_other_at_once() {
        let pace = &mut Pace::default();
        let rounds = [(); 5].map(|()| round(pace, 99, ms(200), None));
        assert_eq!(rounds, [8, 16, 32, 48, 48].map(|size| (size, Duration::ZERO)));
        assert_eq!(round(pace, 99, ms(1), Some(ms(300))), (48, ms(300)));
        assert_eq!(round(pace, 99, ms(1), None).0, 24);
    }

    #[test]
    fn a_slow_round_brings_a_rest_only_if_it_was_full() {
        assert!(round(&mut Pace::default(), 99, ms(950), None).1 >= ms(1_000));
        assert_eq!(round(&mut Pace::default(), 7, ms(950), None).1, Duration::ZERO);
    }
}
