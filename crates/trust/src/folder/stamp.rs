//! Tells whether a folder has changed, without reading its files.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use tessa_config::NetDir;

use super::edits::GIVEN;
use super::{CERTS, Folder, GRANTS, HOST_KEY, MEMBER, read_trc, trc_name};
use crate::Trc;

/// Differs after any change to a file that a host reads.
#[derive(Debug, PartialEq, Eq)]
pub struct Stamp(Vec<(PathBuf, Option<Version>)>);

/// The inode, the length and the time of the last change, which no copy can preserve.
type Version = (u64, u64, i64, i64);

impl Stamp {
    /// The TRCs that have been added since `before`, unverified, if nothing else has changed. One of
    /// those that were `read` by then may have been saved again.
    pub fn added_trcs(&self, before: &Stamp, read: &[Trc]) -> Option<Vec<Trc>> {
        let has = |stamp: &Stamp, path: &PathBuf| stamp.0.iter().any(|file| file.0 == *path);
        if self == before {
            return Some(Vec::new());
        }
        before.0.iter().all(|(path, _)| has(self, path)).then_some(())?;
        let mut added = Vec::new();
        for (path, _) in self.0.iter().filter(|file| !before.0.contains(file)) {
            let trc = has_extension(path, "trc").then(|| read_trc(path).ok())??;
            if !has(before, path) {
                added.push(trc);
            } else if !path.ends_with(trc_name(&trc)) || read.iter().all(|it| it.raw() != trc.raw())
            {
                return None;
            }
        }
        Some(added)
    }
}

fn has_extension(path: &Path, extension: &str) -> bool {
    path.extension().is_some_and(|it| it == extension)
}

impl Folder {
    /// Take it before reading the files.
    pub fn stamp(&self) -> Stamp {
        let dir = NetDir::new(&self.root);
        let own = [HOST_KEY, GRANTS, GIVEN].map(|name| self.root.join(name));
        let single = [dir.topology(), dir.settings()].into_iter().chain(own);
        let listed = [CERTS, MEMBER].map(|place| self.entries(place).unwrap_or_default()).concat();
        let listed = listed.into_iter().filter(|path| !has_extension(path, "tmp"));
        let stamp = |path: PathBuf| {
            let file = path.metadata().ok();
            (path, file.map(|it| (it.ino(), it.len(), it.ctime(), it.ctime_nsec())))
        };
        Stamp(single.chain(listed).map(stamp).collect())
    }
}
