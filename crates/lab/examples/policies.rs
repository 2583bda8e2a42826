//! Simulates hosts whose policies deny a random share of all carriers, and holds what they are told
//! against the checker's own search of the topology. Each share gets a network of its own, so the first
//! hosts meet one in which nobody has the map.
//!
//! `cargo run --release -p tessa-lab --example policies -- TOPOLOGY SEED PAIRS AT_ONCE PERCENT...`

#![allow(clippy::print_stdout)]

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use tessa_check::{End, Name, Towards};
use tessa_endpoint::directory::{Event, NoPaths};
use tessa_lab::Topology;
use tessa_lab::sim::{Blueprint, Fault, Observation, World};
use tessa_path::{Link, Path, Policy};
use tessa_wire::{IsdAs, LinkTo};

/// How long each host is watched.
const WATCH: Duration = Duration::from_secs(8);

struct Case {
    ends: [IsdAs; 2],
    policy: Policy,
    has_way: bool,
    path_after: Option<Duration>,
    refused_after: Option<Duration>,
    told: Option<NoPaths>,
    checks: u64,
    has_used_map: bool,
    judge: tessa_check::Policy,
    /// At the end, all of its paths were signed on request.
    has_none_kept: bool,
    /// At the end, all of its paths cross one link that an allowed way goes round.
    lacks_spare: bool,
}

fn main() -> Result<()> {
    let args = Vec::from_iter(std::env::args().skip(1));
    let [topology, seed, pairs, at_once, percents @ ..] = &args[..] else {
        bail!("give TOPOLOGY SEED PAIRS AT_ONCE PERCENT...")
    };
    let blueprint =
        Blueprint::new(Topology::load(topology.as_ref())?, Duration::from_secs(21_600))?;
    let mut rng = fastrand::Rng::with_seed(seed.parse()?);
    for percent in percents {
        let mut cases = draw(&blueprint, pairs.parse()?, percent.parse()?, &mut rng)?;
        let mut world = World::new(&blueprint, rng.u64(..));
        world.forget_disks();
        // No replica takes anything for absent in its first minute.
        world.run_for(Duration::from_secs(65));
        world.measure_traffic();
        cases.chunks_mut(at_once.parse()?).for_each(|some| play(&mut world, some));
        println!("{percent}% denied");
        for has_way in [true, false] {
            let cases = Vec::from_iter(cases.iter().filter(|it| it.has_way == has_way));
            let paths = Vec::from_iter(cases.iter().filter_map(|it| it.path_after));
            let in_time = paths.iter().filter(|it| it.as_secs() < 2).count();
            println!("  a way exists: {has_way}, {} pairs", cases.len());
            println!("    a path: {}; within 2 s: {in_time}", spread(paths));
            println!("    refused: {}", spread(cases.iter().filter_map(|it| it.refused_after)));
            println!("    a host's checks: {}", spread(cases.iter().map(|it| it.checks)));
        }
        for (name, none_kept) in [("kept", false), ("only requested", true)] {
            let some = cases.iter().filter(|it| it.has_way && it.has_none_kept == none_kept);
            let lacking = some.clone().filter(|it| it.lacks_spare).count();
            let (users, all) = (some.clone().filter(|it| it.has_used_map).count(), some.count());
            println!("  with {name} paths: {all}; {users} used the map, {lacking} lack a spare");
        }
        println!("  messages and bytes: {:?}", world.traffic.take().unwrap_or_default());
    }
    Ok(())
}

