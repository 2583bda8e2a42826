//! What the sides of a receiver share.
//!
//! Each key belongs to one **side**, and so do its records and its jobs. But an application has one capacity, so
//! **all sides take their turns from one set of slots.** A side notes its changes, and makes them all under one lock.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use foldhash::fast::FixedState;
use tessa_clock::Mono;
use tessa_endpoint::{IsdAs, MAX_MESSAGE};

use super::pace::Sample;
use super::slots::{Holder, Slot, Slots, Turn};
use super::{JobId, MAX_REQUESTS};
use crate::settle::Services;

/// Longer messages share one room for each member, in its session and in the endpoint's inbox.
const SHORT: u32 = 64 << 10;
/// Half of that room.
const SLOW_ROOM: u64 = MAX_MESSAGE as u64;
/// An application that has had a message for longer is slow: a payer's line then goes on without it.
const SLOW: Duration = Duration::from_secs(1);

/// Says which side has a key, or a job.
#[derive(Clone)]
pub(crate) struct Sides {
    count: usize,
    hasher: FixedState,
}

impl Sides {
    /// Payers choose the keys, so they should not know the `seed`.
    pub fn new(count: usize, seed: u64) -> Sides {
        Sides { count, hasher: FixedState::with_seed(seed) }
    }

    /// It goes by the key that was `given`, since a plain message and an offer can have the same.
    pub fn of_key(&self, member: IsdAs, given: &str) -> usize {
        (self.hasher.hash_one((member, given)) % self.count as u64) as usize
    }

    pub fn of_job(&self, job: JobId) -> usize {
        (job % self.count as u64) as usize
    }
}

/// An application's number, whether the request is a void, and whose it is.
pub(super) type Line = (usize, bool, Holder);

pub(super) enum Change {
    /// With the time by which it should be answered.
    Join(JobId, Mono),
    Leave(JobId),
    Ask(Slot),
    /// There is a sample if the application has worked on it.
    Release(Slot, Option<Sample>),
}

/// One side's way to what they share.
pub(super) struct Pool {
    shared: Arc<Shared>,
    side: usize,
    changes: Vec<(Line, Change)>,
}

struct Shared {
    sides: Sides,
    jobs: AtomicU64,
    lacks_ledger: AtomicBool,
    state: Mutex<State>,
    /// Unless there is only one application.
    long: Option<Mutex<Long>>,
}

/// The jobs with long messages, by application and member, each with when it came and its bytes.
type Long = BTreeMap<(usize, IsdAs, JobId), (Mono, u32)>;

struct State {
    /// For each application: for POSTs, and for DELETEs.
    slots: Vec<[Slots; 2]>,
    /// For each side, those that it has yet to fetch.
    turns: Vec<Vec<Turn>>,
    /// The sides read their clocks before they get here, and the slots' time must not go back.
    now: Mono,
}

/// What a side gets for its changes.
pub(super) struct Turns {
    pub own: Vec<Turn>,
    /// Other sides that have turns to fetch now.
    pub woken: Vec<usize>,
    /// When to ask again although nothing has changed.
    pub again_at: Option<Mono>,
}

impl Pool {
    /// One for each side. Each application has slots of its own, so that a slow one holds up no other.
    pub fn for_each(sides: Sides, services: &Services) -> Vec<Pool> {
        let slots =
            services.0.iter().map(|it| [it.slots, MAX_REQUESTS[1]].map(Slots::new)).collect();
        let (count, turns) = (sides.count, (0..sides.count).map(|_| Vec::new()).collect());
        let state = Mutex::new(State { slots, turns, now: Mono::START });
        let long = (services.0.len() > 1).then(Mutex::default);
        let shared =
            Arc::new(Shared { sides, jobs: 1.into(), lacks_ledger: false.into(), state, long });
        (0..count)
            .map(|side| Pool { shared: Arc::clone(&shared), side, changes: Vec::new() })
            .collect()
    }

    pub fn next_job(&self) -> JobId {
        self.shared.jobs.fetch_add(1, Relaxed) * self.shared.sides.count as u64 + self.side as u64
    }

    pub fn lacks_ledger(&self) -> bool {
        self.shared.lacks_ledger.load(Relaxed)
    }

    pub fn set_lacks_ledger(&self, lacks: bool) {
        if self.lacks_ledger() != lacks {
            self.shared.lacks_ledger.store(lacks, Relaxed);
        }
    }

    /// Counts a job's message of so many `bytes`, unless its application is slow and has half of its member's room.
    /// The rest is for that member's messages to the other applications.
    pub fn take_room(
        &self,
        (application, _, (member, _)): Line,
        job: JobId,
        bytes: u32,
        now: Mono,
    ) -> bool {
        let Some(mut long) = self.long(bytes) else { return true };
        let held = long.range((application, member, 0)..=(application, member, JobId::MAX));
        let is_slow = held.clone().any(|(_, &(came, _))| now - came >= SLOW);
        let all = held.map(|(_, &(_, bytes))| bytes).chain([bytes]).map(u64::from).sum::<u64>();
        let has_room = !is_slow || all <= SLOW_ROOM;
        long.extend(has_room.then_some(((application, member, job), (now, bytes))));
        has_room
    }

