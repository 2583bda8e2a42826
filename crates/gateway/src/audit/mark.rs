//! The file `copied` in a log's folder: how far the audit file has the log's lines.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::log::Seq;
use crate::log::disk::{FILE_MODE, Stamp, if_found};

const NAME: &str = "copied";
/// It is overwritten in place, which needs no room, and which a disk does whole within a sector.
const BYTES: usize = 256;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Mark {
    /// The audit file.
    pub file: Stamp,
    /// So many of its bytes are on the disk, and hold the lines up to this record.
    pub len: u64,
    pub synced: Seq,
    /// The lines up to this one were written, and are there unless the machine has gone down since.
    pub written: Seq,
    pub boot: String,
}

pub(super) struct MarkFile(File);

impl MarkFile {
    pub fn open(folder: &Path) -> io::Result<(MarkFile, Mark)> {
        let path = folder.join(NAME);
        if if_found(fs::metadata(&path))?.is_none() {
            tessa_disk::replace(&path, &text(&Mark::default()), FILE_MODE)?;
        }
        let mark = serde_json::from_slice(&fs::read(&path)?).map_err(|_| {
            let why = "is damaged; remove it to have the whole log copied again";
            io::Error::new(ErrorKind::InvalidData, format!("{} {why}", path.display()))
        })?;
        Ok((MarkFile(File::options().write(true).open(path)?), mark))
    }

    /// An older mark is as true, as long as it names the same file.
    pub fn write(&self, mark: &Mark) -> io::Result<()> {
        self.0.write_all_at(&text(mark), 0)
    }

    pub fn write_and_sync(&self, mark: &Mark) -> io::Result<()> {
        self.write(mark).and_then(|()| self.0.sync_data())
    }
}

fn text(mark: &Mark) -> Vec<u8> {
    let text = serde_json::to_string(mark).expect("a mark is plain data");
    format!("{text:0$}\n", BYTES - 1).into_bytes()
}

/// What changes when the machine starts (random(4)). Empty if it cannot be read.
pub(super) fn boot_id() -> String {
    fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default().trim().to_owned()
}
