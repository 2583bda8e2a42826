//! A receiver that is full or slow turns messages away for certain, and at little cost.

use super::*;

/// Bob's application keeps payments until Alice's share of its inbox is full.
fn full() -> Net {
    let mut net = Net::pair();
    net.host(BOB).application = Application::Keeps;
    for len in [60_000; 600].into_iter().chain([1000; 100]) {
        net.send(ALICE, BOB, len, SECOND);
        net.run(ms(4));
    }
    net.run(3 * SECOND);
    net
}

#[test]
fn what_a_full_inbox_turns_away_is_not_sent_and_does_not_go_round_and_round() {
    let mut net = full();
    let (handed, before) = (net.host(BOB).received.len(), net.host(ALICE).engine.stats());
    let mut tags = Vec::new();
    for _ in 0..500 {
        tags.push(net.send(ALICE, BOB, 2425, 5 * SECOND));
        net.run(ms(10));
    }
    net.run(ms(5100));
    assert_eq!(net.host(BOB).received.len(), handed);
    assert!(tags.iter().all(|&tag| net.outcome(tag) == Outcome::NotSent(NotSent::Busy)));
    let bytes = net.host(ALICE).engine.stats().bytes_sent - before.bytes_sent;
    assert!(bytes < 500 * 2425, "{bytes} bytes");
}

#[test]
fn what_has_waited_for_room_follows_soon_once_there_is_some() {
    let mut net = full();
    let tags: Vec<_> = (0..1000).map(|_| net.send(ALICE, BOB, 2425, 5 * SECOND)).collect();
    net.run(2 * SECOND);
    // Long messages have a room of their own.
    let handed = net.host(BOB).received.len();
    net.send(ALICE, BOB, 100_000, SECOND);
    net.run(ms(50));
    assert_eq!(net.host(BOB).received.len(), handed + 1);
    let bob = net.host(BOB);
    bob.application = Application::Acknowledges;
    bob.received.drain(..).for_each(|(_, it)| bob.engine.acknowledge(it.token));
    net.run(SECOND);
    assert!(tags.iter().all(|&tag| net.outcome(tag) == Outcome::Acknowledged));
    assert_eq!(net.host(BOB).received.len(), 1000);
}

#[test]
fn a_message_that_has_waited_does_not_leave_when_no_answer_can_come_in_time() {
    let mut net = Net::new(&[ALICE, BOB]);
    net.host(ALICE).held = Some(Vec::new());
    let tag = net.send(ALICE, BOB, 256, SECOND);
    net.run(ms(985));
    net.release(ALICE);
    // Before its deadline, at which a handshake that never ends would give the same reason.
    net.run(ms(14));
    assert_eq!(net.outcome(tag), Outcome::NotSent(NotSent::NoAnswer));
    net.run(SECOND);
    assert!(net.host(BOB).received.is_empty());
}

#[test]
fn a_lost_acknowledgement_is_asked_for_behind_many_slow_ones() {
    let mut net = Net::pair();
    net.host(BOB).application = Application::Keeps;
    (0..5000).for_each(|_| _ = net.send(ALICE, BOB, 1, 60 * SECOND));
    let tag = net.send(ALICE, BOB, 2, 5 * SECOND);
    net.run(SECOND);
    let bob = net.host(BOB);
    bob.held = Some(Vec::new());
    bob.engine.acknowledge(bob.received.iter().find(|it| it.1.body.len() == 2).unwrap().1.token);
    net.run(ms(5));
    net.host(BOB).held = None;
    net.run(ms(500));
    assert_eq!(net.outcome(tag), Outcome::Acknowledged);
}

#[test]
fn large_messages_leave_room_for_payments() {
    let mut net = Net::pair();
    net.host(BOB).application = Application::Keeps;
    let body = bytes::Bytes::from(vec![0; tessa_endpoint::MAX_MESSAGE]);
    // They fill the session, and then the host.
    for endpoint in (0..8).flat_map(|it| [it; 3]) {
        let to = Address { endpoint, ..address(BOB) };
        net.submit(ALICE, Submission::new(0, to, body.clone()));
    }
    let tags: Vec<_> = (0..100).map(|_| net.send(ALICE, BOB, 1000, SECOND)).collect();
    net.run(ms(50));
    assert!(tags.iter().all(|tag| !net.settled.contains_key(tag)));
    assert_eq!(net.host(BOB).received.len(), tags.len());
}

#[test]
fn one_returned_message_does_not_slow_its_flow_for_long() {
    let mut net = Net::pair();
    net.host(BOB).application = Application::Keeps;
    let mut tag = net.send(ALICE, BOB, 256, 5 * SECOND);
    net.run(ms(20));
    let bob = net.host(BOB);
    bob.application = Application::Acknowledges;
    bob.engine.give_back(bob.received[0].1.token);
    // Each payment follows as soon as the last has ended.
    for _ in 0..1000 {
        net.run(ms(1));
        if net.settled.contains_key(&tag) {
            tag = net.send(ALICE, BOB, 256, 5 * SECOND);
        }
    }
    assert!(net.host(BOB).received.len() > 80, "{}", net.host(BOB).received.len());
}

#[test]
fn hellos_do_not_come_much_faster_than_a_host_takes_them() {
    let mut net = Net::pair();
    for endpoint in 1..=5000 {
        net.submit(ALICE, Submission::new(0, Address { endpoint, ..address(BOB) }, "first"));
    }
    net.run(SECOND);
    let packets = net.host(ALICE).engine.stats().packets_sent;
    assert!((2000..4000).contains(&packets), "{packets}");
}
