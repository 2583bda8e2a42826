//! Busy flows, large messages, thin lines and slow hosts.

use std::ops::Range;

use tessa_endpoint::sim::{Fault, Line, Make, Pace};
use tessa_endpoint::{EndpointOptions, MAX_MESSAGE, NotSent, Policy};

use super::*;

const CAROL: IsdAs = IsdAs::new(1, 3);
const THIN: Line = Line { mbit: 100, queue: Duration::from_millis(100) };

/// Calls `each_ms` with the number of each millisecond. Returns the messages that it sent.
fn play(
    world: &mut World,
    duration: Duration,
    mut each_ms: impl FnMut(&mut World, usize),
) -> Range<usize> {
    let first = world.messages.len();
    for tick in 0..duration.as_millis() as usize {
        each_ms(world, tick);
        world.run(ms(1));
    }
    first..world.messages.len()
}

fn worst_delay(world: &World, messages: impl Iterator<Item = usize>) -> Duration {
    messages.map(|it| world.messages[it].delay().unwrap_or(Duration::MAX)).max().unwrap()
}

#[track_caller]
fn assert_none_unknown(world: &World) {
    for place in 0..world.messages.len() {
        let is_known = matches!(
            outcome(world, place),
            Outcome::Acknowledged | Outcome::NotSent(NotSent::Busy)
        );
        assert!(is_known, "message {place}: {:?}", outcome(world, place));
    }
}

/// The messages of `sender` that arrived in the second from `from`.
fn delivered_in_second(world: &World, sender: IsdAs, from: tessa_clock::Mono) -> usize {
    let arrivals =
        world.messages.iter().filter(|it| it.ends[0] == sender).flat_map(|it| &it.delivered);
    arrivals.filter(|&at| (from..from + SECOND).contains(at)).count()
}

/// Links 1 and 2 lead from Alice to Bob in 40 ms, links 3 and 4 in 45 ms.
fn two_ways() -> World {
    warmed(&[(ALICE, NEAR, 10), (NEAR, BOB, 30), (ALICE, FAR, 15), (FAR, BOB, 30)])
}

/// The last link of the path that the latest message took first.
fn link_in_use(world: &World) -> u16 {
    world.messages.iter().rev().find_map(|it| it.packets.first()).unwrap().1.hops()[1].egress
}

#[test]
fn a_heavy_flow_starts_and_crosses_a_cut_within_400_ms() {
    let mut world = two_ways();
    let heavy = |world: &mut World, _| {
        (0..80)
            .for_each(|turn| _ = world.send(ALICE, BOB, if turn % 10 == 0 { 2425 } else { 256 }));
    };
    play(&mut world, SECOND, heavy);
    world.link(link_in_use(&world)).faults = [Fault::CUT; 2];
    play(&mut world, SECOND, heavy);
    world.run(SECOND);
    assert_all_delivered(&world, ms(400));
}

#[test]
fn a_border_that_turns_hostile_link_by_link_is_left_within_600_ms() {
    let cores = |isd| [11, 12, 13].map(|asn| IsdAs::new(isd, asn));
    let [ours, theirs, third] = [1, 2, 3].map(cores);
    let mut links: Vec<_> = (0..3).map(|it| (ours[it], theirs[it], 28)).collect();
    for it in 0..3 {
        links.extend([(ALICE, ours[it], 2), (theirs[it], BOB, 2)]);
        links.extend([(ours[it], third[it], 34), (third[it], theirs[it], 28)]);
    }
    let mut world = warmed(&links);
    let sound = Fault::default();
    let narrow = |mtu, loss| Fault { mtu: Some(mtu), loss, ..sound };
    for (link, fault) in (1..).zip([narrow(800, 0.0), Fault::CUT, narrow(700, 0.25)]) {
        world.link(link).faults = [fault; 2];
        play(&mut world, 4 * SECOND, |world, tick| {
            if tick % 50 == 0 {
                world.send(ALICE, BOB, [256, 256, 1028, 256, 2425][tick / 50 % 5]);
            }
        });
    }
    world.run(SECOND);
    assert_all_delivered(&world, ms(600));
}

