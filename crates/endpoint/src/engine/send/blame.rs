//! Who is to blame for a lost packet.
//!
//! Links are blamed only once a later packet has reached the same peer. Until then the peer may be
//! dead or behind, or the whole network slow, and doubts would send other flows off sound links.

use std::time::Duration;

use super::Shared;
use super::flight::{Fate, Sent};
use super::session::Session;
use super::transmit::Cargo;
use crate::paths::{Doubt, PartId, Parts};

/// A receipt this soon after its timeout shows a slow machine, and takes the blame back.
const FORGIVE_WITHIN: Duration = Duration::from_millis(600);
/// A peer that is silent for longer than this after a loss is its likely cause.
const EXPLAIN_WITHIN: Duration = Duration::from_secs(1);
/// A part that lies on every path also carried the packet that got through. If it took its full
/// share, it would soak up the blame for two failed links, and neither would be found.
const ALIBI: f32 = 0.2;
/// The bit of [`Fate::Lost`] that stands for the lane itself.
const LANE: u32 = 1 << 31;

impl Session {
    /// Spreads the blame for a loss over the lane's parts and the peer.
    pub fn blame(
        &mut self,
        &Sent { piece, lane: key, size, at, .. }: &Sent,
        cx: &mut Shared,
    ) -> Fate {
        let (now, nobody) = (cx.now.mono, Fate::Lost { struck: 0 });
        let (lanes, parts) = (&cx.paths.lanes, &mut cx.paths.parts);
        let Some(lane) = lanes.get(key) else { return nobody };
        // A hello may be lost because nobody is at that address, which is no link's fault.
        if matches!(piece.cargo, Cargo::Hello) || parts.marked(&lane.parts).any(|part| part.down) {
            return nobody;
        }
        let unavoidable = cx.paths.routes[self.route].unavoidable.clone();
        let weight = |id: PartId, parts: &Parts| {
            let has_alibi = unavoidable.contains(&id) && !parts[id].doubt.is_noticed();
            if has_alibi { ALIBI } else { 1.0 }
        };
        let joint = |parts: &Parts, peer| {
            let doubts = lane.parts.iter().map(|&id| (parts[id].doubt, weight(id, parts)));
            Doubt::any(doubts.chain([(peer, 1.0)]))
        };
        let peer = self.peer;
        self.peer.blame(joint(parts, peer), cx.paths.noise.chance(), size, now);
        // Probes may be all that a quiet session sends, so for them a peer in fair standing will do.
        let is_excused = matches!(piece.cargo, Cargo::Probe(_)) && !self.peer.is_convicted();
        if self.reached < at && !is_excused {
            self.has_unexplained = true;
            return Fate::Unexplained;
        }
        let is_stray =
            piece.is_first_try() && !parts.marked(&lane.parts).any(|part| part.doubt.explains(at));
        if is_stray {
            cx.throttle.missed(now);
        }
        if is_stray && cx.paths.routes[self.route].may_count_stray(now) {
            cx.paths.noise.count(true, now);
            if cx.paths.noise.is_high() {
                // The losses so far may have been taken for the first of a failure.
                parts.pardon();
            }
        }
        let (any, noise) = (joint(parts, peer), cx.paths.noise.chance());
        let is_cut = parts.marked(&lane.parts).any(|part| part.doubt.is_noticed());
        let mut struck = if is_cut || noise > 0.0 { 0 } else { LANE };
        for (place, &id) in lane.parts.iter().enumerate() {
            let (any, part) = (any / weight(id, parts), &mut parts[id]);
            let before = part.doubt;
            if part.doubt.blame(any, noise, size, now) && place < 31 {
                struck |= 1 << place;
            }
            if part.doubt.is_convicted() && !before.is_convicted() {
                cx.failed.push(id);
            }
            if part.doubt.is_suspect() && !before.is_suspect() {
                (part.witness, part.missed_at) = (Some(self.key), now);
                part.probe_at = now;
                cx.probe_at = cx.probe_at.min(part.probe_at);
            }
            if part.doubt.exists() {
                parts.mark(id);
            }
        }
        if struck & LANE != 0 {
            cx.paths.lanes[key].record.strike();
        }
        Fate::Lost { struck }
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
    let Fate::Lost { struck } = sent.fate else { return };
    if let Some(lane) = cx.paths.lanes.get_mut(sent.lane).filter(|_| struck & LANE != 0) {
        lane.record.forgive();
    }
    let lane = cx.paths.lanes.get(sent.lane).filter(|_| cx.now.mono - sent.due < FORGIVE_WITHIN);
    for (place, &part) in lane.iter().flat_map(|lane| &lane.parts).take(31).enumerate() {
        if struck >> place & 1 == 1 {
            cx.paths.parts.relieve(part, |part| part.doubt.forgive());
        }
    }
}
