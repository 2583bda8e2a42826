//! Turns a peer's backlog into packets. Every packet that a sender originates leaves through
//! [`Peer::transmit`], which is where the policy is judged.

use std::time::Duration;

use tessa_clock::Mono;

use super::backlog::{Backlog, Piece, SMALL};
use super::fate::End;
use super::flight::{Cargo, Sent};
use super::peer::{Peer, TIMER_GRAIN};
use super::route::{PathKey, PathState, SAFE_MTU};
use super::session::{Session, Stage};
use super::tuning::RETRY;
use super::{Context, PROMISE, SessionKey};
use crate::engine::channel::{Channel, Part};
use crate::engine::outbox::Way;
use crate::{Event, NotSent, Unknown};

/// What may leave now.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Clearance {
    Nothing,
    SmallMessages,
    Anything,
}

impl Peer {
    /// Sends a new piece at once if nothing is in its way, and queues it otherwise.
    #[inline]
    pub fn offer(&mut self, piece: Piece, cx: &mut Context) {
        let mut rest = Some(piece);
        while let Some(piece) = rest.filter(|it| !it.is_large && self.backlog.is_empty())
            && (!piece.is_new() || self.next_new_at(cx) <= cx.now.mono)
            && let Some((path, rtt, Clearance::Anything)) = self.clearance(false, cx)
        {
            rest = self.send_piece(piece, path, rtt, cx);
        }
        if let Some(piece) = rest {
            self.backlog.push(piece);
        }
        self.settle(cx);
    }

    /// Sends what the windows allow. If it `has_turn` at the host's, that is a few packets, which one
    /// receipt can answer.
    pub fn pump(&mut self, mut has_turn: bool, cx: &mut Context) {
        self.resume_at = Mono::NEVER;
        if self.held == 0 && !self.backlog.is_empty() {
            // What is left of settled messages must not ask for a path.
            self.backlog = Backlog::default();
        }
        let turn_ends = self.flight.bytes + SMALL / 8;
        while !self.backlog.is_empty()
            && let Some((path, rtt, clearance)) = self.clearance(has_turn, cx)
            && clearance != Clearance::Nothing
        {
            let next_new = self.next_new_at(cx);
            let may_be_new = next_new <= cx.now.mono;
            let Some(piece) = self.backlog.pop(clearance == Clearance::Anything, may_be_new) else {
                if !may_be_new {
                    self.resume_at = next_new.min(self.scout(path, cx));
                }
                break;
            };
            let before = self.flight.bytes;
            if let Some(rest) = self.send_piece(piece, path, rtt, cx) {
                self.backlog.put_back(rest);
            }
            self.backlog.served(piece.is_large, self.flight.bytes - before);
            has_turn &= self.flight.bytes < turn_ends;
        }
        self.rate.paused_at = if self.resume_at == Mono::NEVER { Mono::NEVER } else { cx.now.mono };
        self.arm(cx);
    }

    /// When a new piece may leave. While the host is swamped, none follows a message that is overdue, or
    /// that will take over a second, since each that leaves may end unknown.
    #[inline]
    fn next_new_at(&self, cx: &Context) -> Mono {
        let now = cx.now.mono;
        let is_slow = |key: PathKey| cx.paths[key].rtt.smoothed(&cx.rtt) > PROMISE;
        let is_behind =
            || self.is_searching() || self.flight.bytes > 0 && self.current().is_some_and(is_slow);
        // A search sets the window aside, which a queue of the peer's own making must not gain from.
        let is_over = || self.flight.bytes >= self.rate.window.limit() && self.is_queued(cx);
        match self.is_swamped(cx) && is_behind() || self.is_lost() && is_over() {
            true => now + RETRY,
            false => self.rate.intake.next_at(now),
        }
    }

    /// Sends the probes that the intake asks for. Returns when it will ask for more.
    fn scout(&mut self, path: PathKey, cx: &mut Context) -> Mono {
        if self.is_swamped(cx) {
            return cx.now.mono + RETRY;
        }
        loop {
            let due = self.rate.intake.scout_at(self.flight.len());
            if due > cx.now.mono {
                return due;
            } else if !self.probe(path, 0, cx) {
                return Mono::NEVER;
            }
        }
    }

    /// The path, its round trip, and what may take it. Whatever lifts a limit serves the peer again.
    #[inline]
    fn clearance(
        &mut self,
        has_turn: bool,
        cx: &mut Context,
    ) -> Option<(PathKey, Duration, Clearance)> {
        let now = cx.now.mono;
        let Some(path) = self.path(cx) else {
            self.ask_for_more(cx);
            return None;
        };
        let rtt = cx.paths[path].rtt.smoothed(&cx.rtt);
        let clearance = if self.held_until(cx) > now {
            self.resume_at = self.held_until(cx);
            Clearance::Nothing
        } else if self.rate.next_at(rtt, now) > now {
            self.resume_at = self.rate.next_at(rtt, now).max(now + TIMER_GRAIN / 2);
            Clearance::Nothing
        } else if self.rate.intake.window(rtt, now).is_some_and(|most| self.flight.bytes >= most) {
            Clearance::Nothing
        } else if self.flight.bytes < self.rate.window.limit() {
            Clearance::Anything
        } else if self.is_lost() {
            // What waits for the search may only be on a longer way.
            Clearance::SmallMessages
        } else {
            Clearance::Nothing
        };
        if clearance != Clearance::Nothing
            && self.rate.shares(&cx.rate)
            && !(has_turn || cx.rate.is_open() && cx.rate.waiting.is_empty())
        {
            if !std::mem::replace(&mut self.rate.is_waiting, true) {
                cx.rate.waiting.push_back(self.key);
            }
            return None;
        }
        Some((path, rtt, clearance))
    }

