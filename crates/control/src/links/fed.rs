//! What a member says of the beacons that should pass it.
//!
//! Whoever holds a beacon up is on no segment. So a refusal is final only on the word of each member
//! that it is fed, and of each child that a parent has a link to.

use std::collections::BTreeSet;
use std::time::Duration;

use tessa_config::Interface;
use tessa_path::Segment;
use tessa_path::set::Standing;
use tessa_rpc::Peer;
use tessa_store::Shelf;
use tessa_wire::{IsdAs, LinkTo};

use crate::context::Cx;

/// For so long after new keys, no lookup makes a refusal final anyway.
const REKEYING: Duration = Duration::from_secs(5);

/// Whether this replica takes beacons and has registered them, and has a connection to each parent or
/// core neighbour whose link is up, and a good segment from it unless that lists the link as down.
pub(super) fn is_fed(cx: &Cx) -> bool {
    let (shelf, feeds) = match cx.member.topology.core {
        true => (Shelf::Core, LinkTo::Core),
        false => (Shelf::Up, LinkTo::Parent),
    };
    // One that takes no calls may be unable to take back its "down".
    let is_called = |to: &Interface| {
        let mut links = cx.member.topology.interfaces().filter(|link| link.isd_as == to.isd_as);
        links.any(|link| cx.is_connected(Peer::Neighbour(link.id)))
    };
    if !cx.speaker || cx.links.has_unregistered || !working_links(cx, feeds).all(is_called) {
        return false;
    }
    // Just after new keys few segments are good, and to find them means judging all.
    let mut rekeyed = cx.trust.domains().filter_map(|isd| cx.trust.last_superseded(isd));
    if cx.member.topology.core && rekeyed.any(|at| (at..at + REKEYING).contains(&cx.now.wall)) {
        return false;
    }
    let open = working_links(cx, feeds)
        .filter(|link| !cx.store.link_states().is_down(link.isd_as, link.remote_id));
    let mut owing = BTreeSet::from_iter(open.map(|link| link.isd_as));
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
    owing.is_empty()
}

/// The children to which a link is up.
pub(super) fn children(cx: &Cx) -> BTreeSet<IsdAs> {
    working_links(cx, LinkTo::Child).map(|link| link.isd_as).collect()
}

/// The links of one kind that are up at this end, to neighbours that may be on a segment.
fn working_links(cx: &Cx, kind: LinkTo) -> impl Iterator<Item = &Interface> {
    cx.member.topology.interfaces().filter(move |link| {
        link.link_to == kind
            && cx.links.is_up(link.id)
            && !cx.trust.is_banned(link.isd_as)
            && cx.trust.is_admitted(link.isd_as.isd())
    })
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