#[test]
fn a_longer_way_is_not_taken_for_a_queue() {
    // The second way grows in steps that are too small for a timeout.
    for steps in [1, 12] {
        let mut world = warmed(&[(ALICE, BOB, 5)]);
        play(&mut world, (steps + 3) * SECOND, |world, tick| {
            let step = (tick as u32 / 1000).min(steps);
            world.link(1).faults[0].delay = ms(300) * step / steps;
            (0..2).for_each(|_| _ = world.send(ALICE, BOB, 256));
        });
        world.run(SECOND);
        assert_all_delivered(&world, ms(310));
    }
}

#[test]
fn payments_pass_statements_on_a_thin_line() {
    let mut world = warmed(&[(ALICE, BOB, 5)]);
    world.link(1).line = Some(THIN);
    let mut payments = Vec::new();
    play(&mut world, 8 * SECOND, |world, tick| {
        payments.extend((tick % 5 == 0).then(|| world.send(ALICE, BOB, 2425)));
        if [500, 3000, 3100, 3200].contains(&tick) {
            world.send(ALICE, BOB, 8_000_000);
        }
    });
    world.run(SECOND);
    assert_all_delivered(&world, ms(2400));
    let worst = worst_delay(&world, payments.into_iter());
    assert!(worst < ms(50), "{worst:?}");
}

/// Alice and Carol each offer 100 Mbit/s, of which the way to Bob comes to carry half.
#[test]
fn a_line_that_slows_and_a_thin_spare_are_filled_and_shared() {
    for (has_spare, latency, queue) in
        [(false, 5, 50), (true, 5, 50), (false, 40, 50), (true, 40, 10), (true, 5, 1000)]
    {
        let mut links = vec![(NEAR, BOB, latency), (ALICE, NEAR, 1), (CAROL, NEAR, 2)];
        links.extend(has_spare.then_some((NEAR, BOB, latency * 3 / 2 + 3)));
        let (mut world, line) = (warmed(&links), Some(Line { queue: ms(queue), ..THIN }));
        world.start(CAROL, Default::default());
        let offer = |world: &mut World, tick| {
            for sender in [ALICE, CAROL].repeat(4 + tick % 2) {
                world.send(sender, BOB, 2425);
            }
        };
        play(&mut world, SECOND, offer);
        if has_spare {
            (world.link(1).faults, world.link(4).line) = ([Fault::CUT; 2], line);
        } else {
            world.link(1).line = line;
        }
        let began = world.now.mono;
        play(&mut world, 6 * SECOND, offer);
        world.run(6 * SECOND);
        // With its headers a message takes 2,720 bytes, so the line carries 4,600 a second.
        for second in 2..6 {
            let each =
                [ALICE, CAROL].map(|it| delivered_in_second(&world, it, began + second * SECOND));
            let (both, least) = (each[0] + each[1], each[0].min(each[1]));
            println!(
                "spare {has_spare}, {latency} ms, queue {queue} ms, second {second}: {each:?}"
            );
            // A queue far shorter than the round trip leaves only loss to go by, which is coarser.
            let (share, one_in) = if queue < 20 { (80, 5) } else { (85, 3) };
            assert!(both > 4600 * share / 100 && least > both / one_in);
        }
        assert_none_unknown(&world);
    }
}

#[test]
fn a_large_message_starts_at_the_rate_that_its_path_has_carried_since_its_last_loss() {
    let mut world = warmed(&[(ALICE, BOB, 20)]);
    let next = |world: &mut World| {
        let large = world.send(ALICE, BOB, 3_000_000);
        stream(world, 2425, ms(10), SECOND);
        world.messages[large].delay().unwrap()
    };
    let [first, second, third] = [(); 3].map(|()| next(&mut world));
    assert!(second.max(third) < ms(55), "{second:?} and {third:?}");
    world.link(1).faults[0].loss = 0.1;
    stream(&mut world, 2425, ms(10), ms(300));
    world.link(1).faults = Default::default();
    stream(&mut world, 2425, ms(10), 3 * SECOND);
    assert!(next(&mut world) > first * 3 / 4);
}

