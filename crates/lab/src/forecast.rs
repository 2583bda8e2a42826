//! Where a scenario's messages are expected to go, before any is sent.
//!
//! It stands in for measurement where there is none: when nodes are placed on machines, and when
//! "the busiest link" must mean the same on machines that do not talk to each other.

use std::collections::BTreeMap;

use anyhow::Result;
use fastrand::Rng;
use tessa_check::World;

use crate::events::Senders;
use crate::load::Flows;
use crate::{Layout, parallel};

/// Endpoints spread over paths that are nearly as fast. So the flows are dealt among this many
/// copies of the topology, each with its own noise on the latencies, and take the fastest there.
const COPIES: u64 = 16;
/// A link's noise is up to this, and a sixteenth of its latency, as in an endpoint's own choice.
const NOISE_US: u32 = 800;
/// What a link's routers add to its latency. Endpoints measure it, and so prefer fewer links.
const TOLL_US: u32 = 2000;
const LOOK_BACK_S: f64 = 5.0;

/// Messages a second between two nodes, both ways together, with the lower index first.
pub(crate) type Traffic = BTreeMap<(usize, usize), f64>;

/// A path for each flow.
pub(crate) struct Forecast<'a> {
    flows: &'a Flows,
    /// By flow: the slots of the link ends that it leaves by.
    paths: Vec<Vec<usize>>,
}

impl<'a> Forecast<'a> {
    /// The paths while the links with the indices `down` are out.
    pub fn new(flows: &'a Flows, down: &[usize]) -> Result<Forecast<'a>> {
        let route = |copy: &u64| -> Result<Vec<(usize, Vec<usize>)>> {
            let (mut setup, mut rng) = (flows.setup.clone(), Rng::with_seed(*copy));
            for link in &mut setup.links {
                link.latency_us += TOLL_US + rng.u32(..NOISE_US + link.latency_us / 16);
            }
            let world = World::new(&setup)?;
            let mut reach = world.reach(down);
            let own = flows.flows.iter().enumerate().skip(*copy as usize).step_by(COPIES as usize);
            let paths = own.map(|(index, flow)| {
                let [from, to] =
                    [flow.from, flow.to].map(|endpoint| flows.endpoints[endpoint].network);
                let exits = reach.towards(from, to).paths(from, 1).into_iter().flatten();
                (
                    index,
                    exits
                        .map(|e| 2 * e.link + usize::from(setup.links[e.link].a != e.from))
                        .collect(),
                )
            });
            Ok(paths.collect())
        };
        let mut paths = vec![Vec::new(); flows.flows.len()];
        for routed in parallel::map(&(0..COPIES).collect::<Vec<_>>(), route) {
            routed?.into_iter().for_each(|(flow, path)| paths[flow] = path);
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
