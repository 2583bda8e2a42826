//! One remote host, as reached under one policy. Its sessions share a path, a search and a pace.
//!
//! A peer joins the parts. It tells each of an event, in a fixed order, and carries out what they return:
//! on the way out in [`send`], for acks and losses in [`events`], and for plans and searches in [`steer`].

mod events;
mod send;
mod steer;

use std::collections::BTreeSet;
use std::net::SocketAddr;

use tessa_clock::{Budget, Mono};

use super::PeerKey;
use super::admission::{Admission, HostAdmission, Piece};
use super::health::PathHealth;
use super::liveness::Liveness;
use super::paths::{PathKey, PathTable, Paths, PeerPaths, RouteKey};
use super::recovery::{Recovery, Timing};
use super::sessions::{Messages, Session, SessionKey};
use super::shared::Shared;
use super::steering::{Preference, Steering};
use super::timers::{TimerKey, Timers};
use super::tuning::{HELLOS, PROMISE};
use crate::Stats;
use crate::engine::channel::Run;

pub struct Peer {
    key: PeerKey,
    host: SocketAddr,
    sessions: BTreeSet<SessionKey>,
    /// The session that had the last ack, which is the one to send probes.
    prober: SessionKey,
    /// What its unsettled messages count for.
    held: usize,
    /// When it was last sent some of a message or a liveness probe, and when some of a message.
    sent_at: Mono,
    carried_at: Mono,
    hellos: Budget,
    /// When it last said that it takes no more sessions.
    turned_away_at: Mono,
    timer: Option<(TimerKey, Mono)>,
    /// It is among those that the next flush serves.
    is_listed: bool,
    recovery: Recovery,
    health: PathHealth,
    steering: Steering,
    preference: Preference,
    admission: Admission,
    liveness: Liveness,
}

impl Peer {
    pub fn new(key: PeerKey, route: RouteKey, host: SocketAddr, salt: u32) -> Peer {
        Peer {
            key,
            host,
            sessions: BTreeSet::new(),
            prober: SessionKey::default(),
            held: 0,
            sent_at: Mono(0),
            carried_at: Mono(0),
            hellos: HELLOS,
            turned_away_at: Mono(0),
            timer: None,
            is_listed: false,
            recovery: Recovery::default(),
            health: PathHealth::new(salt),
            steering: Steering::new(route),
            preference: Preference::default(),
            admission: Admission::new(),
            liveness: Liveness::default(),
        }
    }

    /// Its route, the paths that it has a state for, and those that it uses.
    #[inline]
    pub fn paths(&self) -> &PeerPaths {
        self.steering.paths()
    }

    #[inline]
    pub fn recovery(&self) -> &Recovery {
        &self.recovery
    }

    pub fn sessions(&self) -> &BTreeSet<SessionKey> {
        &self.sessions
    }

    /// What its unsettled messages count for against the limits on memory.
    #[inline]
    pub fn held(&self) -> usize {
        self.held
    }

    /// When it was last sent some of a message.
    pub fn carried_at(&self) -> Mono {
        self.carried_at
    }

    /// Messages of this charge have joined its sessions.
    #[inline]
    pub fn hold(&mut self, charge: usize) {
        self.held += charge;
    }

    /// Messages of this charge have ended, or moved.
    #[inline]
    pub fn release(&mut self, charge: usize) {
        self.held -= charge;
    }

    /// Takes on a session with its messages. Its packet numbers go on where they were.
    pub fn add_session(&mut self, key: SessionKey, session: &mut Session) {
        session.offset = self.recovery.flight().next_number().wrapping_sub(session.next_number);
        self.sessions.insert(key);
        self.held += session.held.iter().sum::<usize>();
    }

    /// Lets go of a session, whose messages are `held` so much.
    pub fn remove_session(&mut self, key: SessionKey, held: usize) {
        self.sessions.remove(&key);
        self.held -= held;
    }

