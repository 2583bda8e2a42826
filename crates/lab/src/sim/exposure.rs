//! Which routes a few failures would leave without a path, compared with an earlier moment.

use tessa_path::Path;
use tessa_wire::{IfId, IsdAs};

use super::beaconing::can_cut;
use super::{Routes, World};

/// The links and the routers of each path of each route, at one moment.
pub struct Exposure(Vec<Parts>);

/// The links of each path of one route, and the routers of each.
type Parts = [Vec<Vec<usize>>; 2];

/// How many routes can lose every path to something that one of their earlier paths avoided.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Weakened {
    /// To one link.
    pub by_link: usize,
    /// To two links.
    pub by_two_links: usize,
    /// To one router, in any network.
    pub by_router: usize,
}

impl Exposure {
    /// Looks at the routes' present paths.
    pub fn of(world: &mut World, routes: &Routes) -> Exposure {
        let paths = routes.paths(world);
        let blueprint = &world.blueprint;
        // A router goes by the number of its first link end.
        let router = |(isd_as, id): (IsdAs, IfId)| {
            let topology = &blueprint.members[blueprint.member_index(isd_as)].topology;
            blueprint.slot(isd_as, topology.router_of(id)?.interfaces.first()?.id)
        };
        let links = |path: &Path| -> Vec<usize> {
            path.links().filter_map(|link| blueprint.slot(link.0[0].0, link.0[0].1)).collect()
        };
        let routers = |path: &Path| -> Vec<usize> {
            path.links().flat_map(|link| link.0).filter_map(router).collect()
        };
        let parts = paths
            .iter()
            .map(|paths| [paths.iter().map(links).collect(), paths.iter().map(routers).collect()]);
        Exposure(parts.collect())
    }

    /// How many routes have fewer than `count` paths.
    pub fn with_fewer_than(&self, count: usize) -> usize {
        self.0.iter().filter(|[paths, _]| paths.len() < count).count()
    }

    /// Compares with the same routes at an `earlier` moment.
    pub fn weakened_since(&self, earlier: &Exposure) -> Weakened {
        let falling = |kind: usize, failures: usize| {
            let falls = |(now, then): &(&Parts, &Parts)| {
                let spares_one = |down: &[usize]| {
                    then[kind].iter().any(|path| !path.iter().any(|part| down.contains(part)))
                };
                can_cut(&now[kind], &mut Vec::new(), failures, &spares_one)
            };
            self.0.iter().zip(&earlier.0).filter(falls).count()
        };
        Weakened { by_link: falling(0, 1), by_two_links: falling(0, 2), by_router: falling(1, 1) }
    }
}
