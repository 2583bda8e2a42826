//! A **run**: a file that says where each key's last record is, among some consecutive segments that have ended.
//!
//! It is never changed, and is only a shortcut: one that is missing or damaged is made again from the summaries.
//! Its entries are in the order of their ids, each in the block that its id points to or soon after. So a look-up takes
//! one read, with no table in memory. `docs/reference/protocol/gateway-log.md` has the layout.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use bytes::{Buf, BufMut};
use prost::Message;
use tessa_endpoint::IsdAs;

use super::LogError;
use super::disk::{Access, Disk, DiskFile};
use super::filter::{self, Filter};
use super::index::{KeyId, Place};
use super::segment::Header;

const BLOCK_BYTES: usize = 4096;
const ENTRY_BYTES: usize = 20;
/// After a checksum and a count.
const PER_BLOCK: usize = (BLOCK_BYTES - 6) / ENTRY_BYTES;
/// With so many for each block, one look-up in 150 reads a second.
const USUAL_PER_BLOCK: u64 = 180;
/// What is read, or written and synced, at one go. The log's own sync can wait for as long.
pub(super) const PIECE_BYTES: usize = 2 << 20;

pub(super) fn name(first: u64, last: u64) -> String {
    format!("{first:010}-{last:010}.index")
}

/// The first and the last segment of the run with this name.
pub(super) fn span_of(name: &str) -> Option<(u64, u64)> {
    let (first, last) = name.strip_suffix(".index")?.split_once('-')?;
    Some((first.parse().ok()?, last.parse().ok()?))
}

/// A key's last record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Found {
    pub id: KeyId,
    pub segment: u64,
    pub place: Place,
}

/// What a run ends with.
#[derive(Clone, PartialEq, Message)]
pub(super) struct About {
    #[prost(uint64, tag = "1")]
    pub first: u64,
    #[prost(uint64, tag = "2")]
    pub last: u64,
    /// The headers of its last segment and of the next, which another history of the log would not share.
    #[prost(bytes = "vec", tag = "3")]
    pub ends: Vec<u8>,
    /// How often its entries have been merged.
    #[prost(uint32, tag = "4")]
    pub level: u32,
    /// What each member's keys take of the disk.
    #[prost(btree_map = "uint64, uint64", tag = "5")]
    pub bytes: BTreeMap<u64, u64>,
    #[prost(uint64, tag = "6")]
    pub keys: u64,
    /// The blocks that ids point to. A few more may follow.
    #[prost(uint64, tag = "7")]
    homes: u64,
    #[prost(uint64, tag = "8")]
    blocks: u64,
    #[prost(uint64, tag = "9")]
    filter_blocks: u64,
    #[prost(fixed32, tag = "10")]
    filter_checksum: u32,
    /// The entries of open keys, once more.
    #[prost(bytes = "vec", tag = "11")]
    open: Vec<u8>,
}

impl About {
    /// `ends` are its last segment and the next.
    pub fn new(first: u64, ends: [Header; 2]) -> About {
        About { first, last: ends[0].number, ends: About::ends_of(ends), ..About::default() }
    }

    /// That of the run which these are merged into, oldest first.
    pub fn of_all<'a>(parts: impl IntoIterator<Item = &'a About>) -> About {
        let mut all = About { first: u64::MAX, ..About::default() };
        for part in parts {
            (all.first, all.last, all.ends, all.level) =
                (all.first.min(part.first), part.last, part.ends.clone(), part.level + 1);
            part.bytes
                .iter()
                .for_each(|(&member, bytes)| *all.bytes.entry(member).or_default() += bytes);
        }
        all
    }

    pub fn ends_of(ends: [Header; 2]) -> Vec<u8> {
        ends.map(|it| it.encode()).concat()
    }

    pub fn name(&self) -> String {
        name(self.first, self.last)
    }

    pub fn shares(&self) -> impl Iterator<Item = (IsdAs, u64)> {
        self.bytes.iter().map(|(&member, &bytes)| (IsdAs(member), bytes))
    }

    /// A block passes only in its own place of its own run.
    fn checksum(&self, block: u64, bytes: &[u8]) -> u32 {
        let mut sum = crc32fast::Hasher::new();
        [&self.first.to_be_bytes()[..], &self.ends, &block.to_be_bytes(), bytes]
            .iter()
            .for_each(|it| sum.update(it));
        sum.finalize()
    }

    fn put_entry(&self, Found { id, segment, place }: Found, out: &mut Vec<u8>) {
        out.put_u128(id.0 << 32 | u128::from(place.spot()));
        out.put_u32((segment - self.first) as u32);
    }

    fn entry(&self, bytes: &[u8; ENTRY_BYTES]) -> Found {
        let mut bytes = &bytes[..];
        let (both, segment) = (bytes.get_u128(), self.first + u64::from(bytes.get_u32()));
        Found { id: KeyId(both >> 32), segment, place: Place::within(segment, both as u32) }
    }
}

