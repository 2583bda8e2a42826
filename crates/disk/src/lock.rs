//! One writer for a folder.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::path::Path;

use crate::{FileSystem, sync_name, try_lock};

/// An empty file in the folder. It is never removed, since two processes could then lock two files of that name.
const FILE: &str = ".lock";

/// Keeps every other process that asks for it out of a folder, until it is dropped.
#[derive(Debug)]
pub struct Lock {
    _held: (File, Option<File>),
}

impl Lock {
    /// `None` if another process has the folder. Refuses a file system on which that cannot be told.
    ///
    /// It locks the folder, which is all that release 0.4 does, and a file in it, in case a file system that passes
    /// for a local one is shared, and takes only the locks of files to other machines.
    pub fn take(folder: &Path) -> io::Result<Option<Lock>> {
        FileSystem::of(folder)?;
        let handle = File::open(folder)?;
        if !try_lock(&handle)? {
            return Ok(None);
        }
        let file = open(&folder.join(FILE))?;
        let is_ours = file.as_ref().map_or(Ok(true), try_lock)?;
        Ok(is_ours.then_some(Lock { _held: (handle, file) }))
    }
}

/// For writing, if it may be. A folder that is read-only or full must still open, and then may lack the file.
fn open(file: &Path) -> io::Result<Option<File>> {
    use ErrorKind::{NotFound, PermissionDenied, QuotaExceeded, ReadOnlyFilesystem, StorageFull};
    let is_unwritable =
        |kind| [PermissionDenied, QuotaExceeded, ReadOnlyFilesystem, StorageFull].contains(&kind);
    let is_new = !file.exists();
    match File::options().append(true).create(is_new).open(file) {
        Ok(made) if is_new => {
            // The lock holds without this, so a disk that fails here is left to the first real write.
            let _ = made.sync_all().and_then(|()| sync_name(file));
            Ok(Some(made))
        }
        Err(error) if is_unwritable(error.kind()) => match File::open(file) {
            Err(error) if [NotFound, PermissionDenied].contains(&error.kind()) => Ok(None),
            opened => opened.map(Some),
        },
        opened => opened.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn either_of_its_two_locks_keeps_another_out() {
        let folder = tempfile::tempdir().unwrap();
        let held = Lock::take(folder.path()).unwrap().unwrap();
        assert!(Lock::take(folder.path()).unwrap().is_none());
        let open = || {
            [folder.path().to_owned(), folder.path().join(FILE)].map(|it| File::open(it).unwrap())
        };
        assert!(!open().iter().any(|it| try_lock(it).unwrap()));
        drop(held);
        for other in open() {
            assert!(try_lock(&other).unwrap() && Lock::take(folder.path()).unwrap().is_none());
        }
        assert!(Lock::take(folder.path()).unwrap().is_some());
    }
}
