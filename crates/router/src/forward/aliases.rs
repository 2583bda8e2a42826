//! What a forwarder does for hosts behind NAT. No other host's packet comes here.

use std::net::SocketAddr;

use tessa_clock::Mono;
use tessa_trust::alias::is_alias;
use tessa_underlay::{Outbox, SocketPair};
use tessa_wire::{Packet, Udp};

use super::verdict::Refusal;
use super::{DropReason, Forwarder};
use crate::table::{INTERNAL, Sender};

impl Forwarder {
    /// Answers a host behind NAT, if that is who has sent what is no SCION packet.
    #[cold]
    pub(super) fn hear_word(
        &self,
        now: Mono,
        route: SocketPair,
        bytes: &[u8],
        out: &mut Outbox,
    ) -> Result<(), Refusal> {
        let bindings = self.bindings.as_ref().filter(|_| route.socket == INTERNAL);
        let answer = bindings.ok_or(DropReason::Malformed)?.answer(route.remote, bytes, now)?;
        out.queue_urgent(route, |out| out.extend(answer));
        Ok(())
    }

    /// Where the packets for `alias` go.
    #[cold]
    pub(super) fn outside_of(
        &self,
        alias: SocketAddr,
        now: Mono,
    ) -> Result<SocketAddr, DropReason> {
        self.bindings.as_ref().and_then(|it| it.outside_of(alias, now)).ok_or(DropReason::NoBinding)
    }

    /// Passes a packet with the empty path between two of the member's hosts, if one of them is behind NAT.
    #[cold]
    pub(super) fn hairpin(
        &mut self,
        now: Mono,
        route: SocketPair,
        bytes: &[u8],
        out: &mut Outbox,
    ) -> Result<(), Refusal> {
        let (Udp { src, dst, .. }, table) = (Packet::parse(bytes)?.udp()?, &*self.table);
        let (from, to) = src.socket_addr().zip(dst.socket_addr()).ok_or(DropReason::Malformed)?;
        if !matches!(table.sender(route), Sender::Host)
            || [src.isd_as, dst.isd_as] != [table.isd_as; 2]
            || !(is_alias(from.ip()) || is_alias(to.ip()))
        {
            return Err(DropReason::Malformed.into());
        }
        if is_alias(from.ip()) && self.outside_of(from, now)? != route.remote {
            return Err(DropReason::BadSource.into());
        }
        if !super::deliver::is_reachable(table, dst.host) || !table.ports.contains(dst.port) {
            return Err(DropReason::BadDestination.into());
        }
        let remote = self.place_of(to, now)?;
        self.counters.delivered += 1;
        out.queue(SocketPair { socket: INTERNAL, remote }, |out| out.extend_from_slice(bytes));
        Ok(())
    }
}
