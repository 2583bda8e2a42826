//! Which connection gives way when there are too many.
//!
//! First come strangers, who have had no request admitted, past a small pool of their own. Then the
//! longest idle. Then the requests that have waited longest for the member with most of them: these
//! are told the outcome so far, and their payments go on.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tessa_clock::Deadline;
use tessa_endpoint::IsdAs;
use tokio::sync::SetOnce;

/// Strangers have one seat in so many. Every new client is one until its first request is read.
const STRANGERS_SHARE: usize = 16;
/// A stranger has no claim on those after so long, which allows for a lost packet.
const STRANGERS_TIME: Duration = Duration::from_secs(2);
/// One look at all seats picks one in so many to give way next.
const PICKED_SHARE: usize = 64;

/// One connection's.
pub(super) struct Seat {
    state: Mutex<(Doing, Deadline)>,
    leave: SetOnce<Leave>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Doing {
    Stranger,
    Idle,
    /// With a request for this member, or for none.
    Busy(Option<IsdAs>),
}

/// Why a connection is to end after its present reply.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Leave {
    GiveWay,
    Stop,
}

pub(super) struct Seats {
    max: usize,
    taken: BTreeMap<u64, Arc<Seat>>,
    next: u64,
    /// Those to give way next, last first, unless they have done something else since.
    picked: Vec<(u64, (Doing, Deadline))>,
}

impl Seat {
    pub fn new(now: Deadline) -> Seat {
        Seat { state: Mutex::new((Doing::Stranger, now)), leave: SetOnce::new() }
    }

    pub fn leave(&self, why: Leave) {
        _ = self.leave.set(why);
    }

    pub fn set(&self, doing: Doing, now: Deadline) {
        *self.state() = (doing, now);
    }

    pub fn doing(&self) -> Doing {
        self.state().0
    }

    pub fn must_leave(&self) -> bool {
        self.leave.initialized()
    }

    pub async fn left(&self) -> Leave {
        *self.leave.wait().await
    }

    fn state(&self) -> MutexGuard<'_, (Doing, Deadline)> {
        self.state.lock().expect("nothing panics while it holds a seat")
    }
}

impl Seats {
    pub fn new(max: usize) -> Seats {
        Seats { max, taken: BTreeMap::new(), next: 0, picked: Vec::new() }
    }

    /// A seat for a new connection, and its number.
    pub fn take(&mut self, now: Deadline) -> (u64, Arc<Seat>) {
        let (number, seat) = (self.next, Arc::new(Seat::new(now)));
        self.taken.insert(number, Arc::clone(&seat));
        self.next += 1;
        (number, seat)
    }

    pub fn free(&mut self, number: u64) {
        self.taken.remove(&number);
    }

    pub fn stop(&mut self) {
        self.taken.values().for_each(|seat| seat.leave(Leave::Stop));
    }

    /// Has one connection give way if all seats are taken, and returns whether they were.
    pub fn make_room(&mut self, now: Deadline) -> bool {
        let is_full = self.taken.len() >= self.max.max(1);
        while self.taken.len() >= self.max.max(1) {
            match self.picked.pop() {
                Some((number, seen)) => {
                    if let Some(seat) = self.taken.get(&number).filter(|it| *it.state() == seen) {
                        seat.leave(Leave::GiveWay);
                        self.free(number);
                    }
                }
                None => self.pick(now),
            }
        }
        is_full
    }

    fn pick(&mut self, now: Deadline) {
        let mut holders = BTreeMap::<Doing, Vec<_>>::new();
        for (&number, seat) in &self.taken {
            let state = *seat.state();
            holders.entry(state.0).or_default().push((number, state));
        }
        let mut strangers = holders.remove(&Doing::Stranger).unwrap_or_default();
        let late = strangers.iter().filter(|(_, (_, since))| now - *since > STRANGERS_TIME).count();
        let surplus = strangers.len().saturating_sub(self.max.div_ceil(STRANGERS_SHARE)).max(late);
        self.picked = if surplus > 0 {
            strangers.truncate(surplus);
            strangers
        } else {
            let idle = holders.remove(&Doing::Idle);
            idle.or_else(|| holders.into_values().max_by_key(Vec::len)).unwrap_or(strangers)
        };
        self.picked.sort_unstable_by_key(|&(number, (_, since))| Reverse((since, number)));
        self.picked.drain(..self.picked.len().saturating_sub(self.max.div_ceil(PICKED_SHARE)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The places of those who give way to as many newcomers, which stay strangers.
    fn leavers(holders: &[(Doing, usize)], after: Duration, newcomers: usize) -> Vec<usize> {
        let doings = holders.iter().flat_map(|&(doing, count)| vec![doing; count]);
        let (began, mut seats) = (Deadline::now(), Seats::new(doings.clone().count()));
        let seat = |doing| Some(seats.take(began).1).inspect(|seat| seat.set(doing, began));
        let mut all: Vec<_> = doings.filter_map(seat).collect();
        for _ in 0..newcomers {
            assert!(seats.make_room(began + after));
            all.push(seats.take(began + after).1);
        }
        (0..all.len()).filter(|&at| all[at].must_leave()).collect()
    }

    #[test]
    fn the_idle_give_way_before_the_busy_and_new_clients_do_not_push_each_other_out() {
        let holders = [(Doing::Busy(None), 60), (Doing::Idle, 4)];
        assert_eq!(leavers(&holders, Duration::ZERO, 4), [60, 61, 62, 63]);
    }

    #[test]
    fn the_member_with_most_requests_gives_way() {
        let [few, many] = [1, 2].map(|it| Doing::Busy(Some(IsdAs::new(1, it))));
        assert_eq!(leavers(&[(few, 10), (many, 54)], Duration::ZERO, 3), [10, 11, 12]);
    }

    #[test]
    fn strangers_take_no_more_than_their_pool_and_not_for_long() {
        let flooded = leavers(&[(Doing::Idle, 64)], Duration::ZERO, 1000);
        assert_eq!(flooded.iter().filter(|&&at| at < 64).count(), 5);
        let holders = [(Doing::Idle, 63), (Doing::Stranger, 1)];
        assert_eq!(leavers(&holders, 2 * STRANGERS_TIME, 1), [63]);
    }
}
