//! The nodes' processes on this machine.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::mpsc::{self, Sender};
use std::thread;

use anyhow::{Context, Result, ensure};
use nix::sys::signal::{Signal, kill};
use nix::sys::wait::{WaitPidFlag, WaitStatus, waitpid};
use nix::unistd::Pid;

use super::{Outside, State, Status};
use crate::huge_pages;
use crate::layout::{self, Node, Role};
use crate::scenario::Disk;
use crate::{LabDir, Layout, parallel};

const STARTERS: usize = 8;

/// A node to start, by index, and where to send its process id.
type Job = (usize, Node, Sender<(usize, Result<i32>)>);

/// Every process id in here is a child that has not been reaped, so a signal cannot go astray.
pub(super) struct Processes {
    dir: LabDir,
    layout: Layout,
    machine: usize,
    states: Vec<State>,
    by_pid: BTreeMap<i32, usize>,
    /// The kernel kills a node when the thread that started it ends, so these threads never do.
    starters: Vec<Sender<Job>>,
}

impl Processes {
    pub fn new(dir: &LabDir, machine: usize) -> Result<Processes> {
        let layout = dir.layout()?;
        let program = std::env::current_exe()?;
        let starter = |_| {
            let (sender, jobs) = mpsc::channel::<Job>();
            let (dir, program) = (dir.clone(), program.clone());
            thread::spawn(move || {
                for (index, node, done) in jobs {
                    let pid = spawn(&dir, &program, &node);
                    let _ = done
                        .send((index, pid.with_context(|| format!("cannot start {}", node.name))));
                }
            });
            sender
        };
        Ok(Processes {
            dir: dir.clone(),
            states: vec![State::Stopped; layout.nodes.len()],
            layout,
            machine,
            by_pid: BTreeMap::new(),
            starters: (0..STARTERS).map(starter).collect(),
        })
    }

    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    pub fn status(&self, outside: impl FnOnce(&[State]) -> Vec<Outside>) -> Status {
        let (pid, nodes) = (Pid::this().as_raw(), self.states.clone());
        Status { pid, machine: self.machine, outside: outside(&nodes), nodes }
    }

    /// Those of `nodes` that belong on this machine.
    fn local(&self, nodes: &[usize]) -> Vec<usize> {
        let here = |index: &usize| {
            self.layout.nodes.get(*index).is_some_and(|n| n.machine == self.machine)
        };
        nodes.iter().copied().filter(here).collect()
    }

    pub fn start(&mut self, nodes: &[usize]) -> Result<()> {
        let mut nodes = self.local(nodes);
        nodes.retain(|index| self.states[*index].pid().is_none());
        self.await_exits(&nodes);
        let (done, started) = mpsc::channel();
        for (index, starter) in nodes.iter().zip(self.starters.iter().cycle()) {
            starter.send((*index, self.layout.nodes[*index].clone(), done.clone()))?;
        }
        let mut outcome = Ok(());
        for (index, pid) in started.iter().take(nodes.len()) {
            match pid {
                Ok(pid) => {
                    self.states[index] = State::Running(pid);
                    self.by_pid.insert(pid, index);
                    let file = self.dir.pid_file(&self.layout.nodes[index]);
                    let written = tessa_config::write_scratch(&file, format!("{pid}\n").as_bytes());
                    outcome = outcome.and(written.map_err(Into::into));
                }
                Err(error) => outcome = outcome.and(Err(error)),
            }
        }
        outcome
    }

    /// Starts the nodes that an event killed, each on the disk given.
    pub fn restart(&mut self, nodes: &[usize], disk: Disk) -> Result<()> {
        let mut nodes = self.local(nodes);
        nodes.retain(|index| self.states[*index] == State::Killed);
        self.await_exits(&nodes);
        let swap_disk = |index: &usize| {
            let node = &self.layout.nodes[*index];
            match disk {
                Disk::Kept => Ok(()),
                Disk::Empty => copy_folder(None, &self.dir.data(node)),
                Disk::Old => copy_folder(Some(&self.dir.old_data(node)), &self.dir.data(node)),
            }
        };
        let swapped: Result<()> = parallel::map(&nodes, swap_disk).into_iter().collect();
        swapped.and(self.start(&nodes))
    }

    /// Refuses unless every one of `nodes` has a saved disk.
    pub fn check_old_disks(&self, nodes: &[usize]) -> Result<()> {
        for node in self.local(nodes).into_iter().map(|index| &self.layout.nodes[index]) {
            let saved = node.role != Role::Control || self.dir.old_data(node).exists();
            ensure!(saved, "no earlier disk of {} was saved", node.name);
        }
        Ok(())
    }

