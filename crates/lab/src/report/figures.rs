//! The figures of a run that are no matter of promise: delays, lookups, paths and the timeline.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tessa_check::Judge;
use tessa_check::history::{Asker, Fact, Lookup, Nanos, Outcome, Record, SECOND};

use super::flows::Listed;
use super::histogram::Histogram;
use super::stories::Stories;
use super::time::{Followed, Phases, StageSums};
use super::witnesses::Pairs;
use crate::Scenario;
use crate::scenario::Action;
use crate::topology::Link;
use crate::traffic::{Counted, Trail};

/// One machine's figures, or those of several together. Times are in microseconds.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Figures {
    pub(super) delays: Histogram,
    pub(super) listed: Listed,
    /// How many lookups' tries were answered, busy, refused and unanswered.
    pub(super) lookups: [u64; 4],
    /// From a lookup's first try to its end.
    pub(super) lookup_times: Histogram,
    pub(super) paths: Histogram,
    pub(super) resent: u64,
    pub(super) wire_bytes: u64,
    /// The largest offset of a machine's clock, and the largest error that remains of one.
    pub(super) clock: (u64, u64),
    pub(super) events: Vec<EventFigures>,
    pub(super) step: Nanos,
    pub(super) timeline: Vec<Step>,
    pub(super) stories: Stories,
    #[serde(default)]
    pub(super) phases: Phases,
    #[serde(default)]
    pub(super) stages: Vec<StageSums>,
    #[serde(default)]
    pub(super) pairs: Pairs,
    #[serde(skip)]
    followed: Followed,
    /// Until they go into the part's map.
    #[serde(skip)]
    pub(super) routes: Vec<Vec<Vec<u32>>>,
    /// By link.
    #[serde(skip)]
    latencies: Vec<Nanos>,
    pub(super) details: BTreeMap<String, u64>,
    pub(super) remarks: Vec<String>,
    #[serde(skip)]
    start: Nanos,
}

