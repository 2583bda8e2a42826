//! Brings a seat's files up to another's checkpoint.
//!
//! A committed record has the same number at every seat. So a seat asks for the records after its own last, and adds
//! them to its segments like any others. Nothing that it has is replaced, and a start goes on where the last left off.

use std::collections::BTreeMap;
use std::time::Duration;

use raft::eraftpb::Message;
use tessa_clock::Mono;

use super::SEATS;
use super::replica::Replica;
use super::state::State;
use super::store::{Job, Work};
use super::wire::{Chunk, Fetch, Part, Run, Start};
use crate::log::batch::{Batch, Change, OutboxChange, PIECE_BYTES};
use crate::log::replica::Applied;
use crate::log::seat::Following;
use crate::log::{Log, LogError, outbox};

/// A chunk is asked for again after twice the time that the last one took, within these bounds. Each request is
/// answered in full, so needless ones would fill a thin line.
const PATIENCE: [Duration; 2] = [Duration::from_millis(500), Duration::from_secs(4)];
/// So many chunks may wait for the seat's own disk.
const WINDOW: u32 = 16;

/// A seat's own fill, and its part in those of the others.
#[derive(Default)]
pub(super) struct Fills {
    own: Option<Fill>,
    /// The seats for which it is reading a chunk.
    served: [bool; SEATS],
}

struct Fill {
    /// Only that run is known to have all of the target on its disk.
    source: (usize, Run),
    target: State,
    /// The leader's message, which Raft gets once the seat has what it names. A founder sends none.
    snapshot: Option<Message>,
    /// How many bytes of each outbox file it has.
    files: BTreeMap<u64, u64>,
    /// With the time at which to ask again.
    asked: Option<(Fetch, Mono)>,
    /// When it first asked for its latest chunk.
    first_asked: Option<Mono>,
    chunks: u32,
    has_all: bool,
    /// What its disk must have before it asks for more.
    barrier: Option<Applied>,
}

pub(super) enum Step {
    Wait,
    Ask((usize, Run), Fetch),
    /// The seat's files have reached this checkpoint, for this snapshot.
    Done(State, Option<Box<Message>>),
}

impl Fills {
    /// One that is under way keeps its target, since the source's next may be as far off again.
    pub fn begin(
        &mut self,
        source: (usize, Run),
        target: State,
        snapshot: Option<Message>,
        replica: &Replica,
    ) {
        if self.own.as_ref().is_none_or(|it| it.source != source) {
            let files = self.own.take().map_or_else(|| replica.state.files.clone(), |it| it.files);
            let (asked, first_asked, chunks, has_all, barrier) = Default::default();
            self.own = Some(Fill {
                source,
                target,
                snapshot,
                files,
                asked,
                first_asked,
                chunks,
                has_all,
                barrier,
            });
        }
    }

    /// Gives its own up, if that comes from this seat.
    pub fn lose_source(&mut self, seat: usize) {
        self.own.take_if(|it| it.source.0 == seat);
    }

    /// Gives its own up, unless that reaches past this entry.
    pub fn give_up_to(&mut self, index: u64) {
        self.own.take_if(|it| it.target.end.index <= index);
    }

    pub fn step(&mut self, replica: &Replica, now: Mono) -> Result<Step, LogError> {
        let Some(fill) = self.own.as_mut().filter(|_| !replica.is_opening()) else {
            return Ok(Step::Wait);
        };
        let step = fill.step(replica.log(), now)?;
        self.own.take_if(|_| matches!(step, Step::Done(..)));
        Ok(step)
    }

    /// Takes a chunk. If the log must begin anew, it is closed until the job that this returns has ended.
    pub fn take(
        &mut self,
        from: usize,
        chunk: Chunk,
        replica: &mut Replica,
    ) -> Result<Option<Job>, LogError> {
        let is_wanted = |it: &&mut Fill| it.source.0 == from && !replica.is_opening();
        let Some(fill) = self.own.as_mut().filter(is_wanted) else { return Ok(None) };
        let log = replica.log().cloned();
        let start = fill.take(chunk, log.as_ref())?.inspect(|_| replica.close());
        Ok(start.map(|start| Job(Work::Skip(log, start))))
    }

    /// The job that reads a chunk for another seat, which has one at a time.
    pub fn serve(&mut self, to: (usize, Run), fetch: Fetch, replica: &Replica) -> Option<Job> {
        let log = replica.log().cloned()?;
        (!std::mem::replace(&mut self.served[to.0], true))
            .then_some(Job(Work::Read(log, fetch, to)))
    }

    /// That job has ended.
    pub fn end_serving(&mut self, seat: usize) {
        self.served[seat] = false;
    }
}

impl Fill {
    fn step(&mut self, log: Option<&Log>, now: Mono) -> Result<Step, LogError> {
        if let Some(log) = log {
            self.barrier.take_if(|it| log.has_written(*it));
        }
        if self.barrier.is_some() || self.asked.is_some_and(|(_, at)| now < at) {
            return Ok(Step::Wait);
        }
        if self.has_all {
            return Ok(Step::Done(self.target.clone(), self.snapshot.take().map(Box::new)));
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
                let took = now - self.first_asked.unwrap_or(now);
                if self.asked.is_none() {
                    self.first_asked = Some(now);
                }
                self.asked = Some((fetch, now + (2 * took).clamp(PATIENCE[0], PATIENCE[1])));
                Ok(Step::Ask(self.source, fetch))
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
    fn take(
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
