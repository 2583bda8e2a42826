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
use super::{Engine, FETCHED_TOGETHER, context};
use crate::Refusal;
use crate::packet::{Kind, Prefix, VERSION};

/// The most hellos and welcomes that wait for the host to catch up.
const MAX_HELD: usize = 1024;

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
        for packets in packets.chunks(FETCHED_TOGETHER) {
            let mut parsed = SmallVec::<[_; FETCHED_TOGETHER]>::new();
            for packet in packets {
                parsed.push(Parsed::new(via, packet.as_ref()));
            }
            let sessions: SmallVec<[_; FETCHED_TOGETHER]> =
                parsed.iter().map(|it| self.session_of(it.as_ref()?.prefix()?)).collect();
            for (turn, (packet, bytes)) in parsed.iter().zip(packets).enumerate() {
                look_ahead::<{ Sender::STEPS }, _>(
                    &sessions,
                    turn,
                    |step, session| match *session {
                        Some(Session::In(id)) => self.receiver.load_for_data(step, id),
                        Some(Session::Out(key)) => _ = self.sender.load(step, key, Work::Receipt),
                        None => {}
                    },
                );
                let kind = packet.as_ref().and_then(Parsed::prefix).map(|prefix| prefix.kind);
                if let (Some(held), Some(Kind::Hello | Kind::Welcome)) = (&mut self.held, kind) {
                    // Past the limit, it is sent again as if it had been lost.
                    held.extend((held.len() < MAX_HELD).then(|| (via, bytes.as_ref().into())));
                } else if packet.as_ref().and_then(|packet| self.dispatch(packet, trust)).is_none()
                {
                    self.sender.out_mut().stats.rejected += 1;
                }
            }
        }
    }

    /// The session that a packet will need. Looked up together, they wait for their tables only once.
    #[inline]
    fn session_of(&self, Prefix { kind, session, .. }: Prefix) -> Option<Session> {
        match kind {
            Kind::Data => self.receiver.knows(session).then_some(Session::In(session)),
            Kind::Receipt => self.sender.session_named(session).map(Session::Out),
            _ => None,
        }
    }

    /// `None` means that the packet is malformed, damaged or forged.
    fn dispatch(&mut self, packet: &Parsed, trust: &TrustStore) -> Option<()> {
        let (version, arrival @ Arrival { prefix, body, .. }) = match packet {
            Parsed::Message(version, arrival) => (*version, arrival),
            Parsed::Other(packet) if is_from_router(packet) => return self.on_notice(packet),
            Parsed::Other(packet) => return self.on_scmp(packet.scmp().ok()?),
        };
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
    In(u64),
    Out(SessionKey),
}

/// A received packet, with its headers read.
enum Parsed<'a> {
    /// With its version of the protocol.
    Message(u8, Arrival<'a>),
    Other(Packet<&'a [u8]>),
}

impl<'a> Parsed<'a> {
    #[inline(always)]
    fn new(via: SocketAddr, bytes: &'a [u8]) -> Option<Parsed<'a>> {
        let packet = Packet::parse(bytes).ok()?;
        let Some(udp) = packet.udp().ok().filter(|it| it.src.port != 0) else {
            return Some(Parsed::Other(packet));
        };
        let (version, prefix, body) = Prefix::parse_any(udp.payload)?;
        Some(Parsed::Message(version, Arrival { packet, via, src: udp.src, prefix, body }))
    }

    fn prefix(&self) -> Option<Prefix> {
        if let Parsed::Message(_, arrival) = self { Some(arrival.prefix) } else { None }
    }
}

/// The prefix of a packet, which may be cut short.
pub(super) fn prefix_of(packet: &[u8]) -> Option<Prefix> {
    const UDP_HEADER: usize = 8;
    let packet = Packet::parse(packet).ok()?;
    let (protocol::UDP, datagram) = packet.transport().ok()? else { return None };
    Some(Prefix::parse(datagram.get(UDP_HEADER..)?)?.0)
}
