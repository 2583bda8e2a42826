//! What it costs to use again what earlier picks already use.

use std::ops::Range;

use foldhash::{HashMap, HashMapExt};

use super::Risk;

/// Breaks ties between equal or undeclared latencies in favour of fewer links.
pub(super) const LINK_COST_US: u64 = 100;

/// The least charge for a shared link, for networks that declare little or no latency.
const MIN_CHARGE_US: u64 = 1_000;

/// More than any latency: paid for what every pick so far depends on.
const SINGLE_POINT_CHARGE_US: u64 = 1 << 36;

/// Prices items (segments, or parts of them) by latency and by the risks that they share.
#[derive(Default)]
pub(super) struct Sharing {
    numbers: HashMap<Risk, usize>,
    risks: Vec<Usage>,
    /// Risk numbers, one run per item.
    runs: Vec<usize>,
    items: Vec<(u64, Range<usize>)>,
    picks: u64,
    charge_us: u64,
}

struct Usage {
    /// In halves of the charge.
    weight: u64,
    picks: u64,
    /// The last pick that counted it, since the items of one pick may overlap.
    last_pick: u64,
}

impl Sharing {
    pub fn with_capacity(items: usize) -> Sharing {
        Sharing { numbers: HashMap::with_capacity(4 * items), ..Sharing::default() }
    }

    /// Adds an item and returns its number. Numbers count up from 0.
    pub fn add(&mut self, cost_us: u64, risks: impl IntoIterator<Item = Risk>) -> usize {
        let start = self.runs.len();
        for risk in risks {
            let number = *self.numbers.entry(risk).or_insert_with(|| {
                self.risks.push(Usage { weight: weight(risk), picks: 0, last_pick: 0 });
                self.risks.len() - 1
            });
            if !self.runs[start..].contains(&number) {
                self.runs.push(number);
            }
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
                let usage = &mut self.risks[number];
                usage.picks += u64::from(usage.last_pick != self.picks);
                usage.last_pick = self.picks;
            }
        }
    }

    /// How many picks were made.
    pub fn picks(&self) -> usize {
        self.picks as usize
    }

    /// Whether the item avoids something that every pick so far depends on.
    pub fn is_spare(&self, item: usize) -> bool {
        let is_single_point = |usage: &&Usage| usage.picks == self.picks;
        let own = self.runs[self.items[item].1.clone()].iter().map(|&number| &self.risks[number]);
        own.filter(is_single_point).count() < self.risks.iter().filter(is_single_point).count()
    }

    /// Writes each item's present cost. With `spares_first`, a way around whatever all picks depend
    /// on is worth any latency.
    pub fn price(&self, spares_first: bool, costs: &mut Vec<u64>) {
        let charge = |usage: &Usage| match usage.picks {
            picks if spares_first && picks > 0 && picks == self.picks => SINGLE_POINT_CHARGE_US,
            picks => picks * usage.weight * self.charge_us / 2,
        };
        let charges: Vec<u64> = self.risks.iter().map(charge).collect();
        costs.clear();
        costs.extend(self.items.iter().map(|(cost_us, run)| {
            cost_us + self.runs[run.clone()].iter().map(|&number| charges[number]).sum::<u64>()
        }));
    }
}

/// A link fails more often than a network with several routers. Far routers and domains are
/// charged through their networks and borders, and count by themselves only as single points.
fn weight(risk: Risk) -> u64 {
    match risk {
        Risk::Link(_) => 2,
        Risk::LocalRouter(_) | Risk::Network(_) | Risk::Border(..) => 1,
        Risk::Router(..) | Risk::Domain(_) => 0,
    }
}
