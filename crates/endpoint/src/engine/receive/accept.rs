//! How incoming sessions begin and end.

use std::time::Duration;

use tessa_clock::Mono;
use tessa_trust::TrustStore;

use super::incoming::Incoming;
use super::{Arrival, Context, Handed, Receiver};
use crate::engine::closing::GOODBYE_GAP;
use crate::engine::outbox::{Outbox, Way};
use crate::engine::{LINGER, SENDER_IDLE};
use crate::packet::{Kind, Prefix, VERSION, Verdict};
use crate::session::{HandshakeError, Hello, Memory, Peer, parse_renewal};
use crate::{Address, EndpointId, Refusal, Stats};

/// The most proven incoming sessions of one host, at under 1 KB each. Past it, the member that has
/// most loses its quietest.
pub(super) const MAX_SESSIONS: usize = 100_000;
/// The most sessions whose sender has yet to prove its key. Past it, the oldest is dropped.
const MAX_UNPROVEN: usize = 16_384;
/// A silent sender loses its session well after it has stopped using it.
const SESSION_IDLE: Duration = SENDER_IDLE.saturating_add(Duration::from_secs(120));
const SWEEP_EVERY: Duration = Duration::from_secs(30);

impl Receiver {
    /// Takes a hello. `None` means that it is not genuine.
    pub fn on_hello(&mut self, it: &Arrival, trust: &TrustStore, cx: &mut Context) -> Option<()> {
        let hello = Hello::parse(it.body).filter(|hello| hello.session() == it.prefix.session)?;
        if !self.knows(it.prefix.session)
            && let Err(refusal) = self.accept(it, &hello, trust, cx)
        {
            return self.refuse(it, refusal?, cx);
        }
        let session = self.sessions.get_mut(&it.prefix.session)?;
        let Some(welcome) = &session.welcome else { return Some(()) };
        session.heard = cx.now.mono;
        reply(it, Kind::Welcome, welcome, cx.out)
    }

    /// Opens the session of a new hello. The error is `None` if the hello deserves no answer.
    fn accept(
        &mut self,
        it: &Arrival,
        hello: &Hello,
        trust: &TrustStore,
        cx: &mut Context,
    ) -> Result<(), Option<Refusal>> {
        let (now, host) = (cx.now, it.src.socket_addr().ok_or(None)?);
        let from = Address { isd_as: it.src.isd_as, host, endpoint: hello.from };
        let endpoint = cx.endpoints.get(&hello.to).filter(|it| it.is_receiving);
        let endpoint = endpoint.ok_or(Refusal::NoEndpoint)?;
        if !endpoint.admits(from.isd_as) {
            return Err(Some(Refusal::NotAllowed));
        }
        it.packet.reply_path().map_err(|_| None)?;
        if !self.handshakes.take(&it.packet, now.mono) {
            return Err(Some(Refusal::Busy));
        }
        let unbroken_for = now.mono - endpoint.opened.max(self.forgot_at).max(self.addressed_at);
        let memory = Memory { knows_replaced: self.knows(hello.replaces), unbroken_for };
        let answer =
            hello.answer(&endpoint.identity, from, memory, (cx.authorities, trust), now.wall);
        let (keys, authority, welcome) = answer.map_err(|error| {
            tracing::debug!(%from, %error, "declined a hello");
            (!matches!(error, HandshakeError::Damaged)).then_some(Refusal::Untrusted)
        })?;
        // No wait would help a sender that sends no liveness probes.
        let linger = if hello.replaces == 0 { GOODBYE_GAP } else { LINGER };
        let session =
            Incoming::new((from, hello.to), (keys, authority), welcome, linger, it, now.mono);
        self.register.add(it.prefix.session, &session);
        self.sessions.insert(it.prefix.session, Box::new(session));
        self.unproven.push_back(it.prefix.session);
        if self.unproven.len() > MAX_UNPROVEN
            && let Some(oldest) = self.unproven.pop_front()
            && self.sessions.get(&oldest).is_some_and(|session| session.welcome.is_some())
        {
            self.forget(oldest, cx);
        }
        self.sweep_at = self.sweep_at.min(now.mono + SWEEP_EVERY);
        Ok(())
    }

