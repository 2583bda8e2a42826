//! No message, handshake or resend crosses a network that its sender's policy forbids.

use tessa_endpoint::directory::NoPaths;
use tessa_endpoint::sim::{Fault, Line, Link, Make};
use tessa_endpoint::{EndpointOptions, NotSent, PeerPolicy, Policy, Unknown};

use super::*;

fn without(network: IsdAs) -> Policy {
    Policy::new(&[format!("- {}", network.isd()), "+".into()], None).unwrap()
}

fn restart_with(world: &mut World, network: IsdAs, policy: Policy) {
    world.start(network, EndpointOptions { policy, ..Default::default() });
}

#[test]
fn nothing_enters_a_forbidden_domain_even_when_it_is_the_only_way_left() {
    let mut world = diamond();
    restart_with(&mut world, ALICE, without(NEAR));
    let before = world.link(1).packets;
    let first = world.send(ALICE, BOB, 100);
    world.run(SECOND);

    // Even a directory that hands over forbidden paths changes nothing.
    let (all, now) = (world.paths(ALICE, BOB, &Policy::default()), world.now);
    let (_, route) = *world.routes.last().unwrap();
    world.host(ALICE).set_paths(route, Ok(all.into()), now);
    world.link(4).faults = [Fault::CUT; 2];
    let second = world.send(ALICE, BOB, 100);
    world.run(6 * SECOND);
    assert_eq!(outcome(&world, first), Outcome::Acknowledged);
    assert_eq!(outcome(&world, second), Outcome::Unknown(Unknown::TimedOut));
    assert_eq!(world.link(1).packets, before);
}

#[test]
fn a_forbidden_destination_is_refused_at_once_with_the_reason() {
    let mut world = diamond();
    restart_with(&mut world, ALICE, without(NEAR));
    let message = world.send(ALICE, NEAR, 100);
    world.run(ms(1));
    let refusal = outcome(&world, message);
    assert!(
        matches!(refusal, Outcome::NotSent(NotSent::NoPaths(NoPaths::Policy(_)))),
        "{refusal:?}"
    );
}

#[test]
fn a_reply_takes_the_repliers_own_paths() {
    let mut world = diamond();
    restart_with(&mut world, BOB, without(NEAR));
    world.start(ALICE, Default::default());
    let (request, reply) = (world.send(ALICE, BOB, 100), world.send(BOB, ALICE, 100));
    world.run(SECOND);
    assert_all_delivered(&world, SECOND);
    assert!(world.messages[request].last_use(2).is_some());
    assert_eq!(world.messages[reply].last_use(2), None);
}

fn stated(policy: &Policy) -> Option<PeerPolicy> {
    Some(PeerPolicy::parse(policy.statement().unwrap().as_bytes()).unwrap())
}

#[test]
fn a_peers_policy_binds_what_goes_to_that_peer_alone_and_outlasts_a_reload() {
    let mut world = diamond();
    world.start(NEAR, Default::default());
    let (now, bob) = (world.now, World::address(BOB));
    world.host(ALICE).set_peer_policy(0, bob, stated(&without(NEAR)), now);
    let [to_bob, to_other] = [BOB, NEAR].map(|to| world.send(ALICE, to, 100));
    world.run(SECOND);
    assert_all_delivered(&world, SECOND);
    assert_eq!(world.messages[to_bob].last_use(1), None);
    assert!(world.messages[to_other].last_use(1).is_some());

    let now = world.now;
    world.host(ALICE).set_policy(0, without(FAR), now);
    let apart = world.send(ALICE, BOB, 100);
    world.run(SECOND);
    assert!(matches!(outcome(&world, apart), Outcome::NotSent(NotSent::NoPaths(_))));

    let now = world.now;
    world.host(ALICE).set_peer_policy(0, bob, None, now);
    let free = world.send(ALICE, BOB, 100);
    world.run(SECOND);
    assert_eq!(outcome(&world, free), Outcome::Acknowledged);
}

