//! A core's replica that has no majority refers its callers to the siblings that it cannot reach.
//!
//! Those may be a majority, which answers no lookup while the reports and the questions for them come
//! here. They may also be dead, so a caller leaves only once one has answered.

use std::time::Duration;

use tessa_clock::Mono;
use tessa_proto::tessa::links::{Referral, links_message::Kind};
use tessa_rpc::Peer;

use super::send;
use crate::context::{Action, Cx, Sender};

/// A standby's heartbeat is overdue after this long.
const HEARD_FOR: Duration = Duration::from_millis(2_450);
/// Time enough for a handshake with the sibling that was named last.
const EVERY: Duration = Duration::from_secs(1);

pub(super) struct Referrals {
    /// When each replica's last heartbeat came.
    heard_at: Vec<Mono>,
    next_at: Mono,
    sent: usize,
}

impl Referrals {
    pub fn new(cx: &Cx) -> Referrals {
        let heard_at = vec![cx.now.mono; cx.member.topology.replicas.len()];
        Referrals { heard_at, next_at: cx.now.mono, sent: 0 }
    }

    pub fn on_heartbeat(&mut self, sibling: u8, now: Mono) {
        self.heard_at.get_mut(usize::from(sibling)).into_iter().for_each(|at| *at = now);
    }

    pub fn poll(&mut self, cx: &mut Cx) -> Mono {
        let now = cx.now.mono;
        if !cx.member.topology.core || self.heard_at.len() == 1 {
            return Mono::NEVER;
        } else if now < self.next_at {
            return self.next_at;
        }
        // On a starved machine heartbeats are merely late, and handshakes would add to that.
        let heard_for = HEARD_FOR + cx.work.allowance(now);
        let siblings = (0..).zip(&self.heard_at).filter(|&(index, _)| index != cx.index);
        let lapses = siblings.map(|(index, &at)| (index, at + heard_for));
        let (lost, heard): (Vec<_>, Vec<_>) = lapses.partition(|&(_, until)| until <= now);
        if 2 * (1 + heard.len()) > self.heard_at.len() {
            self.next_at = heard.iter().map(|&(_, until)| until).min().unwrap_or(Mono::NEVER);
            return self.next_at;
        }
        let referral = Referral { replica: lost[self.sent % lost.len()].0.into() };
        let is_from_afar =
            |it: &Sender| matches!(it.peer, Peer::Caller(_)) && it.interface.is_none();
        for caller in Vec::from_iter(cx.connected().filter(is_from_afar)) {
            send(cx, caller.peer, Kind::Referral(referral));
        }
        (self.sent, self.next_at) = (self.sent + 1, now + EVERY);
        self.next_at
    }
}

pub(super) fn on_referral(cx: &mut Cx, from: Sender, referral: Referral) {
    if let (Peer::Member(_), Ok(replica)) = (from.peer, u8::try_from(referral.replica)) {
        cx.act(Action::Move(from.peer, replica));
    }
}
