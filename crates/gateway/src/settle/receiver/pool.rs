//! What the sides of a receiver share.
//!
//! Each key belongs to one **side**, and so do its records and its jobs. But an application has one capacity, so
//! **all sides take their turns from one set of slots.** A side notes its changes, and makes them all under one lock.

use std::hash::BuildHasher;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex};

use foldhash::fast::FixedState;
use tessa_clock::Mono;
use tessa_endpoint::IsdAs;

use super::pace::Sample;
use super::slots::{Holder, Slot, Slots, Turn};
use super::{JobId, MAX_REQUESTS};
use crate::settle::Services;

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
}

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
        let shared = Arc::new(Shared { sides, jobs: 1.into(), lacks_ledger: false.into(), state });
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
