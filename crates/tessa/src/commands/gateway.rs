//! `tessa gateway`: messages over HTTP.

use std::io::Write;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use tessa_endpoint::IsdAs;
use tessa_gateway::{Audit, Gateway, Options, RunError, Token};

use super::host::block_on;
use super::service::{ServiceArgs, Signals};

#[derive(clap::Args)]
pub struct Args {
    /// Where local programs POST. Port 0 picks a free one. Loopback only, unless there is a token.
    #[arg(long, value_name = "IP:PORT")]
    listen: SocketAddr,
    /// POST each message that arrives there [default: decline them].
    #[arg(long, value_name = "URL")]
    deliver_to: Option<String>,
    /// Admit only these members; 0 is a wildcard [default: all].
    #[arg(long, value_name = "ISD-AS", num_args = 1..)]
    allow: Vec<IsdAs>,
    /// Append a JSON line for each message. SIGHUP opens the file again.
    #[arg(long, value_name = "FILE")]
    audit: Option<PathBuf>,
    /// Serve only clients that show the token in this file, as `Authorization: Bearer TOKEN`.
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    #[command(flatten)]
    service: ServiceArgs,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let Args { listen, deliver_to, allow, audit, token_file, service } = args;
    ensure!(
        listen.ip().is_loopback() || token_file.is_some(),
        "{listen} is not loopback, and whoever reaches it could pay; give a token with --token-file"
    );
    let application = deliver_to.map(|url| url.parse()).transpose().context("--deliver-to")?;
    let token = token_file.as_deref().map(read_token).transpose()?;
    tessa_ops::init_logs();
    let descriptors = tessa_ops::raise_file_limit()?;
    block_on(async {
        let signals = Signals::catch()?;
        let listener =
            Gateway::listen(listen).with_context(|| format!("cannot listen on {listen}"))?;
        let station = service.open(allow).await?;
        // Last, so that a start which fails for another cause leaves the files as they are.
        let open = |path: PathBuf| Audit::open(&path).with_context(|| path.display().to_string());
        let options = Options { application, token, audit: audit.map(open).transpose()? };
        let gateway = Gateway::new(station, options)?;
        let watched = Arc::clone(&gateway);
        let addresses =
            [gateway.station().address().to_string(), listener.local_addr()?.to_string()];
        if let Err(error) = service.announce(&addresses, async move || watched.snapshot().await) {
            gateway.close().await?;
            return Err(error);
        }
        let (reloaded, reload_policy) = (Arc::clone(&gateway), service.policy_reloader());
        let stop = signals.until_stop(move || {
            reload_policy(reloaded.station());
            reloaded.reopen_audit();
        });
        let ended = gateway.run(listener, descriptors, stop).await;
        if let Err(RunError::Audit(unsaved)) = &ended {
            print_last(unsaved.lines.clone());
        }
        Ok(ended.map(|()| ExitCode::SUCCESS)?)
    })
}

/// Prints lines that exist nowhere else. The log would drop some of so many, but nobody may be reading.
fn print_last(lines: Vec<u8>) {
    let (done, printed) = mpsc::channel();
    tessa_ops::flush_logs();
    std::thread::spawn(move || done.send(tessa_ops::stderr().write_all(&lines)));
    let _ = printed.recv_timeout(Duration::from_secs(5));
}

fn read_token(file: &Path) -> Result<Token> {
    Token::new(&tessa_config::read_text(file)?).map_err(|why| anyhow!("{}: {why}", file.display()))
}
