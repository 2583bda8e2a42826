//! What a path or a part has lost beyond chance: Page's test for a heavy loss.
//!
//! It counts every packet, whoever is blamed. So unlike the [estimate](super::estimate) it goes on growing, and
//! tells a link that has lost a quarter for seconds from one with three losses by chance.

use tessa_clock::Mono;

use crate::engine::sender::tuning::{ACKS_PER_LOSS, GRACE, HEAVY_SCORE, PROOF};

#[derive(Clone, Copy, Default)]
pub(super) struct LossScore {
    /// The score, as the acks needed to cancel it.
    owed: u16,
    /// When the packet left that began it.
    since: Mono,
    /// The acks since the latest loss, or the losses of what left after the latest acked packet.
    acks: u8,
    pub misses: u8,
    /// When the latest packet left that was acked.
    pub passed: Mono,
}

impl LossScore {
    /// The score, in packets.
    pub fn lost(&self) -> f32 {
        f32::from(self.owed) / f32::from(ACKS_PER_LOSS)
    }

    /// Since when it has grown to be too much for chance.
    pub fn heavy_since(&self) -> Option<Mono> {
        (self.lost() >= HEAVY_SCORE.into()).then_some(self.since)
    }

    /// The score in packets, if it is too old for a stall. What passes nothing is soon no longer tried, so it
    /// counts as the worst.
    pub fn lasting(&self, now: Mono) -> f32 {
        match self.owed == 0 || now - self.since < GRACE {
            true => 0.0,
            false if self.misses >= HEAVY_SCORE => PROOF as f32,
            false => self.lost(),
        }
    }

    /// How many more acks in a row end it.
    pub fn owed(&self) -> u32 {
        u32::from(self.owed).min(PROOF.saturating_sub(self.acks.into()))
    }

    /// Takes a loss, which does not add to it if it `is_anothers`.
    pub fn miss(&mut self, sent: Mono, is_anothers: bool) {
        let owed = self.owed + if is_anothers { 0 } else { ACKS_PER_LOSS };
        let misses = self.misses.saturating_add((sent > self.passed).into());
        let since = if self.owed == 0 { sent } else { self.since };
        *self = LossScore {
            owed: owed.min(PROOF as u16 * ACKS_PER_LOSS),
            since,
            acks: 0,
            misses,
            ..*self
        };
    }

    #[inline]
    pub fn pass(&mut self, sent: Mono) {
        self.passed = self.passed.max(sent);
        (self.acks, self.misses) = (self.acks.saturating_add(1), 0);
        self.owed = if u32::from(self.acks) < PROOF { self.owed.saturating_sub(1) } else { 0 };
    }

    /// A loss was none, or has proved to be another's.
    pub fn remit(&mut self) {
        self.owed = self.owed.saturating_sub(ACKS_PER_LOSS);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(one_in: usize) -> LossScore {
        let mut loss_score = LossScore::default();
        (1..=1000).for_each(|it| {
            if it % one_in == 0 {
                loss_score.miss(Mono::START, false)
            } else {
                loss_score.pass(Mono::START)
            }
        });
        loss_score
    }

    #[test]
    fn only_a_heavy_loss_adds_up_and_a_proof_ends_any_loss_score() {
        assert_eq!([4, 5, 10, 50].map(|it| after(it).lost()), [62.0, 62.0, 1.0, 1.0]);
        let mut loss_score = after(4);
        (1..loss_score.owed()).for_each(|_| loss_score.pass(Mono::START));
        assert!(loss_score.lost() > 50.0);
        loss_score.pass(Mono::START);
        assert_eq!((loss_score.lost(), loss_score.owed()), (0.0, 0));
    }
}
