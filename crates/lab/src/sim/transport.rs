//! Connections as replicas know them: ordered, and lossless until they break.
//!
//! This models the real transports' timing. What cannot pass waits; a connection between members
//! tries another route, and is given up after a second for another of the far end's replicas.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tessa_clock::Mono;
use tessa_control::Sender;
use tessa_path::Segment;
use tessa_proto::tessa::envelope::Body;
use tessa_proto::tessa::links::{LinksMessage, links_message::Kind};
use tessa_proto::tessa::lookup::answer::Outcome;
use tessa_rpc::{Peer, Routes};

use super::world::{Happening, Input, NodeId, Process, World};

/// Routers drop a path that is dated further ahead.
const MAX_AHEAD: Duration = Duration::from_millis(337_500);
const RETRY: Duration = Duration::from_millis(250);
const INSIDE_MEMBER: Duration = Duration::from_micros(200);
const JITTER: Duration = Duration::from_micros(500);
/// How long a silent connection lasts: at the member that dialled it, and everywhere else.
const DIALLER_PATIENCE: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_secs(5);
/// An idle connection to another member finds out within this long that its far end is dead.
const KEEP_ALIVE: Duration = Duration::from_secs(27);

pub(super) type ConnectionId = u64;

#[derive(Default)]
pub(super) struct Transport {
    connections: BTreeMap<ConnectionId, Connection>,
    opened: u64,
    /// Nothing passes from the first node to the second.
    pub blocked: BTreeSet<(NodeId, NodeId)>,
}

/// A standing wish for a connection.
#[derive(Default)]
pub(super) struct Dial {
    next_replica: Option<usize>,
    /// Attempts that were planned for earlier are void.
    not_before: Duration,
}

struct Connection {
    /// The dialler's first.
    ends: [End; 2],
    /// The link ends that the dialler's packets leave by. Empty inside a member.
    route: Vec<usize>,
    latency: Duration,
    /// Since when it has been silent; it is being tended while it is.
    silent_since: Option<Duration>,
}

struct End {
    node: NodeId,
    life: u32,
    /// What this end calls the other.
    peer: Peer,
    waiting: VecDeque<Body>,
    /// When the last thing that it sent arrives.
    last_arrival: Duration,
}

impl World {
    pub(super) fn dial(&mut self, node: NodeId, peer: Peer) {
        if self.nodes[node].dials.insert(peer, Dial::default()).is_none() {
            self.send_input(Duration::ZERO, node, Input::Attempt(peer));
        }
    }

    fn redial(&mut self, node: NodeId, peer: Peer, after: Duration) {
        let at = self.elapsed() + after;
        if let Some(dial) = self.nodes[node].dials.get_mut(&peer) {
            dial.not_before = at;
            self.send_input(after, node, Input::Attempt(peer));
        }
    }

    pub(super) fn attempt(&mut self, node: NodeId, peer: Peer) {
        let (now, this) = (self.elapsed(), &self.nodes[node]);
        let Some(dial) = this.dials.get(&peer).filter(|dial| dial.not_before <= now) else {
            return;
        };
        if this.connections.contains_key(&peer) {
            return;
        }
        let (member, turn, route) = match peer {
            Peer::Sibling(sibling) => (this.member, usize::from(sibling), Vec::new()),
            _ => match self.working_route(node, peer) {
                Some((member, route)) => {
                    let turn = dial.next_replica.or(this.first_called.get(&member).copied());
                    (member, turn.unwrap_or(0), route)
                }
                None => return self.redial(node, peer, RETRY),
            },
        };
        self.nodes[node].dials.entry(peer).and_modify(|dial| dial.next_replica = Some(turn + 1));
        let again_after = self.call(node, peer, (member, turn), route);
        self.redial(node, peer, again_after);
    }

