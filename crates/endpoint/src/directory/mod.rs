//! A host's knowledge of paths: it looks them up, verifies them, and keeps them current.
//!
//! [`Directory`] is the logic, without I/O; [`Client`] connects it to the member's replicas. It
//! believes no replica: segments, link states and trust material are verified here. Paths that it
//! has handed out stay usable until they expire, whether or not a replica can be reached.

mod answer;
mod client;
mod currency;
mod detour;
mod doubts;
mod elsewhere;
mod fetch;
mod held;
mod host;
mod lookups;
mod news;
mod refresh;
mod reminders;
mod replicas;
mod route;
mod routes;
mod skew;
#[cfg(test)]
mod tests;
mod top_up;
mod uncached;
mod verdicts;
mod window;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tessa_clock::{MAX_SKEW, Mono, Now, Wall};
use tessa_config::Topology;
use tessa_path::set::{Breadth, Need, Work};
use tessa_path::{LinkState, LinkStates, Path, Policy, Verifier};
use tessa_proto::tessa::envelope::Body;
use tessa_proto::tessa::links::{LinksMessage, links_message};
use tessa_proto::tessa::trust::TrustMessage;
use tessa_proto::tessa::trust::trust_message::Kind;
use tessa_trust::{Credentials, MaterialId, Trc, TrcId, TrustError, TrustStore, feed};
use tessa_wire::{IfId, Isd, IsdAs};

pub use self::client::Client;
use self::doubts::Doubts;
use self::elsewhere::Elsewhere;
pub use self::elsewhere::{Asker, Question};
use self::fetch::{Fetcher, Owner};
use self::host::Host;
pub use self::news::{
    Attempt, Event, Found, Lookup, LookupId, NoPaths, Outcome, Output, RouteId, Stats,
};
use self::reminders::Reminders;
use self::replicas::Replicas;
use self::route::{RECENT, RouteState, Step};
use self::routes::Routes;
use self::top_up::TopUps;
use self::uncached::Uncached;
use self::verdicts::Verdicts;
use self::window::{Queue, Window};

/// The routes that one poll makes paths for, in about a millisecond, so that messages are not kept waiting.
const ROUTES_PER_POLL: usize = 4;

/// Past this, paths are judged whatever that takes: a starved host gets too few polls to keep the
/// 10 s for which it may use them otherwise.
const OVERDUE: Duration = Duration::from_millis(250);

/// Routes hear that a link is down after this long, when the failover that they started is over.
const LINKS_DELAY: Duration = Duration::from_millis(400);

/// A host that has heard no replica for this long has missed two of its own calls.
const ALARM_AFTER: Duration = Duration::from_secs(10);

/// Certificates that have ended are kept this long after the wall clock was set.
const CLOCK_DOUBTED_FOR: Duration = Duration::from_secs(600);
/// The least time between two fresh subscriptions for a clock that was set, so that a host hears its
/// replicas however often that happens.
const RESUBSCRIBE_GAP: Duration = Duration::from_secs(1);

/// How many paths a route keeps, and how hard it looks for them.
#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// The most paths per route, until the sender asks for more.
    pub paths: usize,
    /// With fewer, the lookup is widened for as long as the servers have more segments.
    pub enough: usize,
    /// How wide a route's first lookup is.
    pub breadth: Breadth,
    /// Whether a route's first lookup bypasses the servers' caches.
    pub fresh: bool,
}

impl Default for Options {
    fn default() -> Options {
        Options { paths: 32, enough: 20, breadth: Breadth::Usual, fresh: false }
    }
}

/// After any call, [`Directory::poll`], then drain the outputs and the events.
pub struct Directory {
    host: Host,
    mtu: u16,
    verifier: Verifier,
    fetcher: Fetcher,
    routes: Routes,
    top_ups: TopUps,
    uncached: Uncached,
    events: VecDeque<Event>,
    windows: [Window; Queue::ALL.len()],
    /// When it last asked to be polled.
    deadline: Mono,
    next_sweep: Mono,
    /// The two clocks as they stood when the routes' timers were set.
    clocks: Now,
    clock_doubted_until: Mono,
    resubscribe_at: Mono,
    may_resubscribe_from: Mono,
    /// The trust store's generation, when it was last acted on.
    generation: u64,
    /// Each domain's first TRC, when it was last looked at.
    anchors: BTreeMap<Isd, MaterialId>,
    /// The newest base of the own domain that a replica has sent and this host has refused.
    refused_base: Option<TrcId>,
    replicas: Vec<SocketAddr>,
    doubts: Doubts,
    elsewhere: Elsewhere,
    reminders: Reminders,
    /// When a ban was last lifted, as far as routes have been told.
    lifting: Option<Wall>,
    /// When routes hear of link states, and whether links went down and came up.
    links_news: Option<(Mono, bool, bool)>,
    /// The routes that have yet to act on such news.
    concerned: BTreeSet<(RouteId, bool, bool)>,
    stats: Stats,
}

