//! Two sets of reports side by side, and what differs by more than their own scatter.

use std::fmt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde_json::Value;

/// Fewer runs say too little of their scatter.
const LEAST_RUNS: usize = 3;
/// A report's percentiles are only so exact.
const RESOLUTION: f64 = 0.02;

/// The figures, as keys of the report. `*` stands for each key or place.
const FIGURES: [(&str, Aim); 28] = [
    ("promises.*.broken", Aim::Zero),
    ("messages.offered", Aim::Any),
    ("messages.delivered_per_s", Aim::More),
    ("messages.lost", Aim::Zero),
    ("messages.duplicated", Aim::Zero),
    ("messages.corrupted", Aim::Zero),
    ("messages.refused", Aim::Zero),
    ("messages.unknown", Aim::Zero),
    ("messages.resent", Aim::Less),
    ("messages.wire_bytes_each", Aim::Less),
    ("delay_ms.p50", Aim::Less),
    ("delay_ms.p99", Aim::Less),
    ("delay_ms.p999", Aim::Less),
    ("delay_ms.max", Aim::Less),
    ("events.*.worst_delay_ms", Aim::Less),
    ("events.*.moved_off_ms", Aim::Less),
    ("events.*.excluded_ms", Aim::Less),
    ("events.*.recovered_ms", Aim::Less),
    ("harm.*.over_1s", Aim::Zero),
    ("harm.*.through_percent", Aim::More),
    ("harm.calm_after_ms", Aim::Less),
    ("lookups.unanswered", Aim::Zero),
    ("lookups.p99_ms", Aim::Less),
    ("control.signatures_made", Aim::Less),
    ("cost.cores", Aim::Less),
    ("cost.idle_cores", Aim::Less),
    ("cost.memory_mib", Aim::Less),
    ("ready_s", Aim::Less),
];
/// Reports in which these differ are of different scenarios.
const SCENARIO: [&str; 6] =
    ["size.networks", "size.links", "size.endpoints", "duration_s", "events.*.do", "events.*.at_s"];

#[derive(Clone, Copy, PartialEq)]
enum Aim {
    Less,
    More,
    /// As `Less`, but the first one is a change, whatever the scatter.
    Zero,
    Any,
}

/// The reports of one build or setting, with their files.
pub struct Runs(Vec<(PathBuf, Value)>);

/// How the second set differs from the first.
#[derive(Debug, Serialize)]
pub struct Comparison {
    /// How many reports each has.
    pub runs: [usize; 2],
    /// The least and the most messages that a run was offered, if chance does not explain that difference.
    pub unequal_loads: Option<[f64; 2]>,
    /// Those that are 0 in every run are left out.
    pub figures: Vec<Figure>,
}

/// One figure in both sets.
#[derive(Debug, Serialize)]
pub struct Figure {
    /// Its key in a report.
    pub key: String,
    /// In each run of the first set that has it, ascending.
    pub a: Vec<f64>,
    /// The same for the second.
    pub b: Vec<f64>,
    /// What the second is, if they differ by more than their scatter.
    pub change: Option<Change>,
}

/// Which way a figure has moved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
#[allow(missing_docs)]
pub enum Change {
    Better,
    Worse,
}

impl Runs {
    /// One report, or all `*.json` in a folder.
    pub fn load(path: &Path) -> Result<Runs> {
        let name = || path.display().to_string();
        let mut files = vec![path.to_owned()];
        if path.is_dir() {
            let entries = path.read_dir().with_context(name)?.map(|it| it.map(|it| it.path()));
            files = entries.collect::<Result<_, _>>().with_context(name)?;
            files.retain(|file| file.extension().is_some_and(|it| it == "json"));
            files.sort();
        }
        ensure!(!files.is_empty(), "{} has no report; their names end in .json", name());
        let read = |file: PathBuf| {
            let report: Value =
                serde_json::from_str(&crate::input::read(&file)?).unwrap_or_default();
            let name = file.display();
            ensure!(
                report["promises_held"].is_boolean() && report["messages"].is_object(),
                "{name} is no report; `tessa lab run --report FILE` writes one"
            );
            ensure!(
                report["missing"].is_null(),
                "{name} lacks a machine, so its figures are too low"
            );
            Ok((file, report))
        };
        files.into_iter().map(read).collect::<Result<_>>().map(Runs)
    }

