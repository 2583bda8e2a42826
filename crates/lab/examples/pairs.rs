//! Simulates a network, and holds the paths that hosts get against all that its topology allows.
//! Also prints what a lookup costs while every cache is cold.
//!
//! `cargo run --release -p tessa-lab --example pairs TOPOLOGY PEERS`
//!
//! Each member gets one host with routes to PEERS random others.

#![allow(clippy::print_stdout)]

use std::time::Duration;

use anyhow::Result;
use tessa_endpoint::directory::{Event, Lookup};
use tessa_lab::Topology;
use tessa_lab::sim::{Blueprint, Observation, World};
use tessa_wire::IsdAs;

const SECOND: Duration = Duration::from_secs(1);
const CHECKS: &str = "tessa_signatures_checked_total";

fn main() -> Result<()> {
    let [_, topology, peers] = &Vec::from_iter(std::env::args())[..] else {
        anyhow::bail!("name a topology, and the number of peers of each host");
    };
    let blueprint = Blueprint::new(Topology::load(topology.as_ref())?, SECOND * 21_600)?;
    let mut world = World::new(&blueprint, 1);
    world.forget_disks();
    world.run_for(SECOND * 70);

    // From the last member of each domain to that of the next, so that none warms another's caches.
    let last_of = |isd| {
        let members = blueprint.topology.networks.iter().map(|network| network.isd_as);
        members.rev().find(|member| member.isd() == isd)
    };
    let ends = Vec::from_iter(blueprint.topology.domains().into_iter().filter_map(last_of));
    let pairs = ends.iter().zip(ends.iter().cycle().skip(1));
    let costs = Vec::from_iter(pairs.map(|(&src, &dst)| cold_lookup(&mut world, src, dst)));
    let [segments, bytes, by_host, between, by_replicas] = std::array::from_fn(|at| {
        costs.iter().map(|cost| cost[at]).sum::<u64>() / costs.len() as u64
    });
    println!("a cold lookup: {segments} segments, {bytes} bytes and {by_host} checks at the host;");
    println!("  {between} bytes between members, {by_replicas} checks by replicas");

    let before = world.metric_sum(CHECKS);
    let routes = world.keep_routes(peers.parse()?);
    let (lookups, by_hosts) = world.hosts_work(&routes);
    let by_replicas = world.metric_sum(CHECKS) - before;
    println!("{lookups} lookups; {by_hosts} checks by hosts, {by_replicas} by replicas");
    println!("{:#?}", routes.against_topology(&mut world));
    Ok(())
}

/// The answer's segments and bytes, the host's signature checks, the bytes of lookups between
/// members, and the replicas' checks.
fn cold_lookup(world: &mut World, src: IsdAs, dst: IsdAs) -> [u64; 5] {
    let host = world.add_host(src);
    world.run_for(SECOND);
    world.measure_traffic();
    let checks = |world: &mut World| {
        [world.directory(host).0.stats().signatures_checked, world.metric_sum(CHECKS) as u64]
    };
    let before = checks(world);
    let (directory, now) = world.directory(host);
    directory.lookup(Lookup { dst, ..Lookup::default() }, now);
    let (until, mut sizes) = (world.elapsed() + SECOND * 3, Vec::new());
    while let Some(observation) = world.next_observation(until) {
        if let Observation::Directory(_, Event::Lookup(attempt)) = observation {
            sizes = attempt.segments().map(|segment| segment.bytes().len() as u64).collect();
        }
    }
    let (after, traffic) = (checks(world), world.traffic.take().unwrap_or_default());
    let between = traffic.get("lookup").map_or(0, |&(_, bytes)| bytes);
    [sizes.len() as u64, sizes.iter().sum(), after[0] - before[0], between, after[1] - before[1]]
}
