//! A seat's folder: a log, and beside it the file `raft`.
//!
//! That file is a row of frames, `checksum:4 length:4 saved`, one for each sync. The first has a checkpoint. It is read
//! up to the first frame that is not whole. Whether that is a torn tail or damage does not matter, since every start is
//! taken for one on an old disk. Each start, each checkpoint and each failure begins a new file.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use prost::Message;

use super::entries::{Entries, end_of};
use super::state::{Command, State};
use super::wire::{Chunk, End, Entry, Fetch, Run, Start};
use super::{SEATS, fill};
use crate::log::disk::{Access, DiskFile, if_found};
use crate::log::replica::epoch_after;
use crate::log::seat::{self, Contents};
use crate::log::{self, Disk, Log, LogError, LogId, Setup, Writer, outbox};

const NAME: &str = "raft";

pub struct Store {
    disk: Arc<dyn Disk>,
    setup: Setup,
    /// With its length, and that of the room which is set aside for it.
    file: Option<(Box<dyn DiskFile>, u64, u64)>,
    /// That of the log which was opened last, for its caller to run.
    pub writer: Option<Writer>,
}

/// What a start finds.
pub struct Found {
    pub(super) log: Option<(Log, LogId)>,
    pub(super) head: Head,
    pub(super) entries: Entries,
    /// The state after those of them that are known to be committed.
    pub(super) committed: State,
    /// The checkpoint's outbox files that are missing or short.
    pub(super) lacking: Vec<u64>,
}

/// What a seat saves besides entries. It needs no vote, since each start counts as having voted.
#[derive(Clone, PartialEq, Message)]
pub(super) struct Head {
    #[prost(uint64, tag = "1")]
    pub term: u64,
    #[prost(message, repeated, tag = "2")]
    pub runs: Vec<Run>,
    #[prost(bool, tag = "3")]
    pub is_filled: bool,
    #[prost(bool, tag = "4")]
    pub is_founding: bool,
    /// The index of the last entry that it had applied.
    #[prost(uint64, tag = "5")]
    pub applied: u64,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct Saved {
    #[prost(message, required, tag = "1")]
    pub head: Head,
    #[prost(message, optional, tag = "2")]
    pub checkpoint: Option<State>,
    /// They replace any from the first one's index on.
    #[prost(message, repeated, tag = "3")]
    pub entries: Vec<Entry>,
}

/// Work that waits for the disk. Its end must come back, to [`Seat::hear`](super::Seat::hear).
pub struct Job(pub(super) Work);

pub(super) enum Work {
    Save(Saved),
    /// For that run of that seat.
    Read(Log, Fetch, (usize, Run)),
    /// Has the log go on at a later record, or begins it.
    Skip(Option<Log>, Start),
}

pub struct Done(pub(super) Outcome);

pub(super) enum Outcome {
    Saved(Result<(), String>),
    Read(Result<Chunk, LogError>, (usize, Run)),
    Opened(Result<Option<(Log, LogId)>, LogError>),
}

impl Done {
    /// The end of a job whose log cannot be closed before it, or written after it.
    pub fn failed(error: LogError) -> Done {
        Done(Outcome::Opened(Err(error)))
    }
}

impl Job {
    /// Whether it only reads, which needs no store and should hold no save up.
    pub fn is_read(&self) -> bool {
        matches!(self.0, Work::Read(..))
    }

    /// Does one that [only reads](Self::is_read).
    pub fn read(self) -> Done {
        let Work::Read(log, fetch, to) = self.0 else { panic!("any other job needs its store") };
        Done(Outcome::Read(fill::read(&log, fetch), to))
    }

