//! Turns a peer's backlog into packets. Every packet that a sender originates leaves through
//! [`Peer::transmit`], which is where the policy is judged.

use std::time::Duration;

use tessa_clock::Mono;

use super::Peer;
use crate::engine::sender::admission::{Pass, Piece, Turn};
use crate::engine::sender::health::in_turn;
use crate::engine::sender::liveness::{Awaited, Census, Gate, is_worth_renewing};
use crate::engine::sender::paths::PathKey;
use crate::engine::sender::recovery::{Cargo, Need, Reach, Sent};
use crate::engine::sender::sessions::{
    End, GRAIN, MessageKey, Session, SessionKey, Sessions, Signpost,
};
use crate::engine::sender::shared::Shared;
use crate::engine::sender::steering::cover_for;
use crate::engine::sender::timers::Timers;
use crate::engine::sender::tuning::{FEW, RETRY, UNCONFIRMED};
use crate::packet::SAFE_MTU;
use crate::{NotSent, Unknown};

impl Peer {
    /// Sends a new piece at once if nothing is in its way, and queues it otherwise.
    #[inline]
    pub fn offer(&mut self, piece: Piece, shared: &mut Shared, sessions: &mut Sessions) {
        let mut rest = Some(piece);
        while let Some(piece) = rest.filter(|it| !it.is_large && !self.admission.has_backlog())
            && let Some(path) = self.clear_path(shared, sessions)
            && self.admission.may_send(
                &piece,
                path,
                self.in_flight(),
                &shared.admission,
                self.view(shared),
            )
        {
            rest = self.send_piece(piece, path, shared, sessions);
        }
        if let Some(piece) = rest {
            self.admission.push(piece);
        }
    }

    /// Acts on what the acks so far have shown, and sends what may leave out of turn. Returns when the peer
    /// wants its first turn.
    pub fn serve(
        &mut self,
        shared: &mut Shared,
        sessions: &mut Sessions,
        timers: &mut Timers,
    ) -> Option<Mono> {
        self.is_listed = false;
        if self.steering.has_news() {
            self.plan(shared, sessions);
        }
        let pass = self.send_backlog(false, shared, sessions);
        self.arm(timers, &mut sessions.out.stats);
        self.admission.join_turns(pass, shared.now.mono)
    }

    /// Sends its share of what the limits allow.
    pub fn take_turn(
        &mut self,
        shared: &mut Shared,
        sessions: &mut Sessions,
        timers: &mut Timers,
    ) -> Turn {
        let before = self.recovery.flight().next_number();
        let pass = self.send_backlog(true, shared, sessions);
        self.arm(timers, &mut sessions.out.stats);
        self.admission.end_turn(&pass);
        Turn { has_sent: self.recovery.flight().next_number() > before, next: pass.next_turn() }
    }

    fn send_backlog(
        &mut self,
        has_turn: bool,
        shared: &mut Shared,
        sessions: &mut Sessions,
    ) -> Pass {
        let (now, mut pass) = (shared.now.mono, self.admission.begin_pass(has_turn, self.held > 0));
        while let Some(stale) = self.admission.pop_stale(&sessions.messages, &shared.admission, now)
        {
            self.give_up(stale, NotSent::Busy, sessions, now);
        }
        while self.admission.has_backlog()
            && let Some(path) = self.clear_path(shared, sessions)
        {
            let (before, paths) =
                (self.in_flight(), shared.paths.of(self.steering.paths(), shared.now));
            let next = self.admission.next_piece(&mut pass, path, before, &shared.admission, paths);
            let Some(piece) = next else { break };
            let rest = self.send_piece(piece, path, shared, sessions);
            self.admission.on_served(&piece, self.in_flight().saturating_sub(before), rest);
        }
        pass
    }

    #[inline]
    pub(super) fn in_flight(&self) -> usize {
        self.recovery.flight().bytes
    }

    fn give_up(&mut self, message: MessageKey, why: NotSent, sessions: &mut Sessions, now: Mono) {
        self.held -= sessions.settle(message, End::GivenUp(why, Unknown::TimedOut), now);
    }

