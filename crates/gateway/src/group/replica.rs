//! A seat's own copy of the log, and the entries that it has applied to that.

use prost::Message;
use raft::eraftpb::Entry;

use super::entries::{bytes_of, end_of};
use super::state::{Command, State};
use crate::log::replica::Applied;
use crate::log::{Barrier, Log, LogError};

pub(super) struct Replica {
    /// After the last entry that was applied.
    pub state: State,
    folder: Folder,
    /// The bytes that were applied since the last checkpoint was taken.
    bytes: usize,
    /// The next checkpoint, while the log's files catch up with it.
    next: Option<(State, Applied)>,
}

enum Folder {
    Empty,
    /// A job has it. Nothing can be applied meanwhile, so Raft stands still.
    Opening,
    Open(Log),
}

impl Replica {
    pub fn new(log: Option<Log>, checkpoint: State) -> Result<Replica, LogError> {
        log.iter().try_for_each(|log| log.apply(&checkpoint.batch()))?;
        Ok(Replica {
            state: checkpoint,
            folder: log.map_or(Folder::Empty, Folder::Open),
            bytes: 0,
            next: None,
        })
    }

    pub fn log(&self) -> Option<&Log> {
        if let Folder::Open(log) = &self.folder { Some(log) } else { None }
    }

    pub fn is_opening(&self) -> bool {
        matches!(self.folder, Folder::Opening)
    }

    pub fn close(&mut self) {
        (self.folder, self.next) = (Folder::Opening, None);
    }

    pub fn open(&mut self, log: Option<Log>) {
        self.folder = log.map_or(Folder::Empty, Folder::Open);
    }

    /// A fill has brought the log's files up to this checkpoint.
    pub fn jump_to(&mut self, checkpoint: State) {
        (self.state, self.bytes, self.next) = (checkpoint, 0, None);
    }

    /// Takes the next committed entry. One that `is_own` is of the seat's present lead.
    pub fn apply(&mut self, entry: &Entry, is_own: bool) -> Result<(), LogError> {
        let unfit = LogError::Unfit(self.state.last + 1);
        let (Ok(command), Some(log)) = (Command::decode(entry.data.clone()), self.log()) else {
            return Err(unfit);
        };
        match &command.batch {
            Some(batch) if batch.first != self.state.last + 1 => return Err(unfit),
            Some(batch) if is_own => log.commit(batch, Barrier(command.barrier)),
            Some(batch) => log.apply(batch)?,
            None => {}
        }
        self.state.apply(end_of(entry), &command);
        self.bytes += bytes_of(entry);
        Ok(())
    }

    /// A new one for each so many `bytes`. Entries go only once the log's files have been synced with all that they say.
    pub fn checkpoint(&mut self, bytes: usize) -> Option<State> {
        let Folder::Open(log) = &self.folder else { return None };
        if self.next.is_none() && self.bytes >= bytes {
            (self.bytes, self.next) = (0, Some((self.state.clone(), log.applied())));
        }
        self.next.take_if(|(_, applied)| log.has_written(*applied)).map(|it| it.0)
    }
}