    fn values(&self, key: &str) -> Vec<f64> {
        let found = self.0.iter().flat_map(|(_, report)| find(report, key));
        let mut values = Vec::from_iter(found.filter_map(|(_, value)| value.as_f64()));
        values.sort_by(f64::total_cmp);
        values
    }
}

/// The values that `pattern` matches, with their keys.
fn find<'a>(report: &'a Value, pattern: &str) -> Vec<(String, &'a Value)> {
    let step = |found: Vec<(String, &'a Value)>, wanted: &str| {
        let children = found.into_iter().flat_map(|(key, value)| {
            let named =
                value.as_object().into_iter().flatten().map(|(name, it)| (name.clone(), it));
            let listed = value.as_array().into_iter().flatten().enumerate();
            let all = named.chain(listed.map(|(place, it)| (place.to_string(), it)));
            all.filter(|(name, _)| wanted == "*" || name == wanted)
                .map(move |(name, it)| (format!("{key}.{name}").trim_start_matches('.').into(), it))
        });
        children.collect()
    };
    pattern.split('.').fold(vec![(String::new(), report)], step)
}

impl Comparison {
    /// Fails unless all reports are of one scenario.
    pub fn of(a: &Runs, b: &Runs) -> Result<Comparison> {
        let (all, (first_file, first)) = (a.0.iter().chain(&b.0), &a.0[0]);
        for ((file, report), key) in all.clone().flat_map(|it| SCENARIO.map(|key| (it, key))) {
            let [ours, theirs] = [first, report].map(|it| {
                Vec::from_iter(find(it, key).iter().map(|it| it.1.to_string())).join(", ")
            });
            ensure!(
                ours == theirs,
                "{} and {} are of different scenarios: {key} is [{ours}] and [{theirs}]",
                first_file.display(),
                file.display()
            );
        }
        let mut figures = Vec::<Figure>::new();
        for (pattern, aim) in FIGURES {
            for (key, _) in all.clone().flat_map(|(_, report)| find(report, pattern)) {
                let (a, b) = (a.values(&key), b.values(&key));
                if a.iter().chain(&b).any(|it| *it != 0.0) && figures.iter().all(|it| it.key != key)
                {
                    figures.push(Figure { key, change: change(&a, &b, aim), a, b });
                }
            }
        }
        let offered = all.filter_map(|(_, report)| report["messages"]["offered"].as_f64());
        let unequal_loads = unequal(&Vec::from_iter(offered));
        Ok(Comparison { runs: [a.0.len(), b.0.len()], unequal_loads, figures })
    }

    /// How many figures have moved that way.
    pub fn count(&self, change: Change) -> usize {
        self.figures.iter().filter(|it| it.change == Some(change)).count()
    }
}

/// Nine in ten pairs of runs must differ the way that the medians do, and those by two standard deviations of
/// the first set. The second's scatter is no excuse, or a build that is erratic as well as slow would pass.
fn change(a: &[f64], b: &[f64], aim: Aim) -> Option<Change> {
    let ([_, a_median, a_most], [_, b_median, b_most]) = (spread(a)?, spread(b)?);
    if aim == Aim::Zero && a_most == 0.0 {
        return (b_most > 0.0).then_some(Change::Worse);
    }
    if aim == Aim::Any || a.len().min(b.len()) < LEAST_RUNS {
        return None;
    }
    let (rise, mean) = (b_median - a_median, a.iter().sum::<f64>() / a.len() as f64);
    let variance = a.iter().map(|it| (it - mean).powi(2)).sum::<f64>() / (a.len() - 1) as f64;
    let pairs = a.iter().flat_map(|a| b.iter().map(move |b| b - a));
    let is_clear = 10 * pairs.filter(|it| it * rise > 0.0).count() >= 9 * a.len() * b.len()
        && rise.abs() > (2.0 * variance.sqrt()).max(RESOLUTION * a_median);
    is_clear.then_some(if (rise > 0.0) != (aim == Aim::More) {
        Change::Worse
    } else {
        Change::Better
    })
}

/// The least and the most of some Poisson counts, if they are over four standard deviations of their difference apart.
fn unequal(counts: &[f64]) -> Option<[f64; 2]> {
    let [least, most] = [f64::min, f64::max].map(|pick| counts.iter().copied().reduce(pick));
    let (least, most) = least.zip(most)?;
    (most - least > (4.0 * (least + most).sqrt()).max(RESOLUTION * least)).then_some([least, most])
}

