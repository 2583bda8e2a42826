//! Real engines on a made-up network, in virtual time.
//!
//! No router here sends a notice and no path server a link state, so senders have only their
//! receipts to go by. A seed fixes everything but the keys.

mod bound;
mod crowd;
mod machine;
mod network;
mod tangle;
mod trial;

use std::collections::{BTreeMap, HashMap};
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use bytes::Bytes;
use tessa_clock::{Mono, Now, Wall};
use tessa_path::Policy;
use tessa_trust::{Domain, TrustStore};
use tessa_wire::{IfId, IsdAs};

use self::machine::Machine;
pub use self::machine::Pace;
use self::network::Network;
pub use self::network::{Fault, Line, Link};
pub use self::trial::{Trial, Trouble, trial, trial_of};
use crate::directory::NoPaths;
use crate::{
    Address, EndpointOptions, Engine, Event, Request, RouteKey, Settled, SharedPath, Submission,
    Token,
};

const HOST: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::new(10, 0, 0, 2)), 31000);
const ROUTER: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::new(10, 0, 0, 1)), 30042);
const START: Now = Now { mono: Mono(1_000_000_000), wall: Wall::from_secs(1_800_000_000) };

/// Networks with one host and one endpoint each, and the history of their messages.
pub struct World {
    /// The virtual time.
    pub now: Now,
    /// What every host trusts.
    pub trust: TrustStore,
    /// Every message so far. Its place is its tag.
    pub messages: Vec<Record>,
    /// Whether applications acknowledge at once. If not, tokens gather in `unacknowledged`.
    pub prompt: bool,
    /// Deliveries that wait for their application.
    pub unacknowledged: Vec<(IsdAs, Token)>,
    /// Deliveries that match no message: each is a broken promise.
    pub strays: usize,
    /// The latest packet that each host has sent.
    pub last_packets: BTreeMap<IsdAs, Vec<u8>>,
    /// Every route that a host has asked for.
    pub routes: Vec<(IsdAs, RouteKey)>,
    /// When hosts asked for more paths. Nobody answers.
    pub pleas: Vec<Mono>,
    network: Network,
    domains: BTreeMap<u16, Domain>,
    hosts: BTreeMap<IsdAs, Machine>,
    /// The newest message with each [`fingerprint`].
    places: HashMap<Fingerprint, usize>,
    random: fastrand::Rng,
}

/// The history of one message.
#[derive(Clone, Debug)]
pub struct Record {
    /// The sender's and the receiver's network.
    pub ends: [IsdAs; 2],
    /// When it was submitted.
    pub submitted: Mono,
    /// Each time that the receiving application got it, intact.
    pub delivered: Vec<Mono>,
    /// How its send ended.
    pub settled: Option<Settled>,
    /// When each of its packets left, and on which path.
    pub packets: Vec<(Mono, SharedPath)>,
    /// When some of it first went again.
    pub resent_at: Option<Mono>,
    body: Bytes,
}

impl Record {
    /// The time to its delivery, if it was delivered exactly once.
    pub fn delay(&self) -> Option<Duration> {
        match self.delivered[..] {
            [at] => Some(at - self.submitted),
            _ => None,
        }
    }

    /// When its last packet over `link` left.
    pub fn last_use(&self, link: IfId) -> Option<Mono> {
        let crosses = |path: &SharedPath| path.hops().iter().any(|hop| hop.egress == link);
        self.packets.iter().filter(|(_, path)| crosses(path)).map(|&(at, _)| at).max()
    }
}

