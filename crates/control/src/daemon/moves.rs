//! Keeps, in `moves` beside the store, why a CA has gone on to members' later keys.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};

pub(super) struct MovesFile {
    path: PathBuf,
    /// The newest, for as long as a thread is writing.
    unsaved: Arc<Mutex<Option<Vec<u8>>>>,
}

impl MovesFile {
    pub fn new(data_dir: &Path) -> MovesFile {
        MovesFile { path: data_dir.join("moves"), unsaved: Arc::default() }
    }

    /// A replica must run with a damaged disk too, so a failure is only logged.
    pub fn read(&self) -> Vec<u8> {
        match std::fs::read(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            read => read.map_err(|error| complain(&self.path, error)).unwrap_or_default(),
        }
    }

    /// Writes on a thread of its own, since the disk may hang.
    pub fn save(&self, moves: Vec<u8>) {
        let mut newest = self.unsaved.lock().unwrap_or_else(PoisonError::into_inner);
        if newest.replace(moves.clone()).is_some() {
            return;
        }
        let (path, unsaved, mut next) = (self.path.clone(), self.unsaved.clone(), Some(moves));
        let work = move || {
            while let Some(moves) = next {
                tessa_disk::replace(&path, &moves, tessa_disk::PUBLIC)
                    .unwrap_or_else(|error| complain(&path, error));
                let mut newest = unsaved.lock().unwrap_or_else(PoisonError::into_inner);
                newest.take_if(|it| *it == moves);
                next = newest.clone();
            }
        };
        if let Err(error) = std::thread::Builder::new().spawn(work) {
            *newest = None;
            complain(&self.path, error);
        }
    }
}

fn complain(path: &Path, error: io::Error) {
    tracing::error!(%error, file = %path.display(), "the CA may forget why it left members' keys");
}
