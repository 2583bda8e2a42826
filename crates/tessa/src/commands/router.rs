//! `tessa router`: one of a member's border routers.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::thread;
use std::time::Duration;

use tessa_clock::Clock;
use tessa_config::Member;

use super::pki::{Standing, check_router};

/// How often a router asks again while no replica has answered since its start.
const ASK_AGAIN: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    /// The router's name in topology.json, such as router-A.
    name: String,
    /// The member's folder.
    #[arg(long, value_name = "NETDIR")]
    net: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let reloader = tessa_router::Reloader::new()?;
    tessa_ops::init_logs();
    match check_router(&args.net)? {
        Standing::Current => {}
        Standing::Behind(why) => anyhow::bail!(why),
        Standing::Unanswered => {
            let net = args.net.clone();
            thread::Builder::new().name("standing".into()).spawn(move || await_standing(&net))?;
        }
    }
    tessa_router::run(Member::load(&args.net)?, &args.name, Clock::system(), reloader, None)?;
    Ok(ExitCode::SUCCESS)
}

/// The router forwards meanwhile, and ends if the first answer would have refused its start.
fn await_standing(net: &Path) {
    loop {
        thread::sleep(ASK_AGAIN);
        match check_router(net) {
            Ok(Standing::Current) => return,
            Ok(Standing::Behind(why)) => {
                tessa_ops::note!("tessa: {why}");
                tessa_ops::flush_logs();
                std::process::exit(2);
            }
            // A folder cannot be read while an export is being copied into it.
            Ok(Standing::Unanswered) | Err(_) => {}
        }
    }
}
