//! `tessa tunnel`: TCP over messages, for programs that know nothing of Tessa.

use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Context, Result};
use tessa_endpoint::{Address, IsdAs};
use tessa_gateway::tunnel::{Listener, Tunnel};
use tokio::net::lookup_host;

use super::host::block_on;
use super::service::{ServiceArgs, Signals, check_reach};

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
        common: ServiceArgs,
    },
    /// Carry local TCP connections to a served tunnel. Prints where it listens.
    Connect {
        /// What `tessa tunnel serve` printed.
        address: Address,
        /// Where local programs connect, on loopback. Port 0 picks a free one.
        #[arg(long, value_name = "HOST:PORT")]
        listen: String,
        /// Listen beyond loopback. Whoever reaches it acts as this member, so a firewall must keep others out.
        #[arg(long)]
        behind_firewall: bool,
        #[command(flatten)]
        common: ServiceArgs,
    },
}

pub fn run(args: Args) -> Result<ExitCode> {
    tessa_ops::init_logs();
    tessa_ops::raise_file_limit()?;
    block_on(async {
        let (Side::Serve { common, .. } | Side::Connect { common, .. }) = &args.side;
        let signals = Signals::catch()?;
        let allow = match &args.side {
            Side::Serve { allow, .. } => allow.clone(),
            Side::Connect { address, .. } => vec![address.isd_as],
        };
        let (host, options) = common.host(allow)?;
        let tunnel = Tunnel::open(host, options).await?;
        let snapshot = |it: Arc<Tunnel>| async move { it.snapshot().await };
        let (reloaded, read_policy) = (Arc::clone(&tunnel), common.policy_reader());
        let stop = signals.until_stop(move || reloaded.reload(read_policy()));
        match &args.side {
            Side::Serve { to, .. } => {
                let _ =
                    lookup_host(to).await.with_context(|| format!("--to {to} is no HOST:PORT"))?;
                common.announce(&[tunnel.station().address().to_string()], &tunnel, snapshot)?;
                tunnel.serve(to.clone(), stop).await?;
            }
            Side::Connect { address, listen, behind_firewall, .. } => {
                let listener = Listener::bind(listen).await;
                let listener = listener.with_context(|| format!("cannot listen on {listen}"))?;
                let remedy = "give --behind-firewall if only its own programs can";
                check_reach(listener.local_addr()?, *behind_firewall, remedy)?;
                common.announce(&[listener.local_addr()?.to_string()], &tunnel, snapshot)?;
                tunnel.connect(*address, listener, stop).await?;
            }
        }
        Ok(ExitCode::SUCCESS)
    })
}
