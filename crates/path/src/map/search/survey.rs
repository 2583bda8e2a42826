//! What all allowed paths from one member have in common, for every destination at once.
//!
//! One [search](super) for each pair and each failure would take hours. So two sweeps over the same states
//! keep, at each state, the *parts* that all walks to it share. The first takes only paths, but not all, and so
//! may find too many. If it finds any, the second takes every walk, also one that comes to a place twice, and
//! so may find too few. Where they differ, which is rare, the search decides.

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::hash::Hash;

use tessa_wire::{IfId, IsdAs};

use super::sweep::{Graph, Shared};
use super::{Lists, MAX_TRIED, Search, Searcher};
use crate::Policy;
use crate::map::ListedLink;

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

/// Surveys a plan for one sender after another. It is quickest if those with the same policy and domain come together.
pub struct Surveyor<'a, P> {
    plan: &'a LinkPlan,
    parts_of: PartsOf<'a, P>,
    graph: Option<Graph<'a, P>>,
}

impl<'a, P: Copy + Eq + Hash> Surveyor<'a, P> {
    /// It has done no work yet.
    pub fn new(plan: &'a LinkPlan, parts_of: PartsOf<'a, P>) -> Surveyor<'a, P> {
        Surveyor { plan, parts_of, graph: None }
    }

    /// The other members that `policy` lets `src` reach.
    pub fn survey(&mut self, src: IsdAs, policy: &'a Policy) -> BTreeMap<IsdAs, Prospect<P>> {
        let (plan, parts_of, is_out) = (self.plan, self.parts_of, &|_, _| false);
        let search = Search { src, dst: src, policy, is_out, shunned: &[], limit: 1 };
        self.graph.take_if(|graph| !graph.serves(&search));
        let graph = self.graph.get_or_insert_with(|| Graph::new(plan, search, parts_of));
        let mut paths = graph.sweep(src, true).unwrap_or_default();
        let mut walks = None;
        let prospect = |&dst: &IsdAs| {
            let known = paths.remove(&dst);
            let is_of_an_end = |part| [src, dst].iter().any(|it| plan.needs(*it, part, parts_of));
            if known.as_ref().is_some_and(|(_, shared)| shared.iter().all(is_of_an_end)) {
                let (preferred, needs) = known?;
                return Some((dst, Prospect::Paths { preferred, needs }));
            }
            let Some(walks) = walks.get_or_insert_with(|| graph.sweep(src, false)) else {
                return Some((dst, Prospect::Undecided));
            };
            let certain = &walks.get(&dst)?.1;
            // To show that there is no path, a search must go everywhere that it is let.
            let useful = LazyCell::new(|| graph.leading_to(dst));
            let is_out = &|member, _| !useful.contains(&member);
            let decided = plan.decide(Search { dst, is_out, ..search }, parts_of, certain, known);
            Some((dst, decided.unwrap_or(Some(Prospect::Undecided))?))
        };
        plan.0.keys().filter(|it| **it != src).filter_map(prospect).collect()
    }
}

impl LinkPlan {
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
        let is_out = &|member, id| {
            (search.is_out)(member, id) || part.is_some_and(|it| parts_of(member, id).contains(&it))
        };
        let search = Search { is_out, ..search };
        let mut searcher = Searcher::new(self, &search);
        let Some(path) = searcher.cheapest_path(false) else {
            return if searcher.tried > MAX_TRIED { Err(GaveUp) } else { Ok(None) };
        };
        let ends = path.iter().flat_map(|hop| [hop.ingress, hop.egress].map(|id| (hop.isd_as, id)));
        let parts = ends.filter(|end| end.1 != 0).flat_map(|(member, id)| parts_of(member, id));
        let mut all = Vec::new();
        parts.for_each(|part| all.extend((!all.contains(&part)).then_some(part)));
        Ok(Some(all))
    }
}

struct GaveUp;
