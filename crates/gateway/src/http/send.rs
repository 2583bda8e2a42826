//! Carries clients' requests to the sending side, and its calls over the network.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use tessa_clock::{Mono, Now, Wall};
use tessa_endpoint::{
    Address, Deadline, IsdAs, MAX_LATENESS, NotSent, Refusal, Reply, Report, SendError, SharedPath,
    Terms, Witness,
};
use tokio::sync::{Notify, oneshot};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::Gateway;
use super::label::Label;
use crate::settle::foreign::{self, Inquiry};
use crate::settle::sender::{self, Action, Call, Heard, Sent};
use crate::settle::wire::{Question, Word};
use crate::settle::{Arbiter, Key, NoOutcome, Order, Route, State, Told};

/// An offer that is still under way after so long has its paths recorded, in case of a crash. Quicker ones
/// are spared that record: if they have arrived, the receiver gives their networks with its decision.
const TRACE_AFTER: Duration = Duration::from_millis(20);

type Waiter = oneshot::Sender<Told>;
pub(super) type Sender = sender::Sender<Waiter>;

impl Gateway {
    /// A POST. It is offered until `ends`, and waits for `wait`, or until no answer can be on its way.
    pub(super) async fn offer(
        self: &Arc<Self>,
        order: Order,
        ends: Deadline,
        wait: Option<Duration>,
    ) -> Told {
        let (key, ends) = (order.key.clone(), self.sender.clock.mono_at(ends));
        self.request(&key, |sender, who, now| {
            let until = wait.map_or(ends.max(now.mono) + MAX_LATENESS, |wait| now.mono + wait);
            sender.offer(who, order, ends, until, now);
        })
        .await
    }

    /// A GET.
    pub(super) async fn read(self: &Arc<Self>, key: &Key, wait: Duration) -> Told {
        self.request(key, |sender, who, now| sender.read(who, key, now.mono + wait, now)).await
    }

    /// A DELETE. `deadline` is the payment's own, if the client says.
    pub(super) async fn void(
        self: &Arc<Self>,
        key: Key,
        to: &[Address],
        deadline: Option<Wall>,
        wait: Duration,
    ) -> Told {
        self.request(&key, |sender, who, now| {
            sender.widen(&key, to);
            sender.void(who, &key, deadline, now.mono + wait, now);
        })
        .await
    }

    /// The operator's word, for a key that was sent or received.
    pub(super) async fn settle(self: &Arc<Self>, key: Key, state: State) -> Told {
        match key.member {
            None => {
                self.request(&key, |sender, who, now| sender.settle(who, &key, state, now)).await
            }
            Some(_) => super::deliver::settle(self, &key, state).await,
        }
    }

    /// A DELETE for another log's key, which only the ledger behind `to` can answer.
    pub(super) async fn void_at_ledger(
        self: &Arc<Self>,
        key: Key,
        to: &[Address],
        wait: Duration,
    ) -> Told {
        let (here, clock) = (self.station.address(), &self.sender.clock);
        let mut inquiry = Inquiry::new(key, here, to, clock.now().wall);
        let ends = Deadline::after(wait.max(foreign::PATIENCE));
        let ask = |to: Address, question: Question| {
            let (gateway, by) =
                (Arc::clone(self), Deadline::after(inquiry_patience(&question)).min(ends));
            async move {
                let sent = Sent::Call(question, Bytes::new());
                (to, gateway.transmit(to, sent, Terms::by(by)).await.0)
            }
        };
        while !ends.has_passed() {
            let pause = sleep(foreign::PAUSE);
            let calls = inquiry.calls().into_iter().map(|(to, question)| ask(to, question));
            let heard = calls.collect::<JoinSet<_>>().join_all().await;
            match inquiry.hear(heard) {
                Some(told) => return told,
                None if inquiry.has_failed() => pause.await,
                None => {}
            }
        }
        Ok(inquiry.unknown())
    }

    async fn request(
        self: &Arc<Self>,
        key: &Key,
        event: impl FnOnce(&mut Sender, Waiter, Now),
    ) -> Told {
        self.book.warm(key).await;
        let (who, told) = oneshot::channel();
        act(self, self.sender.feed(|sender, now| event(sender, who, now)).1);
        told.await.unwrap_or_else(|_| Err(NoOutcome::NoRoom("the gateway is stopping".to_owned())))
    }

    /// Returns the call's end, with its own way, or for a void with what its reply says of the offer's.
    async fn transmit(&self, to: Address, sent: Sent, terms: Terms) -> (Heard, Route) {
        let endpoint = &self.station.endpoint;
        match sent {
            Sent::Call(question, body) => {
                let terms = Terms { label: question.to_bytes(), ..terms };
                let Report { result, paths } = endpoint.call(to, body, terms).await;
                let (heard, networks) = result.map_or_else(|it| (failed(it), Vec::new()), replied);
                match question {
                    Question::Offer { .. } => (heard, route(&paths)),
                    _ => (heard, Route { paths: Vec::new(), networks }),
                }
            }
            Sent::Plain { key, kind, body } => {
                let terms = Terms { label: Label::new(kind, key).to_bytes(), ..terms };
                let Report { result, paths } = endpoint.send_by(to, body, terms).await;
                let acknowledged = |_| Heard::Word(Word::Decided(State::Acknowledged));
                (result.map_or_else(failed, acknowledged), route(&paths))
            }
        }
    }
}

