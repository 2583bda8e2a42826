//! The packets in which other members' hosts ask for trust material.

use tessa_clock::Now;
use tessa_trust::news;
use tessa_wire::{Header, Packet, ScionAddr};

use crate::replica::Replica;

/// If `bytes` are such a question, and the replica with this `index` answers it: the packet to send back.
pub(super) fn answer(replica: &mut Replica, index: u8, bytes: &[u8], now: Now) -> Option<Vec<u8>> {
    let packet = Packet::parse(bytes).ok()?;
    let udp = packet.udp().ok().filter(|udp| news::is_news(udp.payload))?;
    let back = packet.reply_path().ok()?;
    let payload = replica.answer_guest(udp.src, back.first_egress()?, udp.payload, now)?;
    let topology = &replica.member().topology;
    let own = ScionAddr::new(topology.isd_as, topology.replicas[usize::from(index)].addr);
    let mut answer = Vec::new();
    Header::new(own, udp.src, &back).write_udp(&mut answer, &payload);
    Some(answer)
}
