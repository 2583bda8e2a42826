//! A replica acknowledges a write and loses its disk while the write still lacks a majority.
//!
//! With three replicas the loser must catch up from the writer, and gets the record back. With
//! five it need not, and only its new incarnation keeps the writer from counting it. That takes
//! four faults in one order within a second, which random faults do not bring about.

use std::time::Duration;

use fastrand::Rng;

use super::{Checker, DiskAfter, Fault, NodeId, World};

/// Within the longest of the short lifetimes, the writer refreshes some segment.
const WRITE_WITHIN: Duration = Duration::from_secs(21);
const STEP: Duration = Duration::from_millis(10);

/// Plays it at a member with five replicas and segments to write, if the calm `world` has one.
/// Returns what was done, in words.
pub(super) fn play(world: &mut World, checker: &mut Checker, rng: &mut Rng) -> Option<String> {
    let members = world.blueprint.members.iter().filter(|member| {
        member.topology.replicas.len() == 5 && member.settings.segment_lifetime() < 2 * WRITE_WITHIN
    });
    let member = rng.choice(members.map(|member| member.topology.isd_as).collect::<Vec<_>>())?;
    let mut others: Vec<NodeId> = world.replicas_of(member).collect();
    let writer = others.remove(0);
    rng.shuffle(&mut others);
    let (loser, latecomer) = (others[0], others[1]);

    // The others would soon speak for a writer that they do not hear, so each try is short.
    let unheard: Vec<_> = others[1..].iter().map(|&other| Fault::Block(writer, other)).collect();
    let commits = |world: &World| world.replica(loser).map(|it| it.store().counters().commits);
    let give_up = world.elapsed() + WRITE_WITHIN;
    loop {
        let before = commits(world);
        unheard.iter().for_each(|&block| world.begin(block));
        checker.run_for(world, 20 * STEP);
        if commits(world) != before {
            break;
        }
        unheard.iter().for_each(|&block| world.end(block));
        checker.run_for(world, 30 * STEP);
        if world.elapsed() > give_up {
            return None;
        }
    }

    let began = world.elapsed();
    let disk = [DiskAfter::Old, DiskAfter::Empty, DiskAfter::Damaged][rng.usize(..3)];
    let (apart, crash) = (Fault::Block(writer, loser), Fault::Kill(loser, disk));
    world.begin(apart);
    world.begin(crash);
    world.end(crash);
    checker.run_for(world, rng.u32(5..50) * STEP);
    world.end(Fault::Block(writer, latecomer));
    checker.run_for(world, rng.u32(30..100) * STEP);
    unheard.iter().chain([&apart]).for_each(|&block| world.end(block));
    checker.run_for(world, 200 * STEP);
    checker.check_disks(world, Some(member));
    let [writer, loser, latecomer] = [writer, loser, latecomer].map(|node| world.name(node));
    Some(format!(
        "{began:>8.3?}  kill {loser} (disk: {disk:?}), which alone has heard {writer} write; \
         {latecomer} hears it next"
    ))
}
