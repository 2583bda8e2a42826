//! Messages arrive once and intact, or their sender learns why not.

use tessa_endpoint::sim::Fault;
use tessa_endpoint::{EndpointOptions, MAX_MESSAGE, NotSent, Refusal, Unknown};

use super::*;

#[test]
fn every_size_arrives_and_one_byte_more_is_refused() {
    let mut world = diamond();
    for len in [0, 1, 1300, 1472, 65_536, MAX_MESSAGE] {
        world.send(ALICE, BOB, len);
    }
    world.run(2 * SECOND);
    assert_all_delivered(&world, SECOND);
    let oversize = world.send(ALICE, BOB, MAX_MESSAGE + 1);
    world.run(ms(1));
    assert_eq!(outcome(&world, oversize), Outcome::NotSent(NotSent::TooLarge(MAX_MESSAGE + 1)));
}

#[test]
fn a_prompt_application_costs_one_packet_each_way() {
    let mut world = diamond();
    let before = world.link(1).packets;
    stream(&mut world, 256, ms(100), SECOND);
    assert_eq!(world.link(1).packets - before, 20);
}

#[test]
fn a_slow_application_is_not_taken_for_a_dead_path() {
    let mut world = diamond();
    world.prompt = false;
    let message = world.send(ALICE, BOB, 3000);
    world.run(3 * SECOND);
    assert!(world.messages[message].settled.is_none(), "only the application acknowledges");

    // Even this acknowledgement is lost.
    world.link(2).faults = [Fault::CUT; 2];
    let (_, token) = world.unacknowledged[0];
    world.host(BOB).acknowledge(token);
    world.run(SECOND);
    assert_eq!(outcome(&world, message), Outcome::Acknowledged);
    assert_eq!(world.messages[message].delay(), Some(ms(20)));
    assert!(!world.messages[message].settled.as_ref().unwrap().resent);
}

#[test]
fn a_full_inbox_holds_senders_back_and_loses_nothing() {
    let mut world = warmed(&[(ALICE, BOB, 1), (NEAR, BOB, 1), (FAR, BOB, 1)]);
    world.prompt = false;
    for sender in [ALICE, NEAR, FAR] {
        world.start(sender, Default::default());
        (0..3).for_each(|_| _ = world.send(sender, BOB, 8 << 20));
    }
    world.run(SECOND);
    assert_eq!(world.unacknowledged.len(), 6, "each member leaves free what it holds");
    world.prompt = true;
    for (_, token) in std::mem::take(&mut world.unacknowledged) {
        world.host(BOB).acknowledge(token);
    }
    world.run(2 * SECOND);
    assert_all_delivered(&world, 3 * SECOND);
}

#[test]
fn damaged_and_replayed_packets_never_reach_the_application() {
    let mut world = warmed(&[(ALICE, BOB, 5)]);
    world.link(1).faults = [Fault { corrupt: 0.1, replay: 0.9, ..Fault::default() }; 2];
    stream(&mut world, 2000, ms(5), 2 * SECOND);
    world.run(5 * SECOND);
    assert_all_delivered(&world, 2 * SECOND);
    let stats = world.host(BOB).stats();
    assert!(stats.rejected > 50 && stats.duplicates > 500, "{stats:?}");
}

#[test]
fn a_restarted_receiver_makes_what_had_left_unknown_and_takes_what_follows() {
    let mut world = diamond();
    world.prompt = false;
    let taken = world.send(ALICE, BOB, 100);
    world.run(ms(100));
    let recorded = world.last_packets[&ALICE].clone();
    world.prompt = true;
    world.start(BOB, Default::default());
    world.run(SECOND);
    assert_eq!(outcome(&world, taken), Outcome::Unknown(Unknown::SessionEnded));

    world.inject(BOB, &recorded);
    let later = world.send(ALICE, BOB, 100);
    world.run(SECOND);
    assert_eq!(outcome(&world, later), Outcome::Acknowledged);
    assert_eq!(world.messages[taken].delivered.len(), 1);
}

