//! Virtual time, and the processes that live in it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tessa_clock::{Mono, Now, Wall};
use tessa_config::Member;
use tessa_control::{Owed, Replica};
use tessa_endpoint::directory;
use tessa_path::{Segment, SegmentId, Version};
use tessa_proto::tessa::envelope::Body;
use tessa_rpc::Peer;
use tessa_store::Shelf;
use tessa_trust::{Chain, Domain};
use tessa_wire::{Isd, IsdAs};

use super::disk::Disk;
use super::hosts::Host;
use super::links::Links;
use super::transport::{ConnectionId, Dial, Transport};
use super::{Blueprint, Effort};

/// A process takes this long to get round to its input, so inputs that come together share a poll.
const REACTION: Duration = Duration::from_micros(50);

/// A replica or a host. Replicas come first, member by member.
pub type NodeId = usize;

/// A whole network at one moment.
pub struct World {
    /// What it was built from.
    pub blueprint: Arc<Blueprint>,
    /// What replicas have sent to other members, once [`World::measure_traffic`] was called.
    pub traffic: Option<Traffic>,
    /// What replicas have done.
    pub effort: Effort,
    pub(super) nodes: Vec<Node>,
    /// Each member's replicas.
    pub(super) replicas_of: Vec<Range<NodeId>>,
    pub(super) changed_folders: BTreeMap<usize, Member>,
    /// The domains that have had a rollover.
    pub(super) rolled: BTreeMap<Isd, Domain>,
    pub(super) links: Links,
    pub(super) transport: Transport,
    pub(super) rng: fastrand::Rng,
    pub(super) observations: VecDeque<Observation>,
    seed: u64,
    elapsed: Duration,
    /// When, in which order, and where in `happenings`.
    agenda: BinaryHeap<Reverse<(Duration, u64, usize)>>,
    happenings: Vec<Option<Happening>>,
    free: Vec<usize>,
    scheduled: u64,
    /// Of every message and disk write, and its time.
    trace: DefaultHasher,
}

/// Messages and their bytes, by protocol.
pub type Traffic = BTreeMap<&'static str, (u64, u64)>;

/// What a checker may see.
#[derive(Debug)]
pub enum Observation {
    /// A registrant was told that this member's replicas have saved a segment.
    Saved(IsdAs, Shelf, Segment),
    /// A replica has learnt that a registrant has withdrawn a segment, up to this version.
    Withdrawn(SegmentId, Version),
    /// A host's directory has news.
    Directory(NodeId, directory::Event),
}

pub(super) struct Node {
    pub member: usize,
    pub process: Process,
    /// Counts its starts, so that nothing meant for an earlier one reaches it.
    pub life: u32,
    pub started_at: Duration,
    /// When a [`Fault::Stop`](super::Fault::Stop) began.
    pub stopped_at: Option<Duration>,
    pub clock_offset_ns: i64,
    pub isolated: bool,
    pub withholds: bool,
    pub hides_link_states: bool,
    pub skips_map: bool,
    pub keeps_to_own: bool,
    /// What has arrived during a pause. `None` while it runs.
    pub backlog: Option<Vec<Input>>,
    /// That pause is only the worker's.
    pub door_runs: bool,
    pub owed: Owed,
    /// When the door has asked to be run, by the node's clock.
    pub door_due: Mono,
    /// How often its worker has been woken.
    pub worker_turns: u64,
    /// How many turns in a row have asked for the next at once.
    pub restless_turns: u32,
    pub wake_at: Duration,
    pub disk: Disk,
    pub identity: Option<Chain>,
    pub connections: BTreeMap<Peer, (ConnectionId, usize)>,
    pub dials: BTreeMap<Peer, Dial>,
    /// By member, the replica after the last that was silent. A new dial begins there.
    pub first_called: BTreeMap<usize, usize>,
}

impl Node {
    pub fn reads(&self) -> bool {
        self.backlog.is_none() || self.door_runs
    }
}

pub(super) enum Process {
    Dead,
    Replica(Box<Replica>),
    Host(Box<Host>),
}

pub(super) enum Happening {
    /// Reaches this node, if it is still in this life.
    Input(NodeId, u32, Input),
    Wake(NodeId),
    /// The write that this node submitted in this life has ended.
    DiskDone(NodeId, u32),
    /// The transport looks at a connection that is held up.
    Tend(ConnectionId),
    /// The router at this link end looks at its keepalives.
    Keepalive(usize),
}

pub(super) enum Input {
    Attempt(Peer),
    Opened(ConnectionId, usize),
    Message(ConnectionId, Peer, Box<Body>),
    /// The same, which the door read then.
    Read(ConnectionId, Peer, Box<Body>, Mono),
    Closed(ConnectionId, Peer),
    Router(usize, Vec<u8>),
    /// From another member's host, with the link ends that it has left by.
    Question(NodeId, Vec<usize>, Vec<u8>),
    Answer(Vec<u8>),
    Written(bool),
}

