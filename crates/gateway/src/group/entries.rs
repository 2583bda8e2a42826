//! Raft's entries, as it reads them. All are in memory.

use std::collections::VecDeque;

use raft::eraftpb::{Entry, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, Storage, StorageError};

use super::state::{State, voters};
use super::wire::End;

/// What an entry takes besides its data.
const OVERHEAD: usize = 128;

#[derive(Default)]
pub(super) struct Entries {
    pub checkpoint: State,
    /// The entry before the first, which is the checkpoint's or an earlier one.
    before: End,
    all: VecDeque<Entry>,
    pub bytes: usize,
    /// The term and the vote that Raft begins with.
    pub initial: (u64, u64),
}

impl Entries {
    pub fn after(checkpoint: State) -> Entries {
        Entries { before: checkpoint.end, checkpoint, ..Entries::default() }
    }

    pub fn end(&self) -> End {
        self.all.back().map_or(self.before, end_of)
    }

    /// They replace any from the first one's index on.
    pub fn append(&mut self, entries: impl IntoIterator<Item = Entry>) {
        for entry in entries {
            while let Some(old) = self.all.pop_back_if(|it| it.index >= entry.index) {
                self.bytes -= bytes_of(&old);
            }
            assert_eq!(entry.index, self.end().index + 1, "Raft leaves no gap");
            self.bytes += bytes_of(&entry);
            self.all.push_back(entry);
        }
    }

    pub fn from(&self, index: u64) -> impl Iterator<Item = &Entry> {
        self.all.range((index.saturating_sub(self.before.index + 1) as usize).min(self.all.len())..)
    }

    /// Drops those that the checkpoint stands for, down to so many bytes.
    pub fn trim(&mut self, bytes: usize) {
        let index = self.checkpoint.end.index;
        while let Some(old) = self.all.pop_front_if(|it| self.bytes > bytes && it.index <= index) {
            (self.before, self.bytes) = (end_of(&old), self.bytes - bytes_of(&old));
        }
    }
}

pub(super) fn end_of(entry: &Entry) -> End {
    End { term: entry.term, index: entry.index }
}

pub(super) fn bytes_of(entry: &Entry) -> usize {
    OVERHEAD + entry.data.len()
}

impl Storage for Entries {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let ((term, vote), commit) = (self.initial, self.checkpoint.end.index);
        Ok(RaftState::new(HardState { term, vote, commit, ..HardState::default() }, voters()))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        most: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        if low <= self.before.index {
            return Err(StorageError::Compacted.into());
        }
        let (most, mut bytes) = (most.into().unwrap_or(u64::MAX), 0);
        let fits = |it: &&Entry| {
            bytes += bytes_of(it) as u64;
            it.index < high && (it.index == low || bytes <= most)
        };
        Ok(self.from(low).take_while(fits).cloned().collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match index.checked_sub(self.before.index) {
            None => Err(StorageError::Compacted.into()),
            Some(0) => Ok(self.before.term),
            Some(_) => {
                self.from(index).next().map(|it| it.term).ok_or(StorageError::Unavailable.into())
            }
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.before.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.end().index)
    }

    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        Ok(self.checkpoint.snapshot())
    }
}
