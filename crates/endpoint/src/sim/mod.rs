//! Real engines on a made-up network, in virtual time.
//!
//! In a [`World::new`], no router sends a notice and no path server a link state, so senders have only
//! their receipts to go by. [`World::start_routers`] adds the real routers' cores, and a [`Workload`]
//! plays one of the lab's scenarios on them. A seed fixes everything but the keys.

mod bound;
mod carriers;
mod crowd;
mod directory;
mod hash;
mod host;
mod machine;
mod mixed;
mod network;
mod node;
mod parallel;
mod paths;
mod play;
mod processor;
mod router;
mod tangle;
mod traffic;
mod trial;
mod workload;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use bytes::Bytes;
use tessa_clock::{Mono, Now, Wall};
use tessa_path::Policy;
use tessa_trust::{Domain, TrustStore};
use tessa_wire::{IfId, IsdAs};

use self::directory::Directory;
pub use self::hash::Kind;
use self::hash::RunHash;
use self::host::Host;
use self::machine::Machines;
pub use self::mixed::mixed;
use self::network::Network;
pub use self::network::{Fault, Line, Link};
pub use self::node::Pace;
use self::node::{Node, NodeId, Nodes};
pub use self::parallel::on_all_cores;
use self::processor::{Cores, Processor};
pub use self::router::Make;
use self::router::Router;
pub use self::trial::{Trial, Trouble, trial, trial_of};
pub use self::workload::{Class, Figure, Figures, Fleet, Setting, Workload};
use crate::{
    Address, EndpointOptions, Engine, Outcome, RouteKey, Settled, SharedPath, Stats, Submission,
    Token,
};

const HOST: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::new(10, 0, 0, 2)), 31000);
const ROUTER: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::new(10, 0, 0, 1)), 30042);
const START: Now = Now { mono: Mono(1_000_000_000), wall: Wall::from_secs(1_800_000_000) };

/// Networks with one host each, and the history of their messages.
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
    /// Where real routers run.
    directory: Option<Directory>,
    nodes: Nodes,
    machines: Machines,
    /// By node: its network, and what it runs.
    programs: Vec<(IsdAs, Program)>,
    /// The node at each address inside a network.
    addresses: BTreeMap<(IsdAs, SocketAddr), NodeId>,
    /// The link states on their way: when each reaches which host, and whether its end of a link is down.
    link_states: BTreeSet<(Mono, NodeId, (IsdAs, IfId), bool)>,
    /// What a host spends on a link state.
    link_state_cost: Duration,
    /// The newest message with each [`fingerprint`].
    places: HashMap<Fingerprint, usize>,
    random: fastrand::Rng,
    hash: RunHash,
}

enum Program {
    Host(Box<Host>),
    Router(Box<Router>),
    /// It reads and sends nothing: it has been killed, or is other work.
    Nothing,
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
    /// How many of its packets were resends or copies.
    pub repeats: usize,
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

