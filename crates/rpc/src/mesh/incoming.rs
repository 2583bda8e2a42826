//! Packets from the network, and the connections that other members open.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use bytes::Bytes;
use quinn_proto::{ConnectionEvent, ConnectionHandle, DatagramEvent, Incoming};
use tessa_wire::{IfId, OneHopPath, Packet, PathType};

use super::callers::{Way, way};
use super::carrier::{Carried, Carrier};
use super::connection::{Connection, Stage};
use super::{HANDSHAKE_LIMIT, Mesh, alias};
use crate::{Peer, gives_way};

/// Past this many waiting calls, the oldest from the busiest direction is refused.
const MAX_CALLS: usize = 512;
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
    way: Way,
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
                let way = way(&back.path);
                self.enqueue(Call { incoming, back, way, interface, arrived: now });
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

    fn enqueue(&mut self, call: Call) {
        if !call.back.to_dialler {
            return self.refuse(call);
        }
        self.calls.push_back(call);
        if self.calls.len() > MAX_CALLS
            && let Some(oldest) = gives_way(self.calls.iter().map(|call| &call.way[..]).zip(0..))
            && let Some(call) = self.calls.remove(oldest)
        {
            self.counters.displaced += 1;
            self.refuse(call);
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
            if self.door == Door::Open && now < call.arrived + HANDSHAKE_LIMIT {
                self.accept(call, now);
            } else {
                self.refuse(call);
            }
        }
        self.calls.front().map(|_| now)
    }

    fn accept(&mut self, Call { incoming, back, way, interface, .. }: Call, now: Instant) {
        let mut answer = Vec::new();
        let Ok((handle, quic)) = self.endpoint.accept(incoming, now, &mut answer, None) else {
            return self.send_loose(back, answer);
        };
        self.next_caller += 1;
        let peer = Peer::Caller(self.next_caller);
        self.begin(handle, Connection::new(quic, peer, back, interface, now));
        self.seat_unproven(handle, way, now);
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
}

/// Where a packet on a one-hop path came in, as our own router wrote it.
fn one_hop_interface(packet: &Packet<&[u8]>) -> Option<IfId> {
    let one_hop = packet.path_type() == PathType::OneHop;
    one_hop
        .then(|| OneHopPath::parse(packet.path_bytes()).ok())
        .flatten()
        .map(|path| path.second.ingress)
}
