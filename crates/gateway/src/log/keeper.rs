//! The work that no payment waits for: summaries, runs, forgetting, the head, and notes for the audit.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use super::disk::if_found;
use super::entry::{Entry, Horizons, Item, LONGEST_TRY, Stage, millis, raise};
use super::head::Head;
use super::index::{KeyId, Place};
use super::runs::{self, MERGE_STEP_BYTES, Merge, Runs, Spilled};
use super::segment::{self, Header, Scan};
use super::summary::{self, Summary};
use super::table::Table;
use super::{Limits, LogError, Now, Seq, Shared};

/// How often the head of a log in use is written.
const HEAD_PERIOD: Duration = Duration::from_secs(5);
/// How often the counts of refused requests are recorded, at most: 100 KB a day.
const REFUSALS_PERIOD: Duration = Duration::from_secs(60);
/// A request waits 2 s past its deadline, and is then told `unknown`.
const OVERDUE_AFTER: Duration = Duration::from_secs(2);
/// Keys that leave memory at one go, which holds payments up for about 0.1 ms.
const CHUNK: usize = 1024;
/// From a run that could not be made to the next try, each of which may fill the disk again.
const RUNS_RETRY: Duration = Duration::from_secs(60);
/// So many new records pay for one that is written again.
const NEW_PER_CARRIED: u64 = 8;
/// So many are written again for nothing, so that a few keys hold up no segment of a quiet log.
const FEW_CARRIED: u64 = 64;

/// The segments whose keys are forgotten, and which are yet to be renamed.
pub(super) type Forgotten = VecDeque<u64>;

pub(super) struct Keeper {
    shared: Arc<Shared>,
    head: Head,
    head_at: Duration,
    refusals_at: Duration,
    count_at: Duration,
    /// Segments before this one have a summary.
    summarised_before: u64,
    forgotten: Forgotten,
    merge: Option<Merge>,
    /// Why the last run could not be made, and when the next is tried.
    unindexed: Option<(String, Duration)>,
    allowance: Allowance,
}

/// **What the log writes again is a small share of what it is given,** so an idle one does not grow. A segment
/// whose keys it cannot afford is remembered for longer, and so are those after it.
#[derive(Default)]
struct Allowance {
    /// New records that have yet to pay for any, and the last that has been counted.
    new: u64,
    counted: Seq,
    /// How many keys the oldest segment waits to afford, and when they are counted again, since they expire.
    wanted: Option<(u64, Duration)>,
}

impl Allowance {
    /// Only records that are still remembered count: those from the `first` to the `last`.
    fn earn(&mut self, first: Seq, last: Seq) {
        self.new = (self.new + last.saturating_sub(self.counted)).min(last.saturating_sub(first));
        self.counted = last;
    }

    fn affords(&self, keys: u64) -> bool {
        keys <= FEW_CARRIED.max(self.new / NEW_PER_CARRIED)
    }

    fn spend(&mut self, keys: u64) {
        self.new = self.new.saturating_sub(keys * NEW_PER_CARRIED);
        self.counted += keys;
    }

    fn is_short(&self, running: Duration) -> bool {
        self.wanted.is_some_and(|(keys, until)| running < until && !self.affords(keys))
    }
}

impl Shared {
    /// The old ones are dropped with no lock held, since that can free a gigabyte, or a file as large.
    fn set_runs(&self, runs: Runs) {
        let old = std::mem::replace(&mut self.table().runs, runs);
        drop(old);
    }
}

impl Keeper {
    pub fn new(shared: Arc<Shared>, head: Head, forgotten: Forgotten) -> Keeper {
        let summarised_before = shared.table().segments.back().map_or(0, |last| last.number);
        let (head_at, refusals_at, count_at) = Default::default();
        Keeper {
            shared,
            head,
            head_at,
            refusals_at,
            count_at,
            summarised_before,
            forgotten,
            merge: None,
            unindexed: None,
            allowance: Allowance::default(),
        }
    }