impl World {
    /// Joins networks by links, each given as its two ends and its delay in milliseconds.
    pub fn new(links: &[(IsdAs, IsdAs, u64)], seed: u64) -> World {
        let mut members: BTreeMap<u16, Vec<IsdAs>> = BTreeMap::new();
        for member in links.iter().flat_map(|&(a, b, _)| [a, b]) {
            let domain = members.entry(member.isd()).or_default();
            if !domain.contains(&member) {
                domain.push(member);
            }
        }
        let mut trust = TrustStore::new();
        let domains = members.into_iter().map(|(isd, members)| {
            let domain = Domain::with_members(&members[..1], &members[1..], START.wall);
            domain.add_to(&mut trust, START.wall).expect("a new domain verifies");
            (isd, domain)
        });
        let domains = domains.collect();
        let links = links.iter().map(|&(a, b, ms)| Link::new([a, b], Duration::from_millis(ms)));
        World {
            now: START,
            trust,
            messages: Vec::new(),
            prompt: true,
            unacknowledged: Vec::new(),
            strays: 0,
            last_packets: BTreeMap::new(),
            routes: Vec::new(),
            pleas: Vec::new(),
            network: Network::new(links.collect(), seed),
            domains,
            hosts: BTreeMap::new(),
            places: HashMap::new(),
            random: fastrand::Rng::with_seed(!seed),
        }
    }

    /// The address of the endpoint in `network`.
    pub fn address(network: IsdAs) -> Address {
        Address { isd_as: network, host: HOST, endpoint: 0 }
    }

    /// Starts the host of `network`, in place of one that runs there.
    pub fn start(&mut self, network: IsdAs, options: EndpointOptions) {
        self.start_as(network, network, options);
    }

    /// Starts a host in `network` whose endpoint key is signed by `signer`.
    pub fn start_as(&mut self, network: IsdAs, signer: IsdAs, options: EndpointOptions) {
        let signer_of = |member: IsdAs| self.domains[&member.isd()].signer(member);
        let mut engine = Engine::new(HOST, signer_of(network), self.random.u64(..));
        engine.set_signer(signer_of(signer), self.now);
        engine.set_routers((1..=self.network.links.len() as IfId).map(|id| (id, ROUTER)));
        engine.add_endpoint(options, self.now).expect("a new host has no endpoints");
        engine.trace(true);
        self.hosts.insert(network, Machine::new(engine));
    }

    /// Kills the host of `network`.
    pub fn stop(&mut self, network: IsdAs) {
        self.hosts.remove(&network);
    }

    /// Slows the host of `network` down.
    pub fn set_pace(&mut self, network: IsdAs, pace: Pace) {
        self.machine(network).pace = pace;
    }

    /// Has the host of `network` do nothing for `duration`.
    pub fn stall(&mut self, network: IsdAs, duration: Duration) {
        self.machine(network).busy_until = self.now.mono + duration;
    }

    fn machine(&mut self, network: IsdAs) -> &mut Machine {
        let machine = self.hosts.get_mut(&network).expect("the host was started");
        machine.due = Mono(0);
        machine
    }

    /// The running host of `network`.
    pub fn host(&mut self, network: IsdAs) -> &mut Engine {
        &mut self.machine(network).engine
    }

    /// The link with this number, counted from 1.
    pub fn link(&mut self, id: IfId) -> &mut Link {
        &mut self.network.links[usize::from(id) - 1]
    }

    /// Lets no path pass through `network`.
    pub fn no_transit(&mut self, network: IsdAs) {
        self.network.stubs.insert(network);
    }

    /// The fastest paths between two networks that `policy` allows.
    pub fn paths(&self, src: IsdAs, dst: IsdAs, policy: &Policy) -> Vec<crate::Path> {
        self.network.paths(src, dst, |hops| policy.check(hops).is_ok())
    }

    /// Hands a host a packet.
    pub fn inject(&mut self, network: IsdAs, packet: &[u8]) {
        if let Some(host) = self.hosts.get_mut(&network) {
            host.due = Mono(0);
            host.engine.receive(ROUTER, packet, &self.trust, self.now);
        }
    }

    /// Submits `len` random bytes, with 5 s to get there. Returns the message's place.
    pub fn send(&mut self, from: IsdAs, to: IsdAs, len: usize) -> usize {
        self.send_as(from, to, len, |_| {})
    }

