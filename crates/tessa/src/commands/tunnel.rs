//! `tessa tunnel`: TCP over messages, for programs that know nothing of Tessa.

use std::convert::Infallible;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Context, Result};
use tessa_endpoint::{Address, Endpoint, EndpointOptions, IsdAs, tunnel};
use tokio::net::{TcpListener, lookup_host};
use tokio::signal::unix::{Signal, SignalKind, signal};

use super::host::{HostArgs, block_on};
use super::lookup::read_policy;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    side: Side,
}

#[derive(clap::Subcommand)]
enum Side {
    /// Offer a TCP server to other members. Prints the tunnel's address.
    Serve {
        /// The server.
        #[arg(long, value_name = "HOST:PORT")]
        to: String,
        /// The members that may connect; 0 is a wildcard.
        #[arg(long, value_name = "ISD-AS", num_args = 1.., required = true)]
        allow: Vec<IsdAs>,
        #[command(flatten)]
        common: Common,
    },
    /// Carry local TCP connections to a served tunnel. Prints where it listens.
    Connect {
        /// What `tessa tunnel serve` printed.
        address: Address,
        /// Where local programs connect. Port 0 picks a free one.
        #[arg(long, value_name = "HOST:PORT")]
        listen: String,
        #[command(flatten)]
        common: Common,
    },
}

#[derive(clap::Args)]
struct Common {
    #[command(flatten)]
    host: HostArgs,
    /// Send only over paths that this policy allows. SIGHUP reads it again.
    #[arg(long, value_name = "FILE")]
    policy: Option<PathBuf>,
}

pub fn run(args: Args) -> Result<ExitCode> {
    tessa_ops::init_logs();
    block_on(async {
        let (Side::Serve { common, .. } | Side::Connect { common, .. }) = &args.side;
        let hangups = signal(SignalKind::hangup())?;
        let allow = match &args.side {
            Side::Serve { allow, .. } => allow.clone(),
            Side::Connect { address, .. } => vec![address.isd_as],
        };
        let policy = read_policy(common.policy.as_deref())?;
        let options = EndpointOptions { policy, allow, ..Default::default() };
        let endpoint = Arc::new(common.host.endpoint(options).await?);
        tokio::select! {
            ended = carry(&args.side, Arc::clone(&endpoint)) => match ended? {},
            () = reload(hangups, common.policy.as_deref(), &endpoint) => Ok(ExitCode::SUCCESS),
        }
    })
}

async fn carry(side: &Side, endpoint: Arc<Endpoint>) -> Result<Infallible> {
    match side {
        Side::Serve { to, .. } => {
            let _ = lookup_host(to).await.with_context(|| format!("--to {to} is no HOST:PORT"))?;
            writeln!(io::stdout(), "{}", endpoint.address())?;
            Ok(tunnel::serve(endpoint, to.clone()).await?)
        }
        Side::Connect { address, listen, .. } => {
            let listener = TcpListener::bind(listen).await;
            let listener = listener.with_context(|| format!("cannot listen on {listen}"))?;
            writeln!(io::stdout(), "{}", listener.local_addr()?)?;
            Ok(tunnel::connect(endpoint, *address, listener).await?)
        }
    }
}

async fn reload(mut hangups: Signal, file: Option<&Path>, endpoint: &Endpoint) {
    while hangups.recv().await.is_some() {
        match read_policy(file) {
            Ok(policy) => {
                endpoint.set_policy(policy);
                tracing::info!("reloaded the policy");
            }
            Err(error) => tracing::error!(error = format!("{error:#}"), "keeping the old policy"),
        }
    }
}
