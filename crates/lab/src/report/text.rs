//! The report in words.

use std::fmt::{self, Display, Formatter};

use tessa_check::{Counts, Promises, Tally};

use super::{Clocks, EventReport, FlowDelays, Report, Story};

/// What each promise says, in the order of [`Promises::all`].
pub(super) const PROMISES: [&str; 10] = [
    "Packets cross only the networks in their header",
    "Saved segments have a majority and stay",
    "Endpoints get only genuine, current segments",
    "Traffic leaves a failed link within 1 s",
    "Lookups exclude a cut link within 5 s",
    "Servers answer, or say that they are busy",
    "Acknowledged messages arrived once and intact",
    "No packet goes where its sender forbids",
    "Flows have 20 paths where there are so many",
    "A slow machine harms only its own flows",
];

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        for (label, text) in self.summary() {
            writeln!(f, "{label:<10}{text}")?;
        }
        for event in &self.events {
            writeln!(f, "\n{}", event.title())?;
            event.findings().iter().try_for_each(|finding| writeln!(f, "  {finding}"))?;
        }
        let slow = self.slowest.iter().take(1).filter(|_| !self.promises_held);
        for story in slow.chain(self.failed.iter().take(1)) {
            writeln!(f, "\n{story}")?;
        }
        self.machine_tables().try_for_each(|table| write!(f, "\n{table}"))?;
        self.remarks.iter().try_for_each(|remark| writeln!(f, "\nNote: {remark}."))?;
        write!(f, "\n{}", promises_text(&self.promises, &self.messages.counts))
    }
}

impl Report {
    /// The main figures, each line with its label.
    pub(super) fn summary(&self) -> Vec<(&'static str, String)> {
        let Report {
            size, paths_per_flow: paths, messages, delay_ms: delay, lookups, cost, ..
        } = self;
        let [networks, links, processes, endpoints, flows] =
            [size.networks, size.links, size.processes, size.endpoints, size.flows]
                .map(|n| grouped(n as u64));
        let machines = if size.machines > 1 {
            format!(" on {} machines", size.machines)
        } else {
            String::new()
        };
        let Counts { offered, delivered, refused, unknown, lost, duplicated, corrupted, .. } =
            messages.counts;
        let [offered, delivered, refused, unknown, lost, duplicated, corrupted, resent] =
            [offered, delivered, refused, unknown, lost, duplicated, corrupted, messages.resent]
                .map(grouped);
        let [answered, busy, denied, unanswered] =
            [lookups.answered, lookups.busy, lookups.refused, lookups.unanswered].map(grouped);
        let rate = grouped(messages.delivered_per_s.round() as u64);
        let mut lines = vec![
            (
                "Network",
                format!(
                    "{networks} networks, {links} links, {processes} processes{machines}; ready in {:.1} s",
                    self.ready_s
                ),
            ),
            (
                "Flows",
                format!(
                    "{flows} among {endpoints} endpoints, with {} to {} paths each ({} flows short)",
                    paths.min,
                    paths.max,
                    grouped(paths.flows_short)
                ),
            ),
            (
                "Messages",
                format!(
                    "{delivered} of {offered} delivered in {} s ({rate} a second); {resent} resent",
                    self.duration_s
                ),
            ),
            (
                "",
                format!(
                    "{lost} lost, {duplicated} duplicated, {corrupted} corrupted, {refused} refused, {unknown} unknown"
                ),
            ),
            (
                "Delay",
                format!(
                    "median {} ms, 99% within {} ms, 99.9% within {} ms, longest {} ms",
                    delay.p50, delay.p99, delay.p999, delay.max
                ),
            ),
            (
                "Lookups",
                format!(
                    "{answered} answered, {busy} busy, {denied} refused, {unanswered} unanswered; 99% within {} ms",
                    lookups.p99_ms
                ),
            ),
            (
                "Cost",
                format!(
                    "{} cores ({} when idle), {} MiB",
                    cost.cores,
                    cost.idle_cores,
                    grouped(cost.memory_mib as u64)
                ),
            ),
        ];
        lines.extend((1..).zip(&self.flows).map(|(number, flow)| {
            let FlowDelays { p50, p99, max } = flow.delay_ms;
            let [delivered, offered] = [flow.delivered, flow.offered].map(grouped);
            let delays = format!("median {p50} ms, 99% within {p99} ms, longest {max} ms");
            let label = if number == 1 { "Listed" } else { "" };
            (label, format!("flow {number}: {delivered} of {offered} delivered; {delays}"))
        }));
        if self.missing.as_ref().is_some_and(|missing| missing.includes_first) {
            let text =
                "the first machine's is the reference, so delays may be off by an unknown amount";
            lines.push(("Clocks", text.to_owned()));
        } else if size.machines > 1 {
            let Clocks { max_offset_ms, delay_error_ms } = self.clocks;
            lines.push(("Clocks", format!("up to {max_offset_ms} ms from the first machine's; corrected, delays are right to {delay_error_ms} ms")));
        }
        if messages.counts.unreconciled > 0 {
            let count = grouped(messages.counts.unreconciled);
            lines.push((
                "Caution",
                format!("{count} messages could be compared only by count, so more may be lost"),
            ));
        }
        if let Some(missing) = &self.missing {
            lines.splice(..0, missing.summary(messages.counts.with_missing.unwrap_or_default()));
        }
        lines
    }
}

