//! What one failure leaves behind neither slows the next failover, nor lasts beyond its cause.

use tessa_endpoint::sim::Fault;

use super::*;

fn uses_since(world: &World, first: usize, link: u16) -> usize {
    world.messages[first..].iter().filter(|it| it.last_use(link).is_some()).count()
}

fn packets_while_idle(world: &mut World) -> u64 {
    world.run(10 * SECOND);
    let before = world.host(ALICE).stats().packets_sent;
    world.run(15 * SECOND);
    world.host(ALICE).stats().packets_sent - before
}

#[test]
fn sessions_to_a_dead_host_keep_no_new_session_from_failing_over() {
    let (dead, live) = (IsdAs::new(1, 9), Vec::from_iter((10..30).map(|asn| IsdAs::new(1, asn))));
    let hub = IsdAs::new(4, 1);
    let mut links = vec![(ALICE, hub, 5), (ALICE, hub, 15), (ALICE, BOB, 1)];
    links.extend([(ALICE, dead, 2); 4]);
    links.extend(live.iter().map(|&it| (hub, it, 1)));
    let mut world = warmed(&links);
    live.iter().for_each(|&it| world.start(it, Default::default()));
    let mut watched = Vec::new();
    for tick in 0..2400 {
        world.send_as(ALICE, dead, 100, |it| it.to.endpoint = (tick % 200) as _);
        if tick >= 1600 && tick % 40 == 0 {
            world.link(1).faults = [Fault::CUT; 2];
            watched.push(world.send(ALICE, live[watched.len()], 100));
        }
        world.run(ms(5));
    }
    for message in watched {
        assert!(world.messages[message].delay().is_some_and(|it| it < ms(300)), "{message}");
    }
}

#[test]
fn a_search_that_has_slept_tries_every_path_at_once() {
    for timeout in (2000..4500).step_by(250) {
        let mut links = vec![(ALICE, NEAR, 1), (ALICE, FAR, 60), (FAR, IsdAs::new(4, 1), 1)];
        links.push((IsdAs::new(4, 1), BOB, 1));
        links.extend([(NEAR, IsdAs::new(4, 1), 1); 24]);
        let mut world = warmed(&links);
        world.link(4).faults = [Fault::CUT; 2];
        world.send_as(ALICE, BOB, 100, |it| it.timeout = ms(timeout));
        world.run(6 * SECOND);
        world.link(4).faults = Default::default();
        world.run(10 * SECOND);
        world.link(1).faults = [Fault::CUT; 2];
        let message = world.send(ALICE, BOB, 100);
        world.run(3 * SECOND);
        assert!(world.messages[message].delay().unwrap() < ms(300), "{timeout} ms");
    }
}

#[test]
fn shrunk_packets_do_not_clear_a_link_that_drops_large_ones() {
    let mut world = diamond();
    world.link(1).faults = [Fault { mtu: Some(1300), ..Fault::default() }; 2];
    stream(&mut world, 2425, ms(5), 2 * SECOND);
    world.stall(BOB, ms(600));
    stream(&mut world, 2425, ms(5), 2 * SECOND);
    let first = world.messages.len();
    stream(&mut world, 2425, ms(5), 18 * SECOND);
    assert_eq!(uses_since(&world, first, 1), 0);
}

#[test]
fn packets_grow_again_only_once_a_large_one_has_passed() {
    let mut world = warmed(&[(ALICE, BOB, 10)]);
    world.link(1).faults = [Fault { mtu: Some(1300), ..Fault::default() }; 2];
    stream(&mut world, 1250, ms(50), 2 * SECOND);
    let first = world.messages.len();
    stream(&mut world, 1250, ms(50), 25 * SECOND);
    assert!(world.messages[first..].iter().all(|it| it.resent_at.is_none()));
    world.link(1).faults = Default::default();
    stream(&mut world, 1250, ms(50), 11 * SECOND);
    assert_eq!(world.messages.last().unwrap().packets.len(), 1);
}

