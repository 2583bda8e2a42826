//! Simulates several failures at once, and prints how long the routes that lost every path waited for
//! one that works, and what that cost. The scenario gives the topology, the policies, and with
//! `peers_per_endpoint` each host's routes.
//!
//! `cargo run --release -p tessa-lab --example stranded SCENARIO EPISODES`
//!
//! An episode takes three core routers or four core links. With `domain` for EPISODES there is one,
//! which takes the first router of each member of domain 1. With `@25` it takes the named links and
//! whole members that the scenario cuts or kills at 25 s.
//!
//! Senders are a model: every 100 ms they learn of the first dead link of each path that they have,
//! and ask for paths that avoid all that they know of.

#![allow(clippy::print_stdout)]

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use tessa_endpoint::directory::RouteId;
use tessa_lab::scenario::{Action, LinkChoice, NodeChoice};
use tessa_lab::sim::{Blueprint, Fault, NodeId, World};
use tessa_lab::{Scenario, traffic};
use tessa_path::Policy;
use tessa_wire::{IfId, IsdAs, LinkTo};

const STEP_MS: u64 = 20;
const LEARN_EVERY_MS: u64 = 100;
const WATCH_MS: u64 = 10_000;

struct Sender {
    host: NodeId,
    suspects: BTreeSet<(IsdAs, IfId)>,
    /// The routes that wait, and whether each has a way at all.
    routes: Vec<(RouteId, bool)>,
}

fn main() -> Result<()> {
    let [_, file, episodes] = &Vec::from_iter(std::env::args())[..] else {
        anyhow::bail!("name a scenario and a number of episodes");
    };
    let scenario = Scenario::load(Path::new(file))?;
    let blueprint = Blueprint::new(scenario.topology.clone(), Duration::from_secs(21_600))?;
    let (mut waits, mut routes) = (Vec::new(), 0);
    let (is_domain, mut spent) = (episodes == "domain", [0; 3]);
    let at_s: Option<f64> = episodes.strip_prefix('@').map(str::parse).transpose()?;
    for seed in 0..if is_domain || at_s.is_some() { 1 } else { episodes.parse()? } {
        let rng = &mut fastrand::Rng::with_seed(seed);
        let faults = match at_s {
            Some(at_s) => named_faults(&scenario, &blueprint, at_s)?,
            None => draw_faults(&blueprint, is_domain, rng),
        };
        let (all, cost) = episode(&scenario, &blueprint, faults, rng)?;
        spent = [0, 1, 2].map(|kind| spent[kind] + cost[kind]);
        routes += all.len();
        waits.extend(all.into_iter().filter(|&wait| wait > 0));
    }
    let over = |limit| waits.iter().filter(|&&wait| wait > limit).count();
    println!("{routes} routes had a way left, and {} of them no path on it", waits.len());
    for limit in [300, 700, 1_000, 2_000, 4_000, WATCH_MS - 1] {
        println!("over {limit} ms: {}", over(limit));
    }
    let [lookups, by_hosts, by_replicas] = spent;
    println!("{lookups} lookups; signature checks: {by_hosts} by hosts, {by_replicas} by replicas");
    Ok(())
}

/// Lookups, and the signature checks of hosts and of replicas, so far.
fn cost(world: &mut World, senders: &[Sender]) -> [u64; 3] {
    let stats = Vec::from_iter(senders.iter().map(|it| world.directory(it.host).0.stats()));
    [
        stats.iter().map(|stats| stats.route_lookups).sum(),
        stats.iter().map(|stats| stats.signatures_checked).sum(),
        world.metric_sum("tessa_signatures_checked_total") as u64,
    ]
}

