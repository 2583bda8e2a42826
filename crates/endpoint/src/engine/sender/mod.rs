//! The sending half of a host. It has three jobs, which are kept apart:
//!
//! | Job | Modules |
//! | --- | --- |
//! | When to resend | [`recovery`] and [`search`], timed by [`rtt`] and the reported [`waits`] over the packets in [`flight`] |
//! | Where to send | [`steering`]: a [`choice`] and a [`trial`], by each path's [`record`], the peer's [`suspects`], and the host's [`estimate`] and [`links`] |
//! | How much to send | The [`lobby`], and then [`admission`] from the [`backlog`], within the limits of [`congestion`], which [`load`] feeds |
//!
//! All three are done for each [`peer`]: a remote host under one policy. A [`session`] only numbers
//! its messages and enforces their deadlines. `docs/internals/failover.md` describes the behaviour.

mod admission;
mod backlog;
mod busy;
mod choice;
mod congestion;
mod estimate;
mod fate;
mod flight;
mod handshake;
mod knock;
mod lanes;
mod learning;
mod lease;
mod links;
mod load;
mod lobby;
mod loss_score;
mod message;
mod numbered;
mod peer;
mod preference;
mod receipts;
mod record;
mod recovery;
mod reports;
mod restart;
mod route;
mod rtt;
mod search;
mod session;
mod signpost;
mod steering;
mod stranded;
mod suspects;
mod timers;
mod transmit;
mod trial;
mod tuning;
mod turnstile;
mod waits;
mod warm;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use slotmap::{SlotMap, new_key_type};
use tessa_clock::{Mono, Now};
use tessa_path::Path;
use tessa_wire::notice::Load;

use self::admission::Turns;
use self::backlog::SMALL;
use self::congestion::{Congestion, Credit, Lag};
pub(crate) use self::lanes::LinkNotice;
use self::lease::Renewals;
use self::links::Links;
use self::lobby::AdmissionQueue;
use self::message::{Message, charge};
use self::peer::Peer;
use self::route::{PathKey, PathState, Routes};
pub use self::route::{Request, RouteKey};
use self::rtt::HostRtt;
use self::session::{Phase, Session};
use self::steering::Health;
use self::timers::Timers;
use self::waits::Waits;
use super::channel::Content;
use super::outbox::Outbox;
use super::{Endpoint, FETCHED_TOGETHER, MAX_SESSION_BYTES};
use crate::{Address, EndpointId, Event, NotSent, Outcome, Settled, Submission, Witness};

new_key_type! {
    struct SessionKey;
    struct PeerKey;
    struct MessageKey;
}

/// The time in which promise 4 has traffic leave a failed link.
const PROMISE: Duration = Duration::from_secs(1);
/// The most that the unsettled messages of one host count for. No peer gets more than is left for
/// the others. Past either, senders are told "busy".
const MAX_HOST_BYTES: usize = 256 << 20;
/// The most outgoing sessions of one host, at about 3 KB each. Past it, likewise.
const MAX_SESSIONS: usize = 100_000;

pub(super) struct Sender {
    pub cx: Context,
    peers: SlotMap<PeerKey, Peer>,
    /// The session that takes each pair's new messages.
    flows: HashMap<(EndpointId, Address), SessionKey>,
    /// Messages that wait to be started together, with their deadlines.
    submitted: Vec<(Submission, Mono)>,
    /// A link has been reported down since the last flush.
    has_reports: bool,
    renewals: Renewals,
    random: fastrand::Rng,
}

/// Everything of a host that a peer works with.
pub(super) struct Context {
    pub now: Now,
    pub out: Outbox,
    pub endpoints: BTreeMap<EndpointId, Endpoint>,
    pub trace: bool,
    /// By their messages' tags.
    pub witnesses: HashMap<u64, Arc<dyn Witness>>,
    pub diagnose: bool,
    sessions: SlotMap<SessionKey, Session>,
    by_id: HashMap<u64, SessionKey>,
    messages: SlotMap<MessageKey, Message>,
    /// What all messages count for.
    held: usize,
    routes: Routes,
    paths: SlotMap<PathKey, PathState>,
    links: Links,
    health: Health,
    waits: Waits,
    rtt: HostRtt,
    congestion: Congestion,
    /// How far the host itself is behind.
    lag: Lag,
    credit: Credit,
    lobby: AdmissionQueue,
    turns: Turns,
    timers: Timers,
    chores: BTreeSet<(Mono, SessionKey)>,
    /// The peers that the next flush serves.
    listed: Vec<PeerKey>,
}

impl Context {
    /// Whether a session has ended, or its peer says that it has.
    fn is_disowned(&self, key: SessionKey) -> bool {
        self.sessions.get(key).is_none_or(|it| it.is_disowned)
    }
}

