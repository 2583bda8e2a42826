//! A line that grows under a busy flow is told from a queue.

use tessa_endpoint::sim::{Line, Record};

use super::*;

/// Payments a second, and the paths that share the line.
const FLOWS: [(u32, usize); 4] = [(100, 1), (400, 1), (1000, 1), (1500, 3)];

/// Pays Bob over a line whose delay each way goes through `stages`: so many milliseconds, for so many.
fn pay((rate, paths): (u32, usize), stages: &[(u64, u64)]) -> World {
    let mut world = warmed(&[vec![(NEAR, BOB, 5)], vec![(ALICE, NEAR, 3); paths]].concat());
    (1..=1 + paths as u16).for_each(|link| world.link(link).wait = ms(3));
    for &(delay, lasts) in [(0, 3000)].iter().chain(stages) {
        world.link(1).faults = [Fault { delay: ms(delay), ..Fault::default() }; 2];
        stream(&mut world, 2000, SECOND / rate, ms(lasts));
    }
    world.run(6 * SECOND);
    world
}

fn worst_delay(messages: &[Record]) -> Duration {
    messages.iter().map(|it| it.delay().unwrap_or(Duration::MAX)).max().unwrap()
}

#[track_caller]
fn assert_none_is_held_up(stages: &[(u64, u64)]) {
    for flow in FLOWS {
        let worst = worst_delay(&pay(flow, stages).messages);
        assert!(worst < ms(800), "{worst:?} for {flow:?} and {stages:?}");
    }
}

/// Answers that are under way show half of the step, and later ones the rest.
#[test]
fn a_line_that_grows_both_ways_holds_up_no_payment() {
    [85, 105, 300].into_iter().for_each(|delay| assert_none_is_held_up(&[(delay, 4000)]));
}

#[test]
fn a_line_that_grows_twice_holds_up_no_payment() {
    for (first, second, apart) in [(150, 300, 5000), (200, 300, 1000), (100, 350, 1000)] {
        assert_none_is_held_up(&[(first, apart), (second, 4000)]);
    }
}

#[test]
fn a_line_that_grows_after_a_passing_delay_holds_up_no_payment() {
    for (passing, lasts, lasting) in [(200, 300, 200), (100, 2000, 200), (150, 2000, 300)] {
        assert_none_is_held_up(&[(passing, lasts), (0, 5000), (lasting, 4000)]);
    }
}

/// An empty line grows by `delay` ms under a light flow, which pays a batch 12 s later.
fn assert_a_batch_leaves_at_once(mut world: World, delay: u64, count: usize) {
    stream(&mut world, 200, ms(100), 3 * SECOND);
    world.link(1).faults = [Fault { delay: ms(delay), ..Fault::default() }; 2];
    stream(&mut world, 200, ms(100), 12 * SECOND);
    let first = world.messages.len();
    (0..count).for_each(|_| _ = world.send(ALICE, BOB, 2000));
    world.run(6 * SECOND);
    let worst = worst_delay(&world.messages[first..]);
    assert!(worst < ms(2 * delay), "{worst:?} on a line of {delay} ms");
}

/// FO-50.
#[test]
fn a_batch_leaves_at_once_on_an_empty_line_that_has_grown() {
    for (delay, count) in [(300, 2000), (400, 4000), (600, 4000)] {
        assert_a_batch_leaves_at_once(warmed(&[(ALICE, NEAR, 1), (NEAR, BOB, 1)]), delay, count);
    }
}

/// FO-50.
#[test]
fn a_batch_leaves_at_once_on_a_line_that_has_grown_since_it_was_full() {
    let mut world = warmed(&[(ALICE, NEAR, 1), (NEAR, BOB, 1)]);
    world.link(1).line = Some(Line { mbit: 2, queue: SECOND });
    stream(&mut world, 2000, ms(2), 3 * SECOND);
    world.link(1).line = None;
    assert_a_batch_leaves_at_once(world, 300, 2000);
}

/// FO-39.
#[test]
fn a_line_that_grows_as_a_queue_would_is_believed_in_the_end() {
    for flow in FLOWS {
        let stages: Vec<_> = (1..30).map(|it| (10 * it, 50)).chain([(300, 12_000)]).collect();
        let messages = pay(flow, &stages).messages;
        let worst = worst_delay(&messages[messages.len() - 3 * flow.0 as usize..]);
        assert!(worst < ms(400), "{flow:?} is still held back");
    }
}

