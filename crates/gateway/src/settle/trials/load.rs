//! Both state machines before an application with few workers, which is offered more than it can book.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use tessa_clock::Mono;

use super::books::Asked;
use super::clients::{Client, order};
use super::world::{NODES, World};
use crate::group::trials::run_all;
use crate::settle::{Key, Order, State};

/// They take requests in the order of arrival, and finish each even if nobody waits for it.
pub struct Workers {
    pub free_at: Vec<Mono>,
    /// How long one takes, by a random number below 1 and by its sender. Zero needs no worker.
    pub service: fn(f64, usize) -> f64,
}

impl Workers {
    /// How long a request that comes `now` takes.
    pub fn take(&mut self, now: Mono, random: f64, sender: usize) -> Duration {
        let service = Duration::from_secs_f64((self.service)(random, sender));
        if service.is_zero() {
            return service;
        }
        let first = self.free_at.iter_mut().min().unwrap();
        *first = now.max(*first) + service;
        *first - now
    }
}

/// How many workers it has, and their `service`.
type Application = (usize, fn(f64, usize) -> f64);

/// One member's payments.
struct Flow {
    rate: f64,
    timeout: f64,
    /// After every 10 s it pauses for so long.
    lull: f64,
    /// So many more come at once, as the judged time begins.
    batch: usize,
}

#[derive(Debug, Default, PartialEq)]
struct Ends {
    in_time: usize,
    /// Acknowledged after the deadline, while the request still waited.
    late: usize,
    not_sent: usize,
    unknown: usize,
}

/// Offers the flows for the `seconds`, and counts by flow how those ended that began within them.
fn run(
    application: Application,
    flows: &[Flow],
    seconds: Range<f64>,
    stall: Option<Range<f64>>,
) -> Vec<Ends> {
    run_seed(1, application, flows, seconds, stall)
}

fn run_seed(
    seed: u64,
    (workers, service): Application,
    flows: &[Flow],
    seconds: Range<f64>,
    stall: Option<Range<f64>>,
) -> Vec<Ends> {
    let (mut world, time) =
        (World::new(seed, false, Duration::from_secs(86_400)), Duration::from_secs_f64);
    world.senders[1].address.isd_as = "1-3".parse().unwrap();
    world.workers = Some(Workers { free_at: vec![Mono::START; workers], service });
    (0..NODES).try_for_each(|at| world.start(at)).unwrap();
    let mut judged = BTreeMap::new();
    for (at, &Flow { rate, timeout, lull, batch }) in flows.iter().enumerate() {
        for n in 0..(rate * seconds.end) as usize + batch {
            let (payment, begins) = ((n, at), (n as f64 + world.rng.f64()) / rate);
            let paused = begins + lull * (begins / 10.0).floor();
            let begins = if begins < seconds.end { paused } else { seconds.start };
            let ends = Mono::START + time(begins + timeout);
            judged.extend(seconds.contains(&begins).then_some((payment, ends)));
            world.clients.insert(payment, Client::default());
            world.after(time(begins), move |world| {
                let (key, to) = (Key::sent(&n.to_string()), vec![world.receivers[0].address]);
                let order = order(key, to, Bytes::new());
                let (who, until) = ((payment, Asked::Post(None)), ends + time(2.0));
                world.send(at, |sender, now| sender.offer(who, order, ends, until, now));
            });
        }
    }
    if let Some(Range { start, end }) = stall {
        let until = Mono::START + time(end);
        world.after(time(start), move |world| world.workers.as_mut().unwrap().free_at.fill(until));
    }
    world.run_for(time(seconds.end + 65.0));
    world.books.judge().unwrap();
    let mut all: Vec<_> = flows.iter().map(|_| Ends::default()).collect();
    for (payment, deadline) in judged {
        let (client, ends) = (&world.clients[&payment], &mut all[payment.1]);
        *match client.last.clone().unwrap().unwrap().state {
            State::Bound => &mut ends.unknown,
            State::Void => &mut ends.not_sent,
            _ if client.told_at > deadline => &mut ends.late,
            _ => &mut ends.in_time,
        } += 1;
    }
    println!("ends: {all:?}");
    all
}

fn usual(rate: f64) -> Flow {
    Flow { rate, timeout: 5.0, lull: 0.0, batch: 0 }
}

