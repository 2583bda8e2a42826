//! Which machine runs which node.
//!
//! Traffic between machines costs several times what it costs within one, so the search keeps
//! heavy neighbours together while it evens out the load. The way between any two machines carries
//! much less than a machine's whole line, so it has a load too. The search lowers the sum of all
//! these loads, each raised to a power, one move at a time.

use std::collections::BTreeMap;

use fastrand::Rng;

use super::Fleet;
use crate::Layout;
use crate::forecast::Traffic;
use crate::layout::Role;

/// Seconds of CPU that each end of an exchange spends on a datagram, and on a message in one.
#[derive(Clone, Copy)]
struct Price {
    datagram: f64,
    message: f64,
}

const WITHIN: Price = Price { datagram: 7e-6, message: 0.6e-6 };
/// Between small virtual machines, with the work of their virtual network.
const BETWEEN: Price = Price { datagram: 40e-6, message: 10e-6 };
/// Makes a message between two machines comparable with a machine's work. One way between small
/// virtual machines is full at about a sixth of what fills a line.
const WAY_S_PER_MESSAGE: f64 = 100e-6;
/// Within one site a way carries half as much again before bursts begin to overflow it.
const WITHIN_SITE: f64 = 0.65;
/// A host's own work on a message that it sends or receives.
const HOST_S_PER_MESSAGE: f64 = 8e-6;
/// Bundling holds a busy exchange near this many datagrams a second each way.
const MOST_DATAGRAMS_PER_S: f64 = 300.0;
/// The higher, the more an even load counts against less traffic between machines. The low
/// one gathers neighbours, and the high one then takes the peaks off.
const POWERS: [i32; 2] = [3, 10];
const PASSES: usize = 30;
/// At first a move's harm is overrated by up to this multiple, and less with each of so many passes.
/// Without that, neighbours stay apart where no single move would bring them together.
const HEAT: f64 = 2.0;
const HOT_PASSES: usize = 200;

