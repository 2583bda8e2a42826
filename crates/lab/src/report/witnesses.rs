//! Tells the machines' faults from the network's: what each one's witness saw, and how the messages fared that
//! had no end on a machine while it was harmed. It explains a broken promise, and excuses none.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessa_check::history::{Fact, Nanos, SECOND};
use tessa_check::window_of;

use super::text::grouped;
use super::{millis, ratio};
use crate::Scenario;

/// A machine is harmed in a second in which it stalls this long, or loses this share of its cores.
const STALL: Duration = Duration::from_millis(100);
const STOLEN: f64 = 0.2;
/// So many of a machine's harmed seconds are listed. After the last of those it counts as harmed for good.
const MAX_HARMED: usize = 120;
/// The messages that are due within so many seconds of a harmed one count with it.
const MARGIN_S: u64 = 1;
/// Messages are counted by the second, or in a longer run in so many steps.
const MAX_STEPS: f64 = 60.0;
/// So many harmed machines are named in the text.
const MAX_LISTED: usize = 12;

/// The report's `fleet`.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs, reason = "the fields are the report's keys, which the manual explains")]
pub struct FleetReport {
    pub end: Option<Fared>,
    pub others: Option<Fared>,
    pub machines: Vec<Witness>,
}

/// What was seen of one machine, from time 0 to the end of the load.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Witness {
    pub number: usize,
    pub name: String,
    pub cores: usize,
    pub harmed_at_s: Vec<u64>,
    pub longest_stall_ms: f64,
    pub most_stolen_cores: f64,
    pub least_idle_cores: f64,
    pub round_trip_ms: Option<f64>,
    pub longest_round_trip_ms: Option<f64>,
    pub unanswered: usize,
}

/// What became of some flows' messages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Fared {
    pub offered: u64,
    pub refused: u64,
    pub unknown: u64,
    pub over_1s: u64,
    pub worst_delay_ms: f64,
    pub worst_around_events_ms: f64,
}

/// How the messages between each two machines fared. One machine knows what it sent, and what it received.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Pairs {
    /// By this machine, the other, and the step in which they were due: offered, refused, unknown, late, and
    /// the two worst delays in microseconds.
    by_machine: BTreeMap<u16, Vec<Vec<[u64; 6]>>>,
    step_s: u64,
    /// A part came without its ledgers, which hold these.
    is_partial: bool,
    #[serde(skip)]
    machine: Option<u16>,
    /// By flow, the machine at its other end.
    #[serde(skip)]
    peers: Vec<u16>,
    /// From time 0.
    #[serde(skip)]
    around_events: Vec<Range<Nanos>>,
    #[serde(skip)]
    start: Nanos,
}

impl Witness {
    pub(crate) fn new(number: usize, name: String, cores: usize) -> Witness {
        Witness { number, name, cores, least_idle_cores: cores as f64, ..Witness::default() }
    }

    /// In the time that `lasted` so long from `at`, the processors were `idle` and `stolen` for so many seconds.
    pub(crate) fn add_second(
        &mut self,
        at: Duration,
        lasted: Duration,
        stall: Duration,
        idle: f64,
        stolen: f64,
    ) {
        // The kernel counts in steps of 10 ms, so the run's last scrap of a second says little.
        if lasted >= Duration::from_millis(500) {
            let [idle, stolen] = [idle, stolen].map(|it| ratio(it, lasted.as_secs_f64()));
            self.least_idle_cores = self.least_idle_cores.min(idle);
            self.most_stolen_cores = self.most_stolen_cores.max(stolen);
        }
        self.longest_stall_ms = self.longest_stall_ms.max(millis(stall.as_micros() as u64));
        let is_harmed = stall >= STALL || stolen >= STOLEN * self.cores as f64;
        if is_harmed && self.harmed_at_s.len() < MAX_HARMED {
            self.harmed_at_s.push(at.as_secs());
        }
    }

    fn is_harmed_near(&self, seconds: &Range<u64>) -> bool {
        let near = seconds.start.saturating_sub(MARGIN_S)..seconds.end + MARGIN_S;
        self.harmed_at_s.iter().any(|second| near.contains(second))
            || self.harmed_at_s.get(MAX_HARMED - 1).is_some_and(|last| *last < near.end)
    }

