//! What seats say to each other.
//!
//! Raft's messages are copied field by field, so no byte from outside reaches the parser that raft-rs brings.

use bytes::Bytes;
use prost::{Message, Oneof};
use raft::eraftpb::{self, MessageType as Kind};

use super::SEATS;
use super::lineage::Lineage;
use super::state::State;
use crate::log::batch::{Batch, Change, OutboxChange};
use crate::log::{LogId, Seq};

/// The kinds that seats exchange. A proposal is not among them, since a follower would pass it on to a later leader.
const KINDS: [Kind; 10] = [
    Kind::MsgAppend,
    Kind::MsgAppendResponse,
    Kind::MsgHeartbeat,
    Kind::MsgHeartbeatResponse,
    Kind::MsgRequestPreVote,
    Kind::MsgRequestPreVoteResponse,
    Kind::MsgRequestVote,
    Kind::MsgRequestVoteResponse,
    Kind::MsgSnapshot,
    Kind::MsgTimeoutNow,
];

/// One start of a seat. A later one is greater.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Message)]
pub struct Run {
    #[prost(uint64, tag = "1")]
    pub(crate) number: u64,
    /// Tells apart two machines that have started from one disk.
    #[prost(fixed64, tag = "2")]
    pub(crate) random: u64,
}

/// The term and the index of a Raft log's last entry. A greater one has all that is committed of a lesser.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Message)]
pub(super) struct End {
    #[prost(uint64, tag = "1")]
    pub term: u64,
    #[prost(uint64, tag = "2")]
    pub index: u64,
}

/// It may be lost, doubled or overtaken.
#[derive(Clone, PartialEq, Message)]
pub struct Packet {
    /// Empty from a seat that has yet to learn it.
    #[prost(bytes = "bytes", tag = "1")]
    pub(super) group: Bytes,
    #[prost(uint32, tag = "2")]
    pub(super) seat: u32,
    #[prost(message, required, tag = "3")]
    pub(super) run: Run,
    /// No other run of that seat may take it.
    #[prost(message, optional, tag = "4")]
    pub(super) to: Option<Run>,
    /// Its sender cannot rule out that the group has lost records.
    #[prost(bool, tag = "5")]
    pub(super) doubts: bool,
    /// Its sender could lead.
    #[prost(bool, tag = "6")]
    pub(super) is_fit: bool,
    #[prost(oneof = "Body", tags = "7, 8, 9, 10, 11, 12, 13")]
    pub(super) body: Option<Body>,
    /// With each hello and each report.
    #[prost(message, optional, tag = "14")]
    pub(super) lineage: Option<Lineage>,
}

#[derive(Clone, PartialEq, Oneof)]
pub(super) enum Body {
    /// Asks for a [`Report`].
    #[prost(message, tag = "7")]
    Hello(()),
    #[prost(message, tag = "8")]
    Report(Report),
    #[prost(message, tag = "9")]
    Raft(Raft),
    #[prost(message, tag = "10")]
    Fetch(Fetch),
    #[prost(message, tag = "11")]
    Chunk(Chunk),
    /// Asks for an [`Echo`] with this stamp. Neither waits for a disk.
    #[prost(uint64, tag = "12")]
    Ping(u64),
    #[prost(message, tag = "13")]
    Echo(Echo),
}

/// With what its sender has measured, in microseconds.
#[derive(Clone, Copy, PartialEq, Message)]
pub(super) struct Echo {
    #[prost(uint64, tag = "1")]
    pub stamp: u64,
    #[prost(uint64, tag = "2")]
    pub sync: u64,
    /// Its slowest round trip to another seat, with the slower of their syncs.
    #[prost(uint64, tag = "3")]
    pub exchange: u64,
}

/// How far a seat has come.
#[derive(Clone, PartialEq, Message)]
pub(super) struct Report {
    #[prost(uint64, tag = "1")]
    pub term: u64,
    #[prost(message, required, tag = "2")]
    pub end: End,
    /// The latest that it knows of each seat.
    #[prost(message, repeated, tag = "3")]
    pub runs: Vec<Run>,
    /// It began with an empty disk, and has not caught up since.
    #[prost(bool, tag = "4")]
    pub is_filling: bool,
    /// It has caught up since its start, and has no doubt.
    #[prost(bool, tag = "5")]
    pub is_current: bool,
    /// What the others must have before the group begins.
    #[prost(message, optional, tag = "6")]
    pub foundation: Option<State>,
}

