//! Made-up topologies shaped like a settlement network.
//!
//! Each domain has a mesh of cores, carriers below them and banks below both. Cores of different
//! domains are joined by long links, and peering, mostly between large members of one domain,
//! makes up the remaining neighbours.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use fastrand::Rng;
use tessa_config::PortRange;
use tessa_wire::{IfId, IsdAs, LinkTo};

use super::parse::DEFAULT_REPLICAS;
use super::{DEFAULT_MTU, End, Link, Network, Topology};

const MAX_NETWORKS: usize = 20_000;
const MAX_LINKS: usize = 200_000;

/// What to generate.
#[derive(Clone, Debug)]
pub struct Shape {
    /// Member networks in all.
    pub networks: usize,
    /// Trust domains.
    pub domains: usize,
    /// Links per network, on average. Core and parent links come first, so a low number may be
    /// passed, and a high one is missed when no more pairs can peer.
    pub neighbours: usize,
    /// Cores in all. Without it, a domain has about two thirds of the root of its size.
    pub cores: Option<usize>,
    /// Endpoints in all, spread unevenly.
    pub endpoints: usize,
    /// Multiplies the core and parent links; the added ones come on top of `neighbours`.
    pub link_factor: usize,
    /// Fixes every choice.
    pub seed: u64,
}

impl Shape {
    /// A shape with 60 endpoints a network, single links and seed 1.
    pub fn new(networks: usize, domains: usize, neighbours: usize) -> Shape {
        let endpoints = networks.saturating_mul(60);
        Shape { networks, domains, neighbours, cores: None, endpoints, link_factor: 1, seed: 1 }
    }

    /// The same shape always gives the same topology.
    pub fn generate(&self) -> Result<Topology> {
        ensure!(
            (1..=MAX_NETWORKS).contains(&self.networks),
            "networks must be from 1 to {MAX_NETWORKS}"
        );
        ensure!(
            (1..=self.networks).contains(&self.domains),
            "domains must be from 1 to the number of networks"
        );
        ensure!(
            self.cores.is_none_or(|cores| (self.domains..=self.networks).contains(&cores)),
            "cores must be from the number of domains to the number of networks"
        );
        ensure!((1..=8).contains(&self.link_factor), "the link factor must be from 1 to 8");
        ensure!(
            self.endpoints <= 1000 * self.networks,
            "endpoints must be at most 1,000 a network"
        );
        let links = self.networks.saturating_mul(self.neighbours) / 2;
        ensure!(links <= MAX_LINKS, "that makes {links} links, and the limit is {MAX_LINKS}");

        let mut builder = Builder::new(self);
        builder.link_cores(self.neighbours);
        builder.link_parents(self.neighbours);
        let single = builder.topology.links.len();
        builder.link_peers(links.saturating_sub(single));
        for index in (1..self.link_factor).flat_map(|_| 0..single) {
            let (a, b, kind) = builder.joined[index];
            builder.link(a, b, kind);
        }
        Ok(builder.topology)
    }
}

/// A domain's networks, by index: cores first, then carriers, then banks.
#[derive(Clone, Copy)]
struct Domain {
    first: usize,
    cores: usize,
    carriers: usize,
    size: usize,
}

struct Builder {
    rng: Rng,
    topology: Topology,
    domains: Vec<Domain>,
    /// Where each network lies, in milliseconds of delay.
    places: Vec<(f64, f64)>,
    interfaces: Vec<IfId>,
    joined: Vec<(usize, usize, LinkTo)>,
    pairs: BTreeSet<(usize, usize)>,
}

