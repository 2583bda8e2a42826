//! Runs a group's three seats as processes, with whoever leads putting keys, and fails each leader in turn.
//!
//! ```sh
//! openssl genpkey -algorithm ed25519 -out FOLDER/key
//! cargo run --release -p tessa-gateway --example group_load -- FOLDER 2000 12
//! ```
//!
//! That keeps 2,000 keys open, through 12 faults. Each key has an open and a final record of the usual sizes, and waits for both
//! commits. Each new leader must have the last key that any has confirmed. No payment is sent, so this is the log's part alone.

#![allow(clippy::print_stdout)]

use std::collections::VecDeque;
use std::error::Error;
use std::io::{BufRead, BufReader};
use std::net::{SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant, SystemTime};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tessa_endpoint::IsdAs;
use tessa_gateway::group::{self, Group, Options, SEATS, Store};
use tessa_gateway::log::{Disk, Entry, Folder, Key, Limits, Log, Setup, Stage};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

/// How often a leader says how far it has come.
const REPORT: Duration = Duration::from_millis(5);

fn main() -> Result<()> {
    let args: Vec<_> = std::env::args().collect();
    match &args[1..] {
        [folder, open, faults] => Conductor::new(folder, open)?.run(faults.parse()?),
        [folder, open, seat, seats] => {
            let seats: Vec<SocketAddr> =
                seats.split(',').map(str::parse).collect::<std::result::Result<_, _>>()?;
            let work =
                serve(Path::new(folder), open.parse()?, seat.parse()?, seats[..].try_into()?);
            tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(work)
        }
        _ => Err("give FOLDER OPEN_KEYS FAULTS".into()),
    }
}

fn setup() -> Setup {
    Setup::new(Limits::default(), false)
}

fn key(number: u64) -> Key {
    Key { from: None, text: format!("payment-{number:020}").into() }
}

async fn serve(folder: &Path, open: usize, seat: usize, seats: [SocketAddr; SEATS]) -> Result<()> {
    let disk = Arc::new(Folder::lock(&folder.join(seat.to_string()))?);
    let options = Options {
        seats,
        seat,
        key: group::Key::read(&folder.join("key"))?,
        terms: String::new(),
        limits: Default::default(),
    };
    let group = Group::start(TcpListener::bind(seats[seat])?, disk, setup(), options)?;
    let (mut view, mut current) = (group.view(), group.view());
    tokio::spawn(async move {
        current.wait_for(|it| it.status.is_current).await.map(|_| println!("current"))
    });
    loop {
        let (log, epoch) =
            view.wait_for(|it| it.lead.is_some()).await?.lead.clone().ok_or("it leads")?;
        tokio::select! {
            _ = view.wait_for(|it| it.lead.as_ref().is_none_or(|it| it.1 != epoch)) => {}
            () = put_keys(&log, open) => {}
        }
    }
}

/// Keys are numbered without a gap, and end in that order.
async fn put_keys(log: &Log, open: usize) {
    let is_ended = |number| {
        log.get(&key(number)).is_ok_and(|it| it.is_some_and(|it| it.0.stage == Stage::Ended))
    };
    let mut next = (0..40)
        .rev()
        .fold(0, |last, bit| if is_ended(last + (1 << bit)) { last + (1 << bit) } else { last });
    println!("leads {next}");
    let put = |number, stage| {
        let (member, deadline, record) = (IsdAs(1), SystemTime::now(), vec![7; 250].into());
        log.put(Entry { key: key(number), member, deadline, stage, kept_since: None, record })
    };
    let (mut waiting, mut commits, mut report_at) = (VecDeque::new(), Vec::new(), Instant::now());
    loop {
        while waiting.len() < open && log.admit(IsdAs(1)).is_ok() {
            next += 1;
            waiting.push_back((put(next, Stage::Open), next, Stage::Open, Instant::now()));
        }
        let Some(first) = waiting.front() else {
            tokio::time::sleep(REPORT).await;
            continue;
        };
        log.synced(first.0).await;
        commits.push(first.3.elapsed().as_micros().to_string());
        let mut last = None;
        while let Some((_, number, stage, _)) = waiting.pop_front_if(|it| it.0 <= log.durable()) {
            match stage {
                Stage::Open => waiting.push_back((
                    put(number, Stage::Ended),
                    number,
                    Stage::Ended,
                    Instant::now(),
                )),
                _ => last = Some(number),
            }
        }
        if let Some(last) = last.filter(|_| report_at <= Instant::now()) {
            println!("confirmed {last} {}", std::mem::take(&mut commits).join(" "));
            report_at = Instant::now() + REPORT;
        }
    }
}

/// With the seat that has printed it.
type Line = (usize, String);

