//! What lets several engines be one host: the same key and endpoints, and each session in exactly one.

use tessa_clock::{Mono, Now};
use tessa_wire::notice::{Notice, is_from_router};
use tessa_wire::{IsdAs, Packet, Scmp};

use super::dispatch::prefix_of;
use super::sender::LinkNotice;
use super::{Engine, Recalled};
use crate::packet::{Kind, Prefix};
use crate::session::Hello;

/// As much of a packet as says which engine it is for. None of it is proven, so a forged one reaches an
/// engine that has no keys for it.
pub(crate) enum Envelope<'a> {
    /// From a host of that member.
    Peer(IsdAs, Prefix, &'a [u8]),
    /// A router's word on a packet of that outgoing session.
    Router(u64),
}

impl<'a> Envelope<'a> {
    #[inline]
    pub fn of(bytes: &'a [u8]) -> Option<Envelope<'a>> {
        let packet = Packet::parse(bytes).ok()?;
        if is_from_router(&packet) {
            let quote = Notice::parse(&packet)?.quote;
            return Some(Envelope::Router(u64::from_be_bytes(*quote.first_chunk()?)));
        }
        if let Ok(udp) = packet.udp() {
            let (_, prefix, body) = Prefix::parse_any(udp.payload)?;
            return Some(Envelope::Peer(udp.src.isd_as, prefix, body));
        }
        let Scmp::Error { quote, .. } = packet.scmp().ok()? else { return None };
        Some(Envelope::Router(prefix_of(quote)?.session))
    }
}

impl Engine {
    /// Another engine with this one's address, key and endpoints, and no sessions.
    ///
    /// A second key would tell peers of a restart, and they would send again what this one still holds.
    pub(crate) fn fork(&self, recalled: Recalled, seed: u64, now: Now) -> Engine {
        let mut new = Engine::new(self.host, self.signer.clone(), seed);
        (new.key, new.machine, new.certified) = (self.key.clone(), self.machine, self.certified);
        new.sender.set_now(now);
        new.sender.set_diagnoses(self.sender.diagnoses());
        new.sender.endpoints = self.sender.endpoints.clone();
        new.sender.out_mut().renewal = self.sender.out().renewal.clone();
        new.receiver = self.receiver.fork(recalled);
        new
    }

    /// Whether a packet belongs to a session or an inquiry of this engine, or asks about such a session.
    #[inline]
    pub(crate) fn owns(&self, envelope: &Envelope<'_>) -> bool {
        let (prefix, body) = match *envelope {
            Envelope::Router(session) => return self.sender.knows(session),
            Envelope::Peer(_, prefix, body) => (prefix, body),
        };
        match prefix.kind {
            Kind::LinkStates => self.inquiries.awaits(prefix.session),
            Kind::Hello
                if Hello::parse(body).is_some_and(|it| self.receiver.knows(it.replaces)) =>
            {
                true
            }
            kind if kind.is_returning() => self.sender.knows(prefix.session),
            _ => self.receiver.knows(prefix.session),
        }
    }

    /// Its incoming sessions, with their senders' members.
    pub(crate) fn incoming(&self) -> impl Iterator<Item = (u64, IsdAs)> {
        self.receiver.members()
    }

    /// Asks a session's sender to put its new messages in a new session.
    pub(crate) fn ask_to_renew(&mut self, session: u64) {
        self.receiver.ask_to_renew(session);
    }

    /// Whether sessions may open. See [`admit_handshakes`](Self::admit_handshakes).
    pub(crate) fn admits_handshakes(&self) -> bool {
        self.held.is_none()
    }

    /// Drops the handshakes that wait. They come again, and two engines must not both answer one.
    pub(crate) fn drop_handshakes(&mut self) {
        self.held.iter_mut().for_each(Vec::clear);
    }

    /// When it last forgot a session that may have taken messages.
    pub(crate) fn forgot_at(&self) -> Mono {
        self.receiver.forgot_at()
    }

    /// Takes that time from an engine whose senders may come here. A welcome must not vouch for more than
    /// both remember, or a message that was delivered there would be sent again.
    pub(crate) fn note_forgetting(&mut self, at: Mono) {
        self.receiver.note_forgetting(at);
    }

    /// The links that routers have said are down, as far as that stands.
    pub(crate) fn link_notices(&self) -> impl Iterator<Item = LinkNotice> {
        self.sender.link_notices()
    }

    /// Takes one that another engine has matched with a packet of its own.
    pub(crate) fn take_link_notice(&mut self, notice: LinkNotice, now: Now) {
        self.sender(now).take_link_notice(notice);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::Outcome;
    use crate::sim::World;

    #[test]
    fn what_the_first_engine_has_delivered_and_forgotten_is_not_delivered_by_another() {
        let [bob, carol, alice] = [1, 2, 3].map(|asn| IsdAs::new(1, asn));
        let mut world = World::new(&[(alice, bob, 5), (carol, bob, 5)], 1);
        [alice, bob, carol].into_iter().for_each(|it| world.start(it, Default::default()));
        let now = world.now;
        let mut fork = world.host(bob).fork(Recalled::default(), 1, now);
        world.host(bob).limit_sessions(1);
        let message = world.send(alice, bob, 100);
        while world.messages[message].packets.is_empty() {
            world.run(Duration::from_millis(1));
        }
        world.link(1).faults[1].loss = 1.0;
        world.run(Duration::from_millis(100));
        world.send(carol, bob, 100);
        world.run(Duration::from_millis(100));

        fork.note_forgetting(world.host(bob).forgot_at());
        *world.host(bob) = fork;
        world.link(1).faults[1].loss = 0.0;
        world.run(Duration::from_secs(3));
        let record = &world.messages[message];
        assert_eq!(record.delivered.len(), 1);
        assert!(matches!(record.settled.as_ref().unwrap().outcome, Outcome::Unknown(_)));
    }
}
