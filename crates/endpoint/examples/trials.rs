//! Plays seeded failover runs in virtual time, and sums up each kind of trouble.
//!
//! `cargo run --release -p tessa-endpoint --example trials -- FIRST_SEED SEEDS [KIND]`
//!
//! With one seed, it shows each step that the senders take.

#![allow(clippy::print_stdout)]

use std::error::Error;
use std::ops::Range;
use std::thread;

use tessa_endpoint::sim::{Trial, Trouble, trial_of};

/// So many of a kind's broken promises are shown.
const SHOWN: usize = 8;

fn main() -> Result<(), Box<dyn Error>> {
    let mut args = std::env::args().skip(1);
    let first: u64 = args.next().ok_or("from which seed?")?.parse()?;
    let count: u64 = args.next().ok_or("how many seeds?")?.parse()?;
    let only = args.next();
    if count == 1 {
        tracing_subscriber::fmt()
            .without_time()
            .with_target(false)
            .with_max_level(tracing::Level::TRACE)
            .init();
    }
    let is_wanted = |kind: &Trouble| only.as_ref().is_none_or(|only| *only == format!("{kind:?}"));
    let mut any_broke = false;
    for kind in Trouble::ALL.into_iter().filter(is_wanted) {
        let runs = play(kind, first..first + count)?;
        let mut delays: Vec<_> = runs.iter().flatten().map(|run| run.worst_delay).collect();
        delays.sort_unstable();
        let [median, p99, most] = [50, 99, 100].map(|share| {
            delays.get(delays.len().saturating_sub(1) * share / 100).map_or(0, |it| it.as_millis())
        });
        let sum =
            |count: fn(&Trial) -> usize| runs.iter().flatten().map(count).sum::<usize>() as f64;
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
        any_broke |= broken > 0;
    }
    if any_broke { Err("a promise broke".into()) } else { Ok(()) }
}

/// Plays the `seeds` on all cores.
fn play(kind: Trouble, seeds: Range<u64>) -> Result<Vec<Result<Trial, String>>, Box<dyn Error>> {
    let (cores, end) = (thread::available_parallelism()?.get(), seeds.end);
    let share = move |first| {
        (first..end).step_by(cores).map(|seed| trial_of(kind, seed)).collect::<Vec<_>>()
    };
    let threads: Vec<_> =
        seeds.take(cores).map(|first| thread::spawn(move || share(first))).collect();
    let mut runs = Vec::new();
    for thread in threads {
        runs.extend(thread.join().map_err(|_| "a run panicked")?);
    }
    Ok(runs)
}
