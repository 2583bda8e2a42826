//! What traffic costs the machines that carry it.
//!
//! The prices are fitted to runs on small virtual machines, whose network takes their own cores.

use std::ops::{Add, Mul};

use crate::Layout;
use crate::forecast::Traffic;
use crate::layout::Role;
use crate::scenario::LoadSpec;

/// A load on one machine.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Work {
    pub cores: f64,
    /// The share of what its line carries without loss, however many cores it has.
    pub line: f64,
}

/// What a node costs, wherever it is placed.
#[derive(Clone, Default)]
pub(super) struct Demand {
    /// Its load when all its partners are on other machines.
    pub alone: Work,
    pub partners: Vec<Partner>,
}

/// Whom a node exchanges messages with.
#[derive(Clone)]
pub(super) struct Partner {
    pub node: usize,
    /// What each of the two saves when they share a machine.
    pub saving: Work,
    /// When they do not: the share that they fill of the way between their machines.
    pub way: f64,
}

/// Seconds for each message, and for each datagram with its counterpart the other way.
#[derive(Clone, Copy)]
struct Price {
    message: f64,
    datagram: f64,
}

/// The CPU of a process at one end of an exchange.
const ROUTER: Price = Price { message: 0.8e-6, datagram: 10e-6 };
const HOST: Price = Price { message: 7e-6, datagram: 10e-6 };
/// The further CPU at each end when the exchange is between machines.
const CROSSING: Price = Price { message: 5.5e-6, datagram: 20e-6 };
const LINE: Price = Price { message: 2e-6, datagram: 10e-6 };
const WAY: Price = Price { message: 15e-6, datagram: 120e-6 };
/// Seconds for each round of a router or host, most of it for waking up.
const ROUND: f64 = 150e-6;
/// The cores of a process with no traffic. A replica's stand for its work at the start and after events.
const IDLE_CORES: f64 = 0.005;
const CORE_REPLICA_CORES: f64 = 0.025;
/// The bytes of a message's headers and its receipt, as measured at the peak.
const OVERHEAD: f64 = 350.0;

/// Each node's demand.
pub(super) fn demands(layout: &Layout, traffic: &Traffic, load: &LoadSpec) -> Vec<Demand> {
    let is_core = |network| layout.topology.network(network).is_some_and(|n| n.core);
    let mut demands = vec![Demand::default(); layout.nodes.len()];
    for (demand, node) in demands.iter_mut().zip(&layout.nodes) {
        demand.alone.cores = match node.role {
            Role::Control if is_core(node.network) => CORE_REPLICA_CORES,
            _ => IDLE_CORES,
        };
    }
    let rounds_per_s = 1e3 / layout.batch_wait_ms().max(1.0);
    // A round bundles all that it finds.
    let rounds_with = |rate: f64| -rounds_per_s * (-rate / rounds_per_s).exp_m1();
    let mut rates = vec![0.0; layout.nodes.len()];
    for (&(a, b), &rate) in traffic {
        // Every message has a receipt going the other way.
        let bundles = rounds_with(rate);
        // Half of the bytes go each way, and a bundle's last datagram is half full.
        let full = rate / 2.0 * (load.mean_size() + OVERHEAD) / f64::from(layout.underlay.mtu);
        let bundled = bundles.max(full + bundles / 2.0);
        let datagrams = if layout.underlay.plain { rate } else { bundled };
        let cost = |price: Price| rate * price.message + datagrams * price.datagram;
        let saving = Work { cores: cost(CROSSING), line: cost(LINE) };
        for (node, partner) in [(a, b), (b, a)] {
            let own = if layout.nodes[node].role == Role::Host { HOST } else { ROUTER };
            let demand = &mut demands[node];
            demand.alone = demand.alone + saving + Work { cores: cost(own), line: 0.0 };
            rates[node] += rate;
            demand.partners.push(Partner { node: partner, saving, way: cost(WAY) });
        }
    }
    for (demand, rate) in demands.iter_mut().zip(rates) {
        demand.alone.cores += ROUND * rounds_with(rate);
    }
    demands
}

impl Add for Work {
    type Output = Work;

    fn add(self, other: Work) -> Work {
        Work { cores: self.cores + other.cores, line: self.line + other.line }
    }
}

impl Mul<f64> for Work {
    type Output = Work;

    fn mul(self, factor: f64) -> Work {
        Work { cores: self.cores * factor, line: self.line * factor }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Scenario;
    use crate::layout::Underlay;

    #[test]
    fn small_datagrams_cost_more_only_where_bundles_outgrow_them() {
        let scenario = Scenario::built_in();
        let line = |mtu, rate| {
            let layout =
                Layout::unplaced(&scenario, Vec::new(), Underlay { mtu, ..Underlay::default() });
            demands(&layout, &Traffic::from([((0, 1), rate)]), &scenario.load)[0].alone.line
        };
        assert_eq!(line(1500, 10.0), line(9000, 10.0));
        assert!(line(1500, 50_000.0) > 1.5 * line(9000, 50_000.0));
    }
}
