//! The receiving side alone, with messages from a peer that makes no calls.

use std::time::Duration;

use bytes::Bytes;
use tessa_clock::Mono;

use super::node::Node;
use super::world::CallId;
use crate::settle::receiver::{Action, Answer, Offered, Receiver, Request};
use crate::settle::wire::Word;
use crate::settle::{Arbiter, Content, Key, Machine, State};

/// Its sender would take a decline for final.
#[test]
fn a_burst_waits_for_a_slow_application_while_it_has_time() {
    let mut node = Node::new("1-2,10.0.1.1:1/0", 0, Duration::from_secs(86_400));
    node.start(0, Mono::START, |book, here, _| Receiver::new(book, here, true, None)).unwrap();
    let (from, start) = (node.address, node.now(Mono::START));
    for n in 0..100 {
        let (kind, body, route) = (String::new(), Bytes::new(), Default::default());
        let request = Request {
            from,
            key: Key::plain(from.isd_as, &n.to_string(), "one key for all"),
            arbiter: Arbiter::Nobody,
            opened: start.wall,
            deadline: start.wall,
            answer_by: start.mono + Duration::from_secs(60),
            fingerprint: None,
            message: Some(Offered { kind, body, content: Content::of("", b""), route }),
        };
        node.process.as_mut().unwrap().machine.call(request, CallId(n), start);
    }
    // One worker answers one every 100 ms.
    let (mut asked, mut words) = (Vec::new(), Vec::new());
    for tick in 0..200 {
        let now = node.now(start.mono + tick * Duration::from_millis(100));
        node.sync(now.mono);
        let receiver = &mut node.process.as_mut().unwrap().machine;
        if !asked.is_empty() {
            receiver.hear(asked.remove(0), Answer::Decided(State::Acknowledged), now);
        }
        receiver.poll(now);
        for action in receiver.actions() {
            match action {
                Action::Ask(job, ..) => asked.push(job),
                Action::Reply(_, word, _) => words.push(word),
                Action::Count { .. } => {}
            }
        }
    }
    assert_eq!(words, [Word::Decided(State::Acknowledged); 100]);
}