/// One step of the timeline: how many messages arrived and failed in it; and of those that were due
/// in it, how many arrived, and how late.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
#[serde(into = "[u64; 5]", from = "[u64; 5]")]
pub(super) struct Step {
    pub arrived: u64,
    pub due: u64,
    pub total_delay: u64,
    pub max_delay: u64,
    pub failed: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct EventFigures {
    pub lookups_caused: u64,
    pub lookups_answered: u64,
    pub recovered: Option<u64>,
    #[serde(skip)]
    played: Option<Nanos>,
    #[serde(skip)]
    kind: Recovery,
    /// A lookup of the stampede ended with no answer.
    #[serde(skip)]
    given_up: bool,
    /// How many hosts have all their flows under the new TRC.
    #[serde(skip)]
    renewed: usize,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Recovery {
    #[default]
    None,
    Stampede,
    Rollover,
}

/// The timeline's steps are this long, or a multiple of it in a long run.
const STEP: Nanos = SECOND / 10;
const MAX_STEPS: f64 = 1200.0;
/// Fewer, where they must fit a part.
const MAX_STEPS_IN_PART: f64 = 300.0;
/// How long after an event its lookups are counted.
const AFTERMATH: Nanos = 5 * SECOND;
const MAX_REMARKS: usize = 8;
const MAX_DETAILS: usize = 40;

impl Figures {
    /// `listed` is [`Flows::listed`](crate::traffic::Flows::listed).
    pub(crate) fn new(
        scenario: &Scenario,
        machines: usize,
        listed: impl IntoIterator<Item = (u32, usize)>,
    ) -> Figures {
        let event = |event: &crate::scenario::Event| EventFigures {
            kind: match event.action {
                Action::Stampede { .. } => Recovery::Stampede,
                Action::Rollover { .. } => Recovery::Rollover,
                _ => Recovery::None,
            },
            ..EventFigures::default()
        };
        let latency = |link: &Link| (link.latency_ms * 1e6) as Nanos;
        let duration = scenario.duration_s * 1e9;
        let most = if machines > 1 { MAX_STEPS_IN_PART } else { MAX_STEPS };
        let step = STEP * (duration / STEP as f64 / most).ceil().max(1.0) as u64;
        Figures {
            events: scenario.events.iter().map(event).collect(),
            listed: Listed::new(scenario.load.flows.len(), listed),
            stories: Stories::new(scenario),
            phases: Phases::new(scenario),
            pairs: Pairs::new(scenario),
            followed: Followed::new(scenario),
            latencies: scenario.topology.links.iter().map(latency).collect(),
            step,
            timeline: vec![Step::default(); (duration / step as f64).ceil() as usize],
            ..Figures::default()
        }
    }

    /// Takes in a line of the history.
    #[inline(always)]
    pub(crate) fn observe(&mut self, &Record { t, ref fact }: &Record) {
        self.followed.observe(t, fact);
        self.pairs.observe(t, fact);
        match *fact {
            Fact::Deliver { flow, seq, due, .. } => {
                let delay = t.saturating_sub(due).div_ceil(1000);
                self.delays.add(delay);
                self.listed.delivered(flow, delay);
                self.stories.delivered(flow, seq, due.saturating_sub(self.start), delay);
                self.in_step(t, |step| step.arrived += 1);
                self.in_step(due, |step| {
                    step.merge(&Step {
                        due: 1,
                        total_delay: delay,
                        max_delay: delay,
                        ..Step::default()
                    })
                });
            }
            Fact::Refuse { .. } | Fact::Unknown { .. } => self.in_step(t, |step| step.failed += 1),
            Fact::Start => self.start = t,
            Fact::Paths { ref counts } if t <= self.start => {
                counts.iter().for_each(|(_, count)| self.paths.add(*count as u64))
            }
            Fact::Event(ref event) => self.events[event.index].played = Some(t),
            Fact::Lookup(ref lookup) if lookup.by != Asker::Checker => self.lookup(t, lookup),
            _ => {}
        }
    }

    /// This is the `machine` of that number among many.
    pub(crate) fn among_many(&mut self, machine: u16) {
        self.pairs.count_for(machine);
    }

    /// Returns the number by which a host of this machine is known here.
    pub(crate) fn add_host(&mut self, name: String) -> usize {
        self.phases.add_host(name)
    }

    /// All of a host's flows had paths and sessions so long after the hosts were set up.
    pub(crate) fn ready(&mut self, host: usize, after: Nanos) {
        self.phases.ready(host, after);
    }

    /// At `t`, a host received a message.
    #[inline]
    pub(crate) fn received(&mut self, host: usize, t: Nanos, due: Nanos) {
        self.phases.delivered(host, due.saturating_sub(self.start), t.saturating_sub(due));
    }

    #[inline]
    fn in_step(&mut self, t: Nanos, change: impl FnOnce(&mut Step)) {
        self.timeline.get_mut((t.saturating_sub(self.start) / self.step) as usize).map(change);
    }

    fn lookup(&mut self, t: Nanos, lookup: &Lookup) {
        let answered = lookup.outcome == Outcome::Answered;
        self.lookups[lookup.outcome as usize] += 1;
        self.after_events(t).for_each(|event| event.lookups_answered += u64::from(answered));
        if !lookup.last {
            return;
        }
        self.lookup_times.add(t.saturating_sub(lookup.asked).div_ceil(1000));
        let stampedes = self.events.iter_mut().filter(|event| event.kind == Recovery::Stampede);
        let earlier = stampedes.filter(|event| event.played.is_some_and(|at| at <= lookup.asked));
        if let Some(event) =
            earlier.max_by_key(|e| e.played).filter(|_| lookup.by == Asker::Stampede)
        {
            event.given_up |= !answered;
            event.recover(t);
        }
    }

    fn after_events(&mut self, t: Nanos) -> impl Iterator<Item = &mut EventFigures> {
        self.events
            .iter_mut()
            .filter(move |e| e.played.is_some_and(|at| (at..at + AFTERMATH).contains(&t)))
    }

    pub(crate) fn counted(&mut self, t: Nanos, counted: &Counted) {
        self.resent += counted.resent;
        self.wire_bytes += counted.wire_bytes;
        for event in self.after_events(t) {
            event.lookups_caused += counted.lookups_caused;
            event.lookups_answered += counted.lookups_answered;
        }
        counted.details.iter().for_each(|(name, count)| self.detail(name, *count));
    }

    pub(crate) fn trail(&mut self, trail: Trail) {
        self.stories.trail(self.start, trail);
    }

    /// One host has all its flows under the TRC of the rollover at `index`.
    pub(crate) fn renewed(&mut self, t: Nanos, index: usize) {
        self.events[index].renewed += 1;
        self.events[index].recover(t);
    }

    /// This machine's clock was `offset` off, which was corrected to within `error`.
    pub(crate) fn clock(&mut self, offset: Nanos, error: Nanos) {
        self.clock = (offset.div_ceil(1000), error.div_ceil(1000));
    }

    /// Adds something that a reader of the report should know.
    pub(crate) fn remark(&mut self, remark: String) {
        if self.remarks.len() < MAX_REMARKS && !self.remarks.contains(&remark) {
            self.remarks.push(remark);
        }
    }

    fn detail(&mut self, name: &str, count: u64) {
        let room = self.details.len() < MAX_DETAILS || self.details.contains_key(name);
        *self.details.entry(if room { name } else { "other" }.to_owned()).or_default() += count;
    }

    /// The run ended at `end`, and `hosts` hosts ran all through it.
    pub(crate) fn close(
        &mut self,
        end: Nanos,
        hosts: usize,
        judge: &Judge,
        describe: impl Fn(u32) -> String,
    ) {
        for event in &mut self.events {
            if event.given_up || event.kind == Recovery::Rollover && event.renewed < hosts {
                event.recover(end);
            }
        }
        self.listed.close(judge.traffic());
        self.routes = super::map::routes(judge);
        let latency = |path| {
            judge.traffic().path(path).iter().map(|slot| self.latencies[*slot as usize / 2]).sum()
        };
        self.stages = self.followed.close(&latency).into();
        self.stages.extend(self.stories.stages(&latency));
        self.stories.tell(self.start, judge, describe);
    }

    pub(super) fn merge(&mut self, other: Figures) {
        self.delays.merge(&other.delays);
        self.listed.merge(other.listed);
        self.lookup_times.merge(&other.lookup_times);
        self.paths.merge(&other.paths);
        self.lookups.iter_mut().zip(other.lookups).for_each(|(count, other)| *count += other);
        self.clock = (self.clock.0.max(other.clock.0), self.clock.1.max(other.clock.1));
        self.resent += other.resent;
        self.wire_bytes += other.wire_bytes;
        for (event, other) in self.events.iter_mut().zip(other.events) {
            event.lookups_caused += other.lookups_caused;
            event.lookups_answered += other.lookups_answered;
            event.recovered = event.recovered.max(other.recovered);
        }
        self.timeline.truncate(other.timeline.len());
        self.timeline.iter_mut().zip(&other.timeline).for_each(|(step, other)| step.merge(other));
        self.stories.merge(other.stories);
        self.phases.merge(other.phases);
        self.pairs.merge(other.pairs);
        self.stages.iter_mut().zip(&other.stages).for_each(|(sums, other)| sums.merge(other));
        other.details.iter().for_each(|(name, count)| self.detail(name, *count));
        other.remarks.into_iter().for_each(|remark| self.remark(remark));
    }
}

impl EventFigures {
    fn recover(&mut self, t: Nanos) {
        self.recovered =
            self.recovered.max(self.played.map(|at| t.saturating_sub(at).div_ceil(1000)));
    }
}

impl Step {
    #[inline]
    fn merge(&mut self, other: &Step) {
        self.arrived += other.arrived;
        self.due += other.due;
        self.total_delay += other.total_delay;
        self.max_delay = self.max_delay.max(other.max_delay);
        self.failed += other.failed;
    }

    /// In microseconds.
    pub fn mean_delay(&self) -> u64 {
        self.total_delay.checked_div(self.due).unwrap_or(0)
    }
}

/// A part has little room, so delays travel in tenths of a millisecond.
impl From<Step> for [u64; 5] {
    fn from(step: Step) -> [u64; 5] {
        [
            step.arrived,
            step.due,
            step.mean_delay().div_ceil(100),
            step.max_delay.div_ceil(100),
            step.failed,
        ]
    }
}

impl From<[u64; 5]> for Step {
    fn from([arrived, due, mean, max, failed]: [u64; 5]) -> Step {
        let [mean, max_delay] = [mean, max].map(|tenths| tenths.saturating_mul(100));
        Step { arrived, due, total_delay: mean.saturating_mul(due), max_delay, failed }
    }
}
