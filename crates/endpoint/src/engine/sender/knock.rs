//! A message never leaves for a receiver that may have stopped long ago.
//!
//! Once it has left whole, only the receiver can say that it does not have it. So in a session that has
//! had no answer for a few seconds, a **knock** goes first: a probe of the message's size, which climbs
//! the ladder in the message's place. The session's unsent messages wait for its answer.

use std::time::Duration;

use super::backlog::Piece;
use super::flight::Cargo;
use super::peer::Peer;
use super::route::PathKey;
use super::session::Session;
use super::{Context, SessionKey};

/// Knocks go without a cover while the peer owes answers to so many packets, which will tell as much.
const COVERED: usize = 16;

impl Peer {
    /// What leaves for the first `piece` of an unsent message: itself, a knock, or nothing for now.
    pub(super) fn knock_or(
        &mut self,
        piece: Piece,
        rto: Duration,
        cx: &mut Context,
    ) -> Option<Piece> {
        let message = &cx.messages[piece.message];
        let session = &mut cx.sessions[message.session];
        let is_quiet = cx.now.mono >= session.answered.at + message.lease();
        if piece.is_knock {
            if !is_quiet {
                // The knock was lost, and its cover was answered.
                self.end_knock(session);
            }
            return is_quiet.then_some(piece);
        }
        let has_time = message.deadline - message.submitted > 2 * rto;
        if !has_time || !is_quiet && session.knock.is_none() {
            return Some(piece);
        }
        session.behind_knock.push(piece);
        let is_first = session.knock.is_none();
        session.knock.get_or_insert(piece.message);
        is_first.then_some(Piece { is_knock: true, ..piece })
    }

    /// Probes the cover of a knock that has just taken `path`. If that has failed, the message can then
    /// leave at the first timeout, as its resend would have.
    pub(super) fn cover_knock(
        &mut self,
        key: SessionKey,
        path: PathKey,
        size: u16,
        cx: &mut Context,
    ) {
        let is_needed = self.flight.len() <= COVERED && !cx.is_unsteady(&self.rate);
        let Some(base) = cx.paths[path].place.filter(|_| is_needed) else { return };
        let mut ranking = self.choice.rank(cx);
        ranking.retain(|it| !it.is_barred);
        for ranked in self.choice.cover(base, 0, &ranking, cx) {
            let spare = self.choice.state(&ranked, cx);
            let size = size.min(self.mtu(spare, cx).unwrap_or(size));
            cx.out.stats.probes +=
                u64::from(self.transmit(key, spare, Cargo::Probe, size, cx).is_some());
        }
    }

    /// Lets the messages go that have waited for a knock.
    pub(super) fn end_knock(&mut self, session: &mut Session) {
        session.knock = None;
        std::mem::take(&mut session.behind_knock).into_iter().for_each(|it| self.backlog.push(it));
    }
}
