//! A peer that has fallen silent is found again.

use tessa_endpoint::sim::Fault;

use super::*;

/// Alice has so many `uplinks`, the first links, and behind them an open session with each of her peers.
fn star(uplinks: usize, peers: u64) -> (World, Vec<IsdAs>) {
    let peers: Vec<_> = (10..10 + peers).map(|asn| IsdAs::new(1, asn)).collect();
    let mut links = vec![(ALICE, BOB, 5); uplinks];
    links.extend(peers.iter().map(|&it| (BOB, it, 5)));
    let mut world = warmed(&links);
    peers.iter().for_each(|&it| world.start(it, Default::default()));
    pay(&mut world, &peers, 2);
    (world, peers)
}

/// Pays each of the `peers` twice a second.
fn pay(world: &mut World, peers: &[IsdAs], seconds: usize) {
    for &peer in peers.iter().cycle().take(2 * seconds * peers.len()) {
        world.send(ALICE, peer, 256);
        world.run(SECOND / 2 / peers.len() as u32);
    }
}

#[test]
fn peers_are_paid_again_over_ways_that_have_grown_by_more_than_a_second() {
    let many = (30..50).map(|peers| (2, peers, 3));
    for (uplinks, peers, outage) in many.chain([(1, 1, 3), (2, 16, 0), (30, 16, 3)]) {
        let (mut world, peers) = star(uplinks, peers);
        let set = |world: &mut World, fault| {
            (1..=uplinks as u16).for_each(|link| world.link(link).faults = [fault; 2]);
        };
        set(&mut world, Fault::CUT);
        pay(&mut world, &peers, outage);
        set(&mut world, Fault { delay: ms(650), ..Fault::default() });
        pay(&mut world, &peers, 12);
        let first = world.messages.len();
        pay(&mut world, &peers, 10);
        world.run(6 * SECOND);
        let failed = (first..world.messages.len())
            .filter(|&it| outcome(&world, it) != Outcome::Acknowledged)
            .count();
        assert_eq!(failed, 0, "{} peers behind {uplinks} uplinks", peers.len());
    }
}

#[test]
fn each_of_many_silent_peers_has_its_turn() {
    for place in 0..30 {
        let (mut world, peers) = star(1, 30);
        let links = 2..2 + peers.len() as u16;
        links.for_each(|link| world.link(link).faults = [Fault::CUT; 2]);
        pay(&mut world, &peers, 10);
        world.link(2 + place).faults = Default::default();
        let back = world.now.mono;
        pay(&mut world, &peers, 4);
        let is_paid = world.messages.iter().any(|it| it.delivered.iter().any(|&at| at > back));
        assert!(is_paid, "peer {place} had nothing in 4 s");
    }
}

/// Alice pays so many peers twice a second each, and her only link is cut for 10 s. Returns the probes that she sent in
/// the last 5 s of that, and how long after the repair the last peer was paid again.
fn outage(peers: u64) -> (u64, Duration) {
    let (mut world, peers) = star(1, peers);
    world.link(1).faults = [Fault::CUT; 2];
    pay(&mut world, &peers, 5);
    let before = world.host(ALICE).stats().probes;
    pay(&mut world, &peers, 5);
    let probes = world.host(ALICE).stats().probes - before;
    world.link(1).faults = Default::default();
    let (repaired, first) = (world.now.mono, world.messages.len());
    pay(&mut world, &peers, 1);
    world.run(6 * SECOND);
    let arrivals = world.messages[first..].iter().take(peers.len()).map(|it| it.delivered.first());
    (probes, arrivals.map(|at| at.map_or(Duration::MAX, |&at| at - repaired)).max().unwrap())
}

#[test]
fn ten_times_the_silent_peers_get_no_more_probes_and_are_paid_again_as_soon() {
    for peers in [30, 300] {
        let (probes, took) = outage(peers);
        assert!((55..=65).contains(&probes), "{probes} probes in 5 s for {peers} peers");
        assert!(took < SECOND, "{peers} peers were paid again after {took:?}");
    }
}

/// Bob is paused for so long, each time while one message tries to reach him. Then the flow is quiet for 4 s.
fn after_pauses(pauses: &[u32]) -> World {
    let mut world = diamond();
    for &seconds in pauses {
        world.run(4 * SECOND);
        world.stall(BOB, seconds * SECOND);
        world.send_as(ALICE, BOB, 100, |it| it.timeout = ms(500));
        world.run(seconds * SECOND);
    }
    world.run(4 * SECOND);
    world
}

const PAUSES: [&[u32]; 5] = [&[12], &[3], &[6], &[12, 12], &[3, 3]];

#[test]
fn a_receivers_pause_does_not_put_off_later_resends() {
    for pauses in PAUSES {
        let mut world = after_pauses(pauses);
        [1, 3].into_iter().for_each(|link| world.link(link).faults = [Fault::CUT; 2]);
        let message = world.send(ALICE, BOB, 100);
        world.run(ms(600));
        [1, 3].into_iter().for_each(|link| world.link(link).faults = Default::default());
        world.run(6 * SECOND);
        let delay = world.messages[message].delay();
        assert!(delay.is_some_and(|it| it < ms(1200)), "{delay:?} after {pauses:?}");
    }
}

#[test]
fn a_receivers_pause_does_not_pass_for_a_path_too_long_to_knock_on() {
    for pauses in PAUSES {
        let mut world = after_pauses(pauses);
        world.stop(BOB);
        let message = world.send(ALICE, BOB, 100);
        world.run(6 * SECOND);
        assert!(matches!(outcome(&world, message), Outcome::NotSent(_)), "after {pauses:?}");
    }
}

#[test]
fn a_hosts_own_outage_leaves_no_link_blamed() {
    let peers = [2, 3, 4].map(|asn| IsdAs::new(1, asn));
    let mut links = vec![(ALICE, NEAR, 1), (ALICE, FAR, 2), (NEAR, FAR, 1), (FAR, peers[2], 1)];
    links.extend(peers[..2].iter().flat_map(|&it| [(NEAR, it, 1), (FAR, it, 1)]));
    let mut blamed = Vec::new();
    // Some of the peers may get no payment afterwards.
    for (outage, paid) in [5, 9, 14, 23, 44, 90].into_iter().flat_map(|it| [(it, 3), (it, 1)]) {
        let mut world = warmed(&links);
        peers.into_iter().for_each(|it| world.no_transit(it));
        peers[1..].iter().for_each(|&it| world.start(it, Default::default()));
        world.host(ALICE).diagnose(true);
        let sound = Fault::default();
        for (fault, payments, paid) in
            [(sound, 30, 3), (Fault::CUT, 3, 3), (Fault::CUT, outage, paid), (sound, 100, paid)]
        {
            [1, 2].into_iter().for_each(|link| world.link(link).faults = [fault; 2]);
            for &peer in peers[..paid].iter().cycle().take(payments) {
                world.send(ALICE, peer, 256);
                world.run(ms(80));
            }
        }
        let now = world.now;
        let avoided = world.host(ALICE).status(now).avoided;
        blamed.extend(avoided.iter().map(|it| (outage, paid, it.link.0)));
    }
    assert_eq!(blamed, []);
}
