//! Packets from the network, and the connections that other members open.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use bytes::Bytes;
use quinn_proto::{ConnectionEvent, ConnectionHandle, DatagramEvent, Incoming};
use tessa_wire::{IfId, IsdAs, OneHopPath, Packet, PathType};

use super::carrier::{Carried, Carrier};
use super::connection::{Connection, Stage};
use super::{HANDSHAKE_LIMIT, Mesh, alias};
use crate::Peer;

/// Past either of these, callers are refused.
const MAX_CONNECTIONS: usize = 8192;
const MAX_HANDSHAKES: usize = 512;
/// Past this, the member's quietest connection is closed.
const MAX_CALLERS_PER_MEMBER: usize = 32;
/// Past this many waiting refusals and resets, more are not sent.
const MAX_LOOSE: usize = 256;
/// Handshakes begun in one poll, at about 0.3 ms each. Open connections have their turn in between.
const CALLS_PER_POLL: usize = 8;
/// How long a replica that is starting keeps a call waiting. Its siblings may be starting too, and
/// a refusal would send the caller round and round.
const CALL_WAIT: Duration = Duration::from_secs(2);

/// What becomes of calls.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Door {
    /// It has never been open. Calls wait.
    Starting,
    Open,
    Shut,
}

/// A dialler's first packet, on which no handshake work has been spent yet.
pub(super) struct Call {
    incoming: Incoming,
    back: Carrier,
    interface: Option<IfId>,
    arrived: Instant,
}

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
                self.on_datagram(handle, event, back, now);
            }
            Some(DatagramEvent::NewConnection(incoming)) => {
                let interface = one_hop_interface(&packet);
                let call = Call { incoming, back, interface, arrived: now };
                if call.back.to_dialler && self.calls.len() < MAX_HANDSHAKES {
                    self.calls.push_back(call);
                } else {
                    self.refuse(call);
                }
            }
            Some(DatagramEvent::Response(_)) => self.send_loose(back, answer),
            None => {}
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

    /// Answers a few of the waiting calls, and returns when to go on.
    pub(super) fn answer_calls(&mut self, now: Instant) -> Option<Instant> {
        for _ in 0..CALLS_PER_POLL {
            let given_up = self.calls.front()?.arrived + CALL_WAIT;
            if self.door == Door::Starting && now < given_up {
                return Some(given_up);
            }
            let call = self.calls.pop_front()?;
            let room = self.connections.len() < MAX_CONNECTIONS && self.handshakes < MAX_HANDSHAKES;
            if self.door == Door::Open && room && now < call.arrived + HANDSHAKE_LIMIT {
                self.accept(call, now);
            } else {
                self.refuse(call);
            }
        }
        self.calls.front().map(|_| now)
    }

    fn accept(&mut self, Call { incoming, back, interface, .. }: Call, now: Instant) {
        let mut answer = Vec::new();
        let Ok((handle, quic)) = self.endpoint.accept(incoming, now, &mut answer, None) else {
            return self.send_loose(back, answer);
        };
        self.next_caller += 1;
        let peer = Peer::Caller(self.next_caller);
        self.begin(handle, Connection::new(quic, peer, back, interface, now));
    }

    pub(super) fn refuse(&mut self, Call { incoming, back, .. }: Call) {
        let mut answer = Vec::new();
        let _ = self.endpoint.refuse(incoming, &mut answer);
        self.send_loose(back, answer);
    }

    fn send_loose(&mut self, back: Carrier, datagram: Vec<u8>) {
        if !datagram.is_empty() && self.loose.len() < MAX_LOOSE {
            self.loose.push((back, datagram));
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
