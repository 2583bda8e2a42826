//! The audit file, and the order in which it and its log are written.
//!
//! A message moves once the log has its record, and room for its final line. That line is synced in
//! the log, added to the audit file and synced there, and then a mark in the log says so. Until then it
//! stays in memory, since no sync is tried twice: a file whose sync has failed is cut back to its
//! mark, and such a log is replaced.
//!
//! Refusals that the log has no room for wait in memory. The first of them is logged all the same, as a
//! record that says so, and its final line follows theirs. So a crash leaves no gap unmarked.
//!
//! `FILE.lock` keeps a second gateway away from both, whatever they are called at the time.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::Serialize;
use tessa_endpoint::Witness;

use super::disk::{Disk, Handle, Mode, if_found};
use super::log::{self, Entries, Log, Mark};
use super::recovery;

/// A log is replaced when so much of it is of no more use.
const MAX_SPENT: u64 = 4 << 20;
const USUAL_LINE_BYTES: usize = 640;
/// What a final line may add to a message's first record: paths, a reason, and a mark after it.
const GROWTH: u64 = 2 << 10;
/// Room in the log for some 300 refusals, once the disk is full.
const MARGIN: u64 = (128 << 10) + GAP_ROOM;
/// What refusals leave of that, for marks.
const LAST_ROOM: u64 = 4 << 10;
/// What they leave for the record that marks a gap, and for its final line.
const GAP_ROOM: u64 = 16 << 10;
/// How often a rotated file is cut back in vain before it is given up.
const MAX_CUTS: u32 = 3;

/// Lines that are written together.
#[derive(Default)]
pub(super) struct Batch(Vec<Entry>);

/// A message's line, before it moves or after it has ended.
struct Entry {
    number: u64,
    line: Vec<u8>,
    is_final: bool,
    /// It keeps the message's paths until the log has this line.
    witness: Option<Arc<dyn Witness>>,
}

impl Entry {
    /// The same line, with the key that says that later refusals may have none.
    fn before_gap(&self) -> Vec<u8> {
        [br#"{"gap_follows":true,"#, &self.line[1..]].concat()
    }
}

impl Batch {
    pub fn add(&mut self, number: u64, record: &impl Serialize, is_final: bool) {
        let mut line = Vec::with_capacity(USUAL_LINE_BYTES);
        serde_json::to_writer(&mut line, record).expect("a record is plain data");
        line.push(b'\n');
        self.0.push(Entry { number, line, is_final, witness: None });
    }

    /// Keeps `witness` for as long as the line that was added last.
    pub fn hold(&mut self, witness: Option<Arc<dyn Witness>>) {
        if let Some(entry) = self.0.last_mut() {
            entry.witness = witness;
        }
    }
}

/// What the audit file holds after its mark.
#[derive(Clone, Copy, PartialEq)]
enum Tail {
    Nothing,
    /// All of `logged`, not yet synced.
    Written,
    /// The start of that, in a file that is append-only (chattr(1)). The rest is to follow.
    Begun,
    /// Any part of that, and so many attempts to cut it off have failed.
    Spoilt(u32),
}

pub(super) struct Files<D: Disk> {
    disk: D,
    path: PathBuf,
    lock: D::File,
    /// `None` between letting go of one file and marking the next.
    audit: Option<D::File>,
    mark: Mark,
    tail: Tail,
    must_reopen: bool,
    /// `None` once a write to it has failed.
    log: Option<Log<D::File>>,
    /// The records in the log that no final line has followed, and their length together.
    under_way: BTreeMap<u64, Vec<u8>>,
    under_way_len: u64,
    /// Final lines that the log lacks: for those messages, and for messages that never moved.
    ended: Vec<Entry>,
    refused: VecDeque<Entry>,
    /// The refusal that marks a gap. It counts as under way until the log has all the others.
    gap: Option<Entry>,
    /// Final lines that are on disk only in the log, and how many this process has made.
    logged: Vec<u8>,
    logged_lines: usize,
    added: usize,
    has_failed: bool,
}

impl<D: Disk> Files<D> {
    /// Opens or makes the file, and adds the lines that a crash kept out of it.
    /// `complete` adds to those what is known of them from elsewhere.
    pub fn open(
        disk: D,
        path: &Path,
        complete: impl FnOnce(Vec<u8>) -> Vec<u8>,
    ) -> io::Result<Files<D>> {
        check_kind(&disk, path)?;
        let lock = disk.take(&lock_of(path), Mode::Write)?;
        let mut files = Files {
            disk,
            path: path.to_owned(),
            lock,
            audit: None,
            mark: Mark::default(),
            tail: Tail::Nothing,
            must_reopen: false,
            log: None,
            under_way: BTreeMap::new(),
            under_way_len: 0,
            ended: Vec::new(),
            refused: VecDeque::new(),
            gap: None,
            logged: Vec::new(),
            logged_lines: 0,
            added: 0,
            has_failed: false,
        };
        // A gateway that has just stopped may have removed the file that was locked.
        files.hold_lock()?;
        files.logged = complete(recovery::missing_lines(&files.disk, path)?);
        files.take_up_audit()?;
        files.write_audit()?;
        files.secure()?;
        Ok(files)
    }

