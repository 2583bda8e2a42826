//! A search finds the path that is left, and costs little if there is none.

use tessa_endpoint::sim::Fault;

use super::*;

/// Forty paths cross link 1 or link 2, and the one that is left takes 80 ms longer.
#[test]
fn the_one_slow_way_round_two_cuts_is_found_within_a_second() {
    let (left, right) = (IsdAs::new(4, 1), IsdAs::new(4, 2));
    let mut links = vec![(left, BOB, 30), (right, BOB, 30), (ALICE, FAR, 60), (FAR, BOB, 60)];
    for asn in 1..=40 {
        let via = IsdAs::new(2, asn);
        links.extend([(ALICE, via, 5), (via, [left, right][asn as usize % 2], 5)]);
    }
    let mut world = warmed(&links);
    [1, 2].into_iter().for_each(|link| world.link(link).faults = [Fault::CUT; 2]);
    world.send(ALICE, BOB, 256);
    world.run(2 * SECOND);
    assert_all_delivered(&world, SECOND);
}

#[test]
fn the_one_path_of_forty_that_is_left_is_found_with_one_probe_each_and_kept() {
    let mut world = forty_ways(39);
    let before = world.host(ALICE).stats().probes;
    stream(&mut world, 256, ms(50), ms(300));
    assert!(world.host(ALICE).stats().probes - before <= 42);
    stream(&mut world, 256, ms(50), 4 * SECOND);
    world.run(SECOND);
    assert_all_delivered(&world, ms(500));
    assert!(
        world.messages[10..].iter().all(|it| it.last_use(80).is_some() && it.resent_at.is_none())
    );
}

#[test]
fn paths_that_arrive_while_none_works_are_tried_at_once() {
    let mut world = forty_ways(39);
    let (paths, route) = (world.paths(ALICE, BOB, &Default::default()), world.routes[0].1);
    let now = world.now;
    world.host(ALICE).set_paths(route, Ok(paths[..20].into()), now);
    world.send(ALICE, BOB, 256);
    world.run(ms(1100));
    let now = world.now;
    world.host(ALICE).set_paths(route, Ok(paths.into()), now);
    world.run(SECOND);
    // The probe's round trip, and the message's way.
    assert_all_delivered(&world, ms(1100 + 120 + 60));
}

#[test]
fn a_dead_peer_causes_no_storm() {
    let mut world = one_way_out_of_fifty();
    (1..=2).for_each(|link| world.link(link).faults = [Fault::CUT; 2]);
    let before = world.host(ALICE).stats().packets_sent;
    stream(&mut world, 256, ms(1), 10 * SECOND);
    let sent = world.host(ALICE).stats().packets_sent - before;
    assert!(sent < 40_000, "{sent} packets for 10,000 messages");
}

#[test]
fn a_dead_peer_soon_costs_fewer_packets_than_a_live_one_and_is_found_again() {
    let mut world = diamond();
    [2, 4].into_iter().for_each(|link| world.link(link).faults = [Fault::CUT; 2]);
    stream(&mut world, 256, ms(50), SECOND);
    let before = world.host(ALICE).stats().packets_sent;
    stream(&mut world, 256, ms(50), 2 * SECOND);
    let sent = world.host(ALICE).stats().packets_sent - before;
    assert!(sent < 20, "{sent} packets for 40 messages");
    [2, 4].into_iter().for_each(|link| world.link(link).faults = Default::default());
    world.run(SECOND);
    assert_all_delivered(&world, 4 * SECOND);
}

#[test]
fn more_paths_are_asked_for_only_when_none_works() {
    let mut world = diamond();
    world.link(1).faults = [Fault::CUT; 2];
    stream(&mut world, 100, ms(10), 3 * SECOND);
    assert_eq!(world.pleas, []);

    world.link(3).faults = [Fault::CUT; 2];
    let cut = world.now.mono;
    stream(&mut world, 100, ms(10), 20 * SECOND);
    assert!(world.pleas[0] - cut < SECOND, "{:?}", world.pleas);
    assert!(world.pleas.len() <= 6, "{:?}", world.pleas);
}

