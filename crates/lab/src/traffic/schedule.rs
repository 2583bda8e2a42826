//! When each message of a flow is due and how long it is: a pure function of the seed.
//!
//! So a host that is started again finds its place, and the collector knows what a dead one owed.

use serde::{Deserialize, Serialize};
use tessa_check::history::Nanos;
use tessa_check::mix;

use crate::Scenario;
use crate::scenario::RateStep;

/// What all flows of a run share.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Schedule {
    seed: u64,
    duration_s: f64,
    steps: Vec<RateStep>,
    sizes: Vec<(u32, f64)>,
    /// The flows whose messages have one size, ascending, and that size.
    fixed: Vec<(u32, u32)>,
}

/// A place in one Poisson process.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Cursor {
    key: u64,
    /// How many it yields a second, before any step.
    pub per_s: f64,
    stepped: bool,
    /// How many it has yielded.
    pub count: u32,
    /// The last one's time, had the rate never changed.
    even_s: f64,
}

/// One message that is to be sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Due {
    /// Its number within its flow.
    pub seq: u32,
    /// From time 0, in whole microseconds.
    pub after: Nanos,
}

impl Schedule {
    /// `listed` is [`Flows::listed`](super::Flows::listed).
    pub fn new(scenario: &Scenario, listed: impl IntoIterator<Item = (u32, usize)>) -> Schedule {
        let (steps, sizes) = (scenario.load.steps.clone(), scenario.load.sizes.clone());
        let size = |(flow, place): (u32, usize)| Some((flow, scenario.load.flows[place].bytes?));
        let fixed = listed.into_iter().filter_map(size).collect();
        Schedule { seed: scenario.seed, duration_s: scenario.duration_s, steps, sizes, fixed }
    }

    /// How long messages are offered.
    pub fn duration(&self) -> Nanos {
        (self.duration_s * 1e9) as Nanos
    }

    /// The seed of everything about one flow.
    #[inline]
    pub fn key(&self, flow: u32) -> u64 {
        mix(mix(self.seed, 0), flow.into())
    }

    /// The start of a flow. The load's steps change its rate if it is `stepped`.
    pub fn cursor(&self, flow: u32, per_s: f64, stepped: bool) -> Cursor {
        Cursor { key: self.key(flow), per_s, stepped, count: 0, even_s: 0.0 }
    }

    /// The flow's next message; `None` once the run's time is up.
    pub fn next(&self, cursor: &mut Cursor) -> Option<Due> {
        let gap = -(1.0 - unit(mix(cursor.key, 2 * u64::from(cursor.count)))).ln();
        let even_s = cursor.even_s + gap / cursor.per_s;
        let at_s = if cursor.stepped { self.stretched(even_s) } else { even_s };
        (at_s < self.duration_s && cursor.count < u32::MAX - 1).then(|| {
            *cursor = Cursor { count: cursor.count + 1, even_s, ..*cursor };
            Due { seq: cursor.count - 1, after: (at_s * 1e6) as Nanos * 1000 }
        })
    }

    /// The length of a message.
    #[inline]
    pub fn size(&self, flow: u32, seq: u32) -> u32 {
        if let Some(size) = self.fixed_size(flow) {
            return size;
        }
        let mut point = unit(mix(self.key(flow), 2 * u64::from(seq) + 1));
        // Counted, and not searched for: no processor can guess where a search would end.
        let passed = self.sizes.iter().filter(|(_, share)| {
            point -= share;
            point >= 0.0
        });
        self.sizes.get(passed.count()).or(self.sizes.last()).map_or(0, |(size, _)| *size)
    }

    /// Whether any message of a flow may be so long.
    pub fn has_size(&self, flow: u32, size: u32) -> bool {
        let drawn = || self.sizes.iter().any(|(drawn, _)| *drawn == size);
        self.fixed_size(flow).map_or_else(drawn, |fixed| fixed == size)
    }

    #[inline]
    fn fixed_size(&self, flow: u32) -> Option<u32> {
        let at = self.fixed.binary_search_by_key(&flow, |(flow, _)| *flow).ok()?;
        Some(self.fixed[at].1)
    }

    /// When as many messages have been due, under the steps, as after `even_s` without them.
    fn stretched(&self, mut even_s: f64) -> f64 {
        let mut current = RateStep { at_s: 0.0, factor: 1.0 };
        for step in &self.steps {
            let room = (step.at_s - current.at_s) * current.factor;
            if even_s < room {
                break;
            }
            (even_s, current) = (even_s - room, *step);
        }
        current.at_s + even_s / current.factor
    }
}

/// From 0 up to, but without, 1.
fn unit(random: u64) -> f64 {
    (random >> 11) as f64 / (1u64 << 53) as f64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn times_are_poisson_at_the_stepped_rate_and_sizes_keep_their_shares() {
        let steps =
            [(10.0, 0.0), (20.0, 2.0)].map(|(at_s, factor)| RateStep { at_s, factor }).to_vec();
        let schedule = Schedule {
            seed: 1,
            duration_s: 30.0,
            steps,
            sizes: vec![(0, 0.25), (9, 0.75)],
            fixed: vec![(4, 77)],
        };
        let mut cursor = schedule.cursor(3, 1000.0, true);
        let all: Vec<_> = std::iter::from_fn(|| schedule.next(&mut cursor)).collect();
        let thousands = |count: usize| (count + 500) / 1000;
        let decade = |n| all.iter().filter(|due| due.after / 10_000_000_000 == n).count();
        assert_eq!([0, 1, 2].map(decade).map(thousands), [10, 0, 20]);
        let long_gaps = all[..10_000].windows(2).filter(|w| w[1].after - w[0].after > 1_000_000);
        assert!((3500..3900).contains(&long_gaps.count()), "1/e of the gaps exceed the mean");
        assert_eq!(thousands((0..40_000).filter(|seq| schedule.size(3, *seq) == 0).count()), 10);
        assert!((0..100).all(|seq| schedule.size(4, seq) == 77));
        assert_eq!(schedule.next(&mut schedule.cursor(3, 0.0, true)), None);
    }
}
