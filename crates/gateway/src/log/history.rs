//! Reads records in order, across segments.

use std::collections::VecDeque;
use std::sync::Arc;

use super::disk::Disk;
use super::entry::Stored;
use super::head::Head;
use super::segment::{self, Scan};
use super::{Log, LogError, LogId, Seq};

/// The records that a log had when this was made, from some point on.
pub struct History {
    disk: Arc<dyn Disk>,
    /// The segment that is being read, and the one after it.
    scans: [Option<Scan>; 2],
    later: VecDeque<u64>,
    /// The first record to return.
    from: Seq,
    /// The last, if a running log has said so.
    until: Option<Seq>,
}

impl History {
    /// All that the folder has. A gateway may be running on it.
    pub fn of_folder(disk: impl Disk) -> Result<History, LogError> {
        let numbers = segment::numbers(&disk, &["log", "audit"])?;
        // Segments that were moved away can be read without their head.
        if Head::read(&disk)?.is_none() && numbers.is_empty() {
            return Err(LogError::NoLog(disk.path().to_owned()));
        }
        History::new(Arc::new(disk), numbers, 0, None)
    }

    /// What is durable after record `after`, or as much of it as is still in the folder.
    pub fn after(log: &Log, after: Seq) -> Result<History, LogError> {
        let (disk, from, table) = (&log.0.disk, after.saturating_add(1), log.0.table());
        let start = table.segments.partition_point(|it| it.first <= from).checked_sub(1);
        let numbers =
            start.map(|start| table.segments.range(start..).map(|it| it.number).collect());
        let (until, last) = (table.durable, table.segments.back().map_or(0, |it| it.number));
        drop(table);
        let numbers = match numbers {
            Some(numbers) => numbers,
            None => {
                let mut numbers = segment::numbers(&**disk, &["log", "audit"])?;
                numbers.retain(|&number| number <= last);
                let first = |number| Some(Scan::open(&**disk, number).ok()??.header.first);
                let later = numbers.partition_point(|&it| first(it).is_some_and(|it| it <= from));
                numbers.split_off(later.saturating_sub(1))
            }
        };
        History::new(Arc::clone(disk), numbers, from, Some(until))
    }

    fn new(
        disk: Arc<dyn Disk>,
        numbers: Vec<u64>,
        from: Seq,
        until: Option<Seq>,
    ) -> Result<History, LogError> {
        let mut history = History { disk, scans: [None, None], later: numbers.into(), from, until };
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
        let next =
            self.later.pop_front().map(|number| Scan::of(&*self.disk, number)).transpose()?;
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
                (None, None) => scan.next_or_end()?,
                _ => Some(scan.next_synced()?),
            };
            match found {
                Some((_, stored)) if stored.seq < self.from => {}
                found => return Ok(found.map(|(_, stored)| (scan.header.id, stored))),
            }
        }
        Ok(None)
    }
}
