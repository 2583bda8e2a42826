//! Telling a start that is slow from one that is stuck.

use std::time::{Duration, Instant};

/// A start has failed once it has come no further for this long.
pub(crate) const PATIENCE: Duration = Duration::from_secs(30);

/// The furthest that a count has come. Only its readings tell the time, so whatever the lab waits
/// for after one is not held against the network.
pub(crate) struct Advance {
    most: usize,
    reached: Instant,
    read: Instant,
}

impl Advance {
    pub fn from(now: Instant) -> Advance {
        Advance { most: 0, reached: now, read: now }
    }

    pub fn read(&mut self, count: usize, now: Instant) {
        if count > self.most {
            (self.most, self.reached) = (count, now);
        }
        self.read = now;
    }

    /// For how long the count is known to have come no further.
    pub fn stuck_for(&self) -> Duration {
        self.read - self.reached
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_start_is_stuck_only_between_two_readings() {
        let long_ago = Instant::now() - 2 * PATIENCE;
        let mut advance = Advance::from(long_ago);
        advance.read(0, long_ago);
        assert_eq!(advance.stuck_for(), Duration::ZERO);
        advance.read(5, long_ago + PATIENCE);
        assert_eq!(advance.stuck_for(), Duration::ZERO);
        advance.read(4, long_ago + 2 * PATIENCE);
        assert_eq!(advance.stuck_for(), PATIENCE);
    }
}
