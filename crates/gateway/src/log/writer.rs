//! Group commit: takes all the records that wait, writes and syncs them, and then moves the tag.
//!
//! A write or a sync that fails ends its segment. The same records then begin the next, so a caller
//! only ever sees them late.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use super::batch::OutboxChange;
use super::disk::{Access, DiskFile, if_found};
use super::index::MAX_OFFSET;
use super::segment::{self, HEADER_BYTES, Header};
use super::table::Queued;
use super::{Disk, LogId, Now, Position, Seq, Shared, Stored, head, outbox};

const DRAFT: &str = "segment.new";
/// A group takes no more records once it is so long: 60 ms of 100,000 payments a second. So the last
/// group that a start finds fits into its first.
const GROUP_BYTES: usize = 4 << 20;
/// A segment that cannot be ended in time, for lack of room, takes no group after this.
const LAST_OFFSET: u64 = MAX_OFFSET - 2 * GROUP_BYTES as u64;
/// A segment with records ends after so long at the latest, since only whole ones are forgotten, and
/// since its successor records how long the gateway has run.
const LONGEST_SEGMENT: Duration = Duration::from_secs(3600);
/// The least room that is asked for: a block.
const LEAST_ROOM: u64 = 4 << 10;
/// How long after a failure the next segment is begun, or more room is asked for.
pub(super) const RETRY: Duration = Duration::from_millis(100);

pub(super) struct Committer {
    shared: Arc<Shared>,
    /// `None` at a start, and after a failure.
    active: Option<Active>,
    /// The last segment, and the length to cut it to, while it is not the active one.
    ended: Option<(u64, u64)>,
    /// The records that are being written.
    group: Vec<Queued>,
    /// For a seat, the changes to the outbox that go before them.
    outbox: Vec<OutboxChange>,
    /// The log's, as they were taken.
    age: Duration,
    /// On a full disk, nothing is asked of it before.
    ask_at: Duration,
}

struct Active {
    header: Header,
    file: Box<dyn DiskFile>,
    len: u64,
    reserved: u64,
    /// The last group has no frame after it to say that it was synced.
    is_unmarked: bool,
    /// Where the last group, or else the header, starts, and its first bytes.
    sample: (u64, Vec<u8>),
}

impl Committer {
    pub fn new(shared: Arc<Shared>, end: Option<u64>) -> Committer {
        let ended = shared.table().segments.back().map(|it| it.number).zip(end);
        let (group, outbox, age, ask_at) = Default::default();
        Committer { shared, active: None, ended, group, outbox, age, ask_at }
    }

    /// Commits one group, or else does what an idle log needs.
    pub fn step(&mut self, now: Now) -> io::Result<()> {
        let mut bytes: usize = self.group.iter().map(|it| it.item.most_bytes()).sum();
        let mut table = self.shared.table();
        let is_aged = table.replica.as_ref().is_none_or(|it| it.is_aged);
        table.replica.iter_mut().for_each(|it| self.outbox.append(&mut it.outbox));
        self.age = table.age(self.shared.age + now.running);
        // All records of a segment were first written under one id.
        let renamed = self.shared.earlier_ids.iter().find(|it| it.0 > table.durable + 1);
        let until = table.writable().min(renamed.map_or(Seq::MAX, |it| it.0 - 1));
        while let Some(queued) =
            table.queue.pop_front_if(|it| bytes < GROUP_BYTES && it.seq <= until)
        {
            bytes += queued.item.most_bytes();
            self.group.push(Queued { written: queued.written.or(Some(now.wall)), ..queued });
        }
        let (next, needed) = (table.durable + 1, table.room_needed());
        drop(table);

        // A next segment that finds no room must not use up this one's turn to ask for some.
        let may_ask = now.running >= self.ask_at;
        let result = outbox::change(&*self.shared.disk, &self.outbox)
            .and_then(|()| if is_aged { self.write(next, needed, now) } else { Ok(Vec::new()) })
            .inspect(|_| self.tell_witnesses(now))
            .and_then(|offsets| self.tag().map(|()| offsets));
        if result.is_err()
            && let Some(active) = self.active.take()
        {
            self.ended = Some((active.header.number, active.len));
        }
        let shared = Arc::clone(&self.shared);
        if let (Ok(_), Some(epoch), Some(last)) = (&result, shared.epoch.get(), self.group.last()) {
            let has_open_keys = shared.table().open.each().next().is_some();
            epoch.note(last.seq, has_open_keys);
        }
        let mut table = shared.table();
        table.failure = result.as_ref().err().map(io::Error::to_string);
        let offsets = result?;
        if let Some(replica) = &mut table.replica {
            replica.outbox_changes.1 += self.outbox.drain(..).len() as u64;
        }
        let Some(active) = &mut self.active else { return Ok(()) };
        if table.segments.back() != Some(&active.header) {
            table.segments.pop_back_if(|last| last.number == active.header.number);
            table.segments.push_back(active.header);
        }
        self.group.iter().zip(offsets).for_each(|(queued, at)| table.written(queued, at));
        if table.scarce_room.is_some() {
            table.scarce_room = Some(active.room());
        }
        let (durable, needed) = (table.durable, table.room_needed());
        drop(table);
        shared.waiters.reached(durable);
        self.group.clear();

        let slack = shared.limits.slack_bytes;
        if active.room() < needed + slack / 2 && may_ask {
            let has_all = active.reserve(needed + slack);
            self.ask_at = if has_all { Duration::ZERO } else { now.running + RETRY };
            shared.table().scarce_room = (!has_all).then(|| active.room());
        } else if active.room() >= needed + slack / 2 && !self.ask_at.is_zero() {
            (self.ask_at, shared.table().scarce_room) = (Duration::ZERO, None);
        }
        Ok(())
    }

