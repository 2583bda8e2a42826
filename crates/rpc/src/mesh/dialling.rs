//! Opening the connections that we want, and keeping them on a path that works.

use std::time::{Duration, Instant};

use quinn_proto::{ConnectionError, ConnectionHandle, TransportErrorCode};
use tessa_wire::{IfId, IsdAs, ScionAddr};

use super::carrier::{Carrier, Packer};
use super::connection::{Connection, Stage};
use super::dial::{Dial, Failure};
use super::slowness::Slowness;
use super::timers::Timer;
use super::{Mesh, alias};
use crate::{ControlPath, Peer, Routes, tls};

/// A connection that is silent for this long, beyond its patience and its recent slowness, gets
/// rivals.
const SILENCE_LIMIT: Duration = Duration::from_millis(500);

/// How many times the longest recent delay a rival waits. A starved replica's idle siblings answer
/// first, and moving to them would only add work.
const SLOWNESS_FACTOR: u32 = 3;

/// A connection that was heard on this recently needs no check.
const RECENTLY: Duration = Duration::from_secs(1);

/// When a dial next needs something done.
struct Due {
    switch: Option<Instant>,
    unstick: Option<Instant>,
    attempt: Option<Instant>,
}

impl Due {
    fn of(dial: &Dial, open: Option<&Connection>, strain: Slowness) -> Due {
        let Some(connection) = open else {
            return Due { switch: None, unstick: None, attempt: Some(dial.next_attempt) };
        };
        // Where both ends wait for a processor, no other route is quicker.
        let patience = |since| connection.patience() + strain.at(since) * 2;
        let since = connection.waiting_since;
        Due {
            switch: since.map(|since| since.max(dial.switched.unwrap_or(since)) + patience(since)),
            unstick: connection.stuck_since.map(|since| since + patience(since) + SILENCE_LIMIT),
            attempt: since.map(|since| {
                let slowness = connection.slowness.at(since).max(strain.at(since));
                let limit = connection.patience() + SILENCE_LIMIT + slowness * SLOWNESS_FACTOR;
                dial.next_attempt.max(since + limit)
            }),
        }
    }
}

impl Mesh {
    /// The members that we cannot connect to because they speak another version of the protocol.
    pub fn other_versions(&self) -> impl Iterator<Item = IsdAs> {
        self.dials.values().filter_map(|dial| dial.other_version)
    }

    pub(super) fn note_version(&mut self, handle: ConnectionHandle, lost: &ConnectionError) {
        if let ConnectionError::ConnectionClosed(close) = lost
            && close.error_code == TransportErrorCode::crypto(tls::OTHER_VERSION.into())
            && let Some(connection) = self.connections.get(&handle)
            && let Some(dial) = self.dials.get_mut(&connection.peer)
        {
            dial.other_version = Some(connection.carrier.to.isd_as);
        }
    }

    fn due(&self, peer: Peer) -> Option<Due> {
        let open = || self.open.get(&peer).and_then(|handle| self.connections.get(handle));
        Some(Due::of(self.dials.get(&peer)?, open().map(Box::as_ref), self.strain))
    }

    pub(super) fn schedule_dial(&mut self, peer: Peer) {
        let due = self
            .due(peer)
            .and_then(|due| [due.switch, due.unstick, due.attempt].into_iter().flatten().min());
        self.timers.set(Timer::Dial(peer), due);
    }

    pub(super) fn tend_dial(&mut self, peer: Peer, routes: &dyn Routes, now: Instant) {
        let Some(due) = self.due(peer) else { return };
        if due.unstick.is_some_and(|at| at <= now) {
            self.leave_route(peer, Failure::Stuck, routes, now);
        } else if due.switch.is_some_and(|at| at <= now) {
            self.leave_route(peer, Failure::Silent, routes, now);
        }
        if due.attempt.is_some_and(|at| at <= now) {
            self.attempt(peer, routes, now);
        }
        self.schedule_dial(peer);
    }

    /// The open connection to `peer` works, so its rivals can go.
    pub(super) fn on_dial_answered(&mut self, peer: Peer, now: Instant) {
        let Some(dial) = self.dials.get_mut(&peer).filter(|dial| !dial.attempts.is_empty()) else {
            return;
        };
        dial.on_success(now);
        let winner = self.open.get(&peer).copied();
        for attempt in std::mem::take(&mut dial.attempts) {
            if Some(attempt) != winner {
                self.close(attempt, now);
            }
        }
    }