    /// Calls one of a member's replicas beside the open connection, which that one replaces.
    pub(super) fn move_to(&mut self, node: NodeId, peer: Peer, replica: u8) {
        if let Some((member, route)) = self.working_route(node, peer) {
            self.call(node, peer, (member, replica.into()), route);
        }
    }

    /// Returns when the next call may follow.
    fn call(
        &mut self,
        node: NodeId,
        peer: Peer,
        (member, turn): (usize, usize),
        route: Vec<usize>,
    ) -> Duration {
        let replicas = self.replicas_of[member].clone();
        let callee = replicas.start + turn % replicas.len();
        let round_trip = 2 * self.latency(&route);
        let name: fn(u64, u8) -> Peer =
            if route.is_empty() { |_, me| Peer::Sibling(me) } else { |id, _| Peer::Caller(id) };
        let is_there = self.reaches(node, callee)
            && self.reaches(callee, node)
            && self.routers_take([node, callee], peer, &route)
            && self.nodes[callee].backlog.is_none();
        match self.replica(callee).filter(|_| is_there) {
            Some(replica) if route.is_empty() || replica.accepts_callers() => {
                let index = self.index(node);
                self.connect([node, callee], peer, |id| name(id, index), route);
                2 * round_trip + RETRY
            }
            Some(_) => round_trip + RETRY / 10,
            None => {
                self.nodes[node].first_called.insert(member, turn + 1);
                round_trip + RETRY
            }
        }
    }

    /// Opens a connection that the first node calls `peer`, and the second by `name`.
    pub(super) fn connect(
        &mut self,
        nodes: [NodeId; 2],
        peer: Peer,
        name: impl Fn(u64) -> Peer,
        route: Vec<usize>,
    ) -> ConnectionId {
        self.transport.opened += 1;
        let (id, latency) = (self.transport.opened, self.latency(&route));
        let end = |side: usize, peer| End {
            node: nodes[side],
            life: self.nodes[nodes[side]].life,
            peer,
            waiting: VecDeque::new(),
            last_arrival: self.elapsed() + 3 * latency,
        };
        let ends = [end(0, peer), end(1, name(id))];
        self.transport
            .connections
            .insert(id, Connection { ends, route, latency, silent_since: None });
        self.send_input(2 * latency, nodes[0], Input::Opened(id, 0));
        self.send_input(3 * latency, nodes[1], Input::Opened(id, 1));
        id
    }

    pub(super) fn on_opened(&mut self, id: ConnectionId, side: usize) {
        let Some(connection) = self.transport.connections.get(&id) else { return };
        let (End { node, peer, .. }, far) =
            (connection.ends[side].name(), connection.ends[1 - side].node);
        let one_hop = matches!(connection.ends[0].peer, Peer::Neighbour(_));
        let interface = one_hop.then(|| self.blueprint.topology.end(connection.route[0] ^ side).id);
        let chain = self.nodes[far].identity.clone().filter(|_| !connection.route.is_empty());
        let (sender, now) = (Sender { peer, isd_as: self.isd_as(far), interface }, self.now(node));
        if self.replica(node).is_none() {
            return;
        }
        tracing::debug!(?peer, far = self.name(far), "opened");
        self.close(node, peer);
        self.carry_out(node);
        self.nodes[node].connections.insert(peer, (id, side));
        if let Some(replica) = self.replica_mut(node) {
            replica.on_opened(sender, chain, now);
        }
        let own = interface.and_then(|id| self.nodes[node].connections.get(&Peer::Neighbour(id)));
        if let Some(&(own, _)) = own.filter(|_| side == 1) {
            // A neighbour's call has our own connection to it checked.
            self.suspect(own, Duration::ZERO);
        }
        let released = side == 0 && !self.nodes[node].dials.contains_key(&peer);
        if released {
            self.close(node, peer);
        }
    }

