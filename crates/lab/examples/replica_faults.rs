//! Simulates replica faults on a large topology, under 200 uncached lookups a second, and
//! prints how the lookups fared and what freshness cost in each second.
//!
//! `cargo run --release -p tessa-lab --example replica_faults TOPOLOGY`

#![allow(clippy::print_stdout)]

use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tessa_endpoint::directory::Outcome;
use tessa_lab::Topology;
use tessa_lab::sim::{Blueprint, Checker, DiskAfter, Fault, NodeId, World};
use tessa_wire::{Isd, IsdAs, LinkTo};

const SECONDS: u64 = 50;
const LOOKUPS_PER_S: u32 = 200;

fn main() -> Result<()> {
    let path = std::env::args_os().nth(1).map(PathBuf::from).context("name a .topo file")?;
    let blueprint = Blueprint::new(Topology::load(&path)?, Duration::from_secs(21_600))?;
    let members: Vec<IsdAs> =
        blueprint.members.iter().map(|member| member.topology.isd_as).collect();
    let mut world = World::new(&blueprint, 1);
    world.run_for(Duration::from_secs(2));
    world.back_up();
    let hosts: Vec<NodeId> = members.iter().map(|&member| world.add_host(member)).collect();
    world.run_for(Duration::from_secs(20));

    let faults = faults(&world, &members);
    let (mut checker, mut rng) = (Checker::default(), fastrand::Rng::with_seed(1));
    println!("second  complete  partial  open  slowest_ms  link_messages  link_kib  unvouched");
    for second in 0..SECONDS {
        for (during, fault) in &faults {
            if during.start == second {
                world.begin(*fault);
            } else if during.end == second {
                world.end(*fault);
            }
        }
        world.measure_traffic();
        for _ in 0..LOOKUPS_PER_S {
            let (host, dst) =
                (hosts[rng.usize(..hosts.len())], members[rng.usize(..members.len())]);
            checker.look_up_cached(&mut world, host, dst);
            checker.run_for(&mut world, Duration::from_secs(1) / LOOKUPS_PER_S);
        }
        let ended = std::mem::take(&mut checker.ended);
        let count = |partial| {
            ended.iter().filter(|(_, last)| last.outcome == Outcome::Answered { partial }).count()
        };
        let (messages, bytes) =
            world.traffic.as_ref().and_then(|all| all.get("links").copied()).unwrap_or_default();
        let unvouched = world.metric_sum("tessa_links_unvouched_total");
        let slowest = std::mem::take(&mut checker.slowest).as_millis();
        let (complete, partial, open) = (count(false), count(true), checker.open_lookups());
        println!(
            "{second:>6}{complete:>10}{partial:>9}{open:>6}{slowest:>12}{messages:>15}{:>10}{unvouched:>11}",
            bytes >> 10
        );
    }
    println!(
        "link states signed since the last restart: {}",
        world.metric_sum("tessa_link_states_signed_total")
    );
    checker.checked.iter().for_each(|(promise, count)| println!("{promise}: {count} checks"));
    checker.violations.iter().take(10).for_each(|violation| println!("{violation}"));
    ensure!(checker.violations.is_empty(), "{} checks failed", checker.violations.len());
    Ok(())
}

/// Each fault, with the seconds that it lasts.
fn faults(world: &World, members: &[IsdAs]) -> Vec<(Range<u64>, Fault)> {
    let nth = |isd: Isd, replica: usize| {
        let members = members.iter().filter(move |member| member.isd() == isd);
        members.filter_map(move |&member| world.replicas_of(member).nth(replica))
    };
    let core_link =
        world.blueprint.topology.links.iter().position(|link| link.kind == LinkTo::Core);
    (nth(1, 0).map(|node| (10..16, Fault::Kill(node, DiskAfter::Empty))))
        .chain(nth(2, 1).map(|node| (10..22, Fault::Kill(node, DiskAfter::Old))))
        .chain(nth(3, 2).map(|node| (12..22, Fault::Pause(node))))
        .chain(nth(4, 0).map(|node| (12..24, Fault::Isolate(node))))
        .chain(core_link.map(|link| (14..29, Fault::CutOneWay(2 * link))))
        .chain(world.replicas().map(|node| (35..40, Fault::Kill(node, DiskAfter::Kept))))
        .collect()
}
