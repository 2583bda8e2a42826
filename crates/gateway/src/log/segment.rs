//! One file of records: a header, frames, and zeros in the room that is set aside.
//!
//! Frames are written in groups, each only once the last is synced. So the first frame of a group
//! proves that all before it reached the disk, which tells a torn tail from damage.

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use aws_lc_rs::digest::{SHA256, digest};
use bytes::{Buf, BufMut, Bytes};

use super::disk::{Access, Disk, DiskFile, if_found};
use super::entry::{Item, Stored};
use super::{LogError, LogId, Seq};

const MAGIC: &[u8; 8] = b"TESSAGWL";
const VERSION: u32 = 1;
pub(super) const HEADER_BYTES: u64 = 60;
/// `checksum:4 length:4 seq:8 begins_group:1`.
const FRAME_HEAD_BYTES: usize = 17;
/// Holds the longest key and record.
const MAX_FRAME_BYTES: usize = 64 << 10;
/// The first read of a scan holds a usual frame. Each next is twice as long, up to the second.
const READ_BYTES: (usize, usize) = (1 << 10, 1 << 20);

/// What a segment says of itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Header {
    pub id: LogId,
    /// Starts each checksum, so that no key can hold what looks like a frame.
    pub salt: u32,
    pub number: u64,
    /// Records from this one on do not count in earlier segments.
    pub first: Seq,
    /// For how long gateways had run on the log when it began.
    pub began: Duration,
}

/// The name of a segment whose keys are remembered.
pub(super) fn name(number: u64) -> String {
    format!("{number:010}.log")
}

/// Its name once it is only an audit record. The log's id keeps it from that of any other log's segment,
/// in an archive that they share.
pub(super) fn retired_name(number: u64, log: LogId) -> String {
    format!("{number:010}.{log}.audit")
}

/// A segment's file.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Listed {
    pub number: u64,
    pub is_retired: bool,
    pub name: String,
}

impl Listed {
    pub fn remembered(number: u64) -> Listed {
        Listed { number, is_retired: false, name: name(number) }
    }
}

/// The segments in a folder, in order.
pub(super) fn list(disk: &dyn Disk) -> Result<Vec<Listed>, LogError> {
    let read = |name: String| {
        let (number, ending) = name.split_once('.').filter(|(it, _)| it.len() == 10)?;
        let (number, is_retired) = (number.parse().ok()?, name.ends_with(".audit"));
        (is_retired || ending == "log").then_some(Listed { number, is_retired, name })
    };
    let mut all: Vec<_> =
        disk.list().map_err(disk.failed(""))?.into_iter().filter_map(read).collect();
    all.sort_unstable();
    all.dedup();
    Ok(all)
}

/// The numbers of those whose keys are remembered.
pub(super) fn numbers(disk: &dyn Disk) -> Result<Vec<u64>, LogError> {
    Ok(list(disk)?.iter().filter(|it| !it.is_retired).map(|it| it.number).collect())
}

impl Header {
    pub fn new(id: LogId, secret: &[u8; 16], number: u64, first: Seq, age: Duration) -> Header {
        let salt = digest(&SHA256, &[&secret[..], &number.to_be_bytes()].concat());
        let salt = u32::from_be_bytes(*salt.as_ref().first_chunk().expect("SHA-256 has 32 bytes"));
        Header { id, salt, number, first, began: Duration::from_millis(age.as_millis() as u64) }
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut out = MAGIC.to_vec();
        out.put_u32(VERSION);
        out.put_slice(&self.id.0);
        out.put_u32(self.salt);
        for number in [self.number, self.first, self.began.as_millis() as u64] {
            out.put_u64(number);
        }
        out.put_u32(crc32fast::hash(&out));
        out
    }

    fn decode(bytes: &[u8]) -> Option<Header> {
        let mut rest = bytes.get(..HEADER_BYTES as usize)?.get(MAGIC.len() + 4..)?;
        let (id, salt) = (LogId(rest.get_u128().to_be_bytes()), rest.get_u32());
        let [number, first, began] = [(); 3].map(|()| rest.get_u64());
        let header = Header { id, salt, number, first, began: Duration::from_millis(began) };
        bytes.starts_with(&header.encode()).then_some(header)
    }

