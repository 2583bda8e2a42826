//! How far a host is behind with its socket.
//!
//! A starved host runs once in seconds, and any report has run out by the time that it sends again. So this
//! fades only as packets are seen to wait less.

use std::time::Duration;

use tessa_clock::Mono;

use super::congestion::seconds;
use crate::DEFAULT_TIMEOUT;
use crate::engine::sender::tuning::{RETRY, SIGNS, STRAINED};

#[derive(Clone, Copy, Default)]
pub struct Lag {
    /// The longest wait of late, and the longest that a single stall does not explain, in seconds.
    latest: f32,
    lasting: f32,
    /// A packet that came after the first time has met another wait than those before it. At the second it last saw a packet.
    began: Mono,
    seen: Mono,
    /// How many packets in a row have not waited, and since when.
    prompt: (u8, Mono),
}

impl Lag {
    /// Takes what a packet has met.
    #[inline]
    pub fn observe(&mut self, wait: Duration, now: Mono) {
        if wait < STRAINED / 4 && self.latest == 0.0 {
            return;
        }
        self.prompt = match self.prompt {
            _ if wait >= STRAINED / 4 => (0, now),
            (0, _) => (1, now),
            (count, since) => (count.saturating_add(1), since),
        };
        if self.prompt.0 >= SIGNS && now - self.prompt.1 >= STRAINED / 2 {
            // It has caught up. A host that only stutters has room between its stalls.
            *self = Lag::default();
            return;
        }
        let kept = 1.0 - (now - self.seen).min(RETRY).div_duration_f32(3 * RETRY);
        let [mut latest, mut lasting] =
            [self.latest, self.lasting].map(|it| self.at(it * kept, now));
        lasting = lasting.max(wait.min(self.lasting(now)));
        if latest < STRAINED / 4 {
            (latest, lasting, self.began) = (Duration::ZERO, Duration::ZERO, now);
        } else if now - wait > self.began {
            (lasting, self.began) = (lasting.max(wait.min(2 * latest)), now);
        }
        [self.latest, self.lasting] =
            [latest.max(wait), lasting].map(|it| it.min(DEFAULT_TIMEOUT).as_secs_f32());
        self.seen = now;
    }

    #[inline]
    pub fn latest(&self, now: Mono) -> Duration {
        self.at(self.latest, now)
    }

    #[inline]
    pub fn lasting(&self, now: Mono) -> Duration {
        self.at(self.lasting, now)
    }

    /// What has not been seen for as long as a message lives is forgotten.
    #[inline]
    fn at(&self, wait: f32, now: Mono) -> Duration {
        if wait > 0.0 && now - self.seen < DEFAULT_TIMEOUT { seconds(wait) } else { Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn a_lag_outlasts_a_starved_hosts_pause_and_lasts_only_from_its_second_stall() {
        let (mut lag, at) = (Lag::default(), |ms| Mono::START + MS * ms);
        [2000, 1900].into_iter().for_each(|wait| lag.observe(MS * wait, at(2000)));
        assert!(lag.latest(at(5000)) > 1990 * MS && lag.lasting(at(5000)).is_zero());
        lag.observe(1000 * MS, at(5000));
        assert_eq!(lag.lasting(at(8000)), 1000 * MS);
        (1..=25).for_each(|step| lag.observe(Duration::ZERO, at(5000 + 100 * step)));
        assert!(lag.latest(at(7500)) < STRAINED);
    }
}
