//! Measures beaconing in the simulator, with real replicas, keys and signatures.
//!
//! `cargo run --release -p tessa-lab --example beaconing -- STUDY TOPOLOGY [NUMBER]`

#![allow(clippy::print_stdout)]

mod catch_up;

use std::path::Path;
use std::time::Duration;
use std::{env, fs, thread};

use anyhow::{Context, Result, bail};
use tessa_lab::Topology;
use tessa_lab::sim::{Blueprint, Census, Shortfall, Spares, World};
use tessa_wire::{Isd, IsdAs};

const USAGE: &str = "usage: beaconing STUDY TOPOLOGY [NUMBER]
  start     what a cold start costs each member
  failures  how many of NUMBER pairs (20,000) keep a cached path after up to three link failures
  new-keys  how soon the stores recover after domain NUMBER (1) has replaced its keys
  day       how signing spreads over 24 hours, and whether there is ever a gap; NUMBER (1) divides
            the segments' lifetime and all reported times alike, to finish sooner
  catch-up  how fast one replica verifies the network's segments on NUMBER threads (6)";

const LIFETIME: Duration = Duration::from_secs(6 * 3600);
const MINUTE: Duration = Duration::from_secs(60);
const MADE: &str = "tessa_signatures_made_total";

fn main() -> Result<()> {
    let args: Vec<String> = env::args().skip(1).collect();
    let [study, file, rest @ ..] = &args[..] else { bail!(USAGE) };
    let number = rest.first().map(|text| text.parse()).transpose().context(USAGE)?;
    let mut topology = Topology::load(Path::new(file))?;
    // A member's other replicas sign nothing and send no beacon. Each repeats the checks.
    topology.networks.iter_mut().for_each(|network| network.replicas = 1);
    let started = || cold_start(&topology, LIFETIME);
    match study.as_str() {
        "start" => drop(started()?),
        "failures" => failures(&Census::of(&started()?), &topology, number.unwrap_or(20_000)),
        "new-keys" => new_keys(started()?, number.unwrap_or(1).try_into()?),
        "day" => {
            let speed = number.unwrap_or(1).clamp(1, 60) as u32;
            day(cold_start(&topology, LIFETIME / speed)?, MINUTE / speed);
        }
        "catch-up" => {
            // The simulator's thread remembers good signatures, so it must not be the one measured.
            let world = thread::scope(|scope| scope.spawn(started).join().expect("simulating"))?;
            catch_up::measure(&world, number.unwrap_or(6));
        }
        _ => bail!(USAGE),
    }
    Ok(())
}

/// Runs until nothing has been signed for three seconds.
fn cold_start(topology: &Topology, lifetime: Duration) -> Result<World> {
    let blueprint = Blueprint::new(topology.clone(), lifetime)?;
    let resident_before = resident_kib()?;
    let mut world = World::new(&blueprint, 1);
    world.forget_disks();
    world.measure_traffic();
    let (mut made, mut settled) = (0.0, Duration::ZERO);
    while world.elapsed() < settled + Duration::from_secs(3) {
        world.run_for(Duration::from_secs(1));
        let now = world.metric_sum(MADE);
        if now != made {
            (made, settled) = (now, world.elapsed());
        }
    }
    let members = topology.networks.len() as f64;
    let cores = topology.networks.iter().filter(|network| network.core).count();
    println!(
        "{members} networks, {cores} cores, {} links: settled in {settled:?}",
        topology.links.len()
    );
    println!("{:<44} {:>12} {:>12}", "", "in all", "per member");
    let row =
        |name: &str, total: f64| println!("{name:<44} {total:>12.0} {:>12.1}", total / members);
    for series in [
        MADE,
        "tessa_signatures_checked_total",
        "tessa_trust_signatures_checked_total",
        "tessa_offers_sent_total",
        "tessa_beacons_sent_total",
        "tessa_segments_withdrawn_total",
        "tessa_segments_stored",
    ] {
        row(series, world.metric_sum(series));
    }
    for (protocol, (_, bytes)) in world.traffic.iter().flatten() {
        row(&format!("KiB sent for {protocol}"), *bytes as f64 / 1024.0);
    }
    row("KiB resident", resident_kib()? - resident_before);
    let flaws = Census::of(&world).flaws(topology, &topology.graph());
    println!("flaws: {} {:?}", flaws.len(), &flaws[..flaws.len().min(3)]);
    Ok(world)
}

