//! `tessa lab run --machines`: plans a lab, copies it to its machines by ssh, plays it and fetches the parts.
//!
//! Each machine has one session. It stops its share and removes its files when that session's input ends, so
//! nothing is left whichever way this process ends.

mod list;

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read, Seek, Write};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
pub use list::Machines;

use crate::launch::{Progress, on_interrupt};
use crate::layout::Underlay;
use crate::report::{Part, ledgers_of};
use crate::run::BEGINS;
use crate::{Scenario, parallel, plan};

const SHARE: &str = include_str!("share.sh");
/// What that says once it has unpacked the archive.
const COPIED: &str = "copied";
/// What comes before its part. A login shell may print anything before that.
const PART_FOLLOWS: &str = "the part follows\n";
/// A machine whose part has not come so long after the load's end is lost.
const OVERTIME: Duration = Duration::from_secs(60);
/// So many of a machine's last lines explain why it has failed.
const LAST_WORDS: usize = 6;

/// The session with one machine.
struct Session {
    name: String,
    ssh: Child,
    /// Where its part goes. It has no name, so that it is gone with this process.
    part: File,
    said: Vec<String>,
}

/// A line of a machine's standard error, or its end.
type News = (usize, Option<String>);

/// Returns the parts of the machines that lasted. `ssh_config` replaces the user's own.
pub fn run(
    scenario: &Scenario,
    machines: &Machines,
    underlay: Underlay,
    ssh_config: Option<&Path>,
    progress: &Progress,
) -> Result<Vec<Part>> {
    tessa_ops::raise_file_limit()?;
    progress.say(format_args!("planning for {} machines", machines.logins.len()));
    let archive = pack(scenario, machines, underlay, progress)?;

    progress.say(format_args!("copying {} MB to each", archive.len().div_ceil(1_000_000)));
    let (tell, news) = mpsc::channel();
    let listed = Vec::from_iter(machines.fleet.names.iter().zip(&machines.logins).enumerate());
    let sessions = parallel::map(&listed, |(number, (name, login))| {
        let mut session = Session::open(*number, name, login, ssh_config, tell.clone())?;
        session.write(&[format!("{name}\n{}\n", archive.len()).as_bytes(), &archive]);
        Ok(session)
    });
    drop(tell);
    let mut sessions = sessions.into_iter().collect::<Result<Vec<_>>>()?;

    start(&mut sessions, &news, progress)?;
    let limit = Instant::now() + Duration::from_secs_f64(scenario.duration_s) + OVERTIME;
    while let Ok((number, line)) =
        news.recv_timeout(limit.saturating_duration_since(Instant::now()))
    {
        line.into_iter().for_each(|line| sessions[number].hear(number, &line, progress));
    }
    let parts = Vec::from_iter(sessions.iter().filter_map(|session| {
        let part = session.read_part();
        part.inspect_err(|error| {
            progress.say(format_args!("no part from {}\n    {error:#}", session.last_words()))
        })
        .ok()
    }));
    ensure!(!parts.is_empty(), "no machine lasted until the end of the run");
    Ok(parts)
}

/// The plan and this program, as a tar archive.
fn pack(
    scenario: &Scenario,
    machines: &Machines,
    underlay: Underlay,
    progress: &Progress,
) -> Result<Vec<u8>> {
    let folder = tempfile::Builder::new().prefix("tessa-lab-").tempdir()?;
    let path = folder.path().to_owned();
    on_interrupt(move || drop(fs::remove_dir_all(path)))?;
    let plan = plan::write(scenario, &machines.fleet, underlay, &folder.path().join("plan"))?;
    plan.to_string().lines().for_each(|line| progress.say(line));
    fs::copy(std::env::current_exe()?, folder.path().join("tessa"))?;
    let mut tar = Command::new("tar");
    tar.args(["-cz", "plan", "tessa"]).current_dir(folder.path()).stderr(Stdio::inherit());
    let packed = tar.output().context("cannot run tar")?;
    ensure!(packed.status.success(), "tar could not pack the plan");
    Ok(packed.stdout)
}

