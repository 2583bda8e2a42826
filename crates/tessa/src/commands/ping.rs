//! `tessa ping`: echo requests over one path.

use std::io::Write;
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tessa_clock::Clock;
use tessa_config::Member;
use tessa_endpoint::{Answer, Pinger};
use tessa_wire::{IsdAs, ScionAddr};

use super::lookup::{self, USUAL_PATHS, USUAL_TIMEOUT_S, read_policy};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// Requests to send.
    #[arg(long, short, default_value_t = 4, value_parser = clap::value_parser!(u32).range(1..))]
    count: u32,
    /// Time between requests.
    #[arg(long, default_value = "1s", value_parser = tessa_clock::parse_duration)]
    interval: Duration,
    /// Bytes of data in each.
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u16).range(..=64_000))]
    size: u16,
}

/// What `ping` and `traceroute` test.
#[derive(clap::Args)]
pub struct Target {
    /// A network such as 1-ff00:0:110, whose router answers; or ISD-AS,IP for a host that runs
    /// SCION's echo service.
    #[arg(value_parser = destination)]
    dst: ScionAddr,
    /// This member's folder.
    #[arg(long, value_name = "NETDIR")]
    net: PathBuf,
    /// Use only paths that this policy allows.
    #[arg(long, value_name = "FILE")]
    policy: Option<PathBuf>,
    /// Which path, as `tessa paths` numbers them.
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=USUAL_PATHS.into()))]
    path: u16,
    /// How long to wait for each answer.
    #[arg(long, default_value = "2s", value_parser = tessa_clock::parse_duration)]
    pub timeout: Duration,
}

/// Exits with 1 if there is no path, or no request was answered.
pub fn run(args: Args) -> Result<ExitCode> {
    let Some(mut pinger) = args.target.open()? else { return Ok(ExitCode::FAILURE) };
    let (mut out, mut round_trips) = (tessa_ops::stdout(), Vec::new());
    for number in 1..=args.count {
        let began = Instant::now();
        let answer = pinger.ping(args.size.into(), args.target.timeout)?;
        writeln!(out, "{number:>3}  {}", describe(answer))?;
        if let Answer::Echo(round_trip) = answer {
            round_trips.push(round_trip);
        }
        if number < args.count {
            std::thread::sleep(args.interval.saturating_sub(began.elapsed()));
        }
    }
    round_trips.sort();
    write!(out, "{} of {} answered", round_trips.len(), args.count)?;
    if let (Some(least), Some(most)) = (round_trips.first(), round_trips.last()) {
        let median = round_trips[round_trips.len() / 2];
        write!(out, "; least {least:.2?}, median {median:.2?}, most {most:.2?}")?;
    }
    writeln!(out)?;
    Ok(if round_trips.is_empty() { ExitCode::FAILURE } else { ExitCode::SUCCESS })
}

impl Target {
    /// Finds the path and prints it, or says why there is none.
    pub fn open(&self) -> Result<Option<Pinger>> {
        let (policy, dst) = (read_policy(self.policy.as_deref())?, self.dst.isd_as);
        let (member, clock) = (Member::load(&self.net)?, Clock::system());
        ensure!(dst != member.topology.isd_as, "{dst} is this network; name another");
        let mut client = lookup::client(&member, USUAL_PATHS, false, &clock)?;
        let timeout = Duration::from_secs(USUAL_TIMEOUT_S.into());
        let paths = match client.find(dst, &policy, &clock, timeout) {
            Ok(found) => found.paths,
            Err(why) => {
                tessa_ops::note!("tessa: {why}");
                return Ok(None);
            }
        };
        let path = (paths.get(usize::from(self.path) - 1)).with_context(|| {
            format!("--path is {}, but there are {} paths", self.path, paths.len())
        })?;
        writeln!(tessa_ops::stdout(), "To {dst} over {path}")?;
        Ok(Some(Pinger::open(&member, self.dst, path)?))
    }
}

/// One answer, for people.
pub fn describe(answer: Answer) -> String {
    match answer {
        Answer::Echo(round_trip) => format!("{round_trip:.2?}"),
        Answer::Interface(isd_as, id, round_trip) => format!("{isd_as}#{id}  {round_trip:.2?}"),
        Answer::Error(isd_as, error) => format!("{isd_as} says: {error}"),
        Answer::Silence => "no answer".to_owned(),
    }
}

fn destination(text: &str) -> Result<ScionAddr> {
    let (network, host) = text.split_once(',').map_or((text, None), |(a, b)| (a, Some(b)));
    let isd_as: IsdAs = network.parse()?;
    ensure!(!isd_as.is_wildcard(), "{isd_as} is a wildcard; name one network");
    let Some(host) = host else { return Ok(ScionAddr::control(isd_as, 0)) };
    let ip: IpAddr = (host.trim_matches(['[', ']']).parse())
        .with_context(|| format!("{host:?} is not an IP address; leave out any port"))?;
    Ok(ScionAddr::new(isd_as, SocketAddr::new(ip, 0)))
}
