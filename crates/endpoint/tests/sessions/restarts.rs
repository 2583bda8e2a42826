//! A receiver that has crashed leaves only those messages in doubt that it may have had.

use tessa_endpoint::{EndpointId, EndpointOptions, Policy};

use super::*;

/// Alice has sessions with Bob from so many endpoints.
fn with_sessions(count: EndpointId) -> Net {
    let mut net = Net::pair();
    for _ in 1..count {
        let now = net.now;
        let from = net.host(ALICE).engine.add_endpoint(Default::default(), now).unwrap().endpoint;
        net.submit(ALICE, Submission::new(from, address(BOB), "first"));
    }
    net.run(ms(100));
    assert!(net.settled.values().all(|it| it.1.outcome == Outcome::Acknowledged));
    net.host(BOB).received.clear();
    net
}

#[test]
fn idle_sessions_do_not_delay_the_return_of_a_crashed_host() {
    let mut net = with_sessions(42);
    net.pay(ALICE, BOB);
    net.hosts.remove(&BOB);
    net.send(ALICE, BOB, 256, ms(1500));
    net.run(2 * SECOND);
    net.start(BOB);
    let tag = net.submit(ALICE, Submission::new(41, address(BOB), "next"));
    net.run(ms(400));
    assert_eq!(net.outcome(tag), Outcome::Acknowledged);
}

#[test]
fn once_a_restart_is_known_nothing_is_sent_in_any_older_session() {
    let mut net = with_sessions(50);
    net.start(BOB);
    net.run(ms(50));
    net.pay(ALICE, BOB);
    let tags: Vec<_> = (1..50)
        .map(|from| net.submit(ALICE, Submission::new(from, address(BOB), "next")))
        .collect();
    net.run(ms(100));
    for (_, it) in tags.iter().map(|tag| &net.settled[tag]) {
        assert_eq!((&it.outcome, it.resent), (&Outcome::Acknowledged, false));
    }
}

#[test]
fn a_new_policy_does_not_put_messages_in_doubt_after_a_later_crash() {
    let mut net = with_sessions(6);
    let policy = Policy::new(&["- 9".to_owned(), "+".to_owned()], None).unwrap();
    for from in 0..6 {
        let now = net.now;
        net.host(ALICE).engine.set_policy(from, policy.clone(), now);
    }
    net.run(SECOND);
    net.start(BOB);
    net.run(5 * SECOND);
    for from in 0..6 {
        let tag = net.submit(ALICE, Submission::new(from, address(BOB), "next"));
        net.run(ms(200));
        assert_eq!(net.outcome(tag), Outcome::Acknowledged, "from endpoint {from}");
    }
}

#[test]
fn a_quiet_flow_puts_nothing_in_doubt_while_no_session_can_be_opened() {
    for has_successor in [false, true] {
        let mut net = Net::pair();
        net.hosts.remove(&BOB);
        if has_successor {
            net.start(BOB);
            let now = net.now;
            net.host(BOB).engine.remove_endpoint(0, now);
            let options = EndpointOptions { allow: vec![MALLORY], ..Default::default() };
            net.host(BOB).engine.add_endpoint(options, now).unwrap();
        }
        net.run(SECOND);
        let reserved = Submission { reserve: 4 * SECOND, ..Submission::new(0, address(BOB), "") };
        let brief = net.submit(ALICE, reserved);
        net.run(ms(1100));
        assert!(matches!(net.outcome(brief), Outcome::NotSent(_)));
        net.run(SECOND);
        let patient = net.send(ALICE, BOB, 256, 5 * SECOND);
        net.run(ms(5100));
        assert!(matches!(net.outcome(patient), Outcome::NotSent(_)));
    }
}

#[test]
fn a_large_message_leaves_a_silent_receiver_in_time_for_another() {
    let mut net = Net::pair();
    net.hosts.remove(&BOB);
    let large = Submission::new(0, address(BOB), vec![0; 4 << 20]);
    let tag = net.submit(ALICE, Submission { timeout: 20 * SECOND, reserve: 19 * SECOND, ..large });
    net.run(ms(1100));
    assert_eq!(net.outcome(tag), Outcome::NotSent(NotSent::NoAnswer));
}

