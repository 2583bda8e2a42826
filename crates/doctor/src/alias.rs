//! Whether the member's routers can deliver to this host, if it is behind NAT.

use std::net::{IpAddr, SocketAddrV6};

use tessa_config::{Member, Router};
use tessa_trust::alias::{Word, is_alias};

use crate::traceroute::{Reply, TRIES, connect};
use crate::{Cause, Evidence, Finding};

pub(crate) fn check(member: &Member, evidence: &Evidence) -> Vec<Finding> {
    let Some(IpAddr::V6(alias)) = member.settings.host_ip.filter(|ip| is_alias(*ip)) else {
        return Vec::new();
    };
    // An ask changes nothing, and no host has port 0.
    let ask = Word::Ask(SocketAddrV6::new(alias, 0, 0, 0)).encode(0);
    let runs = |it: &&Router| {
        evidence.nodes.contains_key(&it.name)
            || evidence.forwarding.get(&it.name).is_some_and(|it| *it != Reply::Silence)
    };
    let is_deaf = |it: &&Router| {
        connect(it).is_ok_and(|socket| {
            (0..TRIES).all(|_| socket.send(&ask).and(socket.recv(&mut [0; 64])).is_err())
        })
    };
    let finding = |Router { name, internal_addr, .. }: &Router| {
        Cause::NoDelivery.finding(
            format!("{name} runs, but cannot deliver to this host behind NAT"),
            format!(
                "allow UDP to {internal_addr}, and replace it if it is a stock router or on 0.4"
            ),
        )
    };
    member.topology.routers.iter().filter(runs).filter(is_deaf).map(finding).collect()
}
