//! Sends the directory's questions to other members' replicas, and picks out their answers.

use std::net::SocketAddr;

use tessa_clock::Now;
use tessa_path::Path;
use tessa_trust::{Signer, TrustStore, news};
use tessa_underlay::HostSocket;
use tessa_wire::{Header, Packet, ScionAddr};

use super::membership::Membership;
use crate::Engine;
use crate::directory::{Asker, Question};

pub(super) struct HostAsker<'a> {
    pub engine: &'a Engine,
    pub membership: &'a Membership,
    pub socket: &'a mut HostSocket,
    pub address: SocketAddr,
}

impl Asker for HostAsker<'_> {
    fn allows(&self, path: &Path) -> bool {
        self.engine.allows(path)
    }

    fn signer(&self, trust: &TrustStore, now: Now) -> Signer {
        self.membership.signer(trust, now)
    }

    fn send(&mut self, Question { to, path, payload }: Question<'_>) {
        let from = ScionAddr::new(self.membership.member.topology.isd_as, self.address);
        if let Some((_, router)) = self.membership.routers().find(|it| it.0 == path.first_egress())
        {
            self.socket
                .queue(router, |out| Header::new(from, to, path.raw()).write_udp(out, payload));
        }
    }
}

/// Moves the answers among `packets` to `answers`, and returns the other packets.
pub(super) fn sift<'a>(packets: &'a [&mut [u8]], answers: &mut Vec<Vec<u8>>) -> Vec<&'a [u8]> {
    let mut is_answer = |bytes: &[u8]| {
        let Ok(packet) = Packet::parse(bytes) else { return false };
        let udp = packet.udp().ok().filter(|udp| news::is_news(udp.payload));
        udp.map(|udp| answers.push(udp.payload.to_vec())).is_some()
    };
    packets.iter().map(|packet| &**packet).filter(|packet| !is_answer(packet)).collect()
}
