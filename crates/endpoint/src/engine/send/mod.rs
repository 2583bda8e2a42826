//! The sending half of a host: its outgoing sessions, their timers and the limits they share.

mod blame;
mod failover;
mod flight;
mod open;
mod resend;
mod search;
mod session;
mod timers;
mod transmit;
mod warm;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use slotmap::{SlotMap, new_key_type};
use tessa_clock::{Budget, Mono, Now};
use tessa_path::Path;

use self::session::{Message, Session, Stage};
use self::timers::Timers;
use super::channel::Content;
use super::outbox::Outbox;
use super::pace::Patience;
use super::throttle::Throttle;
use super::{Endpoint, FETCHED_TOGETHER};
use crate::directory::NoPaths;
use crate::packet::Prefix;
use crate::paths::{Lane, PartId, Paths, RouteKey};
use crate::{Address, EndpointId, Event, NotSent, Outcome, Settled, Status, Submission, Unknown};

new_key_type! {
    pub(crate) struct SessionKey;
}

/// The most bytes of unsettled messages on one host. Past it, senders are told "busy".
const MAX_HOST_BYTES: usize = 256 << 20;
/// The most outgoing sessions of one host, at about 2 KB each. Past it, likewise.
const MAX_SESSIONS: usize = 100_000;
/// Lanes and patience keep up with so much extra batching wait by themselves.
const LEARNED_WAIT: Duration = Duration::from_millis(4);
/// The most patience on a route with no long queue, when a few others have taught the host more.
const BYSTANDER_PATIENCE: Duration = Duration::from_millis(150);

pub(super) struct Sender {
    pub cx: Shared,
    sessions: SlotMap<SessionKey, Session>,
    /// The session that takes each pair's new messages.
    flows: HashMap<(EndpointId, Address), SessionKey>,
    /// Messages that wait to be started together.
    submitted: Vec<Submission>,
}

/// Everything of a host that a session works with.
pub(super) struct Shared {
    pub now: Now,
    pub out: Outbox,
    pub paths: Paths,
    pub endpoints: BTreeMap<EndpointId, Endpoint>,
    pub trace: bool,
    pub extra_wait: Duration,
    by_id: HashMap<u64, SessionKey>,
    timers: Timers,
    chores: BTreeSet<(Mono, SessionKey)>,
    probe_at: Mono,
    /// Parts that have failed since the last poll, and sessions with something new to send.
    failed: Vec<PartId>,
    to_pump: Vec<SessionKey>,
    /// Routes whose search has been answered since then.
    found: Vec<RouteKey>,
    patience: Patience,
    resends: Budget,
    probes: Budget,
    scouts: Budget,
    searches: Budget,
    spot_checks: Budget,
    lookups: Budget,
    wide_lookups: Budget,
    throttle: Throttle,
    /// The sessions that wait for the throttle, in turn.
    throttled: VecDeque<SessionKey>,
    /// Bytes of unsettled messages, and those of them that have never been sent.
    held: usize,
    unsent: usize,
    random: fastrand::Rng,
}

impl Shared {
    /// Brings doubts up to date, and has new suspects probed.
    fn judge(&mut self) {
        if self.paths.judge(&mut self.failed, self.now.mono) {
            self.probe_at = self.now.mono;
        }
    }

    fn may_probe(&self) -> bool {
        !self.throttle.is_stressed(self.now.mono) && self.probes.ready_at(1) <= self.now.mono
    }

    /// How long to wait for a receipt on `lane`, with a patience of `least` or more. What a lane has
    /// taught the host to expect and its patience do not add up without end.
    fn allowance(&self, lane: &Lane, least: Duration) -> Duration {
        let (usual, most) = (self.paths.round_trip(lane), self.patience.most());
        let mut patience = self.patience.get();
        if patience > BYSTANDER_PATIENCE && self.paths.is_bystander(lane, self.now.mono) {
            patience = BYSTANDER_PATIENCE;
        }
        let mut allowed = usual + patience;
        if allowed > lane.announced + most {
            allowed = allowed.min(self.paths.quickest(lane) + most);
        }
        // A packet and its receipt wait at about two nodes for each part.
        let unlearned = self.extra_wait.saturating_sub(LEARNED_WAIT);
        let gathering = (unlearned * 2 * lane.parts.len() as u32).min(most);
        allowed.max(usual + least).max(lane.announced + gathering)
    }

    /// Whether a missing receipt is more likely a sign of slowness than of a failure.
    fn is_slow(&self) -> bool {
        self.patience.is_sluggish()
            || self.paths.noise.is_restless()
            || self.throttle.is_stressed(self.now.mono)
    }
}

