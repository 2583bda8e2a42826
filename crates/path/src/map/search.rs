//! Finds the ways that a policy allows, or shows that there is none.
//!
//! It is Dijkstra's search, over where a walk is, its [`Stage`] and its progress through the policy's
//! sequences. The cheapest walk may come to a network or a domain twice. If so the search is repeated,
//! and this time remembers which walks have been there: decremental state-space relaxation.
//!
//! All members without a list count as one place, the *blank*, inside which anything goes. So the map
//! shows that there is no way only if there would be none whatever links those members have.

mod survey;
mod sweep;

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::rc::Rc;

use foldhash::HashMap;
use tessa_wire::{IfId, IsdAs};

pub use self::survey::{LinkPlan, PartsOf, Prospect, Surveyor};
use super::{LinkMap, ListedLink, Stage, Way};
use crate::policy::{Direction, Progress};
use crate::{PathHop, Policy};

/// The most links that one search tries, in some 20 ms. Only sequences come near it.
const MAX_TRIED: usize = 1_000_000;

/// What a link costs beside its latency, so that of two ways that are as fast the shorter is taken.
const LINK_COST_US: u64 = 100;
/// What a link costs for each way that has it already, and a member. Both outweigh any latency.
const SHARED_LINK_COST_US: u64 = 4_000_000;
const SHARED_MEMBER_COST_US: u64 = 1_000_000;

/// What to search for.
#[derive(Clone, Copy)]
pub struct Search<'a> {
    /// Where the ways start.
    pub src: IsdAs,
    /// Where they end: at another network.
    pub dst: IsdAs,
    /// What the sender allows.
    pub policy: &'a Policy,
    /// Whether an interface may not be used. With 0: whether all of the member may not.
    pub is_out: &'a dyn Fn(IsdAs, IfId) -> bool,
    /// Interfaces, or with 0 members, to go round where that can be done. Each mention counts.
    pub shunned: &'a [(IsdAs, IfId)],
    /// The most ways to return.
    pub limit: usize,
}

/// What the map shows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Finding {
    /// The fastest way, and then those that share least.
    Ways(Vec<Way>),
    /// There is none.
    NoWay,
    /// There is none on the map, but there may be one through this member, which has no list on it.
    Unlisted(IsdAs),
    /// The search gave up, or its way is too long to be asked for.
    TooLong,
}

impl LinkMap {
    /// Searches it.
    pub fn search(&self, search: &Search<'_>) -> Finding {
        if self.get(search.src).is_none() {
            return Finding::Unlisted(search.src);
        }
        let mut searcher = Searcher::new(self, search);
        search.shunned.iter().for_each(|&end| searcher.share(end));
        let mut ways = Vec::new();
        while ways.len() < search.limit
            && let Some(way) = searcher.cheapest_path(false).and_then(Way::new)
            && !ways.contains(&way)
        {
            for hop in way.hops() {
                [0, hop.egress].into_iter().for_each(|id| searcher.share((hop.isd_as, id)));
            }
            ways.push(way);
        }
        if !ways.is_empty() {
            return Finding::Ways(ways);
        }
        let path = searcher.cheapest_path(true);
        match path.iter().flatten().find(|hop| self.get(hop.isd_as).is_none()) {
            Some(hop) => Finding::Unlisted(hop.isd_as),
            None if path.is_some() || searcher.tried > MAX_TRIED => Finding::TooLong,
            None => Finding::NoWay,
        }
    }
}

/// Members' lists of their links.
trait Lists {
    fn of(&self, member: IsdAs) -> Option<&[ListedLink]>;
    /// Those that have one.
    fn members(&self) -> Vec<IsdAs>;
}

impl Lists for LinkMap {
    fn of(&self, member: IsdAs) -> Option<&[ListedLink]> {
        self.get(member).map(|list| list.links())
    }

    fn members(&self) -> Vec<IsdAs> {
        self.0.keys().copied().collect()
    }
}

struct Searcher<'a> {
    map: &'a dyn Lists,
    search: &'a Search<'a>,
    /// The allowed links out of each member that has been come to, and with `None` out of the blank.
    edges: HashMap<Option<IsdAs>, Rc<[Edge]>>,
    /// What interfaces and members cost extra.
    shared: HashMap<(IsdAs, IfId), u64>,
    /// The networks, and as ISD-0 the domains, that a walk may come to only once.
    watched: Vec<IsdAs>,
    tried: usize,
}

