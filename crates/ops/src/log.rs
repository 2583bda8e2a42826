//! Standard error, which may be full, closed or unread, and must not stop a program for it.
//!
//! A daemon's lines wait in a bounded queue for a thread that does nothing else. Those that find
//! no room, or cannot be written, are dropped and counted.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::collections::VecDeque;
use std::io::{self, ErrorKind, Write};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, OnceLock, PoisonError};
use std::time::Duration;
use std::{fmt, panic, thread};

use tracing::level_filters::LevelFilter;
use tracing_subscriber::fmt::MakeWriter;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::time::{FormatTime, SystemTime};

use crate::{Build, Snapshot, stderr, stdout};

const MAX_WAITING_BYTES: usize = 1 << 20;
/// How long a program that is about to end waits for its log.
const LAST_WAIT: Duration = Duration::from_secs(1);
/// How often a log that has failed is tried while there is nothing new to say.
const RETRY: Duration = Duration::from_secs(1);
const UNREAD: &str = "it is not read, or too slowly";

static LOG: OnceLock<Arc<Log>> = OnceLock::new();

/// Writes a line to standard error. Unlike `eprintln!` it cannot panic, and after [`init_logs`] it
/// cannot block.
#[macro_export]
macro_rules! note {
    ($($line:tt)*) => {
        $crate::write_note(format_args!("{}\n", format_args!($($line)*)))
    };
}

/// Does what [`note!`] does, without ending the line.
pub fn write_note(text: fmt::Arguments<'_>) {
    let text = text.to_string().into_bytes();
    match LOG.get() {
        Some(log) => log.push(text),
        None => drop(stderr().write_all(&text)),
    }
}

/// Sends a daemon's logs to standard error, one JSON object a line. Call [`flush_logs`] before
/// the process ends.
///
/// `TESSA_LOG` names the least level shown; the default is `info`.
pub fn init_logs() {
    let log = LOG.get_or_init(|| Log::start(stderr(), Overflow::Drop));
    // The usual hook would wait for the log's reader, and the process would never end.
    panic::set_hook(Box::new(|panic| {
        note!("thread '{}' {panic}", thread::current().name().unwrap_or_default());
        let backtrace = Backtrace::capture();
        if backtrace.status() == BacktraceStatus::Captured {
            note!("{backtrace}");
        }
        flush_logs();
    }));
    subscribe(log.clone());
}

/// Like [`init_logs`], for a command whose log is its result: it keeps to its reader's pace.
pub fn print_logs() {
    subscribe(stderr);
}

/// Waits for the log to be written, but only for a moment.
pub fn flush_logs() {
    if let Some(log) = LOG.get() {
        log.flush(LAST_WAIT);
    }
}

/// Standard output, for a daemon whose work must not wait for its reader. A line that cannot go
/// there goes to standard error. Clones share it.
#[derive(Clone)]
pub struct Output(Arc<Log>);

impl Output {
    /// Starts its thread.
    pub fn start() -> Output {
        Output(Log::start(stdout(), Overflow::Divert))
    }

    /// Adds a line.
    pub fn say(&self, line: &str) {
        self.0.push(format!("{line}\n").into_bytes());
    }

    /// Copies the lines that wait to standard error, and waits for that. For a process that must end.
    pub fn give_up(&self) {
        let lines = self.0.queue().lines.clone();
        lines.iter().for_each(|line| _ = divert(line, UNREAD));
    }

    /// Waits until the reader has every line, or has gone.
    pub fn finish(self) {
        self.0.flush(Duration::MAX);
    }
}

/// Waits for the reader of standard error, so no queue's limit applies.
fn divert(line: &[u8], why: &str) -> io::Result<()> {
    stderr().write_all(diverted(line, why).as_bytes())
}

fn diverted(line: &[u8], why: &str) -> String {
    format!("standard output may lack this line ({why}): {}", String::from_utf8_lossy(line))
}

