//! SCMP packets back to a packet's sender, at a bounded rate.

use std::hash::{BuildHasher, Hash};

use foldhash::fast::FixedState;
use tessa_clock::{Budget, Mono};
use tessa_underlay::{Outbox, SocketPair};
use tessa_wire::scmp::{self, MAX_ERROR_PACKET, ScmpError};
use tessa_wire::{Header, Host, Packet, RawPath, ScionAddr, Scmp, protocol};

use crate::table::Table;

/// Sockets, hosts and networks are each hashed into so many budgets.
pub const BUDGETS: usize = 512;
/// 500 replies a second to a socket, and 50 at once.
const PER_SOCKET: Budget = Budget::new(500, 50);
/// Enough to warn every user of a few links.
const AT_ONCE: u64 = 10_000;
/// A host leaves half of its network's rate to others, and a network half of the whole.
const PER_HOST: Budget = Budget::new(5_000, AT_ONCE);
const PER_NETWORK: Budget = Budget::new(10_000, AT_ONCE);
const IN_ALL: Budget = Budget::new(20_000, AT_ONCE);
/// An error of this size crosses every link.
const LEAST_MTU: usize = 512;
/// What a quote keeps of the payload at least: its UDP header, and what its sender knows it by.
const LEAST_QUOTED: usize = 64;

/// Sends replies. What is over budget is counted and not sent.
#[derive(Debug)]
pub struct Replier {
    /// Anyone can draw errors and echoes, so the notices that speed up failover have their own.
    notices: Box<Budgets>,
    others: Box<Budgets>,
    pub sent: u64,
    pub limited: u64,
    /// The socket of each reply since the watch was last told.
    pub sockets: Vec<usize>,
}

#[derive(Clone, Debug)]
struct Budgets {
    sockets: [Budget; BUDGETS],
    hosts: [Budget; BUDGETS],
    networks: [Budget; BUDGETS],
    all: Budget,
}

/// A packet as it arrived, perhaps cut short, and the way that it came.
#[derive(Clone, Copy)]
pub struct Original<'a> {
    pub packet: Packet<&'a [u8]>,
    pub route: SocketPair,
}

/// Tells one sender from another: network, host, first port, and the first byte that it sends.
///
/// That byte tells a host's messages from its receipts. It acts only on a notice that quotes a message.
#[inline]
pub fn sender_key(packet: &Packet<&[u8]>) -> u64 {
    let (network, host, port) = source(packet);
    let kind = packet.payload().get(8).filter(|_| port != 0).copied().unwrap_or(0);
    FixedState::with_seed(0).hash_one((network, u32::from(port) << 8 | u32::from(kind), host))
}

/// A packet's network, host and UDP port, as numbers.
#[inline]
pub fn source(packet: &Packet<&[u8]>) -> (u64, u128, u16) {
    let port =
        packet.payload().first_chunk::<2>().filter(|_| packet.next_header() == protocol::UDP);
    let host = match packet.src_host() {
        Ok(Host::Ip(std::net::IpAddr::V4(ip))) => u128::from(ip.to_bits()),
        Ok(Host::Ip(std::net::IpAddr::V6(ip))) => ip.to_bits(),
        _ => 0,
    };
    (packet.src_isd_as().0, host, port.map_or(0, |port| u16::from_ne_bytes(*port)))
}

pub fn slot(key: impl Hash) -> usize {
    FixedState::with_seed(0).hash_one(key) as usize % BUDGETS
}

impl Replier {
    pub fn new() -> Replier {
        let full = Box::new(Budgets {
            sockets: [PER_SOCKET; BUDGETS],
            hosts: [PER_HOST; BUDGETS],
            networks: [PER_NETWORK; BUDGETS],
            all: IN_ALL,
        });
        Replier { notices: full.clone(), others: full, sent: 0, limited: 0, sockets: Vec::new() }
    }

    /// Reports `error`, unless the original is itself an error.
    pub fn error(
        &mut self,
        table: &Table,
        now: Mono,
        to: Original<'_>,
        error: ScmpError,
        out: &mut Outbox,
    ) {
        let is_notice =
            matches!(error, ScmpError::InterfaceDown { .. } | ScmpError::ConnectivityDown { .. });
        match to.packet.transport() {
            Ok((protocol::SCMP, bytes))
                if bytes.first().is_none_or(|kind| scmp::is_error(*kind)) => {}
            Ok(_) if !self.allows(now, to, is_notice) => {}
            Ok(_) => self.write(table, to, out, |header| {
                // The links back have just carried the packet, and may carry no more than that.
                let (own, bytes) = (header.size() + error.size(), to.packet.into_bytes());
                let needed = own + bytes.len() - to.packet.payload().len() + LEAST_QUOTED;
                let size = bytes.len().max(LEAST_MTU).max(needed).min(MAX_ERROR_PACKET);
                let room = size.saturating_sub(own);
                Scmp::Error { error, quote: &bytes[..bytes.len().min(room)] }
            }),
            Err(_) => {}
        }
    }

    /// Answers an echo or traceroute request.
    pub fn answer(
        &mut self,
        table: &Table,
        now: Mono,
        to: Original<'_>,
        answer: Scmp<'_>,
        out: &mut Outbox,
    ) {
        if self.allows(now, to, false) {
            self.write(table, to, out, |_| answer);
        }
    }

    fn allows(&mut self, now: Mono, to: Original<'_>, is_notice: bool) -> bool {
        let Budgets { sockets, hosts, networks, all } =
            if is_notice { &mut *self.notices } else { &mut *self.others };
        let (network, host, port) = source(&to.packet);
        let budgets = [
            &mut sockets[slot((network, host, port))],
            &mut hosts[slot((network, host))],
            &mut networks[slot(network)],
            all,
        ];
        let allows = budgets.iter().all(|budget| budget.ready_at(1) <= now);
        if allows {
            budgets.into_iter().for_each(|budget| budget.spend(1, now));
        }
        self.limited += u64::from(!allows);
        allows
    }

    /// Sends the message that `message` makes.
    fn write<'a>(
        &mut self,
        table: &Table,
        to: Original<'_>,
        out: &mut Outbox,
        message: impl FnOnce(&Header<'_>) -> Scmp<'a>,
    ) {
        let (Some(path), Ok((dst, asked))) = (way_back(table, to), to.packet.addresses()) else {
            return;
        };
        let mut src = ScionAddr::new(table.isd_as, table.addr);
        let flow_id = to.packet.flow_id();
        let header =
            Header { src, dst, path: &path, traffic_class: to.packet.traffic_class(), flow_id };
        let message = message(&header);
        if let (Scmp::EchoReply(..), Host::Ip(_)) = (message, asked.host) {
            src = asked;
        }
        out.queue_urgent(to.route, |out| Header { src, ..header }.write_scmp(out, &message));
        self.sent += 1;
        self.sockets.push(to.route.socket);
    }
}

/// The path as it arrived holds what the previous router needs, so it is only turned round and
/// pointed at that router's hop.
pub fn way_back(table: &Table, from: Original<'_>) -> Option<RawPath> {
    let mut back = from.packet.path().ok()?;
    let mut path = back.fields_mut()?;
    let mut hop = path.hop();
    (hop.ingress_alert, hop.egress_alert) = (false, false);
    path.set_hop_at(path.meta().curr_hop.into(), hop);
    path.reverse();
    let sibling_switched = path.at_segment_end() && !path.at_peering_hop();
    if table.sender(from.route).is_outside() || sibling_switched {
        path.advance().ok()?;
    }
    Some(back)
}
