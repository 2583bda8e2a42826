//! Restarts, planned stops, the application's answers, and peers of another version.

use tessa_endpoint::Refusal;
use tessa_wire::{Header, ScionAddr};

use super::*;

#[test]
fn a_quiet_flows_first_message_after_a_restart_is_delivered() {
    let mut net = Net::pair();
    net.start(BOB);
    net.run(ms(50));
    net.pay(ALICE, BOB);
    assert_eq!(net.host(BOB).received.len(), 1);
}

#[test]
fn a_hello_that_arrives_again_after_a_restart_does_not_strand_its_flow() {
    let mut net = Net::new(&[ALICE, BOB]);
    net.host(ALICE).held = Some(Vec::new());
    net.send(ALICE, BOB, 256, SECOND);
    net.run(ms(3));
    let hello = net.host(ALICE).held.clone().unwrap().remove(0);
    net.release(ALICE);
    net.run(SECOND);
    net.start(BOB);
    net.travelling.push_back((net.now.mono, hello));
    net.run(ms(50));
    net.pay(ALICE, BOB);
}

#[test]
fn what_the_predecessor_may_have_had_is_never_delivered_again() {
    // However late the successor's answers come, and so however young it seems.
    for held_ms in [0, 300, 2000] {
        let mut net = Net::pair();
        net.host(BOB).held = Some(Vec::new());
        let tag = net.send(ALICE, BOB, 256, 5 * SECOND);
        net.run(ONE_WAY + ms(1));
        assert_eq!(net.host(BOB).received.len(), 1);
        net.start(BOB);
        for _ in 0..2 {
            net.host(BOB).held = Some(Vec::new());
            net.run(ms(held_ms));
            net.release(BOB);
            net.run(ONE_WAY);
        }
        net.run(5 * SECOND);
        assert!(matches!(net.outcome(tag), Outcome::Unknown(_)));
        assert!(net.host(BOB).received.is_empty());
    }
}

#[test]
fn a_standby_that_takes_over_the_address_does_not_speak_for_the_host_before_it() {
    let mut net = Net::new(&[ALICE, BOB]);
    let standby = net.hosts.remove(&BOB).unwrap();
    net.start(BOB);
    net.run(SECOND);
    net.pay(ALICE, BOB);
    net.host(BOB).held = Some(Vec::new());
    let tag = net.send(ALICE, BOB, 256, 5 * SECOND);
    net.run(ms(10));
    net.hosts.insert(BOB, standby);
    net.run(2 * SECOND);
    assert_eq!(net.outcome(tag), Outcome::Unknown(Unknown::SessionEnded));
    assert!(net.host(BOB).received.is_empty());
}

#[test]
fn a_planned_stop_leaves_none_unknown_though_goodbyes_are_lost() {
    let mut net = Net::pair();
    let (mut tags, mut received) = (Vec::new(), 0);
    for at in 0..3000 {
        let now = net.now;
        tags.push(net.send(ALICE, BOB, if at % 50 == 49 { 100_000 } else { 256 }, 5 * SECOND));
        match at {
            495 => net.host(BOB).held = Some(Vec::new()),
            500 => net.host(BOB).engine.close_endpoint(0, now),
            700 => net.host(BOB).held = None,
            2000 => net.start(BOB),
            _ => {}
        }
        net.run(ms(1));
        if net.hosts.get(&BOB).is_some_and(|bob| !bob.engine.has_endpoint(0)) {
            assert!(at < 1500, "it has lingered for over a second");
            received += net.hosts.remove(&BOB).unwrap().received.len();
        }
    }
    net.run(5 * SECOND);
    assert!(received > 400);
    assert!(tags.iter().all(|&tag| net.outcome(tag) == Outcome::Acknowledged));
    assert_eq!(received + net.host(BOB).received.len(), tags.len());
}

#[test]
fn after_a_planned_stop_a_quiet_flow_learns_not_sent() {
    let mut net = Net::pair();
    let now = net.now;
    net.host(BOB).engine.remove_endpoint(0, now);
    net.run(ms(1));
    net.hosts.remove(&BOB);
    net.run(SECOND);
    let tag = net.send(ALICE, BOB, 256, SECOND);
    net.run(2 * SECOND);
    assert_eq!(net.outcome(tag), Outcome::NotSent(NotSent::NoAnswer));
}

