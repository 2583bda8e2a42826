//! The threads of a log on a real disk.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant, SystemTime};

use tokio::sync::oneshot;
use tokio::time::timeout;

use super::disk::is_full;
use super::epoch::{Epoch, MEMORY};
use super::keeper::Keeper;
use super::writer::{Committer, RETRY};
use super::{Log, LogError, Now, Shared, Writer};

/// How often the keeper works, and the writer is looked at.
const BEAT: Duration = Duration::from_millis(500);
/// A commit that outlasts so many beats has stalled: 2 s. Beats are counted and not timed, so that a
/// pause of the whole process is not taken for one of the disk.
const STALL_BEATS: u32 = 4;
/// Between a seat's commits. No payment waits for those, and they share the disk with Raft's file, for which all do.
const SEAT_PAUSE: Duration = Duration::from_millis(20);
/// How long a stop tries to write what waits.
const LAST_TRIES: Duration = Duration::from_secs(10);

/// Ends the threads, and hears when they have.
pub(super) struct Running {
    stop: mpsc::Sender<()>,
    stopped: oneshot::Receiver<()>,
}

impl Writer {
    /// Begins a segment, and goes on by itself until the log is [closed](Log::close).
    pub fn start(self) -> Result<(), LogError> {
        let Writer { shared, mut committer, keeper } = self;
        if shared.table().replica.is_none() {
            let log = Log(Arc::clone(&shared), None);
            let last = (log.last(), || log.last_written());
            shared.epoch.get_or_init(|| Epoch::begin(log.disk(), log.id(), last, MEMORY.as_ref()));
        }
        // It does not count a suspend, during which nobody can ask for a key.
        let began = Instant::now();
        let now = move || Now { running: began.elapsed(), wall: SystemTime::now() };
        let start = || {
            committer.step(now()).or_else(|it| if is_full(&it) { Ok(()) } else { Err(it) })?;
            let steps = Arc::new(AtomicU64::new(0));
            let ((stop, stopping), (done, stopped)) = (mpsc::channel(), oneshot::channel());
            let (its, counted) = (Arc::clone(&shared), Arc::clone(&steps));
            let writer = spawn("log", move || write(&its, committer, &counted, now))?;
            let its = Arc::clone(&shared);
            spawn("log watch", move || watch(&its, &steps))?;
            let its = Arc::clone(&shared);
            spawn("log keeper", move || {
                keep(&its, keeper, &stopping, writer, now);
                let _ = done.send(());
            })?;
            *shared.running.lock().expect("nothing panics here") = Some(Running { stop, stopped });
            Ok(())
        };
        start().map_err(shared.disk.failed(""))
    }
}

impl Log {
    /// Writes what waits, and takes no more. Fails if the disk has not taken it after 10 s.
    pub async fn close(&self) -> Result<(), LogError> {
        let running = self.0.running.lock().expect("nothing panics here").take();
        let Some(Running { stop, stopped }) = running else { return Ok(()) };
        drop(stop);
        let has_stopped = timeout(LAST_TRIES, stopped).await.is_ok();
        let table = self.0.table();
        // A seat may open its folder again, under threads that still write to it.
        if !table.has_work() && (has_stopped || table.replica.is_none()) {
            return Ok(());
        }
        let why = table.failure.clone().unwrap_or("its disk does not answer".to_owned());
        let (folder, records) = (self.0.disk.path().to_owned(), table.last - table.durable);
        Err(LogError::Unsaved { folder, records, why })
    }
}

fn spawn(name: &str, work: impl FnOnce() + Send + 'static) -> io::Result<JoinHandle<()>> {
    thread::Builder::new().name(name.into()).spawn(work)
}

/// `steps` is odd while one is under way.
fn write(shared: &Shared, mut committer: Committer, steps: &AtomicU64, now: impl Fn() -> Now) {
    let (mut was_failing, is_seat) = (false, shared.table().replica.is_some());
    loop {
        let mut table = shared.table();
        table.is_stalled = false;
        if !table.has_work() {
            if table.is_closed {
                drop(table);
                // Marks the last group.
                return drop(committer.step(now()));
            }
            table.is_idle = true;
            let patience = if committer.has_chores() { RETRY } else { 2 * BEAT };
            table = shared.work.wait_timeout(table, patience).expect("nothing panics here").0;
            table.is_idle = false;
        }
        drop(table);
        steps.fetch_add(1, Relaxed);
        let result = committer.step(now());
        steps.fetch_add(1, Relaxed);
        match &result {
            // The first failure may be that segment's alone.
            Err(_) if was_failing => thread::sleep(RETRY),
            Err(error) => tracing::error!(%error, "cannot write the log; beginning a new segment"),
            Ok(()) if was_failing => tracing::info!("the log is being written again"),
            Ok(()) => {}
        }
        was_failing = result.is_err();
        if is_seat && !shared.table().is_behind() {
            thread::sleep(SEAT_PAUSE);
        }
    }
}

fn watch(shared: &Shared, steps: &AtomicU64) {
    let (mut seen, mut beats) = (0, 0);
    while !shared.table().is_closed {
        thread::sleep(BEAT);
        let mut table = shared.table();
        let step = steps.load(Relaxed);
        (seen, beats) = (step, if step == seen && step % 2 == 1 { beats + 1 } else { 0 });
        table.is_stalled = beats >= STALL_BEATS;
    }
}

fn keep(
    shared: &Shared,
    mut keeper: Keeper,
    stopping: &mpsc::Receiver<()>,
    writer: JoinHandle<()>,
    now: impl Fn() -> Now,
) {
    while stopping.recv_timeout(BEAT) == Err(RecvTimeoutError::Timeout) {
        let trouble = keeper.step(now()).err().map(|error| error.to_string());
        *shared.keeper_trouble.lock().expect("nothing panics here") = trouble;
    }
    keeper.note_all(now());
    shared.table().is_closed = true;
    shared.work.notify_one();
    let _ = writer.join();
    // A start needs no newer head than it finds.
    let _ = keeper.write_head(now());
}
