//! Traffic leaves a failed link, whichever of the three signals tells of it.

use tessa_endpoint::sim::{Fault, Trouble, trial, trial_of};
use tessa_endpoint::{NotSent, Prefix};
use tessa_wire::scmp::ScmpError;
use tessa_wire::{Header, Packet, RawPath, Scmp};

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

/// Fifty paths of about 100 ms. All but the slowest cross link 1, and the slowest shares links
/// with the others while they share no more with each other.
fn one_way_out_of_fifty() -> World {
    let mut links = vec![(ALICE, NEAR, 30), (ALICE, FAR, 40), (FAR, BOB, 60)];
    for asn in 2..=50 {
        links.extend([(NEAR, IsdAs::new(2, asn), 30), (IsdAs::new(2, asn), BOB, 35)]);
    }
    let world = warmed(&links);
    assert_eq!(world.paths(ALICE, BOB, &Default::default()).len(), 50);
    world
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

#[test]
fn seeded_meshes_keep_the_promises_and_replay_the_same() {
    let trials: Vec<_> = (0..60).map(|seed| trial(seed).unwrap()).collect();
    assert!(trials.iter().filter(|trial| trial.resent > 0).count() > 30);
    assert_eq!(trial(5).unwrap(), trials[5]);
}

#[test]
fn two_hostile_links_or_a_whole_machine_failing_at_once_keep_the_promises_too() {
    for trouble in [Trouble::TwoLinks, Trouble::Machine] {
        let trials: Vec<_> = (0..40).map(|seed| trial_of(trouble, seed).unwrap()).collect();
        assert!(trials.iter().filter(|trial| trial.resent > 0).count() > 20);
    }
}

/// Plays the `seeds` on all cores, and returns what broke.
fn broken(trouble: Trouble, seeds: std::ops::Range<u64>) -> Vec<String> {
    let cores = std::thread::available_parallelism().unwrap().get();
    let share =
        |first| (first..seeds.end).step_by(cores).filter_map(|seed| trial_of(trouble, seed).err());
    std::thread::scope(|scope| {
        let play = |first| scope.spawn(move || share(first).collect::<Vec<_>>());
        let threads: Vec<_> = seeds.clone().take(cores).map(play).collect();
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    })
}

/// Several lossy links on long paths are outside the bound, and break about one run in 320.
#[test]
fn up_to_three_hostile_links_among_busy_routers_keep_the_promises() {
    let trials: Vec<_> = (0..24).map(|seed| trial_of(Trouble::Tangle, seed).unwrap()).collect();
    assert!(trials.iter().filter(|trial| trial.resent > 0).count() > 20);
    let broken = broken(Trouble::Tangle, 24..800);
    assert!(broken.len() <= 3, "{broken:#?}");
}

#[test]
fn a_host_with_many_quiet_flows_leaves_one_hostile_link_after_another() {
    assert_eq!(broken(Trouble::Crowd, 0..100), [""; 0]);
}

#[test]
fn three_routers_that_fall_silent_at_once_keep_the_promises() {
    assert_eq!(broken(Trouble::Routers, 0..300), [""; 0]);
    assert!((10..18).all(|seed| trial_of(Trouble::Routers, seed).unwrap().resent > 0));
}

/// A known fault, of about one seed in 2,000: each try on a lossy path costs another timeout.
#[test]
#[should_panic(expected = "took 1.")]
fn no_message_is_late_among_three_hostile_links() {
    for seed in [3_000_208, 3_001_590, 3_003_236, 3_006_803] {
        trial_of(Trouble::Tangle, seed).unwrap();
    }
}

/// A known fault, which is rarer: a few packets do not always show which link of a path is hostile.
#[test]
#[should_panic(expected = "used link")]
fn no_flow_returns_to_one_of_several_hostile_links() {
    trial_of(Trouble::Tangle, 3_001_148).and(trial_of(Trouble::Crowd, 3_000_227)).unwrap();
}

/// A known fault, which is rarer still.
#[test]
#[should_panic(expected = "took 1.")]
fn no_message_is_late_among_three_dead_routers() {
    trial_of(Trouble::Routers, 4_007_494).unwrap();
}

/// A known fault. These keep the second.
#[test]
#[should_panic(expected = "the bound is")]
fn three_dead_routers_never_cost_more_than_the_ladders_bound() {
    for seed in [2_002_869, 2_003_340, 3_001_934] {
        trial_of(Trouble::Routers, seed).unwrap();
    }
}

/// Each of these has broken a promise under some earlier rule. `journal/sender.md` has the kinds.
#[test]
fn hard_seeds_keep_the_promises() {
    let hard: [(Trouble, &[u64]); 3] = [
        (Trouble::Routers, &[21, 122, 371, 421, 5292]),
        (Trouble::TwoLinks, &[642, 1477, 2138, 2571, 3792, 5681]),
        (
            Trouble::Tangle,
            &[
                17, 49, 104, 121, 698, 741, 957, 100_038, 100_437, 100_513, 101_063, 101_313,
                101_383, 101_603, 101_722, 101_778, 73, 78, 164, 1087, 1126, 1597,
            ],
        ),
    ];
    for (trouble, seeds) in hard {
        seeds.iter().for_each(|&seed| _ = trial_of(trouble, seed).unwrap());
    }
}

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

/// Forty paths that share no link, each slower than the one before. The first `cut` of them are cut.
fn forty_ways(cut: u16) -> World {
    let way = |asn| [(ALICE, IsdAs::new(2, asn), 20), (IsdAs::new(2, asn), BOB, asn)];
    let mut world = warmed(&(1..=40).flat_map(way).collect::<Vec<_>>());
    (1..=cut).for_each(|way| world.link(2 * way).faults = [Fault::CUT; 2]);
    world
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
fn a_notice_moves_a_flow_at_once_off_a_path_that_a_search_has_just_found() {
    let mut world = forty_ways(38);
    let paths = world.paths(ALICE, BOB, &Default::default());
    let (route, now) = (world.routes[0].1, world.now);
    world.host(ALICE).set_paths(route, Ok(paths[..39].into()), now);
    stream(&mut world, 256, ms(10), ms(1200));
    let now = world.now;
    world.host(ALICE).set_paths(route, Ok(paths.into()), now);
    world.link(77).faults = [Fault::CUT; 2];
    let message = world.send(ALICE, BOB, 256);
    world.run(ms(1));
    world.inject(ALICE, &notice_of(77, &world.last_packets[&ALICE]));
    world.run(SECOND);
    assert_eq!(world.messages[message].delay(), Some(ms(61)));
}

/// No flow misses link 1, so nothing probes it after its outage.
#[test]
fn a_spare_link_that_is_signed_up_again_is_as_good_as_new() {
    let mut world = warmed(&[(ALICE, FAR, 30), (FAR, BOB, 30), (ALICE, NEAR, 10), (NEAR, BOB, 10)]);
    world.inject(ALICE, &link_down_notice(&world.last_packets[&ALICE]));
    for down in [true, false] {
        let now = world.now;
        world.host(ALICE).set_link(ALICE, 1, down, now);
        world.run(2 * SECOND);
    }
    world.link(3).faults = [Fault::CUT; 2];
    world.send(ALICE, BOB, 256);
    world.run(SECOND);
    assert_all_delivered(&world, ms(200));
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

/// In each of these a link that only delayed packets was once taken for overload.
#[test]
fn a_delaying_link_does_not_throttle_the_host() {
    for seed in [57, 63_250, 79_783, 87_363] {
        trial(seed).unwrap();
    }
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

/// A known fault. A peer with no trouble of its own compares its paths again only after 8 s.
#[test]
#[should_panic(expected = "it took the cut link")]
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

/// A router's notice that link 1 is down, quoting `packet`.
fn link_down_notice(packet: &[u8]) -> Vec<u8> {
    notice_of(1, packet)
}

fn notice_of(interface: u16, packet: &[u8]) -> Vec<u8> {
    let (src, dst) = Packet::parse(packet).unwrap().addresses().unwrap();
    let error = ScmpError::InterfaceDown { isd_as: ALICE, interface };
    let mut notice = Vec::new();
    Header::new(dst, src, &RawPath::empty())
        .write_scmp(&mut notice, &Scmp::Error { error, quote: packet });
    notice
}

#[test]
fn a_notice_or_a_signed_link_state_resends_what_is_in_flight_at_once() {
    for signed in [false, true] {
        let mut world = diamond();
        world.link(1).faults = [Fault::CUT; 2];
        stream(&mut world, 100, ms(1), ms(5));
        let (notice, now) = (link_down_notice(&world.last_packets[&ALICE]), world.now);
        if signed {
            world.host(ALICE).set_link(NEAR, 1, true, now);
        } else {
            world.inject(ALICE, &notice);
        }
        world.run(SECOND);
        assert_all_delivered(&world, ms(65));
    }
}

#[test]
fn a_notice_that_leaves_no_path_asks_for_others_at_the_first_timeout() {
    let mut world = warmed(&[(ALICE, BOB, 10)]);
    world.link(1).faults = [Fault::CUT; 2];
    stream(&mut world, 100, ms(1), ms(5));
    world.inject(ALICE, &link_down_notice(&world.last_packets[&ALICE]));
    world.run(ms(150));
    assert_eq!(world.pleas.len(), 1);
}

#[test]
fn a_notice_for_half_the_paths_and_silence_on_the_rest_asks_for_others_early() {
    let mut world = diamond();
    [1, 3].into_iter().for_each(|link| world.link(link).faults = [Fault::CUT; 2]);
    stream(&mut world, 100, ms(1), ms(5));
    world.inject(ALICE, &link_down_notice(&world.last_packets[&ALICE]));
    world.run(ms(300));
    assert_eq!(world.pleas.len(), 1);
}

#[test]
fn false_and_replayed_notices_remove_no_healthy_path() {
    let mut world = diamond();
    let genuine_quote = link_down_notice(&world.last_packets[&ALICE]);
    let mut guessed = world.last_packets[&ALICE].clone();
    let payload = Packet::parse(&guessed[..]).unwrap().udp().unwrap().payload;
    assert!(Prefix::parse(payload).is_some());
    let session_at = guessed.len() - payload.len() + 1;
    guessed[session_at] ^= 1;

    world.inject(ALICE, &link_down_notice(&guessed));
    stream(&mut world, 100, ms(100), ms(100));
    assert_eq!(world.messages[1].delay(), Some(ms(20)));
    for _ in 0..3 {
        world.inject(ALICE, &genuine_quote);
        stream(&mut world, 100, ms(50), ms(500));
        assert_eq!(world.messages.last().unwrap().delay(), Some(ms(20)));
    }
    let stats = world.host(ALICE).stats();
    assert_eq!((stats.hints, stats.hints_ignored), (3, 1));

    // With no other way, a notice is not even a reason to wait.
    let mut lone = warmed(&[(ALICE, BOB, 10)]);
    lone.inject(ALICE, &link_down_notice(&lone.last_packets[&ALICE]));
    stream(&mut lone, 100, ms(100), SECOND);
    assert_eq!(lone.messages[1].delay(), Some(ms(10)));
}

#[test]
fn a_hostile_link_does_not_clear_itself_with_a_notice() {
    let mut world = diamond();
    let (notice, began) = (link_down_notice(&world.last_packets[&ALICE]), world.now.mono);
    world.link(1).faults[0].loss = 0.3;
    for _ in 0..20 {
        stream(&mut world, 100, ms(10), ms(500));
        world.inject(ALICE, &notice);
    }
    assert!(world.messages.iter().filter_map(|it| it.last_use(1)).all(|at| at - began < SECOND));
}

/// A router says that link 1 is down while five messages are under way. Returns how many go again.
fn alarm(world: &mut World) -> u64 {
    let before = world.host(ALICE).stats().rescued;
    stream(world, 100, ms(1), ms(5));
    world.inject(ALICE, &link_down_notice(&world.last_packets[&ALICE]));
    stream(world, 100, ms(50), ms(500));
    world.host(ALICE).stats().rescued - before
}

/// A known fault. Each false notice is believed, whatever became of those before it.
#[test]
#[should_panic(expected = "they were sent again")]
fn false_alarms_in_a_row_resend_once() {
    let mut world = diamond();
    assert!(alarm(&mut world) > 0);
    assert_eq!([alarm(&mut world), alarm(&mut world)], [0, 0], "they were sent again");
}

#[test]
fn after_false_alarms_and_a_silence_a_cut_costs_only_the_knocks_round_trip_more() {
    let mut world = diamond();
    assert_eq!([(); 3].map(|()| alarm(&mut world)), [5; 3]);
    world.run(3 * SECOND);
    world.link(1).faults = [Fault::CUT; 2];
    alarm(&mut world);
    world.run(SECOND);
    assert_all_delivered(&world, ms(65 + 120));
}

#[test]
fn a_false_alarm_resends_only_what_is_in_flight_and_a_later_cut_is_still_met_at_once() {
    let mut world = diamond();
    assert_eq!([(); 3].map(|()| alarm(&mut world)), [5; 3]);
    // A flow that had fallen quiet would have a knock in flight, and no message.
    stream(&mut world, 100, ms(1500), 3 * SECOND);
    world.link(1).faults = [Fault::CUT; 2];
    assert!(alarm(&mut world) > 0);
    world.run(SECOND);
    assert_all_delivered(&world, ms(65));

    // The same after a silence, which a message and its knock end just before the cut.
    let mut world = diamond();
    assert_eq!([(); 3].map(|()| alarm(&mut world)), [5; 3]);
    world.run(3 * SECOND);
    stream(&mut world, 100, ms(80), ms(80));
    world.link(1).faults = [Fault::CUT; 2];
    assert!(alarm(&mut world) > 0);
    world.run(SECOND);
    assert_all_delivered(&world, ms(65));
}

/// Links 1 and 5 end at one router, which dies. Only the first is noticed, and no link state comes.
#[test]
fn a_flow_keeps_off_a_dead_routers_other_link_until_the_link_states_have_come() {
    for pause in [2, 5] {
        let mut world = warmed(&[
            (ALICE, NEAR, 10),
            (NEAR, BOB, 10),
            (ALICE, FAR, 30),
            (FAR, BOB, 30),
            (ALICE, NEAR, 60),
        ]);
        // The message is resent for the notice, but its receipt still comes.
        let first = world.send(ALICE, BOB, 100);
        world.run(ms(35));
        [1, 5].into_iter().for_each(|link| world.link(link).faults[0] = Fault::CUT);
        world.inject(ALICE, &link_down_notice(&world.last_packets[&ALICE]));
        world.run(ms(1));
        stream(&mut world, 100, ms(500), pause * SECOND);
        world.stall(BOB, ms(250));
        stream(&mut world, 100, ms(200), SECOND);
        assert!(world.messages[first].resent_at.is_some());
        assert!(world.messages.iter().all(|it| it.last_use(5).is_none()), "after {pause} s");
    }
}

#[test]
fn a_link_that_comes_back_from_an_outage_has_raised_no_false_alarm() {
    let mut world = diamond();
    for _ in 0..2 {
        let before = world.host(ALICE).stats().rescued;
        world.link(1).faults = [Fault::CUT; 2];
        stream(&mut world, 100, ms(1), ms(5));
        world.inject(ALICE, &link_down_notice(&world.last_packets[&ALICE]));
        stream(&mut world, 100, ms(50), 2 * SECOND);
        assert!(world.host(ALICE).stats().rescued > before);
        world.link(1).faults = Default::default();
        stream(&mut world, 100, ms(50), 2 * SECOND);
        assert_eq!(world.messages.last().unwrap().delay(), Some(ms(20)));
    }
}

#[test]
fn a_link_signed_down_is_not_used_until_both_ends_say_up() {
    let mut world = warmed(&[(ALICE, BOB, 10)]);
    let now = world.now;
    [ALICE, BOB].into_iter().for_each(|end| world.host(ALICE).set_link(end, 1, true, now));
    world.host(ALICE).set_link(ALICE, 1, false, now);
    let refused = world.send(ALICE, BOB, 100);
    world.run(6 * SECOND);
    assert_eq!(outcome(&world, refused), Outcome::NotSent(NotSent::PathsDown));

    let (waiting, now) = (world.send(ALICE, BOB, 100), world.now);
    world.host(ALICE).set_link(BOB, 1, false, now);
    world.run(SECOND);
    // The flow has been quiet, so a knock goes first.
    assert_eq!(world.messages[waiting].delay(), Some(ms(20 + 10)));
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

/// Cuts one way and then the other. Returns how often more paths are asked for in the 20 s after that.
fn pleas_once_no_path_works() -> usize {
    let mut world = diamond();
    world.link(1).faults = [Fault::CUT; 2];
    stream(&mut world, 100, ms(10), 3 * SECOND);
    assert_eq!(world.pleas, []);

    world.link(3).faults = [Fault::CUT; 2];
    let cut = world.now.mono;
    stream(&mut world, 100, ms(10), 20 * SECOND);
    assert!(world.pleas[0] - cut < SECOND, "{:?}", world.pleas);
    world.pleas.len()
}

#[test]
fn more_paths_are_asked_for_only_when_none_works() {
    assert!(pleas_once_no_path_works() <= 7);
}

/// A known fault. The pauses begin at 250 ms, which makes room for a seventh.
#[test]
#[should_panic(expected = "it asked too often")]
fn more_paths_are_asked_for_six_times_in_20_s_at_most() {
    assert!(pleas_once_no_path_works() <= 6, "it asked too often");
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

#[test]
fn a_stall_of_the_receiver_leaves_a_protected_flow_both_its_paths() {
    let mut world = diamond();
    let send = |world: &mut World, duration: Duration| {
        for _ in 0..duration.as_millis() / 20 {
            world.send_as(ALICE, BOB, 100, |it| it.protected = true);
            world.run(ms(20));
        }
    };
    send(&mut world, SECOND);
    world.stall(BOB, ms(400));
    send(&mut world, SECOND);
    let first = world.messages.len();
    send(&mut world, 2 * SECOND);
    assert!(world.messages[first..].iter().all(|it| it.packets.len() == 2));
}

#[test]
fn protected_copies_leave_a_cut_link_too() {
    let third = IsdAs::new(4, 1);
    let ways = [(NEAR, 10), (FAR, 12), (third, 14)];
    let mut world =
        warmed(&ways.map(|(via, delay)| [(ALICE, via, delay), (via, BOB, delay)]).concat());
    let cut = world.now.mono + SECOND;
    for tick in 0..200 {
        world.link(4).faults = [if tick < 50 { Fault::default() } else { Fault::CUT }; 2];
        world.send_as(ALICE, BOB, 100, |it| it.protected = true);
        world.run(ms(20));
    }
    let last_use = world.messages.iter().filter_map(|it| it.last_use(4)).max().unwrap();
    assert!(last_use > cut && last_use - cut < SECOND);
    assert_eq!(world.messages.last().unwrap().packets.len(), 2);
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
        for tick in 0..1400 {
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

#[test]
fn a_notice_on_the_path_that_works_sends_no_flow_back_to_a_hostile_link() {
    let mut world = diamond();
    let began = world.now.mono;
    world.link(1).faults[0].loss = 0.6;
    stream(&mut world, 100, ms(10), 3 * SECOND);
    for _ in 0..2 {
        world.send(ALICE, BOB, 100);
        world.run(Duration::ZERO);
        world.inject(ALICE, &notice_of(3, &world.last_packets[&ALICE]));
        stream(&mut world, 100, ms(10), 6 * SECOND);
    }
    assert_eq!(world.host(ALICE).stats().hints, 2);
    let now = world.now;
    assert!(
        world.host(ALICE).status(now).avoided.iter().all(|it| it.link.0[0].1 != 3),
        "answers refute the notice"
    );
    assert!(world.messages.iter().filter_map(|it| it.last_use(1)).all(|at| at - began < SECOND));
}
