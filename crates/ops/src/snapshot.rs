//! A daemon's state at one moment.

use std::collections::BTreeMap;
use std::fmt::{self, Write};
use std::sync::Arc;

use serde_json::{Map, Value};

use crate::{Build, Histogram};

/// Each metric's name and help text, one a line.
const HELP: &str = include_str!("metrics.txt");

/// Metrics, alarms and status, gathered when an operator asks.
#[derive(Clone, Debug, Default)]
pub struct Snapshot {
    families: BTreeMap<&'static str, Family>,
    alarms: Vec<String>,
    status: Map<String, Value>,
    later: Vec<Later>,
}

/// A key of the status, and what makes its value.
#[derive(Clone)]
struct Later(&'static str, Arc<dyn Fn() -> Value + Send + Sync>);

impl fmt::Debug for Later {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.0)
    }
}

#[derive(Clone, Debug)]
struct Family {
    kind: &'static str,
    samples: String,
}

impl Snapshot {
    /// Adds a count that only grows. Its name ends in `_total`.
    pub fn counter(&mut self, name: &'static str, labels: &[(&str, &str)], value: u64) {
        self.sample("counter", name, labels, value as f64);
    }

    /// Adds a value that goes up and down.
    pub fn gauge(&mut self, name: &'static str, labels: &[(&str, &str)], value: f64) {
        self.sample("gauge", name, labels, value);
    }

    /// Adds a distribution of delays. Its name ends in `_seconds`.
    pub fn histogram(&mut self, name: &'static str, histogram: &Histogram) {
        self.families.insert(name, Family { kind: "histogram", samples: histogram.samples(name) });
    }

    /// Adds something that an operator must see to. Any alarm makes `/health` answer 503.
    pub fn alarm(&mut self, text: impl Into<String>) {
        self.alarms.push(text.into());
    }

    /// Sets one key of the `/status` object.
    pub fn status(&mut self, key: &str, value: impl Into<Value>) {
        self.status.insert(key.to_owned(), value.into());
    }

    /// The same for a value that is dear. It is made only for `/status`, and on the thread that serves that.
    pub fn status_later(
        &mut self,
        key: &'static str,
        make: impl Fn() -> Value + Send + Sync + 'static,
    ) {
        self.later.push(Later(key, Arc::new(make)));
    }

    /// Adds the version and commit of this process.
    pub(crate) fn with_build(mut self) -> Snapshot {
        let Build { version, commit } = Build::this();
        self.gauge("tessa_build_info", &[("version", version), ("commit", commit)], 1.0);
        self.status("version", version);
        self.status("commit", commit);
        self
    }

    /// The alarms raised.
    pub fn alarms(&self) -> &[String] {
        &self.alarms
    }

    /// The metrics in Prometheus's text format.
    pub fn metrics_text(&self) -> String {
        let alarms =
            Family { kind: "gauge", samples: format!("tessa_alarms {}\n", self.alarms.len()) };
        let mut text = String::new();
        for (name, Family { kind, samples }) in
            [(&"tessa_alarms", &alarms)].into_iter().chain(&self.families)
        {
            if let Some(line) = HELP.lines().find(|line| line.split(' ').next() == Some(name)) {
                let _ = writeln!(text, "# HELP {line}");
            }
            let _ = write!(text, "# TYPE {name} {kind}\n{samples}");
        }
        text
    }

    /// The status object, with the alarms under `alarms`.
    pub fn into_status(mut self) -> Value {
        self.status.extend(self.later.iter().map(|Later(key, make)| ((*key).to_owned(), make())));
        self.status.insert("alarms".to_owned(), self.alarms.into());
        Value::Object(self.status)
    }

    fn sample(
        &mut self,
        kind: &'static str,
        name: &'static str,
        labels: &[(&str, &str)],
        value: f64,
    ) {
        let family = self.families.entry(name).or_insert(Family { kind, samples: String::new() });
        let labels: Vec<_> = labels
            .iter()
            .map(|(key, text)| {
                let text = text.replace('\\', "\\\\").replace('"', "\\\"").replace('\n', "\\n");
                format!("{key}=\"{text}\"")
            })
            .collect();
        let _ = if labels.is_empty() {
            writeln!(family.samples, "{name} {value}")
        } else {
            writeln!(family.samples, "{name}{{{}}} {value}", labels.join(","))
        };
    }
}

/// Adds up the samples in `metrics_text` that belong to `series`: a metric's name, alone or
/// with all its labels as they are printed.
pub fn metric_sum(metrics_text: &str, series: &str) -> f64 {
    metrics_text
        .lines()
        .filter_map(|line| line.strip_prefix(series))
        .filter(|rest| rest.starts_with([' ', '{']))
        .filter_map(|rest| rest.rsplit(' ').next()?.parse::<f64>().ok())
        .fold(0.0, |sum, value| sum + value)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_dear_value_is_made_for_the_status_alone() {
        let (mut snapshot, (made, count)) = (Snapshot::default(), std::sync::mpsc::channel());
        snapshot.status_later("dear", move || made.send(()).is_ok().into());
        snapshot.metrics_text();
        assert_eq!(count.try_iter().count(), 0);
        assert_eq!(snapshot.into_status()["dear"], true);
    }

    #[test]
    fn samples_group_by_name_and_labels_stay_text() {
        let mut snapshot = Snapshot::default();
        snapshot.counter("drops_total", &[("reason", "a\"\n")], 2);
        snapshot.gauge("drops_total_age", &[], 0.5);
        snapshot.counter("drops_total", &[("reason", "b")], 3);
        let text = snapshot.metrics_text();
        assert!(
            text.contains("counter\ndrops_total{reason=\"a\\\"\\n\"} 2\ndrops_total{"),
            "{text}"
        );
        assert_eq!(metric_sum(&text, "drops_total"), 5.0);
        assert_eq!(metric_sum(&text, "drops_total{reason=\"b\"}"), 3.0);
    }
}
