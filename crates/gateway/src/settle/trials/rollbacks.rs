//! A payer whose disk goes back to a snapshot, and which starts again as after a power cut.

use std::time::Duration;

use super::books::Asked;
use super::load::Workers;
use super::world::{NODES, World, at_node};
use super::{KEYS, QUIET, SPAN, keep_house, operate, seeds, strike};
use crate::log::sim::SimDisk;
use crate::settle::{EVERY_TRY, Key, Order, State};

const SECOND: Duration = Duration::from_secs(1);
const DAY: Duration = Duration::from_secs(86_400);

impl World {
    /// What only the lost records had is lost, but no outcome may become false.
    fn roll_back(&mut self, snapshot: &SimDisk) {
        (self.senders[0].process, self.senders[0].disk) = (None, snapshot.snapshot());
        for (&payment, client) in &mut self.clients {
            self.books.rolled_back.extend(client.run.map(|_| payment));
            (client.verdict_by, client.is_promised) = (None, false);
            client.gave_up =
                client.has_voided.then_some(EVERY_TRY).or(self.books.not_sent_until(payment));
        }
        let _ = self.start(0);
    }

    /// One whose receiver has two instances with a log each, or with one ledger.
    fn with_two_instances(has_ledger: bool) -> (World, SimDisk) {
        let mut world = World::calm_with_ledger(has_ledger);
        world.run_for(SECOND);
        let to = Vec::from_iter(world.receivers.iter().map(|it| it.address));
        world.clients.entry((0, 0)).or_default().to = to;
        let snapshot = world.senders[0].disk.snapshot();
        (world, snapshot)
    }

    fn told(&mut self, asked: Asked) -> State {
        self.request((0, 0), asked, 8 * SECOND);
        self.run_for(10 * SECOND);
        self.books.judge().unwrap();
        self.clients[&(0, 0)].last.clone().unwrap().unwrap().state
    }

    fn alarms(&self) -> Vec<String> {
        let (sender, mut snapshot) = (&self.senders[0], tessa_ops::Snapshot::default());
        let open = sender.process.as_ref().unwrap().machine.open_keys();
        open.report("sent", sender.now(self.now).wall, &mut snapshot);
        snapshot.alarms().to_vec()
    }

    fn post_for(&mut self, time: Duration) -> Asked {
        let deadline = self.senders[0].now(self.now).wall + time;
        self.clients.get_mut(&(0, 0)).unwrap().storing.push(deadline);
        Asked::Post(Some(deadline))
    }
}

#[test]
fn a_key_that_the_log_has_lost_is_unknown_until_its_instance_answers_and_is_not_booked_again() {
    for asked in [Asked::Delete, Asked::Post(None)] {
        let (mut world, snapshot) = World::with_two_instances(false);
        let post = world.post_for(DAY);
        assert_eq!(world.told(post), State::Acknowledged);
        world.unreachable = Some(0);
        world.roll_back(&snapshot);
        assert_eq!(world.told(asked), State::Bound);
        world.unreachable = None;
        assert_eq!(world.told(Asked::Get), State::Acknowledged);
    }
}

#[test]
fn a_stored_message_that_was_withdrawn_does_not_return() {
    let (mut world, _) = World::with_two_instances(false);
    world.is_application_down = true;
    let post = world.post_for(DAY);
    assert_eq!(world.told(post), State::Bound);
    let snapshot = world.senders[0].disk.snapshot();
    assert_eq!(world.told(Asked::Delete), State::Void);
    world.is_application_down = false;
    world.roll_back(&snapshot);
    world.run_for(600 * SECOND);
    assert_eq!(world.count(0..1, State::Void), 1);
}

#[test]
fn after_a_restart_a_stored_message_needs_one_instance_of_a_ledger_but_all_without() {
    for (has_ledger, state) in [(true, State::Acknowledged), (false, State::Bound)] {
        let (mut world, _) = World::with_two_instances(has_ledger);
        world.is_application_down = true;
        let post = world.post_for(DAY);
        assert_eq!(world.told(post), State::Bound);
        (world.is_application_down, world.unreachable) = (false, Some(0));
        world.restart_sender();
        world.run_for(600 * SECOND);
        assert_eq!(world.told(Asked::Get), state);
        assert_eq!(world.alarms().len(), usize::from(!has_ledger));
        world.force((0, 0));
        world.run_for(600 * SECOND);
        assert_eq!(world.told(Asked::Get), State::Acknowledged);
        assert!(world.alarms().is_empty());
    }
}

