//! The ports that routers deliver to directly.

use std::fmt;
use std::ops::RangeInclusive;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// SCION's `dispatched_ports`: `all`, `-` (none) or `FIRST-LAST`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct PortRange {
    first: u16,
    last: u16,
}

impl PortRange {
    /// Every port.
    pub const ALL: PortRange = PortRange { first: 1, last: u16::MAX };
    /// No port.
    pub const NONE: PortRange = PortRange { first: 1, last: 0 };

    /// The ports, in order.
    pub fn ports(self) -> RangeInclusive<u16> {
        self.first..=self.last
    }

    /// Whether `port` is among them.
    #[inline]
    pub fn contains(self, port: u16) -> bool {
        self.ports().contains(&port)
    }
}

impl FromStr for PortRange {
    type Err = String;
    fn from_str(text: &str) -> Result<PortRange, String> {
        match text {
            "" | "-" => Ok(PortRange::NONE),
            "all" | "ALL" => Ok(PortRange::ALL),
            _ => text
                .split_once('-')
                .and_then(|(a, b)| {
                    Some(PortRange { first: a.parse().ok()?, last: b.parse().ok()? })
                })
                .filter(|range| (1..=range.last).contains(&range.first))
                .ok_or_else(|| format!("{text:?} is not a port range such as 31000-32767 or all")),
        }
    }
}

impl TryFrom<String> for PortRange {
    type Error = String;
    fn try_from(text: String) -> Result<PortRange, String> {
        text.parse()
    }
}

impl From<PortRange> for String {
    fn from(range: PortRange) -> String {
        range.to_string()
    }
}

impl fmt::Display for PortRange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            PortRange::NONE => f.write_str("-"),
            PortRange { first, last } => write!(f, "{first}-{last}"),
        }
    }
}
