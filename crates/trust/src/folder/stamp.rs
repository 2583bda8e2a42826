//! Tells whether a folder has changed, without reading its files.

use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use tessa_config::NetDir;

use super::{CERTS, Folder, GRANTS, HOST_KEY, MEMBER, read_trc};
use crate::Trc;

/// Differs after any change to a file that a host reads.
#[derive(Debug, PartialEq, Eq)]
pub struct Stamp(Vec<(PathBuf, Option<Version>)>);

/// The inode, the length and the time of the last change, which no copy can preserve.
type Version = (u64, u64, i64, i64);

impl Stamp {
    /// The TRCs that have been added since `before`, unverified, if nothing else has changed.
    pub fn added_trcs(&self, before: &Stamp) -> Option<Vec<Trc>> {
        if self == before {
            return Some(Vec::new());
        }
        before.0.iter().all(|file| self.0.contains(file)).then_some(())?;
        let added = self.0.iter().filter(|file| !before.0.contains(file));
        let is_trc = |path: &PathBuf| path.extension().is_some_and(|it| it == "trc");
        added.map(|(path, _)| is_trc(path).then(|| read_trc(path).ok())?).collect()
    }
}

impl Folder {
    /// Take it before reading the files.
    pub fn stamp(&self) -> Stamp {
        let dir = NetDir::new(&self.root);
        let single =
            [dir.topology(), dir.settings(), self.root.join(HOST_KEY), self.root.join(GRANTS)];
        let listed = [CERTS, MEMBER].map(|place| self.entries(place).unwrap_or_default()).concat();
        let stamp = |path: PathBuf| {
            let file = path.metadata().ok();
            (path, file.map(|it| (it.ino(), it.len(), it.ctime(), it.ctime_nsec())))
        };
        Stamp(single.into_iter().chain(listed).map(stamp).collect())
    }
}
