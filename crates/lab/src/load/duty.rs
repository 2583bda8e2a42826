//! Each host's share of the load, which it reads from a small file of its own.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tessa_wire::IsdAs;

use super::flows::Flows;
use super::schedule::{Cursor, Schedule};
use crate::layout::{Node, Role};
use crate::scenario::PolicyRule;
use crate::{LabDir, Layout, Scenario};

/// What one host does.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Duty {
    pub schedule: Schedule,
    /// The policy of all its endpoints.
    pub policy: Option<PolicyRule>,
    pub outgoing: Vec<Outgoing>,
    pub incoming: Vec<FlowEnd>,
    /// When its endpoints make the scenario's lookups.
    pub lookups: Cursor,
    /// Its network's replicas: their places in the fault table, and their names.
    pub replicas: Vec<(usize, String)>,
    /// How many hosts there are on its machine, which share the checker's attention.
    pub hosts: usize,
    /// The messages that it sends and receives, as a multiple of the mean host's.
    pub busyness: f64,
    /// Whether a history is written.
    pub history: bool,
}

/// A flow that the host sends.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Outgoing {
    pub route: FlowEnd,
    pub cursor: Cursor,
    /// Whether topology and policy give it a path.
    pub reachable: bool,
    /// Its sender takes part in a stampede of more endpoints than this.
    pub rank: u32,
}

/// A flow, seen from one of its hosts.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FlowEnd {
    pub flow: u32,
    /// The endpoint on this host.
    pub local: u16,
    /// The other endpoint's network, host and number.
    pub peer: (IsdAs, SocketAddr, u16),
    /// Whether its messages are sent on two paths at once.
    pub protected: bool,
}

impl Duty {
    /// The duties of the hosts on `machine`, by their places in the layout.
    pub fn share_out(
        scenario: &Scenario,
        layout: &Layout,
        flows: &Flows,
        machine: usize,
        history: bool,
    ) -> BTreeMap<usize, Duty> {
        let schedule = Schedule::new(scenario, flows.listed());
        let mut senders: Vec<usize> = flows.flows.iter().map(|flow| flow.from).collect();
        senders.dedup();
        fastrand::Rng::with_seed(!scenario.seed).shuffle(&mut senders);
        let ranks: BTreeMap<usize, u32> = senders.iter().copied().zip(0..).collect();
        let hosts = layout.nodes_on(machine, Role::Host).count();

        let duty = |(index, node): (usize, &Node)| {
            let own_senders = senders.iter().filter(|s| flows.endpoints[**s].host == index).count();
            let lookups_per_s =
                scenario.load.lookups_per_s * own_senders as f64 / senders.len().max(1) as f64;
            let own =
                |(_, n): &(usize, &Node)| n.role == Role::Control && n.network == node.network;
            let replicas = layout.nodes.iter().enumerate().filter(own);
            let duty = Duty {
                schedule: schedule.clone(),
                policy: scenario
                    .policy_of(node.network)
                    .map(|rule| scenario.policies[rule].clone()),
                outgoing: Vec::new(),
                incoming: Vec::new(),
                lookups: schedule.cursor(u32::MAX - index as u32, lookups_per_s, false),
                replicas: replicas.map(|(index, replica)| (index, replica.name.clone())).collect(),
                hosts,
                busyness: 0.0,
                history,
            };
            (index, duty)
        };
        let mut duties: BTreeMap<_, _> = layout.nodes_on(machine, Role::Host).map(duty).collect();
        for (number, flow) in (0..).zip(&flows.flows) {
            let route = |local: usize, peer: usize| {
                let (local, peer) = (flows.endpoints[local], flows.endpoints[peer]);
                let host = &layout.nodes[peer.host];
                FlowEnd {
                    flow: number,
                    local: local.number,
                    peer: (host.network, host.addr, peer.number),
                    protected: flow
                        .listed
                        .is_some_and(|place| scenario.load.flows[place].protected),
                }
            };
            if let Some(duty) = duties.get_mut(&flows.endpoints[flow.from].host) {
                duty.busyness += flow.messages_per_s;
                duty.outgoing.push(Outgoing {
                    route: route(flow.from, flow.to),
                    cursor: schedule.cursor(number, flow.messages_per_s, flow.listed.is_none()),
                    reachable: flow.reachable,
                    rank: ranks[&flow.from],
                });
            }
            if let Some(duty) = duties.get_mut(&flows.endpoints[flow.to].host) {
                duty.busyness += flow.messages_per_s;
                duty.incoming.push(route(flow.to, flow.from));
            }
        }
        let mean = duties.values().map(|duty| duty.busyness).sum::<f64>() / hosts as f64;
        duties.values_mut().for_each(|duty| duty.busyness /= mean.max(f64::MIN_POSITIVE));
        duties
    }

    pub fn save(&self, dir: &LabDir, host: usize) -> Result<()> {
        let path = path(dir, host);
        std::fs::write(&path, serde_json::to_vec(self)?)
            .with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn load(dir: &LabDir, host: usize) -> Result<Duty> {
        tessa_config::read_json(&path(dir, host)).context("hosts run only during `tessa lab run`")
    }
}

fn path(dir: &LabDir, host: usize) -> PathBuf {
    dir.run().join(format!("duty-{host}.json"))
}
