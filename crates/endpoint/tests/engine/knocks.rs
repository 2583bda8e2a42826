//! A quiet flow knocks before it sends, as far as its second allows.

use tessa_endpoint::Policy;
use tessa_endpoint::sim::Fault;

use super::*;

#[test]
fn a_quiet_flow_leaves_a_cut_link_as_fast_as_a_busy_one() {
    let delay = |quiet| {
        let mut world =
            warmed(&[(ALICE, NEAR, 80), (NEAR, BOB, 80), (ALICE, FAR, 90), (FAR, BOB, 90)]);
        stream(&mut world, 256, ms(100), 2 * SECOND);
        world.run(ms(quiet));
        world.link(2).faults = [Fault::CUT; 2];
        let message = world.send(ALICE, BOB, 256);
        world.run(2 * SECOND);
        world.messages[message].delay().unwrap()
    };
    assert!(delay(10_000) <= delay(500) + ms(20), "{:?}", [delay(10_000), delay(500)]);
}

/// A session that has been quiet for 10 s, on two ways whose links take about `each` ms.
fn quiet_on_long_ways(each: u64) -> World {
    let mut world = warmed(&[
        (ALICE, NEAR, each),
        (NEAR, BOB, each),
        (ALICE, FAR, each + 5),
        (FAR, BOB, each + 5),
    ]);
    stream(&mut world, 256, ms(100), 2 * SECOND);
    world.run(10 * SECOND);
    world
}

#[test]
fn a_quiet_flow_on_a_long_path_has_its_second_whenever_the_cut_comes() {
    for after in [0, 200, 400, 500] {
        let mut world = quiet_on_long_ways(120);
        let (message, before) = (world.send(ALICE, BOB, 256), world.host(ALICE).stats().probes);
        world.run(ms(after));
        let probes = world.host(ALICE).stats().probes - before;
        world.link(2).faults = [Fault::CUT; 2];
        world.run(2 * SECOND);
        let delay = world.messages[message].delay().unwrap();
        assert!(delay < SECOND, "{delay:?} with a cut after {after} ms, and {probes} probes");
    }
}

/// Sends a message on long ways, after a planned stop whose goodbyes were lost.
fn outcome_after_lost_goodbyes(mut world: World, is_reported: bool) -> Outcome {
    world.link(2).faults = [Fault::CUT; 2];
    let now = world.now;
    world.host(ALICE).set_link(BOB, 2, is_reported, now);
    world.host(BOB).close_endpoint(0, now);
    world.run(5 * SECOND);
    world.stop(BOB);
    let message = world.send(ALICE, BOB, 256);
    world.run(6 * SECOND);
    outcome(&world, message)
}

#[test]
fn a_quiet_flow_on_a_long_path_knocks_once_that_has_been_reported_down() {
    assert!(matches!(
        outcome_after_lost_goodbyes(quiet_on_long_ways(70), true),
        Outcome::NotSent(_)
    ));
}

/// A round trip of 480 ms leaves the message no time for that, so the knock goes with the report.
#[test]
fn a_quiet_flow_on_a_very_long_path_knocks_once_that_has_been_reported_down() {
    let outcome = outcome_after_lost_goodbyes(quiet_on_long_ways(120), true);
    assert!(matches!(outcome, Outcome::NotSent(_)), "it is in doubt: {outcome:?}");
}

/// MSG-28.
#[test]
fn a_message_waits_for_a_knock_if_the_one_that_went_with_the_report_was_not_answered() {
    let mut world = quiet_on_long_ways(120);
    world.link(2).faults = [Fault::CUT; 2];
    world.stop(BOB);
    let now = world.now;
    world.host(ALICE).set_link(BOB, 2, true, now);
    world.run(5 * SECOND);
    let message = world.send(ALICE, BOB, 256);
    world.run(6 * SECOND);
    assert!(matches!(outcome(&world, message), Outcome::NotSent(_)));
}

