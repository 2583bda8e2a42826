//! Paths for control traffic. They come from the stored segments whatever their freshness, since
//! freshness itself travels on them.

use tessa_clock::Wall;
use tessa_config::Member;
use tessa_path::{Path, Segment, Verified};
use tessa_rpc::{ControlPath, Peer, Routes};
use tessa_store::{Record, Shelf};
use tessa_wire::{HopKey, IfId, IsdAs, RawPath};

use super::Replica;
use crate::context::Event;
use crate::trust::ways;

impl Routes for Replica {
    fn routes(&self, peer: Peer) -> Box<dyn Iterator<Item = ControlPath> + '_> {
        let cx = &self.cx;
        match peer {
            Peer::Neighbour(id) => {
                Box::new(one_hop(&cx.member, &cx.hop_key, id, cx.now.wall).into_iter())
            }
            Peer::Member(member) => {
                let further = std::iter::once_with(move || ways::paths_to(cx, member));
                let further =
                    further.flatten().filter_map(move |path| along(&cx.member, member, &path));
                Box::new(self.to_core(member).chain(further))
            }
            Peer::Sibling(_) | Peer::Caller(_) | Peer::Host(_) => Box::new(std::iter::empty()),
        }
    }

    fn routes_generation(&self) -> u64 {
        self.routes_generation
    }
}

/// Whether `event` may change a route.
pub(super) fn changed_by(event: &Event) -> bool {
    use tessa_store::Event::{Changed, Removed};
    match event {
        Event::Store(Changed(record) | Removed(record)) => {
            matches!(record, Record::Segment(Shelf::Up | Shelf::Core, _))
        }
        other => matches!(other, Event::LinksChanged | Event::Reloaded),
    }
}

impl Replica {
    /// Back along each segment that `core` originated, fastest first. Segments with a dead link count
    /// only if there is no other, since then our link states may be the outdated part.
    fn to_core(&self, core: IsdAs) -> impl Iterator<Item = ControlPath> {
        let cx = &self.cx;
        let shelf = if cx.member.topology.core { Shelf::Core } else { Shelf::Up };
        let segments = cx.store.starting_at(shelf, core).filter(|s| s.expiry() > cx.now.wall);
        let (dead, live): (Vec<_>, Vec<_>) =
            segments.partition(|s| cx.store.link_states().blocks(s));
        let mut usable = if live.is_empty() { dead } else { live };
        usable.sort_by_key(|segment| (segment.latency_us(), segment.hops().len()));
        usable.into_iter().filter_map(|segment| back_along(&cx.member, segment))
    }
}

/// The path over the link at `id` alone.
pub fn one_hop(member: &Member, hop_key: &HopKey, id: IfId, now: Wall) -> Option<ControlPath> {
    let topology = &member.topology;
    let link = topology.interface(id)?;
    let timestamp = now.as_secs() as u32;
    Some(ControlPath {
        to: link.isd_as,
        path: RawPath::one_hop(hop_key, id, timestamp, id),
        next_hop: topology.router_of(id)?.internal_addr,
        mtu: link.mtu.min(topology.mtu),
        latency: member.settings.latency(id),
        links: vec![(topology.isd_as, id)],
    })
}

/// The path from `member` to the origin of one of its own segments.
pub fn back_along(member: &Member, segment: &Verified<Segment>) -> Option<ControlPath> {
    along(member, segment.first(), &Path::back_along(segment)?)
}

fn along(member: &Member, to: IsdAs, path: &Path) -> Option<ControlPath> {
    let exits = path.hops().iter().filter(|hop| hop.egress != 0);
    Some(ControlPath {
        to,
        path: path.raw().clone(),
        next_hop: member.topology.router_of(path.first_egress())?.internal_addr,
        mtu: path.mtu(),
        latency: path.latency(),
        links: exits.map(|hop| (hop.isd_as, hop.egress)).collect(),
    })
}
