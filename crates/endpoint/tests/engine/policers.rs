//! Loss with no delay: a line whose queue is too short to show, and what looks like one.

use tessa_endpoint::sim::Line;

use super::restraint::tally;
use super::*;

/// Alice offers `rate` payments a second at random times, over one link. `each_ms` gets the number of each
/// millisecond. Returns how many were acknowledged, not sent and unknown, and the longest delay.
fn pay(
    latency: u64,
    (rate, seconds, seed): (u32, u64, u64),
    mut each_ms: impl FnMut(&mut World, u64),
) -> ([usize; 3], Duration) {
    let (mut world, mut random) =
        (warmed(&[(ALICE, BOB, latency)]), fastrand::Rng::with_seed(seed));
    for tick in 0..1000 * seconds {
        each_ms(&mut world, tick);
        for _ in (0..16).filter(|_| random.u32(..16_000) < rate) {
            world.send(ALICE, BOB, 2425);
        }
        world.run(ms(1));
    }
    world.run(6 * SECOND);
    let longest = world.messages.iter().filter_map(|it| it.delay()).max().unwrap();
    (tally(&world, 1..world.messages.len()), longest)
}

/// Only what leaves in the third of a second before the limit may be in doubt.
#[test]
fn a_far_too_thin_line_with_a_short_queue_has_payments_refused() {
    for (rate, mbit, queue, seed) in [(3000, 5, 5, 1), (3000, 5, 1, 3), (500, 2, 5, 2)] {
        let ([paid, _, unknown], _) = pay(20, (rate, 6, seed), |world, tick| {
            world.link(1).wait = ms(seed - 1);
            world.link(1).line = (tick >= 1000).then_some(Line { mbit, queue: ms(queue) });
        });
        // Each Mbit/s carries 46 payments a second.
        let (rate, room) = (rate as usize, 5 * 46 * mbit as usize);
        assert!(unknown < rate / 3 && paid > rate + room / 4, "{paid} paid and {unknown} unknown");
    }
}

#[test]
fn a_link_that_blinks_has_no_payment_held_back() {
    for (rate, off, period, latency) in
        [(2000, 40, 150, 20), (5000, 40, 150, 20), (2000, 80, 200, 10)]
    {
        let ([_, refused, unknown], longest) = pay(latency, (rate, 4, 3), |world, tick| {
            let is_off = tick >= 1000 && tick % period < off;
            world.link(1).faults = [if is_off { Fault::CUT } else { Fault::default() }; 2];
            world.link(1).wait = ms(2);
        });
        assert_eq!([refused, unknown], [0, 0], "{rate} a second, off for {off} ms of {period}");
        assert!(longest < ms(200), "a limit has held payments for {longest:?}");
    }
}

/// As on a line that turns narrow, until its router has found out.
#[test]
fn half_a_second_of_heavy_loss_has_no_payment_refused() {
    for (loss, seed) in [0.8, 0.9, 0.95].into_iter().flat_map(|it| [1, 2, 3].map(|seed| (it, seed)))
    {
        let ([_, refused, unknown], _) = pay(5, (1000, 4, seed), |world, tick| {
            world.link(1).faults[0].loss = if (1000..1450).contains(&tick) { loss } else { 0.0 };
            world.link(1).wait = ms(2 * (seed - 1));
        });
        assert_eq!([refused, unknown], [0, 0], "with a loss of {loss} and seed {seed}");
    }
}