    pub fn step(&mut self, now: Now) -> Result<(), LogError> {
        self.shared.table().running = now.running;
        self.shared.change(|table| table.note_overdue(now.wall, now.wall - OVERDUE_AFTER));
        let free_bytes = self.shared.disk.free_bytes();
        self.shared.table().free_bytes = free_bytes;
        if now.running >= self.refusals_at && self.shared.table().disk_trouble().is_none() {
            self.refusals_at = now.running + REFUSALS_PERIOD;
            self.note_refusals();
        }
        if now.running >= self.count_at {
            self.count_at = now.running + HEAD_PERIOD;
            self.count_segments()?;
        }
        // Neither holds the other up.
        let head = if now.running >= self.head_at { self.write_head(now) } else { Ok(()) };
        head.and(self.summarise()).and(self.forget(now)).and(self.retire()).and(self.make_runs(now))
    }

    /// A disk that is nearly full is left to the payments.
    fn make_runs(&mut self, now: Now) -> Result<(), LogError> {
        self.unindexed.take_if(|(_, until)| *until <= now.running);
        if self.unindexed.is_none() && self.shared.table().scarce_room.is_none() {
            let failure = self.spill().and(self.merge()).err();
            self.unindexed = failure.map(|it| (it.to_string(), now.running + RUNS_RETRY));
        }
        self.unindexed.clone().map_or(Ok(()), |(why, _)| Err(LogError::Unindexed(why)))
    }

    fn spill(&mut self) -> Result<(), LogError> {
        let Shared { disk, secret, limits, .. } = &*self.shared;
        let (runs, due) = {
            let Table { runs, segments, .. } = &mut *self.shared.table();
            (runs.clone(), runs.due(segments.make_contiguous(), limits).map(<[_]>::to_vec))
        };
        let Some(due) = due else { return Ok(()) };
        let Spilled { run, found, finals } = runs::spill(&**disk, &due, secret, limits)?;
        let runs = runs.with(run, limits);
        // First, so that whoever misses a key in memory then finds it there.
        self.shared.set_runs(runs);
        for some in found.chunks(CHUNK) {
            let index = &mut self.shared.table().index;
            some.iter()
                .filter(|it| !it.place.is_open())
                .for_each(|it| index.remove(it.id, it.place));
        }
        let kept = &mut self.shared.table().kept;
        finals.each().for_each(|(member, count)| kept.remove(member, count));
        Ok(())
    }

    fn merge(&mut self) -> Result<(), LogError> {
        let (disk, limits, table) = (&*self.shared.disk, &self.shared.limits, self.shared.table());
        let (runs, oldest) = (table.runs.clone(), table.segments.front().map_or(0, |it| it.number));
        drop(table);
        if self.merge.take_if(|it| it.is_outdated(oldest)).is_some() {
            Merge::discard(disk);
        }
        let next = self
            .merge
            .take()
            .map(Ok)
            .or_else(|| Merge::due(disk, &runs, oldest, limits).transpose());
        let Some(mut merge) = next.transpose()? else { return Ok(()) };
        match merge.step(disk, MERGE_STEP_BYTES)? {
            true => self.shared.set_runs(runs.with(merge.finish(disk)?, limits)),
            false => self.merge = Some(merge),
        }
        Ok(())
    }

    /// Gives the audit what it lacks, before a stop.
    pub fn note_all(&self, now: Now) {
        self.shared.change(|table| table.note_overdue(now.wall, now.wall + LONGEST_TRY));
        self.note_refusals();
    }

    fn note_refusals(&self) {
        self.shared.change(|table| {
            if table.may_put() && !table.refusals.is_empty() {
                let counts = std::mem::take(&mut table.refusals);
                table.enqueue_refusals(counts.into_iter().collect());
            }
        });
    }

    /// A cleaner of `*.log` would leave keys that cannot be answered.
    fn count_segments(&self) -> Result<(), LogError> {
        let needed: Vec<_> = self.shared.table().segments.iter().map(|it| it.number).collect();
        let found = segment::numbers(&*self.shared.disk)?;
        // The last may be replaced while the folder is listed, and the writer looks after it.
        let mut ended = needed.iter().rev().skip(1);
        if let Some(&gone) = ended.find(|number| found.binary_search(number).is_err()) {
            self.shared.table().tampered = Some(segment::name(gone));
        }
        Ok(())
    }

