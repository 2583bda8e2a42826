//! `tessa lab simulate`.

use std::io::IsTerminal;
use std::num::NonZeroUsize;
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use tessa_lab::sim::{self, Tally};

#[derive(clap::Args)]
pub struct Args {
    /// Run this seed alone, and print its network, its faults and what the nodes log.
    #[arg(long, conflicts_with_all = ["seeds", "from"])]
    seed: Option<u64>,
    /// How many seeds to run.
    #[arg(long, default_value_t = 1_000, value_parser = clap::value_parser!(u64).range(1..))]
    seeds: u64,
    /// The first of them.
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// How many to run at once [default: one per core].
    #[arg(long)]
    threads: Option<NonZeroUsize>,
}

pub fn run(args: Args) -> ExitCode {
    let held = match args.seed {
        Some(seed) => one(seed),
        None => many(&args),
    };
    ExitCode::from(u8::from(!held))
}

fn one(seed: u64) -> bool {
    tessa_ops::print_logs();
    let run = sim::run_seed(seed);
    run.story.iter().for_each(|line| say!("{line}"));
    print_checks(&run.checked);
    run.violations.iter().for_each(|violation| say!("{violation}"));
    say!(
        "Seed {seed} left the trace {:016x} and broke {} checks.",
        run.trace,
        run.violations.len()
    );
    run.violations.is_empty()
}

fn many(args: &Args) -> bool {
    let threads = args
        .threads
        .or_else(|| std::thread::available_parallelism().ok())
        .map_or(1, NonZeroUsize::get);
    let (began, done, shows_progress) =
        (Instant::now(), AtomicU64::new(0), std::io::stderr().is_terminal());
    let batch = sim::run_batch(
        args.from..args.from.saturating_add(args.seeds),
        threads,
        |seed, failure| {
            failure.into_iter().for_each(|failure| say!("seed {seed}: {failure}"));
            let done = done.fetch_add(1, Ordering::Relaxed) + 1;
            if shows_progress {
                tessa_ops::write_note(format_args!("{done} of {}\r", args.seeds));
            }
        },
    );
    print_checks(&batch.checked);
    say!(
        "{} of {} seeds broke a promise, in {:.1?}.",
        batch.failures.len(),
        done.into_inner(),
        began.elapsed()
    );
    if let Some(seed) = batch.failures.keys().next() {
        say!("To see one: tessa lab simulate --seed {seed}");
    }
    batch.failures.is_empty()
}

fn print_checks(checked: &Tally) {
    checked.iter().for_each(|(promise, count)| say!("{promise:<24}{count:>12} checks"));
}