    /// The neighbour on `interface` has called, so it has restarted or changed its speaker, and
    /// the replica that we are connected to there may be gone.
    pub(super) fn check_neighbour(&mut self, interface: IfId, now: Instant) {
        if let Some(&handle) = self.open.get(&Peer::Neighbour(interface))
            && let Some(connection) = self.connections.get_mut(&handle)
            && now >= connection.last_heard + RECENTLY
        {
            connection.quic.ping();
            self.stirred.insert(handle);
        }
    }

    /// A neighbour that calls knows only its own end's MTU, and ours may be less.
    pub(super) fn fit_to_link(&mut self, handle: ConnectionHandle, routes: &dyn Routes) {
        if let Some(connection) = self.connections.get_mut(&handle)
            && let (Peer::Caller(_), Some(id)) = (connection.peer, connection.interface)
            && let Some(link) = routes.routes(Peer::Neighbour(id)).next()
        {
            connection.carrier.narrow |= Packer::is_narrow(&connection.carrier.path, link.mtu);
        }
    }

    /// Moves an open connection that we dialled to the best route, if that may have changed.
    pub(super) fn refresh_route(
        &mut self,
        handle: ConnectionHandle,
        routes: &dyn Routes,
        now: Instant,
    ) {
        if let Some(connection) = self.connections.get_mut(&handle)
            && connection.stage == Stage::Open
            && let Some(dial) = self.dials.get_mut(&connection.peer)
            && dial.is_outdated(routes, now)
        {
            dial.judge_round_trip(
                connection.quic.rtt().saturating_sub(self.strain.at(now) * 2),
                now,
            );
            if let Some(route) = dial.choose(connection.peer, routes, now) {
                connection.carrier = carrier(route, connection.carrier.to, connection.carrier.dial);
            }
        }
    }

    fn leave_route(&mut self, peer: Peer, failure: Failure, routes: &dyn Routes, now: Instant) {
        let (Some(dial), Some(&handle)) = (self.dials.get_mut(&peer), self.open.get(&peer)) else {
            return;
        };
        let Some(connection) = self.connections.get_mut(&handle) else { return };
        self.counters.silent_routes += 1;
        dial.switched = Some(now);
        dial.doubt(failure, now);
        connection.stuck_since.take_if(|_| failure == Failure::Stuck);
        if let Some(route) = dial.choose(peer, routes, now) {
            connection.carrier = carrier(route, connection.carrier.to, connection.carrier.dial);
        }
        connection.quic.ping();
        self.stirred.insert(handle);
    }

    fn attempt(&mut self, peer: Peer, routes: &dyn Routes, now: Instant) {
        let Some(dial) = self.dials.get_mut(&peer) else { return };
        if let Peer::Member(member) = peer
            && dial.has_tried()
        {
            self.unanswered.insert(member);
        }
        // A replica that has answered since our start was not stopped along with us.
        let starting = if dial.has_answered { Duration::ZERO } else { self.starting.at(now) };
        let allowance = self.strain.at(now).max(starting) * SLOWNESS_FACTOR;
        let attempt = dial.attempt(peer, routes, &self.last_answered, allowance, now);
        let handle = attempt.and_then(|(route, replica)| self.call(peer, route, replica, now));
        self.dials.entry(peer).and_modify(|dial| dial.attempts.extend(handle));
    }

    /// Calls the replica at this place in a dialled member's list. If it answers, that connection
    /// replaces the open one, however well that works.
    pub fn move_to(&mut self, peer: Peer, replica: u8, routes: &dyn Routes, now: Instant) {
        if let Some(route) = self.dials.get_mut(&peer).and_then(|it| it.aside(peer, routes, now)) {
            self.call(peer, route, u16::from(replica) + 1, now);
        }
    }

    /// Begins a handshake with a replica, counted from 1.
    fn call(
        &mut self,
        peer: Peer,
        route: ControlPath,
        replica: u16,
        now: Instant,
    ) -> Option<ConnectionHandle> {
        let (config, number) = (self.identity.as_ref()?.0.clone(), fastrand::u64(..));
        let remote = alias(route.to, number, true);
        let begun = self.endpoint.connect(now, config, remote, tls::SERVER_NAME);
        let (handle, quic) = begun
            .inspect_err(|error| tracing::warn!(%error, to = %route.to, "cannot dial"))
            .ok()?;
        let interface = if let Peer::Neighbour(id) = peer { Some(id) } else { None };
        let to = ScionAddr::control(route.to, replica);
        let carrier = carrier(route, to, number);
        self.counters.dialled += 1;
        self.begin(handle, Connection::new(quic, peer, carrier, interface, now));
        Some(handle)
    }
}

fn carrier(route: ControlPath, to: ScionAddr, dial: u64) -> Carrier {
    let narrow = Packer::is_narrow(&route.path, route.mtu);
    Carrier { to, path: route.path, next_hop: route.next_hop, dial, to_dialler: false, narrow }
}