#[test]
fn a_protected_flow_gets_its_second_path_back() {
    for (outage, diagnose) in [(ms(500), false), (17 * SECOND, true)] {
        let mut world = diamond();
        world.host(ALICE).diagnose(diagnose);
        let send = |world: &mut World, duration: Duration| {
            let first = world.messages.len();
            for _ in 0..duration.as_millis() / 50 {
                world.send_as(ALICE, BOB, 100, |it| it.protected = true);
                world.run(ms(50));
            }
            world.messages[first..].iter().all(|it| it.packets.len() == 2)
        };
        assert!(send(&mut world, SECOND));
        world.link(3).faults = [Fault::CUT; 2];
        send(&mut world, outage);
        world.link(3).faults = Default::default();
        send(&mut world, 3 * SECOND);
        assert!(send(&mut world, 5 * SECOND), "after {outage:?}");
    }
}

#[test]
fn a_flow_returns_to_a_link_that_another_has_cleared_and_then_the_host_is_silent() {
    let carol = IsdAs::new(1, 3);
    let mut world =
        warmed(&[(ALICE, NEAR, 5), (ALICE, NEAR, 25), (NEAR, BOB, 1), (NEAR, carol, 1)]);
    world.start(carol, Default::default());
    world.link(1).faults = [Fault::CUT; 2];
    stream(&mut world, 2425, ms(50), 4 * SECOND);
    world.link(1).faults = Default::default();
    // Its only way, so that it takes the link whatever the host holds against it.
    let policy = tessa_endpoint::Policy::new(&[format!("- {NEAR}#2"), "+".into()], None).unwrap();
    let now = world.now;
    let options = tessa_endpoint::EndpointOptions { policy, ..Default::default() };
    let other = world.host(ALICE).add_endpoint(options, now).unwrap();
    for _ in 0..1000 {
        world.send_as(ALICE, carol, 2425, |it| it.from = other.endpoint);
        world.run(ms(5));
        stream(&mut world, 2425, ms(5), ms(5));
    }
    assert_eq!(uses_since(&world, world.messages.len() - 1, 1), 1);
    assert_eq!(packets_while_idle(&mut world), 0);
}

#[test]
fn an_idle_host_is_silent_although_all_its_paths_are_slow() {
    let mut world = warmed(&[(ALICE, BOB, 5), (ALICE, BOB, 15)]);
    stream(&mut world, 100, ms(20), 2 * SECOND);
    [1, 2].into_iter().for_each(|link| {
        world.link(link).faults = [Fault { delay: ms(200), ..Fault::default() }; 2];
    });
    stream(&mut world, 100, ms(20), 4 * SECOND);
    assert_eq!(packets_while_idle(&mut world), 0);
}

#[test]
fn a_flow_leaves_a_path_that_slows_down_by_steps_and_stays_away() {
    let mut world = warmed(&[(ALICE, BOB, 6), (ALICE, BOB, 16)]);
    for delay in (0..=60).step_by(10) {
        world.link(1).faults = [Fault { delay: ms(delay), ..Fault::default() }; 2];
        stream(&mut world, 100, ms(20), SECOND);
    }
    stream(&mut world, 100, ms(20), 3 * SECOND);
    let first = world.messages.len();
    stream(&mut world, 100, ms(20), 20 * SECOND);
    assert_eq!(uses_since(&world, first, 1), 0);
}

#[test]
fn a_link_follows_its_link_states_although_its_far_end_once_had_another_number() {
    let mut world = warmed(&[(ALICE, BOB, 10)]);
    let (paths, route, now) =
        (world.paths(ALICE, BOB, &Default::default()), world.routes[0].1, world.now);
    let (right, mut hops) = (&paths[0], paths[0].hops().to_vec());
    hops[1].ingress = 7;
    let wrong = tessa_endpoint::Path::new(
        &hops,
        right.raw().clone(),
        right.expiry(),
        right.mtu(),
        right.latency(),
    );
    world.host(ALICE).set_paths(route, Ok([wrong].into()), now);
    world.host(ALICE).set_paths(route, Ok(paths.into()), now);

    world.host(ALICE).set_link(ALICE, 1, true, now);
    let message = world.send(ALICE, BOB, 100);
    world.run(SECOND);
    assert_eq!(uses_since(&world, message, 1), 0);
    let now = world.now;
    world.host(ALICE).set_link(BOB, 1, true, now);
    [BOB, ALICE].into_iter().for_each(|end| world.host(ALICE).set_link(end, 1, false, now));
    world.run(SECOND);
    assert_all_delivered(&world, 2 * SECOND);
}

