//! A seat's side of peers' calls: it drives a [`Holder`] on each thread, which keeps them and asks whoever leads.
//!
//! All calls for a key go to one holder, and all that a holder hears comes through one queue. So each sees the
//! sessions, and what is said in them, in their order.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use tessa_endpoint::{Deadline, HostError, Pending, Permit};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::sync::{oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::AT_ONCE;
use super::wire::{Out, send_words};
use crate::group::{Outlook, View};
use crate::http::handover::{Asker, Batches};
use crate::http::{Front, STOP_POLL, calls, handover, receipts};
use crate::settle::receiver::{Answer, Request, Sides, ToHolder, Unhashed};
use crate::settle::relay::{Holder, HolderAction};
use crate::settle::wire::{Why, Word};
use crate::settle::{Arbiter, Origin, SETTLE_WAIT};

pub(super) struct Holding {
    front: Arc<Front>,
    view: watch::Receiver<View>,
    sides: Sides,
    /// The endpoint's inbox bounds the calls, and each has a few other events.
    queues: Vec<UnboundedSender<Event>>,
    /// Their other ends, until it is started.
    unstarted: Mutex<Vec<UnboundedReceiver<Event>>>,
    is_leaderless: AtomicBool,
    batches: Batches<Origin>,
}

enum Event {
    Call(Box<(Unhashed, Pending)>),
    Word(ToHolder),
    Answer(Origin, Answer),
    /// A session has begun, or has ended.
    Session(Option<Out>),
    Tick(Outlook),
    HasCalls(oneshot::Sender<bool>),
}

impl Holding {
    pub fn new(front: &Arc<Front>, view: watch::Receiver<View>) -> Holding {
        let count = front.threads.count();
        let (queues, unstarted): (_, Vec<_>) = (0..count).map(|_| unbounded_channel()).unzip();
        Holding {
            front: Arc::clone(front),
            view,
            sides: Sides::new(count, fastrand::u64(..)),
            queues,
            unstarted: unstarted.into(),
            is_leaderless: AtomicBool::default(),
            batches: Batches::new(front),
        }
    }

    /// Adds the tasks that keep it going. `run` is the random part of its seat's.
    pub fn start(self: &Arc<Self>, run: u64, tasks: &mut JoinSet<()>) {
        let mut unstarted =
            self.unstarted.lock().expect("nothing panics while it holds the queues");
        let holders = Holder::many(self.queues.len(), run, self.front.clock.mono());
        for ((at, holder), events) in (0..).zip(holders).zip(unstarted.drain(..)) {
            tasks.spawn_on(Arc::clone(self).run(holder, events), self.front.threads.pick(at).1);
        }
    }

    /// Takes calls until the endpoint stops receiving, and until a lead has what became of each.
    pub async fn all(self: Arc<Self>) -> Result<(), HostError> {
        let take = |request: Unhashed, pending| {
            let _ = self.queues[request.key().side(&self.sides)]
                .send(Event::Call((request, pending).into()));
        };
        let log = || receipts::Source::Seat(self.view.borrow().log.clone());
        let end = calls::receive(&self.front, || self.describe(), log, take).await;
        let mut patience = Deadline::after(SETTLE_WAIT);
        while self.has_calls().await && !patience.has_passed() {
            sleep(STOP_POLL).await;
            if !self.front.requests.are_over() {
                patience = Deadline::after(SETTLE_WAIT);
            }
        }
        end
    }

    /// A session has begun, or with `None` has ended.
    pub fn set_session(&self, out: Option<&Out>) {
        self.tell_all(|| Event::Session(out.cloned()));
    }

    pub fn receive(&self, word: ToHolder) {
        let (ToHolder::Go(origin) | ToHolder::Reply(origin, ..)) = word;
        self.tell(origin, Event::Word(word));
    }

    /// Declines what has waited for a leader in vain.
    pub fn poll(&self, outlook: Outlook) {
        self.tell_all(|| Event::Tick(outlook));
    }

