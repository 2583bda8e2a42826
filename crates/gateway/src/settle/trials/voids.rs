//! The receiving side alone, with voids from a sender that has lost its log.

use std::time::Duration;

use bytes::Bytes;
use tessa_clock::Mono;
use tessa_endpoint::courier;

use super::node::Node;
use super::world::CallId;
use crate::settle::receiver::{Action, Answer, Offered, Receiver, Request};
use crate::settle::wire::Word;
use crate::settle::{Arbiter, Book, Content, EVERY_TRY, Key, Machine, State, ledger_id};

/// A receiver with a ledger, an offer, and a void of every try of its key.
fn set_up() -> (Node<Receiver<CallId>>, [Request; 2]) {
    let (ledger, second) = (ledger_id("books"), Duration::from_secs(1));
    let mut node = Node::new("1-2,10.0.1.1:1/0", 0, Duration::from_secs(86_400));
    node.start(0, Mono::START, |book, here, _| Receiver::new(book, here, true, Some(ledger)))
        .unwrap();
    let (from, start, content) = (node.address, node.now(Mono::START), Content::of("", b""));
    let (kind, body, route) = (String::new(), Bytes::new(), Default::default());
    let offer = Request {
        from,
        key: Key::received(from.isd_as, "paid"),
        arbiter: Arbiter::Ledger(ledger),
        opened: start.wall,
        deadline: start.wall + second,
        answer_by: start.mono + second,
        fingerprint: Some(content.fingerprint),
        message: Some(Offered {
            kind,
            body,
            content,
            route,
            is_bulk: false,
            until: start.wall + second,
        }),
    };
    let void = Request { deadline: EVERY_TRY, fingerprint: None, message: None, ..offer.clone() };
    (node, [offer, void])
}

#[test]
fn an_answer_is_kept_although_a_void_has_learnt_the_verdict_first() {
    let ((mut node, requests), mut jobs) = (set_up(), Vec::new());
    let (key, now) = (requests[0].key.clone(), node.now(Mono::START));
    for request in requests {
        node.process.as_mut().unwrap().machine.call(request, CallId(0), now);
        node.sync(now.mono);
        let receiver = &mut node.process.as_mut().unwrap().machine;
        receiver.poll(now);
        let [Action::Ask(job, ..)] = receiver.actions()[..] else { panic!("it did not ask") };
        jobs.push(job);
    }
    let (process, said) =
        (node.process.as_mut().unwrap(), Some(courier::Answer::new("", "ok").into()));
    process.machine.hear(jobs[1], Answer::Decided(State::Acknowledged, None), now);
    process.machine.hear(jobs[0], Answer::Decided(State::Acknowledged, said.clone()), now);
    assert_eq!(Book(process.log.clone()).get(&key).unwrap().unwrap().0.answer, said);
}

/// A second record would be a second verdict in the audit record.
#[test]
fn a_void_of_a_paid_key_is_told_so_and_adds_no_record() {
    let ((mut node, requests), mut mono, second) = (set_up(), Mono::START, Duration::from_secs(1));
    let [paid, voided] = requests.map(|request| {
        let (key, now, mut words) = (request.key.clone(), node.now(mono), Vec::new());
        node.process.as_mut().unwrap().machine.call(request, CallId(0), now);
        for _ in 0..10 {
            mono += second / 50;
            let now = node.now(mono);
            node.sync(mono);
            let receiver = &mut node.process.as_mut().unwrap().machine;
            receiver.poll(now);
            for action in receiver.actions() {
                match action {
                    Action::Ask(job, ..) => {
                        receiver.hear(job, Answer::Decided(State::Acknowledged, None), now);
                    }
                    Action::Reply(_, word, _) => words.push(word),
                    Action::Count { .. } => {}
                }
            }
        }
        assert_eq!(words, [Word::Decided(State::Acknowledged)]);
        let book = Book(node.process.as_ref().unwrap().log.clone());
        book.get(&key).unwrap().expect("the key has a record").1
    });
    assert_eq!(paid, voided);
}
