//! Stored messages, order and priority: what every trial checks of them, and trials of their own.

use std::ops::Range;
use std::time::Duration;

use tessa_clock::Mono;

use super::WEEK;
use super::books::{Asked, Payment};
use super::clients::Client;
use super::load::Workers;
use super::world::{NODES, World};
use crate::log::Disk;
use crate::settle::{Arbiter, Book, Key, Record, State};

const SECOND: Duration = Duration::from_secs(1);
const HOUR: Duration = Duration::from_secs(3600);
/// The least that a log may keep keys for.
const KEEP: Duration = Duration::from_secs(600);

/// A message that was stored for days, and has no reason not to have arrived.
pub fn undelivered(world: &World, forgets: bool) -> Option<String> {
    world.clients.iter().find_map(|(&payment, client)| {
        // Another gateway's void of the same key holds for both.
        let is_alone = !world.clients.contains_key(&(payment.0, 1 - payment.1));
        let is_due = client.is_promised && !client.has_voided && is_alone;
        (is_due && client.log == world.senders[payment.1].log_id()).then_some(())?;
        let Some(record) = world.record(payment) else { return Some(format!("lost: {payment:?}")) };
        let is_gone = |id| world.receivers.iter().all(|node| node.log_id() != Some(id));
        let is_excused = match (record.state, record.bound, record.awaited()) {
            (State::Bound, Some((_, Arbiter::Log(id))), _) => is_gone(id) || forgets,
            (State::Bound, Some((_, Arbiter::Nobody)), _) => world.has_old_peer,
            (State::Bound, None, _) if super::cannot_be_swept(world, payment, &record, forgets) => {
                true
            }
            (State::Bound, None, Some(_)) => {
                world.record(world.books.leads[&payment]).is_none_or(|it| it.state == State::Bound)
            }
            (State::Void, ..) if client.is_settled => true,
            (State::Void, _, Some(_)) => record.reason.as_ref()?.starts_with("it follows"),
            (state, ..) => state.is_verdict(),
        };
        (!is_excused).then(|| format!("not delivered: {record:?}"))
    })
}

/// A file of bodies, once every key has been voided.
pub fn left_over(world: &World) -> Option<String> {
    let mut names = world.senders.iter().flat_map(|node| node.disk.list().unwrap());
    names.find(|name| name.ends_with(".outbox")).map(|name| format!("{name} is left over"))
}

impl World {
    pub fn record(&self, (key, at): Payment) -> Option<Record> {
        let book = Book(self.senders[at].process.as_ref()?.log.clone());
        Some(book.get(&Key::sent(&key.to_string())).unwrap()?.0)
    }

    /// One with no faults, whose application takes everything.
    pub fn calm(workers: usize, service: fn(f64, usize) -> f64) -> World {
        let mut world = World::new(1, false, KEEP);
        (world.senders[0].keep, world.rejects) = (KEEP, false);
        world.workers = Some(Workers { free_at: vec![Mono::START; workers], service });
        (0..NODES).try_for_each(|at| world.start(at)).unwrap();
        [0, 2].into_iter().for_each(|at| super::keep_house(&mut world, at));
        world
    }

    pub fn store(&mut self, keys: Range<usize>, time: Duration, is_bulk: bool) {
        let (deadline, to) = (self.senders[0].now(self.now).wall + time, self.receivers[0].address);
        for key in keys {
            let client = self.clients.entry((key, 0)).or_default();
            (client.to, client.is_bulk, client.storing) = (vec![to], is_bulk, vec![deadline]);
            self.request((key, 0), Asked::Post(Some(deadline)), Duration::ZERO);
        }
    }

    pub fn restart_sender(&mut self) {
        self.senders[0].crash(self.now, None, true);
        self.start(0).unwrap();
    }

    pub fn count(&self, keys: Range<usize>, state: State) -> usize {
        self.books.judge().unwrap();
        keys.filter(|&key| self.record((key, 0)).is_some_and(|it| it.state == state)).count()
    }

    /// How long the second slowest of 100 payments takes, which are made over 20 s.
    fn time_urgent(&mut self, first: usize) -> Duration {
        let pay = |key: usize| {
            let (to, began) = (vec![self.receivers[0].address], self.now);
            self.clients.insert((key, 0), Client::default());
            let order = super::clients::order(Key::sent(&key.to_string()), to, Default::default());
            let (who, ends) = (((key, 0), Asked::Post(None)), began + 5 * SECOND);
            self.send(0, |sender, now| sender.offer(who, order, ends, ends, now));
            self.run_for(SECOND / 5);
            (key, began)
        };
        let all: Vec<_> = (first..first + 100).map(pay).collect();
        self.run_for(5 * SECOND);
        assert_eq!(self.count(first..first + 100, State::Acknowledged), 100);
        let mut times: Vec<_> =
            all.iter().map(|&(key, began)| self.clients[&(key, 0)].told_at - began).collect();
        times.sort();
        times[98]
    }
}

