//! Hosts: the real directory, connected to its member's replicas.

use std::time::Duration;

use tessa_clock::{Mono, Now};
use tessa_endpoint::directory::{Directory, Options, Output};
use tessa_proto::tessa::envelope::Body;
use tessa_rpc::Peer;
use tessa_wire::IsdAs;

use super::world::{Input, NodeId, Observation, Process, World};

/// In a host's connections, `Peer::Sibling(n)` stands for its member's replica `n`.
pub(super) struct Host {
    directory: Directory,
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
        let trust = self
            .blueprint
            .credentials(isd_as)
            .trust_store(now.wall)
            .expect("a new domain is valid");
        let directory = Directory::new(topology, trust, Options::default(), self.rng.u64(..), now);
        self.nodes[node].process = Process::Host(Box::new(Host { directory }));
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
        let deadline = self.host(node).directory.poll(now);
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
