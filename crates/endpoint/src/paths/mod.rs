//! The paths that a host knows, and their health.
//!
//! A *route* is the set of paths to one network under one policy. A *lane* is a path in use, with
//! its measured delay. Lanes are made of *parts*, links and local routers, which all routes share:
//! what one flow's loss shows about a link moves every other flow too.

mod cases;
mod choose;
mod detour;
mod diagnosis;
mod doubt;
mod evidence;
mod jams;
mod lane;
mod noise;
mod outliers;
mod parts;
mod price;
mod record;
mod route;
mod search;

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use slotmap::{SlotMap, new_key_type};
use tessa_clock::Mono;
use tessa_path::{Path, Policy};
use tessa_wire::{IfId, IsdAs};

pub(crate) use self::choose::{Choice, Chooser, Favourite};
pub(crate) use self::detour::{Detour, Tried};
use self::diagnosis::Diagnosis;
use self::doubt::Doubt;
use self::evidence::Evidence;
use self::jams::Jams;
use self::lane::Toll;
pub(crate) use self::lane::{Lane, Timing};
use self::noise::Noise;
use self::parts::Part;
pub(crate) use self::parts::{PartId, Parts};
use self::record::Record;
use self::route::Route;
use crate::SharedPath;
use crate::engine::SessionKey;

new_key_type! {
    /// Names the paths to one network under one policy.
    pub struct RouteKey;
    pub(crate) struct LaneKey;
}

/// What an engine needs from the directory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request {
    /// Find these paths, and keep them current until the route is released.
    Want {
        /// The name to answer under.
        route: RouteKey,
        /// Where the paths lead.
        dst: IsdAs,
        /// What they must satisfy.
        policy: Policy,
    },
    /// None of the route's paths works. Add others: from the segments at hand if they allow it, and
    /// else from a lookup. The directory rations those, so repeat this while the trouble lasts.
    More {
        /// The route.
        route: RouteKey,
        /// One end of each link that the new paths should keep off, the likeliest culprit first.
        avoid: Vec<(IsdAs, IfId)>,
    },
    /// No session uses the route any more.
    Release(RouteKey),
}

/// Every SCION network carries packets of this size.
const SAFE_MTU: u16 = 1232;
/// How long a withdrawn path is remembered, for the packets still in flight on it.
const LINGER: Duration = Duration::from_secs(5);
/// The first and the longest gap between requests for more paths, while the trouble lasts.
const ASK_MORE_GAP: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(8));
/// The gap between requests that need no lookup.
const ASK_AROUND_GAP: Duration = Duration::from_millis(50);
/// More suspects than this mean a slow network, and avoiding them would gain nothing.
const MAX_SUSPECTS: usize = 64;

/// The router that owns each of this network's interfaces.
type Routers = BTreeMap<IfId, SocketAddr>;

#[derive(Default)]
pub(crate) struct Paths {
    pub routes: SlotMap<RouteKey, Route>,
    pub lanes: SlotMap<LaneKey, Lane>,
    pub parts: Parts,
    pub noise: Noise,
    pub requests: VecDeque<Request>,
    jams: Jams,
    evidence: Evidence,
    routers: Routers,
    by_purpose: BTreeMap<(IsdAs, Policy), RouteKey>,
    withdrawn: VecDeque<(Mono, LaneKey)>,
    /// What a round trip has lately spent in queues, over all lanes.
    mean_queue: Duration,
    toll: Toll,
}

impl Paths {
    /// Takes the network's routers, and looks at every path again.
    pub fn set_routers(&mut self, routers: Routers, now: Mono) {
        if routers != self.routers {
            self.routers = routers;
            for key in self.routes.keys().collect::<Vec<_>>() {
                self.replace(key, self.routes[key].paths.clone(), now);
            }
        }
    }

    pub fn status(&self) -> Vec<crate::RouteStatus> {
        let status = |route: &Route| {
            let is_sound = |it: &&_| self.parts.marked(route.blamable(it)).all(Part::is_sound);
            let spares = route.candidates.iter().filter(is_sound).count().saturating_sub(1);
            crate::RouteStatus { dst: route.dst, paths: route.paths.len(), spares }
        };
        self.routes.values().map(status).collect()
    }

    pub fn join(&mut self, dst: IsdAs, policy: &Policy, session: SessionKey) -> RouteKey {
        let route = *self.by_purpose.entry((dst, policy.clone())).or_insert_with(|| {
            let route = self.routes.insert(Route::new(dst, policy.clone()));
            self.requests.push_back(Request::Want { route, dst, policy: policy.clone() });
            route
        });
        self.routes[route].sessions.push(session);
        route
    }

