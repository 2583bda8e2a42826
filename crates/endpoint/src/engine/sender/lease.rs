//! A busy host renews its quiet peers' leases before they end, so that their messages need no
//! [`knock`](super::knock).
//!
//! A knock triples a message's delay. A probe ahead of time proves the same, and delays nothing. Messages
//! pay for these probes, so an idle host sends none.

use std::cmp::Reverse;

use tessa_clock::Mono;

use super::knock::leaves_a_resend;
use super::tuning::{DEAR_ROUND_TRIP, MESSAGES_PER_RENEWAL, RENEW_AT, RENEW_EVERY, RENEW_TRIES};
use super::{Sender, SessionKey};
use crate::engine::SENDER_IDLE;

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
    fn earn(&mut self, messages: usize, now: Mono) -> usize {
        self.messages += messages;
        let lasted = now - self.looked_at;
        if lasted < RENEW_EVERY {
            return 0;
        }
        let messages = std::mem::replace(self, Renewals { messages: 0, looked_at: now }).messages;
        if lasted < 2 * RENEW_EVERY { messages.saturating_sub(1) } else { 0 }
    }
}

/// The probes that so many `paying` messages afford, if so many of the peers that are due are `far`.
fn afforded(paying: usize, far: usize) -> usize {
    far.clamp(paying / MESSAGES_PER_RENEWAL, paying)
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

    fn tries(&self, acked: Mono) -> u8 {
        if acked >= self.tried.0 { 0 } else { self.tried.1 }
    }

    /// Whether a peer that last `acked` then should be probed.
    fn is_due(&self, acked: Mono, now: Mono) -> bool {
        now >= acked + RENEW_AT && now < self.wanted_until && self.tries(acked) < RENEW_TRIES
    }

    fn note_try(&mut self, acked: Mono, now: Mono) {
        self.tried = (now, self.tries(acked) + 1);
    }
}

impl Sender {
    /// Probes the idle peers whose leases are about to end, as far as so many new `messages` pay for it.
    /// The farthest come first, since their knocks would take longest.
    pub(super) fn renew_leases(&mut self, messages: usize) {
        let (now, cx) = (self.cx.now.mono, &mut self.cx);
        let paying = self.renewals.earn(messages, now);
        if paying == 0 {
            return;
        }
        let mut due = Vec::new();
        for peer in self.peers.values().filter(|it| it.upkeep.is_due(it.acked.at, now)) {
            // A session that has had its goodbye is worn, and must not hold up its peer's stop.
            let is_live = |key: &SessionKey| {
                let session = &cx.sessions[*key];
                !session.is_disowned && session.channel().is_some_and(|it| !it.is_worn(now))
            };
            // An ack that is to come renews the lease, and none comes over a link that is down.
            let is_awaited = |&it: &_| {
                cx.paths[it].awaited > 0 && !cx.links.is_any_reported(&cx.paths[it].links)
            };
            let is_idle =
                peer.held == 0 && !peer.known().iter().any(is_awaited) && !peer.is_searching();
            let rtt = peer.current().map(|path| &cx.paths[path].rtt);
            let rtt = rtt
                .filter(|it| leaves_a_resend(it.rto(&cx.rtt, now)))
                .map(|it| it.smoothed(&cx.rtt));
            if is_idle && rtt > Some(DEAR_ROUND_TRIP.0) && !peer.is_overloaded(cx) {
                due.extend(
                    peer.sessions
                        .iter()
                        .copied()
                        .find(is_live)
                        .map(|it| (Reverse(rtt), peer.key, it)),
                );
            }
        }
        due.sort_unstable();
        let far = due.partition_point(|it| it.0.0 > Some(DEAR_ROUND_TRIP.1));
        due.truncate(afforded(paying, far));
        for (_, key, session) in due {
            let peer = &mut self.peers[key];
            peer.upkeep.note_try(peer.acked.at, now);
            peer.probe_in(session, cx);
            peer.settle(cx);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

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
