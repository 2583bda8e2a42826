//! What an engine has produced and its driver has yet to collect.

use std::collections::VecDeque;
use std::net::SocketAddr;

use tessa_underlay::{prefetch_ahead, prefetch_at};
use tessa_wire::notice::WANTS_NOTICES;
use tessa_wire::{Header, RawPath, ScionAddr};

use crate::packet::{Kind, Prefix};
use crate::session::Key;
use crate::{EndpointId, Event, Stats};

/// The place of an event or a packet is loaded so many before its own.
const AHEAD: usize = 4;

/// Where a packet goes.
#[derive(Clone, Copy)]
pub(super) struct Way<'a> {
    pub dst: ScionAddr,
    pub path: &'a RawPath,
    pub next_hop: SocketAddr,
}

pub(super) struct Outbox {
    pub local: ScionAddr,
    pub events: VecDeque<Event>,
    pub stats: Stats,
    /// The host's key and present credential.
    pub renewal: Vec<u8>,
    /// Memory for the next path that is turned round.
    pub spare_path: RawPath,
    bytes: Vec<u8>,
    /// Each packet's next hop and length, and the endpoint whose policy has permitted its path.
    packets: Vec<(SocketAddr, usize, Option<EndpointId>)>,
    /// The most bytes, packets and events that it has held since it was last shed.
    peaks: [usize; 3],
}

impl Outbox {
    pub fn new(local: ScionAddr) -> Outbox {
        let (events, stats, renewal, spare_path, bytes, packets, peaks) = Default::default();
        Outbox { local, events, stats, renewal, spare_path, bytes, packets, peaks }
    }

    /// Queues one of the events that each message has, and starts loading the place of a later one.
    #[inline(always)]
    pub fn tell(&mut self, event: Event) {
        self.events.push_back(event);
        self.peaks[2] = self.peaks[2].max(self.events.len());
        prefetch_at(self.events.as_slices().0.as_ptr_range().end.wrapping_add(AHEAD));
    }

    #[inline]
    pub fn next_event(&mut self) -> Option<Event> {
        if self.events.is_empty() {
            // Back to its start, or it would cycle through all the memory of its largest burst.
            self.events.clear();
        }
        self.events.pop_front()
    }

    /// Bytes of a packet on `way` that come before the prefix.
    pub fn overhead(&self, way: Way<'_>) -> usize {
        Header::new(self.local, way.dst, way.path).udp_overhead()
    }

    /// Queues a packet whose body `fill` appends, sealed if there is a `key`. Returns its size.
    pub fn send(
        &mut self,
        way: Way<'_>,
        prefix: Prefix,
        key: Option<&Key>,
        fill: impl FnOnce(&mut Vec<u8>),
    ) -> u16 {
        let class = if prefix.kind == Kind::Data { WANTS_NOTICES } else { 0 };
        self.send_in_class(way, class, |out| {
            let clear = prefix.to_bytes();
            out.extend_from_slice(&clear);
            let start = out.len();
            fill(out);
            if let Some(key) = key {
                key.seal(prefix.number.into(), &clear, out, start);
            }
        })
    }

    /// Queues the host's credential, as a packet of `session`.
    #[cold]
    pub fn send_renewal(&mut self, way: Way<'_>, kind: Kind, session: u64) {
        let body = self.renewal.clone();
        self.send(way, Prefix { kind, session, number: 0 }, None, |out| out.extend(body));
    }

    /// Queues a packet whose whole payload `fill` appends. Returns its size.
    pub fn send_raw(&mut self, way: Way<'_>, fill: impl FnOnce(&mut Vec<u8>)) -> u16 {
        self.send_in_class(way, 0, fill)
    }

    fn send_in_class(
        &mut self,
        way: Way<'_>,
        traffic_class: u8,
        fill: impl FnOnce(&mut Vec<u8>),
    ) -> u16 {
        let before = self.bytes.len();
        let header = Header { traffic_class, ..Header::new(self.local, way.dst, way.path) };
        header.write_udp_with(&mut self.bytes, fill);
        let size = self.bytes.len() - before;
        self.packets.push((way.next_hop, size, None));
        prefetch_ahead(&self.bytes, before);
        prefetch_at(self.packets.as_ptr_range().end.wrapping_add(AHEAD));
        self.stats.packets_sent += 1;
        self.stats.bytes_sent += size as u64;
        size as u16
    }

    /// How many packets are queued.
    pub fn queued(&self) -> usize {
        self.packets.len()
    }

    /// Notes that the packets from the `first` on rest on the policy of `endpoint`.
    pub fn ascribe(&mut self, first: usize, endpoint: EndpointId) {
        self.packets[first..].iter_mut().for_each(|packet| packet.2 = Some(endpoint));
    }

    /// Drops the packets that do.
    pub fn withdraw(&mut self, endpoint: EndpointId) {
        let mut rest = &std::mem::take(&mut self.bytes)[..];
        self.packets.retain(|&(_, size, of)| {
            let packet = rest.split_off(..size).expect("each packet has its bytes");
            if of == Some(endpoint) {
                self.stats.packets_sent -= 1;
                self.stats.bytes_sent -= size as u64;
                return false;
            }
            self.bytes.extend_from_slice(packet);
            true
        });
    }

    /// Frees the room that only earlier bursts have needed. A steady load would fault its own in again.
    pub fn shed(&mut self) {
        let [bytes, packets, events] = std::mem::take(&mut self.peaks).map(|peak| 4 * peak);
        self.bytes.shrink_to(bytes);
        self.packets.shrink_to(packets);
        self.events.shrink_to(events);
    }

    pub fn drain(&mut self, mut send: impl FnMut(SocketAddr, &[u8])) {
        let [bytes, packets, _] = &mut self.peaks;
        (*bytes, *packets) = (self.bytes.len().max(*bytes), self.packets.len().max(*packets));
        let mut rest = &self.bytes[..];
        for (next_hop, size, _) in self.packets.drain(..) {
            let (packet, after) = rest.split_at(size);
            send(next_hop, packet);
            rest = after;
        }
        self.bytes.clear();
    }
}
