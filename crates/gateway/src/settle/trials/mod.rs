//! Seeded trials of both state machines, with the real log on disks that fail.
//!
//! A seed picks the arbiter, the faults and the clients' requests. All that clients were told is then judged
//! against the application's books. `TRIAL_SEEDS=FIRST..END` runs others.

mod books;
mod clients;
mod edges;
mod evidence;
mod groups;
mod lines;
mod load;
mod node;
mod outbox;
mod plain;
mod proofs;
mod restores;
mod rollbacks;
mod rollout;
mod split;
mod spread;
mod voids;
mod world;

use std::collections::BTreeSet;
use std::time::Duration;

use self::books::{Asked, Payment};
use self::clients::payment_of;
use self::world::{NODES, World, at_node};
use super::{Arbiter, Book, NoOutcome, Record, Ruling, State};
use crate::log::sim::SimDisk;

const KEYS: usize = 40;
const WEEK: Duration = Duration::from_secs(7 * 24 * 3600);
/// Within this, clients begin and faults come.
const SPAN: Duration = Duration::from_secs(20);
/// Longer than any client goes on, and any call or request is held up after that.
const QUIET: Duration = Duration::from_secs(130);
/// How long receivers keep final keys in the trials in which they forget: longer than any offer is held up.
const SHORT_KEEP: Duration = Duration::from_secs(150);

/// Returns what has happened in it.
fn trial(seed: u64, uses_outbox: bool) -> Result<BTreeSet<String>, String> {
    let (has_ledger, forgets) = (seed.is_multiple_of(2), seed % 8 == 1);
    let mut world = World::new(seed, has_ledger, if forgets { SHORT_KEEP } else { 100 * QUIET });
    (world.has_old_peer, world.uses_outbox) = (seed % 8 == 3, uses_outbox);
    world.faults = [0, 5, 15, 30][world.rng.usize(..4)];
    (0..NODES).try_for_each(|at| world.start(at))?;
    for key in 0..KEYS {
        world.add_client((key, 0), SPAN);
        if key % 4 == 0 {
            world.add_client((key, 1), SPAN);
        }
    }
    let loses_disks = world.rng.u8(..3) == 0;
    for _ in 0..world.rng.usize(..60) {
        let time = SPAN.mul_f64(world.rng.f64());
        world.after(time, move |world| strike(world, loses_disks));
    }
    (0..NODES).for_each(|at| keep_house(&mut world, at));
    world.run_for(SPAN);
    if forgets {
        world.senders.iter_mut().for_each(|node| node.process = None);
        world.faults = 100;
        world.run_for(3 * SHORT_KEEP);
    }
    world.faults = 0;
    for at in 0..NODES {
        at_node!(world, at, |node| node.mend());
        world.start(at).map_err(|why| format!("a sound disk does not open: {why}"))?;
    }
    world.run_for(QUIET);
    operate(&mut world);
    world.run_for(Duration::from_secs(if uses_outbox { 20 } else { 5 }));
    let unsettled = outbox::undelivered(&world, forgets).or(ask_for_all(&mut world, forgets));
    world.void_held();
    let unsettled = unsettled.or(outbox::left_over(&world));
    world.books.judge()?;
    lines::check(&mut world, forgets)?;
    world.fault.or(unsettled).map_or(Ok(world.seen), Err)
}

/// Records that nobody waits for are committed too, and old keys are forgotten.
fn keep_house(world: &mut World, at: usize) {
    world.sync(at);
    world.after(Duration::from_secs(1), move |world| keep_house(world, at));
}

fn strike(world: &mut World, loses_disks: bool) {
    let (at, now, lasts) = (world.rng.usize(..NODES), world.now, world.delay(300) * 10);
    let rng = &mut world.rng;
    at_node!(world, at, |node| match rng.u8(..if loses_disks { 13 } else { 10 }) {
        0..6 => node.crash(now, rng.bool().then(|| rng.u32(..4)), rng.u8(..4) > 0),
        6 => node.disk.fail_syncs(rng.u32(1..4)),
        7 => node.disk.set_full(true),
        8 => node.hangs_until = now + lasts,
        9 if rng.bool() => node.epoch += Duration::from_secs(3600),
        9 => node.epoch = node.epoch - Duration::from_secs(3600),
        10 | 11 if node.backup.is_none() => node.backup = Some(node.disk.backup()),
        _ => {
            (node.process, node.is_restored) = (None, node.backup.is_some());
            node.disk = node.backup.take().unwrap_or_else(|| SimDisk::new(rng.u64(..)));
        }
    });
    world.after(lasts, move |world| {
        at_node!(world, at, |node| node.disk.set_full(false));
        let _ = world.start(at);
    });
}