fn resident_kib() -> Result<f64> {
    let status = fs::read_to_string("/proc/self/status")?;
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:"));
    Ok(line.context("the kernel reports no VmRSS")?.trim_end_matches("kB").trim().parse()?)
}

/// Judges all pairs of cores, and `count` pairs drawn from all members.
fn failures(census: &Census, topology: &Topology, count: usize) {
    let names = |only_cores: bool| -> Vec<IsdAs> {
        topology.networks.iter().filter(|n| n.core || !only_cores).map(|n| n.isd_as).collect()
    };
    let (cores, members, mut rng) = (names(true), names(false), fastrand::Rng::with_seed(1));
    let core_pairs = cores.iter().flat_map(|&a| cores.iter().map(move |&b| [a, b]));
    let drawn = std::iter::repeat_with(|| [(); 2].map(|()| members[rng.usize(..members.len())]));
    let distinct = |[a, b]: &[IsdAs; 2]| a != b;
    let graph = topology.graph();
    for (name, pairs) in [
        ("pairs of cores", core_pairs.filter(distinct).collect::<Vec<_>>()),
        ("pairs of members", drawn.filter(distinct).take(count).collect()),
    ] {
        let judge = |pairs: &[[IsdAs; 2]]| -> Vec<usize> {
            pairs.iter().filter_map(|&pair| census.weakness(topology, &graph, pair, 3)).collect()
        };
        let weak: Vec<usize> = thread::scope(|scope| {
            let shares = pairs.chunks(pairs.len().div_ceil(8).max(1));
            let threads: Vec<_> = shares.map(|share| scope.spawn(|| judge(share))).collect();
            threads.into_iter().flat_map(|thread| thread.join().expect("judging")).collect()
        });
        for failures in 1..=3 {
            let lost = weak.iter().filter(|&&links| links <= failures).count();
            let share = 100.0 * (1.0 - lost as f64 / pairs.len() as f64);
            println!(
                "{name}: {lost} of {} can lose all paths to {failures} links; {share:.3}% cannot",
                pairs.len()
            );
        }
    }
}

fn new_keys(mut world: World, isd: Isd) {
    let (before, made, start) = (Spares::of(&world), world.metric_sum(MADE), world.elapsed());
    world.roll_over(isd, true);
    println!("     ms  signed  no path  no spare  too few");
    for ms in [200, 300, 400, 600, 800, 1_000, 1_500, 2_000, 3_000, 5_000, 10_000, 20_000, 30_000] {
        world.run_for(start + Duration::from_millis(ms) - world.elapsed());
        let Shortfall { no_path, no_spare, too_few } = Spares::of(&world).shortfall_since(&before);
        let signed = world.metric_sum(MADE) - made;
        println!("{ms:>7} {signed:>7} {no_path:>8} {no_spare:>9} {too_few:>8}");
    }
}

fn day(mut world: World, minute: Duration) {
    let topology = world.blueprint.topology.clone();
    let graph = topology.graph();
    let (mut made, mut by_minute, mut gaps) = (world.metric_sum(MADE), Vec::new(), 0);
    let at_start = made;
    for hour in 1..=24 {
        for _ in 0..60 {
            gaps += Census::of(&world).gaps(&topology, &graph, world.wall() + minute).len();
            world.run_for(minute);
            let now = world.metric_sum(MADE);
            by_minute.push(now - std::mem::replace(&mut made, now));
        }
        let busiest = by_minute.iter().rev().take(60).fold(0.0, |a: f64, &b| a.max(b));
        let checked = world.metric_sum("tessa_signatures_checked_total");
        let mib = |protocol| {
            world.traffic.as_ref().and_then(|t| t.get(protocol)).map_or(0, |t| t.1 >> 20)
        };
        println!(
            "hour {hour}: {made} signed and {checked} checked so far, {} MiB of beaconing and {} of \
             registration; {busiest} signed in its busiest minute; {gaps} gaps; {} stored",
            mib("beacon"),
            mib("register"),
            world.metric_sum("tessa_segments_stored"),
        );
    }
    let per_lifetime = by_minute.iter().sum::<f64>() / 4.0;
    let busiest = by_minute.iter().skip(60).fold(0.0, |a: f64, &b| a.max(b));
    println!(
        "after the first hour the busiest minute holds {busiest} signatures: {:.2}% of the {per_lifetime:.0} \
         that a lifetime takes on average, and {:.2}% of the {at_start} of the cold start",
        100.0 * busiest / per_lifetime,
        100.0 * busiest / at_start
    );
}
