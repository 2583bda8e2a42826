//! Reads the packets that have come, and hands each to the part that it is for.

use std::net::SocketAddr;

use smallvec::SmallVec;
use tessa_clock::Now;
use tessa_trust::TrustStore;
use tessa_wire::notice::{Notice, is_from_router};
use tessa_wire::scmp::ScmpError;
use tessa_wire::{Packet, Scmp, protocol};

use super::ahead::look_ahead;
use super::receive::Arrival;
use super::sender::{Sender, SessionKey, Work};
use super::{Engine, context};
use crate::Refusal;
use crate::packet::{Kind, Prefix, VERSION};

/// The most hellos and welcomes that wait for the host to catch up.
const MAX_HELD: usize = 1024;
/// So many packets have their sessions looked up together, which is most trains. The first waits for all of its loads.
const READ_TOGETHER: usize = 128;

impl Engine {
    /// While `may_open` is false, hellos and welcomes wait unread. Open sessions go on.
    pub fn admit_handshakes(&mut self, may_open: bool, trust: &TrustStore, now: Now) {
        if !may_open {
            self.held.get_or_insert_default();
        } else if let Some(held) = self.held.take() {
            held.into_iter().for_each(|(via, packet)| self.receive(via, &packet, trust, now));
        }
    }

    /// Whether any wait.
    pub fn holds_handshakes(&self) -> bool {
        self.held.as_ref().is_some_and(|held| !held.is_empty())
    }

    /// Takes a SCION packet that came from the underlay address `via`. `now` must have been read
    /// after it came, since the bound on late delivery rests on that.
    pub fn receive(&mut self, via: SocketAddr, bytes: &[u8], trust: &TrustStore, now: Now) {
        self.receive_all(via, &[bytes], trust, now);
    }

    /// Takes several packets, faster than one by one: their sessions are loaded ahead.
    pub fn receive_all(
        &mut self,
        via: SocketAddr,
        packets: &[impl AsRef<[u8]>],
        trust: &TrustStore,
        now: Now,
    ) {
        self.follow_trust(trust, now);
        self.sender.set_now(now);
        self.receiver.addressed_at = self.receiver.addressed_at.min(now.mono);
        for packets in packets.chunks(READ_TOGETHER) {
            let sessions = self.sessions_of(packets);
            for (turn, bytes) in packets.iter().map(AsRef::as_ref).enumerate() {
                look_ahead::<{ Sender::STEPS }, _>(
                    &sessions,
                    turn,
                    |step, session| match *session {
                        Session::In(id) => self.receiver.load_for_data(step, id),
                        Session::Out(key) => _ = self.sender.load(step, key, Work::Receipt),
                        Session::Named(_) | Session::None => {}
                    },
                );
                if self.hold_or_dispatch(via, bytes, trust).is_none() {
                    self.sender.out_mut().stats.rejected += 1;
                }
            }
        }
    }

    /// The session that each packet will need. Looked up together, they wait for their tables only once.
    #[inline]
    fn sessions_of(&self, packets: &[impl AsRef<[u8]>]) -> SmallVec<[Session; READ_TOGETHER]> {
        let mut sessions = SmallVec::new();
        for packet in packets {
            sessions.push(match prefix_of(packet.as_ref()) {
                Some(Prefix { kind: Kind::Data, session, .. }) => {
                    self.receiver.load_name(session);
                    Session::In(session)
                }
                Some(Prefix { kind: Kind::Receipt, session, .. }) => {
                    self.sender.load_name(session);
                    Session::Named(session)
                }
                _ => Session::None,
            });
        }
        for session in &mut sessions {
            if let Session::Named(id) = *session {
                *session = self.sender.session_named(id).map_or(Session::None, Session::Out);
            }
        }
        sessions
    }

