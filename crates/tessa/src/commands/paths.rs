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
use super::probe::{self, Probed};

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
    /// Test each path with so many requests, 100 by default, and give its state, round trip and loss.
    #[arg(long, value_name = "COUNT", num_args = 0..=1, require_equals = true, default_missing_value = "100", value_parser = clap::value_parser!(u16).range(1..=10_000))]
    probe: Option<u16>,
    /// Seconds to wait for path servers that are busy or silent.
    #[arg(long, default_value_t = USUAL_TIMEOUT_S, value_name = "SECONDS")]
    timeout: u16,
}

/// Exits with 1 if there is no path, or none answers its probes.
pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    ensure!(!args.dst.is_wildcard(), "{} is a wildcard; name one network", args.dst);
    let policy = read_policy(args.policy.as_deref())?;
    let (member, clock) = (Member::load(&args.net)?, Clock::system());
    let is_own = args.dst == member.topology.isd_as;
    ensure!(args.probe.is_none() || !is_own, "{} is this network; probe another", args.dst);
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
    let probed = args.probe.map(|count| probe::all(&member, args.dst, paths, count));
    let probed = probed.transpose()?.unwrap_or_default();
    let output = if args.json {
        format!("{:#}\n", to_json((paths, &probed), is_partial, &rejected, &member.topology))
    } else {
        to_text((paths, &probed), is_partial, &rejected)
    };
    super::print(&output)?;
    if let Err(why) = found {
        tessa_ops::note!("tessa: {why}");
        return Ok(ExitCode::FAILURE);
    }
    if args.probe.is_some() && !probed.iter().any(Probed::is_up) {
        tessa_ops::note!("tessa: no path to {} answers", args.dst);
        return Ok(ExitCode::FAILURE);
    }
    Ok(ExitCode::SUCCESS)
}

/// Paths, and what came of probing each, if that was asked for.
type Listing<'a> = (&'a [Path], &'a [Probed]);

fn to_text(
    (paths, probed): Listing<'_>,
    is_partial: bool,
    rejected: &[(&Path, Rejection)],
) -> String {
    let mut lines = Vec::new();
    if !paths.is_empty() {
        let more = if probed.is_empty() { "" } else { Probed::HEADINGS };
        let [number, latency, mtu, expiry] = ["#", "latency", "mtu", "expiry"];
        lines.push(format!("{number:>3}  {more}{latency:>9}  {mtu:>5}  {expiry:20}  hops"));
    }
    for (number, path) in (1..).zip(paths) {
        let (latency, mtu, expiry) = (latency_ms(path), path.mtu(), path.expiry());
        let expiry = if path.hops().len() == 1 { "never".to_owned() } else { expiry.to_string() };
        let probed = probed.get(number - 1);
        let more = probed.map(Probed::columns).unwrap_or_default();
        lines.push(format!("{number:>3}  {more}{latency:>6.1} ms  {mtu:>5}  {expiry:20}  {path}"));
        lines.extend(probed.and_then(Probed::error).map(|error| format!("     {error}")));
    }
    lines.extend(probe::suspects(paths, probed));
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
    (paths, probed): Listing<'_>,
    is_partial: bool,
    rejected: &[(&Path, Rejection)],
    topology: &Topology,
) -> Value {
    let hops = |path: &Path| -> Vec<Value> {
        let hops = path.hops().iter();
        hops.map(|h| json!({"isd_as": h.isd_as, "ingress": h.ingress, "egress": h.egress}))
            .collect()
    };
    let allowed = paths.iter().enumerate().map(|(at, path)| {
        let mut json = json!({
            "hops": hops(path),
            "expiry": path.expiry().to_string(),
            "mtu": path.mtu(),
            "latency_ms": latency_ms(path),
            "next_hop": topology.router_of(path.first_egress()).map(|router| router.internal_addr),
            "raw": hex::encode(path.raw().as_bytes()),
        });
        probed.get(at).into_iter().for_each(|probed| json["probe"] = probed.to_json());
        json
    });
    let rejected =
        rejected.iter().map(|(path, why)| json!({"hops": hops(path), "reason": why.to_string()}));
    let (allowed, rejected) = (allowed.collect::<Vec<_>>(), rejected.collect::<Vec<_>>());
    json!({"paths": allowed, "partial": is_partial, "rejected": rejected})
}

fn latency_ms(path: &Path) -> f64 {
    path.latency().as_micros() as f64 / 1e3
}
