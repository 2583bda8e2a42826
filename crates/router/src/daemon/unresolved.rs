//! Keeps packets for hosts that are switched off from filling the socket that all hosts share.
//!
//! A datagram that waits for ARP or neighbour discovery stays charged to its socket for 3 s. A few
//! dozen such addresses would take all its room, so while it is crowded they get no more.

use std::collections::BTreeSet;
use std::io;
use std::net::IpAddr;
use std::time::Duration;

use netlink_packet_core::{
    Emitable, NLM_F_DUMP, NLM_F_REQUEST, NetlinkHeader, NetlinkMessage, NetlinkPayload,
};
use netlink_packet_route::RouteNetlinkMessage;
use netlink_packet_route::neighbour::{
    NeighbourAddress, NeighbourAttribute, NeighbourMessage, NeighbourState,
};
use tessa_clock::Mono;
use tessa_underlay::{Socket, Traffic};

/// How often the kernel's table is read while the socket is crowded. A full one takes a millisecond.
const READ_EVERY: Duration = Duration::from_millis(20);
/// The socket is crowded once one part in so many of its send buffer is taken.
const CROWDED: u32 = 4;
/// The kernel charges a datagram at most twice its length, and this for its own records.
const CHARGE: u64 = 1280;

/// Decides when to read the kernel's table of neighbours.
#[derive(Default)]
pub struct Unresolved {
    read_at: Mono,
    /// The socket cannot be crowded until the charge for all that has been sent reaches this.
    roomy_until: u64,
    has_failed: bool,
}

impl Unresolved {
    /// Brings up to date the `hosts` that are to get nothing by `socket`.
    pub fn update(
        &mut self,
        hosts: &mut BTreeSet<IpAddr>,
        socket: &Socket,
        sent: Traffic,
        now: Mono,
    ) {
        let charged = 2 * sent.bytes_sent + CHARGE * sent.datagrams_sent;
        if charged < self.roomy_until {
            return;
        }
        let [taken, size] = socket.send_buffer().unwrap_or([0, u32::MAX]);
        if taken < size / CROWDED {
            self.roomy_until = charged + u64::from(size / CROWDED - taken);
            return hosts.clear();
        }
        if now < self.read_at {
            return;
        }
        self.read_at = now + READ_EVERY;
        match being_resolved() {
            Ok(found) => *hosts = found,
            Err(error) if !std::mem::replace(&mut self.has_failed, true) => {
                tracing::warn!(%error, "cannot read the kernel's neighbour table; allow AF_NETLINK");
            }
            Err(_) => {}
        }
    }
}

/// The addresses for which the kernel holds datagrams back (rtnetlink(7), `NUD_INCOMPLETE`).
fn being_resolved() -> io::Result<BTreeSet<IpAddr>> {
    let mut header = NetlinkHeader::default();
    header.flags = NLM_F_DUMP | NLM_F_REQUEST;
    let question = RouteNetlinkMessage::GetNeighbour(NeighbourMessage::default());
    let mut request = Vec::new();
    NetlinkMessage::new(header, question.into()).emit(&mut request).map_err(io::Error::other)?;
    let kernel = netlink_sys::Socket::new(nix::libc::NETLINK_ROUTE)?;
    kernel.send(&request, 0)?;

    let mut found = BTreeSet::new();
    loop {
        let (datagram, _) = kernel.recv_from_full()?;
        let mut rest = &datagram[..];
        while !rest.is_empty() {
            let message = NetlinkMessage::deserialize(rest).map_err(io::Error::other)?;
            rest = rest
                .get((message.header.length as usize).next_multiple_of(4)..)
                .unwrap_or_default();
            match message.payload {
                NetlinkPayload::InnerMessage(RouteNetlinkMessage::NewNeighbour(entry)) => {
                    if entry.header.state == NeighbourState::Incomplete {
                        found.extend(entry.attributes.iter().find_map(destination));
                    }
                }
                NetlinkPayload::Error(error) => return Err(error.to_io()),
                _ => return Ok(found),
            }
        }
    }
}

fn destination(attribute: &NeighbourAttribute) -> Option<IpAddr> {
    match attribute {
        NeighbourAttribute::Destination(NeighbourAddress::Inet(ip)) => Some((*ip).into()),
        NeighbourAttribute::Destination(NeighbourAddress::Inet6(ip)) => Some((*ip).into()),
        _ => None,
    }
}
