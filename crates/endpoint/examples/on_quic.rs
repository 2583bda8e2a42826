//! Messages on QUIC against messages on the engine: two hosts, 2,000 flows, in virtual time.
//!
//! `cargo run --release -p tessa-endpoint --example on_quic -- quic|light RATE SEED`
//!
//! On QUIC a flow is a connection and a message is a stream, whose other direction carries the
//! acknowledgement. Both run inside SCION headers, 50 ms each way. In the last seconds everything
//! is dropped for 120 ms, as from a cut until a notice arrives.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap, HashMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use quinn_proto as quic;
use quinn_proto::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use tessa_clock::{Mono, Now, Wall};
use tessa_endpoint::{Address, Engine, Event, IsdAs, Path, Request, Submission};
use tessa_trust::{Domain, TrustStore};
use tessa_wire::{Header, Packet, RawPath, ScionAddr};

const FLOWS: usize = 2000;
const NETWORK: IsdAs = IsdAs::new(1, 1);
const WALL: Wall = Wall::from_secs(1_800_000_000);
const TICK: Duration = Duration::from_millis(4);

fn socket(side: usize) -> SocketAddr {
    SocketAddr::from(([10, 0, 0, 1 + side as u8], 31000))
}

trait Transport {
    fn connect(&mut self, flow: usize, now: Now);
    fn send(&mut self, flow: usize, body: Bytes, now: Now);
    fn receive(&mut self, packet: &[u8], now: Now);
    fn poll(&mut self, now: Now, packets: &mut Vec<Vec<u8>>, delivered: &mut Vec<Bytes>);
}

struct Light(Engine, TrustStore, usize);

impl Transport for Light {
    fn connect(&mut self, flow: usize, now: Now) {
        let to = Address { isd_as: NETWORK, host: socket(1), endpoint: (flow / 100) as u16 };
        self.0.connect((flow % 100) as u16, to, Duration::from_secs(5), now);
    }

    fn send(&mut self, flow: usize, body: Bytes, now: Now) {
        let to = Address { isd_as: NETWORK, host: socket(1), endpoint: (flow / 100) as u16 };
        let (from, timeout) = ((flow % 100) as u16, Duration::from_secs(5));
        self.0.submit(Submission { from, to, body, tag: 0, timeout }, now);
    }

    fn receive(&mut self, packet: &[u8], now: Now) {
        self.0.receive(socket(1 - self.2), packet, &self.1, now);
    }

    fn poll(&mut self, now: Now, packets: &mut Vec<Vec<u8>>, delivered: &mut Vec<Bytes>) {
        self.0.advance(now);
        while let Some(Request::Want { route, .. }) = self.0.next_request() {
            self.0.set_paths(route, Ok([Path::local(NETWORK, 1472)].into()), now);
        }
        while let Some(event) = self.0.next_event() {
            if let Event::Delivered(delivery) = event {
                self.0.acknowledge(delivery.token);
                delivered.push(delivery.body);
            }
        }
        self.0.flush(now, |_, packet| packets.push(packet.to_vec()));
    }
}

struct Quic {
    side: usize,
    origin: Instant,
    endpoint: quic::Endpoint,
    client: quic::ClientConfig,
    connections: Vec<(quic::Connection, Option<Instant>)>,
    timers: BinaryHeap<Reverse<(Instant, usize)>>,
    dirty: BTreeSet<usize>,
    partial: HashMap<(usize, quic::StreamId), Vec<u8>>,
    buffer: Vec<u8>,
}

impl Quic {
    fn new(side: usize) -> Quic {
        let tls = tessa_rpc::tls::SiblingTls::new(&[7; 32]).unwrap();
        let mut transport = quic::TransportConfig::default();
        transport.initial_mtu(1428).mtu_discovery_config(None).max_idle_timeout(None);
        transport.max_concurrent_uni_streams(0u8.into()).max_concurrent_bidi_streams(32u8.into());
        transport.initial_rtt(Duration::from_millis(100));
        let transport = Arc::new(transport);
        let crypto = QuicServerConfig::try_from(tls.acceptor.config().clone()).unwrap();
        let mut server = quic::ServerConfig::with_crypto(Arc::new(crypto));
        server.transport_config(transport.clone());
        let crypto = QuicClientConfig::try_from(tls.connector.config().clone()).unwrap();
        let mut client = quic::ClientConfig::new(Arc::new(crypto));
        client.transport_config(transport);
        Quic {
            side,
            origin: Instant::now(),
            endpoint: quic::Endpoint::new(Default::default(), Some(Arc::new(server)), false, None),
            client,
            connections: Vec::new(),
            timers: BinaryHeap::new(),
            dirty: BTreeSet::new(),
            partial: HashMap::new(),
            buffer: Vec::new(),
        }
    }