    /// Checks that its send has ended, with an outcome that is true.
    pub fn check_outcome(&self) -> Result<(), String> {
        match (self.settled.as_ref().map(|it| &it.outcome), self.delivered.len()) {
            (Some(Outcome::Acknowledged), 1)
            | (Some(Outcome::NotSent(_)), 0)
            | (Some(Outcome::Unknown(_)), 0 | 1) => Ok(()),
            (outcome, times) => {
                Err(format!("a message was delivered {times} times and ended {outcome:?}"))
            }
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
        let links = links.iter().map(|&(a, b, ms)| Link::new([a, b], Duration::from_millis(ms)));
        World::of(links.collect(), seed)
    }

    /// The same from whole links.
    pub fn of(links: Vec<Link>, seed: u64) -> World {
        let mut members: BTreeMap<u16, Vec<IsdAs>> = BTreeMap::new();
        for member in links.iter().flat_map(|link| link.ends) {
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
            network: Network::new(links, seed),
            domains,
            directory: None,
            nodes: Nodes::default(),
            machines: Machines::default(),
            programs: Vec::new(),
            addresses: BTreeMap::new(),
            link_states: BTreeSet::new(),
            link_state_cost: Duration::ZERO,
            places: HashMap::new(),
            random: fastrand::Rng::with_seed(!seed),
            hash: RunHash::default(),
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
        let number = |link: &Link| link.side_of(network).map_or(0, |side| link.routers[side]);
        engine.set_routers((1..).zip(self.network.links.iter().map(number).map(router::address)));
        engine.add_endpoint(options, self.now).expect("a new host has no endpoints");
        engine.fix_credential_length(self.now);
        engine.trace(true);
        self.launch(network, HOST, Program::Host(Host::new(engine).into()));
    }

    /// Starts the real routers of `network`, in place of any that run there. Once one network has them,
    /// all need them.
    pub fn start_routers(&mut self, network: IsdAs, make: Make) {
        self.network.has_routers = true;
        self.directory.get_or_insert_with(|| Directory::new(&self.network));
        for router in Router::of(network, &self.network.links, make, self.now) {
            self.launch(network, router.addr, Program::Router(router.into()));
        }
    }

    fn launch(&mut self, network: IsdAs, addr: SocketAddr, program: Program) {
        let (is_router, due) = (matches!(program, Program::Router(_)), self.now.mono);
        let id = self.nodes.add(Node::new(is_router, due));
        self.programs.push((network, program));
        if let Some(earlier) = self.addresses.insert((network, addr), id) {
            self.programs[earlier].1 = Program::Nothing;
        }
    }

    /// Kills the host of `network`.
    pub fn stop(&mut self, network: IsdAs) {
        if let Some(id) = self.addresses.remove(&(network, HOST)) {
            self.programs[id].1 = Program::Nothing;
        }
    }

    /// Slows the host of `network` down.
    pub fn set_pace(&mut self, network: IsdAs, pace: Pace) {
        let id = self.wake(network);
        self.nodes.change(id, |node| node.pace = pace);
    }

    /// Has the host of `network` do nothing for `duration`.
    pub fn stall(&mut self, network: IsdAs, duration: Duration) {
        let (id, until) = (self.wake(network), self.now.mono + duration);
        self.nodes.change(id, |node| node.stalled_until = until);
    }

    /// Has `nodes` share a new processor, and returns its place. One that is in a round moves after it.
    fn add_processor(&mut self, cores: Cores, nodes: impl IntoIterator<Item = NodeId>) -> usize {
        let place = self.nodes.processors.len();
        self.nodes.processors.push(Processor::new(cores, self.now.mono));
        nodes.into_iter().for_each(|id| self.nodes.change(id, |node| node.processor = Some(place)));
        place
    }

    /// Has the host of `network` play a round as soon as it can.
    fn wake(&mut self, network: IsdAs) -> NodeId {
        let id = *self.addresses.get(&(network, HOST)).expect("the host was started");
        self.nodes.change(id, |node| node.due = node.due.min(self.now.mono));
        id
    }

    fn running(&mut self, network: IsdAs) -> &mut Host {
        let id = self.wake(network);
        let Program::Host(host) = &mut self.programs[id].1 else { unreachable!("it is a host") };
        host
    }

    /// The running host of `network`.
    pub fn host(&mut self, network: IsdAs) -> &mut Engine {
        &mut self.running(network).engine
    }

    /// The sum of one counter over all running hosts.
    pub fn count(&self, counter: impl Fn(Stats) -> u64) -> u64 {
        let of =
            |it: &Program| if let Program::Host(it) = it { counter(it.engine.stats()) } else { 0 };
        self.programs.iter().map(|it| of(&it.1)).sum()
    }

    /// The link with this number, counted from 1.
    pub fn link(&mut self, id: IfId) -> &mut Link {
        &mut self.network.links[usize::from(id) - 1]
    }

    /// Lets no path pass through `network`.
    pub fn no_transit(&mut self, network: IsdAs) {
        self.network.stubs.insert(network);
    }

    /// The fastest paths between two networks that `policy` allows, where no real routers run.
    pub fn paths(&self, src: IsdAs, dst: IsdAs, policy: &Policy) -> Vec<crate::Path> {
        self.network.paths(src, dst, |hops| policy.check(hops).is_ok())
    }

    /// Hands a host a packet.
    pub fn inject(&mut self, network: IsdAs, packet: &[u8]) {
        if let Some(&id) = self.addresses.get(&(network, HOST))
            && let Program::Host(host) = &mut self.programs[id].1
        {
            host.engine.receive(ROUTER, packet, &self.trust, self.now);
            self.wake(network);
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
        let mut submission = Submission::new(0, World::address(to), body);
        amend(&mut submission);
        self.submit(from, submission)
    }

    /// Submits a message whose first 16 bytes and length no other between its networks has.
    fn submit(&mut self, from: IsdAs, mut submission: Submission) -> usize {
        let (ends, place, now) = ([from, submission.to.isd_as], self.messages.len(), self.now);
        self.messages.push(Record {
            ends,
            submitted: now.mono,
            delivered: Vec::new(),
            settled: None,
            packets: Vec::new(),
            resent_at: None,
            repeats: 0,
            body: submission.body.clone(),
        });
        self.places.insert(fingerprint(ends, &submission.body), place);
        submission.tag = place as u64;
        let id = self.wake(from);
        if self.nodes.processor_of(id).is_some() {
            let deadline = now.mono + submission.timeout;
            self.running(from).submissions.push((submission, deadline));
        } else {
            self.host(from).submit(submission, now);
        }
        place
    }
}

type Fingerprint = ([IsdAs; 2], usize, Bytes);

/// Tells messages apart, whose bodies are random.
fn fingerprint(ends: [IsdAs; 2], body: &Bytes) -> Fingerprint {
    (ends, body.len(), body.slice(..body.len().min(16)))
}