    pub(crate) fn add_round_trips(&mut self, asked: usize, mut times: Vec<Duration>) {
        times.sort_unstable();
        let ms = |time: &Duration| millis(time.as_micros() as u64);
        self.round_trip_ms = times.get(times.len() / 2).map(ms);
        self.longest_round_trip_ms = times.last().map(ms);
        self.unanswered = asked.saturating_sub(times.len());
    }
}

impl Pairs {
    pub fn new(scenario: &Scenario) -> Pairs {
        let windows = scenario.events.iter().map(|event| window_of((event.at_s * 1e9) as Nanos));
        let step_s = (scenario.duration_s / MAX_STEPS).ceil().max(1.0) as u64;
        Pairs { around_events: windows.collect(), step_s, ..Pairs::default() }
    }

    /// Until this is called, nothing is counted.
    pub fn count_for(&mut self, machine: u16) {
        self.machine = Some(machine);
    }

    #[inline]
    pub fn observe(&mut self, t: Nanos, fact: &Fact) {
        let Some(machine) = self.machine else { return };
        let (flow, due, met) = match *fact {
            Fact::Start => return self.start = t,
            Fact::Flow(ref flow) => return self.peers.push(flow.peer.unwrap_or(machine)),
            Fact::Send { flow, due, .. } => (flow, due, [1, 0, 0, 0, 0, 0]),
            Fact::Refuse { flow, due, .. } => (flow, due, [0, 1, 0, 0, 0, 0]),
            Fact::Unknown { flow, due, .. } => (flow, due, [0, 0, 1, 0, 0, 0]),
            Fact::Deliver { flow, due, .. } => {
                let (delay, since) = (t.saturating_sub(due), due.saturating_sub(self.start));
                let is_around = self.around_events.iter().any(|window| window.contains(&since));
                let micros = delay.div_ceil(1000);
                (
                    flow,
                    due,
                    [0, 0, 0, (delay > SECOND).into(), micros, micros * u64::from(is_around)],
                )
            }
            _ => return,
        };
        if let Some(peer) = self.peers.get(flow as usize) {
            let step = due.saturating_sub(self.start) / (self.step_s * SECOND);
            let by_step = place_in(self.by_machine.entry(machine).or_default(), (*peer).into());
            add(place_in(by_step, (step as usize).min(MAX_STEPS as usize)), met);
        }
    }

    pub fn forget(&mut self) {
        (self.by_machine, self.is_partial) = (BTreeMap::new(), true);
    }

    pub fn merge(&mut self, other: Pairs) {
        self.by_machine.extend(other.by_machine);
        self.is_partial |= other.is_partial;
    }

    fn fared(&self, is_wanted: impl Fn([usize; 2], &Range<u64>) -> bool) -> Option<Fared> {
        let mut sum = [0; 6];
        for (machine, by_peer) in &self.by_machine {
            for (peer, by_step) in by_peer.iter().enumerate() {
                for (step, met) in (0..).zip(by_step) {
                    let seconds = step * self.step_s..(step + 1) * self.step_s;
                    if is_wanted([(*machine).into(), peer], &seconds) {
                        add(&mut sum, *met);
                    }
                }
            }
        }
        let [offered, refused, unknown, over_1s, worst, around] = sum;
        let [worst_delay_ms, worst_around_events_ms] = [worst, around].map(millis);
        (!self.is_partial).then_some(Fared {
            offered,
            refused,
            unknown,
            over_1s,
            worst_delay_ms,
            worst_around_events_ms,
        })
    }
}

#[inline]
fn place_in<T: Default>(list: &mut Vec<T>, at: usize) -> &mut T {
    if list.len() <= at {
        list.resize_with(at + 1, T::default);
    }
    &mut list[at]
}

#[inline]
fn add(sum: &mut [u64; 6], more: [u64; 6]) {
    for (place, (sum, more)) in sum.iter_mut().zip(more).enumerate() {
        *sum = if place < 4 { *sum + more } else { more.max(*sum) };
    }
}

