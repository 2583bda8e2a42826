//! Where a packet comes from and goes to.

use std::fmt;
use std::net::{IpAddr, SocketAddr};
use std::str::FromStr;

use crate::{IsdAs, Malformed};

/// The underlay port that gets echo requests, and ports outside a network's dispatched range.
pub const END_HOST_PORT: u16 = 30041;

/// A network, a host in it and a port, as in `1-ff00:0:110,127.0.0.1:31000`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ScionAddr {
    /// The network.
    pub isd_as: IsdAs,
    /// The host within it.
    pub host: Host,
    /// The UDP port, or 0 where there is none.
    pub port: u16,
}

impl ScionAddr {
    /// The socket `addr` in network `isd_as`.
    pub const fn new(isd_as: IsdAs, addr: SocketAddr) -> ScionAddr {
        ScionAddr { isd_as, host: Host::Ip(addr.ip()), port: addr.port() }
    }

    /// A control replica of `isd_as`. Port 0 lets the router pick one. A Tessa router takes port
    /// N to mean the Nth replica, wrapping round if there are fewer.
    pub const fn control(isd_as: IsdAs, port: u16) -> ScionAddr {
        ScionAddr { isd_as, host: Host::CONTROL, port }
    }

    /// The host and port, unless the host is a service.
    pub const fn socket_addr(&self) -> Option<SocketAddr> {
        match self.host {
            Host::Ip(ip) => Some(SocketAddr::new(ip, self.port)),
            Host::Service(_) => None,
        }
    }
}

/// Text that is not a SCION address.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{0:?} is not an address such as 1-ff00:0:110,127.0.0.1:31000")]
pub struct BadAddr(pub String);

impl FromStr for ScionAddr {
    type Err = BadAddr;
    fn from_str(text: &str) -> Result<ScionAddr, BadAddr> {
        text.split_once(',')
            .and_then(|(net, addr)| Some(ScionAddr::new(net.parse().ok()?, addr.parse().ok()?)))
            .ok_or_else(|| BadAddr(text.to_owned()))
    }
}

impl fmt::Display for ScionAddr {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.socket_addr() {
            Some(addr) => write!(f, "{},{addr}", self.isd_as),
            None => write!(f, "{},{}:{}", self.isd_as, self.host, self.port),
        }
    }
}

impl fmt::Debug for ScionAddr {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// Whether `ip` names a single host, and in the one way that a packet may.
#[inline]
pub fn is_one_host(ip: IpAddr) -> bool {
    let is_group = ip.is_multicast() || matches!(ip, IpAddr::V4(ip) if ip.is_broadcast());
    !(ip.is_unspecified() || ip.to_canonical() != ip || is_group)
}

/// A host within a network.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Host {
    /// One machine.
    Ip(IpAddr),
    /// Any instance of a service.
    Service(u16),
}

impl Host {
    /// The discovery service.
    pub const DISCOVERY: Host = Host::Service(1);
    /// The control service.
    pub const CONTROL: Host = Host::Service(2);

    const IPV4: u8 = 0b0000;
    const IPV6: u8 = 0b0011;
    const SERVICE: u8 = 0b0100;

    /// The four bits that give the address's type and length in the common header.
    pub(crate) const fn kind(self) -> u8 {
        match self {
            Host::Ip(IpAddr::V4(_)) => Host::IPV4,
            Host::Ip(IpAddr::V6(_)) => Host::IPV6,
            Host::Service(_) => Host::SERVICE,
        }
    }

    pub(crate) const fn len_of(kind: u8) -> usize {
        (kind as usize & 3) * 4 + 4
    }

    #[inline]
    pub(crate) fn read(kind: u8, bytes: &[u8], at: usize) -> Result<Host, Malformed> {
        match kind {
            Host::IPV4 => Ok(Host::Ip(crate::array::<4>(bytes, at)?.into())),
            Host::IPV6 => Ok(Host::Ip(crate::array::<16>(bytes, at)?.into())),
            Host::SERVICE => Ok(Host::Service(u16::from_be_bytes(crate::array(bytes, at)?))),
            _ => Err(Malformed::AddressType),
        }
    }

    #[inline]
    pub(crate) fn write(self, out: &mut Vec<u8>) {
        match self {
            Host::Ip(IpAddr::V4(ip)) => out.extend_from_slice(&ip.octets()),
            Host::Ip(IpAddr::V6(ip)) => out.extend_from_slice(&ip.octets()),
            Host::Service(id) => out.extend_from_slice(&(u32::from(id) << 16).to_be_bytes()),
        }
    }
}

impl fmt::Display for Host {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Host::Ip(ip) => ip.fmt(f),
            Host::DISCOVERY => f.write_str("DS"),
            Host::CONTROL => f.write_str("CS"),
            Host::Service(id) => write!(f, "service-{id}"),
        }
    }
}
