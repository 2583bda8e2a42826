//! The paths that a host knows, and their health.
//!
//! A *route* is the set of paths to one network under one policy. A *lane* is a path in use, with
//! its measured delay. Lanes are made of *parts*, links and local routers, which all routes share:
//! what one flow's loss shows about a link moves every other flow too.

mod choose;
mod doubt;
mod parts;

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use slotmap::{SlotMap, new_key_type};
use smallvec::SmallVec;
use tessa_clock::Mono;
use tessa_path::{Path, Policy};
use tessa_wire::{IfId, IsdAs};

pub(crate) use self::choose::{Choice, Chooser, Favourite};
pub(crate) use self::doubt::Doubt;
pub(crate) use self::parts::{PartId, Parts};
use crate::SharedPath;
use crate::directory::NoPaths;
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
    /// None of the route's paths works. Look for others.
    More(RouteKey),
    /// No session uses the route any more.
    Release(RouteKey),
}

/// Every SCION network carries packets of this size.
const SAFE_MTU: u16 = 1232;
/// How long a withdrawn path is remembered, for the packets still in flight on it.
const LINGER: Duration = Duration::from_secs(5);
/// A lane this much slower than its route's best is treated as one that loses packets, so a link
/// cannot hold messages up by teaching senders to wait.
const MAX_QUEUE: Duration = Duration::from_millis(250);
/// No longer queue becomes the norm, even if most of a host's traffic meets it.
const MAX_USUAL_QUEUE: Duration = Duration::from_millis(70);
/// The first and the longest gap between requests for more paths, while the trouble lasts.
const ASK_MORE_GAP: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(8));

#[derive(Default)]
pub(crate) struct Paths {
    pub routes: SlotMap<RouteKey, Route>,
    pub lanes: SlotMap<LaneKey, Lane>,
    pub parts: Parts,
    /// Counts receipts, so that each is credited once.
    pub receipts: u32,
    pub requests: VecDeque<Request>,
    /// The router that owns each of this network's interfaces.
    routers: BTreeMap<IfId, SocketAddr>,
    by_purpose: BTreeMap<(IsdAs, Policy), RouteKey>,
    withdrawn: VecDeque<(Mono, LaneKey)>,
    /// What a round trip usually spends in queues, over all lanes.
    usual_queue: Duration,
}

#[derive(Default)]
pub(crate) struct Route {
    /// Fastest first.
    pub paths: Arc<[Path]>,
    /// Why there are no paths, once the directory has said.
    pub lack: Option<NoPaths>,
    pub sessions: Vec<SessionKey>,
    dst: IsdAs,
    policy: Policy,
    /// For each path. Most paths are never looked at, and never get a lane.
    slots: Vec<Slot>,
    /// Counts the sets of paths that it has had.
    edition: u32,
    least_excess: Least,
    ask_more_at: Mono,
    ask_more_gap: Duration,
    retest_at: Mono,
}

/// The least of the recent samples: those of the present period and of the one before.
#[derive(Default)]
struct Least {
    periods: Option<[Duration; 2]>,
    period_end: Mono,
}

impl Least {
    const PERIOD: Duration = Duration::from_secs(5);

    fn get(&self) -> Duration {
        self.periods.map_or(Duration::ZERO, |[before, present]| before.min(present))
    }

    fn add(&mut self, sample: Duration, now: Mono) {
        let [before, present] = self.periods.get_or_insert([sample; 2]);
        if now >= self.period_end {
            (*before, *present, self.period_end) = (*present, sample, now + Self::PERIOD);
        }
        *present = sample.min(*present);
    }
}

#[derive(Clone, Copy)]
enum Slot {
    Unseen,
    Unusable,
    Lane(LaneKey),
}

pub(crate) struct Lane {
    pub path: SharedPath,
    /// The first router. A path within the network has none.
    pub router: Option<SocketAddr>,
    pub parts: SmallVec<[PartId; 8]>,
    route: RouteKey,
    /// Twice the announced latency.
    announced: Duration,
    /// The round trip beyond that. It falls at once and rises slowly, so that one stall does not
    /// make a lane look slow.
    excess: Option<Duration>,
    /// When the latest packets that were answered, and that were lost, had been sent.
    answered: Mono,
    lost: Mono,
}

impl Lane {
    pub fn is_failing(&self) -> bool {
        self.lost > self.answered
    }

    /// Whether a packet sent after `sent` has been answered.
    pub fn worked_since(&self, sent: Mono) -> bool {
        self.answered >= sent
    }

    pub fn note_loss(&mut self, sent: Mono) {
        self.lost = self.lost.max(sent);
    }
}

/// What one receipt showed about delay.
pub(crate) struct Timing {
    /// How much later it came than the lane's usual round trip.
    pub over_usual: Duration,
    /// How long it spent in queues, as far as can be told.
    pub queued: Duration,
}

impl Paths {
    /// Takes the network's routers. Paths that had no known first router are looked at again.
    pub fn set_routers(&mut self, routers: BTreeMap<IfId, SocketAddr>) {
        self.routers = routers;
        let slots = self.routes.values_mut().flat_map(|route| &mut route.slots);
        slots.filter(|slot| matches!(slot, Slot::Unusable)).for_each(|slot| *slot = Slot::Unseen);
    }