impl FleetReport {
    /// `None` for a run on one machine. A machine that gave no part counts as harmed.
    pub(super) fn new(machines: Vec<Witness>, pairs: &Pairs) -> Option<FleetReport> {
        let by_number = BTreeMap::from_iter(machines.iter().map(|it| (it.number, it)));
        let are_sound = |ends: [usize; 2], seconds: &Range<u64>| {
            ends.iter().all(|end| by_number.get(end).is_some_and(|it| !it.is_harmed_near(seconds)))
        };
        let end = pairs.fared(|ends, seconds| !are_sound(ends, seconds));
        let others = pairs.fared(are_sound);
        (!machines.is_empty()).then_some(FleetReport { end, others, machines })
    }

    pub(super) fn text(&self) -> String {
        let harmed = Vec::from_iter(self.machines.iter().filter(|it| !it.harmed_at_s.is_empty()));
        let mut text = format!(
            "Machines: {} of {} stalled, or lost a fifth of their cores to a hypervisor\n",
            harmed.len(),
            self.machines.len()
        );
        for it in harmed.iter().take(MAX_LISTED) {
            text += &format!(
                "  {}, first at {} s: a stall of {} ms, and {} cores stolen\n",
                it.name, it.harmed_at_s[0], it.longest_stall_ms, it.most_stolen_cores
            );
        }
        let classes = [("with an end on one at that time", self.end), ("besides", self.others)];
        for (class, it) in classes.into_iter().filter(|_| !harmed.is_empty()) {
            let Some(it) = it else { continue };
            let [offered, refused, unknown, late] =
                [it.offered, it.refused, it.unknown, it.over_1s].map(grouped);
            text += &format!(
                "  {offered} messages {class}: {refused} refused, {unknown} unknown, {late} over 1 s, longest {} ms\n",
                it.worst_delay_ms
            );
        }
        text
    }
}

#[cfg(test)]
mod tests {
    use tessa_check::history::Flow;

    use super::*;

    #[test]
    fn a_stall_or_stolen_cores_harm_a_machine_and_its_messages_of_that_time_are_counted_apart() {
        let second = Duration::from_secs(1);
        let seen = [(99, 0.7), (0, 0.0), (100, 0.0), (0, 0.8)].into_iter().enumerate();
        let witnesses = seen.map(|(number, (stall_ms, stolen))| {
            let mut witness = Witness::new(number, format!("m{number}"), 4);
            witness.add_second(7 * second, second, Duration::from_millis(stall_ms), 1.0, stolen);
            witness
        });
        let mut pairs = Pairs::new(&Scenario::built_in());
        pairs.count_for(0);
        // The last machine gave no part.
        for (flow, peer) in (0..).zip([None, Some(1), Some(2), Some(3), Some(4)]) {
            let (from, to) = Default::default();
            let ends = Flow { sender: 0, from, to, sent_here: true, received_here: false, peer };
            pairs.observe(0, &Fact::Flow(Box::new(ends)));
            // The three in the middle are due within a second of the harmed one.
            for due in [5, 6, 7, 8, 9].map(|second| second * SECOND) {
                pairs.observe(due, &Fact::Send { flow, seq: 0, due, size: 0 });
                let arrived = due + Nanos::from(flow) * SECOND;
                pairs.observe(arrived, &Fact::Deliver { flow, seq: 0, due, asked: None });
            }
        }
        let report = FleetReport::new(witnesses.collect(), &pairs).unwrap();
        let figures = |it: Option<Fared>| it.map(|it| (it.offered, it.over_1s, it.worst_delay_ms));
        assert_eq!(
            [report.end, report.others].map(figures),
            [Some((11, 11, 4000.0)), Some((14, 4, 3000.0))]
        );
        assert!(report.text().contains("2 of 4") && report.text().contains("m3, first at 7 s"));
        pairs.forget();
        assert_eq!(pairs.fared(|_, _| true), None);
    }

    #[test]
    fn a_machine_with_more_harmed_seconds_than_are_listed_stays_harmed() {
        let (second, mut witness) = (Duration::from_secs(1), Witness::new(0, String::new(), 4));
        (0..200).for_each(|at| witness.add_second(10 * at * second, second, STALL, 1.0, 0.0));
        assert_eq!([15, 1995].map(|at| witness.is_harmed_near(&(at..at + 1))), [false, true]);
    }
}
