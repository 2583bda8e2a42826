//! `tessa lab compare`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use tessa_lab::compare::{Change, Comparison, Runs};

use crate::commands::print;

#[derive(clap::Args)]
pub struct Args {
    /// The runs to compare with: a folder of reports from `tessa lab run --report`, or one report.
    a: PathBuf,
    /// The runs to judge.
    b: PathBuf,
    /// Print JSON.
    #[arg(long)]
    json: bool,
}

pub fn run(Args { a, b, json }: Args) -> Result<ExitCode> {
    let comparison = Comparison::of(&Runs::load(&a)?, &Runs::load(&b)?)?;
    print(&if json { serde_json::to_string(&comparison)? + "\n" } else { comparison.to_string() })?;
    Ok(if comparison.count(Change::Worse) > 0 { ExitCode::FAILURE } else { ExitCode::SUCCESS })
}