    /// `None` means that the packet is malformed, damaged or forged.
    fn hold_or_dispatch(
        &mut self,
        via: SocketAddr,
        bytes: &[u8],
        trust: &TrustStore,
    ) -> Option<()> {
        let packet = Packet::parse(bytes).ok()?;
        let Some(udp) = packet.udp().ok().filter(|it| it.src.port != 0) else {
            return match is_from_router(&packet) {
                true => self.on_notice(&packet),
                false => self.on_scmp(packet.scmp().ok()?),
            };
        };
        let (version, prefix, body) = Prefix::parse_any(udp.payload)?;
        if let (Some(held), Kind::Hello | Kind::Welcome) = (&mut self.held, prefix.kind) {
            // Past the limit, it is sent again as if it had been lost.
            held.extend((held.len() < MAX_HELD).then(|| (via, bytes.into())));
            return Some(());
        }
        self.dispatch(version, &Arrival { packet, via, src: udp.src, prefix, body }, trust)
    }

    /// Takes a packet of the message protocol, in some `version`.
    #[inline]
    fn dispatch(&mut self, version: u8, arrival: &Arrival, trust: &TrustStore) -> Option<()> {
        let Arrival { prefix, body, .. } = arrival;
        let Engine { sender, receiver, authorities, scratch, .. } = self;
        if version != VERSION {
            sender.out_mut().stats.other_version += u64::from(!body.is_empty());
            return match prefix.kind {
                Kind::Refusal => sender.on_refusal(*prefix, Refusal::OtherVersion(version)),
                _ => receiver.on_other_version(arrival, version, &mut context(sender, authorities)),
            };
        }
        match prefix.kind {
            Kind::Data => receiver.on_data(arrival, scratch, &mut context(sender, authorities)),
            Kind::Hello => receiver.on_hello(arrival, trust, &mut context(sender, authorities)),
            Kind::Renewal | Kind::ReturningRenewal => {
                receiver.on_renewal(arrival, trust, &mut context(sender, authorities))
            }
            Kind::Receipt => sender.on_receipt(arrival, scratch),
            Kind::Welcome => sender.on_welcome(*prefix, body, trust, authorities),
            Kind::Refusal => sender.on_refusal(*prefix, Refusal::parse(body)?),
            Kind::Inquiry => self.inquiries.on_inquiry(arrival),
            Kind::LinkStates => self.inquiries.on_answer(*prefix, body),
        }
    }

    fn on_notice(&mut self, packet: &Packet<&[u8]>) -> Option<()> {
        let counts = self.sender.on_busy(packet, &Notice::parse(packet)?).is_some();
        let stats = &mut self.sender.out_mut().stats;
        *if counts { &mut stats.busy_notices } else { &mut stats.hints_ignored } += 1;
        Some(())
    }

    /// A notice that quotes a receipt is ignored: the peer chose that path, and may have made it up.
    fn on_scmp(&mut self, message: Scmp<'_>) -> Option<()> {
        let Scmp::Error { error, quote } = message else { return Some(()) };
        let (isd_as, interface) = match error {
            ScmpError::InterfaceDown { isd_as, interface } => (isd_as, interface),
            ScmpError::ConnectivityDown { isd_as, egress, .. } => (isd_as, egress),
            _ => return Some(()),
        };
        if prefix_of(quote).and_then(|it| self.sender.notice(it, isd_as, interface)).is_some() {
            self.sender.out_mut().stats.hints += 1;
        } else {
            self.sender.out_mut().stats.hints_ignored += 1;
        }
        Some(())
    }
}

#[derive(Clone, Copy)]
enum Session {
    None,
    In(u64),
    /// An outgoing one, before and after it has been looked up.
    Named(u64),
    Out(SessionKey),
}

/// The prefix of a packet, which may be cut short.
#[inline]
pub(super) fn prefix_of(packet: &[u8]) -> Option<Prefix> {
    const UDP_HEADER: usize = 8;
    let packet = Packet::parse(packet).ok()?;
    let (protocol::UDP, datagram) = packet.transport().ok()? else { return None };
    Some(Prefix::parse(datagram.get(UDP_HEADER..)?)?.0)
}
