//! Who suffers from a harmed machine, and what the trouble adds to the network's traffic.

use std::collections::BTreeSet;
use std::ops::Range;

use tessa_clock::Mono;
use tessa_wire::{IfId, IsdAs};

use super::figures::{Figure, outcomes};
use crate::sim::Record;
use crate::sim::traffic::Traffic;
use crate::sim::trial::crosses;

/// How the messages between two hosts stand to a harmed machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    /// One of the hosts is on it.
    End,
    /// Before the harm, some went through one of its routers.
    Crossing,
    /// Neither.
    Bystander,
}

/// A harmed machine.
pub(super) struct Harmed {
    /// The networks whose hosts are on it, and the links of its routers.
    pub hosts: Vec<IsdAs>,
    pub links: Vec<IfId>,
    pub during: Range<Mono>,
    /// What all links carried in a second: before the harm, and during it.
    pub traffic: [Traffic; 2],
}

impl Harmed {
    /// The figures of `all` messages from the place where they are `measured`.
    pub fn figures(&self, all: &[Record], measured: usize) -> Vec<(Figure, Option<f64>)> {
        let is_crossing = |message: &&Record| {
            let mut before = message.packets.iter().filter(|it| it.0 < self.during.start);
            before.any(|(_, path)| self.links.iter().any(|&link| crosses(path, link)))
        };
        let crossing = BTreeSet::from_iter(all.iter().filter(is_crossing).map(|it| it.ends));
        let class = |it: &Record| match it.ends {
            ends if ends.iter().any(|it| self.hosts.contains(it)) => Class::End,
            ends if crossing.contains(&ends) => Class::Crossing,
            _ => Class::Bystander,
        };
        let mut values = Vec::new();
        for wanted in [Class::End, Class::Crossing, Class::Bystander] {
            let of_class = Vec::from_iter(all[measured..].iter().filter(|it| class(it) == wanted));
            if of_class.is_empty() {
                continue;
            }
            let figures = [Figure::WorstMsOf, Figure::RefusedOf, Figure::UnknownOf];
            values.extend(figures.map(|it| it(wanted)).into_iter().zip(outcomes(&of_class)));
            if wanted == Class::End {
                values.push((Figure::EndShare, Some(self.share(&of_class))));
            }
        }
        let [calm, harmed] = self.traffic.map(|it| it.total());
        let extra = |calm: f64, harmed: f64| Some(100.0 * (harmed / calm - 1.0));
        values.push((Figure::ExtraBytes, extra(calm.bytes, harmed.bytes)));
        values.push((Figure::ExtraPackets, extra(calm.packets, harmed.packets)));
        values
    }

    /// What was delivered during the harm, in percent of what was offered during it.
    fn share(&self, messages: &[&Record]) -> f64 {
        let offered = messages.iter().filter(|it| self.during.contains(&it.submitted));
        let delivered = messages.iter().flat_map(|it| &it.delivered);
        100.0 * delivered.filter(|at| self.during.contains(at)).count() as f64
            / offered.count() as f64
    }
}
