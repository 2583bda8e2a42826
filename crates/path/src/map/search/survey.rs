//! What all allowed paths from one member have in common, for every destination at once.
//!
//! One [search](super) for each pair and each failure would take hours. So two sweeps over the same states
//! keep, at each state, the *parts* that all walks to it share. The first takes only paths, but not all, and so
//! may find too many. If it finds any, the second takes every walk, also one that comes to a place twice, and
//! so may find too few. Where they differ, which is rare, the search decides.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use foldhash::HashMap;
use tessa_wire::{IfId, IsdAs};

use super::{Edge, Lists, MAX_TRIED, Search, Searcher, Stage, State, entered, places_of};
use crate::map::ListedLink;
use crate::policy::Progress;
use crate::{PathHop, Policy};

/// The most links that one sweep tries.
const MAX_SWEPT: usize = 20 * MAX_TRIED;
/// Each domain that states remember doubles their number.
const MAX_WATCHED_DOMAINS: usize = 8;

/// The links of every member of a network that need not exist. Nobody has signed them, so no path comes of them.
#[derive(Clone, Debug, Default)]
pub struct LinkPlan(pub BTreeMap<IsdAs, Vec<ListedLink>>);

/// What can fail and take a link's end with it, such as the link, its router and its member.
pub type PartsOf<'a, P> = &'a dyn Fn(IsdAs, IfId) -> [P; 3];

/// A destination that a policy allows a path to, or may.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Prospect<P> {
    /// It has paths.
    Paths {
        /// The parts of a fast one: the fastest, unless a faster walk came to some place twice.
        preferred: Vec<P>,
        /// The parts without any one of which it has none.
        needs: Vec<P>,
    },
    /// The search gave up, as a host's would.
    Undecided,
}

impl Lists for LinkPlan {
    fn of(&self, member: IsdAs) -> Option<&[ListedLink]> {
        self.0.get(&member).map(Vec::as_slice)
    }

    fn members(&self) -> Vec<IsdAs> {
        self.0.keys().copied().collect()
    }
}

/// A walk, by its last step.
struct Label<P> {
    state: State,
    before: Option<usize>,
    parts: Vec<P>,
}

/// The parts of the first walk to somewhere, and those that all have.
type Shared<P> = (Vec<P>, Vec<P>);

impl LinkPlan {
    /// The other members that `policy` lets `src` reach.
    pub fn survey<P: Copy + Eq>(
        &self,
        (src, policy): (IsdAs, &Policy),
        parts_of: PartsOf<'_, P>,
    ) -> BTreeMap<IsdAs, Prospect<P>> {
        let is_out = &|_, _| false;
        let search = Search { src, dst: src, policy, is_out, shunned: &[], limit: 1 };
        let mut searcher = Searcher::new(self, &search);
        searcher.watched.extend(places_of(src));
        // Only a sequence makes it worth a walk's while to come back to a domain.
        let domains = BTreeSet::from_iter(self.0.keys().map(|it| places_of(*it)[0]));
        if policy.start() != Progress::default() && domains.len() <= MAX_WATCHED_DOMAINS {
            searcher.watched.extend(domains.into_iter().filter(|it| it.isd() != src.isd()));
        }
        let mut paths = searcher.sweep(parts_of, true).unwrap_or_default();
        let mut walks = None;
        let prospect = |&dst: &IsdAs| {
            let known = paths.remove(&dst);
            let is_of_an_end = |part| [src, dst].iter().any(|it| self.needs(*it, part, parts_of));
            if known.as_ref().is_some_and(|(_, shared)| shared.iter().all(is_of_an_end)) {
                let (preferred, needs) = known?;
                return Some((dst, Prospect::Paths { preferred, needs }));
            }
            let Some(walks) = walks.get_or_insert_with(|| searcher.sweep(parts_of, false)) else {
                return Some((dst, Prospect::Undecided));
            };
            let decided =
                self.decide(Search { dst, ..search }, parts_of, &walks.get(&dst)?.1, known);
            Some((dst, decided.unwrap_or(Some(Prospect::Undecided))?))
        };
        self.0.keys().filter(|it| **it != src).filter_map(prospect).collect()
    }

    /// Whether all of a member's links go with `part`.
    fn needs<P: Eq>(&self, member: IsdAs, part: &P, parts_of: PartsOf<'_, P>) -> bool {
        self.of(member).into_iter().flatten().all(|link| parts_of(member, link.id).contains(part))
    }

    /// All paths are `certain` to share some parts, and those that are `known` share perhaps more.
    fn decide<P: Copy + Eq>(
        &self,
        search: Search<'_>,
        parts_of: PartsOf<'_, P>,
        certain: &[P],
        known: Option<Shared<P>>,
    ) -> Result<Option<Prospect<P>>, GaveUp> {
        let known = match known {
            Some(known) => Some(known),
            None => self.path_without(None, search, parts_of)?.map(|it| (it.clone(), it)),
        };
        let Some((preferred, mut open)) = known else { return Ok(None) };
        let mut needs = Vec::new();
        while let Some(part) = open.pop() {
            let other = match certain.contains(&part) {
                true => None,
                false => self.path_without(Some(part), search, parts_of)?,
            };
            match other {
                Some(other) => open.retain(|it| other.contains(it)),
                None => needs.push(part),
            }
        }
        Ok(Some(Prospect::Paths { preferred, needs }))
    }

