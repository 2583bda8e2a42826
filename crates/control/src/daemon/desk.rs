//! The replica with its files, and what waits for it. One thread at a time sits here: the worker
//! for its turns, and between those the door, for news of links.

use std::collections::HashSet;
use std::io;
use std::mem::{Discriminant, discriminant};
use std::net::SocketAddr;
use std::path::PathBuf;

use tessa_clock::{Clock, Mono};
use tessa_config::Member;
use tessa_ops::Snapshot;
use tessa_proto::tessa::envelope::Body;
use tessa_proto::tessa::witness::WitnessMessage;
use tessa_proto::tessa::witness::witness_message::Kind::Tell;
use tessa_rpc::Peer;
use tessa_rpc::tls::SiblingTls;
use tessa_store::{Disk, Lasting, Memo};
use tokio::sync::oneshot;

use super::fixed::Fixed;
use super::interfaces::Interfaces;
use super::names::NamesFile;
use super::saver::{SavedFile, Saver};
use super::{Error, acts, certs, guests, load};
use crate::context::Action;
use crate::handle::{Handle, Input};
use crate::replica::Replica;

pub(super) struct Desk {
    pub replica: Replica,
    /// For the worker's next turn.
    inbox: Vec<Input>,
    /// Whose messages of which protocol wait there. With `None`, something that none may overtake.
    waiting: HashSet<(Peer, Option<Discriminant<Body>>)>,
    pub outbox: Vec<Output>,
    /// The worker has been called, and has not ended its turn.
    pub awaits_worker: bool,
    /// The worker is to return its free memory after its next turn.
    pub is_to_shed: bool,
    index: u8,
    clock: Clock,
    disk: Disk,
    memo: Memo,
    trust_memo: Memo,
    certs: Saver<tessa_wire::Isd>,
    acts_saver: Saver,
    interfaces: Interfaces,
    moves: SavedFile,
    deposits: SavedFile,
    names: NamesFile,
    netdir: PathBuf,
    data_dir: PathBuf,
    /// The administrative acts that it runs with.
    acts: tessa_trust::Acts,
    fixed: Fixed,
    reloads: u64,
    /// Why the last reload was refused, if it was.
    reload_error: Option<Error>,
}

/// Something for the door to do.
pub(super) enum Output {
    Action(Action),
    /// The replica has heard of this peer's new connection. Earlier actions were meant for another.
    Opened(Peer),
    Packet(SocketAddr, Vec<u8>),
    Snapshot(oneshot::Sender<Snapshot>, Snapshot),
    SiblingTls(SiblingTls),
}

impl Desk {
    /// Reads the data folder of the replica at place `index`.
    pub fn open(
        netdir: PathBuf,
        member: Member,
        index: u8,
        clock: Clock,
        handle: Handle,
    ) -> Result<Desk, Error> {
        let secret = member.dir.internal_key()?.as_bytes().to_vec();
        let name = &member.topology.replicas[usize::from(index)].name;
        let data_dir = member.data_dir(name);
        let trust_memo = Memo::open(&data_dir, &secret, index, &mut Lasting, clock.mono());
        let setup = load(member.clone())?;
        let names = NamesFile::new(&data_dir, handle.clone());
        let (disk, log) = Disk::open(&data_dir, move |result| handle.on_written(result))?;
        let (known, acts_saver) = (acts::recall(&data_dir), Saver::new(acts::ALARM));
        let acts = acts::follow(&known, &member, &data_dir)?;
        acts::save(&acts_saver, &known, &acts, &data_dir);

        let mut seed = [0; 8];
        aws_lc_rs::rand::fill(&mut seed).map_err(|_| io::Error::other("no random bytes"))?;
        let mut replica = Replica::new(setup, index, &log, u64::from_le_bytes(seed), clock.now());
        let mut interfaces = Interfaces::recall(&data_dir);
        let removed = interfaces.note(&member.topology, clock.now().wall);
        replica.on_former_interfaces(removed, clock.now());
        let moves =
            SavedFile::new(data_dir.join("moves"), "the CA may forget why it left members' keys");
        let deposits = SavedFile::new(
            data_dir.join("deposits"),
            "what the neighbours have given up is not saved",
        );
        replica.on_acts(&acts);
        replica.on_saved_deposits(&deposits.read());
        replica.on_saved_moves(&moves.read());
        replica.on_saved_names(&names.read());
        let memo = Memo::open(&data_dir, &secret, index, replica.verifier(), clock.mono());
        Ok(Desk {
            replica,
            inbox: Vec::new(),
            waiting: HashSet::new(),
            outbox: Vec::new(),
            awaits_worker: false,
            is_to_shed: false,
            index,
            clock,
            disk,
            memo,
            trust_memo,
            certs: Saver::new(certs::ALARM),
            acts_saver,
            interfaces,
            deposits,
            moves,
            names,
            netdir,
            data_dir,
            acts,
            fixed: Fixed::of(&member, name),
            reloads: 0,
            reload_error: None,
        })
    }

