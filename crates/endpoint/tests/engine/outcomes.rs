//! "Not sent" is never said of a message that may have arrived, and "unknown" of no other.

use tessa_endpoint::NotSent;
use tessa_endpoint::directory::NoPaths;
use tessa_endpoint::sim::{Fault, Line};

use super::*;

/// More is offered than the line carries, so some are refused. Then all receipts are lost for a while.
#[test]
fn an_empty_message_that_has_arrived_is_not_refused_when_it_goes_again() {
    let mut world = warmed(&[(ALICE, NEAR, 10), (NEAR, BOB, 10)]);
    world.link(1).line = Some(Line { mbit: 10, queue: ms(50) });
    let mut empty = Vec::new();
    for at in 0..12_000 {
        let is_deaf = at > 3000 && at % 3000 < 900;
        world.link(2).faults[1] = if is_deaf { Fault::CUT } else { Fault::default() };
        (0..3).for_each(|_| _ = world.send(ALICE, BOB, 1000));
        empty.extend((at % 20 == 0).then(|| world.send(ALICE, BOB, 0)));
        world.run(ms(1));
    }
    world.run(6 * SECOND);
    // Empty messages cannot be told apart, so they are counted.
    let delivered: usize = empty.iter().map(|&it| world.messages[it].delivered.len()).sum();
    let refused = empty.iter().filter(|&&it| matches!(outcome(&world, it), Outcome::NotSent(_)));
    let refused = refused.count();
    assert!(refused > 0 && delivered > 0);
    assert!(delivered + refused <= empty.len(), "{delivered} delivered, and {refused} not sent");
}

/// Its goodbyes take the way by which the last message came, so none arrives.
#[test]
fn a_planned_stop_just_after_a_cut_leaves_nothing_unknown() {
    for (quiet, gap) in
        [0, 2000].into_iter().flat_map(|it| [0, 950, 2950, 3500, 6000].map(|gap| (it, gap)))
    {
        let mut world = diamond();
        world.send(ALICE, BOB, 256);
        world.run(ms(50));
        world.link(2).faults = [Fault::CUT; 2];
        world.run(ms(quiet));
        let (now, mut is_running) = (world.now, true);
        world.host(BOB).close_endpoint(0, now);
        for at in (0..12_000).step_by(10) {
            if at == gap {
                world.send(ALICE, BOB, 256);
            }
            world.run(ms(10));
            if is_running && !world.host(BOB).has_endpoint(0) {
                assert!(at <= 5000, "it has lingered");
                is_running = false;
                world.stop(BOB);
            }
        }
        assert!(matches!(outcome(&world, 2), Outcome::NotSent(_)), "{quiet} and {gap} ms");
    }
}

#[test]
fn a_planned_stop_is_brief_if_the_senders_have_heard_of_it_or_gone() {
    for has_gone in [false, true] {
        let mut world = diamond();
        world.send(ALICE, BOB, 256);
        world.run(ms(50));
        let now = world.now;
        if has_gone {
            world.host(ALICE).remove_endpoint(0, now);
            world.run(ms(1));
            world.stop(ALICE);
        }
        world.host(BOB).close_endpoint(0, now);
        world.run(ms(500));
        assert!(!world.host(BOB).has_endpoint(0));
    }
}

/// What becomes of a quiet flow's message if its receiver is paused for so long.
fn outcome_after_a_pause(pause: Duration) -> Outcome {
    let mut world = diamond();
    world.run(10 * SECOND);
    world.stall(BOB, pause);
    let message = world.send(ALICE, BOB, 256);
    world.run(6 * SECOND);
    outcome(&world, message)
}

/// MSG-29.
#[test]
fn a_message_that_a_silent_receiver_has_made_too_late_says_so() {
    assert_eq!(outcome_after_a_pause(ms(4800)), Outcome::NotSent(NotSent::NoAnswer));
}

#[test]
fn answers_that_have_waited_for_a_paused_receiver_do_not_make_a_message_too_late() {
    assert_eq!(outcome_after_a_pause(ms(4500)), Outcome::Acknowledged);
}

/// MSG-29.
#[test]
fn a_message_leaves_if_a_paused_receiver_answers_with_many_round_trips_left() {
    assert_eq!(outcome_after_a_pause(ms(4600)), Outcome::Acknowledged, "needlessly refused");
}

/// The paths come when too little of the message's time is left for a resend.
#[test]
fn a_message_that_a_slow_lookup_has_made_too_late_says_so() {
    let mut world = diamond();
    let (paths, route) = (world.paths(ALICE, BOB, &Default::default()), world.routes[0].1);
    let now = world.now;
    world.host(ALICE).set_paths(route, Err(NoPaths::Busy), now);
    let message = world.send(ALICE, BOB, 256);
    world.run(ms(4800));
    let now = world.now;
    world.host(ALICE).set_paths(route, Ok(paths.into()), now);
    world.run(SECOND);
    assert_eq!(outcome(&world, message), Outcome::NotSent(NotSent::LookupTimedOut));
}
