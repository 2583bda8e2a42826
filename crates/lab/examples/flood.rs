//! How many new segments a core's replica verifies and saves in a second, while it answers lookups.
//!
//! `cargo run --release -p tessa-lab --example flood -- [MEMBERS [SECONDS]]`
//!
//! Every member registers as fast as its budget allows, each time with new signatures. The replicas are
//! real and the network is simulated. The core takes in all that has come at fixed steps, and its turns are timed:
//! it keeps up if they fit the steps. QUIC, the disk and siblings are not counted.

#![allow(clippy::print_stdout)]

use std::fmt::Write;
use std::time::{Duration, Instant};
use std::{env, thread};

use anyhow::{Context, Result, ensure};
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use tessa_endpoint::directory::{Event, Lookup, Outcome};
use tessa_lab::Topology;
use tessa_lab::sim::{Blueprint, Fault, Observation, World};
use tessa_wire::IsdAs;

/// Links between the core and each member, and so segments in each request.
const LINKS: usize = 16;
/// A request and its segments then stay just within a member's budget.
const REQUEST_GAP: Duration = Duration::from_millis(86);
const LOOKUP_GAP: Duration = Duration::from_millis(5);
const STEP: Duration = Duration::from_millis(18);
/// The core has made its turns by then, and no answer has reached a member.
const TURNS_END: Duration = Duration::from_micros(150);

fn main() -> Result<()> {
    let number = |place, usual| env::args().nth(place).map_or(Ok(usual), |it| it.parse::<u32>());
    let (members, seconds) = (number(1, 280).context("MEMBERS")?, number(2, 5).context("SECONDS")?);
    ensure!((1..=1_000).contains(&members), "MEMBERS must be from 1 to 1,000");
    ensure!(seconds > 0, "SECONDS must be at least 1");
    // The thread that starts a world remembers good signatures, so it must not be the one measured.
    let mut world = thread::spawn(move || star(members)).join().expect("simulating")?;
    let core = world.isd_as(0);
    let host = world.add_host(core);
    world.run_for(Duration::from_secs(2));

    let count = |world: &mut World, series: &str| {
        world.snapshot(0).map_or(0.0, |it| tessa_ops::metric_sum(&it.metrics_text(), series))
    };
    let series = ["tessa_signatures_checked_total", "tessa_registrations_total{outcome=\"saved\"}"];
    let (before, began) = (series.map(|it| count(&mut world, it)), world.elapsed());
    let (mut turns, mut cpu) = (Vec::new(), [Duration::ZERO; 2]);
    let (mut requests, mut lookups, mut answered) = (0, 0, Vec::new());
    while world.elapsed() - began < Duration::from_secs(seconds.into()) {
        let until = world.elapsed() + STEP;
        let mut due = Vec::new();
        while REQUEST_GAP * requests / members < until - began {
            let node = 1 + (requests % members) as usize;
            due.push((node, world.sign_anew(node)));
            requests += 1;
        }
        // It reads what has come only once it has ended its last turn.
        world.begin(Fault::Starve(0));
        due.into_iter().for_each(|(node, segments)| world.register(node, core, segments));
        while LOOKUP_GAP * lookups < until - began {
            let dst = world.isd_as(1 + (lookups % members) as usize);
            let (directory, now) = world.directory(host);
            directory.lookup(Lookup { dst, ..Lookup::default() }, now);
            lookups += 1;
        }
        let mut run_until = |world: &mut World, end| {
            while let Some(seen) = world.next_observation(end) {
                if let Observation::Directory(_, Event::Lookup(attempt)) = seen
                    && matches!(attempt.outcome, Outcome::Answered { .. })
                {
                    answered.push(world.now(host).mono - attempt.started.mono);
                }
            }
        };
        run_until(&mut world, until);
        let (start, cpu_before) = (Instant::now(), cpu_times());
        world.end(Fault::Starve(0));
        run_until(&mut world, until + TURNS_END);
        turns.push(start.elapsed());
        (0..2).for_each(|i| cpu[i] += cpu_times()[i] - cpu_before[i]);
    }
    let seconds = (world.elapsed() - began).as_secs_f64();
    let [checked, saved] = [0, 1].map(|i| (count(&mut world, series[i]) - before[i]) / seconds);
    let [all, first] = cpu.map(|it| it.as_secs_f64() / seconds);
    answered.sort();
    turns.sort();
    let [median, longest] = [turns[turns.len() / 2], turns[turns.len() - 1]];
    let busy = 100.0 * turns.iter().sum::<Duration>().as_secs_f64() / seconds;
    println!(
        "busy for {busy:.0}% of the time; a step of {STEP:?} took {median:.1?}, and at most {longest:.1?}"
    );
    println!(
        "a second: {:.0} offered, {checked:.0} signatures checked, {saved:.0} saved, on {all:.1} cores \
         ({first:.2} in the first thread); {} of {lookups} lookups answered, the slowest in {:.0?}",
        f64::from(requests) * LINKS as f64 / seconds,
        answered.len(),
        answered.last().copied().unwrap_or_default(),
    );
    Ok(())
}

/// One core with so many members below it, once all have registered.
fn star(members: u32) -> Result<World> {
    // Members below an only core would also keep watch on it.
    let [core, other] = [1, 2].map(|isd| IsdAs::new(isd, 1));
    let mut networks =
        [core, other].map(|it| format!("\"{it}\": {{core: true, replicas: 1}}")).join(", ");
    let mut links =
        format!("{{a: \"{core}#60000\", b: \"{other}#1\", linkAtoB: CORE, latency_ms: 1}}, ");
    for place in 0..members as usize {
        let member = IsdAs::new(1, 2 + place as u64);
        write!(networks, ", \"{member}\": {{replicas: 1}}")?;
        for link in 1..=LINKS {
            let id = place * LINKS + link;
            write!(
                links,
                "{{a: \"{core}#{id}\", b: \"{member}#{link}\", linkAtoB: CHILD, latency_ms: 1}}, "
            )?;
        }
    }
    let topology = Topology::parse("star", &format!("{{ASes: {{{networks}}}, links: [{links}]}}"))?;
    let mut world = World::new(&Blueprint::new(topology, Duration::from_secs(6 * 3_600))?, 1);
    world.forget_disks();
    world.run_for(Duration::from_secs(20));
    Ok(world)
}

/// Of the process, and of this thread.
fn cpu_times() -> [Duration; 2] {
    [UsageWho::RUSAGE_SELF, UsageWho::RUSAGE_THREAD].map(|who| {
        let usage = getrusage(who).expect("a process can read its own usage");
        Duration::from_micros((usage.user_time() + usage.system_time()).num_microseconds() as u64)
    })
}
