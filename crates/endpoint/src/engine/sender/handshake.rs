//! How outgoing sessions begin and end.
//!
//! A refusal is unsigned, so it credits no path and ends nothing. A refused hello goes again as if it
//! had been lost, on a cover and then on every path.

use std::time::Duration;

use tessa_clock::Mono;
use tessa_trust::TrustStore;

use super::backlog::Piece;
use super::choice::in_turn;
use super::flight::{Cargo, Sent};
use super::peer::Peer;
use super::session::{Acked, Phase, Session};
use super::signpost::Signpost;
use super::tuning::{FEW, RETRY};
use super::{Context, PROMISE, Sender, SessionKey};
use crate::engine::channel::Greeting;
use crate::engine::{LINGER, SENDER_IDLE};
use crate::packet::Prefix;
use crate::session::{Authorities, HandshakeError, Identity};
use crate::{Address, EndpointId, Event, NotSent, Refusal, Unknown};

/// The wait for a welcome while no message needs it. Sessions are opened ahead of need by the
/// hundred, and their handshakes queue at both ends.
const LEISURE: Duration = Duration::from_millis(500);

/// A session's attempts to open.
#[derive(Default)]
pub(super) struct Hello {
    /// Made when there is a path to send it on.
    pub greeting: Option<Greeting>,
    /// Why it has not succeeded, if the peer has given a sign.
    pub obstacle: Option<NotSent>,
    /// Until when each call of `connect` waits to hear that the session is open.
    pub connects: Vec<Mono>,
    /// The older session that the peer seems to have forgotten.
    pub replaces: Option<SessionKey>,
    /// The packet of that which was refused.
    pub refused: Option<Sent>,
    pub attempts: u8,
    pub first_at: Mono,
    /// When the greeting was made.
    greeted_at: Mono,
    /// When the last attempt counts as lost, and when the next is due if no message waits.
    overdue_at: Mono,
    leisure_at: Mono,
}

impl Hello {
    /// When the next attempt is due, if a message waits.
    pub fn hurry(&self) -> Mono {
        self.overdue_at
    }

    /// Either end's credential is said to have failed, so a later handshake must have them as they are by then.
    /// That may be forged, so a greeting first has time for its welcome on any path, unless the `own` credential
    /// has changed. Returns whether it is dropped.
    fn forget_credentials(&mut self, own: &Identity, now: Mono) -> bool {
        self.greeting.take_if(|it| now - self.greeted_at >= PROMISE || !it.shows(own)).is_some()
    }
}

impl Peer {
    /// Sends a session's hello on other paths too. If it seems lost and a message waits for it, the
    /// next attempt is `due` then. Such hellos climb one ladder for all the peer's sessions, and one
    /// more path is tried whatever is left of the budget.
    fn widen_hello(&mut self, key: SessionKey, mut stage: u8, due: Option<Mono>, cx: &mut Context) {
        let now = cx.now.mono;
        if let Some(due) = due {
            let (reached, next_at) = self.steering.greeted;
            if now < next_at {
                return;
            }
            stage =
                if now - next_at > PROMISE { stage } else { stage.max(reached.saturating_add(1)) };
            self.steering.greeted = (stage, due);
        }
        let (current, mut ranked) = (self.current(), self.judge(cx));
        if let Some(base) = current.and_then(|it| cx.paths[it].place).filter(|_| stage == 1) {
            ranked = self.cover(&ranked, base, 2, cx);
        } else {
            ranked.retain(|it| it.key != current);
            in_turn(&mut ranked);
            ranked.truncate(if stage > 2 || due.is_none() { FEW } else { usize::MAX });
        }
        if due.is_some() && !self.is_overloaded(cx) {
            ranked = self.afford(&ranked, stage < 3, stage == 2, cx);
        } else {
            ranked.retain(|_| cx.health.searches.take_spare(now));
        }
        for ranked in &ranked {
            let path = self.state(ranked.place, cx);
            self.transmit(key, path, Cargo::Hello, 0, cx);
        }
    }
}

impl Sender {
    /// The session that takes a pair's new messages.
    pub(super) fn flow(&mut self, from: EndpointId, to: Address) -> SessionKey {
        match self.flows.get(&(from, to)) {
            Some(&key) if self.is_worn(key) => self.succeed(key),
            Some(&key) => key,
            None => self.start(from, to),
        }
    }

