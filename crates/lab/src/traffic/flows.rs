//! Who sends to whom, and how much: drawn from the scenario's seed, the same on every machine.

use fastrand::Rng;
use tessa_check::history::{self, PolicyText, Setup};
use tessa_check::{BadPolicy, End, Kind, Link, Name, Reach, World};
use tessa_wire::{IsdAs, LinkTo};

use super::content;
use crate::Scenario;
use crate::layout::{self, Role};

/// The endpoints and flows of a scenario.
pub struct Flows {
    /// Network by network, host by host.
    pub endpoints: Vec<Endpoint>,
    /// Sorted by sender.
    pub flows: Vec<Flow>,
    /// The topology and policies, as the checker takes them.
    pub setup: Setup,
}

/// One application.
#[derive(Clone, Copy, Debug)]
pub struct Endpoint {
    /// Index into the topology's networks.
    pub network: usize,
    /// Index into the layout's nodes.
    pub host: usize,
    /// Its number on that host.
    pub number: u16,
}

/// The messages from one endpoint to another.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Flow {
    /// Index into [`Flows::endpoints`].
    pub from: usize,
    /// Likewise.
    pub to: usize,
    /// Its mean rate.
    pub messages_per_s: f64,
    /// Its place in `load.flows`, if the scenario lists it. The load's steps do not apply then.
    pub listed: Option<usize>,
    /// Whether topology and policy give it a path. Only a listed flow can have none.
    pub reachable: bool,
}

/// Endpoints to draw peers from, with the running sum of their weights.
#[derive(Default)]
struct Pool(Vec<(f64, usize)>);

/// How often a peer is drawn in vain before the unsuitable ones are sorted out.
const TRIES: usize = 32;

impl Flows {
    /// Draws the flows.
    pub fn draw(scenario: &Scenario) -> Result<Flows, BadPolicy> {
        let (setup, load) = (setup(scenario), &scenario.load);
        let world = World::new(&setup)?;
        let mut reach = world.reach(&[]);
        let position = |name: IsdAs| world.graph.position(Name(name.0));
        let mut endpoints = Vec::new();
        for (host, node) in layout::nodes(&scenario.topology).iter().enumerate() {
            if let (Role::Host, Some(network)) = (node.role, position(node.network)) {
                let numbers = 0..node.endpoints as u16;
                endpoints.extend(numbers.map(|number| Endpoint { network, host, number }));
            }
        }

        let mut listed: Vec<Flow> = Vec::new();
        let nth = |name, place: u32| {
            Some(endpoints.iter().position(|e| Some(e.network) == position(name))? + place as usize)
        };
        for (place, spec) in load.flows.iter().enumerate() {
            let (Some(from), Some(to)) =
                (nth(spec.from, spec.endpoints[0]), nth(spec.to, spec.endpoints[1]))
            else {
                continue;
            };
            let reachable = reach.has_path(endpoints[from].network, endpoints[to].network);
            let messages_per_s = spec.messages_per_s;
            listed.push(Flow { from, to, messages_per_s, listed: Some(place), reachable });
        }

        let mut flows = draw_peers(scenario, &endpoints, &listed, &mut reach);
        flows.extend(listed);
        flows.sort_by_key(|flow| flow.from);
        Ok(Flows { endpoints, flows, setup })
    }

    /// The numbers of the flows that the scenario lists, ascending, each with its place in the list.
    pub fn listed(&self) -> impl Iterator<Item = (u32, usize)> {
        (0..).zip(&self.flows).filter_map(|(number, flow)| Some((number, flow.listed?)))
    }
}

fn draw_peers(
    scenario: &Scenario,
    endpoints: &[Endpoint],
    listed: &[Flow],
    reach: &mut Reach,
) -> Vec<Flow> {
    let load = &scenario.load;
    let mut rng = Rng::with_seed(scenario.seed);
    let mut weights: Vec<f64> =
        (1..=endpoints.len()).map(|rank| (rank as f64).powf(-load.skew)).collect();
    rng.shuffle(&mut weights);
    let domain =
        |endpoint: usize| scenario.topology.networks[endpoints[endpoint].network].isd_as.isd();
    let everyone = Pool::of(0..endpoints.len(), &weights);
    let of_domain =
        |isd| (isd, Pool::of((0..endpoints.len()).filter(|e| domain(*e) == isd), &weights));
    let domains: std::collections::BTreeMap<_, _> =
        scenario.topology.domains().into_iter().map(of_domain).collect();

    let mut flows = Vec::new();
    for (from, sender) in endpoints.iter().enumerate() {
        let mut peers = Vec::new();
        while peers.len() < load.peers_per_endpoint as usize {
            let mut suits = |to: usize| {
                endpoints[to].network != sender.network
                    && !peers.contains(&to)
                    && !listed.iter().any(|flow| (flow.from, flow.to) == (from, to))
                    && reach.has_path(sender.network, endpoints[to].network)
            };
            let near = (rng.f64() < load.same_domain).then(|| &domains[&domain(from)]);
            let mut pools = near.into_iter().chain([&everyone]);
            let peer = pools.find_map(|pool| pool.draw_where(&mut rng, &weights, &mut suits));
            let Some(peer) = peer else { break };
            peers.push(peer);
        }
        let messages_per_s = weights[from] / peers.len() as f64;
        flows.extend(peers.iter().map(|&to| Flow {
            from,
            to,
            messages_per_s,
            listed: None,
            reachable: true,
        }));
    }
    let total: f64 = flows.iter().map(|flow| flow.messages_per_s).sum();
    flows.iter_mut().for_each(|flow| flow.messages_per_s *= load.messages_per_s / total);
    flows
}

