//! Asking an idle link for a sign of life, when packets go in and nothing comes out.
//!
//! Its far end speaks twice a second, and cannot learn through a dead link that it has become busy. That is the
//! state of a spare which has failed together with its trunk. A poll must be answered at once (RFC 5880,
//! section 6.8.7), so its users can be warned a round trip later. That round trip is measured ahead of need.

use std::ops::RangeInclusive;
use std::time::Duration;

use tessa_clock::Mono;

/// With as many packets each way, a working link has a run of so many once in 256.
const UNANSWERED: u64 = 8;
/// The time between polls that only measure. It doubles, since the first ones meet a starting neighbour.
/// A poll counts as lost after the least.
const MEASURES_EVERY: RangeInclusive<Duration> = Duration::from_secs(1)..=Duration::from_secs(64);

/// The polls of one link that is up.
#[derive(Clone, Copy, Debug, Default)]
pub struct Challenge {
    /// The endpoints' packets that have gone in since anything came out.
    pub unanswered: u64,
    /// When the last poll left, and whether its answer is still to come.
    asked_at: Mono,
    is_open: bool,
    pause: Duration,
    /// The least time that an answer has taken. The reference router gives none.
    pub round_trip: Option<Duration>,
}

impl Challenge {
    fn is_wanted(&self) -> bool {
        self.unanswered >= UNANSWERED && self.round_trip.is_some()
    }

    /// Whether to poll now. One that only measures waits until a keepalive `is_leaving`, and so wakes nobody.
    pub fn take(&mut self, now: Mono, is_leaving: bool) -> bool {
        let (least, most) = MEASURES_EVERY.into_inner();
        if is_leaving && now - self.asked_at >= self.pause.max(least) {
            self.pause = (2 * self.pause).clamp(least, most);
        } else if !self.is_wanted() || self.is_open && now - self.asked_at < least {
            return false;
        }
        (self.asked_at, self.is_open) = (now, true);
        true
    }

    /// Takes the answer. If it `is_late`, the link may have become longer, and is measured afresh.
    pub fn answered(&mut self, now: Mono, is_late: bool) {
        if std::mem::take(&mut self.is_open) {
            let (taken, known) = (now - self.asked_at, self.round_trip.filter(|_| !is_late));
            self.round_trip = Some(known.map_or(taken, |it| it.min(taken)));
            self.pause = if is_late { Duration::ZERO } else { self.pause };
        }
    }

    /// When the answer that the link's users depend on should have come.
    pub fn expected_at(&self) -> Option<Mono> {
        self.round_trip.filter(|_| self.is_open && self.is_wanted()).map(|it| self.asked_at + it)
    }
}
