//! A replica's connections to other members: QUIC over SCION, without sockets or clocks.
//!
//! The dialler chooses the path, and the far end answers on the path of the last authentic packet.
//! A connection that goes silent moves to the route that shares least with those that failed. If
//! it stays silent, the member's other replicas are tried beside it, and it is given up only when
//! one of them answers first: a slow peer costs a handshake, not its connection.

mod callers;
mod carrier;
mod connection;
mod dial;
mod dialling;
mod incoming;
mod rekey;
mod settings;
mod slowness;
#[cfg(test)]
mod tests;
mod timers;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::{Ipv6Addr, SocketAddr};
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;
use std::time::{Duration, Instant};

use quinn_proto::{ClientConfig, ConnectionHandle, Endpoint, Event, VarInt};
use tessa_proto::tessa::envelope::Body;
use tessa_trust::{Chain, Signer};
use tessa_wire::{IfId, IsdAs, ScionAddr};

use self::callers::Callers;
use self::carrier::{Carrier, Halves, Packer};
use self::connection::{Connection, Stage};
use self::dial::Dial;
use self::incoming::{Call, Door};
use self::slowness::Slowness;
use self::timers::{Timer, Timers};
use crate::{CallerId, Peer, Routes};

/// A handshake that takes longer is given up.
const HANDSHAKE_LIMIT: Duration = Duration::from_secs(5);

/// The delay that a replica expects of its first calls: whatever stopped it may have stopped others.
const STARTING_DELAY: Duration = Duration::from_millis(250);

/// All of one replica's connections to other members.
///
/// Feed it with [`Mesh::on_packet`], then call [`Mesh::poll`] and drain [`Mesh::next_event`].
pub struct Mesh {
    endpoint: Endpoint,
    /// How we dial, and the key that we prove.
    identity: Option<(ClientConfig, Vec<u8>)>,
    door: Door,
    calls: VecDeque<Call>,
    callers: Callers,
    connections: BTreeMap<ConnectionHandle, Box<Connection>>,
    open: BTreeMap<Peer, ConnectionHandle>,
    dials: BTreeMap<Peer, Dial>,
    /// By member, the replica that last answered in place of a silent one. A new dial begins there.
    last_answered: BTreeMap<IsdAs, u16>,
    /// The dials that are due, and wait for routes.
    untended: BTreeSet<Peer>,
    /// Connections that may have something to do.
    stirred: BTreeSet<ConnectionHandle>,
    timers: Timers,
    /// The deadline that the last poll returned.
    wake_at: Option<Instant>,
    /// How late polls have come. On a starved machine, rivals would only add work.
    strain: Slowness,
    starting: Slowness,
    /// Refusals and resets, which belong to no connection.
    loose: Vec<(Carrier, Vec<u8>)>,
    events: VecDeque<MeshEvent>,
    progressed: BTreeSet<Peer>,
    unanswered: BTreeSet<IsdAs>,
    next_caller: CallerId,
    packer: Packer,
    halves: Halves,
    datagram: Vec<u8>,
    counters: MeshCounters,
}

/// Running totals.
#[derive(Clone, Copy, Debug, Default)]
pub struct MeshCounters {
    /// Handshakes that we began.
    pub dialled: u64,
    /// Handshakes that finished, whoever began them.
    pub opened: u64,
    /// Times that a connection left a silent route.
    pub silent_routes: u64,
    /// Callers that were closed or refused to make room for others.
    pub displaced: u64,
    /// Bytes of QUIC sent.
    pub sent_bytes: u64,
}

/// What happened on a connection.
#[derive(Debug)]
pub enum MeshEvent {
    /// A handshake has finished.
    Opened {
        /// The connection's name.
        peer: Peer,
        /// The member that its packets name. Nothing has proven that yet.
        isd_as: IsdAs,
        /// Our end of the link, if it runs on a one-hop path.
        interface: Option<IfId>,
        /// What the far end showed. It holds this chain's key; nothing has checked the chain.
        chain: Chain,
    },
    /// A message has arrived.
    Message(Peer, Body),
    /// The far end has shown another chain, and holds its key. Nothing has checked the chain.
    NewKey(Peer, Chain),
    /// An opened connection has ended.
    Closed(Peer),
}

