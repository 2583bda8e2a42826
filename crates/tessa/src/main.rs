//! The `tessa` command line. Each command's arguments and output are in `commands/`.

mod commands;
mod init;

use std::process::ExitCode;

use clap::Parser;
use nix::sys::signal::{SigHandler, SigSet, Signal, signal};

/// A SCION-compatible, path-aware network for settlement messages.
#[derive(Parser)]
#[command(name = "tessa", version = concat!(env!("CARGO_PKG_VERSION"), " (", env!("TESSA_COMMIT"), ")"))]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
}

#[global_allocator]
static HEAP: tessa_ops::Heap = tessa_ops::Heap;

#[expect(unsafe_code)]
fn main() -> ExitCode {
    // Held back until the command is known.
    let hangup = SigSet::from(Signal::SIGHUP);
    _ = hangup.thread_block();
    if let Err(error) = init::step_aside() {
        tessa_ops::note!("tessa: cannot run as process 1: {error}");
        tessa_ops::flush_logs();
        return ExitCode::from(2);
    }
    // Every thread inherits this, so a file at the limit on its size fails like a full disk.
    _ = SigSet::from(Signal::SIGXFSZ).thread_block();
    tessa_ops::Build { version: env!("CARGO_PKG_VERSION"), commit: env!("TESSA_COMMIT") }.declare();
    let command = Cli::parse().command;
    if command.reloads() {
        // Each catches it before it reads a file, so until then there is nothing to reload.
        // SAFETY: no handler is installed or replaced.
        _ = unsafe { signal(Signal::SIGHUP, SigHandler::SigIgn) };
    }
    _ = hangup.thread_unblock();
    let code = command.run().unwrap_or_else(|error| {
        tessa_ops::note!("tessa: {error:#}");
        ExitCode::from(2)
    });
    tessa_ops::flush_logs();
    code
}
