//! Stored messages in a log that was moved or restored.

use std::time::Duration;

use super::books::{Asked, Payment};
use super::world::{NODES, World, at_node};
use super::{KEYS, QUIET, SPAN, keep_house, seeds, strike};
use crate::log::sim::SimDisk;
use crate::settle::{Book, EVERY_TRY, Key, NoOutcome, Ruling, State, Told};

const SECOND: Duration = Duration::from_secs(1);
const DAY: Duration = Duration::from_secs(86_400);

impl World {
    pub fn restore_sender(&mut self, backup: SimDisk) {
        let node = &mut self.senders[0];
        (node.process, node.disk, node.is_restored) = (None, backup, true);
        self.start(0).unwrap();
    }

    fn held_at(&self, at: usize) -> Vec<Key> {
        let process = self.senders[at].process.iter();
        let open = process.flat_map(|it| Book(it.log.clone()).open(false).unwrap());
        open.filter(|(record, _)| record.is_held()).map(|(record, _)| record.key).collect()
    }

    fn held(&self) -> Vec<Key> {
        self.held_at(0)
    }

    pub fn force(&mut self, payment: Payment) {
        let key = Key::sent(&payment.0.to_string());
        self.send(0, |sender, now| sender.resend((payment, Asked::Get), &key, false, now));
    }

    /// What `gateway resend` does with each held message. `end` takes what the asking finds.
    fn resend_each(&mut self, end: fn(&mut World, Payment, Told)) {
        for key in self.held() {
            let mut inquiry = None;
            self.send(0, |sender, now| inquiry = sender.inquire(&key, now).ok());
            self.inquire((key.name.parse().unwrap(), 0), inquiry.unwrap(), 4, end);
        }
    }

    fn resend_if_lacked(&mut self, payment: Payment, told: Told) {
        if told.is_ok_and(|it| it.state == State::Void) {
            self.force(payment);
        }
    }

    fn resend_all(&mut self) {
        self.resend_each(World::resend_if_lacked);
    }

    /// Where no ledger can be asked, the operator looks into the receiver's books.
    fn resend_or_force_all(&mut self) {
        self.resend_each(|world, payment, told| {
            let is_busy = world.books.busy_until.get(&payment).is_some_and(|&it| world.now <= it);
            let is_lacked = world.books.look_up(payment) == State::Void && !is_busy;
            match told {
                Err(NoOutcome::NoLedger(_)) if is_lacked && world.faults == 0 => {
                    world.force(payment)
                }
                told => world.resend_if_lacked(payment, told),
            }
        });
    }

    /// Their clients' DELETEs name the original log, and so do not reach this one.
    pub fn void_held(&mut self) {
        for at in 0..2 {
            for key in self.held_at(at) {
                let who = ((key.name.parse().unwrap(), at), Asked::Get);
                self.send(at, |sender, now| {
                    sender.void(who, &key, &Default::default(), now.mono, now)
                });
            }
        }
        self.run_for(5 * SECOND);
    }

    pub fn calm_with_ledger(has_ledger: bool) -> World {
        let mut world = World::new(1, has_ledger, DAY);
        world.rejects = false;
        (0..NODES).try_for_each(|at| world.start(at)).unwrap();
        (0..NODES).for_each(|at| keep_house(&mut world, at));
        world
    }

    /// A repeat adds the second instance after the backup, and that books the message.
    fn restore_what_an_added_instance_has_booked(&mut self) {
        let backup = self.back_up_stored(1);
        self.clients.get_mut(&(0, 0)).unwrap().to.push(self.receivers[1].address);
        self.request((0, 0), Asked::Post(None), SECOND);
        self.run_for(20 * SECOND);
        assert_eq!(self.count(0..1, State::Acknowledged), 1);
        self.unreachable = None;
        self.restore_sender(backup);
    }

    /// Returns a backup that has the `keys` stored for a receiver which is out of reach.
    fn back_up_stored(&mut self, keys: usize) -> SimDisk {
        self.unreachable = Some(0);
        self.store(0..keys, DAY, false);
        self.run_for(SECOND);
        self.senders[0].disk.backup()
    }
}

