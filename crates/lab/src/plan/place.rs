//! Which machine runs which node.
//!
//! Three things fill up: a machine's cores, its line, and the way between two machines, which
//! carries much less than a line. The search lowers the sum of how full they all are, each raised
//! to a power, one move at a time. That keeps heavy neighbours together and evens out the load.

use std::collections::BTreeMap;

use fastrand::Rng;

use super::Fleet;
use super::work::{Demand, Work};
use crate::Layout;
use crate::forecast::Traffic;
use crate::layout::Role;

/// Within one site a way carries half as much again before bursts begin to overflow it.
const WITHIN_SITE: f64 = 0.65;
/// The higher, the more an even load counts against less traffic between machines. The low
/// one gathers neighbours, and the high one then takes the peaks off.
const POWERS: [i32; 2] = [3, 10];
const PASSES: usize = 30;
/// At first a move's harm is overrated by up to this multiple, and less with each of so many passes.
/// Without that, neighbours stay apart where no single move would bring them together.
const HEAT: f64 = 2.0;
const HOT_PASSES: usize = 200;

/// Sets each node's machine, and returns each machine's load.
pub(super) fn place(layout: &mut Layout, demands: Vec<Demand>, fleet: &Fleet) -> Vec<Work> {
    let mut search = Search::new(layout, demands, fleet);
    let mut order: Vec<usize> = (0..layout.nodes.len()).collect();
    let cores = |node: &usize| search.demands[*node].alone.cores;
    order.sort_by(|a, b| cores(b).total_cmp(&cores(a)));
    // Replicas work hardest when traffic is at its worst. As stuffing for the gaps that traffic
    // leaves, dozens would end up on one machine, so they are spread evenly and then stay.
    let (replicas, others): (Vec<usize>, Vec<usize>) =
        order.iter().partition(|node| layout.nodes[**node].role == Role::Control);
    search.settle(&replicas);
    for pass in (1..=HOT_PASSES).rev() {
        let heat = HEAT * pass as f64 / HOT_PASSES as f64;
        others.iter().for_each(|node| _ = search.improve(*node, POWERS[0], heat));
    }
    search.trade();
    search.settle(&others);
    for (node, machine) in layout.nodes.iter_mut().zip(search.machine_of) {
        node.machine = machine.unwrap_or(0);
    }
    search.load
}

/// The messages a second between each two machines.
pub(super) fn between_machines(layout: &Layout, traffic: &Traffic) -> Traffic {
    let mut ways = Traffic::new();
    for ((a, b), rate) in traffic {
        let [a, b] = [a, b].map(|node| layout.nodes[*node].machine);
        if a != b {
            *ways.entry((a.min(b), a.max(b))).or_default() += rate;
        }
    }
    ways
}

struct Search {
    demands: Vec<Demand>,
    /// Its network's other nodes of its role. Routers and replicas should not fail together. Hosts meet trouble
    /// together, which triples their work (journal/a-fleet-for-the-peak.md).
    kin: Vec<Vec<usize>>,
    machine_of: Vec<Option<usize>>,
    /// The load that fills each machine.
    capacities: Vec<Work>,
    mean_cores: f64,
    sites: Vec<usize>,
    load: Vec<Work>,
    /// By the machines at its two ends, in either order.
    ways: Vec<Vec<f64>>,
    rng: Rng,
}

impl Search {
    fn new(layout: &Layout, demands: Vec<Demand>, fleet: &Fleet) -> Search {
        let mut groups: BTreeMap<_, Vec<usize>> = BTreeMap::new();
        for (index, node) in layout.nodes.iter().enumerate() {
            groups.entry((node.network, node.role)).or_default().push(index);
        }
        let kin = (layout.nodes.iter().enumerate()).map(|(index, node)| {
            let group = groups[&(node.network, node.role)].iter().copied();
            group.filter(|other| *other != index).collect()
        });
        let (machines, capacities) = (layout.machines.len(), fleet.capacities());
        Search {
            machine_of: vec![None; layout.nodes.len()],
            demands,
            kin: kin.collect(),
            mean_cores: capacities.iter().map(|full| full.cores).sum::<f64>() / machines as f64,
            capacities,
            sites: fleet.site_numbers(),
            load: vec![Work::default(); machines],
            ways: vec![vec![0.0; machines]; machines],
            rng: Rng::with_seed(0),
        }
    }

    /// Moves `nodes` until no move helps.
    fn settle(&mut self, nodes: &[usize]) {
        for power in POWERS {
            for _ in 0..PASSES {
                if nodes.iter().filter(|node| self.improve(**node, power, 0.0)).count() == 0 {
                    break;
                }
            }
        }
    }