    /// Frees all that the host keeps for a peer with no sessions.
    pub fn end(mut self, table: &mut PathTable, timers: &mut Timers, now: Mono) {
        timers.set(&mut self.timer, self.key, Mono::NEVER);
        self.paths().known.iter().for_each(|&path| table.remove(path));
        table.routes.leave(self.paths().route, self.host, now);
    }

    /// It has been given a message, or a session has been opened ahead of one.
    #[inline]
    pub fn on_wanted(&mut self, now: Mono) {
        self.liveness.on_wanted(now);
    }

    /// A session has come here for a new policy, so a goodbye on its old way may have been lost.
    pub fn on_rerouted(&mut self) {
        self.liveness.on_cut_off();
    }

    /// A goodbye or a farewell may let it stop at once.
    pub fn on_parting(&mut self) {
        self.liveness.on_parting();
    }

    /// A session has been welcomed by this `run` of its process. Returns whether that is a new one.
    pub fn is_new_run(&mut self, run: Run) -> bool {
        self.liveness.on_welcome(run)
    }

    /// It has said that it takes no more sessions.
    pub fn on_turned_away(&mut self, now: Mono) {
        self.turned_away_at = now;
    }

    /// Whether it has lately said so. A host sends only so many refusals a second.
    pub fn turns_sessions_away(&self, now: Mono) -> bool {
        self.turned_away_at > Mono(0) && now - self.turned_away_at < PROMISE
    }

    /// Pays for a hello on a path with this `timing`. If a peer that acks has had too many, it counts as full.
    pub fn may_greet(&mut self, timing: &Timing, now: Mono) -> bool {
        let may = self.hellos.take(now);
        if !may && now - timing.acked() < PROMISE {
            self.turned_away_at = now;
        }
        may
    }

    /// Whether a new small message would wait for too long.
    #[inline]
    pub fn refuses_new(
        &mut self,
        messages: &Messages,
        host: &mut HostAdmission,
        now: Mono,
    ) -> bool {
        self.admission.refuses_new(messages, host, now)
    }

    /// Adds to its backlog.
    pub fn queue(&mut self, pieces: impl IntoIterator<Item = Piece>) {
        pieces.into_iter().for_each(|piece| self.admission.push(piece));
    }

    /// One of its messages has ended that may have pieces in the backlog. Returns how many were looked at.
    pub fn on_given_up(&mut self, messages: &Messages) -> usize {
        self.admission.on_given_up(messages)
    }

    /// Has the next flush serve it.
    fn list(&mut self, timers: &mut Timers) {
        if !std::mem::replace(&mut self.is_listed, true) {
            timers.list(self.key);
        }
    }

    /// Must end any change: has the peer served if there is a reason, and sets its timer.
    #[inline]
    pub fn schedule(&mut self, timers: &mut Timers, stats: &mut Stats) {
        if self.steering.has_news() || self.admission.has_backlog() {
            self.list(timers);
        }
        self.arm(timers, stats);
    }

    #[inline]
    fn arm(&mut self, timers: &mut Timers, stats: &mut Stats) {
        stats.scanned += self.recovery.take_scanned();
        let steer_at = self.health.trials_due().min(self.preference.due());
        let due = self.recovery.due().min(steer_at).min(self.admission.due());
        timers.set(&mut self.timer, self.key, due);
    }

    /// Lets `count` packet numbers go by.
    #[cfg(test)]
    pub fn skip_numbers(&mut self, count: u64) {
        self.recovery.skip_numbers(count);
    }

    #[inline]
    fn view<'a>(&'a self, shared: &'a Shared) -> Paths<'a> {
        shared.paths.of(self.paths(), shared.now)
    }

    fn is_overloaded(&self, shared: &Shared) -> bool {
        self.admission.pressure(&shared.admission).is_overloaded(self.view(shared))
    }

    fn log(&self, what: &str, path: Option<PathKey>, shared: &Shared) {
        self.view(shared).log(what, path, self.recovery.search().stage);
    }
}
