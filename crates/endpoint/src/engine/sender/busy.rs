//! What routers say of their queues.

use tessa_wire::Packet;
use tessa_wire::notice::{Notice, Part};

use super::links::{Name, PartId};
use super::route::PathKey;
use super::{Context, Sender};

impl Sender {
    /// Takes a router's word on a queue. It counts only if it came back along the path of the packet
    /// that it quotes, which then holds whoever wrote it. For other paths it must be signed too.
    pub fn on_busy(&mut self, packet: &Packet<&[u8]>, notice: &Notice) -> Option<()> {
        let (session, number) = notice.quote.split_first_chunk()?;
        let number = u32::from_be_bytes(*number.first_chunk()?);
        let (route, paths) = self.paths_of(u64::from_be_bytes(*session), number)?;
        let (Context { paths: states, routes, links, waits, now, .. }, report) =
            (&mut self.cx, notice.report);
        let came_by = |&key: &PathKey| Notice::came_back_along(packet, states[key].path.raw());
        let key = paths.into_iter().find(came_by)?;
        let state = &mut states[key];
        state.path.hops().iter().find(|hop| hop.isd_as == report.isd_as)?;
        // A link's queue is steady enough for round trips to show it, and one that is full drops packets.
        let Part::Router(tag) = report.part else { return Some(()) };
        let is_it = |&&id: &&PartId| links[id].name == Name::FarRouter(report.isd_as, tag);
        let part = routes.all[route].routers(state.place?).iter().find(is_it);
        let is_signed =
            || state.path.notice_keys(report.isd_as).any(|key| notice.is_signed_by(&key));
        if !part.is_some_and(|&part| waits.take(part, &report, is_signed, *now)) {
            state.wait.note(report.load, now.mono);
        }
        Some(())
    }
}
