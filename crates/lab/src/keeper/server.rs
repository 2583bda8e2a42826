//! The keeper's loop. One thread owns all state; the others turn bytes and signals into inputs.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::net::{UnixListener, UnixStream};
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use nix::unistd::{Pid, setpgid};
use signal_hook::consts::{SIGCHLD, SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

use super::faults::Faults;
use super::processes::Processes;
use super::{Reply, Request, with_socket_path};
use crate::LabDir;

/// The keeper's one line of output when it is listening. Any other line is an error.
pub(super) const GREETING: &str = "listening";

/// A connection's number.
pub(super) type Caller = u64;

enum Input {
    Call(Caller, Request, UnixStream),
    HungUp(Caller),
    ChildChanged,
    OwnerGone,
    Stop,
}

struct Server {
    dir: LabDir,
    lab: Option<(Processes, Faults)>,
    run: Option<Caller>,
    released: bool,
}

/// Runs the keeper of the lab in `dir` until that is stopped.
pub fn serve(dir: &LabDir, temporary: bool) -> Result<()> {
    let (_lock, inputs) =
        listen(dir).inspect_err(|error| _ = writeln!(io::stdout(), "{error:#}"))?;
    let _ = writeln!(io::stdout(), "{GREETING}");
    let mut server = Server { dir: dir.clone(), lab: None, run: None, released: false };
    let asker = server.until_stopped(&inputs);
    if let Some((processes, _)) = &mut server.lab {
        processes.stop_all();
    }
    let _ = with_socket_path(dir, fs::remove_file);
    if temporary {
        let _ = fs::remove_dir_all(dir.path());
    }
    asker.inspect(|stream| reply(stream, Ok(None)));
    Ok(())
}

fn listen(dir: &LabDir) -> Result<(File, Receiver<Input>)> {
    // Out of reach of the terminal's Ctrl-C: the owner decides when the lab stops.
    // A session of its own would make Linux weigh the whole lab as one process (autogroup).
    setpgid(Pid::this(), Pid::this())?;
    tessa_ops::raise_file_limit()?;
    let lock = File::open(dir.path())?;
    if lock.try_lock().is_err() {
        bail!("a lab is already up in {}; stop it with `tessa lab down`", dir.path().display());
    }
    let _ = with_socket_path(dir, fs::remove_file);
    let listener = with_socket_path(dir, UnixListener::bind).context("cannot make keeper.sock")?;
    let mut signals = Signals::new([SIGCHLD, SIGHUP, SIGINT, SIGTERM])?;

    let (sender, inputs) = mpsc::channel();
    let to_loop = sender.clone();
    thread::spawn(move || {
        for signal in signals.forever().filter(|signal| *signal != SIGHUP) {
            let _ = to_loop.send(if signal == SIGCHLD { Input::ChildChanged } else { Input::Stop });
        }
    });
    let to_loop = sender.clone();
    thread::spawn(move || {
        let _ = io::copy(&mut io::stdin(), &mut io::sink());
        let _ = to_loop.send(Input::OwnerGone);
    });
    thread::spawn(move || {
        for (caller, stream) in (0..).zip(listener.incoming().flatten()) {
            let to_loop = sender.clone();
            thread::spawn(move || read_requests(caller, &stream, &to_loop));
        }
    });
    Ok((lock, inputs))
}

fn read_requests(caller: Caller, stream: &UnixStream, to_loop: &Sender<Input>) {
    for line in BufReader::new(stream).lines().map_while(Result::ok) {
        match (serde_json::from_str(&line), stream.try_clone()) {
            (Ok(request), Ok(stream)) => drop(to_loop.send(Input::Call(caller, request, stream))),
            _ => reply(stream, Err("the lab was started by another version of tessa".to_owned())),
        }
    }
    let _ = to_loop.send(Input::HungUp(caller));
}

fn reply(mut stream: &UnixStream, reply: Reply) {
    if let Ok(line) = serde_json::to_string(&reply) {
        let _ = stream.set_write_timeout(Some(Duration::from_secs(5)));
        let _ = stream.write_all((line + "\n").as_bytes());
    }
}

impl Server {
    /// Returns the connection that asked for the stop, if one did.
    fn until_stopped(&mut self, inputs: &Receiver<Input>) -> Option<UnixStream> {
        loop {
            let due = self.lab.as_ref().and_then(|(_, faults)| faults.next_due());
            let input = match due {
                Some(due) => {
                    inputs.recv_timeout(due.saturating_duration_since(Instant::now())).ok()
                }
                None => inputs.recv().ok(),
            };
            if let Some((processes, faults)) = &mut self.lab {
                processes.reap();
                log_failure(faults.undo_due(processes));
                faults.throttle(processes);
            }
            match input {
                Some(Input::Call(_, Request::Down, stream)) => return Some(stream),
                Some(Input::Call(caller, request, stream)) => {
                    reply(&stream, self.answer(caller, request).map_err(|e| format!("{e:#}")));
                }
                Some(Input::HungUp(caller)) => log_failure(self.end_run(caller)),
                Some(Input::OwnerGone) if !self.released => return None,
                Some(Input::Stop) => return None,
                _ => {}
            }
        }
    }

    fn answer(&mut self, caller: Caller, request: Request) -> Result<Option<super::Status>> {
        match request {
            Request::Open { machine } => {
                let processes = Processes::new(&self.dir, machine)?;
                let faults = Faults::open(&self.dir, processes.layout())?;
                self.lab = Some((processes, faults));
            }
            Request::Status => {
                let (run, (processes, faults)) = (self.run, self.lab()?);
                return Ok(Some(processes.status(|nodes| faults.outside(run, nodes))));
            }
            Request::Start(nodes) => {
                let (processes, faults) = self.lab()?;
                faults.forget_signals(&nodes);
                processes.start(&nodes)?;
            }
            Request::SaveDisks(nodes) => self.lab()?.0.save_disks(&nodes)?,
            Request::Apply { fault, for_s } => {
                let (processes, faults) = self.lab()?;
                let lasts = for_s.map(Duration::try_from_secs_f64).transpose()?;
                faults.apply(fault, lasts, caller, processes)?;
            }
            Request::BeginRun => {
                ensure!(self.run.is_none(), "another run is using this lab; wait for it to end");
                self.run = Some(caller);
            }
            Request::EndRun => self.end_run(caller)?,
            Request::Release => self.released = true,
            Request::Down => {}
        }
        Ok(None)
    }

    fn end_run(&mut self, caller: Caller) -> Result<()> {
        if self.run.take_if(|run| *run == caller).is_some() {
            let (processes, faults) = self.lab()?;
            processes.stop_hosts();
            faults.undo_all_of(caller, processes)?;
        }
        Ok(())
    }

    fn lab(&mut self) -> Result<&mut (Processes, Faults)> {
        self.lab.as_mut().ok_or_else(|| anyhow!("the lab is still starting; try again shortly"))
    }
}

fn log_failure(outcome: Result<()>) {
    if let Err(error) = outcome {
        tessa_ops::note!("cannot undo a fault: {error:#}");
    }
}
