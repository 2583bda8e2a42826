//! Simulates a large topology with no fault, under each given rate of lookups, and prints what
//! its replicas do in a second.
//!
//! `cargo run --release -p tessa-lab --example calm TOPOLOGY 0 200 1000`

#![allow(clippy::print_stdout)]

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use tessa_endpoint::directory::{Event, Lookup, Outcome};
use tessa_lab::Topology;
use tessa_lab::sim::{Blueprint, Observation, World};

const WARM_UP_S: u32 = 4;
const MEASURED_S: u32 = 10;

fn main() -> Result<()> {
    let mut args = std::env::args().skip(1);
    let path = args.next().map(PathBuf::from).context("name a .topo file")?;
    let blueprint = Blueprint::new(Topology::load(&path)?, Duration::from_secs(21_600))?;
    let members = Vec::from_iter(blueprint.members.iter().map(|it| it.topology.isd_as));
    let mut world = World::new(&blueprint, 1);
    world.forget_disks();
    world.run_for(Duration::from_secs(2));
    let hosts = Vec::from_iter(members.iter().map(|&member| world.add_host(member)));
    world.run_for(Duration::from_secs(65));

    let mut rng = fastrand::Rng::with_seed(1);
    for rate in args {
        let rate: u32 = rate.parse().context("a rate is a whole number")?;
        let mut ended = Vec::new();
        for seconds in [WARM_UP_S, MEASURED_S] {
            (world.effort, ended) = Default::default();
            let end = world.elapsed() + Duration::from_secs(seconds.into());
            for _ in 0..rate * seconds {
                let (host, dst) = (rng.usize(..hosts.len()), members[rng.usize(..members.len())]);
                let (directory, now) = world.directory(hosts[host]);
                directory.lookup(Lookup { dst, ..Lookup::default() }, now);
                let until = world.elapsed() + Duration::from_secs(1) / rate;
                run_until(&mut world, until, &mut ended);
            }
            run_until(&mut world, end, &mut ended);
        }
        let (effort, each) = (&world.effort, |count| count / u64::from(MEASURED_S));
        let short = ended.iter().filter(|it| **it != Outcome::Answered { partial: false }).count();
        let turns: u64 = effort.turns.iter().sum();
        println!("{rate} lookups a second: {short} of {} tries not answered whole", ended.len());
        println!("  turns {}, of the worker {}", each(turns), each(effort.worker_turns));
        println!("  by tenth of the tick, % {:?}", effort.turns.map(|it| 100 * it / turns));
        let kinds = effort.messages.iter().map(|(kind, &count)| format!("{kind} {}", each(count)));
        let all = each(effort.messages.values().sum());
        println!("  messages {all}: {}", Vec::from_iter(kinds).join(", "));
    }
    Ok(())
}

fn run_until(world: &mut World, until: Duration, ended: &mut Vec<Outcome>) {
    while let Some(observation) = world.next_observation(until) {
        if let Observation::Directory(_, Event::Lookup(attempt)) = observation {
            ended.push(attempt.outcome);
        }
    }
}
