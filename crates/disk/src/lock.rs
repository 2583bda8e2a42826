//! One writer for a folder.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::path::Path;

use nix::sys::statfs::fstatfs;

use crate::{sync_name, try_lock};

/// An empty file in the folder. It is never removed, since two processes could then lock two files of that name.
const FILE: &str = ".lock";

/// File systems that other machines may mount too, by their numbers in `linux/magic.h`. There a lock may stay on the
/// machine that took it, or be given to another once this one has been silent for a while, and its holder is not told.
const SHARED: [(u32, &str); 10] = [
    (0x6969, "NFS"),
    (0x517b, "SMB"),
    (0xff53_4d42, "SMB"),
    (0xfe53_4d42, "SMB"),
    (0x6573_5546, "FUSE"),
    (0x0102_1997, "9P"),
    (0x00c3_6400, "CephFS"),
    (0x5346_414f, "AFS"),
    (0x6b41_4653, "AFS"),
    (0x7375_7245, "Coda"),
];

/// Keeps every other process that asks for it out of a folder, until it is dropped.
#[derive(Debug)]
pub struct Lock {
    _held: (File, Option<File>),
}

impl Lock {
    /// `None` if another process has the folder. Refuses a file system on which that cannot be told.
    ///
    /// It locks the folder, which is all that release 0.4 does, and a file in it, since a file system that is shared
    /// and not known to be may pass only the locks of files on to other machines.
    pub fn take(folder: &Path) -> io::Result<Option<Lock>> {
        let handle = File::open(folder)?;
        check_kind(fstatfs(&handle)?.filesystem_type().0 as u32)?;
        if !try_lock(&handle)? {
            return Ok(None);
        }
        let file = open(&folder.join(FILE))?;
        let is_ours = file.as_ref().map_or(Ok(true), try_lock)?;
        Ok(is_ours.then_some(Lock { _held: (handle, file) }))
    }
}

fn check_kind(magic: u32) -> io::Result<()> {
    let Some((_, name)) = SHARED.iter().find(|(it, _)| *it == magic) else { return Ok(()) };
    let why = format!(
        "it is on {name}, where a lock does not keep a second writer out; move it to a file system of this \
         machine's own, such as ext4 or XFS"
    );
    Err(io::Error::new(ErrorKind::Unsupported, why))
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