    pub fn write_head(&mut self, now: Now) -> Result<(), LogError> {
        let durable = self.shared.table().durable;
        if durable > self.head.durable {
            let head = Head { durable, ..self.head.clone() };
            head.write(&*self.shared.disk)?;
            (self.head, self.head_at) = (head, now.running + HEAD_PERIOD);
        }
        Ok(())
    }

    /// The first segment from `number` on that has ended, and the one after it.
    fn ended_from(&self, number: u64) -> Option<[Header; 2]> {
        let segments = &self.shared.table().segments;
        let at = segments.partition_point(|it| it.number < number);
        Some([*segments.get(at)?, *segments.get(at + 1)?])
    }

    fn summary(&self, [segment, next]: [Header; 2]) -> Result<Summary, LogError> {
        let disk = &*self.shared.disk;
        Summary::of(disk, Scan::of(disk, segment.number)?, next.first, &self.shared.secret)
    }

    fn summarise(&mut self) -> Result<(), LogError> {
        while let Some(pair) = self.ended_from(self.summarised_before) {
            self.summary(pair)?;
            self.summarised_before = pair[1].number;
        }
        Ok(())
    }

    /// Only time lets a key go, never a lack of room.
    fn forget(&mut self, now: Now) -> Result<(), LogError> {
        while let Some([oldest, next]) = self.ended_from(0) {
            let table = self.shared.table();
            // A follower forgets what a leader has, since it can write no key again.
            let is_released =
                table.replica.as_ref().is_some_and(|it| next.first <= it.forget_below);
            let (may_put, age) = (table.may_put(), table.age(self.shared.age + now.running));
            self.allowance.earn(oldest.first, table.last);
            drop(table);
            let since = next.began.max(Duration::from_secs(self.head.kept_since));
            let waits =
                !may_put || self.is_kept(since, age) || self.allowance.is_short(now.running);
            if !is_released && waits {
                break;
            }
            self.allowance.wanted = None;
            let summary = self.summary([oldest, next])?;
            let raised = match is_released {
                true => Some(Horizons::new()),
                false => self.carry(&summary, [oldest, next], age, now)?,
            };
            let Some(mut raised) = raised else { break };
            self.shared
                .table()
                .horizons
                .iter()
                .for_each(|(&from, &millis)| raise(&mut raised, from, millis));
            let mut ahead = self.head.ahead.clone();
            ahead.trim(&raised);
            let horizons = raised.clone().into_iter().collect();
            let head = Head {
                remembered_from: next.first,
                horizons,
                ahead: ahead.clone(),
                ..self.head.clone()
            };
            head.write(&*self.shared.disk)?;
            self.head = head;
            // First, so that whoever misses a key then sees a horizon that covers it.
            self.shared.change(|table| table.forget_below(next.first, raised, ahead));
            for places in summary.places.chunks(CHUNK) {
                let index = &mut self.shared.table().index;
                places.iter().for_each(|&(id, place)| index.remove(id, place));
            }
            let mut table = self.shared.table();
            if table.runs.end().is_none() {
                for (&member, &(count, bytes)) in &summary.finals {
                    table.kept.remove(member, count);
                    table.kept_bytes.remove(member, bytes);
                }
            }
            table.segments.pop_front();
            let gone = table.runs.forget(next.number);
            gone.iter()
                .flat_map(|it| it.about.shares())
                .for_each(|(member, bytes)| table.kept_bytes.remove(member, bytes));
            drop(table);
            // The next start removes one that stays.
            gone.inspect(|run| _ = self.shared.disk.remove(&run.about.name()));
            self.forgotten.push_back(oldest.number);
        }
        Ok(())
    }

