//! Packets from the network, and the connections that other members open.

use std::net::SocketAddr;
use std::time::Instant;

use bytes::Bytes;
use quinn_proto::{ConnectionEvent, ConnectionHandle, DatagramEvent, Incoming};
use tessa_wire::{IfId, IsdAs, OneHopPath, Packet, PathType};

use super::carrier::{Carried, Carrier};
use super::connection::{Connection, Stage};
use super::{Mesh, alias};
use crate::Peer;

/// Past either of these, callers are refused.
const MAX_CONNECTIONS: usize = 8192;
const MAX_HANDSHAKES: usize = 512;
/// Past this, the member's quietest connection is closed.
const MAX_CALLERS_PER_MEMBER: usize = 32;
/// Past this many waiting refusals and resets, more are not sent.
const MAX_LOOSE: usize = 256;

impl Mesh {
    /// Takes in a SCION packet from `router`. Anything that is not ours is dropped.
    pub fn on_packet(&mut self, bytes: &[u8], router: SocketAddr, now: Instant) {
        let Ok(packet) = Packet::parse(bytes) else { return };
        let Ok(udp) = packet.udp() else { return };
        let Some(carried) = Carried::parse(udp.payload) else { return };
        let (Some(datagram), Ok(path)) = (self.halves.join(&carried), packet.reply_path()) else {
            return;
        };
        let back = Carrier {
            to: udp.src,
            path,
            next_hop: router,
            dial: carried.dial,
            to_dialler: !carried.is_to_dialler(),
            narrow: carried.is_narrow(),
        };
        let remote = alias(udp.src.isd_as, carried.dial, carried.is_to_dialler());
        let mut answer = Vec::new();
        match self.endpoint.handle(
            now,
            remote,
            None,
            None,
            Bytes::from(datagram).into(),
            &mut answer,
        ) {
            Some(DatagramEvent::ConnectionEvent(handle, event)) => {
                return self.on_datagram(handle, event, back, now);
            }
            Some(DatagramEvent::NewConnection(incoming)) => {
                self.on_call(incoming, &back, one_hop_interface(&packet), now, &mut answer);
            }
            Some(DatagramEvent::Response(_)) | None => {}
        }
        if !answer.is_empty() && self.loose.len() < MAX_LOOSE {
            self.loose.push((back, answer));
        }
    }

    fn on_datagram(
        &mut self,
        handle: ConnectionHandle,
        event: ConnectionEvent,
        back: Carrier,
        now: Instant,
    ) {
        let Some(connection) = self.connections.get_mut(&handle) else { return };
        self.stirred.insert(handle);
        if !connection.receive(event, now) {
            return;
        }
        match connection.peer {
            Peer::Caller(_) => connection.carrier = back,
            peer => {
                // From here on we address the replica that answered, not the service.
                connection.carrier.to = back.to;
                if connection.stage == Stage::Open {
                    self.on_dial_answered(peer, now);
                }
            }
        }
    }

    fn on_call(
        &mut self,
        incoming: Incoming,
        back: &Carrier,
        interface: Option<IfId>,
        now: Instant,
        answer: &mut Vec<u8>,
    ) {
        let handshakes = self.connections.values().filter(|c| c.stage == Stage::Handshake).count();
        let room = self.connections.len() < MAX_CONNECTIONS && handshakes < MAX_HANDSHAKES;
        if !(self.accepting && room && back.to_dialler) {
            let _ = self.endpoint.refuse(incoming, answer);
        } else if let Ok((handle, quic)) = self.endpoint.accept(incoming, now, answer, None) {
            self.next_caller += 1;
            let peer = Peer::Caller(self.next_caller);
            let connection = Connection::new(quic, peer, back.clone(), interface, now);
            self.connections.insert(handle, Box::new(connection));
            self.stirred.insert(handle);
        }
    }

    pub(super) fn limit_callers_from(&mut self, member: IsdAs, now: Instant) {
        let callers = self.connections.iter().filter(|(_, c)| {
            c.stage == Stage::Open && c.carrier.to_dialler && c.carrier.to.isd_as == member
        });
        if callers.clone().count() > MAX_CALLERS_PER_MEMBER
            && let Some((&quietest, _)) = callers.min_by_key(|(_, c)| c.last_heard)
        {
            self.close(quietest, now);
        }
    }
}

/// Where a packet on a one-hop path came in, as our own router wrote it.
fn one_hop_interface(packet: &Packet<&[u8]>) -> Option<IfId> {
    let one_hop = packet.path_type() == PathType::OneHop;
    one_hop
        .then(|| OneHopPath::parse(packet.path_bytes()).ok())
        .flatten()
        .map(|path| path.second.ingress)
}