/// MSG-28. The budget has knocks for only 360 of them.
#[test]
fn a_message_waits_for_a_knock_if_none_could_go_with_the_report() {
    let peers = Vec::from_iter((10..400).map(|asn| IsdAs::new(1, asn)));
    let mut links = vec![(ALICE, NEAR, 120), (ALICE, NEAR, 160)];
    links.extend(peers.iter().map(|&peer| (NEAR, peer, 120)));
    let mut world = World::new(&links, 7);
    peers.iter().chain([&ALICE]).for_each(|&host| world.start(host, Default::default()));
    let pay_all = |world: &mut World| {
        let sent = Vec::from_iter(peers.iter().map(|&peer| world.send(ALICE, peer, 256)));
        world.run(40 * SECOND);
        Vec::from_iter(sent.into_iter().map(|it| outcome(world, it)))
    };
    assert!(pay_all(&mut world).iter().all(|it| *it == Outcome::Acknowledged));
    world.link(1).faults = [Fault::CUT; 2];
    peers.iter().for_each(|&peer| world.stop(peer));
    let now = world.now;
    world.host(ALICE).set_link(ALICE, 1, true, now);
    world.run(5 * SECOND);
    let in_doubt = pay_all(&mut world).into_iter().filter(|it| !matches!(it, Outcome::NotSent(_)));
    assert_eq!(in_doubt.count(), 0);
}

/// Sends a message after a new policy, and then a planned stop whose goodbyes took the old way, which is cut.
fn outcome_after_a_new_policy(each: u64) -> Outcome {
    let mut world = quiet_on_long_ways(each);
    let (policy, now) = (Policy::parse("acl: ['- 9', '+']").unwrap(), world.now);
    world.host(ALICE).set_policy(0, policy, now);
    world.run(SECOND);
    outcome_after_lost_goodbyes(world, true)
}

/// MSG-28.
#[test]
fn a_quiet_flow_on_a_long_path_knocks_after_a_new_policy() {
    assert!(matches!(outcome_after_a_new_policy(70), Outcome::NotSent(_)));
}

/// A knock would take the failover's time.
#[test]
fn a_quiet_flow_on_a_very_long_path_gets_its_goodbye_after_a_new_policy() {
    assert!(matches!(outcome_after_a_new_policy(120), Outcome::NotSent(_)), "it is in doubt");
}

/// What FO-22 has left of MSG-7. Only a knock could tell, and that would take the failover's time.
#[test]
#[should_panic(expected = "it is in doubt")]
fn a_planned_stop_behind_a_long_and_hostile_path_leaves_nothing_unknown() {
    let outcome = outcome_after_lost_goodbyes(quiet_on_long_ways(70), false);
    assert!(!matches!(outcome, Outcome::Unknown(_)), "it is in doubt");
    assert!(matches!(outcome, Outcome::NotSent(_)), "{outcome:?} is false");
}

#[test]
fn many_quiet_flows_cost_one_small_knock_a_host() {
    let peers: Vec<_> = (10..210).map(|asn| IsdAs::new(1, asn)).collect();
    let mut links = vec![(ALICE, NEAR, 10), (ALICE, NEAR, 15), (NEAR, BOB, 10)];
    links.extend(peers.iter().map(|&peer| (NEAR, peer, 5)));
    let mut world = warmed(&links);
    peers.iter().for_each(|&peer| world.start(peer, Default::default()));
    let now = world.now;
    world.host(ALICE).add_endpoint(Default::default(), now).unwrap();
    let [_, (packets, bytes)] = [(); 2].map(|()| {
        world.run(10 * SECOND);
        let before = world.host(ALICE).stats();
        for from in 0..2 {
            peers.iter().for_each(|&to| _ = world.send_as(ALICE, to, 1000, |it| it.from = from));
            world.run(ms(200));
        }
        let after = world.host(ALICE).stats();
        (after.packets_sent - before.packets_sent, after.bytes_sent - before.bytes_sent)
    });
    assert!(packets <= 400 + 200 + 20 && bytes < 400 * 1400, "{packets} packets, {bytes} bytes");
    assert_all_delivered(&world, ms(100));
}

