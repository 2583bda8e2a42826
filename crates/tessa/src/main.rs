//! The `tessa` command line. Each command's arguments and output are in `commands/`.

mod commands;

use std::process::ExitCode;

use clap::Parser;
use nix::sys::signal::{SigSet, Signal};

/// A SCION-compatible, path-aware network for settlement messages.
#[derive(Parser)]
#[command(name = "tessa", version = concat!(env!("CARGO_PKG_VERSION"), " (", env!("TESSA_COMMIT"), ")"))]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
}

#[global_allocator]
static HEAP: tessa_ops::Heap = tessa_ops::Heap;

fn main() -> ExitCode {
    // Every thread inherits this, so a file at the limit on its size fails like a full disk.
    _ = SigSet::from(Signal::SIGXFSZ).thread_block();
    tessa_ops::Build { version: env!("CARGO_PKG_VERSION"), commit: env!("TESSA_COMMIT") }.declare();
    let code = Cli::parse().command.run().unwrap_or_else(|error| {
        tessa_ops::note!("tessa: {error:#}");
        ExitCode::from(2)
    });
    tessa_ops::flush_logs();
    code
}
