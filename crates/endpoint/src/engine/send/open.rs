//! How outgoing sessions begin and end.
//!
//! A refusal is unsigned, so "I do not know this session" only makes the sender open another. The
//! peer's authenticated welcome then says whether the old one is really gone.

use std::time::Duration;

use tessa_clock::Mono;
use tessa_trust::TrustStore;

use super::session::{Session, Stage};
use super::transmit::{Cargo, Piece};
use super::{Sender, SessionKey};
use crate::engine::channel::Replaced;
use crate::packet::Prefix;
use crate::session::{Authorities, HandshakeError};
use crate::{Address, EndpointId, NotSent, Refusal, Unknown};

/// The wait before greeting again a peer that declined, or that could not be verified.
const GREET_AGAIN: Duration = Duration::from_millis(200);

impl Sender {
    pub(super) fn start(&mut self, from: EndpointId, to: Address) -> SessionKey {
        let key = self.sessions.insert_with_key(|key| Session::new(key, from, to, &mut self.cx));
        self.sessions[key].wake_by(self.cx.now.mono + Duration::from_secs(1), &mut self.cx);
        self.flows.insert((from, to), key);
        key
    }

    /// Retires a session, and starts another for its messages that have not left.
    pub(super) fn succeed(&mut self, old: SessionKey) -> SessionKey {
        let session = &mut self.sessions[old];
        session.retired = true;
        session.wake_by(self.cx.now.mono, &mut self.cx);
        let (from, to, unsent) =
            (session.from, session.to, session.take_back(|it| it.paths.is_empty(), &mut self.cx));
        let key = self.start(from, to);
        for message in unsent {
            self.sessions[key].add(message, &mut self.cx);
        }
        self.cx.to_pump.push(key);
        key
    }

    pub(super) fn end(&mut self, key: SessionKey, why: NotSent) {
        let cx = &mut self.cx;
        let Some(mut session) = self.sessions.remove(key) else { return };
        session.give_up(|_| true, (why.clone(), Unknown::SessionEnded), cx);
        session.report_connection(Err(why), cx);
        cx.throttle.in_flight -= session.window.in_flight;
        cx.chores.remove(&(session.wake, key));
        cx.by_id.remove(&session.id);
        cx.paths.leave(session.route, key, cx.now.mono);
        if !session.retired {
            self.flows.remove(&(session.from, session.to));
        }
    }

    /// Takes a welcome. `None` means that it is not genuine.
    pub fn on_welcome(
        &mut self,
        prefix: Prefix,
        body: &[u8],
        trust: &TrustStore,
        authorities: &mut Authorities,
    ) -> Option<()> {
        let cx = &mut self.cx;
        let session = &mut self.sessions[*cx.by_id.get(&prefix.session)?];
        let Stage::Opening(opening) = &mut session.stage else { return Some(()) };
        let (channel, replaced) = match opening.finish(body, session.to, trust, authorities, cx.now)
        {
            Ok(welcome) => welcome,
            Err(HandshakeError::Damaged) => return None,
            Err(error) => {
                session.stage = Stage::New;
                session.obstacle = Some(Box::new(NotSent::Unverified(error.to_string())));
                session.hold_until = cx.now.mono + GREET_AGAIN;
                session.pump(cx);
                return None;
            }
        };
        session.stage = Stage::Open(channel);
        (session.obstacle, session.heard, session.hold_until) = (None, cx.now.mono, Mono(0));
        session.is_silent = false;
        cx.out.stats.sessions_opened += 1;
        let answered = session.answered(prefix.number, cx);
        session.report_connection(Ok(session.id), cx);
        if let Some(sent) = answered.filter(|_| session.messages.span() == 0)
            && let Some(choice) = cx.paths.best(session.chooser(), cx.now)
            && choice.favourite.key == sent.lane
        {
            // Proves to the peer that the hello was ours, so that it keeps the session.
            session.probe(sent.lane, 0, cx);
        }
        session.pump(cx);
        if let Replaced::Gone(since) = replaced
            && let Some(&key) = session.replaces.and_then(|id| cx.by_id.get(&id))
            && let old = &mut self.sessions[key]
            && let Stage::Open(channel) = &old.stage
        {
            let (safe, from, to) = (channel.never_arrived_from(since), old.from, old.to);
            let never_arrived = old.take_back(|it| it.first_sent >= safe, cx);
            self.end(key, NotSent::NoAnswer);
            self.start_again(from, to, never_arrived);
        }
        Some(())
    }

    /// Takes a refusal. `None` means that it matches no packet in flight.
    pub fn on_refusal(&mut self, prefix: Prefix, refusal: Refusal) -> Option<()> {
        let cx = &mut self.cx;
        let key = *cx.by_id.get(&prefix.session)?;
        let session = &mut self.sessions[key];
        if session.is_open() != (refusal == Refusal::UnknownSession) {
            return None;
        }
        if !session.is_open() {
            session.answered(prefix.number, cx)?;
            session.obstacle = Some(Box::new(NotSent::Declined(refusal)));
            session.hold_until = cx.now.mono + GREET_AGAIN;
            if refusal == Refusal::Untrusted {
                // The next hello must carry the endpoint's credential as it is by then.
                session.stage = Stage::New;
            }
            session.again = [Piece::new(Cargo::Hello)].into();
            session.pump(cx);
        } else if !session.retired {
            session.sent.get(prefix.number)?;
            let (old, in_flight) = (session.id, session.messages.span() > 0);
            let successor = self.succeed(key);
            let successor = &mut self.sessions[successor];
            successor.replaces = Some(old).filter(|_| in_flight);
        }
        Some(())
    }
}
