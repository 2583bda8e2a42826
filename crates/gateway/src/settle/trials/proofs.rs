//! One case each of a "not sent" that has no proof, and of a reply that must go on holding.

use std::time::Duration;

use tessa_clock::Wall;
use tessa_endpoint::courier::{Answer, Missing};

use super::books::{Asked, Payment};
use super::world::World;
use crate::log::{Disk, Stage};
use crate::settle::sender::Heard;
use crate::settle::wire::{Enclosed, Word};
use crate::settle::{Book, Key, NoOutcome, State};

const PAYMENT: Payment = (0, 0);
const SECOND: Duration = Duration::from_secs(1);
const HOUR: Duration = Duration::from_secs(3600);

impl World {
    fn deadline_in(&self, time: Duration) -> Wall {
        self.senders[0].now(self.now).wall + time
    }

    /// The reply to a request that waits for a second.
    fn reply_to(&mut self, asked: Asked) -> Result<State, NoOutcome> {
        let client = self.clients.entry(PAYMENT).or_default();
        client.to.extend(client.to.is_empty().then_some(self.receivers[0].address));
        self.request(PAYMENT, asked, SECOND);
        self.run_for(2 * SECOND);
        self.clients[&PAYMENT].last.clone().unwrap().map(|record| record.state)
    }

    fn delete_with(&mut self, deadline: Option<Wall>) -> Result<State, NoOutcome> {
        self.clients.entry(PAYMENT).or_default().voids = deadline;
        self.reply_to(Asked::Delete)
    }

    /// Offers the payment for all of the `time`, with no outbox.
    fn offer_for(&mut self, time: Duration, to: &[usize]) -> Wall {
        let to = Vec::from_iter(to.iter().map(|&at| self.receivers[at].address));
        self.clients.entry(PAYMENT).or_default().to = to.clone();
        let mut order = super::clients::order(Key::sent("0"), to, vec![0].into());
        let (deadline, ends) = (*order.deadline.insert(self.deadline_in(time)), self.now + time);
        let who = (PAYMENT, Asked::Post(Some(deadline)));
        self.books.name(PAYMENT, deadline);
        self.send(0, |sender, now| sender.offer(who, order, ends, ends, now));
        deadline
    }
}

#[test]
fn a_paid_key_is_never_not_sent_for_the_later_deadline_of_a_repeat() {
    let mut world = World::calm(1, |_, _| 1.0);
    world.offer_for(5 * SECOND, &[0]);
    let later = world.offer_for(8 * SECOND, &[0]);
    world.run_for(HOUR);
    assert_eq!(world.reply_to(Asked::Post(Some(later))), Err(NoOutcome::Forgotten));
    assert_eq!(world.delete_with(Some(later)), Err(NoOutcome::Forgotten));
}

#[test]
fn nor_once_it_is_forgotten_and_known_again() {
    let mut world = World::calm(1, |_, _| 0.01);
    let deadline = world.offer_for(5 * SECOND, &[0]);
    world.run_for(HOUR);
    assert_eq!(world.delete_with(None), Ok(State::Void));
    assert_eq!(world.delete_with(Some(deadline)), Err(NoOutcome::Forgotten));
    assert_eq!(world.reply_to(Asked::Post(Some(deadline))), Err(NoOutcome::Forgotten));
}

#[test]
fn a_delete_that_comes_first_holds_until_the_deadline_of_its_post() {
    for is_named in [true, false] {
        let mut world = World::calm(1, |_, _| 0.01);
        let deadline = world.deadline_in(24 * HOUR);
        assert_eq!(world.delete_with(is_named.then_some(deadline)), Ok(State::Void));
        world.run_for(HOUR);
        assert_eq!(world.reply_to(Asked::Post(Some(deadline))), Ok(State::Void));
        assert_eq!(world.calls, 0);
    }
}