    /// How many lines have reached the audit file's disk since it was opened.
    pub fn added(&self) -> usize {
        self.added
    }

    /// The final lines that a crash would lose.
    pub fn unsaved(&self) -> impl Iterator<Item = &[u8]> {
        self.ended.iter().chain(&self.refused).map(|entry| &entry.line[..])
    }

    /// Has the next commit open the audit file by its name again.
    pub fn reopen(&mut self) {
        self.must_reopen = true;
    }

    /// After an error, the messages that were about to move must not. Final lines are never dropped:
    /// a later commit writes them.
    pub fn commit(&mut self, batches: Vec<Batch>) -> io::Result<()> {
        let mut starting = BTreeMap::new();
        for entry in batches.into_iter().flat_map(|batch| batch.0) {
            if !entry.is_final {
                starting.insert(entry.number, entry.line);
            } else if self.under_way.contains_key(&entry.number) {
                self.ended.push(entry);
            } else {
                starting.remove(&entry.number);
                self.refused.push_back(entry);
            }
        }
        // Each step does what it can, so that a line is in the log though the file has failed.
        let ready = self.secure().and_then(|()| self.prepare_audit());
        starting.retain(|_, _| ready.is_ok());
        let logged = self.write_log(starting);
        let result = ready.and_then(|()| self.write_audit()).and(logged);
        // A file that has failed must prove itself before a message moves.
        let result = result.and_then(|()| if self.has_failed { self.secure() } else { Ok(()) });
        self.has_failed = result.is_err();
        result
    }

    /// Syncs what the last commit added to the audit file. No message need wait for that.
    pub fn secure(&mut self) -> io::Result<()> {
        let Some(audit) = self.audit.as_ref().filter(|_| self.tail == Tail::Written) else {
            return Ok(());
        };
        audit.sync().inspect_err(|_| drop(self.spoil()))?;
        self.mark.len += std::mem::take(&mut self.logged).len() as u64;
        self.added += std::mem::take(&mut self.logged_lines);
        self.tail = Tail::Nothing;
        let mark = self.mark;
        self.with_log(|log| log.mark(mark, true))
    }

    /// Succeeds if every final line is on disk in the audit file. Then the log and the lock are removed, unless a
    /// message is under way.
    pub fn close(&mut self) -> io::Result<()> {
        self.secure()?;
        if !self.logged.is_empty() || self.gap.is_some() || self.unsaved().next().is_some() {
            return Err(io::Error::other("it lacks lines"));
        }
        self.with_log(Log::sync)?;
        if self.under_way.is_empty() && self.disk.names(&lock_of(&self.path), &self.lock)? {
            let path = log::path_of(&self.path);
            self.log = None;
            if_found(self.disk.remove(&path))?;
            self.disk.sync_name(&path)?;
            let _ = self.disk.remove(&lock_of(&self.path));
        }
        Ok(())
    }