impl Directory {
    /// A directory for a host of this member, which starts out trusting `trust`.
    pub fn new(
        topology: &Topology,
        trust: TrustStore,
        options: Options,
        seed: u64,
        now: Now,
    ) -> Self {
        let mut rng = fastrand::Rng::with_seed(seed);
        let replicas = Replicas::new(topology.replicas.len(), &mut rng, now.mono);
        let me = topology.isd_as;
        let (generation, doubts) = (trust.generation(), Doubts::new(&trust));
        let (routers, link_states) = (routers_of(topology), LinkStates::default());
        Directory {
            anchors: anchors_of(&trust),
            refused_base: None,
            replicas: topology.replicas.iter().map(|replica| replica.addr).collect(),
            host: Host {
                me,
                core: topology.core,
                options,
                routers,
                trust,
                verdicts: Verdicts::default(),
                link_states,
                rng,
                work: Work::new(),
                refreshes: Default::default(),
                pleas: detour::PLEAS,
            },
            mtu: topology.mtu,
            verifier: Verifier::new(),
            fetcher: Fetcher::new(me, replicas),
            routes: Routes::default(),
            top_ups: TopUps::default(),
            uncached: Uncached::default(),
            events: VecDeque::new(),
            windows: Queue::ALL.map(Window::new),
            deadline: Mono::NEVER,
            next_sweep: now.mono,
            clocks: now,
            clock_doubted_until: now.mono,
            resubscribe_at: Mono::NEVER,
            may_resubscribe_from: now.mono,
            generation,
            doubts,
            elsewhere: Elsewhere::new(seed),
            reminders: Reminders::default(),
            lifting: None,
            links_news: None,
            concerned: BTreeSet::new(),
            stats: Stats::default(),
        }
    }

    /// Takes up the member's topology, read again. Paths leave only by interfaces that it lists, and
    /// only the replicas that it lists are asked.
    pub fn on_topology(&mut self, topology: &Topology, now: Now) {
        let before = std::mem::replace(&mut self.host.routers, routers_of(topology));
        self.mtu = topology.mtu;
        if self.host.routers.keys().any(|id| !before.contains_key(id)) {
            self.links_news.get_or_insert((now.mono, false, false)).2 = true;
        }
        // A core makes its paths of other sets than an ordinary member.
        if std::mem::replace(&mut self.host.core, topology.core) != topology.core {
            self.fetcher.sets = Default::default();
            for id in Vec::from_iter(self.routes.by_destination()) {
                self.routes.update(id, &mut self.events, now, |route| {
                    route.is_inherited = true;
                    route.hurry(Need::NoPath, Step::Usual, RECENT, now.mono);
                });
            }
        }
        let new = Vec::from_iter(topology.replicas.iter().map(|replica| replica.addr));
        if new != self.replicas {
            let old = std::mem::replace(&mut self.replicas, new.clone());
            let changed = (0..old.len()).filter(|&replica| new.get(replica) != old.get(replica));
            changed.for_each(|replica| self.hang_up(replica, now));
            self.fetcher.replicas.resize(new.len(), now.mono);
        }
    }

    /// Adds the trust material of the host's folder, read again: all of it or, after an error, none.
    pub fn install(&mut self, folder: &Credentials, now: Now) -> Result<(), TrustError> {
        folder.add_to(&mut self.host.trust.clone(), now.wall)?;
        let before = anchors_of(&self.host.trust);
        folder.add_to(&mut self.host.trust, now.wall)?;
        if anchors_of(&self.host.trust).iter().any(|(isd, id)| before.get(isd) != Some(id)) {
            self.subscribe_afresh(now);
        }
        Ok(())
    }

