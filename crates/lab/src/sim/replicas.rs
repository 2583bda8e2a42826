//! Stands in for the daemon: starts a replica and carries out its actions.

use std::time::Duration;

use tessa_clock::Mono;
use tessa_config::Member;
use tessa_control::{Action, Owed, Replica, Setup};
use tessa_ops::Snapshot;
use tessa_proto::tessa::NewKey;
use tessa_proto::tessa::envelope::Body;
use tessa_proto::tessa::lookup::Cause;
use tessa_rpc::Peer;
use tessa_store::Shelf;
use tessa_trust::Chain;
use tessa_wire::IsdAs;

use super::world::{Node, NodeId, Observation, Process, World};

/// No work that is done in slices takes so many turns.
const SPINS_AFTER: u32 = 100;

impl World {
    /// A replica, unless it is dead.
    pub fn replica(&self, node: NodeId) -> Option<&Replica> {
        match &self.nodes[node].process {
            Process::Replica(replica) => Some(replica),
            _ => None,
        }
    }

    pub(super) fn replica_mut(&mut self, node: NodeId) -> Option<&mut Replica> {
        match &mut self.nodes[node].process {
            Process::Replica(replica) => Some(replica),
            _ => None,
        }
    }

    /// A running replica's metrics, alarms and status.
    pub fn snapshot(&mut self, node: NodeId) -> Option<Snapshot> {
        let now = self.now(node);
        Some(self.replica_mut(node)?.snapshot(now))
    }

    /// The sum of one metric over all running replicas.
    pub fn metric_sum(&mut self, series: &str) -> f64 {
        let snapshots = self.replicas().filter_map(|node| self.snapshot(node));
        snapshots.map(|snapshot| tessa_ops::metric_sum(&snapshot.metrics_text(), series)).sum()
    }

    /// A replica's place among its siblings.
    pub(super) fn index(&self, node: NodeId) -> u8 {
        (node - self.replicas_of[self.nodes[node].member].start) as u8
    }

    /// Changes a member's folder, and has its running replicas read it again.
    pub fn reload(&mut self, isd_as: IsdAs, change: impl FnOnce(&mut Member)) {
        let member = self.blueprint.member_index(isd_as);
        change(
            self.changed_folders
                .entry(member)
                .or_insert_with(|| self.blueprint.members[member].clone()),
        );
        for node in self.replicas_of(isd_as) {
            let (setup, now) = (self.setup(node), self.now(node));
            if let Some(replica) = self.replica_mut(node) {
                replica.on_reload(setup, now);
                self.wake(node, Mono(0));
            }
        }
    }

    /// Hands a member's running replicas the revocation of a host's key.
    #[cfg(test)]
    pub(super) fn revoke_a_host(&mut self, isd_as: IsdAs) -> tessa_trust::MaterialId {
        let signer = self.blueprint.credentials(isd_as).installed_signer().clone();
        let revocation =
            tessa_trust::Decision::revoke_host(signer.chain().key(), &signer, self.wall()).unwrap();
        self.hand_in(isd_as, &revocation);
        revocation.id()
    }

    /// Has a member's running replicas find a decision in their folder.
    #[cfg(test)]
    pub(super) fn hand_in(&mut self, isd_as: IsdAs, decision: &tessa_trust::Decision) {
        self.hand_in_all(isd_as, std::slice::from_ref(decision));
    }

    /// The same for several at once.
    #[cfg(test)]
    pub(super) fn hand_in_all(&mut self, isd_as: IsdAs, decisions: &[tessa_trust::Decision]) {
        for node in self.replicas_of(isd_as) {
            let (mut setup, now) = (self.setup(node), self.now(node));
            setup.credentials.member.decisions.extend_from_slice(decisions);
            if let Some(replica) = self.replica_mut(node) {
                replica.on_reload(setup, now);
                self.wake(node, Mono(0));
            }
        }
    }

    fn setup(&self, node: NodeId) -> Setup {
        let member = self.nodes[node].member;
        let folder = self.changed_folders.get(&member).unwrap_or(&self.blueprint.members[member]);
        let (mut setup, isd_as) = (self.blueprint.setup(folder.clone()), self.isd_as(node));
        if let Some(domain) = self.rolled.get(&isd_as.isd())
            && let Some(authority) = domain.authority(isd_as)
        {
            setup.credentials.authority = Some(authority.clone());
            setup.credentials.member.trcs = domain.credentials(isd_as).trcs;
        }
        setup
    }

    /// As in the lab.
    pub(super) fn name(&self, node: NodeId) -> String {
        match self.replicas().contains(&node) {
            true => format!("{}/control-{}", self.isd_as(node), self.index(node) + 1),
            false => format!("{}/host", self.isd_as(node)),
        }
    }

    /// Marks what a node logs with its name and the virtual time.
    pub(super) fn span(&self, node: NodeId) -> tracing::span::EnteredSpan {
        tracing::info_span!("node", node = self.name(node), at = ?self.elapsed()).entered()
    }

