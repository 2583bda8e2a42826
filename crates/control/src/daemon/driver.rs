//! The loop that feeds the replica and carries out its actions.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::Instant;

use tessa_clock::Clock;
use tessa_ops::{Snapshot, Trimmer};
use tessa_rpc::tls::SiblingTls;
use tessa_rpc::{Mesh, MeshEvent, Peer};
use tessa_store::{Disk, Memo};
use tessa_underlay::{Bundling, HostSocket};
use tessa_wire::status::is_status;
use tessa_wire::{Packet, ScionAddr};
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::yield_now;

use super::alarm::Alarm;
use super::certs::Certs;
use super::edge::Edge;
use super::fixed::Fixed;
use super::listen::{Front, bind};
use super::moves::MovesFile;
use super::silence::Silence;
use super::{Error, IsIsolated, Logic, acts, guests, interfaces, load};
use crate::context::{Action, Sender};
use crate::handle::{Handle, Input, Outbox};
use crate::replica::Replica;

struct Driver<L> {
    replica: L,
    mesh: Mesh,
    socket: HostSocket,
    arrivals: Edge,
    disk: Disk,
    memo: Memo,
    certs: Certs,
    moves: MovesFile,
    data_dir: PathBuf,
    /// The administrative acts that it runs with.
    acts: tessa_trust::Acts,
    streams: BTreeMap<Peer, Outbox>,
    front: Rc<Front>,
    clock: Clock,
    netdir: PathBuf,
    silence: Silence,
    fixed: Fixed,
    reloads: u64,
    /// Why the last reload was refused, if it was.
    reload_error: Option<Error>,
}

pub(super) async fn run<L: Logic>(
    netdir: &Path,
    name: &str,
    clock: Clock,
    wrap: impl FnOnce(Replica) -> L,
    is_isolated: IsIsolated,
) -> Result<(), Error> {
    let mut trimmer = Trimmer::tight(clock.mono());
    let (handle, mut inputs) = Handle::new();
    handle.pass_on(signal(SignalKind::hangup())?, || Input::Reload);
    handle.pass_on(signal(SignalKind::terminate())?, || Input::Stop);
    handle.pass_on(signal(SignalKind::interrupt())?, || Input::Stop);
    let mut driver = Driver::start(netdir, name, clock, handle, wrap, is_isolated)?;
    let (mut alarm, mut batch) = (Alarm::new()?, Vec::new());
    loop {
        // Whatever woke us, everything that has arrived is taken in before any timeout is judged.
        let more = driver.receive()?;
        batch.extend(std::iter::from_fn(|| inputs.try_recv().ok()).take(256));
        for input in batch.drain(..) {
            driver.reply_to_overdue().await;
            if driver.take(input).is_break() {
                return Ok(());
            }
        }
        driver.drop_silent_siblings();
        let deadline = driver.work().await;
        driver.memo.keep_up(driver.replica.verifier(), driver.clock.mono());
        trimmer.keep_up(driver.clock.mono(), || driver.socket.shed());
        if more || !inputs.is_empty() || deadline <= Instant::now() {
            // The connections' tasks share this thread.
            yield_now().await;
            continue;
        }
        alarm.set(deadline)?;
        tokio::select! {
            _ = inputs.recv_many(&mut batch, 256) => {}
            ready = driver.arrivals.wait() => ready?,
            rung = alarm.rung() => rung?,
        }
    }
}