    /// Takes a TRC that continues a trusted line. Returns whether the host now holds it.
    pub(crate) fn follow_update(&mut self, trc: &Trc, now: Now) -> bool {
        let trust = &mut self.host.trust;
        if trc.id().predecessor().is_some_and(|id| trust.trc(id).is_some()) {
            trust.add_trc(trc.clone(), now.wall).ok();
        }
        trust.trc(trc.id()) == Some(trc)
    }

    /// Whether a replica of any member has lately confirmed what the host trusts, or all have been tried in vain.
    /// Until then, a peer may have been revoked long ago.
    pub fn has_caught_up(&self, now: Now) -> bool {
        let (own, others, now) = (&self.fetcher.replicas.currency, &self.elsewhere, now.mono);
        own.is_settled(now) && (own.was_sure_lately(now) || !others.is_awaited(now))
            || others.confirmed_by(now).is_some()
    }

    /// Calls one replica after another until [`Directory::has_caught_up`]. Returns whether it must
    /// be polled for that.
    pub fn catch_up(&mut self, now: Now) -> bool {
        self.fetcher.replicas.currency.demand(now.mono)
    }

    /// Why this host may not hear of a ban or a revocation.
    pub fn alarms(&self, now: Now) -> impl Iterator<Item = String> + use<> {
        let behind = self.fetcher.replicas.currency.behind_for(now.mono);
        let cut_off = (behind >= ALARM_AFTER).then(|| {
            let so = match self.elsewhere.confirmed_by(now.mono) {
                Some(member) => format!("no path can be looked up; revocations come from {member}"),
                None => "revocations are missed".to_owned(),
            };
            format!("no replica has been heard for {} s, so {so}", behind.as_secs())
        });
        let is_behind =
            |id: &TrcId| self.trust().trcs(id.isd).iter().all(|it| it.id().base < id.base);
        let reset = self.refused_base.filter(is_behind).map(|id| {
            format!(
                "the replicas trust TRC {id}, which this host lacks; see `tessa pki host grant`"
            )
        });
        cut_off.into_iter().chain(reset)
    }

    /// A replica sends each piece once, also one that the host had to refuse then, or has dropped.
    fn subscribe_afresh(&mut self, now: Now) {
        self.anchors = anchors_of(&self.host.trust);
        (0..self.fetcher.replicas.count()).for_each(|replica| self.hang_up(replica, now));
    }

    fn hang_up(&mut self, replica: usize, now: Now) {
        self.fetcher.replicas.outputs.push_back(Output::Close(replica));
        self.on_closed(replica, now);
    }

    /// Keeps paths to `dst` that `policy` allows, until [`Directory::release`] is called as often.
    /// [`Event::Paths`] or [`Event::NoPaths`] follows, also for a route that exists already.
    pub fn want(&mut self, dst: IsdAs, policy: &Policy, now: Now) -> RouteId {
        let id = self.routes.acquire(dst, policy, || {
            let mut route = RouteState::new(dst, policy.clone(), &self.host, now.mono);
            let local = (dst == self.host.me).then(|| Path::local(dst, self.mtu));
            let verdict = match &local {
                Some(path) => policy.check(path.hops()),
                None => policy.check_ends(self.host.me, dst),
            };
            route.why = verdict.err().map(NoPaths::Policy);
            route.paths = local.filter(|_| route.why.is_none()).into_iter().collect();
            if route.why.is_some() || !route.paths.is_empty() {
                (route.plan.due, route.settled) = (Mono::NEVER, true);
            } else if !self.host.options.fresh {
                route.inherit(&self.fetcher.sets, &mut self.host, now);
            }
            route
        });
        self.routes.update(id, &mut self.events, now, |_| {});
        self.events.extend(self.routes.get(id).and_then(|route| routes::news(id, route)));
        id
    }

    /// Undoes one [`Directory::want`].
    pub fn release(&mut self, route: RouteId) {
        self.routes.release(route);
    }

    /// The route's present paths, fastest first.
    pub fn paths(&self, route: RouteId) -> Arc<[Path]> {
        self.routes.get(route).map(|route| Arc::clone(&route.paths)).unwrap_or_default()
    }

