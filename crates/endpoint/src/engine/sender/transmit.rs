//! Turns a peer's backlog into packets. Every packet that a sender originates leaves through
//! [`Peer::transmit`], which is where the policy is rating.

use tessa_clock::Mono;

use super::backlog::Piece;
use super::congestion::seconds;
use super::fate::End;
use super::flight::{Cargo, Sent};
use super::peer::Peer;
use super::route::{PathKey, PathState, SAFE_MTU};
use super::session::{Phase, Session};
use super::tuning::RETRY;
use super::{Context, SessionKey};
use crate::engine::channel::{Channel, Part};
use crate::engine::outbox::Way;
use crate::{Event, NotSent, Unknown};

impl Peer {
    /// Sends as much of `piece` as fits one packet, with its copies. Returns the rest.
    pub fn send_piece(
        &mut self,
        mut piece: Piece,
        path: PathKey,
        cx: &mut Context,
    ) -> Option<Piece> {
        let now = cx.now.mono;
        let message = cx.messages.get(piece.message).filter(|it| it.needs(&piece))?;
        let (key, is_protected) = (message.session, message.is_protected && !piece.is_ask);
        let session = cx.sessions.get_mut(key).filter(|it| it.peer == self.key)?;
        if piece.is_liveness_probe && session.liveness_probe != Some(piece.message) {
            return None;
        } else if session.is_disowned || now < message.hold_until {
            session.parked.push(piece);
            let at = if session.is_disowned { Mono::NEVER } else { message.hold_until };
            cx.wake_by(key, at);
            return None;
        }
        if !message.has_left() {
            let measured = &cx.paths[path].rtt;
            let (rtt, rto) = (measured.smoothed(&cx.rtt), measured.rto(&cx.rtt, now));
            // One that has waited until a loss would leave it in doubt is better not sent.
            let least = (rto + RETRY).min((message.deadline - message.submitted) / 2);
            let has_waited = now - message.submitted > rtt / 2;
            let is_late = has_waited && now + least.max(rtt) > message.deadline;
            let needed = || seconds(piece.len as f32 / self.hold(path, cx).rate);
            let is_crowded = self.is_refusing(now);
            let lag = self.lasting_strain(cx);
            let is_behind = !lag.is_zero() && now + rto + lag * 3 / 2 > message.deadline;
            if is_late
                || is_behind
                || has_waited && piece.is_large && now + 2 * needed() > message.deadline
            {
                let awaited = cx.routes.all[self.route].found_at - message.submitted;
                let why = if is_late && 2 * awaited > now - message.submitted {
                    NotSent::LookupTimedOut
                } else if is_late && !is_crowded && self.carried_at < message.submitted {
                    // No other message was ahead of it.
                    NotSent::NoAnswer
                } else {
                    NotSent::Busy
                };
                self.held -= cx.settle(piece.message, End::GivenUp(why, Unknown::TimedOut));
                return None;
            }
            piece = self.knock_or(piece, [rtt, rto], cx)?;
            // This comes after the knock, which finds a successor that may answer calls.
            let content = &cx.messages[piece.message].content;
            if !piece.is_liveness_probe && !cx.sessions[key].channel()?.takes(content) {
                let end = End::GivenUp(NotSent::NoCalls, Unknown::TimedOut);
                self.held -= cx.settle(piece.message, end);
                return None;
            }
        }
        let paths = self.paths_for(&piece, path, is_protected, cx);
        let (path, copies) = (paths[0], &paths[1..]);
        let room = |path| {
            let (state, mtu) = (&cx.paths[path], self.mtu(path, cx).unwrap_or(SAFE_MTU));
            Channel::room(&cx.out, way(&cx.sessions[key], state), &state.path, mtu) as u32
        };
        let head =
            Piece { len: paths.iter().copied().map(room).fold(piece.len, u32::min), ..piece };
        let size = self.transmit(key, path, Cargo::Lead(head), 0, cx)?;
        self.sent_at = now;
        if !piece.is_liveness_probe {
            self.carried_at = now;
        }
        for &spare in copies {
            self.transmit(key, spare, Cargo::Copy(head), 0, cx);
        }
        if piece.is_liveness_probe {
            if copies.is_empty() && piece.losses == 0 && piece.len > 0 {
                self.cover_knock(key, path, size, cx);
            }
            return None;
        }
        let rest = Piece { offset: piece.offset + head.len, len: piece.len - head.len, ..piece };
        (rest.len > 0).then_some(rest)
    }

