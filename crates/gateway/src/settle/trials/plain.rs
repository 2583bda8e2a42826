//! The receiving side alone, with messages from a peer that makes no calls.

use std::time::Duration;

use bytes::Bytes;
use tessa_clock::Mono;

use super::node::Node;
use super::world::CallId;
use crate::settle::receiver::{Action, Answer, Arrival, Event, Receiver};
use crate::settle::wire::Word;
use crate::settle::{Key, Machine, State};

/// Its sender would take a decline for final.
#[test]
fn a_burst_waits_for_a_slow_application_while_it_has_time() {
    all_are_acknowledged(1, Duration::from_millis(100), Duration::from_secs(60));
}

#[test]
fn and_while_one_shows_that_it_has_workers() {
    for millis in [600, 1000, 1500, 2000, 3000] {
        let [service, timeout] = [millis, 5 * millis.max(1000)].map(Duration::from_millis);
        all_are_acknowledged(200, service, timeout);
    }
}

fn all_are_acknowledged(workers: usize, service: Duration, timeout: Duration) {
    let mut node = Node::new("1-2,10.0.1.1:1/0", 0, Duration::from_secs(86_400));
    node.start(0, Mono::START, |book, here, _| Receiver::new(book, here, true, None)).unwrap();
    let (from, start) = (node.address, node.now(Mono::START));
    for n in 0..200 {
        let arrival =
            Arrival { from, answer_by: start.mono + timeout, networks: &[], body: Bytes::new() };
        let key = Key::plain(from.isd_as, &n.to_string(), "one key for all");
        let request = arrival.plain(key, String::new(), start.wall, start.wall).hashed();
        node.process.as_mut().unwrap().machine.feed([Event::Call(request, CallId(n))], start);
    }
    let mut free_at = vec![Mono::START; workers];
    let (mut asked, mut words) = (Vec::new(), Vec::new());
    for tick in 0..1500 {
        let now = node.now(start.mono + tick * Duration::from_millis(20));
        node.sync(now.mono);
        let receiver = &mut node.process.as_mut().unwrap().machine;
        for (job, _) in asked.extract_if(.., |(_, at)| *at <= now.mono) {
            receiver.hear(job, Answer::Decided(State::Acknowledged, None), now);
        }
        receiver.poll(now);
        for action in receiver.actions() {
            match action {
                Action::Ask(job, ..) => {
                    let first = free_at.iter_mut().min().unwrap();
                    *first = now.mono.max(*first) + service;
                    asked.push((job, *first));
                }
                Action::Reply(_, word, _) => words.push(word),
                Action::Count { .. } | Action::Wake(_) => {}
            }
        }
    }
    assert_eq!(words, [Word::Decided(State::Acknowledged); 200]);
}
