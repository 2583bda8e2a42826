//! Who is to blame for a lost packet.
//!
//! Links are blamed only once a later packet has reached the same peer. Until then the peer may be
//! dead or behind, or the whole network slow, and doubts would send other flows off sound links.

use std::time::Duration;

use super::Shared;
use super::flight::{Fate, Sent};
use super::session::Session;
use super::transmit::Cargo;

/// A receipt this soon after its timeout shows a slow machine, and takes the blame back.
const FORGIVE_WITHIN: Duration = Duration::from_millis(600);
/// A peer that is silent for longer than this after a loss is its likely cause.
const EXPLAIN_WITHIN: Duration = Duration::from_secs(1);
/// Where losses are common, one raises no doubt, and a quiet flow would never learn more. So many
/// probes follow it, and each of them that is lost: they multiply on a bad link, and die out elsewhere.
const SPOT_CHECK: usize = 8;
/// After so many losses with no answer and no likely cause, the peer is the likeliest.
const PEER_AT_FAULT: u8 = 2;

impl Session {
    /// Lays a loss to the lane's parts, or to the peer.
    pub fn blame(
        &mut self,
        &Sent { piece, lane: key, size, at, .. }: &Sent,
        cx: &mut Shared,
    ) -> Fate {
        let (now, nobody, parts) =
            (cx.now.mono, Fate::Lost { is_blamed: false }, &mut cx.paths.parts);
        let Some(lane) = cx.paths.lanes.get(key) else { return nobody };
        // A hello may be lost because nobody is at that address, which is no link's fault.
        if matches!(piece.cargo, Cargo::Hello) || parts.marked(&lane.parts).any(|part| part.down) {
            return nobody;
        }
        if !parts.marked(&lane.parts).any(|part| part.doubt.is_likely()) {
            self.unanswered = self.unanswered.saturating_add(1);
        }
        // Probes may be all that a quiet session sends, so for them a peer in fair standing will do.
        let is_excused = matches!(piece.cargo, Cargo::Probe(_)) && !self.is_peer_at_fault();
        if self.reached < at && !is_excused {
            self.has_unexplained = true;
            return Fate::Unexplained;
        }
        let is_stray =
            piece.is_first_try() && !parts.marked(&lane.parts).any(|part| part.doubt.explains(at));
        if is_stray {
            cx.throttle.missed(now);
            if cx.paths.routes[self.route].may_count_stray(now) {
                cx.paths.noise.count(true, now);
            }
        }
        for &id in &lane.parts {
            parts[id].witness.get_or_insert(self.key);
        }
        let is_unheeded = !parts.marked(&lane.parts).any(|part| part.doubt.is_suspect());
        cx.paths.accuse(key, size, at);
        if is_unheeded && cx.paths.noise.is_high() && cx.spot_checks.take(now) {
            (0..SPOT_CHECK).for_each(|_| self.probe(key, 0, cx));
        }
        if is_stray {
            // The next loss may be of the same cause, and must not count as noise.
            cx.judge();
        }
        Fate::Lost { is_blamed: true }
    }

    /// Whether the peer's host, and not the network, seems to be losing the packets.
    pub fn is_peer_at_fault(&self) -> bool {
        self.unanswered >= PEER_AT_FAULT
    }

    /// The peer has answered, so the losses that it might have caused are the links' after all,
    /// unless their receipts follow.
    pub fn reopen_losses(&mut self, cx: &mut Shared) {
        let (now, until) = (cx.now.mono, cx.now.mono + cx.patience.get());
        self.has_unexplained = false;
        for (number, sent) in self.sent.iter_mut() {
            if sent.fate != Fate::Unexplained || now - sent.due > EXPLAIN_WITHIN {
                continue;
            } else if sent.at <= self.reached {
                sent.fate = Fate::Overdue(until);
                cx.timers.cancel(sent.timer);
                sent.timer = cx.timers.set(until, self.key, number);
            } else {
                self.has_unexplained = true;
            }
        }
    }
}

/// The receipt of `sent` has come after all. Takes back the strikes that it caused.
pub(super) fn forgive(sent: &Sent, cx: &mut Shared) {
    if sent.fate == (Fate::Lost { is_blamed: true }) && cx.now.mono - sent.due < FORGIVE_WITHIN {
        cx.paths.forgive(sent.lane);
    }
}
