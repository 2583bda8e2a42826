//! Senders hold back where their packets are lost for want of room, and nowhere else.

use std::ops::Range;

use tessa_endpoint::sim::{Fault, Line};

use super::*;

/// Acknowledged, not sent and unknown.
pub fn tally(world: &World, messages: Range<usize>) -> [usize; 3] {
    let mut counts = [0; 3];
    for message in messages {
        counts[match outcome(world, message) {
            Outcome::Acknowledged => 0,
            Outcome::NotSent(_) => 1,
            Outcome::Unknown(_) => 2,
        }] += 1;
    }
    counts
}

/// Each sender pays each receiver over one line of 5 Mbit/s, which carries 230 payments a second.
#[test]
fn many_flows_on_one_full_line_are_told_not_sent_and_recover() {
    for (senders, receivers, rate, queue, uplinks) in [
        (12, 8, 480, 50, 1),
        (12, 8, 480, 50, 3),
        (12, 8, 480, 10, 1),
        (12, 8, 1000, 50, 1),
        (4, 1, 480, 20, 1),
        (2, 50, 480, 50, 1),
        (30, 12, 480, 50, 1),
    ] {
        let members = |isd, count: u64| (10..10 + count).map(|asn| IsdAs::new(isd, asn)).collect();
        let (senders, receivers): (Vec<_>, Vec<_>) = (members(4, senders), members(5, receivers));
        let mut links = vec![(ALICE, BOB, 5)];
        links.extend(senders.repeat(uplinks).into_iter().map(|it| (it, ALICE, 1)));
        links.extend(receivers.iter().map(|&it| (BOB, it, 1)));
        let (mut world, mut random) = (warmed(&links), fastrand::Rng::with_seed(1));
        senders.iter().chain(&receivers).for_each(|&it| world.start(it, Default::default()));
        for &from in &senders {
            receivers.iter().for_each(|&to| _ = world.send(from, to, 16));
        }
        world.run(SECOND);
        world.link(1).line = Some(Line { mbit: 5, queue: ms(queue) });
        let mut offer = |rate: u32, seconds: u32| {
            let first = world.messages.len();
            for _ in 0..rate * seconds {
                let [from, to] = [&senders, &receivers].map(|it| it[random.usize(..it.len())]);
                world.send(from, to, 2425);
                world.run(SECOND / rate);
            }
            first..world.messages.len()
        };
        let phases = [offer(rate, 10), offer(rate, 10), offer(100, 8), offer(100, 4)];
        world.run(6 * SECOND);
        let [onset, steady, easing, after] = phases.map(|it| tally(&world, it));
        let case = format!("{} to {}, {rate} a second, {queue} ms", senders.len(), receivers.len());
        println!("{case}: {onset:?}, {steady:?}, {easing:?}, {after:?}");
        // Searches among several paths take room too, and each of 360 flows needs long to learn.
        let (is_hard, offered) = (uplinks > 1 || senders.len() > 12, 10 * rate as usize);
        let [first, later, least] = if is_hard { [5, 20, 450] } else { [20, 200, 1150] };
        assert!(onset[2] < offered / first && steady[2] < offered / later, "{case}");
        assert!(steady[0] > least && easing[2] + after[2] == 0 && after[0] > 300, "{case}");
    }
}

/// The outcomes of payments of 8 kB in the first 10 s on a line of 2 Mbit/s, and in the next 20.
fn few_flows(senders: u64, receivers: u64, queue: u64, rate: u32) -> [[usize; 3]; 2] {
    let members = |isd, count: u64| (10..10 + count).map(|asn| IsdAs::new(isd, asn)).collect();
    let (senders, receivers): (Vec<_>, Vec<_>) = (members(4, senders), members(5, receivers));
    let mut links = vec![(ALICE, BOB, 5)];
    links.extend(senders.iter().map(|&it| (it, ALICE, 1)));
    links.extend(receivers.iter().map(|&it| (BOB, it, 1)));
    let (mut world, mut random) = (warmed(&links), fastrand::Rng::with_seed(1));
    senders.iter().chain(&receivers).for_each(|&it| world.start(it, Default::default()));
    let mut offer = |world: &mut World, seconds: u32| {
        let first = world.messages.len();
        for _ in 0..rate * seconds {
            let [from, to] = [&senders, &receivers].map(|it| it[random.usize(..it.len())]);
            world.send(from, to, 8000);
            world.run(SECOND / rate);
        }
        first..world.messages.len()
    };
    offer(&mut world, 3);
    world.link(1).line = Some(Line { mbit: 2, queue: ms(queue) });
    let phases = [offer(&mut world, 10), offer(&mut world, 20)];
    world.run(6 * SECOND);
    phases.map(|it| tally(&world, it))
}

