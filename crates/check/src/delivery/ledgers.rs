//! Compares the two sides of the flows between machines message by message, however many failed.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::messages::{Counts, Failed, Ledger, WithMissing, compare_sides};
use super::remote::Differences;
use crate::Tally;
use crate::ranges::Runs;

/// A machine's whole side of its flows with others. It grows with the flows and their failures.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Ledgers(Vec<Entry>);

/// A flow, the machine at its other end, how many messages were offered, and those that were
/// acknowledged, refused, of unknown outcome and delivered.
type Entry = (u32, Option<u16>, u32, [Runs; 4]);

impl Ledgers {
    pub(crate) fn add(&mut self, flow: u32, peer: Option<u16>, ledger: &Ledger, failed: &Failed) {
        let sets = [&ledger.acked, &failed.refused, &failed.unknown, &ledger.delivered];
        self.0.push((flow, peer, ledger.offered, sets.map(Runs::clone)));
    }

    pub(crate) fn merge(mut self, other: Ledgers) -> Ledgers {
        self.0.extend(other.0);
        self
    }

    /// What was exchanged with the `missing` machines is counted apart.
    pub(crate) fn reconcile(
        self,
        unnumbered: bool,
        missing: &BTreeSet<u16>,
        counts: &mut Counts,
        tally: &mut Tally,
    ) -> Differences {
        let (mut flows, mut apart) = (BTreeMap::<u32, Ledger>::new(), WithMissing::default());
        for (flow, peer, offered, [acked, refused, unknown, delivered]) in self.0 {
            if peer.is_some_and(|peer| missing.contains(&peer)) {
                apart.offered += u64::from(offered);
                apart.acknowledged += acked.count();
                apart.refused += refused.count();
                apart.unknown += unknown.count();
                apart.received += delivered.count();
                continue;
            }
            let both = flows.entry(flow).or_default();
            delivered.runs().for_each(|run| both.delivered.insert_run(run));
            if offered > 0 {
                (both.offered, both.acked) = (offered, acked);
                *both.failed() = Failed { refused, unknown };
            }
        }
        if !missing.is_empty() {
            counts.set_apart(apart);
        }
        let compared = flows
            .iter()
            .map(|(flow, both)| (*flow, compare_sides(*flow, both, unnumbered, counts, tally)));
        Differences(compared.collect())
    }
}