#[test]
fn a_peers_new_policy_binds_messages_that_are_under_way() {
    let mut world = diamond();
    for round in 0..10 {
        let (forbidden, link) = [(NEAR, 1), (FAR, 3)][round % 2];
        world.link(link).faults[0].loss = 0.2;
        stream(&mut world, 3000, ms(5), ms(20));
        let (now, bob) = (world.now, World::address(BOB));
        world.host(ALICE).set_peer_policy(0, bob, stated(&without(forbidden)), now);
        world.link(link).faults[0].loss = 0.0;
        stream(&mut world, 3000, ms(5), ms(300));
        assert!(world.messages.iter().all(|it| it.last_use(link).is_none_or(|at| at <= now.mono)));
    }
    world.run(2 * SECOND);
    assert_all_delivered(&world, SECOND);
}

#[test]
fn reloading_under_load_leaves_no_gap_and_loses_nothing() {
    let mut world = diamond();
    for round in 0..40 {
        let (forbidden, link) = [(NEAR, 1), (FAR, 3)][round % 2];
        // Messages are in flight, on a link that loses some of them, as the policy changes.
        world.link(link).faults[0].loss = 0.2;
        stream(&mut world, 3000, ms(5), ms(20));
        let now = world.now;
        world.host(ALICE).set_policy(0, without(forbidden), now);
        world.link(link).faults[0].loss = 0.0;
        stream(&mut world, 3000, ms(5), ms(300));
        assert!(world.messages.iter().all(|it| it.last_use(link).is_none_or(|at| at <= now.mono)));
    }
    world.run(2 * SECOND);
    assert_all_delivered(&world, SECOND);
}

#[test]
fn reloading_while_the_peer_keeps_restarting_leaves_no_gap_and_settles_every_message() {
    let mut world = diamond();
    let mut settled_down = Vec::new();
    for round in 0..20 {
        let (forbidden, link) = [(NEAR, 1), (FAR, 3)][round % 2];
        let (now, packets) = (world.now, world.link(link).packets);
        world.host(ALICE).set_policy(0, without(forbidden), now);
        world.start(BOB, Default::default());
        stream(&mut world, 3000, ms(5), ms(400));
        let first = world.messages.len();
        stream(&mut world, 3000, ms(5), ms(200));
        settled_down.extend(first..world.messages.len());
        world.run(ms(200));
        assert_eq!(world.link(link).packets, packets, "round {round}");
    }
    assert_eq!(world.strays, 0);
    for (place, message) in world.messages.iter().enumerate() {
        match outcome(&world, place) {
            Outcome::Acknowledged => assert_eq!(message.delivered.len(), 1),
            other => assert!(
                !settled_down.contains(&place) && message.delivered.is_empty(),
                "message {place}: {other:?}"
            ),
        }
    }
    assert_eq!(world.host(ALICE).stats().sessions_opened, 21);
}

/// Every link loses a little, so paths are often on trial. Another endpoint keeps the old policy, and
/// with it the old paths, and its own probes may take them.
#[test]
fn no_probe_crosses_a_network_once_it_is_forbidden() {
    for round in 0..20 {
        let mut world = diamond();
        let now = world.now;
        world.host(ALICE).add_endpoint(EndpointOptions::default(), now).unwrap();
        world.host(ALICE).connect(1, World::address(BOB), SECOND, now);
        world.run(SECOND);
        world.link(1).sessions.clear();
        stream(&mut world, 100, ms(5), ms(10));
        let own = world.link(1).sessions.pop_first().unwrap();
        (1..=4).for_each(|link| world.link(link).faults[0].loss = 0.05);
        stream(&mut world, 100, ms(5), ms(1000 + 55 * round));
        assert!(world.host(ALICE).stats().probes > 10);

        // What has left reaches its first link.
        world.run(Duration::ZERO);
        let now = world.now;
        world.host(ALICE).set_policy(0, without(NEAR), now);
        world.link(1).sessions.clear();
        stream(&mut world, 100, ms(5), 2 * SECOND);
        assert!(!world.link(1).sessions.contains(&own), "round {round}");
    }
}