    /// Adds a frame to a group. One with no item is a mark: it begins a group, and uses no number up.
    pub fn frame(&self, seq: Seq, item: Option<(&Item, SystemTime)>, group: &mut Vec<u8>) {
        let start = group.len();
        group.put_u64(0);
        group.put_u64(seq);
        group.put_u8((start == 0).into());
        item.iter().for_each(|(item, written)| item.encode(*written, group));
        let frame = &mut group[start..];
        assert!(frame.len() <= MAX_FRAME_BYTES, "keys and records are bounded");
        let len = frame.len() as u32;
        frame[4..8].copy_from_slice(&len.to_be_bytes());
        let checksum = self.checksum(&frame[4..]);
        frame[..4].copy_from_slice(&checksum.to_be_bytes());
    }

    fn checksum(&self, bytes: &[u8]) -> u32 {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.salt);
        hasher.update(bytes);
        hasher.finalize()
    }

    /// The whole frame that `bytes` start with.
    fn parse(&self, bytes: &[u8]) -> Option<Frame> {
        let mut head = bytes.get(..FRAME_HEAD_BYTES)?;
        let (checksum, len, seq) = (head.get_u32(), head.get_u32() as usize, head.get_u64());
        let is_plausible = (FRAME_HEAD_BYTES..=MAX_FRAME_BYTES).contains(&len)
            && seq.wrapping_sub(self.first) <= u32::MAX.into();
        let frame = Frame { len, seq, begins_group: head.get_u8() != 0 };
        (is_plausible && self.checksum(bytes.get(4..len)?) == checksum).then_some(frame)
    }
}

#[derive(Clone, Copy)]
struct Frame {
    len: usize,
    seq: Seq,
    begins_group: bool,
}

/// Reads a segment, which may be growing.
pub(super) struct Scan {
    pub header: Header,
    file: Box<dyn DiskFile>,
    path: PathBuf,
    /// Where the next frame starts, and its number.
    pub at: u64,
    pub next: Seq,
    /// The records before it are known to have been synced.
    pub synced_before: Seq,
    ahead: Bytes,
    read_bytes: usize,
}

impl Scan {
    /// Opens a segment, which may have been retired since it was listed.
    pub fn open(
        disk: &dyn Disk,
        Listed { number, is_retired, name }: &Listed,
    ) -> Result<Scan, LogError> {
        let path = disk.path().join(name);
        let Some(file) = if_found(disk.open(name, Access::Read)).map_err(disk.failed(name))? else {
            let is_it = |it: &Listed| it.number == *number && it.is_retired && !is_retired;
            return Scan::open(
                disk,
                &list(disk)?.into_iter().find(is_it).ok_or(LogError::Gone(path))?,
            );
        };
        let bytes = file.read(0, HEADER_BYTES as usize).map_err(disk.failed(name))?;
        let Some(header) = Header::decode(&bytes).filter(|it| it.number == *number) else {
            return Err(LogError::Damaged { file: path, at: 0 });
        };
        let (at, next, ahead) = (HEADER_BYTES, header.first, Bytes::new());
        let (synced_before, read_bytes) = (next, READ_BYTES.0);
        Ok(Scan { header, file, path, at, next, synced_before, ahead, read_bytes })
    }

    /// Opens one of a log's own.
    pub fn of(disk: &dyn Disk, number: u64) -> Result<Scan, LogError> {
        Scan::open(disk, &Listed::remembered(number))
    }

    /// The next record and where it starts, or `None` if no whole one follows.
    pub fn next(&mut self) -> Result<Option<(u64, Stored)>, LogError> {
        while let Some(frame) = self.peek()?.filter(|frame| frame.seq == self.next) {
            let (at, body) = (self.at, self.ahead.split_to(frame.len).slice(FRAME_HEAD_BYTES..));
            self.at += frame.len as u64;
            if frame.begins_group {
                self.synced_before = frame.seq;
            }
            if !body.is_empty() {
                let stored = Stored::decode(frame.seq, body).ok_or_else(|| self.damaged_at(at))?;
                self.next += 1;
                return Ok(Some((at, stored)));
            }
        }
        Ok(None)
    }

