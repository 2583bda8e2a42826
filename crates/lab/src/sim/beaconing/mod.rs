//! What beaconing and registration must have achieved, judged from the replicas' stores and the
//! true topology.

#[cfg(test)]
mod flapping;
#[cfg(test)]
mod link_types;
#[cfg(test)]
mod needs;
mod spares;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use tessa_check::{End, Graph, Name, Towards};
use tessa_clock::Wall;
use tessa_path::{Path, Policy, Query, Segment, SegmentId, Verified, combine};
use tessa_store::Shelf;
use tessa_wire::IsdAs;

pub use self::spares::{Shortfall, Spares};
use super::World;
use crate::Topology;

/// The most paths that an endpoint keeps to one peer.
const CACHED_PATHS: usize = 50;

/// The most segments that a member may keep: in all, or as a core from one origin.
const MAX_KEPT: usize = 64;

/// All segments that a network could serve at one moment.
#[derive(Default)]
pub struct Census {
    /// The moment.
    pub now: Wall,
    /// Each member's own: a core's core segments, and any other member's up segments.
    pub kept: BTreeMap<IsdAs, Vec<Verified<Segment>>>,
    /// The down segments that cores hold, by the member that they lead to.
    pub registered: BTreeMap<IsdAs, Vec<Verified<Segment>>>,
}

impl Census {
    /// Reads the store of each member's first running replica.
    pub fn of(world: &World) -> Census {
        let mut census = Census { now: world.wall(), ..Census::default() };
        for network in &world.blueprint.topology.networks {
            let mut replicas = world.replicas_of(network.isd_as);
            let Some(replica) = replicas.find_map(|node| world.replica(node)) else { continue };
            let servable =
                |shelf| replica.store().segments(shelf).filter(|s| s.servable(world.wall()));
            let own = servable(if network.core { Shelf::Core } else { Shelf::Up });
            census.kept.insert(network.isd_as, own.cloned().collect());
            for segment in servable(Shelf::Down) {
                census.registered.entry(segment.last()).or_default().push(segment.clone());
            }
        }
        census
    }

    /// The paths that an endpoint with all these segments would keep.
    pub fn paths(&self, topology: &Topology, src: IsdAs, dst: IsdAs) -> Vec<Path> {
        let is_core = |isd_as| topology.network(isd_as).is_some_and(|network| network.core);
        // A core's only up segment is the one that it registers with itself, to list its peers.
        let ups = of(if is_core(src) { &self.registered } else { &self.kept }, src);
        let downs = of(&self.registered, dst);
        let tops = |segments: &[Verified<Segment>], end| -> BTreeSet<IsdAs> {
            segments.iter().map(|s| s.first()).chain([end]).filter(|&top| is_core(top)).collect()
        };
        let far = tops(downs, dst);
        let cores = tops(ups, src).into_iter().flat_map(|near| of(&self.kept, near));
        let cores: Vec<_> =
            cores.filter(|segment| far.contains(&segment.first())).cloned().collect();
        combine(&Query {
            src,
            dst,
            ups,
            cores: &cores,
            downs,
            policy: &Policy::default(),
            is_down: &|_, _| false,
            router_of: &|_| 0,
            now: self.now,
            limit: CACHED_PATHS,
        })
    }

    /// The fewest links, if at most `most`, whose failure leaves none of the pair's cached paths
    /// although the topology still has one. 0 if there is no cached path to begin with.
    pub fn weakness(
        &self,
        topology: &Topology,
        graph: &Graph,
        pair: [IsdAs; 2],
        most: usize,
    ) -> Option<usize> {
        let link =
            |hop: &tessa_path::PathHop| Some(graph.exit(End(Name(hop.isd_as.0), hop.egress))?.link);
        let paths = self.paths(topology, pair[0], pair[1]);
        let paths: Vec<Vec<usize>> =
            paths.iter().map(|p| p.hops().iter().filter_map(link).collect()).collect();
        let [src, dst] = pair.map(|isd_as| graph.position(Name(isd_as.0)));
        let (src, dst, anything) = (src?, dst?, tessa_check::Policy::default());
        let survives = |down: &[usize]| Towards::new(graph, &anything, down, dst).reachable(src);
        (0..=most).find(|&count| can_cut(&paths, &mut Vec::new(), count, &survives))
    }

    /// Every member, and every core's origin, for which nothing will be left to serve at `when`.
    pub fn gaps(&self, topology: &Topology, graph: &Graph, when: Wall) -> Vec<String> {
        let lasting =
            |segments, isd_as| of(segments, isd_as).iter().filter(move |s| s.servable(when));
        let mut gaps = Vec::new();
        for network in &topology.networks {
            let me = network.isd_as;
            if network.core {
                let origins: BTreeSet<_> = lasting(&self.kept, me).map(|s| s.first()).collect();
                let cores =
                    topology.networks.iter().filter(|other| other.core && other.isd_as != me);
                let lacking = cores.map(|core| core.isd_as).filter(|core| !origins.contains(core));
                let lacking = lacking.filter(|&core| {
                    Census::default().weakness(topology, graph, [me, core], 0).is_some()
                });
                gaps.extend(
                    lacking.map(|origin| format!("{me} has no core segment from {origin}")),
                );
            } else if lasting(&self.kept, me).next().is_none() {
                gaps.push(format!("{me} has no up segment"));
            } else if lasting(&self.registered, me).next().is_none() {
                gaps.push(format!("{me} has no down segment"));
            }
        }
        gaps
    }

    /// What is wrong with a network that has been left in peace: a gap, a bound exceeded, or an up
    /// segment that its core lacks.
    pub fn flaws(&self, topology: &Topology, graph: &Graph) -> Vec<String> {
        let mut flaws = self.gaps(topology, graph, self.now);
        for network in &topology.networks {
            let (me, kept) = (network.isd_as, of(&self.kept, network.isd_as));
            let mut counts = BTreeMap::new();
            for segment in kept {
                *counts.entry(Some(segment.first()).filter(|_| network.core)).or_insert(0) += 1;
            }
            if counts.values().any(|&count| count > MAX_KEPT) {
                flaws.push(format!("{me} keeps too many segments: {counts:?}"));
            }
            let registered: BTreeSet<SegmentId> =
                of(&self.registered, me).iter().map(|s| s.id()).collect();
            let unregistered =
                kept.iter().filter(|s| !network.core && !registered.contains(&s.id()));
            flaws.extend(unregistered.map(|segment| format!("{} is not registered", **segment)));
        }
        flaws
    }
}

fn of(segments: &BTreeMap<IsdAs, Vec<Verified<Segment>>>, isd_as: IsdAs) -> &[Verified<Segment>] {
    segments.get(&isd_as).map_or(&[], Vec::as_slice)
}

/// Whether `count` more links can join `down` so that no path is left, and the topology survives.
pub(super) fn can_cut(
    paths: &[Vec<usize>],
    down: &mut Vec<usize>,
    count: usize,
    survives: &dyn Fn(&[usize]) -> bool,
) -> bool {
    let Some(intact) = paths.iter().find(|path| !path.iter().any(|link| down.contains(link)))
    else {
        return survives(down);
    };
    count > 0
        && intact.iter().any(|&link| {
            down.push(link);
            let cut = can_cut(paths, down, count - 1, survives);
            down.pop();
            cut
        })
}

impl Topology {
    /// The same, as the independent checker searches it.
    pub fn graph(&self) -> Graph {
        let setup = crate::traffic::setup(&crate::Scenario::idle(self.clone()));
        Graph::new(setup.networks, setup.links)
    }
}
