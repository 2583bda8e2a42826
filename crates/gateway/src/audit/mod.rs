//! The log as lines of JSON, one for each try.

mod copy;
mod line;
mod mark;
pub(crate) mod release_0_3;
mod target;
#[cfg(test)]
mod tests;
mod thread;

use std::collections::HashMap;
use std::io::{self, Write};
use std::path::Path;

pub(crate) use self::line::record_of;
pub use self::thread::AuditFile;
use crate::log::{Folder, History, Item, LogError, Stage};

/// Why lines could not be printed or copied.
#[derive(Debug, thiserror::Error)]
pub enum AuditError {
    #[error(transparent)]
    Log(#[from] LogError),
    #[error("record {0} of the log is from a later release; run that one")]
    Unreadable(u64),
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Prints the tries in the log at `folder` in the order in which they ended, and then the open ones.
pub fn print_tries(folder: &Path, out: &mut impl Write) -> Result<(), AuditError> {
    let mut history = History::of_folder(Folder::unlocked(folder)?)?;
    let mut open = HashMap::new();
    while let Some((log, stored)) = history.read()? {
        let Item::Entry(entry, _) = stored.item else { continue };
        open.remove(&entry.key);
        match entry.stage {
            Stage::Open => {
                let entry = entry.detached();
                open.insert(entry.key.clone(), (stored.seq, log, entry));
            }
            Stage::Ended => line::write(log, stored.seq, &entry, out)?,
            Stage::Noted => {}
        }
    }
    let mut open: Vec<_> = open.into_values().collect();
    open.sort_unstable_by_key(|(seq, ..)| *seq);
    open.iter().try_for_each(|(seq, log, entry)| line::write(*log, *seq, entry, out))
}

/// Prints how many requests were refused with each status, and by when.
pub fn print_refusals(folder: &Path, out: &mut impl Write) -> Result<(), AuditError> {
    let mut history = History::of_folder(Folder::unlocked(folder)?)?;
    while let Some((_, stored)) = history.read()? {
        let Item::Refusals(counts) = stored.item else { continue };
        let time = humantime::format_rfc3339_millis(stored.written);
        for (status, count) in counts {
            writeln!(out, r#"{{"time":"{time}","status":{status},"refused":{count}}}"#)?;
        }
    }
    Ok(())
}