    /// The path, if anything may take it now.
    #[inline]
    fn clear_path(&mut self, shared: &mut Shared, sessions: &mut Sessions) -> Option<PathKey> {
        let Some(path) = self.path(shared, sessions) else {
            self.ask_for_paths(shared);
            return None;
        };
        let paths = shared.paths.of(self.steering.paths(), shared.now);
        let held_until = self.recovery.held_until(paths.now);
        self.admission.is_ready(path, held_until, shared.recovery.rtt(), paths).then_some(path)
    }

    /// Sends as much of `piece` as fits one packet, with its copies. Returns the rest.
    fn send_piece(
        &mut self,
        mut piece: Piece,
        path: PathKey,
        shared: &mut Shared,
        sessions: &mut Sessions,
    ) -> Option<Piece> {
        let now = shared.now.mono;
        let message = sessions.messages.get(piece.message).filter(|it| it.needs(&piece))?;
        let (key, is_protected) = (message.session, message.is_protected && !piece.is_ask);
        let session = sessions.all.get_mut(key).filter(|it| it.peer == self.key)?;
        if piece.is_liveness_probe && session.liveness_probe != Some(piece.message) {
            return None;
        } else if session.is_disowned || now < message.hold_until {
            session.parked.push(piece);
            let at = if session.is_disowned { Mono::NEVER } else { message.hold_until };
            sessions.wake_by(key, at);
            return None;
        }
        if !message.has_left() {
            piece = self.first_to_leave(piece, path, shared, sessions)?;
        }
        let paths = self.paths_for(&piece, path, is_protected, shared, sessions);
        let (path, copies, view) = (paths[0], &paths[1..], self.view(shared));
        let room =
            |&path: &PathKey| sessions.room(key, &view[path], view.mtu(path).unwrap_or(SAFE_MTU));
        let head = Piece { len: paths.iter().map(room).fold(piece.len, u32::min), ..piece };
        let size = self.transmit(key, path, Cargo::Lead(head), 0, shared, sessions)?;
        self.sent_at = now;
        for &spare in copies {
            self.transmit(key, spare, Cargo::Copy(head), 0, shared, sessions);
        }
        if piece.is_liveness_probe {
            if copies.is_empty() && piece.losses == 0 && piece.len > 0 {
                self.cover_liveness_probe(key, path, size, shared, sessions);
            }
            return None;
        }
        self.carried_at = now;
        let rest = Piece { offset: piece.offset + head.len, len: piece.len - head.len, ..piece };
        (rest.len > 0).then_some(rest)
    }

    /// What leaves for the first `piece` of an unsent message: itself, a liveness probe, or nothing.
    #[inline]
    fn first_to_leave(
        &mut self,
        piece: Piece,
        path: PathKey,
        shared: &mut Shared,
        sessions: &mut Sessions,
    ) -> Option<Piece> {
        let Shared { now, paths, recovery, admission, liveness, .. } = shared;
        let (paths, message) =
            (paths.of(self.steering.paths(), *now), &sessions.messages[piece.message]);
        let (now, times) = (now.mono, recovery.rtt_and_rto(path, paths));
        let refusal = self.admission.refusal(
            (message, &piece),
            (path, times),
            self.carried_at,
            admission,
            paths,
        );
        if let Some(why) = refusal {
            self.give_up(piece.message, why, sessions, now);
            return None;
        }
        let session = &mut sessions.all[message.session];
        let is_overloaded = || self.admission.pressure(admission).is_overloaded(paths);
        match self.liveness.check(
            piece,
            times,
            (session, &sessions.messages),
            is_overloaded,
            liveness,
            now,
        ) {
            // Calls are refused after the probe, which finds a successor that may answer them.
            Gate::Send(it)
                if it.is_liveness_probe || session.channel()?.takes(&message.content) =>
            {
                if it.is_liveness_probe && it.losses == 0 && !message.has_reserve() {
                    let (session, message) = (message.session, it.message);
                    liveness.on_probe(Awaited { session, message, path, at: now }, times[0]);
                }
                return Some(it);
            }
            Gate::Send(_) => self.give_up(piece.message, NotSent::NoCalls, sessions, now),
            Gate::Release => self.queue(session.end_liveness_probe()),
            Gate::Wait => {}
        }
        None
    }