#[test]
fn a_forged_claim_that_the_session_is_gone_loses_nothing() {
    let mut world = diamond();
    world.send(ALICE, BOB, 100);
    world.run(ms(1));
    // A host that never knew the session words the refusal, as a member on the path could.
    let mut stranger = diamond();
    stranger.inject(BOB, &world.last_packets[&ALICE]);
    stranger.run(ms(1));
    world.inject(ALICE, &stranger.last_packets[&BOB]);
    world.link(2).faults[1] = Fault::CUT;
    world.run(2 * SECOND);
    assert_all_delivered(&world, SECOND);
    assert_eq!(world.host(ALICE).stats().sessions_opened, 2);
}

#[test]
fn a_silent_peer_leaves_sent_messages_unknown_and_others_not_sent() {
    let mut world = diamond();
    [2, 4].into_iter().for_each(|link| world.link(link).faults = [Fault::CUT; 2]);
    let (sent, unsent) = (world.send(ALICE, BOB, 100), world.send(ALICE, FAR, 100));
    world.run(6 * SECOND);
    assert_eq!(outcome(&world, sent), Outcome::Unknown(Unknown::TimedOut));
    assert_eq!(outcome(&world, unsent), Outcome::NotSent(NotSent::NoAnswer));
}

#[test]
fn only_listed_members_are_admitted() {
    let mut world = diamond();
    world.start(NEAR, EndpointOptions { allow: vec![IsdAs::new(3, 0)], ..Default::default() });
    world.start(FAR, Default::default());
    let (barred, listed) = (world.send(ALICE, NEAR, 100), world.send(FAR, NEAR, 100));
    world.run(6 * SECOND);
    assert_eq!(outcome(&world, barred), Outcome::NotSent(NotSent::Declined(Refusal::NotAllowed)));
    assert_eq!(outcome(&world, listed), Outcome::Acknowledged);
}

#[test]
fn a_key_signed_by_another_member_opens_no_session_either_way() {
    let mut world = diamond();
    world.start_as(NEAR, FAR, Default::default());
    let (to_it, from_it) = (world.send(ALICE, NEAR, 100), world.send(NEAR, BOB, 100));
    world.run(6 * SECOND);
    let signed_by_far = NotSent::Unverified(format!("its key is signed by {FAR}"));
    assert_eq!(outcome(&world, to_it), Outcome::NotSent(signed_by_far));
    assert_eq!(outcome(&world, from_it), Outcome::NotSent(NotSent::Declined(Refusal::Untrusted)));
}

#[test]
fn truncated_and_altered_packets_are_counted_and_harm_nothing() {
    let mut world = World::new(&[(ALICE, BOB, 10)], 1);
    [ALICE, BOB].into_iter().for_each(|network| world.start(network, Default::default()));
    world.send(ALICE, BOB, 100);
    // A hello, a welcome, data and a receipt in turn, each spoiled before the real one arrives.
    for (from, to) in [(ALICE, BOB), (BOB, ALICE)].repeat(2) {
        world.run(ms(1));
        let packet = world.last_packets[&from].clone();
        for at in 0..packet.len() {
            let mut altered = packet.clone();
            altered[at] ^= 0x10;
            world.inject(to, &altered);
            world.inject(to, &packet[..at]);
        }
        assert!(world.host(to).stats().rejected >= packet.len() as u64);
        world.run(ms(9));
    }
    world.run(SECOND);
    assert_all_delivered(&world, SECOND);
}

#[test]
fn sessions_end_when_idle_and_open_again_when_needed() {
    let mut world = diamond();
    world.run(800 * SECOND);
    assert!(world.host(ALICE).paths(0, World::address(BOB)).is_none());
    let before = world.link(1).packets;
    world.run(100_000 * SECOND);
    assert_eq!(world.link(1).packets, before, "an idle host is silent");
    world.send(ALICE, BOB, 100);
    world.run(SECOND);
    assert_all_delivered(&world, ms(100));
}
