//! `tessa paths`: the verified paths from this network to another.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::ensure;
use serde_json::{Value, json};
use tessa_clock::Clock;
use tessa_config::{Member, Topology};
use tessa_path::{Path, Policy, Rejection};
use tessa_wire::IsdAs;

use super::lookup::{self, USUAL_PATHS, USUAL_TIMEOUT_S, read_policy};

#[derive(clap::Args)]
pub struct Args {
    /// The destination, such as 1-ff00:0:110.
    dst: IsdAs,
    /// This member's folder.
    #[arg(long, value_name = "NETDIR")]
    net: PathBuf,
    /// List only paths that this policy allows, and say why others are rejected.
    #[arg(long, value_name = "FILE")]
    policy: Option<PathBuf>,
    /// Print JSON.
    #[arg(long)]
    json: bool,
    /// The most paths to list.
    #[arg(long, default_value_t = USUAL_PATHS, value_parser = clap::value_parser!(u16).range(1..=2_000))]
    max: u16,
    /// Bypass the path servers' caches. A listing that still rests on them is marked partial.
    #[arg(long)]
    fresh: bool,
    /// Seconds to wait for path servers that are busy or silent.
    #[arg(long, default_value_t = USUAL_TIMEOUT_S, value_name = "SECONDS")]
    timeout: u16,
}

/// Exits with 1 if there is no path.
pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    ensure!(!args.dst.is_wildcard(), "{} is a wildcard; name one network", args.dst);
    let policy = read_policy(args.policy.as_deref())?;
    let (member, clock) = (Member::load(&args.net)?, Clock::system());
    let mut client = lookup::client(&member, args.max, args.fresh, &clock)?;
    let timeout = Duration::from_secs(args.timeout.into());

    let found = client.find(args.dst, &policy, &clock, timeout);
    let worth_asking = policy != Policy::default()
        && !found.as_ref().is_err_and(|e| e.is_transient() && !e.awaits_detour());
    let unfiltered =
        worth_asking.then(|| client.find(args.dst, &Policy::default(), &clock, timeout));
    let unfiltered = unfiltered.and_then(Result::ok).unwrap_or_default().paths;
    let rejected =
        unfiltered.iter().filter_map(|path| Some((path, policy.check(path.hops()).err()?)));
    let rejected: Vec<_> = rejected.collect();

    let (paths, is_partial) = match &found {
        Ok(found) => (&found.paths[..], found.is_partial),
        Err(why) => (&[][..], why.is_transient()),
    };
    let output = if args.json {
        format!("{:#}\n", to_json(paths, is_partial, &rejected, &member.topology))
    } else {
        to_text(paths, is_partial, &rejected)
    };
    super::print(&output)?;
    if let Err(why) = found {
        tessa_ops::note!("tessa: {why}");
        return Ok(ExitCode::FAILURE);
    }
    Ok(ExitCode::SUCCESS)
}

fn to_text(paths: &[Path], is_partial: bool, rejected: &[(&Path, Rejection)]) -> String {
    let mut lines = Vec::new();
    if !paths.is_empty() {
        lines.push(format!("{:>3}  {:>9}  {:>5}  {:20}  hops", "#", "latency", "mtu", "expiry"));
    }
    for (number, path) in (1..).zip(paths) {
        let (latency, mtu, expiry) = (latency_ms(path), path.mtu(), path.expiry());
        let expiry = if path.hops().len() == 1 { "never".to_owned() } else { expiry.to_string() };
        lines.push(format!("{number:>3}  {latency:>6.1} ms  {mtu:>5}  {expiry:20}  {path}"));
    }
    if is_partial && !paths.is_empty() {
        lines.push("Partial: not every source has answered, so paths may be missing.".to_owned());
    }
    if !rejected.is_empty() {
        lines.push("Rejected by the policy:".to_owned());
    }
    lines.extend(rejected.iter().map(|(path, why)| format!("  {path}\n    {why}")));
    lines.iter().map(|line| format!("{line}\n")).collect()
}

fn to_json(
    paths: &[Path],
    is_partial: bool,
    rejected: &[(&Path, Rejection)],
    topology: &Topology,
) -> Value {
    let hops = |path: &Path| -> Vec<Value> {
        let hops = path.hops().iter();
        hops.map(|h| json!({"isd_as": h.isd_as, "ingress": h.ingress, "egress": h.egress}))
            .collect()
    };
    let allowed = paths.iter().map(|path| {
        json!({
            "hops": hops(path),
            "expiry": path.expiry().to_string(),
            "mtu": path.mtu(),
            "latency_ms": latency_ms(path),
            "next_hop": topology.router_of(path.first_egress()).map(|router| router.internal_addr),
            "raw": hex::encode(path.raw().as_bytes()),
        })
    });
    let rejected =
        rejected.iter().map(|(path, why)| json!({"hops": hops(path), "reason": why.to_string()}));
    let (allowed, rejected) = (allowed.collect::<Vec<_>>(), rejected.collect::<Vec<_>>());
    json!({"paths": allowed, "partial": is_partial, "rejected": rejected})
}

fn latency_ms(path: &Path) -> f64 {
    path.latency().as_micros() as f64 / 1e3
}
