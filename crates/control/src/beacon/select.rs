//! Choosing a bounded set of routes that share few links.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap};
use std::ops::Range;

use foldhash::fast::FixedState;

use super::parts::Part;
use super::route::Itinerary;

/// Sharing one link with one chosen route is as bad as this much latency.
const SHARED_LINK_US: u64 = 10_000;

/// Likewise for passing through a domain that a chosen route passes through.
const SHARED_DOMAIN_US: u64 = 5_000;

/// A route that we already have counts for this share of its cost, in percent. A rival must be
/// clearly better, since each exchange makes every network downstream sign again.
const INCUMBENT_PERCENT: u64 = 60;

/// A terminated route that could be kept.
pub(super) struct Candidate<'a> {
    pub route: &'a Itinerary,
    pub latency_us: u32,
    pub incumbent: bool,
}

/// The indices of at most `count` candidates, the most important first:
///
/// 1. the fastest;
/// 2. a way round each of its [parts](Part) that some candidate avoids;
/// 3. the fastest from each origin, and the best from each neighbour, since latency is self-declared;
/// 4. whatever shares least with those before it, then is fastest.
pub(super) fn select(candidates: &[Candidate], count: usize) -> Vec<usize> {
    let speed = |&i: &usize| {
        let Candidate { route, latency_us, incumbent } = candidates[i];
        (latency_us, route.steps().len(), !incumbent)
    };
    let mut by_speed: Vec<usize> = (0..candidates.len()).collect();
    by_speed.sort_by_key(speed);
    let Some(&fastest) = by_speed.first() else { return Vec::new() };
    let mut choice = Choice::new(candidates, fastest, count);
    choice.take(fastest);

    // Each is to avoid as much as it can, so that few suffice.
    let mut common = choice.parts_of(fastest).to_vec();
    while choice.chosen.len() < count {
        let shared = |i: usize| choice.parts_of(i).iter().filter(|p| common.contains(p)).count();
        let ways_round = (0..candidates.len()).map(|i| (i, shared(i)));
        let ways_round = ways_round.filter(|&(_, shared)| shared < common.len());
        let best = ways_round.min_by_key(|&(i, shared)| (shared, choice.cost(i)));
        let Some((best, _)) = best else { break };
        common.retain(|part| choice.parts_of(best).contains(part));
        choice.take(best);
    }
    let mut origins = Vec::new();
    for &i in &by_speed {
        let route = candidates[i].route;
        if !origins.contains(&route.origin()) {
            origins.push(route.origin());
            choice.take(i);
        }
        // A core's own beacon costs nobody else a signature, and is the last to fail.
        if route.steps().len() == 2 {
            choice.take(i);
        }
    }
    let ingress = |i: usize| candidates[i].route.last().ingress;
    choice.fill(|chosen, i| chosen.iter().all(|&other| ingress(other) != ingress(i)));
    choice.fill(|_, _| true);
    choice.chosen
}

/// A selection in progress. Parts are numbered, so that costs are sums over small arrays. Most
/// parts cost nothing, and those matter only if the fastest route has them.
struct Choice<'a> {
    candidates: &'a [Candidate<'a>],
    count: usize,
    /// Every candidate's parts, one candidate after another.
    parts: Vec<usize>,
    spans: Vec<Range<usize>>,
    weights: Vec<u64>,
    /// For each part, how many chosen routes have it.
    uses: Vec<u64>,
    taken: Vec<bool>,
    chosen: Vec<usize>,
}