#[test]
fn a_new_try_at_another_instance_asks_that_of_the_last_try() {
    let (mut world, _) = World::with_two_instances(false);
    let other = world.clients.get_mut(&(0, 0)).unwrap().to.pop().unwrap();
    world.is_application_down = true;
    assert_eq!(world.told(Asked::Post(None)), State::Void);
    let (snapshot, post) = (world.senders[0].disk.snapshot(), world.post_for(DAY));
    world.is_application_down = false;
    assert_eq!(world.told(post), State::Acknowledged);
    world.roll_back(&snapshot);
    world.clients.get_mut(&(0, 0)).unwrap().to = vec![other];
    let post = world.post_for(DAY);
    assert_eq!(world.told(post), State::Acknowledged);
}

#[test]
fn a_repeat_with_an_earlier_deadline_voids_the_lost_offer_that_is_still_on_its_way() {
    [502_842, 602_764].into_iter().for_each(|seed| _ = trial(seed).unwrap());
}

/// Each instance has a ledger of its own. The first loses sight of its POST, and puts the repeat off.
#[test]
fn a_stored_repeat_is_not_booked_beside_a_lost_try_that_a_slow_ledger_still_holds() {
    let states = [[1, 0], [0, 1]].map(|order| {
        let mut world = World::new(1, true, DAY);
        (world.has_two_ledgers, world.rejects) = (true, false);
        (0..NODES).try_for_each(|at| world.start(at)).unwrap();
        world.workers = Some(Workers { free_at: vec![world.now], service: |_, _| 50.0 });
        let (snapshot, to) = (world.senders[0].disk.snapshot(), world.receivers[0].address);
        world.clients.entry((0, 0)).or_default().run = Some(world.senders[0].run);
        let deadline = world.senders[0].now(world.now).wall + DAY;
        let lost = super::clients::order(Key::sent("0"), vec![to], vec![0].into());
        let (who, ends) = (((0, 0), Asked::Post(Some(deadline))), world.now + 30 * SECOND);
        let lost = Order { deadline: Some(deadline), ..lost };
        world.books.name((0, 0), deadline);
        world.send(0, |sender, now| sender.offer(who, lost, ends, ends, now));
        world.run_for(SECOND);
        world.receivers[0].crash(world.now, None, true);
        (world.workers, world.defers) = (None, |at, _| at == 0);
        world.roll_back(&snapshot);
        world.run_for(SECOND);
        world.start(2).unwrap();
        let client = world.clients.get_mut(&(0, 0)).unwrap();
        (client.to, client.storing) =
            (order.map(|at| world.receivers[at].address).into(), vec![deadline]);
        world.request((0, 0), Asked::Post(Some(deadline)), SECOND);
        world.run_for(100 * SECOND);
        world.books.judge().map(|()| world.record((0, 0)).unwrap().state)
    });
    assert_eq!(states, [Ok(State::Acknowledged), Ok(State::Acknowledged)]);
}

/// The message follows a key that fails, so it is told "not sent". That key's next try is paid.
fn lose_an_early_end(world: &mut World, snapshot: &SimDisk) {
    world.unreachable = Some(0);
    world.store(1..2, SECOND, false);
    world.run_for(5 * SECOND);
    world.unreachable = None;
    assert_eq!(world.told(Asked::Get), State::Void);
    world.roll_back(snapshot);
    world.store(1..2, DAY, false);
}

#[test]
fn no_round_passes_the_void_of_a_lost_early_end_whenever_the_gateway_restarts() {
    for restart_after in 0..100 {
        let mut world = World::calm_with_ledger(restart_after % 2 == 0);
        world.books.leads.insert((0, 0), (1, 0));
        world.store(0..1, DAY, false);
        world.run_for(SECOND);
        let snapshot = world.senders[0].disk.snapshot();
        lose_an_early_end(&mut world, &snapshot);
        world.run_for(SECOND / 100 * restart_after);
        world.restart_sender();
        world.store(1..2, DAY, false);
        world.run_for(60 * SECOND);
        assert_eq!(world.told(Asked::Get), State::Void);
    }
}

/// RB-2. Its rounds begin past its deadline, and the lost end has voided none of those.
#[test]
#[should_panic(expected = "a false not_sent")]
fn no_round_of_a_resent_message_passes_the_void_of_a_lost_early_end() {
    let mut world = World::calm_with_ledger(true);
    world.books.leads.insert((0, 0), (1, 0));
    world.store(0..1, DAY, false);
    world.run_for(SECOND);
    world.restore_sender(world.senders[0].disk.backup());
    world.force((0, 0));
    world.run_for(SECOND);
    let snapshot = world.senders[0].disk.snapshot();
    lose_an_early_end(&mut world, &snapshot);
    assert_eq!(world.told(Asked::Get), State::Void);
}

#[test]
fn a_sweep_that_has_learnt_an_instances_arbiter_asks_it_at_once() {
    trial(911_756).unwrap();
}

