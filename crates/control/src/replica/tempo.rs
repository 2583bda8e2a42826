//! When a replica does the chores that nobody waits for.
//!
//! Comparisons with other members all fall in one **round**, so that each connection carries one
//! packet for them, and no keepalive. After a member's replicas have all restarted, their store
//! still holds what lookups need. So they **ease** back in: lookups come first, and each neighbour
//! and core gets a turn of its own in the next seconds.

use std::time::Duration;

use tessa_clock::{Mono, Now};
use tessa_path::set::Standing;
use tessa_path::{Segment, Verified};
use tessa_trust::TrustStore;

use super::speaker::SPEAKER_GAP;

/// The gap between rounds in heartbeats, whose wake-ups they share: from 1.7 to 25 s. Within that,
/// six fit a segment's life, so that a dead upstream replica is noticed before it is missed.
const ROUND_BEATS: [u32; 2] = [2, 29];
const ROUNDS_PER_LIFE: u32 = 6;

/// The longest time from a start to the last turn. The first fifth of it has no turns.
const EASE: Duration = Duration::from_secs(25);
const STARTING: Duration = Duration::from_secs(5);
/// Easing takes at most one part in so many of the life that any stored segment has left.
const LIFE_SHARE: u32 = 20;

pub(crate) struct Tempo {
    round_beats: u32,
    /// Keeps members' rounds apart.
    phase: Duration,
    started: Mono,
    /// Zero once there is no easing.
    ease: Duration,
}

impl Tempo {
    /// For a replica that found `segments` on its disk: those that lead to its member.
    pub fn new<'a>(
        segments: impl Iterator<Item = &'a Verified<Segment>>,
        trust: &TrustStore,
        rng: &mut fastrand::Rng,
        now: Now,
    ) -> Tempo {
        let (mut left, mut age) = (Duration::MAX, Duration::ZERO);
        for segment in segments.filter(|segment| now.wall < segment.expiry()) {
            // One whose keys have been replaced is wanted anew at once.
            let is_good = Standing::of(segment, trust, now.wall) == Standing::Good;
            left = left.min(if is_good { segment.expiry() - now.wall } else { Duration::ZERO });
            age = age.max(now.wall - segment.version().signed_at);
        }
        Tempo {
            round_beats: ROUND_BEATS[1],
            phase: SPEAKER_GAP * rng.u32(..ROUND_BEATS[1]),
            started: now.mono,
            // A member that got its first segments a moment ago may have been finding more.
            ease: EASE.min(left / LIFE_SHARE).min(age),
        }
    }

    /// A segment that leads to this member has been stored.
    pub fn on_segment(&mut self, segment: &Segment) {
        let gap = (segment.expiry() - segment.originated_at()) / ROUNDS_PER_LIFE;
        let beats = gap.div_duration_f32(SPEAKER_GAP) as u32;
        self.round_beats = beats.clamp(ROUND_BEATS[0], self.round_beats);
    }

    /// When the next round is.
    pub fn next_round(&self, now: Now) -> Mono {
        Now { wall: now.wall + self.phase, ..now }.next_multiple(SPEAKER_GAP * self.round_beats)
    }

    /// Whether this replica started too recently to have kept its member's connections.
    pub fn is_new(&self, now: Mono) -> bool {
        now < self.started + EASE
    }

    /// Whether it is still opening the connections that lookups need.
    pub fn is_starting(&self, now: Mono) -> bool {
        now < self.started + STARTING
    }

    /// When one neighbour or core has its turn; `now`, unless the replica is easing in.
    pub fn turn(&self, rng: &mut fastrand::Rng, now: Mono) -> Mono {
        let from = self.first_turn().max(now);
        from + (self.started + self.ease - from).mul_f64(rng.f64())
    }

    /// The earliest time that [`Tempo::turn`] gives.
    pub fn first_turn(&self) -> Mono {
        self.started + self.ease / 5
    }

    /// Ends the easing. Returns whether there was any left.
    pub fn hurry(&mut self, now: Mono) -> bool {
        now < self.started + std::mem::take(&mut self.ease)
    }
}

#[cfg(test)]
mod tests {
    use tessa_clock::Wall;
    use tessa_path::testing::{Link, Net, ia};

    use super::*;

    #[test]
    fn only_segments_that_are_settled_lasting_and_trusted_allow_the_full_easing() {
        let route = [ia("1-1"), ia("1-2")];
        let mut net = Net::new(&[Link::child(route[0], route[1])]);
        let segment = net.segment(&route);
        let ease = |trust: &TrustStore, wall: Wall| {
            let (rng, now) = (&mut fastrand::Rng::with_seed(1), Now { mono: Mono(0), wall });
            Tempo::new([&segment].into_iter(), trust, rng, now).ease.as_secs()
        };
        let second = Duration::from_secs(1);
        assert_eq!(ease(&net.trust, net.now + 60 * second), 25);
        assert_eq!(ease(&net.trust, net.now + 3 * second), 3);
        assert_eq!(ease(&net.trust, segment.expiry() - 40 * second), 2);
        assert_eq!(ease(&net.trust, segment.expiry()), 0);
        assert_eq!(ease(&TrustStore::new(), net.now + 60 * second), 0);
    }
}
