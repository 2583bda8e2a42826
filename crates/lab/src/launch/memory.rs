//! Whether a lab fits this machine's memory.
//!
//! The prices are fitted to the `memory_mib` of labs with 136 to 2,700 processes; see
//! `journal/shipped-workloads.md`.

use anyhow::{Result, ensure};
use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};

use crate::Scenario;
use crate::layout::{self, Role};

const KIB: f64 = 1024.0;
const MIB: f64 = 1024.0 * KIB;
const GIB: f64 = 1024.0 * MIB;

const PROCESS: f64 = 2.0 * MIB;
/// What a process keeps for each network of the topology: chains and segments.
const KNOWN_NETWORK: f64 = 4.0 * KIB;
/// A flow's paths and session, at both ends.
const FLOW: f64 = 24.0 * KIB;
/// Buffers, for each message a second.
const RATE: f64 = 5.0 * KIB;
/// Queues are bounded, so buffers stop growing: a collapsed peak added this much for each host.
const FULL_QUEUES: f64 = 24.0 * MIB;

/// Fails if the scenario's nodes of these roles are expected to take more than is available.
pub fn ensure_room(scenario: &Scenario, roles: &[Role]) -> Result<()> {
    let Some(available) = available() else { return Ok(()) };
    let [needed, available] = [needed(scenario, roles), available as f64].map(|bytes| bytes / GIB);
    ensure!(
        needed <= available,
        "this lab needs about {needed:.1} GiB of memory, and {available:.1} GiB are available; \
         play a smaller one (`tessa lab list`), spread it over machines (`tessa lab plan`), or try \
         it anyway with --ignore-memory"
    );
    Ok(())
}

/// In bytes. Flows and messages come with the hosts.
fn needed(Scenario { topology, load, .. }: &Scenario, roles: &[Role]) -> f64 {
    let mut nodes = layout::nodes(topology);
    nodes.retain(|node| roles.contains(&node.role));
    let processes = nodes.len() as f64 * (PROCESS + KNOWN_NETWORK * topology.networks.len() as f64);
    let hosts = nodes.iter().filter(|node| node.role == Role::Host).count();
    if hosts == 0 {
        return processes;
    }
    let endpoints: f64 = nodes.iter().map(|node| f64::from(node.endpoints)).sum();
    let flows = endpoints * endpoints.min(load.peers_per_endpoint.into()) + load.flows.len() as f64;
    let buffers = RATE * load.rates().sum::<f64>();
    processes + FLOW * flows + buffers.min(FULL_QUEUES * hosts as f64)
}

/// The bytes that can be had without swapping, within a container's limit too, if Linux tells.
fn available() -> Option<u64> {
    let (mut system, own) = (System::new().ok()?, sysinfo::get_current_pid().ok()?);
    system.refresh_memory();
    let nothing = ProcessRefreshKind::nothing();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[own]), false, nothing);
    // A cgroup's `free_memory` counts cached files as used, though the kernel gives them up.
    let cgroup = system.process(own).and_then(|process| process.cgroup_limits());
    let allowed = cgroup.map_or(u64::MAX, |it| it.total_memory.saturating_sub(it.rss));
    (system.total_memory() > 0).then(|| system.available_memory().min(allowed))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::{Origin, Shipped};

    fn gib(name: &str, rate: Option<f64>, roles: &[Role]) -> f64 {
        let mut scenario =
            Origin::Shipped(Shipped::named(name.as_ref()).unwrap()).scenario().unwrap();
        scenario.replace(rate, None);
        needed(&scenario, roles) / GIB
    }

    #[test]
    fn the_estimate_is_near_what_runs_took() {
        let runs = [
            ("peak-cut", Some(500_000.0), 16.9),
            ("bad-day", None, 13.3),
            ("small/hostile-border", None, 0.82),
            ("small/continents", None, 0.29),
        ];
        for (name, rate, took) in runs {
            let estimate = gib(name, rate, &[Role::Router, Role::Control, Role::Host]);
            assert!((estimate / took - 1.0).abs() < 0.15, "{name}: {estimate}");
        }
    }

    #[test]
    fn a_rate_costs_nothing_without_hosts_and_little_with_few() {
        let network = |rate| gib("small/spares", Some(rate), &[Role::Router, Role::Control]);
        assert_eq!(network(0.0), network(1e8));
        assert!(gib("small/longer-way", Some(1e8), &[Role::Host]) < 0.1);
    }
}