#[test]
fn an_outage_costs_a_few_calls_and_no_record_and_its_end_brings_no_storm() {
    let mut world = World::calm(1000, |_, _| 0.05);
    world.receivers[0].crash(world.now, None, true);
    world.store(0..2000, WEEK, true);
    world.run_for(SECOND);
    world.restart_sender();
    let records = |world: &World| world.senders[0].process.as_ref().unwrap().log.last();
    world.run_for(600 * SECOND);
    assert!(world.calls < 600 && records(&world) == 2000, "{} calls", world.calls);
    world.request((0, 0), Asked::Delete, SECOND);
    world.start(2).unwrap();
    while world.count(1..50, State::Bound) == 49 {
        world.calls = 0;
        world.run_for(SECOND / 10);
    }
    assert!(world.calls < 10, "{} calls at once", world.calls);
    world.run_for(60 * SECOND);
    assert_eq!(world.count(1..2000, State::Acknowledged), 1999);
    assert_eq!((world.count(0..1, State::Void), left_over(&world)), (1, None));
    assert!(world.calls < 2020, "{} calls", world.calls);
}

/// The receiver forgets the first, which is in doubt. The sender forgets the second, which the third follows.
#[test]
fn what_either_log_forgets_in_a_long_outage_is_neither_booked_again_nor_waited_for() {
    let mut world = World::calm(10, |_, _| 0.5);
    world.store(1..2, 10 * SECOND, false);
    world.run_for(2 * SECOND);
    // The receiver hears only of the first deadline.
    world.store(0..1, 100 * SECOND, false);
    world.run_for(SECOND / 4);
    world.store(0..1, WEEK, false);
    while world.books.look_up((0, 0)) == State::Void {
        world.run_for(SECOND / 10_000);
    }
    world.senders[0].crash(world.now, None, true);
    world.run_for(HOUR);
    world.receivers[0].crash(world.now, None, true);
    world.start(0).unwrap();
    world.books.leads.insert((2, 0), (1, 0));
    world.store(2..3, WEEK, false);
    world.run_for(HOUR);
    assert_eq!(world.record((1, 0)), None);
    world.senders[0].epoch += WEEK - 3 * HOUR;
    world.restart_sender();
    world.start(2).unwrap();
    world.run_for(60 * SECOND);
    assert_eq!((world.count(0..1, State::Bound), world.count(2..3, State::Acknowledged)), (1, 1));
    assert!(
        world.seen.contains("word Forgotten") && world.record((0, 0)).unwrap().kept().is_some()
    );
}

#[test]
fn a_paid_key_is_remembered_until_the_later_deadline_of_a_repeat() {
    let mut world = World::calm(10, |_, _| 0.01);
    for (lasts, pause) in [(100 * SECOND, 2 * SECOND), (24 * HOUR, HOUR), (23 * HOUR, 5 * SECOND)] {
        world.store(0..1, lasts, false);
        world.run_for(pause);
        assert_eq!(world.count(0..1, State::Acknowledged), 1);
    }
}

#[test]
fn a_message_is_stored_until_its_deadline_however_far_off_and_a_later_one_prolongs_it() {
    let (mut world, month) = (World::calm(10, |_, _| 0.01), 30 * 24 * HOUR);
    world.receivers[0].crash(world.now, None, true);
    world.store(0..2, 100 * SECOND, false);
    world.store(1..2, month, false);
    world.run_for(101 * SECOND);
    assert_eq!((world.count(0..1, State::Void), world.count(1..2, State::Bound)), (1, 1));
    world.senders[0].epoch += month - 200 * SECOND;
    world.restart_sender();
    world.run_for(90 * SECOND);
    assert_eq!(world.count(1..2, State::Bound), 1);
    world.run_for(12 * SECOND);
    assert_eq!((world.record((1, 0)).unwrap().kept(), left_over(&world)), (None, None));
    // It has outlasted a restart, so only its receiver can say that it was not sent.
    world.start(2).unwrap();
    world.run_for(10 * SECOND);
    assert_eq!(world.count(1..2, State::Void), 1);
}

