//! Tells a session's recent packets from those that a carrier has kept, or repeats.

use std::time::Duration;

use tessa_clock::Mono;

/// A packet is old once it, or a later one, came this long ago at the least, and three times as long at the most. No
/// sender stays on a path that is slower than another by the time that a failover has.
const OLD_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Recent {
    /// Lower numbers are old.
    from: u32,
    /// One more than the highest number now, and than the highest at `noted_at`.
    next: u32,
    noted: u32,
    noted_at: Mono,
    /// Which of the numbers below `next` have come, from the highest down.
    seen: u128,
}

impl Recent {
    /// Whether a packet is known not to have come before.
    pub fn is_unseen(&self, number: u32) -> bool {
        number >= self.next || (!self.seen).unbounded_shr(self.next - 1 - number) & 1 == 1
    }

    /// Notes a genuine packet, and returns whether it is recent.
    pub fn admit(&mut self, number: u32, now: Mono) -> bool {
        if now >= self.noted_at + OLD_AFTER {
            self.from = if now >= self.noted_at + 2 * OLD_AFTER { self.next } else { self.noted };
            (self.noted, self.noted_at) = (self.next, now);
        }
        let next = self.next.max(number.saturating_add(1));
        let own = 1u128.unbounded_shl((next - 1).saturating_sub(number));
        (self.seen, self.next) = (self.seen.unbounded_shl(next - self.next) | own, next);
        number >= self.from
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_overtaken_packet_is_unseen_once_unless_it_is_far_behind() {
        let mut recent = Recent::default();
        let mut comes = |number| (recent.is_unseen(number), recent.admit(number, Mono(0))).0;
        assert_eq!([9, 9, 3, 3].map(&mut comes), [true, false, true, false]);
        assert_eq!([132, 9, 5, 4].map(comes), [true, false, true, false]);
    }

    #[test]
    fn a_packet_may_be_overtaken_but_not_repeated_for_long() {
        let (mut recent, at) = (Recent::default(), |ms| Mono(0) + Duration::from_millis(ms));
        assert!(recent.admit(9, at(900)) && recent.admit(3, at(1800)));
        assert!((2..100).all(|it| !recent.admit(9, at(2700 + 100 * it))));
        assert!(!recent.admit(4, at(20_000)) && recent.admit(10, at(20_000)));
    }
}