    /// Before the tag, whose sync gives the news time to arrive.
    fn tell_witnesses(&self, now: Now) {
        if let Some((last, mut links)) = self.group.last().zip(self.shared.links()) {
            let (item, written) = (last.item.clone(), last.written.unwrap_or(now.wall));
            links.tell(Position::of(self.shared.id, &Stored { seq: last.seq, item, written }));
        }
    }

    /// Nobody hears of a record before a backup that lacks it would be noticed. Nor may the tag go first,
    /// since a crash would then look like a restore.
    fn tag(&self) -> io::Result<()> {
        let Some(last) = self.group.last() else { return Ok(()) };
        self.shared.disk.set_tag(&head::tag(self.shared.id, last.seq))
    }

    fn id_of(&self, seq: Seq) -> LogId {
        head::id_of(seq, &self.shared.earlier_ids, self.shared.id)
    }

    /// Whether a step has work although no record waits.
    pub fn has_chores(&self) -> bool {
        self.active.as_ref().is_none_or(|active| active.is_unmarked) || !self.ask_at.is_zero()
    }

    /// Puts the group on the disk, and returns where each record starts.
    fn write(&mut self, next: u64, needed: u64, now: Now) -> io::Result<Vec<u64>> {
        let (limits, age) = (&self.shared.limits, self.age);
        if let Some(active) = &self.active
            && !active.is_in_place(&*self.shared.disk)
        {
            let name = segment::name(active.header.number);
            (self.active, self.shared.table().tampered) = (None, Some(name));
        }
        let id = self.id_of(next);
        if let Some(active) = self.active.take_if(|it| it.header.id != id) {
            self.ended = Some((active.header.number, active.len));
        }
        let is_due = self.active.as_ref().is_none_or(|it| {
            let is_old = age >= it.header.began + LONGEST_SEGMENT.min(limits.keep / 10);
            let is_done = it.len >= limits.segment_bytes || is_old && next > it.header.first;
            is_done && now.running >= self.ask_at || it.len > LAST_OFFSET
        });
        if is_due {
            match self.draft(next, needed, now) {
                Ok((draft, offsets)) => return self.install(draft).map(|()| offsets),
                Err(error) => {
                    let _ = self.shared.disk.remove(DRAFT);
                    // The present one may still have room, which a new one cannot get.
                    if self.active.as_ref().is_none_or(|it| it.len > LAST_OFFSET) {
                        return Err(error);
                    }
                    self.ask_at = now.running + RETRY;
                }
            }
        }
        let active = self.active.as_mut().expect("there is one, or one was due");
        if !self.group.is_empty() {
            return active.append(&self.group, now);
        }
        if std::mem::take(&mut active.is_unmarked) {
            let mut mark = Vec::new();
            active.header.frame(next, None, &mut mark);
            active.file.write(active.len, &mark)?;
            active.len += mark.len() as u64;
        }
        Ok(Vec::new())
    }