#[test]
fn a_key_is_remembered_until_a_deadline_that_is_a_month_off() {
    for is_paid in [true, false] {
        let mut world = World::new(1, false, HOUR);
        world.rejects = false;
        [0, 2].into_iter().try_for_each(|at| world.start(at)).unwrap();
        let deadline = Some(world.deadline_in(30 * 24 * HOUR));
        let first = if is_paid {
            world.reply_to(Asked::Post(deadline))
        } else {
            world.delete_with(deadline)
        };
        assert_eq!(first, Ok(if is_paid { State::Acknowledged } else { State::Void }));
        for hour in 0..30 * 24 - 1 {
            world.run_for(HOUR);
            [0, 2].into_iter().for_each(|at| world.sync(at));
            (hour % 100 == 0).then(|| world.restart_sender());
        }
        world.calls = 0;
        assert_eq!((world.reply_to(Asked::Post(deadline)), world.calls), (first, 0));
    }
}

#[test]
fn a_try_that_a_wrong_clock_has_ended_is_remembered_for_all_of_its_time() {
    let mut world = World::calm(1, |_, _| 0.01);
    world.receivers[0].crash(world.now, None, true);
    world.store(0..1, HOUR, false);
    world.run_for(SECOND);
    world.senders[0].epoch += 2 * HOUR;
    world.run_for(HOUR);
    assert_eq!(world.count(0..1, State::Void), 1);
}

#[test]
fn a_later_deadline_that_is_near_prolongs_a_stored_message_through_a_restart() {
    let mut world = World::calm(1, |_, _| 0.01);
    world.receivers[0].crash(world.now, None, true);
    world.store(0..1, 62 * SECOND, false);
    world.run_for(54 * SECOND);
    let later = world.deadline_in(58 * SECOND);
    assert_eq!(world.reply_to(Asked::Post(Some(later))), Ok(State::Bound));
    world.restart_sender();
    world.run_for(10 * SECOND);
    world.start(2).unwrap();
    world.run_for(20 * SECOND);
    assert_eq!(world.count(0..1, State::Acknowledged), 1);
}

#[test]
fn a_lead_that_cannot_be_read_for_a_while_only_delays_its_followers() {
    let mut world = World::calm(1, |_, _| 0.01);
    for key in [0, 2] {
        world.store(key..key + 1, HOUR, false);
        world.run_for(5 * SECOND);
    }
    world.restart_sender();
    world.run_for(SECOND);
    let (disk, name) = (world.senders[0].disk.clone(), "0000000001.log");
    let file = disk.open(name, crate::log::disk::Access::Write).unwrap();
    let start = file.read(0, 8).unwrap();
    file.write(0, &[0; 8]).unwrap();
    world.books.leads.insert((1, 0), PAYMENT);
    world.store(1..2, HOUR, false);
    world.run_for(5 * SECOND);
    assert_eq!(world.count(1..2, State::Bound), 1);
    file.write(0, &start).unwrap();
    world.run_for(10 * SECOND);
    assert_eq!(world.count(1..2, State::Acknowledged), 1);
}

#[test]
fn a_restored_log_does_not_know_of_an_instance_that_was_added_later() {
    let mut world = World::calm(1, |_, _| 0.01);
    world.store(1..2, HOUR, false);
    world.run_for(SECOND);
    world.unreachable = Some(0);
    world.offer_for(30 * SECOND, &[0]);
    world.run_for(SECOND);
    let backup = world.senders[0].disk.backup();
    world.clients.get_mut(&PAYMENT).unwrap().to.push(world.receivers[1].address);
    world.request(PAYMENT, Asked::Post(None), SECOND);
    world.run_for(10 * SECOND);
    assert_eq!(world.count(0..1, State::Acknowledged), 1);
    let node = &mut world.senders[0];
    (node.process, node.disk, node.is_restored, world.unreachable) = (None, backup, true, None);
    world.start(0).unwrap();
    world.run_for(10 * SECOND);
    assert_eq!(world.reply_to(Asked::Get), Ok(State::Bound));
}

#[test]
fn but_it_finds_the_verdict_at_any_instance_that_it_knows() {
    let mut world = World::calm(1, |_, _| 0.01);
    world.unreachable = Some(0);
    world.offer_for(30 * SECOND, &[0, 1]);
    world.sync(0);
    let backup = world.senders[0].disk.backup();
    world.run_for(10 * SECOND);
    let node = &mut world.senders[0];
    (node.process, node.disk, node.is_restored, world.unreachable) = (None, backup, true, None);
    world.start(0).unwrap();
    world.run_for(10 * SECOND);
    assert_eq!(world.reply_to(Asked::Get), Ok(State::Acknowledged));
}

