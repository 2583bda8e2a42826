//! Traffic leaves a failed or hostile link, and stays off it until it has proved good.

use tessa_endpoint::sim::Fault;

use super::*;

fn hostile_faults() -> [Fault; 6] {
    let sound = Fault::default();
    [
        Fault::CUT,
        Fault { loss: 0.3, ..sound },
        Fault { corrupt: 0.5, ..sound },
        Fault { delay: 2 * SECOND, ..sound },
        Fault { loss: 0.3, replay: 1.0, ..sound },
        Fault { mtu: Some(100), ..sound },
    ]
}

#[test]
fn every_hostile_link_is_left_within_a_second_by_busy_and_quiet_flows() {
    for fault in hostile_faults() {
        for (side, gap) in [(0, ms(10)), (1, ms(10)), (0, ms(1500)), (1, ms(1500))] {
            let mut world = one_way_out_of_fifty();
            world.link(1).faults[side] = fault;
            stream(&mut world, 2425, gap, 6 * SECOND);
            world.run(2 * SECOND);
            println!("{fault:?} on side {side}, a message every {gap:?}");
            assert_all_delivered(&world, SECOND);
            let first_loss = world.messages.iter().find(|it| it.settled.as_ref().unwrap().resent);
            let last_use = world.messages.iter().filter_map(|it| it.last_use(1)).max().unwrap();
            assert!(first_loss.is_none_or(|first| last_use - first.submitted <= SECOND));
        }
    }
}

#[test]
fn two_links_that_turn_hostile_at_once_are_both_left_within_a_second() {
    // Three ways of two links each. The fastest two go bad, each at another place and in its own way.
    let ways = [(NEAR, 10), (FAR, 30), (IsdAs::new(4, 1), 50)];
    let links = ways.map(|(via, delay)| [(ALICE, via, delay), (via, BOB, delay)]).concat();
    for (first, second) in
        hostile_faults().into_iter().flat_map(|a| hostile_faults().map(|b| (a, b)))
    {
        for (sides, gap) in
            [([0, 0], ms(10)), ([0, 1], ms(10)), ([1, 0], ms(1500)), ([1, 1], ms(1500))]
        {
            let mut world = warmed(&links);
            world.link(1).faults[sides[0]] = first;
            world.link(4).faults[sides[1]] = second;
            stream(&mut world, 2425, gap, 3 * SECOND);
            world.run(3 * SECOND);
            println!("{first:?} and {second:?} on sides {sides:?}, a message every {gap:?}");
            assert_all_delivered(&world, SECOND);
        }
    }
}

/// Links 1 and 3 are cut together. The flow loses a message on the first, and knows nothing of the
/// second, which lies on the path that it would try next. Link states take over a second to tell it.
#[test]
fn a_flow_that_has_escaped_one_cut_does_not_run_into_another_a_second_later() {
    let (middle, last) = (IsdAs::new(2, 2), IsdAs::new(2, 3));
    for is_late in [false, true] {
        let mut world = warmed(&[
            (NEAR, BOB, 10),
            (ALICE, NEAR, 10),
            (middle, BOB, 25),
            (ALICE, middle, 25),
            (ALICE, FAR, 20),
            (FAR, BOB, 20),
            (ALICE, last, 22),
            (last, BOB, 35),
        ]);
        [1, 3].into_iter().for_each(|link| world.link(link).faults = [Fault::CUT; 2]);
        let cut = world.now.mono;
        world.send(ALICE, BOB, 100);
        world.run(ms(1200));
        // A receipt that is merely late causes a resend too.
        if is_late {
            world.link(6).faults[1].delay = ms(150);
        }
        stream(&mut world, 100, ms(100), ms(500));
        world.run(SECOND);
        assert_all_delivered(&world, ms(300));
        let uses = world.messages.iter().flat_map(|it| [it.last_use(1), it.last_use(3)]);
        assert!(uses.flatten().all(|at| at - cut < SECOND));
    }
}

/// Link 1 is cut. A second later, the peer stalls for so long that messages go several times.
#[test]
fn a_stalled_peer_sends_no_copy_back_over_a_cut_link() {
    let (middle, near_bob) = (IsdAs::new(2, 2), IsdAs::new(2, 3));
    let mut world = warmed(&[
        (ALICE, BOB, 10),
        (near_bob, BOB, 10),
        (ALICE, FAR, 20),
        (FAR, near_bob, 20),
        (ALICE, middle, 25),
        (middle, near_bob, 25),
    ]);
    world.link(1).faults = [Fault::CUT; 2];
    let cut = world.now.mono;
    stream(&mut world, 100, ms(1), ms(5));
    world.inject(ALICE, &link_down_notice(&world.last_packets[&ALICE]));
    stream(&mut world, 100, ms(200), SECOND);
    world.link(2).faults[0].delay = ms(900);
    stream(&mut world, 100, ms(200), ms(200));
    world.run(2 * SECOND);
    assert!(world.messages.last().unwrap().packets.len() > 1);
    assert!(world.messages.iter().filter_map(|it| it.last_use(1)).all(|at| at - cut < SECOND));
}

