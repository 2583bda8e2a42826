//! The parts on which one peer may have lost a message.
//!
//! Promise 4 counts from a flow's own first loss. So a hostile link costs other peers a timeout, and this
//! one the promise. Each part of a lost message's path stays suspect until acks have cleared it
//! and cancelled its [loss score](super::loss_score), whatever the estimate makes of that loss.

use tessa_clock::Mono;

use super::estimate::{Estimate, Verdict};
use super::weighing::luck;
use crate::engine::sender::paths::PartId;
use crate::engine::sender::tuning::{AFTERMATH, FEW, FORGOTTEN, GRACE, ONSET, PROOF};

/// One part, for messages that were lost close together.
struct Suspect {
    part: PartId,
    /// When the first and the last of them left, and how many have not been acked after all.
    first: Mono,
    last: Mono,
    overdue: u32,
    /// The part's count of acks at the last.
    acks: u32,
    /// As of the last refresh: the chance that a message over it would break the promise, and how many
    /// more acks clear it.
    exposure: f32,
    owed: u32,
}

/// A few for each part of a route at most.
#[derive(Default)]
pub(super) struct Suspects(Vec<Suspect>);

impl Suspects {
    /// A part's exposure, and the acks that it owes.
    pub fn get(&self, part: PartId) -> (f32, u32) {
        let all = self.0.iter().filter(|it| it.part == part);
        all.fold((0.0, 0), |most, it| (it.exposure.max(most.0), it.owed.max(most.1)))
    }

    /// Each part with an exposure, and the acks that it owes. One that comes up again has the most of each.
    pub fn iter(&self) -> impl Iterator<Item = (PartId, f32, u32)> {
        self.0.iter().map(|it| (it.part, it.exposure, it.owed))
    }

    /// A message that left at `sent` over these `parts` is overdue.
    pub fn add(&mut self, parts: impl Iterator<Item = PartId>, sent: Mono, estimate: &Estimate) {
        for part in parts {
            let acks = estimate.acks(part);
            match self.0.iter_mut().filter(|it| it.part == part).enumerate().last() {
                Some((earlier, it)) if earlier >= FEW || sent - it.first < GRACE / 8 => {
                    (it.first, it.last) = (it.first.min(sent), it.last.max(sent));
                    (it.overdue, it.acks) = (it.overdue + 1, acks);
                }
                _ => self.0.push(Suspect {
                    part,
                    first: sent,
                    last: sent,
                    overdue: 1,
                    acks,
                    exposure: 0.0,
                    owed: PROOF,
                }),
            }
        }
    }

    /// It was only late.
    pub fn withdraw(&mut self, parts: &[PartId], sent: Mono) {
        self.0.retain_mut(|it| {
            it.overdue -=
                u32::from((it.first..=it.last).contains(&sent) && parts.contains(&it.part));
            it.overdue > 0
        });
    }

    /// Drops those that have lately become suspect, for a loss that `is_explained` otherwise.
    pub fn explain(&mut self, is_explained: impl Fn(PartId) -> bool, now: Mono) {
        self.0.retain(|it| now - it.first > AFTERMATH || !is_explained(it.part));
    }

    /// Drops those that have become suspect `since` then.
    pub fn forgive(&mut self, since: Mono) {
        self.0.retain(|it| it.first < since);
    }

    /// Judges them afresh, and drops those that are cleared or forgotten.
    pub fn refresh(&mut self, estimate: &Estimate, now: Mono) {
        self.0.retain_mut(|it| {
            let Verdict { guilt, owed } = estimate.since(it.part, it.last);
            let acks = estimate.acks(it.part).saturating_sub(it.acks);
            let acks = if now - it.last < FORGOTTEN { acks } else { PROOF };
            // The estimate may be wrong.
            it.exposure = if now - it.first >= GRACE { guilt + ONSET * luck(acks) } else { 0.0 };
            it.owed = owed.max((PROOF / 2).saturating_sub(acks));
            it.owed > 0 || now - it.last < FORGOTTEN && estimate.loss_score(it.part).lost() > 1.0
        });
    }

    /// When the next is barred.
    pub fn changes_at(&self, now: Mono) -> Mono {
        self.0.iter().map(|it| it.first + GRACE).filter(|&at| at > now).min().unwrap_or(Mono::NEVER)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::engine::sender::tuning::TOGETHER;

    const START: Mono = Mono::START;

    #[test]
    fn a_part_stays_suspect_until_its_own_acks_clear_it_whoever_is_blamed() {
        let (mut suspects, mut estimate) = (Suspects::default(), Estimate::default());
        estimate.blame(Default::default(), &[1, 2], START, 300);
        suspects.add([1, 2].into_iter(), START, &estimate);
        estimate.withdraw(|_, _| true);
        assert_eq!(suspects.changes_at(START), START + GRACE);
        for now in (1..=PROOF / 2).map(|step| START + TOGETHER * step) {
            assert!(suspects.get(1).1 > 0);
            estimate.credit(&[1], now, 300);
            suspects.refresh(&estimate, now);
        }
        assert_eq!([1, 2].map(|id| suspects.get(id)), [(0.0, 0), (0.0, PROOF / 2)]);
        suspects.refresh(&estimate, START + GRACE);
        assert_eq!(suspects.get(2).0, ONSET);
        suspects.refresh(&estimate, START + FORGOTTEN);
        assert_eq!(suspects.get(2), (0.0, 0));
    }

    #[test]
    fn a_late_ack_takes_back_only_its_own_loss() {
        let (mut suspects, estimate) = (Suspects::default(), Estimate::default());
        suspects.add([1, 2].into_iter(), START, &estimate);
        suspects.add([1, 3].into_iter(), START + GRACE, &estimate);
        suspects.withdraw(&[1, 3], START + GRACE);
        assert_eq!([1, 2, 3].map(|id| suspects.get(id).1 > 0), [true, true, false]);
        assert_eq!(suspects.changes_at(START), START + GRACE);
    }
}