#[test]
fn a_link_that_delays_many_flows_does_not_make_the_host_slow_to_notice_a_cut() {
    let peers = Vec::from_iter((10..70).map(|asn| IsdAs::new(1, asn)));
    let mut links = vec![(ALICE, BOB, 5), (ALICE, BOB, 10), (ALICE, NEAR, 5), (ALICE, NEAR, 10)];
    links.extend(peers.iter().map(|&peer| (NEAR, peer, 5)));
    let mut world = warmed(&links);
    peers.iter().for_each(|&peer| world.start(peer, Default::default()));
    for tick in 0..650 {
        world.link(3).faults[0].delay = if tick < 400 { Duration::ZERO } else { ms(1000) };
        world.send(ALICE, peers[tick % peers.len()], 100);
        (0..usize::from(tick % 20 == 0)).for_each(|_| _ = world.send(ALICE, BOB, 100));
        world.run(ms(5));
    }
    world.link(1).faults = [Fault::CUT; 2];
    let message = world.send(ALICE, BOB, 100);
    world.run(3 * SECOND);
    let delay = world.messages[message].delay().unwrap();
    assert!(delay < ms(70), "{delay:?}");
}

/// Link 3, the only way to 60 peers behind `gate`, grows by 400 ms each way. Later link 1 is cut.
/// Returns the delay of the payment to Bob that meets the cut. He is paid every so many ticks of 2 ms.
fn failover_beside_a_longer_line(
    mut links: Vec<(IsdAs, IsdAs, u64)>,
    (gate, latency): (IsdAs, u64),
    every: usize,
) -> Duration {
    let peers = Vec::from_iter((10..70).map(|asn| IsdAs::new(1, asn)));
    links.extend(peers.iter().map(|&peer| (gate, peer, latency)));
    let (mut world, mut last) = (warmed(&links), 0);
    peers.iter().for_each(|&peer| world.start(peer, Default::default()));
    for tick in 0..=2000 {
        if tick == 1200 {
            world.link(3).faults = [Fault { delay: ms(400), ..Fault::default() }; 2];
        } else if tick == 2000 {
            world.link(1).faults = [Fault::CUT; 2];
        }
        world.send(ALICE, peers[tick % peers.len()], 100);
        if tick % every == 0 {
            last = world.send(ALICE, BOB, 100);
        }
        world.run(ms(2));
    }
    world.run(4 * SECOND);
    world.messages[last].delay().unwrap()
}

/// Bob's way begins with another link, or he is paid often.
#[test]
fn a_longer_line_to_others_does_not_delay_a_failover() {
    for (via, every) in [(ALICE, 400), (NEAR, 20)] {
        let links = vec![(via, BOB, 5), (via, BOB, 10), (NEAR, FAR, 5), (ALICE, NEAR, 5)];
        let delay = failover_beside_a_longer_line(links, (FAR, 5), every);
        assert!(delay < ms(500), "{delay:?} by way of {via}");
    }
}

/// Both of Alice's links lead to the longer line. Bob is paid twice a second.
#[test]
fn a_longer_line_that_every_uplink_leads_to_does_not_delay_a_failover() {
    let [hub, gate] = [1, 2].map(|asn| IsdAs::new(4, asn));
    let mut links = vec![(NEAR, BOB, 5), (FAR, BOB, 10), (hub, gate, 5)];
    links.extend([NEAR, FAR].into_iter().flat_map(|via| [(ALICE, via, 5), (via, hub, 5)]));
    let delay = failover_beside_a_longer_line(links, (gate, 1), 250);
    assert!(delay < ms(300), "{delay:?}");
}

