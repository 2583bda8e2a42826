//! A folder as it becomes a seat's, is filled from another's, and stops being one.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;

use super::batch::{Batch, Forgetting, PIECE_BYTES};
use super::head::{self, Head, Membership};
use super::segment::{self, Header, Scan};
use super::{Disk, History, Log, LogError, LogId, Seq, outbox};

/// What a folder holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Contents {
    Nothing,
    Lone,
    /// A log of the group with this id.
    Seat(LogId),
}

/// What follows a record, at another seat.
pub(crate) enum Following {
    Records(Batch),
    /// Its files have been moved away up to this record. With this head a log can begin there.
    Start(Seq, Bytes),
}

pub(crate) fn contents(disk: &dyn Disk) -> Result<Contents, LogError> {
    Ok(match Head::read(disk)? {
        None if segment::list(disk)?.is_empty() => Contents::Nothing,
        None => return Err(LogError::Gone(disk.path().join(head::NAME))),
        Some(head) => head.group.map_or(Contents::Lone, |it| Contents::Seat(it.id)),
    })
}

/// Makes the log in a folder that of this `group`. It must not be open.
pub(crate) fn enrol(disk: &dyn Disk, group: LogId) -> Result<(), LogError> {
    let head = Head::read(disk)?.ok_or_else(|| LogError::NoLog(disk.path().to_owned()))?;
    let headers = segment::list(disk)?.into_iter().map(|it| Ok(Scan::open(disk, &it)?.header));
    let headers = headers.collect::<Result<Vec<_>, LogError>>()?;
    let renamings = headers.windows(2).filter(|it| it[0].id != it[1].id);
    let earlier_ids = renamings.map(|it| (it[1].first, it[0].id)).collect();
    Head { version: head::SEAT_VERSION, group: Some(Membership { id: group, earlier_ids }), ..head }
        .write(disk)
}

/// Makes a seat's log a lone one that only a new id can open. It must not be open.
pub(crate) fn release(disk: &dyn Disk, forgotten: &Forgetting) -> Result<(), LogError> {
    let head = Head::read(disk)?.ok_or_else(|| LogError::NoLog(disk.path().to_owned()))?;
    let mut horizons = head.horizons.iter().copied().collect();
    forgotten.raise(&mut horizons);
    let horizons = horizons.into_iter().collect();
    // It then lacks the tag that its head asks for, as a copy does.
    disk.set_tag("released").map_err(disk.failed(""))?;
    Head {
        version: head::VERSION,
        group: None,
        is_tagged: true,
        is_renamed: false,
        horizons,
        ..head
    }
    .write(disk)
}

/// Has a seat's log go on at record `first`, with the `head` of a [`Following::Start`]. It must not be open, and
/// must end before that record. What it has becomes an audit record.
pub(crate) fn skip_to(disk: &dyn Disk, first: Seq, head: &[u8]) -> Result<(), LogError> {
    let head: Head = serde_json::from_slice(head).map_err(|_| LogError::Unfit(first))?;
    Head { remembered_from: first, durable: first - 1, ..head }.write(disk)
}

/// Gives a head that [`skip_to`] has written its first segment.
pub(super) fn finish_skip(disk: &dyn Disk, head: &Head) -> Result<(), LogError> {
    let last =
        segment::list(disk)?.pop().map(|it| Scan::open(disk, &it)).transpose()?.map(|it| it.header);
    let first = head.remembered_from;
    if first == 1 || head.durable + 1 != first || last.is_some_and(|it| it.first >= first) {
        return Ok(());
    }
    // The number that is left out tells readers that records are missing.
    let number = last.map_or(1, |it| it.number + 2);
    let header = Header::new(head.id_of(first), &head.secret, number, first, Duration::ZERO);
    let name = segment::name(number);
    disk.replace(&name, |_| Ok(header.encode())).map_err(disk.failed(&name))
}

impl Log {
    /// All that a group is founded on: a batch with no records that follows the last, and the outbox's files.
    pub(crate) fn foundation(&self) -> Result<(Batch, BTreeMap<u64, u64>), LogError> {
        let files = outbox::list(self.disk()).map_err(self.0.disk.failed(""))?;
        let table = self.0.table();
        let below = table.segments.front().map_or(1, |it| it.first);
        let forgotten = Some(Forgetting::new(below, &table.horizons));
        // The writer has just begun a segment, at the age that the log was opened with.
        Ok((Batch { forgotten, ..Batch::new(table.last + 1, self.0.age) }, files))
    }

    /// Whether its last record is one of this batch's. It waits for the disk if the batch has that number.
    pub(crate) fn ends_in(&self, batch: &Batch) -> bool {
        let last = self.last();
        let is_same = || {
            let (_, own) = History::after(self, last - 1).ok()?.read().ok()??;
            Some(batch.stored().ok()?.contains(&own))
        };
        (batch.first..=batch.last()).contains(&last) && is_same() == Some(true)
    }

    /// Some of the records after `after`, up to `until`, which its disk must have. It waits for that.
    /// With no record to follow, the other seat has no head yet.
    pub(crate) fn following(&self, after: Option<Seq>, until: Seq) -> Result<Following, LogError> {
        let Some(first) = after.map(|it| it + 1) else { return self.start_after(0) };
        // Records count as no older than the segment after theirs, so they are forgotten no sooner there than here.
        let table = self.0.table();
        let is_remembered = table.segments.front().is_some_and(|it| it.first <= first);
        let (until, age) =
            match table.segments.get(table.segments.partition_point(|it| it.first <= first)) {
                Some(next) => (until.min(next.first - 1), next.began),
                None => (until, table.age(self.0.age + table.running)),
            };
        drop(table);
        let (mut batch, mut bytes) = (Batch::new(first, age), 0);
        let read = History::after(self, first - 1).and_then(|mut history| {
            while batch.last() < until
                && bytes < 4 * PIECE_BYTES
                && let Some((_, stored)) = history.read()?.filter(|it| it.1.seq == batch.last() + 1)
            {
                bytes += batch.push(&stored.item, stored.written);
            }
            Ok(())
        });
        match read {
            _ if !batch.records.is_empty() => Ok(Following::Records(batch)),
            Err(error @ LogError::Io { .. }) => Err(error),
            // An audit record that is gone or damaged must not keep a seat from filling.
            _ if !is_remembered => self.start_after(first),
            read => read.map(|()| Following::Records(batch)),
        }
    }

    /// The first segment that begins after `seq`.
    fn start_after(&self, seq: Seq) -> Result<Following, LogError> {
        let (disk, missing) =
            (self.disk(), LogError::Missing { folder: self.disk().path().to_owned(), from: seq });
        let mut firsts = segment::list(disk)?
            .into_iter()
            .filter_map(|it| Some(Scan::open(disk, &it).ok()?.header.first));
        let first = firsts.find(|&it| it > seq);
        // Its horizons cover all that was forgotten as the folder was listed.
        let (first, head) = first
            .zip(Head::read(disk)?)
            .filter(|(first, head)| *first <= head.remembered_from)
            .ok_or(missing)?;
        Ok(Following::Start(
            first,
            serde_json::to_vec(&head).expect("a head can be written").into(),
        ))
    }
}