    /// Whether the route may lack paths that the servers have: a source was out of reach, or a
    /// lookup has yet to end.
    pub fn is_partial(&self, route: RouteId) -> bool {
        self.routes.get(route).is_none_or(|it| it.is_partial || !it.settled)
    }

    /// Asks a replica, and again as it tells, for 30 s at most. Each try ends in [`Event::Lookup`].
    pub fn lookup(&mut self, lookup: Lookup, now: Now) -> LookupId {
        self.uncached.add(lookup, now.mono).unwrap_or_else(|id| {
            let (replica, sets) = (self.fetcher.replicas.primary(), Default::default());
            let outcome = Outcome::Busy { retry: Duration::from_secs(1) };
            let (losses, wish) = (self.host.trust.losses(), (lookup, now.mono));
            let attempt =
                Attempt { id, replica, started: now, outcome, last: true, sets, losses, wish };
            self.events.push_back(Event::Lookup(attempt));
            id
        })
    }

    /// Whether this end has signed that its link is down.
    pub fn is_down(&self, isd_as: IsdAs, ifid: IfId) -> bool {
        self.host.link_states.is_down(isd_as, ifid)
    }

    /// A member's signed link state, for a peer that asks.
    pub(crate) fn link_state(&self, isd_as: IsdAs) -> Option<&Bytes> {
        self.host.link_states.get(isd_as).map(|state| state.bytes())
    }

    /// What the host trusts.
    pub fn trust(&self) -> &TrustStore {
        &self.host.trust
    }

    /// How many routes still wait for their first answer, for a wider one, or for the rest of a partial one.
    pub fn unsettled(&self) -> usize {
        let is_owed = |route: &RouteState| route.plan.park && !route.paths.is_empty();
        self.routes.iter().filter(|(_, route)| !route.settled || is_owed(route)).count()
    }

    /// Running counts.
    pub fn stats(&self) -> Stats {
        Stats {
            rejected_segments: self.fetcher.client.rejected_segments,
            signatures_checked: self.verifier.signatures_checked()
                + self.trust().signatures_checked(),
            ..self.stats
        }
    }

    /// A message has arrived from a replica.
    pub fn on_message(&mut self, replica: usize, body: Body, now: Now) {
        self.fetcher.replicas.on_heard(replica, now.mono);
        let end = if let Body::Trust(message) = &body { feed::end(message) } else { None };
        self.fetcher.replicas.currency.on_heard(replica, end, now.mono);
        match body {
            Body::Lookup(message) => self.fetcher.on_answers(replica, message.answers, now.mono),
            Body::Trust(TrustMessage { kind: Some(Kind::Ways(ways)) }) => self.on_ways(&ways),
            Body::Trust(message) => {
                for error in feed::receive(&mut self.host.trust, message, now.wall) {
                    tracing::debug!(replica, %error, "trust material was refused");
                    if let TrustError::Conflict(id) = error
                        && id.isd == self.host.me.isd()
                    {
                        self.refused_base = Some(id);
                    }
                }
            }
            Body::Links(LinksMessage { kind: Some(links_message::Kind::States(states)) }) => {
                let states = states.states.iter().take(LinkState::PER_MESSAGE);
                states.for_each(|state| self.on_link_state(state, now));
            }
            Body::Links(LinksMessage { kind: Some(links_message::Kind::Have(have)) }) => {
                for isd_as in reminders::to_forget(&self.host, &have, now) {
                    self.announce_links(isd_as, &[], now);
                    self.host.link_states.remove(isd_as);
                }
                for body in reminders::lacking(&self.host, &have) {
                    self.fetcher.replicas.send(replica, body, &self.host.trust);
                }
            }
            _ => {}
        }
    }

    /// More of a long message has arrived, which may be an answer or have one behind it.
    pub fn on_progress(&mut self, replica: usize, now: Now) {
        self.fetcher.replicas.on_heard(replica, now.mono);
        self.fetcher.client.on_progress(replica, now.mono);
    }

    /// The connection to a replica has ended, or could not be made.
    pub fn on_closed(&mut self, replica: usize, now: Now) {
        self.fetcher.on_closed(replica, now.mono);
    }

