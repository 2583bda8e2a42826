//! Reads a log at a start.

use std::time::Duration;

use super::disk::{Access, Disk};
use super::entry::{Item, Stored};
use super::head::{self, Head};
use super::index::{Index, KeyId};
use super::segment::{self, Scan};
use super::summary::Summary;
use super::table::Table;
use super::{LogError, LogId, Setup};

pub(super) struct Recovered {
    pub head: Head,
    pub table: Table,
    /// For how long gateways have run on the log, at least.
    pub age: Duration,
    /// Where the last whole frame of the last segment ends.
    pub end: Option<u64>,
}

/// The last group may be in the page cache alone, where a failed sync has marked it clean. So it is
/// queued, to be written to a new segment.
pub(super) fn recover(disk: &dyn Disk, setup: &Setup) -> Result<Recovered, LogError> {
    let numbers = segment::numbers(disk, &["log"])?;
    let mut head = match Head::read(disk)? {
        Some(head) if setup.new_id || head.is_original(disk)? => head,
        Some(_) => return Err(LogError::Copied(disk.path().to_owned())),
        None if segment::numbers(disk, &["log", "audit"])?.is_empty() => {
            let head = Head::new(LogId(setup.random[0]), setup.random[1]);
            head.write(disk).map(|()| head)?
        }
        None => return Err(LogError::Gone(disk.path().join(head::NAME))),
    };
    let headers = numbers.iter().map(|&number| Ok(Scan::of(disk, number)?.header));
    let mut headers = headers.collect::<Result<Vec<_>, LogError>>()?;
    // A crash may have come between forgetting a segment and renaming it.
    let forgotten = headers.iter().take_while(|it| it.first < head.remembered_from).count();
    for header in headers.drain(..forgotten) {
        super::keeper::retire(disk, header.number)?;
    }
    let missing = |from| LogError::Missing { folder: disk.path().to_owned(), from };
    if headers.first().map_or(1, |first| first.first) != head.remembered_from {
        return Err(missing(head.remembered_from));
    }

    let records = headers.last().map_or(0, |last| last.first - head.remembered_from);
    // Most keys have two records.
    let mut table =
        Table::new(Index::new(records as usize / 2), head.horizons.iter().copied().collect());
    for pair in headers.windows(2) {
        if pair[1].number != pair[0].number + 1 {
            return Err(LogError::Gone(disk.path().join(segment::name(pair[0].number + 1))));
        }
        let scan = Scan::of(disk, pair[0].number)?;
        remember(&mut table, Summary::of(disk, scan, pair[1].first, &head.secret)?);
    }
    let (mut end, mut unsure) = (None, Vec::new());
    if let Some(last) = headers.last() {
        let (mut scan, mut summary) = (Scan::of(disk, last.number)?, Summary::default());
        loop {
            let found = scan.next_or_end()?;
            if unsure.first().is_some_and(|(_, it): &(u64, Stored)| it.seq < scan.synced_before) {
                for (at, stored) in unsure.drain(..) {
                    summary.add(last.number, at, &stored, &head.secret);
                }
            }
            let Some(found) = found else { break };
            unsure.push(found);
        }
        remember(&mut table, summary);
        (table.last, table.durable) = (scan.synced_before - 1, scan.synced_before - 1);
        end = Some(scan.at);
    }
    let age = headers.last().map_or(Duration::ZERO, |last| last.began);
    table.segments = headers.into();
    hold_open_keys(disk, &mut table, &head)?;
    for (_, stored) in unsure {
        match stored.item {
            Item::Entry(it, overdue) => {
                _ = table.enqueue(KeyId::of(&it.key, &head.secret), it, overdue)
            }
            Item::Refusals(counts) => table.enqueue_refusals(counts),
        }
    }

    if setup.new_id {
        tracing::warn!(old = %head.id, new = %LogId(setup.random[0]), "the log takes a new id; leave --new-id out at the next start");
        (head.id, head.durable, head.inherited) =
            (LogId(setup.random[0]), table.durable, table.last);
        sync_all(disk)?;
        head.write(disk)?;
    } else if table.last < head.durable {
        return Err(missing(table.last + 1));
    } else if table.last < head::tagged(disk, head.id) {
        return Err(LogError::Copied(disk.path().to_owned()));
    }
    Ok(Recovered { head, table, age, end })
}

/// Whatever copied the files may have left them in the page cache, and new records will rest on them.
fn sync_all(disk: &dyn Disk) -> Result<(), LogError> {
    for name in disk.list().map_err(disk.failed(""))? {
        disk.open(&name, Access::Read).and_then(|file| file.sync()).map_err(disk.failed(&name))?;
    }
    disk.sync_names().map_err(disk.failed(""))
}

fn remember(table: &mut Table, summary: Summary) {
    summary.places.into_iter().for_each(|(id, place)| table.index.insert(id, place));
    for (member, (count, bytes)) in summary.finals {
        table.kept.add(member, count);
        table.kept_bytes.add(member, bytes);
    }
}

fn hold_open_keys(disk: &dyn Disk, table: &mut Table, head: &Head) -> Result<(), LogError> {
    let places = table.index.open_places();
    let mut places: Vec<_> =
        places.map(|it| (it.segment(table.segments[0].number), it.offset())).collect();
    places.sort_unstable();
    for places in places.chunk_by(|one, next| one.0 == next.0) {
        let mut scan = Scan::of(disk, places[0].0)?;
        for &(_, offset) in places {
            let Stored { seq, item: Item::Entry(entry, overdue), .. } = scan.record_at(offset)?
            else {
                return Err(scan.damaged_at(offset));
            };
            table.hold(KeyId::of(&entry.key, &head.secret), entry.detached(), seq, overdue);
        }
    }
    Ok(())
}
