//! Where an endpoint is reached.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::net::{IpAddr, SocketAddr};
use std::str::FromStr;

use tessa_wire::{IsdAs, ScionAddr};

/// An endpoint's number on its host.
pub type EndpointId = u16;

/// A network, a host's socket in it and an endpoint there: `1-ff00:0:110,10.0.0.7:31000/0`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Address {
    /// The member network, which vouches for the host's key.
    pub isd_as: IsdAs,
    /// The socket that the host's endpoints share.
    pub host: SocketAddr,
    /// The endpoint on that host.
    pub endpoint: EndpointId,
}

impl Address {
    pub(crate) fn socket(&self) -> ScionAddr {
        ScionAddr::new(self.isd_as, self.host)
    }
}

/// In three words, since each message is looked up by one.
impl Hash for Address {
    #[inline]
    fn hash<H: Hasher>(&self, state: &mut H) {
        state.write_u64(self.isd_as.0);
        state.write_u32(u32::from(self.host.port()) << 16 | u32::from(self.endpoint));
        match self.host.ip() {
            IpAddr::V4(ip) => state.write_u32(ip.to_bits()),
            IpAddr::V6(ip) => state.write_u128(ip.to_bits()),
        }
    }
}

/// Text that is not an endpoint's address.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{0:?} is not an endpoint address such as 1-ff00:0:110,10.0.0.7:31000/0")]
pub struct BadAddress(pub String);

impl FromStr for Address {
    type Err = BadAddress;

    fn from_str(text: &str) -> Result<Address, BadAddress> {
        let parse = || {
            let (isd_as, rest) = text.trim().split_once(',')?;
            let (host, endpoint) = rest.rsplit_once('/')?;
            Some(Address {
                isd_as: isd_as.parse().ok().filter(|network: &IsdAs| !network.is_wildcard())?,
                host: host.parse().ok()?,
                endpoint: endpoint.parse().ok()?,
            })
        };
        parse().ok_or_else(|| BadAddress(text.to_owned()))
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{},{}/{}", self.isd_as, self.host, self.endpoint)
    }
}

impl fmt::Debug for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_round_trips() {
        for text in ["1-ff00:0:110,10.0.0.7:31000/0", "2-64496,[::1]:4000/99"] {
            assert_eq!(text.parse::<Address>().unwrap().to_string(), text);
        }
    }

    #[test]
    fn incomplete_text_is_refused() {
        for text in ["", "1-ff00:0:110", "1-1,10.0.0.7:1", "1-1,10.0.0.7/0", "1-0,10.0.0.7:1/0"] {
            assert_eq!(text.parse::<Address>(), Err(BadAddress(text.to_owned())));
        }
    }
}