impl<L: Logic> Driver<L> {
    fn start(
        netdir: &Path,
        name: &str,
        clock: Clock,
        handle: Handle,
        wrap: impl FnOnce(Replica) -> L,
        is_isolated: IsIsolated,
    ) -> Result<Driver<L>, Error> {
        let setup = load(netdir)?;
        let member = setup.member.clone();
        let replicas = &member.topology.replicas;
        let index = member.topology.replica_index(name).ok_or_else(|| Error::UnknownName {
            name: name.to_owned(),
            known: replicas.iter().map(|replica| &*replica.name).collect::<Vec<_>>().join(", "),
        })?;
        let addr = replicas[index].addr;
        let bundling =
            Bundling { enabled: member.settings.bundles, mtu: member.settings.underlay_mtu };
        let socket =
            HostSocket::bind(addr, bundling).map_err(|error| Error::Listen(addr, error))?;
        let listener = bind(addr).map_err(|error| Error::Listen(addr, error))?;

        let (data_dir, for_disk) = (member.data_dir(name), handle.clone());
        let (disk, log) =
            Disk::open(&data_dir, move |result| for_disk.send_blocking(Input::Written(result)))?;
        let acts = acts::follow(&acts::recall(&data_dir), &member, &data_dir)?;
        acts::save(&acts, &data_dir);
        if let Some(addr) = member.metrics_addr(name) {
            let handle = handle.clone();
            let snapshot = move || handle.snapshot();
            tessa_ops::serve(addr, snapshot).map_err(|error| Error::Listen(addr, error))?;
        }

        let secret = setup.internal_key.as_bytes().to_vec();
        let mesh = Mesh::new(ScionAddr::new(member.topology.isd_as, addr), &secret);
        let front = Rc::new(Front::new(handle, index as u8, replicas, &secret, is_isolated)?);

        let mut seed = [0; 8];
        aws_lc_rs::rand::fill(&mut seed).map_err(|_| io::Error::other("no random bytes"))?;
        let mut replica =
            Replica::new(setup, front.index, &log, u64::from_le_bytes(seed), clock.now());
        let removed = interfaces::note(&data_dir, &member.topology, clock.now().wall);
        replica.on_former_interfaces(removed, clock.now());
        let moves = MovesFile::new(&data_dir);
        replica.on_saved_moves(&moves.read());
        let memo = Memo::open(&data_dir, &secret, front.index, replica.verifier(), clock.mono());
        front.open(listener).map_err(|error| Error::Listen(addr, error))?;
        tracing::info!(isd_as = %member.topology.isd_as, name, %addr, "started");
        let arrivals = Edge::of(&socket)?;
        Ok(Driver {
            replica: wrap(replica),
            mesh,
            socket,
            arrivals,
            disk,
            memo,
            certs: Certs::default(),
            moves,
            data_dir,
            acts,
            streams: BTreeMap::new(),
            front,
            clock,
            netdir: netdir.to_owned(),
            silence: Silence::default(),
            fixed: Fixed::of(&member, name),
            reloads: 0,
            reload_error: None,
        })
    }

    fn reload(&mut self) {
        self.reload_error = self.take_up().err();
        match &self.reload_error {
            None => {
                self.reloads += 1;
                tracing::info!("reloaded");
            }
            Some(error) => tracing::error!(%error, "not reloaded: the old configuration stays"),
        }
    }

    fn take_up(&mut self) -> Result<(), Error> {
        let setup = load(&self.netdir)?;
        let (old, new) = (&self.replica.member().topology, &setup.member.topology);
        if (old.isd_as, &old.replicas) != (new.isd_as, &new.replicas) {
            return Err(Error::NeedsRestart);
        }
        let acts = acts::follow(&self.acts, &setup.member, &self.data_dir)?;
        setup.credentials.check(self.replica.trust(), self.clock.now().wall)?;
        self.front.tls.replace(SiblingTls::new(setup.internal_key.as_bytes())?);
        acts::save_before_reload(&self.acts, &acts, &self.data_dir);
        self.acts = acts;
        self.replica.on_reload(setup, self.clock.now());
        interfaces::note_later(
            &self.data_dir,
            &self.replica.member().topology,
            self.clock.now().wall,
        );
        Ok(())
    }

