//! A message never leaves for a receiver that may have stopped long ago.
//!
//! Once it has left whole, only the receiver can say that it does not have it. So if its host has not
//! acked for a few seconds, a **knock** goes first: a probe that climbs the ladder in the message's
//! place. The session's unsent messages wait for its ack.
//!
//! That takes a round trip, which promise 4 does not have on a long or busy path. There a message trusts
//! that a goodbye would have come, unless its way has been reported down.

use std::time::Duration;

use tessa_clock::{Budget, Mono};

use super::backlog::Piece;
use super::flight::Cargo;
use super::peer::Peer;
use super::route::PathKey;
use super::session::Session;
use super::{Context, PROMISE, SessionKey};

/// A full knock is as large as its message, and its cover is probed with it, so that a failure delays the
/// message no more than in a busy flow. A host affords so many, or quiet flows would triple its load.
pub(super) const FULL_LIVENESS_PROBES: Budget = Budget::new(5, 20);

/// Whether the ladder's last stage ends within the second, after a knock's round trip.
fn leaves_a_failover([rtt, rto]: [Duration; 2]) -> bool {
    // The RTO forgets a stall, which the smoothed round trip does only with new samples.
    let rtt = rtt.min(rto);
    rtt + 3 * rto + rtt / 2 <= PROMISE
}

/// Whether the first stage does. On a longer path no message waits for a knock of its own.
pub(super) fn leaves_a_resend(rto: Duration) -> bool {
    2 * rto + rto / 2 <= PROMISE
}

impl Peer {
    /// What leaves for the first `piece` of an unsent message: itself, a knock, or nothing for now.
    pub(super) fn knock_or(
        &mut self,
        piece: Piece,
        [rtt, rto]: [Duration; 2],
        cx: &mut Context,
    ) -> Option<Piece> {
        let message = &cx.messages[piece.message];
        let session = &mut cx.sessions[message.session];
        let mut acked = session.acked.at;
        if session.channel().is_some_and(|it| it.is_with(&self.run)) {
            acked = acked.max(self.acked.at);
            // Its message rests on that ack, so a successor must not speak for the time before it.
            session.acked.sent = session.acked.sent.max(self.acked.sent);
        }
        let is_quiet = cx.now.mono >= acked + message.lease();
        if piece.is_liveness_probe {
            if !is_quiet {
                // The knock was lost, and its cover was acked.
                self.end_liveness_probe(session);
            }
            return is_quiet.then_some(piece);
        }
        let has_time = message.deadline - message.submitted > 2 * rto;
        let is_due =
            is_quiet && (message.has_reserve() || self.affords_knock([rtt, rto], cx.now.mono));
        if !has_time || !is_due && session.liveness_probe.is_none() {
            return Some(piece);
        }
        session.awaiting_liveness.push(piece);
        // A protected message needs a knock that is protected too.
        if session
            .liveness_probe
            .is_some_and(|it| cx.messages[it].is_protected >= message.is_protected)
        {
            return None;
        }
        session.liveness_probe = Some(piece.message);
        // On a long path, a failover has no time for a round trip more.
        let is_pressed = !leaves_a_failover([rtt, rto]) && message.has_reserve();
        let is_full =
            !self.is_overloaded(cx) && (is_pressed || cx.health.full_knocks.take(cx.now.mono));
        Some(Piece {
            is_liveness_probe: true,
            len: if is_full { piece.len.max(1) } else { 0 },
            ..piece
        })
    }

    fn affords_knock(&self, times @ [_, rto]: [Duration; 2], now: Mono) -> bool {
        // If its way has failed, a goodbye is more likely lost than the new way is to fail twice over.
        // And on any path, a peer that has missed a knock has more likely gone.
        leaves_a_failover(times)
            || self.was_cut_off && leaves_a_resend(rto)
            || self.early_knock.is_some_and(|overdue| now >= overdue)
    }

    /// An idle peer's way has been reported down. If its next message would have no time for a knock, its
    /// sessions are probed now on the new way, which a goodbye can then take too.
    pub(super) fn knock_early(&mut self, cx: &mut Context) {
        let (Some(path), now) = (self.current(), cx.now.mono) else { return };
        let rtt = &cx.paths[path].rtt;
        let times @ [_, rto] = [rtt.smoothed(&cx.rtt), rtt.rto(&cx.rtt, now)];
        // No failover on so long a way keeps to the second. There a knock that cannot go now counts as missed.
        if !leaves_a_resend(rtt.unqueued(&cx.rtt).min(rto)) {
            self.early_knock = Some(now + rto);
        }
        if self.affords_knock(times, now) || self.is_overloaded(cx) {
            return;
        }
        for key in self.sessions.clone() {
            if cx.sessions[key].is_open() && cx.health.trials.take_spare(now) {
                self.probe_in(key, cx);
                self.early_knock = Some(now + rto);
            }
        }
    }

    /// Probes the cover of a full knock that has just taken `path`. If that has failed, the message can then
    /// leave at the first timeout, as its resend would have.
    pub(super) fn cover_knock(
        &mut self,
        key: SessionKey,
        path: PathKey,
        size: u16,
        cx: &mut Context,
    ) {
        let Some(base) = cx.paths[path].place else { return };
        let mut paths = self.judge(cx);
        paths.retain(|it| !it.is_barred());
        for rating in self.cover(&paths, base, 0, cx) {
            let spare = self.state(rating.place, cx);
            let size = size.min(self.mtu(spare, cx).unwrap_or(size));
            cx.out.stats.probes +=
                u64::from(self.transmit(key, spare, Cargo::Probe, size, cx).is_some());
        }
    }

    /// Lets the messages go that have waited for a knock.
    pub(super) fn end_liveness_probe(&mut self, session: &mut Session) {
        session.liveness_probe = None;
        std::mem::take(&mut session.awaiting_liveness)
            .into_iter()
            .for_each(|it| self.backlog.push(it));
    }
}
