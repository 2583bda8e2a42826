//! Which connections are open, and who is proven to be at their far end.
//!
//! The transport proves only that the far end holds the key of the chain that it showed. Whether
//! that key is trusted is judged here, again whenever trust changes, so that a member without a
//! valid chain can still be sent the trust material that gives it one.

use std::collections::BTreeMap;
use std::time::Duration;

use prost::Message;
use tessa_clock::{Mono, Wall};
use tessa_proto::tessa::Envelope;
use tessa_proto::tessa::envelope::Body;
use tessa_proto::tessa::names::NamesMessage;
use tessa_rpc::Peer;
use tessa_trust::{Chain, TrustStore};
use tessa_wire::IsdAs;

use super::Sender;

/// How long a connection to a member is kept after it was last asked for.
const DIAL_LIFETIME: Duration = Duration::from_secs(60);
/// How often a connection that is waited for is tried while its far end is unproven.
const KNOCK_GAP: Duration = Duration::from_millis(500);
/// A dialled member that is waited for has so long to be proven, and as much more for each such connection
/// in a row. Whoever has answered may be a network on the way.
const PROOF_WAIT: Duration = Duration::from_secs(5);
/// Longer than the pause between two calls to a member that does not answer.
const UNANSWERED_FOR: Duration = Duration::from_millis(2_500);
/// How much an unproven peer's messages may take up. Past that, it is hung up on.
const MAX_HELD_BYTES: usize = 1 << 20;

#[derive(Default)]
pub(crate) struct Sessions {
    open: BTreeMap<Peer, Session>,
    wanted_until: BTreeMap<IsdAs, Mono>,
    /// When each dialled member last left a call unanswered.
    unanswered: BTreeMap<IsdAs, Mono>,
    /// How many connections in a row to each dialled member were left for want of proof.
    unproven: BTreeMap<IsdAs, u32>,
}

struct Session {
    sender: Sender,
    /// None inside the network.
    chain: Option<Chain>,
    proven: bool,
    announced: bool,
    held: Vec<Body>,
    held_bytes: usize,
    knock_from: Mono,
    prove_by: Option<Mono>,
}

/// What becomes of a message.
#[allow(clippy::large_enum_variant, reason = "it is matched at once, and never stored")]
pub(crate) enum Admission {
    Deliver(Sender, Body),
    /// Kept until its sender is proven, or dropped because its connection has ended.
    NotNow,
    TooMuchHeld,
}

/// A peer whose key has just become trusted, or ceased to be.
pub(crate) struct Proven {
    pub sender: Sender,
    pub proven: bool,
    /// Whether that is because it is revoked.
    pub revoked: bool,
    pub first_time: bool,
    pub held: Vec<Body>,
}

impl Sessions {
    pub fn open(&mut self, sender: Sender, chain: Option<Chain>) {
        let session = Session {
            sender,
            chain,
            proven: false,
            announced: false,
            held: vec![],
            held_bytes: 0,
            knock_from: Mono(0),
            prove_by: None,
        };
        self.open.insert(sender.peer, session);
        if let Peer::Member(member) = sender.peer {
            self.unanswered.remove(&member);
        }
    }

    pub fn on_unanswered(&mut self, member: IsdAs, now: Mono) {
        self.unanswered.insert(member, now);
    }

    /// Whether `member` leaves our calls unanswered. A connection stays open long after its far end has died.
    pub fn is_unanswered(&self, member: IsdAs, now: Mono) -> bool {
        self.unanswered.get(&member).is_some_and(|&at| now < at + UNANSWERED_FOR)
    }

    /// The far end is now known by this chain, which is yet to be judged.
    pub fn set_chain(&mut self, peer: Peer, chain: Chain) {
        self.open.entry(peer).and_modify(|session| session.chain = Some(chain));
    }

    /// Returns whether it was open.
    pub fn close(&mut self, peer: Peer) -> bool {
        self.open.remove(&peer).is_some()
    }

    pub fn is_open(&self, peer: Peer) -> bool {
        self.open.contains_key(&peer)
    }

    pub fn is_connected(&self, peer: Peer) -> bool {
        self.open.get(&peer).is_some_and(|session| session.announced)
    }

