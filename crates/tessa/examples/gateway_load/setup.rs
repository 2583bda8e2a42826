//! The network and the gateways, as processes.

use std::io::{BufRead, BufReader, Lines};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::{Child, ChildStdout, Command, Stdio};
use std::{env, fs};

use anyhow::{Context, Result, ensure};
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::{Pid, SysconfVar, sysconf};
use tempfile::TempDir;

pub const PAYER: &str = "1-2";
pub const PAYEE: &str = "1-3";
const THIS_THREAD: Pid = Pid::from_raw(0);

pub struct Network {
    lab: Child,
    dir: TempDir,
    /// Each gateway's, and everything else's.
    cores: [CpuSet; 3],
}

pub struct Gateway {
    pub address: String,
    pub listen: SocketAddr,
    process: Child,
}

impl Network {
    /// Keeps `cores` for each gateway, and moves this thread to the rest.
    pub fn up(cores: usize, latency_ms: u32) -> Result<Network> {
        let (usable, mut sets) = (sched_getaffinity(THIS_THREAD)?, [CpuSet::new(); 3]);
        let usable: Vec<_> =
            (0..CpuSet::count()).filter(|&it| usable.is_set(it) == Ok(true)).collect();
        ensure!(
            cores > 0 && usable.len() > 2 * cores,
            "--cores must be 1 or more, and under half of {}",
            usable.len()
        );
        for (place, core) in usable.into_iter().enumerate() {
            sets[(place / cores).min(2)].set(core)?;
        }
        sched_setaffinity(THIS_THREAD, &sets[2])?;

        let dir = tempfile::tempdir()?;
        let link = |id, to| {
            format!("{{a: 1-1-A#{id}, b: {to}#1, linkAtoB: CHILD, latency_ms: {latency_ms}}}")
        };
        let links = [link(1, PAYER), link(2, PAYEE)].join(", ");
        let topology = format!(
            "ASes: {{1-1: {{core: true}}, {PAYER}: {{}}, {PAYEE}: {{}}}}\nlinks: [{links}]"
        );
        fs::write(dir.path().join("three.topo"), topology)?;
        let mut up = tessa()?;
        up.args(["lab", "up", "three.topo", "--hold", "--dir", "lab"]).current_dir(&dir);
        let mut network = Network { lab: up.stdin(Stdio::piped()).spawn()?, dir, cores: sets };
        lines(&mut network.lab)?.next().context("the lab did not start")??;
        Ok(network)
    }

    pub fn folder(&self, member: &str) -> PathBuf {
        self.dir.path().join("lab/networks").join(member)
    }

    /// Starts the gateway at `place`, 0 or 1, on its own cores.
    pub fn gateway(
        &self,
        place: usize,
        member: &str,
        audit: bool,
        more: &[&str],
    ) -> Result<Gateway> {
        let mut command = tessa()?;
        command.args(["gateway", "--listen", "127.0.0.1:0", "--net"]).arg(self.folder(member));
        if audit {
            command.arg("--audit").arg(self.dir.path().join(format!("{member}.jsonl")));
        }
        sched_setaffinity(THIS_THREAD, &self.cores[place])?;
        let mut process = command.args(more).env("TESSA_LOG", "error").spawn()?;
        sched_setaffinity(THIS_THREAD, &self.cores[2])?;
        let mut lines = lines(&mut process)?;
        let mut line = || Ok::<_, anyhow::Error>(lines.next().context("a gateway did not start")??);
        let (address, listen) = (line()?, line()?.parse()?);
        Ok(Gateway { address, listen, process })
    }
}

impl Gateway {
    /// The processor time that it has used (fields 14 and 15 of proc_pid_stat(5)).
    pub fn cpu_s(&self) -> Result<f64> {
        let stat = fs::read_to_string(format!("/proc/{}/stat", self.process.id()))?;
        let ticks: Result<f64, _> = stat.split(' ').skip(13).take(2).map(str::parse::<f64>).sum();
        Ok(ticks? / sysconf(SysconfVar::CLK_TCK)?.context("no clock tick")? as f64)
    }
}

impl Drop for Gateway {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

/// The lab stops when its input is closed, which `wait` does.
impl Drop for Network {
    fn drop(&mut self) {
        let _ = self.lab.wait();
    }
}

fn tessa() -> Result<Command> {
    let mut command = Command::new(env::current_exe()?.with_file_name("../tessa"));
    command.stdout(Stdio::piped());
    Ok(command)
}

fn lines(process: &mut Child) -> Result<Lines<BufReader<&mut ChildStdout>>> {
    Ok(BufReader::new(process.stdout.as_mut().context("no output")?).lines())
}
