//! The older part of the index, which is on the disk.
//!
//! Segments that have ended are **spilled** from memory to a [run](super::run), and every four runs of one level are
//! merged. **The runs cover the oldest segments with no gap, and memory has all later ones and every open key.** So a
//! key's last record is the first that is found in memory, or in the runs from the newest on.
//!
//! Only their filters take memory, and those shrink to fit. More new keys then need a read, and no answer changes.

use std::cmp::Reverse;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use super::disk::Disk;
use super::filter::Filter;
use super::index::KeyId;
use super::limits::Shares;
use super::run::{self, About, Draft, Found, PIECE_BYTES, Run};
use super::segment::{Header, Scan};
use super::summary::Summary;
use super::{Limits, LogError};

/// Each level has three runs at most, but for those that wait. Six levels hold 8,000 million keys.
const MERGED: usize = 4;
/// What one step of the keeper merges: 32 MB a second, of which 100,000 payments a second need half.
pub(super) const MERGE_STEP_BYTES: u64 = 8 * PIECE_BYTES as u64;
const SPILL_DRAFT: &str = "spill.new";
const MERGE_DRAFT: &str = "merge.new";

/// Oldest first. It is replaced whole, so a look-up reads with no lock.
#[derive(Clone, Default)]
pub(super) struct Runs(Arc<[(Arc<Run>, Arc<Filter>)]>);

/// A new run.
pub(super) struct Spilled {
    pub run: (Run, Filter),
    pub found: Vec<Found>,
    /// How many final keys its segments have.
    pub finals: Shares,
}

impl Runs {
    /// Takes the files that fit the remembered `segments`, removes the others, and makes those that are due.
    /// Returns also the keys that may be open in them.
    pub fn recover(
        disk: &dyn Disk,
        segments: &[Header],
        secret: &[u8; 16],
        limits: &Limits,
        is_copy: bool,
    ) -> (Runs, Vec<Found>) {
        let names = disk.list().unwrap_or_default();
        let mut spans = Vec::from_iter(names.iter().filter_map(|it| run::span_of(it)));
        // A copy may have been laid over another state of the log.
        spans.retain(|_| !is_copy);
        spans.sort_unstable_by_key(|&(first, last)| (Reverse(last), first));
        let (mut runs, mut open, oldest) =
            (Runs::default(), Vec::new(), segments.first().map_or(0, |it| it.number));
        loop {
            let end = runs.end();
            let follows = |it: &&(u64, u64)| end.map_or(it.0 <= oldest, |end| it.0 == end);
            let Some((run, filter, its_open)) =
                spans.iter().filter(follows).find_map(|&(first, last)| {
                    let pair =
                        *segments.get(last.checked_sub(oldest)? as usize..)?.first_chunk()?;
                    Run::open(disk, &run::name(first, last))
                        .filter(|it| it.0.about.ends == About::ends_of(pair))
                })
            else {
                break;
            };
            runs = runs.with((run, filter), limits);
            open.extend(its_open);
        }
        let is_stale = |name: &&String| match run::span_of(name) {
            Some(span) => !runs.all().any(|it| (it.about.first, it.about.last) == span),
            None => [SPILL_DRAFT, MERGE_DRAFT].contains(&name.as_str()),
        };
        names.iter().filter(is_stale).for_each(|name| _ = disk.remove(name));
        // What cannot be spilled now, as on a full disk, stays in memory.
        while let Some(due) = runs.due(segments, limits)
            && let Ok(Spilled { run, found, .. }) = spill(disk, due, secret, limits)
        {
            runs = runs.with(run, limits);
            open.extend(found.into_iter().filter(|it| it.place.is_open()));
            // The keeper merges a few, but each holds a descriptor until then.
            while runs.0.len() > 8 * MERGED
                && let Ok(Some(mut merge)) = Merge::due(disk, &runs, oldest, limits)
                && merge.step(disk, u64::MAX).is_ok()
                && let Ok(run) = merge.finish(disk)
            {
                runs = runs.with(run, limits);
            }
        }
        open.retain(|it| it.segment >= oldest);
        (runs, open)
    }

