//! What a path or a part has lost beyond chance: Page's test for a heavy loss.
//!
//! It counts every packet, whoever is blamed. So unlike the [estimate](super::estimate) it goes on growing, and
//! tells a link that has lost a quarter for seconds from one with three losses by chance.

use tessa_clock::Mono;

use super::tuning::{GRACE, PROOF, STRIKE, STRIKES};

#[derive(Clone, Copy, Default)]
pub(super) struct Debt {
    /// In answers.
    owed: u16,
    /// When the packet left that began it.
    since: Mono,
    /// The answers since the latest loss, or the losses of what left after the latest answered packet.
    answers: u8,
    pub misses: u8,
    /// When the latest packet left that was answered.
    pub passed: Mono,
}

impl Debt {
    /// In packets.
    pub fn lost(&self) -> f32 {
        f32::from(self.owed) / f32::from(STRIKE)
    }

    /// Since when it has grown to be too much for chance.
    pub fn heavy_since(&self) -> Option<Mono> {
        (self.lost() >= STRIKES.into()).then_some(self.since)
    }

    /// In packets, if it is too old for a stall. What passes nothing is soon no longer tried, so it counts as the worst.
    pub fn lasting(&self, now: Mono) -> f32 {
        match self.owed == 0 || now - self.since < GRACE {
            true => 0.0,
            false if self.misses >= STRIKES => PROOF as f32,
            false => self.lost(),
        }
    }

    /// How many more answers in a row end it.
    pub fn owed(&self) -> u32 {
        u32::from(self.owed).min(PROOF.saturating_sub(self.answers.into()))
    }

    /// Takes a loss, which does not add to it if it `is_anothers`.
    pub fn miss(&mut self, sent: Mono, is_anothers: bool) {
        let owed = self.owed + if is_anothers { 0 } else { STRIKE };
        let misses = self.misses.saturating_add((sent > self.passed).into());
        let since = if self.owed == 0 { sent } else { self.since };
        *self = Debt { owed: owed.min(PROOF as u16 * STRIKE), since, answers: 0, misses, ..*self };
    }

    #[inline]
    pub fn pass(&mut self, sent: Mono) {
        self.passed = self.passed.max(sent);
        (self.answers, self.misses) = (self.answers.saturating_add(1), 0);
        self.owed = if u32::from(self.answers) < PROOF { self.owed.saturating_sub(1) } else { 0 };
    }

    /// A loss was none, or has proved to be another's.
    pub fn remit(&mut self) {
        self.owed = self.owed.saturating_sub(STRIKE);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(one_in: usize) -> Debt {
        let mut debt = Debt::default();
        (1..=1000).for_each(|it| {
            if it % one_in == 0 { debt.miss(Mono::START, false) } else { debt.pass(Mono::START) }
        });
        debt
    }

    #[test]
    fn only_a_heavy_loss_adds_up_and_a_proof_ends_any_debt() {
        assert_eq!([4, 5, 10, 50].map(|it| after(it).lost()), [62.0, 62.0, 1.0, 1.0]);
        let mut debt = after(4);
        (1..debt.owed()).for_each(|_| debt.pass(Mono::START));
        assert!(debt.lost() > 50.0);
        debt.pass(Mono::START);
        assert_eq!((debt.lost(), debt.owed()), (0.0, 0));
    }
}
