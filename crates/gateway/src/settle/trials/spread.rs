//! Payments to two instances, of which one dies and comes back.

use std::time::Duration;

use tessa_clock::Mono;

use super::books::Asked;
use super::clients::{Client, order};
use super::world::World;
use crate::settle::{Key, State};

const GAP: Duration = Duration::from_millis(100);
/// The trials' disks and network take up to this for a payment.
const UNHINDERED: Duration = Duration::from_millis(600);

/// Pays ten times a second. Returns each key, and when it was sent.
fn pay(world: &mut World, seconds: usize) -> Vec<(usize, Mono)> {
    let first = world.clients.len();
    let one = |key| {
        let to = world.receivers.iter().map(|node| node.address).collect();
        let (who, began) = (((key, 0), Asked::Post(None)), world.now);
        world.clients.insert(who.0, Client::default());
        let order = order(Key::sent(&key.to_string()), to, Default::default());
        let ends = began + 100 * GAP;
        world.send(0, |sender, now| sender.offer(who, order, ends, ends, now));
        world.run_for(GAP);
        (key, began)
    };
    (first..first + 10 * seconds).map(one).collect()
}

/// The longest that any took, and the instances that decided them.
fn results(world: &World, paid: &[(usize, Mono)]) -> (Duration, Vec<usize>) {
    let (mut longest, mut by) = (Duration::ZERO, Vec::new());
    for &(key, began) in paid {
        let client = &world.clients[&(key, 0)];
        let record = client.last.clone().unwrap().unwrap();
        assert!(matches!(record.state, State::Acknowledged | State::Rejected(_)), "{record:?}");
        longest = longest.max(client.told_at - began);
        by.push(usize::from(record.bound.unwrap().0 == world.receivers[1].address));
    }
    by.dedup();
    (longest, by)
}

#[test]
fn a_dead_instance_costs_nothing_after_a_second_and_comes_back_by_itself() {
    for seed in 0..20 {
        let mut world = World::new(seed, true, Duration::from_secs(86_400));
        [0, 2, 3].into_iter().try_for_each(|at| world.start(at)).unwrap();
        let before = pay(&mut world, 3);
        world.receivers[0].process = None;
        let [at_death, dead] = [1, 10].map(|seconds| pay(&mut world, seconds));
        world.start(2).unwrap();
        let [_, back] = [3, 3].map(|seconds| pay(&mut world, seconds));
        world.run_for(100 * GAP);
        world.books.judge().unwrap();
        assert!(results(&world, &at_death).0 < Duration::from_secs(2), "seed {seed}");
        for (paid, instance) in [(&before[..20], 0), (&dead[1..], 1), (&back, 0)] {
            let (longest, by) = results(&world, paid);
            assert!(longest < UNHINDERED && by == [instance], "seed {seed}: {longest:?}, {by:?}");
        }
    }
}
