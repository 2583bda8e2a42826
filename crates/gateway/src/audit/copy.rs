//! Copies a log's lines to a file, each once.
//!
//! The lines follow from the log, so after a crash or a failed sync they are made again from the last
//! mark on, and laid over whatever the file has of them. No sync is trusted that follows a failed one
//! unless the bytes were written again in between.
//!
//! No byte is cut that this process has not written: after a restore, the file may have the only
//! record of some payments.

use std::io;
use std::ops::{Range, RangeInclusive};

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
    /// The last run of bytes that this process has written to the file.
    own: Range<u64>,
    /// Records that were moved away before they were copied.
    skipped: Option<RangeInclusive<Seq>>,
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
        let is_inherited = mark.log.is_some_and(|id| id != log.id());
        mark.written = mark.written.min(if is_inherited { log.inherited() } else { log.durable() });
        (mark.synced, mark.boot, mark.log) = (mark.written, boot, Some(log.id()));
        let is_found = marked.is_some();
        let file = marked.map_or_else(|| target.take(), Ok)?;
        let (end, own) = (mark.len, 0..0);
        let mut copy =
            Copy { log, target, file, end, mark, marks, is_marked: false, own, skipped: None };
        if !is_found {
            let (written, len) = copy.last_line()?.unwrap_or((copy.written(), copy.file.size()?));
            copy.mark.written = written;
            copy.count_from(copy.file.stamp()?, len);
        }
        copy.follow_restore()?;
        copy.log.keep_for_copy(copy.mark.synced);
        copy.reopen().map(|()| copy)
    }

    /// A file that has shrunk, and still has lines, was written over with a backup of itself.
    fn follow_restore(&mut self) -> Result<(), AuditError> {
        if self.file.size()? < self.end
            && let Some((written, len)) = self.last_line()?
        {
            self.mark.written = written;
            self.count_from(self.mark.file, len);
        }
        Ok(())
    }

    /// The record of the file's last whole line and where that ends, if the log has it. A file that was
    /// restored can be behind the mark, or ahead of it.
    fn last_line(&self) -> Result<Option<(Seq, u64)>, AuditError> {
        let start = self.file.size()?.saturating_sub(BATCH_BYTES as u64);
        let tail = self.file.read(start, BATCH_BYTES)?;
        let mut lines = tail.rsplit(|&byte| byte == b'\n');
        let end = start + (tail.len() - lines.next().unwrap_or_default().len()) as u64;
        let Some((id, seq)) = lines.next().and_then(line::origin) else { return Ok(None) };
        let found = History::after(&self.log, seq.saturating_sub(1))?.read()?;
        if found.is_none_or(|(its, stored)| (its, stored.seq) != (id, seq)) {
            return Ok(None);
        }
        self.file.sync()?;
        Ok(Some((seq, end)))
    }

    pub fn skipped(&self) -> Option<RangeInclusive<Seq>> {
        self.skipped.clone()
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
    /// next. If that fails too or may not be done, no next may begin, since it would repeat lines.
    fn finish_file(&mut self) -> Result<(), AuditError> {
        self.follow_restore()?;
        let mut finish = || {
            while self.file.size()? > self.end && self.written() < self.log.durable() {
                self.add_batch()?;
            }
            self.sync()
        };
        if let Err(error) = finish()
            && !self.file.is_deleted()?
        {
            let len = self.file.size()?;
            if len > self.end {
                if self.end < self.own.start || self.own.end < len {
                    return Err(error);
                }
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
        (self.end, self.is_marked, self.own) = (len, false, 0..0);
    }

    /// Writes some of the lines that the file lacks.
    pub fn add_batch(&mut self) -> Result<(), AuditError> {
        if self.file.is_deleted()? {
            self.begin()?;
        }
        self.follow_restore()?;
        let (mut history, mut lines) = (History::after(&self.log, self.written())?, Vec::new());
        let mut last = self.written();
        // A first file begins with what the folder has.
        if last > 0 && history.start() > last + 1 {
            let first = self.skipped.as_ref().map_or(last + 1, |it| *it.start());
            self.skipped = Some(first..=history.start() - 1);
        }
        last = last.max(history.start() - 1);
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
        self.note_own(self.end, present.len());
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
        self.note_own(len, added.len());
        // In an append-only file a torn line stays, and the next try completes it.
        self.file.append(&added).inspect_err(|_| drop(self.file.cut(len)))?;
        self.end = start + (added.len() + if is_ours { present.len() } else { 0 }) as u64;
        Ok(())
    }

    fn note_own(&mut self, at: u64, len: usize) {
        let (Range { start, end }, to) = (self.own.clone(), at + len as u64);
        self.own = if (start..=end).contains(&at) { start..end.max(to) } else { at..to };
    }

    pub fn sync(&mut self) -> Result<(), AuditError> {
        let synced = self.sync_file();
        synced.and(self.marks.write_and_sync(&self.mark))?;
        self.log.keep_for_copy(self.mark.synced);
        Ok(())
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
