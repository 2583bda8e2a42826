//! Hosts: the real directory, connected to its member's replicas.

use std::time::Duration;

use tessa_clock::{Mono, Now};
use tessa_endpoint::directory::{Asker, Directory, Options, Output, Question};
use tessa_path::{Path, Policy};
use tessa_proto::tessa::envelope::Body;
use tessa_rpc::Peer;
use tessa_trust::{Credentials, Signer, TrustStore};
use tessa_wire::{IsdAs, ScionAddr};

use super::world::{Input, NodeId, Observation, Process, World};

/// In a host's connections, `Peer::Sibling(n)` stands for its member's replica `n`.
pub(super) struct Host {
    directory: Directory,
    asker: SimAsker,
}

struct SimAsker {
    credentials: Credentials,
    policy: Policy,
    questions: Vec<(ScionAddr, Path, Vec<u8>)>,
    /// How many it has sent in all, and their bytes.
    sent: (usize, usize),
}

impl Asker for SimAsker {
    fn allows(&self, path: &Path) -> bool {
        self.policy.check(path.hops()).is_ok()
    }

    fn signer(&self, trust: &TrustStore, now: Now) -> Signer {
        self.credentials.signer(trust, now.wall)
    }

    fn send(&mut self, Question { to, path, payload }: Question<'_>) {
        self.sent = (self.sent.0 + 1, self.sent.1 + payload.len());
        self.questions.push((to, path.clone(), payload.to_vec()));
    }
}

impl Host {
    pub fn on_message(&mut self, peer: Peer, body: Body, now: Now) {
        if let Peer::Sibling(replica) = peer {
            self.directory.on_message(replica.into(), body, now);
        }
    }

    pub fn on_closed(&mut self, peer: Peer, now: Now) {
        if let Peer::Sibling(replica) = peer {
            self.directory.on_closed(replica.into(), now);
        }
    }
}

impl World {
    /// Starts a host with a true clock. Its news comes as [`Observation::Directory`].
    pub fn add_host(&mut self, isd_as: IsdAs) -> NodeId {
        let member = self.blueprint.member_index(isd_as);
        let node = self.add_node(member);
        self.nodes[node].clock_offset_ns = 0;
        let (now, topology) = (self.now(node), &self.blueprint.members[member].topology);
        let credentials = self.blueprint.credentials(isd_as);
        let trust = credentials.trust_store(now.wall).expect("a new domain is valid");
        let asker = SimAsker {
            credentials,
            policy: Policy::default(),
            questions: Vec::new(),
            sent: (0, 0),
        };
        let directory = Directory::new(topology, trust, Options::default(), self.rng.u64(..), now);
        self.nodes[node].process = Process::Host(Box::new(Host { directory, asker }));
        self.wake(node, Mono(0));
        node
    }

    /// A host's directory and its time. It is polled afterwards. Panics if the node is no host.
    pub fn directory(&mut self, node: NodeId) -> (&mut Directory, Now) {
        self.wake(node, Mono(0));
        let now = self.now(node);
        (&mut self.host(node).directory, now)
    }

    fn host(&mut self, node: NodeId) -> &mut Host {
        match &mut self.nodes[node].process {
            Process::Host(host) => host,
            _ => panic!("node {node} is no host"),
        }
    }

    pub(super) fn poll_host(&mut self, node: NodeId) {
        let now = self.now(node);
        let Host { directory, asker } = self.host(node);
        let deadline = directory.poll(now).min(directory.ask_elsewhere(asker, now));
        for (to, path, payload) in std::mem::take(&mut asker.questions) {
            self.ask_elsewhere(node, to, &path, payload);
        }
        self.wake(node, deadline);
        while let Some(output) = self.host(node).directory.next_output() {
            match output {
                Output::Connect(replica) => self.connect_host(node, replica as u8),
                Output::Send(replica, body) => self.send(node, Peer::Sibling(replica as u8), body),
                Output::Close(replica) => drop(self.hang_up(node, Peer::Sibling(replica as u8))),
            }
        }
        while let Some(event) = self.host(node).directory.next_event() {
            self.observations.push_back(Observation::Directory(node, event));
        }
    }

    /// Gives a host the policy that binds its questions to other members' replicas.
    pub fn set_host_policy(&mut self, node: NodeId, policy: Policy) {
        self.host(node).asker.policy = policy;
    }

    /// How many such questions a host has sent, and their bytes.
    pub fn questions_of(&mut self, node: NodeId) -> (usize, usize) {
        self.host(node).asker.sent
    }

    fn ask_elsewhere(&mut self, host: NodeId, to: ScionAddr, path: &Path, payload: Vec<u8>) {
        let exits = path.hops().iter().filter_map(|it| self.blueprint.slot(it.isd_as, it.egress));
        let (route, replicas) = (Vec::from_iter(exits), self.replicas_of(to.isd_as));
        let replica = replicas.start + usize::from(to.port - 1) % replicas.len();
        if let Some(delay) = self.crossing(&route, 0) {
            self.send_input(delay, replica, Input::Question(host, route, payload));
        }
    }

    pub(super) fn answer_guest(
        &mut self,
        node: NodeId,
        host: NodeId,
        route: &[usize],
        question: &[u8],
    ) {
        let from = ScionAddr::new(self.isd_as(host), ([127, 0, 0, 1], host as u16).into());
        let last = route.last().expect("the host is another member's");
        let (link, now) = (self.blueprint.topology.end(last ^ 1).id, self.now(node));
        let is_isolated = self.nodes[node].isolated;
        let replica = self.replica_mut(node).filter(|_| !is_isolated);
        let answer = replica.and_then(|it| it.answer_guest(from, link, question, now));
        if let Some((answer, delay)) = answer.zip(self.crossing(route, 1)) {
            assert!(answer.len() <= question.len(), "an answer is longer than its question");
            self.send_input(delay, host, Input::Answer(answer));
        }
    }

    /// How long a packet takes along a route, or with `back` as 1 the other way, unless it is lost.
    fn crossing(&self, route: &[usize], back: usize) -> Option<Duration> {
        route
            .iter()
            .map(|&slot| self.link_carries(slot ^ back).then(|| self.link_latency(slot)))
            .sum()
    }

    fn connect_host(&mut self, node: NodeId, replica: u8) {
        let (peer, callee) = (
            Peer::Sibling(replica),
            self.replicas_of[self.nodes[node].member].start + usize::from(replica),
        );
        self.hang_up(node, peer);
        let id = self.connect([node, callee], peer, Peer::Host, Vec::new());
        self.nodes[node].connections.insert(peer, (id, 0));
        if self.replica(callee).is_none() {
            self.send_input(Duration::ZERO, node, Input::Closed(id, peer));
        }
    }
}
