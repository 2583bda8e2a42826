//! Plays seeded failover runs in virtual time, and sums up each kind of trouble.
//!
//! `cargo run --release -p tessa-endpoint --example trials -- SEEDS [KIND]`

use std::error::Error;
use std::thread;

use tessa_endpoint::sim::{Trial, Trouble, trial_of};

/// So many of a kind's broken promises are shown.
const SHOWN: usize = 8;

fn main() -> Result<(), Box<dyn Error>> {
    let seeds: u64 = std::env::args().nth(1).ok_or("how many seeds?")?.parse()?;
    let only = std::env::args().nth(2);
    let is_wanted = |kind: &Trouble| only.as_ref().is_none_or(|only| *only == format!("{kind:?}"));
    let mut any_broke = false;
    for kind in Trouble::ALL.into_iter().filter(is_wanted) {
        let runs = play(kind, seeds)?;
        let mut delays: Vec<_> = runs.iter().flatten().map(|run| run.worst_delay).collect();
        delays.sort_unstable();
        let [median, p99, most] =
            [50, 99, 100].map(|share| delays.get(delays.len().saturating_sub(1) * share / 100));
        let broken = runs.len() - delays.len();
        println!("{kind:?}: {broken} broke; worst delay {median:?}, p99 {p99:?}, at most {most:?}");
        for why in runs.iter().filter_map(|run| run.as_ref().err()).take(SHOWN) {
            println!("  {why}");
        }
        any_broke |= broken > 0;
    }
    if any_broke { Err("a promise broke".into()) } else { Ok(()) }
}

/// Plays the first `seeds` on all cores.
fn play(kind: Trouble, seeds: u64) -> Result<Vec<Result<Trial, String>>, Box<dyn Error>> {
    let cores = thread::available_parallelism()?.get();
    let share = move |first| {
        (first..seeds).step_by(cores).map(|seed| trial_of(kind, seed)).collect::<Vec<_>>()
    };
    let threads: Vec<_> =
        (0..cores as u64).map(|first| thread::spawn(move || share(first))).collect();
    let mut runs = Vec::new();
    for thread in threads {
        runs.extend(thread.join().map_err(|_| "a run panicked")?);
    }
    Ok(runs)
}
