//! The network and the gateways, as processes.

use std::net::{SocketAddr, TcpListener};
use std::process::Child;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

use crate::common::{Network, cpu_s, lines, tessa};

pub const PAYER: &str = "1-2";
pub const PAYEE: &str = "1-3";

/// One end of the payments: a lone gateway, or a group's seats, of which the first gets the load.
pub struct End(Vec<Gateway>);

/// The seat of a group that gets the load.
#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Seat {
    Leader,
    Follower,
}

struct Gateway {
    address: String,
    listen: SocketAddr,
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
    /// Starts the end at `place`, 0 or 1, on its own cores. With a `seat` it is a group.
    pub fn end(
        &self,
        place: usize,
        member: &str,
        more: &[&str],
        seat: Option<Seat>,
    ) -> Result<End> {
        let Some(seat) = seat else { return Ok(End(vec![self.gateway(place, member, more)?])) };
        let file = |name: &str| self.folder(member).join(name).display().to_string();
        std::fs::write(file("group.key"), rcgen::KeyPair::generate()?.serialize_pem())?;
        let free = [(); 3].map(|()| TcpListener::bind("127.0.0.1:0"));
        let places = Vec::from_iter(free.iter().flatten().flat_map(TcpListener::local_addr));
        let places = Vec::from_iter(places.iter().map(ToString::to_string)).join(",");
        drop(free);
        let start = |number| {
            let (key, state) = (file("group.key"), file(&format!("seat-{number}")));
            let own =
                ["--group", &places, "--seat", number, "--group-key", &key, "--state", &state];
            let found: &[_] = if number == "1" { &["--found"] } else { &[] };
            self.gateway(place, member, &[more, &own, found].concat())
        };
        let mut seats = ["1", "2", "3"].map(start).into_iter().collect::<Result<Vec<_>>>()?;
        let began = Instant::now();
        let leader = loop {
            let mut status = tessa()?;
            let status = status
                .args(["gateway", "status", "--at", &seats[0].listen.to_string()])
                .output()?;
            let text = String::from_utf8(status.stdout)?;
            match text.lines().skip(1).position(|it| it.contains("leader")) {
                Some(leader) if status.status.success() => break leader,
                _ => std::thread::sleep(Duration::from_millis(100)),
            }
            ensure!(began.elapsed() < Duration::from_secs(30), "a group did not begin: {text}");
        };
        seats.rotate_left((leader + usize::from(seat == Seat::Follower)) % 3);
        Ok(End(seats))
    }

    fn gateway(&self, place: usize, member: &str, more: &[&str]) -> Result<Gateway> {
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

impl End {
    /// Where its clients POST.
    pub fn listen(&self) -> SocketAddr {
        self.0[0].listen
    }

    /// The value of a payer's first `to`, with any further ones.
    pub fn to(&self) -> String {
        Vec::from_iter(self.0.iter().map(|it| &*it.address)).join("&to=")
    }

    /// The processor time that it has used.
    pub fn cpu_s(&self) -> Result<f64> {
        self.0.iter().map(|it| cpu_s(format!("/proc/{}", it.process.id()))).sum()
    }
}

impl Drop for Gateway {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}
