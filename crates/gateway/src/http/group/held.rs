//! A lead's receiver: it drives [`Holders`] on each thread, whose calls the seats hold.
//!
//! A side hears what is said of its keys, and the end of each session, through one queue and so in their order.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use futures_util::future::join_all;
use tessa_clock::Now;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::sync::watch;
use tokio::task::JoinSet;

use super::AT_ONCE;
use super::wire::{Frame, Out, send_words};
use crate::group::View;
use crate::http::driver::Driver;
use crate::http::{Front, calls};
use crate::log::Seq;
use crate::settle::receiver::{Action, Holders, LeadAction, Sides, ToLead};
use crate::settle::{Book, Census, Key, NoOutcome, Record, Ruling};

pub(in crate::http) struct HeldCalls {
    front: Arc<Front>,
    book: Book,
    view: watch::Receiver<View>,
    sides: Sides,
    each: Vec<Side>,
    /// Those that have not ended, of which each seat has one at most.
    sessions: Mutex<BTreeMap<u64, Out>>,
}

struct Side {
    holders: Driver<Holders>,
    /// What the seats hold bounds it.
    queue: UnboundedSender<Event>,
    events: tokio::sync::Mutex<UnboundedReceiver<Event>>,
}

/// A word of that session, or its end.
type Event = (u64, Option<ToLead>);

impl HeldCalls {
    pub(super) fn new(
        front: &Arc<Front>,
        book: &Book,
        view: watch::Receiver<View>,
    ) -> Result<HeldCalls, String> {
        let sides = Sides::new(front.threads.count(), fastrand::u64(..));
        let side = |receiver| {
            let (holders, (queue, events)) = (Holders::new(receiver), unbounded_channel());
            Side {
                holders: Driver::new(holders, front.clock.clone()),
                queue,
                events: events.into(),
            }
        };
        let each = front.receiver(book)?.split(&sides)?.into_iter().map(side).collect();
        let (front, book) = (Arc::clone(front), book.clone());
        Ok(HeldCalls { front, book, view, sides, each, sessions: Mutex::default() })
    }

    /// Adds the tasks that keep it going.
    pub fn start(self: &Arc<Self>, tasks: &mut JoinSet<()>) {
        for at in 0..self.each.len() {
            tasks.spawn_on(Arc::clone(self).run(at), self.front.threads.pick(at as u64).1);
        }
    }

    /// The operator's word, which holds once the record is committed.
    pub fn settle(&self, key: &Key, ruling: Ruling) -> Result<(Record, Seq), NoOutcome> {
        // Read under the lock, so that they are no older than those by which any session was let in.
        self.feed(key.side(&self.sides), |holders, now| {
            let runs = self.view.borrow().runs;
            holders.settle(key, ruling, &runs, now.mono)
        })
    }

    /// Its open keys, and whether the application lacks the ledger that it should have.
    pub fn census(&self) -> (Census, bool) {
        let (mut all, now) = (Census::default(), self.front.clock.now());
        for side in &self.each {
            all.add_all(&side.holders.look(|it| it.receiver.open_keys(now)));
        }
        (all, self.each[0].holders.look(|it| it.receiver.lacks_ledger()))
    }

    pub(super) fn view(&self) -> View {
        self.view.borrow().clone()
    }

    pub(super) fn connect(&self, session: u64, out: Out) {
        self.sessions().insert(session, out);
    }

    pub(super) fn disconnect(&self, session: u64) {
        if self.sessions().remove(&session).is_some() {
            self.each.iter().for_each(|side| drop(side.queue.send((session, None))));
        }
    }

    /// Takes a word of a session that has not ended.
    pub(super) fn receive(&self, session: u64, word: ToLead) {
        let _ = self.each[word.key().side(&self.sides)].queue.send((session, Some(word)));
    }

    /// Says that in each session.
    pub(super) fn tell_all(&self, frame: impl Fn() -> Frame) {
        self.sessions().values().for_each(|out| drop(out.send(frame())));
    }

    async fn run(self: Arc<Self>, at: usize) {
        let (side, log) = (&self.each[at], &self.book.0);
        let feeding = async {
            let (mut queue, mut events) = (side.events.lock().await, Vec::new());
            while queue.recv_many(&mut events, AT_ONCE).await > 0 {
                let keys = events.iter().filter_map(|(_, word)| word.as_ref().map(ToLead::key));
                let cold = Vec::from_iter(keys.filter(|key| self.book.needs_disk(key)));
                join_all(cold.into_iter().map(|key| self.book.warm(key))).await;
                self.feed(at, |holders, now| holders.feed(events.drain(..), now));
            }
        };
        let releasing = async {
            loop {
                let next = log.next_barrier();
                self.feed(at, |_, _| ());
                log.passed(next).await;
            }
        };
        tokio::select! {
            biased;
            never = side.holders.run(log, |actions| self.act(actions)) => never,
            never = releasing => never,
            () = feeding => {}
        }
    }

    fn feed<T>(&self, at: usize, event: impl FnOnce(&mut Holders, Now) -> T) -> T {
        let (result, actions) = self.each[at].holders.feed(event);
        self.act(actions);
        result
    }

    fn act(&self, actions: Vec<LeadAction>) {
        let mut words = BTreeMap::<u64, Vec<_>>::new();
        for action in actions {
            match action {
                LeadAction::Send(session, word) => {
                    words.entry(session).or_default().push(word.to_bytes())
                }
                LeadAction::Wake(side) => self.each[side].holders.wake(),
                LeadAction::Count(Action::Count { from, outcome, took, why }) => {
                    calls::count(&self.front, from, outcome, took, why)
                }
                LeadAction::Count(_) => {}
            }
        }
        for (session, words) in words {
            if let Some(out) = self.sessions().get(&session) {
                send_words(out, words);
            }
        }
    }

    fn sessions(&self) -> MutexGuard<'_, BTreeMap<u64, Out>> {
        self.sessions.lock().expect("nothing panics while it holds the sessions")
    }
}
