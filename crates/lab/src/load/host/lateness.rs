//! Tells how much of a late message's or lookup's time its host waited for a processor. No verdict rests on it.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::FileExt;

use tessa_check::history::{Nanos, SECOND};

const READ_EVERY: Nanos = SECOND / 10;
/// What takes longer than this is late.
const LATE: Nanos = SECOND;
const MILLISECOND: Nanos = SECOND / 1_000;

#[derive(Default)]
pub struct Lateness {
    /// The kernel's figures for this thread. Opening them costs more than reading them.
    figures: Option<File>,
    /// At each of these times, how long the thread had waited in all.
    readings: Vec<(Nanos, Nanos)>,
    /// By kind: how many were late, how long they took, and how long the host waited meanwhile.
    late: BTreeMap<&'static str, (u64, Nanos, Nanos)>,
}

impl Lateness {
    /// Asks the kernel, if that is due.
    pub fn keep_up(&mut self, t: Nanos) {
        let (read_at, before) = self.readings.last().copied().unwrap_or_default();
        if t >= read_at + READ_EVERY {
            let waited = self.waited().unwrap_or(before);
            self.readings.push((t, waited));
        }
    }

    /// Something of this `kind` that `began` then has ended at `t`.
    pub fn on_ended(&mut self, kind: &'static str, began: Nanos, t: Nanos) {
        if t > began + LATE {
            let during = &self.readings
                [self.readings.partition_point(|it| it.0 <= began).saturating_sub(1)..];
            let waited =
                during.last().zip(during.first()).map_or(0, |(last, first)| last.1 - first.1);
            let sums = self.late.entry(kind).or_default();
            *sums = (sums.0 + 1, sums.1 + t - began, sums.2 + waited.min(t - began));
        }
    }

    /// The running totals, for the report.
    pub fn details(&self) -> impl Iterator<Item = (String, u64)> {
        let each = self.late.iter().flat_map(|(kind, &(count, took, waited))| {
            [("", count), ("_ms", took / MILLISECOND), ("_processor_wait_ms", waited / MILLISECOND)]
                .map(|(name, total)| (format!("late_{kind}{name}"), total))
        });
        let all = self.readings.last().map_or(0, |it| it.1 / MILLISECOND);
        each.chain([("host_processor_wait_ms".to_owned(), all)])
    }

    fn waited(&mut self) -> Option<Nanos> {
        if self.figures.is_none() {
            self.figures = File::open("/proc/thread-self/schedstat").ok();
        }
        let mut text = [0; 64];
        let len = self.figures.as_ref()?.read_at(&mut text, 0).ok()?;
        crate::measure::nanos_waited(str::from_utf8(&text[..len]).ok()?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_wait_during_a_late_message_is_put_down_to_it() {
        let readings = [(1_000, 500), (2_000, 700), (3_500, 1_600)];
        let readings = readings.map(|(t, waited)| (t * MILLISECOND, waited * MILLISECOND)).into();
        let mut lateness = Lateness { readings, ..Lateness::default() };
        for began in [2_000, 3_000] {
            lateness.on_ended("messages", began * MILLISECOND, 3_500 * MILLISECOND);
        }
        assert_eq!(Vec::from_iter(lateness.details().map(|it| it.1)), [1, 1_500, 900, 1_600]);
    }
}
