//! What a log has in memory.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, SystemTime};

use foldhash::{HashMap, HashSet};
use tessa_endpoint::IsdAs;

use super::ahead::Ahead;
use super::entry::{Horizons, Item, Overdue, Stored, raise};
use super::index::{Index, KeyId, MAX_SEGMENTS, Place};
use super::limits::Shares;
use super::replica::Replica;
use super::runs::Runs;
use super::segment::Header;
use super::{Entry, Limits, NoRoom, Seq, Stage};

/// Room on the disk for the rest of an open key's records, which take 300 to 600 bytes with two paths.
const ROOM_FOR_A_KEY: u64 = 2 << 10;
/// The most room that is set aside for them: that for a key on each client's connection.
const MAX_ROOM: u64 = 32 << 20;
/// With so many records waiting for the disk, new keys are refused: half a second's at 100,000
/// payments a second.
const MAX_WAITING: u64 = 100_000;
/// The part of the room for keys from which an alarm stands. The rest lasts an hour at 4,700 payments a second.
const ALARM_FILL: f64 = 0.75;

/// A record that waits for the disk.
pub(super) struct Queued {
    pub seq: Seq,
    pub id: Option<KeyId>,
    pub item: Item,
    /// When it was first written, which stays if it is written again, since a reader may have its [position](super::Position).
    pub written: Option<SystemTime>,
}

/// The last record of a key that is open, or is not on the disk yet.
struct Live {
    entry: Entry,
    seq: Seq,
    /// When the try was first seen to be open.
    since: Option<SystemTime>,
}

impl Live {
    /// Only its number shows that a sent try came with a copy. So the log does not write it again, until the
    /// sender has put that into the record.
    fn keeps_its_number(&self, inherited: Seq) -> bool {
        self.seq <= inherited && self.entry.key.from.is_none()
    }
}

/// A key's place in memory before a put, and whether it was looked through for being overdue.
pub(super) struct Replaced(Live, bool);

/// What is known of a key without the disk.
pub(super) enum Known {
    Nothing,
    /// The lead that asks has ended.
    Deposed,
    Entry(Entry, Seq),
    At {
        segment: u64,
        offset: u64,
    },
    /// It is not in memory. Only segments from the `oldest` on count.
    InRuns {
        runs: Runs,
        id: KeyId,
        oldest: u64,
    },
}

pub(super) struct Table {
    /// Keys that are not overdue. These are looked through every second.
    recent: HashMap<KeyId, Live>,
    /// Those that are, and those that never will be.
    overdue: HashMap<KeyId, Live>,
    pub queue: VecDeque<Queued>,
    pub last: Seq,
    pub durable: Seq,
    /// The records up to this one came with a copy.
    pub inherited: Seq,
    /// For how long the log had been open at the keeper's last look.
    pub running: Duration,
    /// Of records on the disk.
    pub index: Index,
    pub runs: Runs,
    /// Those whose keys are remembered, oldest first.
    pub segments: VecDeque<Header>,
    pub horizons: Horizons,
    pub ahead: Ahead,
    pub open: Shares,
    /// The final keys of the segments that are in no run, each once for a segment however often it has ended there.
    pub kept: Shares,
    /// The last segment's number, and the keys that have ended in it and are open again.
    reopened: (u64, HashSet<KeyId>),
    /// What all remembered keys take of the disk. Those in a run count until all of it is forgotten.
    pub kept_bytes: Shares,
    /// What the disk has set aside, if it has refused more.
    pub scarce_room: Option<u64>,
    /// What it had left at the last look.
    pub free_bytes: Option<u64>,
    pub failure: Option<String>,
    /// A file that is not as it was written. What follows it would be of no use to the next start.
    pub tampered: Option<String>,
    pub is_stalled: bool,
    pub is_closed: bool,
    /// The writer waits for work, and has not been woken.
    pub is_idle: bool,
    /// By HTTP status, since they were last recorded.
    pub refusals: BTreeMap<u16, u64>,
    pub replica: Option<Box<Replica>>,
}