    pub(super) fn send(&mut self, node: NodeId, peer: Peer, mut body: Body) {
        let Some(&(id, side)) = self.nodes[node].connections.get(&peer) else { return };
        if let (Body::Lookup(message), Peer::Caller(_)) = (&mut body, peer)
            && self.nodes[node].withholds
        {
            let nothing = Some(Outcome::Segments(Default::default()));
            message.answers.iter_mut().for_each(|answer| answer.outcome = nothing.clone());
        }
        if let (Body::Lookup(message), Peer::Caller(_)) = (&mut body, peer)
            && self.nodes[node].keeps_to_own
        {
            let is_own =
                |it: &[u8]| Segment::decode(it).is_ok_and(|it| it.first() == self.isd_as(node));
            for answer in &mut message.answers {
                if let Some(Outcome::Segments(set)) = &mut answer.outcome {
                    set.segments.retain(|it| is_own(it));
                }
            }
        }
        let far = self.transport.connections.get(&id).map(|it| it.ends[1 - side].node);
        if matches!(body, Body::Map(_)) && far.is_some_and(|far| self.nodes[far].skips_map) {
            return;
        }
        if let Body::Links(LinksMessage { kind: Some(Kind::States(states)) }) = &mut body
            && far.is_some_and(|far| self.nodes[far].hides_link_states)
        {
            states.states.clear();
        }
        if let Body::Links(LinksMessage { kind: Some(Kind::Answer(answer)) }) = &mut body
            && far.is_some_and(|far| self.nodes[far].hides_link_states)
        {
            answer.numbers.fill(0);
        }
        if let Body::Links(LinksMessage { kind: Some(Kind::Report(report)) }) = &mut body
            && far.is_some_and(|far| self.nodes[far].hides_link_states)
        {
            report.number = 0;
        }
        let mut bytes = Vec::new();
        body.encode(&mut bytes);
        self.add_to_trace(node, &bytes);
        if self.replicas().contains(&node) {
            self.effort.on_sent(&body);
        }
        let Some(connection) = self.transport.connections.get_mut(&id) else { return };
        if let Some(traffic) = self.traffic.as_mut().filter(|_| !connection.route.is_empty()) {
            let (messages, total) = traffic.entry(protocol(&body)).or_default();
            (*messages, *total) = (*messages + 1, *total + bytes.len() as u64);
        }
        tracing::trace!(?peer, ?body, "sends");
        connection.ends[side].waiting.push_back(body);
        let End { node: far, life, .. } = connection.ends[1 - side].name();
        let round_trip = 2 * connection.latency;
        if self.nodes[far].life != life && self.replica(far).is_some() && self.path_works(id, side)
        {
            // A restarted process resets a connection that it does not know.
            self.send_input(round_trip, node, Input::Closed(id, peer));
        }
        if !self.flush(id, side) {
            self.suspect(id, Duration::ZERO);
        }
    }

    /// Ends a connection at this node. The far end hears of it if it can.
    pub(super) fn close(&mut self, node: NodeId, peer: Peer) {
        if !self.hang_up(node, peer) {
            return;
        }
        tracing::debug!(?peer, "closed");
        let now = self.now(node);
        match &mut self.nodes[node].process {
            Process::Replica(replica) => replica.on_closed(peer, now),
            Process::Host(host) => host.on_closed(peer, now),
            Process::Dead => {}
        }
        self.wake(node, Mono(0));
        self.redial(node, peer, RETRY / 10);
    }

    /// Ends a connection without telling this node's process. Returns whether there was one.
    pub(super) fn hang_up(&mut self, node: NodeId, peer: Peer) -> bool {
        self.nodes[node].owed.forget(peer);
        let open = self.nodes[node].connections.remove(&peer);
        open.map(|(id, side)| self.abandon(id, side, true)).is_some()
    }

