//! What made the slowest messages of a large network slow, each on a few links.

use super::*;

/// Links 1 and 2 lead through Near, and link 4 through Far, which is slowest.
fn two_links_into_one_member() -> World {
    warmed(&[
        (ALICE, NEAR, 10),
        (ALICE, NEAR, 15),
        (NEAR, BOB, 10),
        (ALICE, FAR, 30),
        (FAR, BOB, 30),
    ])
}

/// Forty peers behind Bob, whom link 1 reaches sooner than link 2. Their sessions are open.
fn forty_peers() -> (World, Vec<IsdAs>) {
    let peers = Vec::from_iter((10..50).map(|asn| IsdAs::new(5, asn)));
    let mut links = vec![(ALICE, BOB, 65), (ALICE, BOB, 80)];
    links.extend(peers.iter().map(|&it| (BOB, it, 5)));
    let mut world = warmed(&links);
    for &peer in &peers {
        world.start(peer, Default::default());
        world.send(ALICE, peer, 100);
    }
    world.run(SECOND);
    (world, peers)
}

/// Sends so many messages into a dead link, of which its router then tells.
fn lose(world: &mut World, to: IsdAs, count: usize, link: u16) {
    world.link(link).faults = [Fault::CUT; 2];
    (0..count).for_each(|_| _ = world.send(ALICE, to, 256));
    world.run(ms(1));
    world.inject(ALICE, &notice_of(link, &world.last_packets[&ALICE]));
}

#[test]
fn a_dozen_rescued_packets_get_past_a_second_dead_link_of_the_same_member() {
    let mut world = two_links_into_one_member();
    world.link(2).faults = [Fault::CUT; 2];
    lose(&mut world, BOB, 12, 1);
    world.run(SECOND);
    assert_all_delivered(&world, ms(61));
}

#[test]
fn a_cut_soon_after_another_holds_no_message_back() {
    let mut world = forty_ways(0);
    for link in [1, 3] {
        lose(&mut world, BOB, 1, link);
        stream(&mut world, 256, ms(10), SECOND);
    }
    world.run(SECOND);
    let longest = world.messages[1..].iter().map(|it| it.delay().unwrap()).max();
    assert_eq!(longest, Some(ms(24)));
}

#[test]
fn a_hosts_peers_take_turns_to_probe_a_link_that_is_reported_down() {
    let (mut world, peers) = forty_peers();
    lose(&mut world, peers[0], 1, 1);
    for &peer in &peers {
        world.send(ALICE, peer, 100);
        world.run(ms(5));
    }
    world.run(SECOND);
    let timeouts = world.host(ALICE).stats().timeouts;
    assert!((2..peers.len() as u64 / 4).contains(&timeouts), "{timeouts}");
}

/// As the smallest hosts at the peak: under one message a second for each peer.
#[test]
fn a_host_with_only_sparse_flows_keeps_all_their_leases() {
    let ((mut world, peers), mut random) = (forty_peers(), fastrand::Rng::with_seed(1));
    let first = world.messages.len();
    for _ in 0..1000 {
        world.send(ALICE, peers[random.usize(..peers.len())], 100);
        world.run(ms(30));
    }
    world.run(SECOND);
    assert!(world.messages[first..].iter().all(|it| it.delay() == Some(ms(70))));
}
