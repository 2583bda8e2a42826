//! Sends each message when it is due, checks those that arrive, and notes what becomes of them.

use std::cmp::Reverse;
use std::collections::binary_heap::PeekMut;
use std::collections::{BTreeMap, BinaryHeap};
use std::time::Duration;

use bytes::BytesMut;
use foldhash::HashMap;
use tessa_check::history::{Attempt, Fact, Nanos, SECOND};
use tessa_endpoint::{Address, Delivery, Driver, Outcome, Path, Settled, Submission};

use super::pen::Pen;
use crate::load::content::{self, Arrival};
use crate::load::duty::Duty;
use crate::load::note::{Note, Trail};
use crate::load::now;
use crate::load::schedule::{Cursor, Due};

/// One host's messages, out and in.
pub struct Messages<'a> {
    duty: &'a Duty,
    start: Nanos,
    /// By outgoing flow.
    cursors: Vec<Cursor>,
    /// Each outgoing flow's next message, by its time.
    next: BinaryHeap<Reverse<(Nanos, usize)>>,
    /// By tag; `free` lists the tags that are not in use.
    flights: Vec<Flight>,
    free: Vec<usize>,
    /// By the receiving endpoint and the sender.
    incoming: HashMap<(u16, Address), u32>,
    scratch: Vec<u8>,
    /// How many messages had a part sent again.
    pub resent: u64,
    /// The longest time from due to acknowledged so far.
    longest: Nanos,
    failures: BTreeMap<String, u64>,
    failure_trails: u32,
}

/// A message that is not settled yet.
#[derive(Clone)]
struct Flight {
    flow: u32,
    seq: u32,
    due: Nanos,
    submitted: Nanos,
    latest: Option<Attempt>,
    /// The first few before that.
    earlier: Vec<Attempt>,
}

/// A message's deadline, from when it is due.
const DEADLINE: Nanos = 5 * SECOND;
/// The most messages submitted between two looks at the socket.
const BATCH: usize = 2048;
const MAX_EARLIER: usize = 3;
/// How many failed messages a host tells the story of.
const MAX_FAILURE_TRAILS: u32 = 4;