struct Conductor {
    arguments: (PathBuf, String, String),
    seats: [Option<Child>; SEATS],
    lines: (mpsc::Sender<Line>, mpsc::Receiver<Line>),
    is_current: [bool; SEATS],
    /// Who has confirmed the last key, and which that is.
    confirmed: (usize, u64),
    /// In microseconds.
    commits: Vec<u64>,
}

impl Conductor {
    fn new(folder: &str, open: &str) -> Result<Conductor> {
        let first = Path::new(folder).join("0");
        drop(Log::open(Folder::lock(&first)?, setup())?);
        Store::found(&(Arc::new(Folder::lock(&first)?) as Arc<dyn Disk>), setup())?;
        let free = [(); SEATS]
            .map(|()| TcpListener::bind("127.0.0.1:0"))
            .into_iter()
            .map(|it| Ok(it?.local_addr()?.to_string()));
        let arguments =
            (folder.into(), open.to_owned(), free.collect::<Result<Vec<_>>>()?.join(","));
        let (seats, is_current, confirmed, commits) = Default::default();
        Ok(Conductor { arguments, seats, lines: mpsc::channel(), is_current, confirmed, commits })
    }

    fn run(&mut self, faults: usize) -> Result<()> {
        (0..SEATS).try_for_each(|seat| self.start(seat))?;
        self.follow(|it| it.confirmed.1 > 0)?;
        let (began, first) = (Instant::now(), self.confirmed.1);
        self.follow(|_| began.elapsed().as_secs() >= 5)?;
        self.commits.sort_unstable();
        let [p50, p99] =
            [50, 99].map(|it| Duration::from_micros(self.commits[self.commits.len() * it / 100]));
        println!(
            "{} keys a second; a commit takes {p50:.1?}, and {p99:.1?} at p99",
            (self.confirmed.1 - first) / 5
        );
        for fault in
            ["killed", "paused", "killed, and its disk lost"].into_iter().cycle().take(faults)
        {
            let (leader, began) = (self.confirmed.0, Instant::now());
            let process =
                Pid::from_raw(self.seats[leader].as_ref().ok_or("it runs")?.id().try_into()?);
            kill(process, if fault == "paused" { Signal::SIGSTOP } else { Signal::SIGKILL })?;
            self.follow(|it| it.confirmed.0 != leader)?;
            let (pause, began, keys) = (began.elapsed(), Instant::now(), self.confirmed.1);
            if fault == "paused" {
                kill(process, Signal::SIGCONT)?;
            } else {
                self.seats[leader].take().map(|mut it| it.wait()).transpose()?;
                if fault != "killed" {
                    std::fs::remove_dir_all(self.arguments.0.join(leader.to_string()))?;
                }
                self.start(leader)?;
            }
            self.follow(|it| it.is_current[leader])?;
            println!(
                "{fault}: the pause was {pause:.0?}; at {keys} keys it caught up in {:.2?}",
                began.elapsed()
            );
            let began = Instant::now();
            self.follow(|_| began.elapsed().as_millis() >= 500)?;
        }
        Ok(())
    }

    fn start(&mut self, seat: usize) -> Result<()> {
        let ((folder, open, seats), mut command) =
            (&self.arguments, Command::new(std::env::current_exe()?));
        let mut child = command
            .arg(folder)
            .args([open, &seat.to_string(), seats])
            .stdout(Stdio::piped())
            .spawn()?;
        let (output, lines) =
            (BufReader::new(child.stdout.take().ok_or("it is piped")?), self.lines.0.clone());
        std::thread::spawn(move || {
            output.lines().map_while(|it| it.ok()).try_for_each(|it| lines.send((seat, it)))
        });
        (self.seats[seat], self.is_current[seat]) = (Some(child), false);
        Ok(())
    }

    fn follow(&mut self, is_done: impl Fn(&Conductor) -> bool) -> Result<()> {
        while !is_done(self) {
            let (seat, line) = self.lines.1.recv_timeout(Duration::from_secs(20))?;
            let (word, numbers) = line.split_once(' ').unwrap_or((&line, ""));
            let numbers = numbers
                .split_whitespace()
                .map(str::parse)
                .collect::<std::result::Result<Vec<u64>, _>>()?;
            match (word, &numbers[..]) {
                ("leads", &[last]) if last < self.confirmed.1 => {
                    return Err(format!("key {} is lost", last + 1).into());
                }
                ("confirmed", &[last, ref commits @ ..]) if last > self.confirmed.1 => {
                    self.confirmed = (seat, last);
                    self.commits.extend(commits);
                }
                ("current", _) => self.is_current[seat] = true,
                _ => {}
            }
        }
        Ok(())
    }
}

impl Drop for Conductor {
    fn drop(&mut self) {
        self.seats.iter_mut().flatten().for_each(|it| _ = it.kill().and_then(|()| it.wait()));
    }
}
