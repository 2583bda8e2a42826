//! Giving every node and link end an address.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, RandomState};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener, UdpSocket};
use std::ops::RangeInclusive;

use anyhow::{Context, Result};
use tessa_config::PortRange;
use tessa_wire::IsdAs;

use super::{Layout, Role};
use crate::topology::Network;

/// Below the ports that Linux hands to sockets which ask for any.
const LOOPBACK_PORTS: RangeInclusive<u16> = 10_000..=29_999;
/// Also below those on machines where they start at 16,384.
const MACHINE_PORTS: RangeInclusive<u16> = 2_000..=16_383;

impl Layout {
    /// Gives each IPv4 network an address of its own from a random part of 127/8, so that labs
    /// side by side never meet. IPv6 has only `::1`, and there random ports keep them apart.
    pub(super) fn address_on_loopback(&mut self) -> Result<()> {
        let networks = self.topology.networks.iter();
        if networks.clone().any(|n| n.ipv6) || self.topology.links.iter().any(|link| link.ipv6) {
            UdpSocket::bind((Ipv6Addr::LOCALHOST, 0))
                .context("the topology asks for UDP/IPv6, but this machine has no address ::1")?;
        }
        // The library's own seed is the time, which two labs that start together can share.
        let mut random = fastrand::Rng::with_seed(RandomState::new().hash_one(()));
        let first = random.u32(0x7f01_0000..0x7ffe_0000);
        let usable = (first..).map(Ipv4Addr::from).filter(|ip| !matches!(ip.octets()[3], 0 | 255));
        let own: BTreeMap<IsdAs, Ipv4Addr> = networks.map(|n| n.isd_as).zip(usable).collect();
        let ip = |network, _machine, ipv6| match ipv6 {
            true => Ipv6Addr::LOCALHOST.into(),
            false => own[&network].into(),
        };
        self.address(ip, Ports::new(LOOPBACK_PORTS, random.u16(LOOPBACK_PORTS)))
    }

    /// Gives each node its machine's address, whatever underlay the topology asks for.
    pub(crate) fn address_on_machines(&mut self) -> Result<()> {
        // Ports are counted and tried per address, so a distant machine has a made-up one for now.
        let ips: Vec<IpAddr> = self.machines.iter().map(|machine| machine.ip).collect();
        let stand_in = |_, machine: usize, _| match ips[machine] {
            ip if ip.is_loopback() => ip,
            _ => Ipv4Addr::from(0x7ffe_0001 + machine as u32).into(),
        };
        self.address(stand_in, Ports::new(MACHINE_PORTS, *LOOPBACK_PORTS.start()))?;
        self.follow_machines();
        Ok(())
    }

    /// Moves every node to its machine's address, keeping the ports.
    pub(crate) fn follow_machines(&mut self) {
        for node in &mut self.nodes {
            let ip = self.machines[node.machine].ip;
            node.addr.set_ip(ip);
            node.metrics.set_ip(if ip.is_loopback() { ip } else { Ipv4Addr::LOCALHOST.into() });
        }
        for (addr, router) in self.end_addrs.iter_mut().zip(&self.end_routers) {
            addr.set_ip(self.nodes[*router].addr.ip());
        }
    }

    fn address(
        &mut self,
        ip: impl Fn(IsdAs, usize, bool) -> IpAddr,
        mut ports: Ports,
    ) -> Result<()> {
        let networks: BTreeMap<IsdAs, &Network> =
            self.topology.networks.iter().map(|network| (network.isd_as, network)).collect();
        for node in &mut self.nodes {
            let network = networks[&node.network];
            let range = match node.role {
                Role::Router => PortRange::ALL,
                Role::Control | Role::Host => network.dispatched_ports,
            };
            node.addr = ports.take(ip(node.network, node.machine, network.ipv6), range)?;
            node.metrics = ports.take(ip(node.network, node.machine, false), PortRange::ALL)?;
        }
        self.end_addrs.clear();
        for (slot, end) in self.topology.ends() {
            let machine = self.nodes[self.end_routers[slot]].machine;
            let ip = ip(end.isd_as, machine, self.topology.links[slot / 2].ipv6);
            self.end_addrs.push(ports.take(ip, PortRange::ALL)?);
        }
        Ok(())
    }
}

/// Hands out each port of each address once, passing over those that are held on this machine.
struct Ports {
    usual: RangeInclusive<u16>,
    start: u16,
    last: BTreeMap<IpAddr, u16>,
    taken: BTreeSet<SocketAddr>,
}

impl Ports {
    fn new(usual: RangeInclusive<u16>, start: u16) -> Ports {
        Ports { usual, start, last: BTreeMap::new(), taken: BTreeSet::new() }
    }

    fn take(&mut self, ip: IpAddr, allowed: PortRange) -> Result<SocketAddr> {
        let from = self.last.get(&ip).copied().unwrap_or(self.start);
        let usual = (from..=*self.usual.end()).chain(*self.usual.start()..from);
        let unprivileged = || allowed.ports().filter(|port| *port >= 1024);
        let skip = if allowed == PortRange::ALL {
            0
        } else {
            usize::from(self.start) % unprivileged().count()
        };
        let free = |addr: &SocketAddr| {
            !self.taken.contains(addr)
                && UdpSocket::bind(addr).is_ok()
                && TcpListener::bind(addr).is_ok()
        };
        let addr = (usual.filter(|port| allowed.contains(*port)))
            .chain(unprivileged().skip(skip))
            .chain(unprivileged())
            .map(|port| SocketAddr::new(ip, port))
            .find(free)
            .with_context(|| format!("no port is free on {ip} among the ports {allowed}"))?;
        self.taken.insert(addr);
        if self.usual.contains(&addr.port()) {
            self.last.insert(ip, addr.port());
        }
        Ok(addr)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::layout::Underlay;
    use crate::{Scenario, Topology};

    #[test]
    fn addresses_are_distinct_and_within_the_dispatched_ports() {
        let mut scenario = Scenario::built_in();
        let Topology { networks, .. } = &mut scenario.topology;
        networks[0].dispatched_ports = "31000-31100".parse().unwrap();
        let layout =
            Layout::local(&scenario, Underlay { mtu: 1500, ..Underlay::default() }).unwrap();
        let nodes = layout.nodes.iter().flat_map(|node| [node.addr, node.metrics]);
        let all: Vec<_> = nodes.chain(layout.end_addrs.iter().copied()).collect();
        assert_eq!(all.iter().collect::<BTreeSet<_>>().len(), all.len());
        assert!(all.iter().all(|addr| addr.ip().is_loopback()));
        let replica = &layout.nodes[layout.place_of("1-ff00:1:1/control-2").unwrap()];
        assert!((31000..=31100).contains(&replica.addr.port()));
    }
}
