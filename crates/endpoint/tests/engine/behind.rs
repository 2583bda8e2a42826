//! A host that is offered more than its own processor can carry.

use std::ops::Range;

use tessa_endpoint::sim::Pace;
use tessa_endpoint::{NotSent, Submission};

use super::*;

const PEERS: u64 = 200;

fn peer(turn: u64) -> IsdAs {
    IsdAs::new(4, 10 + turn % PEERS)
}

/// Alice reads 2,000 packets a second, and each of her peers gets too little to be held back by itself.
fn slow_alice() -> World {
    let mut links = vec![(ALICE, NEAR, 10), (NEAR, BOB, 10)];
    links.extend((0..PEERS).map(|it| (NEAR, peer(it), 10)));
    let mut world = warmed(&links);
    for peer in (0..PEERS).map(peer) {
        world.start(peer, Default::default());
        world.send(ALICE, peer, 16);
        world.send(peer, ALICE, 16);
    }
    world.run(SECOND);
    world.set_pace(ALICE, Pace { wait: ms(2), each_packet: ms(1) / 2 });
    world
}

/// Alice pays her peers in turn. Returns those messages.
fn pay(
    world: &mut World,
    rate: u32,
    time: Duration,
    mut with: impl FnMut(u64, &mut Submission),
) -> Range<usize> {
    let first = world.messages.len();
    for turn in 0..(time * rate).as_secs() {
        world.send_as(ALICE, peer(turn), 256, |it| with(turn, it));
        world.run(SECOND / rate);
    }
    first..world.messages.len()
}

/// How many of `messages` were delivered, and the longest delay. The others must have been refused.
#[track_caller]
fn delivered(world: &World, messages: impl Iterator<Item = usize>) -> (usize, Duration) {
    let delay = |it: usize| {
        let delay = world.messages[it].delay();
        let due = delay.map_or(Outcome::NotSent(NotSent::Busy), |_| Outcome::Acknowledged);
        assert_eq!(outcome(world, it), due, "message {it}");
        delay
    };
    let delays = Vec::from_iter(messages.filter_map(delay));
    (delays.len(), delays.into_iter().max().unwrap_or_default())
}

#[test]
fn a_host_at_three_times_its_capacity_stays_full_refuses_promptly_and_recovers() {
    let mut world = slow_alice();
    let phases = [(6000, 2), (6000, 3), (1000, 1), (1000, 1)];
    let [onset, steady, _, after] =
        phases.map(|it| pay(&mut world, it.0, it.1 * SECOND, |_, _| ()));
    world.run(6 * SECOND);
    let [onset, steady, after] = [onset, steady, after].map(|it| delivered(&world, it));
    println!("{onset:?} {steady:?} {after:?}");
    assert!(onset.1 < ms(1100) && steady.0 > 3 * 2000 * 9 / 10 && steady.1 < ms(150));
    assert!(after.0 == 1000 && after.1 < ms(30));
}

/// Her socket is read 40 ms late at any load, as on a machine that she shares.
#[test]
fn after_a_burst_a_host_takes_again_all_that_it_took_before() {
    let mut world = slow_alice();
    world.set_pace(ALICE, Pace { wait: ms(2), each_packet: ms(1) / 10 });
    let phases = [(1000, 2), (20_000, 1), (1000, 2), (1000, 3)];
    let [before, burst, _, after] = phases.map(|(rate, seconds)| {
        let first = world.messages.len();
        for _ in 0..seconds * 20 {
            world.stall(ALICE, ms(45));
            pay(&mut world, rate, ms(50), |_, _| ());
        }
        first..world.messages.len()
    });
    world.run(6 * SECOND);
    let refused = [before, burst, after].map(|it| it.len() - delivered(&world, it).0);
    assert!(refused[0] == 0 && refused[1] > 0 && refused[2] == 0, "{refused:?}");
}

#[test]
fn a_host_says_beforehand_which_messages_it_will_refuse_at_once() {
    let (mut world, mut foretold) = (slow_alice(), Vec::new());
    for turn in 0..12_000 {
        assert!(!world.host(ALICE).refuses(20_000), "bulk never waits for its host");
        let refuses = world.host(ALICE).refuses(256);
        foretold.extend(Some(world.send(ALICE, peer(turn), 256)).filter(|_| refuses));
        world.run(SECOND / 6000);
    }
    world.run(6 * SECOND);
    assert_eq!(delivered(&world, foretold.iter().copied()).0, 0);
    let refused = world.messages.iter().filter(|it| it.delay().is_none()).count();
    assert!(foretold.len() > refused / 2 && refused > 6000, "{} of {refused}", foretold.len());
}

#[test]
fn a_flooded_host_still_pays() {
    let mut world = slow_alice();
    let mut payments = Vec::new();
    for turn in 0..20_000 {
        world.send(peer(turn), ALICE, 256);
        payments.extend((turn % 10 == 0).then(|| world.send(ALICE, peer(turn / 10), 256)));
        world.run(SECOND / 4000);
    }
    world.run(6 * SECOND);
    let paid = payments.iter().filter(|&&it| world.messages[it].delay().is_some()).count();
    assert!(paid > payments.len() * 9 / 10, "{paid} of {}", payments.len());
}

#[test]
fn what_yields_is_what_a_host_that_is_behind_refuses() {
    let mut world = slow_alice();
    let all = pay(&mut world, 6000, 4 * SECOND, |turn, it| it.yields = turn % 7 > 0);
    world.run(6 * SECOND);
    let urgent = all.step_by(7);
    assert_eq!(delivered(&world, urgent.clone()).0, urgent.len());
}

#[test]
fn a_message_that_waits_for_its_host_ends_by_its_deadline_or_with_its_endpoint() {
    let mut world = slow_alice();
    pay(&mut world, 6000, ms(600), |_, _| ());
    let hurried = world.send_as(ALICE, BOB, 256, |it| it.timeout = ms(150));
    let patient = world.send(ALICE, BOB, 256);
    world.run(ms(150));
    assert_eq!(outcome(&world, hurried), Outcome::NotSent(NotSent::Busy));
    let now = world.now;
    world.host(ALICE).remove_endpoint(World::address(ALICE).endpoint, now);
    world.run(ms(20));
    assert_eq!(outcome(&world, patient), Outcome::NotSent(NotSent::Closed));
}

/// As under a quota of processor time. On so long a way, the answers to what a host holds back all come during its stops.
#[test]
fn a_host_that_stutters_but_has_time_to_spare_has_nothing_refused() {
    for (host, latency, stopped, period) in
        [(ALICE, 60, 150, 250), (ALICE, 80, 150, 250), (ALICE, 80, 400, 700), (BOB, 80, 400, 700)]
    {
        let mut world = warmed(&[(ALICE, BOB, latency)]);
        stream(&mut world, 2425, ms(1) / 2, SECOND);
        for _ in 0..7000 / period {
            world.stall(host, ms(stopped));
            stream(&mut world, 2425, ms(1) / 2, ms(period));
        }
        world.run(2 * SECOND);
        let (count, worst) = delivered(&world, 0..world.messages.len());
        let refused = world.messages.len() - count;
        println!("{host}, {latency} ms, {stopped} of {period}: {refused} refused, {worst:?}");
        assert!(refused == 0 && worst < SECOND);
    }
}