impl Sender {
    pub fn new(out: Outbox, seed: u64) -> Sender {
        let cx = Context {
            now: Now::default(),
            out,
            endpoints: BTreeMap::new(),
            trace: false,
            witnesses: HashMap::default(),
            diagnose: false,
            sessions: SlotMap::default(),
            by_id: HashMap::default(),
            messages: SlotMap::default(),
            held: 0,
            routes: Routes::default(),
            paths: SlotMap::default(),
            links: Links::default(),
            waits: Waits::new(),
            health: Health::new(),
            rtt: HostRtt::new(),
            congestion: Congestion::default(),
            lag: Lag::default(),
            credit: Credit::default(),
            lobby: AdmissionQueue::default(),
            turns: Turns::new(),
            timers: Timers::new(),
            chores: BTreeSet::new(),
            listed: Vec::new(),
        };
        let (peers, flows, submitted) = Default::default();
        Sender {
            cx,
            peers,
            flows,
            submitted,
            has_reports: false,
            renewals: Renewals::default(),
            random: fastrand::Rng::with_seed(seed),
        }
    }

    pub fn set_extra_wait(&mut self, extra: Duration) {
        self.cx.rtt.set_extra_wait(extra);
        self.cx.congestion.batching = extra;
    }

    /// The packets at hand have met this in the host's own socket.
    #[inline]
    pub fn set_backlog(&mut self, load: Load) {
        self.cx.waits.unread = load.wait;
        self.cx.lobby.longest_wait = self.cx.lobby.longest_wait.max(load.wait);
    }

    fn let_in(&mut self, submission: Submission, deadline: Mono) {
        self.submitted.push((submission, deadline));
        if self.submitted.len() >= FETCHED_TOGETHER {
            self.start_submitted();
        }
    }

    /// Must precede anything that is to find the submitted messages under way.
    pub fn start_submitted(&mut self) {
        if !self.submitted.is_empty() {
            self.act_on_reports();
            self.take_turns();
            let mut submitted = std::mem::take(&mut self.submitted);
            self.prefetch_flows(&submitted);
            let count = submitted.len();
            submitted
                .drain(..)
                .for_each(|(submission, deadline)| self.start_message(submission, deadline));
            self.submitted = submitted;
            self.renew_leases(count);
        }
    }

    fn start_message(&mut self, mut submission: Submission, deadline: Mono) {
        let (body, label) =
            (std::mem::take(&mut submission.body), std::mem::take(&mut submission.label));
        let Submission { from, to, tag, reserve, protected, is_call, yields, leads, .. } =
            submission;
        let admit = |content: Content| match deadline > self.cx.now.mono {
            true => Ok((self.admit(from, to, Some((content.len(), leads)))?, content)),
            false => Err(NotSent::Late),
        };
        match Content::new(label, body, is_call).and_then(admit) {
            Ok((key, content)) => {
                let mut message =
                    Message::new(content, tag, [self.cx.now.mono, deadline], protected);
                (message.leave_by, message.yields, message.leads) =
                    (deadline - reserve, yields, leads);
                // A dead peer's messages would keep their credit until their deadlines.
                if self.cx.credit.binds(self.cx.now.mono)
                    && message.len() <= tuning::BULK
                    && !self.peers[self.cx.sessions[key].peer].is_lost()
                {
                    self.cx.credit.on_start();
                }
                self.add(key, message);
            }
            Err(why) => self.refuse(&submission, deadline, why),
        }
    }

    fn refuse(
        &mut self,
        &Submission { tag, from, to, .. }: &Submission,
        deadline: Mono,
        why: NotSent,
    ) {
        let (outcome, (reply, paths)) = (Outcome::NotSent(why), Default::default());
        let settled = Settled { tag, from, to, outcome, reply, deadline, resent: false, paths };
        self.cx.out.events.push_back(Event::Settled(settled));
    }

    pub fn connect(&mut self, from: EndpointId, to: Address, timeout: Duration) {
        let now = self.cx.now.mono;
        let result = match self.admit(from, to, None) {
            Ok(key) => match &mut self.cx.sessions[key].phase {
                Phase::Open(channel) => Ok(channel.id()),
                Phase::Greeting(hello) => {
                    hello.connects.push(now + timeout);
                    return self.cx.wake_by(key, now);
                }
            },
            Err(why) => Err(why),
        };
        self.cx.out.events.push_back(Event::Connected { from, to, result });
    }

