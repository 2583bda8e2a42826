//! The arithmetic of the [estimate](super::estimate): from losses and acks to each part's odds.
//!
//! It goes through every blame many times. So it works on flat lists of its own, and looks nothing up by part.

use std::ops::Range;
use std::sync::LazyLock;

use crate::engine::sender::tuning::{CLEARED, HEAVY, ONSET, PROOF};

/// The chance that a hostile part passes so many packets in a row.
#[inline]
pub(super) fn luck(acks: u32) -> f32 {
    static CHANCES: LazyLock<Vec<f32>> =
        LazyLock::new(|| (0..PROOF as i32).map(|acks| (1.0 - HEAVY).powi(acks)).collect());
    CHANCES.get(acks as usize).copied().unwrap_or(0.0)
}

/// The losses of one weighing, in the order in which they left.
pub(super) struct Weighing {
    parts: Vec<Tally>,
    /// The blames of each loss.
    losses: Vec<Range<usize>>,
    /// All by blame: its part's place, that part's acks since the loss, the packets that those count for, and its share.
    whose: Vec<u16>,
    acks: Vec<u32>,
    packets: Vec<f32>,
    shares: Vec<f32>,
}

/// What one part's blames come to.
#[derive(Clone, Copy, Default)]
pub(super) struct Tally {
    /// That it is hostile, or some part that no packet has told from it.
    pub odds: f32,
    /// Its largest share of any loss.
    pub share: f32,
    /// The share of its losses that count.
    counted: f32,
    /// While its blames are gone through: its acks since the last of them, and the weight of all that came later.
    acks: u32,
    later: f32,
}

/// The result of a weighing.
pub(super) struct Weighed {
    /// In the order in which they were accused.
    pub parts: Vec<Tally>,
    /// Both by blame: its share, and the odds that its part has been hostile ever since.
    pub shares: Vec<f32>,
    pub odds: Vec<f32>,
}

impl Weighing {
    pub fn with_room_for(losses: usize, blames: usize) -> Weighing {
        Weighing {
            parts: Vec::with_capacity(blames),
            losses: Vec::with_capacity(losses),
            whose: Vec::with_capacity(blames),
            acks: Vec::with_capacity(blames),
            packets: Vec::with_capacity(blames),
            shares: Vec::with_capacity(blames),
        }
    }

    /// Adds a part, of whose losses this share is `counted`. Returns its place.
    #[inline]
    pub fn accuse(&mut self, counted: f32) -> u16 {
        self.parts.push(Tally { counted, ..Tally::default() });
        self.parts.len() as u16 - 1
    }

    /// Blames the part at this `place` for the next loss. It has had so many `acks` since, each `worth` so much.
    #[inline]
    pub fn blame(&mut self, place: u16, acks: u32, worth: f32) {
        self.whose.push(place);
        self.acks.push(acks);
        self.packets.push(acks as f32 * worth + 1.0 / HEAVY);
    }

    /// That loss has no more blames. They begin with equal shares.
    #[inline]
    pub fn end_loss(&mut self) {
        let blames = self.shares.len()..self.whose.len();
        self.shares.resize(blames.end, 1.0 / blames.len() as f32);
        self.losses.push(blames);
    }

    /// Works out the odds, if a loss is likelier by this `weight` on a hostile part than by chance.
    pub fn finish(mut self, weight: f32) -> Weighed {
        let mut sums = vec![0.0; self.parts.len()];
        // So many rounds acquit a part about as fast as Bayes's rule would (journal/link-health.md).
        (0..4).for_each(|_| self.share_out(&mut sums));
        self.test(weight)
    }

    /// Shares out each loss by its parts' rates of loss. Nobody knows when a part turned hostile, so its
    /// rate is the highest over any time from this loss or an earlier one until now.
    fn share_out(&mut self, by_part: &mut [f32]) {
        let Weighing { losses, whose, packets, shares, .. } = self;
        by_part.fill(0.0);
        for (share, &part) in shares.iter_mut().zip(&*whose).rev() {
            by_part[part as usize] += *share;
            *share = by_part[part as usize];
        }
        shares.iter_mut().zip(&*packets).for_each(|(share, packets)| *share /= packets);
        by_part.fill(0.0);
        for (rate, &part) in shares.iter_mut().zip(&*whose) {
            let highest = &mut by_part[part as usize];
            *highest = higher(*highest, *rate);
            *rate = *highest;
        }
        for loss in losses {
            let rates = &mut shares[loss.clone()];
            let all = rates.iter().fold(f32::MIN_POSITIVE, |all, it| all + it);
            rates.iter_mut().for_each(|it| *it /= all);
        }
    }

    /// Works out each part's odds. A loss counts in full against those with the largest share of it.
    fn test(self, weight: f32) -> Weighed {
        let Weighing { mut parts, losses, whose, acks, packets: mut weights, shares } = self;
        let mut odds = Vec::with_capacity(shares.len());
        for loss in losses {
            let largest = shares[loss.clone()].iter().copied().fold(f32::MIN_POSITIVE, higher);
            for blame in loss {
                let (it, part) = (&mut parts[whose[blame] as usize], shares[blame] / largest);
                let weight = weight.powf(part * it.counted);
                weights[blame] = weight * luck(it.acks.saturating_sub(acks[blame]));
                // No odds are so long that a proof would leave them standing.
                it.odds = (it.odds * weights[blame] + ONSET * part * weight).min(1.0 / CLEARED);
                odds.push(it.odds);
                (it.acks, it.share) = (acks[blame], higher(it.share, shares[blame]));
            }
        }
        for it in &mut parts {
            it.later = luck(it.acks);
            it.odds *= it.later;
        }
        for ((odds, weight), &part) in odds.iter_mut().zip(&weights).zip(&whose).rev() {
            let it = &mut parts[part as usize];
            *odds = (*odds * it.later).min(it.odds);
            it.later = (it.later * weight).min(1.0 / f32::EPSILON);
        }
        Weighed { parts, shares, odds }
    }
}

/// [`f32::max`] in one instruction, for what is always a number.
#[inline]
pub(super) fn higher(one: f32, other: f32) -> f32 {
    if one > other { one } else { other }
}