impl<'a> Messages<'a> {
    pub fn new(duty: &'a Duty) -> Messages<'a> {
        Messages {
            duty,
            start: 0,
            cursors: duty.outgoing.iter().map(|out| out.cursor).collect(),
            next: BinaryHeap::new(),
            flights: Vec::new(),
            free: Vec::new(),
            incoming: duty.incoming.iter().map(|r| ((r.local, r.peer_address()), r.flow)).collect(),
            scratch: Vec::new(),
            resent: 0,
            longest: 0,
            failures: BTreeMap::new(),
            failure_trails: 0,
        }
    }

    /// Time 0 is `start`. What was due before this process was `born` died with the last one.
    pub fn begin(&mut self, start: Nanos, born: Nanos, pen: &mut Pen) {
        self.start = start;
        for (place, cursor) in self.cursors.iter_mut().enumerate() {
            let next = std::iter::from_fn(|| self.duty.schedule.next(cursor))
                .find(|due| start + due.after >= born);
            self.next.extend(next.map(|due| Reverse((due.after, place))));
            let below = next.map_or(cursor.count, |due| due.seq);
            if below > 0 {
                pen.fact(
                    born,
                    Fact::Abandon {
                        flow: self.duty.outgoing[place].route.flow,
                        below,
                        killed: true,
                    },
                );
            }
        }
    }

    /// Submits what is due by `t`, and returns when the next is.
    pub fn submit_due(&mut self, t: Nanos, driver: &mut Driver, pen: &mut Pen) -> Nanos {
        let schedule = &self.duty.schedule;
        for _ in 0..BATCH {
            let Some(mut first) = self.next.peek_mut().filter(|first| self.start + first.0.0 <= t)
            else {
                break;
            };
            let Reverse((after, place)) = *first;
            let (route, cursor) = (self.duty.outgoing[place].route, &mut self.cursors[place]);
            let (flow, seq, due) = (route.flow, cursor.count - 1, self.start + after);
            match schedule.next(cursor) {
                Some(next) => *first = Reverse((next.after, place)),
                None => drop(PeekMut::pop(first)),
            }
            let size = schedule.size(flow, seq);
            let mut body = BytesMut::zeroed(size as usize);
            content::fill(schedule, flow, Due { seq, after }, &mut body);

            let flight = Flight { flow, seq, due, submitted: t, latest: None, earlier: Vec::new() };
            let tag = self.free.pop().unwrap_or(self.flights.len());
            match self.flights.get_mut(tag) {
                Some(slot) => *slot = flight,
                None => self.flights.push(flight),
            }
            pen.fact(t, Fact::Send { flow, seq, due, size });
            driver.submit(Submission {
                from: route.local,
                to: route.peer_address(),
                body: body.freeze(),
                tag: tag as u64,
                timeout: Duration::from_nanos((due + DEADLINE).saturating_sub(t)),
            });
        }
        self.next.peek().map_or(Nanos::MAX, |first| self.start + first.0.0)
    }

    #[inline]
    pub fn transmitted(&mut self, t: Nanos, tag: u64, path: &Path, resend: bool, pen: &mut Pen) {
        let (flight, path) = (&mut self.flights[tag as usize], pen.path(t, path));
        let before = flight.latest.replace(Attempt { t, path });
        // The parts of a long message that leave together are one transmission.
        if before.is_some_and(|before| (before.t, before.path) == (t, path)) {
            return;
        }
        if flight.earlier.len() < MAX_EARLIER {
            flight.earlier.extend(before);
        }
        pen.fact(
            t,
            Fact::Transmit {
                flow: flight.flow,
                seq: flight.seq,
                path,
                lost: before.filter(|before| resend && before.t < t),
            },
        );
    }

    #[inline]
    pub fn settle(&mut self, t: Nanos, settled: &Settled, pen: &mut Pen) {
        self.free.push(settled.tag as usize);
        self.resent += u64::from(settled.resent);
        let Flight { flow, seq, due, submitted, latest, ref earlier } =
            self.flights[settled.tag as usize];
        let (fact, failure) = match &settled.outcome {
            Outcome::Acknowledged => (Fact::Ack { flow, seq }, None),
            Outcome::NotSent(why) => (Fact::Refuse { flow, seq }, Some(format!("not sent: {why}"))),
            Outcome::Unknown(why) => {
                (Fact::Unknown { flow, seq }, Some(format!("outcome unknown: {why}")))
            }
        };
        pen.fact(t, fact);
        let took = t.saturating_sub(due);
        let notable = match &failure {
            None => {
                let longest = self.longest;
                self.longest = longest.max(took);
                took > longest
            }
            Some(failure) => {
                let count = self.failures.entry(failure.clone()).or_default();
                *count += 1;
                self.failure_trails += u32::from(*count == 1);
                *count == 1 && self.failure_trails <= MAX_FAILURE_TRAILS
            }
        };
        if notable {
            let attempts = earlier.iter().copied().chain(latest).collect();
            pen.note(
                t,
                &Note::Trail(Box::new(Trail { flow, seq, due, submitted, attempts, failure })),
            );
        }
    }

    /// Checks a message and notes it, before it is acknowledged. Time 0 is `start`.
    #[inline]
    pub fn delivered(&mut self, start: Nanos, delivery: &Delivery, pen: &mut Pen) {
        let Delivery { to, from, body, .. } = delivery;
        let after = now().saturating_sub(start);
        let check = |&flow| {
            (flow, content::check(&self.duty.schedule, flow, after, body, &mut self.scratch))
        };
        let note = match self.incoming.get(&(*to, *from)).map(check) {
            Some((flow, Arrival::Numbered(Due { seq, after }))) => {
                Note::Fact(Fact::Deliver { flow, seq, due: start + after })
            }
            Some((flow, Arrival::Unnumbered)) => Note::Unnumbered { flow, size: body.len() as u32 },
            Some((_, Arrival::Damaged)) | None => {
                Note::Fact(Fact::Corrupt { host: pen.name.clone() })
            }
        };
        pen.note(now(), &note);
    }

    /// Whether no message waits for its outcome.
    pub fn settled(&self) -> bool {
        self.free.len() == self.flights.len()
    }

    /// How many messages have failed since the last call, by reason.
    pub fn take_failures(&mut self) -> Vec<(String, u64)> {
        std::mem::take(&mut self.failures).into_iter().collect()
    }
}
