//! The system calls behind a log, so that trials can fail each of them.

use std::fs::{self, File, Metadata, OpenOptions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::UNIX_EPOCH;

use rustix::fs::fstatvfs;
use tessa_disk::{FileSystem, Lock};

use super::LogError;
use super::tag::{self, Tag, TagFile};

/// Payments' keys and parties are for the gateway's user, and for auditors in its group.
pub(crate) const FILE_MODE: u32 = 0o640;

/// What a copy of a file does not share with it: its inode, and its birth in nanoseconds (0 where the file
/// system keeps none). Devices are numbered anew at each boot, so they are left out.
pub type Stamp = [u64; 2];

/// How a file is opened.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Access {
    Read,
    Write,
    /// It must not exist.
    Create,
}

/// The folder of one log.
pub trait Disk: Send + Sync + 'static {
    /// What error messages call it.
    fn path(&self) -> &Path;
    fn stamp(&self) -> io::Result<Stamp>;
    fn list(&self) -> io::Result<Vec<String>>;
    fn open(&self, name: &str, access: Access) -> io::Result<Box<dyn DiskFile>>;
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    fn remove(&self, name: &str) -> io::Result<()>;
    /// Waits until the folder's names would survive a power cut.
    fn sync_names(&self) -> io::Result<()>;
    /// How many more bytes it can take, if its file system says.
    fn free_bytes(&self) -> Option<u64>;
    /// An untouched log has one at most.
    fn tags(&self) -> io::Result<Vec<Tag>>;
    /// Makes this its only tag, and waits until that would survive a power cut. It has no hyphen.
    fn set_tag(&self, text: &str) -> io::Result<()>;
}

/// An open file.
pub trait DiskFile: Send + Sync {
    fn stamp(&self) -> io::Result<Stamp>;
    fn size(&self) -> io::Result<u64>;
    /// Reads `len` bytes, or as many as there are.
    fn read(&self, at: u64, len: usize) -> io::Result<Vec<u8>>;
    fn write(&self, at: u64, bytes: &[u8]) -> io::Result<()>;
    /// Has the file system set room aside from `from` to `to`. What is new of it reads as zeros.
    fn reserve(&self, from: u64, to: u64) -> io::Result<()>;
    fn cut(&self, len: u64) -> io::Result<()>;
    /// After an error, Linux counts what it could not write as written, and a second try succeeds.
    fn sync(&self) -> io::Result<()>;
}

impl dyn Disk {
    pub(crate) fn read_whole(&self, name: &str) -> io::Result<Vec<u8>> {
        let file = self.open(name, Access::Read)?;
        file.read(0, file.size()? as usize)
    }

    /// An empty file, in place of any that had the name.
    pub(crate) fn create(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        if_found(self.remove(name))?;
        self.open(name, Access::Create)
    }

    /// Puts a new file under the name in one step, for good. Its `text` may depend on its stamp.
    pub(crate) fn replace(
        &self,
        name: &str,
        text: impl FnOnce(Stamp) -> io::Result<Vec<u8>>,
    ) -> io::Result<()> {
        let draft = format!("{name}.new");
        let file = self.create(&draft)?;
        file.write(0, &text(file.stamp()?)?)?;
        file.sync()?;
        self.rename(&draft, name)?;
        self.sync_names()
    }

    /// Names the file in an error.
    pub(crate) fn failed(&self, name: &str) -> impl FnOnce(io::Error) -> LogError {
        move |cause| LogError::Io { file: self.path().join(name), cause }
    }
}

pub(crate) fn if_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// A full disk is no reason not to start: recorded outcomes can still be told.
pub(super) fn is_full(error: &io::Error) -> bool {
    use ErrorKind::{FileTooLarge, QuotaExceeded, StorageFull};
    matches!(error.kind(), StorageFull | QuotaExceeded | FileTooLarge)
}

/// A folder of the machine's.
pub struct Folder {
    path: PathBuf,
    handle: File,
    _lock: Option<Lock>,
    tag: Mutex<Option<TagFile>>,
}

