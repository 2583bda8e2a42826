//! Where each set comes from.
//!
//! ```text
//! host -> own replica -> a near core above it -> a near core of the far domain -> each core there
//! ```
//!
//! A core gathers a set of its own domain from its shelves and from the domain's other cores.
//! Everybody else asks one server that is a step closer.

use tessa_path::set::{Breadth, SetKind, SetName};
use tessa_path::{Segment, Verified};
use tessa_store::Shelf;
use tessa_wire::{Isd, IsdAs};

use crate::replica::Cx;

/// How many cores a member asks for the few core segments that end at each.
const NEAR_CORES: usize = 2;

/// Another member that holds a set, or a part of one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Source {
    /// Any core of this domain has all of the set, or will fetch it.
    AnyCore(Isd),
    /// This core has the part that is registered with it.
    Core(IsdAs),
}

/// Whether this member's own shelves hold a part of the set.
pub(super) fn uses_shelf(cx: &Cx, name: SetName) -> bool {
    name.local || cx.member.topology.core && domain_of(cx, name) == cx.me.isd()
}

/// Whether the set comes from a few near cores of this member's choosing. Their own core segments
/// are far fewer than those between all pairs of cores, and nobody has to gather them.
pub(super) fn are_chosen(cx: &Cx, name: SetName) -> bool {
    name.breadth == Breadth::Few
        && matches!(name.kind, SetKind::Core(_))
        && !(name.local || cx.member.topology.core)
}

/// Who else holds parts of the set.
pub(super) fn of(cx: &Cx, name: SetName, is_silent: impl Fn(Source) -> bool) -> Vec<Source> {
    if name.local {
        Vec::new()
    } else if uses_shelf(cx, name) {
        let others = cx.trust.cores(cx.me.isd(), cx.now.wall).iter().filter(|&&core| core != cx.me);
        others.map(|&core| Source::Core(core)).collect()
    } else if cx.member.topology.core {
        // A domain without a TRC has nobody to ask.
        let isd = domain_of(cx, name);
        Vec::from_iter(cx.trust.latest(isd, cx.now.wall).map(|_| Source::AnyCore(isd)))
    } else if are_chosen(cx, name) {
        let mut cores =
            Vec::from_iter(nearest_cores(cx, cx.me.isd()).into_iter().map(Source::Core));
        cores.sort_by_key(|&core| is_silent(core));
        cores.truncate(NEAR_CORES);
        cores
    } else {
        vec![Source::AnyCore(cx.me.isd())]
    }
}

/// The part of the set that is on this member's own shelves.
pub(super) fn on_shelf(cx: &Cx, name: SetName) -> Vec<&Verified<Segment>> {
    match name.kind {
        _ if !uses_shelf(cx, name) => Vec::new(),
        SetKind::Up => cx.store.segments(Shelf::Up).collect(),
        SetKind::Down(network) => cx.store.ending_at(Shelf::Down, network).collect(),
        SetKind::Core(isd) => {
            let origins = cx.trust.cores(isd, cx.now.wall).iter();
            origins.flat_map(|&origin| cx.store.starting_at(Shelf::Core, origin)).collect()
        }
    }
}

/// The cores of a domain that this member has a segment to, nearest first. Those whose segments
/// are all cut come last: a link state may be out of date.
pub(super) fn nearest_cores(cx: &Cx, isd: Isd) -> Vec<IsdAs> {
    let shelf = if cx.member.topology.core { Shelf::Core } else { Shelf::Up };
    let distance = |core: IsdAs| {
        let mut best = None;
        for segment in cx.store.starting_at(shelf, core).filter(|s| s.servable(cx.now.wall)) {
            let if_intact = (false, segment.latency_us(), segment.hops().len());
            if best.is_none_or(|best| if_intact < best) {
                let own = (cx.store.link_states().blocks(segment), if_intact.1, if_intact.2);
                best = Some(best.map_or(own, |best| own.min(best)));
            }
        }
        best
    };
    let cores = cx.trust.cores(isd, cx.now.wall).iter();
    let mut cores: Vec<_> = cores.filter_map(|&core| Some((distance(core)?, core))).collect();
    cores.sort();
    cores.into_iter().map(|(_, core)| core).collect()
}

/// The domain whose cores hold the set.
fn domain_of(cx: &Cx, name: SetName) -> Isd {
    match name.kind {
        SetKind::Down(network) => network.isd(),
        SetKind::Up | SetKind::Core(_) => cx.me.isd(),
    }
}
