//! What a run with emulated machines adds to its report: flows by class, and traffic by cause.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Instant;

use serde::{Deserialize, Serialize};
use tessa_check::{Class, Classes};

use super::text::grouped;
use super::{millis, ratio};
use crate::emulate::{Carried, Counts, Origin, Purpose};
use crate::scenario::MachineSpec;

/// What the harm to machines did.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs, reason = "the fields are the report's keys, which the manual explains")]
pub struct HarmReport {
    pub from_s: f64,
    pub until_s: f64,
    pub calm_after_ms: f64,
    pub bytes_rise_percent: Option<f64>,
    pub end: ClassReport,
    pub cross: ClassReport,
    pub bystander: ClassReport,
}

/// What it did to one class of flows.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct ClassReport {
    pub flows: u64,
    pub offered: u64,
    pub delivered: u64,
    pub worst_delay_ms: f64,
    pub over_1s: u64,
    pub refused: u64,
    pub unknown: u64,
    pub through_percent: Option<f64>,
    pub calm_after_ms: f64,
}

/// The traffic of a lab with machines.
#[derive(Clone, Debug, Serialize)]
pub struct TrafficReport {
    /// Before the harm, or in the whole of a run that has none.
    pub before: Period,
    /// While the harm lasted.
    pub during: Option<Period>,
}

/// The counters at one moment.
pub(crate) struct Sample {
    pub at: Instant,
    pub counts: Counts,
    pub lines: Vec<[Carried; 2]>,
}

/// The traffic between two samples.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Period {
    pub seconds: f64,
    /// By purpose, and `all`.
    pub on_hops: BTreeMap<String, Rate>,
    pub from_hosts_per_s: BTreeMap<String, u64>,
    /// By machine.
    pub lines: BTreeMap<String, Lines>,
}

/// Of SCION packets.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Rate {
    pub packets_per_s: u64,
    pub bytes_per_s: u64,
}

/// What a machine's two queues were offered.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Lines {
    pub out: Offered,
    pub r#in: Offered,
}

/// What one queue was offered, and how it coped.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Offered {
    pub mbit: f64,
    pub datagrams_per_s: u64,
    pub overflows: u64,
    pub longest_wait_ms: f64,
}

const ALL: &str = "all";

