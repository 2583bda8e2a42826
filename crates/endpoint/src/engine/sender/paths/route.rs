//! The paths to one network under one policy.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use slotmap::{SlotMap, new_key_type};
use smallvec::SmallVec;
use tessa_clock::{Mono, Wall};
use tessa_path::{Path, Policy, Risk};
use tessa_underlay::prefetch;
use tessa_wire::{IfId, IsdAs};

use super::PathState;
use super::links::{Links, Name, PartId};
use crate::SharedPath;
use crate::directory::NoPaths;
use crate::engine::sender::PeerKey;
use crate::engine::sender::admission::PendingLosses;
use crate::engine::sender::health::Record;
use crate::engine::sender::recovery::Timing;
use crate::engine::sender::tuning::RETRY;
use crate::packet::SAFE_MTU;

/// A route is kept this long after its last session, since one that ends early, as at a change of
/// keys, is soon followed by another, which must not need a path server.
const LINGER: Duration = Duration::from_secs(60);

/// A route takes no more paths once they have so many parts between them, so that 16 bits number those. The directory
/// gives it a few hundred.
const MOST_PARTS: usize = 1 << 15;

new_key_type! { /// Names the paths to one network under one policy.
    pub struct RouteKey;
}

/// What an engine needs from the directory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request {
    /// Find these paths, and keep them current until the route is released.
    Want {
        /// The name to ack under.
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

#[derive(Default)]
pub struct Routes {
    pub all: SlotMap<RouteKey, Route>,
    pub requests: VecDeque<Request>,
    /// The router that owns each of this network's interfaces.
    pub routers: BTreeMap<IfId, SocketAddr>,
    /// What each router on a path is taken to add to its round trip.
    pub router_delay: Duration,
    /// The second policy is that of both ends, for a route that it steers.
    by_purpose: BTreeMap<(IsdAs, Policy, Option<Policy>), RouteKey>,
    /// Routes that have lost their last peer, and until when each is kept.
    unused: VecDeque<(Mono, RouteKey)>,
}

#[derive(Default)]
pub struct Route {
    pub dst: IsdAs,
    pub policy: Policy,
    /// Where a steered route has its paths from. Any other has them from the directory.
    pub sources: Option<Sources>,
    /// The steered routes of which it is a source.
    pub steered: Vec<RouteKey>,
    /// As the directory gave them, fastest first, and for a steered route one source after the other.
    pub paths: Arc<[Path]>,
    /// Why there are no paths, once the directory has said.
    pub lack: Option<NoPaths>,
    /// When it last got paths after it had had none.
    pub found_at: Mono,
    /// When the directory may next be asked for more.
    ask_at: Mono,
    kept_until: Mono,
    pub peers: BTreeMap<SocketAddr, PeerKey>,
    /// Those of `paths` that can be used, laid out so that all can be compared in one sweep.
    pub candidates: Vec<Candidate>,
    parts: Vec<PartId>,
    /// Each of their parts once, in order, and the place there of each of `parts`. Most are on many candidates.
    pub all_parts: Vec<PartId>,
    parts_in_all: Vec<u16>,
    /// The parts that all candidates have.
    pub unavoidable: Vec<PartId>,
}

/// The routes under this end's policy, and under both ends'. The first may have none of the second's paths.
#[derive(Clone, Copy)]
pub struct Sources {
    pub own: RouteKey,
    pub shared: RouteKey,
}

pub struct Candidate {
    pub expiry: Wall,
    /// Its route is steered, and both ends allow it.
    pub is_shared: bool,
    /// Twice the announced latency.
    pub announced: Duration,
    /// The networks on it. Each delays a packet about as much, whether by a host or a router.
    pub nodes: u8,
    /// What its routers are taken to add besides.
    pub in_routers: Duration,
    index: u32,
    /// Where its parts are: first the router and the links, so many, and then the transit networks,
    /// the borders and the far routers.
    parts: Range<u32>,
    links: u8,
    /// So many more follow them: the other routers, which count only for their queues.
    other_routers: u8,
}

impl Routes {
    pub fn find_or_want(&mut self, dst: IsdAs, policy: &Policy) -> RouteKey {
        *self.by_purpose.entry((dst, policy.clone(), None)).or_insert_with(|| {
            let route = self.all.insert(Route { dst, policy: policy.clone(), ..Route::default() });
            self.requests.push_back(Request::Want { route, dst, policy: policy.clone() });
            route
        })
    }

    /// The route that has the paths of `own`, and prefers those that `both` allows.
    pub fn steer(&mut self, own: RouteKey, both: Policy, known: &mut Links, now: Mono) -> RouteKey {
        let (dst, policy) = (self.all[own].dst, self.all[own].policy.clone());
        let shared = self.find_or_want(dst, &both);
        let Entry::Vacant(entry) = self.by_purpose.entry((dst, policy.clone(), Some(both))) else {
            return self.all[shared].steered[0];
        };
        let sources = Some(Sources { own, shared });
        let key =
            *entry.insert(self.all.insert(Route { dst, policy, sources, ..Route::default() }));
        [own, shared].into_iter().for_each(|it| self.all[it].steered.push(key));
        let found = self.gather(Sources { own, shared });
        self.all[key].lack = found.as_ref().err().cloned();
        self.replace(key, found.unwrap_or_default(), known, now);
        key
    }

    /// What has been found for a steered route's sources.
    pub fn gather(&self, sources: Sources) -> Result<Arc<[Path]>, NoPaths> {
        let (own, shared) = (&self.all[sources.own], &self.all[sources.shared]);
        let is_new = |path: &&Path| own.paths.iter().all(|it| it.hops() != path.hops());
        match own.lack.clone().filter(|_| shared.paths.is_empty()) {
            Some(lack) => Err(lack),
            None => {
                Ok(own.paths.iter().chain(shared.paths.iter().filter(is_new)).cloned().collect())
            }
        }
    }

    /// Asks the directory for paths that `avoid` some links.
    pub fn want_more(&mut self, key: RouteKey, avoid: &[(IsdAs, IfId)], now: Mono) {
        self.all[key].ask_at = now + RETRY;
        let routes = self.all[key].sources.map_or(vec![key], |it| vec![it.shared, it.own]);
        let more = |route| Request::More { route, avoid: avoid.to_vec() };
        self.requests.extend(routes.into_iter().map(more));
    }

    /// Forgets a peer.
    pub fn leave(&mut self, key: RouteKey, host: SocketAddr, now: Mono) {
        self.all[key].peers.remove(&host);
        self.linger(key, now);
    }

    /// A route outlasts its last user, if it has paths that would take a lookup.
    fn linger(&mut self, key: RouteKey, now: Mono) {
        let route = &mut self.all[key];
        if route.is_used() {
            return;
        }
        if route.paths.is_empty() || route.sources.is_some() {
            self.release(key, now);
        } else {
            route.kept_until = now + LINGER;
            self.unused.push_back((route.kept_until, key));
        }
    }

    /// Lets go of the routes that have had no peer for a while.
    pub fn release_unused(&mut self, now: Mono) {
        while let Some((_, key)) = self.unused.pop_front_if(|(until, _)| *until <= now) {
            if self.all.get(key).is_some_and(|it| !it.is_used() && it.kept_until <= now) {
                self.release(key, now);
            }
        }
    }

    pub fn deadline(&self) -> Mono {
        self.unused.front().map_or(Mono::NEVER, |&(until, _)| until)
    }

    fn release(&mut self, key: RouteKey, now: Mono) {
        let Some(route) = self.all.remove(key) else { return };
        let both = route.sources.map(|it| self.all[it.shared].policy.clone());
        self.by_purpose.remove(&(route.dst, route.policy, both));
        let Some(Sources { own, shared }) = route.sources else {
            return self.requests.push_back(Request::Release(key));
        };
        for source in [own, shared] {
            self.all[source].steered.retain(|&it| it != key);
            self.linger(source, now);
        }
    }

    /// Gives a route new paths. Only those that its policy permits become candidates, whatever the
    /// directory handed over.
    pub fn replace(&mut self, key: RouteKey, paths: Arc<[Path]>, known: &mut Links, now: Mono) {
        let both = self.all[key].sources.map(|it| self.all[it.shared].policy.clone());
        let route = &mut self.all[key];
        (route.candidates, route.parts) = (Vec::with_capacity(paths.len()), Vec::new());
        let bottlenecks = bottlenecks(&paths);
        for (index, path) in (0..).zip(paths.iter()) {
            let router = path.raw().first_egress().map(|egress| self.routers.get(&egress));
            if router == Some(None) || route.policy.check(path.hops()).is_err() || !has_room(path) {
                continue;
            }
            let (first, hops) = (route.parts.len(), path.hops());
            if first > MOST_PARTS {
                break;
            }
            let links = hops.array_windows().map(|[near, far]| {
                let mut ends = [(near.isd_as, near.egress), (far.isd_as, far.ingress)];
                ends.sort_unstable();
                Name::Link(ends)
            });
            let names = router.flatten().map(|&addr| Name::Router(addr)).into_iter().chain(links);
            route.parts.extend(names.map(|name| known.id(name, now)));
            let links = (route.parts.len() - first) as u8;
            let transit = hops.iter().filter(|hop| hop.ingress != 0 && hop.egress != 0);
            route.parts.extend(transit.map(|hop| known.id(Name::Network(hop.isd_as), now)));
            let domains =
                hops.array_windows().map(|[near, far]| [near, far].map(|it| it.isd_as.isd()));
            for [near, far] in domains.filter(|[near, far]| near != far) {
                let id = known.id(Name::Border([near.min(far), near.max(far)]), now);
                route.parts.extend(Some(id).filter(|id| !route.parts[first..].contains(id)));
            }
            let (mut others, risks) = (SmallVec::<[PartId; 8]>::new(), path.risks());
            for risk in risks {
                let Risk::Router(isd_as, tag) = risk else { continue };
                let id = known.id(Name::FarRouter(isd_as, tag), now);
                if !route.parts[first..].contains(&id) && !others.contains(&id) {
                    if bottlenecks.contains(&isd_as) {
                        route.parts.push(id)
                    } else {
                        others.push(id)
                    }
                }
            }
            route.candidates.push(Candidate {
                expiry: path.expiry(),
                is_shared: both.as_ref().is_some_and(|it| it.check(hops).is_ok()),
                announced: path.latency() * 2,
                nodes: hops.len() as u8,
                in_routers: self.router_delay * path.routers().into(),
                index,
                parts: first as u32..route.parts.len() as u32,
                links,
                other_routers: others.len() as u8,
            });
            route.parts.extend(others);
        }
        route.parts.shrink_to_fit();
        let all = || (0..route.candidates.len()).map(|place| route.parts(place));
        let first = all().next().unwrap_or_default().iter().copied();
        route.unavoidable = first.filter(|id| all().all(|parts| parts.contains(id))).collect();
        route.index_parts();
        if std::mem::replace(&mut route.paths, paths).is_empty() {
            route.found_at = now;
        }
    }

    /// A fresh state for a route's candidate.
    pub fn state(&self, key: RouteKey, place: usize, now: Mono) -> PathState {
        let route = &self.all[key];
        let candidate = &route.candidates[place];
        let path = SharedPath::new(&route.paths, candidate.index as usize);
        PathState {
            router: path.raw().first_egress().and_then(|egress| self.routers.get(&egress).copied()),
            expiry: candidate.expiry,
            mtu: path.mtu(),
            place: Some(place),
            links: route.links(place).into(),
            parts: route.parts(place).into(),
            announced: candidate.announced,
            nodes: candidate.nodes,
            timing: Timing::new(candidate.announced, candidate.nodes, now),
            record: Record::default(),
            losses: PendingLosses::default(),
            path,
        }
    }

    /// Follows a path into the route's new set. What was learned about it outlives its renewal.
    pub fn renew(&self, key: RouteKey, state: &mut PathState, now: Mono) {
        let route = &self.all[key];
        let is_same = |it: &Candidate| route.paths[it.index as usize].hops() == state.path.hops();
        state.place = route.candidates.iter().position(is_same);
        if let Some(place) = state.place {
            let PathState { path, router, expiry, mtu, links, parts, .. } =
                self.state(key, place, now);
            (state.path, state.router, state.links, state.parts) = (path, router, links, parts);
            (state.expiry, state.mtu) = (expiry, mtu);
        }
    }
}

impl Route {
    /// Whether the directory may be asked for more of its paths.
    pub fn may_want_more(&self, now: Mono) -> bool {
        !self.paths.is_empty() && now >= self.ask_at
    }

    fn is_used(&self) -> bool {
        !self.peers.is_empty() || !self.steered.is_empty()
    }

    /// A candidate's first router and its links.
    pub fn links(&self, place: usize) -> &[PartId] {
        &self.parts(place)[..self.candidates[place].links.into()]
    }

    /// Those, and the networks and borders that it crosses. A network stands for all its routers, which may share a
    /// machine. Where no path avoids one, its routers count too.
    pub fn parts(&self, place: usize) -> &[PartId] {
        let range = &self.candidates[place].parts;
        &self.parts[range.start as usize..range.end as usize]
    }

    /// The same, as places among [`all_parts`](Self::all_parts).
    #[inline]
    pub fn parts_in_all(&self, place: usize) -> &[u16] {
        let range = &self.candidates[place].parts;
        &self.parts_in_all[range.start as usize..range.end as usize]
    }

    fn index_parts(&mut self) {
        let parts = (0..self.candidates.len()).flat_map(|place| self.parts(place));
        let mut all = Vec::from_iter(parts.copied());
        all.sort_unstable();
        all.dedup();
        all.shrink_to_fit();
        // The routers that count only for their queues have no place, and are never asked for one.
        let place = |id| all.binary_search(id).unwrap_or(0) as u16;
        self.parts_in_all = self.parts.iter().map(place).collect();
        self.all_parts = all;
    }

    /// Starts loading what a comparison reads of it.
    pub fn prefetch_to_compare(&self) {
        prefetch(&self.all_parts[..]);
        prefetch(&self.parts_in_all[..]);
        prefetch(&self.candidates[..]);
    }

    /// Every part of a candidate.
    pub fn queues(&self, place: usize) -> &[PartId] {
        let Candidate { parts, other_routers, .. } = &self.candidates[place];
        &self.parts[parts.start as usize..parts.end as usize + usize::from(*other_routers)]
    }

    /// Whether a report of a link clears the others on its paths. A notice is unsigned, so a carrier that drops
    /// packets can blame any link with it, and gains most by one that cannot be left.
    pub fn is_explained_by(&self, link: PartId, known: &Links) -> bool {
        known[link].down || known[link].has_failed() && !self.unavoidable.contains(&link)
    }

    /// How many parts two candidates have in common. A border does not count, since the way round it is far.
    pub fn shared(&self, one: usize, other: usize, known: &Links) -> usize {
        let shared = self.parts(one).iter().filter(|id| self.parts(other).contains(id));
        shared.filter(|&&id| !matches!(known[id].name, Name::Border(_))).count()
    }
}

/// The networks past the sender's that all `paths` visit, the receiver's included.
fn bottlenecks(paths: &[Path]) -> SmallVec<[IsdAs; 4]> {
    let visits = |path: &Path, isd_as| path.hops().iter().any(|hop| hop.isd_as == isd_as);
    let first = paths.first().into_iter().flat_map(|path| path.hops().iter().skip(1));
    first.map(|hop| hop.isd_as).filter(|&it| paths.iter().all(|path| visits(path, it))).collect()
}

/// Whether the path leaves room for the longest addresses and a receipt.
fn has_room(path: &Path) -> bool {
    usize::from(path.mtu().min(SAFE_MTU))
        >= path.raw().as_bytes().len() + crate::protocol::LEAST_ROOM
}
