//! Which machine runs which node.
//!
//! Traffic between machines costs several times what it costs within one, so the search keeps
//! heavy neighbours together while it evens out the load: it lowers the sum of the machines'
//! loads, each raised to a power, one move at a time.

use std::collections::BTreeMap;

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
/// A host's own work on a message that it sends or receives.
const HOST_S_PER_MESSAGE: f64 = 8e-6;
/// Bundling holds a busy exchange near this many datagrams a second each way.
const MOST_DATAGRAMS_PER_S: f64 = 300.0;
/// The higher, the more an even load counts against less traffic between machines. The low
/// one gathers neighbours, and the high one then takes the peaks off.
const POWERS: [i32; 2] = [3, 10];
const PASSES: usize = 30;

/// Sets each node's machine, and returns each machine's load as the search weighs it.
pub(super) fn place(layout: &mut Layout, traffic: &Traffic) -> Vec<f64> {
    let mut search = Search::new(layout, traffic);
    let mut order: Vec<usize> = (0..layout.nodes.len()).collect();
    order.sort_by(|a, b| search.alone[*b].total_cmp(&search.alone[*a]));
    // Replicas work hardest when traffic is at its worst. As stuffing for the gaps that traffic
    // leaves, dozens would end up on one machine, so they are spread evenly and then stay.
    let (replicas, others): (Vec<usize>, Vec<usize>) =
        order.iter().partition(|node| layout.nodes[**node].role == Role::Control);
    for nodes in [replicas, others] {
        for power in POWERS {
            for _ in 0..PASSES {
                if nodes.iter().filter(|node| search.improve(**node, power)).count() == 0 {
                    break;
                }
            }
        }
    }
    for (node, machine) in layout.nodes.iter_mut().zip(search.machine_of) {
        node.machine = machine.unwrap_or(0);
    }
    search.load
}

/// The messages a second that enter or leave each machine.
pub(super) fn through_lines(layout: &Layout, traffic: &Traffic) -> Vec<f64> {
    let mut lines = vec![0.0; layout.machines.len()];
    for ((a, b), rate) in traffic {
        let [a, b] = [a, b].map(|node| layout.nodes[*node].machine);
        if a != b {
            lines[a] += rate;
            lines[b] += rate;
        }
    }
    lines
}

struct Search {
    /// A node's load when all its partners are on other machines.
    alone: Vec<f64>,
    /// A node's partners, and what each of the two saves when they share a machine.
    partners: Vec<Vec<(usize, f64)>>,
    /// The nodes that should not fail with it: its network's other routers, or other replicas.
    kin: Vec<Vec<usize>>,
    machine_of: Vec<Option<usize>>,
    load: Vec<f64>,
}

impl Search {
    fn new(layout: &Layout, traffic: &Traffic) -> Search {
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
                partners[node].push((partner, cost(BETWEEN) - cost(WITHIN)));
            }
        }
        let (machine_of, load) = (vec![None; alone.len()], vec![0.0; layout.machines.len()]);
        Search { alone, partners, kin: kin.collect(), machine_of, load }
    }

    /// Puts `node` where it does least harm. Returns whether it moved.
    fn improve(&mut self, node: usize, power: i32) -> bool {
        let mut added = vec![self.alone[node]; self.load.len()];
        for (partner, saving) in &self.partners[node] {
            self.machine_of[*partner].inspect(|machine| added[*machine] -= 2.0 * saving);
        }
        let mut kin_there = vec![0usize; self.load.len()];
        self.kin[node]
            .iter()
            .filter_map(|other| self.machine_of[*other])
            .for_each(|m| kin_there[m] += 1);

        let before = self.machine_of[node];
        before.inspect(|machine| self.load[*machine] -= added[*machine]);
        let harm = |machine: usize| {
            let load = self.load[machine];
            // A move must be worth more than rounding.
            let bonus = if before == Some(machine) { 1e-6 } else { 0.0 };
            let harm = (load + added[machine]).powi(power) - load.powi(power);
            harm - harm.abs() * bonus
        };
        let best = (0..self.load.len())
            .min_by(|a, b| kin_there[*a].cmp(&kin_there[*b]).then(harm(*a).total_cmp(&harm(*b))));
        best.inspect(|machine| self.load[*machine] += added[*machine]);
        self.machine_of[node] = best;
        best != before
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

    #[test]
    fn load_is_even_kin_are_apart_and_neighbours_are_together() {
        let mut scenario = Scenario::built_in();
        scenario.load.messages_per_s = 200_000.0;
        let machine = Machine { name: String::new(), ip: [0; 4].into() };
        let mut layout = Layout::unplaced(&scenario, vec![machine; 4], Underlay::default());
        let traffic =
            Forecast::new(&Flows::draw(&scenario).unwrap(), &[]).unwrap().traffic(&layout);
        let cores = place(&mut layout, &traffic);

        let mean = cores.iter().sum::<f64>() / 4.0;
        assert!(cores.iter().all(|cores| *cores < 1.1 * mean), "{cores:?}");
        let places: BTreeSet<_> =
            layout.nodes.iter().map(|n| (n.network, n.role, n.machine)).collect();
        assert_eq!(places.len(), layout.nodes.len());
        let replicas = |machine| layout.nodes_on(machine, Role::Control).count();
        assert!((0..4).all(|machine| (12..=20).contains(&replicas(machine))));
        // By chance it would be three in four.
        let crossing = through_lines(&layout, &traffic).iter().sum::<f64>() / 2.0;
        assert!(crossing < 0.6 * traffic.values().sum::<f64>());
    }
}
