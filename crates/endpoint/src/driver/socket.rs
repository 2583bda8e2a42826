//! Finds a host an address that its routers deliver to.

use std::fs;
use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::os::unix::fs::MetadataExt;

use aws_lc_rs::digest::{SHA256, digest};
use nix::ifaddrs::{InterfaceAddress, getifaddrs};
use tessa_config::{Member, PortRange, Settings};
use tessa_trust::Signer;
use tessa_trust::alias::{alias_of, is_alias};
use tessa_underlay::{Bundling, HostSocket};

use super::OpenError;
use super::claimant::Claimant;

/// A socket, and the address that peers know it by. Behind NAT, that is the host's alias with the socket's port.
pub(super) fn open(
    member: &Member,
    wanted: Option<SocketAddr>,
) -> Result<(HostSocket, SocketAddr), OpenError> {
    let mut addr = wanted.map_or_else(|| own_ip(member).map(|ip| SocketAddr::new(ip, 0)), Ok)?;
    let alias = member.settings.host_ip.filter(|ip| is_alias(*ip));
    match (alias, member.topology.routers.first()) {
        (Some(alias), Some(router)) if addr.ip() == alias || addr.ip().is_unspecified() => {
            addr.set_ip(any(router.internal_addr))
        }
        (None, _) if addr.ip().is_unspecified() => {
            return Err(OpenError::Unreachable(addr, member.topology.dispatched_ports));
        }
        _ => {}
    }
    let socket = bind(member, addr)?;
    let bound = socket.local_addr();
    Ok((socket, alias.map_or(bound, |alias| SocketAddr::new(alias, bound.port()))))
}

/// What has the routers deliver to `address`, if that is an alias.
pub(super) fn claimant(
    address: SocketAddr,
    signer: &Signer,
) -> Result<Option<Claimant>, OpenError> {
    match address {
        SocketAddr::V6(alias) if *alias.ip() == alias_of(signer.public()) => {
            let mut nonce = [0; 8];
            aws_lc_rs::rand::fill(&mut nonce).expect("the system has a random source");
            Ok(Some(Claimant::new(alias, signer.clone(), u64::from_be_bytes(nonce))))
        }
        _ if is_alias(address.ip()) => Err(OpenError::OtherAlias(address.ip())),
        _ => Ok(None),
    }
}

/// Binds `addr`. Without a port, it picks one.
fn bind(member: &Member, addr: SocketAddr) -> Result<HostSocket, OpenError> {
    let bundling = bundling(&member.settings);
    let bind =
        |addr| HostSocket::bind(addr, bundling).map_err(|error| OpenError::Bind(addr, error));
    let range = member.topology.dispatched_ports;
    let ports = range.ports();
    if ports.is_empty() || addr.port() != 0 && !range.contains(addr.port()) {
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
    let probe = UdpSocket::bind((any(peer), 0))?;
    probe.connect(peer)?;
    Ok(probe.local_addr()?.ip())
}

/// The any-address from which `peer` can be reached.
fn any(peer: SocketAddr) -> IpAddr {
    if peer.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() }
}
