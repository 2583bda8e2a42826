//! The requests that a seat has read from its clients.

use std::collections::BTreeMap;
use std::time::Duration;

use tessa_clock::Mono;

use super::Link;
use crate::settle::Origin;

/// `W` names a client that waits, and `Q` is what it has asked. The clients' connections bound them.
pub(crate) struct Requests<W, Q> {
    link: Link,
    all: BTreeMap<Origin, (W, Q, Mono)>,
}

/// For the lead. Its timeout and its wait have run for so long already.
pub(crate) struct Relayed<Q> {
    pub origin: Origin,
    pub request: Q,
    pub waited: Duration,
}

impl<W, Q: Clone> Requests<W, Q> {
    /// `run` is the random part of its seat's.
    pub fn new(run: u64, now: Mono) -> Requests<W, Q> {
        Requests { link: Link::new(run, now), all: BTreeMap::new() }
    }

    /// Returns its name, and what to send if it has a session.
    pub fn add(&mut self, who: W, request: Q, now: Mono) -> (Origin, Option<Relayed<Q>>) {
        let origin = self.link.next();
        self.all.insert(origin, (who, request.clone(), now));
        (origin, self.link.is_up().then_some(Relayed { origin, request, waited: Duration::ZERO }))
    }

    /// The client that a reply of the lead's is for.
    pub fn answer(&mut self, origin: Origin) -> Option<W> {
        self.all.remove(&origin).map(|it| it.0)
    }

    /// A session has begun. Returns what to send in it first.
    pub fn connect(&mut self, now: Mono) -> Vec<Relayed<Q>> {
        self.link.connect();
        let again = |(&origin, (_, request, came)): (_, &(W, Q, Mono))| Relayed {
            origin,
            request: request.clone(),
            waited: now - *came,
        };
        self.all.iter().map(again).collect()
    }

    pub fn disconnect(&mut self, now: Mono) {
        self.link.disconnect(now);
    }

    /// No leader is to be expected, so it gives up at once, until it has a session again.
    pub fn strand(&mut self, now: Mono) {
        self.link.strand(now);
    }

    /// The clients to tell that there is no leader. That is no outcome, since one may have had their requests.
    pub fn give_up(&mut self, now: Mono) -> Vec<W> {
        let all = if self.link.has_given_up(now) {
            std::mem::take(&mut self.all)
        } else {
            BTreeMap::new()
        };
        all.into_values().map(|it| it.0).collect()
    }

    pub fn has_session(&self) -> bool {
        self.link.is_up()
    }
}
