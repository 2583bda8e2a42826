//! The warrants that a log's signatures name, one in each file. None is ever removed, since a record that names it
//! may have been moved away for the audit.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use std::{fs, io};

use foldhash::HashMap;
use tessa_endpoint::{Deadline, IsdAs};
use tessa_trust::folder::file_stem;
use tessa_trust::{Warrant, WarrantId};

/// The most that are in memory, at about 4 KB each. Past it, all are read anew.
const MAX_HELD: usize = 4096;
/// How many new ones a member may bring in a day. It has 60 hosts on average, and each has one for each renewal.
pub(super) const MAX_A_DAY: usize = 1024;
const DAY: Duration = Duration::from_secs(24 * 3600);

/// All but [`held`](Self::held) may wait for the disk.
pub(super) struct Shelf {
    log: PathBuf,
    /// Only such as would survive a power cut.
    held: Mutex<HashMap<(IsdAs, WarrantId), Arc<Warrant>>>,
    /// When each member's day ends, and how many it has brought in it. Whoever writes holds this.
    pub(super) brought: Mutex<HashMap<IsdAs, (Deadline, usize)>>,
}

impl Shelf {
    pub fn of(log: &Path) -> Shelf {
        Shelf { log: log.to_owned(), held: Mutex::default(), brought: Mutex::default() }
    }

    pub fn held(&self, member: IsdAs, id: WarrantId) -> Option<Arc<Warrant>> {
        lock(&self.held).get(&(member, id)).cloned()
    }

    pub fn find(&self, member: IsdAs, id: WarrantId) -> io::Result<Arc<Warrant>> {
        if let Some(warrant) = self.held(member, id) {
            return Ok(warrant);
        }
        let warrant = Warrant::parse(&read(&self.log, member, id)?).map_err(io::Error::other)?;
        // The gateway that wrote it may have been killed before this step.
        tessa_disk::sync_name(&path(&self.log, member, id))?;
        Ok(self.hold(warrant))
    }

    /// Returns once it is on the disk. It replaces a file that is damaged.
    pub fn keep(&self, warrant: &Warrant) -> io::Result<Arc<Warrant>> {
        let (member, id) = (warrant.chain().isd_as(), warrant.id());
        if let Some(warrant) = self.held(member, id) {
            return Ok(warrant);
        }
        let mut brought = lock(&self.brought);
        self.find(member, id).or_else(|_| {
            brought.retain(|_, (ends, _)| !ends.has_passed());
            let (_, count) = brought.entry(member).or_insert((Deadline::after(DAY), 0));
            if *count >= MAX_A_DAY {
                let why = format!("{member} has brought {MAX_A_DAY} new ones within a day");
                return Err(io::Error::other(why));
            }
            tessa_disk::replace(&path(&self.log, member, id), warrant.raw(), 0o644)?;
            *count += 1;
            Ok(self.hold(warrant.clone()))
        })
    }

    fn hold(&self, warrant: Warrant) -> Arc<Warrant> {
        let (mut held, warrant) = (lock(&self.held), Arc::new(warrant));
        if held.len() >= MAX_HELD {
            held.clear();
        }
        held.insert((warrant.chain().isd_as(), warrant.id()), Arc::clone(&warrant));
        warrant
    }
}

/// A warrant's bytes, from the folder of a `log`.
pub(super) fn read(log: &Path, member: IsdAs, id: WarrantId) -> io::Result<Vec<u8>> {
    let path = path(log, member, id);
    let whole = fs::read(&path).and_then(|raw| match Warrant::id_of(&raw) == id {
        true => Ok(raw),
        false => Err(io::Error::other("it is damaged")),
    });
    whole.map_err(|why| {
        io::Error::other(format!("{}: {why}; the other gateway's log has a copy", path.display()))
    })
}

fn path(log: &Path, member: IsdAs, id: WarrantId) -> PathBuf {
    log.join("warrants").join(format!("{}-{}", file_stem(member), hex::encode(id)))
}

pub(super) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics while it holds warrants")
}
