//! The thread that waits for the disk, and what others can see of it meanwhile.

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use tessa_clock::Deadline;
use tokio::sync::oneshot;

use super::disk::Disk;
use super::files::{Batch, Files};
use super::record::Record;
use super::watched::Watch;

/// The most records that are not yet in the audit file: about 50 MB. Past it, messages are refused
/// and counted, and one line later stands for them all.
pub(super) const MAX_BACKLOG: usize = 100_000;
pub(super) const BEHIND: &str = "the audit file is too far behind";
/// A system call that takes longer raises an alarm.
pub(super) const STALL: Duration = Duration::from_secs(2);
/// How long a stop keeps trying to write what is left.
pub(super) const LAST_TRIES: Duration = Duration::from_secs(10);
/// After so long without work, a write that failed is tried again.
const IDLE: Duration = Duration::from_secs(1);

pub(super) enum Job {
    Write(Batch, oneshot::Sender<Result<(), String>>),
    Reopen,
    Close(oneshot::Sender<Result<(), Unsaved>>),
}

/// The audit file lacked lines when the gateway stopped.
#[derive(Debug, thiserror::Error)]
#[error(
    "the audit file lacks up to {count} lines, since {why}; the next start adds those that its log has"
)]
pub struct Unsaved {
    count: usize,
    why: String,
    /// Those that the log lacks too, unless the disk hangs.
    pub lines: Vec<u8>,
}

pub(super) struct Shared {
    pub watch: Watch,
    /// Tells this process's records from those of earlier ones.
    run: u64,
    count: AtomicU64,
    backlog: AtomicUsize,
    /// By direction, the first record that the backlog had no room for, and how many there were.
    overflow: Mutex<[Option<(Record, u64)>; 2]>,
    failure: Mutex<Option<String>>,
}

impl Shared {
    pub fn new() -> Shared {
        Shared {
            watch: Watch::default(),
            run: fastrand::u64(..),
            count: AtomicU64::new(0),
            backlog: AtomicUsize::new(0),
            overflow: Mutex::default(),
            failure: Mutex::default(),
        }
    }

    /// Gives a record its number, its id and a place in the backlog, if there is one.
    pub fn admit(&self, record: Record) -> Option<(u64, Record)> {
        if !self.is_behind() {
            return Some(self.name(record));
        }
        lock(&self.overflow)[record.direction as usize].get_or_insert((record, 0)).1 += 1;
        None
    }

    fn name(&self, mut record: Record) -> (u64, Record) {
        self.backlog.fetch_add(1, Relaxed);
        let number = self.count.fetch_add(1, Relaxed);
        record.id = format!("{:016x}-{number}", self.run);
        (number, record)
    }

    fn is_behind(&self) -> bool {
        self.backlog.load(Relaxed) >= MAX_BACKLOG
    }

    /// Says so if the disk has not answered for `longest`.
    pub fn stall(&self, longest: Duration) -> Option<String> {
        let waited = self.watch.waited();
        (waited > longest)
            .then(|| format!("the audit file's disk has not answered for {} s", waited.as_secs()))
    }

    pub fn trouble(&self) -> Option<String> {
        let failure = self.stall(STALL).or_else(|| lock(&self.failure).clone());
        failure.or_else(|| self.is_behind().then(|| BEHIND.to_owned()))
    }

    pub fn unsaved(&self, why: String, lines: Vec<u8>) -> Unsaved {
        Unsaved { count: self.backlog.load(Relaxed), why, lines }
    }

    fn overflow_lines(&self) -> Batch {
        let mut batch = Batch::default();
        for (first, count) in std::mem::take(&mut *lock(&self.overflow)).into_iter().flatten() {
            let (number, record) = self.name(first.standing_for(count));
            batch.add(number, &record, true);
        }
        batch
    }

    /// Has others see how `write` ends.
    fn report<D: Disk>(
        &self,
        files: &mut Files<D>,
        write: impl FnOnce(&mut Files<D>) -> io::Result<()>,
    ) -> Result<(), String> {
        let added = files.added();
        let result = write(files).map_err(|it| format!("the audit file cannot be written: {it}"));
        self.backlog.fetch_sub(files.added() - added, Relaxed);
        let before = std::mem::replace(&mut *lock(&self.failure), result.clone().err());
        if let (None, Err(error)) = (before, &result) {
            tracing::error!(error, "refusing messages");
        }
        result
    }
}

pub(super) fn run<D: Disk>(mut files: Files<D>, queue: &Receiver<Job>, shared: &Shared) {
    let mut closing = None;
    loop {
        let first = match queue.recv_timeout(IDLE) {
            Err(RecvTimeoutError::Disconnected) => return,
            first => first.ok(),
        };
        let (mut batches, mut waiting) = (Vec::new(), Vec::new());
        for job in first.into_iter().chain(queue.try_iter()) {
            match job {
                Job::Write(batch, done) => {
                    batches.push(batch);
                    waiting.push(done);
                }
                Job::Reopen => files.reopen(),
                Job::Close(done) => closing = Some((done, Deadline::after(LAST_TRIES))),
            }
        }
        if closing.is_some() || !shared.is_behind() {
            batches.push(shared.overflow_lines());
        }
        let result = shared.report(&mut files, |files| files.commit(batches));
        waiting.into_iter().for_each(|done| drop(done.send(result.clone())));
        let result = result.and_then(|()| shared.report(&mut files, Files::secure));
        if let Some((done, give_up)) = closing.take() {
            let closed = files.close().map_err(|error| result.err().unwrap_or(error.to_string()));
            if closed.is_ok() || give_up.has_passed() {
                let lines = files.unsaved().collect::<Vec<_>>().concat();
                return drop(done.send(closed.map_err(|why| shared.unsaved(why, lines))));
            }
            closing = Some((done, give_up));
        }
    }
}

pub(super) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics while it holds the audit file's state")
}
