//! What a receiver with a ledger would sign, for a payer that may lie.

use std::time::Duration;

use tessa_clock::{Mono, Now};

use super::node::Node;
use super::world::CallId;
use crate::receipt::Verdict;
use crate::settle::receiver::{Action, Answer, Arrival, Event, JobId, Receiver};
use crate::settle::wire::{About, Question};
use crate::settle::{Arbiter, Book, Content, Fingerprint, Key, Machine, State, Unsigned};

const LEDGER: [u8; 16] = [7; 16];

struct Payee {
    node: Node<Receiver<CallId>>,
    now: Now,
}

fn fingerprint(body: &str) -> Fingerprint {
    Content::of("", body.as_bytes()).fingerprint
}

impl Payee {
    fn new() -> Payee {
        let mut node = Node::new("1-2,10.0.1.1:1/0", 0, Duration::from_secs(86_400));
        let receiver = |book, here, _| Receiver::new(book, here, true, Some(LEDGER));
        node.start(0, Mono::START, receiver).unwrap();
        Payee { now: node.now(Mono::START), node }
    }

    fn key(&self) -> Key {
        Key::received(self.node.address.isd_as, "k")
    }

    fn receiver(&mut self) -> &mut Receiver<CallId> {
        &mut self.node.process.as_mut().unwrap().machine
    }

    /// Offers a `body`, or without one voids that try with this `fingerprint`. Returns the request that the ledger gets.
    fn call(&mut self, body: Option<&'static str>, fingerprint: Option<Fingerprint>) -> JobId {
        let (now, time) = (self.now, Duration::from_secs(60));
        let (arbiter, opened, deadline) = (Arbiter::Ledger(LEDGER), now.wall, now.wall + time);
        let about =
            About { arbiter, opened, deadline, until: deadline, key: "k".into(), name: None };
        let (kind, is_bulk, listed_as, is_doubted) = Default::default();
        let question = match body {
            Some(_) => Question::Offer { about, kind, is_bulk, listed_as, is_doubted },
            None => Question::Void { about, fingerprint },
        };
        let (from, body) = (self.node.address, body.unwrap_or_default().into());
        let arrival = Arrival { from, answer_by: now.mono + time, networks: &[], body };
        let request = arrival.call(question, |_, _| Ok(())).unwrap().hashed();
        self.receiver().feed([Event::Call(request, CallId(0))], now);
        self.node.sync(now.mono);
        self.receiver().poll(now);
        let job = |it| if let Action::Ask(job, ..) = it { Some(job) } else { None };
        self.receiver().actions().into_iter().find_map(job).unwrap()
    }

    fn acknowledge(&mut self, job: JobId) {
        let now = self.now;
        self.receiver().hear(job, Answer::Decided(State::Acknowledged, None), now);
    }

    async fn signs(&self, body: &str) -> Result<Verdict, Unsigned> {
        let book = Book(self.node.process.as_ref().unwrap().log.clone());
        let key = self.key();
        book.statement(self.node.address.isd_as, &key, fingerprint(body)).await.map(|it| it.outcome)
    }
}

#[tokio::test]
async fn only_a_verdict_on_disk_is_signed_and_only_for_its_message() {
    let mut payee = Payee::new();
    assert_eq!(payee.signs("pay 1").await, Err(Unsigned::NoRecord));
    let job = payee.call(Some("pay 1"), None);
    assert_eq!(payee.signs("pay 1").await, Err(Unsigned::NoVerdict));
    payee.acknowledge(job);
    assert_eq!(payee.signs("pay 1").await, Err(Unsigned::NotYet));
    payee.node.sync(payee.now.mono);
    assert_eq!(payee.signs("pay 1").await, Ok(Verdict::Acknowledged));
    assert_eq!(payee.signs("pay 1000").await, Err(Unsigned::OtherMessage));
}

/// The ledger answers a void that has no fingerprint with its verdict on whichever message it has booked.
#[tokio::test]
async fn a_voids_verdict_is_of_the_offered_message_only_if_the_ledger_has_compared_it() {
    let offered = Some(fingerprint("pay 1000"));
    for (named, signed) in
        [(offered, Ok(Verdict::Acknowledged)), (None, Err(Unsigned::OtherMessage))]
    {
        let mut payee = Payee::new();
        payee.call(Some("pay 1000"), None);
        let void = payee.call(None, named);
        payee.acknowledge(void);
        payee.node.sync(payee.now.mono);
        assert_eq!(payee.signs("pay 1000").await, signed);
    }
}