    /// Sends a probe of up to `size` bytes, if some session can.
    pub fn probe(&mut self, path: PathKey, size: u16, cx: &mut Context) -> bool {
        let can_probe = |key: &SessionKey| {
            let session = cx.sessions.get(*key).filter(|it| it.peer == self.key);
            session.is_some_and(|it| {
                it.is_open() && !it.is_disowned && !it.is_spent(self.flight.next_number())
            })
        };
        let mut sessions = [self.prober].into_iter().chain(self.sessions.iter().copied());
        let Some(session) = sessions.find(can_probe) else { return false };
        let size = size.min(cx.paths[path].mtu);
        let is_sent = self.transmit(session, path, Cargo::Probe, size, cx).is_some();
        cx.out.stats.probes += u64::from(is_sent);
        is_sent
    }

    /// Sends the smallest probe in an open session, on the current path.
    pub fn probe_in(&mut self, key: SessionKey, cx: &mut Context) {
        if let Some(path) = self.path(cx) {
            cx.out.stats.probes +=
                u64::from(self.transmit(key, path, Cargo::Probe, 0, cx).is_some());
        }
    }

    /// Writes one packet and starts waiting for its answer. Returns its size.
    ///
    /// A session belongs to the peer of its endpoint's present policy, and a peer's paths have a
    /// place only while that policy permits them. Nothing leaves unless both hold.
    pub fn transmit(
        &mut self,
        key: SessionKey,
        path: PathKey,
        cargo: Cargo,
        probe_size: u16,
        cx: &mut Context,
    ) -> Option<u16> {
        let (session, state, now) = (&mut cx.sessions[key], &mut cx.paths[path], cx.now.mono);
        if session.peer != self.key || state.place.is_none() {
            return None;
        }
        let own = self.flight.next_number();
        // Numbers are nonces. A session takes no new messages once half of them have gone.
        let number = u32::try_from(own.wrapping_sub(session.offset)).ok()?;
        assert!(u64::from(number) >= session.next_number, "a nonce would be used twice");
        session.next_number = u64::from(number) + 1;
        let (way, floor, first) = (way(session, state), session.floor(), cx.out.queued());
        let size = match (&mut session.phase, cargo) {
            (Phase::Greeting(hello), Cargo::Hello) => {
                hello.greeting.as_mut()?.send(&mut cx.out, way, number)
            }
            (Phase::Open(channel), Cargo::Probe | Cargo::Signpost) => {
                channel.send_probe(&mut cx.out, way, number, probe_size)
            }
            (Phase::Open(channel), Cargo::Farewell) => {
                channel.send_farewell(&mut cx.out, way, number)
            }
            (Phase::Open(channel), Cargo::Lead(piece) | Cargo::Copy(piece))
                if piece.is_liveness_probe =>
            {
                cx.out.stats.probes += 1;
                channel.send_liveness_probe(&mut cx.out, way, &state.path, number, piece.len)
            }
            (Phase::Open(channel), Cargo::Lead(piece) | Cargo::Copy(piece)) => {
                let message = &mut cx.messages[piece.message];
                let taken = message.paths.len();
                let resend = message.note_sent(&piece, &state.path, now);
                if message.paths.len() > taken
                    && let Some(witness) = cx.witnesses.get(&message.tag)
                {
                    witness.before(&state.path);
                }
                if cx.trace && !piece.is_ask {
                    let (tag, path) = (message.tag, state.path.clone());
                    cx.out.tell(Event::Transmitted { tag, path, resend });
                }
                let (content, deadline) = (&message.content, message.deadline);
                let range = piece.offset..piece.offset + piece.len;
                let part = Part { message: message.number, floor, content, range, deadline };
                channel.send_chunk(&mut cx.out, way, &state.path, number, part)
            }
            _ => {
                unreachable!("only a greeting sends hellos, and only an open session anything else")
            }
        };
        cx.out.ascribe(first, session.from);
        if state.numbers.is_empty() {
            state.numbers.start = own;
        }
        (state.numbers.end, state.used_at, state.awaited) = (own + 1, now, state.awaited + 1);
        let sent = Sent { session: key, path, at: now, size, cargo };
        self.flight.push(sent, state.rtt.due(now, state.rtt.rto(&cx.rtt, now), &cx.rtt));
        self.count_sent(&sent, cx);
        Some(size)
    }
}

fn way<'a>(session: &Session, state: &'a PathState) -> Way<'a> {
    let next_hop = state.router.unwrap_or(session.to.host);
    Way { dst: session.to.socket(), path: state.path.raw(), next_hop }
}
