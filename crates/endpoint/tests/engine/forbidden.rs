//! A new policy binds every packet of a host with many flows, on links that all lose a few.

use tessa_endpoint::{EndpointOptions, Policy};

use super::*;

#[test]
fn no_probe_follows_up_a_loss_on_a_path_that_is_forbidden_by_now() {
    let peers: Vec<_> = (2..42).map(|number| IsdAs::new(1, number)).collect();
    let mut links = vec![(ALICE, NEAR, 10), (ALICE, FAR, 30)];
    links.extend(peers.iter().flat_map(|&peer| [(NEAR, peer, 10), (FAR, peer, 30)]));
    let mut world = World::new(&links, 7);
    peers.iter().chain([&ALICE]).for_each(|&host| world.start(host, Default::default()));
    let pay_all = |world: &mut World, rounds| {
        for _ in 0..rounds {
            peers.iter().for_each(|&peer| _ = world.send(ALICE, peer, 100));
            world.run(ms(10));
        }
    };
    // Another endpoint keeps the paths of the old policy in the host's cache.
    let now = world.now;
    world.host(ALICE).add_endpoint(EndpointOptions::default(), now).unwrap();
    peers.iter().for_each(|&peer| world.host(ALICE).connect(1, World::address(peer), SECOND, now));
    world.run(SECOND);
    let others = std::mem::take(&mut world.link(1).sessions);
    let without_near = Policy::new(&[format!("- {}", NEAR.isd()), "+".into()], None).unwrap();

    (1..=links.len() as u16).for_each(|link| world.link(link).faults[0].loss = 0.003);
    for round in 0..5 {
        let now = world.now;
        world.host(ALICE).set_policy(0, Policy::default(), now);
        pay_all(&mut world, 200);
        assert!(world.link(1).sessions.len() > peers.len() / 2, "the near way is not in use");
        // What has left reaches its first link, and so does what leaves meanwhile.
        let mut sent = 0;
        while std::mem::replace(&mut sent, world.host(ALICE).stats().packets_sent) != sent {
            world.run(Duration::ZERO);
        }
        let now = world.now;
        world.host(ALICE).set_policy(0, without_near.clone(), now);
        world.link(1).sessions.clear();
        pay_all(&mut world, 50);
        assert!(world.link(1).sessions.is_subset(&others), "round {round}");
    }
}

#[test]
fn what_was_submitted_or_queued_before_a_new_policy_leaves_under_that() {
    // From 32 on, submissions are turned into packets at once.
    for count in [10, 100] {
        let mut world = diamond();
        let (now, before) = (world.now, world.link(1).packets);
        (0..count).for_each(|_| _ = world.send(ALICE, BOB, 256));
        let without_near = Policy::new(&[format!("- {}", NEAR.isd()), "+".into()], None).unwrap();
        world.host(ALICE).set_policy(0, without_near, now);
        world.run(SECOND);
        assert_eq!(world.link(1).packets, before);
        assert_all_delivered(&world, SECOND);
    }
}