#[test]
fn an_overloaded_application_is_kept_busy_and_leaves_nothing_unknown() {
    let ends = &run((4, |_, _| 0.1), &[usual(60.0)], 0.0..30.0, None)[0];
    assert!(ends.in_time >= 40 * 30 && (ends.late, ends.unknown) == (0, 0), "{ends:?}");
}

#[test]
fn so_is_one_whose_answers_take_very_different_times() {
    let uneven = |random, _| if random < 0.8 { 0.005 } else { 0.48 };
    let ends = &run((4, uneven), &[usual(60.0)], 0.0..30.0, None)[0];
    assert!(ends.in_time >= 36 * 30 && ends.late < 20 && ends.unknown == 0, "{ends:?}");
}

#[test]
fn one_members_quick_answers_vouch_for_no_batch_of_another() {
    let service = |_, sender| if sender == 0 { 1.0 } else { 0.0 };
    let flows = [Flow { batch: 100, ..usual(0.01) }, usual(50.0)];
    let ends = run((2, service), &flows, 4.0..20.0, None);
    assert!(ends[0].in_time >= 8 && ends[0].unknown <= 5, "{ends:?}");
    assert_eq!(ends[1], Ends { in_time: 50 * 16, ..Ends::default() });
}

#[test]
fn one_with_many_workers_gets_a_members_whole_share() {
    let ends = &run((1000, |_, _| 0.5), &[usual(800.0)], 0.0..10.0, None)[0];
    assert!(ends.in_time >= 480 * 10 && ends.unknown == 0, "{ends:?}");
}

#[test]
fn a_slow_one_with_workers_to_spare_gets_all_from_the_start() {
    let ends = &run((1000, |_, _| 1.0), &[usual(50.0)], 0.0..20.0, None)[0];
    assert_eq!(ends, &Ends { in_time: 50 * 20, ..Ends::default() });
}

/// Until its first answers it looks like one with few workers, and a payment cannot wait for those.
#[test]
fn one_that_takes_much_of_the_timeout_gets_all_once_it_has_shown_its_workers() {
    let services: [fn(_, _) -> _; 2] = [|_, _| 3.0, |random, _| 1.0 + 2.0 * random];
    for (service, shown_by) in services.into_iter().zip([40.0, 10.0]) {
        let first = &run((1000, service), &[usual(50.0)], 0.0..shown_by, None)[0];
        assert_eq!(first.unknown, 0, "{first:?}");
        let ends = &run((1000, service), &[usual(50.0)], shown_by..shown_by + 20.0, None)[0];
        assert_eq!(ends, &Ends { in_time: 50 * 20, ..Ends::default() });
        let patient = [Flow { timeout: 15.0, ..usual(50.0) }];
        let ends = &run((1000, service), &patient, 0.0..20.0, None)[0];
        assert_eq!(ends, &Ends { in_time: 50 * 20, ..Ends::default() });
    }
}

#[test]
fn so_does_one_that_takes_four_fifths_of_it() {
    for seed in 1..=12 {
        let ends = &run_seed(seed, (1000, |_, _| 4.0), &[usual(10.0)], 32.0..52.0, None)[0];
        assert_eq!(ends, &Ends { in_time: 10 * 20, ..Ends::default() }, "seed {seed}");
    }
}

#[test]
fn idle_workers_get_a_steady_load_however_much_of_the_timeout_they_take() {
    let services: [fn(_, _) -> _; 4] =
        [|_, _| 4.2, |_, _| 4.5, |_, _| 4.7, |random, _| 4.3 + 0.3 * random];
    run_all(4, |seed| {
        let service = services[seed as usize % services.len()];
        for (rate, shown_by) in [(10, 50.0), (25, 140.0)] {
            let (flow, judged) = (usual(rate as f64), shown_by..shown_by + 20.0);
            let ends = &run_seed(seed, (1000, service), &[flow], judged, None)[0];
            assert_eq!(ends.in_time + ends.late, rate * 20, "{ends:?}");
        }
        Ok(BTreeSet::<()>::new())
    });
}

#[test]
fn an_overloaded_application_that_answers_late_is_not_handed_as_many_again() {
    let exponential: Application = (16, |random, _| -(1.0 - random).ln());
    for (application, rate, most) in [(exponential, 30.0, 0.04), ((12, |_, _| 4.5), 10.0, 0.02)] {
        let each = |seed| run_seed(seed, application, &[usual(rate)], 0.0..80.0, None)[0].unknown;
        let unknown: usize = (1..=3).map(each).sum();
        assert!(unknown as f64 <= most * rate * 3.0 * 80.0, "{unknown} are unknown");
    }
}

