//! Which machine runs which node.
//!
//! Traffic between machines costs several times what it costs within one, so the search keeps
//! heavy neighbours together while it evens out the load: it lowers the sum of the machines'
//! loads, cubed, one move at a time.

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
const BETWEEN: Price = Price { datagram: 20e-6, message: 5e-6 };
/// A host's own work on a message that it sends or receives.
const HOST_S_PER_MESSAGE: f64 = 3e-6;
/// Bundling holds a busy exchange near this many datagrams a second each way.
const MOST_DATAGRAMS_PER_S: f64 = 300.0;
const PASSES: usize = 30;

/// Sets each node's machine, and returns each machine's expected load in cores.
pub(super) fn place(layout: &mut Layout, traffic: &Traffic) -> Vec<f64> {
    let mut search = Search::new(layout, traffic);
    let mut order: Vec<usize> = (0..layout.nodes.len()).collect();
    order.sort_by(|a, b| search.alone[*b].total_cmp(&search.alone[*a]));
    for _ in 0..PASSES {
        if order.iter().filter(|node| search.improve(**node)).count() == 0 {
            break;
        }
    }
    for (node, machine) in layout.nodes.iter_mut().zip(search.machine_of) {
        node.machine = machine.unwrap_or(0);
    }
    search.load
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
                Role::Control | Role::Host => 0.005,
                Role::Router => 0.002,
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
    fn improve(&mut self, node: usize) -> bool {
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
            let bonus = if before == Some(machine) { 1e-9 } else { 0.0 };
            (load + added[machine]).powi(3) - load.powi(3) - bonus
        };
        let best = (0..self.load.len())
            .min_by(|a, b| kin_there[*a].cmp(&kin_there[*b]).then(harm(*a).total_cmp(&harm(*b))));
        best.inspect(|machine| self.load[*machine] += added[*machine]);
        self.machine_of[node] = best;
        best != before
    }
}
