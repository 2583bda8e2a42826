//! The file `copied` in a log's folder: how far the audit file has the log's lines.

use std::fs;
use std::io::{self, ErrorKind};
use std::sync::LazyLock;

use serde::{Deserialize, Serialize};

use crate::log::disk::{Access, Disk, DiskFile, Stamp, if_found};
use crate::log::{LogId, Seq};

pub(super) const NAME: &str = "copied";
/// It is overwritten in place, which needs no room, and which a disk does whole within a sector.
const BYTES: usize = 256;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Mark {
    /// The audit file.
    pub file: Stamp,
    /// So many of its bytes are on the disk, and hold the lines up to this record.
    pub len: u64,
    pub synced: Seq,
    /// The lines up to this one were written, and are there unless the machine has gone down since.
    pub written: Seq,
    pub boot: String,
    /// The id that the log had. The oldest marks have neither this nor a checksum.
    pub log: Option<LogId>,
    /// Only in the file.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sum: Option<u32>,
}

pub(super) struct MarkFile(pub Box<dyn DiskFile>);

impl MarkFile {
    pub fn open(folder: &dyn Disk) -> io::Result<MarkFile> {
        if if_found(folder.open(NAME, Access::Read))?.is_none() {
            folder.replace(NAME, |_| Ok(text(&Mark::default())))?;
        }
        folder.open(NAME, Access::Write).map(MarkFile)
    }

    pub fn read(&self) -> io::Result<Mark> {
        let checked =
            |mut it: Mark| it.sum.take().is_none_or(|found| found == sum(&it)).then_some(it);
        serde_json::from_slice(&self.0.read(0, BYTES)?).ok().and_then(checked).ok_or_else(|| {
            let why = "is damaged; remove it to have the whole log copied again";
            io::Error::new(ErrorKind::InvalidData, format!("`{NAME}` in the log's folder {why}"))
        })
    }

    /// An older mark is as true, as long as it names the same file.
    pub fn write(&self, mark: &Mark) -> io::Result<()> {
        self.0.write(0, &text(mark))
    }

    pub fn write_and_sync(&self, mark: &Mark) -> io::Result<()> {
        self.write(mark).and_then(|()| self.0.sync())
    }
}

fn sum(mark: &Mark) -> u32 {
    crc32fast::hash(&serde_json::to_vec(mark).expect("a mark is plain data"))
}

fn text(mark: &Mark) -> Vec<u8> {
    let mark = Mark { sum: Some(sum(mark)), ..mark.clone() };
    let text = serde_json::to_string(&mark).expect("a mark is plain data");
    format!("{text:0$}\n", BYTES - 1).into_bytes()
}

/// What changes when the machine starts (random(4)). Empty if it cannot be read.
pub(super) fn boot_id() -> &'static str {
    static ID: LazyLock<String> =
        LazyLock::new(|| fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default());
    ID.trim()
}
