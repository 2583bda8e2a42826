//! Brings a seat's files up to another's checkpoint.
//!
//! A committed record has the same number at every seat. So a seat asks for the records after its own last, and adds
//! them to its segments like any others. Nothing that it has is replaced, and a start goes on where the last left off.

use std::collections::BTreeMap;
use std::time::Duration;

use raft::eraftpb::Message;
use tessa_clock::Mono;

use super::state::State;
use super::wire::{Chunk, Fetch, Part, Run, Start};
use crate::log::batch::{Batch, Change, OutboxChange, PIECE_BYTES};
use crate::log::replica::Applied;
use crate::log::seat::Following;
use crate::log::{Log, LogError, outbox};

/// A chunk that has not come within this is asked for again.
const PATIENCE: Duration = Duration::from_millis(500);
/// So many chunks may wait for the seat's own disk.
const WINDOW: u32 = 16;

pub(super) struct Fill {
    /// Only that run is known to have all of the target on its disk.
    pub source: (usize, Run),
    pub target: State,
    /// The leader's message, which Raft gets once the seat has what it names. A founder sends none.
    pub snapshot: Option<Message>,
    /// How many bytes of each outbox file it has.
    pub files: BTreeMap<u64, u64>,
    asked: Option<(Fetch, Mono)>,
    chunks: u32,
    has_all: bool,
    /// What its disk must have before it asks for more.
    barrier: Option<Applied>,
}

pub(super) enum Step {
    Wait,
    Ask(Fetch),
    Done,
}

impl Fill {
    pub fn new(
        source: (usize, Run),
        target: State,
        snapshot: Option<Message>,
        files: BTreeMap<u64, u64>,
    ) -> Fill {
        Fill {
            source,
            target,
            snapshot,
            files,
            asked: None,
            chunks: 0,
            has_all: false,
            barrier: None,
        }
    }

    pub fn step(&mut self, log: Option<&Log>, now: Mono) -> Result<Step, LogError> {
        if let Some(log) = log {
            self.barrier.take_if(|it| log.has_written(*it));
        }
        if self.barrier.is_some() || self.asked.is_some_and(|(_, at)| now < at + PATIENCE) {
            return Ok(Step::Wait);
        }
        if self.has_all {
            return Ok(Step::Done);
        }
        let records = Fetch { file: 0, after: log.map(Log::last), until: self.target.last };
        let file = |(&file, &until): (&u64, &u64)| Fetch {
            file,
            after: self.files.get(&file).copied(),
            until,
        };
        let mut all = [records].into_iter().chain(self.target.files.iter().map(file));
        match (all.find(|it| it.after < Some(it.until)), log) {
            (Some(fetch), _) => {
                self.asked = Some((fetch, now));
                Ok(Step::Ask(fetch))
            }
            (None, Some(log)) => {
                // Any other file is spent, or has all its bytes in later entries.
                self.files.clone_from(&self.target.files);
                let outbox = vec![OutboxChange::needed(u64::MAX, self.files.keys().copied())];
                log.apply(&Batch { outbox, ..self.target.batch() })?;
                (self.barrier, self.has_all) = (Some(log.applied()), true);
                Ok(Step::Wait)
            }
            (None, None) => unreachable!("a seat with no log asks for one"),
        }
    }

    /// Returns where the log must begin anew, if it must.
    pub fn take(
        &mut self,
        Chunk { asked, part }: Chunk,
        log: Option<&Log>,
    ) -> Result<Option<Start>, LogError> {
        // One that brings nothing is asked for again in time.
        let part =
            part.filter(|it| !matches!(it, Part::Records(batch) if batch.records.is_empty()));
        let Some((part, _)) =
            part.and_then(|part| Some((part, self.asked.take_if(|it| it.0 == asked)?)))
        else {
            return Ok(None);
        };
        let (log, batch) = match (part, log) {
            (Part::Start(start), _) => {
                self.barrier = None;
                return Ok(log.is_none_or(|log| log.last() + 1 < start.first).then_some(start));
            }
            (Part::Records(batch), Some(log)) => {
                let (age, forgotten) =
                    (batch.age.min(self.target.age), Some(self.target.forgotten.clone()));
                (log, Batch { age, forgotten, ..batch })
            }
            (Part::Bodies(change), Some(log)) => {
                // The source has removed a file that is cut short, so no message needs it.
                let end = match &change.change {
                    Some(Change::Piece(it)) if !it.bytes.is_empty() => {
                        it.offset + it.bytes.len() as u64
                    }
                    _ => asked.until,
                };
                self.files.insert(asked.file, end);
                (log, Batch { outbox: vec![change], ..self.target.batch() })
            }
            (_, None) => return Ok(None),
        };
        log.apply(&batch)?;
        self.chunks += 1;
        self.barrier = self.chunks.is_multiple_of(WINDOW).then(|| log.applied());
        Ok(None)
    }
}

/// The answer to a fetch. It waits for the disk.
pub(super) fn read(log: &Log, asked: Fetch) -> Result<Chunk, LogError> {
    let part = match asked {
        Fetch { file: 0, after, until } => match log.following(after, until)? {
            Following::Records(batch) => Part::Records(batch),
            Following::Start(first, head) => Part::Start(Start { first, head }),
        },
        Fetch { file, after, until } => {
            let offset = after.unwrap_or(0);
            let len = until.saturating_sub(offset).min(4 * PIECE_BYTES as u64) as usize;
            let bytes = outbox::read(log.disk(), file, offset, len)
                .map_err(log.disk().failed(&outbox::name(file)))?;
            Part::Bodies(OutboxChange::piece(file, offset, bytes))
        }
    };
    Ok(Chunk { asked, part: Some(part) })
}