impl World {
    /// Starts every replica from an empty disk, each within the first 100 ms.
    pub fn new(blueprint: &Arc<Blueprint>, seed: u64) -> World {
        // Every replica checks the same signatures.
        tessa_trust::remember_signatures();
        let mut world = World {
            blueprint: Arc::clone(blueprint),
            traffic: None,
            effort: Effort::default(),
            nodes: Vec::new(),
            replicas_of: Vec::new(),
            changed_folders: BTreeMap::new(),
            rolled: BTreeMap::new(),
            links: Links::new(blueprint),
            transport: Transport::default(),
            rng: fastrand::Rng::with_seed(seed),
            observations: VecDeque::new(),
            seed,
            elapsed: Duration::ZERO,
            agenda: BinaryHeap::new(),
            happenings: Vec::new(),
            free: Vec::new(),
            scheduled: 0,
            trace: DefaultHasher::new(),
        };
        for (index, member) in blueprint.members.iter().enumerate() {
            let first = world.nodes.len();
            for _ in &member.topology.replicas {
                world.add_node(index);
            }
            world.replicas_of.push(first..world.nodes.len());
        }
        (0..world.nodes.len()).for_each(|node| world.start_replica(node));
        world
    }

    /// Counts what members send each other from now on, in [`World::traffic`].
    pub fn measure_traffic(&mut self) {
        self.traffic = Some(Traffic::new());
    }

    /// Stops keeping the disks' contents, which saves memory in a run without restarts.
    pub fn forget_disks(&mut self) {
        self.nodes.iter_mut().for_each(|node| node.disk.forgetful = true);
    }

    /// The virtual time since the start.
    pub fn elapsed(&self) -> Duration {
        self.elapsed
    }

    /// The true time.
    pub fn wall(&self) -> Wall {
        Blueprint::START + self.elapsed
    }

    /// A digest of all that nodes have sent and written so far, and when.
    pub fn trace(&self) -> u64 {
        self.trace.finish()
    }

    pub(super) fn add_to_trace(&mut self, node: NodeId, bytes: &[u8]) {
        (self.elapsed, self.scheduled, node, bytes).hash(&mut self.trace);
    }

    /// What a node's clocks show.
    pub fn now(&self, node: NodeId) -> Now {
        let node = &self.nodes[node];
        let wall = Wall(self.wall().0.saturating_add_signed(node.clock_offset_ns));
        Now { mono: Mono::START + (self.elapsed - node.started_at), wall }
    }

    /// A member's replicas.
    pub fn replicas_of(&self, isd_as: IsdAs) -> Range<NodeId> {
        self.replicas_of[self.blueprint.member_index(isd_as)].clone()
    }

    /// All replicas.
    pub fn replicas(&self) -> Range<NodeId> {
        0..self.replicas_of.last().map_or(0, |last| last.end)
    }

    /// The member that a node belongs to.
    pub fn isd_as(&self, node: NodeId) -> IsdAs {
        self.blueprint.members[self.nodes[node].member].topology.isd_as
    }

    /// Runs for `duration`, and drops what could be observed.
    pub fn run_for(&mut self, duration: Duration) {
        let until = self.elapsed + duration;
        while self.next_observation(until).is_some() {}
    }

    /// Runs until there is something to observe, or until `until` has elapsed.
    pub fn next_observation(&mut self, until: Duration) -> Option<Observation> {
        while self.observations.is_empty() {
            let Some(&Reverse((at, _, place))) =
                self.agenda.peek().filter(|next| next.0.0 <= until)
            else {
                self.elapsed = self.elapsed.max(until);
                break;
            };
            self.agenda.pop();
            self.elapsed = at;
            self.free.push(place);
            match self.happenings[place].take().expect("the agenda names only full places") {
                Happening::Input(node, life, input) if self.nodes[node].life == life => {
                    self.give(node, input)
                }
                Happening::DiskDone(node, life) if self.nodes[node].life == life => {
                    self.finish_write(node)
                }
                Happening::Wake(node) if self.nodes[node].wake_at == at => self.poll(node),
                Happening::Input(..) | Happening::DiskDone(..) | Happening::Wake(_) => {}
                Happening::Tend(connection) => self.tend(connection),
                Happening::Keepalive(slot) => self.judge_link(slot),
            }
        }
        self.observations.pop_front()
    }