    /// The log whose writer must have stopped before this is done.
    pub fn closes(&self) -> Option<&Log> {
        if let Work::Skip(log, _) = &self.0 { log.as_ref() } else { None }
    }
}

impl Store {
    /// Opens a seat's folder, which may be empty. An empty one never begins a log.
    pub fn open(disk: Arc<dyn Disk>, setup: Setup) -> Result<(Store, Found), LogError> {
        let setup = Setup { is_seat: true, new_id: false, ..setup };
        let mut store = Store { disk, setup, file: None, writer: None };
        let log = store.open_log()?;
        let (mut head, mut entries) = read(&*store.disk)?;
        // Its entries are of no use without the records that they follow.
        if log.as_ref().is_none_or(|(log, _)| log.last() < entries.checkpoint.last) {
            (head.is_filled, head.is_founding, entries) = (false, false, Entries::default());
        }
        let committed = committed(&entries, head.applied, log.as_ref().map(|it| &it.0));
        let lengths = outbox::list(&*store.disk).map_err(store.disk.failed(""))?;
        let files = entries.checkpoint.files.iter();
        let lacking = files.filter(|(file, len)| lengths.get(file).unwrap_or(&0) < len);
        let lacking = lacking.map(|it| *it.0).collect();
        Ok((store, Found { log, head, entries, committed, lacking }))
    }

    /// Makes a lone log, or a new one in an empty folder, the first seat of a new group. It does nothing to a seat's.
    pub fn found(disk: &Arc<dyn Disk>, setup: Setup) -> Result<(), LogError> {
        if matches!(seat::contents(&**disk)?, Contents::Seat(_)) {
            return Ok(());
        }
        let (group, now) = (LogId(setup.random[1]), setup.now);
        let (log, mut writer) = Log::open_shared(Arc::clone(disk), setup)?;
        flush(&log, &mut writer, now)?;
        let (batch, files) = log.foundation()?;
        let end =
            End { term: 1, index: epoch_after(files.keys().next_back().copied().unwrap_or(0)) };
        let mut checkpoint = State { files, ..State::default() };
        checkpoint.apply(end, &Command { batch: Some(batch), ..Command::default() });
        let head = Head { term: end.term, is_filled: true, is_founding: true, ..Head::default() };
        let frame = frame(&Saved { head, checkpoint: Some(checkpoint), entries: Vec::new() });
        disk.replace(NAME, |_| Ok(frame)).map_err(disk.failed(NAME))?;
        seat::enrol(&**disk, group)
    }

    /// Makes a seat's log a lone one, with all that its entries say. It must then be given a new id, since the other
    /// seats may have gone on. It does nothing to a lone log.
    pub fn leave(disk: &Arc<dyn Disk>, setup: Setup) -> Result<(), LogError> {
        if !matches!(seat::contents(&**disk)?, Contents::Seat(_)) {
            return Ok(());
        }
        let (stranger, now) = (LogId(setup.random[1]), setup.now);
        let (store, Found { log, head, entries, .. }) = Store::open(Arc::clone(disk), setup)?;
        let (Some((log, _)), Some(mut writer), true) = (log, store.writer, head.is_filled) else {
            return Err(LogError::Unfilled(disk.path().to_owned()));
        };
        // Its last entries may never have been committed, so from here on no seat may take it for one of theirs.
        seat::enrol(&**disk, stranger)?;
        let mut state = entries.checkpoint.clone();
        log.apply(&state.batch())?;
        for entry in entries.from(state.end.index + 1) {
            let command =
                Command::decode(entry.data.clone()).map_err(|_| LogError::Unfit(state.last + 1))?;
            command.batch.iter().try_for_each(|it| log.apply(it))?;
            state.apply(end_of(entry), &command);
        }
        flush(&log, &mut writer, now)?;
        seat::release(&**disk, &state.forgotten)?;
        disk.remove(NAME).map_err(disk.failed(NAME))
    }

    /// Gives a log that has just been opened its threads.
    pub fn start_writer(&mut self) -> Result<(), LogError> {
        self.writer.take().map_or(Ok(()), Writer::start)
    }

    pub fn work(&mut self, job: Job) -> Done {
        Done(match job.0 {
            Work::Read(..) => return job.read(),
            Work::Save(saved) => Outcome::Saved(
                self.save(&saved).map_err(|it| self.disk.failed(NAME)(it).to_string()),
            ),
            Work::Skip(_, Start { first, head }) => {
                self.writer = None;
                Outcome::Opened(
                    seat::skip_to(&*self.disk, first, &head).and_then(|()| self.open_log()),
                )
            }
        })
    }