    /// Leaves an open audit file that `logged` can be written to, or fails.
    fn prepare_audit(&mut self) -> io::Result<()> {
        if let Some(audit) = &self.audit {
            let stat = audit.stat()?;
            if self.tail == Tail::Begun {
                let is_whole = stat.len.wrapping_sub(self.mark.len) <= self.logged.len() as u64;
                if is_whole && self.disk.names(&self.path, audit)? {
                    return Ok(());
                }
                self.tail = Tail::Spoilt(0);
            }
            if let Tail::Spoilt(cuts) = self.tail
                && let Err(error) = self.cut_back()
                && !(stat.is_deleted || self.must_reopen && cuts >= MAX_CUTS)
                && error.kind() != ErrorKind::PermissionDenied
            {
                return Err(error);
            }
            // Somebody else may have cut it, or added to it.
            let len = self.audit.as_ref().map(Handle::stat).transpose()?.map(|stat| stat.len);
            let is_sound = self.tail == Tail::Nothing && len == Some(self.mark.len);
            if is_sound && !stat.is_deleted && !self.must_reopen {
                return Ok(());
            }
            // It is let go of first, since it may be what fills the disk.
            (self.audit, self.tail) = (None, Tail::Nothing);
        }
        self.take_up_audit()
    }

    /// Opens the audit file by its name, and marks its end.
    fn take_up_audit(&mut self) -> io::Result<()> {
        self.must_reopen = false;
        self.hold_lock()?;
        check_kind(&self.disk, &self.path)?;
        let audit = self.disk.take(&self.path, Mode::AppendOrCreate)?;
        let stat = audit.stat()?;
        let last = audit.read_from(stat.len.saturating_sub(1))?;
        let separator: &[u8] = if last.last().is_some_and(|&it| it != b'\n') { b"\n" } else { b"" };
        if !separator.is_empty() {
            let ended = audit.append(separator).and_then(|()| audit.sync());
            ended.inspect_err(|_| drop(audit.cut(stat.len)))?;
        }
        audit.sync()?;
        self.disk.sync_name(&self.path)?;
        self.mark = Mark { inode: stat.inode, len: stat.len + separator.len() as u64 };
        match &self.log {
            Some(log) if self.disk.names(&log::path_of(&self.path), &log.file)? => {
                let mark = self.mark;
                self.with_log(|log| log.mark(mark, false).and_then(|()| log.sync()))?;
            }
            _ => self.replace_log()?,
        }
        self.audit = Some(audit);
        Ok(())
    }

    /// The folder may have been replaced.
    fn hold_lock(&mut self) -> io::Result<()> {
        let path = lock_of(&self.path);
        if !self.disk.names(&path, &self.lock)? {
            self.lock = self.disk.take(&path, Mode::Write)?;
        }
        Ok(())
    }

    fn write_audit(&mut self) -> io::Result<()> {
        // The log that failed may lack the last mark.
        let audit = self.audit.as_ref().filter(|_| self.log.is_some() && !self.logged.is_empty());
        if let Some(audit) = audit {
            let begun = match self.tail {
                Tail::Begun => audit.stat()?.len.saturating_sub(self.mark.len) as usize,
                _ => 0,
            };
            if let Err(error) = audit.append(self.logged.get(begun..).unwrap_or_default()) {
                if self.spoil().is_err_and(|cut| cut.kind() == ErrorKind::PermissionDenied) {
                    self.tail = Tail::Begun;
                }
                return Err(error);
            }
            self.tail = Tail::Written;
        }
        Ok(())
    }

    /// Cuts the file back at once, so that nobody copies half a line. The next commit tries again.
    fn spoil(&mut self) -> io::Result<()> {
        (self.tail, self.has_failed) = (Tail::Spoilt(0), true);
        self.cut_back()
    }

    fn cut_back(&mut self) -> io::Result<()> {
        if let (Some(audit), Tail::Spoilt(cuts)) = (&self.audit, self.tail) {
            self.tail = Tail::Spoilt(cuts.saturating_add(1));
            audit.cut(audit.stat()?.len.min(self.mark.len))?;
            audit.sync()?;
            self.tail = Tail::Nothing;
        }
        Ok(())
    }

