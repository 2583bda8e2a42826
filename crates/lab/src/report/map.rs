//! A drawing of the trust domains: their cores, the core links, and the links that events hit.

use std::collections::{BTreeMap, BTreeSet};
use std::f64::consts::TAU;

use serde::{Deserialize, Serialize};
use tessa_wire::{Isd, IsdAs, LinkTo};

use crate::Topology;

/// As much of a topology as is drawn. It is small enough to travel in a part.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Map {
    /// How many networks each domain has.
    domains: Vec<(Isd, usize)>,
    /// Cores, and the ends of links that were hit; each with whether it is a core.
    networks: Vec<(IsdAs, bool)>,
    /// Pairs of places in `networks`.
    links: Vec<(usize, usize)>,
    hit: Vec<(usize, usize)>,
}

/// No more links are drawn than these, and no network that none of them touches.
const MAX_CORE_LINKS: usize = 250;
const MAX_HIT_LINKS: usize = 30;
const MAX_DOMAINS: usize = 64;

const WIDTH: f64 = 900.0;
const HEIGHT: f64 = 560.0;

impl Map {
    /// `hit` lists links by their index.
    pub fn new(topology: &Topology, hit: impl Iterator<Item = usize>) -> Map {
        let mut domains = BTreeMap::<Isd, usize>::new();
        topology.networks.iter().for_each(|n| *domains.entry(n.isd_as.isd()).or_default() += 1);
        let mut map =
            Map { domains: domains.into_iter().take(MAX_DOMAINS).collect(), ..Map::default() };
        let mut ends = |link: &crate::topology::Link| {
            let [a, b] = [link.a.isd_as, link.b.isd_as].map(|name| {
                map.networks.iter().position(|(known, _)| *known == name).unwrap_or_else(|| {
                    map.networks.push((name, topology.network(name).is_some_and(|n| n.core)));
                    map.networks.len() - 1
                })
            });
            (a, b)
        };
        let core = topology.links.iter().filter(|link| link.kind == LinkTo::Core);
        let links = core.take(MAX_CORE_LINKS).map(&mut ends).collect();
        let hit = hit.take(MAX_HIT_LINKS).map(|link| ends(&topology.links[link])).collect();
        Map { links, hit, ..map }
    }

    /// An `<svg>` element. It holds no text but numbers and ISD-ASes.
    pub fn svg(&self) -> String {
        let count = self.domains.len().max(1) as f64;
        let radius =
            if count > 1.0 { (190.0 * (TAU / 2.0 / count).sin() * 0.9).min(95.0) } else { 180.0 };
        let around = |(x, y): (f64, f64), (rx, ry): (f64, f64), turn: f64| {
            (x + rx * (TAU * turn).sin(), y - ry * (TAU * turn).cos())
        };
        let spread = if count > 1.0 { (310.0, HEIGHT / 2.0 - radius - 8.0) } else { (0.0, 0.0) };
        let mut svg = format!(
            r#"<svg viewBox="0 0 {WIDTH} {HEIGHT}" role="img" aria-label="The trust domains">"#
        );
        let mut places = BTreeMap::new();
        for (place, (isd, networks)) in self.domains.iter().enumerate() {
            let (x, y) = around((WIDTH / 2.0, HEIGHT / 2.0), spread, place as f64 / count);
            svg += &format!(r#"<circle class="domain" cx="{x:.0}" cy="{y:.0}" r="{radius:.0}"/>"#);
            let (side, anchor) = if x < WIDTH / 2.0 - 1.0 { (-1.0, "end") } else { (1.0, "start") };
            let (at, top) = (x + side * radius * 0.8, y - radius * 0.85);
            svg += &format!(
                r#"<text x="{at:.0}" y="{top:.0}" text-anchor="{anchor}"><tspan class="strong">Domain {isd}</tspan>"#
            );
            svg += &format!(
                r#"<tspan x="{:.0}" dy="15">{networks} networks</tspan></text>"#,
                at + side * 14.0
            );
            let own: Vec<_> =
                (0..self.networks.len()).filter(|n| self.networks[*n].0.isd() == *isd).collect();
            for (turn, network) in own.iter().enumerate() {
                let ring = radius * if self.networks[*network].1 { 0.55 } else { 0.85 };
                places.insert(
                    *network,
                    around((x, y), (ring, ring), (turn as f64 + 0.3) / own.len() as f64),
                );
            }
        }
        for (class, links) in [("link", &self.links), ("link hit", &self.hit)] {
            for ((x1, y1), (x2, y2)) in
                links.iter().filter_map(|(a, b)| places.get(a).zip(places.get(b)))
            {
                svg += &format!(
                    r#"<line class="{class}" x1="{x1:.0}" y1="{y1:.0}" x2="{x2:.0}" y2="{y2:.0}"/>"#
                );
            }
        }
        let named: BTreeSet<_> = self.hit.iter().flat_map(|(a, b)| [a, b]).take(8).collect();
        for (network, (x, y)) in &places {
            let (name, core) = self.networks[*network];
            let size = if core { 5 } else { 3 };
            svg += &format!(
                r#"<circle class="network" cx="{x:.0}" cy="{y:.0}" r="{size}"><title>{name}</title></circle>"#
            );
            if named.contains(network) {
                svg += &format!(
                    r#"<text class="name" x="{x:.0}" y="{:.0}" text-anchor="middle">{name}</text>"#,
                    y - 10.0
                );
            }
        }
        svg + "</svg>"
    }
}
