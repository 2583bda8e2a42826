//! A host's knowledge of paths: it looks them up, verifies them, and keeps them current.
//!
//! [`Directory`] is the logic, without I/O; [`Client`] connects it to the member's replicas. It
//! believes no replica: segments, link states and trust material are verified here. Paths that it
//! has handed out stay usable until they expire, whether or not a replica can be reached.

mod answer;
mod client;
mod clocks;
mod currency;
mod detour;
mod doubts;
mod elsewhere;
mod fetch;
mod footprint;
mod held;
mod host;
mod link_news;
mod lookups;
mod map;
mod names;
mod news;
mod refill;
mod refresh;
mod reminders;
mod replicas;
mod requests;
mod retiring;
mod route;
mod routes;
mod silences;
mod skew;
#[cfg(test)]
mod tests;
mod trusted;
mod uncached;
mod verdicts;
mod window;

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tessa_clock::{Mono, Now};
use tessa_config::Topology;
use tessa_path::set::{Breadth, Need, Work};
use tessa_path::{LinkState, LinkStates, Path, Policy, Verifier};
use tessa_proto::tessa::envelope::Body;
use tessa_proto::tessa::links::{LinksMessage, links_message};
use tessa_proto::tessa::trust::TrustMessage;
use tessa_proto::tessa::trust::trust_message::Kind;
use tessa_trust::TrustStore;
use tessa_wire::{IfId, IsdAs};

pub use self::client::Client;
use self::clocks::Clocks;
use self::doubts::Doubts;
use self::elsewhere::Elsewhere;
pub use self::elsewhere::{Asker, Question};
use self::fetch::{Fetcher, Owner};
use self::host::Host;
use self::link_news::LinkNews;
use self::map::Map;
pub use self::news::{
    Attempt, Event, Found, Lookup, LookupId, NoPaths, Outcome, Output, RouteId, Stats,
};
use self::refill::Refill;
use self::reminders::Reminders;
use self::replicas::Replicas;
use self::retiring::Retiring;
use self::route::{RECENT, RouteState, Step};
use self::routes::Routes;
use self::trusted::Trusted;
use self::uncached::Uncached;
use self::verdicts::Verdicts;
use self::window::{Queue, Window};

/// The routes that one poll makes paths for, in about a millisecond, so that messages are not kept waiting.
const ROUTES_PER_POLL: usize = 4;

/// Past this, paths are judged whatever that takes: a starved host gets too few polls to keep the
/// 10 s for which it may use them otherwise.
const OVERDUE: Duration = Duration::from_millis(250);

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
    refill: Refill,
    retiring: Retiring,
    uncached: Uncached,
    events: VecDeque<Event>,
    windows: [Window; Queue::ALL.len()],
    /// When it last asked to be polled.
    deadline: Mono,
    next_sweep: Mono,
    clocks: Clocks,
    trusted: Trusted,
    replicas: Vec<SocketAddr>,
    doubts: Doubts,
    elsewhere: Elsewhere,
    reminders: Reminders,
    link_news: LinkNews,
    /// Present while some route needs it.
    map: Option<Box<Map>>,
    /// Present once the host uses names.
    names: Option<Box<names::Names>>,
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
        let doubts = Doubts::new(&trust);
        let (routers, link_states) = (routers_of(topology), LinkStates::default());
        Directory {
            trusted: Trusted::new(&trust),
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
            refill: Refill::default(),
            retiring: Retiring::default(),
            uncached: Uncached::new(),
            events: VecDeque::new(),
            windows: Queue::ALL.map(Window::new),
            deadline: Mono::NEVER,
            next_sweep: now.mono,
            clocks: Clocks::new(now),
            doubts,
            elsewhere: Elsewhere::new(seed),
            reminders: Reminders::default(),
            link_news: LinkNews::default(),
            map: None,
            names: None,
            stats: Stats::default(),
        }
    }

    /// Takes up the member's topology, read again. Paths leave only by interfaces that it lists, and
    /// only the replicas that it lists are asked.
    pub fn on_topology(&mut self, topology: &Topology, now: Now) {
        let before = std::mem::replace(&mut self.host.routers, routers_of(topology));
        self.mtu = topology.mtu;
        if self.host.routers.keys().any(|id| !before.contains_key(id)) {
            self.link_news.on_unnamed_ups();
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
        self.map.iter_mut().for_each(|map| map.wake(route, &self.routes, &self.host));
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
        self.fetcher.replicas.on_message(replica, &body, now.mono);
        match body {
            Body::Lookup(message) => self.fetcher.on_answers(replica, message.answers, now.mono),
            Body::Trust(TrustMessage { kind: Some(Kind::Ways(ways)) }) => self.on_ways(&ways),
            Body::Names(message) => self.on_names(replica, message, now),
            Body::Map(message) => self.on_map_message(replica, message, now),
            Body::Trust(message) => self.on_trust_material(replica, message, now),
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
        self.names.iter_mut().for_each(|names| names.exchange.on_gone(replica));
    }

    /// Does a few milliseconds of what is due, and returns when to be polled again at the latest.
    pub fn poll(&mut self, now: Now) -> Mono {
        self.host.work.on_late(now.mono - self.deadline, now.mono);
        let mut deadline =
            self.follow_clock(now).min(self.follow_trust(now)).min(self.follow_links(now));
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
        deadline = deadline.min(self.renew_retiring(now));
        for queue in Queue::ALL {
            deadline = deadline.min(self.start_routes(queue, now));
        }
        deadline = deadline.min(self.start_uncached(now)).min(self.look_at_refill(now));
        deadline = deadline.min(self.keep_ways(now)).min(self.use_map(now));
        self.fetcher.flush(&self.host.trust, now.mono);
        deadline = deadline.min(self.fetcher.check_patience(now.mono));
        deadline = deadline.min(self.fetcher.replicas.poll(&self.host.trust, now.mono));
        deadline = deadline.min(self.keep_names(now));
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
}

fn routers_of(topology: &Topology) -> BTreeMap<IfId, usize> {
    let routers = topology.routers.iter().enumerate();
    routers
        .flat_map(|(index, router)| router.interfaces.iter().map(move |i| (i.id, index)))
        .collect()
}