#[test]
fn and_all_of_a_batch_after_a_trickle() {
    let services: [fn(_, _) -> _; 4] = [|_, _| 0.1, |_, _| 0.3, |_, _| 0.45, |_, _| 1.0];
    for service in services {
        let ends = &run((1000, service), &[Flow { batch: 200, ..usual(1.0) }], 20.0..21.0, None)[0];
        assert_eq!(ends, &Ends { in_time: 201, ..Ends::default() });
    }
}

#[test]
fn a_burst_does_not_swamp_one_that_has_never_answered() {
    let ends = &run((1, |_, _| 0.1), &[usual(4000.0)], 0.0..0.05, None)[0];
    assert!(ends.in_time >= 35 && (ends.late, ends.unknown) == (0, 0), "{ends:?}");
}

#[test]
fn nor_does_a_first_batch_swamp_a_slow_one() {
    for (workers, start) in [(1, 0.0), (2, 0.0), (2, 20.0), (10, 20.0)] {
        let batch = [Flow { batch: 250, ..usual(0.3) }];
        let ends = &run((workers, |_, _| 1.0), &batch, start..start + 0.1, None)[0];
        assert!(ends.in_time >= 2 * workers && ends.unknown <= 5, "{ends:?}");
    }
}

#[test]
fn nor_one_that_takes_two_fifths_of_the_timeout() {
    let ends = &run((4, |_, _| 2.0), &[Flow { batch: 250, ..usual(0.3) }], 20.0..20.1, None)[0];
    assert!(ends.unknown <= 5, "{ends:?}");
}

#[test]
fn nor_one_that_takes_over_half_of_the_timeout() {
    let ends = &run((4, |_, _| 3.0), &[Flow { batch: 250, ..usual(0.3) }], 20.0..20.1, None)[0];
    assert!(ends.unknown <= 5, "{ends:?}");
}

#[test]
fn whatever_its_workers_and_times_a_batch_leaves_no_more_unknown_than_the_first_window() {
    let services: [fn(_, _) -> _; 5] =
        [|_, _| 1.0, |_, _| 2.0, |_, _| 1000.0, |random, _| 0.5 + random, |random, _| 1.5 + random];
    for (at, service) in services.into_iter().enumerate() {
        for (workers, start) in [(2, 20.0), (4, 0.0), (4, 20.0), (16, 20.0), (30, 0.0)] {
            let batch = [Flow { batch: 250, ..usual(0.3) }];
            let ends = &run((workers, service), &batch, start..start + 0.1, None)[0];
            assert!(ends.unknown <= 10, "{workers} workers, service {at}: {ends:?}");
        }
    }
}

#[test]
fn a_tenth_that_takes_several_timeouts_has_no_other_refused() {
    let screening = |random, _| if random < 0.9 { 0.002 } else { 3.0 };
    let flow = [Flow { lull: 5.0, timeout: 1.0, ..usual(100.0) }];
    let ends = &run((1000, screening), &flow, 0.0..40.0, None)[0];
    assert_eq!(ends.not_sent, 0, "{ends:?}");
}

#[test]
fn nor_has_a_third_that_takes_several_timeouts() {
    let screening = |random, _| if random < 0.67 { 0.002 } else { 3.0 };
    let flow = [Flow { lull: 5.0, timeout: 1.0, ..usual(100.0) }];
    for seed in 1..=8 {
        let ends = &run_seed(seed, (1000, screening), &flow, 0.0..40.0, None)[0];
        assert_eq!(ends.not_sent, 0, "seed {seed}: some are refused beside idle workers");
    }
}

#[test]
fn a_slow_one_with_few_workers_is_soon_found_out() {
    let ends = &run((4, |_, _| 1.0), &[usual(8.0)], 20.0..120.0, None)[0];
    assert!(ends.in_time >= 360 && ends.late <= 20 && ends.unknown == 0, "{ends:?}");
}

#[test]
fn one_that_has_a_single_slow_worker_is_seldom_late() {
    let ends = &run((1, |_, _| 3.0), &[usual(2.0)], 30.0..330.0, None)[0];
    assert!(ends.in_time >= 60 && ends.late + ends.unknown <= 25, "{ends:?}");
}

#[test]
fn all_is_in_time_again_soon_after_a_stall() {
    let ends = &run((4, |_, _| 0.02), &[usual(140.0)], 14.0..20.0, Some(2.0..10.0))[0];
    assert_eq!(ends, &Ends { in_time: 140 * 6, ..Ends::default() });
}