/// They come to 1.3 times what the line carries, or to 2.6 times.
#[test]
fn few_flows_behind_a_deep_queue_are_told_not_sent() {
    let shapes = [(2, 4, 2500), (8, 1, 2500), (1, 4, 1000), (4, 4, 4000)];
    for ((senders, receivers, queue), rate) in
        shapes.into_iter().flat_map(|it| [(it, 40), (it, 80)])
    {
        let [onset, steady] = few_flows(senders, receivers, queue, rate);
        let case = format!("{senders} to {receivers}, {rate} a second, {queue} ms");
        println!("{case}: {onset:?}, {steady:?}");
        let offered = 10 * rate as usize;
        assert!(
            onset[2] < offered / 10 && steady[2] < 2 * offered / 50 && steady[0] > 250,
            "{case}"
        );
    }
}

#[test]
fn past_capacity_no_outcome_is_unknown() {
    let phases = [few_flows(2, 4, 2500, 80), few_flows(4, 4, 4000, 80)];
    assert!(phases.as_flattened().iter().all(|it| it[2] == 0), "unknown past capacity: {phases:?}");
}

/// Each sender offers 10 payments a second, of which the line carries about 4. Returns what each got
/// through, the least first, and how many are unknown.
fn shares_of_a_full_line(count: u64, queue: u64) -> (Vec<usize>, usize) {
    let senders: Vec<_> = (10..10 + count).map(|asn| IsdAs::new(4, asn)).collect();
    let mut links = vec![(ALICE, BOB, 5)];
    links.extend(senders.iter().map(|&it| (it, ALICE, 1)));
    let (mut world, mut random) = (warmed(&links), fastrand::Rng::with_seed(1));
    for &from in &senders {
        world.start(from, Default::default());
        world.send(from, BOB, 16);
    }
    world.run(SECOND);
    world.link(1).line = Some(Line { mbit: 1, queue: ms(queue) });
    for _ in 0..400 * count {
        world.send(senders[random.usize(..senders.len())], BOB, 1000);
        world.run(SECOND / 10 / count as u32);
    }
    world.run(6 * SECOND);
    assert_eq!(world.strays, 0);
    world.messages.iter().for_each(|it| it.check_outcome().unwrap());
    let later = world.messages.len() - 200 * count as usize..world.messages.len();
    let is_paid = |&it: &usize| outcome(&world, it) == Outcome::Acknowledged;
    let share = |from: &IsdAs| {
        later.clone().filter(is_paid).filter(|&it| world.messages[it].ends[0] == *from).count()
    };
    let mut shares: Vec<_> = senders.iter().map(share).collect();
    shares.sort_unstable();
    (shares, tally(&world, later)[2])
}

const FULL_LINES: [(u64, u64); 3] = [(25, 500), (25, 50), (30, 1000)];

#[test]
fn every_sender_has_a_share_of_a_full_line() {
    for (count, queue) in FULL_LINES {
        let (shares, unknown) = shares_of_a_full_line(count, queue);
        let paid: usize = shares.iter().sum();
        println!("{queue} ms: {shares:?}, {paid} in all, {unknown} unknown");
        assert!(8 * shares[0] * shares.len() > paid && 8 * unknown < paid, "{queue} ms");
    }
}

/// What is left of FO-29.
#[test]
#[should_panic(expected = "uneven shares")]
fn known_issue_no_sender_has_half_of_anothers_share_of_a_full_line() {
    for (count, queue) in FULL_LINES {
        let (shares, _) = shares_of_a_full_line(count, queue);
        assert!(2 * shares[0] > shares[shares.len() - 1], "uneven shares: {shares:?}");
    }
}

