//! The calls that wait for answers.

use foldhash::{HashMap, HashSet};
use tokio::sync::oneshot;

use super::Answered;
use crate::{Address, IsdAs};

/// Each entry belongs to a call under way.
#[derive(Default)]
pub(super) struct Calls {
    last_number: u64,
    waiting: HashMap<(Address, u64), oneshot::Sender<Answered>>,
    /// With how many calls each has.
    called: HashMap<Address, usize>,
    /// The members to which a call has taken a path with less than the usual MTU.
    pub narrow: HashSet<IsdAs>,
}

impl Calls {
    /// Numbers start at random, so that an answer to a predecessor's call fits none.
    pub fn new() -> Calls {
        Calls { last_number: fastrand::u64(..), ..Calls::default() }
    }

    pub fn begin(&mut self, to: Address, waiter: oneshot::Sender<Answered>) -> u64 {
        self.last_number = self.last_number.wrapping_add(1);
        self.waiting.insert((to, self.last_number), waiter);
        *self.called.entry(to).or_default() += 1;
        self.last_number
    }

    pub fn end(&mut self, to: Address, number: u64) {
        self.waiting.remove(&(to, number));
        let called = self.called.get_mut(&to).expect("a call that ends has begun");
        *called -= 1;
        if *called == 0 {
            self.called.remove(&to);
        }
    }

    /// Only the end that was called can answer, and only once.
    pub fn answer(&mut self, from: Address, number: u64, answered: Answered) {
        if let Some(waiter) = self.waiting.remove(&(from, number)) {
            _ = waiter.send(answered);
        }
    }

    pub fn is_called(&self, peer: Address) -> bool {
        self.called.contains_key(&peer)
    }

    pub fn called(&self) -> Vec<Address> {
        self.called.keys().copied().collect()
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
