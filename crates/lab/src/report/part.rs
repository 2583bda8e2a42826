//! What one machine measured, in a form that merges with the other machines'.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tessa_check::{Findings, Ledgers, MAX_MACHINES_APART, mix};

use super::map::Map;
use super::{Figures, Period, Size, Spending, Witness};
use crate::{Layout, Scenario};

/// The version of a part's file.
const VERSION: u32 = 2;
const MAX_BYTES: usize = 50_000;

/// One machine's share of a report. As JSON it stays under 50 KB, whatever the load.
#[derive(Clone, Serialize, Deserialize)]
pub struct Part {
    /// Parts of one plan and scenario agree in this.
    pub(super) run: u64,
    pub(super) machine: (usize, String),
    /// Every machine's name. Empty if no report can be made without one of them.
    #[serde(default)]
    pub(super) machines: Vec<String>,
    pub(super) size: Size,
    pub(super) duration_s: f64,
    /// Each event's kind, time and length.
    pub(super) events: Vec<(String, f64, Option<f64>)>,
    /// From when until when events harm emulated machines, in seconds.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) machines_harmed: Option<Range<f64>>,
    pub(super) measured: Measured,
    pub(super) findings: Findings,
    pub(super) figures: Figures,
    /// It travels with the ledgers.
    #[serde(skip)]
    pub(super) map: Map,
}

/// What is measured from outside the nodes, on one machine.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Measured {
    /// From the command's start to time 0.
    pub ready_s: f64,
    /// The replicas' counters.
    pub control: Control,
    /// CPU and memory.
    pub cost: Cost,
    /// What the time of processes and processors went on.
    #[serde(default)]
    pub spending: Spending,
    /// By event: the signatures made in the 5 s after it.
    pub signatures_made: BTreeMap<usize, u64>,
    /// By event: what a flood really offered.
    pub achieved_per_s: BTreeMap<usize, f64>,
    /// Among emulated machines: the traffic before their harm, and during it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub traffic: Vec<Period>,
    /// Among many machines: what each one's witness saw.
    #[serde(default)]
    pub witnesses: Vec<Witness>,
    /// What a reader of the report should know, such as that a node crashed.
    pub remarks: Vec<String>,
}

/// What the control replicas did, from the command's start on.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Control {
    /// Beacons sent to neighbours.
    pub beacons_sent: u64,
    /// Signatures made.
    pub signatures_made: u64,
    /// Signatures checked.
    pub signatures_checked: u64,
    /// The most made in one second; over many machines, the sum of each one's most.
    pub peak_signatures_per_s: u64,
    /// Segments held at the end, over all replicas.
    pub segments_stored: u64,
}

/// What the run cost, load generation and checking included.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Cost {
    /// CPU seconds over the scenario's duration.
    pub cores: f64,
    /// The same in the last 2 s before time 0.
    pub idle_cores: f64,
    /// The processes' summed PSS at its peak.
    pub memory_mib: f64,
    /// `cores`, by the processes' role.
    pub cores_by_role: BTreeMap<String, f64>,
    /// How long the median router let packets gather, on the machine where that was longest.
    #[serde(default)]
    pub batch_wait_ms: f64,
}

#[derive(Serialize, Deserialize)]
struct File<T> {
    part_version: u32,
    part: T,
}

impl Part {
    pub(crate) fn new(
        scenario: &Scenario,
        layout: &Layout,
        machine: usize,
        size: Size,
        measured: Measured,
        findings: Findings,
        mut figures: Figures,
    ) -> Part {
        let plan = serde_json::to_vec(&(scenario, &layout.machines)).unwrap_or_default();
        let harmed = scenario
            .events
            .iter()
            .zip(findings.events())
            .filter(|(e, _)| e.action.link().is_some());
        let hit = harmed.flat_map(|(_, found)| found.links.iter().copied());
        let routes = std::mem::take(&mut figures.routes);
        let names = layout.machines.iter().map(|machine| machine.name.clone());
        let are_apart = names.len() <= MAX_MACHINES_APART.into();
        Part {
            machines: if are_apart { names.collect() } else { Vec::new() },
            map: Map::new(&layout.topology, machine == 0, hit.collect(), routes),
            run: digest(&plan),
            machine: (machine, layout.machines[machine].name.clone()),
            size,
            duration_s: scenario.duration_s,
            events: scenario
                .events
                .iter()
                .map(|e| (e.action.name().to_owned(), e.at_s, e.for_s))
                .collect(),
            machines_harmed: scenario.machines_harmed(),
            measured,
            findings,
            figures,
        }
    }

