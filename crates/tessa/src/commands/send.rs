//! `tessa send`: files as messages.

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use humantime::format_rfc3339_millis;
use tessa_endpoint::{
    Address, Deadline, Endpoint, EndpointOptions, MAX_LATENESS, MAX_MESSAGE, Name, Named,
    SendError, SharedPath, Terms, Unsettled,
};
use tessa_ops::note;
use tessa_trust::alias::is_alias;
use tokio::sync::oneshot;

use super::host::{HostArgs, block_on};
use super::interrupt::Interrupt;
use super::lookup::read_policy;

/// Exit codes. The higher wins, since a script must not retry while any outcome is unknown.
const NOT_SENT: u8 = 1;
const UNKNOWN: u8 = 3;
/// How long the file in flight has to end after a signal.
const LAST_WAIT: Duration = Duration::from_secs(2);
const INTERRUPTED: &str = "a signal stopped the command";

#[derive(clap::Args)]
pub struct Args {
    /// The receiver, as `tessa recv` prints it, or its name.
    #[arg(value_name = "ADDRESS|SERVICE@BIC", value_parser = parse_receiver)]
    to: Receiver<Name>,
    /// Each is sent as one message of at most 16 MiB, once the one before has ended.
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
    #[command(flatten)]
    host: HostArgs,
    /// Use only paths that this policy allows.
    #[arg(long, value_name = "FILE")]
    policy: Option<PathBuf>,
    /// How long to keep trying each message [default: 5, and 1 more per MiB].
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(1..))]
    timeout: Option<u32>,
}

#[derive(Clone)]
enum Receiver<N> {
    At(Address),
    Called(N),
}

fn parse_receiver(text: &str) -> Result<Receiver<Name>> {
    Ok(if text.contains('@') {
        Receiver::Called(text.parse()?)
    } else {
        Receiver::At(text.parse()?)
    })
}

pub fn run(args: Args) -> Result<ExitCode> {
    let policy = read_policy(args.policy.as_deref())?;
    // A mistake in the last file's name must not come to light after the first is sent.
    for file in &args.files {
        check(file).with_context(|| format!("{}; nothing was sent", file.display()))?;
    }
    let mut interrupt = Interrupt::catch(UNKNOWN, || ())?;
    block_on(async {
        let host = args.host.host()?;
        let to = match args.to.clone() {
            Receiver::At(address) => Receiver::At(address),
            Receiver::Called(name) => Receiver::Called(host.resolver().named(name)),
        };
        let endpoint = host.endpoint(EndpointOptions { policy, ..Default::default() }).await?;
        let mut code = 0;
        for file in &args.files {
            code = code.max(send(&args, (&endpoint, &to), file, &mut interrupt).await);
        }
        // There, a peer's silence may be that of this member's own routers.
        if code != 0 && is_alias(endpoint.address().host.ip()) {
            let alarms = host.status().await.into_iter().flat_map(|status| status.alarms);
            alarms.for_each(|alarm| note!("tessa: {alarm}"));
        }
        Ok(ExitCode::from(code))
    })
}

/// Sends one file, prints its line, and returns its exit code.
async fn send(
    args: &Args,
    (endpoint, to): (&Endpoint, &Receiver<Named>),
    file: &Path,
    interrupt: &mut Interrupt,
) -> u8 {
    let name = file.display();
    let reading = interrupt.unless_caught(read_aside(file)).await;
    let body = match reading.unwrap_or_else(|_| Err(anyhow!(INTERRUPTED))) {
        Ok(body) => body,
        // Exit code 2 would say that nothing was sent, and earlier files may have been.
        Err(error) => {
            note!("{name}: not sent: {error}");
            return NOT_SENT;
        }
    };
    let len = body.len();
    let timeout = Duration::from_secs(args.timeout.map_or(5 + (len as u64 >> 20), u64::from));
    let deadline = Deadline::after(timeout);
    let mut sending = pin!(async {
        match to {
            Receiver::At(to) => {
                Ok((String::new(), endpoint.send_by(*to, body, Terms::by(deadline)).await))
            }
            Receiver::Called(name) => (name.send_by(endpoint, body, Terms::by(deadline)).await)
                .map(|(instance, report)| (format!("; the instance is {instance}"), report)),
        }
    });
    let report = match interrupt.unless_caught(&mut sending).await {
        Ok(report) => Ok(report),
        Err(_) => tokio::time::timeout(LAST_WAIT, sending).await,
    };
    let (by, result) = match report {
        Ok(Ok((by, report))) => (by, Ok(report.result)),
        Ok(Err(why)) => {
            note!("{name}: not sent: {why}");
            return NOT_SENT;
        }
        Err(late) => (String::new(), Err(late)),
    };
    let (why, safe_from, over) = match result {
        Ok(Ok(it)) => {
            say!("{name}: acknowledged, {len} bytes over {}{by}", listed(&it.paths));
            return 0;
        }
        Ok(Err(error @ SendError::NotSent(_))) => {
            note!("{name}: {error}{by}");
            return NOT_SENT;
        }
        Ok(Err(SendError::Unknown(Unsettled { why, safe_from, paths }))) => {
            (why.to_string(), safe_from, format!("; sent over {}", listed(&paths)))
        }
        Err(_) => {
            (INTERRUPTED.to_owned(), (deadline + MAX_LATENESS).wall_at_least(), String::new())
        }
    };
    let after = format_rfc3339_millis(safe_from);
    note!("{name}: outcome unknown: {why}; ask the receiver after {after}{over}{by}");
    UNKNOWN
}

fn listed(paths: &[SharedPath]) -> String {
    paths.iter().map(|path| path.to_string()).collect::<Vec<_>>().join("; ")
}

fn check(file: &Path) -> Result<()> {
    let metadata = file.metadata()?;
    ensure!(!metadata.is_dir(), "it is a folder");
    // Opening a pipe just to look would disturb its writer.
    if metadata.is_file() {
        File::open(file)?;
    }
    check_len(metadata.len())
}

fn check_len(len: u64) -> Result<()> {
    ensure!(len <= MAX_MESSAGE as u64, "it is over the limit of 16 MiB for one message");
    Ok(())
}

/// Reads on a thread that nothing waits for at the exit, since a pipe may never end.
async fn read_aside(file: &Path) -> Result<Vec<u8>> {
    let (file, (done, body)) = (file.to_owned(), oneshot::channel());
    std::thread::Builder::new().spawn(move || done.send(read(&file)))?;
    body.await?
}

fn read(file: &Path) -> Result<Vec<u8>> {
    let mut body = Vec::new();
    File::open(file)?.take(MAX_MESSAGE as u64 + 1).read_to_end(&mut body)?;
    check_len(body.len() as u64)?;
    Ok(body)
}
