//! Writes what no reply waits for: on a thread of its own, since the disk may hang, and until it succeeds.
//! The newest write under each key wins, and an alarm stands while one fails.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tessa_ops::Snapshot;

const RETRY_GAP: Duration = Duration::from_secs(1);

type Write = Box<dyn Fn() -> Result<(), String> + Send>;

pub(super) struct Saver<K = ()>(Arc<Mutex<Backlog<K>>>);

struct Backlog<K> {
    alarm: &'static str,
    writes: BTreeMap<K, Write>,
    has_writer: bool,
    error: Option<String>,
}

impl<K: Ord + Send + 'static> Saver<K> {
    pub fn new(alarm: &'static str) -> Saver<K> {
        let backlog = Backlog { alarm, writes: BTreeMap::new(), has_writer: false, error: None };
        Saver(Arc::new(Mutex::new(backlog)))
    }

    pub fn save(&self, key: K, write: impl Fn() -> Result<(), String> + Send + 'static) {
        let mut backlog = self.backlog();
        backlog.writes.insert(key, Box::new(write));
        if !backlog.has_writer {
            let saver = Saver(self.0.clone());
            let writer = std::thread::Builder::new().spawn(move || saver.work_off());
            backlog.has_writer = writer.is_ok();
            backlog.note(writer.err().map(|error| error.to_string()));
        }
    }

    pub fn report(&self, snapshot: &mut Snapshot) {
        if let Backlog { alarm, error: Some(error), .. } = &*self.backlog() {
            snapshot.alarm(format!("{alarm}: {error}"));
        }
    }

    fn work_off(&self) {
        loop {
            let (mut writes, mut error) = (std::mem::take(&mut self.backlog().writes), None);
            writes.retain(|_, write| write().map_err(|it| error = Some(it)).is_err());
            let (mut backlog, has_failed) = (self.backlog(), error.is_some());
            writes.append(&mut backlog.writes);
            (backlog.has_writer, backlog.writes) = (!writes.is_empty(), writes);
            backlog.note(error);
            if !backlog.has_writer {
                return;
            }
            drop(backlog);
            std::thread::sleep(RETRY_GAP * u32::from(has_failed));
        }
    }

    fn backlog(&self) -> MutexGuard<'_, Backlog<K>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl<K> Backlog<K> {
    fn note(&mut self, error: Option<String>) {
        if let (None, Some(error)) = (&self.error, &error) {
            tracing::warn!(%error, "{}", self.alarm);
        }
        self.error = error;
    }
}

/// A file beside the store that is replaced whole.
pub(super) struct SavedFile {
    path: PathBuf,
    pub saver: Saver,
}

impl SavedFile {
    pub fn new(path: PathBuf, alarm: &'static str) -> SavedFile {
        SavedFile { path, saver: Saver::new(alarm) }
    }

    /// A replica must run with a damaged disk too, so it goes on without what it cannot read.
    pub fn read(&self) -> Vec<u8> {
        std::fs::read(&self.path).unwrap_or_else(|error| {
            if error.kind() != ErrorKind::NotFound {
                self.saver.backlog().note(Some(format!("{}: {error}", self.path.display())));
            }
            Vec::new()
        })
    }

    pub fn save(&self, bytes: Vec<u8>) {
        let path = self.path.clone();
        self.saver.save((), move || replace(&path, &bytes));
    }
}

pub(super) fn replace(path: &Path, bytes: &[u8]) -> Result<(), String> {
    tessa_disk::replace(path, bytes, tessa_disk::PUBLIC)
        .map_err(|error| format!("{}: {error}", path.display()))
}

#[cfg(test)]
impl<K: Ord + Send + 'static> Saver<K> {
    pub fn await_writer(&self) {
        while self.backlog().has_writer {
            assert_eq!(self.backlog().error, None);
            std::thread::sleep(RETRY_GAP / 100);
        }
    }

    pub fn await_alarms(&self, count: usize) {
        let began = std::time::Instant::now();
        loop {
            let mut snapshot = Snapshot::default();
            self.report(&mut snapshot);
            if snapshot.alarms().len() == count {
                return;
            }
            assert!(began.elapsed().as_secs() < 120, "{:?}", snapshot.alarms());
            std::thread::sleep(RETRY_GAP / 20);
        }
    }
}