impl Folder {
    /// Makes the folder if need be, and takes it for this process.
    pub fn lock(path: &Path) -> Result<Folder, LogError> {
        let failed = |cause| LogError::Io { file: path.to_owned(), cause };
        if path.exists() && !path.is_dir() {
            return Err(failed(ErrorKind::NotADirectory.into()));
        }
        tessa_disk::create_folder(path).map_err(failed)?;
        let kind = FileSystem::of(path).map_err(failed)?;
        if !kind.suits_a_log() {
            let why = format!(
                "it is on {kind}, where a log may lose the room that it has set aside, or a restored one may pass \
                 for the original; copy it to ext4 or XFS, and start once with --new-id"
            );
            return Err(failed(io::Error::new(ErrorKind::Unsupported, why)));
        }
        if stamp(path.metadata().map_err(failed)?)[1] == 0 {
            let why = "its file system keeps no birth times, so a restored log would pass for the original; move \
                 it to one that does, such as XFS, or ext4 with inodes of 256 bytes";
            return Err(failed(io::Error::new(ErrorKind::Unsupported, why)));
        }
        let lock =
            Lock::take(path).map_err(failed)?.ok_or_else(|| LogError::InUse(path.to_owned()))?;
        Ok(Folder { _lock: Some(lock), ..Folder::unlocked(path)? })
    }

    /// For reading, whether or not a gateway has it.
    pub fn unlocked(path: &Path) -> Result<Folder, LogError> {
        let handle = File::open(path);
        let handle = handle.map_err(|cause| LogError::Io { file: path.to_owned(), cause })?;
        Ok(Folder { path: path.to_owned(), handle, _lock: None, tag: Mutex::default() })
    }
}

impl Disk for Folder {
    fn path(&self) -> &Path {
        &self.path
    }

    fn stamp(&self) -> io::Result<Stamp> {
        self.handle.metadata().map(stamp)
    }

    fn list(&self) -> io::Result<Vec<String>> {
        let name = |it: io::Result<fs::DirEntry>| Ok(it?.file_name().to_string_lossy().into());
        fs::read_dir(&self.path)?.map(name).collect()
    }

    fn open(&self, name: &str, access: Access) -> io::Result<Box<dyn DiskFile>> {
        let mut options = OpenOptions::new();
        options.read(true).write(access != Access::Read).create_new(access == Access::Create);
        Ok(Box::new(options.mode(FILE_MODE).open(self.path.join(name))?))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.path.join(from), self.path.join(to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.path.join(name))
    }

    fn sync_names(&self) -> io::Result<()> {
        self.handle.sync_all()
    }

    fn free_bytes(&self) -> Option<u64> {
        let space = fstatvfs(&self.handle).ok().filter(|it| it.f_blocks > 0)?;
        Some(space.f_bavail.saturating_mul(space.f_frsize))
    }

    fn tags(&self) -> io::Result<Vec<Tag>> {
        let tags: Vec<_> = tag::list(&self.path)?.into_iter().map(|(_, tag)| tag).collect();
        Ok(if tags.is_empty() { Vec::from_iter(tag::of_version_1(&self.path)) } else { tags })
    }

    fn set_tag(&self, text: &str) -> io::Result<()> {
        let mut held = self.tag.lock().expect("nothing panics while it holds the tag");
        *held = Some(match held.take() {
            Some(mut file) => file.set(text).map(|()| file)?,
            None => TagFile::begin(&self.path, text)?,
        });
        Ok(())
    }
}

impl DiskFile for File {
    fn stamp(&self) -> io::Result<Stamp> {
        self.metadata().map(stamp)
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn read(&self, at: u64, len: usize) -> io::Result<Vec<u8>> {
        let (mut bytes, mut have) = (vec![0; len], 0);
        while have < len {
            match self.read_at(&mut bytes[have..], at + have as u64) {
                Ok(0) => break,
                Ok(more) => have += more,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        bytes.truncate(have);
        Ok(bytes)
    }

    fn write(&self, at: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_all_at(bytes, at)
    }

    fn reserve(&self, from: u64, to: u64) -> io::Result<()> {
        Ok(nix::fcntl::posix_fallocate(self, from.cast_signed(), (to - from).cast_signed())?)
    }

    fn cut(&self, len: u64) -> io::Result<()> {
        self.set_len(len)
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data()
    }
}

pub(crate) fn stamp(metadata: Metadata) -> Stamp {
    let birth = metadata.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    [metadata.ino(), birth.map_or(0, |birth| birth.as_nanos() as u64)]
}