impl Period {
    pub(crate) fn between(first: &Sample, last: &Sample, machines: &[MachineSpec]) -> Period {
        let (seconds, counts) = (last.at - first.at, last.counts.since(&first.counts));
        let per_s = |count: u64| ratio(count as f64, seconds.as_secs_f64()).round() as u64;
        let rate = |[packets, bytes]: [u64; 2]| Rate {
            packets_per_s: per_s(packets),
            bytes_per_s: per_s(bytes),
        };
        let purposes = Purpose::ALL.map(|(purpose, name)| (name, counts.on_hops(purpose)));
        let all = (ALL, [0, 1].map(|at| purposes.iter().map(|it| it.1[at]).sum()));
        let offered = |machine: usize, way: usize| {
            let (first, last) = (first.lines[machine][way], last.lines[machine][way]);
            Offered {
                mbit: ratio((last.bytes - first.bytes) as f64 * 8e-6, seconds.as_secs_f64()),
                datagrams_per_s: per_s(last.datagrams - first.datagrams),
                overflows: last.overflows - first.overflows,
                longest_wait_ms: millis(last.longest_wait / 1000),
            }
        };
        let lines = |(at, it): (usize, &MachineSpec)| {
            (it.name.clone(), Lines { out: offered(at, 0), r#in: offered(at, 1) })
        };
        Period {
            seconds: ratio(seconds.as_secs_f64(), 1.0),
            on_hops: purposes
                .into_iter()
                .chain([all])
                .map(|(name, it)| (name.into(), rate(it)))
                .collect(),
            from_hosts_per_s: Origin::ALL
                .map(|(it, name)| (name.into(), per_s(counts.from_hosts(it))))
                .into(),
            lines: machines.iter().enumerate().map(lines).collect(),
        }
    }

    fn queues(&self) -> impl Iterator<Item = Offered> {
        self.lines.values().flat_map(|it| [it.out, it.r#in])
    }
}

impl TrafficReport {
    /// From what a run measured, if it had machines.
    pub(super) fn new(periods: &[Period]) -> Option<TrafficReport> {
        Some(TrafficReport { before: periods.first()?.clone(), during: periods.get(1).cloned() })
    }

    fn bytes_rise_percent(&self) -> Option<f64> {
        let [before, during] =
            [&self.before, self.during.as_ref()?].map(|it| it.on_hops[ALL].bytes_per_s as f64);
        (self.before.seconds > 0.0 && before > 0.0)
            .then(|| (1000.0 * (during / before - 1.0)).round() / 10.0)
    }

    /// A table, with a column for each period.
    pub(super) fn text(&self) -> String {
        let periods = || [&self.before].into_iter().chain(&self.during);
        let row = |label: &str, cell: &dyn Fn(&Period) -> String| {
            let cells: String = periods().map(|period| format!("{:>22}", cell(period))).collect();
            format!("  {label:<34}{cells}\n")
        };
        let heads = if self.during.is_some() {
            format!("{:>22}{:>22}", "before", "during")
        } else {
            String::new()
        };
        let mut text = format!("{:<36}{heads}", "Traffic, a second").trim_end().to_owned() + "\n";
        for name in [ALL].into_iter().chain(Purpose::ALL.map(|it| it.1)) {
            text += &row(&format!("packets on hops: {name}"), &|period| {
                let Rate { packets_per_s, bytes_per_s } = period.on_hops[name];
                format!("{} {:>6.1} MB", grouped(packets_per_s), bytes_per_s as f64 / 1e6)
            });
        }
        for (_, name) in Origin::ALL {
            let label = format!("data from hosts: {}", name.replace('_', " "));
            text += &row(&label, &|period| grouped(period.from_hosts_per_s[name]));
        }
        let most =
            |period: &Period, of: fn(Offered) -> f64| period.queues().map(of).fold(0.0, f64::max);
        text += &row("busiest line", &|it| format!("{:.1} Mbit", most(it, |it| it.mbit)));
        text += &row("most datagrams on a line", &|it| {
            grouped(most(it, |it| it.datagrams_per_s as f64) as u64)
        });
        text += &row("longest wait for a line", &|it| {
            format!("{} ms", most(it, |it| it.longest_wait_ms))
        });
        text + &row("overflows in all that time", &|it| {
            grouped(it.queues().map(|it| it.overflows).sum())
        })
    }
}

impl HarmReport {
    pub(super) fn new(
        harm: Range<f64>,
        classes: Classes,
        traffic: Option<&TrafficReport>,
    ) -> HarmReport {
        let [end, cross, bystander] =
            [classes.end, classes.cross, classes.bystander].map(ClassReport::new);
        HarmReport {
            from_s: harm.start,
            until_s: harm.end,
            calm_after_ms: end.calm_after_ms.max(cross.calm_after_ms).max(bystander.calm_after_ms),
            bytes_rise_percent: traffic.and_then(TrafficReport::bytes_rise_percent),
            end,
            cross,
            bystander,
        }
    }

    /// A table of the classes, and the main figures in one line. The load ended at `duration_s`.
    pub(super) fn text(&self, duration_s: f64) -> String {
        let HarmReport { from_s, until_s, end, cross, bystander, .. } = self;
        let row = |label: &str, cells: [String; 7]| {
            format!("  {label:<11}{}\n", cells.map(|cell| format!("{cell:>11}")).concat())
        };
        let mut text = format!("Flows, with machines harmed from {from_s} s to {until_s} s\n");
        text += &row(
            "",
            ["messages", "worst ms", "over 1 s", "refused", "unknown", "through", "calm, ms"]
                .map(String::from),
        );
        let percent = |it: Option<f64>| it.map_or("-".to_owned(), |it| format!("{it:.0}%"));
        for (label, it) in [("end there", end), ("cross", cross), ("bystanders", bystander)] {
            let [offered, late, refused, unknown] =
                [it.offered, it.over_1s, it.refused, it.unknown].map(grouped);
            let [worst, calm] =
                [it.worst_delay_ms, it.calm_after_ms].map(|ms| grouped(ms.ceil() as u64));
            text += &row(
                label,
                [offered, worst, late, refused, unknown, percent(it.through_percent), calm],
            );
        }
        let worst = grouped(cross.worst_delay_ms.max(bystander.worst_delay_ms).ceil() as u64);
        let [refused, unknown] =
            [cross.refused + bystander.refused, cross.unknown + bystander.unknown].map(grouped);
        let bytes = self
            .bytes_rise_percent
            .map_or(String::new(), |it| format!("; bytes on all hops {it:+.0}%"));
        // Trouble in the load's last tenth of a second has not been seen to end.
        let calm = match until_s + self.calm_after_ms / 1e3 + 0.1 < duration_s {
            true => format!("calm {} ms after", grouped(self.calm_after_ms.ceil() as u64)),
            false => "not seen calm again".to_owned(),
        };
        let through = end
            .through_percent
            .map_or(String::new(), |it| format!("; its own got {it:.0}% through"));
        text + &format!(
            "Harm: others took up to {worst} ms, {refused} refused, {unknown} unknown{bytes}; {calm}{through}\n"
        )
    }
}

impl ClassReport {
    fn new(class: Class) -> ClassReport {
        let Class { flows, offered, delivered, refused, unknown, due_during, .. } = class;
        let through = || ratio(100.0 * class.arrived_during as f64, due_during as f64);
        ClassReport {
            flows,
            offered,
            delivered,
            worst_delay_ms: millis(class.worst_delay.div_ceil(1000)),
            over_1s: class.late,
            refused,
            unknown,
            through_percent: (due_during > 0).then(through),
            calm_after_ms: millis(class.calm_after.div_ceil(1000)),
        }
    }
}