/// So many senders, whose sessions with Bob were open before they came to share `line`.
fn behind(line: Line, count: u64) -> (World, Vec<IsdAs>) {
    let senders = Vec::from_iter((10..10 + count).map(|asn| IsdAs::new(4, asn)));
    let mut links = vec![(ALICE, BOB, 5)];
    links.extend(senders.iter().map(|&it| (it, ALICE, 1)));
    let mut world = warmed(&links);
    for &from in &senders {
        world.start(from, Default::default());
        world.send(from, BOB, 16);
    }
    world.run(SECOND);
    world.link(1).line = Some(line);
    (world, senders)
}

/// For a minute, `count` senders together offer `line` so many payments a second, of `len` bytes.
fn overfill(line: Line, count: u64, (rate, len): (usize, usize)) -> (World, Vec<IsdAs>) {
    let (mut world, senders) = behind(line, count);
    for turn in 0..60 * rate {
        world.send(senders[turn % senders.len()], BOB, len);
        world.run(SECOND / rate as u32);
    }
    world.run(6 * SECOND);
    (world, senders)
}

fn unknown_from(world: &World, first: usize) -> usize {
    let is_unknown = |&it: &usize| matches!(outcome(world, it), Outcome::Unknown(_));
    (first..world.messages.len()).filter(is_unknown).count()
}

/// The onset is sudden, so the queue that stands afterwards passes for a step now and then.
#[test]
fn a_queue_that_passes_for_a_longer_line_lets_no_backlog_loose() {
    for (count, rate) in [(4, 1600), (4, 1200), (6, 1800), (8, 1500), (16, 480)] {
        let (world, _) = overfill(Line { mbit: 2, queue: ms(2500) }, count, (rate, 2000));
        assert_eq!(unknown_from(&world, 15 * rate), 0, "{count} senders, {rate} a second");
    }
}

/// So many senders offer twice or more what a line with a deep queue carries: 46 payments a second for each Mbit/s.
#[test]
fn a_queue_that_holds_steady_is_not_taken_for_a_longer_line() {
    for (count, mbit, rate) in [(1, 20, 1840), (2, 20, 1840), (8, 20, 1840), (4, 5, 1200)] {
        let line = Line { mbit, queue: 3 * SECOND };
        let (world, senders) = overfill(line, count, (rate, 2425));
        let paid = || world.messages[10 * rate..].iter().filter(|it| it.delay().is_some());
        let share = |from: &IsdAs| paid().filter(|it| it.ends[0] == *from).count();
        let (all, least) = (paid().count(), senders.iter().map(share).min().unwrap());
        let on_the_line = paid().map(|it| it.delivered[0] - it.packets[0].0).max().unwrap();
        let unknown = unknown_from(&world, 0);
        println!(
            "{count} on {mbit}: {all} paid, {least} at least, {unknown} unknown, {on_the_line:?}"
        );
        assert!(all > 50 * 46 * mbit as usize * 9 / 10 && 2 * least * senders.len() > all);
        assert!(unknown == 0 && on_the_line < SECOND);
    }
}

/// Four senders each pay six batches, and all pause for so many seconds more after each round.
fn assert_batches_meet_a_queue_safely(pause: u32) {
    let (mut world, senders) = behind(Line { mbit: 2, queue: ms(2500) }, 4);
    for _ in 0..6 {
        for (&from, gap) in senders.iter().zip([1500, 3000, 4500, 5000]) {
            (0..1400).for_each(|_| _ = world.send(from, BOB, 2000));
            world.run(ms(gap));
        }
        world.run(pause * SECOND);
    }
    world.run(6 * SECOND);
    let later = 5 * 4 * 1400;
    let unknown = unknown_from(&world, world.messages.len() - later);
    assert!(unknown < later / 100, "{unknown} of {later} are unknown");
}

/// FO-54.
#[test]
fn a_pause_between_batches_lets_none_loose_on_a_queue() {
    assert_batches_meet_a_queue_safely(0);
}

/// FO-54.
#[test]
fn a_pause_of_over_a_minute_lets_no_batch_loose_on_a_queue() {
    assert_batches_meet_a_queue_safely(60);
}