pub(super) struct Run {
    pub about: About,
    file: Box<dyn DiskFile>,
    pub is_damaged: AtomicBool,
}

impl Run {
    /// It comes with its filter, and with the keys that were open as its last segment ended. `None` unless those are whole.
    pub fn open(disk: &dyn Disk, name: &str) -> Option<(Run, Filter, Vec<Found>)> {
        let file = disk.open(name, Access::Read).ok()?;
        let tail_at = file.size().ok()?.checked_sub(8)?;
        let tail = &mut &file.read(tail_at, 8).ok()?[..];
        let (len, checksum) = (tail.try_get_u32().ok()?, tail.try_get_u32().ok()?);
        let bytes = file.read(tail_at.checked_sub(len.into())?, len as usize).ok()?;
        let mut about = About::decode(&bytes[..])
            .ok()
            .filter(|it| crc32fast::hash(&bytes) == checksum && it.name() == name)?;
        let (mut filter, mut sum) =
            (Filter(Vec::with_capacity(about.filter_blocks as usize)), crc32fast::Hasher::new());
        let start = about.blocks * BLOCK_BYTES as u64;
        let end = start + about.filter_blocks * size_of::<filter::Block>() as u64;
        for at in (start..end).step_by(PIECE_BYTES) {
            let piece = file.read(at, PIECE_BYTES.min((end - at) as usize)).ok()?;
            sum.update(&piece);
            let blocks = piece.as_chunks::<8>().0.as_chunks::<8>().0;
            filter.0.extend(blocks.iter().map(|it| it.map(u64::from_be_bytes)));
        }
        (sum.finalize() == about.filter_checksum && filter.bytes() == end - start).then_some(())?;
        let open = std::mem::take(&mut about.open)
            .as_chunks()
            .0
            .iter()
            .map(|it| about.entry(it))
            .collect();
        Some((Run { about, file, is_damaged: false.into() }, filter, open))
    }

    pub fn find(&self, disk: &dyn Disk, id: KeyId) -> Result<Option<Found>, LogError> {
        for block in id.share_of(self.about.homes)..self.about.blocks {
            let bytes = self.read(disk, block, 1)?;
            let entries = self.entries_in(disk, block, &bytes)?;
            match entries.binary_search_by_key(&id, |it| self.about.entry(it).id) {
                Ok(at) => return Ok(Some(self.about.entry(&entries[at]))),
                Err(PER_BLOCK) => {}
                Err(_) => break,
            }
        }
        Ok(None)
    }

    /// The entries of some blocks from `next` on, which it moves past them. It stays only at the end.
    pub fn read_on(&self, disk: &dyn Disk, next: &mut u64) -> Result<Vec<Found>, LogError> {
        let mut found = Vec::new();
        while found.is_empty() && *next < self.about.blocks {
            let count = (self.about.blocks - *next).min((PIECE_BYTES / BLOCK_BYTES / 8) as u64);
            for bytes in self.read(disk, *next, count as usize)?.chunks(BLOCK_BYTES) {
                found.extend(
                    self.entries_in(disk, *next, bytes)?.iter().map(|it| self.about.entry(it)),
                );
                *next += 1;
            }
        }
        Ok(found)
    }

    fn read(&self, disk: &dyn Disk, block: u64, count: usize) -> Result<Vec<u8>, LogError> {
        let read = self.file.read(block * BLOCK_BYTES as u64, count * BLOCK_BYTES);
        let bytes = read.map_err(|error| disk.failed(&self.about.name())(error))?;
        if bytes.len() == count * BLOCK_BYTES { Ok(bytes) } else { Err(self.give_up(disk)) }
    }