impl EventReport {
    pub(super) fn title(&self) -> String {
        let length = self.for_s.map(|s| format!(", for {s} s")).unwrap_or_default();
        let target = self.target.as_deref().unwrap_or("(not played)");
        format!("At {} s: {} {target}{length}", self.at_s, self.action)
    }

    /// One sentence for each figure that applies.
    pub(super) fn findings(&self) -> Vec<String> {
        let lookups = self.lookups_caused.zip(self.lookups_answered);
        let findings = [
            self.endpoints_hit
                .map(|hit| format!("{} endpoints were sending that way", grouped(hit))),
            self.worst_delay_ms.map(|ms| match self.is_worst_missing {
                true => {
                    "some messages around it were refused, or are not known to have arrived".into()
                }
                false => format!("the slowest message around it took {ms} ms"),
            }),
            self.moved_off_ms
                .map(|ms| format!("every flow left the link within {ms} ms of its first loss")),
            self.excluded_ms.map(|ms| format!("lookups stopped offering the link after {ms} ms")),
            self.recovered_ms.map(|ms| format!("all had recovered after {ms} ms")),
            self.achieved_per_s
                .map(|rate| format!("{} segments a second were offered", grouped(rate as u64))),
            lookups.map(|(caused, answered)| {
                format!(
                    "it caused {} lookups; {} were answered in the next 5 s",
                    grouped(caused),
                    grouped(answered)
                )
            }),
        ];
        findings.into_iter().flatten().collect()
    }
}

impl Display for Story {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(f, "A message from {}, due at {} s, ", self.flow, self.due_s)?;
        match &self.failure {
            Some(failure) => write!(f, "failed ({failure})")?,
            None => write!(f, "took {} ms", self.delay_ms.unwrap_or_default())?,
        }
        self.attempts
            .iter()
            .try_for_each(|(ms, path)| write!(f, "\n  sent after {ms} ms by {path}"))
    }
}

/// The verdict on each promise, and on all of them.
pub fn promises_text(promises: &Promises, messages: &Counts) -> String {
    let mut text = String::from("Promises\n");
    for ((_, tally), meaning) in promises.all().into_iter().zip(PROMISES) {
        let (verdict, checks) = verdict(tally, messages);
        text += &format!("  {verdict:<9}{meaning:<50}{checks}\n");
        tally.examples.iter().for_each(|example| text += &format!("{:11}- {example}\n", ""));
    }
    let held = format!("\n{}.\n", held_text(messages));
    text + if promises.held() { &held } else { "\nA PROMISE WAS BROKEN.\n" }
}

/// A network keeps its promises by refusing everything too, so the verdict says what it did not carry.
pub(super) fn held_text(messages: &Counts) -> String {
    let Counts { offered, refused, unknown, .. } = *messages;
    if messages.with_missing.is_some() {
        return "No verdict: not every machine has reported".to_owned();
    }
    if refused + unknown == 0 {
        return "Every promise held".to_owned();
    }
    let [offered, refused, unknown] = [offered, refused, unknown].map(grouped);
    format!(
        "Every promise held, but of {offered} messages {refused} were refused and {unknown} ended unknown"
    )
}

/// A word for how a promise fared, and what that rests on.
pub(super) fn verdict(tally: &Tally, messages: &Counts) -> (&'static str, String) {
    match (tally.checked, tally.broken) {
        (checked, 0) if tally.undecided > 0 => {
            let [failed, checked] = [tally.undecided, checked].map(grouped);
            ("unsure", format!("{failed} of {checked} checks failed; a missing machine may be why"))
        }
        (0, 0) if messages.with_missing.is_some() => {
            ("untested", "no machine that reported put it to the test".to_owned())
        }
        (0, 0) => ("untested", "nothing in this run put it to the test".to_owned()),
        (checked, 0) if messages.with_missing.is_some() => {
            ("partial", format!("{} checks passed on the machines that reported", grouped(checked)))
        }
        (checked, 0) => ("held", format!("{} checks", grouped(checked))),
        (checked, broken) => {
            ("BROKEN", format!("{} times in {} checks", grouped(broken), grouped(checked)))
        }
    }
}

/// With commas between the thousands.
pub(super) fn grouped(number: u64) -> String {
    match number {
        ..1000 => number.to_string(),
        _ => format!("{},{:03}", grouped(number / 1000), number % 1000),
    }
}