    fn open_log(&mut self) -> Result<Option<(Log, LogId)>, LogError> {
        let group = match seat::contents(&*self.disk)? {
            Contents::Nothing => return Ok(None),
            Contents::Lone => return Err(LogError::Lone(self.disk.path().to_owned())),
            Contents::Seat(group) => group,
        };
        let (log, writer) = Log::open_shared(Arc::clone(&self.disk), self.setup.clone())?;
        self.writer = Some(writer);
        Ok(Some((log, group)))
    }

    fn save(&mut self, saved: &Saved) -> io::Result<()> {
        let (frame, old) = (frame(saved), self.file.take());
        let len = frame.len() as u64;
        let Some((file, at, mut reserved)) = old.filter(|_| saved.checkpoint.is_none()) else {
            assert!(saved.checkpoint.is_some(), "a new file begins with a checkpoint");
            self.disk.replace(NAME, |_| Ok(frame))?;
            self.file = Some((self.disk.open(NAME, Access::Write)?, len, len));
            return Ok(());
        };
        // A sync is quicker if the file's length stays. Without the room, the write may still succeed.
        let wanted = at + len + self.setup.limits.slack_bytes;
        if reserved < at + len && file.reserve(at, wanted).is_ok() {
            reserved = wanted;
        }
        file.write(at, &frame)?;
        file.sync()?;
        self.file = Some((file, at + len, reserved));
        Ok(())
    }
}

/// The state after the entries up to `applied`, or up to the one that has brought the log's last record.
fn committed(entries: &Entries, applied: u64, log: Option<&Log>) -> State {
    let (mut state, mut committed) = (entries.checkpoint.clone(), None);
    for entry in entries.from(state.end.index + 1) {
        let Ok(command) = Command::decode(entry.data.clone()) else { break };
        state.apply(end_of(entry), &command);
        if entry.index == applied
            || log.zip(command.batch).is_some_and(|(log, it)| log.ends_in(&it))
        {
            committed = Some(state.clone());
        }
    }
    committed.unwrap_or_else(|| entries.checkpoint.clone())
}

/// Has a log write all that waits, and nothing of its own.
fn flush(log: &Log, writer: &mut Writer, wall: std::time::SystemTime) -> Result<(), LogError> {
    loop {
        writer.commit(log::Now { running: Duration::ZERO, wall })?;
        if !log.has_work() {
            return Ok(());
        }
    }
}

fn frame(saved: &Saved) -> Vec<u8> {
    let mut frame = Vec::with_capacity(8 + saved.encoded_len());
    frame.put_u32(0);
    frame.put_u32(
        saved.encoded_len().try_into().expect("a seat holds far less than 4 GiB of entries"),
    );
    saved.encode(&mut frame).expect("a vector grows");
    let checksum = crc32fast::hash(&frame[4..]);
    frame[..4].copy_from_slice(&checksum.to_be_bytes());
    frame
}

fn read(disk: &dyn Disk) -> Result<(Head, Entries), LogError> {
    let mut bytes = Bytes::from(
        if_found(disk.read_whole(NAME)).map_err(disk.failed(NAME))?.unwrap_or_default(),
    );
    let mut next = || {
        let checksum = bytes.try_get_u32().ok()?;
        let len = 4 + u32::from_be_bytes(*bytes.first_chunk()?) as usize;
        (crc32fast::hash(bytes.get(..len)?) == checksum).then_some(())?;
        Saved::decode(bytes.split_to(len).slice(4..)).ok()
    };
    let (mut head, mut entries) = (Head::default(), Entries::default());
    while let Some(saved) = next() {
        head = saved.head;
        entries = saved.checkpoint.map_or(entries, Entries::after);
        entries.append(saved.entries.into_iter().map(Entry::into_raft));
    }
    head.runs.resize(SEATS, Run::default());
    Ok((head, entries))
}
