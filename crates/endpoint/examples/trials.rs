//! Plays seeded failover runs in virtual time, and sums up each kind of trouble.
//!
//! `cargo run --release -p tessa-endpoint --example trials -- SEEDS`

use tessa_endpoint::sim::{Trouble, trial_of};

/// So many of a kind's broken promises are shown.
const SHOWN: usize = 8;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let seeds: u64 = std::env::args().nth(1).ok_or("how many seeds?")?.parse()?;
    let kinds = [Trouble::OneLink, Trouble::TwoLinks, Trouble::Machine];
    let play = move |kind| (0..seeds).map(|seed| trial_of(kind, seed)).collect::<Vec<_>>();
    let threads = kinds.map(|kind| std::thread::spawn(move || play(kind)));
    let mut any_broke = false;
    for (kind, thread) in kinds.into_iter().zip(threads) {
        let runs = thread.join().map_err(|_| "a run panicked")?;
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