    pub(super) fn add_node(&mut self, member: usize) -> NodeId {
        self.nodes.push(Node {
            member,
            process: Process::Dead,
            life: 0,
            started_at: self.elapsed,
            stopped_at: None,
            clock_offset_ns: self.rng.i64(-5_000_000..5_000_000),
            isolated: false,
            withholds: false,
            hides_link_states: false,
            skips_map: false,
            keeps_to_own: false,
            backlog: None,
            door_runs: false,
            owed: Owed::new(self.seed),
            door_due: Mono::NEVER,
            worker_turns: 0,
            restless_turns: 0,
            wake_at: Duration::MAX,
            disk: Disk::default(),
            identity: None,
            connections: BTreeMap::new(),
            dials: BTreeMap::new(),
            first_called: BTreeMap::new(),
        });
        self.nodes.len() - 1
    }

    pub(super) fn schedule(&mut self, after: Duration, happening: Happening) {
        let place = self.free.pop().unwrap_or_else(|| {
            self.happenings.push(None);
            self.happenings.len() - 1
        });
        self.happenings[place] = Some(happening);
        self.scheduled += 1;
        self.agenda.push(Reverse((self.elapsed + after, self.scheduled, place)));
    }

    pub(super) fn send_input(&mut self, after: Duration, node: NodeId, input: Input) {
        self.schedule(after, Happening::Input(node, self.nodes[node].life, input));
    }

    /// Up to `most`, by the seed, the time and `what` alone, so that one message more does not
    /// change every later delay.
    pub(super) fn jitter(&self, what: impl Hash, most: Duration) -> Duration {
        let mut hasher = DefaultHasher::new();
        (self.seed, self.elapsed, what).hash(&mut hasher);
        Duration::from_nanos(hasher.finish() % (most.as_nanos() as u64 + 1))
    }

    /// Has the node polled when its monotonic clock shows `deadline`, or sooner.
    pub(super) fn wake(&mut self, node: NodeId, deadline: Mono) {
        let after = (deadline - self.now(node).mono).max(REACTION);
        if deadline != Mono::NEVER && self.elapsed + after < self.nodes[node].wake_at {
            self.nodes[node].wake_at = self.elapsed + after;
            self.schedule(after, Happening::Wake(node));
        }
    }

    pub(super) fn give(&mut self, node: NodeId, input: Input) {
        let input = match input {
            Input::Message(id, peer, body) if self.nodes[node].reads() => {
                self.read_at_door(node, peer, &body);
                Input::Read(id, peer, body, self.now(node).mono)
            }
            input => input,
        };
        if let Some(backlog) = &mut self.nodes[node].backlog {
            return backlog.push(input);
        }
        // A real clock moves between two inputs, and so tells two signatures apart.
        self.nodes[node].clock_offset_ns += 1;
        let (now, _span) = (self.now(node), self.span(node));
        let is_current =
            |id, peer| self.nodes[node].connections.get(&peer).is_some_and(|&(open, _)| open == id);
        match input {
            Input::Attempt(peer) => return self.attempt(node, peer),
            Input::Opened(id, side) => self.on_opened(id, side),
            Input::Read(id, peer, body, read) if is_current(id, peer) => {
                match (&mut self.nodes[node].process, *body) {
                    (Process::Replica(replica), Body::NewKey(new)) => {
                        let chain = Chain::parse(&new.member, &new.ca).expect("a replica sent it");
                        replica.on_new_key(peer, chain, now);
                    }
                    (Process::Replica(replica), body) => {
                        replica.on_message_read(peer, body, read, now)
                    }
                    (Process::Host(host), body) => host.on_message(peer, body, now),
                    (Process::Dead, _) => {}
                }
            }
            Input::Closed(id, peer) if is_current(id, peer) => self.close(node, peer),
            Input::Message(..) | Input::Read(..) | Input::Closed(..) => return,
            Input::Router(router, datagram) => {
                self.replica_mut(node)
                    .into_iter()
                    .for_each(|replica| replica.on_router(router, &datagram, now));
            }
            Input::Question(host, route, payload) => {
                self.answer_guest(node, host, &route, &payload)
            }
            Input::Answer(payload) => {
                self.directory(node).0.on_answer_from_elsewhere(&payload, now)
            }
            Input::Written(succeeded) => {
                let outcome =
                    if succeeded { Ok(()) } else { Err(std::io::ErrorKind::StorageFull.into()) };
                if let Some(replica) = self.replica_mut(node) {
                    replica.on_written(outcome, now);
                }
            }
        }
        self.wake(node, Mono(0));
    }

    fn poll(&mut self, node: NodeId) {
        let _span = self.span(node);
        self.nodes[node].clock_offset_ns += 1;
        self.nodes[node].wake_at = Duration::MAX;
        match self.nodes[node].process {
            _ if !self.nodes[node].reads() => {}
            Process::Replica(_) => self.poll_replica(node),
            Process::Host(_) => self.poll_host(node),
            Process::Dead => {}
        }
    }
}
