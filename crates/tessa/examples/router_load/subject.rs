//! The router being measured, and its member's folder.

use std::net::{SocketAddr, UdpSocket};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::{env, fs};

use anyhow::{Context, Result, ensure};
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::{Pid, SysconfVar, sysconf};
use tempfile::TempDir;
use tessa_clock::Clock;
use tessa_config::*;
use tessa_wire::{HopField, HopKey, InfoField, IsdAs, LinkTo, RawPath, ScionAddr};

use crate::lane::{Lane, Transit, WINDOW};
use crate::{Args, Neighbours};

const NAME: &str = "router-1";

pub struct Subject {
    /// By lane.
    pub transits: Vec<Transit>,
    process: Child,
    _folder: TempDir,
}

impl Subject {
    /// Starts a router with a link from a parent and one to a child for each lane.
    pub fn start(args: &Args, lanes: &[Lane]) -> Result<Subject> {
        let (folder, master) = (tempfile::tempdir()?, Secret::generate());
        let sources = lanes.iter().map(|lane| (lane.source.local_addr(), LinkTo::Parent));
        let sinks = lanes.iter().map(|lane| (lane.sink.local_addr(), LinkTo::Child));
        let mut free = free_addrs(2 * lanes.len() + 2)?;
        let (internal_addr, replica) = (free.remove(0), free.remove(0));
        let bfd = Bfd { disable: true, ..Bfd::default() };
        let interface = |((id, local), (remote, link_to))| {
            let isd_as = IsdAs::new(1, 1000 + u64::from(id));
            Interface { id, local, remote, isd_as, link_to, mtu: 1472, remote_id: 0, bfd }
        };
        let interfaces: Vec<_> = (1..).zip(free).zip(sources.chain(sinks)).map(interface).collect();
        let key = HopKey::derive(master.as_bytes());
        let (entries, exits) = interfaces.split_at(lanes.len());
        let transits =
            entries.iter().zip(exits).map(|(a, b)| transit(&key, a, b)).collect::<Result<_>>()?;

        let node = NodeSettings { threads: args.cores.try_into().ok(), ..NodeSettings::default() };
        let member = Member {
            dir: NetDir::new(folder.path()),
            topology: Topology {
                isd_as: IsdAs::new(1, 1),
                core: false,
                mtu: 1472,
                dispatched_ports: PortRange::ALL,
                replicas: vec![Service { name: "control-1".into(), addr: replica }],
                routers: vec![Router { name: NAME.into(), internal_addr, interfaces }],
            },
            settings: Settings {
                bundles: args.neighbours == Neighbours::Bundles,
                nodes: [(NAME.into(), node)].into(),
                ..Settings::default()
            },
        };
        member.save()?;
        master.write(&member.dir.master0_path())?;
        master.write(&member.dir.master1_path())?;

        let mut command = if args.stock { stock(folder.path())? } else { ours(folder.path())? };
        let allowed = sched_getaffinity(Pid::from_raw(0))?;
        let cores: Vec<_> =
            (0..CpuSet::count()).filter(|&c| allowed.is_set(c) == Ok(true)).collect();
        ensure!(
            args.cores < cores.len(),
            "the load needs cores too, and there are only {}",
            cores.len()
        );
        keep_to(&cores[..args.cores])?;
        let process =
            command.stdout(Stdio::null()).spawn().with_context(|| format!("{command:?}"))?;
        let subject = Subject { transits, process, _folder: folder };
        keep_to(&cores[args.cores..])?;
        Ok(subject)
    }

    /// User and system time so far.
    pub fn cpu_seconds(&self) -> Result<f64> {
        let stat = fs::read_to_string(format!("/proc/{}/stat", self.process.id()))?;
        let times = stat.split(' ').skip(13).take(2).map(str::parse::<f64>);
        Ok(times.sum::<Result<f64, _>>()?
            / sysconf(SysconfVar::CLK_TCK)?.context("no clock tick")? as f64)
    }
}

impl Drop for Subject {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}

fn ours(folder: &Path) -> Result<Command> {
    let mut command = Command::new(env::current_exe()?.with_file_name("../tessa"));
    command.args(["router", NAME, "--net"]).arg(folder).env("TESSA_LOG", "error");
    Ok(command)
}

/// With socket buffers as large as ours, and queues that hold a lane's window. Its default of 256
/// would drop packets that it had already paid for.
fn stock(folder: &Path) -> Result<Command> {
    let binaries = PathBuf::from(env::var_os("TESSA_SCION_BIN").context("set TESSA_SCION_BIN")?);
    let config = format!(
        "[general]\nid = {NAME:?}\nconfig_dir = {folder:?}\n[log.console]\nlevel = \"error\"\n\
         [router]\nreceive_buffer_size = 4194304\nsend_buffer_size = 4194304\nbatch_size = {WINDOW}\n"
    );
    fs::write(folder.join("router.toml"), config)?;
    let mut command = Command::new(binaries.join("router"));
    command.arg("--config").arg(folder.join("router.toml"));
    Ok(command)
}

/// Holds this thread, and what it starts, to some cores.
fn keep_to(cores: &[usize]) -> Result<()> {
    let mut set = CpuSet::new();
    cores.iter().try_for_each(|&core| set.set(core))?;
    Ok(sched_setaffinity(Pid::from_raw(0), &set)?)
}

fn free_addrs(count: usize) -> Result<Vec<SocketAddr>> {
    let sockets =
        (0..count).map(|_| UdpSocket::bind("127.0.0.1:0")).collect::<Result<Vec<_>, _>>()?;
    Ok(sockets.iter().map(UdpSocket::local_addr).collect::<Result<_, _>>()?)
}

/// The middle hop of a down segment of three.
fn transit(key: &HopKey, entry: &Interface, exit: &Interface) -> Result<Transit> {
    let timestamp = Clock::system().now().wall.as_secs() as u32;
    let mut info = InfoField { peer: false, cons_dir: true, seg_id: fastrand::u16(..), timestamp };
    let hop = key.hop(&info, 63, entry.id, exit.id);
    let at_hop = |info, index| -> Result<RawPath> {
        let hops = [HopField::new(63, 0, 1, [1; 6]), hop, HopField::new(63, 1, 0, [2; 6])];
        let mut path = RawPath::scion(&[(info, hops)])?;
        let mut fields = path.fields_mut().context("a path of segments")?;
        (0..index).try_for_each(|_| fields.advance())?;
        Ok(path)
    };
    let before = at_hop(info, 1)?;
    info.fold(&hop.mac);
    Ok(Transit {
        entry: entry.local,
        exit: exit.local,
        src: ScionAddr::new(entry.isd_as, entry.remote),
        dst: ScionAddr::new(exit.isd_as, exit.remote),
        before,
        after: at_hop(info, 2)?,
    })
}
