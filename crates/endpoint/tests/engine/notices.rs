//! A router's notice or a signed link state moves traffic at once, and a false notice does no harm.

use tessa_endpoint::sim::Fault;
use tessa_endpoint::{NotSent, Prefix};

use super::*;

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

#[test]
fn false_alarms_in_a_row_resend_once() {
    let mut world = diamond();
    assert!(alarm(&mut world) > 0);
    assert_eq!([alarm(&mut world), alarm(&mut world)], [0, 0], "they were sent again");
}

#[test]
fn after_false_alarms_and_a_silence_a_cut_costs_only_the_knocks_round_trip_more() {
    let mut world = diamond();
    assert_eq!([(); 3].map(|()| alarm(&mut world)), [5, 0, 0]);
    world.run(3 * SECOND);
    world.link(1).faults = [Fault::CUT; 2];
    alarm(&mut world);
    world.run(SECOND);
    assert_all_delivered(&world, ms(65 + 120));
}

#[test]
fn a_false_alarm_resends_only_what_is_in_flight_and_a_later_cut_is_still_met_at_once() {
    let mut world = diamond();
    assert_eq!([(); 3].map(|()| alarm(&mut world)), [5, 0, 0]);
    // A flow that had fallen quiet would have a knock in flight, and no message.
    stream(&mut world, 100, ms(1500), 3 * SECOND);
    world.link(1).faults = [Fault::CUT; 2];
    assert!(alarm(&mut world) > 0);
    world.run(SECOND);
    assert_all_delivered(&world, ms(65));

    // The same after a silence, which a message and its knock end just before the cut.
    let mut world = diamond();
    assert_eq!([(); 3].map(|()| alarm(&mut world)), [5, 0, 0]);
    world.run(3 * SECOND);
    stream(&mut world, 100, ms(80), ms(80));
    world.link(1).faults = [Fault::CUT; 2];
    assert!(alarm(&mut world) > 0);
    world.run(SECOND);
    assert_all_delivered(&world, ms(65));
}

/// Links 1 and 5 end at one router.
fn diamond_with_a_twin() -> World {
    let ways = [(ALICE, NEAR, 10), (NEAR, BOB, 10), (ALICE, FAR, 30), (FAR, BOB, 30)];
    warmed(&[&ways[..], &[(ALICE, NEAR, 60)]].concat())
}

/// That router dies. Only its first link is noticed, and no link state comes.
#[test]
fn a_flow_keeps_off_a_dead_routers_other_link_until_the_link_states_have_come() {
    for pause in [2, 5] {
        let mut world = diamond_with_a_twin();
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

/// It dies while all replicas are down. They are back after 3 s, and one link's state may come before the other's.
#[test]
fn a_flow_keeps_off_a_dead_routers_other_link_although_link_states_come_late() {
    for (is_noticed, is_signed) in [(true, true), (false, true), (false, false)] {
        let mut world = diamond_with_a_twin();
        [1, 5].into_iter().for_each(|link| world.link(link).faults[0] = Fault::CUT);
        world.send(ALICE, BOB, 100);
        world.run(ms(1));
        if is_noticed {
            world.inject(ALICE, &link_down_notice(&world.last_packets[&ALICE]));
        }
        world.run(SECOND);
        let first = world.messages.len();
        stream(&mut world, 100, ms(500), ms(2500));
        let now = world.now;
        world.host(ALICE).set_link(ALICE, 1, is_signed, now);
        stream(&mut world, 100, ms(500), ms(500));
        world.stall(BOB, ms(250));
        stream(&mut world, 100, ms(200), SECOND);
        assert_all_delivered(&world, SECOND);
        let is_kept_off = world.messages[first..].iter().all(|it| it.last_use(5).is_none());
        assert!(is_kept_off, "noticed: {is_noticed}, signed: {is_signed}");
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
