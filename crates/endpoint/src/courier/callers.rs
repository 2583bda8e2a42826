//! Whether a caller has named another policy since a call that still waits for its answer.
//!
//! A ticket and the policy that is held can agree and both be out of date, as after the caller's restart.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use foldhash::HashMap;

use crate::Address;
use crate::policies::Mark;

/// The mark of each caller's latest call, and a flag that its unanswered calls with that mark share.
#[derive(Default)]
pub(super) struct Callers(HashMap<Address, (Mark, Weak<AtomicBool>)>);

impl Callers {
    /// Notes a call. The flag is set once a later one has another mark.
    pub fn note(&mut self, caller: Address, mark: Mark) -> Arc<AtomicBool> {
        match self.0.get(&caller).and_then(|(last, flag)| Some((*last, flag.upgrade()?))) {
            Some((last, flag)) if last == mark => return flag,
            Some((_, flag)) => flag.store(true, Relaxed),
            None => {}
        }
        // It grows only for callers that still wait.
        if self.0.len() == self.0.capacity() {
            self.0.retain(|_, (_, flag)| flag.strong_count() > 0);
            self.0.reserve(self.0.len());
        }
        let flag = Arc::default();
        self.0.insert(caller, (mark, Arc::downgrade(&flag)));
        flag
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_another_mark_of_the_same_caller_outdates_a_ticket() {
        let caller = |number: u16| format!("1-1,10.0.0.1:1/{number}").parse().unwrap();
        let mut callers = Callers::default();
        let first = callers.note(caller(0), Mark(1));
        callers.note(caller(0), Mark(1));
        (1..1000).for_each(|it| drop(callers.note(caller(it), Mark(2))));
        assert!(!first.load(Relaxed) && callers.0.len() < 10);
        callers.note(caller(0), Mark(2));
        callers.note(caller(0), Mark(1));
        assert!(first.load(Relaxed));
    }
}
