//! The log as lines of JSON, one for each try.

mod follow;
mod line;
pub(crate) mod release_0_3;
#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::io::{self, Write};
use std::ops::Range;

pub use self::follow::Follower;
pub(crate) use self::line::record_of;
pub use self::release_0_3::print_file;
use crate::log::{History, Item, LogError, LogId, Position, Seq, Stage};

/// Why lines could not be printed.
#[derive(Debug, thiserror::Error)]
pub enum AuditError {
    #[error(transparent)]
    Log(#[from] LogError),
    #[error("record {0} of the log is from a later release; run that one")]
    Unreadable(u64),
    #[error(
        "the position is from before the log was restored, so the log may lack lines that its original had \
         after it; to go on all the same, give --after {0}"
    )]
    Restored(Position),
    #[error(
        "the log does not have the record of this position, so it is another log, or was restored, or its \
         disk went back; it may lack lines that you have, so read it anew with --after start"
    )]
    Diverged,
    #[error(
        "records {from} to {to} have been moved out of the log's folder, so lines could be missed; put \
         their *.audit files back"
    )]
    MovedAway { from: Seq, to: Seq },
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Prints the tries of each log in the order in which they ended, and then the open ones.
pub fn print_tries(logs: Vec<History>, out: &mut impl Write) -> Result<(), AuditError> {
    let (mut seen, mut still_open) = (Seen::default(), HashMap::new());
    for mut history in logs {
        let mut open = HashMap::new();
        while let Some((log, stored)) = history.read()? {
            let (id, is_new) = ((stored.seq, log), seen.add(log, stored.seq));
            let Item::Entry(entry, _) = stored.item else { continue };
            open.remove(&entry.key).and_then(|id| still_open.remove(&id));
            match entry.stage {
                Stage::Open => {
                    let entry = entry.detached();
                    open.insert(entry.key.clone(), id);
                    still_open.extend(is_new.then_some((id, entry)));
                }
                Stage::Ended if is_new => line::write(log, stored.seq, &entry, None, out)?,
                Stage::Ended | Stage::Noted => {}
            }
        }
    }
    let mut open = Vec::from_iter(still_open);
    open.sort_unstable_by_key(|((seq, log), _)| (*seq, log.0));
    open.iter().try_for_each(|((seq, log), entry)| line::write(*log, *seq, entry, None, out))
}

/// Prints how many requests were refused with each status, and by when.
pub fn print_refusals(logs: Vec<History>, out: &mut impl Write) -> Result<(), AuditError> {
    let mut seen = Seen::default();
    for mut history in logs {
        while let Some((log, stored)) = history.read()? {
            let (true, Item::Refusals(counts)) = (seen.add(log, stored.seq), stored.item) else {
                continue;
            };
            let time = humantime::format_rfc3339_millis(stored.written);
            for (status, count) in counts {
                writeln!(out, r#"{{"time":"{time}","status":{status},"refused":{count}}}"#)?;
            }
        }
    }
    Ok(())
}

/// The records that have been read, since a log and its copy share some.
#[derive(Default)]
struct Seen(HashMap<LogId, Vec<Range<Seq>>>);

impl Seen {
    /// Returns whether it is new.
    fn add(&mut self, log: LogId, seq: Seq) -> bool {
        let runs = self.0.entry(log).or_default();
        if runs.iter().any(|it| it.contains(&seq)) {
            return false;
        }
        match runs.iter_mut().find(|it| it.end == seq) {
            Some(run) => run.end += 1,
            None => runs.push(seq..seq + 1),
        }
        true
    }
}
