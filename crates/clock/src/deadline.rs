//! An instant that neither a pause nor a suspend can move.

use std::ops::{Add, Sub};
use std::time::{Duration, Instant, SystemTime};

use nix::time::{ClockId, clock_gettime};

use crate::nanos;

/// An instant on the machine's boot clock. Unlike an [`Instant`], that counts time spent suspended.
///
/// Fix it once and pass it on as it is. A duration that is taken from it and added to a later reading
/// moves it by any pause in between. Arithmetic saturates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Deadline(pub(crate) u64);

impl Deadline {
    /// The present.
    #[inline]
    pub fn now() -> Deadline {
        let time = clock_gettime(ClockId::CLOCK_BOOTTIME).expect("Linux has a boot clock");
        Deadline(nanos(time.into()))
    }

    /// `time` from now.
    pub fn after(time: Duration) -> Deadline {
        Deadline::now() + time
    }

    /// When the wall clock will show `time`, or did. A pause in here makes it earlier.
    pub fn at_wall(time: SystemTime) -> Deadline {
        let here = Deadline::now();
        time.duration_since(SystemTime::now())
            .map_or_else(|ago| here - ago.duration(), |it| here + it)
    }

    /// Whether it is in the past.
    pub fn has_passed(self) -> bool {
        Deadline::now() > self
    }

    /// The time until then, or zero.
    pub fn left(self) -> Duration {
        self - Deadline::now()
    }

    /// What the boot clock shows then, for the kernel's timers.
    pub fn since_boot(self) -> Duration {
        Duration::from_nanos(self.0)
    }

    /// For timers. A pause in here makes it earlier, but a suspend afterwards makes it later, so only
    /// [`has_passed`](Self::has_passed) says whether there is still time.
    pub fn instant(self) -> Instant {
        let (there, here) = (Instant::now(), Deadline::now());
        (there + (self - here)).checked_sub(here - self).unwrap_or(there)
    }

    /// On the wall clock, and never later than it is: for "not after".
    pub fn wall_at_most(self) -> SystemTime {
        let (there, here) = (SystemTime::now(), Deadline::now());
        there + (self - here) - (here - self)
    }

    /// On the wall clock, and never earlier than it is: for "not before".
    pub fn wall_at_least(self) -> SystemTime {
        let (here, there) = (Deadline::now(), SystemTime::now());
        there + (self - here) - (here - self)
    }
}

impl Add<Duration> for Deadline {
    type Output = Deadline;
    #[inline]
    fn add(self, by: Duration) -> Deadline {
        Deadline(self.0.saturating_add(nanos(by)))
    }
}

impl Sub<Duration> for Deadline {
    type Output = Deadline;
    #[inline]
    fn sub(self, by: Duration) -> Deadline {
        Deadline(self.0.saturating_sub(nanos(by)))
    }
}

impl Sub for Deadline {
    type Output = Duration;
    #[inline]
    fn sub(self, earlier: Deadline) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Clock;

    #[test]
    fn it_is_the_same_instant_on_every_clock() {
        let (older, past) = (Clock::system(), Deadline::now());
        std::thread::sleep(Duration::from_millis(2));
        let (newer, future) = (Clock::system(), Deadline::after(Duration::from_secs(60)));
        assert!(past.has_passed() && !future.has_passed());
        for (clock, it) in [&older, &newer].into_iter().flat_map(|it| [(it, past), (it, future)]) {
            assert_eq!(clock.deadline(clock.mono_at(it)), it);
            assert_eq!(clock.mono_at(it) < clock.mono(), it.has_passed());
            assert_eq!(it.instant() < Instant::now(), it.has_passed());
            assert_eq!(it.wall_at_most() < SystemTime::now(), it.has_passed());
        }
    }
}