impl Mesh {
    /// The mesh of the replica at `local`, whose member's internal secret is `secret`.
    /// It neither dials nor accepts until it has an identity.
    pub fn new(local: ScionAddr, secret: &[u8]) -> Mesh {
        Mesh {
            endpoint: settings::endpoint(local, secret),
            identity: None,
            door: Door::Starting,
            calls: VecDeque::new(),
            callers: Callers::default(),
            connections: BTreeMap::new(),
            open: BTreeMap::new(),
            dials: BTreeMap::new(),
            last_answered: BTreeMap::new(),
            untended: BTreeSet::new(),
            stirred: BTreeSet::new(),
            timers: Timers::default(),
            wake_at: None,
            strain: Slowness::default(),
            starting: Slowness::default(),
            loose: Vec::new(),
            events: VecDeque::new(),
            progressed: BTreeSet::new(),
            unanswered: BTreeSet::new(),
            next_caller: 0,
            packer: Packer::new(local),
            halves: Halves::default(),
            datagram: Vec::new(),
            counters: MeshCounters::default(),
        }
    }

    /// Sets the key and the chain for handshakes. A different key is also proven on every open
    /// connection, since their far ends know us by the old one.
    pub fn set_identity(&mut self, signer: &Signer, now: Instant) -> Result<(), rustls::Error> {
        let (client, server) = settings::identity(signer)?;
        let pkcs8 = signer.pkcs8();
        self.endpoint.set_server_config(Some(Arc::new(server)));
        let old = self.identity.replace((client, pkcs8.to_vec()));
        if old.is_some_and(|(_, key)| key != pkcs8) {
            self.close_where(|connection| connection.stage == Stage::Handshake, now);
            // They would be answered with the key that we had when they came.
            std::mem::take(&mut self.calls).into_iter().for_each(|call| self.refuse(call));
            for handle in self.open.values().copied().collect::<Vec<_>>() {
                self.stirred.insert(handle);
                if self.connections.get_mut(&handle).is_some_and(|c| c.prove_key(signer).is_err()) {
                    self.close(handle, now);
                }
            }
        }
        Ok(())
    }

    /// Whether to let other members in. Saying no also closes their connections.
    pub fn set_accepting(&mut self, accepting: bool, now: Instant) {
        if accepting {
            if std::mem::replace(&mut self.door, Door::Open) == Door::Starting {
                self.starting.note(STARTING_DELAY, now);
            }
        } else if self.door == Door::Open {
            self.door = Door::Shut;
            self.close_where(|connection| matches!(connection.peer, Peer::Caller(_)), now);
        }
    }

    /// Keeps a connection to a neighbour or member until [`Mesh::release`].
    pub fn dial(&mut self, peer: Peer, now: Instant) {
        self.dials.entry(peer).or_insert_with(|| Dial::new(now));
        self.schedule_dial(peer);
    }

    /// Closes the connection to `peer`, and dials it no more.
    pub fn release(&mut self, peer: Peer, now: Instant) {
        self.close_where(|connection| connection.peer == peer, now);
        self.dials.remove(&peer);
    }

    /// Closes the connection to `peer`. If it is dialled, its next replica is tried.
    pub fn hang_up(&mut self, peer: Peer, now: Instant) {
        if let Some(&handle) = self.open.get(&peer) {
            self.close(handle, now);
        }
    }

    /// Queues a message, or drops it if `peer` has no open connection.
    pub fn send(&mut self, peer: Peer, body: Body) {
        if let Some(handle) = self.open.get(&peer)
            && let Some(connection) = self.connections.get_mut(handle)
        {
            connection.queue(body);
            self.stirred.insert(*handle);
        }
    }

    /// Whether to leave the messages on the open connection to `peer` unread. Flow control then stops it.
    pub fn set_held(&mut self, peer: Peer, is_held: bool) {
        if let Some(handle) = self.open.get(&peer)
            && let Some(connection) = self.connections.get_mut(handle)
        {
            (connection.is_held, connection.stuck_since) = (is_held, None);
            self.stirred.insert(*handle);
        }
    }

    /// The next thing that happened.
    pub fn next_event(&mut self) -> Option<MeshEvent> {
        self.events.pop_front()
    }

    /// The peers from which more of a long message has arrived since the last call.
    pub fn take_progress(&mut self) -> BTreeSet<Peer> {
        std::mem::take(&mut self.progressed)
    }