    pub fn leave(&mut self, key: RouteKey, session: SessionKey, now: Mono) {
        let sessions = &mut self.routes[key].sessions;
        if let Some(place) = sessions.iter().position(|&other| other == session) {
            sessions.swap_remove(place);
        }
        if sessions.is_empty() {
            self.replace(key, Arc::default(), now);
            if let Some(route) = self.routes.remove(key) {
                self.by_purpose.remove(&(route.dst, route.policy));
            }
            self.requests.push_back(Request::Release(key));
        }
    }

    /// Gives a route new paths. What was learned about a path outlives its renewal.
    pub fn replace(&mut self, key: RouteKey, paths: Arc<[Path]>, now: Mono) {
        while let Some((_, lane)) = self.withdrawn.pop_front_if(|(at, _)| now - *at > LINGER) {
            self.lanes.remove(lane);
        }
        let old = self.routes[key].survey(paths, &self.routers, &mut self.parts);
        for lane_key in old.into_iter().filter_map(|candidate| candidate.lane) {
            let (route, lane) = (&self.routes[key], &self.lanes[lane_key]);
            let (edition, record) = (lane.edition.wrapping_add(1), lane.record);
            let mut paths = route.candidates.iter().map(|it| &route.paths[it.index as usize]);
            match paths.position(|path| path.hops() == lane.path.hops()) {
                Some(place) => {
                    self.lanes[lane_key] = Lane { edition, record, ..self.new_lane(key, place) };
                    self.routes[key].candidates[place].lane = Some(lane_key);
                }
                None => {
                    self.lanes[lane_key].edition = edition;
                    self.withdrawn.push_back((now, lane_key));
                }
            }
        }
    }

    /// Asks for paths that avoid every link and router that has likely failed.
    pub fn ask_around(&mut self, key: RouteKey, now: Mono) {
        let route = &mut self.routes[key];
        if now >= route.ask_around_at && !route.paths.is_empty() {
            route.ask_around_at = now + ASK_AROUND_GAP;
            let me = route.paths[0].hops()[0].isd_as;
            let lost = self.routers.iter().filter(|(_, addr)| self.parts.is_router_lost(**addr));
            let suspects = self.parts.lost_links().chain(lost.map(|(&id, _)| (me, id)));
            let avoid: Vec<_> = suspects.take(MAX_SUSPECTS).collect();
            self.requests
                .extend((!avoid.is_empty()).then_some(Request::More { route: key, avoid }));
        }
    }

    /// Whether a route has paths, and has not asked for others a moment ago.
    pub fn may_ask_for_more(&self, key: RouteKey, now: Mono) -> bool {
        now >= self.routes[key].ask_more_at && !self.routes[key].paths.is_empty()
    }

    /// Whether notices or link states have named a link of half of a route's paths, or more.
    pub fn is_mostly_cut(&self, key: RouteKey) -> bool {
        let route = &self.routes[key];
        let is_named = |part: &Part| part.down || part.doubt.is_noticed();
        let parts = route.candidates.iter().map(|it| route.blamable(it));
        let cut = parts.filter(|parts| self.parts.marked(parts).any(is_named)).count();
        cut * 2 >= route.candidates.len()
    }

    pub fn ask_for_more(&mut self, key: RouteKey, now: Mono) {
        let route = &mut self.routes[key];
        let is_same_trouble = now - route.ask_more_at < ASK_MORE_GAP.1;
        let gap = if is_same_trouble { route.ask_more_gap * 2 } else { Duration::ZERO };
        route.ask_more_gap = gap.clamp(ASK_MORE_GAP.0, ASK_MORE_GAP.1);
        route.ask_more_at = now + route.ask_more_gap;
        self.requests.push_back(Request::More { route: key, avoid: Vec::new() });
    }

    /// The lane of a route's candidate.
    pub fn lane(&mut self, route: RouteKey, place: usize) -> LaneKey {
        self.routes[route].candidates[place].lane.unwrap_or_else(|| {
            let lane = self.lanes.insert(self.new_lane(route, place));
            *self.routes[route].candidates[place].lane.insert(lane)
        })
    }

    fn new_lane(&self, key: RouteKey, place: usize) -> Lane {
        let route = &self.routes[key];
        let candidate = &route.candidates[place];
        let path = SharedPath::new(&route.paths, candidate.index as usize);
        Lane {
            router: path.raw().first_egress().and_then(|egress| self.routers.get(&egress).copied()),
            parts: route.blamable(candidate).into(),
            mtu: path.mtu(),
            expiry: candidate.expiry,
            route: key,
            place,
            edition: 0,
            announced: candidate.announced(),
            record: Record::default(),
            path,
        }
    }
}
