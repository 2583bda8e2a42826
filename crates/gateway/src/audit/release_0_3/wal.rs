//! The write-ahead log, `FILE.wal`, of releases 0.2 and 0.3.
//!
//! It starts with a mark. Then come the records of messages that are about to move, their final
//! lines after [`FINAL`], and further marks. Zeros follow, in the room that is set aside.
//!
//! Version 1 has one mark, no sign before final lines, and no zeros.

use std::collections::HashMap;

use serde::Deserialize;

const VERSION: u32 = 2;
const FINAL: u8 = b'=';

#[derive(Deserialize)]
struct Mark {
    version: u32,
    /// Every final line in so many bytes of the log is on disk in an audit file. Each mark says it, since
    /// a power cut may keep a later one alone.
    #[serde(default)]
    taken: u64,
}

#[derive(Deserialize)]
struct Named {
    id: String,
}

/// The last line of each message that no audit file is known to have.
/// `None` if it is no log of a version that this release knows.
pub(crate) fn read(text: &[u8]) -> Option<Vec<&[u8]>> {
    // A torn line was never synced, so nothing was done on the strength of it.
    let mut lines = pieces(text);
    let first: Mark = serde_json::from_slice(lines.next()?).ok()?;
    (1..=VERSION).contains(&first.version).then_some(())?;
    let (mut unsettled, mut finals) = (HashMap::new(), HashMap::new());
    for entry in lines {
        let at = (entry.as_ptr().addr() - text.as_ptr().addr()) as u64;
        let line = entry.strip_prefix(&[FINAL]).unwrap_or(entry);
        if let Some(id) = id_of(line) {
            unsettled.remove(&id);
            let kind = if entry[0] == FINAL { &mut finals } else { &mut unsettled };
            kind.insert(id, (at, line));
        } else if let Ok(later) = serde_json::from_slice::<Mark>(entry) {
            finals.retain(|_, (at, _)| *at >= later.taken);
        }
    }
    let mut lines: Vec<_> = unsettled.into_values().chain(finals.into_values()).collect();
    lines.sort_unstable();
    Some(lines.into_iter().map(|(_, line)| line).collect())
}

/// The lines of a text, and the parts of lines. Zeros stand where the disk was not written.
pub(super) fn pieces(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    text.split(|&byte| byte == 0).flat_map(|text| text.split_inclusive(|&byte| byte == b'\n'))
}

/// The id of a whole line.
pub(super) fn id_of(line: &[u8]) -> Option<String> {
    Some(serde_json::from_slice::<Named>(line.strip_suffix(b"\n")?).ok()?.id)
}
