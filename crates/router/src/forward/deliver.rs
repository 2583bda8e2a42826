//! Which socket of this network a packet is for.

use std::hash::BuildHasher;
use std::net::SocketAddr;

use foldhash::quality::FixedState;
use tessa_wire::scmp::{Problem, ScmpError};
use tessa_wire::{END_HOST_PORT, Host, Malformed, Packet, PathType, Scmp, protocol};

use super::verdict::{DropReason, Refusal, Rewrite, Verdict};
use crate::table::Table;

#[inline(always)]
pub fn to_host(
    table: &Table,
    packet: &Packet<&[u8]>,
    rewrite: Rewrite,
) -> Result<Verdict, Refusal> {
    let host = packet.dst_host().ok().filter(|host| is_reachable(table, *host)).ok_or(Refusal {
        reason: DropReason::BadDestination,
        error: Some(ScmpError::ParameterProblem { problem: Problem::DESTINATION, pointer: 0 }),
    })?;
    let port = match packet.transport()? {
        (protocol::UDP, &[_, _, high, low, _, _, _, _, ..]) => {
            Some(u16::from_be_bytes([high, low]))
        }
        (protocol::TCP, bytes @ &[_, _, high, low, ..]) if bytes.len() >= 20 => {
            Some(u16::from_be_bytes([high, low]))
        }
        (protocol::UDP | protocol::TCP, _) => return Err(Malformed::Truncated.into()),
        (protocol::SCMP, bytes) => match Scmp::parse(bytes)? {
            Scmp::EchoRequest(..) if answers_for(table, packet, host) => return Ok(Verdict::Echo),
            error @ Scmp::Error { .. } => Some(error.port().ok_or(Malformed::Protocol)?),
            other => other.port(),
        },
        _ => None,
    };
    let addr = match host {
        Host::Ip(ip) => SocketAddr::new(
            ip,
            port.filter(|port| table.ports.contains(*port)).unwrap_or(END_HOST_PORT),
        ),
        Host::CONTROL | Host::DISCOVERY => replica(table, packet, port.unwrap_or(0)),
        Host::Service(_) => {
            let error = Some(ScmpError::Unreachable { code: 0 });
            return Err(Refusal { reason: DropReason::NoService, error });
        }
    };
    Ok(Verdict::Deliver(addr, rewrite))
}

/// Outsiders reach neither groups of hosts nor, in a real network, this machine's loopback.
#[inline]
pub fn is_reachable(table: &Table, host: Host) -> bool {
    let Host::Ip(ip) = host else { return true };
    let is_ours = ip.is_loopback() && !table.addr.ip().is_loopback();
    tessa_wire::is_one_host(ip) && !is_ours
}

/// A router answers pings for the member's services and for its routers' addresses.
fn answers_for(table: &Table, packet: &Packet<&[u8]>, host: Host) -> bool {
    let is_router = |ip| table.siblings().chain([table.addr]).any(|addr| addr.ip() == ip);
    packet.path_type() == PathType::Scion
        && match host {
            Host::Ip(ip) => is_router(ip),
            service => service == Host::CONTROL,
        }
}

/// Port N is the Nth replica. Port 0 is any, but always the same for one sender and flow.
fn replica(table: &Table, packet: &Packet<&[u8]>, port: u16) -> SocketAddr {
    let sender = (packet.src_isd_as(), packet.src_host().ok(), packet.flow_id());
    let pick =
        port.checked_sub(1).map_or_else(|| FixedState::with_seed(0).hash_one(sender), u64::from);
    table.replicas[pick as usize % table.replicas.len()]
}