    /// The next record, which is known to have been synced.
    pub fn next_synced(&mut self) -> Result<(u64, Stored), LogError> {
        self.next()?.ok_or_else(|| self.damaged_at(self.at))
    }

    /// The next record of the last segment, or `None` at its end, torn or not.
    pub fn next_or_end(&mut self) -> Result<Option<(u64, Stored)>, LogError> {
        if let Some(found) = self.next()? {
            return Ok(Some(found));
        }
        let rest = self.read(self.at, self.size()?.saturating_sub(self.at) as usize)?;
        let mut later = (0..rest.len()).filter_map(|at| self.header.parse(&rest[at..]));
        // If a gateway is writing, the record is there by now.
        match later.any(|frame| frame.begins_group && frame.seq > self.next) {
            true => self.next_synced().map(Some),
            false => Ok(None),
        }
    }

    /// The next record of a segment that has ended, and so has no torn tail.
    pub fn next_if_whole(&mut self) -> Result<Option<(u64, Stored)>, LogError> {
        let found = self.next_or_end()?;
        match found.is_none() && self.read(self.at, MAX_FRAME_BYTES)?.iter().any(|&it| it != 0) {
            true => Err(self.damaged_at(self.at)),
            false => Ok(found),
        }
    }

    /// The record that was written at `at`.
    pub fn record_at(&mut self, at: u64) -> Result<Stored, LogError> {
        (self.at, self.ahead, self.read_bytes) = (at, Bytes::new(), READ_BYTES.0);
        self.next = self.peek()?.ok_or_else(|| self.damaged_at(at))?.seq;
        Ok(self.next_synced()?.1)
    }

    /// Moves on to shortly before record `seq`, by bisection.
    pub fn approach(&mut self, seq: Seq) -> Result<(), LogError> {
        let mut end = self.size()?;
        while end.saturating_sub(self.at) > 2 * MAX_FRAME_BYTES as u64 {
            let middle = self.at.midpoint(end);
            let bytes = self.read(middle, MAX_FRAME_BYTES)?;
            let frame_at = |at| Some((at as u64, self.header.parse(&bytes[at..])?));
            match (0..bytes.len()).find_map(frame_at).filter(|(_, frame)| frame.seq <= seq) {
                Some((at, frame)) => {
                    (self.at, self.next, self.ahead) = (middle + at, frame.seq, Bytes::new());
                }
                None => end = middle,
            }
        }
        Ok(())
    }

    pub fn size(&self) -> Result<u64, LogError> {
        self.file.size().map_err(|cause| LogError::Io { file: self.path.clone(), cause })
    }

    pub fn damaged_at(&self, at: u64) -> LogError {
        LogError::Damaged { file: self.path.clone(), at }
    }

    /// The frame at `at`. What was read ahead may be outdated, so only a fresh read finds none.
    fn peek(&mut self) -> Result<Option<Frame>, LogError> {
        if let Some(frame) = self.header.parse(&self.ahead) {
            return Ok(Some(frame));
        }
        for len in [self.read_bytes, MAX_FRAME_BYTES] {
            self.ahead = self.read(self.at, len)?.into();
            if let Some(frame) = self.header.parse(&self.ahead) {
                let was_all_of_use = self.ahead.last().is_some_and(|&byte| byte != 0);
                self.read_bytes = if was_all_of_use { 2 * len } else { len / 2 };
                self.read_bytes = self.read_bytes.clamp(READ_BYTES.0, READ_BYTES.1);
                return Ok(Some(frame));
            }
        }
        Ok(None)
    }

    fn read(&self, at: u64, len: usize) -> Result<Vec<u8>, LogError> {
        self.file.read(at, len).map_err(|cause| LogError::Io { file: self.path.clone(), cause })
    }
}