/// Alice pays Bob on a sound link, and 24 others behind one that loses or delays.
#[test]
fn trouble_on_one_link_holds_back_no_flow_that_avoids_it() {
    let sound = Fault::default();
    for (fault, line) in [
        (Fault { loss: 0.1, ..sound }, None),
        (Fault { loss: 0.3, ..sound }, None),
        (sound, Some(Line { mbit: 10, queue: ms(20) })),
        (sound, Some(Line { mbit: 10, queue: 2 * SECOND })),
    ] {
        let others: Vec<_> = (10..34).map(|asn| IsdAs::new(1, asn)).collect();
        let mut links = vec![(ALICE, NEAR, 10), (ALICE, BOB, 20), (ALICE, BOB, 25)];
        links.extend(others.iter().map(|&it| (NEAR, it, 1)));
        let (mut world, mut watched) = (warmed(&links), Vec::new());
        others.iter().for_each(|&it| world.start(it, Default::default()));
        for at in 0..12_000 {
            if at == 2000 {
                (world.link(1).faults, world.link(1).line) = ([fault; 2], line);
            } else if at == 10_000 {
                // Nor does it slow that flow's failover.
                world.link(2).faults = [Fault::CUT; 2];
            }
            (at % 20..24).step_by(20).for_each(|it| _ = world.send(ALICE, others[it], 2425));
            watched.extend((at % 10 == 0).then(|| world.send(ALICE, BOB, 2425)));
            world.run(ms(1));
        }
        world.run(6 * SECOND);
        let delays = watched.iter().map(|&it| world.messages[it].delay().unwrap_or(Duration::MAX));
        let worst = [delays.clone().take(990).max(), delays.max()].map(Option::unwrap);
        assert!(worst[0] == ms(20) && worst[1] < ms(150), "{fault:?}, {line:?}: {worst:?}");
    }
}

#[test]
fn a_stall_an_outage_and_a_lossy_link_are_not_taken_for_a_full_line() {
    for (kind, gap) in (0..3).flat_map(|kind| [2, 20, 200].map(|gap| (kind, ms(gap)))) {
        let mut world = warmed(&[(ALICE, BOB, 10)]);
        for trouble in [300, 700, 1500, 700].map(ms) {
            match kind {
                0 => world.stall(BOB, trouble),
                1 => world.link(1).faults = [Fault::CUT; 2],
                _ => world.link(1).faults[0].loss = 0.2,
            }
            stream(&mut world, 2425, gap, trouble);
            world.link(1).faults = Default::default();
            stream(&mut world, 2425, gap, SECOND);
            world.run(ms(20));
            let last = world.messages.last().unwrap().delay();
            assert_eq!(last, Some(ms(10)), "kind {kind}, every {gap:?}, after {trouble:?}");
        }
        assert_all_delivered(&world, 2 * SECOND);
    }
}

#[test]
fn a_lossy_link_with_no_way_round_has_no_payment_refused() {
    let losses = [[0.0, 0.5], [0.3, 0.0], [0.2, 0.2]];
    for (loss, wait) in losses.into_iter().flat_map(|it| [(it, 0), (it, 8)]) {
        let mut world = warmed(&[(ALICE, BOB, 10)]);
        world.link(1).wait = ms(wait);
        stream(&mut world, 2425, ms(1), SECOND);
        world.link(1).faults = loss.map(|loss| Fault { loss, ..Fault::default() });
        stream(&mut world, 2425, ms(1), 5 * SECOND);
        world.run(6 * SECOND);
        let refused = tally(&world, 0..world.messages.len())[1];
        assert_eq!(refused, 0, "with losses of {loss:?}, and batching for {wait} ms");
    }
}

/// Others keep a short queue full, whatever Alice does. Or it is her receipts that such a queue loses.
#[test]
fn payments_are_not_held_for_loss_that_their_resends_mend() {
    for (loss, bulk) in
        [([0.25, 0.0], 0), ([0.0, 0.5], 0), ([0.0, 0.4], 2_000_000), ([0.2, 0.2], 2_000_000)]
    {
        let (mut world, mut payments) = (warmed(&[(ALICE, BOB, 10)]), Vec::new());
        stream(&mut world, 2425, ms(5), SECOND);
        world.link(1).faults = loss.map(|loss| Fault { loss, delay: ms(15), ..Fault::default() });
        for tick in 0..1600 {
            payments.push(world.send(ALICE, BOB, 2425));
            if bulk > 0 && tick % 400 == 0 {
                world.send(ALICE, BOB, bulk);
            }
            world.run(ms(5));
        }
        world.run(6 * SECOND);
        let mut delays = Vec::from_iter(payments.iter().map(|&it| world.messages[it].delay()));
        delays.sort_unstable();
        let (is_none_refused, median) = (delays[0].is_some(), delays[800]);
        assert!(is_none_refused && median < Some(ms(150)), "{loss:?} beside {bulk}: {median:?}");
    }
}