    fn entries_in<'a>(
        &self,
        disk: &dyn Disk,
        block: u64,
        mut bytes: &'a [u8],
    ) -> Result<&'a [[u8; ENTRY_BYTES]], LogError> {
        let is_whole = bytes.get_u32() == self.about.checksum(block, bytes);
        let count = usize::from(bytes.get_u16());
        bytes.as_chunks().0.get(..count).filter(|_| is_whole).ok_or_else(|| self.give_up(disk))
    }

    /// Its other blocks still serve, until the next start misses the file.
    fn give_up(&self, disk: &dyn Disk) -> LogError {
        if !self.is_damaged.swap(true, Relaxed) {
            let _ = disk.remove(&self.about.name());
        }
        LogError::BadIndex(disk.path().join(self.about.name()))
    }
}

/// A run that is being written, under a name that does not count.
pub(super) struct Draft {
    name: &'static str,
    file: Box<dyn DiskFile>,
    about: About,
    filter: Filter,
    /// The entries of the block after the last.
    block: Vec<u8>,
    unwritten: Vec<u8>,
    pub written: u64,
}

impl Draft {
    /// For so many `keys` at most.
    pub fn new(
        disk: &dyn Disk,
        name: &'static str,
        about: About,
        keys: u64,
        filter_bytes: u64,
    ) -> io::Result<Draft> {
        let about = About { homes: keys.div_ceil(USUAL_PER_BLOCK).max(1), ..about };
        let (file, filter, (block, unwritten, written)) =
            (disk.create(name)?, Filter::new(keys, filter_bytes), Default::default());
        Ok(Draft { name, file, about, filter, block, unwritten, written })
    }

    /// Its id must be above the last one's.
    pub fn add(&mut self, found: Found) -> io::Result<()> {
        while self.about.blocks < found.id.share_of(self.about.homes)
            || self.block.len() == PER_BLOCK * ENTRY_BYTES
        {
            self.end_block()?;
        }
        self.about.put_entry(found, &mut self.block);
        if found.place.is_open() {
            self.about.open.extend(&self.block[self.block.len() - ENTRY_BYTES..]);
        }
        self.about.keys += 1;
        self.filter.add(found.id);
        Ok(())
    }

    /// Gives it its name, once it would survive a power cut.
    pub fn finish(mut self, disk: &dyn Disk) -> io::Result<(Run, Filter)> {
        self.end_block()?;
        let (filter, mut sum) = (std::mem::take(&mut self.filter), crc32fast::Hasher::new());
        for piece in filter.0.chunks(PIECE_BYTES / size_of::<filter::Block>()) {
            let bytes = Vec::from_iter(piece.as_flattened().iter().flat_map(|it| it.to_be_bytes()));
            sum.update(&bytes);
            self.put(&bytes)?;
        }
        (self.about.filter_blocks, self.about.filter_checksum) =
            (filter.0.len() as u64, sum.finalize());
        let about = self.about.encode_to_vec();
        self.unwritten.extend(&about);
        self.unwritten.put_u32(about.len() as u32);
        self.unwritten.put_u32(crc32fast::hash(&about));
        self.flush()?;
        disk.rename(self.name, &self.about.name())?;
        let about = About { open: Vec::new(), ..self.about };
        Ok((Run { about, file: self.file, is_damaged: false.into() }, filter))
    }

    fn end_block(&mut self) -> io::Result<()> {
        let mut bytes =
            [&[0; 4][..], &((self.block.len() / ENTRY_BYTES) as u16).to_be_bytes(), &self.block]
                .concat();
        bytes.resize(BLOCK_BYTES, 0);
        let checksum = self.about.checksum(self.about.blocks, &bytes[4..]);
        bytes[..4].copy_from_slice(&checksum.to_be_bytes());
        self.block.clear();
        self.about.blocks += 1;
        self.put(&bytes)
    }

    fn put(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.unwritten.extend(bytes);
        if self.unwritten.len() >= PIECE_BYTES { self.flush() } else { Ok(()) }
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.write(self.written, &self.unwritten)?;
        self.written += self.unwritten.len() as u64;
        self.unwritten.clear();
        self.file.sync()
    }
}