    /// The same, with what `amend` changes in the submission.
    pub fn send_as(
        &mut self,
        from: IsdAs,
        to: IsdAs,
        len: usize,
        amend: impl FnOnce(&mut Submission),
    ) -> usize {
        let mut body = vec![0; len];
        self.random.fill(&mut body);
        let (body, tag, now) = (Bytes::from(body), self.messages.len(), self.now);
        self.messages.push(Record {
            ends: [from, to],
            submitted: now.mono,
            delivered: Vec::new(),
            settled: None,
            packets: Vec::new(),
            resent_at: None,
            body: body.clone(),
        });
        self.places.insert(fingerprint([from, to], &body), tag);
        let mut submission = Submission::new(0, World::address(to), body);
        amend(&mut submission);
        self.host(from).submit(Submission { tag: tag as u64, ..submission }, now);
        tag
    }

    /// Lets `duration` pass.
    pub fn run(&mut self, duration: Duration) {
        let end = self.now.mono + duration;
        loop {
            while let Some((network, packet)) = self.network.next_arrival(self.now.mono) {
                if let Some(machine) = self.hosts.get_mut(&network) {
                    machine.deliver(packet);
                }
            }
            let mut hosts = std::mem::take(&mut self.hosts);
            for (&network, machine) in &mut hosts {
                if machine.next_round() <= self.now.mono {
                    machine.begin_round(&self.trust, self.now);
                    machine.due = self.serve(network, &mut machine.engine);
                }
            }
            let due = hosts.values().map(Machine::next_round).min();
            self.hosts = hosts;
            if self.now.mono >= end {
                return;
            }
            let next = due.unwrap_or(end).min(self.network.deadline()).min(end);
            self.now = self.now + (next - self.now.mono);
        }
    }

    /// Plays directory, application and socket to one host. Returns its next deadline.
    fn serve(&mut self, network: IsdAs, host: &mut Engine) -> Mono {
        let now = self.now;
        while let Some(request) = host.next_request() {
            self.pleas.extend(matches!(request, Request::More { .. }).then_some(now.mono));
            let Request::Want { route, dst, policy } = request else { continue };
            let found = match (policy.check_ends(network, dst), self.paths(network, dst, &policy)) {
                (Err(rejection), _) => Err(NoPaths::Policy(rejection)),
                (_, paths) if paths.is_empty() => Err(NoPaths::NoneExists(dst)),
                (_, paths) => Ok(paths.into()),
            };
            self.routes.push((network, route));
            host.set_paths(route, found, now);
        }
        self.take_events(network, host);
        host.flush(now, |_, packet| {
            packet.clone_into(self.last_packets.entry(network).or_default());
            self.network.put(now.mono, network, packet.to_vec());
        });
        self.take_events(network, host);
        host.deadline()
    }

    fn take_events(&mut self, network: IsdAs, host: &mut Engine) {
        while let Some(event) = host.next_event(self.now.mono) {
            match event {
                Event::Delivered(delivery) => {
                    let print = fingerprint([delivery.from.isd_as, network], &delivery.body);
                    let record = self.places.get(&print).map(|&place| &mut self.messages[place]);
                    match record.filter(|it| it.body == delivery.body) {
                        Some(record) => record.delivered.push(self.now.mono),
                        None => self.strays += 1,
                    }
                    if self.prompt {
                        host.acknowledge(delivery.token);
                    } else {
                        self.unacknowledged.push((network, delivery.token));
                    }
                }
                Event::Settled(settled) => {
                    let record = &mut self.messages[settled.tag as usize];
                    self.strays += usize::from(record.settled.replace(settled).is_some());
                }
                Event::Transmitted { tag, path, resend } => {
                    let record = &mut self.messages[tag as usize];
                    record.packets.push((self.now.mono, path));
                    record.resent_at = record.resent_at.or(resend.then_some(self.now.mono));
                }
                Event::Connected { .. } | Event::Directory(_) => {}
            }
        }
    }
}

type Fingerprint = ([IsdAs; 2], usize, Bytes);

/// Tells messages apart, whose bodies are random.
fn fingerprint(ends: [IsdAs; 2], body: &Bytes) -> Fingerprint {
    (ends, body.len(), body.slice(..body.len().min(16)))
}