#[test]
fn a_large_message_that_is_being_answered_goes_on_into_its_reserve() {
    let mut net = Net::pair();
    let large = Submission::new(0, address(BOB), vec![0; 4 << 20]);
    let tag = net.submit(ALICE, Submission { reserve: large.timeout - ms(5), ..large });
    net.run(2 * SECOND);
    assert_eq!(net.outcome(tag), Outcome::Acknowledged);
}

#[test]
fn another_endpoint_that_comes_and_goes_does_not_put_messages_in_doubt() {
    let mut net = Net::pair();
    net.start(BOB);
    net.start(MALLORY);
    let now = net.now;
    let brief = net.host(BOB).engine.add_endpoint(Default::default(), now).unwrap();
    net.submit(MALLORY, Submission::new(0, brief, "brief"));
    net.run(ms(100));
    let tag = net.send(ALICE, BOB, 256, 5 * SECOND);
    net.run(ms(3));
    let now = net.now;
    net.host(BOB).engine.remove_endpoint(brief.endpoint, now);
    net.run(ms(100));
    assert_eq!(net.outcome(tag), Outcome::Acknowledged);
}

#[test]
fn lost_welcomes_do_not_put_a_later_message_in_doubt() {
    let mut net = Net::pair();
    net.start(BOB);
    net.run(ms(200));
    let tag = net.send(ALICE, BOB, 256, 5 * SECOND);
    // The refusal has left by then, and no welcome.
    net.run(ms(8));
    net.host(BOB).held = Some(Vec::new());
    net.run(ms(1200));
    net.host(BOB).held = None;
    net.run(SECOND);
    assert_eq!((net.outcome(tag), net.host(BOB).received.len()), (Outcome::Acknowledged, 1));
}

/// The active host takes a payment, and dies before it can answer. The `standby` gets its address.
fn assert_no_second_copy(mut net: Net, standby: Host) {
    net.host(BOB).held = Some(Vec::new());
    let tag = net.send(ALICE, BOB, 256, 5 * SECOND);
    net.run(ms(10));
    assert_eq!(net.now.mono - ONE_WAY, net.host(BOB).received.last().unwrap().0);
    net.hosts.insert(BOB, standby);
    net.run(2 * SECOND);
    assert_eq!(net.outcome(tag), Outcome::Unknown(Unknown::SessionEnded));
    assert!(net.host(BOB).received.is_empty());
}

/// Starts another host for Bob's address, which gets none of its packets.
fn standby(net: &mut Net) -> Host {
    let active = net.hosts.remove(&BOB).unwrap();
    net.start(BOB);
    net.hosts.insert(BOB, active).unwrap()
}

#[test]
fn a_standby_does_not_speak_for_a_time_in_which_the_active_host_answered() {
    let mut net = Net::pair();
    let standby = standby(&mut net);
    net.run(ms(100));
    net.pay(ALICE, BOB);
    assert_no_second_copy(net, standby);
}

#[test]
fn a_standby_does_not_speak_for_the_time_before_it_had_the_address() {
    let mut net = Net::pair();
    let mut standby = standby(&mut net);
    standby.engine.await_address();
    net.run(ms(100));
    assert_no_second_copy(net, standby);
}

/// Bob crashes on machine 1, and Alice pays once his successor is open.
fn outcome_after_a_takeover_on(machine: u32) -> Outcome {
    let mut net = Net::new(&[ALICE, BOB]);
    net.start_on(net.domain.signer(BOB), Some(1));
    net.pay(ALICE, BOB);
    net.start_on(net.domain.signer(BOB), Some(machine));
    net.run(ms(200));
    let tag = net.send(ALICE, BOB, 256, 5 * SECOND);
    net.run(6 * SECOND);
    let outcome = net.outcome(tag);
    assert_eq!(net.host(BOB).received.len(), usize::from(outcome == Outcome::Acknowledged));
    outcome
}

/// The cost of MSG-16's fix: the sender cannot know that the first machine is dead.
#[test]
#[should_panic(expected = "needlessly unknown")]
fn known_issue_a_standby_on_another_machine_gets_what_left_after_it_opened() {
    assert_eq!(outcome_after_a_takeover_on(1), Outcome::Acknowledged);
    let outcome = outcome_after_a_takeover_on(2);
    assert_ne!(outcome, Outcome::Unknown(Unknown::SessionEnded), "needlessly unknown");
    assert_eq!(outcome, Outcome::Acknowledged);
}
