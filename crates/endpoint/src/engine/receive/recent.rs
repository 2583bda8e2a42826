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
}

impl Recent {
    pub fn is_newest(&self, number: u32) -> bool {
        number >= self.next
    }

    /// Notes a genuine packet, and returns whether it is recent.
    pub fn admit(&mut self, number: u32, now: Mono) -> bool {
        if now >= self.noted_at + OLD_AFTER {
            self.from = if now >= self.noted_at + 2 * OLD_AFTER { self.next } else { self.noted };
            (self.noted, self.noted_at) = (self.next, now);
        }
        self.next = self.next.max(number.saturating_add(1));
        number >= self.from
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_packet_may_be_overtaken_but_not_repeated_for_long() {
        let (mut recent, at) = (Recent::default(), |ms| Mono(0) + Duration::from_millis(ms));
        assert!(recent.admit(9, at(900)) && recent.admit(3, at(1800)));
        assert!((2..100).all(|it| !recent.admit(9, at(2700 + 100 * it))));
        assert!(!recent.admit(4, at(20_000)) && recent.admit(10, at(20_000)));
    }
}
