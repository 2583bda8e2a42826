//! "Not sent" is never said of a message that may have arrived, and "unknown" of no other.

use tessa_endpoint::sim::{Fault, Line};

use super::*;

/// More is offered than the line carries, so some are refused. Then all receipts are lost for a while.
#[test]
fn an_empty_message_that_has_arrived_is_not_refused_when_it_goes_again() {
    let mut world = warmed(&[(ALICE, NEAR, 10), (NEAR, BOB, 10)]);
    world.link(1).line = Some(Line { mbit: 10, queue: ms(50) });
    let mut empty = Vec::new();
    for at in 0..12_000 {
        let is_deaf = at > 3000 && at % 3000 < 900;
        world.link(2).faults[1] = if is_deaf { Fault::CUT } else { Fault::default() };
        (0..3).for_each(|_| _ = world.send(ALICE, BOB, 1000));
        empty.extend((at % 20 == 0).then(|| world.send(ALICE, BOB, 0)));
        world.run(ms(1));
    }
    world.run(6 * SECOND);
    // Empty messages cannot be told apart, so they are counted.
    let delivered: usize = empty.iter().map(|&it| world.messages[it].delivered.len()).sum();
    let refused = empty.iter().filter(|&&it| matches!(outcome(&world, it), Outcome::NotSent(_)));
    let refused = refused.count();
    assert!(refused > 0 && delivered > 0);
    assert!(delivered + refused <= empty.len(), "{delivered} delivered, and {refused} not sent");
}

/// Its goodbyes take the way by which the last message came, so none arrives.
#[test]
fn a_planned_stop_just_after_a_cut_leaves_nothing_unknown() {
    for (quiet, gap) in
        [0, 2000].into_iter().flat_map(|it| [0, 950, 2950, 3500, 6000].map(|gap| (it, gap)))
    {
        let mut world = diamond();
        world.send(ALICE, BOB, 256);
        world.run(ms(50));
        world.link(2).faults = [Fault::CUT; 2];
        world.run(ms(quiet));
        let (now, mut is_running) = (world.now, true);
        world.host(BOB).close_endpoint(0, now);
        for at in (0..12_000).step_by(10) {
            if at == gap {
                world.send(ALICE, BOB, 256);
            }
            world.run(ms(10));
            if is_running && !world.host(BOB).has_endpoint(0) {
                assert!(at <= 5000, "it has lingered");
                is_running = false;
                world.stop(BOB);
            }
        }
        assert!(matches!(outcome(&world, 2), Outcome::NotSent(_)), "{quiet} and {gap} ms");
    }
}

#[test]
fn a_planned_stop_is_brief_if_the_senders_have_heard_of_it_or_gone() {
    for has_gone in [false, true] {
        let mut world = diamond();
        world.send(ALICE, BOB, 256);
        world.run(ms(50));
        let now = world.now;
        if has_gone {
            world.host(ALICE).remove_endpoint(0, now);
            world.run(ms(1));
            world.stop(ALICE);
        }
        world.host(BOB).close_endpoint(0, now);
        world.run(ms(500));
        assert!(!world.host(BOB).has_endpoint(0));
    }
}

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
fn outcome_after_lost_goodbyes(each: u64, is_reported: bool) -> Outcome {
    let mut world = quiet_on_long_ways(each);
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
    assert!(matches!(outcome_after_lost_goodbyes(70, true), Outcome::NotSent(_)));
}

/// A known fault. With a round trip of 480 ms the outcome is unknown, though the link was reported.
#[test]
#[should_panic(expected = "it is in doubt")]
fn a_quiet_flow_on_a_very_long_path_knocks_once_that_has_been_reported_down() {
    let outcome = outcome_after_lost_goodbyes(120, true);
    assert!(matches!(outcome, Outcome::NotSent(_)), "it is in doubt: {outcome:?}");
}

/// A known fault. Only a knock could tell, and that would take the failover's time.
#[test]
#[should_panic(expected = "it is in doubt")]
fn a_planned_stop_behind_a_long_and_hostile_path_leaves_nothing_unknown() {
    assert!(
        matches!(outcome_after_lost_goodbyes(70, false), Outcome::NotSent(_)),
        "it is in doubt"
    );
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
