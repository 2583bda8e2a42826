//! The process that is the parent of a lab's nodes on one machine.
//!
//! It starts, signals and reaps them, and applies and undoes faults. It tells them nothing and
//! takes no part in the network. Commands reach it through a Unix socket in the lab's folder.
//!
//! Nothing outlives its owner: the kernel kills every node when the keeper dies, and the keeper
//! stops the lab when its standard input closes, unless the lab was released first.

mod faults;
mod processes;
mod server;
mod throttle;

use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::Mutex;

use anyhow::{Context, Result, anyhow, bail};
pub use faults::{Fault, Harm, Outside};
use serde::{Deserialize, Serialize};
pub use server::serve;

use crate::LabDir;
pub(crate) use faults::harm;

/// A connection to a lab's keeper. Threads may share it.
pub struct Keeper {
    stream: Mutex<BufReader<UnixStream>>,
}

/// Keeps a lab alive. Dropping it stops every node, unless the lab was released.
pub struct Tether(Option<Child>);

/// What a node's process is doing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum State {
    /// Never started, stopped on request, or on another machine.
    Stopped,
    /// Alive, with this process id.
    Running(i32),
    /// Frozen by a signal.
    Paused(i32),
    /// Killed by an event.
    Killed,
    /// Ended in some other way, which the text names.
    Died(String),
}

/// The state of a lab on this machine.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    /// The keeper's own process id.
    pub pid: i32,
    /// Which of the layout's machines this is.
    pub machine: usize,
    /// By node index.
    #[serde(with = "sparse")]
    pub nodes: Vec<State>,
    /// What is in force besides the present run's own events.
    #[serde(default)]
    pub outside: Vec<Outside>,
}

#[derive(Serialize, Deserialize)]
enum Request {
    Open { machine: usize },
    Status,
    Start(Vec<usize>),
    SaveDisks(Vec<usize>),
    Apply { fault: Fault, for_s: Option<f64> },
    BeginRun,
    EndRun,
    Release,
    Down,
}

type Reply = Result<Option<Status>, String>;

impl Keeper {
    /// Starts a keeper in `dir`, which must exist. A `temporary` folder is removed at the end.
    pub fn spawn(dir: &LabDir, temporary: bool) -> Result<(Keeper, Tether)> {
        let log = File::options().create(true).append(true).open(dir.path().join("keeper.log"));
        let mut child = Command::new(std::env::current_exe()?)
            .args(["lab", "keep", "--dir"])
            .arg(dir.path())
            .args(temporary.then_some("--temporary"))
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(log.with_context(|| format!("cannot write in {}", dir.path().display()))?)
            .current_dir("/")
            .spawn()?;
        let mut greeting = String::new();
        let output = child.stdout.take().context("the keeper has no output")?;
        let tether = Tether(Some(child));
        BufReader::new(output).read_line(&mut greeting)?;
        if greeting.trim() != server::GREETING {
            bail!("cannot start the lab: {}", greeting.trim());
        }
        Ok((Keeper::connect(dir)?, tether))
    }

    /// Whether a keeper holds the lock on `dir`.
    pub fn is_up(dir: &LabDir) -> bool {
        File::open(dir.path()).is_ok_and(|folder| folder.try_lock_shared().is_err())
    }

    /// Connects to the lab that is up in `dir`.
    pub fn connect(dir: &LabDir) -> Result<Keeper> {
        let stream =
            with_socket_path(dir, UnixStream::connect).map_err(|error| match error.kind() {
                std::io::ErrorKind::PermissionDenied => {
                    anyhow!("{}: {error}", dir.path().display())
                }
                _ => anyhow!(
                    "no lab is up in {}; start one with `tessa lab up`",
                    dir.path().display()
                ),
            })?;
        Ok(Keeper { stream: Mutex::new(BufReader::new(stream)) })
    }

    /// Has it read the layout, now that the folder is provisioned for `machine`.
    pub fn open(&self, machine: usize) -> Result<()> {
        self.tell(&Request::Open { machine })
    }