impl Sender {
    pub fn new(out: Outbox, seed: u64) -> Sender {
        let cx = Shared {
            now: Now::default(),
            out,
            paths: Paths::default(),
            endpoints: BTreeMap::new(),
            trace: false,
            extra_wait: Duration::ZERO,
            by_id: HashMap::default(),
            timers: Timers::new(),
            chores: BTreeSet::new(),
            probe_at: Mono::NEVER,
            failed: Vec::new(),
            to_pump: Vec::new(),
            found: Vec::new(),
            patience: Patience::new(),
            resends: Budget::new(1000, 8192),
            probes: Budget::new(50, 160),
            scouts: Budget::new(1, 4),
            searches: Budget::new(32, 512),
            spot_checks: Budget::new(3, 8),
            lookups: Budget::one_in(Duration::from_secs(2), 3),
            wide_lookups: Budget::one_in(Duration::from_secs(10), 2),
            throttle: Throttle::new(),
            throttled: VecDeque::new(),
            held: 0,
            unsent: 0,
            random: fastrand::Rng::with_seed(seed),
        };
        Sender {
            cx,
            sessions: SlotMap::default(),
            flows: HashMap::default(),
            submitted: Vec::new(),
        }
    }

    pub fn submit(&mut self, submission: Submission) {
        self.submitted.push(submission);
        if self.submitted.len() >= FETCHED_TOGETHER {
            self.start_submitted();
        }
    }

    /// Must precede anything that is to find the submitted messages under way.
    pub fn start_submitted(&mut self) {
        if !self.submitted.is_empty() {
            let mut submitted = std::mem::take(&mut self.submitted);
            self.prefetch_flows(&submitted);
            submitted.drain(..).for_each(|submission| self.start_message(submission));
            self.submitted = submitted;
        }
    }

    fn start_message(&mut self, submission: Submission) {
        let Submission { from, to, body, label, tag, timeout, protected: _ } = submission;
        match Content::new(&label, body).and_then(|it| Ok((self.admit(from, to, it.len())?, it))) {
            Ok((key, body)) => {
                let message = Message::new(body, tag, self.cx.now.mono, timeout);
                self.sessions[key].add(message, &mut self.cx);
                self.sessions[key].pump(&mut self.cx);
            }
            Err(why) => {
                let (outcome, paths) = (Outcome::NotSent(why), Default::default());
                let deadline = self.cx.now.mono + timeout;
                let settled = Settled { tag, from, to, outcome, deadline, resent: false, paths };
                self.cx.out.events.push_back(Event::Settled(settled));
            }
        }
    }

    pub fn connect(&mut self, from: EndpointId, to: Address, timeout: Duration) {
        let result = match self.admit(from, to, 0).map(|key| &mut self.sessions[key]) {
            Ok(session) if !session.is_open() => {
                session.connect_until = Some(self.cx.now.mono + timeout);
                session.wake_by(self.cx.now.mono + timeout, &mut self.cx);
                return session.pump(&mut self.cx);
            }
            found => found.map(|session| session.id),
        };
        self.cx.out.events.push_back(Event::Connected { from, to, result });
    }

    /// The session that a new message of `len` bytes joins.
    fn admit(&mut self, from: EndpointId, to: Address, len: usize) -> Result<SessionKey, NotSent> {
        let key = match self.flows.get(&(from, to)) {
            Some(&key) if self.sessions[key].is_worn(self.cx.now.mono) => self.succeed(key),
            Some(&key) => key,
            None if !self.cx.endpoints.contains_key(&from) => return Err(NotSent::Closed),
            None if self.sessions.len() >= MAX_SESSIONS => return Err(NotSent::Busy),
            None => self.start(from, to),
        };
        let (cx, session) = (&mut self.cx, &mut self.sessions[key]);
        if session.favourite.is_none()
            && let Some(lack) = cx.paths.routes[session.route].lack.clone().filter(is_final)
        {
            return Err(NotSent::NoPaths(lack));
        }
        let is_backed_up =
            cx.throttle.is_backed_up(cx.unsent, cx.now.mono) && !session.has_clear_way(cx);
        if is_backed_up || cx.held + len > MAX_HOST_BYTES || !session.has_room(len) {
            return Err(NotSent::Busy);
        }
        Ok(key)
    }

    pub fn knows(&self, session: u64) -> bool {
        self.cx.by_id.contains_key(&session)
    }

    pub fn paths(&self, from: EndpointId, to: Address) -> Option<&Arc<[Path]>> {
        let session = &self.sessions[*self.flows.get(&(from, to))?];
        Some(&self.cx.paths.routes[session.route].paths)
    }

    pub fn set_paths(&mut self, key: RouteKey, found: Result<Arc<[Path]>, NoPaths>) {
        let cx = &mut self.cx;
        let Some(route) = cx.paths.routes.get_mut(key) else { return };
        route.lack = found.as_ref().err().cloned();
        let (sessions, lack) = (route.sessions.clone(), route.lack.clone());
        cx.paths.replace(key, found.unwrap_or_default(), cx.now.mono);
        let Some(why) = lack.filter(is_final).map(NotSent::NoPaths) else {
            sessions.iter().for_each(|&key| self.sessions[key].probe_paths(false, cx));
            return cx.to_pump.extend(sessions);
        };
        for key in sessions {
            self.sessions[key].favourite = None;
            let unsent = |message: &Message| message.paths.is_empty();
            self.sessions[key].give_up(unsent, (why.clone(), Unknown::TimedOut), cx);
            self.sessions[key].report_connection(Err(why.clone()), cx);
        }
    }

