//! The files of stored bodies in a log's folder. [`Bodies`](crate::bodies::Bodies) decides what they hold.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::io;

use bytes::Bytes;

use super::batch::{Change, OutboxChange};
use super::disk::{Access, Disk, if_found};

pub(crate) fn name(number: u64) -> String {
    format!("{number:010}.outbox")
}

/// The length of each.
pub(crate) fn list(disk: &dyn Disk) -> io::Result<BTreeMap<u64, u64>> {
    let length = |number| Ok((number, disk.open(&name(number), Access::Read)?.size()?));
    numbers(disk)?.into_iter().map(length).collect()
}

fn numbers(disk: &dyn Disk) -> io::Result<Vec<u64>> {
    let number =
        |found: String| found.split('.').next()?.parse().ok().filter(|&it| name(it) == found);
    Ok(disk.list()?.into_iter().filter_map(number).collect())
}

/// As much of those bytes as the disk has.
pub(crate) fn read(disk: &dyn Disk, number: u64, offset: u64, len: usize) -> io::Result<Bytes> {
    let file = if_found(disk.open(&name(number), Access::Read))?;
    Ok(file.map(|file| file.read(offset, len)).transpose()?.unwrap_or_default().into())
}

/// Makes a leader's changes on this seat's disk, for good. After a failure all must be made again.
pub(super) fn change(disk: &dyn Disk, changes: &[OutboxChange]) -> io::Result<()> {
    let mut written = BTreeMap::new();
    for it in changes {
        if let Some(Change::Piece(piece)) = &it.change {
            let file = match written.entry(it.file) {
                Entry::Occupied(file) => file.into_mut(),
                Entry::Vacant(place) => {
                    let found = if_found(disk.open(&name(it.file), Access::Write))?;
                    place.insert(found.map_or_else(|| disk.create(&name(it.file)), Ok)?)
                }
            };
            file.write(piece.offset, &piece.bytes)?;
        } else {
            for number in numbers(disk)?.into_iter().filter(|&number| it.removes(number)) {
                written.remove(&number);
                if_found(disk.remove(&name(number)))?;
            }
        }
    }
    written.values().try_for_each(|file| file.sync())?;
    if changes.is_empty() { Ok(()) } else { disk.sync_names() }
}
