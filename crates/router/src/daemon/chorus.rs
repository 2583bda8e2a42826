//! Reading in few rounds what all neighbours send at once.
//!
//! Keepalives and replicas' regular messages all leave on one tick. Where thousands of nodes share a
//! machine they trickle in for tens of milliseconds, and each would wake the router.

use std::time::Duration;

use tessa_clock::Mono;

/// Sending so many keepalives in one round shows that it is the tick.
const VOICES: usize = 4;
/// Replicas take their next step so long after the tick.
const LASTS: Duration = Duration::from_millis(150);
/// A crowded machine lets packets gather as long under load, so replicas allow for it.
const IDLE_WAIT: Duration = Duration::from_millis(32);
/// A router is idle when it has had no endpoint's packet for so long: over two ticks.
const IDLE_AFTER: Duration = Duration::from_secs(1);

/// Says how long to leave the sockets alone after a tick.
pub struct Chorus {
    wait: Duration,
    is_crowded: bool,
    ends: Mono,
    /// The keepalives sent at the tick, less the packets that have come since.
    owed: isize,
    /// The endpoints' packets so far, and when it is idle if no more come.
    traffic: (u64, Mono),
}

/// What one round did.
#[derive(Clone, Copy)]
pub struct Round {
    pub began: Mono,
    pub received: usize,
    pub keepalives_sent: usize,
    /// In all rounds so far.
    pub for_endpoints: u64,
}

impl Chorus {
    /// `wait` is the usual batching wait.
    pub fn new(wait: Duration, is_crowded: bool) -> Chorus {
        Chorus { wait, is_crowded, ends: Mono(0), owed: 0, traffic: (0, Mono(0)) }
    }

    /// When to begin the next round, unless at the next packet. `paced` is what the load calls for.
    pub fn next_round(&mut self, round: Round, paced: Option<Mono>) -> Option<Mono> {
        let (now, is_tick) = (round.began, round.keepalives_sent >= VOICES);
        if round.for_endpoints != self.traffic.0 {
            self.traffic = (round.for_endpoints, now + IDLE_AFTER);
        }
        if is_tick {
            (self.ends, self.owed) = (now + LASTS - IDLE_WAIT, round.keepalives_sent.cast_signed());
        }
        self.owed = self.owed.saturating_sub_unsigned(round.received);
        if !is_tick && (self.owed == 0 || round.received == 0) {
            self.ends = now;
        }
        match self.is_crowded && now >= self.traffic.1 {
            _ if self.wait.is_zero() => None,
            true => (now < self.ends).then_some(now + IDLE_WAIT).max(paced),
            false => paced.or(is_tick.then_some(now + self.wait)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_idle_router_on_a_crowded_machine_rests_and_only_while_a_tick_lasts() {
        let rests = |wait_ms, is_crowded, for_endpoints| {
            let mut chorus = Chorus::new(Duration::from_millis(wait_ms), is_crowded);
            let rounds = [(0, 9, 4), (32, 0, 8), (128, 0, 1), (6000, 9, 4), (6032, 0, 5)];
            rounds.map(|(ms, keepalives_sent, received)| {
                let began = Mono::START + Duration::from_millis(ms);
                let next = chorus
                    .next_round(Round { began, received, keepalives_sent, for_endpoints }, None);
                next.map_or(0, |it| (it - began).as_millis())
            })
        };
        assert_eq!(rests(4, true, 0), [32, 32, 0, 32, 0]);
        assert_eq!(rests(4, true, 1), [4, 0, 0, 32, 0]);
        assert_eq!(rests(4, false, 0), [4, 0, 0, 4, 0]);
        assert_eq!(rests(0, true, 0), [0; 5]);
    }
}