#[test]
fn a_clock_that_is_ahead_for_a_while_holds_stored_messages_up_and_ends_none() {
    for is_in_doubt in [false, true] {
        let mut world = World::new(1, true, KEEP);
        (world.defers, world.rejects) = (|_, _| true, false);
        world.unreachable = (!is_in_doubt).then_some(0);
        [0, 2].into_iter().try_for_each(|at| world.start(at)).unwrap();
        world.store(0..20, HOUR, false);
        world.run_for(10 * SECOND);
        world.senders[0].epoch += 2 * HOUR;
        world.run_for(100 * SECOND);
        (world.defers, world.unreachable) = (|_, _| false, None);
        world.run_for(100 * SECOND);
        assert_eq!(world.count(0..20, State::Bound), 20);
        world.senders[0].epoch = world.senders[0].epoch - 2 * HOUR;
        world.run_for(30 * SECOND);
        assert_eq!(world.count(0..20, State::Acknowledged), 20);
    }
}

#[test]
fn nor_does_a_start_with_such_a_clock() {
    for is_in_doubt in [false, true] {
        let mut world = World::new(1, true, KEEP);
        (world.defers, world.rejects) = (|_, _| true, false);
        world.unreachable = (!is_in_doubt).then_some(0);
        [0, 2].into_iter().try_for_each(|at| world.start(at)).unwrap();
        world.store(0..20, HOUR, false);
        world.store(20..21, 90 * SECOND, false);
        world.run_for(10 * SECOND);
        world.senders[0].epoch += 2 * HOUR;
        (world.confirms_clocks, world.defers, world.unreachable) = (false, |_, _| false, None);
        world.restart_sender();
        world.run_for(100 * SECOND);
        assert_eq!((world.count(0..20, State::Void), world.count(20..21, State::Void)), (0, 1));
        world.senders[0].epoch = world.senders[0].epoch - 2 * HOUR;
        world.run_for(30 * SECOND);
        assert_eq!(world.count(0..20, State::Acknowledged), 20);
    }
}

/// XG-7. Such a record says that its offering ends after a week.
#[test]
fn a_message_that_4f7809c1_has_stored_for_a_month_outlasts_a_week() {
    let mut world = World::calm(10, |_, _| 0.01);
    world.unreachable = Some(0);
    world.store(0..1, 4 * WEEK, false);
    world.run_for(SECOND);
    let log = world.senders[0].process.as_ref().unwrap().log.clone();
    let (mut entry, _) = log.open_entries().remove(0);
    let mut bytes = entry.record.to_vec();
    let at = bytes.windows(8).position(|it| it == [255; 8]).unwrap();
    let ends = world.senders[0].now(world.now).wall + WEEK;
    bytes[at..at + 8].copy_from_slice(&ends.0.to_be_bytes());
    entry.record = bytes.into();
    log.put(entry);
    world.senders[0].sync(world.now);
    world.senders[0].epoch += 2 * WEEK;
    world.unreachable = None;
    world.restart_sender();
    world.run_for(10 * SECOND);
    assert_eq!(world.count(0..1, State::Acknowledged), 1);
}

#[test]
fn a_chain_that_is_posted_backwards_keeps_its_order_through_crashes_and_ends_where_it_is_cut() {
    let mut world = World::calm(10, |_, _| 0.01);
    world.books.leads.extend((1..200).map(|key| ((key, 0), (key - 1, 0))));
    (0..200).rev().for_each(|key| world.store(key..key + 1, HOUR, key % 3 == 0));
    world.request((150, 0), Asked::Delete, SECOND);
    for _ in 0..60 {
        world.run_for(SECOND);
        world.restart_sender();
    }
    assert_eq!(world.count(0..150, State::Acknowledged), 150);
    assert_eq!(world.count(150..200, State::Void), 50);
}

#[test]
fn a_body_that_is_damaged_or_gone_is_not_sent() {
    let mut world = World::calm(10, |_, _| 0.01);
    world.receivers[0].crash(world.now, None, true);
    world.store(0..40, HOUR, false);
    let disk = &world.senders[0].disk;
    disk.remove("0000000001.outbox").unwrap();
    disk.open("0000000002.outbox", crate::log::disk::Access::Write)
        .unwrap()
        .write(0, &[255])
        .unwrap();
    world.start(2).unwrap();
    world.run_for(20 * SECOND);
    assert_eq!(
        (world.count(0..14, State::Void), world.count(14..40, State::Acknowledged)),
        (14, 26)
    );
    assert!(world.record((13, 0)).unwrap().reason.unwrap().contains("damaged"));
    let mut snapshot = tessa_ops::Snapshot::default();
    world.outboxes[0].as_ref().unwrap().bodies.report(&mut snapshot);
    assert!(snapshot.alarms()[0].contains(".outbox is damaged or gone"));
}