/// Three ways of about `rtt`, of which Bob prefers the two slower, after a second of payments on those.
fn with_preference(rtt: u64) -> World {
    let way =
        |isd: u16| [(ALICE, IsdAs::new(isd, 1), isd.into()), (IsdAs::new(isd, 1), BOB, rtt / 2)];
    let mut world = warmed(&(2..5).flat_map(way).collect::<Vec<_>>());
    let now = world.now;
    world.link(1).packets = 0;
    world.host(ALICE).prefer(0, World::address(BOB), stated(&without(NEAR)), now);
    stream(&mut world, 2425, ms(20), SECOND);
    world
}

/// Returns the worst delay once some `links` have a `fault`, and whether the first way has carried anything meanwhile.
fn preferring_with(rtt: u64, links: &[u16], fault: impl Fn(&mut Link)) -> (Duration, bool) {
    let mut world = with_preference(rtt);
    links.iter().for_each(|&link| fault(world.link(link)));
    stream(&mut world, 2425, ms(20), 2 * SECOND);
    world.run(SECOND);
    assert_all_delivered(&world, SECOND);
    let delays = world.messages[1..].iter().filter_map(|it| it.delay());
    (delays.max().unwrap(), world.link(1).packets > 0)
}

fn preferring(rtt: u64, cut: &[u16]) -> (Duration, bool) {
    preferring_with(rtt, cut, |link| link.faults = [Fault::CUT; 2])
}

#[test]
fn preferred_paths_are_kept_to_through_a_failover_and_left_in_time_if_all_are_cut() {
    for rtt in [2, 40, 100, 220] {
        let (delay, _) = preferring(rtt, &[4, 6]);
        println!("{rtt} ms: {delay:?}, and {:?} with one cut", preferring(rtt, &[4]));
        assert!(delay < ms(400 + 3 * rtt / 2) && !preferring(rtt, &[]).1);
    }
    assert!([2, 40, 100].iter().all(|&rtt| !preferring(rtt, &[4]).1));
}

#[test]
fn preferred_paths_are_left_in_time_if_all_are_lossy_narrow_or_slow() {
    let faults: [fn(&mut Link); 5] = [
        |link| link.faults[0].loss = 0.6,
        |link| link.faults[0].loss = 0.25,
        |link| link.faults[0].mtu = Some(400),
        |link| link.faults[0].delay = ms(400),
        |link| link.capacity = Some((ms(30), 2 * SECOND)),
    ];
    for rtt in [2, 80, 220, 300] {
        let runs = faults.map(|fault| preferring_with(rtt, &[4, 6], fault));
        println!("{rtt} ms: {runs:?}");
        assert!(runs.iter().all(|it| it.1));
    }
}

#[test]
fn a_stall_is_no_reason_to_leave_the_last_preferred_path() {
    for (rtt, gap) in [(2, 5), (2, 500), (40, 20)] {
        let mut world = with_preference(rtt);
        world.link(4).faults = [Fault::CUT; 2];
        for stall in [60, 120, 180, 250, 250] {
            stream(&mut world, 2425, ms(gap), SECOND);
            world.stall(BOB, ms(stall));
            stream(&mut world, 2425, ms(gap), SECOND);
            assert_eq!(world.link(1).packets, 0, "{stall} ms at {rtt} ms, with gaps of {gap} ms");
        }
    }
}

#[test]
fn a_peer_returns_to_a_preferred_path_that_works_again() {
    for is_stall in [true, false] {
        let mut world = with_preference(20);
        match is_stall {
            true => world.stall(BOB, ms(600)),
            false => [4, 6].into_iter().for_each(|it| world.link(it).faults = [Fault::CUT; 2]),
        }
        stream(&mut world, 2425, ms(20), ms(600));
        world.link(6).faults = Default::default();
        stream(&mut world, 2425, ms(20), if is_stall { ms(300) } else { 4 * SECOND });
        assert!(std::mem::take(&mut world.link(1).packets) > 0);
        stream(&mut world, 2425, ms(20), 2 * SECOND);
        assert_eq!(world.link(1).packets, 0, "after a stall: {is_stall}");
    }
}

