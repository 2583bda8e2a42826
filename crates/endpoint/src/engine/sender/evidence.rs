//! What all of a host's packets say of one link or local router.
//!
//! A quiet flow has two or three packets to go on, but its host has thousands. They give two things:
//! the chance that a part is hostile, which orders the paths, and proof that it is not, which does
//! not depend on that estimate.

use std::time::Duration;

use tessa_clock::Mono;

use super::record::{CHECK, PROOF};

/// The shares that a hostile part may lose. The last kind may spare small packets.
const KINDS: [f32; 3] = [0.25, 0.6, 0.97];
/// The odds of each kind that any part has when a packet is lost on it, however well it did before.
const ONSET: f32 = 0.002;
/// The longest odds against a part, which about as many answers outweigh as make a proof.
const SUREST: f32 = 1e6;

/// How much likelier something is if a part is of each kind than if it is sound.
pub(super) type Weight = [f32; 3];

fn weight_of_loss(passing: f32) -> Weight {
    KINDS.map(|loss| (1.0 - (1.0 - loss) * passing) / (1.0 - passing))
}

#[derive(Clone, Copy, Default)]
pub(super) struct Evidence {
    /// That it is of each of the [`KINDS`], against its being sound.
    odds: [f32; 3],
    /// The smallest and the largest packet lost since it was cleared, and when the latest had left.
    least_lost: u16,
    pub lost_size: u16,
    lost_at: Mono,
    /// The losses since its last answer.
    unanswered: u8,
    run: Run,
    /// Losses before this time no longer count against it.
    pub cleared_at: Mono,
}

/// A proof under way. Each loss takes back [`CHECK`] answers, so that a part that loses 20% passes
/// hardly more often than if the answers had to come in a row.
#[derive(Clone, Copy, Default)]
struct Run {
    count: u8,
    largest: u16,
    /// When the first and the last of its packets left.
    first: Mono,
    last: Mono,
    /// By then a packet that was lost among them would be overdue.
    settles_at: Mono,
}

/// A packet that has been answered.
#[derive(Clone, Copy)]
pub(super) struct Answer {
    pub sent: Mono,
    pub size: u16,
    /// When it would have been overdue.
    pub due: Mono,
    /// Packets that leave within this time of each other may share their fate.
    pub gap: Duration,
}

impl Evidence {
    /// The chance that it is hostile.
    pub fn chance(&self) -> f32 {
        self.odds() / (1.0 + self.odds())
    }

    pub fn odds(&self) -> f32 {
        self.odds.iter().sum()
    }

    /// The share of packets that it loses if it is.
    pub fn loss_if_hostile(&self) -> f32 {
        self.loss() / self.chance().max(f32::EPSILON)
    }

    /// The size from which it may well drop all packets, or else 0.
    pub fn doubtful_size(&self) -> u16 {
        if self.odds[2] > 10.0 * ONSET * (1.0 + self.odds()) { self.least_lost } else { 0 }
    }

    /// Whether nothing has passed it for so many packets that chance is no explanation.
    pub fn looks_dead(&self) -> bool {
        self.unanswered >= CHECK / 2
    }

    pub fn is_doubted(&self) -> bool {
        self.lost_at > self.cleared_at
    }

    /// Takes it as one of the possible causes of a loss.
    pub fn accuse(&mut self, sent: Mono, size: u16) {
        self.least_lost = if self.odds[2] > ONSET * (1.0 + self.odds()) {
            self.least_lost.min(size)
        } else {
            size
        };
        (self.lost_size, self.lost_at) = (self.lost_size.max(size), self.lost_at.max(sent));
        self.run = match self.run.count.saturating_sub(CHECK) {
            0 => Run::default(),
            count => Run { count, largest: 0, ..self.run },
        };
        self.odds = self.odds.map(|it| it.max(ONSET));
    }

    /// Bayes's rule for that loss, if the packet had this chance of `passing` all else.
    pub fn weigh_loss(&mut self, passing: f32) {
        self.unanswered = self.unanswered.saturating_add(1);
        self.scale(weight_of_loss(passing));
    }

    /// The reverse.
    pub fn withdraw_loss(&mut self, passing: f32) {
        if self.is_doubted() {
            self.scale(weight_of_loss(passing).map(f32::recip));
        }
    }

    /// The same for an answer, which also goes towards its proof.
    pub fn answered(&mut self, Answer { sent, size, due, gap }: Answer, now: Mono) {
        let mut passes = KINDS.map(|loss| 1.0 - loss);
        passes[2] = if size < self.least_lost { 1.0 } else { passes[2] };
        self.scale(passes);
        self.unanswered = 0;
        let run = &mut self.run;
        if run.count < PROOF || run.largest < self.lost_size {
            if sent >= run.last + gap && (run.count > 0 || sent > self.lost_at) {
                run.first = if run.count == 0 { sent } else { run.first };
                (run.count, run.last) = (PROOF.min(run.count + 1), sent);
            }
            (run.largest, run.settles_at) = (run.largest.max(size), run.settles_at.max(due));
        } else if now > run.settles_at {
            let since = std::mem::take(run).first;
            self.clear(since);
        }
    }

    pub fn clear(&mut self, at: Mono) {
        self.cleared_at = self.cleared_at.max(at);
        if !self.is_doubted() {
            *self = Evidence { cleared_at: self.cleared_at, ..Evidence::default() };
        }
    }

    /// Hostile links are repaired, too. Lessens its chance, unless it has lost a packet `since` then.
    pub fn fade(&mut self, by: f32, since: Mono) {
        if self.lost_at < since {
            let sound = 1.0 + self.odds() * (1.0 - by);
            self.odds = self.odds.map(|it| it * by / sound);
        }
    }

    /// The share of packets that it is expected to lose.
    pub fn loss(&self) -> f32 {
        self.odds.iter().zip(KINDS).map(|(odds, loss)| odds * loss).sum::<f32>()
            / (1.0 + self.odds())
    }

    fn scale(&mut self, weight: Weight) {
        self.odds = std::array::from_fn(|kind| self.odds[kind] * weight[kind]);
        let excess = (self.odds() / SUREST).max(1.0);
        // Numbers that fade without end become slow to compute with.
        self.odds = self.odds.map(|it| (it / excess).max(f32::EPSILON));
    }
}
