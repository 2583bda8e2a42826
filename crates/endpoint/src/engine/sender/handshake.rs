//! How an outgoing session opens.
//!
//! A refusal is unsigned, so it credits no path and ends nothing. A refused hello goes again as if it
//! had been lost, on a cover and then on every path.

use std::time::Duration;

use tessa_clock::Mono;
use tessa_trust::TrustStore;

use super::Sender;
use super::recovery::Cargo;
use super::sessions::{Acked, LEISURE, Phase, Session, SessionKey};
use super::tuning::{PROMISE, RETRY};
use crate::engine::channel::Greeting;
use crate::packet::Prefix;
use crate::session::{Authorities, HandshakeError};
use crate::{Event, NotSent, Refusal};

impl Sender {
    /// Sends a session's hello, if that is due. Returns whether anything still waits for the session.
    pub(super) fn greet(&mut self, key: SessionKey) -> bool {
        let now = self.shared.now.mono;
        if self.sessions.hello(key).is_some_and(|it| it.connects.iter().any(|&until| until <= now))
        {
            let why = self.hindrance(key);
            self.sessions.answer_connects(key, now, Err(why));
        }
        let session = &self.sessions.all[key];
        let Phase::Greeting(hello) = &session.phase else { return true };
        let replaced = hello.replaces.and_then(|old| self.sessions.all.get(old));
        // If what was refused is a search's probe, only a welcome can end that search.
        let peer = &self.peers[session.peer];
        let is_urgent = !session.messages.is_empty()
            || replaced.is_some_and(|it| !it.messages.is_empty())
            || hello.replaces.is_some() && peer.recovery().is_searching() && peer.held() > 0;
        if !is_urgent && hello.connects.is_empty() {
            return false;
        }
        let deadlines = session.messages.values().map(|&it| self.sessions.messages[it].leave_by);
        let deadline = deadlines.chain(hello.connects.iter().copied()).min().unwrap_or(Mono::NEVER);
        if hello.due(is_urgent) <= now {
            self.send_hellos(key, is_urgent, replaced.and_then(Session::id));
        }
        // With no path to send on, it is woken when one comes.
        let next = self.sessions.hello(key).map(|it| it.due(is_urgent)).filter(|&at| at > now);
        self.sessions.wake_by(key, next.unwrap_or(now + LEISURE).min(deadline));
        true
    }

    /// Climbs the retry ladder with hellos in place of probes.
    fn send_hellos(&mut self, key: SessionKey, is_urgent: bool, replaces: Option<u64>) {
        let Sender { shared, sessions, peers, timers, .. } = self;
        let (peer, now) = (&mut peers[sessions.all[key].peer], shared.now.mono);
        let Some(current) = peer.path(shared, sessions) else { return peer.ask_for_paths(shared) };
        let Session { from, to, phase: Phase::Greeting(hello), .. } = &mut sessions.all[key] else {
            return;
        };
        let timing = &shared.paths[current].timing;
        if !peer.may_greet(timing, now) {
            return hello.put_off(now + RETRY.mul_f32(0.2 + self.random.f32()));
        }
        if hello.greeting.is_none() {
            let greeting =
                Greeting::new(&self.endpoints[from].identity, *from, to.endpoint, replaces);
            sessions.by_id.insert(greeting.id(), key);
            hello.set_greeting(greeting, now);
        }
        let stage = hello.on_attempt(timing.rtt().rto(shared.recovery.rtt(), now), now);
        let (is_refused, overdue_at) = (hello.obstacle.is_some(), hello.due(true));
        peer.transmit(key, current, Cargo::Hello, 0, shared, sessions);
        if stage > 0 {
            let is_lost = is_urgent && !(is_refused && stage > 2);
            peer.widen_hello(key, stage, is_lost.then_some(overdue_at), shared, sessions);
        }
        if stage > 2 && is_urgent && !is_refused {
            peer.ask_for_paths(shared);
        }
        peer.schedule(timers, &mut sessions.out.stats);
    }

    /// Takes a welcome. `None` means that it is not genuine.
    pub fn on_welcome(
        &mut self,
        prefix: Prefix,
        body: &[u8],
        trust: &TrustStore,
        authorities: &mut Authorities,
    ) -> Option<()> {
        let Sender { shared, sessions, peers, timers, .. } = self;
        let (key, now) = (*sessions.by_id.get(&prefix.session)?, shared.now);
        let session = &mut sessions.all[key];
        let Session { from, to, phase: Phase::Greeting(ref mut hello), .. } = *session else {
            return Some(());
        };
        let (channel, knows_replaced) =
            match hello.greeting.as_mut()?.finish(body, to, trust, authorities, now) {
                Ok(welcome) => welcome,
                Err(HandshakeError::Damaged) => return None,
                Err(error) => {
                    hello.obstacle = Some(NotSent::Unverified(error.to_string()));
                    if hello.forget_credentials(&self.endpoints[&from].identity, now.mono) {
                        sessions.by_id.remove(&prefix.session);
                    }
                    return None;
                }
            };
        let hello = std::mem::take(&mut **hello);
        let connected = Event::Connected { from, to, result: Ok(channel.id()) };
        sessions.out.events.extend(hello.connects.iter().map(|_| connected.clone()));
        sessions.out.stats.sessions_opened += 1;
        (session.phase, session.heard) = (Phase::Open(channel), now.mono);
        let (peer, number) = (&mut peers[session.peer], session.at_peer(prefix.number));
        let sent = peer.on_ack((key, number), Duration::ZERO, shared).map(|it| it.sent);
        let at = sent.map_or(hello.first_at, |it| it.at);
        session.acked = Acked { at: now.mono.min(at + PROMISE), sent: hello.first_at };
        if let Some(sent) = sent.filter(|_| hello.attempts > 1) {
            peer.on_late_welcome(sent.path, hello.first_at, &mut shared.paths);
        }
        if session.messages.is_empty() {
            // Proves to the peer that the hello was ours, so that it keeps the session.
            peer.probe_in(key, shared, sessions);
        }
        peer.schedule(timers, &mut sessions.out.stats);
        sessions.wake_by(key, now.mono);
        self.hear_of_predecessors(key, &hello, knows_replaced);
        Some(())
    }

    /// Takes a refusal. `None` means that it matches no packet in flight.
    pub fn on_refusal(&mut self, prefix: Prefix, refusal: Refusal) -> Option<()> {
        let (key, now) = (*self.sessions.by_id.get(&prefix.session)?, self.shared.now.mono);
        let session = &mut self.sessions.all[key];
        let peer = &mut self.peers[session.peer];
        let sent = peer.recovery().flight().get(session.at_peer(prefix.number));
        let sent = *sent.filter(|sent| sent.session == key)?;
        let is_forgotten = matches!(refusal, Refusal::UnknownSession | Refusal::OtherVersion(_));
        match &mut session.phase {
            Phase::Greeting(_) if refusal == Refusal::UnknownSession => return None,
            Phase::Greeting(hello) => {
                hello.obstacle = Some(NotSent::Declined(refusal));
                if refusal == Refusal::Busy {
                    peer.on_turned_away(now);
                }
                let own = &self.endpoints[&session.from].identity;
                if refusal == Refusal::Untrusted && hello.forget_credentials(own, now) {
                    self.sessions.by_id.remove(&prefix.session);
                }
            }
            Phase::Open(_) if !is_forgotten => return None,
            Phase::Open(_) => self.disown(key, sent),
        }
        Some(())
    }
}
