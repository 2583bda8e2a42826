//! When the nodes of a slow machine may run.

use std::time::{Duration, Instant};

use fastrand::Rng;

use super::Harm;

/// A starved machine gets its processor time in periods of this length, as under a cgroup's quota.
const PERIOD: Duration = Duration::from_millis(50);
/// While it runs, its processor time is read at most so often.
const SHORTEST_SLICE: Duration = Duration::from_micros(300);

/// Says when to stop some nodes, and when to let them go on.
pub(super) struct Throttle {
    /// Whether they are to stand still now.
    pub is_holding: bool,
    /// When to call [`advance`](Self::advance).
    pub due: Instant,
    rule: Rule,
}

enum Rule {
    Stalls { stall: Duration, mean_gap: Duration, rng: Rng },
    Quota { cores: f64, since: Instant },
}

impl Throttle {
    /// For the harms that need one.
    pub fn new(harm: Harm, now: Instant) -> Option<Throttle> {
        let rule = match harm {
            Harm::Stall(it) => {
                let stall = Duration::from_secs_f64(it.stall_ms / 1e3);
                let mean_gap = Duration::from_secs_f64(it.every_s).saturating_sub(stall);
                Rule::Stalls { stall, mean_gap, rng: Rng::with_seed(it.seed) }
            }
            Harm::Starve { cores } => Rule::Quota { cores, since: now },
            _ => return None,
        };
        Some(Throttle { is_holding: false, due: now, rule })
    }

    /// `used` gives the processor time that the nodes have had since the harm began. What they take
    /// beyond one period's quota comes out of the next.
    pub fn advance(&mut self, now: Instant, used: impl FnOnce() -> Duration) {
        (self.is_holding, self.due) = match &mut self.rule {
            Rule::Stalls { stall, .. } if !self.is_holding => (true, now + *stall),
            Rule::Stalls { mean_gap, rng, .. } => {
                (false, now + mean_gap.mul_f64(0.25 + 1.5 * rng.f64()))
            }
            Rule::Quota { cores, since } => {
                let periods = PERIOD * ((now - *since).div_duration_f64(PERIOD) as u32 + 1);
                match periods.mul_f64(*cores).saturating_sub(used()) {
                    Duration::ZERO => (true, *since + periods),
                    // Several of them may run at once, and so use it up sooner.
                    left => (false, now + (left / 2).clamp(SHORTEST_SLICE, PERIOD / 4)),
                }
            }
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::Stalls;

    /// The lengths of the stops of a node that always has work, and the share of 1,000 s that it ran.
    fn play(harm: Harm) -> (Vec<Duration>, f64) {
        let start = Instant::now();
        let (mut throttle, mut stops, mut ran) =
            (Throttle::new(harm, start).unwrap(), vec![], Duration::ZERO);
        while throttle.due < start + Duration::from_secs(1000) {
            let now = throttle.due;
            throttle.advance(now, || ran);
            match throttle.is_holding {
                true => stops.push(throttle.due - now),
                false => ran += throttle.due - now,
            }
        }
        (stops, ran.as_secs_f64() / 1000.0)
    }

    #[test]
    fn stalls_have_their_length_and_come_as_often_as_asked() {
        let (stops, ran) = play(Harm::Stall(Stalls { stall_ms: 200.0, every_s: 0.8, seed: 1 }));
        assert!(stops.iter().all(|stop| stop.as_millis() == 200));
        assert!((1200..1300).contains(&stops.len()) && (ran - 0.75).abs() < 0.01, "{ran}");
    }

    #[test]
    fn a_starved_node_gets_its_quota_in_every_period() {
        for cores in [0.01, 0.6] {
            let (stops, ran) = play(Harm::Starve { cores });
            assert!((ran / cores - 1.0).abs() < 0.001, "{ran}");
            assert!(stops.len() == 20_000 && stops.iter().all(|stop| *stop < PERIOD));
        }
    }
}
