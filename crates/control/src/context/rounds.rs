//! When a replica does its regular work, and when it compares notes with other members.
//!
//! All comparisons fall in one **round**, so that each connection carries one packet for them, and
//! no keepalive.

use std::time::Duration;

use tessa_clock::{Mono, Now, TICK};
use tessa_path::Segment;
use tessa_wire::Isd;

/// The speaker beats on every multiple of this, when it wakes for its routers anyway.
pub(crate) const SPEAKER_GAP: Duration = TICK.saturating_mul(2);

/// The time by which the members of a domain keep those multiples.
///
/// Within a domain, one wake-up of a router or a core serves all members. Domains take turns, or a
/// machine that runs many members would have all their work at once.
pub(crate) fn domain_time(now: Now, isd: Isd) -> Now {
    // Multiples of the golden ratio are evenly spread, however many there are.
    let share = u32::from(isd.wrapping_sub(1).wrapping_mul(40_503));
    Now { wall: now.wall - SPEAKER_GAP * share / (1 << 16), ..now }
}

/// The gap between rounds in heartbeats, whose wake-ups they share: from 1.7 to 25 s. Within that,
/// six fit a segment's life, so that a dead upstream replica is noticed before it is missed.
const ROUND_BEATS: [u32; 2] = [2, 29];
const ROUNDS_PER_LIFE: u32 = 6;

pub(crate) struct Rounds {
    beats: u32,
    /// Keeps members' rounds apart.
    phase: Duration,
}

impl Rounds {
    pub fn new(rng: &mut fastrand::Rng) -> Rounds {
        Rounds { beats: ROUND_BEATS[1], phase: SPEAKER_GAP * rng.u32(..ROUND_BEATS[1]) }
    }

    /// A segment that leads to this member has been stored.
    pub fn on_segment(&mut self, segment: &Segment) {
        let gap = (segment.expiry() - segment.originated_at()) / ROUNDS_PER_LIFE;
        let beats = gap.div_duration_f32(SPEAKER_GAP) as u32;
        self.beats = beats.clamp(ROUND_BEATS[0], self.beats);
    }

    /// When the next one is.
    pub fn next(&self, now: Now) -> Mono {
        Now { wall: now.wall + self.phase, ..now }.next_multiple(SPEAKER_GAP * self.beats)
    }
}
