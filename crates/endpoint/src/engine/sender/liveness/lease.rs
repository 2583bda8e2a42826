//! A busy host renews its quiet peers' leases before they end, so that their messages need no
//! liveness probe.
//!
//! That triples a message's delay. A probe ahead of time proves the same, and delays nothing. Messages
//! pay for these probes, so an idle host sends none. A renewal that no message follows is wasted, so they get
//! more than a small share only where the [`Census`] shows that messages will come.

use std::cmp::Reverse;
use std::time::Duration;

use tessa_clock::Mono;

use crate::engine::sender::tuning::{
    DEAR_ROUND_TRIP, MESSAGES_PER_RENEWAL, RENEW_AT, RENEW_EVERY, RENEW_TRIES, SAMPLE,
};
use crate::engine::{LEASE, SENDER_IDLE};

/// What a host may spend on renewals.
#[derive(Default)]
pub(super) struct Renewals {
    /// The new messages since the leases were last looked at.
    messages: usize,
    looked_at: Mono,
}

impl Renewals {
    /// Takes new `messages`. Returns how many may pay for probes now. The first of a period does not count and
    /// nothing is saved up, so neither a trickle of messages nor a burst after a pause pays for any.
    #[inline]
    pub fn earn(&mut self, messages: usize, now: Mono) -> usize {
        self.messages += messages;
        let lasted = now - self.looked_at;
        if lasted < RENEW_EVERY {
            return 0;
        }
        let messages = std::mem::replace(self, Renewals { messages: 0, looked_at: now }).messages;
        if lasted < 2 * RENEW_EVERY { messages.saturating_sub(1) } else { 0 }
    }
}

/// The probes that so many `paying` messages afford, if so many of the peers that are due are `far`, and likely
/// to need them.
fn afforded(paying: usize, far: usize) -> usize {
    far.clamp(paying / MESSAGES_PER_RENEWAL, paying)
}

/// How likely a peer is to be given a message within a lease. One peer has too few messages to tell, so all
/// that the host expects some for are counted together.
#[derive(Default)]
pub struct Census {
    recent: usize,
    quiet: usize,
}

impl Census {
    /// A few quiet peers show nothing, and cost little.
    fn is_likely(&self) -> bool {
        self.recent > 2 * self.quiet || self.quiet < SAMPLE as usize
    }
}

/// The upkeep of one peer's lease.
#[derive(Default)]
pub(super) struct Upkeep {
    wanted_until: Mono,
    /// When the last probe left, and how many have since an ack came.
    tried: (Mono, u8),
}

impl Upkeep {
    /// The peer has been given a message, or a session has been opened ahead of one. Another is expected
    /// for as long as a quiet session is kept.
    #[inline]
    pub fn want(&mut self, now: Mono) {
        self.wanted_until = now + SENDER_IDLE;
    }

    pub fn add_to(&self, census: &mut Census, now: Mono) {
        match self.wanted_until - now {
            left if left > SENDER_IDLE - LEASE => census.recent += 1,
            left => census.quiet += usize::from(!left.is_zero()),
        }
    }

    fn tries(&self, acked: Mono) -> u8 {
        if acked >= self.tried.0 { 0 } else { self.tried.1 }
    }

    /// Whether a peer that last `acked` then should be probed.
    pub fn is_due(&self, acked: Mono, now: Mono) -> bool {
        now >= acked + RENEW_AT && now < self.wanted_until && self.tries(acked) < RENEW_TRIES
    }

    pub fn note_try(&mut self, acked: Mono, now: Mono) {
        self.tried = (now, self.tries(acked) + 1);
    }
}

/// Those of the renewals that are `due` which so many `paying` messages afford. Each comes with its peer's round
/// trip, and the farthest go first, since their liveness probes would take longest.
pub fn pick_renewals<T: Ord>(due: Vec<(Duration, T)>, paying: usize, census: &Census) -> Vec<T> {
    let mut due = Vec::from_iter(due.into_iter().map(|(rtt, it)| (Reverse(rtt), it)));
    due.sort_unstable();
    let far = due.partition_point(|it| census.is_likely() && it.0.0 > DEAR_ROUND_TRIP.1);
    due.into_iter().take(afforded(paying, far)).map(|it| it.1).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Mono = Mono::START;

    #[test]
    fn only_a_steady_stream_of_messages_pays_for_renewals() {
        let mut renewals = Renewals::default();
        assert_eq!(renewals.earn(1000, START), 0, "a burst after a pause");
        assert_eq!(renewals.earn(3, START + RENEW_EVERY / 2), 0, "it is not time yet");
        assert_eq!(renewals.earn(1, START + RENEW_EVERY), 3);
        assert!((2..100).all(|step| renewals.earn(1, START + RENEW_EVERY * step) == 0));
        assert_eq!([15, 16, 32].map(|paying| afforded(paying, 0)), [0, 1, 2]);
        assert_eq!([1, 3, 16, 17].map(|far| afforded(16, far)), [1, 3, 16, 16]);
    }

    #[test]
    fn a_wanted_peer_is_tried_twice_and_then_only_after_an_ack() {
        let (mut upkeep, due) = (Upkeep::default(), START + RENEW_AT);
        assert!(!upkeep.is_due(START, due));
        upkeep.want(START);
        assert!(!upkeep.is_due(START, due - Duration::from_millis(1)));
        for now in [due, due + RENEW_EVERY] {
            assert!(upkeep.is_due(START, now));
            upkeep.note_try(START, now);
        }
        let later = due + 10 * RENEW_AT;
        assert!(!upkeep.is_due(START, later));
        assert!(upkeep.is_due(due + RENEW_AT, later));
        assert!(!upkeep.is_due(due + RENEW_AT, START + SENDER_IDLE));
    }
}
