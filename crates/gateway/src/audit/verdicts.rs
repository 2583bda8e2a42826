//! The verdicts that an audit file already has for the open keys of a restored log.
//!
//! The original wrote them after the backup was taken. The copy fetches each again, and its record needs the line,
//! but the file does not.

use std::collections::HashMap;

use serde::Deserialize;
use tessa_clock::Wall;
use tessa_endpoint::Address;

use super::{AuditError, record_of};
use crate::log::disk::DiskFile;
use crate::log::{Entry, Key, Log, Seq};

/// Far more than a line has.
const READ_BYTES: usize = 1 << 20;

/// For each key, when its open try began, and the outcome in its last line.
#[derive(Default)]
pub(super) struct Verdicts(HashMap<Key, (Wall, String)>);

#[derive(Deserialize)]
struct Line {
    direction: String,
    from: String,
    key: String,
    outcome: String,
}

impl Verdicts {
    /// Reads the `file` from where the log's own lines end.
    pub fn read(&mut self, log: &Log, file: &impl DiskFile, mut at: u64) -> Result<(), AuditError> {
        if log.inherited() == 0 || file.size()? <= at {
            return Ok(());
        }
        let began =
            |(entry, seq): (Entry, Seq)| record_of(seq, &entry).map(|it| (entry.key, it.time));
        let open =
            log.open_entries().into_iter().map(began).collect::<Result<HashMap<_, _>, _>>()?;
        loop {
            let text = file.read(at, READ_BYTES)?;
            let Some(end) = text.iter().rposition(|&byte| byte == b'\n') else {
                return Ok(());
            };
            for (key, outcome) in text[..end].split(|&byte| byte == b'\n').filter_map(parse) {
                self.0.extend(open.get(&key).map(|&time| (key, (time, outcome))));
            }
            at += end as u64 + 1;
        }
    }

    /// Whether the file has the verdict of entry `seq`.
    pub fn has(&self, seq: Seq, entry: &Entry) -> Result<bool, AuditError> {
        let Some((time, outcome)) = self.0.get(&entry.key) else { return Ok(false) };
        let record = record_of(seq, entry)?;
        Ok(record.state.is_verdict()
            && (record.time, record.state.outcome().word()) == (*time, outcome))
    }
}

fn parse(line: &[u8]) -> Option<(Key, String)> {
    let Line { direction, from, key, outcome } = serde_json::from_slice(line).ok()?;
    let from = (direction == "received").then_some(from.parse::<Address>().ok()?.isd_as);
    Some((Key { from, text: key.into() }, outcome))
}