    /// Ends the wait for a liveness `probe`, if its path has grown too slow to afford one. Returns whether it has.
    pub fn review_wait(&mut self, probe: Awaited, shared: &Shared, session: &mut Session) -> bool {
        let paths = self.view(shared);
        let is_too_slow = paths.own.known.contains(&probe.path)
            && !self
                .liveness
                .affords_probe(shared.recovery.rtt_and_rto(probe.path, paths), paths.now);
        if is_too_slow {
            self.queue(session.end_liveness_probe());
        }
        is_too_slow
    }

    /// Sends a probe of up to `size` bytes, if some session can.
    pub(super) fn probe(
        &mut self,
        path: PathKey,
        size: u16,
        shared: &mut Shared,
        sessions: &mut Sessions,
    ) -> bool {
        let next_number = self.recovery.flight().next_number();
        let can_probe = |key: &SessionKey| {
            let session = sessions.all.get(*key).filter(|it| it.peer == self.key);
            session.is_some_and(|it| it.is_open() && !it.is_disowned && !it.is_spent(next_number))
        };
        let mut keys = [self.prober].into_iter().chain(self.sessions.iter().copied());
        let Some(key) = keys.find(can_probe) else { return false };
        let size = size.min(shared.paths[path].mtu);
        self.transmit(key, path, Cargo::Probe, size, shared, sessions).is_some()
    }

    /// Sends the smallest probe in an open session, on the current path.
    pub fn probe_in(&mut self, key: SessionKey, shared: &mut Shared, sessions: &mut Sessions) {
        if let Some(path) = self.path(shared, sessions) {
            self.transmit(key, path, Cargo::Probe, 0, shared, sessions);
        }
    }

    /// Probes the cover of a full liveness probe that has just taken `path`. If that path has failed, the
    /// message can then leave at the first timeout, as its resend would have.
    fn cover_liveness_probe(
        &mut self,
        key: SessionKey,
        path: PathKey,
        size: u16,
        shared: &mut Shared,
        sessions: &mut Sessions,
    ) {
        let Some(base) = shared.paths[path].place else { return };
        let mut ratings = self.rate(shared);
        ratings.retain(|it| !it.is_barred());
        for rating in cover_for(self.recovery.search(), &ratings, base, 0, self.view(shared)) {
            let spare = self.steering.open(rating.place, &mut shared.paths, shared.now);
            let size = size.min(self.view(shared).mtu(spare).unwrap_or(size));
            self.transmit(key, spare, Cargo::Probe, size, shared, sessions);
        }
    }

    /// Joins the `census`. Returns the round trip of an idle peer whose lease should be renewed, and the session
    /// to do that in.
    pub fn renewal(
        &self,
        census: &mut Census,
        shared: &Shared,
        sessions: &Sessions,
    ) -> Option<(Duration, SessionKey)> {
        let (now, paths) = (shared.now.mono, self.view(shared));
        self.liveness.add_to(census, now);
        if !self.liveness.is_renewal_due(now) || self.held > 0 || self.recovery.is_searching() {
            return None;
        }
        // An ack that is to come renews the lease, and none comes over a link that is down.
        let is_awaited =
            paths.known().any(|(key, it)| it.timing.awaited() > 0 && !paths.is_reported(key));
        let times @ [rtt, _] = shared.recovery.rtt_and_rto(paths.current()?, paths);
        if is_awaited || !is_worth_renewing(times) || self.is_overloaded(shared) {
            return None;
        }
        // A session that has had its goodbye is worn, and must not hold up its peer's stop.
        let is_live = |&key: &SessionKey| {
            let session = &sessions.all[key];
            !session.is_disowned && session.channel().is_some_and(|it| !it.is_worn(now))
        };
        Some((rtt, self.sessions.iter().copied().find(is_live)?))
    }

    /// Sends that renewal.
    pub fn renew(&mut self, key: SessionKey, shared: &mut Shared, sessions: &mut Sessions) {
        self.liveness.on_renewal(shared.now.mono);
        self.probe_in(key, shared, sessions);
    }