    /// Puts `node` where it does least harm, as far as `heat` lets it see. Returns whether it moved.
    fn improve(&mut self, node: usize, power: i32, heat: f64) -> bool {
        let mut added = vec![self.demands[node].alone; self.load.len()];
        let mut towards: BTreeMap<usize, f64> = BTreeMap::new();
        for partner in &self.demands[node].partners {
            if let Some(machine) = self.machine_of[partner.node] {
                added[machine] = added[machine] + partner.saving * -2.0;
                *towards.entry(machine).or_default() += partner.way;
            }
        }
        let mut kin_there = vec![0usize; self.load.len()];
        let kin = self.kin[node].iter().filter_map(|other| self.machine_of[*other]);
        kin.for_each(|machine| kin_there[machine] += 1);

        let before = self.machine_of[node];
        before.inspect(|&machine| self.charge(machine, -1.0, &added, &towards));
        let growth = |load: f64, more: f64| (load + more).powi(power) - load.powi(power);
        let mut harm: Vec<f64> = (self.load.iter().zip(&added).enumerate())
            .map(|(at, (&load, &added))| {
                self.strain(at, load + added, power) - self.strain(at, load, power)
            })
            .collect();
        for (&far, &more) in &towards {
            for (near, &load) in self.ways[far].iter().enumerate().filter(|(at, _)| *at != far) {
                let weight = if self.sites[near] == self.sites[far] { WITHIN_SITE } else { 1.0 };
                harm[near] += growth(weight * load, weight * more);
            }
        }
        harm.iter_mut().for_each(|harm| *harm += harm.abs() * heat * self.rng.f64());
        // A move must be worth more than rounding.
        before.inspect(|&machine| harm[machine] -= harm[machine].abs() * 1e-6);
        let best = (0..harm.len())
            .min_by(|&a, &b| kin_there[a].cmp(&kin_there[b]).then(harm[a].total_cmp(&harm[b])));
        best.inspect(|&machine| self.charge(machine, 1.0, &added, &towards));
        self.machine_of[node] = best;
        best != before
    }

    /// What `load` on `machine` adds to the sum. Each part is weighed by its capacity, so that the
    /// least sum leaves all machines equally full.
    fn strain(&self, machine: usize, load: Work, power: i32) -> f64 {
        let full = self.capacities[machine];
        (load.cores / full.cores).powi(power) * full.cores / self.mean_cores
            + (load.line / full.line).powi(power) * full.line
    }

    /// Lets two machines trade all their nodes where that helps. Heavy neighbours never move one by
    /// one, so nothing else would take them to the fastest machine.
    fn trade(&mut self) {
        let machines = self.load.len();
        let is_lone: Vec<bool> = self
            .sites
            .iter()
            .map(|site| self.sites.iter().filter(|s| *s == site).count() == 1)
            .collect();
        for (a, b) in (0..machines).flat_map(|a| (a + 1..machines).map(move |b| (a, b))) {
            let sum = |on_a: usize, on_b: usize| {
                self.strain(a, self.load[on_a], POWERS[1])
                    + self.strain(b, self.load[on_b], POWERS[1])
            };
            let keeps_ways = self.sites[a] == self.sites[b] || is_lone[a] && is_lone[b];
            if keeps_ways && sum(b, a) < sum(a, b) {
                self.load.swap(a, b);
                self.ways.swap(a, b);
                self.ways.iter_mut().for_each(|ways| ways.swap(a, b));
                let moved = self.machine_of.iter_mut().flatten().filter(|at| [a, b].contains(at));
                moved.for_each(|at| *at = a + b - *at);
            }
        }
    }

