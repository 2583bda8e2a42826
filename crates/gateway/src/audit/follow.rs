//! Prints a log's lines from a position on, from outside its gateway.
//!
//! It keeps no file open and no state on disk. Each look begins by finding the last record again, so whatever has
//! happened to the folder meanwhile, no line is skipped or repeated in silence.

use std::io::Write;

use super::{AuditError, line};
use crate::log::{Disk, History, Item, Overdue, Position, Seq, Stage};

/// How far a log has been read.
pub struct Follower {
    /// The last record that was read, whether or not it has a line.
    at: Option<Position>,
    /// Whether this process has seen that record.
    has_seen: bool,
}

impl Follower {
    /// With no position it begins with the first record that the folder has.
    pub fn after(at: Option<Position>) -> Follower {
        Follower { at, has_seen: false }
    }

    /// Prints the lines that have become durable since. Returns how many records were moved away before its first.
    pub fn print(&mut self, disk: impl Disk, out: &mut impl Write) -> Result<Seq, AuditError> {
        let (log, durable) = History::end_of(&disk)?;
        if self.has_seen && self.at.is_some_and(|at| (at.log, at.seq) == (log, durable)) {
            return Ok(0);
        }
        let mut history = History::of_folder_from(disk, self.at.map_or(0, |at| at.seq), durable)?;
        let before = history.start().saturating_sub(1);
        match self.at {
            // An idle log's last segment is moved away in the end, as any other.
            Some(at) if self.has_seen && (at.log, at.seq) == (log, before) => {}
            Some(at) if at.seq <= before => {
                return Err(AuditError::MovedAway { from: at.seq, to: before });
            }
            Some(at) => match history.read()?.map(|(_, it)| Position::of(log, &it)) {
                Some(found) if found == at => self.has_seen = true,
                Some(found) if found == (Position { log, ..at }) => {
                    return Err(AuditError::Restored(found));
                }
                _ => return Err(AuditError::Diverged),
            },
            None => {}
        }
        let left_out = if self.at.is_none() && before < durable { before } else { 0 };
        while self.at.map_or(before, |at| at.seq) < durable
            && let Some((writer, stored)) = history.read()?
        {
            let at = Position::of(log, &stored);
            if let Item::Entry(entry, overdue) = &stored.item
                && (entry.stage == Stage::Ended || *overdue == Overdue::Now)
            {
                line::write(writer, stored.seq, entry, Some(at), out)?;
            }
            (self.at, self.has_seen) = (Some(at), true);
        }
        Ok(left_out)
    }
}
