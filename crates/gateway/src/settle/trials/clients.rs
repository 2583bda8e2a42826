//! Clients that repeat, try again and change their minds, with requests that are held up on their way.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use tessa_clock::{Mono, Wall};
use tessa_endpoint::Address;

use super::WEEK;
use super::books::{Asked, Payment};
use super::world::World;
use crate::settle::foreign::Inquiry;
use crate::settle::sender::Sent;
use crate::settle::{Content, Deletion, Id, Key, MAX_OFFERING, NoOutcome, Order, Told};

#[derive(Default)]
pub struct Client {
    /// The log that it first found, and names in each request.
    pub log: Option<Id>,
    /// The run that gave it that id.
    pub run: Option<u32>,
    /// It was told "not sent" up to this deadline before a rollback, and POSTs no such try again.
    pub gave_up: Option<Wall>,
    /// The end of the first minute of the run in which a POST of its, under an earlier id, last found no record.
    pub lost_until: Wall,
    pub to: Vec<Address>,
    pub last: Option<Told>,
    pub told_at: Mono,
    /// The deadline of the try that last went to a peer without calls.
    pub plain_try: Wall,
    pub deadline: Option<Wall>,
    /// Those that it gives with no timeout, so that they store the message.
    pub storing: Vec<Wall>,
    /// It has been told that its message is stored for days.
    pub is_promised: bool,
    pub is_bulk: bool,
    pub has_voided: bool,
    /// The receiver's operator has said "not sent" of it.
    pub is_settled: bool,
    /// Those of its POSTs that have had an outcome.
    pub answered: Vec<Wall>,
    /// The one that it gives with a DELETE.
    pub voids: Option<Wall>,
    /// The log that has told it a verdict.
    pub verdict_by: Option<Id>,
}

pub fn payment_of(key: &str, from: Address) -> Payment {
    (key.parse().unwrap(), usize::from(from.host.to_string() == "10.0.0.2:1"))
}

/// One with no deadline and no wishes.
pub fn order(key: Key, to: Vec<Address>, body: Bytes) -> Order {
    let (kind, content, wishes) = (String::new(), Content::of("", &body), Default::default());
    Order {
        key,
        to,
        name: None,
        deadline: None,
        protected: false,
        kind,
        content,
        body,
        wishes,
        is_of_earlier_run: false,
        client: None,
        origin: Default::default(),
    }
}

impl World {
    /// Plans the requests for one payment, which begin within `span`.
    pub fn add_client(&mut self, payment: Payment, span: Duration) {
        let mut to: Vec<_> = self.receivers.iter().map(|node| node.address).collect();
        self.rng.shuffle(&mut to);
        to.truncate(self.rng.usize(1..=2));
        let is_bulk = self.uses_outbox && self.rng.u8(..3) == 0;
        self.clients.insert(payment, Client { to, is_bulk, ..Client::default() });
        if self.uses_outbox && payment.0 >= 4 && self.rng.u8(..3) == 0 {
            self.books.leads.insert(payment, (payment.0 - 4, payment.1));
        }
        let mut time = span.mul_f64(self.rng.f64());
        for _ in 0..self.rng.usize(1..8) {
            self.after(time, move |world| world.choose(payment));
            time += self.delay(800) * 10;
        }
    }

    fn choose(&mut self, payment: Payment) {
        let later = self.senders[payment.1].now(self.now).wall + self.delay(1000) * 10;
        let client = self.clients.get_mut(&payment).unwrap();
        let asked = match self.rng.u8(..if self.uses_outbox { 20 } else { 10 }) {
            // Some stored ones expire amid the faults.
            choice @ 10.. => {
                let deadline = if choice < 15 { later + WEEK } else { later };
                client.storing.push(deadline);
                Asked::Post(Some(*client.deadline.insert(deadline)))
            }
            0..3 => Asked::Post(None),
            3..7 => Asked::Post(Some(*client.deadline.insert(later))),
            7 => Asked::Post(client.deadline),
            8 => Asked::Get,
            _ => Asked::Delete,
        };
        let held_up = if self.is_faulty() { self.delay(1000) * 10 } else { Duration::ZERO };
        let wait = self.delay(1000) * self.rng.u32(..10);
        self.after(held_up, move |world| world.request(payment, asked, wait));
    }

