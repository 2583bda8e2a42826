//! Compares the two sides of the flows that go from one machine to another, in a part's few kilobytes.
//!
//! All that agrees cancels in the sum of every machine's large sketch. Without one machine that sum
//! says nothing, so each also keeps an account for each peer, and those are compared in pairs.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::ledgers::Ledgers;
use super::messages::{Counts, Failed, Ledger, MAX_SPANS, Span, WithMissing, disagree};
use crate::Tally;
use crate::history::Share;
use crate::ranges::Runs;
use crate::sketch::{Difference, Sketch};

/// Up to so many machines, a run can be judged without some of them. The accounts then take 13 KB
/// of a part's 50.
pub const MAX_MACHINES_APART: u16 = 128;
/// The summed width of a machine's sketches for its peers: 5 KB, a quarter of the large one.
const WIDTH_FOR_PEERS: u16 = 100;

/// One machine's side of its flows with others, while they are added up.
pub(crate) struct Side {
    remote: Remote,
    /// If accounts are kept for each peer.
    share: Option<Share>,
    accounts: BTreeMap<u16, Account>,
    /// By peer.
    refused: BTreeMap<Option<u16>, Vec<Span>>,
    untold: BTreeMap<Option<u16>, Vec<Span>>,
}

/// The sides of one machine or more.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Remote {
    /// Acknowledged less delivered.
    sketch: Sketch,
    pub unnumbered: bool,
    #[serde(flatten)]
    totals: Totals,
    /// A few of the messages that must not have arrived.
    refused: Vec<Span>,
    /// A few of those whose sender was told nothing.
    untold: Vec<Span>,
    /// By the machine that kept it, and by its peer.
    #[serde(default)]
    accounts: BTreeMap<u16, BTreeMap<u16, Account>>,
    /// They make all the rest needless, but do not fit a part.
    #[serde(skip)]
    pub ledgers: Option<Ledgers>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Totals {
    offered: u64,
    acked: u64,
    delivered: u64,
    unknown: u64,
    unsettled: u64,
}

/// What a machine sent to one peer, and what arrived from it.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(into = "Packed", from = "Packed")]
struct Account {
    sketch: Sketch,
    totals: Totals,
    refused: u64,
}

/// A part has no room for each account's field names.
type Packed = (Sketch, [u64; 6]);

/// By flow, the messages on which the two sides are known to differ.
#[derive(Default)]
pub(crate) struct Differences(pub BTreeMap<u32, Difference>);

impl Side {
    pub fn new(share: Option<Share>, unnumbered: bool) -> Side {
        Side {
            remote: Remote { unnumbered, ..Remote::default() },
            share: share.filter(|share| (2..=MAX_MACHINES_APART).contains(&share.machines)),
            accounts: BTreeMap::new(),
            refused: BTreeMap::new(),
            untold: BTreeMap::new(),
        }
    }

    /// Adds a flow whose other side is on the machine `peer`.
    pub fn add(&mut self, flow: u32, peer: Option<u16>, ledger: &Ledger, failed: &Failed) {
        self.remote.ledgers.get_or_insert_default().add(flow, peer, ledger, failed);
        let unsettled = ledger.unsettled();
        let more = Totals {
            offered: ledger.offered.into(),
            acked: ledger.acked.count(),
            delivered: ledger.delivered.count(),
            unknown: failed.unknown.count(),
            unsettled: unsettled.count(),
        };
        let add = |sketch: &mut Sketch, totals: &mut Totals| {
            sketch.add(flow, &ledger.acked, 1);
            sketch.add(flow, &ledger.delivered, -1);
            totals.merge(more);
        };
        add(&mut self.remote.sketch, &mut self.remote.totals);
        if let Some((share, peer)) = self.share.zip(peer) {
            // Two machines, less one, leave no pair to compare.
            let room = if share.machines > 2 { WIDTH_FOR_PEERS } else { 0 };
            let width = (room / (share.machines - 1)).max(1);
            let empty = || (Sketch::new(width.into()), [0; 6]).into();
            let account = self.accounts.entry(peer).or_insert_with(empty);
            add(&mut account.sketch, &mut account.totals);
            account.refused += failed.refused.count();
        }
        for (lists, set) in [(&mut self.refused, &failed.refused), (&mut self.untold, &unsettled)] {
            let list = lists.entry(peer).or_default();
            let room = MAX_SPANS - list.len();
            list.extend(set.runs().take(room).map(|run| Span(flow, run.start, run.end)));
        }
    }

    pub fn close(self) -> Remote {
        // Peers take turns, or a lost one would fill each list.
        let in_turns = |lists: BTreeMap<_, Vec<Span>>| {
            let turn = |turn| lists.values().filter_map(move |list| list.get(turn).copied());
            (0..MAX_SPANS).flat_map(turn).take(MAX_SPANS).collect()
        };
        Remote {
            refused: in_turns(self.refused),
            untold: in_turns(self.untold),
            accounts: self.share.map(|share| (share.machine, self.accounts)).into_iter().collect(),
            ..self.remote
        }
    }
}

