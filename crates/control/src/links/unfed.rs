//! Notices that a link works, and yet brings no beacon.
//!
//! Whoever holds the beacon up is then on no segment, so only the member below can say that paths are missing.

use std::collections::BTreeSet;

use tessa_path::Segment;
use tessa_path::set::Standing;
use tessa_store::Shelf;
use tessa_wire::{IsdAs, LinkTo};

use crate::context::Cx;

/// Whether this member has no good segment from some parent or core neighbour whose link is up.
pub(super) fn is_unfed(cx: &Cx) -> bool {
    let (shelf, feeds) = match cx.member.topology.core {
        true => (Shelf::Core, LinkTo::Core),
        false => (Shelf::Up, LinkTo::Parent),
    };
    let states = cx.store.link_states();
    let links = cx.member.topology.interfaces().filter(|link| {
        link.link_to == feeds
            && cx.links.is_up(link.id)
            && !states.is_down(link.isd_as, link.remote_id)
            && !cx.trust.is_banned(link.isd_as)
            && cx.trust.is_admitted(link.isd_as.isd())
    });
    let mut owing = BTreeSet::from_iter(links.map(|link| link.isd_as));
    let mut segments = cx.store.segments(shelf);
    while !owing.is_empty()
        && let Some(segment) = segments.next()
    {
        if let Some(neighbour) = neighbour_on(segment).filter(|it| owing.contains(it))
            && segment.servable(cx.now.wall)
            && is_open_above(cx, segment)
            && Standing::of(segment, &cx.trust, cx.now.wall) == Standing::Good
        {
            owing.remove(&neighbour);
        }
    }
    !owing.is_empty()
}

fn neighbour_on(segment: &Segment) -> Option<IsdAs> {
    segment.hops().iter().nth_back(1).map(|hop| hop.isd_as)
}

/// Its last link does not count: the topology need not name the far end, which may have drained it.
fn is_open_above(cx: &Cx, segment: &Segment) -> bool {
    let states = cx.store.link_states();
    let mut links = segment.hops().array_windows().rev().skip(1);
    !links.any(|[a, b]| states.is_down(a.isd_as, a.egress) || states.is_down(b.isd_as, b.ingress))
}
