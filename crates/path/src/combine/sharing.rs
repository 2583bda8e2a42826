//! What it costs to use again what earlier picks already use.

use std::ops::Range;

use foldhash::{HashMap, HashMapExt};
use tessa_wire::IsdAs;

use super::Link;

/// Breaks ties between equal or undeclared latencies in favour of fewer links.
pub(super) const LINK_COST_US: u64 = 100;

/// The least charge for a shared link, for networks that declare little or no latency.
const MIN_CHARGE_US: u64 = 1_000;

/// More than any latency: paid for what every pick so far depends on.
const SINGLE_POINT_CHARGE_US: u64 = 1 << 36;

/// Something whose failure ends every path that uses it.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Resource {
    Link(Link),
    Network(IsdAs),
    LocalRouter(usize),
}

/// Prices items (segments, or parts of them) by latency and by the resources that they share.
#[derive(Default)]
pub(super) struct Sharing {
    numbers: HashMap<Resource, usize>,
    resources: Vec<Usage>,
    /// Resource numbers, one run per item.
    runs: Vec<usize>,
    items: Vec<(u64, Range<usize>)>,
    picks: u64,
    charge_us: u64,
}

struct Usage {
    /// In halves of the charge: a link fails more often than a network with several routers.
    weight: u64,
    picks: u64,
}

impl Sharing {
    pub fn with_capacity(items: usize) -> Sharing {
        Sharing { numbers: HashMap::with_capacity(items), ..Sharing::default() }
    }

    /// Adds an item and returns its number. Numbers count up from 0.
    pub fn add(&mut self, cost_us: u64, resources: impl IntoIterator<Item = Resource>) -> usize {
        let start = self.runs.len();
        for resource in resources {
            let number = *self.numbers.entry(resource).or_insert_with(|| {
                let weight = if matches!(resource, Resource::Link(_)) { 2 } else { 1 };
                self.resources.push(Usage { weight, picks: 0 });
                self.resources.len() - 1
            });
            self.runs.push(number);
        }
        self.items.push((cost_us, start..self.runs.len()));
        self.items.len() - 1
    }

    /// Notes one pick, made of these items.
    pub fn take(&mut self, items: &[usize]) {
        if self.picks == 0 {
            let fastest: u64 = items.iter().map(|&item| self.items[item].0).sum();
            self.charge_us = (fastest / 8).max(MIN_CHARGE_US);
        }
        self.picks += 1;
        for &item in items {
            for &number in &self.runs[self.items[item].1.clone()] {
                self.resources[number].picks += 1;
            }
        }
    }

    /// Writes each item's present cost. Once half of `limit` picks are made, a way around
    /// whatever all of them depend on is worth any latency.
    pub fn price(&self, limit: usize, costs: &mut Vec<u64>) {
        let late = self.picks > 0 && self.picks * 2 >= limit as u64;
        let charge = |usage: &Usage| match usage.picks {
            picks if late && picks >= self.picks => SINGLE_POINT_CHARGE_US * usage.weight,
            picks => picks * usage.weight * self.charge_us / 2,
        };
        let charges: Vec<u64> = self.resources.iter().map(charge).collect();
        costs.clear();
        costs.extend(self.items.iter().map(|(cost_us, run)| {
            cost_us + self.runs[run.clone()].iter().map(|&number| charges[number]).sum::<u64>()
        }));
    }
}
