//! Copies a log's lines to a file, each once.
//!
//! The lines follow from the log, so after a crash or a failed sync they are made again from the last
//! mark on, and laid over whatever the file has of them. No sync is trusted that follows a failed one
//! unless the bytes were written again in between.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use nix::fcntl::{FcntlArg, OFlag, fcntl};

use super::mark::{Mark, MarkFile, boot_id};
use super::{AuditError, line, release_0_3};
use crate::log::disk::{DiskFile, FILE_MODE, if_found, stamp};
use crate::log::{History, Item, Log, Overdue, Seq, Stage};

/// About the most that is written at once.
const BATCH_BYTES: usize = 1 << 20;

pub(super) struct Copy {
    log: Log,
    path: PathBuf,
    /// That of the mark.
    file: File,
    /// Where the line after record `mark.written` belongs.
    end: u64,
    mark: Mark,
    marks: MarkFile,
    /// Whether the disk has a mark that names this file, and counts from its present start.
    is_marked: bool,
}

impl Copy {
    /// Opens or makes the file at `path`. If the last one was renamed, that is completed first.
    pub fn open(log: Log, folder: &Path, path: &Path) -> Result<Copy, AuditError> {
        let file = take(path)?;
        release_0_3::complete(path, &file)?;
        let (marks, mut mark) = MarkFile::open(folder)?;
        let (boot, is_same) = (boot_id(), file.stamp()? == mark.file);
        let (marked, named) =
            if is_same { (Some(file), None) } else { (find(path, &mark)?, Some(file)) };
        if marked.is_some() || boot.is_empty() || boot != mark.boot {
            mark.written = mark.synced;
        }
        // A restored log may be behind its mark, and numbers its records anew from where it ends.
        mark.written = mark.written.min(log.durable());
        (mark.synced, mark.boot) = (mark.written, boot);
        let (path, end) = (path.to_owned(), mark.len);
        let new = |file, is_marked| Copy { log, path, file, end, mark, marks, is_marked };
        match (marked, named) {
            (Some(marked), None) => Ok(new(marked, true)),
            (Some(marked), Some(named)) => {
                let mut copy = new(marked, true);
                copy.finish_file();
                copy.begin(named)?;
                Ok(copy)
            }
            (None, named) => {
                let named = named.expect("the file at the path is the marked one, or another");
                let mut copy = new(named.try_clone()?, false);
                copy.begin(named)?;
                Ok(copy)
            }
        }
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
        if if_found(fs::metadata(&self.path))?.map(stamp) != Some(self.mark.file) {
            // Whoever sees the new file may move the old one away.
            self.finish_file();
            self.begin(take(&self.path)?)?;
        }
        Ok(())
    }

    /// Leaves the file with whole lines, all on the disk. What it cannot take is left for the next.
    fn finish_file(&mut self) {
        let mut finish = || {
            while self.file.size()? > self.end && self.written() < self.log.durable() {
                self.add_batch()?;
            }
            self.sync()
        };
        if finish().is_err() && self.file.size().is_ok_and(|len| len > self.end) {
            let _ = self.file.set_len(self.end).and_then(|()| self.sync_file());
        }
    }

    fn begin(&mut self, file: File) -> io::Result<()> {
        (self.mark.file, self.end) = (file.stamp()?, file.size()?);
        (self.mark.len, self.mark.synced) = (self.end, self.mark.written);
        (self.file, self.is_marked) = (file, false);
        Ok(())
    }

    /// Writes some of the lines that the file lacks.
    pub fn add_batch(&mut self) -> Result<(), AuditError> {
        if self.file.metadata()?.nlink() == 0 {
            self.begin(take(&self.path)?)?;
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
        let there = DiskFile::read(&self.file, self.end, lines.len())?;
        // Zeros stand where the disk was not written.
        let same = there.iter().zip(lines).take_while(|(it, ours)| it == ours || **it == 0).count();
        let is_ours = len >= self.end && same == there.len();
        let whole = lines[..same].iter().rposition(|&byte| byte == b'\n').map_or(0, |at| at + 1);
        let (present, lacking) = lines.split_at(if is_ours { same } else { whole });
        self.write_again(present)?;
        let start = if is_ours { self.end } else { len };
        if !is_ours {
            // Somebody else has cut the file or added to it.
            self.sync_file()?;
            (self.mark.len, self.end, self.is_marked) = (len, len, false);
        }
        if !self.is_marked {
            tessa_disk::sync_name(&self.path)?;
            self.marks.write_and_sync(&self.mark)?;
            self.is_marked = true;
        }
        let last_byte = DiskFile::read(&self.file, len.saturating_sub(1), 1)?;
        let is_mid_line = len == start && last_byte.first().is_some_and(|&byte| byte != b'\n');
        let added = [&b"\n"[..usize::from(is_mid_line)], lacking].concat();
        // In an append-only file a torn line stays, and the next try completes it.
        (&self.file).write_all(&added).inspect_err(|_| drop(self.file.set_len(len)))?;
        self.end = start + (added.len() + if is_ours { present.len() } else { 0 }) as u64;
        Ok(())
    }

    /// What can be read may be in the page cache alone, where a failed sync has marked it clean.
    fn write_again(&self, bytes: &[u8]) -> io::Result<()> {
        // This is refused if the file is append-only (chattr(1)).
        if !bytes.is_empty() && fcntl(&self.file, FcntlArg::F_SETFL(OFlag::empty())).is_ok() {
            let written = self.file.write_all_at(bytes, self.end);
            fcntl(&self.file, FcntlArg::F_SETFL(OFlag::O_APPEND))?;
            written?;
        }
        Ok(())
    }

    pub fn sync(&mut self) -> Result<(), AuditError> {
        let synced = self.sync_file();
        Ok(synced.and(self.marks.write(&self.mark))?)
    }

    fn sync_file(&mut self) -> io::Result<()> {
        let synced = self.file.sync_data();
        match synced {
            Ok(()) => (self.mark.synced, self.mark.len) = (self.mark.written, self.end),
            Err(_) => (self.mark.written, self.end) = (self.mark.synced, self.mark.len),
        }
        synced
    }
}

/// Opens or makes a file to add to, which no other gateway has open.
fn take(path: &Path) -> io::Result<File> {
    if if_found(fs::metadata(path))?.is_some_and(|file| !file.is_file()) {
        return Err(io::Error::other("it is not a regular file, so it cannot be synced"));
    }
    locked(File::options().read(true).append(true).create(true).mode(FILE_MODE).open(path)?)
}

pub(super) fn locked(file: File) -> io::Result<File> {
    match tessa_disk::try_lock(&file)? {
        true => Ok(file),
        false => Err(io::Error::new(ErrorKind::WouldBlock, "another gateway is writing to it")),
    }
}

/// All that is in the folder of `path`.
pub(super) fn beside(path: &Path) -> io::Result<Vec<PathBuf>> {
    let entries = fs::read_dir(std::path::absolute(path)?.parent().unwrap_or(path))?;
    entries.map(|entry| Ok(path.with_file_name(entry?.file_name()))).collect()
}

/// The file of the mark, if it is in the folder of `path` and can be written.
fn find(path: &Path, mark: &Mark) -> io::Result<Option<File>> {
    let is_marked = |it: &PathBuf| fs::metadata(it).is_ok_and(|it| stamp(it) == mark.file);
    Ok(beside(path)?.into_iter().find(is_marked).and_then(|path| take(&path).ok()))
}