impl Remote {
    pub fn merge(&mut self, other: Remote) {
        self.sketch.merge(&other.sketch);
        self.unnumbered |= other.unnumbered;
        self.totals.merge(other.totals);
        self.refused.extend(other.refused);
        self.untold.extend(other.untold);
        self.accounts.extend(other.accounts);
    }

    pub fn forget_peers(&mut self) {
        self.accounts.clear();
    }

    /// Compares the two sides once all machines are merged.
    pub fn reconcile(&self, counts: &mut Counts, tally: &mut Tally) -> Differences {
        self.compare(self.sketch.clone(), &[self.totals], counts, tally)
    }

    /// Compares each two of the merged machines. What they exchanged with the `missing` ones is
    /// counted apart.
    pub fn reconcile_without(
        &self,
        missing: &BTreeSet<u16>,
        counts: &mut Counts,
        tally: &mut Tally,
    ) -> Differences {
        if self.accounts.is_empty() {
            counts.unreconciled = self.totals.offered;
        }
        let (mut apart, mut differences) = (WithMissing::default(), Differences::default());
        for (machine, accounts) in &self.accounts {
            for (peer, ours) in accounts {
                let theirs = self.accounts.get(peer).and_then(|accounts| accounts.get(machine));
                if missing.contains(peer) {
                    apart.offered += ours.totals.offered;
                    apart.acknowledged += ours.totals.acked;
                    apart.refused += ours.refused;
                    apart.unknown += ours.totals.unknown;
                    apart.received += ours.totals.delivered;
                } else if let Some(theirs) = theirs.filter(|_| machine < peer) {
                    let mut sketch = ours.sketch.clone();
                    sketch.merge(&theirs.sketch);
                    let ways = [(ours, theirs), (theirs, ours)]
                        .map(|(from, to)| Totals { delivered: to.totals.delivered, ..from.totals });
                    differences.0.extend(self.compare(sketch, &ways, counts, tally).0);
                }
            }
        }
        counts.set_apart(apart);
        differences
    }

    /// Judges the flows of which `sketch` holds both sides. If it cannot be read, each of the
    /// `ways` that they are counted in is judged by its totals.
    fn compare(
        &self,
        sketch: Sketch,
        ways: &[Totals],
        counts: &mut Counts,
        tally: &mut Tally,
    ) -> Differences {
        let Some(differences) = sketch.differences().map(Differences) else {
            for &Totals { offered, acked, delivered, unknown, unsettled } in ways {
                counts.unreconciled += offered;
                counts.lost += (acked + unsettled).saturating_sub(delivered);
                tally.check(delivered >= acked, || "fewer arrived than were acknowledged".into());
                let explained = acked + unknown + unsettled;
                tally.check(delivered <= explained, || "more arrived than were sent".into());
            }
            return Differences::default();
        };
        let arrived = |span| differences.arrived(span);
        let unsettled: u64 = ways.iter().map(|way| way.unsettled).sum();
        tally.checked += ways.iter().map(|way| way.offered).sum::<u64>();
        counts.lost += unsettled - self.untold.iter().map(arrived).sum::<u64>();
        for (flow, (missing, surplus)) in &differences.0 {
            let unsent: u64 = self.refused.iter().filter(|s| s.0 == *flow).map(arrived).sum();
            let swapped = if self.unnumbered { missing.count().min(surplus.count()) } else { 0 };
            let (missing, unsent) = (missing.count() - swapped, unsent.saturating_sub(swapped));
            disagree(*flow, missing, unsent, counts, tally);
        }
        differences
    }
}

impl Differences {
    /// Whether these messages, which were not acknowledged, are all known to have arrived.
    pub fn all_arrived(&self, span: &Span) -> bool {
        self.arrived(span) == u64::from(span.2 - span.1)
    }

    fn arrived(&self, &Span(flow, start, end): &Span) -> u64 {
        let run = || Runs::from_iter(Some(start..end));
        self.0.get(&flow).map_or(0, |(_, surplus)| surplus.shared(&run()))
    }
}

impl Totals {
    fn merge(&mut self, other: Totals) {
        self.offered += other.offered;
        self.acked += other.acked;
        self.delivered += other.delivered;
        self.unknown += other.unknown;
        self.unsettled += other.unsettled;
    }
}

impl From<Account> for Packed {
    fn from(Account { sketch, totals, refused }: Account) -> Packed {
        let Totals { offered, acked, delivered, unknown, unsettled } = totals;
        (sketch, [offered, acked, delivered, unknown, unsettled, refused])
    }
}

impl From<Packed> for Account {
    fn from((sketch, [offered, acked, delivered, unknown, unsettled, refused]): Packed) -> Account {
        let totals = Totals { offered, acked, delivered, unknown, unsettled };
        Account { sketch, totals, refused }
    }
}
