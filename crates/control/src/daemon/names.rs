//! The file `names` beside the store.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use crate::handle::Handle;

pub(super) struct NamesFile {
    path: PathBuf,
    handle: Handle,
}

impl NamesFile {
    pub fn new(data_dir: &Path, handle: Handle) -> NamesFile {
        NamesFile { path: data_dir.join("names"), handle }
    }

    /// A replica must run with a damaged disk too, so a failure is only logged.
    pub fn read(&self) -> Vec<u8> {
        std::fs::read(&self.path).unwrap_or_else(|error| {
            if error.kind() != ErrorKind::NotFound {
                tracing::error!(%error, file = %self.path.display(), "the names are fetched from other replicas");
            }
            Vec::new()
        })
    }

    /// Writes on a thread of its own, since the disk may hang. That tells the replica, unless it cannot start.
    pub fn save(&self, names: Vec<u8>) -> Result<(), String> {
        let (path, handle) = (self.path.clone(), self.handle.clone());
        let work = move || {
            let result = tessa_disk::replace(&path, &names, tessa_disk::PUBLIC);
            handle.on_names_written(result.map_err(|error| format!("{}: {error}", path.display())));
        };
        std::thread::Builder::new().spawn(work).map(drop).map_err(|error| error.to_string())
    }
}
