//! A lab that leaves some cores to what is measured.

use std::io::{BufRead, BufReader, Lines};
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdout, Command, Stdio};
use std::time::Duration;
use std::{env, fs};

use anyhow::{Context, Result, ensure};
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::{Pid, SysconfVar, sysconf};
use tempfile::TempDir;
use tessa_ops::Heap;
use tokio::runtime::{Builder, Handle};

#[global_allocator]
static HEAP: Heap = Heap;

const THIS_THREAD: Pid = Pid::from_raw(0);

pub struct Network {
    lab: Child,
    pub dir: TempDir,
    kept: Vec<CpuSet>,
    rest: CpuSet,
}

impl Network {
    /// Keeps groups of so many `cores`, and moves this thread and the lab to the rest. The `options` are
    /// those of `tessa lab up`.
    pub fn up(topology: &str, options: &[&str], cores: &[usize]) -> Result<Network> {
        let usable = sched_getaffinity(THIS_THREAD)?;
        let usable =
            Vec::from_iter((0..CpuSet::count()).filter(|&it| usable.is_set(it) == Ok(true)));
        ensure!(
            !cores.contains(&0) && usable.len() > cores.iter().sum(),
            "--cores must be 1 or more, and leave the network some of the {} cores",
            usable.len()
        );
        let (mut usable, mut kept) = (usable.into_iter(), Vec::new());
        for &count in cores.iter().chain([&usize::MAX]) {
            let mut set = CpuSet::new();
            usable.by_ref().take(count).try_for_each(|core| set.set(core))?;
            kept.push(set);
        }
        let rest = kept.remove(cores.len());
        sched_setaffinity(THIS_THREAD, &rest)?;

        let dir = tempfile::tempdir()?;
        fs::write(dir.path().join("load.topo"), topology)?;
        let mut up = tessa()?;
        up.args(["lab", "up", "load.topo", "--hold", "--dir", "lab"])
            .args(options)
            .current_dir(&dir);
        let mut network = Network { lab: up.stdin(Stdio::piped()).spawn()?, dir, kept, rest };
        lines(&mut network.lab)?.next().context("the lab did not start")??;
        Ok(network)
    }

    pub fn folder(&self, member: &str) -> PathBuf {
        self.dir.path().join("lab/networks").join(member)
    }

    /// The threads and processes that `start` starts stay on that `group` of cores.
    pub fn on_cores<T>(&self, group: usize, start: impl FnOnce() -> Result<T>) -> Result<T> {
        sched_setaffinity(THIS_THREAD, &self.kept[group])?;
        let started = start();
        sched_setaffinity(THIS_THREAD, &self.rest)?;
        started
    }
}

/// The lab stops when its input is closed, which `wait` does.
impl Drop for Network {
    fn drop(&mut self) {
        let _ = self.lab.wait();
    }
}

/// So many threads, each with a runtime of its own.
pub fn workers(name: &str, count: usize) -> Result<Vec<Handle>> {
    let start = |_| {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let (handle, thread) = (runtime.handle().clone(), std::thread::Builder::new());
        thread.name(name.into()).spawn(move || runtime.block_on(std::future::pending::<()>()))?;
        Ok(handle)
    };
    (0..count).map(start).collect()
}

pub fn tessa() -> Result<Command> {
    let mut command = Command::new(env::current_exe()?.with_file_name("../tessa"));
    command.stdout(Stdio::piped());
    Ok(command)
}

pub fn lines(process: &mut Child) -> Result<Lines<BufReader<&mut ChildStdout>>> {
    Ok(BufReader::new(process.stdout.as_mut().context("no output")?).lines())
}

/// The processor time of the process or thread with that `folder` in `/proc` (fields 14 and 15 of
/// proc_pid_stat(5)).
pub fn cpu_s(folder: impl AsRef<Path>) -> Result<f64> {
    let stat = fs::read_to_string(folder.as_ref().join("stat"))?;
    let ticks: Result<f64, _> = stat.split(' ').skip(13).take(2).map(str::parse::<f64>).sum();
    Ok(ticks? / sysconf(SysconfVar::CLK_TCK)?.context("no clock tick")? as f64)
}

pub fn ms(sorted: &[Duration], share: f64) -> f64 {
    let place = (sorted.len().saturating_sub(1) as f64 * share) as usize;
    sorted.get(place).map_or(f64::NAN, |delay| delay.as_secs_f64() * 1e3)
}

pub fn summary(sorted: &[Duration]) -> String {
    let [p50, p99, max] = [0.5, 0.99, 1.0].map(|share| ms(sorted, share));
    format!("p50 {p50:.3} ms, p99 {p99:.3} ms, longest {max:.1} ms")
}
