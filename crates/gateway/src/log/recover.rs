//! Reads a log at a start.

use std::ops::Range;
use std::time::Duration;

use super::disk::{Access, Disk, is_full};
use super::entry::{Item, Stored, millis};
use super::head::{self, Head};
use super::index::{Index, KeyId};
use super::keeper::Forgotten;
use super::replica::Replica;
use super::run::Found;
use super::runs::Runs;
use super::segment::{self, Header, Scan};
use super::summary::Summary;
use super::table::Table;
use super::{LogError, LogId, Setup, seat, tag};

/// Version 1 did not record for how long a reply must hold, and a DELETE's holds for so long.
const UNRECORDED: Duration = Duration::from_secs(7 * 24 * 3600);

pub(super) struct Recovered {
    pub head: Head,
    pub table: Table,
    /// For how long gateways have run on the log, at least.
    pub age: Duration,
    /// Where the last whole frame of the last segment ends.
    pub end: Option<u64>,
    pub forgotten: Forgotten,
}

/// The last group may be in the page cache alone, where a failed sync has marked it clean. So it is
/// queued, to be written to a new segment.
pub(super) fn recover(disk: &dyn Disk, setup: &Setup) -> Result<Recovered, LogError> {
    if let Some(head) = Head::read(disk)?.filter(|it| it.group.is_some()) {
        seat::finish_skip(disk, &head)?;
    }
    let (files, copied) = (segment::list(disk)?, || LogError::Copied(disk.path().to_owned()));
    let mut head = match Head::read(disk)? {
        Some(head) => admit(disk, &head, setup).map(|()| head)?,
        None if files.is_empty() => {
            let head = Head {
                since: millis(setup.now),
                replaces_lost: setup.replaces_lost,
                ..Head::new(LogId(setup.random[0]), setup.random[1])
            };
            head.write(disk).map(|()| head)?
        }
        None => return Err(LogError::Gone(disk.path().join(head::NAME))),
    };
    // Retiring must overwrite nothing, and no remembered segment is older than a retired one.
    for pair in files.windows(2).filter(|it| !it[0].is_retired && it[1].is_retired) {
        let names = [pair[0].name.clone(), pair[1].name.clone()];
        let is_forgotten = Scan::open(disk, &pair[0])?.header.first < head.remembered_from;
        if !is_forgotten || pair[0].number == pair[1].number {
            return Err(LogError::Mixed { folder: disk.path().to_owned(), names });
        }
    }
    let headers =
        files.iter().filter(|it| !it.is_retired).map(|it| Ok(Scan::open(disk, it)?.header));
    let mut headers = headers.collect::<Result<Vec<_>, LogError>>()?;
    let forgotten = headers.windows(2).take_while(|it| it[0].first < head.remembered_from);
    let forgotten: Forgotten = forgotten.map(|it| it[0].number).collect();
    headers.drain(..forgotten.len());
    let missing = |from| LogError::Missing { folder: disk.path().to_owned(), from };
    if headers.first().map_or(1, |first| first.first) != head.remembered_from {
        return Err(missing(head.remembered_from));
    }

    for pair in headers.windows(2) {
        if pair[1].number != pair[0].number + 1 {
            return Err(LogError::Gone(disk.path().join(segment::name(pair[0].number + 1))));
        }
        if setup.new_id {
            read_through(disk, pair[0], pair[1])?;
        }
    }
    let (runs, maybe_open) =
        Runs::recover(disk, &headers, &head.secret, &setup.limits, setup.new_id);
    let recent = &headers[headers.partition_point(|it| Some(it.number) < runs.end())..];
    let records = recent.last().map_or(0, |last| last.first - recent[0].first);
    // Most keys have two records.
    let mut table =
        Table::new(Index::new(records as usize / 2), head.horizons.iter().copied().collect());
    runs.all()
        .flat_map(|it| it.about.shares())
        .for_each(|(member, bytes)| table.kept_bytes.add(member, bytes));
    table.runs = runs;
    for pair in recent.windows(2) {
        let scan = Scan::of(disk, pair[0].number)?;
        remember(&mut table, Summary::of(disk, scan, pair[1].first, &head.secret)?);
    }
    let (mut end, mut unsure, mut hole) = (None, Vec::new(), None);
    if let Some(last) = headers.last() {
        let (mut scan, mut summary) = (Scan::of(disk, last.number)?, Summary::default());
        loop {
            let found = match scan.next_or_end() {
                // A slow copy of a growing segment has zeros where it was ahead of the writer.
                Err(LogError::Damaged { at, .. })
                    if at == scan.at && !head.is_original(disk)? =>
                {
                    hole = Some((segment::name(last.number), at));
                    None
                }
                found => found?,
            };
            // A record keeps the id under which it was written, so an inherited one stays where it is.
            // So does a seat's, which can begin no segment until it knows the log's age.
            if found.is_none()
                && (setup.new_id
                    || setup.is_seat
                    || scan.next <= head.durable.min(head.inherited) + 1)
            {
                let from = unsure.first().map_or(scan.at, |(at, _)| *at);
                if setup.new_id || setup.is_seat {
                    write_again(disk, last.number, from..scan.at)?;
                }
                scan.synced_before = scan.next;
            }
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
    index_open_keys(disk, &mut table, maybe_open)?;
    hold_open_keys(disk, &mut table, &head)?;
    for (_, stored) in unsure {
        table.enqueue_stored(stored.key_id(&head.secret), stored);
    }
    // Whatever became of a seat's disk, the other seats know how far the log has come.
    if setup.is_seat {
        disk.sync_names().map_err(disk.failed(""))?;
        table.replica =
            Some(Box::new(Replica { committed: table.last, age, ..Replica::default() }));
        head.durable = head.durable.min(table.durable);
        return Ok(Recovered { head, table, age, end, forgotten });
    }

    let noted = Head {
        version: head::VERSION,
        kept_since: if head.version == 1 { (age + UNRECORDED).as_secs() } else { head.kept_since },
        member: setup.member.or(head.member),
        is_tagged: true,
        group: None,
        is_renamed: setup.new_id,
        ..head.clone()
    };
    if setup.new_id {
        if hole.is_some() || table.last < head.reached(disk)? {
            let (folder, from) = (disk.path().to_owned(), table.last + 1);
            if !setup.old_id.is_some_and(|old| old.is_same_log(head.id)) {
                return Err(LogError::CutShort { folder, from, id: head.id });
            }
            tracing::warn!(from, "going on without the records that this copy lacks");
        }
        if let Some((name, at)) = hole {
            disk.open(&name, Access::Write)
                .and_then(|it| it.cut(at))
                .map_err(disk.failed(&name))?;
        }
        let id = LogId(setup.random[0]);
        tracing::warn!(old = %head.id, new = %id, "the log takes a new id; leave --new-id out at the next start");
        sync_all(disk)?;
        head = Head {
            id,
            since: millis(setup.now).max(head.since + 1),
            replaces: [&head.replaces[..], &[head.id]].concat(),
            has_taken_over: setup.takes_over,
            durable: table.durable,
            inherited: table.last,
            ..noted
        };
        tag_and_write(disk, &head, table.durable)?;
    } else if table.last < head.durable {
        return Err(missing(table.last + 1));
    } else {
        let tagged = head.tagged(disk)?.filter(|&it| it <= table.last).ok_or_else(copied)?;
        if noted != head {
            match tag_and_write(disk, &noted, tagged.max(table.durable)) {
                Ok(()) => head = noted,
                Err(LogError::Io { cause, .. }) if is_full(&cause) => {}
                Err(error) => return Err(error),
            }
        }
    }
    Ok(Recovered { head, table, age, end, forgotten })
}

/// Whether this gateway may go on with the log.
fn admit(disk: &dyn Disk, head: &Head, setup: &Setup) -> Result<(), LogError> {
    let (folder, id) = (disk.path().to_owned(), head.id);
    let is_original = head.is_original(disk)? && head.tagged(disk)?.is_some();
    let other_member = head.member.filter(|&it| setup.member.is_some_and(|own| own != it));
    let is_left_over = match setup.old_id {
        Some(old) => !old.is_same_log(id) && is_original,
        None => head.is_renamed && is_original && other_member.is_none(),
    };
    match other_member {
        None if setup.is_seat && head.group.is_some() => Ok(()),
        _ if head.group.is_some() && !setup.is_seat => Err(LogError::OfGroup(folder)),
        _ if setup.new_id && is_left_over => Err(LogError::Renamed { folder, id }),
        _ if setup.new_id => Ok(()),
        Some(member) => Err(LogError::OtherMember { folder, member }),
        None if is_original => Ok(()),
        None => Err(LogError::Copied(folder)),
    }
}

fn tag_and_write(disk: &dyn Disk, head: &Head, durable: u64) -> Result<(), LogError> {
    disk.set_tag(&head::tag(head.id, durable)).map_err(disk.failed(tag::FOLDER))?;
    head.write(disk)
}

/// A backup that was copied over a later state leaves a hole, and that state's summary would hide it.
fn read_through(disk: &dyn Disk, segment: Header, next: Header) -> Result<(), LogError> {
    let mut scan = Scan::of(disk, segment.number)?;
    while scan.next < next.first {
        if scan.next_if_whole()?.is_none() {
            let names = [segment.number, next.number].map(segment::name);
            return Err(LogError::Mixed { folder: disk.path().to_owned(), names });
        }
    }
    Ok(())
}

/// Syncs these bytes, even if a failed sync has marked them clean.
fn write_again(disk: &dyn Disk, number: u64, bytes: Range<u64>) -> Result<(), LogError> {
    let name = segment::name(number);
    let write = || {
        let file = disk.open(&name, Access::Write)?;
        file.write(bytes.start, &file.read(bytes.start, (bytes.end - bytes.start) as usize)?)?;
        file.sync()
    };
    write().map_err(disk.failed(&name))
}

/// Whatever copied the files may have left them in the page cache, and new records will rest on them.
fn sync_all(disk: &dyn Disk) -> Result<(), LogError> {
    let is_own =
        |name: &String| [".log", ".audit", ".outbox", "owner"].iter().any(|it| name.ends_with(it));
    for name in disk.list().map_err(disk.failed(""))?.into_iter().filter(is_own) {
        disk.open(&name, Access::Read).and_then(|file| file.sync()).map_err(disk.failed(&name))?;
    }
    disk.sync_names().map_err(disk.failed(""))
}

fn remember(table: &mut Table, summary: Summary) {
    summary.places.into_iter().for_each(|(id, place)| _ = table.index.insert(id, place));
    for (member, (count, bytes)) in summary.finals {
        table.kept.add(member, count);
        table.kept_bytes.add(member, bytes);
    }
}

/// Takes those of the runs' open records into memory that are their keys' last.
fn index_open_keys(disk: &dyn Disk, table: &mut Table, open: Vec<Found>) -> Result<(), LogError> {
    for it in open {
        if table.index.get(it.id).is_none() && table.runs.find(disk, it.id, it.segment)? == Some(it)
        {
            table.index.insert(it.id, it.place);
        }
    }
    Ok(())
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