    /// What each node is doing.
    pub fn status(&self) -> Result<Status> {
        self.call(&Request::Status)?.context("the keeper sent no status")
    }

    /// Starts those of `nodes` that are not running, and returns without waiting for them.
    pub fn start(&self, nodes: Vec<usize>) -> Result<()> {
        self.tell(&Request::Start(nodes))
    }

    /// Copies the nodes' data, for a later restart with `disk: old`.
    pub fn save_disks(&self, nodes: Vec<usize>) -> Result<()> {
        self.tell(&Request::SaveDisks(nodes))
    }

    /// Applies this machine's share of a fault, and has it undone after `for_s`.
    pub fn apply(&self, fault: Fault, for_s: Option<f64>) -> Result<()> {
        self.tell(&Request::Apply { fault, for_s })
    }

    /// Claims the lab for a run. When the run ends, or this connection closes, the hosts are
    /// stopped and the run's faults undone.
    pub fn begin_run(&self) -> Result<()> {
        self.tell(&Request::BeginRun)
    }

    /// Ends the run.
    pub fn end_run(&self) -> Result<()> {
        self.tell(&Request::EndRun)
    }

    /// Lets the lab outlive this process.
    pub fn release(&self, mut tether: Tether) -> Result<()> {
        self.tell(&Request::Release)?;
        tether.0 = None;
        Ok(())
    }

    /// Stops every node, and returns once they and the keeper are gone.
    pub fn down(&self) -> Result<()> {
        self.tell(&Request::Down)?;
        // The connection closes as the keeper exits.
        let mut stream = self.stream.lock().map_err(|_| anyhow!("a thread failed"))?;
        drop(stream.fill_buf());
        Ok(())
    }

    fn tell(&self, request: &Request) -> Result<()> {
        self.call(request).map(drop)
    }

    fn call(&self, request: &Request) -> Result<Option<Status>> {
        let mut stream = self.stream.lock().map_err(|_| anyhow!("a thread failed"))?;
        let mut line = serde_json::to_string(request)? + "\n";
        let sent = stream.get_mut().write_all(line.as_bytes());
        line.clear();
        match sent.and_then(|()| stream.read_line(&mut line)) {
            Ok(1..) => serde_json::from_str::<Reply>(&line)?.map_err(|cause| anyhow!(cause)),
            _ => bail!("the lab was stopped"),
        }
    }
}

impl State {
    /// The process id, while there is a process.
    pub fn pid(&self) -> Option<i32> {
        match self {
            State::Running(pid) | State::Paused(pid) => Some(*pid),
            _ => None,
        }
    }
}

impl Drop for Tether {
    fn drop(&mut self) {
        if let Some(keeper) = &mut self.0 {
            // Waiting closes the keeper's standard input first.
            drop(keeper.wait());
        }
    }
}

/// States without those that are `Stopped`, as nearly all are on one of many machines.
mod sparse {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use super::State;

    pub fn serialize<S: Serializer>(nodes: &[State], to: S) -> Result<S::Ok, S::Error> {
        let others = nodes.iter().enumerate().filter(|(_, state)| **state != State::Stopped);
        (nodes.len(), others.collect::<Vec<_>>()).serialize(to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<State>, D::Error> {
        let (count, others) = <(usize, Vec<(usize, State)>)>::deserialize(from)?;
        let mut nodes = vec![State::Stopped; count];
        for (index, state) in others {
            *nodes.get_mut(index).ok_or(serde::de::Error::custom("no such node"))? = state;
        }
        Ok(nodes)
    }
}

/// A Unix socket's path holds 107 bytes at most, so it is named through the open folder.
fn with_socket_path<T>(
    dir: &LabDir,
    open: impl FnOnce(PathBuf) -> std::io::Result<T>,
) -> std::io::Result<T> {
    let folder = File::open(dir.path())?;
    open(PathBuf::from(format!("/proc/self/fd/{}/keeper.sock", folder.as_raw_fd())))
}
