//! Choosing a bounded set of routes that share few links.

use std::collections::HashMap;
use std::ops::Range;

use foldhash::fast::FixedState;
use tessa_wire::{IfId, Isd, IsdAs};

use super::route::Route;

/// Sharing one link with one chosen route is as bad as this much latency.
const SHARED_LINK_US: u64 = 10_000;

/// Likewise for passing through a domain that a chosen route passes through.
const SHARED_DOMAIN_US: u64 = 5_000;

/// A route that we already have counts for this share of its cost, in percent. A rival must be
/// clearly better, since each exchange makes every network downstream sign again.
const INCUMBENT_PERCENT: u64 = 60;

/// A terminated route that could be kept.
pub(super) struct Candidate<'a> {
    pub route: &'a Route,
    pub latency_us: u32,
    pub incumbent: bool,
}

/// The indices of at most `count` candidates, the most important first:
///
/// 1. the fastest;
/// 2. a way around every link, network and domain that some candidate avoids;
/// 3. the fastest from each origin, and the best from each neighbour, since latency is self-declared;
/// 4. whatever shares least with those before it, then is fastest.
pub(super) fn select(candidates: &[Candidate], count: usize) -> Vec<usize> {
    let mut choice = Choice::new(candidates, count);
    let speed = |&i: &usize| {
        let Candidate { route, latency_us, incumbent } = candidates[i];
        (latency_us, route.steps().len(), !incumbent)
    };
    let mut by_speed: Vec<usize> = (0..candidates.len()).collect();
    by_speed.sort_by_key(speed);
    let Some(&fastest) = by_speed.first() else { return Vec::new() };
    choice.take(fastest);

    for part in choice.parts_of(fastest).to_vec() {
        if choice.uses[part] == choice.chosen.len() as u64 {
            choice.take_best(|choice, i| !choice.parts_of(i).contains(&part));
        }
    }
    let mut origins = Vec::new();
    let mut neighbours = Vec::new();
    for &i in &by_speed {
        let route = candidates[i].route;
        if !origins.contains(&route.origin()) {
            origins.push(route.origin());
            choice.take(i);
        }
        if !neighbours.contains(&route.last().ingress) {
            neighbours.push(route.last().ingress);
        }
        // A core's own beacon costs nobody else a signature, and is the last to fail.
        if route.steps().len() == 2 {
            choice.take(i);
        }
    }
    for ingress in neighbours {
        let from_there = |i: usize| candidates[i].route.last().ingress == ingress;
        if !choice.chosen.iter().any(|&i| from_there(i)) {
            choice.take_best(|_, i| from_there(i));
        }
    }
    while choice.take_best(|_, _| true) {}
    choice.chosen
}

/// What routes can have in common, and fail or be forbidden together for.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Part {
    Link(IsdAs, IfId),
    Network(IsdAs),
    Domain(Isd),
}

/// A selection in progress. Parts are numbered, so that costs are sums over small arrays.
struct Choice<'a> {
    candidates: &'a [Candidate<'a>],
    count: usize,
    /// Every candidate's parts, one candidate after another, links first.
    parts: Vec<usize>,
    spans: Vec<Range<usize>>,
    weights: Vec<u64>,
    /// For each part, how many chosen routes have it.
    uses: Vec<u64>,
    taken: Vec<bool>,
    chosen: Vec<usize>,
}

impl<'a> Choice<'a> {
    fn new(candidates: &'a [Candidate<'a>], count: usize) -> Choice<'a> {
        let mut numbers = HashMap::<Part, usize, FixedState>::default();
        let (mut parts, mut spans, mut weights) = (Vec::new(), Vec::new(), Vec::new());
        for Candidate { route, .. } in candidates {
            let (start, steps) = (parts.len(), route.beacon());
            let ends = [route.origin().isd(), route.last().isd_as.isd()];
            let links = steps.iter().map(|s| (Part::Link(s.isd_as, s.egress), SHARED_LINK_US));
            let domains = steps.iter().map(|s| s.isd_as.isd()).filter(|isd| !ends.contains(isd));
            let domains = domains.map(|isd| (Part::Domain(isd), SHARED_DOMAIN_US));
            let networks = steps.iter().map(|s| (Part::Network(s.isd_as), 0));
            for (part, weight) in links.chain(domains).chain(networks) {
                let number = *numbers.entry(part).or_insert_with(|| {
                    weights.push(weight);
                    weights.len() - 1
                });
                if !parts[start..].contains(&number) {
                    parts.push(number);
                }
            }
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

    /// Takes the cheapest candidate that `fits`, and returns whether there was one, and room.
    fn take_best(&mut self, fits: impl Fn(&Self, usize) -> bool) -> bool {
        if self.chosen.len() == self.count {
            return false;
        }
        let open = (0..self.candidates.len()).filter(|&i| !self.taken[i] && fits(self, i));
        open.min_by_key(|&i| self.cost(i)).map(|best| self.take(best)).is_some()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::super::route::tests::route;
    use super::*;

    fn choose(routes: &[(Route, u32)], incumbents: &[usize], count: usize) -> Vec<usize> {
        let candidate = |(i, (route, ms)): (usize, &'_ (Route, u32))| (i, route.clone(), *ms);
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
    fn through_one_link() -> Vec<(Route, u32)> {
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