    fn at(&self, now: Now) -> Instant {
        self.origin + Duration::from_nanos(now.mono.0)
    }

    fn read(&mut self, flow: usize, id: quic::StreamId, delivered: &mut Vec<Bytes>) {
        let connection = &mut self.connections[flow].0;
        let mut stream = connection.recv_stream(id);
        let Ok(mut chunks) = stream.read(true) else { return };
        let mut body = self.partial.remove(&(flow, id)).unwrap_or_default();
        let is_whole = loop {
            match chunks.next(usize::MAX) {
                Ok(Some(chunk)) => body.extend_from_slice(&chunk.bytes),
                Ok(None) => break true,
                Err(_) => break false,
            }
        };
        let _ = chunks.finalize();
        if !is_whole {
            self.partial.insert((flow, id), body);
        } else if self.side == 1 {
            delivered.push(body.into());
            connection.send_stream(id).finish().unwrap();
        }
    }
}

impl Transport for Quic {
    fn connect(&mut self, flow: usize, now: Now) {
        let dialled = self.endpoint.connect(self.at(now), self.client.clone(), socket(1), "tessa");
        self.connections.push((dialled.unwrap().1, None));
        self.dirty.insert(flow);
    }

    fn send(&mut self, flow: usize, body: Bytes, _: Now) {
        let connection = &mut self.connections[flow].0;
        let id = connection.streams().open(quic::Dir::Bi).unwrap();
        connection.send_stream(id).write_chunks(&mut [body]).unwrap();
        connection.send_stream(id).finish().unwrap();
        self.dirty.insert(flow);
    }

    fn receive(&mut self, packet: &[u8], now: Now) {
        let (now, from) = (self.at(now), socket(1 - self.side));
        let data = BytesMut::from(Packet::parse(packet).unwrap().udp().unwrap().payload);
        match self.endpoint.handle(now, from, None, None, data, &mut self.buffer) {
            Some(quic::DatagramEvent::ConnectionEvent(handle, event)) => {
                self.connections[handle.0].0.handle_event(event);
                self.dirty.insert(handle.0);
            }
            Some(quic::DatagramEvent::NewConnection(incoming)) => {
                let accepted = self.endpoint.accept(incoming, now, &mut self.buffer, None).unwrap();
                self.connections.push((accepted.1, None));
                self.dirty.insert(accepted.0.0);
            }
            _ => {}
        }
    }

    fn poll(&mut self, now: Now, packets: &mut Vec<Vec<u8>>, delivered: &mut Vec<Bytes>) {
        let now = self.at(now);
        while let Some(&Reverse((at, flow))) = self.timers.peek().filter(|it| it.0.0 <= now) {
            self.timers.pop();
            if self.connections[flow].1 == Some(at) {
                self.connections[flow].1 = None;
                self.connections[flow].0.handle_timeout(now);
                self.dirty.insert(flow);
            }
        }
        let [src, dst] = [self.side, 1 - self.side].map(|it| ScionAddr::new(NETWORK, socket(it)));
        for flow in std::mem::take(&mut self.dirty) {
            while let Some(event) = self.connections[flow].0.poll_endpoint_events() {
                if let Some(reply) = self.endpoint.handle_event(quic::ConnectionHandle(flow), event)
                {
                    self.connections[flow].0.handle_event(reply);
                }
            }
            while let Some(event) = self.connections[flow].0.poll() {
                if let quic::Event::Stream(quic::StreamEvent::Readable { id }) = event {
                    self.read(flow, id, delivered);
                }
            }
            while let Some(id) = self.connections[flow].0.streams().accept(quic::Dir::Bi) {
                self.read(flow, id, delivered);
            }
            let (connection, timer) = &mut self.connections[flow];
            self.buffer.clear();
            while connection.poll_transmit(now, 1, &mut self.buffer).is_some() {
                let mut packet = Vec::with_capacity(self.buffer.len() + 64);
                Header::new(src, dst, &RawPath::empty()).write_udp(&mut packet, &self.buffer);
                packets.push(packet);
                self.buffer.clear();
            }
            let due = connection.poll_timeout();
            if std::mem::replace(timer, due) != due {
                self.timers.extend(due.map(|at| Reverse((at, flow))));
            }
        }
    }
}