#[test]
fn bulk_keeps_an_application_busy_and_at_most_doubles_the_time_of_other_payments() {
    let cases: [(_, fn(_, _) -> _, _); 4] = [
        (4, |_, _| 0.1, 40),
        (32, |_, _| 0.3, 106),
        (16, |random, _| 0.4 * random, 80),
        (16, |random, _| if random < 0.8 { 0.005 } else { 0.48 }, 160),
    ];
    for (workers, service, capacity) in cases {
        let mut world = World::calm(workers, service);
        let idle = world.time_urgent(10_000);
        world.store(0..3000, HOUR, true);
        let (busy, done) = (world.time_urgent(20_000), world.count(0..3000, State::Acknowledged));
        println!("{workers} workers: {idle:?} idle, {busy:?} beside {} a second", done / 25);
        assert!(busy <= 2 * idle && done >= 25 * capacity / 2);
    }
}

#[test]
fn messages_that_the_application_puts_off_hold_no_other_up_and_are_offered_ever_less() {
    for has_ledger in [false, true] {
        let mut world = World::calm(10, |_, _| 0.01);
        (world.has_ledger, world.receivers[0].process) = (has_ledger, None);
        world.start(2).unwrap();
        world.defers = |_, key| key < 200;
        world.store(0..200, 24 * HOUR, false);
        world.run_for(60 * SECOND);
        world.store(200..201, HOUR, false);
        world.run_for(2 * SECOND);
        assert_eq!(world.count(200..201, State::Acknowledged), 1);
        world.run_for(900 * SECOND);
        world.calls = 0;
        world.run_for(100 * SECOND);
        assert!(world.calls < 4 * 200, "{} calls", world.calls);
        world.defers = |_, _| false;
        world.run_for(20 * SECOND);
        assert_eq!(world.count(0..200, State::Acknowledged), 200);
    }
}

#[test]
fn after_an_outage_of_the_application_the_oldest_go_first() {
    let mut world = World::calm(10, |_, _| 0.01);
    world.is_application_down = true;
    for key in 0..400 {
        world.store(key..key + 1, HOUR, false);
        world.run_for(SECOND / 1000);
    }
    world.run_for(60 * SECOND);
    world.is_application_down = false;
    while world.count(0..400, State::Acknowledged) < 100 {
        world.run_for(SECOND / 10);
    }
    assert_eq!(world.count(0..30, State::Acknowledged), 30);
}

#[test]
fn one_slow_answer_ends_no_stored_message_early() {
    let mut world = World::calm(10, |_, _| 15.0);
    world.store(0..1, HOUR, false);
    world.run_for(20 * SECOND);
    (world.is_application_down, world.workers) = (true, None);
    world.store(1..20, 80 * SECOND, false);
    world.run_for(60 * SECOND);
    world.is_application_down = false;
    world.run_for(20 * SECOND);
    assert_eq!(world.count(0..20, State::Acknowledged), 20);
}

#[test]
fn a_body_that_takes_minutes_to_cross_its_line_arrives() {
    let mut world = World::calm(10, |_, _| 0.01);
    (world.line_rate, world.body_bytes) = (Some(40_000), Some(4 << 20));
    world.store(0..1, HOUR, false);
    world.run_for(120 * SECOND);
    assert_eq!(world.count(0..1, State::Acknowledged), 1);
}

#[test]
fn so_does_one_on_a_line_that_its_first_rounds_are_too_short_for() {
    for bytes in [1 << 20, 16 << 20] {
        let mut world = World::calm(10, |_, _| 0.01);
        (world.line_rate, world.body_bytes, world.receivers[0].keep) =
            (Some(8000), Some(bytes), 24 * HOUR);
        // This world's offers go on past their deadlines, so their voids must last.
        world.receivers[0].process = None;
        world.start(2).unwrap();
        world.store(0..1, 24 * HOUR, false);
        world.run_for(SECOND * (4 * bytes as u32 / 8000));
        assert_eq!(world.count(0..1, State::Acknowledged), 1);
    }
}