    /// Counts a session whose sender has just proved its key, and makes room for it.
    pub(super) fn prove(&mut self, id: u64, cx: &mut Context) {
        let Some(session) = self.sessions.get_mut(&id) else { return };
        session.welcome = None;
        self.register.prove(id, session);
        if self.register.proven() <= self.max_sessions {
            return;
        }
        let Some(its) = self.register.of_largest_member() else { return };
        cx.out.stats.scanned += its.len() as u64;
        let others = its.iter().filter(|&&other| other != id);
        let mut quietest: Vec<_> = others.map(|id| (self.sessions[id].heard, *id)).collect();
        quietest.sort_unstable();
        // Several go at once, since finding them takes a look at all of that member's.
        for (_, id) in quietest.into_iter().take(its.len().div_ceil(64)) {
            self.close(id, cx);
            self.forget(id, cx);
        }
    }

    /// Takes a packet in another `version` of the protocol, which is no refusal.
    pub fn on_other_version(&mut self, it: &Arrival, version: u8, cx: &mut Context) -> Option<()> {
        // An empty one is a peer's question whether this host speaks version 1.
        if it.prefix.kind.is_returning() || it.body.is_empty() {
            return Some(());
        }
        if self.warnings.take(cx.now.mono) {
            let peer = it.src;
            tracing::warn!(%peer, theirs = version, ours = VERSION, "a peer speaks another version of the message protocol");
        }
        self.refuse(it, Refusal::OtherVersion(version), cx)
    }

    pub(super) fn refuse(&mut self, it: &Arrival, why: Refusal, cx: &mut Context) -> Option<()> {
        if !self.refusals.take(&it.packet, cx.now.mono) {
            return Some(());
        }
        reply(it, Kind::Refusal, &[why.code()], cx.out)
    }

    /// Closes those of an endpoint's sessions that were heard `since` then, or tells their senders
    /// again. Returns until when a message may still come in one, unless all are over.
    pub fn close_endpoint(
        &mut self,
        endpoint: EndpointId,
        since: Mono,
        cx: &mut Context,
    ) -> Option<Mono> {
        let is_unfinished = |it: &Incoming| !(it.is_over && it.is_closed);
        let mut ids = self.ids(self.register.to(endpoint), is_unfinished, &mut cx.out.stats);
        // If the line cannot take them all, those get through whose senders may need them.
        ids.sort_by_key(|id| std::cmp::Reverse(self.sessions[id].heard));
        let open = ids.iter().map(|id| &self.sessions[id]).filter(|it| !it.is_over);
        let last = open.map(|it| it.heard + it.linger).max();
        ids.retain(|id| self.sessions[id].heard >= since);
        ids.into_iter().for_each(|id| self.close(id, cx));
        last
    }

    /// Drops an endpoint's deliveries, and says a last goodbye. Its sessions stay until they are idle,
    /// so that a sender that has missed it can still get every verdict.
    pub fn remove_endpoint(&mut self, endpoint: EndpointId, cx: &mut Context) {
        if self.awaits_answer(endpoint) {
            cx.out.stats.scanned += self.handed.len() as u64;
            let its = self.handed.iter().filter(|(_, it)| it.claim.endpoint == endpoint);
            for token in its.map(|(token, _)| token).collect::<Vec<_>>() {
                self.settle(token, Verdict::Dropped, cx);
            }
        }
        self.close_endpoint(endpoint, Mono(0), cx);
        for id in self.register.to(endpoint) {
            self.sessions.get_mut(&id).into_iter().for_each(|it| it.is_over = true);
        }
    }

    /// Takes a peer's new credential. `None` means that it is not genuine.
    pub fn on_renewal(&mut self, it: &Arrival, trust: &TrustStore, cx: &mut Context) -> Option<()> {
        let (&key, credential) = parse_renewal(it.body)?;
        let peer = Peer { isd_as: it.src.isd_as, host: it.src.socket_addr()?, key };
        if !self.handshakes.take(&it.packet, cx.now.mono) {
            return Some(());
        }
        cx.authorities.renew(peer, credential, trust, cx.now.wall)
    }