fn prefer_far(world: &mut World) {
    let now = world.now;
    world.host(ALICE).prefer(0, World::address(BOB), stated(&without(NEAR)), now);
    world.link(1).packets = 0;
}

#[test]
fn a_preferred_path_that_the_route_lacks_is_looked_up_before_anything_leaves() {
    let mut world = diamond();
    let (paths, now) = (world.paths(ALICE, BOB, &without(FAR)), world.now);
    let (_, route) = *world.routes.last().unwrap();
    world.host(ALICE).set_paths(route, Ok(paths.into()), now);
    prefer_far(&mut world);
    stream(&mut world, 100, ms(200), SECOND);
    assert_eq!(world.link(1).packets, 0);
    assert_all_delivered(&world, SECOND);
}

#[test]
fn a_preferred_path_that_turns_up_later_is_taken_at_once() {
    let mut world = diamond();
    prefer_far(&mut world);
    world.run(SECOND);
    let give = |world: &mut World, policy| {
        for (_, route) in world.routes.clone().into_iter().filter(|it| it.0 == ALICE) {
            let (paths, now) = (world.paths(ALICE, BOB, &policy), world.now);
            world.host(ALICE).set_paths(route, Ok(paths.into()), now);
        }
    };
    give(&mut world, without(FAR));
    stream(&mut world, 100, ms(100), SECOND);
    give(&mut world, Policy::default());
    assert!(std::mem::take(&mut world.link(1).packets) > 0);
    stream(&mut world, 100, ms(200), SECOND);
    assert_eq!(world.link(1).packets, 0);
    assert_all_delivered(&world, SECOND);
}

#[test]
fn a_preference_outlasts_its_session_and_a_new_policy() {
    let mut world = diamond();
    prefer_far(&mut world);
    world.run(900 * SECOND);
    stream(&mut world, 100, ms(200), SECOND);
    let now = world.now;
    world.host(ALICE).set_policy(0, without(IsdAs::new(9, 9)), now);
    stream(&mut world, 100, ms(200), SECOND);
    assert_eq!(world.link(1).packets, 0);
    assert_all_delivered(&world, SECOND);
}

#[test]
fn only_the_copy_of_a_protected_message_leaves_the_one_preferred_path() {
    let mut world = diamond();
    prefer_far(&mut world);
    stream(&mut world, 100, ms(200), SECOND);
    for copies in 1..=3 {
        let message = world.send_as(ALICE, BOB, 100, |it| it.protected = true);
        stream(&mut world, 100, ms(200), SECOND);
        assert_eq!(world.messages[message].packets.len(), 2);
        assert_eq!(world.link(1).packets, 2 * copies, "each has a receipt");
    }
    assert_all_delivered(&world, SECOND);
}

/// How many payments stray in a minute, while the last preferred path loses 1%.
fn strays_under_slight_loss(rtt: u64, gap: u64) -> usize {
    let mut world = with_preference(rtt);
    world.link(4).faults = [Fault::CUT; 2];
    stream(&mut world, 2425, ms(gap), 2 * SECOND);
    world.link(6).faults = [Fault { loss: 0.01, ..Fault::default() }; 2];
    stream(&mut world, 2425, ms(gap), 60 * SECOND);
    world.run(SECOND);
    assert_all_delivered(&world, SECOND);
    let strays = world.messages[1..].iter().filter(|it| it.last_use(1).is_some()).count();
    assert!(strays > 0 || world.link(1).packets == 0, "a probe strayed");
    strays
}

#[test]
fn slight_loss_is_no_reason_to_leave_the_last_preferred_path() {
    let near = [(2, 5), (40, 20), (90, 20), (90, 200)];
    for (rtt, gap) in near.into_iter().chain([(160, 20), (230, 50), (270, 50), (330, 20)]) {
        assert_eq!(strays_under_slight_loss(rtt, gap), 0, "at {rtt} ms, with gaps of {gap} ms");
    }
}