    /// Logs the final lines that there is room for. It logs `starting` too, unless it fails.
    fn write_log(&mut self, mut starting: BTreeMap<u64, Vec<u8>>) -> io::Result<()> {
        self.renew_log(starting.is_empty() && self.ended.is_empty() && self.refused.is_empty())?;
        let owed = self.owed();
        let for_starting = starting.values().map(|line| 2 * line.len() as u64 + GROWTH);
        let for_refused = self.refused.iter().map(|entry| entry.line.len() as u64 + 1);
        let needed = owed + for_starting.sum::<u64>() + for_refused.clone().sum::<u64>() + MARGIN;
        let log = self.log.as_mut().expect("it has just been renewed");
        let reserved = log.reserve(needed);
        starting.retain(|_, _| reserved.is_ok());
        let kept = if self.gap.is_none() { LAST_ROOM + GAP_ROOM } else { LAST_ROOM };
        let mut room = log.room().saturating_sub(owed + kept);
        let fitting = for_refused.map_while(|len| room.checked_sub(len).map(|left| room = left));
        let refusals = fitting.count();
        let opens_gap = self.refused.get(refusals).filter(|_| self.gap.is_none());
        starting.extend(opens_gap.map(|first| (first.number, first.before_gap())));

        let mut entries = Entries::default();
        starting.values().for_each(|line| entries.add(line, false));
        let finals = self.ended.iter().chain(self.refused.range(..refusals));
        finals.for_each(|entry| entries.add(&entry.line, true));
        self.with_log(|log| log.add(&entries).and_then(|()| log.sync()))?;

        for entry in self.ended.drain(..).chain(self.refused.drain(..refusals)) {
            let first = self.under_way.remove(&entry.number);
            self.under_way_len -= first.map_or(0, |line| line.len() as u64);
            self.logged.extend_from_slice(&entry.line);
            self.logged_lines += 1;
        }
        self.under_way_len += starting.values().map(|line| line.len() as u64).sum::<u64>();
        self.under_way.extend(starting);
        self.gap = self.gap.take().or_else(|| self.refused.pop_front());
        if reserved.is_ok() {
            self.ended.extend(self.gap.take());
        }
        if self.ended.is_empty() { reserved } else { self.write_log(BTreeMap::new()) }
    }

    /// The room that the final lines of the messages under way are owed.
    fn owed(&self) -> u64 {
        self.under_way_len + self.under_way.len() as u64 * GROWTH
    }

    /// Replaces a log that has failed, or that takes up much room for nothing.
    fn renew_log(&mut self, is_idle: bool) -> io::Result<()> {
        let Some(log) = &self.log else { return self.replace_log() };
        let spent = log.len().saturating_sub(self.under_way_len + self.logged.len() as u64);
        let most = if is_idle || self.has_failed { MARGIN } else { MAX_SPENT };
        if spent < most && !log.file.stat()?.is_deleted {
            return Ok(());
        }
        // If there is no room for another, a log that is only long serves on.
        self.replace_log().or_else(|error| match &self.log {
            Some(log) if !log.file.stat()?.is_deleted => Ok(()),
            _ => Err(error),
        })
    }

    fn replace_log(&mut self) -> io::Result<()> {
        self.hold_lock()?;
        let mut entries = Entries::mark(self.mark, 0);
        self.under_way.values().for_each(|line| entries.add(line, false));
        log::pieces(&self.logged).for_each(|line| entries.add(line, true));
        let path = log::path_of(&self.path);
        let draft = Log::draft(&self.disk, &path, &entries, self.owed() + MARGIN)?;
        self.log = None;
        self.log = Some(draft.install(&self.disk, &path)?);
        Ok(())
    }

    /// Gives the log up if `write` fails.
    fn with_log(
        &mut self,
        write: impl FnOnce(&mut Log<D::File>) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut log = self.log.take().ok_or_else(|| io::Error::other("its log has failed"))?;
        write(&mut log)?;
        self.log = Some(log);
        Ok(())
    }
}

fn lock_of(audit: &Path) -> PathBuf {
    audit.with_added_extension("lock")
}

fn check_kind(disk: &impl Disk, path: &Path) -> io::Result<()> {
    if if_found(disk.stat(path))?.is_some_and(|file| !file.is_regular) {
        return Err(io::Error::other("it is not a regular file, so it cannot be synced"));
    }
    Ok(())
}
