//! One run of a workload: its flows, its load and its faults.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use tessa_clock::Mono;
use tessa_wire::{IfId, IsdAs};

use super::Setting;
use super::classes::Harmed;
use super::topology::Topology;
use crate::sim::node::{Node, NodeId};
use crate::sim::{Cores, Fault, HOST, Program, World};
use crate::{Address, EndpointOptions, Submission};

/// Each endpoint sends to so many, as in the lab's scenarios.
const PEERS: usize = 8;
/// Bodies are slices of so many random bytes, each from its own offset.
const POOL: usize = 8 << 20;

/// Sizes in bytes, each with its share.
pub(super) type Sizes = &'static [(usize, f64)];

#[derive(Clone, Copy)]
pub(super) struct Flow {
    pub from: Address,
    pub to: Address,
    /// Messages a second.
    pub rate: f64,
    pub sizes: Sizes,
    pub is_protected: bool,
}

/// What a run could have delivered in some time.
pub(super) enum Capacity {
    Messages(f64),
    /// Of lines, less the receipts that they carried.
    Bytes(f64),
}

pub(super) struct Run {
    pub world: World,
    pub random: Rng,
    pub members: Vec<IsdAs>,
    pub trunks: Vec<IfId>,
    flows: Vec<Flow>,
    /// The sum of the rates up to each flow.
    rates: Vec<f64>,
    pool: Bytes,
    /// Messages count from here on, and hosts' counters from these values.
    pub measured: (usize, [u64; 2]),
    /// The links that flows must leave, and while.
    pub faults: Vec<(IfId, Range<Mono>)>,
    /// While more was offered than could be carried, and what could be.
    pub overload: Option<(Range<Mono>, Capacity)>,
    /// When the load fell back, and when a link was repaired.
    pub relieved: Option<Mono>,
    pub repaired: Option<Mono>,
    pub harmed: Option<Harmed>,
}

impl Run {
    /// Starts all routers, and hosts with so many `endpoints` each.
    pub fn new(topology: Topology, endpoints: usize, setting: Setting, mut random: Rng) -> Run {
        let Topology { links, members, trunks } = topology;
        let networks = BTreeSet::from_iter(links.iter().flat_map(|it| it.ends));
        let mut world = World::of(links, random.u64(..));
        networks.into_iter().for_each(|it| world.start_routers(it, setting.routers));
        for &member in &members {
            world.no_transit(member);
            world.start(member, EndpointOptions::default());
            for _ in 1..endpoints {
                let now = world.now;
                world.host(member).add_endpoint(Default::default(), now).expect("one is free");
            }
        }
        world.run(Duration::from_secs(2));
        let mut pool = vec![0; POOL];
        random.fill(&mut pool);
        let (flows, rates, measured, faults, overload, relieved, repaired) = Default::default();
        let pool = pool.into();
        Run {
            world,
            random,
            members,
            trunks,
            flows,
            rates,
            pool,
            measured,
            faults,
            overload,
            relieved,
            repaired,
            harmed: None,
        }
    }

    /// Draws flows as the lab does: by Zipf's law with this `skew`, and with a share of peers at `home`.
    /// The rest are in any domain.
    pub fn draw_flows(&mut self, endpoints: u16, total: f64, [skew, home]: [f64; 2], sizes: Sizes) {
        let all = |&it: &IsdAs| {
            (0..endpoints).map(move |endpoint| Address { endpoint, ..World::address(it) })
        };
        let mut all = Vec::from_iter(self.members.iter().flat_map(all));
        self.random.shuffle(&mut all);
        // The domains take turns, so that no seed loads one direction far more than the other.
        let mut taken = BTreeMap::new();
        all.sort_by_cached_key(|it| {
            *taken.entry(it.isd_as.isd()).and_modify(|n| *n += 1).or_insert(0)
        });
        let weights = Vec::from_iter((1..=all.len()).map(|rank| (rank as f64).powf(-skew)));
        let sums = running_sums(&weights);
        for (&from, weight) in all.iter().zip(&weights) {
            let mut peers = Vec::new();
            while peers.len() < PEERS {
                let is_at_home = self.random.f64() < home;
                let fits = |to: &Address| match to.isd_as.isd() == from.isd_as.isd() {
                    true => to.isd_as != from.isd_as,
                    false => !is_at_home,
                };
                let mut drawn = std::iter::repeat_with(|| all[draw(&sums, &mut self.random)]);
                peers.extend(drawn.find(fits).filter(|it| !peers.contains(it)));
            }
            let rate = total * weight / sums[sums.len() - 1] / PEERS as f64;
            for to in peers {
                self.add_flow(Flow { from, to, rate, sizes, is_protected: false });
            }
        }
        self.world.run(Duration::from_secs(1));
    }

    pub fn add_flow(&mut self, flow @ Flow { from, to, .. }: Flow) {
        let now = self.world.now;
        self.world.host(from.isd_as).connect(from.endpoint, to, crate::DEFAULT_TIMEOUT, now);
        self.rates.push(self.rate() + flow.rate);
        self.flows.push(flow);
    }

    /// The usual load, in messages a second.
    pub fn rate(&self) -> f64 {
        self.rates.last().copied().unwrap_or(0.0)
    }

