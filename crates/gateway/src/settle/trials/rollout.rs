//! A receiver gains a ledger, which knows nothing of what its gateways' logs have decided.

use std::time::Duration;

use super::books::Asked;
use super::clients::Client;
use super::load::Workers;
use super::world::World;
use crate::log::sim::SimDisk;
use crate::settle::State;

const PAYMENT: (usize, usize) = (0, 0);
const A_WHILE: Duration = Duration::from_secs(30);

/// Pays through the first instance, which has no ledger, and whose application takes `service`. Then that
/// instance stops, the sender loses its disk, and whatever starts has a ledger.
fn paid(service: fn(f64, usize) -> f64) -> World {
    let mut world = World::new(3, false, Duration::from_secs(86_400));
    world.workers = Some(Workers { free_at: vec![world.now], service });
    [0, 2].into_iter().try_for_each(|at| world.start(at)).unwrap();
    let to = vec![world.receivers[0].address];
    world.clients.insert(PAYMENT, Client { to, ..Client::default() });
    let deadline = world.senders[0].now(world.now).wall + A_WHILE;
    world.request(PAYMENT, Asked::Post(Some(deadline)), A_WHILE);
    world.run_for(A_WHILE);
    (world.receivers[0].process, world.senders[0].process) = (None, None);
    (world.senders[0].disk, world.has_ledger) = (SimDisk::new(0), true);
    world.run_for(A_WHILE);
    assert!(world.books.look_up(PAYMENT).is_verdict());
    world.workers = None;
    world.start(0).unwrap();
    world
}

fn delete(world: &mut World) -> State {
    world.request(PAYMENT, Asked::Delete, A_WHILE);
    world.run_for(A_WHILE);
    world.books.judge().unwrap();
    world.clients[&PAYMENT].last.clone().unwrap().unwrap().state
}

#[test]
fn what_the_log_decided_still_holds() {
    let mut world = paid(|_, _| 0.01);
    world.start(2).unwrap();
    assert_eq!(delete(&mut world), world.books.look_up(PAYMENT));
}

#[test]
fn what_it_left_open_stays_so() {
    let mut world = paid(|_, _| 40.0);
    world.start(2).unwrap();
    assert_eq!(delete(&mut world), State::Bound);
}

#[test]
fn one_instance_does_not_speak_for_another_that_is_down() {
    let mut world = paid(|_, _| 0.01);
    world.start(3).unwrap();
    let second = world.receivers[1].address;
    world.clients.get_mut(&PAYMENT).unwrap().to.push(second);
    assert_eq!(delete(&mut world), State::Bound);
}

#[test]
fn nor_for_another_whose_log_has_the_key() {
    let mut world = paid(|_, _| 0.01);
    [2, 3].into_iter().try_for_each(|at| world.start(at)).unwrap();
    let second = world.receivers[1].address;
    world.clients.get_mut(&PAYMENT).unwrap().to.insert(0, second);
    for _ in 0..8 {
        assert_eq!(delete(&mut world), world.books.look_up(PAYMENT));
    }
}
