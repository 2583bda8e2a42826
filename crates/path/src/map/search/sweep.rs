//! Follows all walks from one member at once, and keeps at each state the parts that they share.
//!
//! How a walk may go on depends on its policy and its sender's domain, but not on its sender. So each state's
//! links are worked out once, and serve all the walks and all the senders that come there.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};
use std::hash::Hash;
use std::ops::Range;

use foldhash::HashMap;
use tessa_wire::{IfId, IsdAs};

use super::{
    Edge, LinkPlan, MAX_TRIED, PartsOf, Search, Searcher, Stage, State, entered, places_of,
};
use crate::PathHop;
use crate::policy::Progress;

/// The most links that one sweep tries.
const MAX_SWEPT: usize = 20 * MAX_TRIED;
/// Each domain that states remember doubles their number.
const MAX_WATCHED_DOMAINS: usize = 8;

/// The parts of the first walk to somewhere, and those that all have.
pub(super) type Shared<P> = (Vec<P>, Vec<P>);

/// The states that walks have come to under one policy and from one domain. States, links and parts go by numbers.
pub(super) struct Graph<'a, P> {
    plan: &'a LinkPlan,
    search: Search<'a>,
    parts_of: PartsOf<'a, P>,
    states: Numbered<State>,
    /// By state.
    nodes: Vec<Node>,
    /// Each with the state that it leads to, and its link.
    arcs: Vec<(u32, u32)>,
    ends: Numbered<(IsdAs, IfId, IfId)>,
    /// By its ends, in the direction of travel: each link's cost and parts.
    links: Vec<(u64, [u32; 6])>,
    parts: Numbered<P>,
}

struct Node {
    at: IsdAs,
    may_end: bool,
    /// Once a walk has gone on from it.
    arcs: Option<Range<usize>>,
}

struct Numbered<T>(Vec<T>, HashMap<T, u32>);

/// A walk, by its last step.
struct Label {
    node: u32,
    before: Option<u32>,
    link: u32,
}

/// What the walks to one state share.
#[derive(Clone, Default)]
struct Met {
    /// Of those that have gone on.
    settled: Option<Vec<u32>>,
    /// Of those that wait in the heap too, with their least cost. It keeps the heap small.
    queued: Option<(Vec<u32>, u64)>,
}

