//! A group that pays: what its HTTP front and its threads would do.

use std::time::Duration;

use tessa_clock::{Mono, Now};
use tessa_endpoint::Address;

use super::site::{Side, Site};
use super::{Trial, Wish};
use crate::bodies;
use crate::group::Outlook;
use crate::log::Log;
use crate::settle::relay::{Relayed, Replies, Requests};
use crate::settle::sender::{Action, Claims, Outbox, Roll, Sender};
use crate::settle::trials::books::Asked;
use crate::settle::trials::clients::order;
use crate::settle::{Book, Deletion, Key, Machine, NoOutcome, Order, Origin, Told};

pub(crate) struct Payer(pub Requests<Wish, Wish>);

pub(crate) struct Lead {
    /// Each request is known by its session and its origin.
    pub sender: Sender<(u64, Origin)>,
    pub log: Log,
    pub outbox: Outbox,
    replies: Replies<((u64, Origin), Told)>,
}

impl Side for Payer {
    type Lead = Lead;

    fn site(trial: &mut Trial) -> &mut Site<Payer> {
        &mut trial.payers
    }

    fn new(run: u64, now: Mono) -> Payer {
        Payer(Requests::new(run, now))
    }

    fn lead(trial: &mut Trial, at: usize, log: Log) -> Lead {
        let (book, now, limits) = (
            Book(log.clone()),
            trial.payers.cluster.clock(at),
            bodies::Limits { file_bytes: 500, ..Default::default() },
        );
        let (outbox, claims) =
            (Outbox::open(&book, limits).unwrap(), Claims::for_sides(1).remove(0));
        let mut sender =
            Sender::new(book, trial.payers.addresses[at], outbox.clone(), now, claims).unwrap();
        sender.learn_with(&Roll::new(Some(Box::new(trial.listings[at].clone())), 0));
        sender.trust_clock(now);
        Lead { sender, log: log.clone(), outbox, replies: Replies::new(log) }
    }

    fn connect(trial: &mut Trial, at: usize) {
        for relayed in trial.payers.host(at).seat.0.connect(trial.now) {
            trial.seen.insert("a request that is relayed again");
            trial.relay(at, relayed);
        }
    }

    fn disconnect(&mut self, now: Mono) {
        self.0.disconnect(now);
    }

    fn expect(&mut self, outlook: Outlook) {
        self.0.expect(outlook);
    }

    fn lose_guest(_: &mut Lead, _: u64, _: Now) {}

    fn act(trial: &mut Trial, at: usize) {
        let (now, requests) = (trial.payers.cluster.clock(at), &mut trial.payers.host(at).seat.0);
        for wish in requests.give_up(now.mono) {
            trial.tell(&wish, Err(NoOutcome::NoRoom("the group has no leader".to_owned())));
        }
        let Some(lead) = trial.payers.lead(at) else { return };
        lead.sender.poll(now);
        for action in lead.sender.actions() {
            let time = trial.payers.cluster.delay(1);
            match action {
                Action::Call(call) => trial.place(at, *call),
                Action::Load(record) => trial.at_payer(time, at, move |lead, now| {
                    lead.sender.load(&record, lead.outbox.read(&record), now)
                }),
                Action::Wake(key) => {
                    trial.at_payer(time, at, move |lead, now| lead.sender.advance(&key, now))
                }
                Action::Tell(who, told) => {
                    let is_verdict = told.as_ref().is_ok_and(|it| it.state.is_verdict());
                    trial.payers.lead(at).unwrap().replies.add((who, told), is_verdict);
                }
                Action::Count(..) => {}
            }
        }
        for ((session, origin), told) in trial.payers.lead(at).unwrap().replies.take() {
            trial.send_to_guest::<Payer>(at, session, move |trial, seat| {
                trial
                    .payers
                    .host(seat)
                    .seat
                    .0
                    .answer(origin)
                    .inspect(|wish| trial.tell(wish, told));
            });
        }
    }
}

impl Trial {
    pub fn at_payer(
        &mut self,
        time: Duration,
        at: usize,
        event: impl FnOnce(&mut Lead, Now) + 'static,
    ) {
        self.at_lead::<Payer>(time, at, move |trial| {
            let now = trial.payers.cluster.clock(at);
            event(trial.payers.lead(at).unwrap(), now);
        });
    }

    /// A client's request reaches a seat.
    pub fn request(&mut self, at: usize, wish: Wish) {
        self.at::<Payer>(Duration::ZERO, at, move |trial| {
            let wait = wish.wait;
            let (_, relayed) =
                trial.payers.host(at).seat.0.add(wish.clone(), wish, wait, trial.now);
            relayed.into_iter().for_each(|it| trial.relay(at, it));
        });
    }

    fn relay(&mut self, at: usize, Relayed { origin, request: wish, waited }: Relayed<Wish>) {
        self.send_to_lead::<Payer>(at, move |trial, leader, session| {
            let (now, client) =
                (trial.payers.cluster.clock(leader), trial.clients.get_mut(&wish.key).unwrap());
            let (lead, who, key) = (
                trial.payers.lead(leader).unwrap(),
                (session, origin),
                Key::sent(&wish.key.to_string()),
            );
            let is_of_earlier_run = *client.run.get_or_insert(lead.log.run()) != lead.log.run();
            let (to, until): (Vec<Address>, _) = (client.to.clone(), now.mono + wish.wait - waited);
            match wish.asked {
                Asked::Post(deadline) => {
                    let body = super::body_of(wish.key);
                    let mut order =
                        Order { deadline, is_of_earlier_run, origin, ..order(key, to, body) };
                    order.name = client.is_by_name.then(super::names::name);
                    let first = trial.books.leads.get(&(wish.key, 0));
                    order.wishes.after = first.map(|it| Some(Key::sent(&it.0.to_string())));
                    // Each leader judges by its own clock whether a deadline is far enough for the outbox.
                    // One that is an hour behind would keep the message for that hour, which no trial waits for.
                    let is_near_the_limit =
                        wish.key % 3 == 0 && deadline.is_some_and(|it| it - now.wall < super::SPAN);
                    if wish.timeout.is_none() || is_near_the_limit && leader % 2 == 0 {
                        deadline.inspect(|&it| trial.books.store((wish.key, 0), it));
                        match lead
                            .outbox
                            .bodies
                            .write(&[(order.to[0].isd_as, std::mem::take(&mut order.body))])
                            .pop()
                            .unwrap()
                        {
                            Ok(written) => order.wishes.stored = Some(written.into()),
                            Err(why) => {
                                return lead.replies.add((who, Err(NoOutcome::NoRoom(why))), false);
                            }
                        }
                    }
                    let ends = wish.timeout.map_or(now.mono, |it| now.mono + it - waited);
                    lead.sender.offer(who, order, ends, until, now);
                }
                Asked::Get => lead.sender.read(who, &key, None, until, now),
                _ => lead.sender.void(
                    who,
                    &key,
                    &Deletion { to, is_of_earlier_run, ..Deletion::default() },
                    until,
                    now,
                ),
            }
        });
    }
}
