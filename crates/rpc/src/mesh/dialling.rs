//! Opening the connections that we want, and keeping them on a path that works.

use std::time::{Duration, Instant};

use quinn_proto::ConnectionHandle;
use tessa_wire::ScionAddr;

use super::carrier::{Carrier, Packer};
use super::connection::{Connection, Stage};
use super::dial::Dial;
use super::timers::Timer;
use super::{Mesh, alias};
use crate::{Peer, Route, Routes, tls};

/// A connection that is silent for this long, beyond its patience and its recent slowness, gets
/// rivals.
const SILENCE_LIMIT: Duration = Duration::from_millis(500);

/// When a dial next needs something done.
struct Due {
    switch: Option<Instant>,
    attempt: Option<Instant>,
}

impl Due {
    fn of(dial: &Dial, open: Option<&Connection>) -> Due {
        let Some(connection) = open else {
            return Due { switch: None, attempt: Some(dial.next_attempt) };
        };
        let (since, patience) = (connection.waiting_since, connection.patience());
        Due {
            switch: since.map(|since| since.max(dial.switched.unwrap_or(since)) + patience),
            attempt: since.map(|since| {
                dial.next_attempt.max(since + patience + SILENCE_LIMIT + connection.slowness(since))
            }),
        }
    }
}

impl Mesh {
    fn due(&self, peer: Peer) -> Option<Due> {
        let open = || self.open.get(&peer).and_then(|handle| self.connections.get(handle));
        Some(Due::of(self.dials.get(&peer)?, open().map(Box::as_ref)))
    }

    pub(super) fn schedule_dial(&mut self, peer: Peer) {
        let due = self.due(peer).and_then(|due| due.switch.into_iter().chain(due.attempt).min());
        self.timers.set(Timer::Dial(peer), due);
    }

    pub(super) fn tend_dial(&mut self, peer: Peer, routes: &dyn Routes, now: Instant) {
        let Some(due) = self.due(peer) else { return };
        if due.switch.is_some_and(|at| at <= now) {
            self.leave_silent_route(peer, routes, now);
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
            && let Some(route) = dial.choose(connection.peer, routes, now)
        {
            connection.carrier = carrier(route, connection.carrier.to, connection.carrier.dial);
        }
    }

    fn leave_silent_route(&mut self, peer: Peer, routes: &dyn Routes, now: Instant) {
        let (Some(dial), Some(&handle)) = (self.dials.get_mut(&peer), self.open.get(&peer)) else {
            return;
        };
        let Some(connection) = self.connections.get_mut(&handle) else { return };
        self.counters.silent_routes += 1;
        dial.switched = Some(now);
        dial.doubt(now);
        if let Some(route) = dial.choose(peer, routes, now) {
            connection.carrier = carrier(route, connection.carrier.to, connection.carrier.dial);
        }
        connection.quic.ping();
        self.stirred.insert(handle);
    }

    fn attempt(&mut self, peer: Peer, routes: &dyn Routes, now: Instant) {
        let Some(dial) = self.dials.get_mut(&peer) else { return };
        let attempt = dial.attempt(peer, routes, now);
        let (Some((route, replica)), Some((config, _))) = (attempt, &self.identity) else { return };
        let number = fastrand::u64(..);
        let remote = alias(route.to, number, true);
        match self.endpoint.connect(now, config.clone(), remote, tls::SERVER_NAME) {
            Ok((handle, quic)) => {
                let interface = if let Peer::Neighbour(id) = peer { Some(id) } else { None };
                let to = ScionAddr::control(route.to, replica);
                let connection =
                    Connection::new(quic, peer, carrier(route, to, number), interface, now);
                self.connections.insert(handle, Box::new(connection));
                self.stirred.insert(handle);
                dial.attempts.push(handle);
                self.counters.dialled += 1;
            }
            Err(error) => tracing::warn!(%error, to = %route.to, "cannot dial"),
        }
    }
}

fn carrier(route: Route, to: ScionAddr, dial: u64) -> Carrier {
    let narrow = Packer::is_narrow(&route.path, route.mtu);
    Carrier { to, path: route.path, next_hop: route.next_hop, dial, to_dialler: false, narrow }
}