/// The spare that shares nothing with Bob's path begins with the line that has grown. Another is sound.
#[test]
fn a_longer_line_to_others_does_not_hold_up_a_search_that_tries_it() {
    for cut in [1800, 1900, 2000, 2200] {
        let peers = Vec::from_iter((10..70).map(|asn| IsdAs::new(1, asn)));
        let mut links =
            vec![(ALICE, NEAR, 1), (NEAR, BOB, 1), (ALICE, FAR, 5), (FAR, BOB, 5), (NEAR, FAR, 5)];
        links.extend(peers.iter().map(|&peer| (FAR, peer, 1)));
        let mut world = warmed(&links);
        peers.iter().for_each(|&peer| world.start(peer, Default::default()));
        let policy = tessa_endpoint::Policy::new(&[format!("- {NEAR}"), "+".into()], None).unwrap();
        let (options, now) =
            (tessa_endpoint::EndpointOptions { policy, ..Default::default() }, world.now);
        world.host(ALICE).add_endpoint(options, now).unwrap();
        for tick in 0..3000 {
            if tick == 1200 {
                world.link(3).faults = [Fault { delay: ms(400), ..Fault::default() }; 2];
            } else if tick == cut {
                world.link(2).faults = [Fault::CUT; 2];
            }
            world.send_as(ALICE, peers[tick % peers.len()], 100, |it| it.from = 1);
            (0..usize::from(tick % 20 == 0)).for_each(|_| _ = world.send(ALICE, BOB, 100));
            world.run(ms(2));
        }
        world.run(4 * SECOND);
        let to_bob = world.messages.iter().filter(|it| it.ends[1] == BOB);
        let worst = to_bob.map(|it| it.delay().unwrap_or(Duration::MAX)).max().unwrap();
        assert!(worst < ms(700), "{worst:?} with a cut at {cut}");
    }
}

/// A resend still waits for a path when its message is acknowledged after all.
#[test]
fn a_peer_whose_messages_have_ended_asks_for_no_path() {
    let mut world = warmed(&[(ALICE, BOB, 10)]);
    world.stall(BOB, SECOND);
    world.send(ALICE, BOB, 100);
    world.run(ms(1));
    let now = world.now;
    world.host(ALICE).set_link(ALICE, 1, true, now);
    world.run(2 * SECOND);
    assert_all_delivered(&world, 2 * SECOND);
    let (paths, route) = (world.paths(ALICE, BOB, &Default::default()), world.routes[0].1);
    let (pleas, now) = (world.pleas.len(), world.now);
    world.host(ALICE).set_paths(route, Ok(paths.into()), now);
    world.run(SECOND);
    assert!(pleas > 0 && world.pleas.len() == pleas, "{:?}", world.pleas);
}

#[test]
fn a_flow_returns_ever_later_to_a_link_that_drops_in_bursts() {
    let (mut world, mut hit) = (diamond(), 0);
    for burst in 0..15 {
        let first = world.messages.len();
        for loss in [1.0, 0.0] {
            world.link(2).faults[0].loss = loss;
            stream(&mut world, 1028, ms(20), if loss > 0.0 { SECOND } else { 2 * SECOND });
        }
        let has_lost = world.messages[first..].iter().any(|it| it.resent_at.is_some());
        hit += usize::from(burst >= 5 && has_lost);
    }
    world.run(SECOND);
    assert_all_delivered(&world, SECOND);
    assert!(hit <= 3, "it lost messages in {hit} of the last 10 bursts");
}

/// OT-7. The flow is back on its best path long before the notice about the other ends.
#[test]
fn a_spare_link_that_lost_packets_and_was_noticed_is_cleared_once_the_notice_ends() {
    let mut world = diamond();
    world.host(ALICE).diagnose(true);
    world.link(1).faults = [Fault::CUT; 2];
    stream(&mut world, 100, ms(20), SECOND);
    world.link(4).faults = [Fault::CUT; 2];
    stream(&mut world, 100, ms(20), ms(20));
    let lost = world.last_packets[&ALICE].clone();
    stream(&mut world, 100, ms(20), ms(400));
    world.inject(ALICE, &notice_of(3, &lost));
    world.link(1).faults = Default::default();
    stream(&mut world, 100, ms(20), 2 * SECOND);
    world.link(4).faults = Default::default();
    let avoided = [1, 15].map(|seconds| {
        stream(&mut world, 100, ms(20), seconds * SECOND);
        let now = world.now;
        world.host(ALICE).status(now).avoided.len()
    });
    assert!(avoided[0] > 0 && avoided[1] == 0, "{avoided:?}");
}
