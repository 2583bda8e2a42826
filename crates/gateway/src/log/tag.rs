//! The tag: an empty file whose name says how far a log is durable.
//!
//! A restore can set back every byte and attribute of a file. But a name that the backup lacks either
//! stays, or is deleted, and then the backup's name is made anew. So the name ends with the file's own
//! stamp, which a new file does not have.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use rustix::fs::{listxattr, removexattr};

use super::disk::{Stamp, if_found, stamp};

/// A folder of its own, so that a backup has it a moment after it has listed it.
pub(super) const FOLDER: &str = "tag";

/// A log of version 1 has its tag as an extended attribute of its folder, whose name starts so.
const ATTRIBUTE: &str = "user.tessa.";
/// The longest list of such names (xattr(7)).
const MAX_LIST_BYTES: usize = 64 << 10;

/// What a start finds.
#[derive(Clone, Debug)]
pub struct Tag {
    pub text: String,
    /// Whether it is the very file that was given this name.
    pub is_original: bool,
}

/// The tag of a running log.
pub(super) struct TagFile {
    folder: File,
    path: PathBuf,
    stamp: Stamp,
}

impl TagFile {
    /// Leaves the log with this one tag. A crash leaves an original tag in place, or renamed.
    pub fn begin(log: &Path, text: &str) -> io::Result<TagFile> {
        let folder = log.join(FOLDER);
        tessa_disk::create_folder(&folder)?;
        let original = list(log)?.into_iter().find(|(_, tag)| tag.is_original);
        let path = original.map_or_else(|| folder.join("new"), |(path, _)| path);
        let stamp = stamp(File::options().create(true).append(true).open(&path)?.metadata()?);
        let mut file = TagFile { folder: File::open(folder)?, path, stamp };
        for (other, _) in list(log)?.into_iter().filter(|(it, _)| *it != file.path) {
            fs::remove_file(other)?;
        }
        file.set(text)?;
        attributes(log).iter().try_for_each(|it| removexattr(log, [ATTRIBUTE, it].concat()))?;
        Ok(file)
    }

    /// Waits for the disk.
    pub fn set(&mut self, text: &str) -> io::Result<()> {
        let path = self.path.with_file_name(text.to_owned() + &ending(self.stamp));
        fs::rename(&self.path, &path)?;
        self.path = path;
        self.folder.sync_all()
    }
}

pub(super) fn list(log: &Path) -> io::Result<Vec<(PathBuf, Tag)>> {
    let read = |entry: io::Result<fs::DirEntry>| {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        let is_original = name.ends_with(&ending(stamp(entry.metadata()?)));
        let text = name.split('-').next().unwrap_or_default().to_owned();
        Ok((entry.path(), Tag { text, is_original }))
    };
    if_found(fs::read_dir(log.join(FOLDER)))?.into_iter().flatten().map(read).collect()
}

/// The tag of a log of version 1. A crash may have left an earlier one beside it.
pub(super) fn of_version_1(log: &Path) -> Option<Tag> {
    let durable = |text: &String| text.rsplit('.').next()?.parse::<u64>().ok();
    attributes(log).into_iter().max_by_key(durable).map(|text| Tag { text, is_original: true })
}

fn attributes(log: &Path) -> Vec<String> {
    let mut list = vec![0; MAX_LIST_BYTES];
    let len = listxattr(log, &mut list[..]).unwrap_or(0);
    let names = String::from_utf8_lossy(&list[..len]);
    names.split('\0').filter_map(|name| Some(name.strip_prefix(ATTRIBUTE)?.to_owned())).collect()
}

fn ending([inode, birth]: Stamp) -> String {
    format!("-{inode}-{birth}")
}