    /// Writes the next segment with the group in it, under a name that does not count.
    fn draft(&mut self, first: u64, needed: u64, now: Now) -> io::Result<(Active, Vec<u64>)> {
        let shared = Arc::clone(&self.shared);
        self.give_room_back();
        // One that has no record is replaced.
        let last = shared.table().segments.back().copied();
        let number = last.map_or(1, |last| last.number + u64::from(last.first < first));
        let header = Header::new(self.id_of(first), &shared.secret, number, first, self.age);
        let file = shared.disk.create(DRAFT)?;
        file.write(0, &header.encode())?;
        let (len, sample) = (HEADER_BYTES, (0, header.encode()));
        let mut draft = Active { header, file, len, reserved: 0, is_unmarked: false, sample };
        if self.active.is_some() {
            draft.reserved = draft.len + needed + shared.limits.slack_bytes;
            draft.file.reserve(0, draft.reserved)?;
        }
        let offsets = draft.append(&self.group, now)?;
        Ok((draft, offsets))
    }

    /// Once this has begun, the draft may count, so the old segment is over whatever comes of it.
    fn install(&mut self, draft: Active) -> io::Result<()> {
        if let Some(old) = self.active.take() {
            self.ended = Some((old.header.number, old.len));
            self.give_room_back();
        }
        self.shared.disk.rename(DRAFT, &segment::name(draft.header.number))?;
        self.shared.disk.sync_names()?;
        (self.active, self.ask_at) = (Some(draft), Duration::ZERO);
        self.shared.table().scarce_room = None;
        Ok(())
    }

    /// Cuts off what follows the records of a segment that has ended. Readers skip it anyway.
    fn give_room_back(&mut self) {
        if let Some((number, len)) = self.ended.take() {
            let file = self.shared.disk.open(&segment::name(number), Access::Write);
            let _ = file.and_then(|file| file.cut(len));
        }
    }
}

impl Active {
    fn append(&mut self, group: &[Queued], now: Now) -> io::Result<Vec<u64>> {
        let mut bytes = Vec::with_capacity(group.iter().map(|it| it.item.most_bytes()).sum());
        let frame = |Queued { seq, item, written, .. }: &Queued| {
            let at = self.len + bytes.len() as u64;
            self.header.frame(*seq, Some((item, written.unwrap_or(now.wall))), &mut bytes);
            at
        };
        let offsets = group.iter().map(frame).collect();
        self.file.write(self.len, &bytes)?;
        self.file.sync()?;
        if let Some(checksum) = bytes.first_chunk::<8>() {
            self.sample = (self.len, checksum.to_vec());
        }
        (self.len, self.is_unmarked) = (self.len + bytes.len() as u64, !group.is_empty());
        Ok(offsets)
    }

    /// Whether its name still leads to what was written. A file that cannot be read now may be.
    fn is_in_place(&self, disk: &dyn Disk) -> bool {
        let look = || {
            let named = if_found(disk.open(&segment::name(self.header.number), Access::Read))?;
            let (Some(named), (at, bytes)) = (named, &self.sample) else { return Ok(false) };
            io::Result::Ok(
                named.stamp()? == self.file.stamp()? && named.read(*at, bytes.len())? == *bytes,
            )
        };
        look().unwrap_or(true)
    }

    fn room(&self) -> u64 {
        self.reserved.saturating_sub(self.len)
    }

    /// Makes that `wanted`, or else takes most of what the disk has left.
    fn reserve(&mut self, wanted: u64) -> bool {
        let mut more = wanted.saturating_sub(self.room()).next_multiple_of(LEAST_ROOM);
        while self.room() < wanted && more >= LEAST_ROOM {
            let from = self.reserved.max(self.len);
            match self.file.reserve(from, from + more) {
                Ok(()) => self.reserved = from + more,
                Err(_) => more /= 2,
            }
        }
        self.room() >= wanted
    }
}
