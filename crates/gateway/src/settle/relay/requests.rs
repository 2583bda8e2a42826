//! The requests that a seat has read from its clients.

use std::collections::BTreeMap;
use std::time::Duration;

use tessa_clock::Mono;

use super::Link;
use crate::group::Outlook;
use crate::settle::Origin;

/// `W` names a client that waits, and `Q` is what it has asked. The clients' connections bound them.
pub(crate) struct Requests<W, Q> {
    link: Link,
    all: BTreeMap<Origin, Held<W, Q>>,
}

struct Held<W, Q> {
    who: W,
    request: Q,
    came: Mono,
    /// How long its client is willing to wait.
    wait: Duration,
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
    pub fn add(
        &mut self,
        who: W,
        request: Q,
        wait: Duration,
        now: Mono,
    ) -> (Origin, Option<Relayed<Q>>) {
        let origin = self.link.next();
        self.all.insert(origin, Held { who, request: request.clone(), came: now, wait });
        (origin, self.link.is_up().then_some(Relayed { origin, request, waited: Duration::ZERO }))
    }

    /// The client that a reply of the lead's is for.
    pub fn answer(&mut self, origin: Origin) -> Option<W> {
        self.all.remove(&origin).map(|it| it.who)
    }

    /// Its client can wait no longer.
    pub fn hurry(&mut self, origin: Origin) {
        self.all.entry(origin).and_modify(|it| it.wait = Duration::ZERO);
    }

    /// A session has begun. Returns what to send in it first.
    pub fn connect(&mut self, now: Mono) -> Vec<Relayed<Q>> {
        self.link.connect();
        let again = |(&origin, it): (_, &Held<W, Q>)| Relayed {
            origin,
            request: it.request.clone(),
            waited: now - it.came,
        };
        self.all.iter().map(again).collect()
    }

    pub fn disconnect(&mut self, now: Mono) {
        self.link.disconnect(now);
    }

    pub fn expect(&mut self, outlook: Outlook) {
        self.link.outlook = outlook;
    }

    /// The clients to tell that there is no leader. That is no outcome, since one may have had their requests.
    ///
    /// Each request outlasts a take-over. While a leader can still come, it is kept for as long as its client waits.
    pub fn give_up(&mut self, now: Mono) -> Vec<W> {
        if !self.link.is_overdue(now) {
            return Vec::new();
        }
        let Outlook { has_joined, is_stranded, .. } = self.link.outlook;
        let is_hopeless = is_stranded || !has_joined;
        let ended = self.all.extract_if(.., |_, it| is_hopeless || it.came + it.wait <= now);
        ended.map(|(_, it)| it.who).collect()
    }

    pub fn has_session(&self) -> bool {
        self.link.is_up()
    }
}