/// Starts every machine once all have their copy, and returns at time 0. Until then no machine may fail.
fn start(sessions: &mut [Session], news: &Receiver<News>, progress: &Progress) -> Result<()> {
    let mut lacking = sessions.len();
    loop {
        let (number, line) = news.recv()?;
        let Some(line) = line else {
            bail!("the lab did not start on {}", sessions[number].last_words())
        };
        if line.ends_with(COPIED) {
            lacking = lacking.saturating_sub(1);
            sessions.iter_mut().filter(|_| lacking == 0).for_each(|it| it.write(&[b"go\n"]));
            continue;
        }
        let has_begun = line.contains(BEGINS);
        sessions[number].hear(number, &line, progress);
        if has_begun {
            return Ok(());
        }
    }
}

impl Session {
    fn open(
        number: usize,
        name: &str,
        login: &str,
        config: Option<&Path>,
        tell: Sender<News>,
    ) -> Result<Session> {
        let (part, mut ssh) = (tempfile::tempfile()?, Command::new("ssh"));
        ssh.args(config.into_iter().flat_map(|path| [Path::new("-F"), path]));
        // Nobody can answer a prompt of each of many machines.
        for option in [
            "BatchMode=yes",
            "ConnectTimeout=20",
            "ServerAliveInterval=10",
            "ServerAliveCountMax=3",
        ] {
            ssh.args(["-o", option]);
        }
        // The script has no single quote, and is told all that varies on its input.
        let script = Vec::from_iter(SHARE.lines().filter(|line| !line.starts_with('#'))).join("\n");
        ssh.args(["-T", "--", login, &format!("sh -c '{script}'")]);
        ssh.stdin(Stdio::piped()).stdout(part.try_clone()?).stderr(Stdio::piped());
        let mut ssh = ssh.spawn().context("cannot run ssh")?;
        let said = BufReader::new(ssh.stderr.take().expect("it is piped"));
        thread::Builder::new().spawn(move || {
            let lines = said.split(b'\n').map_while(io::Result::ok);
            let lines =
                lines.map(|line| Some(String::from_utf8_lossy(&line).trim_end().to_owned()));
            lines.chain([None]).try_for_each(|line| tell.send((number, line)))
        })?;
        Ok(Session { name: name.to_owned(), ssh, part, said: Vec::new() })
    }

    /// A session that takes no more has ended, and says why itself.
    fn write(&mut self, pieces: &[&[u8]]) {
        let input = self.ssh.stdin.as_mut().expect("it is piped");
        _ = pieces.iter().try_for_each(|piece| input.write_all(piece));
    }

    /// The first machine's progress stands for all.
    fn hear(&mut self, number: usize, line: &str, progress: &Progress) {
        let line = line.replace(char::is_control, " ");
        if let Some((_, step)) = line.split_once(" s  ").filter(|_| number == 0) {
            progress.say(format_args!("{}: {}", self.name, step));
        }
        self.said.push(line);
    }

    fn read_part(&self) -> Result<Part> {
        let (mut file, mut output) = (&self.part, Vec::new());
        file.rewind().and_then(|()| file.read_to_end(&mut output))?;
        let output = String::from_utf8_lossy(&output);
        let (_, output) = output.split_once(PART_FOLLOWS).context("its share did not end well")?;
        let (part, ledgers) = output.split_once('\n').context("it is cut short")?;
        let folder = tempfile::tempdir()?;
        let path = folder.path().join("part");
        fs::write(&path, part).and_then(|()| fs::write(ledgers_of(&path), ledgers))?;
        Part::load(&path)
    }

    fn last_words(&self) -> String {
        let last = &self.said[self.said.len().saturating_sub(LAST_WORDS)..];
        let last = String::from_iter(last.iter().map(|line| format!("\n    {line}")));
        format!("{}{last}", self.name)
    }
}

impl Drop for Session {
    /// The machine takes the session's end for the word to stop.
    fn drop(&mut self) {
        _ = self.ssh.kill();
        _ = self.ssh.wait();
    }
}
