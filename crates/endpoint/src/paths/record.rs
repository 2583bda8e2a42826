//! What has become of the packets on one lane.

use std::time::Duration;

use tessa_clock::Mono;

/// After a loss, so many answers in a row speak for the lane's parts again. A lossy link passes
/// most packets, and those would otherwise clear it.
const VOUCHES: u8 = 16;
/// So many in a row wipe out its strikes.
const PROVES: u8 = 32;

/// It outlives the renewal of the lane's path.
#[derive(Clone, Copy, Default)]
pub(crate) struct Record {
    /// The round trip beyond what is announced. It falls at once and rises slowly, so that one
    /// stall does not make a lane look slow.
    pub excess: Option<Duration>,
    /// When the latest packets that were answered, and that were lost, had been sent.
    pub answered: Mono,
    pub lost: Mono,
    /// Losses since the last answer, and answers since the last loss.
    pub losses: u8,
    streak: u8,
    /// Losses that were not the peer's doing, and whose receipts have not turned up.
    strikes: u8,
}

impl Record {
    /// The receipt of a packet sent at `sent` is overdue.
    pub fn miss(&mut self, sent: Mono) {
        if sent > self.answered.max(self.lost) {
            self.losses = self.losses.saturating_add(1);
        }
        (self.lost, self.streak) = (self.lost.max(sent), 0);
    }

    pub fn strike(&mut self) {
        self.strikes = self.strikes.saturating_add(1);
    }

    pub fn pardon(&mut self) {
        self.strikes = 0;
    }

    pub fn forgive(&mut self) {
        self.strikes = self.strikes.saturating_sub(1);
    }

    /// A packet sent at `sent` has been answered. It `counts` unless it was very late or has
    /// overtaken another.
    pub fn answer(&mut self, sent: Mono, counts: bool) {
        (self.answered, self.losses) = (self.answered.max(sent), 0);
        self.streak = self.streak.saturating_add(u8::from(counts && sent > self.lost));
        if self.streak >= PROVES {
            self.strikes = 0;
        }
    }

    /// Whether it has lost a packet for certain, and has not proved good since.
    pub fn is_struck(&self) -> bool {
        self.strikes > 0
    }

    /// Whether hardly anything has passed since it lost a packet.
    pub fn has_just_lost(&self) -> bool {
        self.lost > Mono(0) && self.streak < 2
    }

    /// Whether its answers say that its parts are sound.
    pub fn vouches(&self) -> bool {
        self.streak >= VOUCHES || self.lost == Mono(0) && !self.is_struck()
    }
}
