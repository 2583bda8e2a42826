//! The thread that keeps the audit file up to date. No payment waits for it.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use tokio::runtime::Builder;
use tokio::sync::{Notify, SetOnce};
use tokio::time::{sleep, sleep_until, timeout};

use super::copy::Copy;
use super::mark::MarkFile;
use super::{AuditError, release_0_3};
use crate::log::Log;

/// The least time between two batches, so that lines share their system calls.
const PACE: Duration = Duration::from_millis(5);
/// How long lines may stay in the page cache alone. The log has them anyway.
const SYNC_AFTER: Duration = Duration::from_secs(1);
const RETRY: Duration = Duration::from_millis(200);
/// A disk that has not answered for so long raises an alarm.
const STALL: Duration = Duration::from_secs(2);
/// How long a stop tries to complete the file.
const LAST_TRIES: Duration = Duration::from_secs(10);

/// A file to which a log's lines are copied. Clones share it.
#[derive(Clone)]
pub struct AuditFile(Arc<Shared>);

#[derive(Default)]
struct Shared {
    path: PathBuf,
    wake: Notify,
    state: Mutex<State>,
    complete: SetOnce<()>,
}

#[derive(Default)]
struct State {
    must_reopen: bool,
    is_closing: bool,
    busy_since: Option<Instant>,
    failure: Option<String>,
    /// Why some lines will never come. It stays until a restart.
    gap: Option<String>,
}

pub(super) fn open_copy(log: &Log, path: &Path) -> Result<Copy<PathBuf>, AuditError> {
    release_0_3::complete(path)?;
    Copy::open(log.clone(), MarkFile::open(log.disk())?, path.to_owned())
}

impl AuditFile {
    /// Opens or makes the file at `path`, and goes on from where the log was last copied.
    pub fn open(log: &Log, path: &Path) -> Result<AuditFile, AuditError> {
        let (copy, log) = (open_copy(log, path)?, log.clone());
        let file = AuditFile(Arc::new(Shared { path: path.to_owned(), ..Shared::default() }));
        let (runtime, its) = (Builder::new_current_thread().enable_time().build()?, file.clone());
        let run = move || runtime.block_on(its.run(copy, &log));
        std::thread::Builder::new().name("audit".into()).spawn(run)?;
        Ok(file)
    }

    /// Opens it by its name again, as after it was rotated.
    pub fn reopen(&self) {
        self.state().must_reopen = true;
        self.0.wake.notify_one();
    }

    /// Waits until it has all the lines of a log that is closed.
    pub(crate) async fn close(&self) -> io::Result<()> {
        self.state().is_closing = true;
        self.0.wake.notify_one();
        timeout(LAST_TRIES, self.0.complete.wait()).await.map(drop).map_err(|_| {
            let why = self.trouble().unwrap_or_else(|| self.lags("it is far behind"));
            io::Error::other(format!("{why}; the next start adds them"))
        })
    }

    pub(crate) fn trouble(&self) -> Option<String> {
        let state = self.state();
        let is_stalled = state.busy_since.is_some_and(|since| since.elapsed() > STALL);
        let why = is_stalled.then_some("its disk does not answer").or(state.failure.as_deref());
        why.or(state.gap.as_deref()).map(|why| self.lags(why))
    }

    fn lags(&self, why: &str) -> String {
        format!("the audit file {} lacks lines that the log has: {why}", self.0.path.display())
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.state.lock().expect("nothing panics while it holds this")
    }

    async fn run(&self, mut copy: Copy<PathBuf>, log: &Log) {
        let mut sync_at = Instant::now() + SYNC_AFTER;
        loop {
            let (must_reopen, is_closing) = self.begin_work();
            let (began, durable) = (Instant::now(), log.durable());
            // Lines go on to the old file while there is no new one.
            let reopened = if must_reopen { copy.reopen() } else { Ok(()) };
            let mut added = if copy.written() < durable { copy.add_batch() } else { Ok(()) };
            if !copy.is_synced() && (began >= sync_at || is_closing) {
                (added, sync_at) = (added.and(copy.sync()), began + SYNC_AFTER);
            }
            let is_complete = added.is_ok() && copy.written() >= durable;
            let has_failed = self.note(reopened, added);
            self.state().gap = copy.skipped().map(|it| {
                let (first, last) = it.into_inner();
                format!("records {first} to {last} were moved away before they were copied; `tessa gateway audit` prints them from there")
            });
            if is_closing && is_complete {
                drop(copy);
                return drop(self.0.complete.set(()));
            }
            if has_failed || is_complete {
                sleep(if has_failed { RETRY } else { PACE }).await;
            }
            tokio::select! {
                () = log.synced(copy.written() + 1) => {}
                () = self.0.wake.notified() => {}
                () = sleep_until(sync_at.into()), if !copy.is_synced() => {}
                () = async {}, if has_failed => {}
            }
        }
    }

    /// Returns whether the file is to be opened again, and whether to be closed.
    fn begin_work(&self) -> (bool, bool) {
        let mut state = self.state();
        state.busy_since = Some(Instant::now());
        (std::mem::take(&mut state.must_reopen), state.is_closing)
    }

    /// Returns whether either has failed.
    fn note(&self, reopened: Result<(), AuditError>, added: Result<(), AuditError>) -> bool {
        let mut state = self.state();
        state.must_reopen |= reopened.is_err();
        let failure = reopened.and(added).err().map(|error| error.to_string());
        if let (Some(error), None) = (&failure, &state.failure) {
            tracing::error!(error, file = %self.0.path.display(), "cannot write the audit file");
        }
        (state.busy_since, state.failure) = (None, failure);
        state.failure.is_some()
    }
}
