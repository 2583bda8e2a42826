//! Files and folders that outlast a power cut.
//!
//! When a function here returns `Ok`, what it did is on the disk: the contents, the name, and the
//! names of the folders that it made. After an error the change may or may not have been made.

mod file_system;
mod lock;

use std::fs::{self, File, Permissions, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;

use tempfile::NamedTempFile;

pub use self::file_system::FileSystem;
pub use self::lock::Lock;

/// The mode of a file that anybody may read who can reach its folder. No umask narrows it, since
/// processes of several users may share that folder.
pub const PUBLIC: u32 = 0o644;
/// The mode of a file that only its owner may read.
pub const PRIVATE: u32 = 0o600;

/// A file that is being written under a name that nobody else has: `NAME.RANDOM.tmp`. It is
/// removed when dropped.
#[derive(Debug)]
pub struct Draft(NamedTempFile);

impl Draft {
    /// Starts an empty draft beside `path`, whose folder must exist.
    pub fn beside(path: &Path, mode: u32) -> io::Result<Draft> {
        let mut prefix = path.file_name().ok_or(ErrorKind::InvalidFilename)?.to_owned();
        prefix.push(".");
        let mut builder = tempfile::Builder::new();
        builder.prefix(&prefix).suffix(".tmp").permissions(Permissions::from_mode(mode));
        let draft = builder.tempfile_in(folder_of(path))?;
        if mode == PUBLIC {
            draft.as_file().set_permissions(Permissions::from_mode(mode))?;
        }
        Ok(Draft(draft))
    }

    /// Adds `bytes`, and waits until they are on the disk.
    pub fn write(self, bytes: &[u8]) -> io::Result<Draft> {
        self.0.as_file().write_all(bytes)?;
        self.0.as_file().sync_all()?;
        Ok(self)
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        self.0.path()
    }

    /// Gives the draft the name `path`, in place of any file of that name.
    pub fn replace(self, path: &Path) -> io::Result<File> {
        let file = self.0.persist(path)?;
        sync_name(path)?;
        Ok(file)
    }

    /// Gives the draft the name `path` as well. If that is taken, the error is
    /// [`ErrorKind::AlreadyExists`], and another name can be tried.
    pub fn link(&self, path: &Path) -> io::Result<()> {
        fs::hard_link(self.0.path(), path)?;
        sync_name(path)
    }
}

/// Replaces a file in one step, so that a reader sees the old contents or the new. Makes its
/// folder if need be.
pub fn replace(path: &Path, contents: &[u8], mode: u32) -> io::Result<()> {
    create_folder(folder_of(path))?;
    Draft::beside(path, mode)?.write(contents)?.replace(path).map(drop)
}

/// Like [`replace`], but waits for no disk: for files that need not outlast a power cut.
pub fn replace_scratch(path: &Path, contents: &[u8], mode: u32) -> io::Result<()> {
    fs::create_dir_all(folder_of(path))?;
    let Draft(draft) = Draft::beside(path, mode)?;
    draft.as_file().write_all(contents)?;
    Ok(draft.persist(path).map(drop)?)
}

/// Like [`replace`], but fails with [`ErrorKind::AlreadyExists`] if the name is taken.
pub fn create(path: &Path, contents: &[u8], mode: u32) -> io::Result<()> {
    create_folder(folder_of(path))?;
    Draft::beside(path, mode)?.write(contents)?.0.persist_noclobber(path)?;
    sync_name(path)
}

/// Makes a folder, and those above it that are missing.
pub fn create_folder(folder: &Path) -> io::Result<()> {
    if folder.is_dir() {
        return Ok(());
    }
    if let Some(parent) = folder.parent().filter(|parent| !parent.as_os_str().is_empty()) {
        create_folder(parent)?;
    }
    match fs::create_dir(folder) {
        Err(error) if !folder.is_dir() => Err(error),
        _ => sync_name(folder),
    }
}

/// Renames a file within its folder, in place of any file called `to`.
pub fn rename(from: &Path, to: &Path) -> io::Result<()> {
    fs::rename(from, to)?;
    sync_name(to)
}

/// Removes a file.
pub fn remove(path: &Path) -> io::Result<()> {
    fs::remove_file(path)?;
    sync_name(path)
}

/// Waits until the name `path`, or its absence, is on the disk.
pub fn sync_name(path: &Path) -> io::Result<()> {
    File::open(folder_of(path))?.sync_all()
}

/// Takes an open file for this process until it is closed. `false` if another has it. A folder needs a [`Lock`].
pub fn try_lock(file: &File) -> io::Result<bool> {
    match file.try_lock() {
        Ok(()) => Ok(true),
        Err(TryLockError::WouldBlock) => Ok(false),
        Err(TryLockError::Error(error)) => Err(error),
    }
}

/// What a name stands for. Links and mounts give one file or folder many names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct FileId {
    device: u64,
    inode: u64,
}

impl FileId {
    /// What `path` leads to, or `None` if to nothing.
    pub fn at(path: &Path) -> io::Result<Option<FileId>> {
        match fs::metadata(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            found => Ok(Some(FileId::from(&found?))),
        }
    }

    /// An open file, whatever has become of its name.
    pub fn of(file: &File) -> io::Result<FileId> {
        Ok(FileId::from(&file.metadata()?))
    }
}

impl From<&fs::Metadata> for FileId {
    fn from(metadata: &fs::Metadata) -> FileId {
        FileId { device: metadata.dev(), inode: metadata.ino() }
    }
}

fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_appears_whole_with_its_mode_and_folders_and_no_draft_stays() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("a/b/secret.key");
        create(&path, b"first", PRIVATE).unwrap();
        assert_eq!(create(&path, b"other", PRIVATE).unwrap_err().kind(), ErrorKind::AlreadyExists);
        assert_eq!(fs::read(&path).unwrap(), b"first");
        replace(&path, b"second", PRIVATE).unwrap();
        assert_eq!(fs::read(&path).unwrap(), b"second");
        assert_eq!(fs::metadata(&path).unwrap().mode() & 0o777, PRIVATE);
        assert_eq!(fs::read_dir(folder_of(&path)).unwrap().count(), 1);
        assert!(create_folder(&path).is_err());
    }

    #[test]
    fn two_drafts_for_one_name_share_nothing_and_a_link_replaces_nothing() {
        let dir = tempfile::tempdir().unwrap();
        let (path, other) = (dir.path().join("1"), dir.path().join("2"));
        let [first, second] =
            [b"a", b"b"].map(|body| Draft::beside(&path, PUBLIC).unwrap().write(body).unwrap());
        first.link(&path).unwrap();
        assert_eq!(second.link(&path).unwrap_err().kind(), ErrorKind::AlreadyExists);
        second.link(&other).unwrap();
        drop((first, second));
        assert_eq!([path, other].map(|path| fs::read(path).unwrap()), [b"a", b"b"]);
        assert_eq!(fs::read_dir(&dir).unwrap().count(), 2);
    }

    #[test]
    fn a_folder_is_known_under_any_name() {
        let dir = tempfile::tempdir().unwrap();
        let link = dir.path().join("link");
        assert_eq!(FileId::at(&link).unwrap(), None);
        std::os::unix::fs::symlink(&dir, &link).unwrap();
        let open = File::open(&dir).unwrap();
        assert_eq!(FileId::at(&link).unwrap(), Some(FileId::of(&open).unwrap()));
    }
}