#[test]
fn a_flow_is_back_at_its_rate_soon_after_heavy_loss_has_ended() {
    for latency in [5, 40] {
        let mut world = warmed(&[(ALICE, BOB, latency)]);
        for seconds in [2, 3, 4, 2, 6] {
            world.link(1).faults[0].loss = 0.8;
            stream(&mut world, 1000, ms(20), seconds * SECOND);
            world.link(1).faults = Default::default();
            stream(&mut world, 1000, ms(20), SECOND);
            let first = world.messages.len();
            stream(&mut world, 1000, ms(20), 3 * SECOND);
            world.run(ms(100));
            let worst =
                world.messages[first..].iter().map(|it| it.delay().unwrap_or(Duration::MAX)).max();
            assert!(
                worst < Some(ms(100)),
                "{worst:?} after {seconds} s, on a link of {latency} ms"
            );
        }
    }
}

#[test]
fn a_flow_is_back_soon_after_heavy_loss_on_a_line_that_has_become_longer() {
    let mut world = warmed(&[(ALICE, BOB, 10)]);
    stream(&mut world, 2000, ms(5), 2 * SECOND);
    let longer = Fault { delay: ms(80), ..Fault::default() };
    world.link(1).faults[0] = Fault { loss: 0.75, ..longer };
    stream(&mut world, 2000, ms(5), 7 * SECOND);
    world.link(1).faults[0] = longer;
    stream(&mut world, 2000, ms(5), 3 * SECOND);
    let first = world.messages.len();
    stream(&mut world, 2000, ms(5), 3 * SECOND);
    world.run(6 * SECOND);
    assert_eq!(tally(&world, first..first + 600), [600, 0, 0]);
}

#[test]
fn a_line_that_comes_back_longer_is_not_taken_for_a_queue() {
    for (paths, outage, loss) in [(1, 200, 1.0), (1, 500, 1.0), (4, 1000, 1.0), (4, 2000, 0.5)] {
        let mut world = warmed(&[vec![(NEAR, BOB, 5)], vec![(ALICE, NEAR, 5); paths]].concat());
        stream(&mut world, 2000, ms(5) / 2, 2 * SECOND);
        world.link(1).faults = [Fault { loss, ..Fault::default() }; 2];
        stream(&mut world, 2000, ms(5) / 2, ms(outage));
        world.link(1).faults = [Fault { delay: ms(150), ..Fault::default() }; 2];
        stream(&mut world, 2000, ms(5) / 2, 10 * SECOND);
        let first = world.messages.len();
        stream(&mut world, 2000, ms(5) / 2, 5 * SECOND);
        world.run(6 * SECOND);
        let tally = tally(&world, first..first + 2000);
        assert_eq!(tally, [2000, 0, 0], "{paths} paths lost {loss} for {outage} ms");
    }
}

#[test]
fn a_line_that_comes_back_longer_and_lossy_is_not_taken_for_a_queue() {
    for loss in [0.01, 0.03, 0.05] {
        let mut world = warmed(&[(ALICE, BOB, 10)]);
        stream(&mut world, 2000, ms(10), 2 * SECOND);
        world.link(1).faults = [Fault::CUT; 2];
        stream(&mut world, 2000, ms(10), ms(500));
        world.link(1).faults = [Fault { loss, delay: ms(150), ..Fault::default() }; 2];
        stream(&mut world, 2000, ms(10), 10 * SECOND);
        let first = world.messages.len();
        stream(&mut world, 2000, ms(10), 10 * SECOND);
        world.run(6 * SECOND);
        assert_eq!(tally(&world, first..first + 1000), [1000, 0, 0], "with a loss of {loss}");
    }
}

#[test]
fn a_stall_does_not_hide_that_a_line_has_come_back_longer() {
    let mut world = warmed(&[(ALICE, BOB, 10)]);
    stream(&mut world, 2000, ms(10), 2 * SECOND);
    world.link(1).faults = [Fault::CUT; 2];
    stream(&mut world, 2000, ms(10), ms(500));
    world.link(1).faults = [Fault { delay: ms(300), ..Fault::default() }; 2];
    world.stall(BOB, 3 * SECOND);
    stream(&mut world, 2000, ms(10), 15 * SECOND);
    let first = world.messages.len();
    stream(&mut world, 2000, ms(10), 5 * SECOND);
    world.run(6 * SECOND);
    assert_eq!(tally(&world, first..first + 500), [500, 0, 0]);
}

