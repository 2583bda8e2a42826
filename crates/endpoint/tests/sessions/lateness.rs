//! A message is never handed over later than 2 s after its sender's deadline.

use tessa_endpoint::{MAX_LABEL, MAX_LATENESS, MAX_MESSAGE};

use super::*;

#[test]
fn a_packet_that_a_link_held_back_is_not_delivered_late_whatever_the_wall_clocks_say() {
    let cases = [100, 1400, 3000, 10_000].into_iter().flat_map(|it| [(it, ALICE), (it, BOB)]);
    for ((held_ms, ahead), len) in cases.flat_map(|it| [(it, 0), (it, 256), (it, 5000)]) {
        let mut net = Net::pair();
        net.host(ahead).skew = 600 * SECOND;
        net.host(ALICE).held = Some(Vec::new());
        let (tag, deadline) = (net.send(ALICE, BOB, len, SECOND), net.now.mono + SECOND);
        net.run(ms(held_ms));
        net.release(ALICE);
        net.run(2 * SECOND);
        assert_eq!(net.outcome(tag) == Outcome::Acknowledged, held_ms < 1000);
        assert_eq!(net.settled[&tag].1.safe_from(), deadline + MAX_LATENESS);
        let received = &net.host(BOB).received;
        assert_eq!(received.len(), usize::from(held_ms < 1500), "held for {held_ms} ms");
        assert!(received.iter().all(|(at, it)| *at <= it.limit && it.limit <= deadline + SECOND));
    }
}

#[test]
fn a_message_that_waited_for_a_stalled_application_is_not_delivered_late() {
    for stall in STALLS {
        let mut net = Net::pair();
        net.host(BOB).application = stall;
        let (late, patient) =
            (net.send(ALICE, BOB, 1, SECOND), net.send(ALICE, BOB, 2, 9 * SECOND));
        net.run(3 * SECOND);
        net.host(BOB).application = Application::Acknowledges;
        net.run(SECOND);
        match stall {
            Application::Stalls => {
                assert_eq!(net.outcome(late), Outcome::Unknown(Unknown::TimedOut))
            }
            _ => assert!(matches!(net.outcome(late), Outcome::NotSent(_))),
        }
        assert_eq!(net.outcome(patient), Outcome::Acknowledged);
        let (now, bob) = (net.now, net.host(BOB));
        assert_eq!(bob.received.iter().map(|(_, it)| it.body.len()).collect::<Vec<_>>(), [2]);
        assert_eq!(bob.engine.status(now).inbox_bytes, 0);
    }
}

#[test]
fn events_that_are_taken_together_hold_no_late_delivery() {
    let mut net = Net::pair();
    net.host(BOB).application = Application::Stalls;
    let late = net.send(ALICE, BOB, 1, SECOND);
    net.send(ALICE, BOB, 2, 9 * SECOND);
    net.run(3 * SECOND);
    let (now, mut events) = (net.now, Default::default());
    net.host(BOB).engine.take_events(now.mono, &mut events);
    assert!(matches!(events.make_contiguous(), [Event::Delivered(it)] if it.body.len() == 2));
    assert!(!net.host(BOB).engine.has_events());
    assert_eq!(net.outcome(late), Outcome::Unknown(Unknown::TimedOut));
}

#[test]
fn a_sender_that_stalls_with_a_message_in_hand_does_not_move_its_deadline() {
    for (timeout, stall) in [(SECOND, 4 * SECOND), (Duration::ZERO, Duration::ZERO)] {
        let mut net = Net::pair();
        let tag = net.send(ALICE, BOB, 256, timeout);
        net.now = net.now + stall;
        net.run(SECOND);
        assert_eq!(net.outcome(tag), Outcome::NotSent(NotSent::Late));
        assert!(net.host(BOB).received.is_empty());
    }
}

#[test]
fn a_welcome_that_was_held_back_costs_a_round_trip_and_no_message() {
    let mut net = Net::new(&[ALICE, BOB]);
    net.host(BOB).held = Some(Vec::new());
    let tag = net.send(ALICE, BOB, 256, 5 * SECOND);
    net.run(4 * SECOND);
    net.release(BOB);
    net.run(ms(100));
    assert_eq!(net.outcome(tag), Outcome::Acknowledged);
    assert_eq!(net.host(BOB).received.len(), 1);
}

#[test]
fn a_delivery_tells_its_label_and_its_networks() {
    let mut net = Net::pair();
    for (label, len) in [(0, 0), (5, 0), (5, 256), (MAX_LABEL, MAX_MESSAGE)] {
        let (label, body) = (vec![1; label], vec![2; len]);
        let submission = Submission::new(0, address(BOB), body.clone());
        net.submit(ALICE, Submission { label: label.clone().into(), ..submission });
        net.run(2 * SECOND);
        let (_, it) = net.host(BOB).received.pop().unwrap();
        assert!(it.label == label && it.body == body);
        assert_eq!(it.networks[..], [ALICE, HUB, BOB]);
    }
    let label = vec![1; MAX_LABEL + 1].into();
    let tag = net.submit(ALICE, Submission { label, ..Submission::new(0, address(BOB), "") });
    net.run(ms(2));
    assert_eq!(net.outcome(tag), Outcome::NotSent(NotSent::LabelTooLarge(MAX_LABEL + 1)));
}

#[test]
fn stragglers_on_many_paths_do_not_make_a_receiver_forget_the_networks_of_the_path_in_use() {
    let mut net = Net::pair();
    let take_path = |net: &mut Net, mac: u8| {
        let (now, alice) = (net.now, net.host(ALICE));
        let paths = [path_with(ALICE, BOB, [mac; 6])].into();
        alice.engine.set_paths(alice.route.unwrap(), Ok(paths), now);
        net.send(ALICE, BOB, 256, 5 * SECOND);
        net.run(ms(1));
    };
    net.host(ALICE).held = Some(Vec::new());
    (1..=12).for_each(|mac| take_path(&mut net, mac));
    let stragglers = net.host(ALICE).held.take();
    take_path(&mut net, 13);
    net.run(ms(12));
    net.host(ALICE).held = stragglers;
    net.release(ALICE);
    net.pay(ALICE, BOB);
    assert_eq!(net.host(BOB).engine.stats().no_room, 0);
    assert_eq!(net.host(BOB).received.len(), 14);
}

/// As with a `Driver` that takes a turn after each message. It is sent 200 a second, and takes 100.
#[test]
fn what_an_application_with_its_own_loop_cannot_take_in_time_is_not_sent() {
    let mut net = Net::pair();
    net.host(BOB).application = Application::Lags;
    let mut tags = Vec::new();
    for turn in 0..1500 {
        for _ in 0..2 {
            tags.extend((turn < 1000).then(|| net.send(ALICE, BOB, 256, 2 * SECOND)));
            net.run(ms(5));
        }
        let now = net.now.mono;
        let engine = &mut net.host(BOB).engine;
        if let Some(Event::Delivered(delivery)) = engine.next_event(now) {
            engine.acknowledge(delivery.token);
        }
    }
    let count =
        |wanted: fn(Outcome) -> bool| tags.iter().filter(|&&it| wanted(net.outcome(it))).count();
    let paid = count(|it| it == Outcome::Acknowledged);
    let unknown = count(|it| matches!(it, Outcome::Unknown(_)));
    assert!(paid > 900 && unknown == 0, "{paid} acknowledged, {unknown} unknown");
}
