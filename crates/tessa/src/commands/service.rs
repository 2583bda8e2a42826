//! What the commands that serve local programs share.

use std::io::{self, Write};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::{Arc, mpsc};

use anyhow::{Context, Result, ensure};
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
    pub fn announce<S: Send + Sync + 'static, F: Future<Output = Snapshot> + Send + 'static>(
        &self,
        addresses: &[String],
        service: &Arc<S>,
        snapshot: impl Fn(Arc<S>) -> F + Send + 'static,
    ) -> Result<()> {
        let (runtime, service) = (Handle::current(), Arc::clone(service));
        let pages = self.metrics.map(|addr| {
            tessa_ops::serve(addr, move || take_on(&runtime, snapshot(Arc::clone(&service))))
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

/// Whoever reaches such a listener acts as the member. So other machines may reach it only if it `is_guarded`, and the
/// `remedy` says how it would be.
pub fn check_reach(listen: SocketAddr, is_guarded: bool, remedy: &str) -> Result<()> {
    ensure!(
        is_guarded || listen.ip().to_canonical().is_loopback(),
        "{listen} is not loopback, and whoever reaches it could act as this member; {remedy}"
    );
    Ok(())
}

/// Has the runtime take the snapshot. Another thread that polled it would panic if the runtime ended meanwhile.
fn take_on(
    runtime: &Handle,
    snapshot: impl Future<Output = Snapshot> + Send + 'static,
) -> Snapshot {
    let (give, taken) = mpsc::channel();
    runtime.spawn(async move { drop(give.send(snapshot.await)) });
    taken.recv().unwrap_or_else(|_| {
        let mut last = Snapshot::default();
        last.alarm("the process is stopping");
        last
    })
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

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_page_outlasts_the_runtime() {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let (handle, (begin, begun)) = (runtime.handle().clone(), tokio::sync::oneshot::channel());
        let slow = async {
            begin.send(()).unwrap();
            tokio::time::sleep(Duration::from_secs(3600)).await;
            Snapshot::default()
        };
        let page = std::thread::spawn(move || take_on(&handle, slow));
        runtime.block_on(begun).unwrap();
        drop(runtime);
        assert!(page.join().is_ok());
    }
}
