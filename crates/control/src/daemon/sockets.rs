//! All that the door does without the replica: reading, sending, and saying "busy".

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::ControlFlow;
use std::rc::Rc;
use std::time::Instant;

use tessa_clock::Clock;
use tessa_ops::Snapshot;
use tessa_proto::tessa::envelope::Body;
use tessa_proto::tessa::lookup::Cause;
use tessa_rpc::{Mesh, MeshEvent, Peer};
use tessa_trust::Chain;
use tessa_underlay::HostSocket;
use tessa_wire::status::is_status;
use tessa_wire::{IsdAs, Packet};

use super::desk::{Desk, Output};
use super::edge::Edge;
use super::listen::Front;
use super::silence::Silence;
use super::{Witness, guests};
use crate::context::{Action, Sender};
use crate::door::{Owed, Unread};
use crate::handle::{Input, Knock, Outbox, Room};
use crate::replica::Replica;

/// Routers' datagrams that may wait for the desk, and as many of guests for each turn of the worker.
/// Further ones are dropped, as they would be by a socket's buffer of about this size.
const MAX_DATAGRAMS: usize = 2_048;

pub(super) struct Sockets<W> {
    pub mesh: Mesh,
    pub front: Rc<Front>,
    pub arrivals: Edge,
    pub owed: Owed,
    pub unread: Unread,
    socket: HostSocket,
    streams: BTreeMap<Peer, Outbox>,
    silence: Silence,
    /// What has been read since the door was last at the desk.
    inputs: Vec<Input>,
    from_routers: usize,
    from_guests: usize,
    /// The connections that are not read until the worker has ended its turn.
    held: BTreeSet<Peer>,
    /// How many of each peer's connections the replica has yet to hear of.
    unannounced: BTreeMap<Peer, usize>,
    witness: W,
    me: IsdAs,
    clock: Clock,
}

impl<W: Witness> Sockets<W> {
    pub fn new(
        me: IsdAs,
        socket: HostSocket,
        mesh: Mesh,
        front: Rc<Front>,
        witness: W,
        clock: Clock,
    ) -> io::Result<Sockets<W>> {
        Ok(Sockets {
            mesh,
            front,
            arrivals: Edge::of(&socket)?,
            owed: Owed::new(fastrand::u64(..)),
            unread: Unread::default(),
            socket,
            streams: BTreeMap::new(),
            silence: Silence::default(),
            inputs: Vec::new(),
            from_routers: 0,
            from_guests: 0,
            held: BTreeSet::new(),
            unannounced: BTreeMap::new(),
            witness,
            me,
            clock,
        })
    }

    /// Takes in one batch of datagrams. Returns whether more may be waiting.
    pub fn receive(&mut self, cause: Cause) -> io::Result<bool> {
        let (now, isolated) = (Instant::now(), (self.front.is_isolated)());
        self.arrivals.clear();
        let batch = self.socket.receive(|from, packet| {
            let (count, input): (_, fn(_, _) -> _) = if isolated {
                return;
            } else if guests::is_question(packet) {
                (&mut self.from_guests, Input::Guest)
            } else if is_status(packet) || Packet::parse(&*packet).is_ok_and(|it| it.scmp().is_ok())
            {
                (&mut self.from_routers, Input::Router)
            } else {
                return self.mesh.on_packet(packet, from, now);
            };
            *count += 1;
            self.inputs.extend((*count <= MAX_DATAGRAMS).then(|| input(from, packet.to_vec())));
        })?;
        self.mesh.read(now);
        self.take_mesh_events(cause);
        Ok(batch.more)
    }

    pub fn on_knock(&mut self, knock: Knock, cause: Cause) -> ControlFlow<()> {
        let is_current =
            |peer, number| self.streams.get(&peer).is_some_and(|s: &Outbox| s.connection == number);
        match knock {
            Knock::Opened(peer, outbox) => {
                self.streams.insert(peer, outbox);
                self.silence.on_heard(peer, self.clock.mono());
                self.on_opened(Sender { peer, isd_as: self.me, interface: None }, None);
            }
            Knock::Message(peer, number, body, room) if is_current(peer, number) => {
                self.on_message(peer, body, room, cause)
            }
            Knock::Closed(peer, number) if is_current(peer, number) => self.on_closed(peer),
            Knock::Message(..) | Knock::Closed(..) => {}
            Knock::Input(input) => self.keep(input),
            Knock::Stop => return ControlFlow::Break(()),
        }
        ControlFlow::Continue(())
    }

