//! How much data all connections to one peer may hand to the endpoint.
//!
//! The endpoint sends in order, and refuses what would wait for over a second. So data waits in the
//! sockets instead, and pings, credits and resets find the endpoint's backlog short.

use std::time::Duration;

use super::window::FRAME_BYTES;

/// How long a frame may take to be acknowledged, unless the way itself is long. The limit can
/// double before that shows, and must still leave the backlog under the endpoint's second.
const TARGET: Duration = Duration::from_millis(300);
/// Four frames of three packets each.
const MIN_LIMIT: u64 = 16 << 10;
/// Half of what a session holds.
const MAX_LIMIT: u64 = 16 << 20;

/// The limit doubles in each round trip in which frames are prompt, and halves in each other.
pub(super) struct Pace {
    limit: u64,
    under_way: u64,
    /// What a frame takes without a backlog of ours.
    least: Duration,
}

impl Pace {
    pub fn new() -> Pace {
        Pace { limit: FRAME_BYTES as u64, under_way: 0, least: Duration::MAX }
    }

    /// How much data the next frame may have, if one may go.
    pub fn room(&self) -> Option<usize> {
        (self.under_way < self.limit).then(|| FRAME_BYTES.min(self.limit as usize / 4))
    }

    /// Notes that a frame of this cost is being sent.
    pub fn began(&mut self, cost: u64) {
        self.under_way += cost;
    }

    /// Notes that it no longer is, and how long it `took` if it was acknowledged.
    pub fn ended(&mut self, cost: u64, took: Option<Duration>) {
        if let Some(took) = took {
            // At the least limit, what is left of the delay is the way's own.
            self.least = if self.limit == MIN_LIMIT { took } else { took.min(self.least) };
            if took > TARGET.max(2 * self.least) {
                self.limit = self.limit.saturating_sub(cost / 2).max(MIN_LIMIT);
            } else if 2 * self.under_way >= self.limit {
                self.limit = (self.limit + cost).min(MAX_LIMIT);
            }
        }
        self.under_way -= cost;
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// Writes without end for 30 s. Returns, for the last 20, the line's use and the longest backlog.
    fn fill(pace: &mut Pace, mbit: f64, round_trip: f64) -> (f64, f64) {
        let (mut now, mut free, mut busy, mut backlog) = (0f64, 0f64, 0.0, 0f64);
        let mut under_way = VecDeque::new();
        while now < 30.0 {
            while let Some(len) = pace.room() {
                let lasts = len as f64 * 8e-6 / mbit;
                free = free.max(now) + lasts;
                pace.began(len as u64);
                under_way.push_back((len as u64, now, free + round_trip));
                if now >= 10.0 {
                    (busy, backlog) = (busy + lasts, backlog.max(free - now));
                }
            }
            let (cost, sent, acknowledged) = under_way.pop_front().unwrap();
            now = acknowledged;
            pace.ended(cost, Some(Duration::from_secs_f64(now - sent)));
        }
        under_way.into_iter().for_each(|(cost, ..)| pace.ended(cost, None));
        (busy / 20.0, backlog)
    }

    #[test]
    fn a_line_is_filled_and_the_backlog_stays_under_a_second() {
        for mbit in [1.0, 2.0, 30.0, 400.0] {
            for round_trip in [0.002, 0.05, 0.23] {
                let (used, backlog) = fill(&mut Pace::new(), mbit, round_trip);
                assert!(used > 0.9 && backlog < 1.0, "{mbit}, {round_trip}: {used}, {backlog}");
            }
        }
    }

    #[test]
    fn a_move_to_a_longer_way_is_not_taken_for_a_backlog() {
        let mut pace = Pace::new();
        fill(&mut pace, 10.0, 0.002);
        let (used, _) = fill(&mut pace, 10.0, 0.6);
        assert!(used > 0.8, "{used}");
    }
}
