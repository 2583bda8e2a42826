//! The requests that are open at the application, in the order in which it got them.
//!
//! Its workers take them in that order. So one has a worker once none is ahead of it, or once a later one has had one.

use std::collections::BTreeMap;
use std::time::Duration;

use foldhash::HashMap;
use tessa_clock::Mono;

#[derive(Default)]
pub(super) struct Queue {
    /// By their numbers, which count from 1.
    requests: BTreeMap<u64, Request>,
    /// The present numbers of those that have been [moved](Self::note_asked), by their tickets'.
    moved: HashMap<u64, u64>,
    last_begun: u64,
    last_asked: u64,
    last_answered: u64,
    /// The last that is known to have had a worker.
    last_served: u64,
    answers: usize,
}

struct Request {
    began: Mono,
    answer_by: Mono,
    /// Since when it has had a worker at the latest.
    served: Option<Mono>,
}

/// A request's place.
#[derive(Clone, Copy)]
pub(super) struct Ticket {
    number: u64,
    /// How many were open at its start, itself included.
    pub open: usize,
    /// How many had been answered by then.
    answers: usize,
}

impl Queue {
    pub fn len(&self) -> usize {
        self.requests.len()
    }

    /// The age of the oldest request that no later one has overtaken.
    pub fn standing(&self, now: Mono) -> Duration {
        now - self.requests.range(self.last_answered..).next().map_or(now, |(_, it)| it.began)
    }

    /// How many have been overtaken and are not overdue, and how many have not been overtaken.
    pub fn overtaken_and_rest(&self, now: Mono) -> (usize, usize) {
        let overtaken = self.requests.range(..self.last_answered);
        let rest = self.requests.range(self.last_answered..);
        (overtaken.filter(|(_, it)| now <= it.answer_by).count(), rest.count())
    }

    pub fn begin(&mut self, answer_by: Mono, now: Mono) -> Ticket {
        self.last_begun += 1;
        let served = self.requests.is_empty().then_some(now);
        self.requests.insert(self.last_begun, Request { began: now, answer_by, served });
        Ticket { number: self.last_begun, open: self.len(), answers: self.answers }
    }

    /// A request begins before its record is synced, and one of another side may be made first. It then goes behind that.
    pub fn note_asked(&mut self, Ticket { mut number, .. }: Ticket, now: Mono) {
        if number < self.last_asked {
            let request = self.requests.remove(&number).expect("it is open");
            self.last_begun += 1;
            self.moved.insert(number, self.last_begun);
            number = self.last_begun;
            self.requests.insert(number, Request { served: None, ..request });
            self.requests.values_mut().take(1).for_each(|it| _ = it.served.get_or_insert(now));
        }
        self.last_asked = number;
    }

    /// Its present place, for a request that is about to end.
    pub fn redeem(&mut self, ticket: Ticket) -> Ticket {
        Ticket { number: self.moved.remove(&ticket.number).unwrap_or(ticket.number), ..ticket }
    }

    /// The earliest place that a request can have had at the application. Those that began `since` then raced it there.
    pub fn earliest(&self, ticket: Ticket, since: Mono) -> Ticket {
        let rivals =
            self.requests.range(..ticket.number).rev().take_while(|(_, it)| it.began > since);
        Ticket { number: rivals.last().map_or(ticket.number, |(&number, _)| number), ..ticket }
    }

    /// Returns for how long it has had a worker, or the oldest has if that is longer. If it is `answered`, that has
    /// its earliest place.
    pub fn end(
        &mut self,
        Ticket { number, .. }: Ticket,
        answered: Option<Ticket>,
        now: Mono,
    ) -> Duration {
        let own = self.requests.remove(&number).expect("a request ends once").served;
        let oldest = self.requests.values_mut().next().map(|it| *it.served.get_or_insert(now));
        if let Some(Ticket { number, .. }) = answered {
            self.last_answered = self.last_answered.max(number);
            self.answers += 1;
        }
        now - own.into_iter().chain(oldest).min().unwrap_or(now)
    }

    /// How many answers have come since it began, but no more than requests were open then.
    pub fn cleared(&self, ticket: Ticket) -> usize {
        ticket.open.min(self.answers - ticket.answers)
    }

    /// It has had a worker `since` then, and so have all before it.
    pub fn note_served(&mut self, Ticket { number, .. }: Ticket, since: Mono) {
        for (_, it) in self.requests.range_mut(self.last_served.min(number)..number) {
            it.served = Some(since.max(it.began).min(it.served.unwrap_or(Mono::NEVER)));
        }
        self.last_served = self.last_served.max(number);
    }
}
