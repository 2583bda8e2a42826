//! Stops of the machine that only the wall clock shows.

use std::collections::VecDeque;
use std::time::Duration;

use crate::{Mono, Now};

/// The two clocks are not read at the same instant. Smaller steps count once they add up to this.
const LEAST_STEP: Duration = Duration::from_millis(50);
/// Past so many, the oldest stop is added to the next, which only makes old readings seem older.
const MAX_KEPT: usize = 16;

/// The time that the monotonic clock may have missed.
///
/// A hypervisor can stop a machine without that clock, and the wall clock is set forward afterwards.
/// Nothing tells this from a clock that was merely set. So evidence must age by each step, and no wait may end by one.
#[derive(Clone, Debug)]
pub struct Stops {
    /// Both clocks just after the wall clock was last set.
    set: Now,
    last_read: Mono,
    /// The last reading before each stop, and its length.
    stops: VecDeque<(Mono, Duration)>,
}

impl Stops {
    /// None so far.
    pub fn new(now: Now) -> Stops {
        Stops { set: now, last_read: now.mono, stops: VecDeque::new() }
    }

    /// Takes a reading, and returns for how long the machine may have been stopped since the last.
    pub fn read(&mut self, now: Now) -> Option<Duration> {
        let before = std::mem::replace(&mut self.last_read, now.mono);
        let [forward, back] = now.set_since(self.set);
        if forward.max(back) > LEAST_STEP {
            self.set = now;
        }
        if forward <= LEAST_STEP {
            return None;
        }
        self.stops.push_back((before, forward));
        if self.stops.len() > MAX_KEPT {
            let oldest = self.stops.pop_front().unwrap_or_default().1;
            self.stops[0].1 = self.stops[0].1.saturating_add(oldest);
        }
        Some(forward)
    }

    /// How much more time may have passed since `reading` than the monotonic clock has counted.
    pub fn since(&self, reading: Mono) -> Duration {
        let later = self.stops.iter().rev().take_while(|&&(before, _)| reading <= before);
        later.fold(Duration::ZERO, |sum, &(_, length)| sum.saturating_add(length))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Wall;

    const MS: Duration = Duration::from_millis(1);

    /// Both clocks after so many milliseconds, of which the wall clock has counted `lead` more.
    fn at(millis: u32, lead: u32) -> Now {
        Now { mono: Mono::START + MS * millis, wall: Wall::from_secs(1_000) + MS * (millis + lead) }
    }

    #[test]
    fn a_step_forward_ages_earlier_readings_and_a_step_back_makes_none_younger() {
        let mut stops = Stops::new(at(0, 0));
        let found = [at(10, 0), at(20, 9_000), at(30, 9_000), at(40, 0), at(50, 700)];
        let found = found.map(|now| stops.read(now));
        assert_eq!(found, [None, Some(MS * 9_000), None, None, Some(MS * 700)]);
        let missed = [0, 10, 20, 40, 50].map(|millis| stops.since(at(millis, 0).mono).as_millis());
        assert_eq!(missed, [9_700, 9_700, 700, 700, 0]);
    }

    #[test]
    fn many_small_steps_add_up_in_bounded_room() {
        let mut stops = Stops::new(at(0, 0));
        let found: Duration = (1..=1_000).filter_map(|it| stops.read(at(it, 30 * it))).sum();
        assert_eq!((found, stops.since(Mono::START)), (MS * 30_000, MS * 30_000));
        assert_eq!(stops.stops.len(), MAX_KEPT);
    }
}
