//! `tessa gateway audit` and `tessa gateway settle`.

use std::io::{BufWriter, ErrorKind, Write};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use tessa_endpoint::IsdAs;
use tessa_gateway::audit::{AuditError, print_refusals, print_tries};
use tessa_gateway::log::default_folders;

use crate::commands::host::block_on;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print a JSON line for each try in a log, whether or not its gateway runs.
    Audit(Audit),
    /// Record the outcome of a key that is unknown, once you have found it out.
    Settle(Settle),
}

#[derive(clap::Args)]
pub struct Audit {
    /// Print each log in this member's folder.
    #[arg(long, value_name = "NETDIR", required_unless_present = "state")]
    net: Option<PathBuf>,
    /// Print the log in this folder instead.
    #[arg(long, value_name = "DIR")]
    state: Option<PathBuf>,
    /// Print how many requests were refused with each status, instead of the tries.
    #[arg(long)]
    refused: bool,
}

#[derive(clap::Args)]
pub struct Settle {
    /// Where the gateway listens.
    #[arg(long, value_name = "IP:PORT")]
    at: SocketAddr,
    /// Its token, if it has one.
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// The member from which it received the key [default: it sent the key].
    #[arg(long, value_name = "ISD-AS")]
    from: Option<IsdAs>,
    /// The payment's Idempotency-Key.
    key: String,
    /// What the receiving application did with it.
    #[arg(value_parser = ["acknowledged", "rejected", "not_sent"])]
    outcome: String,
}

pub fn run(command: Command) -> Result<ExitCode> {
    match command {
        Command::Audit(args) => audit(args)?,
        Command::Settle(args) => settle(args)?,
    }
    Ok(ExitCode::SUCCESS)
}

fn audit(Audit { net, state, refused }: Audit) -> Result<()> {
    let net = net.unwrap_or_default();
    let folders = state.map_or_else(|| default_folders(&net), |state| Ok(vec![state]))?;
    ensure!(!folders.is_empty(), "{} holds no gateway's log; name one with --state", net.display());
    let mut out = BufWriter::new(tessa_ops::stdout());
    let print = if refused { print_refusals } else { print_tries };
    let printed = folders.iter().try_for_each(|folder| print(folder, &mut out));
    match printed.and(out.flush().map_err(AuditError::Io)) {
        // The reader may want only the start.
        Err(AuditError::Io(error)) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
        printed => Ok(printed?),
    }
}

fn settle(Settle { at, token_file, from, key, outcome }: Settle) -> Result<()> {
    let token = token_file.as_deref().map(tessa_config::read_text).transpose()?;
    let settling = tessa_gateway::settle_key(at, token.as_deref(), from, &key, &outcome);
    let reply = block_on(async { settling.await.with_context(|| format!("the gateway at {at}")) })?;
    Ok(writeln!(tessa_ops::stdout(), "{reply}")?)
}
