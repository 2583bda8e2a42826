//! Shows a receiver a way back that a new policy allows.
//!
//! Its goodbyes and renewals take the path of a session's latest packet. So a session whose policy has changed
//! sends a **signpost**, the smallest probe, until one is acked. Releases that know nothing of this follow it too.

use tessa_clock::Mono;

use super::choice::in_turn;
use super::flight::Cargo;
use super::session::GRAIN;
use super::tuning::{RETRY, UNCONFIRMED};
use super::{PROMISE, Sender, SessionKey};

/// One that a session owes.
#[derive(Clone, Copy)]
pub(super) struct Signpost {
    owed_since: Mono,
    /// An ack to any packet that has left from this time on settles it.
    counts_from: Mono,
    /// When the next is due, once one has left.
    next_at: Option<Mono>,
}

impl Signpost {
    /// If the old paths `were_busy`, a packet there may yet arrive after the first on the new ones.
    pub fn new(were_busy: bool, now: Mono) -> Signpost {
        let counts_from = if were_busy { now + PROMISE } else { now };
        Signpost { owed_since: now, counts_from, next_at: None }
    }
}

impl Sender {
    /// Sends an open session's signpost, if one is due. Returns when to look again. The gaps double.
    pub(super) fn send_signpost(&mut self, key: SessionKey) -> Mono {
        let (now, cx) = (self.cx.now.mono, &mut self.cx);
        let session = &mut cx.sessions[key];
        session.signpost.take_if(|it| session.acked.sent >= it.counts_from);
        let Some(&owed) = session.signpost.as_deref().filter(|_| !session.is_disowned) else {
            return Mono::NEVER;
        };
        if let Some(due) = owed.next_at.filter(|&due| now < due) {
            return due;
        }
        let peer = &mut self.peers[session.peer];
        let next_at = now + (now - owed.owed_since).clamp(RETRY, UNCONFIRMED);
        let Some(mut path) = peer.path(cx) else { return next_at };
        // Many sessions with one host must not overflow its socket.
        if !peer.hellos.take_spare(now) {
            return now + GRAIN;
        }
        if owed.next_at.is_some() && cx.paths[path].acked < owed.owed_since {
            let mut others = peer.judge(cx);
            others.retain(|it| !it.is_noticed);
            in_turn(&mut others);
            path = others.first().map_or(path, |it| peer.state(it.place, cx));
        }
        cx.out.stats.probes +=
            u64::from(peer.transmit(key, path, Cargo::Signpost, 0, cx).is_some());
        let next_at = next_at.max(now + cx.paths[path].rtt.rto(&cx.rtt, now));
        cx.sessions[key].signpost = Some(Signpost { next_at: Some(next_at), ..owed }.into());
        next_at
    }
}
