//! What the commands that open an endpoint share.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::Result;
use tessa_endpoint::{Endpoint, EndpointOptions, Host, HostOptions};

#[derive(clap::Args)]
pub struct HostArgs {
    /// This member's folder.
    #[arg(long, value_name = "NETDIR")]
    net: PathBuf,
    /// The socket to use, for an address that stays the same [default: a free port].
    #[arg(long, value_name = "IP:PORT")]
    bind: Option<SocketAddr>,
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
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(work)
}