    /// The node has died. Its kernel resets its TCP connections, unless that died too.
    pub(super) fn drop_connections(&mut self, node: NodeId, power_loss: bool) {
        self.nodes[node].dials.clear();
        self.nodes[node].first_called.clear();
        self.nodes[node].connections.clear();
        // Those that it has yet to hear of are among them.
        let is_its = |end: &End| (end.node, end.life) == (node, self.nodes[node].life);
        let its = (self.transport.connections.iter())
            .filter_map(|(&id, open)| Some((id, open.ends.iter().position(is_its)?)));
        for (id, side) in its.collect::<Vec<_>>() {
            let is_tcp = self
                .transport
                .connections
                .get(&id)
                .is_some_and(|connection| connection.route.is_empty());
            if is_tcp && !power_loss {
                self.abandon(id, side, true);
            } else {
                self.suspect(id, self.jitter(id, KEEP_ALIVE));
            }
        }
    }

    /// Ends the connections to other members that are not yet open at this node.
    pub(super) fn end_handshakes(&mut self, node: NodeId) {
        let this = &self.nodes[node];
        let meshed = self.transport.connections.iter().filter(|(_, it)| !it.route.is_empty());
        let unfinished = meshed.filter_map(|(&id, it)| {
            let side = it.ends.iter().position(|end| (end.node, end.life) == (node, this.life))?;
            (this.connections.get(&it.ends[side].peer) != Some(&(id, side))).then_some((id, side))
        });
        unfinished
            .collect::<Vec<_>>()
            .into_iter()
            .for_each(|(id, side)| self.abandon(id, side, true));
    }

    fn abandon(&mut self, id: ConnectionId, side: usize, says_so: bool) {
        let heard = says_so && self.passes(id, side);
        let Some(Connection { ends, latency, .. }) = self.transport.connections.remove(&id) else {
            return;
        };
        let (near, far) = (&ends[side], &ends[1 - side]);
        let after = near.last_arrival.saturating_sub(self.elapsed())
            + if heard { latency } else { PATIENCE };
        self.schedule(after, Happening::Input(far.node, far.life, Input::Closed(id, far.peer)));
    }

    /// Has the connection looked at, as silent from `after` on.
    fn suspect(&mut self, id: ConnectionId, after: Duration) {
        let since = self.elapsed() + after;
        let Some(connection) = self.transport.connections.get_mut(&id) else { return };
        if connection.silent_since.is_none_or(|earlier| since < earlier) {
            connection.silent_since = Some(since);
            let patience = 2 * connection.latency + RETRY / 2;
            self.schedule(after + patience, Happening::Tend(id));
        }
    }

    pub(super) fn tend(&mut self, id: ConnectionId) {
        let Some(connection) = self.transport.connections.get(&id) else { return };
        let Some(since) = connection.silent_since.filter(|&since| since <= self.elapsed()) else {
            return;
        };
        let End { node, life, peer, .. } = connection.ends[0].name();
        let dials = self.nodes[node].life == life && self.nodes[node].backlog.is_none();
        let is_mesh = !connection.route.is_empty();
        if dials
            && let Peer::Member(_) = peer
            && let Some((_, route)) = self.working_route(node, peer)
        {
            let latency = self.latency(&route);
            self.transport
                .connections
                .entry(id)
                .and_modify(|open| (open.route, open.latency) = (route, latency));
        }
        if self.flush(id, 0) & self.flush(id, 1) {
            self.transport
                .connections
                .entry(id)
                .and_modify(|connection| connection.silent_since = None);
        } else if self.elapsed()
            >= since + if is_mesh && dials { DIALLER_PATIENCE } else { PATIENCE }
        {
            self.abandon(id, 0, !is_mesh);
            self.schedule(Duration::ZERO, Happening::Input(node, life, Input::Closed(id, peer)));
        } else {
            self.schedule(RETRY, Happening::Tend(id));
        }
    }

