//! Addresses whose IPv6 zone is an interface's name, such as `[fe80::1%eth0]:50000`.

use std::net::SocketAddr;

use nix::net::if_::if_nametoindex;
use serde::{Deserialize, Deserializer, de};

/// Reads `IP:PORT`. A topology lists the addresses of all of a member's machines, so a zone that
/// names none of this machine's interfaces is no mistake: the address is left without one.
pub(crate) fn parse(text: &str) -> Option<SocketAddr> {
    let Some((ip, rest)) = text.split_once('%') else { return text.parse().ok() };
    let (zone, port) = rest.split_once(']').filter(|(zone, _)| !zone.is_empty())?;
    let index = zone.parse().or_else(|_| if_nametoindex(zone)).unwrap_or(0);
    format!("{ip}%{index}]{port}").parse().ok()
}

pub(crate) fn address<'de, D: Deserializer<'de>>(deserializer: D) -> Result<SocketAddr, D::Error> {
    let text = String::deserialize(deserializer)?;
    parse(&text).ok_or_else(|| de::Error::custom(format!("{text:?} is not IP:PORT")))
}
