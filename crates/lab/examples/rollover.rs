//! Simulates two rollovers with no grace: domain 2 keeps its members' keys, then domain 1 replaces
//! them. With `refill`, only the second, and what the routes' paths are worth in the 90 s after it.
//! That one may have so many seconds of grace.
//!
//! `cargo run --release -p tessa-lab --example rollover -- TOPOLOGY PEERS_PER_MEMBER SEED [refill [GRACE]]`

#![allow(clippy::print_stdout)]

use std::time::Duration;

use anyhow::{Result, bail};
use tessa_lab::Topology;
use tessa_lab::sim::{Blueprint, Exposure, Routes, Weakened, World};

fn main() -> Result<()> {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let (refill, args) = match &args[..] {
        [others @ .., word] if word == "refill" => (Some(0), others),
        [others @ .., word, grace] if word == "refill" => (Some(grace.parse()?), others),
        all => (None, all),
    };
    let [topology, peers, seed] = args else {
        bail!("give TOPOLOGY PEERS_PER_MEMBER SEED [refill [GRACE]]")
    };
    let blueprint =
        Blueprint::new(Topology::load(topology.as_ref())?, Duration::from_secs(21_600))?;
    let mut world = World::new(&blueprint, seed.parse()?);
    world.forget_disks();
    world.measure_traffic();
    world.run_for(Duration::from_secs(30));
    let routes = world.keep_routes(peers.parse()?);
    let replicas = || world.replicas().filter_map(|node| world.replica(node));
    let held = replicas().map(|replica| replica.trust().member_count()).sum::<usize>();
    println!(
        "{} routes; a replica holds the chains of {} members",
        routes.count(),
        held / replicas().count()
    );
    println!(
        "  messages and bytes between members: {:?}",
        world.traffic.take().unwrap_or_default()
    );
    if let Some(grace) = refill {
        watch_refill(&mut world, &routes, Duration::from_secs(grace));
        return Ok(());
    }
    for (isd, new_keys) in [(2, false), (1, true)] {
        world.measure_traffic();
        println!(
            "domain {isd}, new keys {new_keys}: {:?}",
            world.watch_rollover(isd, new_keys, &routes)
        );
        println!(
            "  messages and bytes between members: {:?}",
            world.traffic.take().unwrap_or_default()
        );
    }
    Ok(())
}

fn watch_refill(world: &mut World, routes: &Routes, grace: Duration) {
    let work = |world: &mut World| {
        let (lookups, by_hosts) = world.hosts_work(routes);
        let [checked, made] = ["checked", "made"]
            .map(|what| world.metric_sum(&format!("tessa_signatures_{what}_total")) as u64);
        [lookups, by_hosts, checked, made]
    };
    let (before, start, done) = (Exposure::of(world, routes), world.elapsed(), work(world));
    println!("{} have under 20 paths", before.with_fewer_than(20));
    println!(
        "second, under 20 paths, weakened: link, two links, router; lookups; checked: hosts, replicas; signed"
    );
    world.roll_over_within(grace, 1, true);
    for second in [2, 3, 4, 5, 6, 7, 8, 9, 10, 12, 15, 20, 30, 40, 50, 55, 60, 70, 90] {
        world.run_for(start + Duration::from_secs(second) - world.elapsed());
        let now = Exposure::of(world, routes);
        let Weakened { by_link, by_two_links, by_router } = now.weakened_since(&before);
        let (short, total) = (now.with_fewer_than(20), work(world));
        let [lookups, by_hosts, by_replicas, signed] = [0, 1, 2, 3].map(|at| total[at] - done[at]);
        println!(
            "{second:>3} {short:>6} {by_link:>6} {by_two_links:>6} {by_router:>6} {lookups:>8} {by_hosts:>8} {by_replicas:>8} {signed:>8}"
        );
    }
}