fn inquiry_patience(question: &Question) -> Duration {
    if *question == Question::Describe { foreign::PATIENCE } else { 4 * foreign::PATIENCE }
}

/// Keeps the sending side going.
pub(super) async fn run(gateway: &Arc<Gateway>) {
    gateway.sender.run(&gateway.book.0, |actions| act(gateway, actions)).await
}

fn act(gateway: &Arc<Gateway>, actions: Vec<Action<Waiter>>) {
    for action in actions {
        match action {
            Action::Call(call) => {
                let (_, runtime) = gateway.threads.pick(gateway.sender.turn());
                runtime.spawn(make(Arc::clone(gateway), call));
            }
            Action::Tell(who, told) => drop(who.send(told)),
            Action::Count(outcome, took) => gateway.station.sent.record(outcome, took),
        }
    }
}

async fn make(gateway: Arc<Gateway>, call: Box<Call>) {
    let at = |time: Mono| gateway.sender.clock.deadline(time);
    let (deadline, trail) = (at(call.deadline), Arc::new(Trail::default()));
    // With any reserve, an instance that has been quiet for a second is asked first if it is there.
    let leave_by = at(call.leave_by).min(deadline - Duration::from_millis(1));
    let is_offer = matches!(call.sent, Sent::Call(Question::Offer { .. }, _) | Sent::Plain { .. });
    let witness = is_offer.then(|| Arc::clone(&trail) as _);
    let terms = Terms { leave_by, protected: call.protected, witness, ..Terms::by(deadline) };
    let tracing = async {
        sleep(TRACE_AFTER).await;
        loop {
            trail.grown.notified().await;
            let route = route(&trail.paths());
            act(&gateway, gateway.sender.feed(|sender, now| sender.trace(&call, route, now)).1);
        }
    };
    let task = gateway.sender.task();
    let (heard, route) = tokio::select! {
        biased;
        ended = gateway.transmit(call.to, call.sent.clone(), terms) => ended,
        never = tracing => never,
    };
    drop(task);
    act(&gateway, gateway.sender.feed(|sender, now| sender.hear(&call, heard, route, now)).1);
}

/// The paths of an offer that is under way.
#[derive(Debug, Default)]
struct Trail {
    paths: Mutex<Vec<SharedPath>>,
    grown: Notify,
}

impl Trail {
    fn paths(&self) -> MutexGuard<'_, Vec<SharedPath>> {
        self.paths.lock().expect("nothing panics while it holds the trail")
    }
}

impl Witness for Trail {
    fn before(&self, path: &SharedPath) {
        self.paths().push(path.clone());
        self.grown.notify_one();
    }
}

fn route(paths: &[SharedPath]) -> Route {
    let networks = paths.iter().flat_map(|path| path.hops()).map(|hop| hop.isd_as).collect();
    Route { paths: paths.iter().map(|path| path.to_string()).collect(), networks }
}

fn replied(reply: Reply) -> (Heard, Vec<IsdAs>) {
    match Word::parse(&reply) {
        Some((word, networks)) => (Heard::Word(word), networks),
        None => (Heard::Lost("its reply is not a gateway's".to_owned()), Vec::new()),
    }
}

fn failed(error: SendError) -> Heard {
    match error {
        SendError::NotSent(NotSent::NoCalls) => Heard::Word(Word::Arbiter(Arbiter::Nobody)),
        SendError::NotSent(why) => Heard::Unsent { may_pass: may_pass(&why), why: why.to_string() },
        SendError::Unknown(unknown) => Heard::Lost(unknown.why.to_string()),
    }
}

/// Whether the same instance may take the message a little later.
fn may_pass(why: &NotSent) -> bool {
    match why {
        NotSent::NoPaths(why) => why.is_transient(),
        why => !matches!(why, NotSent::Closed | NotSent::Declined(Refusal::ByApplication)),
    }
}

#[cfg(test)]
mod tests {
    use tessa_endpoint::directory::NoPaths;

    use super::*;

    #[test]
    fn only_a_final_failure_rules_an_instance_out() {
        let there = "1-1".parse().unwrap();
        let passing = [NoPaths::Busy, NoPaths::Partial(there), NoPaths::NoneForNow(there)];
        assert!(passing.map(NotSent::NoPaths).iter().chain([&NotSent::NoAnswer]).all(may_pass));
        assert!(!may_pass(&NotSent::NoPaths(NoPaths::NoneExists(there))));
        assert!(!may_pass(&NotSent::Declined(Refusal::ByApplication)));
    }
}
