//! The checks on a packet with a path of segments, in SCION's order.

use std::time::Duration;

use tessa_clock::Wall;
use tessa_wire::scmp::{Problem, ScmpError};
use tessa_wire::{HopField, Host, IfId, InfoField, LinkTo, Packet, ScionPath, Scmp, hop_expiry};

use super::deliver;
use super::verdict::{DropReason, Onward, Refusal, Rewrite, Verdict};
use crate::table::{Exit, Sender, Table};

/// How far ahead of our clock a segment's timestamp may be.
const MAX_AHEAD: Duration = Duration::from_millis(337_500);
/// Offsets of the address header's fields.
const DST_ISD_AS_AT: usize = 12;
const SRC_ISD_AS_AT: usize = 20;

/// Fails if a hop has expired, or its segment is dated far ahead.
#[inline]
pub fn check_time(info: &InfoField, hop: &HopField, now: Wall) -> Result<(), DropReason> {
    if hop_expiry(info.timestamp, hop.exp_time) < now {
        return Err(DropReason::Expired);
    }
    if Wall::from_secs(info.timestamp.into()) > now + MAX_AHEAD {
        return Err(DropReason::FromTheFuture);
    }
    Ok(())
}

#[inline(always)]
pub fn check(
    table: &Table,
    now: Wall,
    sender: Sender<'_>,
    packet: &Packet<&[u8]>,
) -> Result<Verdict, Refusal> {
    let path = packet.scion_path()?;
    let (index, info, hop) = (path.meta().curr_hop.into(), path.info(), path.hop());
    let peering = path.at_peering_hop();
    let mut at = Position { table, sender, packet, path, index, info, hop };

    at.shape_is_sound()?;
    at.is_current(now)?;
    at.entered_where_it_says()?;
    at.length_is_exact()?;
    at.came_from_its_ingress_router()?;
    at.ends_fit_the_path()?;
    if sender.is_outside() && !info.cons_dir && !peering {
        at.info.fold(&hop.mac);
    }
    at.is_authentic()?;
    if sender.is_outside() && at.alerts().0 && at.is_traceroute() {
        return Ok(Verdict::Traceroute(at.interfaces().0));
    }
    let arrived = at.info;
    if packet.dst_isd_as() == table.isd_as {
        let rewrite = Rewrite::Segments { arrived, switches: false, leaves: None };
        return deliver::to_host(table, packet, rewrite);
    }

    let switches = path.at_segment_end() && !peering;
    if switches {
        at.index += 1;
        (at.info, at.hop) = (path.info_at(at.segment()), path.hop_at(at.index));
        at.is_current(now)?;
        at.is_authentic()?;
    }
    let (exit, ours) = at.exit()?;
    at.turn_is_allowed(exit, switches)?;
    let egress = at.interfaces().1;
    if ours && at.alerts().1 && at.is_traceroute() {
        return Ok(Verdict::Traceroute(egress));
    }
    if at.index + 1 == path.meta().hops() {
        return Err(at.problem(DropReason::BadDestination, Problem::DESTINATION, DST_ISD_AS_AT));
    }
    if at.info.cons_dir && !peering {
        at.info.fold(&at.hop.mac);
    }
    let rewrite = Rewrite::Segments { arrived, switches, leaves: ours.then_some(at.info) };
    Ok(Verdict::Forward(Onward { link: exit.link, egress }, rewrite))
}

/// The interface by which a packet that is inside this network entered it; 0 if it began here.
pub fn ingress(path: &ScionPath<&[u8]>, sender: Sender<'_>) -> IfId {
    let (meta, index) = (path.meta(), usize::from(path.meta().curr_hop));
    let switched = index > 0 && meta.segment_of(index - 1) != meta.segment_of(index);
    let index =
        if switched && !path.at_peering_hop() && !sender.is_outside() { index - 1 } else { index };
    path.hop_at(index).travelled(path.info_at(meta.segment_of(index)).cons_dir).0
}

/// A packet, and the hop of it that is being checked.
struct Position<'a> {
    table: &'a Table,
    sender: Sender<'a>,
    packet: &'a Packet<&'a [u8]>,
    path: ScionPath<&'a [u8]>,
    index: usize,
    info: InfoField,
    hop: HopField,
}

