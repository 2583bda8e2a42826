//! `tessa gateway audit`, `settle`, `resend` and `status`.

use std::io::{self, BufWriter, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tessa_endpoint::IsdAs;
use tessa_gateway::audit::{AuditError, Follower, print_file, print_refusals, print_tries};
use tessa_gateway::log::{Folder, History, LogError, Position, known_folders};
use tessa_gateway::{Site, group_status, resend_held, settle_key, token_lines};

use super::tls::identity;
use crate::commands::host::block_on;

/// From one look at a log that is followed to the next.
const FOLLOW_PAUSE: Duration = Duration::from_millis(50);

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
    /// Show a group's leader and each seat's lag. Exit with 0 only if all three are fit, so that one may be stopped.
    Status(Access),
    /// Check a receipt, with no network, and print what it proves. Exit with 0 if it is good, and 1 if not.
    Verify(super::verify::Verify),
}

#[derive(clap::Args)]
pub struct Audit {
    /// Print each log in this host's folder, and each that --state has named there.
    #[arg(long, value_name = "NETDIR", required_unless_present_any = ["state", "file"])]
    net: Option<PathBuf>,
    /// Print the log in this folder instead.
    #[arg(long, value_name = "DIR")]
    state: Option<PathBuf>,
    /// Print how many requests were refused with each status, instead of the tries.
    #[arg(long)]
    refused: bool,
    /// Print only what follows the line with this `position`, or `start`. Each line then has its position.
    #[arg(long, value_name = "POSITION", value_parser = position, requires = "state", conflicts_with = "refused")]
    after: Option<After>,
    /// Go on printing lines as they come [default position: start].
    #[arg(long, requires = "state", conflicts_with = "refused")]
    follow: bool,
    /// Print an earlier release's --audit FILE instead, with the lines that a crash has left in FILE.wal.
    #[arg(long, value_name = "FILE", exclusive = true)]
    file: Option<PathBuf>,
}

#[derive(Clone, Default)]
struct After(Option<Position>);

fn position(text: &str) -> Result<After, &'static str> {
    (text != "start").then(|| text.parse()).transpose().map(After)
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
    /// Its tokens, if it has any. The first is shown.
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
        Command::Verify(args) => return super::verify::run(args),
        Command::Status(access) => {
            let reply = access.request(async |site, token| group_status(site, token).await)?;
            return super::group::print_status(&reply);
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

fn audit(Audit { net, state, refused, after, follow, file }: Audit) -> Result<()> {
    let mut out = BufWriter::with_capacity(64 << 10, tessa_ops::stdout());
    let print = if refused { print_refusals } else { print_tries };
    let printed = match (file, state) {
        (Some(file), _) => print_file(&file, &mut out).map_err(|error| {
            io::Error::new(error.kind(), format!("{}: {error}", file.display())).into()
        }),
        (_, Some(state)) if follow || after.is_some() => {
            print_after(&state, after.unwrap_or_default(), follow, &mut out)
        }
        (_, Some(state)) => print(vec![History::of_folder(Folder::unlocked(&state)?)?], &mut out),
        (_, None) => print(logs_of(&net.unwrap_or_default())?, &mut out),
    };
    match printed.and(out.flush().map_err(AuditError::Io)) {
        // The reader may want only the start.
        Err(AuditError::Io(error)) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
        printed => Ok(printed?),
    }
}

fn print_after(
    state: &Path,
    after: After,
    follow: bool,
    out: &mut impl Write,
) -> Result<(), AuditError> {
    let mut follower = Follower::after(after.0);
    let mut print = |out: &mut _| follower.print(Folder::unlocked(state)?, out);
    loop {
        let left_out = match print(out) {
            // A listing of the folder can miss a segment that is being renamed, or show it twice.
            Err(AuditError::Log(_)) => print(out),
            printed => printed,
        }?;
        if left_out > 0 {
            writeln!(
                io::stderr(),
                "tessa: records 1 to {left_out} have been moved away, so their lines are left out"
            )?;
        }
        out.flush()?;
        if !follow {
            return Ok(());
        }
        std::thread::sleep(FOLLOW_PAUSE);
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
        Ok(writeln!(tessa_ops::stdout(), "{}", self.request(request)?)?)
    }

    fn request(
        &self,
        request: impl AsyncFnOnce(&Site, Option<&str>) -> io::Result<serde_json::Value>,
    ) -> Result<serde_json::Value> {
        let Access { at, tls_ca, tls_cert, tls_key, token_file } = self;
        let url = if at.contains("://") { at.clone() } else { format!("http://{at}") };
        let site = Site::new(&url, tls_ca.clone(), identity(tls_cert, tls_key)).context("--at")?;
        let token = token_file.as_deref().map(tessa_config::read_text).transpose()?;
        let asking = request(&site, token.as_deref().and_then(|it| token_lines(it).next()));
        block_on(async { asking.await.with_context(|| format!("the gateway at {at}")) })
    }
}