impl Table {
    pub fn new(index: Index, horizons: Horizons) -> Table {
        Table {
            recent: HashMap::default(),
            overdue: HashMap::default(),
            queue: VecDeque::new(),
            last: 0,
            durable: 0,
            inherited: 0,
            running: Duration::ZERO,
            index,
            runs: Runs::default(),
            segments: VecDeque::new(),
            horizons,
            ahead: Ahead::default(),
            open: Shares::default(),
            kept: Shares::default(),
            reopened: Default::default(),
            kept_bytes: Shares::default(),
            scarce_room: None,
            free_bytes: None,
            failure: None,
            tampered: None,
            is_stalled: false,
            is_closed: false,
            is_idle: false,
            refusals: BTreeMap::new(),
            replica: None,
        }
    }

    /// The log's age, which for a lone log is its `own`.
    pub fn age(&self, own: Duration) -> Duration {
        self.replica.as_ref().map_or(own, |it| it.age)
    }

    pub fn look_up(&self, id: KeyId) -> Known {
        if let Some(live) = self.recent.get(&id).or_else(|| self.overdue.get(&id)) {
            return Known::Entry(live.entry.clone(), live.seq);
        }
        let oldest = || self.segments[0].number;
        match self.index.get(id) {
            Some(place) => Known::At { segment: place.segment(oldest()), offset: place.offset() },
            None if self.runs.end().is_none() => Known::Nothing,
            None => Known::InRuns { runs: self.runs.clone(), id, oldest: oldest() },
        }
    }

    pub fn open_entries(&self, is_wanted: impl Fn(&Entry) -> bool) -> Vec<(Entry, Seq)> {
        let open = self.recent.values().chain(self.overdue.values());
        let open = open.filter(|live| live.entry.stage == Stage::Open && is_wanted(&live.entry));
        open.map(|live| (live.entry.clone(), live.seq)).collect()
    }

    /// Whether a tenth of the records wait that may.
    pub fn is_behind(&self) -> bool {
        self.last - self.durable >= MAX_WAITING / 10
    }

    /// Why no new key is taken, if that is so.
    pub fn disk_trouble(&self) -> Option<NoRoom> {
        let is_full = self.scarce_room.is_some_and(|it| it < self.room_needed() + ROOM_FOR_A_KEY);
        match &self.failure {
            _ if self.is_closed => Some(NoRoom::Closed),
            _ if self.tampered.is_some() => self.tampered.clone().map(NoRoom::Tampered),
            _ if self.is_stalled => Some(NoRoom::Stalled),
            Some(why) => Some(NoRoom::Failing(why.clone())),
            None if is_full => Some(NoRoom::Full),
            None => (self.last - self.durable >= MAX_WAITING).then_some(NoRoom::Behind),
        }
    }

    pub fn admit(&self, member: IsdAs, limits: &Limits) -> Result<(), NoRoom> {
        self.admit_void(member, limits)?;
        self.kept.has_room_for(member, limits.max_kept).then_some(()).ok_or(NoRoom::Kept(member))
    }

    pub fn admit_void(&self, member: IsdAs, limits: &Limits) -> Result<(), NoRoom> {
        if !self.open.has_room_for(member, limits.max_open) {
            return Err(NoRoom::Open(member));
        }
        if !self.kept.has_room_for_a_void(member, limits.max_kept) {
            return Err(NoRoom::Kept(member));
        }
        // The other half is for what has begun.
        if self.segments.len() as u64 > MAX_SEGMENTS / 2 {
            return Err(NoRoom::Segments);
        }
        self.disk_trouble().map_or(Ok(()), Err)?;
        // The last room is for repeats, so that a full disk does not at once hide what was paid.
        self.has_room_besides(limits.slack_bytes / 8)?;
        self.share_disk(member, limits)
    }

