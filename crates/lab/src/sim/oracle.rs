//! Holds the paths that hosts have against all that the topology allows. It reads no segment.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use tessa_path::Path;
use tessa_wire::{Isd, IsdAs, LinkTo};

use super::{Routes, World};
use crate::Topology;
use crate::topology::LinkEnd;

/// How many routes fall short of what the topology allows.
#[derive(Debug, Default, PartialEq)]
pub struct Shortfalls {
    /// Out of so many.
    pub routes: usize,
    /// They have under 20 paths, whatever the topology allows.
    pub under_20_paths: usize,
    /// Their fastest path is over 2 ms slower than the fastest there is.
    pub slow: usize,
    /// Those of them that stay inside one domain.
    pub slow_within_a_domain: usize,
    /// They lose every path to one link, router, transit member or border, although a way round exists.
    pub fall_to: BTreeMap<&'static str, usize>,
}

/// One failure.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Failure<'a> {
    Link(usize),
    Router(IsdAs, &'a str),
    Member(IsdAs),
    Border(Isd, Isd),
}

/// How far a path has come. It goes up, over core links or one peering link, and then down.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    Up,
    Across,
    Down,
}

struct Oracle<'a> {
    topology: &'a Topology,
    /// The link ends of each member.
    slots: BTreeMap<IsdAs, Vec<usize>>,
}

impl Routes {
    /// Judges their present paths, for a network in which every link is up.
    pub fn against_topology(&self, world: &mut World) -> Shortfalls {
        let (all, topology) = (self.paths(world), &world.blueprint.topology);
        let mut oracle = Oracle { topology, slots: BTreeMap::new() };
        for (slot, end) in topology.ends() {
            oracle.slots.entry(end.isd_as).or_default().push(slot);
        }
        let mut found = Shortfalls { routes: all.len(), ..Shortfalls::default() };
        for paths in all {
            let Some([src, .., dst]) = paths.first().map(Path::hops) else { continue };
            let ends = [src.isd_as, dst.isd_as];
            let fastest = oracle.fastest_us(ends, None).expect("the route has a path");
            let is_slow = paths[0].latency().as_micros() as u64 > fastest + 2_000;
            found.under_20_paths += usize::from(paths.len() < 20);
            found.slow += usize::from(is_slow);
            found.slow_within_a_domain += usize::from(is_slow && ends[0].isd() == ends[1].isd());
            let exposures = paths.iter().map(|path| oracle.exposure(path));
            let common = exposures.reduce(|common, next| &common & &next).unwrap_or_default();
            let avoidable = common.into_iter().filter(|&it| {
                !ends.map(Failure::Member).contains(&it)
                    && oracle.fastest_us(ends, Some(it)).is_some()
            });
            for kind in BTreeSet::from_iter(avoidable.map(Failure::kind)) {
                *found.fall_to.entry(kind).or_default() += 1;
            }
        }
        found
    }
}

impl<'a> Oracle<'a> {
    fn exposure(&self, path: &Path) -> BTreeSet<Failure<'a>> {
        let exits = path.hops().iter().map(|hop| LinkEnd { isd_as: hop.isd_as, id: hop.egress });
        let slots = exits.filter_map(|exit| {
            let mut own = self.slots[&exit.isd_as].iter();
            own.find(|&&slot| self.topology.end(slot).name() == exit)
        });
        slots.flat_map(|&slot| self.failures_of(slot / 2)).collect()
    }

    /// Each failure that takes this link.
    fn failures_of(&self, link: usize) -> impl Iterator<Item = Failure<'a>> + use<'a> {
        let ends = [&self.topology.links[link].a, &self.topology.links[link].b];
        let [a, b] = ends.map(|end| end.isd_as.isd());
        let at_ends =
            ends.map(|end| [Failure::Router(end.isd_as, &end.router), Failure::Member(end.isd_as)]);
        let border = (a != b).then_some(Failure::Border(a.min(b), a.max(b)));
        at_ends.into_iter().flatten().chain(border).chain([Failure::Link(link)])
    }

    /// Dijkstra's search. No path returns to the source's domain, or leaves the destination's.
    fn fastest_us(&self, [src, dst]: [IsdAs; 2], failure: Option<Failure<'a>>) -> Option<u64> {
        let (mut open, mut seen) =
            (BinaryHeap::from([Reverse((0, src, Stage::Up))]), BTreeSet::new());
        while let Some(Reverse((latency_us, here, stage))) = open.pop() {
            if here == dst {
                return Some(latency_us);
            }
            for &slot in self.slots[&here].iter().filter({
                let is_new = seen.insert((here, stage));
                move |_| is_new
            }) {
                let (link, next) =
                    (&self.topology.links[slot / 2], self.topology.end(slot ^ 1).isd_as);
                let stage = match link.kind {
                    LinkTo::Child if slot % 2 == 0 => Stage::Down,
                    LinkTo::Child if stage == Stage::Up => Stage::Up,
                    LinkTo::Core if stage < Stage::Down => Stage::Across,
                    LinkTo::Peer if stage == Stage::Up => Stage::Down,
                    _ => continue,
                };
                let strays = here.isd() != next.isd()
                    && (here.isd() == dst.isd() || next.isd() == src.isd());
                if !strays && self.failures_of(slot / 2).all(|it| Some(it) != failure) {
                    let link_us = (link.latency_ms * 1_000.0).round() as u64;
                    open.push(Reverse((latency_us + link_us, next, stage)));
                }
            }
        }
        None
    }
}

impl Failure<'_> {
    fn kind(self) -> &'static str {
        match self {
            Failure::Link(_) => "link",
            Failure::Router(..) => "router",
            Failure::Member(_) => "transit member",
            Failure::Border(..) => "border",
        }
    }
}