    /// Shows this host's new credential to each host that sends to it, on the way back that has
    /// worked last. A sender needs it before its next message, so this cannot wait for a receipt.
    pub fn send_renewals(&mut self, out: &mut Outbox, now: Mono) {
        let is_held = |it: &Incoming| it.welcome.is_none() && it.is_held(&self.register, now);
        let mut ids = self.ids(self.sessions.keys().copied(), is_held, &mut out.stats);
        ids.sort_by_key(|id| std::cmp::Reverse(self.sessions[id].heard));
        let owed = ids.into_iter().filter(|id| self.sessions[id].authority.take_owed_renewal());
        owed.for_each(|id| self.sessions[&id].renew(id, out));
    }

    /// Recalls the queued deliveries of senders that have lost trust. Their sessions close with their
    /// next packet, unless a renewal comes first.
    pub fn recall_untrusted(&mut self) {
        for (token, Handed { name: (id, _), .. }) in &self.handed {
            if self.sessions.get(id).is_none_or(|it| it.authority.has_lapsed()) {
                self.recalled.insert(token);
            }
        }
    }

    /// Returns unfinished messages that have expired, and forgets senders that have fallen silent.
    pub fn advance(&mut self, cx: &mut Context) {
        let now = cx.now.mono;
        if now < self.sweep_at {
            return;
        }
        let expired = self.assemblies.iter().filter(|(_, it)| it.limit < now);
        for name in expired.map(|(&name, _)| name).collect::<Vec<_>>() {
            self.give_back(name, cx);
        }
        let has_lingered =
            |it: &Incoming| it.untrusted_at.is_some_and(|at| now - at >= SWEEP_EVERY);
        let is_over = |it: &Incoming| now - it.heard >= SESSION_IDLE || has_lingered(it);
        for id in self.ids(self.sessions.keys().copied(), is_over, &mut cx.out.stats) {
            self.forget(id, cx);
        }
        self.sweep_at = if self.sessions.is_empty() { Mono::NEVER } else { now + SWEEP_EVERY };
    }

    /// Has a session take no more, and tells its sender what has become of each message.
    pub(super) fn close(&mut self, id: u64, cx: &mut Context) {
        self.drop_assemblies(id, u32::MAX);
        if let Some(session) = self.sessions.get_mut(&id) {
            session.is_closed = true;
            if session.is_held(&self.register, cx.now.mono) {
                // A sender that misses a reply keeps asking for it.
                let may_wait = cx.now.mono - session.shown_at < LINGER;
                session.note_goodbye(self.kept.of(id).filter(|_| may_wait));
                session.answer(id, cx.out, cx.now.mono);
            }
        }
    }

    fn forget(&mut self, id: u64, cx: &mut Context) {
        self.drop_assemblies(id, u32::MAX);
        self.kept.release(id, u32::MAX);
        let Some(session) = self.sessions.remove(&id) else { return };
        self.register.remove(id, &session);
        if session.welcome.is_none() {
            self.forgot_at = cx.now.mono;
        }
    }

    /// The `wanted` ones `among` some sessions, in an order that does not depend on their random names.
    fn ids(
        &self,
        among: impl Iterator<Item = u64>,
        wanted: impl Fn(&Incoming) -> bool,
        stats: &mut Stats,
    ) -> Vec<u64> {
        let all = among.inspect(|_| stats.scanned += 1).map(|id| (id, &self.sessions[&id]));
        let found = all.filter(|(_, it)| wanted(it));
        let mut found: Vec<_> = found.map(|(id, it)| (it.from, it.to, it.heard, id)).collect();
        found.sort_unstable();
        found.into_iter().map(|(.., id)| id).collect()
    }
}

/// Answers a packet in clear, on its reversed path.
fn reply(to: &Arrival, kind: Kind, body: &[u8], out: &mut Outbox) -> Option<()> {
    let way = Way { dst: to.src, path: &to.packet.reply_path().ok()?, next_hop: to.via };
    out.send(way, Prefix { kind, ..to.prefix }, None, |out| out.extend_from_slice(body));
    Some(())
}
