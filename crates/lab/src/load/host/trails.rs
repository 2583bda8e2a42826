//! Picks the messages whose story a host tells.

use std::collections::BTreeMap;

use tessa_check::history::Nanos;

use super::pen::Pen;
use crate::load::note::{Note, Trail};

/// The slowest messages since the host last told any, and its failures.
#[derive(Default)]
pub struct Trails {
    /// The slowest first.
    slow: Vec<Trail>,
    /// The likely delay of the last of them, once there are enough.
    to_beat: Nanos,
    failures: BTreeMap<String, u64>,
    failures_told: u32,
}

/// A sender can only guess which of its messages arrived latest, so it tells of several.
const MAX_SLOW: usize = 16;
/// A busy flow's slow messages come in runs, and would leave room for no other flow's.
const MAX_OF_FLOW: usize = 4;
const MAX_FAILURES_TOLD: u32 = 4;

impl Trails {
    /// Whether a message of this [likely delay](Trail::likely_delay) is worth a trail.
    #[inline]
    pub fn is_slow(&self, likely_delay: Nanos) -> bool {
        likely_delay > self.to_beat
    }

    pub fn add_slow(&mut self, trail: Trail) {
        let (flow, delay) = (trail.flow, trail.likely_delay());
        self.slow.insert(self.slow.partition_point(|other| other.likely_delay() >= delay), trail);
        let mut of_flow = 0;
        self.slow.retain(|other| {
            of_flow += usize::from(other.flow == flow);
            other.flow != flow || of_flow <= MAX_OF_FLOW
        });
        self.slow.truncate(MAX_SLOW);
        // With few flows the list never fills, and half of the slowest is slow enough.
        let last = self.slow.get(MAX_SLOW - 1).map_or(0, Trail::likely_delay);
        self.to_beat = last.max(self.slow[0].likely_delay() / 2);
    }

    /// Counts a failure. True if its story is to be told, as the first with this reason.
    pub fn failed(&mut self, reason: &str) -> bool {
        if let Some(count) = self.failures.get_mut(reason) {
            *count += 1;
            return false;
        }
        self.failures.insert(reason.to_owned(), 1);
        self.failures_told += 1;
        self.failures_told <= MAX_FAILURES_TOLD
    }

    /// Tells of the slowest, and returns how many have failed since the last call, by reason.
    pub fn tell(&mut self, t: Nanos, pen: &mut Pen) -> Vec<(String, u64)> {
        self.slow.drain(..).for_each(|trail| pen.note(t, Note::Trail(Box::new(trail))));
        self.to_beat = 0;
        std::mem::take(&mut self.failures).into_iter().collect()
    }
}