    /// The parts of the fastest path that lacks `part`.
    fn path_without<P: Copy + Eq>(
        &self,
        part: Option<P>,
        search: Search<'_>,
        parts_of: PartsOf<'_, P>,
    ) -> Result<Option<Vec<P>>, GaveUp> {
        let is_out = &|member, id| part.is_some_and(|it| parts_of(member, id).contains(&it));
        let search = Search { is_out, ..search };
        let mut searcher = Searcher::new(self, &search);
        let Some(path) = searcher.cheapest_path(false) else {
            return if searcher.tried > MAX_TRIED { Err(GaveUp) } else { Ok(None) };
        };
        let ends = path.iter().flat_map(|hop| [hop.ingress, hop.egress].map(|id| (hop.isd_as, id)));
        let parts = ends.filter(|end| end.1 != 0).flat_map(|(member, id)| parts_of(member, id));
        Ok(Some(joined(&[], parts)))
    }
}

struct GaveUp;

impl Searcher<'_> {
    /// What the walks to each destination share. A walk goes on only if it lacks a part that all earlier
    /// ones to its state have, so each state has few. `None` if there are too many states.
    fn sweep<P: Copy + Eq>(
        &mut self,
        parts_of: PartsOf<'_, P>,
        only_paths: bool,
    ) -> Option<HashMap<IsdAs, Shared<P>>> {
        let Search { src, policy, .. } = *self.search;
        let (progress, been) = (policy.start(), self.bits(places_of(src)));
        let state = State { at: Some(src), ingress: 0, stage: Stage::Up, progress, been };
        let mut labels = vec![Label { state, before: None, parts: Vec::new() }];
        let (mut shared, mut ended) = (HashMap::<State, Vec<P>>::default(), HashMap::default());
        // The same for those that wait in the heap too, with their least cost. It keeps the heap small.
        let mut queued = HashMap::<State, (Vec<P>, u64)>::default();
        let (mut open, mut tried) = (BinaryHeap::from([Reverse((0, 0))]), 0);
        while let Some(Reverse((cost, index))) = open.pop() {
            let (here, parts) = (labels[index].state, std::mem::take(&mut labels[index].parts));
            let is_first = !shared.contains_key(&here);
            if !narrow(shared.entry(here).or_insert_with(|| parts.clone()), &parts) && !is_first {
                continue;
            }
            let at = here.at.expect("no walk enters the blank");
            let last = PathHop { isd_as: at, ingress: here.ingress, egress: 0 };
            if at != src && policy.step(here.progress, &last).1 {
                narrow(
                    &mut ended.entry(at).or_insert_with(|| (parts.clone(), parts.clone())).1,
                    &parts,
                );
            }
            let edges = self.edges_from(here.at);
            tried += edges.len();
            if tried > MAX_SWEPT {
                return None;
            }
            for edge @ Edge { link, .. } in edges.iter().filter(|edge| !edge.is_into_blank) {
                let Some(mut state) = self.cross(here, edge) else { continue };
                // On the way down it enters no further domain, so those behind it tell no states apart.
                state.been = if state.stage == Stage::Down { been } else { state.been };
                let more = [parts_of(at, link.id), parts_of(link.neighbour, link.remote)];
                let has = |part| more.as_flattened().contains(part) || parts.contains(part);
                let cost = cost + self.cost(here.at, link);
                if queued.get(&state).is_some_and(|it| it.1 <= cost && it.0.iter().all(has))
                    || only_paths && comes_back(&labels, index, state)
                {
                    continue;
                }
                let parts = joined(&parts, more.into_iter().flatten());
                let (common, least) = queued.entry(state).or_insert_with(|| (parts.clone(), cost));
                narrow(common, &parts);
                *least = cost.min(*least);
                open.push(Reverse((cost, labels.len())));
                labels.push(Label { state, before: Some(index), parts });
            }
        }
        Some(ended)
    }
}

/// Whether the walk with this label has been to a place that `next` enters.
fn comes_back<P>(labels: &[Label<P>], index: usize, next: State) -> bool {
    let walk = std::iter::successors(Some(index), |it| labels[*it].before);
    let been = walk.filter_map(|it| labels[it].state.at).flat_map(places_of);
    entered(labels[index].state.at, next.at).any(|place| been.clone().any(|it| it == place))
}

/// Keeps what is also among `parts`, and returns whether anything was not.
fn narrow<P: Eq>(shared: &mut Vec<P>, parts: &[P]) -> bool {
    shared.extract_if(.., |it| !parts.contains(it)).count() > 0
}

fn joined<P: Copy + Eq>(parts: &[P], more: impl Iterator<Item = P>) -> Vec<P> {
    let mut all = Vec::with_capacity(parts.len() + 6);
    all.extend(parts);
    for part in more {
        all.extend((!all.contains(&part)).then_some(part));
    }
    all
}
