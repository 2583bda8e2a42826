//! The report of a run, as JSON, text or a page. `docs/reference/lab.md` says what each figure means.

mod chart;
mod figures;
mod flows;
mod histogram;
mod html;
mod machines;
mod map;
mod missing;
mod part;
mod stories;
mod text;
mod time;
mod witnesses;

use std::collections::BTreeMap;
use std::fs::File;
use std::io::BufReader;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
pub(crate) use figures::Figures;
pub use flows::{FlowDelays, FlowReport};
pub(crate) use machines::Sample;
pub use machines::{ClassReport, HarmReport, Lines, Offered, Period, Rate, TrafficReport};
pub use missing::Missing;
pub(crate) use part::ledgers_of;
pub use part::{Control, Cost, Measured, Part};
use serde::{Deserialize, Serialize};
pub use stories::Story;
use tessa_check::{Counts, Promises, Verdict, judge_history};
pub use text::promises_text;
pub use time::{Phase, Processors, Spending, Spent, Stages, TimeReport};
pub use witnesses::{Fared, FleetReport, Witness};

/// What a run showed. Its `Display` is the summary for people.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs, reason = "the fields are the report's keys, which the manual explains")]
pub struct Report {
    pub promises_held: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub missing: Option<Missing>,
    pub promises: Promises,
    pub size: Size,
    pub ready_s: f64,
    pub duration_s: f64,
    pub paths_per_flow: PathsPerFlow,
    pub messages: Messages,
    pub delay_ms: Delays,
    pub flows: Vec<FlowReport>,
    pub clocks: Clocks,
    pub lookups: Lookups,
    pub control: Control,
    pub cost: Cost,
    pub time: TimeReport,
    pub events: Vec<EventReport>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub harm: Option<HarmReport>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub traffic: Option<TrafficReport>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub fleet: Option<FleetReport>,
    pub remarks: Vec<String>,
    pub details: BTreeMap<String, u64>,
    pub slowest: Vec<Story>,
    pub failed: Vec<Story>,
    pub timeline: Timeline,
    #[serde(skip)]
    map: map::Map,
}

/// How large the network is, over all machines.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Size {
    pub networks: usize,
    pub links: usize,
    pub processes: usize,
    pub endpoints: usize,
    pub flows: usize,
    pub machines: usize,
}

/// How many paths the flows had at time 0, and how many flows were short then or at the end.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct PathsPerFlow {
    pub min: u64,
    pub p50: u64,
    pub max: u64,
    pub flows_short: u64,
}

/// What became of the messages.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct Messages {
    #[serde(flatten)]
    pub counts: Counts,
    pub resent: u64,
    pub delivered_per_s: f64,
    pub wire_bytes_each: f64,
}

/// From when a message was due until its receiver had checked it.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct Delays {
    pub p50: f64,
    pub p99: f64,
    pub p999: f64,
    pub max: f64,
}

/// How the machines' clocks enter the delays. Both figures are 0 on one machine.
#[derive(Clone, Debug, Serialize)]
pub struct Clocks {
    /// The furthest that a clock was from the first machine's. This is taken out of the delays.
    pub max_offset_ms: f64,
    /// By how much a delay between two machines can still be wrong.
    pub delay_error_ms: f64,
}

/// How each try of the scenario's lookups ended, and how long they took with all their tries.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct Lookups {
    pub answered: u64,
    pub busy: u64,
    pub refused: u64,
    pub unanswered: u64,
    pub p99_ms: f64,
}

/// What was measured around one event. `None` does not apply to it.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct EventReport {
    #[serde(rename = "do")]
    pub action: String,
    pub at_s: f64,
    pub for_s: Option<f64>,
    pub target: Option<String>,
    pub endpoints_hit: Option<u64>,
    pub worst_delay_ms: Option<f64>,
    /// That is no message's delay, but what one that never arrived counts as.
    #[serde(skip)]
    pub is_worst_missing: bool,
    pub moved_off_ms: Option<f64>,
    pub excluded_ms: Option<f64>,
    pub lookups_caused: Option<u64>,
    pub lookups_answered: Option<u64>,
    pub recovered_ms: Option<f64>,
    pub signatures_made: Option<u64>,
    pub achieved_per_s: Option<f64>,
    pub slowest: Option<Story>,
}

/// The run in steps. Delays belong to the step in which a message was due.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct Timeline {
    pub step_ms: f64,
    pub delivered_per_s: Vec<f64>,
    pub mean_delay_ms: Vec<f64>,
    pub max_delay_ms: Vec<f64>,
    pub failed: Vec<u64>,
}

impl Report {
    /// Joins the parts of one run, of all its machines or of some, and checks the promises.
    pub fn merge(mut parts: Vec<Part>) -> Result<Report> {
        parts.sort_by_key(|part| part.machine.0);
        let first = parts.first().context("there are no parts to merge")?.clone();
        for (place, part) in parts.iter().enumerate() {
            let (index, name) = &part.machine;
            ensure!(part.run == first.run, "the part of {name} is from another plan or scenario");
            ensure!(*index >= place, "the part of {name} is given twice");
        }
        let missing = Missing::among(&parts)?;

        let verdict = Verdict::of(parts.iter_mut().map(|part| std::mem::take(&mut part.findings)));
        let mut all = first;
        for part in parts.into_iter().skip(1) {
            all.measured.merge(part.measured);
            all.figures.merge(part.figures);
            all.map.merge(part.map);
        }
        Ok(Report::new(all, verdict, missing))
    }