impl<'a> Choice<'a> {
    fn new(candidates: &'a [Candidate<'a>], fastest: usize, count: usize) -> Choice<'a> {
        let weight = |part| match part {
            Part::Link(..) => SHARED_LINK_US,
            Part::Domain(_) => SHARED_DOMAIN_US,
            Part::Router(..) | Part::Network(_) | Part::Border(..) => 0,
        };
        let fastest = candidates[fastest].route;
        let may_matter = |part| match part {
            Part::Router(member, _) | Part::Network(member) => {
                fastest.steps().iter().any(|step| step.isd_as == member)
            }
            _ => true,
        };
        let mut numbers =
            HashMap::with_capacity_and_hasher(candidates.len(), FixedState::default());
        let (mut parts, mut weights) = (Vec::new(), Vec::new());
        let mut spans = Vec::with_capacity(candidates.len());
        for Candidate { route, .. } in candidates {
            let start = parts.len();
            Part::each_of(route, |part| {
                if may_matter(part) {
                    parts.push(*numbers.entry(part).or_insert_with(|| {
                        weights.push(weight(part));
                        weights.len() - 1
                    }));
                }
            });
            spans.push(start..parts.len());
        }
        let (uses, taken) = (vec![0; weights.len()], vec![false; candidates.len()]);
        Choice { candidates, count, parts, spans, weights, uses, taken, chosen: Vec::new() }
    }

    fn parts_of(&self, candidate: usize) -> &[usize] {
        &self.parts[self.spans[candidate].clone()]
    }

    fn cost(&self, index: usize) -> u64 {
        let Candidate { latency_us, incumbent, .. } = self.candidates[index];
        let parts = self.parts_of(index).iter();
        let shared: u64 = parts.map(|&part| self.weights[part] * (1 + self.uses[part])).sum();
        (shared + u64::from(latency_us)) * if incumbent { INCUMBENT_PERCENT } else { 100 }
    }

    fn take(&mut self, index: usize) {
        if self.chosen.len() < self.count && !std::mem::replace(&mut self.taken[index], true) {
            self.chosen.push(index);
            self.parts[self.spans[index].clone()].iter().for_each(|&part| self.uses[part] += 1);
        }
    }

    /// Takes the cheapest candidate that `fits` beside those chosen, again and again. Costs only
    /// grow, so one that is still the cheapest after its own was worked out anew is the cheapest.
    fn fill(&mut self, fits: impl Fn(&[usize], usize) -> bool) {
        let open = (0..self.candidates.len()).filter(|&i| !self.taken[i]);
        let mut open: BinaryHeap<_> = open.map(|i| Reverse((self.cost(i), i))).collect();
        while self.chosen.len() < self.count
            && let Some(Reverse((earlier, index))) = open.pop()
        {
            match self.cost(index) {
                _ if !fits(&self.chosen, index) => {}
                cost if cost > earlier => open.push(Reverse((cost, index))),
                _ => self.take(index),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::super::route::tests::route;
    use super::*;

    fn choose(routes: &[(Itinerary, u32)], incumbents: &[usize], count: usize) -> Vec<usize> {
        let candidate = |(i, (route, ms)): (usize, &'_ (Itinerary, u32))| (i, route.clone(), *ms);
        let routes: Vec<_> = routes.iter().enumerate().map(candidate).collect();
        let candidates: Vec<_> = (routes.iter())
            .map(|(i, route, ms)| Candidate {
                route,
                latency_us: ms * 1000,
                incumbent: incumbents.contains(i),
            })
            .collect();
        select(&candidates, count)
    }

    /// Thirty quick routes that all leave the origin by one link.
    fn through_one_link() -> Vec<(Itinerary, u32)> {
        (1..=30).map(|i| (route(&[(1, 1, 1), (1, 2, i), (1, 99, 0)]), 1)).collect()
    }

    #[test]
    fn one_long_disjoint_beacon_is_kept_among_thirty_short_ones() {
        let mut routes = through_one_link();
        routes.push((route(&[(1, 1, 2), (1, 3, 1), (1, 4, 1), (1, 5, 40), (1, 99, 0)]), 900));
        assert_eq!(choose(&routes, &[0, 1, 2, 3, 4], 5)[..2], [0, 30]);
    }

    #[test]
    fn a_way_around_a_domain_is_kept() {
        let mut routes: Vec<_> =
            (1..=9).map(|i| (route(&[(1, 1, i), (2, i.into(), i), (4, 1, 0)]), 1)).collect();
        routes.push((route(&[(1, 1, 20), (3, 1, 20), (4, 1, 0)]), 900));
        assert!(choose(&routes, &[], 3).contains(&9));
    }

    #[test]
    fn a_neighbour_that_declares_no_latency_does_not_push_out_the_others() {
        let liar =
            |i: u16| (route(&[(1, 1, i), (1, 100 + u64::from(i), 1), (1, 2, 7), (1, 99, 0)]), 0);
        let mut routes: Vec<_> = (1..=40).map(liar).collect();
        routes.extend((50..54).map(|i| (route(&[(1, 1, i), (1, i.into(), i), (1, 99, 0)]), 900)));
        let chosen = choose(&routes, &[], 8);
        assert!((40..44).all(|honest| chosen.contains(&honest)), "{chosen:?}");
    }

    #[test]
    fn a_slightly_better_rival_displaces_nothing() {
        let via = |i: u16, ms| (route(&[(1, 1, i), (1, 10 + u64::from(i), 1), (1, 99, 0)]), ms);
        let routes = [via(1, 1), via(2, 12), via(3, 10)];
        assert_eq!(choose(&routes, &[], 2), [0, 2]);
        assert_eq!(choose(&routes, &[0, 1], 2), [0, 1]);
    }

    proptest! {
        #[test]
        fn every_avoidable_link_is_avoided(
            drawn in prop::collection::vec((prop::array::uniform4(1..4u16), 0..100u32), 1..60),
            incumbents in prop::collection::vec(0..60usize, 0..8),
        ) {
            let routes: Vec<_> = (drawn.iter())
                .map(|&([a, b, c, d], ms)| {
                    (route(&[(1, 1, a), (1, 2, b), (1, 3, c), (1, 4, d), (1, 5, 0)]), ms)
                })
                .collect();
            let chosen = choose(&routes, &incumbents, 5);
            prop_assert_eq!(chosen.len(), routes.len().min(5));
            prop_assert_eq!(Some(drawn[chosen[0]].1), drawn.iter().map(|route| route.1).min());
            for (place, egress) in drawn[chosen[0]].0.into_iter().enumerate() {
                let avoids = |i: usize| drawn[i].0[place] != egress;
                prop_assert_eq!(chosen.iter().any(|&i| avoids(i)), (0..drawn.len()).any(avoids));
            }
        }
    }
}