    pub fn drop_silent_siblings(&mut self) {
        while let Some(sibling) = self.silence.take_silent(self.clock.mono()) {
            self.on_closed(sibling);
        }
    }

    pub fn has_inputs(&self) -> bool {
        !self.inputs.is_empty()
    }

    /// Puts on the desk all that has been read.
    pub fn hand_in(&mut self, desk: &mut Desk) {
        for peer in self.mesh.take_progress() {
            desk.replica.on_progress(peer, self.clock.now());
        }
        for member in self.mesh.take_unanswered() {
            desk.replica.on_unanswered(member, self.clock.now());
            desk.replica.on_worker_called(self.clock.mono());
        }
        self.from_routers = 0;
        std::mem::take(&mut self.inputs).into_iter().for_each(|input| desk.hand_in(input));
    }

    /// The worker has made room, so every connection is read again.
    pub fn on_turn_ended(&mut self) {
        (self.unread, self.from_guests) = Default::default();
        std::mem::take(&mut self.held).into_iter().for_each(|peer| self.set_held(peer, false));
    }

    pub fn carry_out(&mut self, output: Output, replica: &Replica) {
        match output {
            Output::Action(action) => self.act(action, replica),
            Output::Opened(peer) => {
                let later = self.unannounced.remove(&peer).and_then(|count| count.checked_sub(1));
                self.unannounced.extend(later.filter(|&it| it > 0).map(|count| (peer, count)));
            }
            Output::Packet(to, packet) => self.socket.queue(to, |out| out.extend(packet)),
            Output::Snapshot(reply, mut snapshot) => {
                self.report(&mut snapshot);
                drop(reply.send(snapshot));
            }
            Output::SiblingTls(tls) => drop(self.front.tls.replace(tls)),
        }
    }

    /// Says "busy" where it is time, and sends all that is queued. Returns when to do so again.
    /// Without the replica, no connection gets a new route.
    pub fn flush(&mut self, replica: Option<&Replica>, cause: Cause) -> Instant {
        loop {
            for (client, busy) in self.owed.take_overdue(cause, self.clock.mono()) {
                self.send(client, Body::Lookup(busy));
            }
            let (socket, isolated) = (&mut self.socket, (self.front.is_isolated)());
            let out = |next_hop, packet: &[u8]| {
                if !isolated {
                    socket.queue(next_hop, |out| out.extend_from_slice(packet));
                }
            };
            let mesh_due = match replica {
                Some(replica) => self.mesh.poll(replica, Instant::now(), out),
                None => self.mesh.poll_without_routes(Instant::now(), out),
            };
            self.socket.flush();
            if !self.mesh.has_events() {
                let due = self.clock.instant(self.owed.next_due());
                return mesh_due.map_or(due, |mesh_due| mesh_due.min(due));
            }
            self.take_mesh_events(cause);
        }
    }

    pub fn shed(&mut self) {
        self.socket.shed();
    }

    fn take_mesh_events(&mut self, cause: Cause) {
        while let Some(event) = self.mesh.next_event() {
            match event {
                MeshEvent::Opened { peer, isd_as, interface, chain } => {
                    self.on_opened(Sender { peer, isd_as, interface }, Some(chain))
                }
                MeshEvent::Message(peer, body) => self.on_message(peer, body, None, cause),
                MeshEvent::NewKey(peer, chain) => self.keep(Input::NewKey(peer, chain)),
                MeshEvent::Closed(peer) => self.on_closed(peer),
            }
        }
    }

    fn on_opened(&mut self, sender: Sender, chain: Option<Chain>) {
        self.owed.forget(sender.peer);
        *self.unannounced.entry(sender.peer).or_default() += 1;
        self.keep(Input::Opened(sender, chain));
    }