    /// Whether a retention that began at this age of the log still lasts.
    fn is_kept(&self, since: Duration, age: Duration) -> bool {
        age < since + LONGEST_TRY + self.shared.limits.keep
    }

    /// Gives the segments that nothing needs any more the names that let their operator move them away.
    fn retire(&mut self) -> Result<(), LogError> {
        let disk = &*self.shared.disk;
        while let Some(&number) = self.forgotten.front() {
            let (name, summary) = (segment::name(number), summary::name(number));
            if_found(disk.remove(&summary)).map_err(disk.failed(&summary))?;
            let retired = segment::retired_name(number, self.shared.id);
            if_found(disk.rename(&name, &retired)).map_err(disk.failed(&name))?;
            self.forgotten.pop_front();
        }
        Ok(())
    }

    /// Writes again the keys that are to outlast a segment, if it can afford them all. Once none needs the segment,
    /// returns the others' horizons.
    fn carry(
        &mut self,
        summary: &Summary,
        pair: [Header; 2],
        age: Duration,
        now: Now,
    ) -> Result<Option<Horizons>, LogError> {
        let (mut needed, mut carried) = (0, 0);
        let horizons = self.outlasting(summary, pair, age, now.wall, |_, _, _| needed += 1)?;
        if needed == 0 {
            return Ok(Some(horizons));
        } else if !self.allowance.affords(needed) {
            self.allowance.wanted = Some((needed, now.running + Limits::LEAST_KEEP));
            return Ok(None);
        }
        let scanned = self.outlasting(summary, pair, age, now.wall, |table, id, entry| {
            let before = table.last;
            table.carry(id, entry);
            carried += table.last - before;
        });
        self.allowance.spend(carried);
        scanned.map(|_| None)
    }

    /// Hands `each` the keys that are to outlast a segment, and have their last record in it. Returns the others' horizons.
    ///
    /// A key goes only once both clocks allow it: running time, which no step of the wall clock shortens, and the
    /// wall clock, so that no horizon comes to lie in the future.
    fn outlasting(
        &self,
        summary: &Summary,
        [segment, next]: [Header; 2],
        age: Duration,
        wall: SystemTime,
        mut each: impl FnMut(&mut Table, KeyId, Entry),
    ) -> Result<Horizons, LogError> {
        let shared = &self.shared;
        let is_ahead = |time| time > millis(wall + LONGEST_TRY);
        let has_any = summary.has_early_finals
            || summary.horizons.values().copied().any(is_ahead)
            || summary.places.iter().any(|(_, place)| place.is_open());
        if !has_any {
            return Ok(summary.horizons.clone());
        }
        let mut scan = Scan::of(&*shared.disk, segment.number)?;
        let mut horizons = Horizons::new();
        // Only the keeper changes them, and any later record of a key is in memory.
        let runs = shared.table().runs.clone();
        while scan.next < next.first {
            let (at, stored) = scan.next_synced()?;
            let Item::Entry(entry, _) = &stored.item else { continue };
            let is_open = entry.stage == Stage::Open;
            let left =
                stored.early_final().and_then(|it| it.deadline.duration_since(stored.written).ok());
            let since = entry.kept_since.unwrap_or(next.began + left.unwrap_or_default());
            if !(is_open || self.is_kept(since, age) || is_ahead(millis(entry.deadline))) {
                raise(&mut horizons, entry.key.from, millis(entry.deadline));
                continue;
            }
            let id = KeyId::of(&entry.key, &shared.secret);
            let place = Place::new(segment.number, at, is_open);
            let last_here = summary.places.binary_search_by_key(&id, |it| it.0);
            if last_here.is_ok_and(|at| summary.places[at].1 != place) {
                continue;
            }
            let in_runs = runs.find(&*shared.disk, id, segment.number)?.map(|it| it.place);
            shared.change(|table| {
                if table.index.get(id).or(in_runs) == Some(place) {
                    let kept_since = Some(since).filter(|_| !is_open);
                    each(table, id, Entry { kept_since, ..entry.clone() });
                }
            });
        }
        Ok(horizons)
    }
}