/// The least, the median and the most of values that ascend.
fn spread(values: &[f64]) -> Option<[f64; 3]> {
    let (least, most, count) = (*values.first()?, *values.last()?, values.len());
    Some([least, f64::midpoint(values[(count - 1) / 2], values[count / 2]), most])
}

impl fmt::Display for Comparison {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let number = |it: f64| if it < 100.0 { (it * 100.0).round() / 100.0 } else { it.round() };
        let cell = |values: &[f64]| match spread(values).map(|it| it.map(number)) {
            Some([least, median, most]) if least < most => format!("{median} ({least} to {most})"),
            Some([_, median, _]) => median.to_string(),
            None => "-".to_owned(),
        };
        let [a, b] = self.runs;
        let mut rows = vec![[String::new(), format!("A, of {a}"), format!("B, of {b}"), "".into()]];
        for Figure { key, a, b, change } in &self.figures {
            let mark = change.map_or("", |it| if it == Change::Worse { "WORSE" } else { "better" });
            rows.push([key.clone(), cell(a), cell(b), mark.to_owned()]);
        }
        let [one, two, three] =
            [0, 1, 2].map(|at| rows.iter().map(|row| row[at].len()).max().unwrap_or(0));
        for [key, a, b, mark] in rows {
            writeln!(f, "{}", format!("{key:one$}  {a:two$}  {b:three$}  {mark}").trim_end())?;
        }
        let [worse, better] = [Change::Worse, Change::Better].map(|it| self.count(it));
        writeln!(f, "\nIn B, {worse} worse and {better} better.")?;
        if let Some([least, most]) = self.unequal_loads {
            writeln!(f, "UNEQUAL LOADS: the runs were offered from {least} to {most} messages.")?;
        }
        if a.min(b) < LEAST_RUNS {
            writeln!(f, "Only new failures are marked. The rest needs {LEAST_RUNS} runs of each.")?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::Change::{Better, Worse};
    use super::*;

    #[test]
    fn only_what_differs_by_more_than_the_scatter_is_marked() {
        let usual = [330.0, 424.0, 432.0];
        let cases: [(&[f64], &[f64], Aim, _); 9] = [
            (&usual, &[387.0, 499.0, 515.0], Aim::Less, None),
            (&usual, &[433.0, 440.0, 450.0], Aim::Less, None),
            (&usual, &[600.0, 610.0, 5000.0], Aim::Less, Some(Worse)),
            (&usual, &[600.0, 610.0, 700.0], Aim::More, Some(Better)),
            (&usual, &[600.0, 610.0, 700.0], Aim::Any, None),
            (&usual, &[600.0, 610.0], Aim::Less, None),
            (&[100.0; 3], &[101.0; 3], Aim::Less, None),
            (&[0.0], &[0.0, 0.0, 1.0], Aim::Zero, Some(Worse)),
            (&[0.0, 0.0, 5.0], &[0.0, 0.0, 9.0], Aim::Zero, None),
        ];
        for (a, b, aim, expected) in cases {
            assert_eq!(change(a, b, aim), expected, "{a:?}, {b:?}");
        }
    }

    #[test]
    fn runs_at_different_rates_are_named_and_those_at_one_rate_are_not() {
        let warns = |a: &[u64], b: &[u64]| {
            let run = |offered: &u64| ("r".into(), json!({"messages": {"offered": offered}}));
            let [a, b] = [a, b].map(|it| Runs(it.iter().map(run).collect()));
            Comparison::of(&a, &b).unwrap().to_string().contains("UNEQUAL LOADS")
        };
        assert!(warns(&[15_000], &[16_500]));
        assert!(warns(&[15_000, 30_000], &[15_000, 30_000]));
        assert!(!warns(&[14_800, 15_100], &[15_250]) && !warns(&[80], &[120]));
    }

    #[test]
    fn a_figure_that_only_some_runs_have_is_shown() {
        let runs = |moved: Value| {
            Runs(vec![("r".into(), json!({"events": [{"do": "cut"}, {"moved_off_ms": moved}]}))])
        };
        let text = Comparison::of(&runs(Value::Null), &runs(12.5.into())).unwrap().to_string();
        assert!(text.contains("events.1.moved_off_ms  -        12.5\n"), "{text}");
    }
}
