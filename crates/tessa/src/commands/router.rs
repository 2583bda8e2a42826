//! `tessa router`: one of a member's border routers.

use std::path::PathBuf;
use std::process::ExitCode;

use tessa_clock::Clock;
use tessa_config::Member;

#[derive(clap::Args)]
pub struct Args {
    /// The router's name in topology.json, such as router-A.
    name: String,
    /// The member's folder.
    #[arg(long, value_name = "NETDIR")]
    net: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    tessa_ops::init_logs();
    super::pki::check_router(&args.net)?;
    tessa_router::run(Member::load(&args.net)?, &args.name, Clock::system(), None)?;
    Ok(ExitCode::SUCCESS)
}