    fn start(&mut self, from: EndpointId, to: Address) -> SessionKey {
        let key = self.start_retired(from, to);
        self.cx.sessions[key].is_retired = false;
        self.flows.insert((from, to), key);
        key
    }

    /// Starts a session that takes no messages.
    pub(super) fn start_retired(&mut self, from: EndpointId, to: Address) -> SessionKey {
        let key = self.cx.sessions.insert(Session::new(from, to, self.cx.now.mono));
        self.cx.sessions[key].is_retired = true;
        self.join(key);
        self.cx.wake_by(key, self.cx.now.mono);
        key
    }

    /// Puts a session with the peer that its endpoint's present policy calls for.
    fn join(&mut self, key: SessionKey) {
        let cx = &mut self.cx;
        let session = &mut cx.sessions[key];
        let (host, endpoint) = (session.to.host, &cx.endpoints[&session.from]);
        let mut route = cx.routes.find_or_want(session.to.isd_as, &endpoint.policy_to(session.to));
        if let Some(both) = endpoint.steering_to(session.to) {
            route = cx.routes.steer(route, both, &mut cx.links, cx.now.mono);
        }
        let salt = self.random.u32(..);
        let new = || self.peers.insert_with_key(|key| Peer::new(key, route, host, salt));
        let joined = *cx.routes.all[route].peers.entry(host).or_insert_with(new);
        let left = std::mem::replace(&mut session.peer, joined);
        if left != joined {
            let peer = &mut self.peers[joined];
            session.offset = peer.flight.next_number().wrapping_sub(session.next_number);
            peer.sessions.push(key);
            let held = session.held.iter().sum();
            peer.held += held;
            self.leave(left, key, held);
        }
    }

    /// Takes a session from a peer, and forgets the peer with its last one.
    fn leave(&mut self, key: super::PeerKey, session: SessionKey, held: usize) {
        let (cx, Some(peer)) = (&mut self.cx, self.peers.get_mut(key)) else { return };
        peer.sessions.retain(|&other| other != session);
        peer.held -= held;
        if peer.sessions.is_empty() {
            cx.timers.set(&mut peer.timer, key, Mono::NEVER);
            peer.known().iter().for_each(|&path| _ = cx.paths.remove(path));
            cx.routes.leave(peer.route, peer.host, cx.now.mono);
            self.peers.remove(key);
        }
    }

    /// Moves an endpoint's sessions to the paths of its present policy. What was under way goes again.
    pub fn reroute(&mut self, from: EndpointId) {
        for key in self.sessions_where(|session| session.from == from) {
            let (before, now) = (self.cx.sessions[key].peer, self.cx.now.mono);
            let mut left = self.peers[before].known().iter().map(|&it| &self.cx.paths[it]);
            let were_busy = left.any(|it| it.acked < it.used_at && now - it.used_at < PROMISE);
            self.join(key);
            let session = &mut self.cx.sessions[key];
            if session.peer != before {
                let whole = |&key| Piece::of(key, &self.cx.messages[key]);
                session.parked = session.messages.values().map(whole).collect();
                (session.liveness_probe, session.awaiting_liveness, session.turnstiles) =
                    Default::default();
                session.signpost = session.is_open().then(|| Signpost::new(were_busy, now).into());
                self.peers[session.peer].was_cut_off = true;
                self.cx.wake_by(key, now);
            }
        }
    }

    /// Retires a session, and starts another for its messages that have not left.
    pub(super) fn succeed(&mut self, old: SessionKey) -> SessionKey {
        let session = &mut self.cx.sessions[old];
        session.is_retired = true;
        let (from, to) = (session.from, session.to);
        self.cx.wake_by(old, self.cx.now.mono);
        let (key, unsent) = (self.start(from, to), self.select(old, |it| !it.has_left()));
        self.take_back(unsent).into_iter().for_each(|message| self.add(key, message));
        key
    }

    pub(super) fn end(&mut self, key: SessionKey, why: NotSent) {
        self.give_up(self.select(key, |_| true), &why, Unknown::SessionEnded);
        self.report_connection(key, Err(why));
        self.say_farewell(key);
        let Some(session) = self.cx.sessions.remove(key) else { return };
        self.cx.chores.remove(&(session.wake, key));
        session.id().and_then(|id| self.cx.by_id.remove(&id));
        self.leave(session.peer, key, 0);
        if !session.is_retired {
            self.flows.remove(&(session.from, session.to));
        }
    }

