//! The receiving side alone, with voids from a sender that has lost its log.

use std::time::Duration;

use bytes::Bytes;
use tessa_clock::Mono;
use tessa_endpoint::courier;

use super::node::Node;
use super::world::CallId;
use crate::log::{History, Item, Stage};
use crate::settle::receiver::{Action, Answer, Offered, Receiver, Request};
use crate::settle::wire::{Why, Word};
use crate::settle::{Arbiter, Book, Content, EVERY_TRY, Key, Machine, Ruling, State, ledger_id};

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
        name: None,
        until: start.wall + second,
        message: Some(Offered {
            stray: None,
            kind,
            body,
            content,
            route,
            is_bulk: false,
            is_doubted: false,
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
                    Action::Count { .. } | Action::Wake(_) => {}
                }
            }
        }
        assert_eq!(words, [Word::Decided(State::Acknowledged)]);
        let book = Book(node.process.as_ref().unwrap().log.clone());
        book.get(&key).unwrap().expect("the key has a record").1
    });
    assert_eq!(paid, voided);
}

/// The reply to a call, and whether the application was asked, which gives this `answer`.
fn ask(node: &mut Node<Receiver<CallId>>, request: &Request, answer: Answer) -> (Word, bool) {
    let (now, mut was_asked) = (node.now(Mono::START), false);
    node.process.as_mut().unwrap().machine.call(request.clone(), CallId(0), now);
    for _ in 0..10 {
        node.sync(now.mono);
        let receiver = &mut node.process.as_mut().unwrap().machine;
        receiver.poll(now);
        for action in receiver.actions() {
            match action {
                Action::Ask(job, ..) => {
                    was_asked = true;
                    receiver.hear(job, answer.clone(), now);
                }
                Action::Reply(_, word, _) => return (word, was_asked),
                Action::Count { .. } | Action::Wake(_) => {}
            }
        }
    }
    panic!("no reply");
}

const PAID: Answer = Answer::Decided(State::Acknowledged, None);
const ACKNOWLEDGED: Word = Word::Decided(State::Acknowledged);

/// The same as [`set_up`], but the log decides.
fn set_up_without_ledger() -> (Node<Receiver<CallId>>, [Request; 2]) {
    let (mut node, requests) = set_up();
    node.process = None;
    node.start(0, Mono::START, |book, here, _| Receiver::new(book, here, true, None)).unwrap();
    let arbiter = Arbiter::Log(node.log_id().unwrap());
    (node, requests.map(|request| Request { arbiter, ..request }))
}

fn by_name(request: &Request, name: &str) -> Request {
    Request { name: Some(name.parse().unwrap()), ..request.clone() }
}

#[test]
fn a_verdict_is_repeated_by_address_and_for_its_own_name_alone() {
    for (mut node, [offer, _]) in [set_up(), set_up_without_ledger()] {
        ask(&mut node, &by_name(&offer, "a@BANKDEFF"), PAID);
        for call in [Request { message: None, ..offer.clone() }, offer] {
            let calls = [by_name(&call, "a@SUBSDEFF"), by_name(&call, "a@BANKDEFF"), call];
            let words = [Word::Decided(State::Conflict), ACKNOWLEDGED, ACKNOWLEDGED];
            assert_eq!(calls.map(|it| ask(&mut node, &it, PAID)), words.map(|it| (it, false)));
        }
    }
}

#[test]
fn a_ledgers_conflict_for_one_name_is_not_repeated_for_the_name_that_was_paid() {
    for name in ["a@BANKDEFF".parse().ok(), None] {
        let (mut node, [offer, _]) = set_up();
        ask(&mut node, &by_name(&offer, "a@SUBSDEFF"), Answer::Decided(State::Conflict, None));
        // Release 0.4 gives no name in a void.
        let void = Request { message: None, ..offer.clone() };
        assert_eq!(ask(&mut node, &void, PAID), (Word::Decided(State::Conflict), false));
        let paid = Request { name, opened: offer.opened + Duration::from_millis(1), ..offer };
        assert_eq!(ask(&mut node, &paid, PAID), (ACKNOWLEDGED, true));
    }
}

#[test]
fn a_ledger_is_asked_for_a_name_that_its_copied_verdict_lacks() {
    let (mut node, [offer, _]) = set_up();
    ask(&mut node, &offer, PAID);
    let opened = offer.opened + Duration::from_millis(1);
    let named = Request { opened, ..by_name(&offer, "a@SUBSDEFF") };
    let conflict = Answer::Decided(State::Conflict, None);
    assert_eq!(ask(&mut node, &named, conflict), (Word::Decided(State::Conflict), true));
    assert_eq!(ask(&mut node, &offer, PAID), (ACKNOWLEDGED, false));
}

