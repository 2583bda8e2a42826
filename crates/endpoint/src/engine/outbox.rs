//! What an engine has produced and its driver has yet to collect.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;

use tessa_underlay::{SocketPair, prefetch_at};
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
    /// Packets are sealed where the socket sends them from.
    queues: tessa_underlay::Outbox,
    /// Each packet's next hop, and the endpoint whose policy has permitted its path.
    packets: Vec<(SocketAddr, Option<EndpointId>)>,
    /// The most packets and events that it has held since it was last shed.
    peaks: [usize; 2],
}

impl Outbox {
    pub fn new(local: ScionAddr) -> Outbox {
        let (events, stats, renewal, spare_path, queues, packets, peaks) = Default::default();
        Outbox { local, events, stats, renewal, spare_path, queues, packets, peaks }
    }

    /// Queues one of the events that each message has, and starts loading the place of a later one.
    #[inline(always)]
    pub fn tell(&mut self, event: Event) {
        self.events.push_back(event);
        self.peaks[1] = self.peaks[1].max(self.events.len());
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
        key.into_iter().for_each(Key::prefetch_near);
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
        let header = Header { traffic_class, ..Header::new(self.local, way.dst, way.path) };
        let mut size = 0;
        self.queues.queue(SocketPair { socket: 0, remote: way.next_hop }, |out| {
            let before = out.len();
            header.write_udp_with(out, fill);
            size = out.len() - before;
        });
        self.packets.push((way.next_hop, None));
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
        self.packets[first..].iter_mut().for_each(|packet| packet.1 = Some(endpoint));
    }

    /// Drops the packets that do.
    pub fn withdraw(&mut self, endpoint: EndpointId) {
        let (queues, packets) =
            (std::mem::take(&mut self.queues), std::mem::take(&mut self.packets));
        for (&(remote, of), packet) in packets.iter().zip(in_order(&queues, &packets)) {
            if of == Some(endpoint) {
                self.stats.packets_sent -= 1;
                self.stats.bytes_sent -= packet.len() as u64;
            } else {
                self.queues.queue(SocketPair { socket: 0, remote }, |out| out.extend(packet));
                self.packets.push((remote, of));
            }
        }
    }

    /// Frees the room that only earlier bursts have needed. A steady load would fault its own in again.
    pub fn shed(&mut self) {
        let [packets, events] = std::mem::take(&mut self.peaks).map(|peak| 4 * peak);
        self.queues.shed();
        self.packets.shrink_to(packets);
        self.events.shrink_to(events);
    }

    /// Hands over the packets one by one, in the order in which they were made.
    pub fn drain(&mut self, mut send: impl FnMut(SocketAddr, &[u8])) {
        let packets = self.packets.iter().zip(in_order(&self.queues, &self.packets));
        packets.for_each(|(&(next_hop, _), packet)| send(next_hop, packet));
        self.release().drain_packets(|_, _| {});
    }

    /// The packets, all of which the caller must take out.
    pub fn release(&mut self) -> &mut tessa_underlay::Outbox {
        self.peaks[0] = self.peaks[0].max(self.packets.len());
        self.packets.clear();
        &mut self.queues
    }
}

/// The bytes of each of `packets`.
fn in_order<'a>(
    queues: &'a tessa_underlay::Outbox,
    packets: &'a [(SocketAddr, Option<EndpointId>)],
) -> impl Iterator<Item = &'a [u8]> {
    let mut queues = BTreeMap::from_iter(queues.queued().map(|(route, it)| (route.remote, it)));
    let next = move |next_hop| queues.get_mut(next_hop).and_then(Iterator::next);
    packets.iter().map(|it| &it.0).map(next).map(|it| it.expect("each packet has its bytes"))
}
