//! Seeded trials of what lies around the two machines: a proxy, sites with a ledger each, repeats that add an
//! instance, an operator amid the faults, and logs that forget while their clocks are wrong.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use tessa_clock::Wall;

use super::books::{Asked, Payment};
use super::world::{NODES, World, at_node};
use super::{KEYS, QUIET, SHORT_KEEP, SPAN, WEEK, keep_house, seeds, strike};
use crate::settle::{Id, Key, Ruling, State};

const SECOND: Duration = Duration::from_secs(1);

/// The operator was told "not sent" of a payment up to a deadline, at a receiver with a log.
type Barred = (Payment, Wall, usize, Option<Id>);

/// Returns how often the operator has ended a try, and how many keys were forgotten.
fn trial(seed: u64) -> Result<[usize; 2], String> {
    let mut world = World::new(seed, seed.is_multiple_of(2), SHORT_KEEP);
    (world.has_proxy, world.has_two_ledgers) = (world.has_ledger, seed.is_multiple_of(4));
    (world.senders[0].keep, world.uses_outbox) = (SHORT_KEEP, !seed.is_multiple_of(3));
    world.faults = [5, 15, 30][world.rng.usize(..3)];
    (0..NODES).try_for_each(|at| world.start(at))?;
    let (barred, loses_disks) = (Rc::new(RefCell::new(Vec::new())), world.rng.bool());
    for payment in (0..KEYS).map(|key| (key, 0)) {
        world.add_client(payment, SPAN);
        let [first, second] = [(); 2].map(|()| SPAN.mul_f64(world.rng.f64()));
        world.after(first, move |world| strike(world, loses_disks));
        if payment.0 % 4 == 0 {
            world.after(second, move |world| add_instance(world, payment));
        }
        for _ in 0..20 {
            let (time, barred) = (SPAN.mul_f64(world.rng.f64()), Rc::clone(&barred));
            world.after(time, move |world| barred.borrow_mut().extend(operate(world, payment)));
        }
    }
    (0..NODES).for_each(|at| keep_house(&mut world, at));
    world.run_for(SPAN);
    world.faults = 0;
    for at in 0..NODES {
        at_node!(world, at, |node| node.mend());
        world.start(at)?;
    }
    world.run_for(QUIET);
    (0..KEYS).for_each(|key| world.request((key, 0), Asked::Get, SECOND));
    world.run_for(5 * SECOND);
    barred.borrow().iter().try_for_each(|it| check_barred(&world, it))?;
    super::outbox::undelivered(&world, true).map_or(Ok(()), Err)?;

    let step = [Duration::ZERO, 2 * WEEK][world.rng.usize(..2)];
    world.senders[0].epoch += step;
    world.run_for(3 * SHORT_KEEP);
    world.senders[0].epoch = world.senders[0].epoch - step;
    let forgotten = (0..KEYS).filter(|&key| world.record((key, 0)).is_none()).count();
    (0..KEYS).for_each(|key| ask_again(&mut world, (key, 0)));
    world.run_for(20 * SECOND);
    world.books.judge()?;
    super::lines::check(&mut world, true)?;
    world.fault.map_or(Ok([barred.borrow().len(), forgotten]), Err)
}

fn add_instance(world: &mut World, payment: Payment) {
    let to = &mut world.clients.get_mut(&payment).unwrap().to;
    to.extend(world.receivers.iter().map(|node| node.address).find(|it| !to.contains(it)));
}

/// Says "not sent" at the only instance of a payment that the books lack. Before a ledger it does so blindly.
fn operate(world: &mut World, payment: Payment) -> Option<Barred> {
    let [to] = world.clients[&payment].to[..] else { return None };
    let at = usize::from(to == world.receivers[1].address);
    let is_absent = world.books.look_up(payment) == State::Void
        && world.books.busy_until.get(&payment).is_none_or(|&until| until < world.now);
    (!payment.0.is_multiple_of(4) && (is_absent || world.has_ledger)).then_some(())?;
    let key = Key::received(world.senders[0].address.isd_as, &payment.0.to_string());
    let (mut told, ruling) = (None, Ruling { state: State::Void, deadline: None });
    world.receive(at, |receiver, now| told = receiver.settle(&key, ruling, now).ok());
    let (record, _) = told?;
    // A void that the sender made ends only its round.
    let is_own = record.reason.as_deref() == Some(crate::settle::BY_OPERATOR);
    world.clients.get_mut(&payment)?.is_settled |= is_own;
    let whole = world.books.rounds.get(&(payment, record.deadline)).filter(|_| is_own);
    let until = record.covers().max(whole.copied().unwrap_or_default());
    // The command gives no answer before that is durable.
    world.sync(at + 2);
    let log = &world.receivers[at].process.as_ref()?.log;
    (log.durable() == log.last()).then(|| (payment, until, at, world.receivers[at].log_id()))
}

fn check_barred(world: &World, &(payment, until, at, log): &Barred) -> Result<(), String> {
    let is_false = world.receivers[at].log_id() == log
        && world.books.decided_in(payment).is_some_and(|it| it <= until);
    if is_false { Err(format!("the operator's not_sent is false: {payment:?}")) } else { Ok(()) }
}

/// Repeats a POST that has had an outcome, or voids the key with that one's deadline.
fn ask_again(world: &mut World, payment: Payment) {
    let client = world.clients.get_mut(&payment).unwrap();
    let Some(&deadline) = world.rng.choice(&client.answered) else { return };
    client.voids = Some(deadline);
    let asked = if world.rng.bool() { Asked::Post(Some(deadline)) } else { Asked::Delete };
    world.request(payment, asked, 5 * SECOND);
}

#[test]
fn not_sent_has_a_proof_and_what_was_said_lasts() {
    let (mut counts, mut failures) = ([0; 2], Vec::new());
    for seed in seeds(200) {
        match trial(seed) {
            Ok(more) => counts = [counts[0] + more[0], counts[1] + more[1]],
            Err(why) => failures.push(format!("seed {seed}: {why}")),
        }
    }
    assert!(failures.is_empty(), "{} failed:\n{}", failures.len(), failures.join("\n"));
    assert!(!counts.contains(&0), "the operator never acted, or nothing was forgotten");
}
