//! Finds a host an address that its routers deliver to.

use std::fs;
use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::os::unix::fs::MetadataExt;

use aws_lc_rs::digest::{SHA256, digest};
use nix::ifaddrs::{InterfaceAddress, getifaddrs};
use tessa_config::{Member, PortRange, Settings};
use tessa_underlay::{Bundling, HostSocket};

use super::OpenError;

/// Binds `wanted`. Without an address or a port, it picks one.
pub(super) fn bind(member: &Member, wanted: Option<SocketAddr>) -> Result<HostSocket, OpenError> {
    let bundling = bundling(&member.settings);
    let bind =
        |addr| HostSocket::bind(addr, bundling).map_err(|error| OpenError::Bind(addr, error));
    let addr = wanted.map_or_else(|| own_ip(member).map(|ip| SocketAddr::new(ip, 0)), Ok)?;
    let range = member.topology.dispatched_ports;
    let ports = range.ports();
    if addr.ip().is_unspecified()
        || ports.is_empty()
        || addr.port() != 0 && !range.contains(addr.port())
    {
        return Err(OpenError::Unreachable(addr, range));
    }
    if addr.port() != 0 || range == PortRange::ALL {
        return bind(addr);
    }
    let first = fastrand::u16(ports.clone());
    (first..=*ports.end())
        .chain(*ports.start()..first)
        .map(|port| bind(SocketAddr::new(addr.ip(), port)))
        .find(|result| !matches!(result, Err(OpenError::Bind(_, e)) if e.kind() == ErrorKind::AddrInUse))
        .unwrap_or_else(|| Err(OpenError::Bind(addr, ErrorKind::AddrInUse.into())))
}

pub(super) fn bundling(settings: &Settings) -> Bundling {
    Bundling { enabled: settings.bundles, mtu: settings.underlay_mtu }
}

/// Whether this machine is known to have `ip`. With `ip_nonlocal_bind`, a socket binds one that it lacks.
pub(super) fn is_assigned(ip: IpAddr) -> bool {
    let has_it = |interface: InterfaceAddress| {
        interface.address.is_some_and(|it| {
            it.as_sockaddr_in().is_some_and(|it| it.ip() == ip)
                || it.as_sockaddr_in6().is_some_and(|it| it.ip() == ip)
        })
    };
    ip.is_loopback() || getifaddrs().is_ok_and(|mut interfaces| interfaces.any(has_it))
}

/// A name for this kernel and network namespace, in which only one socket at a time is bound to `addr`.
pub(super) fn machine(addr: SocketAddr) -> io::Result<u32> {
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
    let namespace = fs::metadata("/proc/thread-self/ns/net")?.ino();
    let name = digest(&SHA256, format!("{boot} {namespace} {addr}").as_bytes());
    Ok(u32::from_be_bytes(*name.as_ref().first_chunk().expect("a digest has 32 bytes")))
}

/// The configured address, or else the one that leads to the member's first router or replica.
fn own_ip(member: &Member) -> io::Result<IpAddr> {
    if let Some(ip) = member.settings.host_ip {
        return Ok(ip);
    }
    let routers = member.topology.routers.iter().map(|router| router.internal_addr);
    let replicas = member.topology.replicas.iter().map(|replica| replica.addr);
    let Some(peer) = routers.chain(replicas).next() else { return Ok(Ipv4Addr::LOCALHOST.into()) };
    let any = if peer.is_ipv4() {
        IpAddr::V4(Ipv4Addr::UNSPECIFIED)
    } else {
        Ipv6Addr::UNSPECIFIED.into()
    };
    let probe = UdpSocket::bind((any, 0))?;
    probe.connect(peer)?;
    Ok(probe.local_addr()?.ip())
}
