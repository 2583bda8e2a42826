//! `tessa gateway --group`: a seat in a group of three.

use std::io::Write;
use std::net::{SocketAddr, TcpListener};
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tessa_gateway::Daemon;
use tessa_gateway::group::{Group, Key, Options, SEATS, Store};
use tessa_gateway::log::{Disk, Setup};

use super::once_free;

#[derive(clap::Args)]
#[command(next_help_heading = "A group of three")]
pub struct GroupArgs {
    /// Take a seat in a group of three gateways that share one log. These are where its seats listen for each other.
    #[arg(long, value_name = "IP:PORT,IP:PORT,IP:PORT", value_parser = seats, requires_all = ["seat", "group_key"], conflicts_with = "new_id")]
    group: Option<[SocketAddr; SEATS]>,
    /// Which of those is this gateway's.
    #[arg(long, value_name = "1|2|3", value_parser = clap::value_parser!(u8).range(1..=SEATS as i64), requires = "group")]
    seat: Option<u8>,
    /// A private key in PEM that all three have, as from `openssl genpkey -algorithm ed25519`.
    #[arg(long, value_name = "FILE", requires = "group")]
    group_key: Option<PathBuf>,
    /// Found the group on this gateway's log. The other two seats must start on empty folders.
    #[arg(long, requires = "group")]
    found: bool,
}

/// A seat whose log has yet to be opened.
pub struct Joining {
    listener: TcpListener,
    options: Options,
    founds: bool,
}

fn seats(text: &str) -> Result<[SocketAddr; SEATS], String> {
    let each = text.split(',').map(|it| it.parse().map_err(|_| format!("{it:?} is not IP:PORT")));
    let all = each.collect::<Result<Vec<SocketAddr>, _>>()?;
    let seats @ [a, b, c] = all
        .try_into()
        .map_err(|it: Vec<_>| format!("a group has three seats, not {}", it.len()))?;
    match () {
        () if a == b || b == c || c == a => Err("two seats have one address".to_owned()),
        () if seats.iter().any(|it| it.port() == 0) => Err("each seat needs a port".to_owned()),
        () => Ok(seats),
    }
}

impl GroupArgs {
    /// Whether it takes a seat whose log, if it has none, comes from the others.
    pub fn is_joining(&self) -> bool {
        self.group.is_some() && !self.found
    }

    /// Reads the key, before anything is changed.
    pub fn key(&self, new_log: bool) -> Result<Option<Key>> {
        ensure!(
            !(new_log && self.is_joining()),
            "a seat gets its log from the others; give --new-log only with --found"
        );
        self.group_key.as_deref().map(Key::read).transpose().map_err(anyhow::Error::msg)
    }

    /// Listens for the other seats, which must have the same `terms`.
    pub async fn listen(&self, key: Option<Key>, terms: String) -> Result<Option<Joining>> {
        let (Some(seats), Some(seat), Some(key)) = (self.group, self.seat, key) else {
            return Ok(None);
        };
        let seat = usize::from(seat) - 1;
        let listener = once_free(|| Daemon::listen(seats[seat])?.into_std()).await;
        let listener = listener.with_context(|| format!("cannot listen on {}", seats[seat]))?;
        let options = Options { seats, seat, key, terms, limits: Default::default() };
        Ok(Some(Joining { listener, options, founds: self.found }))
    }
}

impl Joining {
    pub fn start(self, disk: Arc<dyn Disk>, setup: impl Fn() -> Setup) -> Result<Group> {
        if self.founds {
            Store::found(&disk, setup())?;
        }
        Ok(Group::start(self.listener, disk, setup(), self.options)?)
    }
}

/// Prints what [`group_status`](tessa_gateway::group_status) has returned.
pub fn print_status(reply: &Value) -> Result<ExitCode> {
    let mut out = tessa_ops::stdout();
    let Some(seats) = reply["seats"].as_array() else {
        writeln!(out, "seat {} has no leader", reply["seat"])?;
        for alarm in reply["alarms"].as_array().into_iter().flatten().filter_map(Value::as_str) {
            writeln!(out, "{alarm}")?;
        }
        return Ok(ExitCode::FAILURE);
    };
    writeln!(out, "seat  role      state   lag")?;
    for it in seats {
        let role = if it["seat"] == reply["leader"] { "leader" } else { "follower" };
        let (seat, state) = (it["seat"].to_string(), it["state"].as_str().unwrap_or_default());
        writeln!(out, "{seat:<4}  {role:<8}  {state:<6}  {}", it["lag"])?;
    }
    let is_whole = seats.iter().all(|it| it["state"] == "fit");
    Ok(if is_whole { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