    fn new(part: Part, verdict: Verdict, missing: Option<Missing>) -> Report {
        let promises_held = verdict.held();
        let Part { map, size, duration_s, events, machines_harmed, measured, mut figures, .. } =
            part;
        let traffic = TrafficReport::new(&measured.traffic);
        let harm = machines_harmed.zip(verdict.classes);
        let harm = harm.map(|(harm, classes)| HarmReport::new(harm, classes, traffic.as_ref()));
        measured.remarks.iter().for_each(|remark| figures.remark(remark.clone()));
        let stories = std::mem::take(&mut figures.stories);
        let planned = events.into_iter().zip(verdict.events).zip(&figures.events).enumerate();
        let events = planned.map(|(index, (((action, at_s, for_s), found), figures))| {
            let (played, ms) = (found.target.is_some(), |nanos: u64| millis(nanos.div_ceil(1000)));
            EventReport {
                action,
                at_s,
                for_s,
                target: found.target,
                endpoints_hit: found.endpoints_hit,
                worst_delay_ms: found.worst_delay.map(ms),
                is_worst_missing: found.worst_delay > found.worst_arrived,
                moved_off_ms: found.moved_off.map(ms),
                excluded_ms: found.excluded.map(ms),
                lookups_caused: played.then_some(figures.lookups_caused),
                lookups_answered: played.then_some(figures.lookups_answered),
                recovered_ms: figures.recovered.map(millis),
                signatures_made: measured.signatures_made.get(&index).copied(),
                achieved_per_s: measured.achieved_per_s.get(&index).map(|rate| rate.round()),
                slowest: stories.slowest(Some(index)).next(),
            }
        });
        let delivered = verdict.messages.delivered as f64;
        let to_missing = verdict.messages.with_missing.unwrap_or_default().acknowledged as f64;
        let [min, p50, max] = [0.0, 0.5, 1.0].map(|share| figures.paths.quantile(share));
        let delay = |share| millis(figures.delays.quantile(share));
        let [answered, busy, refused, unanswered] = figures.lookups;
        let (steps, step_s) = (&figures.timeline, figures.step as f64 / 1e9);
        let short = &verdict.promises.enough_paths;
        let flows_short = short.broken + short.undecided;
        let mut cost = measured.cost.clone();
        let sums = [&mut cost.cores, &mut cost.idle_cores, &mut cost.memory_mib].into_iter();
        sums.chain(cost.cores_by_role.values_mut()).for_each(|sum| *sum = ratio(*sum, 1.0));
        Report {
            promises_held,
            missing,
            promises: verdict.promises,
            size,
            ready_s: ratio(measured.ready_s, 1.0),
            duration_s,
            paths_per_flow: PathsPerFlow { min, p50, max, flows_short },
            messages: Messages {
                counts: verdict.messages,
                resent: figures.resent,
                delivered_per_s: ratio(delivered, duration_s),
                wire_bytes_each: ratio(figures.wire_bytes as f64, delivered + to_missing),
            },
            delay_ms: Delays {
                p50: delay(0.5),
                p99: delay(0.99),
                p999: delay(0.999),
                max: delay(1.0),
            },
            flows: figures.listed.rows(),
            clocks: Clocks {
                max_offset_ms: millis(figures.clock.0),
                delay_error_ms: millis(figures.clock.1.saturating_mul(2)),
            },
            lookups: Lookups {
                answered,
                busy,
                refused,
                unanswered,
                p99_ms: millis(figures.lookup_times.quantile(0.99)),
            },
            control: measured.control,
            cost,
            time: TimeReport {
                spending: measured.spending.rounded(),
                phases: figures.phases.rows(),
                messages: figures.stages.iter().filter_map(|it| it.row()).collect(),
            },
            events: events.collect(),
            harm,
            traffic,
            fleet: FleetReport::new(measured.witnesses, &figures.pairs),
            timeline: Timeline {
                step_ms: (figures.step / 1_000_000) as f64,
                delivered_per_s: steps
                    .iter()
                    .map(|step| ratio(step.arrived as f64, step_s))
                    .collect(),
                mean_delay_ms: steps.iter().map(|step| millis(step.mean_delay())).collect(),
                max_delay_ms: steps.iter().map(|step| millis(step.max_delay)).collect(),
                failed: steps.iter().map(|step| step.failed).collect(),
            },
            map,
            remarks: figures.remarks,
            details: figures.details,
            slowest: stories.slowest(None).collect(),
            failed: stories.failed,
        }
    }

    /// The tables of a run with emulated machines, or on many.
    fn machine_tables(&self) -> impl Iterator<Item = String> {
        let harm = self.harm.iter().map(|harm| harm.text(self.duration_s));
        self.traffic
            .iter()
            .map(TrafficReport::text)
            .chain(harm)
            .chain(self.fleet.iter().map(FleetReport::text))
    }

    /// Writes the report as JSON.
    pub fn save(&self, path: &Path) -> Result<()> {
        let json = serde_json::to_string_pretty(self)? + "\n";
        std::fs::write(path, json).with_context(|| format!("cannot write {}", path.display()))
    }
}

/// Holds the histories of one run against the promises.
pub fn check_histories(paths: &[PathBuf]) -> Result<Verdict> {
    let judge = |path: &PathBuf| Ok(judge_history(BufReader::new(File::open(path)?))?);
    let named = |path: &PathBuf| {
        Result::<_>::with_context(judge(path), || format!("cannot check {}", path.display()))
    };
    Ok(Verdict::of(paths.iter().map(named).collect::<Result<Vec<_>>>()?))
}

/// Microseconds as milliseconds, rounded up to a tenth.
fn millis(micros: u64) -> f64 {
    micros.div_ceil(100) as f64 / 10.0
}

/// To two decimals; 0 if there is nothing to divide by.
fn ratio(amount: f64, per: f64) -> f64 {
    if per > 0.0 { (amount / per * 100.0).round() / 100.0 } else { 0.0 }
}

#[cfg(test)]
mod tests;
