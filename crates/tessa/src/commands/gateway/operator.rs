//! `tessa gateway audit`, `settle` and `resend`.

use std::io::{self, BufWriter, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use tessa_endpoint::IsdAs;
use tessa_gateway::audit::{AuditError, print_refusals, print_tries};
use tessa_gateway::log::{Folder, History, LogError, known_folders};
use tessa_gateway::{Site, resend_held, settle_key};

use super::tls::identity;
use crate::commands::host::block_on;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print a JSON line for each try in a log, whether or not its gateway runs.
    Audit(Audit),
    /// Record the outcome of a key that is unknown, once you have found it out.
    Settle(Settle),
    /// Send stored messages that a log has held since --new-id, each once its receiver's ledger has said that it lacks it.
    ///
    /// First stop the original log for good. Name no key that a client has since been told is not_sent, and none that
    /// may have gone to a site which the copy does not know. `tessa gateway audit` lists the held ones last.
    Resend(Resend),
}

#[derive(clap::Args)]
pub struct Audit {
    /// Print each log in this host's folder, and each that --state has named there.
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
pub struct Access {
    /// Where the gateway listens: IP:PORT, or with TLS https://NAME:PORT.
    #[arg(long, value_name = "PLACE")]
    at: String,
    /// The authority of its certificate [default: those that this machine trusts].
    #[arg(long, value_name = "FILE")]
    tls_ca: Option<PathBuf>,
    /// Your certificate, if it asks for one.
    #[arg(long, value_name = "FILE")]
    tls_cert: Option<PathBuf>,
    /// That certificate's key [default: in the same file].
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
    /// Its token, if it has one.
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct Resend {
    #[command(flatten)]
    access: Access,
    /// Do not ask their receivers, since you have.
    #[arg(long)]
    force: bool,
    /// Their Idempotency-Keys.
    #[arg(required = true, value_name = "KEY")]
    keys: Vec<String>,
}

#[derive(clap::Args)]
pub struct Settle {
    #[command(flatten)]
    access: Access,
    /// The member from which it received the key [default: it sent the key].
    #[arg(long, value_name = "ISD-AS")]
    from: Option<IsdAs>,
    /// The deadline of the try that is meant. A second not_sent for one key needs it.
    #[arg(long, value_name = "TIME")]
    deadline: Option<String>,
    /// The payment's Idempotency-Key.
    key: String,
    /// What the receiving application did with it.
    #[arg(value_parser = ["acknowledged", "rejected", "not_sent"])]
    outcome: String,
}

pub fn run(command: Command) -> Result<ExitCode> {
    match command {
        Command::Audit(args) => audit(args)?,
        Command::Settle(Settle { access, from, deadline, key, outcome }) => {
            access.ask(async |site, token| {
                settle_key(site, token, from, &key, &outcome, deadline.as_deref()).await
            })?
        }
        Command::Resend(Resend { access, force, keys }) => {
            let mut left = 0;
            for key in &keys {
                let ask =
                    access.ask(async |site, token| resend_held(site, token, key, force).await);
                if let Err(error) = ask {
                    left += 1;
                    writeln!(io::stderr(), "tessa: {key}: {error:#}")?;
                }
            }
            ensure!(left == 0, "{left} of {} messages were not resent", keys.len());
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn audit(Audit { net, state, refused }: Audit) -> Result<()> {
    let logs = match state {
        Some(state) => vec![History::of_folder(Folder::unlocked(&state)?)?],
        None => logs_of(&net.unwrap_or_default())?,
    };
    let mut out = BufWriter::new(tessa_ops::stdout());
    let print = if refused { print_refusals } else { print_tries };
    match print(logs, &mut out).and(out.flush().map_err(AuditError::Io)) {
        // The reader may want only the start.
        Err(AuditError::Io(error)) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
        printed => Ok(printed?),
    }
}

/// A note outlasts a log that was deleted on purpose, so one that is not there is only named.
fn logs_of(host: &Path) -> Result<Vec<History>> {
    let mut logs = Vec::new();
    for folder in known_folders(host)? {
        match folder.exists().then(|| Folder::unlocked(&folder).and_then(History::of_folder)) {
            None | Some(Err(LogError::NoLog(_))) => {
                let (folder, mut err) = (folder.display(), io::stderr());
                writeln!(
                    err,
                    "tessa: the log in {folder} is not there, so its lines are left out"
                )?;
            }
            Some(log) => logs.push(log?),
        }
    }
    ensure!(!logs.is_empty(), "{} holds no gateway's log; name one with --state", host.display());
    Ok(logs)
}

impl Access {
    /// Prints the gateway's reply to a `request`.
    fn ask(
        &self,
        request: impl AsyncFnOnce(&Site, Option<&str>) -> io::Result<serde_json::Value>,
    ) -> Result<()> {
        let Access { at, tls_ca, tls_cert, tls_key, token_file } = self;
        let url = if at.contains("://") { at.clone() } else { format!("http://{at}") };
        let site = Site::new(&url, tls_ca.clone(), identity(tls_cert, tls_key)).context("--at")?;
        let token = token_file.as_deref().map(tessa_config::read_text).transpose()?;
        let asking = request(&site, token.as_deref());
        let reply =
            block_on(async { asking.await.with_context(|| format!("the gateway at {at}")) })?;
        Ok(writeln!(tessa_ops::stdout(), "{reply}")?)
    }
}
