//! Which of the open requests may be standing in the application's queue.
//!
//! A queue holds up whatever comes after it. So a request that most later ones have overtaken is in none: it
//! is slow by itself.

use std::collections::BTreeMap;
use std::time::Duration;

use tessa_clock::Mono;

/// So many later requests must have been answered for each one that is open. Fewer may only have skipped the
/// queue, as those do that an application refuses at its door.
const OVERTAKERS: usize = 3;

#[derive(Default)]
pub(super) struct Queue {
    /// By their numbers, which count from 1.
    requests: BTreeMap<u64, Request>,
    /// The sum of their `followers`.
    overtakers: usize,
    last_begun: u64,
    last_answered: u64,
}

struct Request {
    began: Mono,
    /// How many were answered of those between it and the next that is open.
    followers: usize,
}

/// A request's place.
#[derive(Clone, Copy)]
pub(super) struct Ticket {
    number: u64,
    /// The queue's length at its start, itself included.
    pub open: usize,
}

/// Of the oldest request that a later one has overtaken, and of the oldest that none has.
pub(super) struct Ages {
    pub overtaken: Duration,
    pub standing: Duration,
}

impl Queue {
    pub fn len(&self) -> usize {
        self.requests.len()
    }

    pub fn ages(&self, now: Mono) -> Ages {
        let age = |oldest: Option<(_, &Request)>| now - oldest.map_or(now, |(_, it)| it.began);
        Ages {
            overtaken: age(self.requests.range(..self.last_answered).next()),
            standing: age(self.requests.range(self.last_answered..).next()),
        }
    }

    pub fn begin(&mut self, now: Mono) -> Ticket {
        self.last_begun += 1;
        self.requests.insert(self.last_begun, Request { began: now, followers: 0 });
        Ticket { number: self.last_begun, open: self.len() }
    }

    /// Returns whether it was still in the queue.
    pub fn end(&mut self, Ticket { number, .. }: Ticket, is_answered: bool) -> bool {
        let Some(Request { followers, .. }) = self.requests.remove(&number) else { return false };
        self.overtakers -= followers;
        if let Some((_, before)) = self.requests.range_mut(..number).next_back() {
            before.followers += followers + usize::from(is_answered);
            self.overtakers += followers + usize::from(is_answered);
        }
        if is_answered {
            self.last_answered = self.last_answered.max(number);
        }
        while self.overtakers >= OVERTAKERS * self.len()
            && let Some((_, oldest)) = self.requests.pop_first()
        {
            self.overtakers -= oldest.followers;
        }
        true
    }
}
