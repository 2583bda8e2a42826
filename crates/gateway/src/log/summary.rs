//! What the index needs of a segment, in a file a thirtieth as long. It is only a shortcut: if it is
//! missing or damaged, the segment is read instead.

use std::collections::BTreeMap;

use bytes::{Buf, BufMut};
use foldhash::HashSet;
use tessa_endpoint::IsdAs;

use super::disk::Disk;
use super::entry::{Horizons, Item, Stored, millis, raise};
use super::index::{KeyId, Place};
use super::segment::Scan;
use super::{LogError, Seq, Stage};

/// A file with another is made again.
const LAYOUT: u8 = 3;

pub(super) fn name(number: u64) -> String {
    format!("{number:010}.keys")
}

#[derive(Default)]
pub(super) struct Summary {
    /// Whether some final records are to outlast it.
    pub has_early_finals: bool,
    /// Of the others.
    pub horizons: Horizons,
    /// How many of each member's keys have a final record in it, and what those records take of the disk.
    pub finals: BTreeMap<IsdAs, (u64, u64)>,
    /// Each key's last record in it.
    pub places: Vec<(KeyId, Place)>,
    /// While it is being made: the keys among its `finals`.
    counted: HashSet<KeyId>,
}

impl Summary {
    /// That of the segment of a new `scan`, whose records end before `end`.
    pub fn of(
        disk: &dyn Disk,
        mut scan: Scan,
        end: Seq,
        secret: &[u8; 16],
    ) -> Result<Summary, LogError> {
        let (name, size) = (name(scan.header.number), scan.size()?);
        let mut out = [&[LAYOUT], &scan.header.encode()[..], &end.to_be_bytes()].concat();
        let found = disk.read_whole(&name).unwrap_or_default();
        if let Some(summary) = Summary::decode(&found, &out, scan.header.number, size) {
            return Ok(summary);
        }
        let mut summary = Summary::default();
        while scan.next < end {
            let (at, stored) = scan.next_synced()?;
            summary.add(scan.header.number, at, &stored, secret);
        }
        // In this order, the index is filled shard by shard.
        summary.places.reverse();
        summary.places.sort_by_key(|(id, _)| *id);
        summary.places.dedup_by_key(|(id, _)| *id);
        summary.encode(scan.at, &mut out);
        let _ = disk.create(&name).and_then(|file| file.write(0, &out));
        Ok(summary)
    }

    pub fn add(&mut self, segment: u64, at: u64, stored: &Stored, secret: &[u8; 16]) {
        let Item::Entry(entry, _) = &stored.item else { return };
        let place = Place::new(segment, at, entry.stage == Stage::Open);
        let id = KeyId::of(&entry.key, secret);
        self.places.push((id, place));
        if !place.is_open() {
            match stored.early_final() {
                Some(_) => self.has_early_finals = true,
                None => raise(&mut self.horizons, entry.key.from, millis(entry.deadline)),
            }
            let (count, bytes) = self.finals.entry(entry.member).or_default();
            *count += u64::from(self.counted.insert(id));
            *bytes += entry.bytes_of_key();
        }
    }

    fn encode(&self, segment_bytes: u64, out: &mut Vec<u8>) {
        out.put_u64(segment_bytes);
        out.put_u64(self.has_early_finals.into());
        out.put_u64(self.horizons.len() as u64);
        for (from, horizon) in &self.horizons {
            for number in [from.is_some().into(), from.unwrap_or_default().0, *horizon] {
                out.put_u64(number);
            }
        }
        out.put_u64(self.finals.len() as u64);
        for (member, (count, bytes)) in &self.finals {
            out.put_u64(member.0);
            out.put_u64(*count);
            out.put_u64(*bytes);
        }
        for (id, place) in &self.places {
            out.put_u128(id.0 << 32 | u128::from(place.spot()));
        }
        out.put_u32(crc32fast::hash(out));
    }

    /// `None` unless the file is whole, has this `start`, and is of a segment that fits in `size`.
    fn decode(file: &[u8], start: &[u8], segment: u64, size: u64) -> Option<Summary> {
        let (bytes, checksum) = file.split_last_chunk()?;
        let is_whole = crc32fast::hash(bytes) == u32::from_be_bytes(*checksum);
        let mut rest = bytes.strip_prefix(start).filter(|_| is_whole)?;
        let mut number = || rest.try_get_u64().ok();
        number().filter(|&len| len <= size)?;
        let has_early_finals = number()? != 0;
        let horizons =
            (0..number()?).map(|_| Some(((number()? != 0).then_some(IsdAs(number()?)), number()?)));
        let horizons = horizons.collect::<Option<_>>()?;
        let finals = (0..number()?).map(|_| Some((IsdAs(number()?), (number()?, number()?))));
        let finals = finals.collect::<Option<_>>()?;
        let place = |bytes: &[u8; 16]| {
            let both = u128::from_be_bytes(*bytes);
            (KeyId(both >> 32 & ((1 << KeyId::BITS) - 1)), Place::within(segment, both as u32))
        };
        Some(Summary {
            has_early_finals,
            horizons,
            finals,
            places: rest.as_chunks().0.iter().map(place).collect(),
            counted: HashSet::default(),
        })
    }
}
