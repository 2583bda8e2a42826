//! Where the time went: the processes', the hosts' in each phase, and a message's.

mod phases;
mod stages;

use std::collections::BTreeMap;
use std::fmt::Write;

pub use phases::Phase;
pub(super) use phases::Phases;
use serde::{Deserialize, Serialize};
pub use stages::Stages;
pub(super) use stages::{Followed, Latencies, StageSums};

use super::ratio;

/// The report's `time`.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs, reason = "the fields are the report's keys, which the manual explains")]
pub struct TimeReport {
    #[serde(flatten)]
    pub spending: Spending,
    pub phases: Vec<Phase>,
    pub messages: Vec<Stages>,
}

/// What the machines did from time 0 to the end of the load.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Spending {
    /// By the processes' role.
    pub roles: BTreeMap<String, Spent>,
    /// What no process had.
    pub processors: Processors,
}

/// The time of some processes, in cores: seconds a second. The rest of it they slept.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Spent {
    pub processes: usize,
    pub own_code: f64,
    pub kernel: f64,
    pub waiting_for_processor: f64,
    pub page_faults_per_s: f64,
    pub disk_kb_per_s: f64,
}

/// In cores.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Processors {
    pub idle: f64,
    pub waiting_for_disk: f64,
    pub stolen: f64,
}

impl Spent {
    pub(crate) fn add(&mut self, other: &Spent) {
        self.processes += other.processes;
        self.own_code += other.own_code;
        self.kernel += other.kernel;
        self.waiting_for_processor += other.waiting_for_processor;
        self.page_faults_per_s += other.page_faults_per_s;
        self.disk_kb_per_s += other.disk_kb_per_s;
    }
}

impl Spending {
    pub(super) fn merge(&mut self, other: Spending) {
        for (role, spent) in other.roles {
            self.roles.entry(role).or_default().add(&spent);
        }
        self.processors.idle += other.processors.idle;
        self.processors.waiting_for_disk += other.processors.waiting_for_disk;
        self.processors.stolen += other.processors.stolen;
    }

    pub(super) fn rounded(mut self) -> Spending {
        let Processors { idle, waiting_for_disk, stolen } = &mut self.processors;
        let of_roles = self.roles.values_mut().flat_map(|it| {
            let Spent { own_code, kernel, waiting_for_processor: waiting, .. } = it;
            [own_code, kernel, waiting, &mut it.page_faults_per_s, &mut it.disk_kb_per_s]
        });
        of_roles.chain([idle, waiting_for_disk, stolen]).for_each(|it| *it = ratio(*it, 1.0));
        self
    }
}

impl TimeReport {
    /// The three tables.
    pub fn text(&self) -> String {
        let mut text = String::new();
        let mut row = |label: &str, cells: &[&dyn std::fmt::Display]| {
            let cells = String::from_iter(cells.iter().map(|cell| format!("{cell:>10}")));
            writeln!(text, "{}", format!("{label:<26}{cells}").trim_end())
                .expect("it is in memory");
        };
        row(
            "Cores",
            &[&"processes", &"own code", &"kernel", &"no core", &"faults/s", &"disk kB/s"],
        );
        for (role, it) in &self.spending.roles {
            let (faults, disk) = (it.page_faults_per_s.round(), it.disk_kb_per_s.round());
            let waiting = it.waiting_for_processor;
            let label = format!("  {role}");
            row(&label, &[&it.processes, &it.own_code, &it.kernel, &waiting, &faults, &disk]);
        }
        let Processors { idle, waiting_for_disk: disk, stolen } = self.spending.processors;
        row(&format!("  {idle} idle, {disk} idle for a disk, {stolen} stolen"), &[]);
        row("", &[]);
        row("Hosts, ms", &[&"half", &"90%", &"last"]);
        for it in &self.phases {
            let last = format!("  {}, with {} times the median load", it.last, it.last_load);
            row(&format!("  {}", it.phase), &[&it.half_ms, &it.ninety_ms, &it.last_ms, &last]);
        }
        row("", &[]);
        row("Messages, mean ms", &[&"delay", &"host late", &"unsent", &"lost", &"links", &"nodes"]);
        for it in &self.messages {
            let Stages { delay_ms, host_late_ms, unsent_ms, lost_ms, links_ms, nodes_ms, .. } = it;
            let label = format!("  {}", it.messages);
            row(&label, &[delay_ms, host_late_ms, unsent_ms, lost_ms, links_ms, nodes_ms]);
        }
        text
    }
}