pub(crate) fn report(snapshot: &mut Snapshot) {
    if let Some(log) = LOG.get() {
        log.report(snapshot);
    }
}

fn subscribe(writer: impl for<'a> MakeWriter<'a> + Send + Sync + 'static) {
    let level = std::env::var("TESSA_LOG").ok().and_then(|level| level.parse().ok());
    tracing_subscriber::fmt()
        .json()
        .flatten_event(true)
        .log_internal_errors(false)
        .with_writer(writer)
        .with_max_level(level.unwrap_or(LevelFilter::INFO))
        .init();
    let Build { version, commit } = Build::this();
    tracing::info!(version, commit, "starting");
}

/// What becomes of a line that finds no room or cannot be written.
#[derive(Clone, Copy)]
enum Overflow {
    Drop,
    /// It goes to standard error.
    Divert,
}

struct Log {
    overflow: Overflow,
    queue: Mutex<Queue>,
    filled: Condvar,
    emptied: Condvar,
}

#[derive(Default)]
struct Queue {
    /// The first stays until it is written.
    lines: VecDeque<Vec<u8>>,
    bytes: usize,
    dropped: u64,
    /// How many of the dropped lines the log itself has told of.
    told: u64,
    why: String,
}

impl Queue {
    fn drop_line(&mut self, why: impl ToString) {
        self.dropped += 1;
        self.why = why.to_string();
    }
}

impl Log {
    fn start(out: impl Write + Send + 'static, overflow: Overflow) -> Arc<Log> {
        let (queue, filled, emptied) = Default::default();
        let log = Arc::new(Log { overflow, queue, filled, emptied });
        let shared = log.clone();
        let write = move || shared.write_to(Sink { out, torn: false });
        thread::Builder::new().name("log".to_owned()).spawn(write).expect("no thread for the log");
        log
    }

