//! What one direction of a link does to whole datagrams: its rate, its queue and its noise.

use std::time::{Duration, Instant};

use fastrand::Rng;
use tessa_check::history::Nanos;
use tessa_check::mix;

use crate::scenario::Noise;
use crate::time::now;
use crate::topology::Capacity;

/// A first-in, first-out queue in front of a line with a rate.
#[derive(Clone, Copy, Default)]
pub struct Queue {
    /// When the last datagram that it took has left.
    pub(super) free_at: Option<Instant>,
}

impl Queue {
    /// How long after `at` an IP packet of `bytes` has left; `None` if it finds the queue full.
    #[inline]
    pub fn pass(&mut self, capacity: Capacity, at: Instant, bytes: usize) -> Option<Duration> {
        let Some(own) = capacity.time_for(bytes) else { return Some(Duration::ZERO) };
        let wait = self.free_at.map_or(Duration::ZERO, |free| free.saturating_duration_since(at));
        (wait <= capacity.queue()).then(|| {
            self.free_at = Some(at + wait + own);
            wait + own
        })
    }
}

/// The times at which one direction of a noisy link drops everything. They follow from the seed, so
/// a router that is started again finds its place.
pub struct Bursts {
    noise: Noise,
    rng: Rng,
    /// One moment, and how many seconds after the noise began it is.
    anchor: (Instant, f64),
    /// When the burst began that is the first not to have ended.
    next_s: f64,
}

impl Bursts {
    /// The bursts of what the end in `slot` sends, under `noise` that began at `since`.
    pub fn new(noise: Noise, since: Nanos, slot: usize) -> Bursts {
        let anchor = (Instant::now(), now().saturating_sub(since) as f64 / 1e9);
        let rng = Rng::with_seed(mix(noise.seed, slot as u64));
        let mut bursts = Bursts { noise, rng, anchor, next_s: 0.0 };
        bursts.advance();
        bursts
    }

    /// Whether a datagram that arrives `at` is dropped. Times must not go back.
    #[inline]
    pub fn drops(&mut self, at: Instant) -> bool {
        let (anchor, anchor_s) = self.anchor;
        let after = at.saturating_duration_since(anchor).as_secs_f64();
        let at_s = anchor_s + after - anchor.saturating_duration_since(at).as_secs_f64();
        while self.next_s + self.noise.burst_ms / 1e3 <= at_s {
            self.advance();
        }
        self.next_s <= at_s
    }

    /// Each direction has half of the link's bursts.
    fn advance(&mut self) {
        self.next_s -= 2.0 * self.noise.every_s * (1.0 - self.rng.f64()).ln();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn an_overfull_line_carries_its_rate_and_delays_by_its_queue() {
        // 1,250 bytes take 0.1 ms, and twice as many are offered.
        let capacity = Capacity { bandwidth_mbit: Some(100.0), queue_ms: Some(20.0) };
        let (mut queue, start) = (Queue::default(), Instant::now());
        let offer = |n: u32| queue.pass(capacity, start + MS * n / 20, 1250);
        let delays: Vec<_> = (0..20_000).filter_map(offer).collect();
        assert!((10_199..=10_202).contains(&delays.len()), "{}", delays.len());
        assert_eq!(delays[0], MS / 10);
        assert_eq!(delays.iter().max().unwrap().as_micros(), 20_100);
        assert_eq!(queue.pass(capacity, start + MS * 2000, 1250), Some(MS / 10));
    }

    #[test]
    fn noise_takes_its_share_of_the_time_in_bursts_that_differ_by_direction() {
        let dropped = |slot| {
            let mut bursts =
                Bursts::new(Noise { burst_ms: 30.0, every_s: 1.0, seed: 7 }, now(), slot);
            let start = bursts.anchor.0;
            (0..2_000_000).filter(|ms| bursts.drops(start + MS * *ms)).collect::<Vec<u32>>()
        };
        let (there, back) = (dropped(0), dropped(1));
        assert!((54_000..66_000).contains(&(there.len() + back.len())));
        assert!(there.chunk_by(|a, b| a + 1 == *b).all(|burst| burst.len() >= 30));
        assert!(
            there.iter().filter(|ms| back.binary_search(ms).is_ok()).count() < there.len() / 20
        );
    }
}
