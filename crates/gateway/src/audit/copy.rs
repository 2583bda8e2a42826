//! Copies a log's lines to a file, each once.
//!
//! The lines follow from the log, so after a crash or a failed sync they are made again from the last
//! mark on, and laid over whatever the file has of them. No sync is trusted that follows a failed one
//! unless the bytes were written again in between.

use std::io;

use super::mark::{Mark, MarkFile, boot_id};
use super::target::{Lines, Target};
use super::{AuditError, line};
use crate::log::disk::{DiskFile, Stamp};
use crate::log::{History, Item, Log, Overdue, Seq, Stage};

/// About the most that is written at once.
const BATCH_BYTES: usize = 1 << 20;

pub(super) struct Copy<T: Target> {
    log: Log,
    target: T,
    /// That of the mark.
    file: T::File,
    /// Where the line after record `mark.written` belongs.
    end: u64,
    mark: Mark,
    marks: MarkFile,
    /// Whether the disk is known to have the file's name, and a mark that counts from its present start.
    is_marked: bool,
}

impl<T: Target> Copy<T> {
    /// Opens or makes the file. If the last one was renamed, that is completed first.
    pub fn open(log: Log, marks: MarkFile, target: T) -> Result<Copy<T>, AuditError> {
        let (mut mark, boot) = (marks.read()?, boot_id().to_owned());
        let is_named = target.stamp()? == Some(mark.file);
        let marked = if is_named { Some(target.take()?) } else { target.find(mark.file)? };
        if marked.is_some() || boot.is_empty() || boot != mark.boot {
            mark.written = mark.synced;
        }
        // A restored log may be behind its mark, and numbers its records anew from where it ends.
        mark.written = mark.written.min(log.durable());
        (mark.synced, mark.boot) = (mark.written, boot);
        let is_found = marked.is_some();
        let file = marked.map_or_else(|| target.take(), Ok)?;
        let mut copy = Copy { log, target, file, end: mark.len, mark, marks, is_marked: false };
        if !is_found {
            copy.count_from(copy.file.stamp()?, copy.file.size()?);
        }
        copy.reopen().map(|()| copy)
    }

    /// The last record whose line has been written, if it has one.
    pub fn written(&self) -> Seq {
        self.mark.written
    }

    pub fn is_synced(&self) -> bool {
        self.mark.synced == self.mark.written
    }

    /// Goes on in the file that has the name now.
    pub fn reopen(&mut self) -> Result<(), AuditError> {
        if self.target.stamp()? != Some(self.mark.file) {
            // Whoever sees the new file may move the old one away.
            self.finish_file()?;
            self.begin()?;
        }
        Ok(())
    }

    /// Leaves the file with whole lines, all on the disk. What it cannot take is cut off, and left for the
    /// next. If that fails too, no next may begin, since it would repeat lines.
    fn finish_file(&mut self) -> io::Result<()> {
        let mut finish = || {
            while self.file.size()? > self.end && self.written() < self.log.durable() {
                self.add_batch()?;
            }
            self.sync()
        };
        if finish().is_err() && !self.file.is_deleted()? {
            if self.file.size()? > self.end {
                self.file.cut(self.end)?;
            }
            self.sync_file()?;
        }
        Ok(())
    }

    fn begin(&mut self) -> io::Result<()> {
        let file = self.target.take()?;
        self.count_from(file.stamp()?, file.size()?);
        self.file = file;
        Ok(())
    }

    fn count_from(&mut self, file: Stamp, len: u64) {
        (self.mark.file, self.mark.len, self.mark.synced) = (file, len, self.mark.written);
        (self.end, self.is_marked) = (len, false);
    }

    /// Writes some of the lines that the file lacks.
    pub fn add_batch(&mut self) -> Result<(), AuditError> {
        if self.file.is_deleted()? {
            self.begin()?;
        }
        let (mut history, mut lines) = (History::after(&self.log, self.written())?, Vec::new());
        let mut last = self.written();
        while lines.len() < BATCH_BYTES
            && let Some((log, stored)) = history.read()?
        {
            last = stored.seq;
            if let Item::Entry(entry, overdue) = stored.item
                && (entry.stage == Stage::Ended || overdue == Overdue::Now)
            {
                line::write(log, stored.seq, &entry, &mut lines)?;
            }
        }
        if !lines.is_empty() {
            self.put(&lines)?;
        }
        self.mark.written = last;
        Ok(self.marks.write(&self.mark)?)
    }

    fn put(&mut self, lines: &[u8]) -> io::Result<()> {
        let len = self.file.size()?;
        let there = self.file.read(self.end, lines.len())?;
        // Zeros stand where the disk was not written.
        let same = there.iter().zip(lines).take_while(|(it, ours)| it == ours || **it == 0).count();
        let is_ours = len >= self.end && same == there.len();
        let whole = lines[..same].iter().rposition(|&byte| byte == b'\n').map_or(0, |at| at + 1);
        let (present, lacking) = lines.split_at(if is_ours { same } else { whole });
        // What can be read may be in the page cache alone, where a failed sync has marked it clean.
        self.file.overwrite(self.end, present)?;
        let start = if is_ours { self.end } else { len };
        if !is_ours {
            // Somebody else has cut the file or added to it.
            self.sync_file()?;
            (self.mark.len, self.end, self.is_marked) = (len, len, false);
        }
        if !self.is_marked {
            self.target.sync_name()?;
            self.marks.write_and_sync(&self.mark)?;
            self.is_marked = true;
        }
        let last_byte = self.file.read(len.saturating_sub(1), 1)?;
        let is_mid_line = len == start && last_byte.first().is_some_and(|&byte| byte != b'\n');
        let added = [&b"\n"[..usize::from(is_mid_line)], lacking].concat();
        // In an append-only file a torn line stays, and the next try completes it.
        self.file.append(&added).inspect_err(|_| drop(self.file.cut(len)))?;
        self.end = start + (added.len() + if is_ours { present.len() } else { 0 }) as u64;
        Ok(())
    }

    pub fn sync(&mut self) -> Result<(), AuditError> {
        let synced = self.sync_file();
        Ok(synced.and(self.marks.write_and_sync(&self.mark))?)
    }

    fn sync_file(&mut self) -> io::Result<()> {
        let synced = self.file.sync();
        match synced {
            Ok(()) => (self.mark.synced, self.mark.len) = (self.mark.written, self.end),
            Err(_) => (self.mark.written, self.end) = (self.mark.synced, self.mark.len),
        }
        synced
    }
}
