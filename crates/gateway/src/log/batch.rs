//! What the seats of a group tell each other of their log. Every later release must read these.

use std::time::{Duration, SystemTime};

use bytes::Bytes;
use prost::Message;
use tessa_endpoint::IsdAs;

use super::entry::{Horizons, Item, Stored, raise};
use super::{LogError, Seq};

/// The most of a stored body that one batch has, so that no payment waits long behind it.
pub(crate) const PIECE_BYTES: usize = 256 << 10;

/// One step of a group's log. Its parts apply in the order of these fields.
#[derive(Clone, PartialEq, Message)]
pub(crate) struct Batch {
    /// The log's age in milliseconds. None of the records so far was put later.
    #[prost(uint64, tag = "1")]
    pub age: u64,
    #[prost(message, optional, tag = "2")]
    pub forgotten: Option<Forgetting>,
    #[prost(message, repeated, tag = "3")]
    pub outbox: Vec<OutboxChange>,
    /// The number of its first record, or of the next if it has none.
    #[prost(uint64, tag = "4")]
    pub first: Seq,
    /// As a segment has them.
    #[prost(bytes = "bytes", repeated, tag = "5")]
    pub records: Vec<Bytes>,
}

/// What a leader has forgotten.
#[derive(Clone, PartialEq, Message)]
pub(crate) struct Forgetting {
    /// No key needs a record before this one.
    #[prost(uint64, tag = "1")]
    pub below: Seq,
    #[prost(message, repeated, tag = "2")]
    horizons: Vec<Horizon>,
}

#[derive(Clone, PartialEq, Message)]
struct Horizon {
    #[prost(fixed64, optional, tag = "1")]
    from: Option<u64>,
    #[prost(uint64, tag = "2")]
    millis: u64,
}

#[derive(Clone, PartialEq, Message)]
pub(crate) struct OutboxChange {
    #[prost(uint64, tag = "1")]
    pub file: u64,
    #[prost(oneof = "Change", tags = "2, 3")]
    pub change: Option<Change>,
}

#[derive(Clone, PartialEq, prost::Oneof)]
pub(crate) enum Change {
    /// The file has these bytes.
    #[prost(message, tag = "2")]
    Piece(Piece),
    /// Of the files up to it, only these are needed.
    #[prost(message, tag = "3")]
    Needed(Needed),
}

#[derive(Clone, PartialEq, Message)]
pub(crate) struct Piece {
    #[prost(uint64, tag = "1")]
    pub offset: u64,
    #[prost(bytes = "bytes", tag = "2")]
    pub bytes: Bytes,
}

#[derive(Clone, PartialEq, Message)]
pub(crate) struct Needed {
    /// In order.
    #[prost(uint64, repeated, tag = "1")]
    pub files: Vec<u64>,
}

impl Batch {
    /// The log's last record, once this is applied.
    pub fn last(&self) -> Seq {
        (self.first + self.records.len() as u64).saturating_sub(1)
    }

    pub(super) fn new(first: Seq, age: Duration) -> Batch {
        Batch { first, age: age.as_millis() as u64, ..Batch::default() }
    }

    /// Returns the record's length.
    pub(super) fn push(&mut self, item: &Item, written: SystemTime) -> usize {
        let mut bytes = Vec::with_capacity(item.most_bytes());
        item.encode(written, &mut bytes);
        let len = bytes.len();
        self.records.push(bytes.into());
        len
    }

    /// Each in memory of its own, since an open key may stay for days.
    pub(super) fn stored(&self) -> Result<Vec<Stored>, LogError> {
        let read = |(seq, bytes): (Seq, &Bytes)| {
            Stored::decode(seq, Bytes::copy_from_slice(bytes)).ok_or(LogError::Unfit(seq))
        };
        (self.first..).zip(&self.records).map(read).collect()
    }
}

impl Forgetting {
    pub(super) fn new(below: Seq, horizons: &Horizons) -> Forgetting {
        let horizon =
            |(from, &millis): (&Option<IsdAs>, _)| Horizon { from: from.map(|it| it.0), millis };
        Forgetting { below, horizons: horizons.iter().map(horizon).collect() }
    }

    /// Takes in what another leader has forgotten.
    pub fn add(&mut self, other: &Forgetting) {
        let mut horizons = Horizons::new();
        [&*self, other].into_iter().for_each(|it| it.raise(&mut horizons));
        *self = Forgetting::new(self.below.max(other.below), &horizons);
    }

    pub(super) fn raise(&self, horizons: &mut Horizons) {
        self.horizons.iter().for_each(|it| raise(horizons, it.from.map(IsdAs), it.millis));
    }
}

impl OutboxChange {
    pub fn piece(file: u64, offset: u64, bytes: Bytes) -> OutboxChange {
        OutboxChange { file, change: Some(Change::Piece(Piece { offset, bytes })) }
    }

    /// Of the files up to `last` only these are needed, which are in order.
    pub fn needed(last: u64, files: impl Iterator<Item = u64>) -> OutboxChange {
        OutboxChange { file: last, change: Some(Change::Needed(Needed { files: files.collect() })) }
    }

    /// Whether `file` goes by this change.
    pub fn removes(&self, file: u64) -> bool {
        matches!(&self.change, Some(Change::Needed(it)) if file <= self.file && it.files.binary_search(&file).is_err())
    }

    /// The bytes of bodies that it has.
    pub(super) fn bytes(&self) -> usize {
        if let Some(Change::Piece(piece)) = &self.change { piece.bytes.len() } else { 0 }
    }
}