    /// Takes in one batch of datagrams. Returns whether more may be waiting.
    fn receive(&mut self) -> io::Result<bool> {
        let (now, instant) = (self.clock.now(), Instant::now());
        let isolated = (self.front.is_isolated)();
        self.arrivals.clear();
        let mut answers = Vec::new();
        let batch = self.socket.receive(|from, packet| {
            if isolated {
                return;
            } else if let Some(answer) =
                guests::answer(&mut self.replica, self.front.index, packet, now)
            {
                return answers.push((from, answer));
            }
            if !is_status(packet) && !Packet::parse(&*packet).is_ok_and(|it| it.scmp().is_ok()) {
                return self.mesh.on_packet(packet, from, instant);
            }
            let routers = &self.replica.member().topology.routers;
            if let Some(router) = routers.iter().position(|router| router.internal_addr == from) {
                self.replica.on_router(router, packet, now);
            }
        })?;
        answers
            .into_iter()
            .for_each(|(to, packet)| self.socket.queue(to, |out| out.extend(packet)));
        Ok(batch.more)
    }

    fn take(&mut self, input: Input) -> ControlFlow<()> {
        let now = self.clock.now();
        let is_current =
            |peer, number| self.streams.get(&peer).is_some_and(|s: &Outbox| s.connection == number);
        match input {
            Input::Opened(peer, outbox) => {
                // What was meant for an earlier connection of this sibling must not reach the new one.
                self.drop_stream(peer);
                self.act();
                self.streams.insert(peer, outbox);
                self.silence.on_heard(peer, now.mono);
                let isd_as = self.replica.member().topology.isd_as;
                self.replica.on_opened(Sender { peer, isd_as, interface: None }, None, now);
            }
            Input::Message(peer, number, body, _room) if is_current(peer, number) => {
                self.silence.on_heard(peer, now.mono);
                self.replica.will_read(peer, &body);
                self.replica.on_message(peer, body, now)
            }
            Input::Closed(peer, number) if is_current(peer, number) => self.drop_stream(peer),
            Input::Message(..) | Input::Closed(..) => {}
            Input::Written(result) => self.replica.on_written(result, now),
            Input::Snapshot(reply) => drop(reply.send(self.snapshot())),
            Input::Call(call) => call(&mut self.replica, now),
            Input::Reload => self.reload(),
            Input::Stop => return ControlFlow::Break(()),
        }
        ControlFlow::Continue(())
    }

    fn drop_silent_siblings(&mut self) {
        while let Some(sibling) = self.silence.take_silent(self.clock.mono()) {
            self.drop_stream(sibling);
        }
    }

    /// Runs the mesh and the replica until neither has more for the other. Returns the next deadline.
    async fn work(&mut self) -> Instant {
        self.reply_to_overdue().await;
        self.mesh.read(Instant::now());
        loop {
            self.take_mesh_events().await;
            self.reply_to_overdue().await;
            let deadline = self.replica.poll(self.clock.now());
            let deadline = self.clock.instant(deadline);
            let streams = self.streams.len();
            self.reply_to_overdue().await;
            self.act();
            self.mesh.set_accepting(self.replica.accepts_callers(), Instant::now());
            let mesh_deadline = self.poll_mesh();
            if !self.mesh.has_events() && streams == self.streams.len() {
                return mesh_deadline.map_or(deadline, |mesh| mesh.min(deadline));
            }
        }
    }

    /// Sends the replies that cannot wait for the end of this turn.
    async fn reply_to_overdue(&mut self) {
        if self.replica.reply_to_overdue(self.clock.now()) {
            self.act();
            self.poll_mesh();
            yield_now().await;
        }
    }

    fn poll_mesh(&mut self) -> Option<Instant> {
        let (socket, isolated) = (&mut self.socket, (self.front.is_isolated)());
        let deadline = self.mesh.poll(&*self.replica, Instant::now(), |next_hop, packet| {
            if !isolated {
                socket.queue(next_hop, |out| out.extend_from_slice(packet));
            }
        });
        socket.flush();
        deadline
    }

