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

use crate::stream::{Stream, Transit, WINDOW};
use crate::{Args, Neighbours};

const NAME: &str = "router-1";
const STOCK: &str = "stock";

pub struct Subject {
    /// By stream.
    pub transits: Vec<Transit>,
    routers: Vec<Running>,
}

struct Running {
    process: Child,
    _folder: TempDir,
}

impl Subject {
    /// Starts the routers on the first cores, and moves this thread to the rest.
    pub fn start(args: &Args, streams: &[Stream]) -> Result<Subject> {
        let allowed = sched_getaffinity(Pid::from_raw(0))?;
        let cores: Vec<_> =
            (0..CpuSet::count()).filter(|&c| allowed.is_set(c) == Ok(true)).collect();
        let taken = args.cores * if args.one_link { 2 } else { 1 };
        ensure!(
            taken < cores.len(),
            "the load needs cores too, and there are only {}",
            cores.len()
        );
        let start = if args.one_link { Subject::with_one_link } else { Subject::in_transit };
        let subject = start(args, streams, &cores[..taken])?;
        keep_to(&cores[taken..])?;
        Ok(subject)
    }

    /// A router with a link from a parent and one to a child for each stream.
    fn in_transit(args: &Args, streams: &[Stream], cores: &[usize]) -> Result<Subject> {
        let sources = streams.iter().map(|it| (it.source.local_addr(), LinkTo::Parent));
        let sinks = streams.iter().map(|it| (it.sink.local_addr(), LinkTo::Child));
        let (mut free, master) = (free_addrs(2 * streams.len() + 2)?, Secret::generate());
        let inside = [free.remove(0), free.remove(0)];
        let bfd = Bfd { disable: true, ..Bfd::default() };
        let interface = |((id, local), (remote, link_to))| {
            let isd_as = IsdAs::new(1, 1000 + u64::from(id));
            Interface { id, local, remote, isd_as, link_to, mtu: 1472, remote_id: 0, bfd }
        };
        let interfaces: Vec<_> = (1..).zip(free).zip(sources.chain(sinks)).map(interface).collect();
        let key = HopKey::derive(master.as_bytes());
        let (entries, exits) = interfaces.split_at(streams.len());
        let transits =
            entries.iter().zip(exits).map(|(a, b)| transit(&key, a, b)).collect::<Result<_>>()?;
        let folder = member(args, IsdAs::new(1, 1), &master, inside, interfaces)?;
        Ok(Subject { transits, routers: vec![Running::start(&program(args)?, folder, cores)?] })
    }

    /// A parent's router and its child's, with keepalives.
    fn with_one_link(args: &Args, streams: &[Stream], cores: &[usize]) -> Result<Subject> {
        let (free, master, members) =
            (free_addrs(6)?, Secret::generate(), [1, 2].map(|it| IsdAs::new(1, it)));
        let start = |(at, cores): (usize, &[usize])| {
            let (local, remote, isd_as) = (free[at], free[1 - at], members[1 - at]);
            let (link_to, bfd) = ([LinkTo::Child, LinkTo::Parent][at], Bfd::default());
            let link =
                Interface { id: 1, local, remote, isd_as, link_to, mtu: 1472, remote_id: 0, bfd };
            let folder =
                member(args, members[at], &master, [free[2 + at], free[4 + at]], vec![link])?;
            Running::start(
                &args.far_end.clone().filter(|_| at == 1).unwrap_or(program(args)?),
                folder,
                cores,
            )
        };
        let routers = cores.chunks(args.cores).enumerate().map(start).collect::<Result<_>>()?;

        let (key, first) = (HopKey::derive(master.as_bytes()), new_info());
        let (out, mut second) = (key.hop(&first, 63, 0, 1), first);
        second.fold(&out.mac);
        let hops = [out, key.hop(&second, 63, 1, 0)];
        let transit = |stream: &Stream| {
            Ok(Transit {
                entry: free[2],
                exit: free[3],
                src: ScionAddr::new(members[0], stream.source.local_addr()),
                dst: ScionAddr::new(members[1], stream.sink.local_addr()),
                before: at_hop(first, &hops, 0)?,
                after: at_hop(second, &hops, 1)?,
            })
        };
        Ok(Subject { transits: streams.iter().map(transit).collect::<Result<_>>()?, routers })
    }

    /// A router's user and system time so far: the mean, if there are two.
    pub fn cpu_seconds(&self) -> Result<f64> {
        let mut ticks = 0.0;
        for router in &self.routers {
            let stat = fs::read_to_string(format!("/proc/{}/stat", router.process.id()))?;
            ticks +=
                stat.split(' ').skip(13).take(2).map(str::parse::<f64>).sum::<Result<f64, _>>()?;
        }
        let per_second = sysconf(SysconfVar::CLK_TCK)?.context("no clock tick")?;
        Ok(ticks / per_second as f64 / self.routers.len() as f64)
    }
}

impl Running {
    fn start(program: &Path, folder: TempDir, cores: &[usize]) -> Result<Running> {
        let mut command =
            if program == STOCK { stock(folder.path())? } else { ours(program, folder.path()) };
        keep_to(cores)?;
        let process =
            command.stdout(Stdio::null()).spawn().with_context(|| format!("{command:?}"))?;
        Ok(Running { process, _folder: folder })
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}

/// The folder of a member that has one router.
fn member(
    args: &Args,
    isd_as: IsdAs,
    master: &Secret,
    [internal_addr, replica]: [SocketAddr; 2],
    interfaces: Vec<Interface>,
) -> Result<TempDir> {
    let folder = tempfile::tempdir()?;
    let node = NodeSettings { threads: args.cores.try_into().ok(), ..NodeSettings::default() };
    let member = Member {
        dir: NetDir::new(folder.path()),
        topology: Topology {
            isd_as,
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
    Ok(folder)
}

fn program(args: &Args) -> Result<PathBuf> {
    Ok(if args.stock { STOCK.into() } else { env::current_exe()?.with_file_name("../tessa") })
}

fn ours(program: &Path, folder: &Path) -> Command {
    let mut command = Command::new(program);
    command.args(["router", NAME, "--net"]).arg(folder).env("TESSA_LOG", "error");
    command
}

/// With socket buffers as large as ours, and queues that hold a stream's window. Its default of 256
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

fn new_info() -> InfoField {
    let timestamp = Clock::system().now().wall.as_secs() as u32;
    InfoField { peer: false, cons_dir: true, seg_id: fastrand::u16(..), timestamp }
}

fn at_hop(info: InfoField, hops: &[HopField], index: usize) -> Result<RawPath> {
    let mut path = RawPath::scion(&[(info, hops)])?;
    let mut fields = path.fields_mut().context("a path of segments")?;
    (0..index).try_for_each(|_| fields.advance())?;
    Ok(path)
}

/// The middle hop of a down segment of three.
fn transit(key: &HopKey, entry: &Interface, exit: &Interface) -> Result<Transit> {
    let mut info = new_info();
    let hop = key.hop(&info, 63, entry.id, exit.id);
    let hops = [HopField::new(63, 0, 1, [1; 6]), hop, HopField::new(63, 1, 0, [2; 6])];
    let before = at_hop(info, &hops, 1)?;
    info.fold(&hop.mac);
    Ok(Transit {
        entry: entry.local,
        exit: exit.local,
        src: ScionAddr::new(entry.isd_as, entry.remote),
        dst: ScionAddr::new(exit.isd_as, exit.remote),
        before,
        after: at_hop(info, &hops, 2)?,
    })
}
