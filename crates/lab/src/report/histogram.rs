//! Counts of values, in buckets under 2% wide, small enough to carry between machines.

use serde::{Deserialize, Serialize};

/// Values below 128 are kept exactly, and so is the largest.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Histogram {
    counts: Vec<u64>,
    max: u64,
}

/// Each power of two has 64 buckets.
const BITS: u32 = 6;

impl Histogram {
    #[inline]
    pub fn add(&mut self, value: u64) {
        let shift = (value | 1 << BITS).ilog2() - BITS;
        let bucket = ((shift as usize) << BITS) + (value >> shift) as usize;
        if self.counts.len() <= bucket {
            self.counts.resize(bucket + 1, 0);
        }
        self.counts[bucket] += 1;
        self.max = self.max.max(value);
    }

    pub fn merge(&mut self, other: &Histogram) {
        self.counts.resize(other.counts.len().max(self.counts.len()), 0);
        self.counts.iter_mut().zip(&other.counts).for_each(|(count, other)| *count += other);
        self.max = self.max.max(other.max);
    }

    /// A value that at least `share` of all do not exceed; never too low. 0 if there are none.
    pub fn quantile(&self, share: f64) -> u64 {
        let wanted = (share * self.counts.iter().sum::<u64>() as f64).ceil().max(1.0) as u64;
        let mut seen = 0;
        let bucket = self.counts.iter().position(|count| {
            seen += count;
            seen >= wanted
        });
        bucket.map_or(0, |bucket| {
            let shift = (bucket >> BITS).saturating_sub(1).min(56);
            let top = ((bucket - (shift << BITS)) as u64 + 1).saturating_mul(1 << shift) - 1;
            top.min(self.max)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantiles_are_at_most_2_percent_high() {
        let (mut odd, mut even) = (Histogram::default(), Histogram::default());
        (1..=100_000).for_each(|n| if n % 2 == 1 { odd.add(n) } else { even.add(n) });
        odd.merge(&even);
        assert_eq!([0.0, 0.001, 1.0].map(|share| odd.quantile(share)), [1, 100, 100_000]);
        for exact in [500, 50_000, 99_000] {
            assert!((exact..=exact + exact / 50).contains(&odd.quantile(exact as f64 / 1e5)));
        }
    }
}