    /// Writes the part as JSON. If it is too large, what only explains a run is left out, the least
    /// useful first, and last what a report without another machine needs; no count
    /// or verdict is. Its ledgers go into a file beside it, with all its figures and its map.
    pub fn save(&self, path: &Path) -> Result<()> {
        let mut file = File { part_version: VERSION, part: self.clone() };
        file.part.figures.pairs.forget();
        let savings: [fn(&mut Part); 5] = [
            |part| part.figures.stories.shorten(),
            |part| part.figures.phases = Default::default(),
            |part| part.figures.details.clear(),
            |part| part.figures.timeline.clear(),
            |part| {
                part.findings.forget_peers();
                part.machines.clear();
            },
        ];
        let mut json = serde_json::to_vec(&file)?;
        while json.len() >= MAX_BYTES && file.part.figures.stories.thin_out() {
            json = serde_json::to_vec(&file)?;
        }
        for leave_out in savings {
            if json.len() >= MAX_BYTES {
                leave_out(&mut file.part);
                json = serde_json::to_vec(&file)?;
            }
        }
        let write = |path: &Path, json| {
            std::fs::write(path, json).with_context(|| format!("cannot write {}", path.display()))
        };
        let ledgers = serde_json::to_vec(&(
            digest(&json),
            &self.figures,
            self.findings.ledgers(),
            &self.map,
        ))?;
        write(path, json)?;
        write(&ledgers_of(path), ledgers)
    }

    /// Reads what [`save`](Self::save) wrote.
    pub fn load(path: &Path) -> Result<Part> {
        let hint = "a part is what `tessa lab run --machine NAME --report PART` writes";
        let file: File<serde_json::Value> = tessa_config::read_json(path).context(hint)?;
        let version = file.part_version;
        ensure!(
            version == VERSION,
            "{} is a part of the unknown version {version}",
            path.display()
        );
        let mut part = Part::deserialize(file.part)
            .with_context(|| format!("{} is damaged", path.display()))?;
        let beside = ledgers_of(path);
        if beside.exists() {
            let read = || Result::<_>::Ok(serde_json::from_slice(&std::fs::read(&beside)?)?);
            let (of, figures, ledgers, map): (u64, Figures, Option<Ledgers>, Map) =
                read().with_context(|| format!("cannot read {}", beside.display()))?;
            ensure!(
                of == digest(std::fs::read(path)?.trim_ascii()),
                "{} is from another run than its part",
                beside.display()
            );
            (part.figures, part.map) = (figures, map);
            ledgers.into_iter().for_each(|ledgers| part.findings.set_ledgers(ledgers));
        }
        Ok(part)
    }
}

fn digest(bytes: &[u8]) -> u64 {
    bytes.iter().fold(0, |hash, byte| mix(hash, (*byte).into()))
}

/// Where the ledgers of the part at `path` are.
pub(crate) fn ledgers_of(path: &Path) -> PathBuf {
    path.with_added_extension("ledgers")
}

impl Measured {
    pub(super) fn merge(&mut self, other: Measured) {
        self.ready_s = self.ready_s.max(other.ready_s);
        let (control, cost) = (&mut self.control, &mut self.cost);
        control.beacons_sent += other.control.beacons_sent;
        control.signatures_made += other.control.signatures_made;
        control.signatures_checked += other.control.signatures_checked;
        control.peak_signatures_per_s += other.control.peak_signatures_per_s;
        control.segments_stored += other.control.segments_stored;
        cost.cores += other.cost.cores;
        cost.idle_cores += other.cost.idle_cores;
        cost.memory_mib += other.cost.memory_mib;
        cost.batch_wait_ms = cost.batch_wait_ms.max(other.cost.batch_wait_ms);
        add(&mut cost.cores_by_role, other.cost.cores_by_role);
        self.spending.merge(other.spending);
        self.witnesses.extend(other.witnesses);
        add(&mut self.signatures_made, other.signatures_made);
        add(&mut self.achieved_per_s, other.achieved_per_s);
        self.remarks.extend(other.remarks);
    }
}

fn add<K: Ord, V: Default + std::ops::AddAssign>(sums: &mut BTreeMap<K, V>, more: BTreeMap<K, V>) {
    more.into_iter().for_each(|(key, value)| *sums.entry(key).or_default() += value);
}
