//! What each member knows of the layout: its own nodes and links.

use std::collections::BTreeMap;
use std::path::Path;

use tessa_config::{Bfd, Interface, Member, NetDir, NodeSettings, Router, Service, Settings};
use tessa_wire::{IsdAs, LinkTo};

use crate::layout::{EndSpec, Role};
use crate::topology::Network;
use crate::{LabDir, Layout};

/// Every member's configuration.
pub(crate) fn all(dir: &LabDir, layout: &Layout) -> Vec<Member> {
    let networks = layout.topology.networks.iter();
    let mut members: BTreeMap<IsdAs, Member> =
        networks.map(|network| (network.isd_as, without_nodes(dir, layout, network))).collect();
    for spec in layout.specs() {
        let (node, name) = (&spec.node, spec.node.local_name().to_owned());
        let Some(Member { topology, settings, .. }) = members.get_mut(&node.network) else {
            continue;
        };
        match node.role {
            Role::Router => {
                settings.latency_ms.extend(spec.ends.iter().map(|end| (end.id, end.latency_ms)));
                for end in &spec.ends {
                    if let Some(mbit) = end.capacity.bandwidth_mbit {
                        settings.bandwidth_mbit.insert(end.id, mbit);
                        settings.queue_ms.extend(end.capacity.queue_ms.map(|ms| (end.id, ms)));
                    }
                }
                let mut interfaces: Vec<_> =
                    spec.ends.iter().map(|end| interface(layout, end)).collect();
                interfaces.sort_by_key(|interface| interface.id);
                if layout.underlay.mtu > Settings::default().underlay_mtu {
                    let usual =
                        interfaces.iter().filter(|it| it.mtu >= crate::topology::DEFAULT_MTU);
                    settings.wide_lines.extend(usual.map(|interface| interface.id));
                }
                topology.routers.push(Router {
                    name: name.clone(),
                    internal_addr: node.addr,
                    interfaces,
                });
            }
            Role::Control => {
                topology.replicas.push(Service { name: name.clone(), addr: node.addr })
            }
            Role::Host => continue,
        }
        if layout.machines.len() == 1 {
            settings.host_ip = Some(node.addr.ip());
        }
        let data = dir.data(node);
        let data_dir = data.strip_prefix(dir.path()).ok().map(|data| Path::new("../..").join(data));
        settings.nodes.insert(
            name,
            NodeSettings { metrics: Some(node.metrics), data_dir, ..NodeSettings::default() },
        );
    }
    members.into_values().collect()
}

fn without_nodes(dir: &LabDir, layout: &Layout, network: &Network) -> Member {
    Member {
        dir: NetDir::new(dir.network(network.isd_as)),
        topology: tessa_config::Topology {
            isd_as: network.isd_as,
            core: network.core,
            mtu: network.mtu,
            dispatched_ports: network.dispatched_ports,
            replicas: Vec::new(),
            routers: Vec::new(),
        },
        settings: Settings {
            bundles: !layout.underlay.plain,
            underlay_mtu: layout.underlay.mtu,
            segment_lifetime_s: layout.segment_lifetime_s.into(),
            ..layout.batching()
        },
    }
}

fn interface(layout: &Layout, end: &EndSpec) -> Interface {
    let link = &layout.topology.links[end.slot / 2];
    let peering = link.kind == LinkTo::Peer;
    Interface {
        id: end.id,
        local: end.local,
        remote: end.remote,
        isd_as: end.neighbour,
        link_to: if end.slot.is_multiple_of(2) { link.kind } else { link.kind.reversed() },
        mtu: link.mtu,
        // SCION states the far interface of peering links only.
        remote_id: if peering { layout.topology.end(end.slot ^ 1).id } else { 0 },
        bfd: Bfd::default(),
    }
}
