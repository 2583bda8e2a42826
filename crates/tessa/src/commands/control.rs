//! `tessa control`: one of a member's control replicas.

use std::path::PathBuf;
use std::process::ExitCode;

use tessa_clock::Clock;

#[derive(clap::Args)]
pub struct Args {
    /// The replica's name under `control_service` in topology.json.
    name: String,
    /// The member's folder.
    #[arg(long, value_name = "NETDIR")]
    net: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    tessa_ops::init_logs();
    tessa_control::run(&args.net, &args.name, Clock::system())?;
    Ok(ExitCode::SUCCESS)
}