    /// Takes in what is for a short turn, and gateways' marks, at once, and leaves all else for the worker.
    ///
    /// Such news overtakes its sender's beacons and lookups, but not its trust material, nor the
    /// opening of its connection.
    pub fn hand_in(&mut self, input: Input) {
        let place = match &input {
            Input::Router(..) => return self.take(input),
            Input::Message {
                from: host @ Peer::Host(_),
                body: Body::Witness(WitnessMessage { kind: Some(Tell(mark)) }),
                ..
            } => return self.replica.on_told(*host, mark.clone(), self.clock.mono()),
            Input::Message { from, body, .. } => {
                let place = (*from, (!matches!(body, Body::Trust(_))).then(|| discriminant(body)));
                let is_next = ![place, (*from, None)].iter().any(|it| self.waiting.contains(it));
                if is_next && self.replica.is_for_short_turn(*from, body) {
                    return self.take(input);
                }
                Some(place)
            }
            Input::Opened(sender, _) => Some((sender.peer, None)),
            Input::NewKey(peer, _) | Input::Closed(peer) => Some((*peer, None)),
            _ => None,
        };
        self.waiting.extend(place);
        self.inbox.push(input);
    }

    /// When the worker is next needed.
    pub fn work_due(&self) -> Mono {
        if self.inbox.is_empty() { self.replica.work_due() } else { Mono(0) }
    }

    /// The worker's turn.
    pub fn work(&mut self) {
        std::mem::take(&mut self.inbox).into_iter().for_each(|input| self.take(input));
        self.waiting.clear();
        self.replica.poll(self.clock.now());
        self.collect();
        self.memo.keep_up(self.replica.verifier(), self.clock.mono());
        self.trust_memo.keep_up(&Lasting, self.clock.mono());
        if std::mem::take(&mut self.is_to_shed) {
            tessa_ops::Heap::shed();
        }
        self.awaits_worker = false;
    }

    /// Starts the replica's writes, and puts its other actions into the outbox.
    pub fn collect(&mut self) {
        while let Some(action) = self.replica.next_action() {
            match action {
                Action::Disk(write) => self.disk.submit(write),
                Action::SaveTrcs(trcs) => {
                    certs::save(&self.certs, &self.replica.member().dir, trcs)
                }
                Action::SaveMoves(moves) => self.moves.save(moves),
                Action::SaveDeposits(deposits) => self.deposits.save(deposits),
                Action::SaveNames(names) => {
                    if let Err(error) = self.names.save(names) {
                        self.replica.on_names_written(Err(error));
                    }
                }
                action => self.outbox.push(Output::Action(action)),
            }
        }
    }

    fn take(&mut self, input: Input) {
        let (replica, now) = (&mut self.replica, self.clock.now());
        match input {
            Input::Opened(sender, chain) => {
                replica.on_closed(sender.peer, now);
                self.collect();
                self.outbox.push(Output::Opened(sender.peer));
                self.replica.on_opened(sender, chain, now);
            }
            Input::Message { from, body, read, .. } => {
                replica.on_message_read(from, body, read, now)
            }
            Input::NewKey(peer, chain) => replica.on_new_key(peer, chain, now),
            Input::Closed(peer) => replica.on_closed(peer, now),
            Input::Router(from, packet) => {
                let routers = &replica.member().topology.routers;
                if let Some(router) = routers.iter().position(|it| it.internal_addr == from) {
                    replica.on_router(router, &packet, now);
                }
            }
            Input::Guest(from, packet) => {
                let answer = guests::answer(replica, self.index, &packet, now);
                self.outbox.extend(answer.map(|answer| Output::Packet(from, answer)));
            }
            Input::Written(result) => replica.on_written(result, now),
            Input::Call(call) => call(replica, now),
            Input::Snapshot(reply) => {
                let snapshot = self.snapshot();
                self.outbox.push(Output::Snapshot(reply, snapshot));
            }
            Input::Reload => self.reload(),
        }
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
        let setup = load(Member::load(&self.netdir)?)?;
        let (old, new) = (&self.replica.member().topology, &setup.member.topology);
        if (old.isd_as, &old.replicas) != (new.isd_as, &new.replicas) {
            return Err(Error::NeedsRestart);
        }
        let acts = acts::follow(&self.acts, &setup.member, &self.data_dir)?;
        setup.credentials.check(self.replica.trust(), self.clock.now().wall)?;
        self.outbox.push(Output::SiblingTls(SiblingTls::new(setup.internal_key.as_bytes())?));
        acts::save(&self.acts_saver, &self.acts, &acts, &self.data_dir);
        self.replica.on_acts(&acts);
        self.acts = acts;
        self.replica.on_reload(setup, self.clock.now());
        let topology = &self.replica.member().topology;
        self.interfaces.note(topology, self.clock.now().wall);
        Ok(())
    }

    fn snapshot(&mut self) -> Snapshot {
        let mut snapshot = self.replica.snapshot(self.clock.now());
        self.certs.report(&mut snapshot);
        self.acts_saver.report(&mut snapshot);
        for file in [&self.interfaces.file, &self.moves, &self.deposits] {
            file.saver.report(&mut snapshot);
        }
        self.fixed.report(self.replica.member(), &mut snapshot);
        let addr = self.replica.member().topology.replicas[usize::from(self.index)].addr;
        snapshot.status("node_address", addr.to_string());
        snapshot.counter("tessa_reloads_total", &[], self.reloads);
        if let Some(error) = &self.reload_error {
            snapshot.alarm(format!("the last reload was refused: {error}"));
        }
        snapshot
    }
}