    /// Sends an open session's signpost, if one is due. Returns when to look again. The gaps double.
    pub fn send_signpost(
        &mut self,
        key: SessionKey,
        shared: &mut Shared,
        sessions: &mut Sessions,
    ) -> Mono {
        let (now, session) = (shared.now.mono, &mut sessions.all[key]);
        session.signpost.take_if(|it| session.acked.sent >= it.counts_from);
        let Some(&owed) = session.signpost.as_deref().filter(|_| !session.is_disowned) else {
            return Mono::NEVER;
        };
        if let Some(due) = owed.next_at.filter(|&due| now < due) {
            return due;
        }
        let next_at = now + (now - owed.owed_since).clamp(RETRY, UNCONFIRMED);
        let Some(mut path) = self.path(shared, sessions) else { return next_at };
        // Many sessions with one host must not overflow its socket.
        if !self.hellos.take_spare(now) {
            return now + GRAIN;
        }
        if owed.next_at.is_some() && shared.paths[path].timing.acked() < owed.owed_since {
            let mut others = self.rate(shared);
            others.retain(|it| !it.is_noticed);
            in_turn(&mut others);
            if let Some(other) = others.first() {
                path = self.steering.open(other.place, &mut shared.paths, shared.now);
            }
        }
        self.transmit(key, path, Cargo::Signpost, 0, shared, sessions);
        let next_at = next_at.max(now + shared.recovery.rto(path, self.view(shared)));
        sessions.all[key].signpost = Some(Signpost { next_at: Some(next_at), ..owed }.into());
        next_at
    }

    /// Sends a session's hello on other paths too. If it seems lost and a message waits for it, the next attempt
    /// is `due` then, and one more path is tried whatever is left of the budget.
    pub fn widen_hello(
        &mut self,
        key: SessionKey,
        stage: u8,
        due: Option<Mono>,
        shared: &mut Shared,
        sessions: &mut Sessions,
    ) {
        let now = shared.now.mono;
        let stage = due.map_or(Some(stage), |due| self.recovery.widen_hello(stage, due, now));
        let Some(stage) = stage else { return };
        let mut others = self.rate(shared);
        let paths = shared.paths.of(self.steering.paths(), shared.now);
        if let Some(base) = paths.current().and_then(|it| paths[it].place).filter(|_| stage == 1) {
            others = cover_for(self.recovery.search(), &others, base, 2, paths);
        } else {
            others.retain(|it| it.key != paths.current());
            in_turn(&mut others);
            others.truncate(if stage > 2 || due.is_none() { FEW } else { usize::MAX });
        }
        let pressure = self.admission.pressure(&shared.admission);
        if due.is_some() && !pressure.is_overloaded(paths) {
            let reach = if stage == 2 { Reach::EachLink } else { Reach::Any };
            others = shared.recovery.afford(&others, stage < 3, reach, paths, pressure);
        } else {
            others.retain(|_| {
                shared.recovery.extra.may_search(Need::Spare, pressure.has_met_queue(now), now)
            });
        }
        for other in &others {
            let path = self.steering.open(other.place, &mut shared.paths, shared.now);
            self.transmit(key, path, Cargo::Hello, 0, shared, sessions);
        }
    }

    /// Writes one packet, and tells each part of it. Returns its size.
    ///
    /// A session belongs to the peer of its endpoint's present policy, and a peer's paths have a
    /// place only while that policy permits them. Nothing leaves unless both hold.
    pub fn transmit(
        &mut self,
        key: SessionKey,
        path: PathKey,
        cargo: Cargo,
        probe_size: u16,
        shared: &mut Shared,
        sessions: &mut Sessions,
    ) -> Option<u16> {
        let (state, now) = (&mut shared.paths[path], shared.now.mono);
        if sessions.all[key].peer != self.key || state.place.is_none() {
            return None;
        }
        let number = self.recovery.flight().next_number();
        let size = sessions.write((key, number), state, cargo, probe_size, now)?;
        let sent = Sent { session: key, path, at: now, size, cargo };
        self.recovery.on_sent(sent, &mut state.timing, &shared.recovery);
        self.health.on_sent(&sent, &mut state.record);
        let paths = shared.paths.of(self.steering.paths(), shared.now);
        self.admission.on_sent(&sent, &mut shared.admission, paths);
        Some(size)
    }
}