    /// Sends what waits at one end. Returns whether that direction works.
    fn flush(&mut self, id: ConnectionId, side: usize) -> bool {
        if !self.passes(id, side) {
            return false;
        }
        let (now, jitter) = (self.elapsed(), self.jitter((id, side), JITTER));
        let Some(connection) = self.transport.connections.get_mut(&id) else { return false };
        let End { node, life, peer, .. } = connection.ends[1 - side].name();
        let (is_mesh, near) = (!connection.route.is_empty(), &mut connection.ends[side]);
        near.last_arrival = near.last_arrival.max(now + connection.latency + jitter);
        let after = near.last_arrival - now;
        while let Some(body) = self
            .transport
            .connections
            .get_mut(&id)
            .and_then(|open| open.ends[side].waiting.pop_front())
        {
            self.schedule(
                after,
                Happening::Input(node, life, Input::Message(id, peer, Box::new(body))),
            );
        }
        // A paused process's socket takes packets, but only a kernel acknowledges them.
        !is_mesh || self.nodes[node].reads()
    }

    fn passes(&self, id: ConnectionId, side: usize) -> bool {
        let far = self.transport.connections.get(&id).map(|connection| &connection.ends[1 - side]);
        far.is_some_and(|far| self.nodes[far.node].life == far.life) && self.path_works(id, side)
    }

    fn path_works(&self, id: ConnectionId, side: usize) -> bool {
        let Some(Connection { ends, route, .. }) = self.transport.connections.get(&id) else {
            return false;
        };
        self.reaches(ends[side].node, ends[1 - side].node)
            && self.routers_take([ends[0].node, ends[1].node], ends[0].peer, route)
            && route.iter().all(|&slot| self.link_carries(slot ^ side))
    }

    /// Whether both ends reach their routers, and those take the dialler's path. It dates a one-hop
    /// path by its own clock.
    fn routers_take(&self, [dialler, callee]: [NodeId; 2], peer: Peer, route: &[usize]) -> bool {
        let is_from_the_future = self.now(dialler).wall > self.wall() + MAX_AHEAD;
        route.first().is_none_or(|&slot| self.links.is_within_reach(dialler, slot))
            && route.last().is_none_or(|&slot| self.links.is_within_reach(callee, slot ^ 1))
            && !(matches!(peer, Peer::Neighbour(_)) && is_from_the_future)
    }

    /// Hosts reach even an isolated replica.
    fn reaches(&self, from: NodeId, to: NodeId) -> bool {
        let between_replicas = from.max(to) < self.replicas().end;
        let isolated = self.nodes[from].isolated || self.nodes[to].isolated;
        !(between_replicas && isolated || self.transport.blocked.contains(&(from, to)))
    }

    /// The first of the replica's own routes that works both ways, and the member that it leads to.
    fn working_route(&self, node: NodeId, peer: Peer) -> Option<(usize, Vec<usize>)> {
        self.replica(node)?.routes(peer).find_map(|route| {
            let slots = route.links.iter().map(|&(isd_as, id)| self.blueprint.slot(isd_as, id));
            let slots: Vec<usize> = slots.collect::<Option<_>>()?;
            let works = slots.first().is_none_or(|&slot| self.links.is_within_reach(node, slot))
                && slots.iter().all(|&slot| self.link_carries(slot) && self.link_carries(slot ^ 1));
            works.then(|| (self.blueprint.member_index(route.to), slots))
        })
    }

    fn latency(&self, route: &[usize]) -> Duration {
        route.iter().map(|&slot| self.link_latency(slot)).sum::<Duration>() + INSIDE_MEMBER
    }
}

impl End {
    /// The same end without its queue.
    fn name(&self) -> End {
        End { waiting: VecDeque::new(), ..*self }
    }
}

pub(super) fn protocol(body: &Body) -> &'static str {
    match body {
        Body::Trust(_) | Body::NewKey(_) => "trust",
        Body::Links(_) => "links",
        Body::Beacon(_) => "beacon",
        Body::Register(_) => "register",
        Body::Map(_) => "map",
        Body::Names(_) => "names",
        Body::Witness(_) => "witness",
        Body::Lookup(_) => "lookup",
        Body::Store(_) | Body::Heartbeat(_) => "replication",
    }
}