#[test]
fn each_answer_of_the_application_reaches_the_sender_even_if_its_first_receipt_is_lost() {
    type Answer = fn(&mut Engine, tessa_endpoint::Token);
    let cases: [(Answer, _, _); 4] = [
        (Engine::acknowledge, Outcome::Acknowledged, 1),
        (Engine::decline, Outcome::NotSent(NotSent::Declined(Refusal::ByApplication)), 1),
        (Engine::discard, Outcome::Unknown(Unknown::Dropped), 1),
        (Engine::give_back, Outcome::Acknowledged, 2),
    ];
    for (answer, outcome, deliveries) in cases {
        let mut net = Net::pair();
        net.host(BOB).application = Application::Keeps;
        let tag = net.send(ALICE, BOB, 256, 5 * SECOND);
        net.run(ms(50));
        let bob = net.host(BOB);
        (bob.application, bob.held) = (Application::Acknowledges, Some(Vec::new()));
        answer(&mut bob.engine, bob.received[0].1.token);
        // Only the first answer counts.
        bob.engine.acknowledge(bob.received[0].1.token);
        net.run(ms(1));
        net.host(BOB).held = None;
        net.run(SECOND);
        assert_eq!((net.outcome(tag), net.host(BOB).received.len()), (outcome, deliveries));
    }
}

/// A packet of the message protocol with any `payload`.
fn packet(src: IsdAs, dst: IsdAs, payload: &[u8]) -> Vec<u8> {
    let (mut packet, path) = (Vec::new(), path(src, dst));
    Header::new(ScionAddr::new(src, HOST), ScionAddr::new(dst, HOST), path.raw())
        .write_udp(&mut packet, payload);
    packet
}

#[test]
fn a_peer_on_version_1_is_named_in_both_directions() {
    let mut net = Net::new(&[ALICE]);
    let tag = net.send(ALICE, BOB, 256, 5 * SECOND);
    for _ in 0..600 {
        net.host(ALICE).held = Some(Vec::new());
        net.run(ms(10));
        // As release 0.1 does: it ignores other versions, and refuses data of an unknown session.
        for sent in net.host(ALICE).held.take().unwrap() {
            let payload = Packet::parse(&sent[..]).unwrap().udp().unwrap().payload;
            if payload[0] == 0x12 {
                let refusal = [&[0x1b], &payload[1..13], &[1]].concat();
                net.travelling.push_back((net.now.mono, packet(BOB, ALICE, &refusal)));
            }
        }
    }
    assert_eq!(net.outcome(tag), Outcome::NotSent(NotSent::Declined(Refusal::OtherVersion(1))));

    let before = net.host(ALICE).engine.stats();
    net.travelling.push_back((net.now.mono, packet(BOB, ALICE, &[0x11; 400])));
    net.run(ms(1));
    let after = net.host(ALICE).engine.stats();
    assert_eq!((after.other_version, after.rejected), (before.other_version + 1, before.rejected));
}

#[test]
fn a_closed_endpoint_answers_for_what_it_dropped_and_blocks_no_other() {
    let mut net = Net::pair();
    let now = net.now;
    let closing = net.host(BOB).engine.add_endpoint(Default::default(), now).unwrap();
    net.host(BOB).application = Application::Keeps;
    let slow = Submission { timeout: 30 * SECOND, ..Submission::new(0, closing, "slow") };
    let slow = net.submit(ALICE, slow);
    net.run(ms(100));
    let (now, bob) = (net.now, net.host(BOB));
    bob.application = Application::Acknowledges;
    bob.engine.close_endpoint(closing.endpoint, now);
    net.run(ms(500));
    net.submit(ALICE, Submission { timeout: SECOND, ..Submission::new(0, closing, "more") });
    net.run(8 * SECOND);
    net.pay(ALICE, BOB);
    assert_eq!(net.outcome(slow), Outcome::Unknown(Unknown::Dropped));
}

#[test]
fn a_retired_session_that_its_peer_has_forgotten_blocks_no_other() {
    let mut net = Net::pair();
    net.host(BOB).application = Application::Keeps;
    let slow = net.send(ALICE, BOB, 256, 30 * SECOND);
    net.run(ms(100));
    let now = net.now;
    net.host(BOB).engine.stop_receiving(0, now);
    net.run(ms(100));
    net.send(ALICE, BOB, 256, ms(100));
    net.run(ms(200));
    net.start(BOB);
    net.run(3 * SECOND);
    assert_eq!(net.outcome(slow), Outcome::Unknown(Unknown::SessionEnded));
    net.pay(ALICE, BOB);
}