/// Within a second, round trips grow from 100 to 700 ms. A busy flow shows that to the host, while one
/// quiet flow after another begins.
#[test]
fn quiet_flows_deliver_within_a_second_while_the_network_slows_down() {
    let peers: Vec<_> = (10..60).map(|asn| IsdAs::new(1, asn)).collect();
    let mut links = vec![(ALICE, NEAR, 40), (NEAR, BOB, 10)];
    links.extend(peers.iter().map(|&peer| (NEAR, peer, 10)));
    let mut world = warmed(&links);
    for &peer in &peers {
        world.start(peer, Default::default());
        world.send(ALICE, peer, 256);
    }
    stream(&mut world, 256, ms(4), 5 * SECOND);
    for (step, &peer) in (0..).zip(&peers) {
        world.link(1).faults = [Fault { delay: ms(12 * step.min(30)), ..Fault::default() }; 2];
        world.send(ALICE, peer, 256);
        stream(&mut world, 256, ms(4), ms(32));
    }
    world.run(2 * SECOND);
    assert_all_delivered(&world, SECOND);
}

#[test]
fn a_protected_message_does_not_wait_for_the_knock_of_one_that_is_not() {
    let mut world = diamond();
    world.run(10 * SECOND);
    world.link(2).faults = [Fault::CUT; 2];
    world.send(ALICE, BOB, 256);
    world.run(ms(1));
    let protected = world.send_as(ALICE, BOB, 256, |it| it.protected = true);
    world.run(SECOND);
    // A knock's round trip on the spare, and its own way there.
    assert_eq!(world.messages[protected].delay(), Some(ms(120 + 60)));
}

#[test]
fn an_answer_that_has_waited_for_a_paused_sender_does_not_stand_in_for_a_knock() {
    let mut world = diamond();
    world.send(ALICE, BOB, 256);
    world.run(ms(30));
    world.stall(ALICE, 10 * SECOND);
    world.run(SECOND);
    world.stop(BOB);
    world.run(9 * SECOND + ms(10));
    let message = world.send(ALICE, BOB, 256);
    world.run(6 * SECOND);
    assert!(matches!(outcome(&world, message), Outcome::NotSent(_)));
}

#[test]
fn a_short_pause_of_the_sender_does_not_pass_for_a_path_too_long_to_knock_on() {
    let mut world = diamond();
    stream(&mut world, 256, ms(5), 2 * SECOND);
    world.stall(ALICE, ms(1500));
    world.run(2 * SECOND);
    world.stop(BOB);
    world.run(6 * SECOND);
    let message = world.send(ALICE, BOB, 256);
    world.run(6 * SECOND);
    assert!(matches!(outcome(&world, message), Outcome::NotSent(_)));
}

/// Alice sends 500 messages a second to Near, and has one for Bob, 100 ms away, after 20 s.
fn a_busy_host_and_a_quiet_peer(halfway: impl FnOnce(&mut World)) -> (World, usize) {
    let mut world = warmed(&[(ALICE, NEAR, 5), (NEAR, BOB, 45)]);
    world.start(NEAR, Default::default());
    let load = |world: &mut World| {
        for _ in 0..5000 {
            world.send(ALICE, NEAR, 100);
            world.run(ms(2));
        }
    };
    load(&mut world);
    halfway(&mut world);
    load(&mut world);
    let message = world.send(ALICE, BOB, 100);
    (world, message)
}

#[test]
fn a_busy_host_keeps_a_quiet_peers_lease_so_that_its_message_needs_no_knock() {
    let (mut world, message) = a_busy_host_and_a_quiet_peer(|_| {});
    world.run(SECOND);
    assert_eq!(world.messages[message].delay(), Some(ms(50)));
    assert!(world.host(ALICE).stats().probes <= 11);
}

