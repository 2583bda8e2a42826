//! What a report says of the machines whose parts it lacks.

use anyhow::{Result, ensure};
use serde::Serialize;
use tessa_check::{MAX_MACHINES_APART, WithMissing};

use super::Part;
use super::text::grouped;

/// The machines that gave no part, and what follows for the figures.
#[derive(Clone, Debug, Serialize)]
pub struct Missing {
    /// Their names.
    pub machines: Vec<String>,
    /// The report's keys whose figures their parts could only have raised.
    pub lower_bounds: Vec<&'static str>,
    /// The first machine's clock is what the others are compared with.
    #[serde(skip)]
    pub(super) includes_first: bool,
}

/// The sums and maxima over machines. Means and quantiles could go either way.
const LOWER_BOUNDS: [&str; 25] = [
    "ready_s",
    "paths_per_flow.max",
    "messages.offered",
    "messages.delivered",
    "messages.delivered_per_s",
    "messages.refused",
    "messages.unknown",
    "messages.lost",
    "messages.duplicated",
    "messages.corrupted",
    "messages.resent",
    "delay_ms.max",
    "flows",
    "clocks",
    "lookups.answered",
    "lookups.busy",
    "lookups.refused",
    "lookups.unanswered",
    "control",
    "cost",
    "events",
    "details",
    "timeline.delivered_per_s",
    "timeline.max_delay_ms",
    "timeline.failed",
];

impl Missing {
    /// `parts` are of one run, and there is one at least. `None` if they are all.
    pub(super) fn among(parts: &[Part]) -> Result<Option<Missing>> {
        let (given, machines, names) = (parts.len(), parts[0].size.machines, &parts[0].machines);
        if given == machines {
            return Ok(None);
        }
        ensure!(
            parts.iter().all(|part| part.machines.len() == machines),
            "only {given} parts are given, and the run had {machines} machines; all are needed \
             past {MAX_MACHINES_APART} machines, or if a part is of release 0.3 or ran out of room"
        );
        let lacks = |machine: usize| parts.iter().all(|part| part.machine.0 != machine);
        Ok(Some(Missing {
            machines: (0..machines).filter(|it| lacks(*it)).map(|it| names[it].clone()).collect(),
            lower_bounds: LOWER_BOUNDS.to_vec(),
            includes_first: lacks(0),
        }))
    }

    /// The lines that open the summary, each with its label.
    pub(super) fn summary(&self, messages: WithMissing) -> [(&'static str, String); 4] {
        let WithMissing { offered, acknowledged, refused, unknown, received } = messages;
        let [offered, acknowledged, refused, unknown, received] =
            [offered, acknowledged, refused, unknown, received].map(grouped);
        let outcomes = format!("{acknowledged} acknowledged, {refused} refused, {unknown} unknown");
        let bounds = "counts, costs and longest times below are lower bounds";
        [
            ("MISSING", format!("no part from {}", self.machines.join(", "))),
            (
                "",
                format!(
                    "{offered} messages were for there ({outcomes}); {received} came from there"
                ),
            ),
            ("", "those cannot be compared, and are left out of the counts of messages".to_owned()),
            ("", format!("{bounds}; medians and shares are the other machines'")),
        ]
    }
}
