//! The system calls behind the audit file, so that tests can fail each of them.

use std::fs::{self, File, Metadata, OpenOptions};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Mode {
    /// An existing file, to add to its end.
    Append,
    /// The same, but it is made if need be.
    AppendOrCreate,
    /// A file that is written at given places, and made if need be.
    Write,
}

#[derive(Clone, Copy)]
pub(super) struct Stat {
    pub inode: u64,
    pub len: u64,
    pub is_regular: bool,
    pub is_deleted: bool,
}

pub(super) trait Disk {
    type File: Handle;

    fn open(&self, path: &Path, mode: Mode) -> io::Result<Self::File>;
    fn read(&self, path: &Path) -> io::Result<Vec<u8>>;
    fn stat(&self, path: &Path) -> io::Result<Stat>;
    /// All that is in the folder of `path`.
    fn beside(&self, path: &Path) -> io::Result<Vec<PathBuf>>;
    fn rename(&self, from: &Path, to: &Path) -> io::Result<()>;
    fn remove(&self, path: &Path) -> io::Result<()>;
    fn sync_name(&self, path: &Path) -> io::Result<()>;

    /// Opens a file that no other gateway has open.
    fn take(&self, path: &Path, mode: Mode) -> io::Result<Self::File> {
        let file = self.open(path, mode)?;
        if !file.lock()? {
            return Err(io::Error::new(ErrorKind::WouldBlock, "another gateway is writing to it"));
        }
        Ok(file)
    }

    /// Whether `path` still leads to `file`.
    fn names(&self, path: &Path, file: &Self::File) -> io::Result<bool> {
        let inode = file.stat()?.inode;
        Ok(if_found(self.stat(path))?.is_some_and(|named| named.inode == inode))
    }
}

pub(super) trait Handle {
    fn stat(&self) -> io::Result<Stat>;
    fn read_from(&self, at: u64) -> io::Result<Vec<u8>>;
    fn append(&self, bytes: &[u8]) -> io::Result<()>;
    fn put(&self, at: u64, bytes: &[u8]) -> io::Result<()>;
    /// Has the file system set room aside for the file's first `len` bytes, which read as zeros.
    fn reserve(&self, len: u64) -> io::Result<()>;
    fn cut(&self, len: u64) -> io::Result<()>;
    /// After an error, Linux counts what it could not write as written, and a second try succeeds.
    fn sync(&self) -> io::Result<()>;
    /// `false` if another process has the file.
    fn lock(&self) -> io::Result<bool>;
}

pub(super) fn if_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// The machine's.
pub(super) struct Real;

impl Disk for Real {
    type File = File;

    fn open(&self, path: &Path, mode: Mode) -> io::Result<File> {
        let mut options = OpenOptions::new();
        options.read(true).write(true).append(mode != Mode::Write).create(mode != Mode::Append);
        options.mode(0o640).open(path)
    }

    fn read(&self, path: &Path) -> io::Result<Vec<u8>> {
        fs::read(path)
    }

    fn stat(&self, path: &Path) -> io::Result<Stat> {
        fs::metadata(path).map(Stat::from)
    }

    fn beside(&self, path: &Path) -> io::Result<Vec<PathBuf>> {
        let entries = fs::read_dir(std::path::absolute(path)?.parent().unwrap_or(path))?;
        entries.map(|entry| Ok(path.with_file_name(entry?.file_name()))).collect()
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        fs::rename(from, to)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        fs::remove_file(path)
    }

    fn sync_name(&self, path: &Path) -> io::Result<()> {
        tessa_disk::sync_name(path)
    }
}

impl Handle for File {
    fn stat(&self) -> io::Result<Stat> {
        self.metadata().map(Stat::from)
    }

    fn read_from(&self, at: u64) -> io::Result<Vec<u8>> {
        let (mut file, mut bytes) = (self, Vec::new());
        file.seek(SeekFrom::Start(at))?;
        file.read_to_end(&mut bytes)?;
        Ok(bytes)
    }

    fn append(&self, bytes: &[u8]) -> io::Result<()> {
        Write::write_all(&mut &*self, bytes)
    }

    fn put(&self, at: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_all_at(bytes, at)
    }

    fn reserve(&self, len: u64) -> io::Result<()> {
        let had = self.metadata()?.len();
        if had >= len {
            return Ok(());
        }
        let (at, more) = (had.cast_signed(), (len - had).cast_signed());
        // A call that fails may keep what room there was, which the audit file needs.
        nix::fcntl::posix_fallocate(self, at, more)
            .or_else(|error| self.set_len(had).and(Err(error.into())))
    }

    fn cut(&self, len: u64) -> io::Result<()> {
        self.set_len(len)
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data()
    }

    fn lock(&self) -> io::Result<bool> {
        tessa_disk::try_lock(self)
    }
}

impl From<Metadata> for Stat {
    fn from(it: Metadata) -> Stat {
        Stat {
            inode: it.ino(),
            len: it.len(),
            is_regular: it.is_file(),
            is_deleted: it.nlink() == 0,
        }
    }
}