/// Alice reaches Bob and Carol by a near and a far way. Link 1 is on both near ways.
fn bob_and_carol() -> (World, IsdAs) {
    let carol = IsdAs::new(1, 3);
    let mut world = warmed(&[
        (ALICE, NEAR, 10),
        (NEAR, BOB, 10),
        (ALICE, FAR, 30),
        (FAR, BOB, 30),
        (NEAR, carol, 10),
        (FAR, carol, 30),
    ]);
    world.start(carol, Default::default());
    (world, carol)
}

#[test]
fn one_flows_loss_keeps_the_hosts_new_flows_off_its_links() {
    let (mut world, carol) = bob_and_carol();
    world.link(1).faults = [Fault::CUT; 2];
    stream(&mut world, 100, ms(10), SECOND);
    let new = world.send(ALICE, carol, 100);
    world.run(SECOND);
    assert_eq!(world.messages[new].delay(), Some(ms(180)), "a handshake and the way there");
    assert_all_delivered(&world, ms(300));
}

#[test]
fn one_flows_loss_moves_the_hosts_other_flows_before_they_lose_anything() {
    let (mut world, carol) = bob_and_carol();
    world.send(ALICE, carol, 100);
    world.run(SECOND);
    world.link(1).faults = [Fault::CUT; 2];
    stream(&mut world, 100, ms(10), SECOND);
    let quiet = world.send(ALICE, carol, 100);
    world.run(SECOND);
    assert_eq!(world.messages[quiet].last_use(1), None, "it took the cut link");
    assert_all_delivered(&world, ms(300));
}

#[test]
fn traffic_returns_to_a_link_once_it_has_proved_good() {
    let mut world = diamond();
    world.link(1).faults = [Fault::CUT; 2];
    stream(&mut world, 100, ms(10), 2 * SECOND);
    world.link(1).faults = Default::default();
    stream(&mut world, 100, ms(10), 3 * SECOND);
    world.run(SECOND);
    assert_eq!(world.messages.last().unwrap().delay(), Some(ms(20)));
    let probes = world.host(ALICE).stats().probes;
    world.run(20 * SECOND);
    assert_eq!(world.host(ALICE).stats().probes, probes, "probing ends with the doubt");
}

#[test]
fn a_large_message_finishes_when_the_way_back_is_cut_under_it() {
    let mut world = diamond();
    world.send(ALICE, BOB, 4 << 20);
    world.run(ms(100));
    world.link(2).faults[1] = Fault::CUT;
    world.run(3 * SECOND);
    assert_all_delivered(&world, SECOND);
}

#[test]
fn a_message_survives_failover_to_a_path_that_passes_less_than_it_announces() {
    let mut world = diamond();
    world.link(4).faults = [Fault { mtu: Some(1280), ..Fault::default() }; 2];
    world.send(ALICE, BOB, 2 << 20);
    world.run(ms(50));
    world.link(1).faults = [Fault::CUT; 2];
    world.run(5 * SECOND);
    assert_all_delivered(&world, 3 * SECOND);
}

/// Forty peers keep stalling behind noisy links, so that many of Alice's timeouts are false and her probes are spent.
#[test]
fn a_host_with_many_false_timeouts_still_leaves_a_lossy_link() {
    let stalling: Vec<_> = (10..50).map(|asn| IsdAs::new(1, asn)).collect();
    let mut links = vec![(ALICE, NEAR, 10), (NEAR, BOB, 10), (ALICE, FAR, 30), (FAR, BOB, 30)];
    links.extend(stalling.iter().flat_map(|&it| [(ALICE, it, 5); 2]));
    for gap in [20, 25, 30, 35, 40, 45] {
        let mut world = warmed(&links);
        stalling.iter().for_each(|&it| world.start(it, Default::default()));
        (5..=84).for_each(|link| world.link(link).faults[0].loss = 0.1);
        // Long enough that even the quietest flow loses a message.
        for tick in 0..2400 {
            world.link(2).faults[0].loss = if tick < 800 { 0.0 } else { 0.21 };
            let peer = stalling[tick / 10 % 40];
            if tick % 10 == 0 && tick >= 100 {
                world.stall(peer, ms(150 + tick as u64 % 97));
            }
            world.send(ALICE, peer, 100);
            (0..usize::from(tick % gap == 0)).for_each(|_| _ = world.send(ALICE, BOB, 100));
            world.run(ms(10));
        }
        assert!(world.host(ALICE).stats().false_alarms > 50);
        let to_bob = || world.messages.iter().filter(|it| it.ends[1] == BOB);
        let first_loss = to_bob().find(|it| it.resent_at.is_some()).unwrap().submitted;
        let last_use = to_bob().filter_map(|it| it.last_use(2)).max().unwrap();
        assert!(last_use - first_loss <= SECOND, "a message every {gap}0 ms");
    }
}

#[test]
fn a_quiet_flow_does_not_return_to_a_delaying_link_when_its_paths_are_renewed() {
    let mut world = diamond();
    world.link(1).faults[0].delay = 2 * SECOND;
    for _ in 0..90 {
        stream(&mut world, 100, SECOND, SECOND);
        let (paths, now) = (world.paths(ALICE, BOB, &Default::default()), world.now);
        let route = world.routes[0].1;
        world.host(ALICE).set_paths(route, Ok(paths.into()), now);
    }
    assert_all_delivered(&world, ms(500));
}