    pub fn join(&mut self, dst: IsdAs, policy: &Policy, session: SessionKey) -> RouteKey {
        let route = *self.by_purpose.entry((dst, policy.clone())).or_insert_with(|| {
            let route = Route { dst, policy: policy.clone(), ..Route::default() };
            let route = self.routes.insert(route);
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
        let route = &mut self.routes[key];
        let old = std::mem::replace(&mut route.slots, vec![Slot::Unseen; paths.len()]);
        for slot in old {
            let Slot::Lane(key) = slot else { continue };
            let lane = &mut self.lanes[key];
            let same = |path: &Path| path.hops() == lane.path.hops() && has_room(path);
            match paths.iter().position(same) {
                Some(index) => {
                    lane.path = SharedPath::new(&paths, index);
                    lane.announced = lane.path.latency() * 2;
                    route.slots[index] = slot;
                }
                None => self.withdrawn.push_back((now, key)),
            }
        }
        route.paths = paths;
        route.edition = route.edition.wrapping_add(1);
    }

    /// Whether a route has paths, and has not asked for others a moment ago.
    pub fn may_ask_for_more(&self, key: RouteKey, now: Mono) -> bool {
        now >= self.routes[key].ask_more_at && !self.routes[key].paths.is_empty()
    }

    pub fn ask_for_more(&mut self, key: RouteKey, now: Mono) {
        let route = &mut self.routes[key];
        let is_same_trouble = now - route.ask_more_at < ASK_MORE_GAP.1;
        let gap = if is_same_trouble { route.ask_more_gap * 2 } else { Duration::ZERO };
        route.ask_more_gap = gap.clamp(ASK_MORE_GAP.0, ASK_MORE_GAP.1);
        route.ask_more_at = now + route.ask_more_gap;
        self.requests.push_back(Request::More(key));
    }

    /// The lane of a route's path. Every packet that a session sends takes its path from here, so
    /// this is where the policy is enforced, whatever the directory handed over.
    fn lane(&mut self, key: RouteKey, index: usize) -> Option<LaneKey> {
        let route = &mut self.routes[key];
        match route.slots[index] {
            Slot::Lane(lane) => return Some(lane),
            Slot::Unusable => return None,
            Slot::Unseen => route.slots[index] = Slot::Unusable,
        }
        let path = SharedPath::new(&route.paths, index);
        if route.policy.check(path.hops()).is_err() || !has_room(&path) {
            return None;
        }
        let router = match path.raw().first_egress() {
            Some(egress) => Some(*self.routers.get(&egress)?),
            None => None,
        };
        let mut parts: SmallVec<_> = router.iter().map(|&addr| self.parts.router(addr)).collect();
        parts.extend(path.hops().array_windows().map(|[near, far]| {
            self.parts.link([(near.isd_as, near.egress), (far.isd_as, far.ingress)])
        }));
        let (announced, answered, lost) = (path.latency() * 2, Mono(0), Mono(0));
        let lane =
            Lane { path, router, parts, route: key, announced, excess: None, answered, lost };
        let lane = self.lanes.insert(lane);
        route.slots[index] = Slot::Lane(lane);
        Some(lane)
    }

    /// The round trip to expect on a lane.
    pub fn round_trip(&self, lane: &Lane) -> Duration {
        let least = self.least_excess(lane);
        let excess = lane.excess.unwrap_or(least + self.usual_queue).min(least + MAX_QUEUE);
        lane.announced + excess
    }

    /// The least that round trips on the lane's route have lately taken beyond what was announced.
    fn least_excess(&self, lane: &Lane) -> Duration {
        self.routes.get(lane.route).map_or(Duration::ZERO, |route| route.least_excess.get())
    }

    /// The largest packet to send on a lane. One in doubt may be swallowing large packets.
    pub fn mtu(&self, lane: &Lane) -> u16 {
        let doubted =
            lane.parts.iter().any(|&it| self.parts.is_marked(it) && self.parts[it].doubt.exists());
        lane.path.mtu().min(if doubted || lane.is_failing() { SAFE_MTU } else { u16::MAX })
    }

    /// A packet of `size` bytes, sent at `sent`, has been answered.
    pub fn credit(&mut self, key: LaneKey, size: u16, sent: Mono, now: Mono) -> Option<Timing> {
        let over_usual = (now - sent).saturating_sub(self.round_trip(self.lanes.get(key)?));
        let lane = &mut self.lanes[key];
        lane.answered = lane.answered.max(sent);
        let excess = (now - sent).saturating_sub(lane.announced);
        lane.excess = Some(lane.excess.map_or(excess, |old| blend(old, excess, 8).min(excess)));
        let least = &mut self.routes.get_mut(lane.route)?.least_excess;
        least.add(excess, now);
        let queued = excess - least.get();
        if queued < MAX_QUEUE {
            self.usual_queue = blend(self.usual_queue, queued.min(MAX_USUAL_QUEUE), 64);
            let size = if size >= lane.path.mtu() { u16::MAX } else { size };
            for &part in &lane.parts {
                if self.parts.is_marked(part) {
                    self.parts[part].doubt.credit(size, sent, self.receipts);
                }
            }
        }
        Some(Timing { over_usual, queued })
    }
}

/// Moves `old` a `1/weight` of the way to `new`.
fn blend(old: Duration, new: Duration, weight: u64) -> Duration {
    Duration::from_nanos((old.as_nanos() as u64 * (weight - 1) + new.as_nanos() as u64) / weight)
}

/// Whether the path leaves room for the longest addresses and a receipt.
fn has_room(path: &Path) -> bool {
    usize::from(path.mtu().min(SAFE_MTU)) >= path.raw().as_bytes().len() + 400
}