    pub fn connected(&self) -> impl Iterator<Item = Sender> + '_ {
        self.open.values().filter(|session| session.announced).map(|session| session.sender)
    }

    /// Every open connection, and whether its far end is proven now.
    pub fn all(&self) -> impl Iterator<Item = (Sender, bool)> + '_ {
        self.open.values().map(|session| (session.sender, session.proven))
    }

    pub fn admit(&mut self, peer: Peer, body: Body) -> Admission {
        let Some(session) = self.open.get_mut(&peer) else { return Admission::NotNow };
        if session.proven || matches!(body, Body::Trust(_)) {
            return Admission::Deliver(session.sender, body);
        }
        let envelope = Envelope { body: Some(body) };
        session.held_bytes += envelope.encoded_len() + size_of::<Body>();
        if session.held_bytes > MAX_HELD_BYTES {
            return Admission::TooMuchHeld;
        }
        session.held.extend(envelope.body);
        Admission::NotNow
    }

    /// The held messages on names from `member`, where nothing but a ban keeps it from being proven.
    pub fn take_names(
        &mut self,
        member: IsdAs,
        trust: &TrustStore,
        now: Wall,
    ) -> Vec<(Sender, NamesMessage)> {
        let is_its = |shown: &Chain| {
            let mut held = trust.chains(member).iter();
            held.any(|it| it.key() == shown.key() && trust.standing(it, now).is_ok())
        };
        let mut taken = Vec::new();
        for session in self.open.values_mut() {
            if session.sender.isd_as == member && session.chain.as_ref().is_some_and(is_its) {
                for body in std::mem::take(&mut session.held) {
                    match body {
                        Body::Names(message) => taken.push((session.sender, message)),
                        other => session.held.push(other),
                    }
                }
            }
        }
        taken
    }

    /// Judges one connection's key.
    pub fn judge(&mut self, peer: Peer, trust: &TrustStore, now: Wall) -> Option<Proven> {
        self.open.get_mut(&peer)?.judge(trust, now)
    }

    /// Judges every connection's key.
    pub fn judge_all(&mut self, trust: &TrustStore, now: Wall) -> Vec<Proven> {
        self.open.values_mut().filter_map(|session| session.judge(trust, now)).collect()
    }

    /// Whether it is time to send something, anything, to a peer that has never been proven. Nothing
    /// else is sent to it, so its restart with a better key would go unnoticed until a keepalive.
    pub fn knocks(&mut self, peer: Peer, now: Mono) -> bool {
        let session = self.open.get_mut(&peer).filter(|it| !it.announced && it.knock_from <= now);
        session.map(|it| it.knock_from = now + KNOCK_GAP).is_some()
    }

    /// Whether it is time to leave whoever has answered for `member`, since it has never been proven.
    pub fn has_failed_proof(&mut self, member: IsdAs, now: Mono) -> bool {
        let Some(session) = self.open.get_mut(&Peer::Member(member)) else { return false };
        if session.announced {
            self.unproven.remove(&member);
            return false;
        }
        let failures = self.unproven.entry(member).or_default();
        let prove_by = session.prove_by.get_or_insert(now + PROOF_WAIT * (*failures + 1));
        let has_failed = *prove_by <= now;
        if has_failed {
            (*prove_by, *failures) = (Mono::NEVER, *failures + 1);
        }
        has_failed
    }

    /// Returns whether `member` was not wanted before.
    pub fn want(&mut self, member: IsdAs, now: Mono) -> bool {
        self.wanted_until.insert(member, now + DIAL_LIFETIME).is_none()
    }

    /// The members that are dialled.
    pub fn wanted(&self) -> Vec<IsdAs> {
        self.wanted_until.keys().copied().collect()
    }

    /// Forgets and returns the members that nobody has asked for lately.
    pub fn take_unwanted(&mut self, now: Mono) -> Vec<IsdAs> {
        self.wanted_until
            .extract_if(.., |_, until| *until <= now)
            .map(|(member, _)| member)
            .collect()
    }
}

impl Session {
    fn judge(&mut self, trust: &TrustStore, now: Wall) -> Option<Proven> {
        let was_proven = self.proven;
        self.proven = self.chain.as_ref().is_none_or(|chain| {
            chain.isd_as() == self.sender.isd_as && trust.vouches_for(chain, now)
        });
        (self.proven != was_proven).then(|| {
            self.held_bytes = 0;
            let first_time = !std::mem::replace(&mut self.announced, true);
            let held = std::mem::take(&mut self.held);
            let revoked =
                self.chain.as_ref().is_some_and(|c| trust.is_revoked(c.isd_as().isd(), c.key()));
            Proven { sender: self.sender, proven: self.proven, revoked, first_time, held }
        })
    }
}
