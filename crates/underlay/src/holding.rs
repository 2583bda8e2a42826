//! Where a wait that has grown is spent.
//!
//! A wake-up, or a train, costs the same whatever it carries. For a given number of them, packets
//! are delayed least if each node and each queue waits in inverse proportion to the root of its
//! traffic. So a busy router wakes often, but sends only its thick queues each time. The others go
//! once in each longest wait, at a *sweep*. See `journal/spending-the-wait.md`.

use std::time::Duration;

use tessa_clock::Mono;

/// A queue with at most so many packets a second gets the whole of the longest wait. It is fitted
/// in a model of the peak's flows, where anything from 300 to 1,000 does about as well.
const THIN_QUEUE: f64 = 500.0;
/// The same for a node. Waking it costs about as much as six trains.
const THIN_NODE: f64 = 6.0 * THIN_QUEUE;

/// The wait for a node that gathered so many `packets` in `waited`, if a thin one's is `longest`.
pub(crate) fn node_wait(longest: Duration, packets: usize, waited: Duration) -> Duration {
    longest.mul_f64((THIN_NODE * waited.as_secs_f64() / packets.max(1) as f64).sqrt().min(1.0))
}

/// Says which queues may stay unsent after one round.
#[derive(Clone, Copy, Debug)]
pub struct Holding {
    pub(crate) now: Mono,
    last_sweep: Mono,
    /// A queue goes once its packets, times the nanoseconds in which they gathered, are so many.
    worth: u64,
}

impl Holding {
    /// For a round at `now`, with the next one `wait` later. A sweep has none, and moves `last_sweep`.
    pub(crate) fn new(
        now: Mono,
        wait: Duration,
        longest: Duration,
        last_sweep: &mut Mono,
    ) -> Option<Holding> {
        if now + wait / 2 >= *last_sweep + longest {
            *last_sweep = now;
            return None;
        }
        let worth = (THIN_QUEUE * longest.as_secs_f64() * longest.as_nanos() as f64) as u64;
        Some(Holding { now, last_sweep: *last_sweep, worth })
    }

    /// Whether a queue of so many `packets` stays, which was last sent at `sent` or at the last sweep.
    #[inline]
    pub(crate) fn keeps(&self, packets: usize, sent: Mono) -> bool {
        let gathered = self.now.0.saturating_sub(sent.max(self.last_sweep).0);
        gathered.saturating_mul(packets as u64) < self.worth
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Outbox, SocketPair};

    const MS: Duration = Duration::from_millis(1);
    const LONGEST: Duration = Duration::from_millis(16);

    /// A node wakes each millisecond for 1.6 s, and queues so many packets in every `nth` round.
    /// Returns its trains, and the longest stay.
    fn run(packets: usize, nth: u32, is_lazy: bool) -> (usize, Duration) {
        let route = SocketPair { socket: 0, remote: ([127, 0, 0, 1], 1).into() };
        let (mut outbox, mut sweep, mut oldest) = (Outbox::default(), Mono::START, None);
        let (mut trains, mut longest, mut sent) = (0, Duration::ZERO, 0);
        for round in 1..=1600 {
            let now = Mono::START + MS * round;
            for _ in 0..if round % nth == 0 { packets } else { 0 } {
                oldest.get_or_insert(now);
                match is_lazy {
                    true => outbox.queue_lazily(route, |out| out.push(0)),
                    false => outbox.queue(route, |out| out.push(0)),
                }
            }
            outbox.drain(Holding::new(now, MS, LONGEST, &mut sweep), |queue| {
                (trains, sent) = (trains + 1, sent + queue.packets);
                longest = longest.max(now - oldest.take().unwrap());
            });
        }
        assert_eq!(sent + outbox.take_packets().len(), packets * (1600 / nth) as usize);
        assert_eq!(outbox.bytes(), 0);
        (trains, longest)
    }

    #[test]
    fn a_queue_waits_by_the_root_of_its_traffic_and_no_longer_than_the_longest_wait() {
        let trains = |packets, nth| {
            let (trains, longest) = run(packets, nth, true);
            assert!(longest < LONGEST);
            trains
        };
        assert_eq!([trains(1, 8), trains(1, 2), trains(2, 1), trains(8, 1)], [100, 100, 200, 400]);
    }

    #[test]
    fn other_packets_never_stay() {
        assert_eq!(run(1, 7, false), (1600 / 7, Duration::ZERO));
    }

    #[test]
    fn a_node_with_four_times_the_traffic_waits_half_as_long() {
        let wait = |per_ms: usize| node_wait(LONGEST, per_ms * 10, 10 * MS).as_secs_f64() * 1e3;
        assert_eq!([0, 3, 12, 48].map(wait).map(f64::round), [16.0, 16.0, 8.0, 4.0]);
    }
}
