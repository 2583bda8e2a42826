//! How an endpoint or its sessions stop, so that no sender is left in doubt.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tessa_clock::{Mono, Now};

use super::{Engine, LINGER, Recalled, context};
use crate::Address;
use crate::{DEFAULT_TIMEOUT, EndpointId};

/// Until its sender says farewell, a session gets so many goodbyes at least, further apart than a burst
/// of loss lasts.
const GOODBYES: u8 = 3;
pub(super) const GOODBYE_GAP: Duration = Duration::from_millis(150);

/// The endpoints that are closing.
#[derive(Default)]
pub(super) struct Closings {
    all: BTreeMap<EndpointId, Closing>,
    /// By when each is next looked at.
    agenda: BTreeSet<(Mono, EndpointId)>,
}

struct Closing {
    next: Mono,
    goodbyes: u8,
    /// It waits no longer than this for its application, or for senders to fall quiet.
    until: Mono,
}

impl Closings {
    pub fn due(&self) -> Mono {
        self.agenda.first().map_or(Mono::NEVER, |&(at, _)| at)
    }

    fn insert(&mut self, number: EndpointId, closing: Closing) {
        self.agenda.insert((closing.next, number));
        self.all.insert(number, closing);
    }

    fn remove(&mut self, number: EndpointId) -> Option<Closing> {
        self.all.remove(&number).inspect(|it| _ = self.agenda.remove(&(it.next, number)))
    }

    fn take_due(&mut self, now: Mono) -> Option<(EndpointId, Closing)> {
        let &(_, number) = self.agenda.first().filter(|it| it.0 <= now)?;
        Some((number, self.remove(number)?))
    }
}

impl Engine {
    /// Prepares for an application on another thread. Receipts wait up to `hold` for its answers,
    /// and it must not take deliveries that have been recalled.
    pub(crate) fn serve_another_thread(&mut self, hold: Duration) -> Recalled {
        self.receiver.hold = hold;
        self.receiver.recalled.clone()
    }

    /// Sets how many incoming sessions it keeps, in place of 100,000. Past that, the member that
    /// has most loses its quietest.
    pub fn limit_sessions(&mut self, most: usize) {
        self.receiver.max_sessions = most;
    }

    /// Has an endpoint take no more messages, and tells its senders. What they send from now on
    /// waits for a successor, or ends as not sent. Deliveries can still be answered, and the
    /// endpoint can still send.
    pub fn stop_receiving(&mut self, number: EndpointId, now: Now) {
        let endpoint = self.sender(now).endpoints.get_mut(&number);
        if endpoint.is_some_and(|it| std::mem::take(&mut it.is_receiving)) {
            let cx = &mut context(&mut self.sender, &mut self.authorities);
            self.receiver.close_endpoint(number, Mono(0), cx);
        }
    }

    /// Ends the sends whose body `is_moot`, as closing the endpoint would. Its last words then need not
    /// wait behind them.
    pub fn abandon(&mut self, number: EndpointId, is_moot: fn(&[u8]) -> bool, now: Now) {
        self.sender(now).give_up_moot(number, is_moot);
    }

    /// Ends the send that was submitted with this `tag`, as [`abandon`](Self::abandon) would. No more of it
    /// is sent, but what has left may still arrive.
    pub fn withdraw(&mut self, from: EndpointId, to: Address, tag: u64, now: Now) {
        self.sender(now).withdraw(from, to, tag);
    }

    /// Stops receiving, and removes the endpoint once its deliveries are answered and each sender
    /// has heard, or has been quiet for so long that it would probe first. That takes up to half a
    /// second, 4.5 s if a recent sender does not answer, and 5 s at most.
    pub fn close_endpoint(&mut self, number: EndpointId, now: Now) {
        self.stop_receiving(number, now);
        if self.has_endpoint(number) && !self.closing.all.contains_key(&number) {
            let closing =
                Closing { next: now.mono, goodbyes: 0, until: now.mono + DEFAULT_TIMEOUT };
            self.closing.insert(number, closing);
        }
    }

    /// Removes an endpoint at once. Its senders get one goodbye, with the answers
    /// that it has given.
    pub fn remove_endpoint(&mut self, number: EndpointId, now: Now) {
        self.sender(now).end_all_of(number);
        let cx = &mut context(&mut self.sender, &mut self.authorities);
        self.receiver.remove_endpoint(number, cx);
        self.sender.endpoints.remove(&number);
        self.closing.remove(number);
    }

    /// Whether the endpoint is open, or still closing.
    pub fn has_endpoint(&self, number: EndpointId) -> bool {
        self.sender.endpoints.contains_key(&number)
    }

    /// How many are open, or still closing.
    pub(crate) fn endpoint_count(&self) -> usize {
        self.sender.endpoints.len()
    }

    pub(crate) fn has_endpoints(&self) -> bool {
        !self.sender.endpoints.is_empty()
    }

    pub(super) fn advance_closing(&mut self, now: Now) {
        let mut closed = Vec::new();
        while let Some((number, mut closing)) = self.closing.take_due(now.mono) {
            closing.next = now.mono + GOODBYE_GAP;
            if now.mono >= closing.until {
                closed.push(number);
            } else if !self.receiver.awaits_answer(number) {
                let cx = &mut context(&mut self.sender, &mut self.authorities);
                let since = if closing.goodbyes < GOODBYES { Mono(0) } else { now.mono - LINGER };
                let until = self.receiver.close_endpoint(number, since, cx);
                closing.goodbyes += 1;
                let is_done = |at| closing.goodbyes >= GOODBYES && now.mono >= at;
                closed.extend(until.is_none_or(is_done).then_some(number));
            }
            self.closing.insert(number, closing);
        }
        closed.into_iter().for_each(|number| self.remove_endpoint(number, now));
    }
}