/// Alice has one or two lines of 1 Mbit/s, whose routers report their queues.
fn reported_lines(count: usize) -> World {
    let ways = &[(CAROL, 1), (IsdAs::new(1, 4), 5)][..count];
    let links = ways.iter().flat_map(|&(via, delay)| [(ALICE, via, delay), (BOB, via, delay)]);
    let mut world = World::new(&Vec::from_iter(links), 1);
    for link in [1, 3].into_iter().take(count) {
        world.link(link).line = Some(Line { mbit: 1, queue: ms(50) });
    }
    for network in [ALICE, BOB].into_iter().chain(ways.iter().map(|it| it.0)) {
        world.start_routers(network, Make::Present);
    }
    [ALICE, BOB].into_iter().for_each(|it| world.start(it, Default::default()));
    world.run(2 * SECOND);
    stream(&mut world, 17, SECOND, SECOND);
    world
}

/// Alice keeps 64 kB under way, as a tunnel does. Her first burst is lost, which puts both paths on trial.
#[test]
fn the_probes_of_a_trial_leave_thin_lines_to_messages() {
    let mut probes = 0;
    for len in [4000, 8000, 16_000] {
        let mut world = reported_lines(2);
        play(&mut world, 10 * SECOND, |world, _| {
            let open = world.messages.iter().filter(|it| it.settled.is_none()).count();
            for _ in open..64_000 / len {
                world.send_as(ALICE, BOB, len, |it| it.timeout = 40 * SECOND);
            }
        });
        probes += world.host(ALICE).stats().probes;
    }
    // The two lines could carry 180 in each of the 30 seconds.
    assert!(probes < 30 * 180 / 4, "{probes} probes");
}

/// EP-4. One line carries about 105 kB a second.
#[test]
fn a_message_does_not_fill_a_thin_line_with_its_own_resends() {
    for (lines, len) in [(1, 60_000), (2, 60_000), (1, 150_000), (2, 150_000)] {
        let mut world = reported_lines(lines);
        for _ in 0..12 {
            let message = world.send(ALICE, BOB, len);
            while world.messages[message].settled.is_none() {
                world.run(ms(1));
            }
        }
        assert_all_delivered(&world, ms(2500));
        // The first finds out how thin the line is.
        let repeats: usize = world.messages[2..].iter().map(|it| it.repeats).sum();
        assert!(repeats < 11 * len / 1400 / 4, "{repeats} repeats of {len} bytes on {lines} lines");
    }
}

/// WS-6. The two lines carry about 84 such payments a second.
#[test]
fn two_full_lines_carry_more_than_one() {
    for rate in [60, 76, 90, 125, 160] {
        let mut world = reported_lines(2);
        let sent = play(&mut world, 20 * SECOND, |world, tick| {
            if tick * rate % 1000 < rate {
                world.send(ALICE, BOB, 2425);
            }
        });
        world.run(6 * SECOND);
        let carried = sent.filter(|&it| world.messages[it].delay().is_some()).count() / 20;
        assert!(carried > 55, "{carried} of {rate} a second");
        assert_none_unknown(&world);
    }
}

/// A burst overflows a line between two of its reports.
#[test]
fn full_lines_are_not_taken_for_lossy_ones() {
    for rate in (56..120).step_by(3) {
        let mut world = reported_lines(2);
        play(&mut world, 10 * SECOND, |world, tick| {
            if tick * rate % 1000 < rate {
                world.send(ALICE, BOB, 2425);
            }
            let now = world.now;
            assert!(world.host(ALICE).status(now).avoided.is_empty(), "at {rate} a second");
        });
    }
}

