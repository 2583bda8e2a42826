//! Chooses the router between two hosts of one member, of which one is behind NAT.
//!
//! Within a member packets pass no router, but only routers know where an alias is, and a firewall need let it reach
//! nothing else. The engine sees one path to such a peer, so leaving a dead router is done here.
//!
//! **A packet from the peer vouches only for the router that has brought it,** so that router is taken. Silence leads to the next.

use std::net::SocketAddr;
use std::time::Duration;

use foldhash::HashMap;
use tessa_clock::Mono;
use tessa_config::Router;
use tessa_wire::{Packet, PathType};

/// After so long a silence, the next packet tries the next router. It doubles when that proves hasty, up to the longest
/// round trip for which failover is promised.
const PATIENCE: [Duration; 2] = [Duration::from_millis(50), Duration::from_millis(230)];
/// The choice for a peer that is sent nothing is kept for so long.
const KEPT_FOR: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(super) struct Hairpins(HashMap<SocketAddr, Choice>);

struct Choice {
    router: SocketAddr,
    /// The one that it has last left for its silence.
    left: Option<SocketAddr>,
    patience: Duration,
    unanswered_since: Option<Mono>,
    used: Mono,
}

impl Hairpins {
    /// The next hop of a packet for `peer`.
    #[cold]
    pub fn next_hop(&mut self, peer: SocketAddr, routers: &[Router], now: Mono) -> SocketAddr {
        let Some(first) = routers.first().map(|it| it.internal_addr) else { return peer };
        let new = Choice {
            router: first,
            left: None,
            patience: PATIENCE[0],
            unanswered_since: None,
            used: now,
        };
        let choice = self.0.entry(peer).or_insert(new);
        let place = routers.iter().position(|it| it.internal_addr == choice.router);
        if place.is_none() || now - *choice.unanswered_since.get_or_insert(now) > choice.patience {
            let next =
                place.and_then(|at| routers.get(at + 1)).map_or(first, |it| it.internal_addr);
            (choice.left, choice.router, choice.unanswered_since) =
                (Some(choice.router), next, Some(now));
        }
        choice.used = now;
        choice.router
    }

    /// Notes which peers have been heard by way of the router `via`.
    #[inline]
    pub fn hear(&mut self, via: SocketAddr, routers: &[Router], packets: &[&mut [u8]]) {
        if self.0.is_empty() || !routers.iter().any(|it| it.internal_addr == via) {
            return;
        }
        for peer in packets.iter().filter_map(|bytes| neighbour(bytes)) {
            let Some(choice) = self.0.get_mut(&peer) else { continue };
            if choice.left.take_if(|left| *left == via).is_some() {
                choice.patience = (2 * choice.patience).min(PATIENCE[1]);
            }
            (choice.router, choice.unanswered_since) = (via, None);
        }
    }

    pub fn shed(&mut self, now: Mono) {
        self.0.retain(|_, choice| now - choice.used < KEPT_FOR);
    }
}

/// The sender of a packet from within the member.
fn neighbour(bytes: &[u8]) -> Option<SocketAddr> {
    let packet = Packet::parse(bytes).ok().filter(|it| it.path_type() == PathType::Empty)?;
    packet.udp().ok()?.src.socket_addr()
}