    /// An alarm, while there is still time to act before keys are refused for lack of room in the index.
    pub fn nearly_full(&self, limits: &Limits) -> Option<String> {
        let (fill, largest) = (self.kept.fill(limits.max_kept), self.kept.largest()?);
        (fill >= ALARM_FILL).then(|| {
            format!(
                "the log has used over {:.0}% of its memory for keys, and will refuse payments with \
                 {largest} first; their index is not reaching its disk",
                ALARM_FILL * 100.0
            )
        })
    }

    pub fn admit_again(&self, bytes: u64) -> Result<(), NoRoom> {
        self.disk_trouble().map_or(Ok(()), Err)?;
        // The records that wait may be as long as this one.
        self.has_room_besides(bytes * (1 + self.last - self.durable))
    }

    /// Whether the disk has so many bytes beyond what the open keys need.
    fn has_room_besides(&self, bytes: u64) -> Result<(), NoRoom> {
        let is_full = self.scarce_room.is_some_and(|it| it < self.room_needed() + bytes);
        if is_full { Err(NoRoom::Full) } else { Ok(()) }
    }

    pub fn admit_extra(&self, member: IsdAs, limits: &Limits) -> Result<(), NoRoom> {
        self.scarce_room.map_or_else(|| self.share_disk(member, limits), |_| Err(NoRoom::Full))
    }

    fn share_disk(&self, member: IsdAs, limits: &Limits) -> Result<(), NoRoom> {
        let set_aside = self.scarce_room.unwrap_or(limits.slack_bytes / 2);
        let all =
            self.free_bytes.unwrap_or(u64::MAX).saturating_add(set_aside + self.kept_bytes.total);
        self.kept_bytes.has_room_for(member, all).then_some(()).ok_or(NoRoom::Disk(member))
    }

    /// What must be set aside on the disk so that all that is under way can finish.
    pub fn room_needed(&self) -> u64 {
        ((self.recent.len() + self.overdue.len()) as u64 * ROOM_FOR_A_KEY).min(MAX_ROOM)
    }

    pub fn put(&mut self, id: KeyId, entry: Entry) -> Seq {
        let was_overdue = entry.stage == Stage::Open
            && self.overdue.get(&id).is_some_and(|live| live.entry.can_be_overdue());
        self.enqueue(id, entry, if was_overdue { Overdue::Earlier } else { Overdue::No })
    }

    pub fn enqueue(&mut self, id: KeyId, entry: Entry, overdue: Overdue) -> Seq {
        self.last += 1;
        let (seq, replaced) = (self.last, self.hold(id, entry.clone(), self.last, overdue));
        if let Some(leading) = self.leading() {
            leading.replaced.push_back((seq, id, replaced));
        }
        let item = Item::Entry(entry, overdue);
        self.queue.push_back(Queued { seq: self.last, id: Some(id), item, written: None });
        self.last
    }

    pub fn enqueue_refusals(&mut self, counts: Vec<(u16, u64)>) {
        self.last += 1;
        self.queue.push_back(Queued {
            seq: self.last,
            id: None,
            item: Item::Refusals(counts),
            written: None,
        });
    }

    /// Queues the next record, which has been written before.
    pub fn enqueue_stored(&mut self, id: Option<KeyId>, Stored { item, written, .. }: Stored) {
        match item {
            Item::Entry(it, overdue) => {
                _ = self.enqueue(id.expect("an entry has a key"), it, overdue)
            }
            Item::Refusals(counts) => self.enqueue_refusals(counts),
        }
        self.queue.back_mut().expect("it has just been queued").written = Some(written);
    }

    /// Keeps a key's last record in memory.
    pub fn hold(
        &mut self,
        id: KeyId,
        entry: Entry,
        seq: Seq,
        overdue: Overdue,
    ) -> Option<Replaced> {
        let old = self.release(id);
        let since =
            old.as_ref().filter(|it| it.0.entry.stage == Stage::Open).and_then(|it| it.0.since);
        let is_watched = overdue == Overdue::No && entry.can_be_overdue();
        self.keep(id, Live { entry, seq, since }, is_watched);
        old
    }