    /// A replica is frozen while its disk is copied, so the copy is one that a crash could leave.
    pub fn save_disks(&self, nodes: &[usize]) -> Result<()> {
        let save = |index: &usize| {
            let node = &self.layout.nodes[*index];
            let running = matches!(self.states[*index], State::Running(_));
            self.signal(&[*index], Signal::SIGSTOP);
            let copied = copy_folder(Some(&self.dir.data(node)), &self.dir.old_data(node));
            if running {
                self.signal(&[*index], Signal::SIGCONT);
            }
            copied
        };
        parallel::map(&self.local(nodes), save).into_iter().collect()
    }

    pub fn signal(&self, nodes: &[usize], signal: Signal) {
        for pid in self.pids(nodes) {
            let _ = kill(Pid::from_raw(pid), signal);
        }
    }

    /// The ids of those of `nodes` that have a process.
    pub fn pids(&self, nodes: &[usize]) -> impl Iterator<Item = i32> {
        nodes.iter().filter_map(|index| self.states.get(*index)?.pid())
    }

    /// Kills the nodes at once and leaves them in the state `then`. A thousand take seconds to go
    /// on a busy machine, and other faults must not wait for that.
    pub fn kill(&mut self, nodes: &[usize], then: State) {
        self.signal(nodes, Signal::SIGKILL);
        for index in self.local(nodes) {
            if self.states[index].pid().is_some() {
                self.states[index] = then.clone();
            }
        }
    }

    /// Waits until those of `nodes` that were killed have let go of their sockets and files.
    fn await_exits(&mut self, nodes: &[usize]) {
        self.by_pid.retain(|pid, index| {
            let dying = self.states[*index].pid().is_none() && nodes.contains(index);
            while dying && waitpid(Pid::from_raw(*pid), None) == Err(nix::errno::Errno::EINTR) {}
            !dying
        });
    }

    pub fn stop_hosts(&mut self) {
        let hosts: Vec<_> =
            self.layout.nodes_on(self.machine, Role::Host).map(|(i, _)| i).collect();
        self.kill(&hosts, State::Stopped);
        self.await_exits(&hosts);
        hosts.iter().for_each(|host| self.states[*host] = State::Stopped);
    }

    pub fn stop_all(&mut self) {
        let all: Vec<usize> = (0..self.states.len()).collect();
        // Frozen first, so that the last to go do not fill their logs with the others' absence.
        self.signal(&all, Signal::SIGSTOP);
        self.kill(&all, State::Stopped);
        self.await_exits(&all);
    }

    /// Takes note of what signals from anywhere did to the nodes.
    pub fn reap(&mut self) {
        let flags = WaitPidFlag::WNOHANG | WaitPidFlag::WUNTRACED | WaitPidFlag::WCONTINUED;
        while let Ok(change) = waitpid(None, Some(flags)) {
            let Some(pid) = change.pid().map(Pid::as_raw) else { return };
            let Some(&index) = self.by_pid.get(&pid) else { continue };
            let state = match change {
                WaitStatus::Exited(_, code) => State::Died(format!("exit code {code}")),
                WaitStatus::Signaled(_, signal, _) => State::Died(signal.to_string()),
                WaitStatus::Stopped(..) => State::Paused(pid),
                _ => State::Running(pid),
            };
            if state.pid().is_none() {
                self.by_pid.remove(&pid);
            }
            // One that we killed has its state already.
            if self.states[index].pid().is_some() {
                self.states[index] = state;
            }
        }
    }
}

fn spawn(dir: &LabDir, program: &Path, node: &Node) -> Result<i32> {
    let log = File::options().create(true).append(true).open(dir.log(node))?;
    let mut command = Command::new(program);
    command.args(["lab", "node", &node.name, "--keeper", &Pid::this().to_string(), "--dir"]);
    command.arg(dir.path()).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
    huge_pages::ask_for(&mut command, node.role);
    Ok(command.spawn()?.id().cast_signed())
}

/// Makes `to` a copy of `from`, or an empty folder.
fn copy_folder(from: Option<&Path>, to: &Path) -> Result<()> {
    layout::remove(to)?;
    fs::create_dir_all(to)?;
    for entry in from.into_iter().flat_map(fs::read_dir).flatten() {
        let entry = entry?;
        let (from, to) = (entry.path(), to.join(entry.file_name()));
        if from.is_dir() {
            copy_folder(Some(&from), &to)?;
        } else {
            fs::copy(&from, to).with_context(|| format!("cannot copy {}", from.display()))?;
        }
    }
    Ok(())
}
