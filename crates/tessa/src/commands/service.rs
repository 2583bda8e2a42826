//! What the commands that serve local programs share.

use std::io::{self, Write};
use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Context, Result};
use tessa_endpoint::{EndpointOptions, Host, IsdAs, Policy};
use tessa_ops::Snapshot;
use tokio::runtime::Handle;
use tokio::signal::unix::{Signal, SignalKind, signal};

use super::host::HostArgs;
use super::lookup::read_policy;

#[derive(clap::Args)]
pub struct ServiceArgs {
    #[command(flatten)]
    pub host: HostArgs,
    /// Send only over paths that this policy allows. SIGHUP reads it again.
    #[arg(long, value_name = "FILE")]
    policy: Option<PathBuf>,
    /// Serve /metrics, /health and /status there, and print the address last.
    #[arg(long, value_name = "IP:PORT")]
    metrics: Option<SocketAddr>,
}

impl ServiceArgs {
    /// The host, and the options of an endpoint that admits the members in `allow`.
    pub fn host(&self, allow: Vec<IsdAs>) -> Result<(Host, EndpointOptions)> {
        let options = EndpointOptions {
            policy: read_policy(self.policy.as_deref())?,
            allow,
            ..Default::default()
        };
        Ok((self.host.host()?, options))
    }

    /// Starts the operator's pages, and then prints `addresses` and theirs, one a line.
    pub fn announce(
        &self,
        addresses: &[String],
        snapshot: impl AsyncFn() -> Snapshot + Send + 'static,
    ) -> Result<()> {
        let runtime = Handle::current();
        let pages = self.metrics.map(|addr| {
            tessa_ops::serve(addr, move || runtime.block_on(snapshot()))
                .with_context(|| format!("cannot listen on {addr}"))
        });
        let pages = pages.transpose()?.map(|addr| addr.to_string());
        let lines = addresses.iter().cloned().chain(pages);
        Ok(tessa_ops::stdout()
            .write_all(lines.map(|line| line + "\n").collect::<String>().as_bytes())?)
    }

    /// What reads the policy again.
    pub fn policy_reader(&self) -> impl Fn() -> Result<Policy, String> + Send + use<> {
        let file = self.policy.clone();
        move || read_policy(file.as_deref()).map_err(|it| format!("{it:#}"))
    }
}

/// SIGHUP, SIGTERM and SIGINT. None is lost between catching them and waiting for them.
pub struct Signals {
    hangup: Signal,
    stops: [Signal; 2],
}

impl Signals {
    pub fn catch() -> io::Result<Signals> {
        let kinds = [SignalKind::hangup(), SignalKind::terminate(), SignalKind::interrupt()];
        let [hangup, terminate, interrupt] = kinds.map(signal);
        Ok(Signals { hangup: hangup?, stops: [terminate?, interrupt?] })
    }

    /// Returns at SIGTERM or SIGINT.
    pub async fn stop(&mut self) {
        either(&mut self.stops).await;
    }

    /// The same, and calls `reload` at each SIGHUP, also while the service stops.
    pub async fn until_stop(self, mut reload: impl FnMut() + Send + 'static) {
        let Signals { mut hangup, mut stops } = self;
        tokio::spawn(async move {
            while hangup.recv().await.is_some() {
                reload();
            }
        });
        either(&mut stops).await;
    }
}

async fn either([one, other]: &mut [Signal; 2]) {
    tokio::select! {
        _ = one.recv() => {}
        _ = other.recv() => {}
    }
}