#[test]
fn a_stop_waits_only_a_moment_for_a_stored_message_and_its_client() {
    let mut world = World::calm(10, |_, _| 50.0);
    world.store(0..1, HOUR, false);
    world.run_for(SECOND);
    world.request((0, 0), Asked::Get, 60 * SECOND);
    let began = world.now;
    world.send(0, |sender, now| sender.stop(now));
    world.run_for(3 * SECOND);
    assert!(world.clients[&(0, 0)].told_at > began);
    assert!(world.senders[0].process.as_ref().unwrap().machine.is_quiet(world.now));
    world.restart_sender();
    world.run_for(60 * SECOND);
    assert_eq!(world.count(0..1, State::Acknowledged), 1);
}

#[test]
fn the_void_of_an_earlier_try_ends_no_stored_message() {
    for keeps_log in [true, false] {
        let mut world = World::new(1, true, HOUR);
        (world.defers, world.rejects) = (|_, _| true, false);
        [0, 2].into_iter().try_for_each(|at| world.start(at)).unwrap();
        let first = world.senders[0].now(world.now).wall + HOUR;
        world.clients.entry((0, 0)).or_default().to = vec![world.receivers[0].address];
        let order =
            super::clients::order(Key::sent("0"), vec![world.receivers[0].address], vec![0].into());
        let (who, ends) = (((0, 0), Asked::Post(Some(first))), world.now + 2 * SECOND);
        let order = crate::settle::Order { deadline: Some(first), ..order };
        world.send(0, |sender, now| sender.offer(who, order, ends, ends, now));
        world.run_for(10 * SECOND);
        assert_eq!(world.count(0..1, State::Void), 1);
        if !keeps_log {
            (world.senders[0].process, world.senders[0].disk) =
                (None, crate::log::sim::SimDisk::new(2));
            world.start(0).unwrap();
        }
        world.store(0..1, HOUR - 10 * SECOND + SECOND / 1000, false);
        world.run_for(60 * SECOND);
        world.defers = |_, _| false;
        world.run_for(20 * SECOND);
        assert_eq!(world.count(0..1, State::Acknowledged), 1, "{keeps_log}");
    }
}

/// Two gateways offer one message, two hours apart.
fn assert_booked_once(world: &mut World) {
    let (to, deadline) =
        (vec![world.receivers[0].address], world.senders[0].now(world.now).wall + 3 * HOUR);
    world.store(0..1, 3 * HOUR, false);
    world.run_for(2 * HOUR);
    world.clients.insert((0, 1), Client { to, storing: vec![deadline], ..Client::default() });
    world.request((0, 1), Asked::Post(Some(deadline)), SECOND);
    world.run_for(10 * SECOND);
    let booked = [0, 1].map(|at| world.books.look_up((0, at)));
    assert_eq!(booked, [State::Acknowledged, State::Void]);
}

#[test]
fn a_receiver_remembers_a_key_until_its_deadline_for_another_gateway_that_has_stored_it() {
    let mut world = World::calm(10, |_, _| 0.01);
    assert_booked_once(&mut world);
    world.run_for(3 * HOUR);
    let book = Book(world.receivers[0].process.as_ref().unwrap().log.clone());
    assert_eq!(book.get(&Key::received(world.senders[0].address.isd_as, "0")), Ok(None));
}

#[test]
fn so_it_does_for_payers_that_do_not_tell_the_deadline() {
    let mut world = World::calm(10, |_, _| 0.01);
    world.has_old_payers = true;
    assert_booked_once(&mut world);
}

#[test]
fn a_clock_that_is_set_forward_has_nothing_offered_past_its_deadline() {
    let mut world = World::calm(10, |_, _| 0.01);
    world.unreachable = Some(0);
    world.store(0..1, 200 * SECOND, false);
    world.run_for(SECOND);
    world.senders[0].epoch += 100 * SECOND;
    world.run_for(80 * SECOND);
    world.unreachable = None;
    world.is_application_down = true;
    world.run_for(200 * SECOND);
    assert_eq!(world.offered_until, Mono::START + 100 * SECOND);
    assert_eq!(world.count(0..1, State::Void), 1);
}

#[test]
fn a_fresh_message_is_not_told_that_its_time_is_up() {
    let mut world = World::calm(10, |_, _| 0.01);
    world.store(0..1, HOUR, false);
    world.sync(0);
    let reason = world.clients[&(0, 0)].last.clone().unwrap().unwrap().reason.clone().unwrap();
    assert!(reason.ends_with("it has not answered yet"), "{reason}");
}
