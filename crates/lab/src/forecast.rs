//! Where a scenario's messages are expected to go, before any is sent.
//!
//! It stands in for measurement where there is none, as when nodes are placed on machines. Each
//! pair of hosts picks among the fastest paths of the topology by the senders' own [`spread`].

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::time::Duration;

use anyhow::Result;
use fastrand::Rng;
use foldhash::quality::FixedState;
use tessa_check::history::Setup;
use tessa_check::{Exit, Reach, World};
use tessa_endpoint::spread;

use crate::layout::Senders;
use crate::traffic::Flows;
use crate::{Layout, parallel};

/// What a link's routers add to its latency: half a lab's batching wait. Senders measure it.
const TOLL_US: u32 = 2000;
/// A host keeps no more paths to a network than this.
const MOST_PATHS: usize = 50;
const LOOK_BACK_S: f64 = 5.0;

/// Messages a second between two nodes, both ways together, with the lower index first.
pub(crate) type Traffic = BTreeMap<(usize, usize), f64>;

/// What senders take a lab's routers to add to a round trip.
#[derive(Clone)]
pub(crate) struct Routers {
    each: Duration,
    /// By the slot of a link's end, its router.
    of_ends: Vec<usize>,
}

impl Routers {
    pub fn of(layout: &Layout) -> Routers {
        Routers { each: layout.batching().router_delay(), of_ends: layout.end_routers.clone() }
    }

    /// For the path that leaves by the ends with these `slots`.
    fn delay(&self, slots: &[usize]) -> Duration {
        let is_one = |[came, goes]: &&[usize; 2]| self.of_ends[came ^ 1] == self.of_ends[*goes];
        self.each * (2 * slots.len() - slots.array_windows().filter(is_one).count()) as u32
    }
}

/// A path that some peer may choose.
struct Candidate {
    /// Its round trip, and what its routers add to that.
    rtt: Duration,
    in_routers: Duration,
    slots: Vec<usize>,
}

impl Candidate {
    fn cost(&self, draw: u8) -> Duration {
        self.rtt + spread(self.rtt, draw) + self.in_routers
    }
}

/// A path for each flow.
pub(crate) struct Forecast<'a> {
    flows: &'a Flows,
    /// By flow: the slots of the link ends that it leaves by.
    paths: Vec<Vec<usize>>,
}

impl<'a> Forecast<'a> {
    /// The paths while the links with the indices `down` are out.
    pub fn new(flows: &'a Flows, routers: &Routers, down: &[usize]) -> Result<Forecast<'a>> {
        let world = world(&flows.setup, routers)?;
        // By destination and then source, since one search serves all paths to a network.
        let mut routes = BTreeMap::<usize, BTreeMap<usize, Vec<usize>>>::new();
        for (index, flow) in flows.flows.iter().enumerate() {
            let [from, to] = [flow.from, flow.to].map(|end| flows.endpoints[end].network);
            routes.entry(to).or_default().entry(from).or_default().push(index);
        }
        let route = |(to, sources): &(usize, BTreeMap<usize, Vec<usize>>)| {
            let (mut reach, mut routed) = (world.reach(down), Vec::new());
            for (&from, own) in sources {
                let candidates = candidates(&world, &mut reach, routers, from, *to);
                routed.extend(own.iter().filter_map(|&index| {
                    let flow = &flows.flows[index];
                    let hosts = [flow.from, flow.to].map(|end| flows.endpoints[end].host);
                    let draw = |path| FixedState::with_seed(0).hash_one((hosts, path)) as u8;
                    let best = candidates.iter().min_by_key(|it| it.cost(draw(&it.slots)));
                    Some((index, best?.slots.clone()))
                }));
            }
            routed
        };
        let mut paths = vec![Vec::new(); flows.flows.len()];
        for (flow, path) in parallel::map(&Vec::from_iter(routes), route).into_iter().flatten() {
            paths[flow] = path;
        }
        Ok(Forecast { flows, paths })
    }

    /// A slow flow counts with the chance that it sends in the time that "busiest" looks back.
    pub fn senders(&self) -> Senders {
        let mut rng = Rng::with_seed(0);
        let mut senders = vec![Vec::new(); 2 * self.flows.setup.links.len()];
        for (flow, path) in self.flows.flows.iter().zip(&self.paths) {
            if rng.f64() >= (-flow.messages_per_s * LOOK_BACK_S).exp() {
                path.iter().for_each(|slot| senders[*slot].push(flow.from as u32));
            }
        }
        senders
    }

    pub fn traffic(&self, layout: &Layout) -> Traffic {
        let mut traffic = Traffic::new();
        for (flow, path) in self.flows.flows.iter().zip(&self.paths).filter(|(_, p)| !p.is_empty())
        {
            let routers =
                path.iter().flat_map(|slot| [*slot, slot ^ 1]).map(|s| layout.end_routers[s]);
            let mut at = self.flows.endpoints[flow.from].host;
            for next in routers.chain([self.flows.endpoints[flow.to].host]) {
                if next != at {
                    *traffic.entry((at.min(next), at.max(next))).or_default() +=
                        flow.messages_per_s;
                }
                at = next;
            }
        }
        traffic
    }
}

/// The topology, with each link's toll in its latency, and the one router that each link adds at least.
fn world(setup: &Setup, routers: &Routers) -> Result<World> {
    let (mut setup, toll_us) = (setup.clone(), TOLL_US + routers.each.as_micros() as u32 / 2);
    setup.links.iter_mut().for_each(|link| link.latency_us += toll_us);
    Ok(World::new(&setup)?)
}

/// The paths that some peer may prefer to the fastest.
fn candidates(
    world: &World,
    reach: &mut Reach,
    routers: &Routers,
    from: usize,
    to: usize,
) -> Vec<Candidate> {
    let candidate = |path: &Vec<Exit>| {
        let latency =
            |exit: &Exit| Duration::from_micros(world.graph.links()[exit.link].latency_us.into());
        let rtt = path.iter().map(|exit| (2 * latency(exit)).saturating_sub(routers.each)).sum();
        let slots = Vec::from_iter(path.iter().map(|exit| exit.slot as usize));
        Candidate { rtt, in_routers: routers.delay(&slots), slots }
    };
    let search = reach.towards(from, to);
    let Some(first) = search.paths(from, 1).first().map(candidate) else { return Vec::new() };
    let most_us = (first.cost(u8::MAX) - routers.each).as_micros() as u64 / 2;
    search.paths_within(from, most_us, MOST_PATHS).iter().map(candidate).collect()
}

#[cfg(test)]
mod tests {
    use tessa_check::{End, Name};
    use tessa_path::Path;

