//! One module per command.

use std::process::ExitCode;

#[derive(clap::Subcommand)]
pub enum Command {}

impl Command {
    /// An error means bad input or no start, and becomes exit code 2.
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {}
    }
}