impl Pool {
    fn of(endpoints: impl Iterator<Item = usize>, weights: &[f64]) -> Pool {
        let mut sum = 0.0;
        let add = |endpoint: usize| {
            sum += weights[endpoint];
            (sum, endpoint)
        };
        Pool(endpoints.map(add).collect())
    }

    fn draw(&self, rng: &mut Rng) -> Option<usize> {
        let point = rng.f64() * self.0.last()?.0;
        Some(self.0[self.0.partition_point(|(sum, _)| *sum < point)].1)
    }

    fn draw_where(
        &self,
        rng: &mut Rng,
        weights: &[f64],
        suits: &mut impl FnMut(usize) -> bool,
    ) -> Option<usize> {
        (0..TRIES).filter_map(|_| self.draw(rng)).find(|endpoint| suits(*endpoint)).or_else(|| {
            let suitable = self.0.iter().map(|(_, endpoint)| *endpoint).filter(|e| suits(*e));
            Pool::of(suitable, weights).draw(rng)
        })
    }
}

/// The scenario, as the checker takes it.
pub fn setup(scenario: &Scenario) -> Setup {
    let networks = &scenario.topology.networks;
    let end = |end: &crate::topology::End| End(Name(end.isd_as.0), end.id);
    let link = |link: &crate::topology::Link| Link {
        a: end(&link.a),
        b: end(&link.b),
        kind: match link.kind {
            LinkTo::Core => Kind::Core,
            LinkTo::Parent => Kind::Parent,
            LinkTo::Child => Kind::Child,
            LinkTo::Peer => Kind::Peer,
        },
        latency_us: (link.latency_ms * 1000.0).round() as u32,
    };
    let policy = |(index, rule): (usize, &crate::scenario::PolicyRule)| {
        let under = networks.iter().filter(|n| scenario.policy_of(n.isd_as) == Some(index));
        let networks = under.map(|network| Name(network.isd_as.0)).collect();
        PolicyText { networks, acl: rule.acl.clone(), sequence: rule.sequence.clone() }
    };
    Setup {
        version: history::VERSION,
        networks: networks.iter().map(|network| Name(network.isd_as.0)).collect(),
        replicas: networks.iter().map(|network| network.replicas).collect(),
        links: scenario.topology.links.iter().map(link).collect(),
        policies: scenario.policies.iter().enumerate().map(policy).collect(),
        events_at: scenario.events.iter().map(|event| (event.at_s * 1e9) as u64).collect(),
        deadline: Some(super::DEADLINE),
        share: None,
        machines_harmed: (scenario.machines_harmed())
            .map(|harm| (harm.start * 1e9) as u64..(harm.end * 1e9) as u64),
        unnumbered: (scenario.load.sizes.iter().map(|(size, _)| *size))
            .chain(scenario.load.flows.iter().filter_map(|flow| flow.bytes))
            .any(|size| size < content::HEADER),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::PolicyRule;

    fn scenario() -> Scenario {
        let mut scenario =
            Scenario::idle(crate::topology::Shape::new(30, 3, 6).generate().unwrap());
        scenario.topology.networks.iter_mut().for_each(|network| network.endpoints = 40);
        scenario.load.messages_per_s = 1000.0;
        scenario.load.skew = 0.7;
        scenario.load.same_domain = 0.5;
        scenario
    }

    #[test]
    fn flows_follow_the_rate_the_skew_and_the_share_of_near_peers() {
        let scenario = scenario();
        let Flows { endpoints, flows, setup } = Flows::draw(&scenario).unwrap();
        assert_eq!(flows.len(), 1200 * 8);
        assert!((flows.iter().map(|flow| flow.messages_per_s).sum::<f64>() - 1000.0).abs() < 1e-6);
        assert!(
            flows.iter().all(|flow| endpoints[flow.from].network != endpoints[flow.to].network)
        );
        let rates = || flows.iter().map(|flow| flow.messages_per_s);
        let spread = rates().fold(0.0, f64::max) / rates().fold(f64::MAX, f64::min);
        assert!((spread - 1200f64.powf(0.7)).abs() < 1e-6);
        let domain = |endpoint: usize| setup.networks[endpoints[endpoint].network].domain();
        let near = flows.iter().filter(|flow| domain(flow.from) == domain(flow.to)).count();
        assert!((0.6..0.72).contains(&(near as f64 / flows.len() as f64)), "{near}");
        assert_eq!(Flows::draw(&scenario).unwrap().flows, flows);
        assert_ne!(Flows::draw(&Scenario { seed: 2, ..scenario }).unwrap().flows, flows);
    }

    #[test]
    fn no_peer_is_drawn_that_the_policy_puts_out_of_reach() {
        let mut scenario = scenario();
        let (networks, acl) = (vec!["1-0".parse().unwrap()], vec!["- 2".into(), "+".into()]);
        scenario.policies = vec![PolicyRule { networks, acl, sequence: None }];
        let Flows { endpoints, flows, setup } = Flows::draw(&scenario).unwrap();
        let domain = |endpoint: usize| setup.networks[endpoints[endpoint].network].domain();
        assert!(!flows.iter().any(|flow| (domain(flow.from), domain(flow.to)) == (1, 2)));
        assert!(flows.iter().any(|flow| (domain(flow.from), domain(flow.to)) == (2, 1)));
    }
}
