//! `lab.json`: what runs, for scripts that bring faults of their own.

use anyhow::Result;
use serde_json::{Map, Value, json};

use crate::layout::{Node, Role};
use crate::{LabDir, Layout};

pub(super) fn write(dir: &LabDir, layout: &Layout) -> Result<()> {
    let networks: Map<String, Value> = (layout.topology.networks.iter())
        .map(|network| {
            let folder = dir.network(network.isd_as);
            (
                network.isd_as.to_string(),
                json!({"dir": folder.to_string_lossy(), "core": network.core}),
            )
        })
        .collect();
    let node = |node: &Node| {
        json!({
            "name": node.name,
            "role": node.role,
            "network": node.network,
            "machine": layout.machines[node.machine].name,
            "pid_file": dir.pid_file(node).to_string_lossy(),
            "data_dir": dir.data(node).to_string_lossy(),
            "log": dir.log(node).to_string_lossy(),
            "addr": node.addr,
            "grpc": (node.role == Role::Control).then_some(node.addr),
            "metrics": node.metrics,
        })
    };
    let links = layout.topology.links.iter().enumerate().map(|(index, link)| {
        let router = |side: usize| &layout.nodes[layout.end_routers[2 * index + side]].name;
        json!({
            "a": link.a.name(),
            "b": link.b.name(),
            "a_addr": layout.end_addrs[2 * index],
            "b_addr": layout.end_addrs[2 * index + 1],
            "a_router": router(0),
            "b_router": router(1),
            "kind": link.kind,
        })
    });
    let manifest = json!({
        "version": 1,
        "networks": networks,
        "nodes": layout.nodes.iter().map(node).collect::<Vec<_>>(),
        "links": links.collect::<Vec<_>>(),
    });
    Ok(tessa_config::write_scratch(&dir.manifest(), format!("{manifest:#}\n").as_bytes())?)
}