    /// Tells the peer, unless it knows from the session's long silence. Its planned stop then need not wait for
    /// a message, and it sends nothing more on a path that a later policy may forbid.
    fn say_farewell(&mut self, key: SessionKey) {
        let (session, now) = (&self.cx.sessions[key], self.cx.now.mono);
        let (peer, is_awaited) = (&mut self.peers[session.peer], now < session.acked.at + LINGER);
        if session.is_open()
            && !session.is_disowned
            && now < session.heard + SENDER_IDLE
            && let Some(path) = peer.path(&mut self.cx)
        {
            if is_awaited {
                peer.acked.at = Mono(0);
            }
            peer.transmit(key, path, Cargo::Farewell, 0, &mut self.cx);
            peer.settle(&mut self.cx);
        }
    }

    /// Answers every call of `connect` that waits for a session.
    pub(super) fn report_connection(&mut self, key: SessionKey, result: Result<u64, NotSent>) {
        self.answer_connects(key, Mono::NEVER, result);
    }

    /// Answers those whose time runs out `by` then.
    fn answer_connects(&mut self, key: SessionKey, by: Mono, result: Result<u64, NotSent>) {
        let Session { from, to, phase, .. } = &mut self.cx.sessions[key];
        if let Phase::Greeting(hello) = phase {
            let event = Event::Connected { from: *from, to: *to, result };
            let ended = hello.connects.extract_if(.., |until| *until <= by);
            self.cx.out.events.extend(ended.map(|_| event.clone()));
        }
    }

    pub(super) fn hello(&mut self, key: SessionKey) -> Option<&mut Hello> {
        let Phase::Greeting(hello) = &mut self.cx.sessions[key].phase else { return None };
        Some(hello)
    }

    /// Sends a session's hello, if that is due. Returns whether anything still waits for the session.
    pub(super) fn greet(&mut self, key: SessionKey) -> bool {
        let now = self.cx.now.mono;
        if self.hello(key).is_some_and(|it| it.connects.iter().any(|&until| until <= now)) {
            let why = self.hindrance(key);
            self.answer_connects(key, now, Err(why));
        }
        let session = &self.cx.sessions[key];
        let Phase::Greeting(hello) = &session.phase else { return true };
        let replaced = hello.replaces.and_then(|old| self.cx.sessions.get(old));
        // If what was refused is a search's probe, only a welcome can end that search.
        let peer = &self.peers[session.peer];
        let is_urgent = !session.messages.is_empty()
            || replaced.is_some_and(|it| !it.messages.is_empty())
            || hello.replaces.is_some() && peer.is_searching() && peer.held > 0;
        if !is_urgent && hello.connects.is_empty() {
            return false;
        }
        let deadlines = session.messages.values().map(|&it| self.cx.messages[it].leave_by);
        let deadline = deadlines.chain(hello.connects.iter().copied()).min().unwrap_or(Mono::NEVER);
        let due = |hello: &Hello| if is_urgent { hello.overdue_at } else { hello.leisure_at };
        if due(hello) <= now {
            self.send_hellos(key, is_urgent, replaced.and_then(Session::id));
        }
        // With no path to send on, it is woken when one comes.
        let next =
            self.hello(key).map(|it| due(it)).filter(|&at| at > now).unwrap_or(now + LEISURE);
        self.cx.wake_by(key, next.min(deadline));
        true
    }

    /// Climbs the ladder with hellos in place of probes.
    fn send_hellos(&mut self, key: SessionKey, is_urgent: bool, replaces: Option<u64>) {
        let (now, cx) = (self.cx.now.mono, &mut self.cx);
        let peer = &mut self.peers[cx.sessions[key].peer];
        let Some(current) = peer.path(cx) else { return peer.ask_for_more(cx) };
        let Session { from, to, phase: Phase::Greeting(hello), .. } = &mut cx.sessions[key] else {
            return;
        };
        if !peer.hellos.take(now) {
            hello.overdue_at = now + RETRY.mul_f32(0.2 + self.random.f32());
            hello.leisure_at = hello.overdue_at;
            if now - cx.paths[current].acked < PROMISE {
                peer.turned_away_at = now;
            }
            return;
        }
        if hello.greeting.is_none() {
            let greeting =
                Greeting::new(&cx.endpoints[from].identity, *from, to.endpoint, replaces);
            cx.by_id.insert(greeting.id(), key);
            (hello.greeting, hello.greeted_at) = (Some(greeting), now);
        }
        let (stage, is_refused) = (hello.attempts, hello.obstacle.is_some());
        let rto = cx.paths[current].rtt.rto(&cx.rtt, now);
        hello.overdue_at = now + if stage < 2 { rto } else { rto.max(RETRY) };
        hello.leisure_at = now + rto.max(LEISURE);
        hello.first_at = if stage == 0 { now } else { hello.first_at };
        hello.attempts = stage.saturating_add(1);
        let overdue_at = hello.overdue_at;
        peer.transmit(key, current, Cargo::Hello, 0, cx);
        if stage > 0 {
            let is_lost = is_urgent && !(is_refused && stage > 2);
            peer.widen_hello(key, stage, is_lost.then_some(overdue_at), cx);
        }
        if stage > 2 && is_urgent && !is_refused {
            peer.ask_for_more(cx);
        }
        peer.settle(cx);
    }

