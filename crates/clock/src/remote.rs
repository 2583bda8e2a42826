//! Another machine's wall clock, as a question and its answer show it.

use std::ops::RangeInclusive;

use crate::{MAX_SKEW, Mono, Now, Wall};

/// The bounds on another's wall clock, kept against our monotonic one. So a step of our own wall
/// clock shows at once, without asking again.
#[derive(Clone, Copy, Debug)]
pub struct RemoteClock {
    low: i128,
    high: i128,
}

impl RemoteClock {
    /// A clock that showed a time within `showed` at some moment within `during`.
    pub fn new(showed: RangeInclusive<Wall>, during: RangeInclusive<Mono>) -> RemoteClock {
        let low = offset(*showed.start(), *during.end());
        RemoteClock { low, high: offset(*showed.end(), *during.start()).max(low) }
    }

    /// The earliest and the latest that it can show at `mono`.
    pub fn shows(&self, mono: Mono) -> [Wall; 2] {
        let wall = |offset: i128| Wall(u64::try_from(offset + i128::from(mono.0)).unwrap_or(0));
        [self.low, self.high].map(wall)
    }

    /// How many nanoseconds it is ahead of the clock that showed `ours`, at least.
    pub fn lead_ns(&self, ours: Now) -> i128 {
        let ours = offset(ours.wall, ours.mono);
        ours.clamp(self.low, self.high) - ours
    }

    /// Whether it may be within [`MAX_SKEW`] of that clock.
    pub fn agrees(&self, ours: Now) -> bool {
        self.lead_ns(ours).unsigned_abs() <= MAX_SKEW.as_nanos()
    }
}

fn offset(wall: Wall, mono: Mono) -> i128 {
    i128::from(wall.0) - i128::from(mono.0)
}
