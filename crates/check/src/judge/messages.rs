//! Promise 6, first half: what became of every message.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::findings::Tally;
use crate::ranges::Runs;
use crate::sketch::Sketch;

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

/// One side of the flows whose other side is on another machine.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Remote {
    /// Acknowledged less delivered.
    sketch: Sketch,
    unnumbered: bool,
    offered: u64,
    acked: u64,
    delivered: u64,
    unknown: u64,
    unsettled: u64,
    /// The first few of the messages that must not have arrived.
    refused: Vec<Span>,
    /// The first few of those whose sender was told nothing.
    untold: Vec<Span>,
}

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

    /// Adds this flow to the counts. With `remote`, only one of its sides is known here.
    pub fn close(&self, flow: u32, book: &mut Book, remote: bool) {
        let Failed { refused, unknown } = self.failed.as_deref().cloned().unwrap_or_default();
        let (unsettled, counts) = (self.unsettled(), &mut book.counts);
        counts.offered += u64::from(self.offered);
        counts.delivered += self.delivered.count();
        counts.refused += refused.count();
        counts.unknown += unknown.count();
        let what = || format!("a sender was never told what became of messages of flow {flow}");
        book.tally.fail(unsettled.count(), what);
        if remote {
            let side = book.remote.get_or_insert_default();
            side.unnumbered = book.unnumbered;
            side.sketch.add(flow, &self.acked, 1);
            side.sketch.add(flow, &self.delivered, -1);
            side.offered += u64::from(self.offered);
            side.acked += self.acked.count();
            side.delivered += self.delivered.count();
            side.unknown += unknown.count();
            side.unsettled += unsettled.count();
            for (list, set) in [(&mut side.refused, &refused), (&mut side.untold, &unsettled)] {
                let room = MAX_SPANS.saturating_sub(list.len());
                list.extend(set.runs().take(room).map(|run| Span(flow, run.start, run.end)));
            }
        } else {
            book.tally.checked += u64::from(self.offered);
            let surplus = self.delivered.without(&self.acked);
            counts.lost += unsettled.without(&surplus).count();
            let unexplained = surplus.without(&unknown).without(&unsettled).count();
            let missing = self.acked.without(&self.delivered).count();
            let swapped = if book.unnumbered { missing.min(surplus.count()) } else { 0 };
            disagree(
                flow,
                missing - swapped,
                unexplained.saturating_sub(swapped),
                counts,
                &mut book.tally,
            );
        }
    }
}

/// The sums over flows.
#[derive(Default)]
pub(crate) struct Book {
    pub unnumbered: bool,
    pub counts: Counts,
    pub tally: Tally,
    pub remote: Option<Remote>,
}

fn disagree(flow: u32, missing: u64, unsent: u64, counts: &mut Counts, tally: &mut Tally) {
    counts.lost += missing;
    tally.fail(missing, || format!("{missing} acknowledged messages of flow {flow} never arrived"));
    tally
        .fail(unsent, || format!("{unsent} messages of flow {flow} arrived although \"not sent\""));
}

impl Counts {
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

impl Remote {
    pub fn merge(&mut self, other: Remote) {
        self.sketch.merge(&other.sketch);
        self.unnumbered |= other.unnumbered;
        self.offered += other.offered;
        self.acked += other.acked;
        self.delivered += other.delivered;
        self.unknown += other.unknown;
        self.unsettled += other.unsettled;
        self.refused.extend(other.refused);
        self.untold.extend(other.untold);
    }

    /// Compares the two sides once all machines are merged. Returns a test for whether messages
    /// that were not acknowledged are known to have arrived.
    pub fn reconcile(
        self,
        counts: &mut Counts,
        tally: &mut Tally,
    ) -> impl Fn(&Span) -> bool + use<> {
        let differences = self.sketch.differences();
        let exact = differences.is_some();
        let differences: BTreeMap<_, _> = differences.unwrap_or_default();
        let arrived = |&Span(flow, start, end): &Span| {
            let run = Runs::from_iter(Some(start..end));
            differences.get(&flow).map_or(0, |(_, surplus)| surplus.shared(&run))
        };
        if exact {
            tally.checked += self.offered;
            counts.lost += self.unsettled - self.untold.iter().map(arrived).sum::<u64>();
            for (flow, (missing, surplus)) in &differences {
                let unsent: u64 = self.refused.iter().filter(|s| s.0 == *flow).map(arrived).sum();
                let swapped =
                    if self.unnumbered { missing.count().min(surplus.count()) } else { 0 };
                disagree(
                    *flow,
                    missing.count() - swapped,
                    unsent.saturating_sub(swapped),
                    counts,
                    tally,
                );
            }
        } else {
            counts.unreconciled = self.offered;
            counts.lost += (self.acked + self.unsettled).saturating_sub(self.delivered);
            tally.check(self.delivered >= self.acked, || {
                "fewer arrived than were acknowledged".into()
            });
            let explained = self.acked + self.unknown + self.unsettled;
            tally.check(self.delivered <= explained, || "more arrived than were sent".into());
        }
        move |&Span(flow, start, end)| {
            let run = Runs::from_iter(Some(start..end));
            differences.get(&flow).is_some_and(|(_, surplus)| run.without(surplus).count() == 0)
        }
    }
}
