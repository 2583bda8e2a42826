//! Chooses the router between two hosts of one member, of which one is behind NAT.
//!
//! Within a member packets pass no router, but only routers know where an alias is, and a firewall need let it reach
//! nothing else. The engine sees one path to such a peer, so leaving a dead router is done here.

use std::net::SocketAddr;
use std::time::Duration;

use foldhash::HashMap;
use tessa_clock::Mono;
use tessa_config::Router;
use tessa_wire::{Packet, PathType};

/// After so long a silence, the next packet tries the next router. A needless change costs nothing.
const PATIENCE: Duration = Duration::from_millis(50);
/// The choice for a peer that is sent nothing is kept for so long.
const KEPT_FOR: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(super) struct Hairpins(HashMap<SocketAddr, Choice>);

#[derive(Default)]
struct Choice {
    router: usize,
    unanswered_since: Option<Mono>,
    used: Mono,
}

impl Hairpins {
    /// The next hop of a packet for `peer`.
    #[cold]
    pub fn next_hop(&mut self, peer: SocketAddr, routers: &[Router], now: Mono) -> SocketAddr {
        let choice = self.0.entry(peer).or_default();
        if now - *choice.unanswered_since.get_or_insert(now) > PATIENCE {
            (choice.router, choice.unanswered_since) = (choice.router + 1, Some(now));
        }
        choice.used = now;
        choice.router.checked_rem(routers.len()).map_or(peer, |at| routers[at].internal_addr)
    }

    /// Notes which peers have answered.
    #[inline]
    pub fn hear(&mut self, packets: &[&mut [u8]]) {
        if self.0.is_empty() {
            return;
        }
        for peer in packets.iter().filter_map(|bytes| neighbour(bytes)) {
            self.0.entry(peer).and_modify(|choice| choice.unanswered_since = None);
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
