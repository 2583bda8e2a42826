//! A protected flow keeps two paths that work.

use tessa_endpoint::sim::{Fault, Record};

use super::*;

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

/// The spare's last link is reported down, or delays, for half a second. Other paths share a link with the first.
#[test]
fn a_protected_flow_soon_has_two_separate_paths_again_after_a_blip() {
    for is_noticed in [true, false] {
        let mut world = warmed(&[
            (ALICE, FAR, 2),
            (FAR, BOB, 68),
            (ALICE, NEAR, 1),
            (NEAR, BOB, 60),
            (NEAR, FAR, 9),
        ]);
        let send = |world: &mut World, duration: Duration| {
            let first = world.messages.len();
            for _ in 0..duration.as_millis() / 50 {
                world.send_as(ALICE, BOB, 100, |it| it.protected = true);
                world.run(ms(50));
            }
            let shares = |it: &&Record| match &it.packets[..] {
                [(_, one), (_, other)] => {
                    one.links().any(|link| other.links().any(|it| it == link))
                }
                _ => true,
            };
            world.messages[first..].iter().filter(shares).count()
        };
        assert_eq!(send(&mut world, 2 * SECOND), 0);
        if is_noticed {
            world.link(1).faults = [Fault::CUT; 2];
            world.inject(ALICE, &link_down_notice(&world.last_packets[&ALICE]));
        } else {
            world.link(2).faults = [Fault { delay: ms(400), ..Fault::default() }; 2];
        }
        assert!(send(&mut world, ms(500)) > 0 || !is_noticed);
        (1..=2).for_each(|link| world.link(link).faults = Default::default());
        send(&mut world, 4 * SECOND);
        assert_eq!(send(&mut world, 5 * SECOND), 0, "with a notice: {is_noticed}");
    }
}

/// FO-48. The two fast ways share link 1, and the third is 140 ms slower.
#[test]
fn a_protected_copy_takes_the_path_that_shares_least_although_it_is_slower() {
    let beside = IsdAs::new(4, 1);
    let mut world = warmed(&[
        (ALICE, NEAR, 35),
        (NEAR, BOB, 2),
        (NEAR, beside, 2),
        (beside, BOB, 2),
        (ALICE, FAR, 175),
        (FAR, BOB, 2),
    ]);
    for tick in 0..100 {
        world.link(1).faults = [if tick < 50 { Fault::default() } else { Fault::CUT }; 2];
        world.send_as(ALICE, BOB, 100, |it| it.protected = true);
        world.run(ms(50));
    }
    world.run(SECOND);
    assert_all_delivered(&world, ms(178));
}

/// FO-53.
#[test]
fn a_quiet_protected_flow_has_two_paths_again_after_a_hostile_link() {
    for gap in [1, 4, 8] {
        let ways = [(NEAR, 50), (FAR, 54), (IsdAs::new(4, 1), 58)];
        let mut world = warmed(&ways.map(|(via, far)| [(ALICE, via, 1), (via, BOB, far)]).concat());
        for tick in 0..10 {
            world.link(2).faults = [if tick < 3 { Fault::default() } else { Fault::CUT }; 2];
            let message = world.send_as(ALICE, BOB, 200, |it| it.protected = true);
            world.run(gap * SECOND);
            let paths = world.messages[message].packets.len();
            assert_eq!(paths, 2, "payment {tick} of one in {gap} s");
        }
    }
}

#[test]
fn a_cut_sends_no_burst_after_the_copies_that_are_on_the_spare_already() {
    let mut world = warmed(&[(ALICE, BOB, 10), (ALICE, BOB, 20)]);
    world.link(2).line = Some(tessa_endpoint::sim::Line { mbit: 30, queue: ms(50) });
    for tick in 0..2000 {
        world.link(1).faults = [if tick < 1000 { Fault::default() } else { Fault::CUT }; 2];
        world.send_as(ALICE, BOB, 2425, |it| it.protected = true);
        world.run(ms(1));
        if tick == 1030 {
            let now = world.now;
            world.host(ALICE).set_link(ALICE, 1, true, now);
        }
    }
    world.run(SECOND);
    let worst = world.messages[1..].iter().map(|it| it.delay().unwrap()).max().unwrap();
    assert!(worst < ms(25), "{worst:?}");
}
