//! The paths that SCION's rules allow over a topology, found by searching the graph itself.
//!
//! A path climbs parent links, then crosses core links or one peering link or nothing, then
//! descends child links. It visits no network twice, and does not return to a domain it has left.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use crate::graph::{Exit, Graph, Kind};
use crate::policy::Policy;

/// A search for paths to one network, under one policy, over the links that are up.
pub struct Towards<'a> {
    graph: &'a Graph,
    policy: &'a Policy,
    down: &'a [usize],
    destination: usize,
    /// By network and stage: a lower bound on the latency still to go.
    to_go: Vec<[u64; 3]>,
}

/// The stages of a path.
const CLIMBING: usize = 0;
const CROSSING: usize = 1;
const DESCENDING: usize = 2;

/// The most links that one search follows. Past it, the search returns what it has found.
const MAX_STEPS: usize = 2_000_000;
/// A SCION header holds 64 hop fields, and each of the two segment switches takes an extra one.
const MAX_LINKS: usize = 61;

impl<'a> Towards<'a> {
    /// Prepares searches towards the network at position `destination`, avoiding the links `down`.
    pub fn new(
        graph: &'a Graph,
        policy: &'a Policy,
        down: &'a [usize],
        destination: usize,
    ) -> Towards<'a> {
        let to_go = vec![[u64::MAX; 3]; graph.networks().len()];
        let mut search = Towards { graph, policy, down, destination, to_go };
        search.to_go[destination] = [0; 3];
        let mut queue: BinaryHeap<_> = (0..3).map(|s| Reverse((0, destination, s))).collect();
        while let Some(Reverse((cost, at, stage))) = queue.pop() {
            if cost > search.to_go[at][stage] {
                continue;
            }
            for exit in graph.exits(at).iter().map(Exit::reversed) {
                let through = cost + search.cost(&exit);
                for before in (0..3).filter(|before| next_stage(*before, exit.kind) == Some(stage))
                {
                    if through < search.to_go[exit.from_network][before] && search.usable(&exit) {
                        search.to_go[exit.from_network][before] = through;
                        queue.push(Reverse((through, exit.from_network, before)));
                    }
                }
            }
        }
        search
    }

    /// Whether there is any path from the network at position `source`.
    pub fn reachable(&self, source: usize) -> bool {
        !self.paths(source, 1).is_empty()
    }

    /// Up to `limit` distinct paths from `source`. The first is the fastest, unless a sequence or
    /// the rule against returning to a domain forbids that one.
    pub fn paths(&self, source: usize, limit: usize) -> Vec<Vec<Exit>> {
        self.paths_within(source, u64::MAX, limit)
    }

    /// The same, of those whose latency is at most `most_us`.
    pub fn paths_within(&self, source: usize, most_us: u64, limit: usize) -> Vec<Vec<Exit>> {
        let mut walk = Walk { path: Vec::new(), found: Vec::new(), limit, steps: 0 };
        if source != self.destination {
            self.extend(source, CLIMBING, most_us.saturating_add(MAX_LINKS as u64), &mut walk);
        }
        walk.found
    }

    /// `left` is the most that the rest of the path may cost.
    fn extend(&self, at: usize, stage: usize, left: u64, walk: &mut Walk) {
        if at == self.destination {
            if self.policy.allows(&walk.path) {
                walk.found.push(walk.path.clone());
            }
            return;
        }
        if walk.path.len() == MAX_LINKS || !self.policy.allows_start(&walk.path) {
            return;
        }
        let promising = |exit: &'a Exit| {
            let stage = next_stage(stage, exit.kind)?;
            let to_go = self.to_go[exit.to_network][stage].checked_add(self.cost(exit))?;
            (to_go <= left).then_some((to_go, stage, exit))
        };
        let mut choices: Vec<_> = self.graph.exits(at).iter().filter_map(promising).collect();
        choices.sort_by_key(|(to_go, ..)| *to_go);
        for (_, stage, exit) in choices {
            if walk.found.len() >= walk.limit || walk.steps >= MAX_STEPS {
                return;
            }
            if self.usable(exit) && !self.turns_back(&walk.path, exit) {
                walk.steps += 1;
                walk.path.push(*exit);
                self.extend(exit.to_network, stage, left - self.cost(exit), walk);
                walk.path.pop();
            }
        }
    }

    /// Whether `exit` leads to a network or a domain that the path has left, or out of the last.
    fn turns_back(&self, path: &[Exit], exit: &Exit) -> bool {
        let (here, there) = (exit.from.0.domain(), exit.to.0.domain());
        let leaves = here != there;
        leaves && here == self.graph.networks()[self.destination].domain()
            || path.iter().any(|e| e.from.0 == exit.to.0 || leaves && e.from.0.domain() == there)
    }

    fn usable(&self, exit: &Exit) -> bool {
        !self.down.contains(&exit.link) && self.policy.allows_link(exit)
    }

    /// Latency, with fewer links winning a tie.
    fn cost(&self, exit: &Exit) -> u64 {
        u64::from(self.graph.links()[exit.link].latency_us) + 1
    }
}

struct Walk {
    path: Vec<Exit>,
    found: Vec<Vec<Exit>>,
    limit: usize,
    steps: usize,
}

fn next_stage(stage: usize, kind: Kind) -> Option<usize> {
    match (stage, kind) {
        (CLIMBING, Kind::Parent) => Some(CLIMBING),
        (CLIMBING | CROSSING, Kind::Core) => Some(CROSSING),
        (CLIMBING, Kind::Peer) | (_, Kind::Child) => Some(DESCENDING),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::graph::example;

    fn paths(from: &str, to: &str, policy: &Policy, down: &[usize]) -> Vec<String> {
        let graph = example();
        let position = |name: &str| graph.position(name.parse().unwrap()).unwrap();
        let found = Towards::new(&graph, policy, down, position(to)).paths(position(from), 50);
        let text = |path: &Vec<Exit>| path.iter().map(|e| e.to.0.to_string()).collect::<Vec<_>>();
        found.iter().map(|path| text(path).join(" ")).collect()
    }

    #[test]
    fn peering_and_core_paths_are_found_fastest_first() {
        assert_eq!(
            paths("1-12", "2-11", &Policy::default(), &[]),
            ["1-11 2-11", "1-11 1-1 1-2 2-2 2-11", "1-11 1-1 2-1 2-2 2-11"]
        );
    }

    #[test]
    fn a_shortcut_needs_no_core() {
        assert_eq!(paths("1-12", "1-13", &Policy::default(), &[4]), ["1-11 1-13"]);
    }

    #[test]
    fn no_path_returns_to_its_domain_or_passes_through_a_customer() {
        assert_eq!(paths("1-1", "1-2", &Policy::default(), &[]), ["1-2"]);
        assert!(paths("1-1", "2-11", &Policy::default(), &[7]).is_empty());
    }

    #[test]
    fn policy_and_dead_links_remove_paths() {
        let acl = Policy::new(&["- 1-2".into(), "+".into()], None).unwrap();
        assert_eq!(paths("1-11", "2-11", &acl, &[8]), ["1-1 2-1 2-2 2-11"]);
        let sequence = Policy::new(&[], Some("0* 1-2 0*")).unwrap();
        assert_eq!(paths("1-11", "2-11", &sequence, &[]), ["1-1 1-2 2-2 2-11"]);
    }
}