/// EP-1. A new policy has all that was under way sent again.
#[test]
fn a_message_that_leads_passes_a_full_lines_backlog() {
    for busy_for in [100, 700, 1500, 3000].map(ms) {
        let mut world = reported_lines(1);
        (0..128).for_each(|_| _ = world.send_as(ALICE, BOB, 4000, |it| it.timeout = 40 * SECOND));
        world.run(busy_for);
        let (policy, now) = (Policy::parse("acl: ['- 9', '+']").unwrap(), world.now);
        world.host(ALICE).set_policy(0, policy, now);
        world.run(ms(5));
        let statement = world.send_as(ALICE, BOB, 100, |it| it.leads = true);
        world.run(SECOND);
        assert_eq!(outcome(&world, statement), Outcome::Acknowledged, "after {busy_for:?}");
    }
}

#[test]
fn last_words_do_not_wait_behind_abandoned_messages_on_a_full_line() {
    for busy_for in [100, 700, 1500, 3000].map(ms) {
        let mut world = reported_lines(1);
        (0..64).for_each(|_| _ = world.send_as(ALICE, BOB, 8000, |it| it.timeout = 40 * SECOND));
        world.run(busy_for);
        let (now, first) = (world.now, world.messages.len());
        world.host(ALICE).abandon(0, |body| body.len() > 17, now);
        (0..32).for_each(|_| _ = world.send(ALICE, BOB, 17));
        world.host(ALICE).abandon(0, |body| body.len() > 17, now);
        world.run(6 * SECOND);
        let worst = worst_delay(&world, first..first + 32);
        assert!(worst < 2 * SECOND, "{worst:?} after {busy_for:?}");
        let is_unsent = |&it: &usize| matches!(outcome(&world, it), Outcome::NotSent(_));
        let unsent = Vec::from_iter((0..first).filter(is_unsent));
        assert!(
            !unsent.is_empty() && unsent.iter().all(|&it| world.messages[it].delivered.is_empty())
        );
    }
}

#[test]
fn the_largest_messages_cross_a_cut() {
    let mut world = two_ways();
    play(&mut world, 3 * SECOND, |world, tick| {
        if tick % 500 == 0 {
            world.send(ALICE, BOB, MAX_MESSAGE);
        } else if tick == 1550 {
            world.link(link_in_use(world)).faults = [Fault::CUT; 2];
        }
    });
    world.run(2 * SECOND);
    assert_all_delivered(&world, SECOND);
}

#[test]
fn payments_do_not_notice_a_dead_host_that_large_messages_wait_for() {
    let mut world = warmed(&[(ALICE, NEAR, 5), (NEAR, BOB, 5), (NEAR, CAROL, 5)]);
    world.start(CAROL, Default::default());
    let now = world.now;
    (1..6).for_each(|_| _ = world.host(CAROL).add_endpoint(EndpointOptions::default(), now));
    let mut payments = Vec::new();
    play(&mut world, 7 * SECOND, |world, tick| {
        payments.push(world.send(ALICE, BOB, 2425));
        if tick % 33 == 0 {
            world.send_as(ALICE, CAROL, 1 << 20, |it| it.to.endpoint = (tick / 33 % 6) as u16);
        } else if tick == 500 {
            world.stop(CAROL);
        }
    });
    world.run(SECOND);
    assert_eq!(worst_delay(&world, payments.into_iter()), ms(10));
}

