//! Simulates two rollovers with no grace: domain 2 keeps its members' keys, then domain 1 replaces
//! them.
//!
//! `cargo run --release -p tessa-lab --example rollover -- TOPOLOGY PEERS_PER_MEMBER SEED`

use std::time::Duration;

use anyhow::{Result, bail};
use tessa_lab::Topology;
use tessa_lab::sim::{Blueprint, World};

fn main() -> Result<()> {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let [topology, peers, seed] = &args[..] else { bail!("give TOPOLOGY PEERS_PER_MEMBER SEED") };
    let blueprint =
        Blueprint::new(Topology::load(topology.as_ref())?, Duration::from_secs(21_600))?;
    let mut world = World::new(&blueprint, seed.parse()?);
    world.forget_disks();
    world.run_for(Duration::from_secs(30));
    let routes = world.keep_routes(peers.parse()?);
    println!("{} routes", routes.count());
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