impl Builder {
    fn new(shape: &Shape) -> Builder {
        let mut rng = Rng::with_seed(shape.seed);
        let (mut domains, mut networks, mut places) = (Vec::new(), Vec::new(), Vec::new());
        let mut weights = Vec::new();
        let falling: Vec<f64> = (0..shape.domains).map(|d| 1.0 / (3.0 + d as f64)).collect();
        let spare = shape.networks - shape.networks.min(4 * shape.domains);
        let even = split(shape.networks - spare, &vec![1.0; shape.domains]);
        let sizes = even.into_iter().zip(split(spare, &falling)).map(|(least, more)| least + more);
        let sizes: Vec<usize> = sizes.collect();
        let others: Vec<f64> = sizes.iter().map(|size| (size - 1) as f64).collect();
        let more_cores = shape.cores.map(|cores| split(cores - shape.domains, &others));
        for (d, size) in sizes.into_iter().enumerate() {
            let usual = ((size as f64).sqrt() * 0.65).round().max(2.0) as usize;
            let cores = more_cores.as_ref().map_or(usual, |more| 1 + more[d]).min(size);
            let carriers = (size - cores).div_ceil(6);
            domains.push(Domain { first: networks.len(), cores, carriers, size });
            let name = |i: usize| {
                IsdAs::new(d as u16 + 1, 0xff00 << 32 | (d as u64 + 1) << 16 | (i as u64 + 1))
            };
            let angle = std::f64::consts::TAU * d as f64 / shape.domains as f64;
            let radius = 12.0 + 12.0 * rng.f64();
            for i in 0..size {
                let core = i < cores;
                let spread = if core { 2.0 } else { 6.0 };
                let mut near = |centre: f64| centre + spread * (rng.f64() - 0.5);
                places.push((near(radius * angle.cos()), near(radius * angle.sin())));
                let tail = (1.0 - 0.99 * rng.f64()).powf(-0.65);
                weights.push(if i < cores + carriers { tail / 2.0 } else { tail });
                networks.push(Network {
                    isd_as: name(i),
                    core,
                    voting: core,
                    authoritative: core,
                    issuing: core,
                    cert_issuer: name(if core { i } else { rng.usize(..cores) }),
                    mtu: DEFAULT_MTU,
                    ipv6: false,
                    dispatched_ports: PortRange::ALL,
                    endpoints: 0,
                    replicas: DEFAULT_REPLICAS,
                });
            }
        }
        for (network, endpoints) in networks.iter_mut().zip(split(shape.endpoints, &weights)) {
            network.endpoints = endpoints as u32;
        }
        Builder {
            rng,
            interfaces: vec![0; networks.len()],
            topology: Topology { networks, links: Vec::new() },
            domains,
            places,
            joined: Vec::new(),
            pairs: BTreeSet::new(),
        }
    }

    fn link(&mut self, a: usize, b: usize, kind: LinkTo) {
        let (from, to) = (self.places[a], self.places[b]);
        let latency_ms = ((from.0 - to.0).hypot(from.1 - to.1) * 10.0).round().max(3.0) / 10.0;
        self.pairs.insert((a.min(b), a.max(b)));
        self.joined.push((a, b, kind));
        let [a, b] = [a, b].map(|index| {
            let network = &self.topology.networks[index];
            self.interfaces[index] += 1;
            let id = self.interfaces[index];
            let large = self.domains.iter().any(|domain| domain.cores > 3);
            let routers = if network.core && large { 4 } else { 2 };
            let router = char::from(b'A' + ((id - 1) % routers) as u8).to_string();
            End { isd_as: network.isd_as, router, id }
        });
        let (mtu, capacity) = (DEFAULT_MTU, Default::default());
        self.topology.links.push(Link { a, b, kind, mtu, ipv6: false, latency_ms, capacity });
    }

    /// Links `a` and `b` unless they are linked already, or the same.
    fn link_once(&mut self, a: usize, b: usize, kind: LinkTo) -> bool {
        let new = a != b && !self.pairs.contains(&(a.min(b), a.max(b)));
        if new {
            self.link(a, b, kind);
        }
        new
    }