struct Bench {
    hosts: [Box<dyn Transport>; 2],
    wire: VecDeque<(Mono, usize, Vec<u8>)>,
    now: Now,
    random: fastrand::Rng,
}

impl Bench {
    /// Sends for `ticks`, then waits as long as `drain`. Prints the cost of each of `units`.
    fn phase(&mut self, name: &str, rate: f64, ticks: u32, dark: std::ops::Range<u32>) {
        let (began, mut sent, mut delays, mut packets, mut bytes) = (cpu(), 0, Vec::new(), 0, 0);
        for tick in 0..ticks + 500 {
            self.now = self.now + TICK;
            if rate == 0.0 && tick < 500 {
                (0..4).for_each(|it| self.hosts[0].connect(tick as usize * 4 + it, self.now));
            }
            for _ in 0..if tick < ticks { (rate * TICK.as_secs_f64()) as usize } else { 0 } {
                let len = match self.random.u32(..10_000) {
                    ..7500 => 256,
                    7500..9000 => 1028,
                    9000..9995 => 2425,
                    _ => 21_345,
                };
                let mut body = vec![len as u8; len];
                body[..8].copy_from_slice(&self.now.mono.0.to_be_bytes());
                self.hosts[0].send(self.random.usize(..FLOWS), body.into(), self.now);
                sent += 1;
            }
            while let Some((_, to, packet)) = self.wire.pop_front_if(|it| it.0 <= self.now.mono) {
                self.hosts[to].receive(&packet, self.now);
            }
            for (side, host) in self.hosts.iter_mut().enumerate() {
                let (mut out, mut delivered) = (Vec::new(), Vec::new());
                host.poll(self.now, &mut out, &mut delivered);
                for body in delivered {
                    assert_eq!(body[body.len() - 1], body.len() as u8);
                    delays.push(
                        self.now.mono - Mono(u64::from_be_bytes(body[..8].try_into().unwrap())),
                    );
                }
                (packets, bytes) =
                    (packets + out.len(), bytes + out.iter().map(Vec::len).sum::<usize>());
                let at = self.now.mono + Duration::from_millis(50);
                self.wire.extend(
                    out.into_iter().filter(|_| !dark.contains(&tick)).map(|it| (at, 1 - side, it)),
                );
            }
        }
        assert_eq!(delays.len(), sent);
        let each = if sent == 0 { FLOWS } else { sent } as f64;
        println!(
            "{name:<10} {:7.2} us, {:5.2} packets and {:6.0} bytes each; worst delay {:?}; {} KiB a flow",
            (cpu() - began).as_secs_f64() * 1e6 / each,
            packets as f64 / each,
            bytes as f64 / each,
            delays.iter().max().unwrap_or(&Duration::ZERO),
            resident_kib() / FLOWS,
        );
    }
}

fn cpu() -> Duration {
    nix::time::clock_gettime(nix::time::ClockId::CLOCK_THREAD_CPUTIME_ID).unwrap().into()
}

fn resident_kib() -> usize {
    let statm = std::fs::read_to_string("/proc/self/statm").unwrap();
    let pages: Vec<usize> = statm.split_whitespace().map(|it| it.parse().unwrap()).collect();
    (pages[1] - pages[2]) * 4
}

fn main() {
    let args: Vec<_> = std::env::args().collect();
    let now = Now { mono: Mono(1_000_000_000), wall: WALL };
    let domain = Domain::with_members(&[NETWORK], &[], WALL);
    let hosts = [0, 1].map(|side| -> Box<dyn Transport> {
        if args[1] == "quic" {
            return Box::new(Quic::new(side));
        }
        let (mut engine, mut trust) =
            (Engine::new(socket(side), domain.signer(NETWORK), 1), TrustStore::new());
        domain.add_to(&mut trust, WALL).unwrap();
        (0..100).for_each(|_| _ = engine.add_endpoint(Default::default(), now));
        Box::new(Light(engine, trust, side))
    });
    let (rate, random) =
        (args[2].parse().unwrap(), fastrand::Rng::with_seed(args[3].parse().unwrap()));
    let mut bench = Bench { hosts, wire: VecDeque::new(), now, random };
    bench.phase("handshake", 0.0, 500, 0..0);
    bench.phase("messages", rate, 7500, 0..0);
    bench.phase("outage", rate, 500, 100..130);
}