/// Twelve hosts send to each other, and each can read 2,000 packets a second. Receipts for several
/// messages share one, so the twelve can carry about 20,000 messages.
#[test]
fn slow_hosts_at_twice_and_four_times_their_capacity_stay_full_and_soon_recover() {
    for factor in [2, 4] {
        let hosts: Vec<_> = (1..=12).map(|asn| IsdAs::new(1, asn)).collect();
        let mut world = warmed(&hosts.iter().map(|&it| (it, NEAR, 5)).collect::<Vec<_>>());
        for &host in &hosts {
            world.start(host, Default::default());
            world.set_pace(host, Pace { wait: ms(2), each_packet: ms(1) / 2 });
        }
        let mut random = fastrand::Rng::with_seed(factor);
        let mut offer = |world: &mut World, each_ms: u64, seconds: u32| {
            play(world, seconds * SECOND, |world, _| {
                for _ in 0..each_ms {
                    let from = random.usize(..12);
                    world.send(hosts[from], hosts[(from + random.usize(1..12)) % 12], 600);
                }
            })
        };
        offer(&mut world, 6, 1);
        let began = world.now.mono;
        offer(&mut world, 20 * factor, 5);
        offer(&mut world, 6, 1);
        let after = offer(&mut world, 6, 1);
        world.run(6 * SECOND);
        let in_second = |second| {
            hosts.iter().map(|&it| delivered_in_second(&world, it, began + second * SECOND)).sum()
        };
        let (delivered, calm): (Vec<usize>, _) =
            ((0..5).map(in_second).collect(), worst_delay(&world, after));
        println!("{factor} times: {delivered:?}, then {calm:?}");
        assert!(delivered.iter().sum::<usize>() > 5 * 20_000 * 9 / 10 && calm < ms(50));
        // These hosts are a hundred times slower than real ones, so at four times their capacity the
        // first windows alone overflow their sockets.
        let is_unknown = |&it: &usize| matches!(outcome(&world, it), Outcome::Unknown(_));
        let unknown = (0..world.messages.len()).filter(is_unknown).count();
        println!("{unknown} unknown");
        assert!(unknown <= if factor == 2 { 0 } else { world.messages.len() / 100 });
    }
}

#[test]
fn a_protected_flow_does_not_notice_a_cut_of_either_path() {
    for link in [2, 4] {
        let mut world = two_ways();
        let protected =
            |world: &mut World, _| _ = world.send_as(ALICE, BOB, 2425, |it| it.protected = true);
        let before = play(&mut world, SECOND, protected);
        assert!(
            world.messages[before].iter().all(|it| it.packets.len() == 4),
            "two copies of each part"
        );
        world.link(link).faults = [Fault::CUT; 2];
        play(&mut world, 2 * SECOND, protected);
        world.run(SECOND);
        assert!(worst_delay(&world, 1..world.messages.len()) <= ms(45));
        assert_all_delivered(&world, SECOND);
    }
}

/// Routers that begin to batch add a delay which varies, and which no sender can shorten.
#[test]
fn a_heavy_flow_and_large_messages_are_not_slowed_by_batching() {
    for (wait, is_bulk) in [4, 12, 20].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let [a, b] = [11, 12].map(|asn| IsdAs::new(1, asn));
        let mut world = warmed(&[(ALICE, a, 2), (a, NEAR, 2), (NEAR, b, 20), (b, BOB, 2)]);
        (1..=4).for_each(|link| world.link(link).wait = ms(wait));
        let sent = play(&mut world, 3 * SECOND, |world, tick| match is_bulk {
            true => {
                (0..usize::from(tick % 250 == 0)).for_each(|_| _ = world.send(ALICE, BOB, 4 << 20))
            }
            false => (0..40).for_each(|_| _ = world.send(ALICE, BOB, 500)),
        });
        world.run(6 * SECOND);
        let worst = worst_delay(&world, sent);
        println!("waits of {wait} ms, bulk {is_bulk}: {worst:?}");
        assert!(worst < ms(if is_bulk { 2000 } else { 600 }));
    }
}

#[test]
fn a_message_that_yields_is_passed_by_large_ones_and_is_not_starved() {
    let mut world = warmed(&[(ALICE, BOB, 10)]);
    world.link(1).line = Some(THIN);
    let mut send = |len, yields| {
        let timeout = 60 * SECOND;
        world.send_as(ALICE, BOB, len, |it| (it.yields, it.timeout) = (yields, timeout))
    };
    let [short, long] = [128 << 10, 8 << 20].map(|len| send(len, true));
    let [first, last] = [256 << 10, 8 << 20].map(|len| send(len, false));
    world.run(5 * SECOND);
    assert!([first, short, last, long].map(|it| world.messages[it].delay().unwrap()).is_sorted());
}
