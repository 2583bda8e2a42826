//! The name of a network: its trust domain (ISD) and its AS number.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

/// A trust domain's number.
pub type Isd = u16;

/// An interface's number within its network. 0 means none.
pub type IfId = u16;

/// A network, as in `1-ff00:0:110`. A zero ISD or AS is a wildcard.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct IsdAs(pub u64);

const AS_MASK: u64 = (1 << 48) - 1;

impl IsdAs {
    /// Joins an ISD and the low 48 bits of `asn`.
    pub const fn new(isd: Isd, asn: u64) -> IsdAs {
        IsdAs((isd as u64) << 48 | asn & AS_MASK)
    }

    /// The trust domain.
    pub const fn isd(self) -> Isd {
        (self.0 >> 48) as Isd
    }

    /// The 48-bit AS number.
    pub const fn asn(self) -> u64 {
        self.0 & AS_MASK
    }

    /// Whether the ISD or the AS is zero.
    pub const fn is_wildcard(self) -> bool {
        self.isd() == 0 || self.asn() == 0
    }

    /// Whether `other` is this network, or one that its wildcards stand for.
    pub const fn matches(self, other: IsdAs) -> bool {
        (self.isd() == 0 || self.isd() == other.isd())
            && (self.asn() == 0 || self.asn() == other.asn())
    }

    /// Parses an AS number: decimal below 2^32, or three hex groups.
    pub fn parse_asn(text: &str) -> Option<u64> {
        if text.contains('+') {
            return None;
        }
        match text.split(':').collect::<Vec<_>>()[..] {
            [decimal] => decimal.parse::<u32>().ok().map(u64::from),
            [a, b, c] => [a, b, c].iter().try_fold(0, |asn, group| {
                Some(asn << 16 | u64::from(u16::from_str_radix(group, 16).ok()?))
            }),
            _ => None,
        }
    }

    /// The AS number as SCION writes it.
    pub fn asn_text(self) -> String {
        match self.asn() {
            asn @ ..=0xffff_ffff => asn.to_string(),
            asn => format!("{:x}:{:x}:{:x}", asn >> 32, (asn >> 16) & 0xffff, asn & 0xffff),
        }
    }
}

/// Text that is not an ISD-AS.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{0:?} is not an ISD-AS such as 1-ff00:0:110")]
pub struct BadIsdAs(pub String);

impl FromStr for IsdAs {
    type Err = BadIsdAs;
    fn from_str(text: &str) -> Result<IsdAs, BadIsdAs> {
        text.split_once('-')
            .filter(|(isd, _)| !isd.starts_with('+'))
            .and_then(|(isd, asn)| Some(IsdAs::new(isd.parse().ok()?, IsdAs::parse_asn(asn)?)))
            .ok_or_else(|| BadIsdAs(text.to_owned()))
    }
}

impl fmt::Display for IsdAs {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("{}-{}", self.isd(), self.asn_text()))
    }
}

impl fmt::Debug for IsdAs {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl Serialize for IsdAs {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for IsdAs {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<IsdAs, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(de::Error::custom)
    }
}

/// What the neighbour at the far end of a link is to this network.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LinkTo {
    /// Another core.
    #[serde(alias = "CORE")]
    Core,
    /// A provider.
    #[serde(alias = "PARENT")]
    Parent,
    /// A customer.
    #[serde(alias = "CHILD")]
    Child,
    /// A peer.
    #[serde(alias = "PEER")]
    Peer,
}

impl LinkTo {
    /// What this network is to that neighbour.
    pub const fn reversed(self) -> LinkTo {
        match self {
            LinkTo::Parent => LinkTo::Child,
            LinkTo::Child => LinkTo::Parent,
            same => same,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_round_trips() {
        for text in ["1-ff00:0:110", "65535-4294967295", "0-0", "2-1:0:0"] {
            assert_eq!(text.parse::<IsdAs>().unwrap().to_string(), text);
        }
    }

    #[test]
    fn malformed_text_is_refused() {
        for text in ["", "1", "1-", "1-ff00:0", "1-4294967296", "65536-1", "1-1:2:10000", "+1-1"] {
            assert_eq!(text.parse::<IsdAs>(), Err(BadIsdAs(text.to_owned())));
        }
    }
}
