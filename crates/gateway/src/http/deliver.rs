//! A lone gateway's receiver: carries what arrives to its sides, and their requests to the applications.
//!
//! Each thread has one side, and only that thread feeds it. Another that did would sleep on its lock, with all of
//! its own connections.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex, MutexGuard};

use tessa_endpoint::{Deadline, HostError, Pending};
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::driver::Driver;
use super::handover::Batches;
use super::{Front, STOP_POLL, calls, handover, receipts};
use crate::log::Seq;
use crate::settle::receiver::{self, Action, Answer, Event, JobId, Sides, Unhashed};
use crate::settle::{Book, Census, Key, NoOutcome, Record, Ruling, SETTLE_WAIT};

type Receiver = receiver::Receiver<Pending>;

pub(super) struct Deliveries {
    front: Arc<Front>,
    book: Book,
    sides: Sides,
    each: Vec<Side>,
    /// Calls that have been received, and that their sides have yet to be fed.
    unfed: AtomicUsize,
    batches: Batches<JobId>,
}

struct Side {
    receiver: Driver<Receiver>,
    inbox: Mutex<Inbox>,
    added: Notify,
}

/// The endpoint's inbox bounds the calls, and there is one answer for each job at most.
#[derive(Default)]
struct Inbox {
    calls: Vec<(Unhashed, Pending)>,
    events: Vec<Event<Pending>>,
}

impl Side {
    fn inbox(&self) -> MutexGuard<'_, Inbox> {
        self.inbox.lock().expect("nothing panics while it holds the inbox")
    }
}

impl Deliveries {
    pub fn new(front: &Arc<Front>, book: &Book) -> Result<Deliveries, String> {
        let sides = Sides::new(front.threads.count(), fastrand::u64(..));
        let side = |receiver| Side {
            receiver: Driver::new(receiver, front.clock.clone()),
            inbox: Mutex::default(),
            added: Notify::new(),
        };
        let each = front.receiver(book)?.split(&sides)?.into_iter().map(side).collect();
        let (batches, front, book) = (Batches::new(front), Arc::clone(front), book.clone());
        Ok(Deliveries { front, book, sides, each, unfed: 0.into(), batches })
    }

    /// Delivers until the endpoint stops receiving, and until every delivery has ended. It runs on the
    /// first of the gateway's threads.
    pub async fn all(self: Arc<Self>) -> Result<(), HostError> {
        let describe = self.each[0].receiver.look(Receiver::describe);
        let take = |request: Unhashed, pending| {
            self.unfed.fetch_add(1, SeqCst);
            self.post(request.key().side(&self.sides), |it| it.calls.push((request, pending)));
        };
        let log = || receipts::Source::Alone(self.book.0.clone());
        let end = calls::receive(&self.front, || describe, log, take).await;
        let any = |has: fn(&Receiver) -> bool| self.each.iter().any(|it| it.receiver.look(has));
        while self.unfed.load(SeqCst) > 0
            || any(Receiver::has_jobs)
            || !self.front.requests.are_over()
        {
            sleep(STOP_POLL).await;
        }
        let patience = Deadline::after(SETTLE_WAIT);
        while any(Receiver::has_replies) && !patience.has_passed() {
            sleep(STOP_POLL).await;
        }
        end
    }

    /// The operator's word, which holds once the record is durable.
    pub fn settle(self: &Arc<Self>, key: &Key, ruling: Ruling) -> Result<(Record, Seq), NoOutcome> {
        let side = &self.each[key.side(&self.sides)];
        let (settled, actions) =
            side.receiver.feed(|receiver, now| receiver.settle(key, ruling, now.mono));
        self.act(actions);
        settled
    }

    /// Its open keys, and whether the application lacks the ledger that it should have.
    pub fn census(&self) -> (Census, bool) {
        let (mut all, now) = (Census::default(), self.front.clock.now());
        self.each.iter().for_each(|it| all.add_all(&it.receiver.look(|it| it.open_keys(now))));
        (all, self.each[0].receiver.look(Receiver::lacks_ledger))
    }

    /// Adds the tasks that keep it going.
    pub fn start(self: &Arc<Self>, tasks: &mut JoinSet<()>) {
        for at in 0..self.each.len() {
            tasks.spawn_on(Arc::clone(self).run(at), self.front.threads.pick(at as u64).1);
        }
    }

    fn post(&self, side: usize, add: impl FnOnce(&mut Inbox)) {
        let mut inbox = self.each[side].inbox();
        let was_empty = inbox.calls.is_empty() && inbox.events.is_empty();
        add(&mut inbox);
        drop(inbox);
        if was_empty {
            self.each[side].added.notify_one();
        }
    }

    async fn run(self: Arc<Self>, at: usize) {
        let side = &self.each[at];
        let feeding = async {
            let (mut inbox, mut reading) = (Inbox::default(), JoinSet::new());
            loop {
                side.added.notified().await;
                std::mem::swap(&mut inbox, &mut side.inbox());
                while reading.try_join_next().is_some() {}
                for (request, pending) in inbox.calls.drain(..) {
                    let request = request.hashed();
                    if !self.book.needs_disk(&request.key) {
                        inbox.events.push(Event::Call(request, pending));
                        continue;
                    }
                    let its = Arc::clone(&self);
                    reading.spawn(async move {
                        its.book.warm(&request.key).await;
                        its.post(at, |it| it.events.push(Event::Call(request, pending)));
                    });
                }
                let calls = inbox.events.iter().filter(|it| matches!(it, Event::Call(..))).count();
                self.act(side.receiver.feed(|it, now| it.feed(inbox.events.drain(..), now)).1);
                self.unfed.fetch_sub(calls, SeqCst);
            }
        };
        tokio::select! {
            biased;
            never = side.receiver.run(&self.book.0, |actions| self.act(actions)) => never,
            never = feeding => never,
        }
    }

    fn act(self: &Arc<Self>, actions: Vec<Action<Pending>>) {
        let (front, mut asks) = (&self.front, Vec::new());
        for action in actions {
            match action {
                Action::Ask(job, request, permit) => asks.push((job, request, permit)),
                Action::Reply(pending, word, enclosed) => {
                    calls::reply(front, pending, word, enclosed)
                }
                Action::Count { from, outcome, took, why } => {
                    calls::count(front, from, outcome, took, why)
                }
                Action::Wake(side) => self.each[side].receiver.wake(),
            }
        }
        handover::begin(self, asks);
    }
}

impl handover::Asker for Deliveries {
    type Id = JobId;

    fn front(&self) -> &Front {
        &self.front
    }

    fn batches(&self) -> &Batches<JobId> {
        &self.batches
    }

    fn hear(self: &Arc<Self>, answers: Vec<(JobId, Answer)>) {
        for (job, answer) in answers {
            self.post(self.sides.of_job(job), |it| it.events.push(Event::Answer(job, answer)));
        }
    }
}
