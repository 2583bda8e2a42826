//! Sending to `SERVICE@BIC`.

use std::collections::HashMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use tessa_clock::Deadline;
use tessa_trust::names::{Book, Instance, Name, Resolved, Unresolved};
use tokio::sync::watch;

use crate::{Address, Endpoint, IsdAs, Report, SendError, Terms, Waker};

/// How long an instance has to take a message while there are others: the bound on a failover.
const PATIENCE: Duration = Duration::from_secs(1);
/// One that has failed is tried last for so long. Only a message can show that it is back.
const PASSED_OVER_FOR: Duration = Duration::from_secs(30);
/// 2^32 divided by the golden ratio. Any run of its multiples lies evenly in that range (Knuth, TAOCP 6.4).
const GOLDEN: u32 = 0x9e37_79b9;

/// Says what names resolve to, from the host's verified copy. Cheap to clone.
#[derive(Clone)]
pub struct Resolver {
    book: watch::Receiver<Option<(Book, Deadline)>>,
    is_wanted: Arc<AtomicBool>,
    waker: Waker,
}

/// The driver's end of its [`Resolver`]s.
#[derive(Default)]
pub(crate) struct Publisher {
    book: watch::Sender<Option<(Book, Deadline)>>,
    is_wanted: Arc<AtomicBool>,
    was_wanted: bool,
}

/// A name's instances, as its member has listed them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Service(Resolved);

/// Sends to one name: by weight, and to another instance after "not sent".
pub struct Named {
    name: Name,
    resolver: Resolver,
    turn: AtomicU32,
    passed_over: Mutex<HashMap<Address, Deadline>>,
}

impl Publisher {
    /// One that has yet to [`start`](Resolver::start).
    pub fn resolver(&self, waker: Waker) -> Resolver {
        Resolver { book: self.book.subscribe(), is_wanted: Arc::clone(&self.is_wanted), waker }
    }

    /// Lets a `new` book, or else the last, be used `until` then.
    pub fn publish(&self, new: Option<Book>, until: Deadline) {
        self.book.send_modify(|last| {
            *last = new.or(last.take().map(|it| it.0)).map(|book| (book, until))
        });
    }

    pub fn is_newly_wanted(&mut self) -> bool {
        self.is_wanted.load(Relaxed) && !std::mem::replace(&mut self.was_wanted, true)
    }
}

impl Resolver {
    /// Has the host fetch the names. One that never uses them pays nothing for them.
    pub(crate) fn start(self) -> Resolver {
        if !self.is_wanted.swap(true, Relaxed) {
            self.waker.wake();
        }
        self
    }

    /// Answers at once, and asks nobody.
    pub fn resolve_now(&self, name: &Name) -> Result<Service, Unresolved> {
        match &*self.book.borrow() {
            Some((book, until)) if !until.has_passed() => book.resolve(name).map(Service),
            _ => Err(Unresolved::NotHeard),
        }
    }

    /// The same, but waits until `deadline` while the failure [is transient](Unresolved::is_transient).
    pub async fn resolve(&self, name: &Name, deadline: Deadline) -> Result<Service, Unresolved> {
        let mut changes = self.book.clone();
        loop {
            changes.mark_unchanged();
            let found = self.resolve_now(name);
            if !found.as_ref().is_err_and(Unresolved::is_transient)
                || !matches!(
                    tokio::time::timeout(deadline.left(), changes.changed()).await,
                    Ok(Ok(()))
                )
            {
                return found;
            }
        }
    }

    /// A sender for `name`. Keep it, since it remembers which instances have failed.
    pub fn named(&self, name: Name) -> Named {
        let (resolver, turn) = (self.clone(), fastrand::u32(..).into());
        Named { name, resolver, turn, passed_over: Mutex::default() }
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

impl Named {
    /// Like [`Endpoint::send_by`]. Returns the instance that was tried last, and its report. No other has the
    /// message, so after "unknown" that is the one to ask. If the name does not resolve, nothing was sent.
    pub async fn send_by(
        &self,
        from: &Endpoint,
        body: impl Into<Bytes>,
        terms: Terms,
    ) -> Result<(Address, Report), Unresolved> {
        let (service, body) =
            (self.resolver.resolve(&self.name, terms.leave_by).await?, body.into());
        let mut rest = self.order(&service).into_iter();
        loop {
            let to = rest.next().expect("a name has an instance");
            let share = terms.leave_by.left() / (1 + rest.len() as u32);
            let leave_by =
                if rest.len() == 0 { terms.leave_by } else { Deadline::after(share.min(PATIENCE)) };
            let report = from.send_by(to, body.clone(), Terms { leave_by, ..terms.clone() }).await;
            match report.result {
                Ok(_) => self.passed_over().remove(&to),
                Err(_) => self.passed_over().insert(to, Deadline::after(PASSED_OVER_FOR)),
            };
            if rest.len() == 0 || !matches!(report.result, Err(SendError::NotSent(_))) {
                return Ok((to, report));
            }
        }
    }

    fn order(&self, service: &Service) -> Vec<Address> {
        let mut failed = self.passed_over();
        failed.retain(|_, until| !until.has_passed());
        let mut order =
            service.in_turn(self.turn.fetch_add(1, Relaxed), |it| !failed.contains_key(&it));
        order.sort_by_key(|it| failed.contains_key(it));
        order
    }

    fn passed_over(&self) -> MutexGuard<'_, HashMap<Address, Deadline>> {
        self.passed_over.lock().expect("nothing panics while it holds them")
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
