//! The checks on a packet between neighbours, which needs no segment.

use tessa_clock::Wall;
use tessa_wire::{OneHopPath, Packet};

use super::deliver;
use super::segments::check_time;
use super::verdict::{DropReason, Onward, Refusal, Rewrite, Verdict};
use crate::table::{Sender, Table};

pub fn check(
    table: &Table,
    now: Wall,
    sender: Sender<'_>,
    packet: &Packet<&[u8]>,
) -> Result<Verdict, Refusal> {
    let require = |holds: bool, otherwise: DropReason| if holds { Ok(()) } else { Err(otherwise) };
    let mut path = OneHopPath::parse(packet.path_bytes())?;
    require(path.info.cons_dir, DropReason::Malformed)?;
    require(packet.length_is_exact(), DropReason::WrongLength)?;
    check_time(&path.info, &path.first, now)?;

    if let Sender::Outside(_, interface) = sender {
        require(packet.dst_isd_as() == table.isd_as, DropReason::BadDestination)?;
        require(packet.src_isd_as() == interface.isd_as, DropReason::BadSource)?;
        path.second = table.keys.current.hop(&path.info, path.first.exp_time, interface.id, 0);
        return deliver::to_host(table, packet, Rewrite::OneHop(path));
    }

    require(packet.src_isd_as() == table.isd_as, DropReason::BadSource)?;
    let egress = path.first.egress;
    let link = table.exit(egress).ok_or(DropReason::UnknownEgress)?.link;
    let interface = table.links[link].interface().ok_or(DropReason::UnknownEgress)?;
    require(packet.dst_isd_as() == interface.isd_as, DropReason::BadDestination)?;
    require(table.keys.verify(&path.info, &path.first), DropReason::BadMac)?;
    path.info.fold(&path.first.mac);
    Ok(Verdict::Forward(Onward { link, egress }, Rewrite::OneHop(path)))
}
