//! The system calls behind the audit file, so that tests can fail each of them.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use nix::fcntl::{FcntlArg, OFlag, fcntl};

use crate::log::disk::{DiskFile, FILE_MODE, Stamp, if_found, stamp};

/// The name that lines go to. Its operator may rename the file at any time.
pub(super) trait Target {
    type File: Lines;

    /// Opens or makes the file that has the name, which no other gateway may have open.
    fn take(&self) -> io::Result<Self::File>;
    fn stamp(&self) -> io::Result<Option<Stamp>>;
    /// Takes a file under any name in the same folder, if it is there and can be written.
    fn find(&self, file: Stamp) -> io::Result<Option<Self::File>>;
    fn sync_name(&self) -> io::Result<()>;
}

/// An open audit file.
pub(super) trait Lines: DiskFile {
    fn append(&self, bytes: &[u8]) -> io::Result<()>;
    /// Does nothing if the file is append-only (chattr(1)).
    fn overwrite(&self, at: u64, bytes: &[u8]) -> io::Result<()>;
    fn is_deleted(&self) -> io::Result<bool>;
}

impl Target for PathBuf {
    type File = File;

    fn take(&self) -> io::Result<File> {
        if if_found(fs::metadata(self))?.is_some_and(|file| !file.is_file()) {
            return Err(io::Error::other("it is not a regular file, so it cannot be synced"));
        }
        locked(File::options().read(true).append(true).create(true).mode(FILE_MODE).open(self)?)
    }

    fn stamp(&self) -> io::Result<Option<Stamp>> {
        Ok(if_found(fs::metadata(self))?.map(stamp))
    }

    fn find(&self, file: Stamp) -> io::Result<Option<File>> {
        let is_it = |it: &PathBuf| fs::metadata(it).is_ok_and(|it| stamp(it) == file);
        Ok(beside(self)?.into_iter().find(is_it).and_then(|path| path.take().ok()))
    }

    fn sync_name(&self) -> io::Result<()> {
        tessa_disk::sync_name(self)
    }
}

impl Lines for File {
    fn append(mut self: &File, bytes: &[u8]) -> io::Result<()> {
        self.write_all(bytes)
    }

    fn overwrite(&self, at: u64, bytes: &[u8]) -> io::Result<()> {
        if !bytes.is_empty() && fcntl(self, FcntlArg::F_SETFL(OFlag::empty())).is_ok() {
            let written = self.write_all_at(bytes, at);
            fcntl(self, FcntlArg::F_SETFL(OFlag::O_APPEND))?;
            written?;
        }
        Ok(())
    }

    fn is_deleted(&self) -> io::Result<bool> {
        Ok(self.metadata()?.nlink() == 0)
    }
}

pub(super) fn locked(file: File) -> io::Result<File> {
    match tessa_disk::try_lock(&file)? {
        true => Ok(file),
        false => Err(io::Error::new(ErrorKind::WouldBlock, "another gateway is writing to it")),
    }
}

/// All that is in the folder of `path`.
pub(super) fn beside(path: &Path) -> io::Result<Vec<PathBuf>> {
    let entries = fs::read_dir(std::path::absolute(path)?.parent().unwrap_or(path))?;
    entries.map(|entry| Ok(path.with_file_name(entry?.file_name()))).collect()
}
