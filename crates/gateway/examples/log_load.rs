//! Fills a log with keys as fast as it takes them, leaves it as a crash would, and opens it again.
//!
//! ```sh
//! cargo run --release -p tessa-gateway --example log_load -- FOLDER 10000000
//! ```
//!
//! Each key has an open and a final record of the usual sizes, which take 700 bytes of disk together.

#![allow(clippy::print_stdout)]

use std::error::Error;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant, SystemTime};

use tessa_endpoint::IsdAs;
use tessa_gateway::log::{Entry, Folder, Key, Limits, Log, Setup, Stage};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

/// How many keys are open at a time.
const UNDER_WAY: u64 = 2000;

fn main() -> Result<()> {
    let args: Vec<_> = std::env::args().collect();
    let [program, folder, keys, rest @ ..] = &args[..] else {
        return Err("give FOLDER KEYS".into());
    };
    if !rest.is_empty() {
        return fill(&open(folder)?, keys.parse()?);
    }
    Command::new(program).args([folder, keys, "fill"]).status()?;
    let (began, keys) = (Instant::now(), keys.parse()?);
    let log = open(folder)?;
    let status = std::fs::read_to_string("/proc/self/status")?;
    let memory = status.lines().find(|line| line.starts_with("RssAnon")).unwrap_or_default();
    println!("opened in {:.2?}; {memory}", began.elapsed());
    for (name, numbers, stage) in
        [("hit", 0..keys, Some(Stage::Ended)), ("miss", keys..u64::MAX, None)]
    {
        let began = Instant::now();
        for number in (0..10_000).map(|_| fastrand::u64(numbers.clone())) {
            assert_eq!(log.get(&key(number))?.map(|(entry, _)| entry.stage), stage);
        }
        println!("a {name} takes {:.1?}", began.elapsed() / 10_000);
    }
    Ok(())
}

fn open(folder: &str) -> Result<Log> {
    let (log, writer) =
        Log::open(Folder::lock(Path::new(folder))?, Setup::new(Limits::default(), false))?;
    writer.start()?;
    Ok(log)
}

fn key(number: u64) -> Key {
    Key { from: None, text: format!("payment-{number:020}").into() }
}

fn fill(log: &Log, keys: u64) -> Result<()> {
    let put = |number, stage, len| {
        let (member, deadline) =
            (IsdAs::new(1, number % 400), SystemTime::now() + Duration::from_secs(5));
        log.put(Entry {
            key: key(number),
            member,
            deadline,
            stage,
            kept_since: None,
            record: vec![1; len].into(),
        })
    };
    let (began, runtime) = (Instant::now(), tokio::runtime::Builder::new_current_thread().build()?);
    let mut last = 0;
    for number in 0..keys + UNDER_WAY {
        if number < keys {
            assert!(log.get(&key(number))?.is_none());
            last = put(number, Stage::Open, 200);
        }
        if number >= UNDER_WAY {
            last = put(number - UNDER_WAY, Stage::Ended, 350);
        }
        runtime.block_on(log.synced(last.saturating_sub(2 * UNDER_WAY)));
    }
    runtime.block_on(log.synced(last));
    println!("{:.0} keys/s were made durable", keys as f64 / began.elapsed().as_secs_f64());
    Ok(())
}
