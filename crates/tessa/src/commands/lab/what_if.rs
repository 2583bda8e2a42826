//! `tessa lab what-if`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use tessa_lab::what_if::{self, Question};
use tessa_wire::IsdAs;

use super::workloads;
use crate::commands::lookup::read_policy;
use crate::commands::print;

#[derive(clap::Args)]
pub struct Args {
    /// A .topo file, a scenario with its policies, or a workload from `tessa lab list`.
    #[arg(value_name = "TOPOLOGY_OR_SCENARIO")]
    file: PathBuf,
    /// What fails, all at once: links (1-ff00:0:110#2), routers (1-ff00:0:110/router-A, with * for any
    /// text), members (1-ff00:0:110) and domains (1-0).
    #[arg(long, value_name = "LIST", value_delimiter = ',')]
    fail: Vec<String>,
    /// Count only these senders: members or domains.
    #[arg(long, value_name = "LIST", value_delimiter = ',')]
    from: Vec<IsdAs>,
    /// Count only these receivers.
    #[arg(long, value_name = "LIST", value_delimiter = ',')]
    to: Vec<IsdAs>,
    /// Give every sender this policy, in place of the scenario's.
    #[arg(long, value_name = "FILE")]
    policy: Option<PathBuf>,
    /// How many of the worst single failures to list.
    #[arg(long, value_name = "N", default_value_t = 10)]
    top: usize,
    /// Print JSON, which lists every pair.
    #[arg(long)]
    json: bool,
}

pub fn run(Args { file, fail, from, to, policy, top, json }: Args) -> Result<ExitCode> {
    let scenario = workloads::find(&file)?.either()?;
    let policy = policy.map(|file| read_policy(Some(&file))).transpose()?;
    let answer = what_if::answer(&scenario, &Question { fail, from, to, policy, top })?;
    print(&if json { serde_json::to_string(&answer)? + "\n" } else { answer.to_string() })?;
    let is_hurt = answer.cut_off.count + answer.undecided.count > 0;
    Ok(if is_hurt { ExitCode::FAILURE } else { ExitCode::SUCCESS })
}
