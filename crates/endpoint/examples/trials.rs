//! Plays seeded failover runs in virtual time, and sums them up.
//!
//! `cargo run --release -p tessa-endpoint --example trials -- FIRST_SEED SEEDS [WORD]...`
//!
//! | Word | Meaning |
//! | --- | --- |
//! | `workloads`, `troubles` | All that run on real routers; all that run on receipts alone. By default both |
//! | `fleet` | All in which one of many machines is harmed |
//! | A name from those lists | Only those that are named |
//! | `stock` | The workloads' routers are the reference's |
//! | A number | The workloads' meshes are so many times as large |
//! | `hashes` | Prints each run's hash and no figures, to compare two builds. Alone, it plays every kind |
//! | `mixed` | With `hashes`, the runs of mixed use |
//! | `trace` | Shows each step that the senders take |
//!
//! With one seed, it tells the story of each workload's slowest message.

#![allow(clippy::print_stdout)]

use std::collections::BTreeSet;
use std::error::Error;
use std::fmt::Debug;
use std::ops::Range;

use tessa_endpoint::sim::{
    Figure, Figures, Fleet, Kind, Make, Setting, Trial, Trouble, Workload, on_all_cores, trial_of,
};

/// So many of a kind's broken promises are shown.
const SHOWN: usize = 8;

fn main() -> Result<(), Box<dyn Error>> {
    let mut args = std::env::args().skip(1);
    let first: u64 = args.next().ok_or("from which seed?")?.parse()?;
    let count: u64 = args.next().ok_or("how many seeds?")?.parse()?;
    let (mut setting, mut workloads, mut troubles) = (Setting::default(), Vec::new(), Vec::new());
    let (mut shows_hashes, mut kinds) = (false, Vec::new());
    for word in args {
        match word.as_str() {
            "hashes" => shows_hashes = true,
            "mixed" => kinds.push(Kind::Mixed),
            "workloads" => workloads.extend(Workload::ALL),
            "fleet" => workloads.extend(Fleet::ALL.map(Workload::Fleet)),
            "troubles" => troubles.extend(Trouble::ALL),
            "stock" => setting.routers = Make::Stock,
            "trace" => tracing_subscriber::fmt()
                .without_time()
                .with_target(false)
                .with_max_level(tracing::Level::TRACE)
                .init(),
            _ => match (workload_named(&word), named(&Trouble::ALL, &word)) {
                (Some(workload), _) => workloads.push(workload),
                (_, Some(trouble)) => troubles.push(trouble),
                _ => setting.size = word.parse().map_err(|_| format!("{word} means nothing"))?,
            },
        }
    }
    let seeds = first..first + count;
    if shows_hashes {
        kinds.extend(workloads.iter().map(|&it| Kind::Workload(it, setting.routers)));
        kinds.extend(troubles.iter().copied().map(Kind::Trouble));
        show_hashes(if kinds.is_empty() { Kind::all() } else { kinds }, seeds);
        return Ok(());
    }
    if workloads.is_empty() && troubles.is_empty() {
        (workloads, troubles) = (Workload::ALL.into(), Trouble::ALL.into());
    }
    let mut broken = show_workloads(&workloads, setting, seeds.clone());
    broken += troubles.into_iter().map(|it| show_trouble(it, seeds.clone())).sum::<usize>();
    if broken > 0 { Err("a promise broke".into()) } else { Ok(()) }
}

fn workload_named(word: &str) -> Option<Workload> {
    named(&Workload::ALL, word).or(named(&Fleet::ALL, word).map(Workload::Fleet))
}

fn named<T: Copy + Debug>(all: &[T], word: &str) -> Option<T> {
    all.iter().copied().find(|it| format!("{it:?}") == word)
}

fn show_hashes(kinds: Vec<Kind>, seeds: Range<u64>) {
    let jobs = kinds.into_iter().flat_map(|it| seeds.clone().map(move |seed| (it, seed)));
    let line = |&(kind, seed): &(Kind, u64)| format!("{kind} {seed} {:016x}", kind.hash(seed));
    on_all_cores(&Vec::from_iter(jobs), line).iter().for_each(|line| println!("{line}"));
}

/// Prints a row for each. Returns the number of runs with an untrue outcome.
fn show_workloads(workloads: &[Workload], setting: Setting, seeds: Range<u64>) -> usize {
    if workloads.is_empty() || seeds.is_empty() {
        return 0;
    }
    let jobs = workloads.iter().flat_map(|&it| seeds.clone().map(move |seed| (it, seed)));
    let runs = on_all_cores(&Vec::from_iter(jobs), |&(it, seed)| it.play(setting, seed));
    println!(
        "The median and the worst of the seeds. The worst misses its target where a ! follows.\n"
    );
    let figures = BTreeSet::from_iter(runs.iter().flatten().flat_map(|it| it.values.keys()));
    let row = |name: &str, cell: &dyn Fn(Figure) -> String| {
        println!("| {name} | {} |", Vec::from_iter(figures.iter().map(|it| cell(**it))).join(" | "))
    };
    row("Workload", &|it| format!("{it:?}"));
    row("---", &|_| "---".into());
    for (workload, runs) in workloads.iter().zip(runs.chunks(seeds.clone().count())) {
        row(&format!("{workload:?}"), &|it| cell(it, *workload, runs));
    }
    if seeds.count() == 1 {
        runs.iter().flatten().for_each(|run| println!("\n{}", run.slowest));
    }
    runs.iter().filter_map(|run| run.as_ref().err()).inspect(|why| println!("{why}")).count()
}

fn cell(figure: Figure, workload: Workload, runs: &[Result<Figures, String>]) -> String {
    let mut values = Vec::from_iter(runs.iter().flatten().filter_map(|it| it.values.get(&figure)));
    values.sort_by(|a, b| figure.is_worse(**a, **b).cmp(&figure.is_worse(**b, **a)));
    let Some(worst) = values.last() else { return String::new() };
    let mut misses = runs.iter().flatten().flat_map(|it| it.misses(&workload.targets()));
    let mark = if misses.any(|it| it.0 == figure) { "!" } else { "" };
    let digits = usize::from([Figure::Repeats, Figure::Probes].contains(&figure));
    format!("{:.digits$}; {worst:.digits$}{mark}", values[values.len() / 2])
}

/// Prints a line. Returns the number of runs that broke a promise.
fn show_trouble(kind: Trouble, seeds: Range<u64>) -> usize {
    let runs = on_all_cores(&Vec::from_iter(seeds), |&seed| trial_of(kind, seed));
    let mut delays: Vec<_> = runs.iter().flatten().map(|run| run.worst_delay).collect();
    delays.sort_unstable();
    let [median, p99, most] = [50, 99, 100].map(|share| {
        delays.get(delays.len().saturating_sub(1) * share / 100).map_or(0, |it| it.as_millis())
    });
    let sum = |count: fn(&Trial) -> usize| runs.iter().flatten().map(count).sum::<usize>() as f64;
    let [resent, probes] =
        [sum(|it| it.resent), sum(|it| it.probes)].map(|it| 100.0 * it / sum(|it| it.messages));
    let broken = runs.len() - delays.len();
    println!(
        "{kind:?}: {broken} broke; worst delay {median} ms, p99 {p99}, at most {most}; \
         {resent:.2} resends and {probes:.1} probes in 100 messages"
    );
    for why in runs.iter().filter_map(|run| run.as_ref().err()).take(SHOWN) {
        println!("  {why}");
    }
    broken
}
