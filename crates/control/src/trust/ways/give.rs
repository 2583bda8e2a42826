//! Which ways a core gives, and which a replica gives to its hosts.

use std::collections::BTreeSet;
use std::hash::BuildHasher;

use foldhash::fast::FixedState;
use tessa_path::{Hop, Segment, Verified};
use tessa_proto::tessa::trust::trust_message::Kind;
use tessa_proto::tessa::trust::{Ends, Ways as Message};
use tessa_store::Shelf;
use tessa_wire::IsdAs;

use super::{HUBS, MAX_WAYS, NEAR_CORES, is_core, is_lasting, is_usable, leading_to, near_ends};
use crate::context::{Cx, Sender};
use crate::trust::send;

/// So many of the ends that one question names are looked for.
const MAX_ENDS: usize = 4096;
/// A host gets so many up segments at most.
const MAX_UPS: usize = 8;

type Way<'a> = &'a Verified<Segment>;

/// Those to the nearest cores and to the hubs, each with a spare.
pub fn give_near(cx: &mut Cx, to: Sender) {
    if cx.member.topology.core && to.isd_as.isd() == cx.me.isd() && !is_core(cx, to.isd_as) {
        let mut ways = to_near_cores(cx);
        ways.extend(to_hubs(cx, to.isd_as));
        add_spares(cx, &mut ways);
        let answer = answer(ways);
        send(cx, to.peer, answer);
    }
}

/// One to each of the `ends`, as far as this core has one and the answer has room. The spares come
/// after them.
pub fn give_to(cx: &mut Cx, to: Sender, ends: &Ends) {
    if cx.member.topology.core && (to.isd_as.isd() == cx.me.isd() || is_core(cx, to.isd_as)) {
        let ways = ends.members.iter().take(MAX_ENDS).filter_map(|&end| to_end(cx, IsdAs(end)));
        let mut ways = Vec::from_iter(ways.take(MAX_WAYS));
        add_spares(cx, &mut ways);
        let answer = answer(ways);
        send(cx, to.peer, answer);
    }
}

/// Those by which a host reaches other members' replicas: to the members above its own, and to the
/// near ends. A replica that has just started may have none.
pub fn for_hosts(cx: &Cx) -> Option<Message> {
    let mut ways = ups(cx);
    match cx.member.topology.core {
        true => {
            let below = cx.store.segments(Shelf::Down).map(|way| way.last());
            let below = BTreeSet::from_iter(below).into_iter();
            let below = below.filter_map(|it| shortest(cx, cx.store.ending_at(Shelf::Down, it)));
            ways.extend(to_near_cores(cx).into_iter().chain(below.take(HUBS)));
        }
        false => {
            ways.extend(near_ends(cx).into_iter().filter_map(|it| shortest(cx, leading_to(cx, it))))
        }
    }
    let tag = FixedState::default()
        .hash_one(Vec::from_iter(ways.iter().map(|it| (it.id(), it.version()))));
    (!ways.is_empty()).then(|| Message { tag, ..message(ways) })
}

/// The shortest up segments that each bring another member, or leave by another link.
fn ups(cx: &Cx) -> Vec<Way<'_>> {
    let (mut ups, mut seen) = (Vec::from_iter(cx.store.segments(Shelf::Up)), BTreeSet::new());
    ups.sort_by_key(|up| up.hops().len());
    let adds = |up: &Way| {
        let ends =
            up.hops().iter().map(|it| (it.isd_as, if it.isd_as == cx.me { it.ingress } else { 0 }));
        let new = Vec::from_iter(ends.filter(|end| !seen.contains(end)));
        (!new.is_empty() && is_usable(cx, up)).then(|| seen.extend(new)).is_some()
    };
    ups.into_iter().filter(adds).take(MAX_UPS).collect()
}

fn answer(ways: Vec<Way>) -> Kind {
    Kind::Ways(message(ways))
}

fn message(ways: Vec<Way>) -> Message {
    Message { segments: ways.into_iter().map(|way| way.bytes().clone()).collect(), tag: 0 }
}

fn to_end(cx: &Cx, end: IsdAs) -> Option<Way<'_>> {
    let lasts = |way: &Way| is_lasting(cx, way);
    let below = |shelf| shortest(cx, cx.store.ending_at(shelf, end).filter(lasts));
    match is_core(cx, end) {
        true => shortest(cx, cx.store.starting_at(Shelf::Core, end).filter(lasts)),
        false => below(Shelf::Down).or_else(|| below(Shelf::Beacon)),
    }
}

fn add_spares<'a>(cx: &'a Cx, ways: &mut Vec<Way<'a>>) {
    ways.extend(Vec::from_iter(ways.iter().filter_map(|way| spare_for(cx, way))));
}

/// Of the segments that this core has with the same ends, the one that shares least with `way`.
fn spare_for<'a>(cx: &'a Cx, way: Way) -> Option<Way<'a>> {
    let mut others = match way.last() == cx.me {
        true => Vec::from_iter(cx.store.starting_at(Shelf::Core, way.first())),
        false => [Shelf::Down, Shelf::Beacon]
            .into_iter()
            .flat_map(|shelf| cx.store.ending_at(shelf, way.last()))
            .collect(),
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
        cores.filter_map(|&core| to_core(cx, core)).take(NEAR_CORES)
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