    async fn has_calls(&self) -> bool {
        for queue in &self.queues {
            let (tell, told) = oneshot::channel();
            let _ = queue.send(Event::HasCalls(tell));
            if told.await == Ok(true) {
                return true;
            }
        }
        false
    }

    /// All seats name one arbiter. One that has no leader names none, so that payers turn to another.
    fn describe(&self) -> Word {
        let log = self.view.borrow().log.as_ref().map(|log| Arbiter::Log(log.id().0));
        match self.front.ledger().map(Arbiter::Ledger).or(log) {
            _ if self.front.services.0.is_empty() => Word::Declined(Why::NoApplication),
            Some(own) if !self.is_leaderless.load(Relaxed) => Word::Arbiter(own),
            _ => Word::Declined(Why::NoRoom),
        }
    }

    fn tell(&self, origin: Origin, event: Event) {
        let _ = self.queues[Holder::<Pending>::of(origin, self.queues.len())].send(event);
    }

    fn tell_all(&self, event: impl Fn() -> Event) {
        self.queues.iter().for_each(|queue| drop(queue.send(event())));
    }

    async fn run(
        self: Arc<Self>,
        mut holder: Holder<Pending>,
        mut queue: UnboundedReceiver<Event>,
    ) {
        let (mut events, mut out) = (Vec::new(), None);
        while queue.recv_many(&mut events, AT_ONCE).await > 0 {
            let now = self.front.clock.mono();
            for event in events.drain(..) {
                match event {
                    Event::Call(call) => holder.call(call.0.hashed(), call.1),
                    Event::Word(word) => holder.receive(word),
                    Event::Answer(origin, answer) => holder.hear(origin, answer),
                    Event::Session(next) => {
                        // What it has said so far belongs to the last session.
                        self.act(&mut holder, out.as_ref());
                        if next.is_some() {
                            holder.connect()
                        } else {
                            holder.disconnect(now)
                        }
                        out = next;
                    }
                    Event::Tick(outlook) => {
                        holder.expect(outlook);
                        self.is_leaderless.store(holder.is_leaderless(now), Relaxed);
                    }
                    Event::HasCalls(tell) => _ = tell.send(holder.has_calls()),
                }
            }
            self.act(&mut holder, out.as_ref());
        }
    }

    fn act(self: &Arc<Self>, holder: &mut Holder<Pending>, out: Option<&Out>) {
        let (front, now) = (&self.front, self.front.clock.mono());
        let (mut words, mut asks) = (Vec::new(), Vec::<(Origin, Arc<Request>, Permit)>::new());
        // The leader may have been given a service that this seat has yet to get.
        let is_served = |it: &Request| {
            it.message.is_none() || front.services.choose(it.name.as_ref()).is_some()
        };
        for action in holder.poll(now) {
            match action {
                HolderAction::Send(word) => words.push(word.to_bytes(now)),
                HolderAction::Ask(origin, request, permit) if is_served(&request) => {
                    asks.push((origin, request, permit))
                }
                HolderAction::Ask(origin, ..) => {
                    let why = "this seat has no URL for it".to_owned();
                    self.tell(
                        origin,
                        Event::Answer(origin, Answer::NotTaken(Why::NoApplication, why)),
                    );
                }
                HolderAction::Reply(pending, word, enclosed) => {
                    calls::reply(front, pending, word, enclosed)
                }
            }
        }
        if let Some(out) = out {
            send_words(out, words);
        }
        handover::begin(self, asks);
    }
}

impl Asker for Holding {
    type Id = Origin;

    fn batches(&self) -> &Batches<Origin> {
        &self.batches
    }

    fn front(&self) -> &Front {
        &self.front
    }

    fn hear(self: &Arc<Self>, answers: Vec<(Origin, Answer)>) {
        answers.into_iter().for_each(|(origin, it)| self.tell(origin, Event::Answer(origin, it)));
    }
}
