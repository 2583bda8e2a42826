//! Delays, counted in Prometheus's buckets.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// The buckets' upper bounds, from one machine's round trip to twice a message's usual deadline.
const BOUNDS_MS: [u64; 13] = [1, 2, 5, 10, 20, 50, 100, 200, 500, 1000, 2000, 5000, 10_000];

/// Counts delays from any thread.
#[derive(Debug, Default)]
pub struct Histogram {
    counts: [AtomicU64; BOUNDS_MS.len() + 1],
    sum_us: AtomicU64,
}

impl Histogram {
    /// Counts one.
    pub fn record(&self, delay: Duration) {
        let bucket = BOUNDS_MS.partition_point(|&ms| Duration::from_millis(ms) < delay);
        self.counts[bucket].fetch_add(1, Relaxed);
        self.sum_us.fetch_add(delay.as_micros() as u64, Relaxed);
    }

    /// Its samples, in Prometheus's text format.
    pub(crate) fn samples(&self, name: &str) -> String {
        let bounds = BOUNDS_MS.iter().map(|&ms| (ms as f64 / 1e3).to_string());
        let (mut text, mut total) = (String::new(), 0);
        for (bound, count) in bounds.chain(["+Inf".to_owned()]).zip(&self.counts) {
            total += count.load(Relaxed);
            text += &format!("{name}_bucket{{le=\"{bound}\"}} {total}\n");
        }
        let sum_s = self.sum_us.load(Relaxed) as f64 / 1e6;
        text + &format!("{name}_sum {sum_s}\n{name}_count {total}\n")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn buckets_add_up_and_include_their_bound() {
        let histogram = Histogram::default();
        [1, 3, 60_000].into_iter().for_each(|ms| histogram.record(Duration::from_millis(ms)));
        let text = histogram.samples("d");
        for line in ["\"0.001\"} 1\n", "\"0.002\"} 1\n", "\"10\"} 2\n", "Inf\"} 3\nd_sum 60.004\n"]
        {
            assert!(text.contains(line), "{text}");
        }
    }
}