    fn link_cores(&mut self, neighbours: usize) {
        let domains = self.domains.clone();
        for (d, here) in domains.iter().enumerate() {
            for a in 0..here.cores {
                for step in 1..here.cores.min(5) {
                    self.link_once(
                        here.first + a,
                        here.first + (a + step) % here.cores,
                        LinkTo::Core,
                    );
                }
            }
            // Up to seven domains form a full mesh; more are joined at growing distances.
            let steps =
                [1, 2, 3, 8, 21, 55, 144].into_iter().filter(|step| *step <= domains.len() / 2);
            for step in steps.filter(|step| 2 * step < domains.len() || d < *step) {
                let there = domains[(d + step) % domains.len()];
                let offset = self.rng.usize(..there.cores);
                for i in 0..(neighbours / 3).clamp(2, 8) {
                    let far = (i + i / here.cores + offset) % there.cores;
                    self.link_once(here.first + i % here.cores, there.first + far, LinkTo::Core);
                }
            }
        }
    }

    fn link_parents(&mut self, neighbours: usize) {
        let usual = (neighbours / 5).clamp(2, 5);
        for domain in self.domains.clone() {
            for child in domain.cores..domain.size {
                let above = child.min(domain.cores + domain.carriers);
                let mut parents: Vec<usize> = (0..above).collect();
                self.rng.shuffle(&mut parents);
                if child == above {
                    // A carrier buys from cores first.
                    parents.sort_by_key(|parent| *parent >= domain.cores);
                }
                let count = usual + self.rng.usize(..=usual / 2) - usual / 4;
                for parent in parents.into_iter().take(count) {
                    self.link(domain.first + parent, domain.first + child, LinkTo::Child);
                }
            }
        }
    }

    fn link_peers(&mut self, mut wanted: usize) {
        // Each network holds tickets by its size, so large members peer most.
        let networks = &self.topology.networks;
        let tickets: Vec<Vec<usize>> = (self.domains.iter())
            .map(|domain| {
                (domain.first + domain.cores..domain.first + domain.size)
                    .flat_map(|i| vec![i; 1 + networks[i].endpoints.isqrt() as usize])
                    .collect()
            })
            .collect();
        let all = tickets.concat();
        for _ in 0..50 * wanted {
            let Some(&a) = self.rng.choice(&all).filter(|_| wanted > 0) else { return };
            let home = &tickets[usize::from(self.topology.networks[a].isd_as.isd()) - 1];
            let pool = if self.rng.f64() < 0.95 { home } else { &all };
            let b = pool[self.rng.usize(..pool.len())];
            wanted -= usize::from(self.link_once(a, b, LinkTo::Peer));
        }
    }
}

/// Splits `total` in proportion to `weights`.
fn split(total: usize, weights: &[f64]) -> Vec<usize> {
    let sum: f64 = weights.iter().sum();
    let (mut so_far, mut given) = (0.0, 0);
    let share = |weight: &f64| {
        so_far += weight;
        let due = (total as f64 * so_far / sum).round() as usize;
        due - std::mem::replace(&mut given, due)
    };
    weights.iter().map(share).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn generated_topologies_have_their_shape_and_read_back() {
        for (networks, domains, neighbours) in [(1, 1, 0), (5, 5, 3), (21, 3, 5), (120, 9, 12)] {
            let topology = Shape::new(networks, domains, neighbours).generate().unwrap();
            assert_eq!((topology.networks.len(), topology.domains().len()), (networks, domains));
            assert_eq!(Topology::parse("made", &topology.to_string()).unwrap(), topology);
        }
        let full = Shape::new(420, 6, 25).generate().unwrap();
        assert_eq!(full.links.len(), 5250);
        assert_eq!(full.networks.iter().map(|n| n.endpoints).sum::<u32>(), 25_200);
    }

    #[test]
    fn the_link_factor_doubles_core_and_parent_links_alone() {
        let count = |link_factor, kind| {
            let topology = Shape { link_factor, ..Shape::new(60, 3, 12) }.generate().unwrap();
            topology.links.iter().filter(|link| link.kind == kind).count()
        };
        assert_eq!(count(2, LinkTo::Core), 2 * count(1, LinkTo::Core));
        assert_eq!(count(2, LinkTo::Child), 2 * count(1, LinkTo::Child));
        assert_eq!(count(2, LinkTo::Peer), count(1, LinkTo::Peer));
    }
}