    /// Undoes a key's last put.
    pub fn take_back(&mut self, id: KeyId, replaced: Option<Replaced>) {
        self.release(id);
        if let Some(Replaced(live, is_watched)) = replaced
            && (live.entry.stage == Stage::Open || live.seq > self.durable)
        {
            self.keep(id, live, is_watched);
        }
    }

    fn keep(&mut self, id: KeyId, live: Live, is_watched: bool) {
        if live.entry.stage == Stage::Open {
            self.open.add(live.entry.member, 1);
        }
        if is_watched { &mut self.recent } else { &mut self.overdue }.insert(id, live);
    }

    fn release(&mut self, id: KeyId) -> Option<Replaced> {
        let watched = self.recent.remove(&id).map(|live| Replaced(live, true));
        let old = watched.or_else(|| Some(Replaced(self.overdue.remove(&id)?, false)))?;
        if old.0.entry.stage == Stage::Open {
            self.open.remove(old.0.entry.member, 1);
        }
        Some(old)
    }

    /// The next record has reached the disk, at `offset` of the last segment.
    pub fn written(&mut self, Queued { seq, id, item, .. }: &Queued, offset: u64) {
        assert_eq!(*seq, self.durable + 1, "records reach the disk in order");
        self.durable = *seq;
        let (Some(id), Item::Entry(entry, _)) = (id, item) else { return };
        let segment = self.segments.back().expect("it was written to one").number;
        if self.reopened.0 != segment {
            self.reopened = (segment, HashSet::default());
        }
        let old = self.index.insert(*id, Place::new(segment, offset, entry.stage == Stage::Open));
        let had_ended = old.is_some_and(|it| !it.is_open() && it.segment(segment) == segment);
        if entry.stage == Stage::Open {
            self.reopened.1.extend(had_ended.then_some(*id));
        } else {
            if !had_ended && !self.reopened.1.remove(id) {
                self.kept.add(entry.member, 1);
            }
            self.kept_bytes.add(entry.member, entry.bytes_of_key());
            if self.recent.get(id).is_some_and(|live| live.seq == *seq) {
                self.recent.remove(id);
            }
        }
    }

    /// Writes a key's last record on the disk again, so that its segment can go, unless a later one waits or
    /// the disk is busy. That ends no try a second time.
    pub fn carry(&mut self, id: KeyId, entry: Entry) {
        let live = self.recent.get(&id).or_else(|| self.overdue.get(&id));
        if live.is_none_or(|it| it.seq <= self.durable && !it.keeps_its_number(self.inherited))
            && self.last - self.durable < MAX_WAITING / 2
            && self.may_put()
        {
            let stage = if entry.stage == Stage::Open { Stage::Open } else { Stage::Noted };
            self.put(id, Entry { stage, ..entry.detached() });
        }
    }

    /// Raises the horizons to cover the keys of the records before `first`, which are about to go.
    pub fn forget_below(&mut self, first: Seq, horizons: Horizons, ahead: Ahead) {
        horizons.into_iter().for_each(|(from, millis)| raise(&mut self.horizons, from, millis));
        self.ahead = ahead;
        if let Some(replica) = &mut self.replica {
            replica.forget_below = replica.forget_below.max(first);
            replica.leading.iter_mut().for_each(|it| it.has_forgotten = true);
        }
    }

    /// Records, once for each, the open tries that were over by `before`.
    pub fn note_overdue(&mut self, now: SystemTime, before: SystemTime) {
        if !self.may_put() {
            return;
        }
        let open = self.recent.iter_mut().filter(|(_, live)| live.entry.stage == Stage::Open);
        let mut due: Vec<_> = open
            .filter(|(_, live)| !live.keeps_its_number(self.inherited))
            .filter_map(|(id, live)| {
                let is_due = live.entry.over_by(*live.since.get_or_insert(now)) <= before;
                is_due.then(|| (live.seq, *id, live.entry.clone()))
            })
            .collect();
        due.sort_unstable_by_key(|(seq, ..)| *seq);
        for (_, id, entry) in due {
            self.enqueue(id, entry, Overdue::Now);
        }
    }
}