    /// Adds a node's loads at `machine`, or with a `sign` of -1 takes them off.
    fn charge(
        &mut self,
        machine: usize,
        sign: f64,
        added: &[Work],
        towards: &BTreeMap<usize, f64>,
    ) {
        self.load[machine] = self.load[machine] + added[machine] * sign;
        for (&far, load) in towards.iter().filter(|(far, _)| **far != machine) {
            self.ways[machine][far] += sign * load;
            self.ways[far][machine] += sign * load;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::Scenario;
    use crate::forecast::{Forecast, Routers};
    use crate::layout::{Machine, Underlay};
    use crate::traffic::Flows;

    /// The built-in scenario at a high rate, placed on machines of these speeds and sites.
    fn placed(speeds: &[f64], sites: &[&str]) -> (Layout, Traffic, Vec<f64>) {
        placed_with(&[], speeds, sites)
    }

    /// The same with these cores. The loads are in cores.
    fn placed_with(cores: &[u16], speeds: &[f64], sites: &[&str]) -> (Layout, Traffic, Vec<f64>) {
        placed_in(Scenario::built_in(), cores, speeds, sites)
    }

    fn placed_in(
        mut scenario: Scenario,
        cores: &[u16],
        speeds: &[f64],
        sites: &[&str],
    ) -> (Layout, Traffic, Vec<f64>) {
        scenario.load.messages_per_s = 200_000.0;
        let machines = vec![Machine { name: String::new(), ip: [0; 4].into() }; speeds.len()];
        let mut layout = Layout::unplaced(&scenario, machines, Underlay::default());
        let traffic = Forecast::new(&Flows::draw(&scenario).unwrap(), &Routers::of(&layout), &[])
            .unwrap()
            .traffic(&layout);
        let fleet = Fleet {
            names: vec![String::new(); speeds.len()],
            cores: cores.to_vec(),
            speeds: speeds.to_vec(),
            sites: sites.iter().map(|site| site.to_string()).collect(),
        };
        let demands = super::super::work::demands(&layout, &traffic, &scenario.load);
        let loads = place(&mut layout, demands, &fleet);
        (layout, traffic, loads.iter().map(|load| load.cores).collect())
    }

    #[test]
    fn load_is_even_kin_are_apart_and_neighbours_are_together() {
        // With more cores the ways are as full as they, and an even load is traded for emptier ways.
        let (layout, traffic, loads) = placed_with(&[2], &[1.0; 4], &[]);
        let mean = loads.iter().sum::<f64>() / 4.0;
        assert!(loads.iter().all(|load| *load < 1.1 * mean), "{loads:?}");
        let places: BTreeSet<_> =
            layout.nodes.iter().map(|n| (n.network, n.role, n.machine)).collect();
        assert_eq!(places.len(), layout.nodes.len());
        let replicas = |machine| layout.nodes_on(machine, Role::Control).count();
        assert!((0..4).all(|machine| (12..=20).contains(&replicas(machine))));
        // By chance it would be three in four.
        let crossing = between_machines(&layout, &traffic).values().sum::<f64>();
        assert!(crossing < 0.65 * traffic.values().sum::<f64>());
    }

    #[test]
    fn a_members_hosts_are_on_different_machines() {
        let mut scenario = Scenario::built_in();
        scenario.topology.networks[0].endpoints = 400;
        let (layout, ..) = placed_in(scenario, &[8], &[1.0; 4], &[]);
        let member = layout.topology.networks[0].isd_as;
        let hosts = layout.nodes.iter().filter(|n| (n.network, n.role) == (member, Role::Host));
        assert_eq!(BTreeSet::from_iter(hosts.map(|node| node.machine)).len(), 4);
    }

    #[test]
    fn no_way_between_two_machines_carries_much_more_than_its_share() {
        let (layout, traffic, _) = placed(&[1.0; 4], &[]);
        let ways = between_machines(&layout, &traffic);
        let mean = ways.values().sum::<f64>() / 6.0;
        assert!(ways.values().all(|rate| *rate < 1.3 * mean), "{ways:?}");
    }

    #[test]
    fn the_heaviest_ways_lie_within_a_site() {
        let busiest_across = |sites: &[&str]| {
            let (layout, traffic, _) = placed(&[1.0; 6], sites);
            let ways = between_machines(&layout, &traffic).into_iter();
            ways.filter(|((a, b), _)| a % 2 != b % 2).map(|(_, rate)| rate).fold(0.0, f64::max)
        };
        assert!(busiest_across(&["a", "b", "a", "b", "a", "b"]) < 0.9 * busiest_across(&[]));
    }

    #[test]
    fn a_machine_with_few_cores_gets_less() {
        let (_, _, loads) = placed_with(&[2, 2, 2, 2, 2, 2, 2, 1], &[1.0; 8], &[]);
        let usual = loads[..7].iter().sum::<f64>() / 7.0;
        assert!((0.35..0.65).contains(&(loads[7] / usual)), "{loads:?}");
    }

    #[test]
    fn small_machines_are_not_overfilled_to_spare_the_ways() {
        let busiest =
            |cores| placed_with(&[cores], &[1.0; 24], &[]).2.into_iter().fold(0.0, f64::max);
        assert!(busiest(1) < 0.9 * busiest(8), "{} and {}", busiest(1), busiest(8));
    }

    #[test]
    fn the_heaviest_load_goes_to_a_machine_that_is_only_a_little_faster() {
        for fastest in [0, 11, 23] {
            let speeds: Vec<_> = (0..24).map(|at| if at == fastest { 1.05 } else { 1.0 }).collect();
            let (_, _, loads) = placed(&speeds, &[]);
            assert!(loads.iter().all(|load| *load <= loads[fastest]), "{loads:?}");
        }
    }

    #[test]
    fn a_slow_machine_gets_less() {
        let (_, _, loads) = placed(&[2.0, 2.0, 2.0, 2.0, 2.0, 2.0, 2.0, 1.0], &[]);
        let usual = loads[..7].iter().sum::<f64>() / 7.0;
        assert!((0.35..0.65).contains(&(loads[7] / usual)), "{loads:?}");
    }
}