/// The receivers' operator settles from the books what the application left unanswered.
fn operate(world: &mut World) {
    for at in 0..2 {
        let book = Book(world.receivers[at].process.as_ref().unwrap().log.clone());
        for (record, _) in book.open(true).unwrap() {
            let payment = payment_of(&record.key.name, record.from);
            let state = world.books.look_up(payment);
            world.clients.get_mut(&payment).unwrap().is_settled |= state == State::Void;
            world.seen.insert("operator".to_owned());
            world.receive(at, |receiver, now| {
                _ = receiver.settle(&record.key, Ruling { state, deadline: None }, now)
            });
        }
    }
}

/// Whether a key that was stored, or is from before a restart, has an instance that cannot say what became of it.
fn cannot_be_swept(world: &World, payment: Payment, record: &Record, forgets: bool) -> bool {
    let book = Book(world.senders[payment.1].process.as_ref().unwrap().log.clone());
    let needs_sweep = book.has_gap(record) || !world.clients[&payment].storing.is_empty();
    let has_old_peer = world.has_old_peer && record.to.contains(&world.receivers[1].address);
    needs_sweep && record.kept().is_none() && (has_old_peer || forgets && !world.has_ledger)
}

/// Every client asks at last. Returns a key that could have settled, and has not.
fn ask_for_all(world: &mut World, forgets: bool) -> Option<String> {
    let payments: Vec<_> = world.clients.keys().copied().collect();
    for asked in [Asked::Get, Asked::Delete] {
        for &payment in &payments {
            world.clients.get_mut(&payment).unwrap().last = None;
            world.request(payment, asked, Duration::from_secs(1));
        }
        world.run_for(Duration::from_secs(5));
    }
    let is_gone = |id| world.receivers.iter().all(|node| node.log_id() != Some(id));
    let unsettled = world.clients.iter().find(|&(&payment, client)| match &client.last {
        Some(Ok(record)) if record.state == State::Bound => match record.bound {
            Some((_, Arbiter::Log(id))) => !is_gone(id) && !forgets,
            Some((_, Arbiter::Nobody)) => !world.has_old_peer,
            None => !cannot_be_swept(world, payment, record, forgets),
            _ => true,
        },
        Some(Ok(_)) => false,
        Some(Err(NoOutcome::NoLedger(_))) => world.has_ledger,
        _ => true,
    });
    unsettled.map(|(payment, client)| format!("never settled: {payment:?} {:?}", client.last))
}

#[test]
fn a_void_of_a_forgotten_key_is_not_answered_from_a_later_record() {
    [4545, 4849, 5809].into_iter().for_each(|seed| _ = trial(seed, false).unwrap());
}

#[test]
fn rounds_stay_near_their_deadline_beside_another_gateways_void() {
    trial(802_258, true).unwrap();
}

#[test]
fn no_outcome_is_false_and_all_settles_that_can() {
    trials(false);
}

#[test]
fn nor_is_one_with_an_outbox_which_delivers_all_and_in_order() {
    trials(true);
}

fn seeds(usual: u64) -> std::ops::Range<u64> {
    let Ok(seeds) = std::env::var("TRIAL_SEEDS") else { return 0..usual };
    let (first, end) = seeds.split_once("..").expect("TRIAL_SEEDS is FIRST..END");
    first.parse().unwrap()..end.parse().unwrap()
}

fn trials(uses_outbox: bool) {
    let (mut seen, mut failures) = (BTreeSet::new(), Vec::new());
    for seed in seeds(400) {
        match trial(seed, uses_outbox) {
            Ok(more) => seen.extend(more),
            Err(why) => failures.push(format!("seed {seed}: {why}")),
        }
    }
    assert!(failures.is_empty(), "{} failed:\n{}", failures.len(), failures.join("\n"));
    let told = ["Acknowledged", "Rejected", "Void", "Bound", "Conflict", "NoRoom", "NoLedger"];
    let words = ["Decided", "Open", "Forgotten", "Declined", "Arbiter"];
    let all = told.map(|it| format!("told {it}")).into_iter().chain(["operator".to_owned()]);
    let missing: Vec<_> =
        all.chain(words.map(|it| format!("word {it}"))).filter(|it| !seen.contains(it)).collect();
    assert!(missing.is_empty(), "these never happened: {missing:?}");
}
