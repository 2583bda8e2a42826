//! The calls that wait for answers, and the peers whose policies steer them.
//!
//! Only its caller's policy binds a call. But while a path works that the answerer allows too, the call
//! keeps to such paths: it is **steered**. Steering must never stop a call, so it begins only after a ping
//! on those paths, and ends when one fails.

use std::time::Duration;

use foldhash::{HashMap, HashSet};
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::Answered;
use crate::Address;

/// Steered calls that have heard nothing for so long have their paths pinged. With a look's delay and the
/// ping's time, that leaves a quarter of a failover's second to go another way.
const QUIET: Duration = Duration::from_millis(200);
pub(super) const LOOK_GAP: Duration = Duration::from_millis(50);
pub(super) const PING_TIME: Duration = Duration::from_millis(500);

/// Each entry belongs to a call under way, or to a policy that is held.
#[derive(Default)]
pub(super) struct Calls {
    last_number: u64,
    waiting: HashMap<(Address, u64), oneshot::Sender<Answered>>,
    called: HashMap<Address, Called>,
    pub steered: HashSet<Address>,
}

struct Called {
    open: usize,
    /// When a look first found that nothing had been heard since the last.
    quiet_since: Option<Instant>,
}

impl Calls {
    /// Numbers start at random, so that an answer to a predecessor's call fits none.
    pub fn new() -> Calls {
        Calls { last_number: fastrand::u64(..), ..Calls::default() }
    }

    pub fn begin(&mut self, to: Address, waiter: oneshot::Sender<Answered>) -> u64 {
        self.last_number = self.last_number.wrapping_add(1);
        self.waiting.insert((to, self.last_number), waiter);
        self.called.entry(to).or_insert(Called { open: 0, quiet_since: None }).open += 1;
        self.last_number
    }

    pub fn end(&mut self, to: Address, number: u64) {
        self.waiting.remove(&(to, number));
        let called = self.called.get_mut(&to).expect("a call that ends has begun");
        called.open -= 1;
        if called.open == 0 {
            self.called.remove(&to);
        }
    }

    /// Only the end that was called can answer, and only once.
    pub fn answer(&mut self, from: Address, number: u64, answered: Answered) {
        if let Some(waiter) = self.waiting.remove(&(from, number)) {
            _ = waiter.send(answered);
        }
    }

    pub fn hear(&mut self, peer: Address) {
        self.called.entry(peer).and_modify(|it| it.quiet_since = None);
    }

    pub fn is_called(&self, peer: Address) -> bool {
        self.called.contains_key(&peer)
    }

    pub fn called(&self) -> Vec<Address> {
        self.called.keys().copied().collect()
    }

    /// Whether calls to `peer` have waited for a while, with no sign of life.
    pub fn is_quiet(&self, peer: Address, now: Instant) -> bool {
        self.called.get(&peer).and_then(|it| it.quiet_since).is_some_and(|at| now - at >= QUIET)
    }

    /// The steered peers that have calls under way.
    pub fn look(&mut self, now: Instant) -> Vec<Address> {
        let steered = self.called.iter_mut().filter(|(peer, _)| self.steered.contains(peer));
        let note = |(&peer, called): (&Address, &mut Called)| {
            called.quiet_since.get_or_insert(now);
            peer
        };
        steered.map(note).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_end_that_was_called_can_answer() {
        let [bob, eve] = ["1-1,10.0.0.1:1/0", "1-2,10.0.0.1:1/0"].map(|it| it.parse().unwrap());
        let (mut calls, (waiter, mut answer)) = (Calls::new(), oneshot::channel());
        let number = calls.begin(bob, waiter);
        calls.answer(eve, number, Answered::default());
        calls.answer(bob, number ^ 1, Answered::default());
        assert!(answer.try_recv().is_err());
        calls.answer(bob, number, Answered::default());
        assert!(answer.try_recv().is_ok());
        calls.end(bob, number);
        assert!(calls.called.is_empty() && calls.waiting.is_empty());
    }
}