impl Position<'_> {
    /// Only a peering path has segments of one hop, and it has exactly two segments.
    #[inline]
    fn shape_is_sound(&self) -> Result<(), Refusal> {
        let meta = self.path.meta();
        let sound = if self.info.peer { meta.segments() == 2 } else { !meta.seg_lens.contains(&1) };
        if sound { Ok(()) } else { Err(DropReason::Malformed.into()) }
    }

    #[inline]
    fn is_current(&self, now: Wall) -> Result<(), Refusal> {
        check_time(&self.info, &self.hop, now).map_err(|reason| match reason {
            DropReason::Expired => self.hop_problem(reason, Problem::EXPIRED),
            _ => reason.into(),
        })
    }

    #[inline]
    fn entered_where_it_says(&self) -> Result<(), Refusal> {
        match self.sender {
            Sender::Outside(_, interface) if interface.id != self.interfaces().0 => {
                Err(self.hop_problem(DropReason::WrongIngress, self.interface_problems().0))
            }
            _ => Ok(()),
        }
    }

    #[inline]
    fn length_is_exact(&self) -> Result<(), Refusal> {
        if self.packet.length_is_exact() {
            return Ok(());
        }
        Err(self.problem(DropReason::WrongLength, Problem::PACKET_SIZE, 0))
    }

    /// Otherwise a host could put packets onto the middle of a path, with any source.
    #[inline]
    fn came_from_its_ingress_router(&self) -> Result<(), Refusal> {
        if self.index == 0 || self.sender.is_outside() {
            return Ok(());
        }
        match (self.sender, self.table.exit(ingress(&self.path, self.sender))) {
            (Sender::Sibling(link), Some(entry)) if entry.link == link => Ok(()),
            _ => Err(DropReason::WrongRouter.into()),
        }
    }

    #[inline]
    fn ends_fit_the_path(&self) -> Result<(), Refusal> {
        let from_here = self.packet.src_isd_as() == self.table.isd_as;
        let to_here = self.packet.dst_isd_as() == self.table.isd_as;
        let (source_fits, destination_fits) = match self.sender {
            Sender::Outside(..) => (!from_here, to_here == self.path.at_last_hop()),
            _ => (from_here || self.index > 0, !to_here),
        };
        if !source_fits {
            return Err(self.problem(DropReason::BadSource, Problem::SOURCE, SRC_ISD_AS_AT));
        }
        if !destination_fits {
            let problem = Problem::DESTINATION;
            return Err(self.problem(DropReason::BadDestination, problem, DST_ISD_AS_AT));
        }
        let is_plain_ip = |host| matches!(host, Host::Ip(ip) if ip.to_canonical() == ip);
        if from_here && !self.packet.src_host().is_ok_and(is_plain_ip) {
            return Err(self.problem(DropReason::BadSource, Problem::SOURCE, 0));
        }
        Ok(())
    }

    #[inline]
    fn is_authentic(&self) -> Result<(), Refusal> {
        if self.table.keys.verify(&self.info, &self.hop) {
            return Ok(());
        }
        Err(self.hop_problem(DropReason::BadMac, Problem::MAC))
    }

    /// The way to the hop's egress, and whether that is this router's own.
    #[inline]
    fn exit(&self) -> Result<(Exit, bool), Refusal> {
        let exit = self.table.exit(self.interfaces().1);
        exit.map(|exit| (exit, self.table.links[exit.link].interface().is_some()))
            .filter(|(_, ours)| *ours || self.sender.is_outside())
            .ok_or_else(|| self.hop_problem(DropReason::UnknownEgress, self.interface_problems().1))
    }

    /// No valleys: the ingress router checks this for the whole network.
    #[inline]
    fn turn_is_allowed(&self, exit: Exit, switches: bool) -> Result<(), Refusal> {
        use LinkTo::{Child, Core, Parent, Peer};
        let allowed = match self.sender {
            Sender::Outside(_, entry) => matches!(
                (switches, entry.link_to, exit.link_to),
                (false, Core, Core)
                    | (false, Child, Parent | Peer)
                    | (false, Parent | Peer, Child)
                    | (true, Core | Child, Child)
                    | (true, Child, Core)
            ),
            _ => !switches,
        };
        match (allowed, switches) {
            (true, _) => Ok(()),
            (false, false) => Err(self.hop_problem(DropReason::ForbiddenTurn, Problem::PATH)),
            (false, true) => {
                let at = self.packet.path_offset() + self.path.info_range(self.segment()).start;
                Err(self.problem(DropReason::ForbiddenTurn, Problem::SEGMENT_CHANGE, at))
            }
        }
    }

    #[inline]
    fn segment(&self) -> usize {
        self.path.meta().segment_of(self.index)
    }

    /// Where the packet enters and leaves, as are the next two.
    #[inline]
    fn interfaces(&self) -> (IfId, IfId) {
        self.hop.travelled(self.info.cons_dir)
    }

    #[inline]
    fn alerts(&self) -> (bool, bool) {
        let mut hop = self.hop;
        let (entering, leaving) = hop.alerts_mut(self.info.cons_dir);
        (*entering, *leaving)
    }

    fn interface_problems(&self) -> (Problem, Problem) {
        let (ingress, egress) = (Problem::UNKNOWN_INGRESS, Problem::UNKNOWN_EGRESS);
        if self.info.cons_dir { (ingress, egress) } else { (egress, ingress) }
    }

    fn is_traceroute(&self) -> bool {
        matches!(self.packet.scmp(), Ok(Scmp::TracerouteRequest(_)))
    }

    #[cold]
    fn hop_problem(&self, reason: DropReason, problem: Problem) -> Refusal {
        let at = self.packet.path_offset() + self.path.hop_range(self.index).start;
        self.problem(reason, problem, at)
    }

    #[cold]
    fn problem(&self, reason: DropReason, problem: Problem, at: usize) -> Refusal {
        Refusal { reason, error: Some(ScmpError::ParameterProblem { problem, pointer: at as u16 }) }
    }
}