#[test]
fn a_moved_log_holds_its_stored_messages_and_sends_them_once_they_are_named() {
    let mut world = World::calm_with_ledger(true);
    world.books.leads.insert((0, 0), (1, 0));
    let copy = world.back_up_stored(3);
    world.restore_sender(copy);
    world.resend_all();
    world.run_for(60 * SECOND);
    assert_eq!(world.held().len(), 3, "their receiver has not been asked");
    world.restart_sender();
    world.unreachable = None;
    world.resend_all();
    world.run_for(20 * SECOND);
    assert_eq!(world.count(0..3, State::Acknowledged), 3);
    assert_eq!(super::outbox::left_over(&world), None);
}

#[test]
fn a_restored_log_does_not_by_itself_send_what_the_original_has_withdrawn() {
    let mut world = World::calm(1, |_, _| 0.01);
    let backup = world.back_up_stored(1);
    world.request((0, 0), Asked::Delete, SECOND);
    world.unreachable = None;
    world.run_for(5 * SECOND);
    assert_eq!(world.count(0..1, State::Void), 1);
    world.restore_sender(backup);
    world.run_for(600 * SECOND);
    assert_eq!((world.count(0..1, State::Bound), world.held().len()), (1, 1));
}

#[test]
fn one_that_its_receiver_may_have_forgotten_is_sent_only_by_force() {
    let mut world = World::calm(1, |_, _| 0.01);
    let backup = world.back_up_stored(2);
    (world.unreachable, world.defers) = (None, |_, key| key == 1);
    world.run_for(20 * SECOND);
    (world.senders[0].process, world.defers) = (None, |_, _| false);
    world.run_for(DAY + 3600 * SECOND);
    world.senders[0].epoch = world.senders[0].epoch - DAY;
    world.restore_sender(backup);
    world.resend_all();
    world.run_for(20 * SECOND);
    assert_eq!(world.count(0..2, State::Bound), 2);
    world.force((1, 0));
    world.run_for(20 * SECOND);
    assert_eq!((world.count(0..1, State::Bound), world.count(1..2, State::Acknowledged)), (1, 1));
}

#[test]
fn a_second_copy_does_not_take_the_void_of_the_first_for_the_last_word() {
    let mut world = World::new(1, true, DAY);
    world.defers = |_, _| true;
    [0, 2].into_iter().try_for_each(|at| world.start(at)).unwrap();
    let backup = world.back_up_stored(1);
    world.unreachable = None;
    for held in [0, 1] {
        world.restore_sender(backup.backup());
        world.resend_all();
        world.run_for(20 * SECOND);
        assert_eq!((world.count(0..1, State::Bound), world.held().len()), (1, held));
    }
}

#[test]
fn a_resent_message_is_not_booked_again_beside_an_instance_that_was_added_later() {
    for (has_ledger, state) in [(false, State::Bound), (true, State::Acknowledged)] {
        let mut world = World::calm_with_ledger(has_ledger);
        world.restore_what_an_added_instance_has_booked();
        world.resend_all();
        world.run_for(20 * SECOND);
        assert_eq!((world.count(0..1, state), world.held().is_empty()), (1, has_ledger));
    }
}

/// No rule can tell this from a backup that nothing followed, so the operator must know whom to name.
#[test]
fn a_site_that_the_copy_does_not_know_is_not_paid_twice_unless_the_key_is_named() {
    let mut world = World::calm_with_ledger(true);
    (world.has_two_ledgers, world.receivers[1].process) = (true, None);
    world.start(3).unwrap();
    world.restore_what_an_added_instance_has_booked();
    world.run_for(600 * SECOND);
    assert_eq!((world.count(0..1, State::Bound), world.held().len()), (1, 1));
}

/// That one says just what a restored log of an earlier release does.
#[test]
fn a_resent_message_is_not_booked_again_where_another_log_has_its_turn_at_the_address() {
    let mut world = World::calm_with_ledger(false);
    let backup = world.back_up_stored(1);
    world.unreachable = None;
    world.run_for(20 * SECOND);
    assert_eq!(world.count(0..1, State::Acknowledged), 1);
    let [first, standby] = &mut world.receivers;
    (first.process, standby.process, first.disk) = (None, None, standby.disk.clone());
    world.start(2).unwrap();
    world.restore_sender(backup);
    world.resend_all();
    world.run_for(20 * SECOND);
    assert_eq!((world.count(0..1, State::Bound), world.held().len()), (1, 1));
}

