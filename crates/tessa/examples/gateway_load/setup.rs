//! The network and the gateways, as processes.

use std::net::SocketAddr;
use std::process::Child;

use anyhow::{Context, Result};

use crate::common::{Network, cpu_s, lines, tessa};

pub const PAYER: &str = "1-2";
pub const PAYEE: &str = "1-3";

pub struct Gateway {
    pub address: String,
    pub listen: SocketAddr,
    process: Child,
}

/// Keeps `cores` for each gateway, and moves this thread to the rest.
pub fn network(cores: usize, latency_ms: u32) -> Result<Network> {
    let link =
        |id, to| format!("{{a: 1-1-A#{id}, b: {to}#1, linkAtoB: CHILD, latency_ms: {latency_ms}}}");
    let links = [link(1, PAYER), link(2, PAYEE)].join(", ");
    let topology =
        format!("ASes: {{1-1: {{core: true}}, {PAYER}: {{}}, {PAYEE}: {{}}}}\nlinks: [{links}]");
    Network::up(&topology, &[], &[cores; 2])
}

impl Network {
    /// Starts the gateway at `place`, 0 or 1, on its own cores.
    pub fn gateway(&self, place: usize, member: &str, more: &[&str]) -> Result<Gateway> {
        let mut command = tessa()?;
        command.args(["gateway", "--listen", "127.0.0.1:0", "--net"]).arg(self.folder(member));
        command.args(more).env("TESSA_LOG", "error");
        let mut process = self.on_cores(place, || Ok(command.spawn()?))?;
        let mut lines = lines(&mut process)?;
        let mut line = || Ok::<_, anyhow::Error>(lines.next().context("a gateway did not start")??);
        let (address, listen) = (line()?, line()?.parse()?);
        Ok(Gateway { address, listen, process })
    }
}

impl Gateway {
    /// The processor time that it has used.
    pub fn cpu_s(&self) -> Result<f64> {
        cpu_s(format!("/proc/{}", self.process.id()))
    }
}

impl Drop for Gateway {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}
