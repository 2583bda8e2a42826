//! How many lookups for routes a host has under way.
//!
//! When a whole network starts, or replaces its keys, every host needs hundreds of answers at
//! once. Servers that are asked for all of them fall behind on their link-state reports and can
//! then answer none. So the window grows while answers are prompt, and halves when they are not.

use std::time::Duration;

use tessa_clock::Mono;

const FIRST_WINDOW: f32 = 4.0;
const MAX_WINDOW: f32 = 64.0;

/// What a window's worth of prompt answers adds to it.
const GROWTH: f32 = 2.0;

/// Longer than any uncached lookup takes on idle servers: three round trips, one between domains.
const SLOW: Duration = Duration::from_millis(600);

pub(super) struct Pace {
    window: f32,
    open: u32,
    /// Lookups that started before the window last shrank do not shrink it again.
    shrunk_at: Mono,
    paused_until: Mono,
}

impl Default for Pace {
    fn default() -> Pace {
        Pace { window: FIRST_WINDOW, open: 0, shrunk_at: Mono(0), paused_until: Mono(0) }
    }
}

impl Pace {
    /// When the next lookup may start; never, until one ends.
    pub fn next_start(&self) -> Mono {
        if self.open < self.window as u32 { self.paused_until } else { Mono::NEVER }
    }

    pub fn on_start(&mut self) {
        self.open += 1;
    }

    /// `busy` is the retry time, if that was the reply. It holds for all lookups.
    pub fn on_end(&mut self, started: Mono, busy: Option<Duration>, now: Mono) {
        self.open -= 1;
        if let Some(retry) = busy {
            self.paused_until = self.paused_until.max(now + retry);
        }
        if busy.is_none() && now - started < SLOW {
            self.window = (self.window + GROWTH / self.window).min(MAX_WINDOW);
        } else if started >= self.shrunk_at {
            (self.window, self.shrunk_at) = ((self.window / 2.0).max(1.0), now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Fills the window, ends all those lookups after `millis`, and returns how many they were.
    fn round(pace: &mut Pace, now: &mut Mono, millis: u64, busy: Option<Duration>) -> usize {
        let mut count = 0;
        while pace.next_start() <= *now {
            pace.on_start();
            count += 1;
        }
        let started = std::mem::replace(now, *now + Duration::from_millis(millis));
        (0..count).for_each(|_| pace.on_end(started, busy, *now));
        count
    }

    #[test]
    fn the_window_grows_with_prompt_answers_and_halves_once_for_a_slow_round() {
        let (mut pace, mut now) = (Pace::default(), Mono(1));
        let rounds =
            [50, 50, 50, 900, 900, 900, 900].map(|ms| round(&mut pace, &mut now, ms, None));
        assert_eq!(rounds, [4, 5, 7, 9, 4, 2, 1]);
    }

    #[test]
    fn busy_pauses_every_lookup() {
        let (mut pace, mut now, retry) = (Pace::default(), Mono(1), Duration::from_millis(300));
        round(&mut pace, &mut now, 1, Some(retry));
        assert_eq!(pace.next_start(), now + retry);
    }
}