#[test]
fn a_copy_that_is_only_tried_out_ends_no_message_of_the_original() {
    for has_ledger in [false, true] {
        let mut world = World::calm_with_ledger(has_ledger);
        let (backup, original) = (world.back_up_stored(1), world.senders[0].disk.clone());
        world.unreachable = None;
        for _ in 0..2 {
            world.restore_sender(backup.backup());
            world.run_for(20 * SECOND);
        }
        (world.senders[0].process, world.senders[0].disk) = (None, original);
        world.start(0).unwrap();
        world.run_for(20 * SECOND);
        assert_eq!(world.count(0..1, State::Acknowledged), 1);
    }
}

#[test]
fn a_copy_that_is_tried_out_leaves_the_original_rounds_for_an_hour_of_being_put_off() {
    let mut world = World::calm_with_ledger(true);
    let (backup, original) = (world.back_up_stored(1), world.senders[0].disk.clone());
    world.unreachable = None;
    world.restore_sender(backup);
    world.run_for(20 * SECOND);
    (world.senders[0].process, world.senders[0].disk) = (None, original);
    world.defers = |_, _| true;
    world.start(0).unwrap();
    world.run_for(3600 * SECOND);
    world.defers = |_, _| false;
    world.run_for(60 * SECOND);
    assert_eq!(world.count(0..1, State::Acknowledged), 1);
}

/// RB-5. Only a resent message has a reason to pass that void, whichever of its offers is lost.
#[test]
#[should_panic(expected = "a round is too far past its deadline")]
fn a_new_message_in_a_restored_log_ends_at_another_gateways_later_void() {
    for lost_after in 0..50 {
        let mut world = World::calm_with_ledger(true);
        world.restore_sender(world.senders[0].disk.backup());
        world.books.transact(
            [1; 16],
            (0, 0),
            world.senders[0].now(world.now).wall + 2 * DAY,
            None,
            None,
        );
        world.store(0..1, DAY, false);
        world.run_for(SECOND / 100 * lost_after);
        world.receivers[0].crash(world.now, None, true);
        world.start(2).unwrap();
        world.run_for(200 * SECOND);
        assert_eq!(world.count(0..1, State::Void), 1);
    }
}

#[test]
fn a_forced_message_passes_the_rounds_of_every_earlier_copy() {
    let mut world = World::calm_with_ledger(true);
    let backup = world.back_up_stored(1);
    (world.unreachable, world.defers) = (None, |_, _| true);
    for _ in 0..3 {
        world.restore_sender(backup.backup());
        world.force((0, 0));
        world.run_for(60 * SECOND);
    }
    world.defers = |_, _| false;
    world.run_for(60 * SECOND);
    assert_eq!(world.count(0..1, State::Acknowledged), 1);
}

#[test]
fn a_resent_message_that_ends_unsent_can_be_tried_again_at_once() {
    let mut world = World::calm_with_ledger(true);
    world.unreachable = Some(0);
    world.store(0..1, 600 * SECOND, false);
    world.run_for(500 * SECOND);
    world.restore_sender(world.senders[0].disk.backup());
    world.force((0, 0));
    world.run_for(101 * SECOND);
    assert_eq!(world.count(0..1, State::Void), 1);
    (world.unreachable, world.clients.get_mut(&(0, 0)).unwrap().log) = (None, None);
    world.store(0..1, 8 * SECOND, false);
    world.run_for(8 * SECOND);
    assert_eq!(world.count(0..1, State::Acknowledged), 1);
}