/// Sets each node's machine, and returns each machine's load as the search weighs it.
pub(super) fn place(layout: &mut Layout, traffic: &Traffic, fleet: &Fleet) -> Vec<f64> {
    let mut search = Search::new(layout, traffic, fleet);
    let mut order: Vec<usize> = (0..layout.nodes.len()).collect();
    order.sort_by(|a, b| search.alone[*b].total_cmp(&search.alone[*a]));
    // Replicas work hardest when traffic is at its worst. As stuffing for the gaps that traffic
    // leaves, dozens would end up on one machine, so they are spread evenly and then stay.
    let (replicas, others): (Vec<usize>, Vec<usize>) =
        order.iter().partition(|node| layout.nodes[**node].role == Role::Control);
    search.settle(&replicas);
    for pass in (1..=HOT_PASSES).rev() {
        let heat = HEAT * pass as f64 / HOT_PASSES as f64;
        others.iter().for_each(|node| _ = search.improve(*node, POWERS[0], heat));
    }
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

/// Whom a node exchanges messages with.
#[derive(Clone)]
struct Partner {
    node: usize,
    /// What each of the two saves when they share a machine.
    saving: f64,
    /// The load on the way between their machines when they do not.
    way: f64,
}

struct Search {
    /// A node's load when all its partners are on other machines.
    alone: Vec<f64>,
    partners: Vec<Vec<Partner>>,
    /// The nodes that should not fail with it: its network's other routers, or other replicas.
    kin: Vec<Vec<usize>>,
    machine_of: Vec<Option<usize>>,
    /// By machine, with a mean of 1.
    speeds: Vec<f64>,
    sites: Vec<usize>,
    load: Vec<f64>,
    /// By the machines at its two ends, in either order.
    ways: Vec<Vec<f64>>,
    rng: Rng,
}

impl Search {
    fn new(layout: &Layout, traffic: &Traffic, fleet: &Fleet) -> Search {
        let is_core = |network| layout.topology.network(network).is_some_and(|n| n.core);
        let mut groups: BTreeMap<_, Vec<usize>> = BTreeMap::new();
        let mut alone = Vec::new();
        for (index, node) in layout.nodes.iter().enumerate() {
            groups.entry((node.network, node.role)).or_default().push(index);
            // The replicas' share stands for their work at the start and after events.
            alone.push(match node.role {
                Role::Control if is_core(node.network) => 0.05,
                _ => 0.01,
            });
        }
        let kin = (layout.nodes.iter().enumerate()).map(|(index, node)| {
            let group = groups[&(node.network, node.role)].iter().copied();
            group.filter(|other| *other != index && node.role != Role::Host).collect()
        });

        let mut partners = vec![Vec::new(); alone.len()];
        for (&(a, b), &rate) in traffic {
            // Every message has a receipt going the other way.
            let datagrams =
                2.0 * if layout.underlay.plain { rate } else { rate.min(MOST_DATAGRAMS_PER_S) };
            let cost = |price: Price| datagrams * price.datagram + rate * price.message;
            for (node, partner) in [(a, b), (b, a)] {
                let is_host = layout.nodes[node].role == Role::Host;
                alone[node] +=
                    cost(BETWEEN) + if is_host { rate * HOST_S_PER_MESSAGE } else { 0.0 };
                let (saving, way) = (cost(BETWEEN) - cost(WITHIN), rate * WAY_S_PER_MESSAGE);
                partners[node].push(Partner { node: partner, saving, way });
            }
        }
        let machines = layout.machines.len();
        Search {
            machine_of: vec![None; alone.len()],
            alone,
            partners,
            kin: kin.collect(),
            speeds: fleet.relative_speeds(),
            sites: fleet.site_numbers(),
            load: vec![0.0; machines],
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
        let mut added = vec![self.alone[node]; self.load.len()];
        let mut towards: BTreeMap<usize, f64> = BTreeMap::new();
        for partner in &self.partners[node] {
            if let Some(machine) = self.machine_of[partner.node] {
                added[machine] -= 2.0 * partner.saving;
                *towards.entry(machine).or_default() += partner.way;
            }
        }
        let mut kin_there = vec![0usize; self.load.len()];
        let kin = self.kin[node].iter().filter_map(|other| self.machine_of[*other]);
        kin.for_each(|machine| kin_there[machine] += 1);

        let before = self.machine_of[node];
        before.inspect(|&machine| self.charge(machine, -1.0, &added, &towards));
        let growth = |load: f64, more: f64| (load + more).powi(power) - load.powi(power);
        let mut harm: Vec<f64> = (self.speeds.iter().zip(&self.load).zip(&added))
            .map(|((speed, load), added)| speed * growth(load / speed, added / speed))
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

    /// Adds a node's loads at `machine`, or with a `sign` of -1 takes them off.
    fn charge(&mut self, machine: usize, sign: f64, added: &[f64], towards: &BTreeMap<usize, f64>) {
        self.load[machine] += sign * added[machine];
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
    use crate::forecast::Forecast;
    use crate::layout::{Machine, Underlay};
    use crate::load::Flows;

    /// The built-in scenario at a high rate, placed on machines of these speeds and sites.
    fn placed(speeds: &[f64], sites: &[&str]) -> (Layout, Traffic, Vec<f64>) {
        let mut scenario = Scenario::built_in();
        scenario.load.messages_per_s = 200_000.0;
        let machines = vec![Machine { name: String::new(), ip: [0; 4].into() }; speeds.len()];
        let mut layout = Layout::unplaced(&scenario, machines, Underlay::default());
        let traffic =
            Forecast::new(&Flows::draw(&scenario).unwrap(), &[]).unwrap().traffic(&layout);
        let fleet = Fleet {
            names: vec![String::new(); speeds.len()],
            speeds: speeds.to_vec(),
            sites: sites.iter().map(|site| site.to_string()).collect(),
        };
        let loads = place(&mut layout, &traffic, &fleet);
        (layout, traffic, loads)
    }

    #[test]
    fn load_is_even_kin_are_apart_and_neighbours_are_together() {
        let (layout, traffic, loads) = placed(&[1.0; 4], &[]);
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
    fn a_slow_machine_gets_less() {
        let (_, _, loads) = placed(&[2.0, 2.0, 2.0, 2.0, 2.0, 2.0, 2.0, 1.0], &[]);
        let usual = loads[..7].iter().sum::<f64>() / 7.0;
        assert!((0.35..0.65).contains(&(loads[7] / usual)), "{loads:?}");
    }
}