#[test]
fn an_offer_that_its_void_has_overtaken_adds_no_line() {
    let (mut node, [offer, void]) = set_up();
    let void = Request { deadline: offer.deadline, fingerprint: offer.fingerprint, ..void };
    ask(&mut node, &void, Answer::Decided(State::Rejected(422), None));
    ask(&mut node, &offer, Answer::Unanswered("500".to_owned()));
    ask(&mut node, &offer, Answer::Decided(State::Rejected(409), None));
    assert_eq!(lines(&node), 1);
}

/// How many lines its audit record has.
fn lines(node: &Node<Receiver<CallId>>) -> usize {
    let mut history = History::after(&node.process.as_ref().unwrap().log, 0).unwrap();
    let items = std::iter::from_fn(|| history.read().unwrap()).map(|it| it.1.item);
    items.filter(|it| matches!(it, Item::Entry(it, _) if it.stage == Stage::Ended)).count()
}

#[test]
fn of_the_instances_of_a_ledger_only_the_first_has_the_verdict_at_first_hand() {
    let (_, [offer, delete]) = set_up();
    let void = Request { message: None, ..offer.clone() };
    let message = offer.message.clone().map(|it| Offered { is_doubted: true, ..it });
    let again = Request { message, ..offer.clone() };
    let unanswered = Answer::Unanswered("500".to_owned());
    let unseen = Answer::NotTaken(Why::Unreachable, "refused".to_owned());
    for (earlier, last, is_second_hand) in [
        (None, &offer, false),
        (Some((&offer, &unanswered)), &again, false),
        (Some((&offer, &unanswered)), &void, false),
        (None, &again, true),
        (None, &void, true),
        (None, &delete, true),
        (Some((&again, &unanswered)), &void, true),
        (Some((&offer, &unseen)), &void, true),
    ] {
        let mut node = set_up().0;
        earlier.map(|(request, answer)| ask(&mut node, request, answer.clone()));
        assert_eq!(ask(&mut node, last, PAID).0, ACKNOWLEDGED);
        let (mut text, log) = (Vec::new(), History::of_folder(node.disk.clone()).unwrap());
        crate::audit::print_tries(vec![log], &mut text).unwrap();
        let line = String::from_utf8(text).unwrap().lines().last().unwrap().to_owned();
        assert!(line.contains("acknowledged"), "{line}");
        assert_eq!(line.contains(r#""second_hand":true"#), is_second_hand, "{earlier:?} {last:?}");
    }
}

/// A ledger may take longer than any void waits.
#[test]
fn a_void_is_told_the_verdict_that_came_too_late_for_the_last() {
    for is_of_one_try in [true, false] {
        let (mut node, [offer, mut void]) = set_up();
        if is_of_one_try {
            void = Request { message: None, ..offer };
        }
        assert_eq!(ask(&mut node, &void, PAID), (ACKNOWLEDGED, true));
        assert_eq!(ask(&mut node, &void, PAID), (ACKNOWLEDGED, false));
    }
}

#[test]
fn a_key_that_came_as_a_plain_message_is_not_handed_over_for_an_offer() {
    for (first, expected) in [
        (PAID, (ACKNOWLEDGED, false)),
        (Answer::Unanswered("500".to_owned()), (Word::Open, false)),
        (Answer::NotTaken(Why::NotTaken, "429".to_owned()), (ACKNOWLEDGED, true)),
    ] {
        let (mut node, [offer, _]) = set_up_without_ledger();
        let key = Key::plain(offer.from.isd_as, "unique", "paid");
        ask(&mut node, &Request { key, arbiter: Arbiter::Nobody, ..offer.clone() }, first);
        assert_eq!(ask(&mut node, &offer, PAID), expected);
    }
}

#[test]
fn a_moved_log_repeats_its_verdicts_but_voids_nothing_under_its_former_id() {
    let (mut node, [offer, void]) = set_up_without_ledger();
    ask(&mut node, &offer, PAID);
    (node.process, node.disk, node.is_restored) = (None, node.disk.backup(), true);
    node.start(1, Mono::START, |book, here, _| Receiver::new(book, here, true, None)).unwrap();
    assert_eq!(ask(&mut node, &void, PAID), (ACKNOWLEDGED, false));
    let other = Request { key: Key::received(void.from.isd_as, "other"), ..void };
    assert!(matches!(ask(&mut node, &other, PAID), (Word::Arbiter(_), false)));
}

#[test]
fn a_not_sent_that_the_operator_gives_twice_ends_no_later_try() {
    let (mut node, [mut offer, _]) = set_up_without_ledger();
    let settle = |node: &mut Node<Receiver<CallId>>, offer: &Request, deadline| {
        let ruling = Ruling { state: State::Void, deadline };
        node.process
            .as_mut()
            .unwrap()
            .machine
            .settle(&offer.key, ruling, Mono::START + super::QUIET)
            .is_ok()
    };
    for is_first in [true, false] {
        let earlier = offer.deadline;
        offer.deadline += Duration::from_secs(1);
        assert_eq!(
            ask(&mut node, &offer, Answer::Unanswered("500".to_owned())),
            (Word::Open, true)
        );
        assert!(!settle(&mut node, &offer, Some(earlier)));
        assert_eq!(settle(&mut node, &offer, None), is_first);
        assert!(settle(&mut node, &offer, Some(offer.deadline)));
    }
}

#[test]
fn one_arbiters_void_is_not_repeated_as_another_ledgers() {
    for (mut node, [offer, _]) in [set_up(), set_up_without_ledger()] {
        let (void, other) = (Request { message: None, ..offer }, ledger_id("other"));
        let voided = ask(&mut node, &void, Answer::Decided(State::Void, None)).0;
        assert_eq!(voided, Word::Decided(State::Void));
        node.process = None;
        node.start(0, Mono::START, |book, here, _| Receiver::new(book, here, true, Some(other)))
            .unwrap();
        let void = Request { arbiter: Arbiter::Ledger(other), ..void };
        assert_eq!(ask(&mut node, &void, PAID), (ACKNOWLEDGED, true));
    }
}

/// OR-1 and KO-1. A record of version 1 does not say whether rounds follow, until its sender's void does.
#[test]
fn the_operators_not_sent_for_a_key_of_an_old_log_reaches_as_far_as_its_sender_has_told() {
    for has_told in [false, true] {
        let (mut node, [offer, _]) = set_up_without_ledger();
        let untold = Request { until: EVERY_TRY, ..offer.clone() };
        ask(&mut node, &untold, Answer::Unanswered("500".to_owned()));
        if has_told {
            let void = Request { message: None, ..offer.clone() };
            assert_eq!(ask(&mut node, &void, PAID), (Word::Open, false));
        }
        let ruling = Ruling { state: State::Void, deadline: None };
        node.process
            .as_mut()
            .unwrap()
            .machine
            .settle(&offer.key, ruling, Mono::START + super::QUIET)
            .unwrap();
        let deadline = offer.deadline + Duration::from_secs(1);
        let later = ask(&mut node, &Request { deadline, until: deadline, ..offer }, PAID);
        assert_eq!(
            later,
            (if has_told { ACKNOWLEDGED } else { Word::Settled(State::Void) }, has_told)
        );
    }
}

/// RF-1. A payer that is refused must still be able to learn that, and pay another way.
#[test]
fn a_log_that_refuses_a_members_offers_takes_its_voids_until_half_of_the_rest_is_used() {
    for ledger in [None, Some(ledger_id("books"))] {
        let (mut node, [offer, _]) =
            if ledger.is_some() { set_up() } else { set_up_without_ledger() };
        (node.process, node.max_kept) = (None, Some(17 * 33));
        node.start(0, Mono::START, |book, here, _| Receiver::new(book, here, true, ledger))
            .unwrap();
        let void = Request { message: None, ..offer.clone() };
        let other = Request { from: "1-3,10.0.2.1:1/0".parse().unwrap(), ..offer.clone() };
        let mut names = (0..).map(|it: u32| it.to_string());
        let taken =
            [(offer, State::Acknowledged), (void, State::Void), (other, State::Acknowledged)].map(
                |(call, state)| {
                    let keys = names.by_ref().map(|name| Key::received(call.from.isd_as, &name));
                    let words = keys.map(|key| {
                        ask(
                            &mut node,
                            &Request { key, ..call.clone() },
                            Answer::Decided(state, None),
                        )
                        .0
                    });
                    let words = words.take_while(|word| *word != Word::Declined(Why::NoRoom));
                    words.inspect(|word| assert_eq!(*word, Word::Decided(state))).count()
                },
            );
        assert_eq!(taken, [16 * 33, 16, 16]);
    }
}