    /// The dialled members that have left an attempt unanswered since the last call. A connection
    /// stays open for a long while after its far end has died.
    pub fn take_unanswered(&mut self) -> BTreeSet<IsdAs> {
        std::mem::take(&mut self.unanswered)
    }

    /// Running totals.
    pub fn counters(&self) -> MeshCounters {
        self.counters
    }

    /// Whether [`Mesh::next_event`] has something.
    pub fn has_events(&self) -> bool {
        !self.events.is_empty()
    }

    /// Turns the packets that have arrived into events, and sends nothing. Replies that are queued
    /// before the next poll then share packets with the acknowledgements.
    pub fn read(&mut self, now: Instant) {
        let mut next = self.stirred.first().copied();
        while let Some(handle) = next {
            self.digest(handle, now);
            next = self.stirred.range((Excluded(handle), Unbounded)).next().copied();
        }
    }

    /// Does what is due, handing `out` each packet with its next hop. Returns when to be polled
    /// again at the latest.
    pub fn poll(
        &mut self,
        routes: &dyn Routes,
        now: Instant,
        out: impl FnMut(SocketAddr, &[u8]),
    ) -> Option<Instant> {
        std::mem::take(&mut self.untended).into_iter().for_each(|peer| self.schedule_dial(peer));
        self.advance(Some(routes), now, out)
    }

    /// The same, but new calls and changes of route wait for the next [`Mesh::poll`].
    pub fn poll_without_routes(
        &mut self,
        now: Instant,
        out: impl FnMut(SocketAddr, &[u8]),
    ) -> Option<Instant> {
        self.advance(None, now, out)
    }

    fn advance(
        &mut self,
        routes: Option<&dyn Routes>,
        now: Instant,
        mut out: impl FnMut(SocketAddr, &[u8]),
    ) -> Option<Instant> {
        if let Some(due) = self.wake_at {
            self.strain.note(now.saturating_duration_since(due), now);
        }
        let calls_due = self.answer_calls(now);
        while let Some(timer) = self.timers.pop(now) {
            match (timer, routes) {
                (Timer::Connection(handle), _) => self.on_timeout(handle, now),
                (Timer::Dial(peer), Some(routes)) => self.tend_dial(peer, routes, now),
                (Timer::Dial(peer), None) => drop(self.untended.insert(peer)),
            }
        }
        while let Some(handle) = self.stirred.pop_first() {
            self.digest(handle, now);
            if let Some(routes) = routes {
                self.refresh_route(handle, routes, now);
                self.fit_to_link(handle, routes);
            }
            self.transmit(handle, now, &mut out);
        }
        for (carrier, datagram) in self.loose.drain(..) {
            self.packer.pack(&carrier, &datagram, &mut out);
        }
        self.wake_at = self.timers.next().into_iter().chain(calls_due).min().map(|at| at.max(now));
        self.wake_at
    }

    fn begin(&mut self, handle: ConnectionHandle, connection: Connection) {
        self.connections.insert(handle, Box::new(connection));
        self.stirred.insert(handle);
    }

    fn on_timeout(&mut self, handle: ConnectionHandle, now: Instant) {
        let Some(connection) = self.connections.get_mut(&handle) else { return };
        connection.quic.handle_timeout(now);
        self.stirred.insert(handle);
        if connection.limit().is_some_and(|limit| now >= limit) {
            self.close(handle, now);
        }
    }

    /// Turns what QUIC has taken in into events.
    fn digest(&mut self, handle: ConnectionHandle, now: Instant) {
        while let Some(event) = self.connections.get_mut(&handle).and_then(|c| c.quic.poll()) {
            match event {
                Event::Connected => self.on_handshake_done(handle, now),
                Event::ConnectionLost { reason } => {
                    tracing::debug!(%reason, "a connection was lost");
                    self.note_version(handle, &reason);
                    self.close(handle, now);
                }
                _ => {}
            }
        }
        let Some(connection) = self.connections.get_mut(&handle) else { return };
        if connection.stage == Stage::Open {
            let read = connection.read(|event| self.events.push_back(event));
            self.progressed.extend(connection.take_progress().then_some(connection.peer));
            if read.and_then(|()| connection.write()).is_err() {
                tracing::warn!(to = %connection.carrier.to, "a member sent nonsense or stopped reading");
                self.close(handle, now);
            }
        }
    }