    fn queue(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn push(&self, line: Vec<u8>) {
        let mut queue = self.queue();
        if queue.bytes >= MAX_WAITING_BYTES {
            return match self.overflow {
                Overflow::Drop => queue.drop_line(UNREAD),
                Overflow::Divert => write_note(format_args!("{}", diverted(&line, UNREAD))),
            };
        }
        queue.bytes += line.len();
        queue.lines.push_back(line);
        self.filled.notify_one();
    }

    fn flush(&self, patience: Duration) {
        drop(self.emptied.wait_timeout_while(self.queue(), patience, |queue| queue.bytes > 0));
    }

    fn report(&self, snapshot: &mut Snapshot) {
        let queue = self.queue();
        snapshot.counter("tessa_log_lines_dropped_total", &[], queue.dropped);
        if queue.dropped > queue.told {
            snapshot.alarm(format!("the log is losing lines: {}", queue.why));
        }
    }

    fn write_to(&self, mut sink: Sink<impl Write>) {
        let mut queue = self.queue();
        loop {
            while let Some(line) = queue.lines.front().cloned() {
                drop(queue);
                let written = sink.write(&line).or_else(|why| match self.overflow {
                    Overflow::Drop => Err(why),
                    Overflow::Divert => divert(&line, &why.to_string()),
                });
                queue = self.queue();
                queue.lines.pop_front();
                queue.bytes -= line.len();
                written.unwrap_or_else(|why| queue.drop_line(why));
            }
            self.emptied.notify_all();
            let (dropped, told) = (queue.dropped, queue.told);
            if dropped > told {
                drop(queue);
                let written = sink.write(gap_line(dropped - told).as_bytes());
                queue = self.queue();
                queue.told = if written.is_ok() { dropped } else { told };
            }
            let idle = |queue: &mut Queue| queue.lines.is_empty();
            queue = if queue.dropped > queue.told {
                let woken = self.filled.wait_timeout_while(queue, RETRY, idle);
                woken.unwrap_or_else(PoisonError::into_inner).0
            } else {
                self.filled.wait_while(queue, idle).unwrap_or_else(PoisonError::into_inner)
            };
        }
    }
}

/// The formatter hands over each line in one call.
impl Write for &Log {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.push(line.to_vec());
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn gap_line(count: u64) -> String {
    let mut timestamp = String::new();
    _ = SystemTime.format_time(&mut Writer::new(&mut timestamp));
    let message = "lines of this log were dropped";
    let line = serde_json::json!({"timestamp": timestamp, "level": "WARN", "message": message, "count": count});
    format!("{line}\n")
}

/// Keeps a line that was cut short from spoiling the next.
struct Sink<W> {
    out: W,
    torn: bool,
}

impl<W: Write> Sink<W> {
    fn write(&mut self, line: &[u8]) -> io::Result<()> {
        if self.torn {
            self.out.write_all(b"\n")?;
            self.torn = false;
        }
        let mut rest = line;
        while !rest.is_empty() {
            match self.out.write(rest) {
                Ok(0) => return Err(ErrorKind::WriteZero.into()),
                Ok(written) => rest = &rest[written..],
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                Err(error) => return Err(error),
            }
            self.torn = !rest.is_empty();
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};

    use super::*;
    use crate::metric_sum;

    const LONG: Duration = Duration::from_secs(60);

    fn dropped_and_alarms(log: &Log) -> (usize, Vec<String>) {
        let mut snapshot = Snapshot::default();
        log.report(&mut snapshot);
        let dropped = metric_sum(&snapshot.metrics_text(), "tessa_log_lines_dropped_total");
        (dropped as usize, snapshot.alarms().to_vec())
    }

    #[test]
    fn every_line_for_a_stalled_reader_is_kept_in_order_or_counted() {
        let (reader, writer) = io::pipe().unwrap();
        let log = Log::start(writer, Overflow::Drop);
        (0..5_000).for_each(|n| log.push(format!("{n:1000}\n").into_bytes()));
        log.flush(Duration::from_millis(10));
        let (dropped, alarms) = dropped_and_alarms(&log);
        assert_eq!(alarms, ["the log is losing lines: it is not read, or too slowly"]);

        let (mut kept, mut told) = (Vec::new(), 0);
        let mut lines = BufReader::new(reader).lines();
        while kept.len() + told < 5_000 {
            let line: serde_json::Value =
                serde_json::from_str(&lines.next().unwrap().unwrap()).unwrap();
            kept.extend(line.as_u64());
            told += line["count"].as_u64().unwrap_or(0) as usize;
        }
        assert!(kept.is_sorted() && kept.len() > 1_000 && told == dropped, "{told} of {dropped}");
    }

    /// Its room, and what it holds.
    #[derive(Clone, Default)]
    struct Disk(Arc<Mutex<(usize, Vec<u8>)>>);

    impl Write for Disk {
        fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
            let (room, held) = &mut *self.0.lock().unwrap();
            match bytes.len().min(*room - held.len()) {
                0 => Err(ErrorKind::StorageFull.into()),
                fits => held.write(&bytes[..fits]),
            }
        }

        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }

    #[test]
    fn a_disk_that_has_room_again_is_told_what_it_missed_and_the_alarm_ends() {
        let disk = Disk::default();
        disk.0.lock().unwrap().0 = 6;
        let log = Log::start(disk.clone(), Overflow::Drop);
        ["one\n", "two\n", "three\n"].into_iter().for_each(|line| log.push(line.into()));
        log.flush(LONG);
        let (dropped, alarms) = dropped_and_alarms(&log);
        assert_eq!((dropped, alarms.len()), (2, 1));

        disk.0.lock().unwrap().0 = 1_000;
        while !dropped_and_alarms(&log).1.is_empty() {
            thread::sleep(Duration::from_millis(10));
        }
        let held = String::from_utf8(disk.0.lock().unwrap().1.clone()).unwrap();
        assert!(held.starts_with("one\ntw\n{") && held.contains(r#""count":2"#), "{held}");
    }
}