/// WS-4.
#[test]
#[should_panic(expected = "only the known strays")]
fn known_issue_slight_loss_sends_no_sparse_flow_astray_on_a_long_path() {
    let strays = strays_under_slight_loss(330, 200);
    assert!(strays < 200, "it got worse: {strays} of 310");
    assert_eq!(strays, 0, "only the known strays");
}

#[test]
fn a_heavy_loss_on_the_last_preferred_path_is_left_within_a_second_and_for_good() {
    for (rtt, gap) in [(2, 5), (2, 200), (40, 20), (90, 20), (90, 200), (160, 20), (260, 20)] {
        let mut world = with_preference(rtt);
        world.link(4).faults = [Fault::CUT; 2];
        stream(&mut world, 1028, ms(gap), 12 * SECOND);
        world.link(6).faults[0].loss = 0.25;
        let first = world.messages.len();
        stream(&mut world, 1028, ms(gap), 60 * SECOND);
        let messages = || world.messages[first..].iter();
        let lost = messages().find(|it| it.resent_at.is_some()).unwrap().submitted;
        let stayed = messages().filter_map(|it| it.last_use(6)).max().unwrap() - lost;
        assert!(stayed < SECOND, "{stayed:?} at {rtt} ms, with gaps of {gap} ms");
    }
}

#[test]
fn a_line_that_the_senders_own_bulk_fills_is_no_reason_to_leave_it() {
    let (dave, mut strays) = (IsdAs::new(4, 1), Vec::new());
    for (make, mbit, queue, latency) in [
        (Make::Present, 10, 50, 20),
        (Make::Present, 10, 20, 2),
        (Make::Present, 5, 300, 20),
        (Make::Stock, 10, 50, 20),
        (Make::Stock, 10, 300, 2),
    ] {
        let links = [ALICE, dave].map(|it| [(it, NEAR, 1), (it, FAR, latency)]);
        let mut world = World::new(links.as_flattened(), 1);
        world.link(4).line = Some(Line { mbit, queue: ms(queue) });
        [ALICE, dave, NEAR, FAR].into_iter().for_each(|it| world.start_routers(it, make));
        [ALICE, dave].into_iter().for_each(|it| world.start(it, Default::default()));
        world.run(2 * SECOND);
        let now = world.now;
        world.host(ALICE).prefer(0, World::address(dave), stated(&without(NEAR)), now);
        for number in 0..600 {
            let len = if number % 200 == 60 { 2_000_000 } else { 2425 };
            world.send_as(ALICE, dave, len, |it| it.timeout = 30 * SECOND);
            world.run(ms(50));
        }
        world.run(SECOND);
        strays.push(world.messages.iter().filter(|it| it.last_use(1).is_some()).count());
    }
    assert_eq!(strays, [0; 5]);
}

#[test]
fn bulk_holds_no_peer_on_a_lossy_path_that_has_no_queue() {
    for (rtt, len, one_in) in
        [(80, 200_000, 10), (80, 200_000, 40), (20, 200_000, 10), (80, 20_000, 1)]
    {
        let mut world = with_preference(rtt);
        for number in 0..200 {
            let loss = if number < 40 { 0.0 } else { 0.33 };
            [4, 6]
                .into_iter()
                .for_each(|it| world.link(it).faults = [Fault { loss, ..Fault::default() }; 2]);
            world.send(ALICE, BOB, if number % one_in == 0 { len } else { 2425 });
            world.run(ms(50));
        }
        world.run(SECOND);
        assert_all_delivered(&world, SECOND);
        let lost = world.messages.iter().find(|it| it.resent_at.is_some()).unwrap().submitted;
        let last = world.messages.iter().filter_map(|it| it.last_use(4).max(it.last_use(6))).max();
        let stayed = last.unwrap() - lost;
        assert!(stayed < SECOND, "{stayed:?} at {rtt} ms, with {len} bytes in one of {one_in}");
    }
}
