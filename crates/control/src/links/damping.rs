//! Keeps a flapping link down, so that it does not flood the whole network with link states.

use std::time::Duration;

use tessa_clock::Mono;

const FIRST_HOLD: Duration = Duration::from_millis(500);
const LONGEST_HOLD: Duration = Duration::from_secs(32);
/// A link that stays up this long is forgiven.
const FORGIVE_AFTER: Duration = Duration::from_secs(60);

/// One link's history. "Down" always counts at once. "Up" does too after a single failure; after
/// each further one, it must first last twice as long as before.
#[derive(Default)]
pub(super) struct Damping {
    failures: u32,
    up_since: Option<Mono>,
}

impl Damping {
    pub fn on_down(&mut self, now: Mono) {
        if let Some(since) = self.up_since.take() {
            self.failures =
                if now - since >= FORGIVE_AFTER { 1 } else { self.failures.saturating_add(1) };
        }
    }

    /// Returns from when the link may be announced as up.
    pub fn on_up(&mut self, now: Mono) -> Mono {
        let hold = match self.failures.checked_sub(2) {
            Some(doublings) => (FIRST_HOLD * (1 << doublings.min(16))).min(LONGEST_HOLD),
            None => Duration::ZERO,
        };
        *self.up_since.get_or_insert(now) + hold
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn holds_double_up_to_a_limit_and_are_forgiven() {
        let (mut damping, mut now) = (Damping::default(), Mono(0));
        let mut flap = |up_for: u64| {
            let hold = damping.on_up(now) - now;
            now += Duration::from_secs(up_for);
            damping.on_down(now);
            hold.as_millis()
        };
        let holds: Vec<_> = (0..10).map(|_| flap(1)).collect();
        assert_eq!(holds, [0, 0, 500, 1_000, 2_000, 4_000, 8_000, 16_000, 32_000, 32_000]);
        flap(60);
        assert_eq!(flap(1), 0);
    }
}
