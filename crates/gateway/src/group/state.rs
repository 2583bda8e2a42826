//! What Raft's entries say, and what they add up to besides the log's records.

use std::collections::BTreeMap;

use prost::Message;
use raft::eraftpb::{ConfState, Snapshot};

use super::SEATS;
use super::lineage::{MAX_RENEWALS, Renewed};
use super::wire::{End, id};
use crate::log::Seq;
use crate::log::batch::{Batch, Change, Forgetting};

/// One entry.
#[derive(Clone, PartialEq, Message)]
pub(super) struct Command {
    #[prost(message, optional, tag = "1")]
    pub batch: Option<Batch>,
    /// The [barrier](crate::log::Barrier) of the lead that has proposed it.
    #[prost(uint64, tag = "2")]
    pub barrier: u64,
    #[prost(message, optional, tag = "3")]
    pub renewal: Option<Renewal>,
}

/// The log takes a new [run](crate::log::Log::run), since it may have lost records.
#[derive(Clone, PartialEq, Message)]
pub(super) struct Renewal {
    #[prost(fixed64, tag = "1")]
    pub run: u64,
    /// The random parts of the seats' runs at the time. It ends their doubts.
    #[prost(fixed64, repeated, tag = "2")]
    pub starts: Vec<u64>,
}

/// The group's state after an entry. Once a seat's files hold all that it names, it is a **checkpoint**, and
/// stands for the entries so far.
#[derive(Clone, PartialEq, Message)]
pub(super) struct State {
    #[prost(message, required, tag = "1")]
    pub end: End,
    /// The log's last record.
    #[prost(uint64, tag = "2")]
    pub last: Seq,
    /// In milliseconds.
    #[prost(uint64, tag = "3")]
    pub age: u64,
    #[prost(message, required, tag = "4")]
    pub forgotten: Forgetting,
    /// The length of each outbox file.
    #[prost(btree_map = "uint64, uint64", tag = "5")]
    pub files: BTreeMap<u64, u64>,
    #[prost(message, required, tag = "6")]
    pub renewal: Renewal,
    /// The latest ones, oldest first.
    #[prost(message, repeated, tag = "7")]
    pub renewals: Vec<Renewed>,
}

impl State {
    pub fn apply(&mut self, end: End, command: &Command) {
        self.end = end;
        if let Some(renewal) = &command.renewal {
            self.renewal = renewal.clone();
            self.renewals.push(Renewed { at: end, run: renewal.run });
            self.renewals.drain(..self.renewals.len().saturating_sub(MAX_RENEWALS));
        }
        let Some(batch) = &command.batch else { return };
        (self.last, self.age) = (batch.last(), batch.age);
        batch.forgotten.iter().for_each(|it| self.forgotten.add(it));
        for it in &batch.outbox {
            match &it.change {
                Some(Change::Piece(piece)) => {
                    _ = self.files.insert(it.file, piece.offset + piece.bytes.len() as u64)
                }
                _ => self.files.retain(|&file, _| !it.removes(file)),
            }
        }
    }

    /// What a log that has the records must be told besides.
    pub fn batch(&self) -> Batch {
        Batch {
            age: self.age,
            forgotten: Some(self.forgotten.clone()),
            first: self.last + 1,
            ..Batch::default()
        }
    }

    pub fn snapshot(&self) -> Snapshot {
        let mut snapshot = Snapshot { data: self.encode_to_vec().into(), ..Snapshot::default() };
        let metadata = snapshot.mut_metadata();
        (metadata.term, metadata.index) = (self.end.term, self.end.index);
        metadata.set_conf_state(voters());
        snapshot
    }

    pub fn of_snapshot(snapshot: &Snapshot) -> State {
        State::decode(snapshot.data.clone()).expect("only a state becomes a snapshot")
    }
}

/// They never change.
pub(super) fn voters() -> ConfState {
    ConfState::from(((0..SEATS).map(id), []))
}