    /// What the HTTP front does.
    pub fn request(&mut self, payment: Payment, asked: Asked, wait: Duration) {
        let (key, at) = (Key::sent(&payment.0.to_string()), payment.1);
        let Some(log) = self.senders[at].log_id() else { return };
        let (until, timeout) = (self.now + wait, self.delay(500) * 10);
        let client = self.clients.get_mut(&payment).unwrap();
        let (to, who, run) = (client.to.clone(), (payment, asked), self.senders[at].run);
        let is_of_earlier_run = *client.run.get_or_insert(run) != run;
        let deletion = Deletion {
            to: to.clone(),
            deadline: client.voids,
            is_of_earlier_run,
            ..Deletion::default()
        };
        client.has_voided |= asked == Asked::Delete;
        match asked {
            // Anybody may read a restored log under its new id.
            Asked::Get => self.send(at, |sender, now| sender.read(who, &key, None, until, now)),
            _ if *client.log.get_or_insert(log) != log && asked == Asked::Delete => {
                let (here, now) = (self.senders[at].address, self.senders[at].now(self.now));
                let inquiry = Inquiry::new(key, here, &to, now.wall);
                self.inquire(payment, inquiry, 10, |world, payment, told| {
                    world.tell(payment, Asked::Foreign, told)
                });
            }
            _ if client.log != Some(log) => {}
            Asked::Post(deadline) if client.gave_up.is_some() && deadline <= client.gave_up => {}
            Asked::Post(deadline) => {
                deadline.into_iter().for_each(|deadline| self.books.name(payment, deadline));
                let Some(order) = self.order(payment, deadline) else { return };
                let order = Order { is_of_earlier_run, ..order };
                if is_of_earlier_run && self.record(payment).is_none() {
                    let started = self.senders[at].process.as_ref().unwrap().started;
                    let until = self.senders[at].now(started).wall + MAX_OFFERING;
                    self.clients.get_mut(&payment).unwrap().lost_until = until;
                }
                self.send(at, |sender, now| {
                    let left = deadline.map_or(timeout, |it| (it - now.wall).min(2 * timeout));
                    sender.offer(who, order, now.mono + left, until, now);
                });
            }
            _ => self.send(at, |sender, now| sender.void(who, &key, &deletion, until, now)),
        }
        let client = &self.clients[&payment];
        let has_no_record = matches!(client.last, Some(Err(NoOutcome::NoRecord)));
        if has_no_record && asked == Asked::Get && client.log == Some(log) {
            self.clients.get_mut(&payment).unwrap().last = None;
            if self.books.has_told(payment) && !self.books.rolled_back.contains(&payment) {
                self.fault = Some(format!("a key that had an outcome has no record: {payment:?}"));
            }
        } else if has_no_record {
            self.clients.get_mut(&payment).unwrap().last = None;
        }
    }

    /// `None` if its body was to be stored, and could not be.
    fn order(&mut self, payment: Payment, deadline: Option<Wall>) -> Option<Order> {
        let (client, key) = (&self.clients[&payment], |it: Payment| Key::sent(&it.0.to_string()));
        let len = self.body_bytes.unwrap_or(1 + payment.0 * 7 % 300);
        let body = Bytes::from(vec![(2 * payment.0 + payment.1) as u8; len]);
        let mut order = Order { deadline, ..order(key(payment), client.to.clone(), body) };
        order.wishes.is_bulk = client.is_bulk;
        // Once the log has the key, it must know what that follows.
        let lead =
            self.books.leads.get(&payment).filter(|_| {
                !self.books.has_told(payment) || self.books.rolled_back.contains(&payment)
            });
        order.wishes.after = lead.map(|&lead| Some(key(lead)));
        if let Some(deadline) = deadline.filter(|it| client.storing.contains(it)) {
            let body = (order.to[0].isd_as, std::mem::take(&mut order.body));
            let written = self.outboxes[payment.1].as_ref()?.bodies.write(&[body]).pop()?;
            order.wishes.stored = Some(written.ok()?.into());
            self.books.store(payment, deadline);
        }
        Some(order)
    }

    pub fn inquire(
        &mut self,
        payment: Payment,
        inquiry: Inquiry,
        rounds: u32,
        end: fn(&mut World, Payment, Told),
    ) {
        let calls = inquiry.calls();
        let (count, round) = (calls.len(), Rc::new(RefCell::new((Some(inquiry), Vec::new()))));
        for (to, question) in calls {
            let round = Rc::clone(&round);
            let ending = move |world: &mut World, heard| {
                let (inquiry, all) = &mut *round.borrow_mut();
                all.push((to, heard));
                let Some(mut inquiry) = inquiry.take_if(|_| all.len() == count) else { return };
                match inquiry.hear(std::mem::take(all)) {
                    Some(told) => end(world, payment, told),
                    None if rounds > 0 => world.inquire(payment, inquiry, rounds - 1, end),
                    None => end(world, payment, Ok(inquiry.unknown())),
                }
            };
            let (from, sent) =
                (self.senders[payment.1].address, Sent::Call(question, Bytes::new()));
            self.call(from, to, sent, self.now + Duration::from_secs(1), Box::new(ending));
        }
    }
}