    pub fn all(&self) -> impl Iterator<Item = &Arc<Run>> {
        self.0.iter().map(|(run, _)| run)
    }

    /// The segment that follows them.
    pub fn end(&self) -> Option<u64> {
        self.0.last().map(|(run, _)| run.about.last + 1)
    }

    pub fn filter_bytes(&self) -> u64 {
        self.0.iter().map(|(_, filter)| filter.bytes()).sum()
    }

    /// Whether [`find`](Self::find) would read the disk.
    pub fn may_have(&self, id: KeyId) -> bool {
        self.0.iter().any(|(_, filter)| filter.may_have(id))
    }

    /// The key's last record in them, unless that is before the `oldest` segment.
    pub fn find(&self, disk: &dyn Disk, id: KeyId, oldest: u64) -> Result<Option<Found>, LogError> {
        let likely = self.0.iter().rev().filter(|(_, filter)| filter.may_have(id));
        let found = likely.map(|(run, _)| run.find(disk, id)).find_map(Result::transpose);
        Ok(found.transpose()?.filter(|it| it.segment >= oldest))
    }

    /// The next segments to spill and the one after them, once they have enough records.
    pub fn due<'a>(&self, segments: &'a [Header], limits: &Limits) -> Option<&'a [Header]> {
        // The last may yet be replaced, by one with another header.
        let (_, segments) = segments.split_last()?;
        let rest = &segments[segments.partition_point(|it| Some(it.number) < self.end())..];
        let first = rest.first()?.first;
        rest.get(..=rest.partition_point(|it| it.first - first < limits.spill_records))
    }

    /// With this one in place of those that it covers. The largest filters are halved until all fit.
    pub fn with(&self, (run, filter): (Run, Filter), limits: &Limits) -> Runs {
        let span = run.about.first..=run.about.last;
        let mut all =
            Vec::from_iter(self.0.iter().filter(|it| !span.contains(&it.0.about.first)).cloned());
        all.insert(
            all.partition_point(|it| it.0.about.first < run.about.first),
            (run.into(), filter.into()),
        );
        while all.iter().map(|it| it.1.bytes()).sum::<u64>() > limits.filter_bytes {
            let (_, largest) = all.iter_mut().max_by_key(|it| it.1.bytes()).expect("there is one");
            *largest = largest.halved().into();
        }
        Runs(all.into())
    }

    /// Takes the first away, if that has no segment from `oldest` on.
    pub fn forget(&mut self, oldest: u64) -> Option<Arc<Run>> {
        let (gone, _) = self.0.first().filter(|it| it.0.about.last < oldest)?.clone();
        self.0 = self.0[1..].into();
        Some(gone)
    }
}

/// Makes a run of all these `segments` but the last.
pub(super) fn spill(
    disk: &dyn Disk,
    segments: &[Header],
    secret: &[u8; 16],
    limits: &Limits,
) -> Result<Spilled, LogError> {
    let ends = *segments.last_chunk().expect("one has ended, and one follows");
    let mut about = About::new(segments[0].number, ends);
    let (mut found, mut finals) = (Vec::new(), Shares::default());
    for pair in segments.windows(2) {
        let segment = pair[0].number;
        let summary = Summary::of(disk, Scan::of(disk, segment)?, pair[1].first, secret)?;
        found.extend(summary.places.into_iter().map(|(id, place)| Found { id, segment, place }));
        for (member, (count, bytes)) in summary.finals {
            finals.add(member, count);
            *about.bytes.entry(member.0).or_default() += bytes;
        }
    }
    found.sort_unstable_by_key(|it| (it.id, Reverse(it.segment)));
    found.dedup_by_key(|it| it.id);
    let write = || {
        let mut draft =
            Draft::new(disk, SPILL_DRAFT, about, found.len() as u64, limits.filter_bytes / 4)?;
        found.iter().try_for_each(|&it| draft.add(it))?;
        draft.finish(disk)
    };
    let run =
        write().inspect_err(|_| _ = disk.remove(SPILL_DRAFT)).map_err(disk.failed(SPILL_DRAFT))?;
    Ok(Spilled { run, found, finals })
}

