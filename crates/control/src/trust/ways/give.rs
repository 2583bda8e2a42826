//! Which ways a core gives.
//!
//! The first members below a core are its *hubs*. All the others are sent to those, and the hubs to
//! the hubs of other cores. So the members hang together with no core's help.

use std::collections::BTreeSet;

use tessa_path::{Hop, Segment, Verified};
use tessa_proto::tessa::trust::Ways as Message;
use tessa_proto::tessa::trust::trust_message::Kind;
use tessa_store::Shelf;
use tessa_wire::IsdAs;

use super::{MAX_WAYS, held, is_core};
use crate::context::{Cx, Sender};
use crate::trust::{far, send};

const HUBS: usize = 4;
/// Every member is sent to so many cores of its domain, and as many of others.
const CORES: usize = 2;

type Way<'a> = &'a Verified<Segment>;

/// A core's answer to a member of its domain, or to another core.
pub fn give(cx: &mut Cx, to: Sender) {
    let ways = match to.isd_as {
        _ if !cx.member.topology.core => return,
        core if is_core(cx, core) => to_hubs(cx, core),
        member if member.isd() == cx.me.isd() => for_member(cx, member),
        _ => return,
    };
    let segments = ways.into_iter().map(|way| way.bytes().clone()).collect();
    send(cx, to.peer, Kind::Ways(Message { segments }));
}

fn for_member(cx: &Cx, asker: IsdAs) -> Vec<Way<'_>> {
    let hubs = to_hubs(cx, asker);
    let is_hub = hubs.iter().filter(|way| way.last() < asker).count() < HUBS;
    let mut ways = to_near_cores(cx);
    ways.extend(hubs);
    if is_hub {
        let mut ends = BTreeSet::from_iter(ways.iter().map(|way| way.last()).chain([asker]));
        for to_core in far::choose(cx).into_iter().filter_map(|core| to_core(cx, core)) {
            let below = held(cx).filter(|way| way.first() == to_core.first() && is_usable(cx, way));
            ways.extend((!ways.contains(&to_core)).then_some(to_core));
            ways.extend(below.filter(|way| ends.insert(way.last())).take(HUBS));
        }
    }
    ways.extend(Vec::from_iter(ways.iter().filter_map(|way| spare_for(cx, way))));
    ways.truncate(MAX_WAYS);
    ways
}

/// Of this core's own segments with the same ends, the one that shares least with `way`.
fn spare_for<'a>(cx: &'a Cx, way: Way) -> Option<Way<'a>> {
    let mut others = match way.last() == cx.me {
        true => Vec::from_iter(cx.store.starting_at(Shelf::Core, way.first())),
        false => Vec::from_iter(cx.store.ending_at(Shelf::Down, way.last())),
    };
    let shared = |other: Way| {
        let is_shared = |it: &&Hop| {
            way.hops().iter().any(|own| (own.isd_as, own.egress) == (it.isd_as, it.egress))
        };
        other.hops().iter().filter(is_shared).count()
    };
    others.retain(|other| other.id() != way.id() && other.first() == way.first());
    others.sort_by_cached_key(|other| (shared(other), other.hops().len()));
    others.into_iter().find(|other| is_usable(cx, other))
}

fn to_hubs(cx: &Cx, asker: IsdAs) -> Vec<Way<'_>> {
    let members = cx.links.fresh_members(cx.now.mono).map(|(member, _)| member);
    let others = members.filter(|&member| member != asker && member != cx.me);
    let ways = others.filter_map(|member| shortest(cx, cx.store.ending_at(Shelf::Down, member)));
    ways.take(HUBS).collect()
}

fn to_near_cores(cx: &Cx) -> Vec<Way<'_>> {
    let mut cores = Vec::from_iter(cx.store.origins(Shelf::Core).filter(|&core| core != cx.me));
    // The way to a neighbour has the least that can fail.
    cores.sort_by_cached_key(|&core| {
        (cx.member.topology.interfaces().all(|link| link.isd_as != core), cx.preference_for(core))
    });
    let of = |is_own: bool| {
        let cores = cores.iter().filter(move |core| (core.isd() == cx.me.isd()) == is_own);
        cores.filter_map(|&core| to_core(cx, core)).take(CORES)
    };
    of(true).chain(of(false)).collect()
}

fn to_core(cx: &Cx, core: IsdAs) -> Option<Way<'_>> {
    shortest(cx, cx.store.starting_at(Shelf::Core, core))
}

fn shortest<'a>(cx: &Cx, ways: impl Iterator<Item = Way<'a>>) -> Option<Way<'a>> {
    let mut ways = Vec::from_iter(ways);
    ways.sort_by_key(|way| way.hops().len());
    ways.into_iter().find(|way| is_usable(cx, way))
}

fn is_usable(cx: &Cx, way: Way) -> bool {
    way.servable(cx.now.wall)
        && !cx.store.link_states().blocks(way)
        && way.still_trusted(&cx.trust, cx.now.wall).is_ok()
}