    fn on_closed(&mut self, peer: Peer) {
        self.streams.remove(&peer);
        self.owed.forget(peer);
        self.keep(Input::Closed(peer));
    }

    fn on_message(&mut self, from: Peer, body: Body, room: Room, cause: Cause) {
        let (read, has_room) = (self.clock.mono(), self.unread.has_room(from, &body));
        self.witness.on_read(from, &body);
        self.silence.on_heard(from, read);
        if let Body::Lookup(message) = &body {
            if !has_room && message.answers.is_empty() && !message.questions.is_empty() {
                let busy = self.owed.refuse(&message.questions, cause);
                return self.send(from, Body::Lookup(busy));
            }
            self.owed.on_read(from, &message.questions, read);
        }
        if !has_room {
            self.held.insert(from);
            self.set_held(from, true);
        }
        self.unread.add(from, &body);
        self.inputs.push(Input::Message { from, body, read, _room: room });
    }

    fn keep(&mut self, input: Input) {
        self.unread.add_other(size_of::<Input>());
        self.inputs.push(input);
    }

    fn set_held(&mut self, peer: Peer, is_held: bool) {
        match self.streams.get(&peer) {
            Some(outbox) => outbox.set_held(is_held),
            None => self.mesh.set_held(peer, is_held),
        }
    }

    fn act(&mut self, action: Action, replica: &Replica) {
        let now = Instant::now();
        match action {
            Action::Send(peer, _) | Action::HangUp(peer) | Action::Proven(peer, _)
                if self.unannounced.contains_key(&peer) => {}
            Action::Send(peer, Body::Lookup(mut message)) => {
                if self.owed.settle(peer, &mut message) {
                    self.send(peer, Body::Lookup(message));
                }
            }
            Action::Send(peer, body) => self.send(peer, body),
            Action::Dial(peer) => self.mesh.dial(peer, now),
            Action::Release(peer) => self.mesh.release(peer, now),
            Action::HangUp(peer @ (Peer::Sibling(_) | Peer::Host(_))) => self.on_closed(peer),
            Action::HangUp(peer) => self.mesh.hang_up(peer, now),
            Action::Move(peer, to) => self.mesh.move_to(peer, to, replica, now),
            Action::Proven(peer, proven) => self.mesh.set_proven(peer, proven, now),
            Action::ToRouter(router, datagram) => {
                let router = replica.member().topology.routers.get(router);
                if let Some(router) = router.filter(|_| !(self.front.is_isolated)()) {
                    self.socket.queue(router.internal_addr, |out| out.extend(datagram));
                }
            }
            Action::Identity(signer) => {
                if let Err(error) = self.mesh.set_identity(&signer, now) {
                    tracing::error!(%error, "the member's key cannot be used for TLS");
                }
            }
            for_the_record => self.witness.on_record(&for_the_record),
        }
    }

    fn send(&mut self, peer: Peer, mut body: Body) {
        self.witness.on_send(peer, &mut body);
        match self.streams.get(&peer) {
            Some(outbox) => {
                if !outbox.push(body) {
                    self.on_closed(peer);
                }
            }
            None => self.mesh.send(peer, body),
        }
    }

    fn report(&self, snapshot: &mut Snapshot) {
        let mesh = self.mesh.counters();
        snapshot.counter("tessa_connections_dialled_total", &[], mesh.dialled);
        snapshot.counter("tessa_connections_opened_total", &[], mesh.opened);
        snapshot.counter("tessa_connections_rerouted_total", &[], mesh.silent_routes);
        snapshot.counter("tessa_connections_sent_bytes_total", &[], mesh.sent_bytes);
        snapshot.counter("tessa_connections_displaced_total", &[], mesh.displaced);
        for member in self.mesh.other_versions().collect::<BTreeSet<_>>() {
            snapshot.alarm(format!("{member} speaks another version of the control protocol"));
        }
        self.front.complaints.report(snapshot);
        self.owed.report(snapshot);
    }
}
