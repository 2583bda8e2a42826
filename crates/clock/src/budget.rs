//! A token bucket.

use std::time::Duration;

use crate::Mono;

/// Allows a steady rate of work, and a burst after a pause.
#[derive(Clone, Copy, Debug)]
pub struct Budget {
    each: Duration,
    burst: Duration,
    /// When the work done so far will have been paid for.
    paid_at: Mono,
}

impl Budget {
    /// One that is full.
    pub const fn new(per_second: u64, burst: u64) -> Budget {
        Budget::one_in(Duration::from_nanos(1_000_000_000 / per_second), burst)
    }

    /// One that is full, and gains a unit in `each`.
    pub const fn one_in(each: Duration, burst: u64) -> Budget {
        Budget { each, burst: each.saturating_mul(burst as u32), paid_at: Mono(0) }
    }

    /// How many units may be spent now.
    pub fn available(&self, now: Mono) -> usize {
        (self.burst.saturating_sub(self.paid_at - now).as_nanos() / self.each.as_nanos()) as usize
    }

    /// Spends one unit if it is available, and says whether it was.
    pub fn take(&mut self, now: Mono) -> bool {
        let is_available = self.ready_at(1) <= now;
        if is_available {
            self.spend(1, now);
        }
        is_available
    }

    /// As [`Budget::take`], but leaves half of the burst for more urgent needs.
    pub fn take_spare(&mut self, now: Mono) -> bool {
        self.paid_at + self.each - self.burst / 2 <= now && self.take(now)
    }

    /// Gains one unit for every `calls` calls, on top of the steady rate.
    #[inline]
    pub fn earn_one_in(&mut self, calls: u32) {
        self.paid_at = self.paid_at - self.each / calls;
    }

    /// Spends `units`, available or not.
    pub fn spend(&mut self, units: usize, now: Mono) {
        self.paid_at = self.paid_at.max(now) + self.each * units as u32;
    }

    /// When `units`, which must not exceed the burst, will be available.
    pub fn ready_at(&self, units: usize) -> Mono {
        self.paid_at + self.each * units as u32 - self.burst
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_is_followed_by_the_steady_rate() {
        let (mut budget, start) = (Budget::new(100, 10), Mono(5_000_000_000));
        assert_eq!(budget.available(start), 10);
        budget.spend(10, start);
        assert_eq!(budget.available(start), 0);
        assert_eq!(budget.ready_at(3), start + Duration::from_millis(30));
        assert_eq!(budget.available(budget.ready_at(3)), 3);
        assert_eq!(budget.available(start + Duration::from_secs(60)), 10);
        let later = start + Duration::from_millis(35);
        assert_eq!([(); 4].map(|()| budget.take(later)), [true, true, true, false]);
    }

    #[test]
    fn spare_units_stop_at_half_and_earned_ones_at_the_burst() {
        let (mut budget, now) = (Budget::one_in(Duration::from_secs(2), 10), Mono(5_000_000_000));
        assert_eq!((0..10).filter(|_| budget.take_spare(now)).count(), 5);
        (0..11).for_each(|_| budget.earn_one_in(4));
        assert_eq!(budget.available(now), 7);
        (0..100).for_each(|_| budget.earn_one_in(4));
        assert_eq!((0..20).filter(|_| budget.take(now)).count(), 10);
    }
}