    pub(super) fn start_replica(&mut self, node: NodeId) {
        self.nodes[node].started_at = self.elapsed();
        let (index, seed, now) = (self.index(node), self.rng.u64(..), self.now(node));
        let replica =
            Replica::new(self.setup(node), index, &self.nodes[node].disk.open(), seed, now);
        self.nodes[node].process = Process::Replica(Box::new(replica));
        (self.nodes[node].owed, self.nodes[node].door_due) = (Owed::new(seed), Mono::NEVER);
        (0..index).for_each(|earlier| self.dial(node, Peer::Sibling(earlier)));
        let delay = Duration::from_millis(self.rng.u64(..100));
        self.wake(node, now.mono + delay);
    }

    pub(super) fn read_at_door(&mut self, node: NodeId, from: Peer, body: &Body) {
        if let (Body::Lookup(message), Some(_)) = (body, self.replica(node)) {
            let now = self.now(node).mono;
            self.nodes[node].owed.on_read(from, &message.questions, now);
            self.wake(node, Mono(0));
        }
    }

    /// The door's turn, and if the worker's is due, that and the door's again.
    pub(super) fn poll_replica(&mut self, node: NodeId) {
        let now = self.now(node);
        self.effort.on_turn(self.wall());
        let Node { process, backlog, owed, door_due, worker_turns, .. } = &mut self.nodes[node];
        owed.on_late(now.mono - *door_due, now.mono);
        let mut deadline = Mono::NEVER;
        if let (Process::Replica(replica), None) = (process, backlog) {
            replica.on_stalls(owed.stalls(), now.mono);
            deadline = replica.poll_links(now).min(replica.work_due());
            if replica.work_due() <= now.mono {
                *worker_turns += 1;
                self.effort.worker_turns += 1;
                replica.poll(now);
                deadline = replica.poll_links(now).min(replica.work_due());
            }
        }
        let restless = &mut self.nodes[node].restless_turns;
        *restless = if deadline <= now.mono { *restless + 1 } else { 0 };
        assert!(*restless < SPINS_AFTER, "replica {node} spins: its deadline stays in the past");
        self.wake(node, deadline);
        self.carry_out(node);
        for (client, busy) in self.nodes[node].owed.take_overdue(Cause::Overloaded, now.mono) {
            self.send(node, client, Body::Lookup(busy));
        }
        deadline = deadline.min(self.nodes[node].owed.next_due());
        self.nodes[node].door_due = deadline.max(now.mono);
        self.wake(node, deadline);
        // As in the daemon, one that lets no caller in keeps none.
        if self.replica(node).is_some_and(|replica| !replica.accepts_callers()) {
            let peers = self.nodes[node].connections.keys().copied();
            for caller in Vec::from_iter(peers.filter(|peer| matches!(peer, Peer::Caller(_)))) {
                self.close(node, caller);
            }
        }
    }

    /// As in the daemon, a new key is shown on the connections to other members. No proof is needed.
    fn set_identity(&mut self, node: NodeId, chain: &Chain) {
        let old = self.nodes[node].identity.replace(chain.clone());
        if old.is_some_and(|old| old.key() != chain.key()) {
            self.end_handshakes(node);
            let peers = self.nodes[node].connections.keys().copied();
            let members = peers.filter(|peer| !matches!(peer, Peer::Sibling(_) | Peer::Host(_)));
            let (member, ca) = (chain.member().raw().clone(), chain.ca().raw().clone());
            let new_key = Body::NewKey(NewKey { member, ca, proof: Default::default() });
            for peer in members.collect::<Vec<_>>() {
                self.send(node, peer, new_key.clone());
            }
        }
    }

    pub(super) fn carry_out(&mut self, node: NodeId) {
        while let Some(action) = self.replica_mut(node).and_then(Replica::next_action) {
            match action {
                Action::Send(peer, Body::Lookup(mut message)) => {
                    if self.nodes[node].owed.settle(peer, &mut message) {
                        self.send(node, peer, Body::Lookup(message));
                    }
                }
                Action::Send(peer, body) => self.send(node, peer, body),
                Action::Dial(peer) => self.dial(node, peer),
                Action::Release(peer) => {
                    self.nodes[node].dials.remove(&peer);
                    self.close(node, peer);
                }
                Action::HangUp(peer) => self.close(node, peer),
                Action::Move(peer, replica) => self.move_to(node, peer, replica),
                Action::ToRouter(router, datagram) => self.ask_router(node, router, &datagram),
                Action::Disk(write) => self.start_write(node, write),
                Action::SaveTrcs(_)
                | Action::SaveMoves(_)
                | Action::SaveDeposits(_)
                | Action::SaveNames(_)
                | Action::Proven(..)
                | Action::LinkState(_) => {}
                Action::Identity(signer) => self.set_identity(node, signer.chain()),
                Action::Saved(shelf, segment, _) => {
                    let holder =
                        if shelf == Shelf::Down { segment.first() } else { self.isd_as(node) };
                    self.observations.push_back(Observation::Saved(holder, shelf, segment));
                }
                Action::Withdrawn(withdrawal) => {
                    let items = withdrawal.items().iter();
                    self.observations
                        .extend(items.map(|&(id, up_to)| Observation::Withdrawn(id, up_to)))
                }
            }
        }
    }
}
