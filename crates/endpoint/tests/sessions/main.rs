//! What sessions promise: no late delivery, no doubt after a restart or a stop, no session beyond
//! its authority, and no member crowded out. Engines exchange packets directly, in virtual time.

mod authority;
mod calls;
mod chaos;
mod crowded;
mod labels;
mod lateness;
mod restarts;
mod sharing;
mod size;
mod stopping;

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use tessa_clock::{Mono, Now, Wall};
use tessa_endpoint::{
    Address, Delivery, EndpointOptions, Engine, Event, IsdAs, NotSent, Outcome, Path, Reply,
    Request, RouteKey, Settled, Submission, Unknown,
};
use tessa_path::PathHop;
use tessa_trust::{Domain, Signer, TrustStore};
use tessa_wire::{HopField, InfoField, Packet, RawPath};

const ALICE: IsdAs = IsdAs::new(1, 1);
const BOB: IsdAs = IsdAs::new(1, 2);
const MALLORY: IsdAs = IsdAs::new(1, 3);
/// The network that every path crosses.
const HUB: IsdAs = IsdAs::new(1, 99);
const HOST: SocketAddr =
    SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 31_000);
const START: Now = Now { mono: Mono::START, wall: Wall::from_secs(1_800_000_000) };
const SECOND: Duration = Duration::from_secs(1);
const ONE_WAY: Duration = Duration::from_millis(5);

fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// Members 1-1 to 1-12, each with one host at most.
struct Net {
    now: Now,
    domain: Domain,
    trust: TrustStore,
    hosts: BTreeMap<IsdAs, Host>,
    travelling: VecDeque<(Mono, Vec<u8>)>,
    settled: BTreeMap<u64, (Mono, Settled)>,
    sent: u64,
    /// Whether the hosts that start from now on answer calls.
    answers_calls: bool,
}

struct Host {
    engine: Engine,
    /// How far its wall clock is ahead.
    skew: Duration,
    application: Application,
    received: Vec<(Mono, Delivery)>,
    /// If set, the packets that it sends gather here and go nowhere.
    held: Option<Vec<Vec<u8>>>,
    /// The last that it has asked for.
    route: Option<RouteKey>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Application {
    Acknowledges,
    /// It takes messages, and the test answers them.
    Keeps,
    /// It reads no events, and lets no timer run.
    Stalls,
    /// The test reads its events.
    Lags,
}

/// An application that takes nothing, without its timers and with them.
const STALLS: [Application; 2] = [Application::Stalls, Application::Lags];

impl Net {
    fn new(running: &[IsdAs]) -> Net {
        let others: Vec<_> = (2..=12).map(|number| IsdAs::new(1, number)).collect();
        let (domain, mut trust) =
            (Domain::with_members(&[ALICE], &others, START.wall), TrustStore::new());
        domain.add_to(&mut trust, START.wall).unwrap();
        let (hosts, travelling, settled) = Default::default();
        let mut net = Net {
            now: START,
            domain,
            trust,
            hosts,
            travelling,
            settled,
            sent: 0,
            answers_calls: false,
        };
        running.iter().for_each(|&member| net.start(member));
        net
    }

    /// Alice and Bob, with a session from her to him.
    fn pair() -> Net {
        let mut net = Net::new(&[ALICE, BOB]);
        net.pay(ALICE, BOB);
        net.host(BOB).received.clear();
        net
    }

    /// Starts a host, in place of one that runs there.
    fn start(&mut self, member: IsdAs) {
        self.start_as(self.domain.signer(member));
    }

    fn start_as(&mut self, signer: Signer) {
        self.start_on(signer, None);
    }

    fn start_on(&mut self, signer: Signer, machine: Option<u32>) {
        let (member, mut engine) = (signer.isd_as(), Engine::new(HOST, signer, 1));
        machine.into_iter().for_each(|it| engine.set_machine(it));
        engine.set_routers([(1, HOST)]);
        engine.add_endpoint(self.options(), self.now).unwrap();
        let (skew, application) = (Duration::ZERO, Application::Acknowledges);
        self.hosts.insert(
            member,
            Host { engine, skew, application, received: Vec::new(), held: None, route: None },
        );
    }

    fn options(&self) -> EndpointOptions {
        EndpointOptions { answers_calls: self.answers_calls, ..Default::default() }
    }

    fn host(&mut self, member: IsdAs) -> &mut Host {
        self.hosts.get_mut(&member).unwrap()
    }

