//! A new policy binds every packet of a host with many flows, on links that all lose a few.

use tessa_endpoint::{EndpointOptions, Policy};
use tessa_trust::Domain;

use super::*;

fn without_near() -> Policy {
    Policy::new(&[format!("- {}", NEAR.isd()), "+".into()], None).unwrap()
}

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
        world.host(ALICE).set_policy(0, without_near(), now);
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
        world.host(ALICE).set_policy(0, without_near(), now);
        world.run(SECOND);
        assert_eq!(world.link(1).packets, before);
        assert_all_delivered(&world, SECOND);
    }
}

fn forbid_near(world: &mut World) {
    let now = world.now;
    world.host(ALICE).set_policy(0, without_near(), now);
}

/// Bob gets a new key, and then stops. Returns the packets that this puts on the near way, and on the far one.
fn renew_and_stop(world: &mut World) -> [u64; 2] {
    let (now, before) = (world.now, [2, 4].map(|link| world.link(link).packets));
    world.host(BOB).set_signer(Domain::with_members(&[BOB], &[], now.wall).signer(BOB), now);
    world.host(BOB).close_endpoint(0, now);
    world.run(6 * SECOND);
    [world.link(2).packets - before[0], world.link(4).packets - before[1]]
}

#[test]
fn goodbyes_and_renewals_follow_a_quiet_senders_new_policy() {
    for outage in [0, 3] {
        let mut world = diamond();
        world.run(20 * SECOND);
        forbid_near(&mut world);
        world.link(4).faults = [Fault::CUT; 2];
        world.run(outage * SECOND);
        world.link(4).faults = Default::default();
        world.run(outage * SECOND + ms(200));
        let now = world.now;
        assert_eq!(world.host(ALICE).status(now).avoided, []);
        let [near, far] = renew_and_stop(&mut world);
        assert!(near == 0 && far >= 2, "{near} and {far} packets after an outage of {outage} s");
    }
}

#[test]
fn goodbyes_do_not_follow_a_straggler_of_the_old_policy() {
    let mut world = diamond();
    world.link(1).faults[0].delay = ms(400);
    world.send(ALICE, BOB, 100);
    world.run(ms(5));
    forbid_near(&mut world);
    world.run(3 * SECOND);
    assert_eq!(renew_and_stop(&mut world)[0], 0);
}

#[test]
fn goodbyes_and_renewals_spare_a_sender_that_has_stopped_or_been_replaced() {
    for is_killed in [true, false] {
        let mut world = diamond();
        world.run(20 * SECOND);
        if !is_killed {
            let now = world.now;
            world.host(ALICE).close_endpoint(0, now);
            world.run(SECOND);
        }
        world.start(ALICE, EndpointOptions { policy: without_near(), ..Default::default() });
        if is_killed {
            world.send(ALICE, BOB, 100);
        }
        world.run(SECOND);
        assert_eq!(renew_and_stop(&mut world)[0], 0, "killed: {is_killed}");
    }
}

#[test]
fn goodbyes_and_renewals_spare_a_session_that_its_sender_has_dropped_as_idle() {
    let mut world = diamond();
    world.run(620 * SECOND);
    forbid_near(&mut world);
    world.run(SECOND);
    assert_eq!(renew_and_stop(&mut world), [0, 0]);
}

#[test]
#[should_panic = "the receiver has not been told"]
fn goodbyes_spare_a_killed_sender_whose_successor_is_silent() {
    let mut world = diamond();
    world.start(ALICE, EndpointOptions { policy: without_near(), ..Default::default() });
    world.run(20 * SECOND);
    let [near, _] = renew_and_stop(&mut world);
    assert!(near <= 8, "{near} packets are more than a renewal and its goodbyes");
    assert_eq!(near, 0, "the receiver has not been told");
}
