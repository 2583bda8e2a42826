//! Promise 6, first half: what became of every message.

use serde::{Deserialize, Serialize};

use super::remote::Side;
use super::traffic::Flow;
use crate::Tally;
use crate::history::Share;
use crate::ranges::Runs;
use crate::sketch::Difference;

/// What became of the messages of a run.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Counts {
    /// Due to be sent.
    pub offered: u64,
    /// Arrived intact; each counts once.
    pub delivered: u64,
    /// The sender was told that they were not sent.
    pub refused: u64,
    /// The sender was told that the outcome is unknown, or was killed.
    pub unknown: u64,
    /// Neither delivered nor so reported, or acknowledged but not delivered.
    pub lost: u64,
    /// Deliveries after a message's first.
    pub duplicated: u64,
    /// Deliveries of something that was not sent.
    pub corrupted: u64,
    /// Messages between machines that could be compared only by their count, not one by one,
    /// because too many were in doubt. If there are any, `lost` is a lower bound.
    pub unreconciled: u64,
    /// Set if machines are missing. The other counts are then of the flows among the rest, but for
    /// `duplicated` and `corrupted`, which a receiver can tell alone.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub with_missing: Option<WithMissing>,
}

/// The messages to and from missing machines, of which only one side is known.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WithMissing {
    /// Due to be sent to them.
    pub offered: u64,
    /// Of those: the sender was told that they arrived.
    pub acknowledged: u64,
    /// That they were not sent.
    pub refused: u64,
    /// That the outcome is unknown.
    pub unknown: u64,
    /// Arrived from them.
    pub received: u64,
}

/// What is known of one flow's messages.
#[derive(Default)]
#[repr(C)]
pub(crate) struct Ledger {
    pub offered: u32,
    pub acked: Runs,
    /// Rarely needed, so kept out of the way.
    failed: Option<Box<Failed>>,
    pub delivered: Runs,
}

#[derive(Clone, Default)]
pub(crate) struct Failed {
    pub refused: Runs,
    pub unknown: Runs,
}

/// A flow, and the first and one past the last of a run of its messages.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Span(pub u32, pub u32, pub u32);

/// How many runs of messages a machine lists for one purpose.
pub(crate) const MAX_SPANS: usize = 64;

impl Ledger {
    pub fn failed(&mut self) -> &mut Failed {
        self.failed.get_or_insert_default()
    }

    pub fn was_refused(&self, seq: u32) -> bool {
        self.failed.as_ref().is_some_and(|failed| failed.refused.contains(seq))
    }

    pub fn has_failed(&self, seq: u32) -> bool {
        self.was_refused(seq) || self.failed.as_ref().is_some_and(|f| f.unknown.contains(seq))
    }

    /// How many were offered, delivered, refused and of unknown outcome.
    pub fn outcomes(&self) -> [u64; 4] {
        let failed = self.failed.as_ref().map(|it| [it.refused.count(), it.unknown.count()]);
        let [refused, unknown] = failed.unwrap_or_default();
        [self.offered.into(), self.delivered.count(), refused, unknown]
    }

    /// The messages whose sender has been told nothing.
    pub fn unsettled(&self) -> Runs {
        let rest = Runs::from_iter(Some(0..self.offered)).without(&self.acked);
        match &self.failed {
            Some(failed) => rest.without(&failed.refused).without(&failed.unknown),
            None => rest,
        }
    }

    /// The sender will settle no more of those numbered `below` this. Only one that was `killed`
    /// may leave them so.
    pub fn abandon(&mut self, below: u32, killed: bool) {
        self.offered = self.offered.max(below);
        let unsettled = if killed { self.unsettled() } else { Runs::default() };
        for run in unsettled.runs() {
            self.failed().unknown.insert_run(run.start..run.end.min(below));
        }
    }

    /// The run has ended before the sender came to those numbered `below` this. Returns how many of
    /// them have no outcome, whether or not it had handed them over.
    pub fn cut_short(&mut self, below: u32) -> u64 {
        let (handed, count) = (self.offered, self.unsettled().count());
        self.abandon(handed, true);
        self.offered = handed.max(below);
        if handed < below {
            self.failed().refused.insert_run(handed..below);
        }
        count + u64::from(self.offered - handed)
    }
}

/// The sums over flows.
#[derive(Default)]
pub(crate) struct Book {
    pub unnumbered: bool,
    pub counts: Counts,
    pub tally: Tally,
    pub share: Option<Share>,
    pub side: Option<Side>,
}

impl Book {
    /// Adds a flow of which this machine has a side, or both.
    pub fn add(&mut self, flow: u32, Flow { ledger, sent_here, received_here, peer, .. }: &Flow) {
        let failed = ledger.failed.as_deref().cloned().unwrap_or_default();
        let Failed { refused, unknown } = &failed;
        let (unsettled, counts) = (ledger.unsettled(), &mut self.counts);
        counts.offered += u64::from(ledger.offered);
        counts.delivered += ledger.delivered.count();
        counts.refused += refused.count();
        counts.unknown += unknown.count();
        let what = || format!("a sender was never told what became of messages of flow {flow}");
        self.tally.fail(unsettled.count(), what);
        if sent_here != received_here {
            let side = self.side.get_or_insert_with(|| Side::new(self.share, self.unnumbered));
            side.add(flow, *peer, ledger, &failed);
        } else {
            compare_sides(flow, ledger, self.unnumbered, counts, &mut self.tally);
        }
    }
}

/// Judges a flow of which `ledger` has both sides. Returns what was only acknowledged, and what only arrived.
pub(crate) fn compare_sides(
    flow: u32,
    ledger: &Ledger,
    unnumbered: bool,
    counts: &mut Counts,
    tally: &mut Tally,
) -> Difference {
    tally.checked += u64::from(ledger.offered);
    let (missing, surplus) =
        (ledger.acked.without(&ledger.delivered), ledger.delivered.without(&ledger.acked));
    let unsettled = ledger.unsettled();
    counts.lost += unsettled.without(&surplus).count();
    let unknown = ledger.failed.as_ref().map_or(0, |failed| surplus.shared(&failed.unknown));
    let unexplained = surplus.without(&unsettled).count() - unknown;
    let swapped = if unnumbered { missing.count().min(surplus.count()) } else { 0 };
    disagree(flow, missing.count() - swapped, unexplained.saturating_sub(swapped), counts, tally);
    (missing, surplus)
}

pub(crate) fn disagree(
    flow: u32,
    missing: u64,
    unsent: u64,
    counts: &mut Counts,
    tally: &mut Tally,
) {
    counts.lost += missing;
    tally.fail(missing, || format!("{missing} acknowledged messages of flow {flow} never arrived"));
    tally
        .fail(unsent, || format!("{unsent} messages of flow {flow} arrived although \"not sent\""));
}

impl Counts {
    /// Takes the messages to and from missing machines out of the other counts.
    pub(crate) fn set_apart(&mut self, apart: WithMissing) {
        self.offered -= apart.offered;
        self.refused -= apart.refused;
        self.unknown -= apart.unknown;
        self.delivered -= apart.received;
        self.with_missing = Some(apart);
    }

    pub(crate) fn merge(&mut self, other: &Counts) {
        self.offered += other.offered;
        self.delivered += other.delivered;
        self.refused += other.refused;
        self.unknown += other.unknown;
        self.lost += other.lost;
        self.duplicated += other.duplicated;
        self.corrupted += other.corrupted;
    }
}
