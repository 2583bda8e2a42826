//! `tessa router`: one of a member's border routers.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::thread;
use std::time::Duration;

use tessa_clock::{Clock, Wall};
use tessa_config::Member;

use super::pki::{Standing, check_router};

/// How often a router asks again while no replica has answered since its start.
const ASK_AGAIN: Duration = Duration::from_secs(1);
/// And from then on: a replica may hear of a lost replacement whenever a link returns. It is less than a revocation may take.
const ASK_EVERY: Duration = Duration::from_secs(4);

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
    let start = Clock::system().now().wall;
    let is_answered = match check_router(&args.net, start)? {
        Standing::Current => true,
        Standing::Unanswered => false,
        Standing::Behind(why) | Standing::Restored(why) => anyhow::bail!(why),
    };
    let net = args.net.clone();
    thread::Builder::new().name("standing".into()).spawn(move || {
        if let Some(why) = await_refusal(&net, start, is_answered) {
            tessa_ops::note!("tessa: {why}");
            tessa_ops::flush_logs();
            std::process::exit(2);
        }
    })?;
    tessa_router::run(Member::load(&args.net)?, &args.name, Clock::system(), reloader, None)?;
    Ok(ExitCode::SUCCESS)
}

/// Waits for an answer that would have refused the router's start. It forwards meanwhile.
fn await_refusal(net: &Path, start: Wall, mut is_answered: bool) -> Option<String> {
    loop {
        thread::sleep(if is_answered { ASK_EVERY } else { ASK_AGAIN });
        match check_router(net, start) {
            Ok(Standing::Current) => is_answered = true,
            // That replica has only been reloaded first, so the operator has the later acts.
            Ok(Standing::Behind(_)) if is_answered => return None,
            Ok(Standing::Behind(why) | Standing::Restored(why)) => return Some(why),
            // A folder cannot be read while an export is being copied into it.
            Ok(Standing::Unanswered) | Err(_) => {}
        }
    }
}
