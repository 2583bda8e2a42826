//! Which single failures would take all the good segments that a member holds.

use std::collections::{BTreeMap, BTreeSet};

use tessa_path::Segment;
use tessa_path::set::Standing;
use tessa_store::Shelf;
use tessa_wire::{IfId, Isd, IsdAs};

use crate::sim::World;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Part {
    Link(IsdAs, IfId),
    /// By its first interface.
    Router(IsdAs, IfId),
    Member(IsdAs),
    Border(Isd, Isd),
}

/// What all segments under present keys have in common, and their number: for each core and
/// origin, and for each other member.
pub struct Spares(BTreeMap<(IsdAs, Option<IsdAs>), (BTreeSet<Part>, usize)>);

/// How many cores' origins and other members are worse off than they were, each counted once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Shortfall {
    /// No segment is left.
    pub no_path: usize,
    /// One link, router, member or border can take all, and could not before.
    pub no_spare: usize,
    /// There are fewer.
    pub too_few: usize,
}

impl Spares {
    /// Reads the store of each member's first running replica. Routers are those of the true
    /// topology, whatever the segments say.
    pub fn of(world: &World) -> Spares {
        let mut pools: BTreeMap<_, (BTreeSet<Part>, usize)> = BTreeMap::new();
        for network in &world.blueprint.topology.networks {
            let mut replicas = world.replicas_of(network.isd_as);
            let Some(replica) = replicas.find_map(|node| world.replica(node)) else { continue };
            let held = replica.store().segments(if network.core { Shelf::Core } else { Shelf::Up });
            let is_good = |s: &&_| Standing::of(s, replica.trust(), world.wall()) == Standing::Good;
            for segment in held.filter(is_good) {
                let (pool, parts) = (network.core.then(|| segment.first()), parts(world, segment));
                let (common, count) =
                    pools.entry((network.isd_as, pool)).or_insert_with(|| (parts.clone(), 0));
                common.retain(|part| parts.contains(part));
                *count += 1;
            }
        }
        Spares(pools)
    }

    /// Compares with an `earlier` moment.
    pub fn shortfall_since(&self, earlier: &Spares) -> Shortfall {
        let mut shortfall = Shortfall::default();
        for (pool, (was_common, was_count)) in &earlier.0 {
            match self.0.get(pool) {
                None => shortfall.no_path += 1,
                Some((common, _)) if !common.is_subset(was_common) => shortfall.no_spare += 1,
                Some((_, count)) => {
                    // What was held beyond a share was only waiting to expire.
                    let share = if pool.1.is_some() { super::CACHED_PATHS } else { 32 };
                    shortfall.too_few += usize::from(*count < share.min(*was_count));
                }
            }
        }
        shortfall
    }
}

fn parts(world: &World, segment: &Segment) -> BTreeSet<Part> {
    let router = |isd_as, id| {
        let topology = &world.blueprint.members[world.blueprint.member_index(isd_as)].topology;
        Some(Part::Router(isd_as, topology.router_of(id)?.interfaces.first()?.id))
    };
    let mut parts = BTreeSet::new();
    for [from, to] in segment.hops().array_windows() {
        let (left, entered) = (from.isd_as.isd(), to.isd_as.isd());
        parts.extend([Part::Link(from.isd_as, from.egress), Part::Member(from.isd_as)]);
        parts.extend(
            router(from.isd_as, from.egress).into_iter().chain(router(to.isd_as, to.ingress)),
        );
        parts.extend((left != entered).then_some(Part::Border(left, entered)));
    }
    parts
}