    async fn take_mesh_events(&mut self) {
        for peer in self.mesh.take_progress() {
            self.replica.on_progress(peer, self.clock.now());
        }
        for member in self.mesh.take_unanswered() {
            self.replica.on_unanswered(member, self.clock.now());
        }
        while let Some(event) = self.mesh.next_event() {
            self.reply_to_overdue().await;
            let now = self.clock.now();
            match event {
                MeshEvent::Opened { peer, isd_as, interface, chain } => {
                    self.replica.on_opened(Sender { peer, isd_as, interface }, Some(chain), now)
                }
                MeshEvent::Message(peer, body) => {
                    self.replica.will_read(peer, &body);
                    self.replica.on_message(peer, body, now)
                }
                MeshEvent::NewKey(peer, chain) => self.replica.on_new_key(peer, chain, now),
                MeshEvent::Closed(peer) => self.replica.on_closed(peer, now),
            }
        }
    }

    fn act(&mut self) {
        let now = Instant::now();
        while let Some(action) = self.replica.take_action() {
            match action {
                Action::Send(peer, body) => match self.streams.get(&peer) {
                    Some(outbox) => {
                        if !outbox.push(body) {
                            self.drop_stream(peer);
                        }
                    }
                    None => self.mesh.send(peer, body),
                },
                Action::Dial(peer) => self.mesh.dial(peer, now),
                Action::Release(peer) => self.mesh.release(peer, now),
                Action::HangUp(peer @ (Peer::Sibling(_) | Peer::Host(_))) => self.drop_stream(peer),
                Action::HangUp(peer) => self.mesh.hang_up(peer, now),
                Action::Move(peer, replica) => {
                    self.mesh.move_to(peer, replica, &*self.replica, now)
                }
                Action::Proven(peer, proven) => self.mesh.set_proven(peer, proven, now),
                Action::ToRouter(router, datagram) => {
                    let router = self.replica.member().topology.routers.get(router);
                    if let Some(router) = router.filter(|_| !(self.front.is_isolated)()) {
                        self.socket.queue(router.internal_addr, |out| out.extend(datagram));
                    }
                }
                Action::Disk(write) => self.disk.submit(write),
                Action::SaveTrcs(trcs) => self.certs.save(&self.replica.member().dir, trcs),
                Action::SaveMoves(moves) => self.moves.save(moves),
                Action::Identity(signer) => {
                    if let Err(error) = self.mesh.set_identity(&signer, now) {
                        tracing::error!(%error, "the member's key cannot be used for TLS");
                    }
                }
                Action::Saved(..) | Action::Withdrawn(_) | Action::LinkState(_) => {}
            }
        }
    }

    fn snapshot(&mut self) -> Snapshot {
        let mut snapshot = self.replica.snapshot(self.clock.now());
        let mesh = self.mesh.counters();
        snapshot.counter("tessa_connections_dialled_total", &[], mesh.dialled);
        snapshot.counter("tessa_connections_opened_total", &[], mesh.opened);
        snapshot.counter("tessa_connections_rerouted_total", &[], mesh.silent_routes);
        snapshot.counter("tessa_connections_sent_bytes_total", &[], mesh.sent_bytes);
        snapshot.counter("tessa_connections_displaced_total", &[], mesh.displaced);
        for member in self.mesh.other_versions().collect::<BTreeSet<_>>() {
            snapshot.alarm(format!("{member} speaks another version of the control protocol"));
        }
        self.front.complaints.report(&mut snapshot);
        self.certs.report(&mut snapshot);
        self.fixed.report(self.replica.member(), &mut snapshot);
        let addr = self.replica.member().topology.replicas[usize::from(self.front.index)].addr;
        snapshot.status("node_address", addr.to_string());
        snapshot.counter("tessa_reloads_total", &[], self.reloads);
        if let Some(error) = &self.reload_error {
            snapshot.alarm(format!("the last reload was refused: {error}"));
        }
        snapshot
    }

    fn drop_stream(&mut self, peer: Peer) {
        self.streams.remove(&peer);
        self.replica.on_closed(peer, self.clock.now());
    }
}
