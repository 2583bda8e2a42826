//! The figures of each flow that the scenario lists.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tessa_check::Traffic;

use super::histogram::Histogram;
use super::millis;

/// What became of the messages of one entry of `load.flows`.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct FlowReport {
    pub offered: u64,
    pub delivered: u64,
    pub refused: u64,
    pub unknown: u64,
    pub delay_ms: FlowDelays,
}

/// The delays of those that were delivered.
#[derive(Clone, Copy, Debug, Serialize)]
#[allow(missing_docs)]
pub struct FlowDelays {
    pub p50: f64,
    pub p99: f64,
    pub max: f64,
}

/// What some machines know of the listed flows.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Listed {
    count: usize,
    /// By place in the list: four counts and three delays in microseconds. One machine sends a flow
    /// and one receives it, so each figure is 0 on all but one.
    rows: BTreeMap<usize, [u64; 7]>,
    /// By flow number, ascending: its place, and its delays so far.
    #[serde(skip)]
    running: Vec<(u32, usize, Histogram)>,
}

impl Listed {
    pub fn new(count: usize, flows: impl IntoIterator<Item = (u32, usize)>) -> Listed {
        let running = flows.into_iter().map(|(flow, place)| (flow, place, Histogram::default()));
        Listed { count, rows: BTreeMap::new(), running: running.collect() }
    }

    #[inline]
    pub fn delivered(&mut self, flow: u32, delay: u64) {
        if let Ok(at) = self.running.binary_search_by_key(&flow, |(flow, ..)| *flow) {
            self.running[at].2.add(delay);
        }
    }

    pub fn close(&mut self, traffic: &Traffic) {
        let rows = self.running.drain(..).map(|(flow, place, delays)| {
            let [offered, delivered, refused, unknown] = traffic.outcomes(flow);
            let [p50, p99, max] = [0.5, 0.99, 1.0].map(|share| delays.quantile(share));
            (place, [offered, delivered, refused, unknown, p50, p99, max])
        });
        self.rows = rows.filter(|(_, row)| *row != [0; 7]).collect();
    }

    pub fn merge(&mut self, other: Listed) {
        for (place, row) in other.rows {
            let sums = self.rows.entry(place).or_default();
            sums.iter_mut().zip(row).for_each(|(sum, figure)| *sum += figure);
        }
    }

    pub fn rows(&self) -> Vec<FlowReport> {
        let row = |place| {
            let [offered, delivered, refused, unknown, delays @ ..] =
                self.rows.get(&place).copied().unwrap_or_default();
            let [p50, p99, max] = delays.map(millis);
            let delay_ms = FlowDelays { p50, p99, max };
            FlowReport { offered, delivered, refused, unknown, delay_ms }
        };
        (0..self.count).map(row).collect()
    }
}