/// Asks for a [`Chunk`].
#[derive(Clone, Copy, PartialEq, Message)]
pub(super) struct Fetch {
    /// Zero for records.
    #[prost(uint64, tag = "1")]
    pub file: u64,
    /// The last record or the bytes that the seat has. `None` if it lacks the log or the file.
    #[prost(uint64, optional, tag = "2")]
    pub after: Option<u64>,
    #[prost(uint64, tag = "3")]
    pub until: u64,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct Chunk {
    #[prost(message, required, tag = "1")]
    pub asked: Fetch,
    #[prost(oneof = "Part", tags = "2, 3, 4")]
    pub part: Option<Part>,
}

#[derive(Clone, PartialEq, Oneof)]
pub(super) enum Part {
    #[prost(message, tag = "2")]
    Start(Start),
    #[prost(message, tag = "3")]
    Records(Batch),
    /// It has no bytes if the file is gone.
    #[prost(message, tag = "4")]
    Bodies(OutboxChange),
}

/// Where the records begin that a seat can give, and the head of a log that begins there.
#[derive(Clone, PartialEq, Message)]
pub(super) struct Start {
    #[prost(uint64, tag = "1")]
    pub first: Seq,
    #[prost(bytes = "bytes", tag = "2")]
    pub head: Bytes,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct Raft {
    /// Its place in [`KINDS`].
    #[prost(uint32, tag = "1")]
    kind: u32,
    #[prost(uint64, tag = "2")]
    term: u64,
    #[prost(uint64, tag = "3")]
    log_term: u64,
    #[prost(uint64, tag = "4")]
    index: u64,
    #[prost(message, repeated, tag = "5")]
    entries: Vec<Entry>,
    #[prost(uint64, tag = "6")]
    commit: u64,
    #[prost(uint64, tag = "7")]
    commit_term: u64,
    #[prost(uint64, optional, tag = "8")]
    reject_hint: Option<u64>,
    /// A vote that the leader has asked for.
    #[prost(bool, tag = "9")]
    is_transfer: bool,
    /// A [`State`].
    #[prost(bytes = "bytes", tag = "10")]
    snapshot: Bytes,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct Entry {
    #[prost(uint64, tag = "1")]
    pub term: u64,
    #[prost(uint64, tag = "2")]
    pub index: u64,
    /// A [`Command`](super::state::Command), or nothing in a term's first.
    #[prost(bytes = "bytes", tag = "3")]
    pub data: Bytes,
}

impl Chunk {
    /// The outbox file that its source has found to end too soon. That is damage, unless the file is spent.
    pub fn short_file(&self) -> Option<u64> {
        let Some(Part::Bodies(change)) = &self.part else { return None };
        let is_short = matches!(&change.change, Some(Change::Piece(it)) if it.bytes.is_empty() && it.offset < self.asked.until);
        is_short.then_some(change.file)
    }
}

impl Packet {
    pub fn to_bytes(&self) -> Vec<u8> {
        self.encode_to_vec()
    }

    /// `None` if it is not one.
    pub fn parse(bytes: Bytes) -> Option<Packet> {
        Packet::decode(bytes)
            .ok()
            .filter(|it| it.from() < SEATS && matches!(it.group.len(), 0 | 16))
    }

    /// The seat that has sent it.
    pub fn from(&self) -> usize {
        self.seat as usize
    }

    pub(super) fn group(&self) -> Option<LogId> {
        self.group.first_chunk().copied().map(LogId)
    }
}

/// Raft's name for a seat.
pub(super) fn id(seat: usize) -> u64 {
    seat as u64 + 1
}

impl Raft {
    pub fn of(message: &eraftpb::Message) -> Option<Raft> {
        let kind = message.msg_type;
        Some(Raft {
            kind: KINDS.iter().position(|&it| it == kind)? as u32,
            term: message.term,
            log_term: message.log_term,
            index: message.index,
            entries: message.entries.iter().map(Entry::of).collect(),
            // A heartbeat's rests on what the follower has acknowledged, which its disk may have lost since.
            commit: if kind == Kind::MsgHeartbeat { 0 } else { message.commit },
            commit_term: message.commit_term,
            reject_hint: message.reject.then_some(message.reject_hint),
            is_transfer: !message.context.is_empty(),
            snapshot: message.get_snapshot().data.clone(),
        })
    }

    pub fn message(self, from: usize, to: usize) -> Option<eraftpb::Message> {
        let msg_type = *KINDS.get(self.kind as usize)?;
        let mut message = eraftpb::Message {
            msg_type,
            from: id(from),
            to: id(to),
            // Raft takes a message with no term for one of its own.
            term: Some(self.term).filter(|&it| it > 0)?,
            log_term: self.log_term,
            index: self.index,
            entries: self.entries.into_iter().map(Entry::into_raft).collect(),
            commit: self.commit,
            commit_term: self.commit_term,
            reject: self.reject_hint.is_some(),
            reject_hint: self.reject_hint.unwrap_or(0),
            ..Default::default()
        };
        if self.is_transfer && msg_type == Kind::MsgRequestVote {
            message.context = Bytes::from_static(raft::CAMPAIGN_TRANSFER);
        }
        if msg_type == Kind::MsgSnapshot {
            message.set_snapshot(State::decode(self.snapshot).ok()?.snapshot());
        }
        Some(message)
    }
}

impl Entry {
    pub fn of(entry: &eraftpb::Entry) -> Entry {
        Entry { term: entry.term, index: entry.index, data: entry.data.clone() }
    }

    pub fn into_raft(self) -> eraftpb::Entry {
        eraftpb::Entry { term: self.term, index: self.index, data: self.data, ..Default::default() }
    }
}
