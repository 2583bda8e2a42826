//! What the commands that open an endpoint share.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::Result;
use tessa_clock::Clock;
use tessa_endpoint::{Endpoint, EndpointOptions, Host, HostOptions};
use tessa_ops::Trimmer;

#[derive(clap::Args)]
pub struct HostArgs {
    /// This member's folder.
    #[arg(long, value_name = "NETDIR")]
    pub net: PathBuf,
    /// The socket to use, for an address that stays the same [default: a free port].
    #[arg(long, value_name = "IP:PORT")]
    pub bind: Option<SocketAddr>,
}

impl HostArgs {
    pub fn host(&self) -> Result<Host> {
        Ok(Host::open_with(&self.net, HostOptions { bind: self.bind, ..Default::default() })?)
    }

    pub async fn endpoint(&self, options: EndpointOptions) -> Result<Endpoint> {
        Ok(self.host()?.endpoint(options).await?)
    }
}

pub fn block_on<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    tessa_ops::map_large_blocks();
    runtime.spawn(trim());
    runtime.block_on(work)
}

/// The library leaves the heap to its application, which is this one.
async fn trim() {
    let clock = Clock::system();
    let mut trimmer = Trimmer::new(clock.mono());
    loop {
        tokio::time::sleep_until(clock.instant(trimmer.due()).into()).await;
        trimmer.keep_up(clock.mono(), tessa_ops::Heap::shed);
    }
}