    /// Sends as much of `piece` as fits one packet, with its copies. Returns the rest.
    fn send_piece(
        &mut self,
        mut piece: Piece,
        path: PathKey,
        rtt: Duration,
        cx: &mut Context,
    ) -> Option<Piece> {
        let now = cx.now.mono;
        let message = cx.messages.get(piece.message).filter(|it| it.needs(&piece))?;
        let (key, is_protected) = (message.session, message.is_protected && !piece.is_ask);
        let session = cx.sessions.get_mut(key).filter(|it| it.peer == self.key)?;
        if piece.is_knock && session.knock != Some(piece.message) {
            return None;
        } else if session.is_disowned || now < message.hold_until {
            session.parked.push(piece);
            let at = if session.is_disowned { Mono::NEVER } else { message.hold_until };
            cx.wake_by(key, at);
            return None;
        }
        if !message.has_left() {
            let rto = cx.paths[path].rtt.rto(&cx.rtt, now);
            // One that has waited until a loss would leave it in doubt is better not sent.
            let least = (rto + RETRY).min((message.deadline - message.submitted) / 2);
            let is_late =
                now - message.submitted > rtt / 2 && now + least.max(rtt) > message.deadline;
            // However low its rate, a peer gets a payment through now and then. Nothing else would raise that.
            let needed = match piece.is_large || now - self.sent_at <= 3 * PROMISE {
                true => self.rate.time_for(piece.len as usize, rtt, &cx.rate, now),
                false => self.rate.time_in_windows(piece.len as usize, rtt, &cx.rate, now),
            };
            let is_crowded = self.rate.is_refusing(now) || self.is_swamped(cx);
            let is_stale = !piece.is_large && is_crowded && now - message.submitted > PROMISE;
            // A window that has only just shrunk will have grown again long before a large message ends.
            let is_lasting = !piece.is_large || self.rate.window.is_overloaded(now);
            if is_stale
                || is_late
                || is_lasting && !needed.is_zero() && now + 2 * (needed + rtt) > message.deadline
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
                // If all are refused, no answer to one would ever raise the intake.
                self.scout(path, cx);
                return None;
            }
            piece = self.knock_or(piece, [rtt, rto], cx)?;
            // This comes after the knock, which finds a successor that may answer calls.
            let content = &cx.messages[piece.message].content;
            if !piece.is_knock && !cx.sessions[key].channel()?.takes(content) {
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
        if !piece.is_knock {
            self.carried_at = now;
        }
        self.rate.on_sent(size.into(), self.flight.bytes, rtt, now);
        self.rate.charge(self.flight.bytes, &mut cx.rate);
        if piece.losses == 0 && !piece.is_knock {
            self.rate.intake.on_sent(size.into(), now);
        }
        for &spare in copies {
            self.transmit(key, spare, Cargo::Copy(head), 0, cx);
        }
        if piece.is_knock {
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
        let size = match (&mut session.stage, cargo) {
            (Stage::Greeting(hello), Cargo::Hello) => {
                hello.greeting.as_mut()?.send(&mut cx.out, way, number)
            }
            (Stage::Open(channel), Cargo::Probe) => {
                channel.send_probe(&mut cx.out, way, number, probe_size)
            }
            (Stage::Open(channel), Cargo::Farewell) => {
                channel.send_farewell(&mut cx.out, way, number)
            }
            (Stage::Open(channel), Cargo::Lead(piece) | Cargo::Copy(piece)) if piece.is_knock => {
                cx.out.stats.probes += 1;
                channel.send_knock(&mut cx.out, way, &state.path, number, piece.len)
            }
            (Stage::Open(channel), Cargo::Lead(piece) | Cargo::Copy(piece)) => {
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
                    cx.out.events.push_back(Event::Transmitted { tag, path, resend });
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
        let in_flight =
            [self.flight.bytes, cx.rate.in_flight].map(|it| it as u32 + u32::from(size));
        let sent = Sent { session: key, path, at: now, size, in_flight, cargo };
        self.flight.push(sent, state.rtt.due(now, state.rtt.rto(&cx.rtt, now), &cx.rtt));
        Some(size)
    }
}

fn way<'a>(session: &Session, state: &'a PathState) -> Way<'a> {
    let next_hop = state.router.unwrap_or(session.to.host);
    Way { dst: session.to.socket(), path: state.path.raw(), next_hop }
}