    /// Moves an endpoint's sessions to the paths of its present policy.
    pub fn reroute(&mut self, from: EndpointId) {
        let cx = &mut self.cx;
        for (key, session) in self.sessions.iter_mut().filter(|(_, session)| session.from == from) {
            let route = cx.paths.join(session.to.isd_as, &cx.endpoints[&from].policy, key);
            cx.paths.leave(std::mem::replace(&mut session.route, route), key, cx.now.mono);
            session.favourite = None;
            cx.to_pump.push(key);
        }
    }

    /// Ends the sessions of the pairs that `doomed` picks.
    pub fn end_where(&mut self, why: NotSent, doomed: impl Fn(EndpointId, Address) -> bool) {
        let sessions = self.sessions.iter().filter(|(_, session)| doomed(session.from, session.to));
        for key in sessions.map(|(key, _)| key).collect::<Vec<_>>() {
            self.end(key, why.clone());
        }
    }

    /// Ends the sessions whose peers have lost trust.
    pub fn end_revoked(&mut self) {
        let revoked = self.sessions.iter().filter_map(|(key, session)| match &session.stage {
            Stage::Open(channel) => Some((key, channel.revoked(self.cx.now.mono)?)),
            _ => None,
        });
        for (key, why) in revoked.collect::<Vec<_>>() {
            self.end(key, why);
        }
    }

    /// Takes a receipt packet. `None` means that it is not genuine.
    pub fn on_receipt(&mut self, prefix: Prefix, body: &[u8], scratch: &mut Vec<u8>) -> Option<()> {
        let session = &mut self.sessions[*self.cx.by_id.get(&prefix.session)?];
        let Stage::Open(channel) = &mut session.stage else { return None };
        let receipt = channel.open_receipt(prefix, body, scratch, self.cx.now.mono)?;
        let (returned, from, to) =
            (session.on_receipt(&receipt, &mut self.cx), session.from, session.to);
        self.start_again(from, to, returned);
        Some(())
    }

    /// Gives messages that the peer does not have to the pair's present session.
    fn start_again(&mut self, from: EndpointId, to: Address, messages: Vec<Message>) {
        for message in messages {
            let key = match self.flows.get(&(from, to)) {
                Some(&key) if self.sessions[key].is_worn(self.cx.now.mono) => self.succeed(key),
                Some(&key) => key,
                None => self.start(from, to),
            };
            self.sessions[key].add(message, &mut self.cx);
            self.cx.to_pump.push(key);
        }
    }

    /// The sender's part of a host's status.
    pub fn status(&self, now: Mono) -> Status {
        let (routes, avoided) = (self.cx.paths.status(), self.cx.paths.parts.avoided(now));
        Status { sessions_out: self.sessions.len(), routes, avoided, ..Status::default() }
    }

    /// Acts on the deadlines that have passed.
    pub fn advance(&mut self) {
        let now = self.cx.now.mono;
        while self.cx.timers.deadline() <= now {
            for (key, number) in self.cx.timers.take_due(now) {
                if let Some(session) = self.sessions.get_mut(key) {
                    session.on_timer(number, &mut self.cx);
                    self.cx.to_pump.push(key);
                }
            }
        }
        while let Some(&(_, key)) = self.cx.chores.first().filter(|&&(at, _)| at <= now) {
            self.cx.chores.pop_first();
            self.sessions[key].wake = Mono::NEVER;
            if !self.sessions[key].tend(&mut self.cx) {
                self.end(key, NotSent::NoAnswer);
            }
        }
    }

    /// Sends whatever has become possible or necessary.
    pub fn flush(&mut self) {
        self.cx.judge();
        if !self.cx.failed.is_empty() {
            self.rescue();
        }
        while let Some(route) = self.cx.found.pop() {
            self.end_search(route);
        }
        for key in std::mem::take(&mut self.cx.to_pump) {
            if let Some(session) = self.sessions.get_mut(key) {
                session.pump(&mut self.cx);
            }
        }
        while self.cx.throttle.is_open()
            && let Some(key) = self.cx.throttled.pop_front()
        {
            if let Some(session) = self.sessions.get_mut(key) {
                session.throttled = false;
                session.pump_in_turn(true, &mut self.cx);
            }
        }
        self.cx.throttle.note_queue(self.cx.throttled.is_empty(), self.cx.now.mono);
        if self.cx.probe_at <= self.cx.now.mono {
            self.probe_doubts();
        }
    }

    pub fn deadline(&self) -> Mono {
        let chore = self.cx.chores.first().map_or(Mono::NEVER, |&(at, _)| at);
        self.cx.timers.deadline().min(chore).min(self.cx.probe_at)
    }
}

/// Whether waiting for the directory to try again is pointless.
fn is_final(lack: &NoPaths) -> bool {
    !lack.is_transient()
}
