//! The store's real disk: one file, `store.log`, written by a thread of its own.
//!
//! A failed or interrupted append leaves a tail that is cut off before the next. A replacement is
//! written to `store.new` and renamed. The first write after a start is always one: what was read
//! may be in the page cache alone, marked clean after a failed sync, where no later sync finds it.
//! A damaged log is replaced only once there is a copy of it; catching up restores what it lost.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::thread::{self, JoinHandle};

use bytes::Bytes;
use tessa_disk::Lock;

use crate::format::{Soundness, recover};
use crate::log::DiskWrite;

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
    /// Opens the log in `dir`, and returns what is intact of it for [`Store::new`].
    /// `on_done` is called from another thread with the outcome of each write.
    ///
    /// [`Store::new`]: crate::Store::new
    pub fn open(
        dir: &Path,
        on_done: impl Fn(io::Result<()>) + Send + 'static,
    ) -> Result<(Disk, Bytes), DiskError> {
        let failed = |cause| DiskError::Io { dir: dir.to_owned(), cause };
        tessa_disk::create_folder(dir).map_err(failed)?;
        let lock =
            Lock::take(dir).map_err(failed)?.ok_or_else(|| DiskError::InUse(dir.to_owned()))?;
        let found = Bytes::from(read_if_there(&dir.join(LOG)).map_err(failed)?.unwrap_or_default());
        let (soundness, contents) = recover(&found);
        let damaged = match soundness {
            Soundness::Sound(_) => None,
            Soundness::Newer(version) => {
                return Err(DiskError::Newer { file: dir.join(LOG), version });
            }
            Soundness::Damaged(at_byte) => {
                let copy = set_aside(dir, &found);
                tracing::error!(at_byte, ?copy, "the store's log is damaged; catching up");
                copy.is_err().then_some(found)
            }
        };
        let state = State::Read { intact: contents.clone(), damaged };
        let mut log = LogFile { dir: dir.to_owned(), _lock: lock, state };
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
    _lock: Lock,
    state: State,
}

enum State {
    /// Nothing has been written since the start. `damaged` is a file of which there is no copy yet.
    Read { intact: Bytes, damaged: Option<Bytes> },
    /// With `has_tail`, bytes may follow `length` that are no part of the log.
    Written { file: File, length: u64, has_tail: bool, name_synced: bool },
}

impl LogFile {
    fn write(&mut self, write: DiskWrite) -> io::Result<()> {
        match (write, &mut self.state) {
            (DiskWrite::Replace(bytes), _) => self.replace(&[], &bytes),
            (DiskWrite::Append(bytes), State::Read { intact, .. }) => {
                let intact = intact.clone();
                let outcome = self.replace(&intact, &bytes);
                if let (Err(_), State::Written { length, has_tail, .. }) =
                    (&outcome, &mut self.state)
                {
                    (*length, *has_tail) = (intact.len() as u64, true);
                }
                outcome
            }
            (DiskWrite::Append(bytes), State::Written { file, length, has_tail, name_synced }) => {
                if std::mem::replace(has_tail, true) {
                    file.set_len(*length)?;
                }
                file.write_all_at(&bytes, *length)?;
                file.sync_data()?;
                if !*name_synced {
                    tessa_disk::sync_name(&self.dir.join(LOG))?;
                }
                (*length, *has_tail, *name_synced) = (*length + bytes.len() as u64, false, true);
                Ok(())
            }
        }
    }

    fn replace(&mut self, start: &[u8], bytes: &[u8]) -> io::Result<()> {
        if let State::Read { damaged: damaged @ Some(_), .. } = &mut self.state {
            set_aside(&self.dir, damaged.as_deref().unwrap_or_default())?;
            *damaged = None;
        }
        let (draft, log) = (self.dir.join(REPLACEMENT), self.dir.join(LOG));
        let file = File::create(&draft)?;
        let renamed = file
            .write_all_at(start, 0)
            .and_then(|()| file.write_all_at(bytes, start.len() as u64))
            .and_then(|()| file.sync_data())
            .and_then(|()| fs::rename(&draft, &log));
        if let Err(cause) = renamed {
            // Gives the room back. If that fails too, the next attempt truncates the file.
            fs::remove_file(&draft).ok();
            return Err(cause);
        }
        let synced = tessa_disk::sync_name(&log);
        let (length, name_synced) = ((start.len() + bytes.len()) as u64, synced.is_ok());
        self.state = State::Written { file, length, has_tail: false, name_synced };
        synced
    }
}

/// Keeps a damaged log under the first of `store.damaged`, `store.damaged.2` and so on that no
/// other has.
fn set_aside(dir: &Path, damaged: &[u8]) -> io::Result<PathBuf> {
    let (mut path, mut number) = (dir.join(DAMAGED), 1);
    while read_if_there(&path)?.is_some_and(|other| other != damaged) {
        number += 1;
        path = dir.join(format!("{DAMAGED}.{number}"));
    }
    tessa_disk::replace(&path, damaged, tessa_disk::PUBLIC).map(|()| path)
}

fn read_if_there(path: &Path) -> io::Result<Option<Vec<u8>>> {
    match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        read => read.map(Some),
    }
}