    /// The session that a new `message` joins, given its length and whether it leads.
    fn admit(
        &mut self,
        from: EndpointId,
        to: Address,
        message: Option<(usize, bool)>,
    ) -> Result<SessionKey, NotSent> {
        let now = self.cx.now.mono;
        let key = match self.flows.get(&(from, to)) {
            Some(&key) if !self.is_worn(key) => key,
            None if !self.cx.endpoints.contains_key(&from) => return Err(NotSent::Closed),
            None if self.cx.sessions.len() >= MAX_SESSIONS => return Err(NotSent::Busy),
            _ => self.flow(from, to),
        };
        let (cx, session) = (&self.cx, &self.cx.sessions[key]);
        let peer = &mut self.peers[session.peer];
        if peer.current().is_none()
            && let Some(lack) =
                cx.routes.all[peer.route].lack.as_ref().filter(|it| !it.is_transient())
        {
            return Err(NotSent::NoPaths(lack.clone()));
        }
        peer.upkeep.want(now);
        let Some((len, leads)) = message else { return Ok(key) };
        // A session holds two of the largest messages, whose parts the receiver has room for.
        // Small ones have room of their own, here as there.
        let is_large = len > SMALL;
        let most = MAX_HOST_BYTES - if is_large { MAX_SESSION_BYTES } else { 0 };
        let is_full = session.held[usize::from(is_large)] + len > charge(MAX_SESSION_BYTES)
            || peer.held + cx.held + charge(len) > most;
        if is_full || !is_large && !leads && peer.is_backed_up(&mut self.cx) {
            return Err(NotSent::Busy);
        }
        Ok(key)
    }

    pub fn paths(&self, from: EndpointId, to: Address) -> Option<&Arc<[Path]>> {
        let peer = &self.peers[self.cx.sessions[*self.flows.get(&(from, to))?].peer];
        Some(&self.cx.routes.all[peer.route].paths)
    }

    pub fn next_request(&mut self) -> Option<Request> {
        self.cx.routes.requests.pop_front()
    }

    fn sessions_where(&self, wanted: impl Fn(&Session) -> bool) -> Vec<SessionKey> {
        self.cx.sessions.iter().filter(|(_, session)| wanted(session)).map(|(key, _)| key).collect()
    }

    /// Ends the sessions of the pairs that `doomed` picks.
    pub fn end_where(&mut self, why: NotSent, doomed: impl Fn(EndpointId, Address) -> bool) {
        self.clear_lobby(why.clone(), |it| doomed(it.from, it.to));
        for key in self.sessions_where(|session| doomed(session.from, session.to)) {
            self.end(key, why.clone());
        }
    }

    /// Moves on what peers that have lost trust cannot have whole. Their sessions end with the rest.
    pub fn leave_revoked(&mut self) {
        let is_revoked = |it: &Session| {
            !it.messages.is_empty() && matches!(&it.phase, Phase::Open(it) if it.is_revoked())
        };
        for key in self.sessions_where(is_revoked) {
            let unfinished = self.take_back(self.select(key, |it| !it.is_in_doubt()));
            self.start_again(key, unfinished);
            self.cx.wake_by(key, self.cx.now.mono);
        }
    }

    /// Acts on the deadlines that have passed.
    pub fn advance(&mut self) {
        self.cx.observe_lag();
        self.act_on_reports();
        self.cx.congestion.age(self.cx.now.mono);
        self.cx.links.age(self.cx.now.mono);
        self.cx.routes.release_unused(self.cx.now.mono);
        for key in self.cx.timers.take_due(self.cx.now.mono) {
            self.peers[key].timer = None;
            self.peers[key].on_timer(&mut self.cx);
        }
        self.cx.health.estimate.age(self.cx.now.mono);
        self.do_chores();
    }

    fn do_chores(&mut self) {
        while let Some(&(_, key)) = self.cx.chores.first().filter(|it| it.0 <= self.cx.now.mono) {
            self.prefetch_chore(key);
            self.cx.chores.pop_first();
            self.cx.sessions[key].wake = Mono::NEVER;
            if !self.tend(key) {
                self.end(key, NotSent::NoAnswer);
            }
        }
    }

    fn act_on_reports(&mut self) {
        if std::mem::take(&mut self.has_reports) {
            for peer in self.peers.values_mut() {
                peer.on_report(&mut self.cx);
                peer.settle(&mut self.cx);
            }
        }
    }

    /// Sends whatever has become possible or necessary.
    pub fn flush(&mut self) {
        self.serve_lobby();
        self.act_on_reports();
        self.do_chores();
        let mut listed = std::mem::take(&mut self.cx.listed);
        for key in listed.drain(..) {
            if let Some(peer) = self.peers.get_mut(key) {
                peer.serve(&mut self.cx);
            }
        }
        if self.cx.listed.is_empty() {
            self.cx.listed = listed;
        }
        self.take_turns();
    }

    pub fn deadline(&self) -> Mono {
        let chore = self.cx.chores.first().map_or(Mono::NEVER, |&(at, _)| at);
        self.cx
            .timers
            .deadline()
            .min(chore)
            .min(self.cx.routes.deadline())
            .min(self.cx.turns.due)
            .min(self.lobby_due())
    }
}