#[test]
fn a_kept_lease_ends_with_its_peer_and_two_probes() {
    let mut before = 0;
    let (mut world, message) = a_busy_host_and_a_quiet_peer(|world| {
        world.stop(BOB);
        before = world.host(ALICE).stats().probes;
    });
    assert_eq!(world.host(ALICE).stats().probes - before, 2);
    world.run(6 * SECOND);
    assert!(matches!(outcome(&world, message), Outcome::NotSent(_)));
}

/// Alice pays 100 peers, 160 ms away and back, at random for 20 s, with `gap` between any two messages. Returns
/// the probes for each message of the last 10 s, and how many of those messages have waited for one.
fn far_peers_paid_at_random(gap: Duration) -> (f64, usize) {
    let peers = Vec::from_iter((10..110).map(|asn| IsdAs::new(1, asn)));
    let mut links = vec![(ALICE, NEAR, 40), (NEAR, BOB, 40)];
    links.extend(peers.iter().map(|&peer| (NEAR, peer, 40)));
    let (mut world, mut random) = (warmed(&links), fastrand::Rng::with_seed(1));
    for &peer in &peers {
        world.start(peer, Default::default());
        world.send(ALICE, peer, 256);
    }
    let [_, (probes, sent)] = [(); 2].map(|()| {
        let before = world.host(ALICE).stats().probes;
        let sent = Vec::from_iter((0..10_000 / gap.as_millis()).map(|_| {
            world.run(gap);
            world.send(ALICE, peers[random.usize(..peers.len())], 256)
        }));
        (world.host(ALICE).stats().probes - before, sent)
    });
    world.run(SECOND);
    let waited = sent.iter().filter(|&&it| world.messages[it].delay().unwrap() > ms(160));
    (probes as f64 / sent.len() as f64, waited.count())
}

#[test]
fn far_peers_keep_their_leases_where_most_are_paid_within_one() {
    let (probes, waited) = far_peers_paid_at_random(ms(14));
    assert!(probes < 0.4 && waited == 0, "{probes} probes a message, and {waited} waited");
}

/// A renewal every 2 s would be three for each message.
#[test]
fn far_peers_that_are_seldom_paid_get_few_renewals() {
    let (probes, waited) = far_peers_paid_at_random(ms(60));
    assert!(probes < 1.0, "{probes} probes a message, and {waited} waited");
}

/// Alice pays Bob all the time, and Quiet once in 10 s. Both are 120 ms away and back, until their first link slows
/// down by `delay` each way, just as a message for Quiet has begun to wait for its knock.
fn message_to_a_quiet_peer(is_there: bool, delay: Duration) -> (World, usize) {
    let quiet = IsdAs::new(1, 10);
    let mut world = warmed(&[(ALICE, NEAR, 40), (NEAR, BOB, 20), (NEAR, quiet, 20)]);
    world.start(quiet, Default::default());
    world.send(ALICE, quiet, 256);
    world.run(10 * SECOND);
    if !is_there {
        world.stop(quiet);
    }
    stream(&mut world, 256, ms(2), ms(150));
    world.link(1).faults = [Fault { delay, ..Fault::default() }; 2];
    let message = world.send(ALICE, quiet, 256);
    stream(&mut world, 256, ms(2), ms(100));
    let now = world.now;
    world.host(ALICE).set_extra_wait(delay / 2);
    world.host(ALICE).advance(now);
    world.run(6 * SECOND);
    (world, message)
}

#[test]
fn a_message_stops_waiting_for_its_knock_once_the_machine_has_slowed_too_much_to_afford_one() {
    let (world, message) = message_to_a_quiet_peer(true, ms(300));
    assert!(world.messages[message].delay().unwrap() < ms(500));
}

#[test]
fn a_quiet_peers_own_silence_ends_no_wait_for_a_knock() {
    let (world, message) = message_to_a_quiet_peer(false, ms(0));
    assert!(matches!(outcome(&world, message), Outcome::NotSent(_)));
}
