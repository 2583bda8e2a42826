//! `tessa doctor`: names what is wrong with a member.

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use serde_json::json;
use tessa_doctor::{Cause, Finding};

#[derive(clap::Args)]
pub struct Args {
    /// The member's folder.
    #[arg(long, value_name = "NETDIR")]
    net: PathBuf,
    /// Print the findings as JSON.
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let mut findings = tessa_doctor::examine(&args.net)?;
    for error in super::pki::examine(&args.net) {
        let said = error.to_string();
        let (detail, fix) = said.split_once("; ").unwrap_or((&said, "copy that file again"));
        if findings.iter().all(|it| !it.detail.starts_with(detail)) {
            let (detail, fix) = (detail.to_owned(), fix.to_owned());
            findings.insert(0, Finding { cause: Cause::BadFolder, detail, fix });
        }
    }
    let healthy = findings.iter().all(|finding| finding.cause == Cause::Note);
    let mut out = tessa_ops::stdout();
    if args.json {
        writeln!(out, "{:#}", json!({"healthy": healthy, "findings": findings}))?;
    } else {
        for finding in &findings {
            writeln!(out, "{}: {}\n    fix: {}", finding.cause, finding.detail, finding.fix)?;
        }
        if healthy {
            writeln!(out, "No fault found.")?;
        }
    }
    Ok(if healthy { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
