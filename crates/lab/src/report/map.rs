//! What the map on a report's page shows. `web/report.js` reads it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tessa_check::Judge;

use crate::Topology;
use crate::page::Outline;

/// A page has the paths of no more pairs of members than these.
const MAX_ROUTES: usize = 2000;

/// The paths that one flow took, the last one first. Each is the slots that it leaves by.
type Route = Vec<Vec<u32>>;

/// Where one machine's flows went, or all machines'.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Map {
    /// Empty but in the first machine's part.
    topology: Outline,
    /// The links that events hit.
    hit: BTreeSet<usize>,
    /// By link: how many flows' last message crossed it.
    flows: BTreeMap<usize, u32>,
    /// One for each pair of members. Those that crossed a link that was hit come first.
    routes: Vec<Route>,
}

/// That of each flow that has left its member.
pub(super) fn routes(judge: &Judge) -> Vec<Route> {
    let routes = judge.traffic().taken().map(|paths| Vec::from_iter(paths.map(<[u32]>::to_vec)));
    routes.filter(|route| route.first().is_some_and(|last| !last.is_empty())).collect()
}

impl Map {
    pub fn new(
        topology: &Topology,
        is_first: bool,
        hit: BTreeSet<usize>,
        mut routes: Vec<Route>,
    ) -> Map {
        let mut flows = BTreeMap::new();
        for slot in routes.iter().flat_map(|route| &route[0]) {
            *flows.entry(*slot as usize / 2).or_default() += 1;
        }
        let (mut pairs, member) = (BTreeSet::new(), |slot: u32| topology.end(slot as usize).isd_as);
        rank(&mut routes, &hit);
        routes.retain(|route| {
            let ends = route[0].first().zip(route[0].last());
            pairs.len() < MAX_ROUTES && pairs.insert(ends.map(|(a, b)| (member(*a), member(b ^ 1))))
        });
        let topology = if is_first { Outline::new(topology) } else { Outline::default() };
        Map { topology, hit, flows, routes }
    }

    pub fn merge(&mut self, other: Map) {
        self.hit.extend(other.hit);
        other.flows.into_iter().for_each(|(link, n)| *self.flows.entry(link).or_default() += n);
        self.routes.extend(other.routes);
        rank(&mut self.routes, &self.hit);
        self.routes.truncate(MAX_ROUTES);
    }

    /// It holds no text but ISD-ASes and the kinds of links.
    pub fn html(&self) -> String {
        let data = serde_json::to_string(self).ok().filter(|_| !self.topology.is_empty());
        data.map_or(String::new(), |data| {
            format!(
                r#"<h2>Map</h2>
<p class="quiet"><b class="main">Blue</b> links carried the flows at the end, and <b class="failed">red</b> ones were cut or degraded.
Pick two members to see <b class="held">their last path</b>, and those just before it: <select id="routes" aria-label="Flows"></select></p>
<div id="map"></div>
<pre id="route"></pre>
<script type="application/json" id="data">{data}</script>"#
            )
        })
    }
}

fn rank(routes: &mut [Route], hit: &BTreeSet<usize>) {
    let is_hit = |slot: &u32| hit.contains(&(*slot as usize / 2));
    routes.sort_by_cached_key(|route| !route.iter().flatten().any(is_hit));
}