    use super::*;
    use crate::Scenario;
    use crate::layout::Underlay;
    use crate::sim::{self, Blueprint};
    use crate::topology::Shape;

    /// The paths come from real replicas and directories here, and from a search of the graph there.
    #[test]
    fn senders_choose_among_the_paths_that_the_forecast_expects() {
        let scenario = Scenario::idle(Shape::new(45, 3, 10).generate().unwrap());
        let blueprint = Blueprint::new(scenario.topology.clone(), Duration::from_secs(21_600));
        let mut network = sim::World::new(&blueprint.unwrap(), 1);
        network.run_for(Duration::from_secs(70));
        let routes = network.keep_routes(6).paths(&mut network);

        let layout = Layout::unplaced(&scenario, Vec::new(), Underlay::default());
        let routers = Routers::of(&layout);
        let world = world(&crate::traffic::setup(&scenario), &routers).unwrap();
        let (mut reach, mut rng) = (world.reach(&[]), Rng::with_seed(0));
        let exits = |path: &Path| {
            let ends = path.hops().iter().map(|hop| End(Name(hop.isd_as.0), hop.egress));
            Vec::from_iter(ends.filter_map(|end| world.graph.exit(end)))
        };
        // By link: the picks of real hosts, and the forecast's.
        let mut picks = vec![[0u32; 2]; world.graph.links().len()];
        for paths in &routes {
            let real = Vec::from_iter(paths.iter().map(|path| {
                let toll = Duration::from_micros(TOLL_US.into()) * (path.hops().len() as u32 - 1);
                let slots = exits(path).into_iter().map(|exit| exit.slot as usize);
                let (rtt, in_routers) =
                    (2 * (path.latency() + toll), routers.each * path.routers().into());
                Candidate { rtt, in_routers, slots: slots.collect() }
            }));
            let ends = exits(&paths[0]);
            let (from, to) = (ends[0].from_network, ends[ends.len() - 1].to_network);
            for (side, paths) in
                [real, candidates(&world, &mut reach, &routers, from, to)].iter().enumerate()
            {
                for _ in 0..100 {
                    let best = paths.iter().min_by_key(|it| it.cost(rng.u8(..)));
                    best.unwrap().slots.iter().for_each(|slot| picks[slot / 2][side] += 1);
                }
            }
        }
        let [real, wrong] = [|it: &[u32; 2]| it[0], |it: &[u32; 2]| it[0].abs_diff(it[1])]
            .map(|count| picks.iter().map(count).sum::<u32>());
        assert!(routes.len() == 270 && wrong < real / 20, "{wrong} of {real}");
    }
}