    /// Does a few milliseconds of what is due, and returns when to be polled again at the latest.
    pub fn poll(&mut self, now: Now) -> Mono {
        self.host.work.on_late(now.mono - self.deadline, now.mono);
        self.follow_clock(now);
        let mut deadline =
            self.follow_trust(now).min(self.follow_links(now)).min(self.resubscribe_at);
        let Host { trust, work, refreshes, .. } = &mut self.host;
        let before = self.verifier.signatures_checked();
        deadline = deadline.min(self.fetcher.client.verify(&mut self.verifier, trust, work, now));
        refreshes.on_checks((self.verifier.signatures_checked() - before) as u32, now.mono);
        self.fetcher.take_replies(trust, now);
        let mut routes = 0;
        while routes < ROUTES_PER_POLL
            && let Some((fetch, ending)) = self.fetcher.ended.pop_front()
        {
            routes += usize::from(!matches!(fetch.owner, Owner::Uncached(_)));
            self.on_ended(fetch, ending, now);
        }
        while let Some((due, id)) = self.routes.next_review() {
            if due <= now.mono {
                let host = &mut self.host;
                self.routes.update(id, &mut self.events, now, |r| r.review(host, now));
            }
            if now.mono - due < OVERDUE {
                deadline = deadline.min(due);
                break;
            }
        }
        self.windows[Queue::Renewal.place()].fit(self.routes.waiting_in(Queue::Renewal));
        for queue in Queue::ALL {
            deadline = deadline.min(self.start_routes(queue, now));
        }
        deadline = deadline.min(self.start_uncached(now)).min(self.top_up(now));
        deadline = deadline.min(self.keep_ways(now));
        self.fetcher.flush(&self.host.trust, now.mono);
        deadline = deadline.min(self.fetcher.check_patience(now.mono));
        deadline = deadline.min(self.fetcher.replicas.poll(&self.host.trust, now.mono));
        let replicas = &mut self.fetcher.replicas;
        deadline = deadline.min(self.reminders.poll(&self.host, replicas, now.mono));
        if !self.fetcher.ended.is_empty() || deadline <= now.mono {
            // Time spent on its own work is no sign of a starved machine.
            self.deadline = Mono::NEVER;
            return now.mono;
        }
        self.deadline = deadline;
        deadline
    }

    /// The next thing for the driver to do.
    pub fn next_output(&mut self) -> Option<Output> {
        self.fetcher.replicas.outputs.pop_front()
    }

    /// The next piece of news.
    pub fn next_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// A peer has sent a link state. It counts only if it takes a link back, since anybody can keep an
    /// old "down" to play it later.
    pub(crate) fn on_peers_link_state(&mut self, bytes: &Bytes, now: Now) {
        let Ok(state) = LinkState::decode(bytes) else { return };
        let held = self.host.link_states.get(state.isd_as());
        if held.is_some_and(|held| held.down().iter().any(|&id| !state.is_down(id))) {
            self.on_link_state(bytes, now);
        }
    }

    fn on_link_state(&mut self, bytes: &Bytes, now: Now) {
        let Ok(state) = LinkState::decode(bytes) else { return };
        let isd_as = state.isd_as();
        if self.host.link_states.get(isd_as).is_some_and(|old| !state.supersedes(old)) {
            return;
        }
        let Ok(state) = self.verifier.verify(&self.host.trust, state, now.wall) else { return };
        self.announce_links(isd_as, state.down(), now);
        self.host.link_states.insert(state);
        self.reminders.on_news(now.mono);
    }

    /// Tells senders and routes how a member's links that are `now_down` differ from the held record.
    fn announce_links(&mut self, isd_as: IsdAs, now_down: &[IfId], now: Now) {
        let was_down = self.host.link_states.get(isd_as).map_or(&[][..], |old| old.down());
        let downs = now_down.iter().filter(|id| was_down.binary_search(id).is_err());
        let ups = was_down.iter().filter(|id| now_down.binary_search(id).is_err());
        for (&ifid, down) in downs.map(|id| (id, true)).chain(ups.map(|id| (id, false))) {
            self.events.push_back(Event::Link { isd_as, ifid, down });
            let due = now.mono + LINKS_DELAY * u32::from(down);
            let news = self.links_news.get_or_insert((due, false, false));
            (news.1, news.2) = (news.1 || down, news.2 || !down);
        }
    }

    /// Whether the wall clock has been set, so that it must be polled before its deadline.
    pub fn has_clock_been_set(&self, now: Now) -> bool {
        now.set_since(self.clocks).into_iter().any(|step| step > MAX_SKEW / 2)
    }

