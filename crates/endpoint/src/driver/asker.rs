//! Sends the directory's questions to other members' replicas and routers, and picks out their answers.

use std::net::SocketAddr;

use tessa_clock::Now;
use tessa_path::Path;
use tessa_trust::{Signer, TrustStore, news};
use tessa_underlay::HostSocket;
use tessa_wire::scmp::Probe;
use tessa_wire::{Header, IsdAs, Packet, ScionAddr, Scmp};

use super::membership::Membership;
use crate::Engine;
use crate::directory::{Asker, Question};

pub(super) struct HostAsker<'a> {
    pub engine: &'a Engine,
    pub membership: &'a Membership,
    pub socket: &'a mut HostSocket,
}

impl Asker for HostAsker<'_> {
    fn allows(&self, path: &Path) -> bool {
        self.engine.allows(path)
    }

    fn signer(&self, trust: &TrustStore, now: Now) -> Signer {
        self.membership.signer(trust, now)
    }

    fn send(&mut self, Question { to, path, payload }: Question<'_>) {
        let Some((from, router)) = self.start_of(path) else { return };
        self.socket.queue(router, |out| Header::new(from, to, path.raw()).write_udp(out, payload));
    }

    fn sound(&mut self, isd_as: IsdAs, path: &Path, sequence: u16) {
        let Some((from, router)) = self.start_of(path) else { return };
        let Some(path) = path.raw().traceroute_probes().pop() else { return };
        let (to, request) = (
            ScionAddr { isd_as, ..from },
            Scmp::TracerouteRequest(Probe { id: from.port, sequence }),
        );
        self.socket.queue(router, |out| Header::new(from, to, &path).write_scmp(out, &request));
    }
}

impl HostAsker<'_> {
    /// This host's address, and its router for `path`.
    fn start_of(&self, path: &Path) -> Option<(ScionAddr, SocketAddr)> {
        let from = ScionAddr::new(self.membership.member.topology.isd_as, self.socket.local_addr());
        Some((from, self.membership.routers().find(|it| it.0 == path.first_egress())?.1))
    }
}

/// What has come back.
pub(super) enum Reply {
    Answer(Vec<u8>),
    Sounded(IsdAs, u16),
}

/// Moves the replies among `packets` to `replies`, and returns the other packets.
pub(super) fn sift<'a>(packets: &'a [&mut [u8]], replies: &mut Vec<Reply>) -> Vec<&'a [u8]> {
    let packets = packets.iter().map(|packet| &**packet);
    packets.filter(|packet| read(packet).map(|reply| replies.push(reply)).is_none()).collect()
}

fn read(bytes: &[u8]) -> Option<Reply> {
    let packet = Packet::parse(bytes).ok()?;
    if let Ok(udp) = packet.udp() {
        return news::is_news(udp.payload).then(|| Reply::Answer(udp.payload.to_vec()));
    }
    match packet.scmp().ok()? {
        Scmp::TracerouteReply(probe, member, _) => Some(Reply::Sounded(member, probe.sequence)),
        _ => None,
    }
}