/// The wait of each route for which the topology still has a permitted path, and the [`cost`].
fn episode(
    scenario: &Scenario,
    blueprint: &Arc<Blueprint>,
    (faults, dead): (Vec<Fault>, Vec<usize>),
    rng: &mut fastrand::Rng,
) -> Result<(Vec<u64>, [u64; 3])> {
    let mut world = World::new(blueprint, rng.u64(..));
    let truth = tessa_check::World::new(&traffic::setup(scenario))?;
    let (mut reach, networks) = (truth.reach(&dead), &scenario.topology.networks);
    world.run_for(Duration::from_secs(10));
    let mut senders = Vec::new();
    for (from, network) in networks.iter().enumerate() {
        let rule = scenario.policy_of(network.isd_as).map(|index| &scenario.policies[index]);
        let policy = rule.map(|rule| Policy::new(&rule.acl, rule.sequence.as_deref()));
        let (policy, host) =
            (policy.transpose()?.unwrap_or_default(), world.add_host(network.isd_as));
        let (directory, now) = world.directory(host);
        let peers = rng
            .choose_multiple(0..networks.len(), scenario.load.peers_per_endpoint as usize)
            .into_iter();
        let peers = peers.filter(|&to| to != from);
        let routes = peers.map(|to| {
            (directory.want(networks[to].isd_as, &policy, now), reach.has_path(from, to))
        });
        let routes = routes.collect();
        senders.push(Sender { host, suspects: BTreeSet::new(), routes });
    }
    world.run_for(Duration::from_secs(20));
    let before = cost(&mut world, &senders);
    faults.into_iter().for_each(|fault| world.begin(fault));

    let is_dead = |(isd_as, id): &(IsdAs, IfId)| {
        blueprint.slot(*isd_as, *id).is_some_and(|slot| dead.contains(&(slot / 2)))
    };
    let mut waits = Vec::new();
    for ms in (0..WATCH_MS).step_by(STEP_MS as usize) {
        for Sender { host, suspects, routes } in &mut senders {
            routes.retain_mut(|(route, has_way)| {
                let (directory, now) = world.directory(*host);
                let first_dead = |path: &tessa_path::Path| {
                    path.hops().iter().map(|hop| (hop.isd_as, hop.egress)).find(is_dead)
                };
                let paths = directory.paths(*route);
                let Some(culprits) = paths.iter().map(first_dead).collect::<Option<Vec<_>>>()
                else {
                    waits.extend(has_way.then_some(ms));
                    return false;
                };
                if !paths.is_empty() && ms > 0 && ms % LEARN_EVERY_MS == 0 {
                    suspects.extend(culprits);
                    directory.more(*route, suspects.iter().copied().collect(), now);
                }
                true
            });
        }
        world.run_for(Duration::from_millis(STEP_MS));
    }
    waits.extend(
        senders.iter().flat_map(|sender| &sender.routes).filter(|it| it.1).map(|_| WATCH_MS),
    );
    let after = cost(&mut world, &senders);
    Ok((waits, [0, 1, 2].map(|kind| after[kind] - before[kind])))
}

/// The faults, and the links that they take out.
fn draw_faults(
    blueprint: &Blueprint,
    is_domain: bool,
    rng: &mut fastrand::Rng,
) -> (Vec<Fault>, Vec<usize>) {
    if !is_domain && rng.u8(..3) == 0 {
        let links = blueprint.topology.links.iter().enumerate();
        let core_links =
            links.filter(|(_, link)| link.kind == LinkTo::Core).map(|(index, _)| index);
        let dead = rng.choose_multiple(core_links, 4);
        return (dead.iter().map(|link| Fault::Cut(2 * link)).collect(), dead);
    }
    let members = blueprint.members.iter().map(|member| &member.topology);
    let cores = members.clone().filter(|it| it.core);
    let routers = cores.flat_map(|core| (0..core.routers.len()).map(move |index| (core, index)));
    let (mut faults, mut dead) = (Vec::new(), Vec::new());
    let firsts = members.filter(|it| it.isd_as.isd() == 1).map(|member| (member, 0));
    for (member, index) in
        if is_domain { firsts.collect() } else { rng.choose_multiple(routers, 3) }
    {
        faults.push(Fault::KillRouter(member.isd_as, index));
        let ends = member.routers[index].interfaces.iter();
        dead.extend(ends.filter_map(|end| Some(blueprint.slot(member.isd_as, end.id)? / 2)));
    }
    (faults, dead)
}

/// The same for the scenario's own events at one time.
fn named_faults(
    scenario: &Scenario,
    blueprint: &Blueprint,
    at_s: f64,
) -> Result<(Vec<Fault>, Vec<usize>)> {
    let (mut faults, mut slots) = (Vec::new(), Vec::new());
    for event in scenario.events.iter().filter(|event| event.at_s == at_s) {
        match &event.action {
            Action::Cut { link: LinkChoice::End(end), .. } => {
                let slot = blueprint.slot(end.isd_as, end.id).context("no such link")?;
                faults.push(Fault::Cut(slot));
                slots.push(slot);
            }
            Action::Kill { nodes: NodeChoice::Named(names), .. } => {
                for name in names {
                    let isd_as = name.strip_suffix("/*").context("only whole members")?.parse()?;
                    let member = &blueprint.members[blueprint.member_index(isd_as)].topology;
                    faults
                        .extend((0..member.routers.len()).map(|it| Fault::KillRouter(isd_as, it)));
                    let ends = member.routers.iter().flat_map(|router| &router.interfaces);
                    slots.extend(ends.filter_map(|end| blueprint.slot(isd_as, end.id)));
                }
            }
            other => anyhow::bail!("it cannot play {other:?}"),
        }
    }
    Ok((faults, slots.into_iter().map(|slot| slot / 2).collect()))
}
