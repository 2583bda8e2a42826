//! The folder of `recv --out`.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use nix::fcntl::{AT_FDCWD, AtFlags};
use nix::unistd::linkat;
use rustix::fs::{XattrFlags, fsetxattr, getxattr};
use tessa_clock::Clock;
use tessa_disk::Draft;
use tessa_endpoint::Pending;
use tessa_gateway::cutoff;

/// The folder's extended attribute that holds the last name, for other receivers and for when that file has gone.
const LAST_NAME: &str = "user.tessa.last";

/// Each message is a file that appears whole, and replaces none.
///
/// Its name is the time in nanoseconds. A count would have to be kept somewhere, and would start
/// again once the folder was emptied or restored.
pub struct Inbox {
    folder: PathBuf,
    /// The last name. The clock may have been set back since.
    last: u64,
}

/// Why a message is not saved.
pub enum Unsaved {
    /// No file has appeared.
    Absent(io::Error),
    /// This one has, but a power cut may take it away.
    Unsynced(PathBuf, io::Error),
}

impl Inbox {
    /// Makes the folder if need be, and tries whether a file can be saved there.
    pub fn open(folder: &Path) -> io::Result<Inbox> {
        tessa_disk::create_folder(folder)?;
        let number = |name: &OsStr| name.to_str()?.parse::<i64>().ok()?.try_into().ok();
        let entries = fs::read_dir(folder)?.flatten();
        let last: u64 = entries.filter_map(|entry| number(&entry.file_name())).max().unwrap_or(0);
        let inbox = Inbox { folder: folder.to_owned(), last };
        let draft = inbox.draft(b"")?;
        let trial = draft.path().with_extension("link");
        draft.link(&trial).and(fs::remove_file(&trial))?;
        Ok(inbox)
    }

    pub fn save(&mut self, pending: &Pending) -> Result<PathBuf, Unsaved> {
        let (path, folder) = self.publish(pending).map_err(Unsaved::Absent)?;
        match folder.sync_all() {
            Ok(()) => Ok(path),
            Err(error) => Err(Unsaved::Unsynced(path, error)),
        }
    }

    /// The last name that any receiver has given in this folder.
    fn noted(&self) -> u64 {
        let mut noted = [0; 8];
        let _ = getxattr(&self.folder, LAST_NAME, &mut noted);
        u64::from_be_bytes(noted)
    }

    fn draft(&self, body: &[u8]) -> io::Result<Draft> {
        Draft::beside(&self.folder.join(".draft"), 0o666)?.write(body)
    }

    /// The disk may be so slow that the sender has given the message up meanwhile, or lost trust.
    fn publish(&mut self, pending: &Pending) -> io::Result<(PathBuf, File)> {
        let (folder, draft) = (File::open(&self.folder)?, self.draft(&pending.message.body)?);
        while pending.still_holds() {
            self.last = (self.last.max(self.noted()) + 1).max(Clock::system().now().wall.0);
            let name = self.last.to_string();
            let linked = cutoff::before(pending.permit().hand_over_by, &folder, |folder| {
                Ok(linkat(AT_FDCWD, draft.path(), folder, &*name, AtFlags::empty())?)
            });
            match linked {
                // Over NFS, a link that was made may be reported as failed (link(2)).
                Err(_) if fs::metadata(draft.path()).is_ok_and(|draft| draft.nlink() > 1) => {}
                Err(error) if error.kind() == ErrorKind::AlreadyExists => continue,
                linked => linked?,
            }
            // Only the order of names rests on this, so no message fails for it.
            let _ = fsetxattr(&folder, LAST_NAME, &self.last.to_be_bytes(), XattrFlags::empty());
            return Ok((self.folder.join(name), folder));
        }
        Err(io::Error::other("its time has run out, or its sender has lost trust"))
    }
}