/// RB-4. A lost try with a later deadline had been voided, and nothing tells whether its client heard so.
#[test]
#[should_panic(expected = "not delivered")]
fn a_stored_message_outlasts_the_void_of_a_lost_later_try() {
    let (mut world, snapshot) = World::with_two_instances(false);
    world.clients.get_mut(&(0, 0)).unwrap().to.pop();
    world.is_application_down = true;
    world.restart_sender();
    world.clients.get_mut(&(0, 0)).unwrap().run = Some(0);
    let later = world.senders[0].now(world.now).wall + 2 * DAY;
    world.request((0, 0), Asked::Post(Some(later)), SECOND);
    world.run_for(100 * SECOND);
    world.roll_back(&snapshot);
    (world.is_application_down, world.clients.get_mut(&(0, 0)).unwrap().gave_up) = (false, None);
    let post = world.post_for(DAY);
    assert_eq!(world.told(post), State::Acknowledged, "not delivered");
}

/// Snapshots are taken at any time, also of a gateway that is down. Returns how many keys were booked.
fn trial(seed: u64) -> Result<usize, String> {
    let mut world = World::new(seed, seed.is_multiple_of(2), 100 * QUIET);
    (world.has_proxy, world.has_two_ledgers) = (world.has_ledger, seed.is_multiple_of(4));
    (world.uses_outbox, world.faults) =
        (!seed.is_multiple_of(3), [0, 5, 15, 30][world.rng.usize(..4)]);
    (0..NODES).try_for_each(|at| world.start(at))?;
    (0..NODES).for_each(|at| keep_house(&mut world, at));
    world.snapshots.push(world.senders[0].disk.snapshot());
    let at_some_time = |world: &mut World, event: fn(&mut World)| {
        let time = SPAN.mul_f64(world.rng.f64());
        world.after(time, event);
    };
    for key in 0..KEYS {
        world.add_client((key, 0), SPAN);
        at_some_time(&mut world, |world| {
            let epoch = world.senders[0].epoch;
            strike(world, false);
            world.senders[0].epoch = epoch;
        });
    }
    for _ in 0..3 {
        at_some_time(&mut world, |world| {
            world.unreachable = world.rng.choice([None, Some(0), Some(1)]).flatten()
        });
        at_some_time(&mut world, |world| world.snapshots.push(world.senders[0].disk.snapshot()));
        at_some_time(&mut world, |world| {
            let kept = world.rng.usize(..world.snapshots.len());
            world.snapshots.truncate(kept + 1);
            world.roll_back(&world.snapshots[kept].clone());
        });
    }
    world.run_for(2 * SPAN);
    (world.faults, world.unreachable) = (0, None);
    for at in 0..NODES {
        at_node!(world, at, |node| node.mend());
        world.start(at)?;
    }
    world.run_for(QUIET);
    operate(&mut world);
    world.run_for(20 * SECOND);
    let unsettled =
        super::outbox::undelivered(&world, false).or(super::ask_for_all(&mut world, false));
    world.books.judge()?;
    let booked = (0..KEYS).filter(|&key| world.books.look_up((key, 0)) != State::Void).count();
    world.fault.or(unsettled).map_or(Ok(booked), Err)
}

#[test]
fn no_outcome_is_false_after_a_rollback_and_all_settle() {
    let ends =
        Vec::from_iter(seeds(300).map(|it| trial(it).map_err(|why| format!("seed {it}: {why}"))));
    let failures = Vec::from_iter(ends.iter().filter_map(|it| it.clone().err()));
    assert!(failures.is_empty(), "{} failed:\n{}", failures.len(), failures.join("\n"));
    assert!(ends.iter().flatten().sum::<usize>() > ends.len() * KEYS / 4, "few keys were booked");
}

#[test]
fn no_round_of_a_message_that_is_forced_after_a_rollback_passes_the_void_of_a_lost_early_end() {
    for seed in 0..30 {
        let mut world = World::calm_with_ledger(true);
        world.rng.seed(seed);
        world.books.leads.insert((0, 0), (1, 0));
        world.store(0..1, DAY, false);
        world.run_for(SECOND);
        let snapshot = world.senders[0].disk.snapshot();
        lose_an_early_end(&mut world, &snapshot);
        world.force((0, 0));
        world.faults = 30;
        world.run_for(200 * SECOND);
        world.books.judge().unwrap();
    }
}

#[test]
fn keys_that_wait_for_a_dead_instance_cost_few_calls_and_settle_when_it_returns() {
    let mut world = World::calm_with_ledger(false);
    world.unreachable = Some(0);
    world.store(0..2000, 70 * SECOND, false);
    world.run_for(5 * SECOND);
    world.restart_sender();
    world.run_for(100 * SECOND);
    let before = world.calls;
    world.run_for(100 * SECOND);
    assert!(world.calls - before <= 1000, "{} calls in 100 s", world.calls - before);
    world.unreachable = None;
    world.run_for(5 * SECOND);
    assert_eq!(world.count(0..2000, State::Void), 2000);
}
