//! The store's real disk: one file, `store.log`, written by a thread of its own.
//!
//! A failed or interrupted append leaves a tail that is cut off before the next. A replacement is
//! written to `store.new` and renamed. A damaged log is copied to `store.damaged` and cut back to
//! its sound part; catching up restores the rest.

use std::fs::{self, File, OpenOptions, TryLockError};
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::thread::{self, JoinHandle};

use crate::log::{DiskWrite, Soundness};

const LOG: &str = "store.log";
const REPLACEMENT: &str = "store.new";
const DAMAGED: &str = "store.damaged";

/// Carries out a store's [`DiskWrite`]s. Dropping it waits for the one under way.
pub struct Disk {
    writes: Option<mpsc::Sender<DiskWrite>>,
    thread: Option<JoinHandle<()>>,
}

/// Why a data folder cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum DiskError {
    /// The system refused.
    #[error("cannot open the store in {}: {cause}", dir.display())]
    Io {
        /// The data folder.
        dir: PathBuf,
        /// What the system said.
        cause: io::Error,
    },
    /// Another process holds it.
    #[error("{} is in use by another replica; give each a data folder of its own", .0.display())]
    InUse(PathBuf),
    /// A later release wrote it.
    #[error("{} has format {version}, from a later release; run that one, or move the file away", file.display())]
    Newer {
        /// The log.
        file: PathBuf,
        /// Its format.
        version: u32,
    },
}

impl Disk {
    /// Opens or creates the log in `dir`, and returns its sound part for [`Store::new`].
    /// `on_done` is called from another thread with the outcome of each write.
    ///
    /// [`Store::new`]: crate::Store::new
    pub fn open(
        dir: &Path,
        on_done: impl Fn(io::Result<()>) + Send + 'static,
    ) -> Result<(Disk, Vec<u8>), DiskError> {
        let failed = |cause| DiskError::Io { dir: dir.to_owned(), cause };
        fs::create_dir_all(dir).map_err(failed)?;
        let folder = File::open(dir).map_err(failed)?;
        folder.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => DiskError::InUse(dir.to_owned()),
            TryLockError::Error(cause) => failed(cause),
        })?;
        let mut file = OpenOptions::new()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .open(dir.join(LOG))
            .map_err(failed)?;
        let mut contents = Vec::new();
        file.read_to_end(&mut contents).map_err(failed)?;
        let length = match Soundness::of(&contents) {
            Soundness::Sound(length) => length,
            Soundness::Newer(version) => {
                return Err(DiskError::Newer { file: dir.join(LOG), version });
            }
            Soundness::Damaged(length) => {
                let copy = dir.join(DAMAGED);
                let kept = fs::write(&copy, &contents).is_ok();
                tracing::error!(at_byte = length, copy = %copy.display(), kept, "the store's log is damaged; catching up");
                length
            }
        };
        let has_tail = length < contents.len();
        contents.truncate(length);

        let mut log = LogFile {
            dir: dir.to_owned(),
            folder,
            file,
            length: length as u64,
            has_tail,
            name_synced: false,
        };
        let (writes, requests) = mpsc::channel();
        let work = move || requests.into_iter().for_each(|write| on_done(log.write(write)));
        let thread = thread::Builder::new().name("disk".into()).spawn(work).map_err(failed)?;
        Ok((Disk { writes: Some(writes), thread: Some(thread) }, contents))
    }

    /// Starts a write. The store asks for one at a time, which bounds the queue.
    pub fn submit(&self, write: DiskWrite) {
        if let Some(writes) = &self.writes {
            writes.send(write).expect("the disk thread runs until the disk is dropped");
        }
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        self.writes = None;
        self.thread.take().map(JoinHandle::join);
    }
}

struct LogFile {
    dir: PathBuf,
    /// Holds the lock.
    folder: File,
    file: File,
    length: u64,
    /// Bytes may follow `length` that are no part of the log.
    has_tail: bool,
    name_synced: bool,
}

impl LogFile {
    fn write(&mut self, write: DiskWrite) -> io::Result<()> {
        match write {
            DiskWrite::Append(bytes) => self.append(&bytes),
            DiskWrite::Replace(bytes) => self.replace(&bytes),
        }
    }

    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        if self.has_tail {
            self.file.set_len(self.length)?;
        }
        self.has_tail = true;
        self.file.write_all_at(bytes, self.length)?;
        self.file.sync_data()?;
        self.sync_name()?;
        self.length += bytes.len() as u64;
        self.has_tail = false;
        Ok(())
    }

    fn replace(&mut self, bytes: &[u8]) -> io::Result<()> {
        let path = self.dir.join(REPLACEMENT);
        let file = File::create(&path)?;
        let renamed = file
            .write_all_at(bytes, 0)
            .and_then(|()| file.sync_data())
            .and_then(|()| fs::rename(&path, self.dir.join(LOG)));
        if let Err(cause) = renamed {
            // Gives the room back. If that fails too, the next attempt truncates the file.
            fs::remove_file(&path).ok();
            return Err(cause);
        }
        (self.file, self.length, self.has_tail, self.name_synced) =
            (file, bytes.len() as u64, false, false);
        self.sync_name()
    }

    fn sync_name(&mut self) -> io::Result<()> {
        if !self.name_synced {
            self.folder.sync_all()?;
            self.name_synced = true;
        }
        Ok(())
    }
}
