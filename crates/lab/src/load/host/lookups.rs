//! The uncached lookups that the scenario has endpoints make.

use std::collections::BTreeMap;

use fastrand::Rng;
use tessa_check::history::{self, Asker, Fact, Nanos, SECOND};
use tessa_clock::{Clock, Mono};
use tessa_endpoint::Driver;
use tessa_endpoint::directory::{Attempt, Lookup, LookupId, Outcome};
use tessa_wire::IsdAs;

use super::pen::{Pen, Source};
use crate::emulate::FaultTable;
use crate::load::board::Board;
use crate::load::duty::Duty;
use crate::load::schedule::Cursor;
use crate::topology::LinkEnd;

/// One host's share of `lookups_per_s` and of stampedes.
pub struct Lookups<'a> {
    duty: &'a Duty,
    faults: FaultTable,
    clock: Clock,
    start: Nanos,
    cursor: Cursor,
    next: Nanos,
    rng: Rng,
    /// Who asked, and when.
    open: BTreeMap<LookupId, (Asker, Nanos)>,
    /// Until when answers are shown to the checker whole, because a replica has lied.
    wary_until: Nanos,
}

impl<'a> Lookups<'a> {
    pub fn new(duty: &'a Duty, faults: FaultTable, clock: Clock) -> Lookups<'a> {
        let rng = Rng::with_seed(
            duty.outgoing.first().map_or(0, |out| duty.schedule.key(out.route.flow)),
        );
        Lookups {
            duty,
            faults,
            clock,
            start: 0,
            cursor: duty.lookups,
            next: Nanos::MAX,
            rng,
            open: BTreeMap::new(),
            wary_until: 0,
        }
    }

    /// Time 0 is `start`; lookups that were due before this process was `born` are left out.
    pub fn begin(&mut self, start: Nanos, born: Nanos) {
        self.start = start;
        self.advance();
        while self.next < born {
            self.advance();
        }
    }

    /// Makes the lookups that are due by `t`, and returns when the next is.
    #[inline]
    pub fn ask_due(&mut self, t: Nanos, driver: &mut Driver) -> Nanos {
        while self.next <= t {
            if let Some(out) = self.rng.choice(&self.duty.outgoing) {
                self.ask(Asker::Load, t, out.route.peer.0, driver);
            }
            self.advance();
        }
        self.next
    }

    /// Each of this host's endpoints that is among the first `endpoints` looks up every peer.
    pub fn stampede(&mut self, t: Nanos, endpoints: u32, driver: &mut Driver) {
        for out in self.duty.outgoing.iter().filter(|out| out.rank < endpoints) {
            self.ask(Asker::Stampede, t, out.route.peer.0, driver);
        }
    }

    /// One try has ended at `t`. Its replica was last found `silent` then.
    pub fn ended(
        &mut self,
        t: Nanos,
        attempt: &Attempt,
        silent: Option<Mono>,
        board: &Board,
        pen: &mut Pen,
    ) {
        let Some(&(by, asked)) = self.open.get(&attempt.id) else { return };
        if attempt.last {
            self.open.remove(&attempt.id);
            pen.lateness.on_ended("lookups", asked, t);
        }
        let (node, replica) = &self.duty.replicas[attempt.replica];
        if self.faults.is_lying(*node) {
            self.wary_until = t + 2 * SECOND;
        }
        if t < self.wary_until {
            attempt.segments().for_each(|segment| pen.show_once(t, segment));
        } else if pen.is_sample_due(t, Source::Lookup) {
            let segments: Vec<_> = attempt.segments().collect();
            self.rng
                .choice(segments)
                .into_iter()
                .for_each(|segment| pen.show(t, segment, Source::Lookup));
        }
        let took = self.clock.mono() - attempt.started.mono;
        let held = |(_, end): &(usize, LinkEnd)| {
            let mut hops = attempt.segments().flat_map(|segment| segment.hops());
            by == Asker::Load
                && t >= self.wary_until
                && hops.any(|hop| {
                    hop.isd_as == end.isd_as && [hop.ingress, hop.egress].contains(&end.id)
                })
        };
        let listed = attempt.segments().filter(|_| self.duty.history);
        let lookup = history::Lookup {
            by,
            asked,
            start: t.saturating_sub(took.as_nanos() as Nanos),
            replica: replica.clone(),
            outcome: match attempt.outcome {
                Outcome::Answered { .. } => history::Outcome::Answered,
                Outcome::Busy { .. } => history::Outcome::Busy,
                Outcome::Refused(_) => history::Outcome::Refused,
                Outcome::NoReply => history::Outcome::Unanswered,
            },
            never_silent: silent.is_none_or(|at| at <= attempt.started.mono),
            last: attempt.last,
            holds: board.cuts().filter(held).map(|(link, _)| link).collect(),
            segments: listed.map(|segment| segment.id().to_string()).collect(),
            ..history::Lookup::default()
        };
        pen.fact(t, Fact::Lookup(Box::new(lookup)));
    }

    /// Notes that the lookups which are still open got no answer before the run ended.
    pub fn give_up(&mut self, t: Nanos, pen: &mut Pen) {
        for (by, asked) in std::mem::take(&mut self.open).into_values() {
            let replica =
                self.duty.replicas.first().map(|(_, name)| name.clone()).unwrap_or_default();
            let outcome = history::Outcome::Unanswered;
            let lookup = history::Lookup {
                by,
                asked,
                start: t,
                replica,
                outcome,
                last: true,
                ..Default::default()
            };
            pen.fact(t, Fact::Lookup(Box::new(lookup)));
        }
    }

    /// Whether no lookup waits for its answer.
    pub fn settled(&self) -> bool {
        self.open.is_empty()
    }

    fn ask(&mut self, by: Asker, t: Nanos, dst: IsdAs, driver: &mut Driver) {
        let now = self.clock.now();
        self.open
            .insert(driver.directory().lookup(Lookup { dst, ..Lookup::default() }, now), (by, t));
    }

    fn advance(&mut self) {
        self.next = self
            .duty
            .schedule
            .next(&mut self.cursor)
            .map_or(Nanos::MAX, |due| self.start + due.after);
    }
}