    pub fn free_room(&self, (application, _, (member, _)): Line, job: JobId, bytes: u32) {
        self.long(bytes).and_then(|mut long| long.remove(&(application, member, job)));
    }

    /// If a message of so many `bytes` counts there.
    fn long(&self, bytes: u32) -> Option<MutexGuard<'_, Long>> {
        let long = self.shared.long.as_ref().filter(|_| bytes > SHORT)?;
        Some(long.lock().expect("nothing panics while it holds the jobs"))
    }

    pub fn note(&mut self, line: Line, change: Change) {
        self.changes.push((line, change));
    }

    pub fn has_changes(&self) -> bool {
        !self.changes.is_empty()
    }

    /// Makes the changes, and gives out the turns that follow. None of its `own` is for a job that has left.
    pub fn exchange(&mut self, now: Mono) -> Turns {
        let mut state = self.shared.state.lock().expect("nothing panics while it holds the slots");
        state.now = state.now.max(now);
        let State { slots, turns, now: latest } = &mut *state;
        for ((application, is_void, holder), change) in self.changes.drain(..) {
            let slots = &mut slots[application][usize::from(is_void)];
            match change {
                Change::Join(job, answer_by) => slots.join(holder, job, answer_by),
                Change::Ask(slot) => slots.note_asked(holder, slot, *latest),
                Change::Release(slot, sample) => slots.release(holder, slot, sample, *latest),
                Change::Leave(job) => {
                    match turns[self.side].extract_if(.., |it| it.job() == job).next() {
                        Some(Turn::Go(_, slot)) => slots.release(holder, slot, None, *latest),
                        Some(Turn::TooLate(_)) | None => slots.leave(holder, job),
                    }
                }
            }
        }
        let mut woken = Vec::new();
        for slots in slots.iter_mut().flatten() {
            while let Some(turn) = slots.next(*latest) {
                let side = self.shared.sides.of_job(turn.job());
                woken.extend((side != self.side && turns[side].is_empty()).then_some(side));
                turns[side].push(turn);
            }
        }
        let again_at = slots.iter().flatten().filter_map(|it| it.wakes_at(now)).min();
        Turns { own: std::mem::take(&mut turns[self.side]), woken, again_at }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::settle::Service;

    const LINE: Line = (0, false, (IsdAs(1), false));

    #[test]
    fn a_slow_application_leaves_half_of_a_members_room_to_the_others() {
        let services = Services([4, 4].map(|slots| Service { pattern: None, slots }).into());
        let pool = Pool::for_each(Sides::new(1, 0), &services).remove(0);
        let (file, later) = (4 << 20, Mono::START + SLOW);
        assert!((0..5).all(|job| pool.take_room(LINE, job, file, Mono::START)));
        assert!(!pool.take_room(LINE, 5, file, later) && pool.take_room(LINE, 6, SHORT, later));
        assert!(pool.take_room((1, false, LINE.2), 7, file, later));
        assert!(pool.take_room((0, false, (IsdAs(2), false)), 8, file, later));
        (0..2).for_each(|job| pool.free_room(LINE, job, file));
        assert_eq!([9, 10].map(|job| pool.take_room(LINE, job, file, later)), [true, false]);
    }

    #[test]
    fn a_slot_that_one_side_frees_goes_to_another_and_on_if_that_job_has_left() {
        // A member gets one of these.
        let services = Services(vec![Service { pattern: None, slots: 4 }]);
        let mut pools = Pool::for_each(Sides::new(3, 0), &services);
        let mut jobs = Vec::new();
        let mut join = |pool: &mut Pool| {
            jobs.push(pool.next_job());
            pool.note(LINE, Change::Join(jobs[jobs.len() - 1], Mono::NEVER));
            pool.exchange(Mono::START).own
        };
        let first = pools.iter_mut().flat_map(&mut join).collect::<Vec<_>>();
        let [Turn::Go(_, slot)] = first[..] else { panic!("one holds the slot") };
        pools[0].note(LINE, Change::Release(slot, None));
        assert_eq!(pools[0].exchange(Mono::START).woken, [1]);
        pools[1].note(LINE, Change::Leave(jobs[1]));
        let Turns { own, woken, .. } = pools[1].exchange(Mono::START);
        assert!(own.is_empty() && woken == [2]);
        assert!(
            matches!(pools[2].exchange(Mono::START).own[..], [Turn::Go(job, _)] if job == jobs[2])
        );
    }
}