/// So many pairs in different domains that have a way, and up to a fifth as many that have none.
fn draw(
    blueprint: &Blueprint,
    pairs: usize,
    percent: u32,
    rng: &mut fastrand::Rng,
) -> Result<Vec<Case>> {
    let (graph, members) = (blueprint.topology.graph(), blueprint.members.iter());
    let members = members.map(|it| &it.topology);
    let ends = Vec::from_iter(members.clone().filter(|it| !it.core).map(|it| it.isd_as));
    let carriers =
        members.filter(|it| it.core || it.interfaces().any(|it| it.link_to == LinkTo::Child));
    let (mut cases, mut left) = (Vec::new(), [pairs / 5, pairs]);
    while left[1] > 0 {
        let ends @ [src, dst] = [(); 2].map(|()| ends[rng.usize(..ends.len())]);
        let others = carriers.clone().filter(|it| !ends.contains(&it.isd_as));
        let denied = others.filter(|_| rng.u32(..100) < percent);
        let acl = Vec::from_iter(denied.map(|it| format!("- {}", it.isd_as)).chain(["+".into()]));
        let judge = tessa_check::Policy::new(&acl, None).ok().context("the checker's policy")?;
        let place = |it: IsdAs| graph.position(Name(it.0)).context("no such member");
        let has_way =
            !Towards::new(&graph, &judge, &[], place(dst)?).paths(place(src)?, 1).is_empty();
        if src.isd() != dst.isd() && left[usize::from(has_way)] > 0 {
            left[usize::from(has_way)] -= 1;
            let (policy, path_after, refused_after) = (Policy::new(&acl, None)?, None, None);
            cases.push(Case {
                ends,
                policy,
                has_way,
                path_after,
                refused_after,
                told: None,
                checks: 0,
                has_used_map: false,
                judge,
                has_none_kept: false,
                lacks_spare: false,
            });
        }
    }
    Ok(cases)
}

/// Starts a new host for each case, all at once.
fn play(world: &mut World, cases: &mut [Case]) {
    let (began, mut hosts) = (world.elapsed(), BTreeMap::new());
    for case in cases {
        let host = world.add_host(case.ends[0]);
        let (directory, now) = world.directory(host);
        hosts.insert(host, (directory.want(case.ends[1], &case.policy, now), case));
    }
    while let Some(observation) = world.next_observation(began + WATCH) {
        let Observation::Directory(host, event) = observation else { continue };
        let Some((_, case)) = hosts.get_mut(&host) else { continue };
        match event {
            Event::Paths { paths, .. } => {
                assert!(paths.iter().all(|path| case.policy.check(path.hops()).is_ok()));
                case.path_after.get_or_insert(world.elapsed() - began);
            }
            Event::NoPaths { why, .. } if !why.is_transient() => {
                case.refused_after.get_or_insert(world.elapsed() - began);
            }
            Event::NoPaths { why, .. } => case.told = Some(why),
            _ => {}
        }
    }
    let (graph, lately) = (world.blueprint.topology.graph(), world.wall() - 2 * WATCH);
    for (host, (route, case)) in hosts {
        let paths = world.directory(host).0.paths(route);
        let mut segments = paths.iter().flat_map(Path::segments);
        case.has_none_kept = segments.all(|it| it.originated_at() > lately);
        let mut links = paths.first().into_iter().flat_map(Path::links);
        let has_way_round = |Link([(member, id), _])| {
            let [src, dst] = case.ends.map(|it| graph.position(Name(it.0)));
            let down = [graph.exit(End(Name(member.0), id))?.link];
            Some(Towards::new(&graph, &case.judge, &down, dst?).reachable(src?))
        };
        case.lacks_spare = links.any(|link| {
            paths.iter().all(|path| path.links().any(|it| it == link))
                && has_way_round(link) == Some(true)
        });
        let stats = world.directory(host).0.stats();
        (case.checks, case.has_used_map) = (stats.signatures_checked, stats.map_searches > 0);
        if case.path_after.or(case.refused_after).is_none() {
            println!("{} to {} still waits: {:?}", case.ends[0], case.ends[1], case.told);
        }
        world.begin(Fault::Pause(host));
    }
}

fn spread<T: Ord + std::fmt::Debug>(values: impl IntoIterator<Item = T>) -> String {
    let mut values = Vec::from_iter(values);
    values.sort();
    let at = |percent: usize| &values[(values.len() - 1) * percent / 100];
    match values.len() {
        0 => "0".into(),
        count => {
            format!("{count} (median {:.2?}, 90% {:.2?}, most {:.2?})", at(50), at(90), at(100))
        }
    }
}