    /// Paths end by the wall clock, so their renewals move with it. Either reading may be the wrong
    /// one: nothing is deleted by the new one for a while, and what the old one cost is fetched again.
    fn follow_clock(&mut self, now: Now) {
        if self.has_clock_been_set(now) {
            let [forward, _] = now.set_since(self.clocks);
            for id in Vec::from_iter(self.routes.by_destination()) {
                self.routes.update(id, &mut self.events, now, |it| it.on_clock_set(forward, now));
            }
            self.clock_doubted_until = now.mono + CLOCK_DOUBTED_FOR;
            self.host.trust.on_clock_set();
            self.resubscribe_at = self.may_resubscribe_from;
        }
        if self.resubscribe_at <= now.mono {
            self.resubscribe_at = Mono::NEVER;
            self.may_resubscribe_from = now.mono + RESUBSCRIBE_GAP;
            self.subscribe_afresh(now);
        }
        self.host.trust.keep_ended(now.mono < self.clock_doubted_until, now.wall);
        self.clocks = now;
    }

    fn follow_links(&mut self, now: Now) -> Mono {
        if let Some((_, went_down, came_up)) = self.links_news.take_if(|news| news.0 <= now.mono) {
            let ids = self.routes.iter().map(|(id, _)| (id, went_down, came_up));
            self.concerned.extend(ids);
        }
        let mut routes = 0;
        while routes < ROUTES_PER_POLL
            && let Some((id, went_down, came_up)) = self.concerned.pop_first()
        {
            let (sets, host) = (&self.fetcher.sets, &mut self.host);
            self.routes.update(id, &mut self.events, now, |route| {
                if went_down && !route.paths.iter().all(|path| host.is_up(path)) {
                    routes += 1;
                    route.on_links_down(sets, host, now);
                }
                routes += usize::from(came_up && route.on_links_up(host, now));
            });
        }
        if !self.concerned.is_empty() {
            return now.mono;
        }
        self.links_news.map_or(Mono::NEVER, |news| news.0)
    }

    fn follow_trust(&mut self, now: Now) -> Mono {
        if self.generation != self.host.trust.generation() {
            let before = std::mem::replace(&mut self.anchors, anchors_of(&self.host.trust));
            if before.iter().any(|(isd, old)| self.anchors.get(isd).is_some_and(|id| id != old)) {
                self.subscribe_afresh(now);
            }
        }
        let trust = &mut self.host.trust;
        if trust.next_change() <= now.wall {
            trust.tick(now.wall);
        }
        let next_change = now.mono + (trust.next_change() - now.wall);
        if std::mem::replace(&mut self.generation, trust.generation()) != trust.generation() {
            self.events.push_back(Event::Trust);
            self.doubts.on_trust(trust, &self.routes, now);
            // A ban that is lifted brings links back, and no route knows whether they would serve it.
            if std::mem::replace(&mut self.lifting, trust.last_lifting()) != self.lifting {
                self.links_news.get_or_insert((now.mono, false, false)).2 = true;
                for id in Vec::from_iter(self.routes.by_destination()) {
                    let look = |it: &mut RouteState| it.look_again_later(&mut self.host, now);
                    self.routes.update(id, &mut self.events, now, look);
                }
            }
            self.reminders.on_trust(&self.host, now);
        }
        let is_overdue = now.mono - self.doubts.next_due() >= OVERDUE;
        for _ in 0..if is_overdue { usize::MAX } else { 4 * ROUTES_PER_POLL } {
            let Some(id) = self.doubts.take_due(now.mono) else { break };
            let host = &mut self.host;
            self.routes.update(id, &mut self.events, now, |route| route.review(host, now));
        }
        next_change.min(self.doubts.next_due())
    }
}

fn anchors_of(trust: &TrustStore) -> BTreeMap<Isd, MaterialId> {
    trust.domains().filter_map(|isd| Some((isd, trust.trcs(isd).first()?.material_id()))).collect()
}

fn routers_of(topology: &Topology) -> BTreeMap<IfId, usize> {
    let routers = topology.routers.iter().enumerate();
    routers
        .flat_map(|(index, router)| router.interfaces.iter().map(move |i| (i.id, index)))
        .collect()
}