#[test]
fn a_busy_ledger_is_passed_over_once_it_has_voided_the_try() {
    let mut world = World::new(1, true, HOUR);
    (world.has_two_ledgers, world.rejects) = (true, false);
    world.defers = |at, _| at == 0;
    [0, 2, 3].into_iter().try_for_each(|at| world.start(at)).unwrap();
    world.offer_for(5 * SECOND, &[0, 1]);
    world.run_for(2 * SECOND);
    assert_eq!(world.count(0..1, State::Acknowledged), 1);
}

#[test]
fn a_log_with_open_keys_is_not_settled_as_another_member() {
    let mut world = World::calm(1, |_, _| 5.0);
    world.offer_for(30 * SECOND, &[0]);
    world.run_for(SECOND);
    world.senders[0].crash(world.now, None, false);
    world.senders[0].address.isd_as = "1-3".parse().unwrap();
    assert!(world.start(0).unwrap_err().contains("--new-id"));
    (world.senders[0].is_restored, world.calls) = (true, 0);
    world.start(0).unwrap();
    world.run_for(60 * SECOND);
    assert_eq!((world.reply_to(Asked::Get), world.calls), (Ok(State::Bound), 0));
}

#[test]
fn a_rejections_answer_is_taken_whatever_its_status() {
    let mut world = World::calm(1, |_, _| 0.01);
    world.store(0..1, HOUR, false);
    world.run_for(5 * SECOND);
    let (mut record, now) = (world.record(PAYMENT).unwrap(), world.senders[0].now(world.now));
    record.state = State::Rejected(409);
    record.answer = Some(Answer::Missing(Missing::Undelivered, String::new()).into());
    let process = world.senders[0].process.as_mut().unwrap();
    Book(process.log.clone()).put(&record, Stage::Noted);
    let enclosed = Enclosed { answer: Some(Answer::new("", "RJCT").into()), ..Default::default() };
    let ended = (Heard::Word(Word::Decided(State::Rejected(422))), enclosed.clone());
    process.machine.hear_answer((PAYMENT, Asked::Get), &record.key, ended, now);
    assert_eq!(world.record(PAYMENT).unwrap().answer, enclosed.answer);
}

#[test]
fn a_repeat_that_is_told_a_verdict_on_a_full_disk_is_never_not_sent() {
    let mut world = World::calm(1, |_, _| 0.01);
    world.offer_for(5 * SECOND, &[0]);
    world.run_for(10 * SECOND);
    world.senders[0].disk.set_full(true);
    let repeat = |_| {
        let later = world.deadline_in(30 * SECOND);
        (later, world.reply_to(Asked::Post(Some(later))))
    };
    let told = Vec::from_iter((0..100).map(repeat));
    let (last, _) = told.iter().rfind(|(_, it)| *it == Ok(State::Acknowledged)).unwrap();
    assert_eq!(world.reply_to(Asked::Get), Ok(State::Acknowledged));
    world.senders[0].mend();
    world.restart_sender();
    world.run_for(HOUR);
    assert_eq!(world.reply_to(Asked::Post(Some(*last))), Err(NoOutcome::Forgotten));
}

#[test]
fn a_failing_disk_gives_a_verdict_only_for_the_deadlines_that_it_has() {
    let mut world = World::calm(1, |_, _| 0.01);
    let first = world.offer_for(5 * SECOND, &[0]);
    world.run_for(10 * SECOND);
    world.senders[0].disk.fail_syncs(u32::MAX);
    world.senders[0].process.as_ref().unwrap().log.count_refusal(400);
    world.run_for(70 * SECOND);
    let later = world.deadline_in(30 * SECOND);
    assert!(matches!(world.reply_to(Asked::Post(Some(later))), Err(NoOutcome::NoRoom(_))));
    for asked in [Asked::Post(Some(first)), Asked::Post(None), Asked::Get, Asked::Delete] {
        assert_eq!(world.reply_to(asked), Ok(State::Acknowledged));
    }
}
