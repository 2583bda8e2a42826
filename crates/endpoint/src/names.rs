//! Sending to `SERVICE@BIC`.

use std::collections::BTreeSet;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::{Arc, Mutex, MutexGuard};

use tessa_clock::Deadline;
use tessa_trust::names::{Book, Instance, Name, Resolved, Unresolved};
use tokio::sync::watch;

use crate::directory::{Reached, Verdict};
use crate::{Address, IsdAs, Waker};

/// 2^32 divided by the golden ratio. Any run of its multiples lies evenly in that range (Knuth, TAOCP 6.4).
const GOLDEN: u32 = 0x9e37_79b9;

/// Says what names resolve to, from the host's verified copy. Cheap to clone.
#[derive(Clone)]
pub struct Resolver {
    known: watch::Receiver<Known>,
    wishes: Arc<Wishes>,
    waker: Waker,
}

/// The driver's end of its [`Resolver`]s.
#[derive(Default)]
pub(crate) struct Publisher {
    known: watch::Sender<Known>,
    wishes: Arc<Wishes>,
}

#[derive(Default)]
struct Known {
    book: Book,
    reached: Reached,
    /// Until when those may be used.
    until: Option<Deadline>,
}

/// What resolvers ask of the driver: to follow the names, and to watch these owners.
#[derive(Default)]
struct Wishes {
    are_new: AtomicBool,
    owners: Mutex<BTreeSet<IsdAs>>,
}

/// A name's instances, as its member has listed them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Service(Resolved);

impl Publisher {
    /// One that has yet to [`start`](Resolver::start).
    pub fn resolver(&self, waker: Waker) -> Resolver {
        Resolver { known: self.known.subscribe(), wishes: Arc::clone(&self.wishes), waker }
    }

    /// Lets what is new, or else the last, be used `until` then.
    pub fn publish(&self, book: Option<Book>, reached: Option<Reached>, until: Deadline) {
        self.known.send_modify(|known| {
            book.into_iter().for_each(|book| known.book = book);
            reached.into_iter().for_each(|reached| known.reached = reached);
            known.until = Some(until);
        });
    }

    /// Further owners to watch, if a resolver has asked for anything.
    pub fn take_wishes(&self) -> Option<BTreeSet<IsdAs>> {
        let are_new = &self.wishes.are_new;
        (are_new.load(Relaxed) && are_new.swap(false, Acquire))
            .then(|| std::mem::take(&mut *self.wishes.owners()))
    }
}

impl Wishes {
    fn owners(&self) -> MutexGuard<'_, BTreeSet<IsdAs>> {
        self.owners.lock().expect("nothing panics while it holds them")
    }
}

impl Resolver {
    /// Has the host fetch the names. One that never uses them pays nothing for them.
    pub(crate) fn start(self) -> Resolver {
        self.wish();
        self
    }

    fn wish(&self) {
        if !self.wishes.are_new.swap(true, Release) {
            self.waker.wake();
        }
    }

    /// Where a message to `name` may go now. It fails while news of a move may be held up by a partition, and
    /// for a moment after the host's first question about that owner.
    pub fn resolve_now(&self, name: &Name) -> Result<Service, Unresolved> {
        let (service, verdict) = self.look_up(name)?;
        verdict.unwrap_or(Err(Unresolved::OwnerApart(service.member()))).map(|()| service)
    }

    /// The same, but waits until `deadline` while the failure [is transient](Unresolved::is_transient).
    pub async fn resolve(&self, name: &Name, deadline: Deadline) -> Result<Service, Unresolved> {
        self.retry(deadline, || self.resolve_now(name), |_| true).await
    }

    /// The same, but also gives an owner that is out of reach. That is for showing and queueing, not for sending.
    pub async fn last_known(&self, name: &Name, deadline: Deadline) -> Result<Service, Unresolved> {
        let found = self.retry(deadline, || self.look_up(name), |it| it.1.is_some()).await;
        found.map(|(service, _)| service)
    }

    /// With the verdict on its owner, once there is one.
    fn look_up(&self, name: &Name) -> Result<(Service, Option<Verdict>), Unresolved> {
        let known = self.known.borrow();
        if known.until.is_none_or(|until| until.has_passed()) {
            return Err(Unresolved::NotHeard);
        }
        let service = Service(known.book.resolve(name)?);
        let verdict = known.reached.get(&service.member()).cloned();
        if verdict.is_none() {
            self.wishes.owners().insert(service.member());
            self.wish();
        }
        Ok((service, verdict))
    }

    async fn retry<T>(
        &self,
        deadline: Deadline,
        find: impl Fn() -> Result<T, Unresolved>,
        is_final: impl Fn(&T) -> bool,
    ) -> Result<T, Unresolved> {
        let mut changes = self.known.clone();
        loop {
            changes.mark_unchanged();
            let found = find();
            if found.as_ref().map_or_else(|why| !why.is_transient(), &is_final)
                || !matches!(
                    tokio::time::timeout(deadline.left(), changes.changed()).await,
                    Ok(Ok(()))
                )
            {
                return found;
            }
        }
    }
}

impl From<Resolved> for Service {
    fn from(resolved: Resolved) -> Service {
        Service(resolved)
    }
}

impl Service {
    /// The member that has the BIC.
    pub fn member(&self) -> IsdAs {
        self.0.member
    }

    /// Each instance, with its weight. There are 1 to 16.
    pub fn instances(&self) -> impl Iterator<Item = (Address, u32)> + Clone {
        self.0.instances.iter().map(|&Instance { host, endpoint, weight }| {
            (Address { isd_as: self.0.member, host, endpoint }, weight)
        })
    }

    /// All instances, in the order to try them. Over successive `turn`s, those that `is_fit` come first as often
    /// as their weights say. Those of weight 0 come last.
    pub fn in_turn(&self, turn: u32, is_fit: impl Fn(Address) -> bool) -> Vec<Address> {
        let mut all = Vec::from_iter(self.instances().map(|(to, weight)| (to, weight, is_fit(to))));
        let shares =
            || all.iter().map(|&(_, weight, is_fit)| u64::from(weight) * u64::from(is_fit));
        let (point, mut sum) =
            ((u64::from(turn.wrapping_mul(GOLDEN)) * shares().sum::<u64>()) >> 32, 0);
        let first = shares().position(|share| {
            sum += share;
            point < sum
        });
        all.rotate_left(first.unwrap_or(0));
        all.sort_by_key(|&(_, weight, is_fit)| (weight == 0, !is_fit));
        all.into_iter().map(|(to, ..)| to).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_hundred_turns_follow_the_weights_of_those_that_are_fit() {
        let instance =
            |(weight, endpoint)| Instance { host: ([10, 0, 0, 1], 1).into(), endpoint, weight };
        let instances = [5, 0, 3, 2].into_iter().zip(0..).map(instance).collect();
        let service = Service(Resolved { member: IsdAs::new(1, 1), instances });
        for (unfit, shares) in [(9, [50, 0, 30, 20]), (0, [0, 0, 60, 40])] {
            for start in [0, 12_345, u32::MAX - 50] {
                let mut firsts = [0u32; 4];
                for turn in 0..100 {
                    let order =
                        service.in_turn(start.wrapping_add(turn), |it| it.endpoint != unfit);
                    firsts[usize::from(order[0].endpoint)] += 1;
                    assert_eq!(order[3].endpoint, 1);
                }
                assert!(firsts.iter().zip(shares).all(|(a, b)| a.abs_diff(b) <= 2), "{firsts:?}");
            }
        }
    }
}
