//! Remembering a recent delay, so that timeouts stretch while a machine is starved.

use std::time::{Duration, Instant};

const MEMORY: Duration = Duration::from_secs(10);
/// Longer delays are stalls, which say nothing of the next answer.
const LONGEST: Duration = Duration::from_secs(1);

/// The longest delay of the last ten seconds.
#[derive(Clone, Copy, Default)]
pub struct Slowness(Option<(Duration, Instant)>);

impl Slowness {
    pub fn note(&mut self, delay: Duration, now: Instant) {
        let delay = delay.min(LONGEST);
        if delay >= self.at(now) {
            self.0 = Some((delay, now));
        }
    }

    pub fn at(&self, now: Instant) -> Duration {
        self.0.filter(|&(_, noted)| now < noted + MEMORY).map_or(Duration::ZERO, |(delay, _)| delay)
    }
}