impl<'a, P: Copy + Eq + Hash> Graph<'a, P> {
    /// For the policy of `search`, and the senders in the domain of its `src`.
    pub fn new(plan: &'a LinkPlan, search: Search<'a>, parts_of: PartsOf<'a, P>) -> Graph<'a, P> {
        let (nodes, arcs, links) = Default::default();
        let (states, ends, parts) = (Numbered::new(), Numbered::new(), Numbered::new());
        Graph { plan, search, parts_of, states, nodes, arcs, ends, links, parts }
    }

    /// Whether it is for the same policy and domain, and has not grown too large to keep.
    pub fn serves(&self, search: &Search<'_>) -> bool {
        (self.search.policy, self.search.src.isd()) == (search.policy, search.src.isd())
            && self.arcs.len() < MAX_SWEPT / 4
    }

    /// What the walks to each destination share. A walk goes on only if it lacks a part that all earlier
    /// ones to its state have, so each state has few. `None` if there are too many states.
    pub fn sweep(&mut self, src: IsdAs, only_paths: bool) -> Option<HashMap<IsdAs, Shared<P>>> {
        let search = self.search;
        let searcher = &mut Searcher::new(self.plan, &search);
        searcher.watched = self.watched();
        let (progress, been) = (search.policy.start(), searcher.bits([places_of(src)[0]]));
        let start =
            self.node(State { at: Some(src), ingress: 0, stage: Stage::Up, progress, been });
        let mut labels = vec![Label { node: start, before: None, link: 0 }];
        let (mut met, mut ended) = (Vec::<Met>::new(), HashMap::<_, Shared<u32>>::default());
        // By part: the last walk that was taken up and has it.
        let (mut marks, mut parts, mut places) = (Vec::new(), Vec::new(), Vec::new());
        let (mut open, mut tried) = (BinaryHeap::from([Reverse((0, 0))]), 0);
        while let Some(Reverse((cost, index))) = open.pop() {
            let here = labels[index as usize].node as usize;
            let arcs = self.arcs_from(here, searcher, been);
            met.resize(self.nodes.len(), Met::default());
            marks.resize(self.parts.0.len(), u32::MAX);
            parts.clear();
            places.clear();
            for label in std::iter::successors(Some(&labels[index as usize]), |it| {
                it.before.map(|before| &labels[before as usize])
            }) {
                places.extend(places_of(self.nodes[label.node as usize].at));
                let own = label.before.iter().flat_map(|_| self.links[label.link as usize].1);
                parts.extend(
                    own.filter(|it| std::mem::replace(&mut marks[*it as usize], index) != index),
                );
            }
            let has = |part: &u32| marks[*part as usize] == index;
            match &mut met[here].settled {
                Some(shared) if shared.iter().all(has) => continue,
                Some(shared) => shared.retain(has),
                first => *first = Some(parts.clone()),
            }
            let Node { at, may_end, .. } = self.nodes[here];
            if at != src && may_end {
                ended.entry(at).or_insert_with(|| (parts.clone(), parts.clone())).1.retain(has);
            }
            tried += arcs.len();
            if tried > MAX_SWEPT {
                return None;
            }
            for &(node, link) in &self.arcs[arcs] {
                let (more_cost, more) = &self.links[link as usize];
                let (cost, has) = (cost + more_cost, |part: &u32| has(part) || more.contains(part));
                let queued = &mut met[node as usize].queued;
                if queued.as_ref().is_some_and(|it| it.1 <= cost && it.0.iter().all(has)) {
                    continue;
                }
                let next = self.nodes[node as usize].at;
                if next == src
                    || only_paths && entered(Some(at), Some(next)).any(|it| places.contains(&it))
                {
                    continue;
                }
                let (common, least) =
                    queued.get_or_insert_with(|| ([&parts, &more[..]].concat(), cost));
                common.retain(has);
                *least = cost.min(*least);
                open.push(Reverse((cost, labels.len() as u32)));
                labels.push(Label { node, before: Some(index), link });
            }
        }
        let named = |all: Vec<u32>| Vec::from_iter(all.iter().map(|it| self.parts.0[*it as usize]));
        Some(ended.into_iter().map(|(at, (first, all))| (at, (named(first), named(all)))).collect())
    }

    /// The members from which a walk that a sweep has followed can still end at `dst`.
    pub fn leading_to(&self, dst: IsdAs) -> BTreeSet<IsdAs> {
        let mut leads = Vec::from_iter(self.nodes.iter().map(|it| it.at == dst && it.may_end));
        let mut has_grown = true;
        while std::mem::take(&mut has_grown) {
            for (at, node) in self.nodes.iter().enumerate().rev().filter(|(_, it)| it.at != dst) {
                let mut arcs = self.arcs[node.arcs.clone().unwrap_or_default()].iter();
                if !leads[at] && arcs.any(|(next, _)| leads[*next as usize]) {
                    (leads[at], has_grown) = (true, true);
                }
            }
        }
        self.nodes.iter().zip(leads).filter(|(_, leads)| *leads).map(|(it, _)| it.at).collect()
    }

    /// The domains that states remember. Only a sequence makes it worth a walk's while to come back to another than its own.
    fn watched(&self) -> Vec<IsdAs> {
        let domains = BTreeSet::from_iter(self.plan.0.keys().map(|it| places_of(*it)[0]));
        match self.search.policy.start() != Progress::default()
            && domains.len() <= MAX_WATCHED_DOMAINS
        {
            true => Vec::from_iter(domains),
            false => vec![places_of(self.search.src)[0]],
        }
    }

    /// `at_start` is the `been` of a walk that has not left its domain.
    fn arcs_from(
        &mut self,
        node: usize,
        searcher: &mut Searcher<'_>,
        at_start: u128,
    ) -> Range<usize> {
        if let Some(arcs) = &self.nodes[node].arcs {
            return arcs.clone();
        }
        let (here, at, first) = (self.states.0[node], self.nodes[node].at, self.arcs.len());
        for edge @ Edge { link, .. } in
            searcher.edges_from(here.at).iter().filter(|it| !it.is_into_blank)
        {
            let Some(mut state) = searcher.cross(here, edge) else { continue };
            // On the way down it enters no further domain, so those behind it tell no states apart.
            state.been = if state.stage == Stage::Down { at_start } else { state.been };
            let arc = (self.node(state), self.ends.number((at, link.id, link.remote)));
            if arc.1 as usize == self.links.len() {
                let ends =
                    [(self.parts_of)(at, link.id), (self.parts_of)(link.neighbour, link.remote)];
                let parts = std::array::from_fn(|at| self.parts.number(ends.as_flattened()[at]));
                self.links.push((searcher.cost(here.at, link), parts));
            }
            self.arcs.push(arc);
        }
        self.nodes[node].arcs.insert(first..self.arcs.len()).clone()
    }

    fn node(&mut self, state: State) -> u32 {
        let number = self.states.number(state);
        if number as usize == self.nodes.len() {
            let at = state.at.expect("no walk enters the blank");
            let last = PathHop { isd_as: at, ingress: state.ingress, egress: 0 };
            let may_end = self.search.policy.step(state.progress, &last).1;
            self.nodes.push(Node { at, may_end, arcs: None });
        }
        number
    }
}

impl<T: Copy + Eq + Hash> Numbered<T> {
    fn new() -> Numbered<T> {
        Numbered(Vec::new(), HashMap::default())
    }

    /// A new one gets the next.
    fn number(&mut self, item: T) -> u32 {
        *self.1.entry(item).or_insert_with(|| {
            self.0.push(item);
            self.0.len() as u32 - 1
        })
    }
}
