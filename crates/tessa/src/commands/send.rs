//! `tessa send`: files as messages.

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use humantime::format_rfc3339_millis;
use tessa_endpoint::{Address, EndpointOptions, MAX_MESSAGE, SendError, SharedPath, Unsettled};

use super::host::{HostArgs, block_on};
use super::lookup::read_policy;

/// Exit codes. The higher wins, since a script must not retry while any outcome is unknown.
const NOT_SENT: u8 = 1;
const UNKNOWN: u8 = 3;

#[derive(clap::Args)]
pub struct Args {
    /// The receiver, as `tessa recv` prints it.
    address: Address,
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

pub fn run(args: Args) -> Result<ExitCode> {
    let policy = read_policy(args.policy.as_deref())?;
    // A mistake in the last file's name must not come to light after the first is sent.
    for file in &args.files {
        check(file).with_context(|| format!("{}; nothing was sent", file.display()))?;
    }
    block_on(async {
        let endpoint = args.host.endpoint(EndpointOptions { policy, ..Default::default() }).await?;
        let mut code = 0;
        for file in &args.files {
            // Exit code 2 would say that nothing was sent, and earlier files may have been.
            let body = match read(file) {
                Ok(body) => body,
                Err(error) => {
                    tessa_ops::note!("{}: not sent: {error}", file.display());
                    code = code.max(NOT_SENT);
                    continue;
                }
            };
            let (name, len) = (file.display(), body.len());
            let timeout =
                Duration::from_secs(args.timeout.map_or(5 + (len as u64 >> 20), u64::from));
            match endpoint.send_within(args.address, body, timeout).await {
                Ok(it) => say!("{name}: acknowledged, {len} bytes over {}", listed(&it.paths)),
                Err(error @ SendError::NotSent(_)) => {
                    tessa_ops::note!("{name}: {error}");
                    code = code.max(NOT_SENT);
                }
                Err(SendError::Unknown(Unsettled { why, safe_from, paths })) => {
                    let (after, paths) = (format_rfc3339_millis(safe_from), listed(&paths));
                    tessa_ops::note!(
                        "{name}: outcome unknown: {why}; ask the receiver after {after}; sent over {paths}"
                    );
                    code = UNKNOWN;
                }
            }
        }
        Ok(ExitCode::from(code))
    })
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

fn read(file: &Path) -> Result<Vec<u8>> {
    let mut body = Vec::new();
    File::open(file)?.take(MAX_MESSAGE as u64 + 1).read_to_end(&mut body)?;
    check_len(body.len() as u64)?;
    Ok(body)
}
