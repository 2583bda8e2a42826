//! Reads records in order, across segments.

use std::collections::VecDeque;
use std::io::ErrorKind;
use std::sync::Arc;

use super::disk::Disk;
use super::entry::Stored;
use super::head::Head;
use super::segment::{self, Listed, Scan};
use super::{Log, LogError, LogId, Seq};

/// The records that a log had when this was made, from some point on.
pub struct History {
    disk: Arc<dyn Disk>,
    /// The segment that is being read, and the one after it.
    scans: [Option<Scan>; 2],
    later: VecDeque<Listed>,
    /// The first record to return.
    from: Seq,
    /// The last, if a running log has said so.
    until: Option<Seq>,
    /// The last that must be there, by the log's head.
    at_least: Seq,
    /// Whether the last segment is one that has ended.
    has_ended: bool,
}

impl History {
    /// All that the folder has. A gateway may be running on it.
    pub fn of_folder(disk: impl Disk) -> Result<History, LogError> {
        // Segments that were moved away can be read without their head.
        let at_least = match Head::read(&disk)? {
            None if segment::list(&disk)?.is_empty() => {
                return Err(LogError::NoLog(disk.path().to_owned()));
            }
            head => head.map_or(0, |head| head.durable),
        };
        History::of_folder_from(disk, 0, at_least)
    }

    /// What the folder has from record `from` on. It must reach record `at_least`.
    pub fn of_folder_from(disk: impl Disk, from: Seq, at_least: Seq) -> Result<History, LogError> {
        let files = segment::list(&disk)?;
        if let Some(pair) = files.windows(2).find(|it| it[0].number == it[1].number) {
            let names = [pair[0].name.clone(), pair[1].name.clone()];
            return Err(LogError::Mixed { folder: disk.path().to_owned(), names });
        }
        let files = files_from(&disk, files, from);
        Ok(History { at_least, ..History::new(Arc::new(disk), files, from, None)? })
    }

    /// The remembered records that a log has written from `from` on, durable or not.
    pub(super) fn on_disk(log: &Log, from: Seq) -> Result<History, LogError> {
        let (disk, mut files) = (Arc::clone(&log.0.disk), segment::list(log.disk())?);
        files.retain(|it| !it.is_retired);
        History::new(disk, files_from(log.disk(), files, from), from, None)
    }

    /// The id of the log in a folder, and the last record that no crash can take back.
    pub fn end_of(disk: &dyn Disk) -> Result<(LogId, Seq), LogError> {
        let head = Head::read(disk)?.ok_or_else(|| LogError::NoLog(disk.path().to_owned()))?;
        loop {
            match head.reached(disk) {
                // Its gateway has just renamed the tag.
                Err(LogError::Io { cause, .. }) if cause.kind() == ErrorKind::NotFound => {}
                reached => return Ok((head.id, reached?)),
            }
        }
    }

    /// What is durable after record `after`, or as much of it as is still in the folder.
    pub fn after(log: &Log, after: Seq) -> Result<History, LogError> {
        let (disk, from, table) = (&log.0.disk, after.saturating_add(1), log.0.table());
        let start = table.segments.partition_point(|it| it.first <= from).checked_sub(1);
        let files = start.map(|start| {
            table.segments.range(start..).map(|it| Listed::remembered(it.number)).collect()
        });
        let (until, last) = (table.durable, table.segments.back().map_or(0, |it| it.number));
        drop(table);
        let files = match files {
            Some(files) => files,
            None => {
                let mut files = segment::list(&**disk)?;
                files.retain(|it| it.number <= last);
                files_from(&**disk, files, from)
            }
        };
        History::new(Arc::clone(disk), files, from, Some(until))
    }

    fn new(
        disk: Arc<dyn Disk>,
        files: Vec<Listed>,
        from: Seq,
        until: Option<Seq>,
    ) -> Result<History, LogError> {
        let (has_ended, later) = (files.last().is_some_and(|it| it.is_retired), files.into());
        let mut history =
            History { disk, scans: [None, None], later, from, until, at_least: 0, has_ended };
        history.advance()?;
        history.advance()?;
        history.scans[0].iter_mut().try_for_each(|scan| scan.approach(from))?;
        Ok(history)
    }

    /// The number of the first record that it will return, if there is one. It is later than was asked
    /// for if segments have been moved away.
    pub fn start(&self) -> Seq {
        self.scans[0].as_ref().map_or(0, |scan| scan.next).max(self.from)
    }

    fn advance(&mut self) -> Result<(), LogError> {
        let next = self.later.pop_front().map(|file| Scan::open(&*self.disk, &file)).transpose()?;
        self.scans = [self.scans[1].take(), next];
        Ok(())
    }

    /// The next record, and the id under which it was written.
    pub fn read(&mut self) -> Result<Option<(LogId, Stored)>, LogError> {
        while let [Some(scan), next] = &mut self.scans {
            let found = match (next, self.until) {
                (_, Some(until)) if scan.next > until => None,
                (Some(next), _) if scan.next >= next.header.first => {
                    self.advance()?;
                    continue;
                }
                (Some(next), _) if next.header.number > scan.header.number + 1 => {
                    let (folder, from) = (self.disk.path().to_owned(), scan.next);
                    Some(scan.next()?.ok_or(LogError::Missing { folder, from })?)
                }
                (None, None) if self.has_ended => scan.next_if_whole()?,
                (None, None) => scan.next_or_end()?,
                _ => Some(scan.next_synced()?),
            };
            match found {
                Some((_, stored)) if stored.seq < self.from => {}
                Some((_, stored)) => return Ok(Some((scan.header.id, stored))),
                None => break,
            }
        }
        match self.scans[0].as_ref().map_or(1, |scan| scan.next) {
            from if from <= self.at_least => {
                Err(LogError::Missing { folder: self.disk.path().to_owned(), from })
            }
            _ => Ok(None),
        }
    }
}

/// Those from the one that has record `from`. One that cannot be read fails the history, which starts no later.
fn files_from(disk: &dyn Disk, mut files: Vec<Listed>, from: Seq) -> Vec<Listed> {
    let is_before = |it: &Listed| Scan::open(disk, it).is_ok_and(|it| it.header.first <= from);
    let later = files.partition_point(is_before);
    files.split_off(later.saturating_sub(1))
}