    fn transmit(
        &mut self,
        handle: ConnectionHandle,
        now: Instant,
        out: &mut impl FnMut(SocketAddr, &[u8]),
    ) {
        let Some(connection) = self.connections.get_mut(&handle) else { return };
        while let Some(event) = connection.quic.poll_endpoint_events() {
            if let Some(answer) = self.endpoint.handle_event(handle, event) {
                connection.quic.handle_event(answer);
            }
        }
        let peer = connection.peer;
        if connection.quic.is_drained() {
            self.close(handle, now);
            self.stirred.remove(&handle);
            self.connections.remove(&handle);
            self.timers.set(Timer::Connection(handle), None);
            return self.schedule_dial(peer);
        }
        loop {
            self.datagram.clear();
            let Some(transmit) = connection.quic.poll_transmit(now, 1, &mut self.datagram) else {
                break;
            };
            self.counters.sent_bytes += transmit.size as u64;
            self.packer.pack(&connection.carrier, &self.datagram[..transmit.size], out);
        }
        connection.note_sent(now);
        let deadline = connection.quic.poll_timeout().into_iter().chain(connection.limit()).min();
        self.timers.set(Timer::Connection(handle), deadline);
        self.schedule_dial(peer);
    }

    fn on_handshake_done(&mut self, handle: ConnectionHandle, now: Instant) {
        let Some(connection) =
            self.connections.get(&handle).filter(|c| c.stage == Stage::Handshake)
        else {
            return;
        };
        let (peer, isd_as, interface) =
            (connection.peer, connection.carrier.to.isd_as, connection.interface);
        let Some(chain) = connection.chain() else {
            tracing::warn!(%isd_as, "a member showed no well-formed chain");
            return self.close(handle, now);
        };
        let has_rivals = self.dials.get(&peer).is_some_and(|dial| dial.attempts.len() > 1);
        if has_rivals || self.open.contains_key(&peer) {
            self.last_answered.extend(connection.called.map(|replica| (isd_as, replica)));
        }
        self.hang_up(peer, now);
        if let Some(connection) = self.connections.get_mut(&handle) {
            connection.stage = Stage::Open;
        }
        self.open.insert(peer, handle);
        self.counters.opened += 1;
        self.events.push_back(MeshEvent::Opened { peer, isd_as, interface, chain });
        match peer {
            Peer::Caller(_) => interface.into_iter().for_each(|id| self.check_neighbour(id, now)),
            _ => self.on_dial_answered(peer, now),
        }
    }

    fn close_where(&mut self, doomed: impl Fn(&Connection) -> bool, now: Instant) {
        let doomed = |c: &Connection| c.stage != Stage::Closed && doomed(c);
        let handles: Vec<_> =
            self.connections.iter().filter(|(_, c)| doomed(c)).map(|(h, _)| *h).collect();
        for handle in handles {
            self.close(handle, now);
        }
    }

    fn close(&mut self, handle: ConnectionHandle, now: Instant) {
        let Some(connection) = self.connections.get_mut(&handle) else { return };
        let peer = connection.peer;
        self.callers.remove(handle);
        match std::mem::replace(&mut connection.stage, Stage::Closed) {
            Stage::Closed => return,
            Stage::Open => {
                self.open.remove(&peer);
                self.events.push_back(MeshEvent::Closed(peer));
                // Any network on the route can finish a handshake.
                if let Some(dial) = self.dials.get_mut(&peer).filter(|_| !connection.was_proven) {
                    dial.doubt(dial::Failure::Silent, now);
                }
            }
            Stage::Handshake => {
                if let Some(dial) = self.dials.get_mut(&peer) {
                    dial.attempts.retain(|attempt| *attempt != handle);
                    if connection.quic.is_closed() {
                        dial.on_refused(now);
                    }
                }
            }
        }
        connection.quic.close(now, VarInt::from_u32(0), bytes::Bytes::new());
        self.stirred.insert(handle);
    }
}

/// The address by which QUIC knows a connection's far end, whatever the path.
fn alias(isd_as: IsdAs, dial: u64, we_dial: bool) -> SocketAddr {
    let ip = Ipv6Addr::from_bits(u128::from(isd_as.0) << 64 | u128::from(dial));
    SocketAddr::new(ip.into(), 1 + u16::from(we_dial))
}