#[test]
fn so_it_is_with_a_slow_application() {
    let ends = &run((1000, |_, _| 2.0), &[usual(50.0)], 25.0..35.0, Some(5.0..13.0))[0];
    assert_eq!(ends, &Ends { in_time: 50 * 10, ..Ends::default() });
}

#[test]
fn slow_answers_that_end_last_do_not_speak_for_the_quick_ones() {
    let screening = |random, _| if random < 0.9 { 0.002 } else { 8.0 };
    let ends = &run((1000, screening), &[Flow { lull: 8.0, ..usual(50.0) }], 0.0..64.0, None)[0];
    assert_eq!(ends.not_sent, 0, "{ends:?}");
}

#[test]
fn nor_do_those_that_skip_the_queue_speak_for_the_others() {
    let checking = |random, _| if random < 0.2 { 0.0 } else { 0.1 };
    let ends = &run((4, checking), &[usual(80.0)], 0.0..30.0, None)[0];
    assert!(ends.in_time >= 45 * 30 && ends.unknown == 0, "{ends:?}");
}

#[test]
fn not_even_if_most_skip_it() {
    let checking = |random, _| if random < 0.8 { 0.0 } else { 0.1 };
    let ends = &run((1, checking), &[usual(100.0)], 0.0..30.0, None)[0];
    assert!(ends.in_time >= 45 * 30 && ends.unknown == 0, "{ends:?}");
}

#[test]
fn a_flood_with_long_timeouts_leaves_another_member_its_share() {
    let flows = [Flow { timeout: 60.0, ..usual(20.0) }, usual(0.5)];
    let ends = &run((1, |_, _| 0.1), &flows, 0.0..40.0, None)[1];
    assert_eq!(ends, &Ends { in_time: 20, ..Ends::default() });
}

#[test]
fn so_do_payments_on_which_the_application_hangs() {
    let hanging = |_, sender| if sender == 0 { 50.0 } else { 0.01 };
    let ends = &run((1000, hanging), &[usual(20.0), usual(5.0)], 0.0..80.0, None)[1];
    assert_eq!(ends, &Ends { in_time: 5 * 80, ..Ends::default() });
}

#[test]
fn an_offer_to_an_instance_that_crashes_soon_settles_at_another() {
    for crashes in [true, false] {
        let time = Duration::from_secs;
        let mut world = World::new(1, true, time(86_400));
        world.workers = Some(Workers { free_at: vec![Mono::START; 2], service: |_, _| 3.0 });
        (0..NODES).try_for_each(|at| world.start(at)).unwrap();
        world.clients.insert((0, 0), Client::default());
        let (key, to) = (Key::sent("0"), world.receivers.iter().map(|it| it.address).collect());
        let order = order(key, to, Bytes::new());
        let (who, ends) = (((0, 0), Asked::Post(None)), Mono::START + time(60));
        world.send(0, |sender, now| sender.offer(who, order, ends, ends, now));
        world.run_for(time(1));
        if crashes {
            world.receivers[0].crash(world.now, None, false);
        }
        world.run_for(time(5));
        let told = world.clients[&(0, 0)].last.clone().expect("it has settled");
        let workers = world.workers.unwrap().free_at;
        let posts = workers.iter().filter(|&&at| at > Mono::START).count();
        assert_eq!((told.unwrap().state.is_verdict(), posts), (true, 1 + usize::from(crashes)));
    }
}

#[test]
fn a_try_that_waits_behind_an_unknown_one_keeps_no_body_past_its_time() {
    let (mut world, time) =
        (World::new(1, false, Duration::from_secs(86_400)), Duration::from_secs);
    world.workers = Some(Workers { free_at: vec![Mono::START], service: |_, _| 1000.0 });
    (0..NODES).try_for_each(|at| world.start(at)).unwrap();
    world.clients.insert((0, 0), Client::default());
    let bodies = [(); 2].map(|()| Bytes::from(vec![1]));
    for body in &bodies {
        let (key, to) = (Key::sent("0"), vec![world.receivers[0].address]);
        world.send(0, |sender, now| {
            let deadline = Some(now.wall + time(5));
            let order = Order { deadline, ..order(key, to, body.clone()) };
            sender.offer(((0, 0), Asked::Post(deadline)), order, now.mono + time(5), now.mono, now);
        });
        world.run_for(time(10));
    }
    assert!(bodies[1].is_unique());
}
