//! What routers say of their queues.

use tessa_wire::Packet;
use tessa_wire::notice::{Notice, Part};

use super::congestion::{Place, QueueReport};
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
        let of = &self.cx.sessions[self.cx.by_id[&u64::from_be_bytes(*session)]];
        let sent = self.peers[of.peer].flight.get(of.at_peer(number)).map(|it| it.at);
        let (Context { paths: states, routes, links, waits, congestion, now, .. }, report) =
            (&mut self.cx, notice.report);
        let came_by = |&key: &PathKey| Notice::came_back_along(packet, states[key].path.raw());
        let key = paths.into_iter().find(came_by)?;
        let state = &mut states[key];
        state.path.hops().iter().find(|hop| hop.isd_as == report.isd_as)?;
        let is_it = |&&id: &&PartId| match (links[id].name, report.part) {
            (Name::Link(ends), Part::Link(egress)) => ends.contains(&(report.isd_as, egress)),
            (Name::FarRouter(isd_as, known), Part::Router(tag)) => {
                (isd_as, known) == (report.isd_as, tag)
            }
            _ => false,
        };
        let part = routes.all[route].queues(state.place?).iter().find(is_it).copied();
        let queue = QueueReport {
            load: report.load,
            sent: sent.unwrap_or(state.acked),
            is_line: matches!(report.part, Part::Link(_)),
        };
        let is_signed =
            || state.path.notice_keys(report.isd_as).any(|key| notice.is_signed_by(&key));
        if let Some(part) = part {
            let is_wanted = congestion.is_news(Place::Part(part), queue, now.mono);
            match waits.hear(part, &report, is_wanted, is_signed, *now) {
                None => return Some(()),
                Some(true) => {
                    congestion.hear(Place::Part(part), queue, now.mono);
                    return Some(());
                }
                Some(false) => {}
            }
        }
        state.wait.note(report.load, now.mono);
        congestion.hear(Place::Path(key), queue, now.mono);
        Some(())
    }
}