#[derive(Clone, Copy)]
struct Edge {
    /// With the far end's number filled in, unless it leads into the blank.
    link: ListedLink,
    is_into_blank: bool,
}

/// All that decides how a walk may go on.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct State {
    /// `None` in the blank.
    at: Option<IsdAs>,
    /// 0 unless a sequence looks at it.
    ingress: IfId,
    stage: Stage,
    progress: Progress,
    /// A bit for each of the watched places that it has been to.
    been: u128,
}

struct Step {
    state: State,
    /// The step before, and the link from there.
    from: Option<(usize, ListedLink)>,
}

impl<'a> Searcher<'a> {
    fn new(map: &'a dyn Lists, search: &'a Search<'a>) -> Searcher<'a> {
        let (edges, shared) = Default::default();
        Searcher { map, search, edges, shared, watched: Vec::new(), tried: 0 }
    }

    fn share(&mut self, end: (IsdAs, IfId)) {
        *self.shared.entry(end).or_default() +=
            if end.1 == 0 { SHARED_MEMBER_COST_US } else { SHARED_LINK_COST_US };
    }

    fn cheapest_path(&mut self, through_blank: bool) -> Option<Vec<PathHop>> {
        while self.watched.len() <= u128::BITS as usize {
            let walk = self.cheapest_walk(through_blank)?;
            match self.repeated(&walk) {
                Some(place) => self.watched.push(place),
                None => return Some(walk),
            }
        }
        self.tried = MAX_TRIED + 1;
        None
    }

    /// The first place that the walk comes to again, outside the blank.
    fn repeated(&self, walk: &[PathHop]) -> Option<IsdAs> {
        let listed = walk.iter().map(|hop| self.map.of(hop.isd_as).map(|_| hop.isd_as));
        let mut been = Vec::from(places_of(self.search.src));
        let steps = listed.clone().zip(listed.skip(1));
        steps.flat_map(|(from, to)| entered(from, to)).find(|place| {
            let is_repeated = been.contains(place);
            been.push(*place);
            is_repeated
        })
    }

    fn cheapest_walk(&mut self, through_blank: bool) -> Option<Vec<PathHop>> {
        let Search { src, dst, policy, .. } = *self.search;
        let (progress, been) = (policy.start(), self.bits(places_of(src)));
        let state = State { at: Some(src), ingress: 0, stage: Stage::Up, progress, been };
        let mut steps = vec![Step { state, from: None }];
        let mut costs = HashMap::from_iter([(state, 0)]);
        let mut open = BinaryHeap::from([Reverse((0, 0))]);
        while let Some(Reverse((cost, index))) = open.pop() {
            let here = steps[index].state;
            let last = PathHop { isd_as: dst, ingress: here.ingress, egress: 0 };
            match here.at {
                _ if self.tried > MAX_TRIED => return None,
                _ if costs[&here] < cost => continue,
                Some(at) if at == dst && !policy.step(here.progress, &last).1 => continue,
                at if at == self.map.of(dst).map(|_| dst) => {
                    return Some(walk_to(&steps, index, src));
                }
                _ => {}
            }
            let edges = self.edges_from(here.at);
            self.tried += edges.len();
            for edge in edges.iter().filter(|edge| through_blank || !edge.is_into_blank) {
                let Some(state) = self.cross(here, edge) else { continue };
                let cost = cost + self.cost(here.at, &edge.link);
                let least = costs.entry(state).or_insert(u64::MAX);
                if cost < *least {
                    *least = cost;
                    open.push(Reverse((cost, steps.len())));
                    steps.push(Step { state, from: Some((index, edge.link)) });
                }
            }
        }
        None
    }

    /// The state beyond a link, if the walk may take it.
    fn cross(&self, here: State, Edge { link, is_into_blank }: &Edge) -> Option<State> {
        let (policy, at) = (self.search.policy, Some(link.neighbour).filter(|_| !is_into_blank));
        let entered = self.bits(entered(here.at, at));
        if !here.stage.allows(link.link_to) || here.been & entered != 0 {
            return None;
        }
        let progress = match here.at {
            Some(isd_as) => {
                let hop = PathHop { isd_as, ingress: here.ingress, egress: link.id };
                policy.step(here.progress, &hop).0?
            }
            None => policy.skip(here.progress),
        };
        let is_told = at.is_some_and(|at| policy.sequence_names_interface_of(at));
        let ingress = if is_told { link.remote } else { 0 };
        let stage = Stage::after(link.link_to);
        Some(State { at, ingress, stage, progress, been: here.been | entered })
    }

    fn cost(&self, from: Option<IsdAs>, link: &ListedLink) -> u64 {
        let near = from.map(|it| (it, link.id));
        let ends = near.into_iter().chain([(link.neighbour, link.remote), (link.neighbour, 0)]);
        let shared: u64 = ends.filter_map(|end| self.shared.get(&end)).sum();
        u64::from(link.latency_us) + LINK_COST_US + shared
    }

    fn bits(&self, places: impl IntoIterator<Item = IsdAs>) -> u128 {
        let bit = |place| self.watched.iter().position(|it| *it == place);
        places.into_iter().filter_map(bit).fold(0, |bits, bit| bits | 1 << bit)
    }

    fn edges_from(&mut self, from: Option<IsdAs>) -> Rc<[Edge]> {
        if let Some(edges) = self.edges.get(&from) {
            return Rc::clone(edges);
        }
        let edges = from.map_or_else(|| self.out_of_blank(), |member| self.out_of(member));
        Rc::clone(self.edges.entry(from).or_insert(edges.into()))
    }

    /// A link counts only if both of its ends list it, so nobody can claim one for another.
    fn out_of(&self, member: IsdAs) -> Vec<Edge> {
        let mut edges = Vec::new();
        let links = self.map.of(member).into_iter().flatten();
        for &link in links.filter(|it| self.is_open(member, it.id, Direction::Out)) {
            let is_open = |id| self.is_open(link.neighbour, id, Direction::In);
            let Some(theirs) = self.map.of(link.neighbour) else {
                edges.extend(is_open(link.remote).then_some(Edge { link, is_into_blank: true }));
                continue;
            };
            let ends = theirs.iter().filter(|it| link.may_end_at(member, it));
            for remote in ends.map(|it| it.id).filter(|&id| is_open(id)) {
                edges.push(Edge { link: ListedLink { remote, ..link }, is_into_blank: false });
            }
        }
        edges
    }

    fn out_of_blank(&self) -> Vec<Edge> {
        let mut edges = Vec::new();
        for member in self.map.members() {
            let links = self.map.of(member).into_iter().flatten();
            for it in links.filter(|it| self.map.of(it.neighbour).is_none()) {
                if self.is_open(it.neighbour, it.remote, Direction::Out)
                    && self.is_open(member, it.id, Direction::In)
                {
                    let (id, remote, link_to) = (it.remote, it.id, it.link_to.reversed());
                    let link = ListedLink { id, neighbour: member, link_to, remote, ..*it };
                    edges.push(Edge { link, is_into_blank: false });
                }
            }
        }
        edges
    }

    /// Whether a path may cross this interface. With 0: some interface of the member.
    fn is_open(&self, member: IsdAs, id: IfId, direction: Direction) -> bool {
        let Search { policy, is_out, .. } = self.search;
        !is_out(member, id)
            && match id {
                0 => !policy.forbids(member),
                _ => policy.denial(member, id, direction).is_none(),
            }
    }
}

/// The network's domain, and itself.
fn places_of(network: IsdAs) -> [IsdAs; 2] {
    [IsdAs::new(network.isd(), 0), network]
}

/// The places that a link is known to lead into.
fn entered(from: Option<IsdAs>, to: Option<IsdAs>) -> impl Iterator<Item = IsdAs> {
    let is_border = from.zip(to).is_some_and(|(from, to)| from.isd() != to.isd());
    to.into_iter().flat_map(places_of).skip(usize::from(!is_border))
}

fn walk_to(steps: &[Step], mut index: usize, src: IsdAs) -> Vec<PathHop> {
    let (mut hops, mut egress) = (Vec::new(), 0);
    while let Some((before, link)) = steps[index].from {
        hops.push(PathHop { isd_as: link.neighbour, ingress: link.remote, egress });
        (index, egress) = (before, link.id);
    }
    hops.push(PathHop { isd_as: src, ingress: 0, egress });
    hops.reverse();
    hops
}
