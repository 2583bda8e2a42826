//! Which parts lose far more than the rest, where losses are common.
//!
//! There one loss says nothing, so it opens no case. Each part has a running score instead: the
//! log odds that it loses a quarter of its packets, and not what all do (a CUSUM test).

use std::collections::BTreeMap;

use super::PartId;
use super::doubt::Finding;

/// The share that a faulty part is taken to lose.
const FAULTY: f32 = 0.25;
/// The bounds on what a sound one is taken to lose.
const SOUND: (f32, f32) = (0.01, 0.1);
/// At this score a part is as likely faulty as not. It is then a suspect until it is back at zero.
const EVEN: f32 = 10.0;
const HIGHEST: f32 = 16.0;

#[derive(Default)]
pub(super) struct Outliers {
    scores: BTreeMap<PartId, Score>,
}

#[derive(Default)]
struct Score {
    odds: f32,
    is_suspect: bool,
}

impl Score {
    fn chance(&self) -> f32 {
        1.0 / (1.0 + (EVEN - self.odds).exp())
    }
}

impl Outliers {
    /// A packet was lost by one of `parts`, where sound paths lose the share `noise`. If some are
    /// suspects already, it is theirs.
    pub fn lose(&mut self, parts: &[PartId], noise: f32) {
        let is_likely = |part: &PartId| self.scores.get(part).is_some_and(|it| it.odds >= EVEN);
        let likely: Vec<_> = parts.iter().copied().filter(is_likely).collect();
        for &part in if likely.is_empty() { parts } else { &likely } {
            let score = self.scores.entry(part).or_default();
            score.odds = (score.odds + (FAULTY / noise.clamp(SOUND.0, SOUND.1)).ln()).min(HIGHEST);
            score.is_suspect |= score.odds >= EVEN;
        }
    }

    pub fn pass(&mut self, part: PartId) {
        if let Some(score) = self.scores.get_mut(&part) {
            score.odds += (1.0 - FAULTY).ln();
            if score.odds <= 0.0 {
                self.scores.remove(&part);
            }
        }
    }

    pub fn findings(&self) -> impl Iterator<Item = (PartId, Finding)> {
        self.scores.iter().map(|(&part, score)| {
            (
                part,
                Finding {
                    chance: score.chance(),
                    is_suspect: score.is_suspect,
                    ..Finding::default()
                },
            )
        })
    }
}
