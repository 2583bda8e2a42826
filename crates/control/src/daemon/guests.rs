//! The packets in which other members' hosts ask for trust material.

use tessa_clock::Now;
use tessa_trust::news;
use tessa_wire::{Header, Packet, ScionAddr};

use crate::replica::Replica;

pub(super) fn is_question(bytes: &[u8]) -> bool {
    Packet::parse(bytes).is_ok_and(|it| it.udp().is_ok_and(|udp| news::is_news(udp.payload)))
}

/// If `bytes` are such a question, and the replica with this `index` answers it: the packet to send back.
pub(super) fn answer(replica: &mut Replica, index: u8, bytes: &[u8], now: Now) -> Option<Vec<u8>> {
    let packet = Packet::parse(bytes).ok()?;
    let udp = packet.udp().ok()?;
    let back = packet.reply_path().ok()?;
    let payload = replica.answer_guest(udp.src, back.first_egress()?, udp.payload, now)?;
    let topology = &replica.member().topology;
    let own = ScionAddr::new(topology.isd_as, topology.replicas[usize::from(index)].addr);
    let mut answer = Vec::new();
    Header::new(own, udp.src, &back).write_udp(&mut answer, &payload);
    Some(answer)
}
