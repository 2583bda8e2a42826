//! Simulates three core routers, or four core links, failing at once, and prints how long the routes
//! that lost every path waited for one that works. The scenario gives the topology and the policies.
//!
//! `cargo run --release -p tessa-lab --example stranded SCENARIO EPISODES`
//!
//! Senders are a model: every 100 ms they learn of the first dead link of each path that they have,
//! and they ask for lookups about as often as an engine may.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tessa_endpoint::directory::RouteId;
use tessa_lab::sim::{Blueprint, Fault, NodeId, World};
use tessa_lab::{Scenario, load};
use tessa_path::Policy;
use tessa_wire::{IfId, IsdAs, LinkTo};

const STEP_MS: u64 = 20;
const LEARN_EVERY_MS: u64 = 100;
const WATCH_MS: u64 = 10_000;
const PEERS: usize = 12;

struct Sender {
    host: NodeId,
    suspects: BTreeSet<(IsdAs, IfId)>,
    wide_lookups: u32,
    /// The routes that wait, and when each may next ask for a lookup.
    routes: Vec<(RouteId, u64)>,
}

fn main() -> Result<()> {
    let [_, file, episodes] = &Vec::from_iter(std::env::args())[..] else {
        anyhow::bail!("name a scenario and a number of episodes");
    };
    let scenario = Scenario::load(Path::new(file))?;
    let blueprint = Blueprint::new(scenario.topology.clone(), Duration::from_secs(21_600))?;
    let (mut waits, mut routes) = (Vec::new(), 0);
    for seed in 0..episodes.parse()? {
        let all = episode(&scenario, &blueprint, seed)?;
        routes += all.len();
        waits.extend(all.into_iter().filter(|&wait| wait > 0));
    }
    let over = |limit| waits.iter().filter(|&&wait| wait > limit).count();
    println!("{routes} routes had a way left, and {} of them no path on it", waits.len());
    for limit in [300, 700, 1_000, 2_000, 4_000, WATCH_MS - 1] {
        println!("over {limit} ms: {}", over(limit));
    }
    Ok(())
}

/// The wait of each route for which the topology still has a permitted path.
fn episode(scenario: &Scenario, blueprint: &Arc<Blueprint>, seed: u64) -> Result<Vec<u64>> {
    let (mut world, mut rng) = (World::new(blueprint, seed), fastrand::Rng::with_seed(seed));
    let (faults, dead) = draw_faults(blueprint, &mut rng);
    let truth = tessa_check::World::new(&load::setup(scenario))?;
    let (mut reach, networks) = (truth.reach(&dead), &scenario.topology.networks);
    world.run_for(Duration::from_secs(10));
    let mut senders = Vec::new();
    for (from, network) in networks.iter().enumerate() {
        let rule = scenario.policy_of(network.isd_as).map(|index| &scenario.policies[index]);
        let policy = rule.map(|rule| Policy::new(&rule.acl, rule.sequence.as_deref()));
        let (policy, host) =
            (policy.transpose()?.unwrap_or_default(), world.add_host(network.isd_as));
        let (directory, now) = world.directory(host);
        let peers = rng.choose_multiple(0..networks.len(), PEERS).into_iter();
        let peers = peers.filter(|&to| to != from && reach.has_path(from, to));
        let routes = peers.map(|to| (directory.want(networks[to].isd_as, &policy, now), 0));
        let routes = routes.collect();
        senders.push(Sender { host, suspects: BTreeSet::new(), wide_lookups: 2, routes });
    }
    world.run_for(Duration::from_secs(10));
    faults.into_iter().for_each(|fault| world.begin(fault));

    let is_dead = |(isd_as, id): &(IsdAs, IfId)| {
        blueprint.slot(*isd_as, *id).is_some_and(|slot| dead.contains(&(slot / 2)))
    };
    let mut waits = Vec::new();
    for ms in (0..WATCH_MS).step_by(STEP_MS as usize) {
        for Sender { host, suspects, wide_lookups, routes } in &mut senders {
            routes.retain_mut(|(route, ask_at)| {
                let (directory, now) = world.directory(*host);
                let first_dead = |path: &tessa_path::Path| {
                    path.hops().iter().map(|hop| (hop.isd_as, hop.egress)).find(is_dead)
                };
                let paths = directory.paths(*route);
                let Some(culprits) = paths.iter().map(first_dead).collect::<Option<Vec<_>>>()
                else {
                    waits.push(ms);
                    return false;
                };
                if ms > 0 && ms % LEARN_EVERY_MS == 0 {
                    suspects.extend(culprits);
                    directory.around(*route, suspects.iter().copied().collect(), now);
                    if *ask_at <= ms {
                        match wide_lookups.checked_sub(1) {
                            Some(_) => directory.wider(*route, now),
                            None => directory.more(*route, now),
                        }
                        (*wide_lookups, *ask_at) = (wide_lookups.saturating_sub(1), 2 * ms + 900);
                    }
                }
                true
            });
        }
        world.run_for(Duration::from_millis(STEP_MS));
    }
    waits.extend(senders.iter().flat_map(|sender| &sender.routes).map(|_| WATCH_MS));
    Ok(waits)
}

/// The faults, and the links that they take out.
fn draw_faults(blueprint: &Blueprint, rng: &mut fastrand::Rng) -> (Vec<Fault>, Vec<usize>) {
    if rng.u8(..3) == 0 {
        let links = blueprint.topology.links.iter().enumerate();
        let core_links =
            links.filter(|(_, link)| link.kind == LinkTo::Core).map(|(index, _)| index);
        let dead = rng.choose_multiple(core_links, 4);
        return (dead.iter().map(|link| Fault::Cut(2 * link)).collect(), dead);
    }
    let cores = blueprint.members.iter().map(|member| &member.topology).filter(|it| it.core);
    let routers = cores.flat_map(|core| (0..core.routers.len()).map(move |index| (core, index)));
    let (mut faults, mut dead) = (Vec::new(), Vec::new());
    for (core, index) in rng.choose_multiple(routers, 3) {
        faults.push(Fault::KillRouter(core.isd_as, index));
        let ends = core.routers[index].interfaces.iter();
        dead.extend(ends.filter_map(|end| Some(blueprint.slot(core.isd_as, end.id)? / 2)));
    }
    (faults, dead)
}