#[test]
fn a_flow_whose_messages_are_all_refused_still_finds_out_that_the_loss_has_ended() {
    let mut world = warmed(&[(ALICE, BOB, 10)]);
    let offer = |world: &mut World, seconds| {
        let first = world.messages.len();
        for _ in 0..20 * seconds {
            world.send_as(ALICE, BOB, 60_000, |it| it.timeout = 2 * SECOND);
            world.run(ms(50));
        }
        first..world.messages.len()
    };
    let mut later = Vec::new();
    for _ in 0..6 {
        offer(&mut world, 2);
        world.link(1).faults[0].loss = 0.85;
        offer(&mut world, 8);
        world.link(1).faults = Default::default();
        offer(&mut world, 3);
        later.push(offer(&mut world, 2));
    }
    world.run(3 * SECOND);
    later.into_iter().for_each(|it| assert_eq!(tally(&world, it), [40, 0, 0]));
}

/// So many `senders` offer a hundred receivers twice what a router carries, which queues for seconds. They
/// may have a `detour` to it. Returns the tallies of 10 s, of 10 s more, and of 6 and 2 s at half its capacity.
fn deep_queue(senders: u64, queue: Duration, detour: bool) -> (World, [[usize; 3]; 4]) {
    let members = |isd, count: u64| (10..10 + count).map(|asn| IsdAs::new(isd, asn)).collect();
    let (senders, receivers): (Vec<_>, Vec<_>) = (members(4, senders), members(5, 100));
    let mut links = vec![(ALICE, BOB, 20)];
    links.extend(senders.repeat(2).into_iter().map(|it| (it, ALICE, 1)));
    links.extend(receivers.iter().map(|&it| (BOB, it, 1)));
    links.extend(detour.then_some((ALICE, FAR, 20)));
    links.extend(detour.then_some((senders[0], FAR, 20)));
    let (mut world, mut random) = (warmed(&links), fastrand::Rng::with_seed(1));
    senders.iter().chain(&receivers).for_each(|&it| world.start(it, Default::default()));
    for &from in &senders {
        receivers.iter().for_each(|&to| _ = world.send(from, to, 16));
    }
    world.run(SECOND);
    world.link(1).capacity = Some((ms(1) / 4, queue));
    let mut offer = |each_ms: u32, seconds: u32| {
        let first = world.messages.len();
        for _ in 0..1000 * seconds {
            for _ in 0..each_ms {
                let [from, to] = [&senders, &receivers].map(|it| it[random.usize(..it.len())]);
                world.send(from, to, 256);
            }
            world.run(ms(1));
        }
        first..world.messages.len()
    };
    let phases = [offer(4, 10), offer(4, 10), offer(1, 6), offer(1, 2)];
    world.run(6 * SECOND);
    let tallies = phases.map(|it| tally(&world, it));
    println!("{} senders, {queue:?}: {tallies:?}", senders.len());
    (world, tallies)
}

fn assert_deep_queue_is_survived(senders: u64, queue: Duration) {
    let all @ [_, steady, _, after] = deep_queue(senders, queue, false).1;
    assert!(steady[0] > 10_000 && steady[2] < 400 && after[0] > 1500, "it has collapsed: {all:?}");
}

#[test]
fn sparse_flows_through_a_deep_queue_are_told_not_sent() {
    [SECOND, 3 * SECOND].into_iter().for_each(|queue| assert_deep_queue_is_survived(6, queue));
}

#[test]
fn the_probes_of_very_many_silent_peers_do_not_keep_a_queue_full() {
    let all @ [_, steady, _, after] = deep_queue(20, 3 * SECOND, false).1;
    assert!(steady[0] > 4000 && steady[2] < 40 && after[0] > 500, "{all:?}");
}

#[test]
fn a_swamped_host_sends_little_into_a_deep_queue_and_little_on_detours() {
    let (world, [onset, ..]) = deep_queue(6, 3 * SECOND, true);
    let paths = world.messages.iter().flat_map(|it| &it.packets).map(|it| it.1.hops());
    let detours = paths.filter(|hops| hops[1].isd_as == FAR).count();
    println!("{detours} detours");
    assert!(onset[2] < 1500 && detours < 1200, "{onset:?}, and {detours} detours");
}

#[test]
fn very_many_sparse_flows_through_a_deep_queue_are_told_not_sent() {
    assert_deep_queue_is_survived(20, 3 * SECOND);
}
