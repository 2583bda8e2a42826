//! The write-ahead log, `FILE.wal`.
//!
//! It starts with a [`Mark`]. Then come the records of messages that are about to move, their final
//! lines after [`FINAL`], and further marks. Zeros follow, in the room that is set aside.
//!
//! Version 1 has one mark, no sign before final lines, and no zeros.

use std::collections::HashMap;
use std::io;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use super::disk::{Disk, Handle, Mode, if_found};

const VERSION: u32 = 2;
const FINAL: u8 = b'=';
/// Room is set aside in steps of this size.
const STEP: u64 = 32 << 10;

/// The end of what is known to be on disk in the audit file. Whatever comes after that, the log has.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(in crate::http) struct Mark {
    pub inode: u64,
    pub len: u64,
}

#[derive(Serialize, Deserialize)]
struct MarkLine {
    version: u32,
    #[serde(flatten)]
    mark: Mark,
    /// Every final line in so many bytes of the log is on disk in an audit file. Each mark says it, since
    /// a power cut may keep a later one alone.
    #[serde(default)]
    taken: u64,
}

#[derive(Deserialize)]
struct Named {
    id: String,
}

/// Text to add to a log.
#[derive(Default)]
pub(super) struct Entries(Vec<u8>);

impl Entries {
    pub fn mark(mark: Mark, taken: u64) -> Entries {
        let line = serde_json::to_vec(&MarkLine { version: VERSION, mark, taken });
        Entries([line.expect("a mark is plain data"), vec![b'\n']].concat())
    }

    pub fn add(&mut self, line: &[u8], is_final: bool) {
        self.0.extend(is_final.then_some(FINAL));
        self.0.extend_from_slice(line);
    }

    pub fn len(&self) -> u64 {
        self.0.len() as u64
    }
}

/// An open log. After a failed write or sync it is of no more use.
pub(super) struct Log<F> {
    pub file: F,
    len: u64,
    reserved: u64,
    taken: u64,
    is_synced: bool,
}

pub(super) fn path_of(audit: &Path) -> PathBuf {
    audit.with_added_extension("wal")
}

impl<F: Handle> Log<F> {
    /// Writes a log beside the one at `path`, with `room` for more. Nothing has changed until it is
    /// [installed](Self::install).
    pub fn draft(
        disk: &impl Disk<File = F>,
        path: &Path,
        entries: &Entries,
        room: u64,
    ) -> io::Result<Log<F>> {
        let path = draft_of(path);
        if_found(disk.remove(&path))?;
        let file = disk.open(&path, Mode::Write)?;
        let mut log = Log { file, len: 0, reserved: 0, taken: 0, is_synced: true };
        let written = log.reserve(entries.len() + room).and_then(|()| log.add(entries));
        written.and_then(|()| log.sync()).inspect_err(|_| drop(disk.remove(&path)))?;
        Ok(log)
    }

    pub fn install(self, disk: &impl Disk<File = F>, path: &Path) -> io::Result<Log<F>> {
        disk.rename(&draft_of(path), path)?;
        disk.sync_name(path).map(|()| self)
    }

    pub fn len(&self) -> u64 {
        self.len
    }

    /// How much can be added however full the disk gets.
    pub fn room(&self) -> u64 {
        self.reserved.saturating_sub(self.len)
    }

    /// Makes that at least `room`. An error does the log no harm.
    pub fn reserve(&mut self, room: u64) -> io::Result<()> {
        if self.room() < room {
            let reserved = (self.len + room).next_multiple_of(STEP);
            self.file.reserve(reserved)?;
            self.reserved = reserved;
        }
        Ok(())
    }

    pub fn add(&mut self, entries: &Entries) -> io::Result<()> {
        if entries.len() > 0 {
            self.file.put(self.len, &entries.0)?;
            (self.len, self.is_synced) = (self.len + entries.len(), false);
        }
        Ok(())
    }

    /// Adds a mark. `has_all` says that the audit files have every final line so far on disk.
    pub fn mark(&mut self, mark: Mark, has_all: bool) -> io::Result<()> {
        self.taken = if has_all { self.len } else { self.taken };
        self.add(&Entries::mark(mark, self.taken))
    }

    pub fn sync(&mut self) -> io::Result<()> {
        if !self.is_synced {
            self.file.sync()?;
            self.is_synced = true;
        }
        Ok(())
    }
}

fn draft_of(path: &Path) -> PathBuf {
    path.with_added_extension("new")
}

/// The last mark of a log, and the last line of each message that no audit file is known to have.
/// `None` if it is no log of a version that this release knows.
pub(in crate::http) fn read(text: &[u8]) -> Option<(Mark, Vec<&[u8]>)> {
    // A torn line was never synced, so nothing was done on the strength of it.
    let mut lines = pieces(text);
    let first: MarkLine = serde_json::from_slice(lines.next()?).ok()?;
    let mut mark = Some(first.mark).filter(|_| (1..=VERSION).contains(&first.version))?;
    let (mut unsettled, mut finals) = (HashMap::new(), HashMap::new());
    for entry in lines {
        let at = (entry.as_ptr().addr() - text.as_ptr().addr()) as u64;
        let line = entry.strip_prefix(&[FINAL]).unwrap_or(entry);
        if let Some(id) = id_of(line) {
            unsettled.remove(&id);
            let kind = if entry[0] == FINAL { &mut finals } else { &mut unsettled };
            kind.insert(id, (at, line));
        } else if let Ok(later) = serde_json::from_slice::<MarkLine>(entry) {
            mark = later.mark;
            finals.retain(|_, (at, _)| *at >= later.taken);
        }
    }
    let mut lines: Vec<_> = unsettled.into_values().chain(finals.into_values()).collect();
    lines.sort_unstable();
    Some((mark, lines.into_iter().map(|(_, line)| line).collect()))
}

/// The lines of a text, and the parts of lines. Zeros stand where the disk was not written.
pub(super) fn pieces(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    text.split(|&byte| byte == 0).flat_map(|text| text.split_inclusive(|&byte| byte == b'\n'))
}

/// The id of a whole line.
pub(super) fn id_of(line: &[u8]) -> Option<String> {
    Some(serde_json::from_slice::<Named>(line.strip_suffix(b"\n")?).ok()?.id)
}
