//! What a run measures of its emulated machines: what they use before an event, and the traffic
//! before and during their harm.

use std::time::{Duration, Instant};

use anyhow::Result;
use tessa_check::measured_during;

use super::Stage;
use super::play::sleep_until;
use crate::emulate::MachineTable;
use crate::keeper::{Fault, Harm};
use crate::measure::Usage;
use crate::report::{Period, Sample};
use crate::scenario::{Action, Direction, SHARE_OF_S};

/// Traffic counts as before the harm for so long.
const BEFORE: Duration = Duration::from_secs(2);
/// A line that carried nothing gets the least rate that a scenario can state.
const LEAST_MBIT: f64 = 0.001;

impl Stage<'_> {
    /// The faults that play `action`, which is due `at` that time. For one with a share, this measures
    /// until then what the targets of its `fault` use.
    pub(super) fn apportion(
        &self,
        action: &Action,
        fault: Fault,
        at: Instant,
    ) -> Result<Vec<Fault>> {
        if !action.has_share() {
            return Ok(vec![fault]);
        }
        sleep_until(at - Duration::from_secs_f64(SHARE_OF_S));
        let began = Instant::now();
        let wait = || {
            sleep_until(at);
            began.elapsed().as_secs_f64()
        };
        Ok(match (action, fault.harm) {
            (&Action::Line { direction, share: Some(share), .. }, Harm::Line(lines)) => {
                let table = MachineTable::open(&self.lab.dir.machines())?;
                let (before, seconds, after) = (table.carried(), wait(), table.carried());
                let fit = |&machine: &usize| {
                    let mut lines = lines;
                    for way in Direction::BOTH
                        .into_iter()
                        .filter(|it| direction.is_none_or(|only| only == *it))
                    {
                        let way = way as usize;
                        let bytes = after[machine][way].bytes - before[machine][way].bytes;
                        let mbit = share * bytes as f64 * 8e-6 / seconds;
                        lines[way].capacity.bandwidth_mbit = Some(mbit.max(LEAST_MBIT));
                    }
                    Fault { harm: Harm::Line(lines), targets: vec![machine] }
                };
                fault.targets.iter().map(fit).collect()
            }
            (&Action::Starve { share, .. }, _) => {
                let (nodes, mut usage) = (self.lab.keeper.status()?.nodes, Usage::default());
                let pids = || fault.targets.iter().filter_map(|node| nodes[*node].pid());
                let (_, seconds, used) = (usage.read(pids()), wait(), usage.read(pids()));
                let cores = share * used.as_secs_f64() / seconds;
                vec![Fault { harm: Harm::Starve { cores }, ..fault }]
            }
            _ => unreachable!("no other action has a share"),
        })
    }

    /// The traffic before and during the harm; with no harm, that of the whole run as before it.
    /// Empty in a lab without machines.
    pub(super) fn measure_traffic(&self, time_0: Instant, end: Instant) -> Result<Vec<Period>> {
        if self.lab.layout.emulated.is_empty() {
            return Ok(Vec::new());
        }
        let nanos = |seconds: f64| (seconds * 1e9) as u64;
        let times = match self.scenario.machines_harmed() {
            Some(harm) => {
                let during = measured_during(&(nanos(harm.start)..nanos(harm.end)));
                let [from, to] = [during.start, during.end].map(Duration::from_nanos);
                vec![time_0 + from.saturating_sub(BEFORE), time_0 + from, end.min(time_0 + to)]
            }
            None => vec![time_0, end],
        };
        let table = MachineTable::open(&self.lab.dir.machines())?;
        let sample = |at| {
            sleep_until(at);
            let sample =
                Sample { at: Instant::now(), counts: table.counts(), lines: table.carried() };
            table.forget_waits();
            sample
        };
        let samples = Vec::from_iter(times.into_iter().map(sample));
        let period = |two: &[Sample]| Period::between(&two[0], &two[1], &self.lab.layout.emulated);
        Ok(samples.windows(2).map(period).collect())
    }
}