    /// Returns the message's tag.
    fn submit(&mut self, from: IsdAs, submission: Submission) -> u64 {
        self.sent += 1;
        let (tag, now) = (self.sent, self.now);
        self.host(from).engine.submit(Submission { tag, ..submission }, now);
        tag
    }

    fn send(&mut self, from: IsdAs, to: IsdAs, len: usize, timeout: Duration) -> u64 {
        self.submit(from, Submission { timeout, ..Submission::new(0, address(to), vec![7; len]) })
    }

    /// Sends a payment, which must be acknowledged within 100 ms.
    #[track_caller]
    fn pay(&mut self, from: IsdAs, to: IsdAs) {
        let tag = self.send(from, to, 256, 5 * SECOND);
        self.run(ms(100));
        assert_eq!(self.outcome(tag), Outcome::Acknowledged);
    }

    #[track_caller]
    fn outcome(&self, tag: u64) -> Outcome {
        self.settled.get(&tag).expect("the send has ended").1.outcome.clone()
    }

    /// Sends on the packets that were held, and holds no more.
    fn release(&mut self, member: IsdAs) {
        let (held, at) = (self.host(member).held.take().unwrap(), self.now.mono + ONE_WAY);
        self.travelling.extend(held.into_iter().map(|packet| (at, packet)));
    }

    fn run(&mut self, time: Duration) {
        for _ in 0..time.as_millis() {
            self.step();
            self.now = self.now + ms(1);
        }
    }

    fn step(&mut self) {
        let clock = |host: &Host| Now { wall: self.now.wall + host.skew, ..self.now };
        self.trust.tick(self.now.wall);
        while let Some((_, packet)) = self.travelling.pop_front_if(|it| it.0 <= self.now.mono) {
            if let Some(host) =
                self.hosts.get_mut(&Packet::parse(&packet[..]).unwrap().dst_isd_as())
            {
                host.engine.receive(HOST, &packet, &self.trust, clock(host));
            }
        }
        for (&member, host) in &mut self.hosts {
            let now = clock(host);
            host.engine.follow_trust(&self.trust, now);
            if host.application != Application::Stalls {
                host.engine.advance(now);
            }
            while let Some(request) = host.engine.next_request() {
                if let Request::Want { route, dst, .. } = request {
                    host.route = Some(route);
                    host.engine.set_paths(route, Ok([path(member, dst)].into()), now);
                }
            }
            while !matches!(host.application, Application::Stalls | Application::Lags)
                && let Some(event) = host.engine.next_event(now.mono)
            {
                match event {
                    Event::Delivered(delivery) => {
                        if host.application == Application::Acknowledges {
                            host.engine.acknowledge(delivery.token);
                        }
                        host.received.push((now.mono, delivery));
                    }
                    Event::Settled(it) => {
                        assert!(self.settled.insert(it.tag, (now.mono, it)).is_none())
                    }
                    _ => {}
                }
            }
            host.engine.flush(now, |_, packet| match &mut host.held {
                Some(held) => held.push(packet.to_vec()),
                None => self.travelling.push_back((now.mono + ONE_WAY, packet.to_vec())),
            });
        }
    }
}

/// Any 513 calls in a row get every length.
fn reply_for(tag: u64) -> Reply {
    let mut bytes = vec![0; tag as usize % (tessa_endpoint::MAX_REPLY + 1)];
    fastrand::Rng::with_seed(tag).fill(&mut bytes);
    Reply::new(&bytes).unwrap()
}

fn address(member: IsdAs) -> Address {
    Address { isd_as: member, host: HOST, endpoint: 0 }
}

fn path(src: IsdAs, dst: IsdAs) -> Path {
    path_with(src, dst, [0; 6])
}

fn path_with(src: IsdAs, dst: IsdAs, mac: [u8; 6]) -> Path {
    let hops = [(src, 0, 1), (HUB, src.0 as u16, dst.0 as u16), (dst, 1, 0)]
        .map(|(isd_as, ingress, egress)| PathHop { isd_as, ingress, egress });
    let fields = hops.map(|hop| HopField::new(63, hop.ingress, hop.egress, mac));
    let raw = RawPath::scion(&[(InfoField { cons_dir: true, ..InfoField::default() }, fields)]);
    Path::new(&hops, raw.unwrap(), Wall::NEVER, 1472, ONE_WAY)
}