/// A copy that ran on 3fbb3b06 has rounds hours past the deadline. A DELETE at another gateway voids every try.
#[test]
fn a_resent_message_passes_far_rounds_but_no_delete() {
    for (is_deleted, state) in [(false, State::Acknowledged), (true, State::Void)] {
        let mut world = World::calm_with_ledger(true);
        let backup = world.back_up_stored(1);
        let round = world.record((0, 0)).unwrap().deadline + DAY / 8;
        let voided = if is_deleted { EVERY_TRY } else { round };
        world.books.transact([1; 16], (0, 0), voided, None, None);
        (world.unreachable, world.most_excess) = (None, if is_deleted { 2 * DAY } else { DAY / 4 });
        world.restore_sender(backup);
        world.force((0, 0));
        world.run_for(SECOND / 2);
        world.restart_sender();
        world.run_for(30 * SECOND);
        assert_eq!(world.count(0..1, state), 1);
    }
}

/// The original runs on amid faults after its backup, and so does the copy. Returns how many the copy has sent.
fn trial(seed: u64) -> Result<usize, String> {
    let mut world = World::new(seed, seed.is_multiple_of(2), 100 * QUIET);
    (world.has_proxy, world.has_two_ledgers) = (world.has_ledger, seed.is_multiple_of(4));
    (world.uses_outbox, world.unreachable) = (true, Some(0));
    world.faults = [0, 5, 15, 30][world.rng.usize(..4)];
    (0..NODES).try_for_each(|at| world.start(at))?;
    (0..NODES).for_each(|at| keep_house(&mut world, at));
    for key in 0..KEYS {
        world.add_client((key, 0), SPAN / 2);
        let time = (2 * SPAN).mul_f64(world.rng.f64());
        world.after(time, |world| strike(world, false));
    }
    let returns = (2 * SPAN).mul_f64(world.rng.f64());
    world.after(returns, |world| world.unreachable = None);
    world.run_for(SPAN / 2);
    let (backup, runs_on) = (world.senders[0].disk.backup(), world.delay(1000) * 10);
    backup.kill();
    world.run_for(runs_on);
    world.restore_sender(backup);
    let payment = |key: &Key| (key.name.parse().unwrap(), 0);
    let (ended, held): (Vec<_>, Vec<_>) = world.held().into_iter().partition(|key| {
        world.books.not_sent_until(payment(key))
            >= Some(world.record(payment(key)).unwrap().deadline)
    });
    for key in &ended {
        let (who, ruling) =
            ((payment(key), Asked::Get), Ruling { state: State::Void, deadline: None });
        world.send(0, |sender, now| sender.settle(who, key, ruling, now));
    }
    // The command gives no answer before that is durable.
    world.senders[0].mend();
    world.sync(0);
    let unsent = held.iter().filter(|key| world.books.look_up(payment(key)) == State::Void).count();
    for _ in 0..SPAN.as_secs() / 2 {
        world.resend_all();
        world.run_for(4 * SECOND);
    }
    world.faults = 0;
    for at in 0..NODES {
        at_node!(world, at, |node| node.mend());
        world.start(at)?;
    }
    for _ in 0..3 {
        world.run_for(QUIET / 2);
        world.resend_or_force_all();
        world.run_for(QUIET / 2);
        super::operate(&mut world);
    }
    held.iter().for_each(|key| world.request(payment(key), Asked::Get, SECOND));
    world.run_for(5 * SECOND);
    world.books.judge()?;
    super::lines::check(&mut world, false)?;
    let mut records = held.iter().map(|key| (payment(key), world.record(payment(key)).unwrap()));
    let left = records.find(|(payment, it)| {
        let is_for_days = it.deadline - it.time > 2 * DAY;
        let client = &world.clients[payment];
        let is_excused = it.awaited().is_some() || client.is_settled || client.has_voided;
        is_for_days && !is_excused && !it.state.is_verdict()
    });
    left.map_or(Ok(unsent), |(_, record)| Err(format!("not delivered: {record:?}")))
}

#[test]
fn a_restored_log_delivers_what_is_resent_and_nothing_twice() {
    let ends =
        Vec::from_iter(seeds(200).map(|it| trial(it).map_err(|why| format!("seed {it}: {why}"))));
    let failures = Vec::from_iter(ends.iter().filter_map(|it| it.clone().err()));
    assert!(failures.is_empty(), "{} failed:\n{}", failures.len(), failures.join("\n"));
    assert!(
        ends.iter().flatten().sum::<usize>() > ends.len(),
        "few were left for the copy to send"
    );
}