/// Makes one run of several, in steps, since that can take an hour.
pub(super) struct Merge {
    /// Oldest first.
    inputs: Vec<Input>,
    draft: Draft,
}

struct Input {
    run: Arc<Run>,
    next_block: u64,
    /// Those that have been read, last first. It is empty only at the run's end.
    entries: Vec<Found>,
}

impl Input {
    fn refill(&mut self, disk: &dyn Disk) -> Result<(), LogError> {
        if self.entries.is_empty() {
            self.entries = self.run.read_on(disk, &mut self.next_block)?;
            self.entries.reverse();
        }
        Ok(())
    }
}

impl Merge {
    /// It leaves a run alone once that has begun to be forgotten, so that the file soon goes.
    pub fn due(
        disk: &dyn Disk,
        runs: &Runs,
        oldest: u64,
        limits: &Limits,
    ) -> Result<Option<Merge>, LogError> {
        let all = Vec::from_iter(runs.all());
        let is_fit = |it: &Run, level| {
            it.about.level == level && it.about.first >= oldest && !it.is_damaged.load(Relaxed)
        };
        let Some(due) =
            all.windows(MERGED).find(|due| due.iter().all(|it| is_fit(it, due[0].about.level)))
        else {
            return Ok(None);
        };
        let about = About::of_all(due.iter().map(|it| &it.about));
        let keys = due.iter().map(|it| it.about.keys).sum();
        let draft = Draft::new(disk, MERGE_DRAFT, about, keys, limits.filter_bytes / 4)
            .map_err(disk.failed(MERGE_DRAFT))?;
        let input =
            |run: &&Arc<Run>| Input { run: Arc::clone(run), next_block: 0, entries: Vec::new() };
        Ok(Some(Merge { inputs: due.iter().map(input).collect(), draft }))
    }

    /// Whether its first run has been forgotten meanwhile.
    pub fn is_outdated(&self, oldest: u64) -> bool {
        self.inputs[0].run.about.last < oldest
    }

    /// Writes about so many `bytes`, and returns whether that was all. After an error it must be dropped.
    pub fn step(&mut self, disk: &dyn Disk, bytes: u64) -> Result<bool, LogError> {
        let until = self.draft.written.saturating_add(bytes);
        let mut work = || {
            while self.draft.written < until {
                self.inputs.iter_mut().try_for_each(|it| it.refill(disk))?;
                let firsts = self.inputs.iter().rev().filter_map(|it| it.entries.last());
                // Of equal ones, that gives the first, which is the newest.
                let Some(&next) = firsts.min_by_key(|it| it.id) else { return Ok(true) };
                self.inputs
                    .iter_mut()
                    .for_each(|input| _ = input.entries.pop_if(|it| it.id == next.id));
                self.draft.add(next).map_err(|error| disk.failed(MERGE_DRAFT)(error))?;
            }
            Ok(false)
        };
        work().inspect_err(|_| Merge::discard(disk))
    }

    /// The files that it replaces are removed, and can be read for as long as they are open.
    pub fn finish(self, disk: &dyn Disk) -> Result<(Run, Filter), LogError> {
        let run = self
            .draft
            .finish(disk)
            .inspect_err(|_| Merge::discard(disk))
            .map_err(disk.failed(MERGE_DRAFT))?;
        self.inputs.iter().for_each(|it| _ = disk.remove(&it.run.about.name()));
        Ok(run)
    }

    pub fn discard(disk: &dyn Disk) {
        let _ = disk.remove(MERGE_DRAFT);
    }
}