#[test]
fn a_session_that_follows_another_needs_no_lookup() {
    let mut world = diamond();
    let now = world.now;
    world.host(BOB).remove_endpoint(0, now);
    world.run(SECOND);
    world.start(BOB, Default::default());
    let now = world.now;
    world.host(ALICE).remove_endpoint(0, now);
    world.host(ALICE).add_endpoint(Default::default(), now).unwrap();
    world.run(10 * SECOND);
    world.send(ALICE, BOB, 100);
    world.run(SECOND);
    assert_all_delivered(&world, SECOND);
    assert_eq!(world.routes.len(), 1);
}

/// A hub's router dies with seven of its eight links to each of half of the peers. The eighth is the slowest.
#[test]
fn many_peers_find_the_way_round_a_dead_router_that_takes_nearly_all_their_paths() {
    for (count, gap) in [(60, 2), (200, 1), (200, 4)] {
        let peers = Vec::from_iter((10..10 + count).map(|asn| IsdAs::new(1, asn)));
        let mut links =
            Vec::from_iter(peers.iter().flat_map(|&peer| (20..28).map(move |ms| (NEAR, peer, ms))));
        let dead = (1..=links.len() as u16 / 2).filter(|it| it % 8 > 0);
        links.extend([(ALICE, NEAR, 5); 4]);
        let mut world = World::new(&links, 7);
        peers.iter().for_each(|&peer| world.no_transit(peer));
        peers.iter().chain([&ALICE]).for_each(|&it| world.start(it, Default::default()));
        let mut random = fastrand::Rng::with_seed(1);
        for tick in 0..5000 / gap {
            if tick == 3000 / gap {
                dead.clone().for_each(|link| world.link(link).faults = [Fault::CUT; 2]);
            }
            world.send(ALICE, peers[random.usize(..peers.len())], 2425);
            world.run(ms(gap));
        }
        world.run(6 * SECOND);
        assert_all_delivered(&world, SECOND);
    }
}

/// Alice has 24 links to Bob, of which the last is the slowest. She pays him, and he has just stalled.
fn after_a_stall() -> World {
    let mut world = warmed(&Vec::from_iter((0..24).map(|it| (ALICE, BOB, 6 + it))));
    stream(&mut world, 1000, ms(100), 2 * SECOND);
    world.stall(BOB, ms(400));
    stream(&mut world, 1000, ms(100), ms(1600));
    world
}

#[test]
fn a_peer_that_stalls_again_costs_its_sender_little() {
    let mut world = after_a_stall();
    let before = world.host(ALICE).stats().bytes_sent;
    world.stall(BOB, ms(400));
    stream(&mut world, 1000, ms(100), SECOND);
    assert_all_delivered(&world, ms(500));
    let bytes = world.host(ALICE).stats().bytes_sent - before;
    assert!(bytes < 35_000, "{bytes} bytes for ten payments of 1,000");
}

#[test]
fn a_host_that_saves_its_probes_still_finds_the_one_path_that_is_left_within_a_second() {
    let mut world = after_a_stall();
    (1..24).for_each(|it| world.link(it).faults = [Fault::CUT; 2]);
    world.send(ALICE, BOB, 1000);
    world.run(3 * SECOND);
    assert_all_delivered(&world, SECOND);
}

/// The longest round trip is 58 ms, so with a margin of 45 the ladder's bound is 338 ms.
#[test]
fn one_peers_stall_costs_another_no_step_of_the_ladder() {
    let mut links = Vec::from_iter((0..24).map(|it| (ALICE, BOB, 6 + it)));
    links.push((ALICE, FAR, 5));
    let mut world = warmed(&links);
    world.start(FAR, Default::default());
    for tick in 0..130 {
        if tick == 100 {
            world.stall(FAR, ms(400));
        }
        [BOB, FAR].into_iter().for_each(|to| _ = world.send(ALICE, to, 1000));
        world.run(ms(20));
    }
    (1..24).for_each(|it| world.link(it).faults = [Fault::CUT; 2]);
    let last = world.send(ALICE, BOB, 1000);
    world.run(3 * SECOND);
    assert!(world.messages[last].delay().unwrap() < ms(338));
}