    /// Takes a welcome. `None` means that it is not genuine.
    pub fn on_welcome(
        &mut self,
        prefix: Prefix,
        body: &[u8],
        trust: &TrustStore,
        authorities: &mut Authorities,
    ) -> Option<()> {
        let (key, now) = (*self.cx.by_id.get(&prefix.session)?, self.cx.now);
        let Session { from, to, ref mut phase, .. } = self.cx.sessions[key];
        let Phase::Greeting(hello) = phase else { return Some(()) };
        let (channel, knows_replaced) =
            match hello.greeting.as_mut()?.finish(body, to, trust, authorities, now) {
                Ok(welcome) => welcome,
                Err(HandshakeError::Damaged) => return None,
                Err(error) => {
                    hello.obstacle = Some(NotSent::Unverified(error.to_string()));
                    if hello.forget_credentials(&self.cx.endpoints[&from].identity, now.mono) {
                        self.cx.by_id.remove(&prefix.session);
                    }
                    return None;
                }
            };
        let hello = std::mem::take(&mut **hello);
        let Hello { first_at, attempts, .. } = hello;
        let connected = Event::Connected { from, to, result: Ok(channel.id()) };
        self.cx.out.events.extend(hello.connects.iter().map(|_| connected.clone()));
        let cx = &mut self.cx;
        cx.out.stats.sessions_opened += 1;
        let session = &mut cx.sessions[key];
        (session.phase, session.heard) = (Phase::Open(channel), now.mono);
        let (peer, number) = (&mut self.peers[session.peer], session.at_peer(prefix.number));
        let sent = peer.on_ack((key, number), Duration::ZERO, cx);
        let (path, at) = (sent.map(|it| it.path), sent.map_or(first_at, |it| it.at));
        cx.sessions[key].acked = Acked { at: now.mono.min(at + PROMISE), sent: first_at };
        if let Some(current) =
            peer.current().filter(|&it| attempts > 1 && path.is_some_and(|path| path != it))
            && cx.paths[current].acked < first_at
        {
            cx.paths[current].record.miss(first_at, 0, false);
            peer.steering.has_news = true;
        }
        if cx.sessions[key].messages.is_empty() {
            // Proves to the peer that the hello was ours, so that it keeps the session.
            peer.probe_in(key, cx);
        }
        peer.settle(cx);
        cx.wake_by(key, now.mono);
        self.hear_of_predecessors(key, &hello, knows_replaced);
        Some(())
    }

    /// Takes a refusal. `None` means that it matches no packet in flight.
    pub fn on_refusal(&mut self, prefix: Prefix, refusal: Refusal) -> Option<()> {
        let key = *self.cx.by_id.get(&prefix.session)?;
        let session = &mut self.cx.sessions[key];
        let peer = &mut self.peers[session.peer];
        let sent =
            *peer.flight.get(session.at_peer(prefix.number)).filter(|sent| sent.session == key)?;
        let is_forgotten = matches!(refusal, Refusal::UnknownSession | Refusal::OtherVersion(_));
        match &mut session.phase {
            Phase::Greeting(_) if refusal == Refusal::UnknownSession => return None,
            Phase::Greeting(hello) => {
                hello.obstacle = Some(NotSent::Declined(refusal));
                if refusal == Refusal::Busy {
                    peer.turned_away_at = self.cx.now.mono;
                }
                let own = &self.cx.endpoints[&session.from].identity;
                if refusal == Refusal::Untrusted && hello.forget_credentials(own, self.cx.now.mono)
                {
                    self.cx.by_id.remove(&prefix.session);
                }
            }
            Phase::Open(_) if !is_forgotten => return None,
            Phase::Open(_) => self.disown(key, sent),
        }
        Some(())
    }
}