    /// Offers the usual load, times `factor`, for so many seconds.
    pub fn load(&mut self, seconds: f64, factor: f64) {
        let end = self.world.now.mono + Duration::from_secs_f64(seconds);
        loop {
            let gap = -(1.0 - self.random.f64()).ln() / (self.rate() * factor);
            self.world.run(Duration::from_secs_f64(gap).min(end - self.world.now.mono));
            if self.world.now.mono >= end {
                return;
            }
            let flow = self.flows[draw(&self.rates, &mut self.random)];
            let mut left = self.random.f64();
            let is_drawn = |it: &&(usize, f64)| {
                left -= it.1;
                left < 0.0
            };
            let len = flow.sizes.iter().find(is_drawn).unwrap_or(&flow.sizes[0]).0;
            let offset = self.world.messages.len() % (POOL - len);
            let body = self.pool.slice(offset..offset + len);
            let submission = Submission::new(flow.from.endpoint, flow.to, body);
            self.world.submit(
                flow.from.isd_as,
                Submission { protected: flow.is_protected, ..submission },
            );
        }
    }

    /// Lets the usual load settle for so many seconds. What follows is measured.
    pub fn warm_up(&mut self, seconds: f64) {
        self.load(seconds - 1.0, 1.0);
        self.measured = (self.world.messages.len(), self.counters());
        self.load(1.0, 1.0);
    }

    /// The hosts' false timeouts, and their probes.
    pub fn counters(&self) -> [u64; 2] {
        let world = &self.world;
        [world.count(|it| it.false_alarms), world.count(|it| it.probes)]
    }

    /// The trunks, by how many messages have crossed them, the busiest first.
    pub fn busiest_trunks(&self) -> Vec<IfId> {
        let mut uses = BTreeMap::from_iter(self.trunks.iter().map(|&id| (id, 0)));
        let first = self.world.messages.iter().filter_map(|it| it.packets.first());
        for hop in first.flat_map(|(_, path)| path.hops()) {
            uses.entry(hop.egress).and_modify(|count| *count += 1);
        }
        let mut trunks = self.trunks.clone();
        trunks.sort_by_key(|id| std::cmp::Reverse(uses[id]));
        trunks
    }

    pub fn cut(&mut self, link: IfId) {
        self.damage(link, Fault::CUT);
    }

    pub fn damage(&mut self, link: IfId, fault: Fault) {
        self.world.link(link).faults = [fault; 2];
        self.faults.push((link, self.world.now.mono..Mono::NEVER));
    }

    /// Ends all faults of links.
    pub fn repair(&mut self) {
        for (link, during) in &mut self.faults {
            self.world.link(*link).faults = Default::default();
            during.end = during.end.min(self.world.now.mono);
        }
    }

    /// The hosts and the routers that run.
    pub fn nodes(&self) -> Vec<NodeId> {
        self.world.addresses.values().copied().collect()
    }

    /// The routers of networks with no host.
    pub fn core_routers(&self) -> Vec<NodeId> {
        let is_core = |network: &IsdAs| !self.world.addresses.contains_key(&(*network, HOST));
        self.world.addresses.iter().filter(|it| is_core(&it.0.0)).map(|it| *it.1).collect()
    }

    /// Has all nodes share one processor, on which a host spends so much on a link state.
    pub fn share(&mut self, cores: Cores, link_state_cost: Duration) {
        self.world.add_processor(cores, self.nodes());
        self.world.link_state_cost = link_state_cost;
    }

    /// Starts a process on the first processor, which has so much work to do.
    pub fn add_work(&mut self, work: Duration) {
        let id = self.world.nodes.add(Node::new(false, self.world.now.mono));
        self.world.programs.push((IsdAs::default(), Program::Nothing));
        self.world.nodes.change(id, |node| (node.processor, node.chores) = (Some(0), work));
    }

    /// Offers twice the `rate` of messages that fits, for so many seconds.
    /// The busiest trunk is cut half way.
    pub fn overload_with_a_cut(&mut self, seconds: f64, rate: f64) {
        let (trunk, factor) = (self.busiest_trunks()[0], 2.0 * rate / self.rate());
        self.load(1.0, factor);
        let began = self.world.now.mono;
        self.load(seconds / 2.0 - 1.0, factor);
        self.cut(trunk);
        self.load(seconds / 2.0, factor);
        let capacity = Capacity::Messages(rate * (seconds - 1.0));
        self.overload = Some((began..self.world.now.mono, capacity));
        self.relieved = Some(self.world.now.mono);
    }

    /// Offers `factor` times the usual load, which fills the sound trunks in so many `directions`.
    pub fn fill_lines(&mut self, seconds: f64, factor: f64, directions: f64) {
        let began = self.world.now.mono;
        self.trunks.iter().for_each(|&id| self.world.link(id).returned_bytes = 0);
        self.load(seconds, factor);
        let room = |&id: &IfId| {
            let link = &self.world.network.links[usize::from(id) - 1];
            let line = link.line.filter(|_| link.faults[0] != Fault::CUT)?;
            // Receipts take room only from lines that are full their way too.
            let receipts = link.returned_bytes as f64 * (directions - 1.0);
            Some(line.mbit as f64 * 125e3 * seconds * directions - receipts)
        };
        let bytes: f64 = self.trunks.iter().filter_map(room).sum();
        let (began, before) = match self.overload.take() {
            Some((during, Capacity::Bytes(before))) => (during.start, before),
            _ => (began, 0.0),
        };
        self.overload = Some((began..self.world.now.mono, Capacity::Bytes(before + bytes)));
    }
}

fn running_sums(weights: &[f64]) -> Vec<f64> {
    let add = |sum: &mut f64, weight: &f64| {
        *sum += weight;
        Some(*sum)
    };
    weights.iter().scan(0.0, add).collect()
}

/// A place, drawn by the weights whose running `sums` these are.
fn draw(sums: &[f64], random: &mut Rng) -> usize {
    let point = random.f64() * sums[sums.len() - 1];
    sums.partition_point(|&sum| sum < point)
}
