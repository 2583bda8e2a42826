//! Which policies callers have named, that the courier may not hold.
//!
//! A ticket and the policy that is held can agree and both be out of date, as after the caller's restart.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use foldhash::HashMap;

use crate::policies::{MAX_ENDS, Mark};
use crate::{Address, IsdAs};

#[derive(Default)]
pub(super) struct Callers {
    /// The mark of each caller's latest call, and a flag that its unanswered calls with that mark share.
    waiting: HashMap<Address, (Mark, Weak<AtomicBool>)>,
    /// The marks whose policies have yet to be asked for. A member has as many as it may state.
    unlearned: HashMap<IsdAs, HashMap<Address, Mark>>,
}

impl Callers {
    /// The mark that `peer` has last called with, if its policy has yet to be asked for.
    pub fn unlearned(&self, peer: Address) -> Option<Mark> {
        self.unlearned.get(&peer.isd_as)?.get(&peer).copied()
    }

    pub fn note_asked(&mut self, peer: Address, mark: Mark) {
        if self.unlearned(peer) == Some(mark) {
            self.unlearned.entry(peer.isd_as).or_default().remove(&peer);
        }
    }

    /// Notes a call, and whether its policy `is_held`. The flag is set once a later one has another mark.
    pub fn note(&mut self, caller: Address, mark: Mark, is_held: bool) -> Arc<AtomicBool> {
        let unlearned = self.unlearned.entry(caller.isd_as).or_default();
        unlearned.remove(&caller);
        if !is_held {
            if unlearned.len() >= MAX_ENDS {
                unlearned.extract_if(|_, _| true).next();
            }
            unlearned.insert(caller, mark);
        }
        match self.waiting.get(&caller).and_then(|(last, flag)| Some((*last, flag.upgrade()?))) {
            Some((last, flag)) if last == mark => return flag,
            Some((_, flag)) => flag.store(true, Relaxed),
            None => {}
        }
        // It grows only for callers that still wait.
        if self.waiting.len() == self.waiting.capacity() {
            self.waiting.retain(|_, (_, flag)| flag.strong_count() > 0);
            self.waiting.reserve(self.waiting.len());
        }
        let flag = Arc::default();
        self.waiting.insert(caller, (mark, Arc::downgrade(&flag)));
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
        let first = callers.note(caller(0), Mark(1), false);
        callers.note(caller(0), Mark(1), false);
        (1..2000).for_each(|it| drop(callers.note(caller(it), Mark(2), false)));
        assert!(!first.load(Relaxed) && callers.waiting.len() < 10);
        assert_eq!(callers.unlearned.values().map(HashMap::len).sum::<usize>(), MAX_ENDS);
        callers.note(caller(0), Mark(2), false);
        callers.note(caller(0), Mark(1), false);
        assert!(first.load(Relaxed));
    }
}
