//! Where each set comes from.
//!
//! ```text
//! host -> own replica -> a near core above it -> a near core of the far domain -> each core there
//! ```
//!
//! A core gathers a set of its own domain from its shelves and from the domain's other cores. A
//! member's bounded down sets are gathered once for the whole domain, by their [`gatherer`].
//! Everybody else asks one server that is a step closer, or for core segments its [`Near`] cores.

use tessa_path::set::{Breadth, SetKind, SetName, Standing};
use tessa_path::{Segment, Verified};
use tessa_store::Shelf;
use tessa_wire::{Isd, IsdAs};

use super::near::Near;
use crate::context::Cx;

/// Another member that holds a set, or a part of one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Source {
    /// Any core of this domain has all of the set, or will fetch it.
    AnyCore(Isd),
    /// This core is asked the same as any, since one core's word does not do.
    Also(IsdAs),
    /// This core of our own domain gathers the set for the others.
    Gatherer(IsdAs),
    /// This core has the part that is registered with it, and is asked for so much of it.
    Core(IsdAs, Breadth),
}

impl Source {
    /// The one core that it stands for.
    pub fn core(self) -> Option<IsdAs> {
        match self {
            Source::Core(core, _) | Source::Also(core) | Source::Gatherer(core) => Some(core),
            Source::AnyCore(_) => None,
        }
    }

    /// What it is asked for, as its part of the set `name`.
    pub fn name(self, name: SetName) -> SetName {
        match self {
            Source::AnyCore(_) | Source::Also(_) | Source::Gatherer(_) => name,
            Source::Core(_, breadth) => SetName { breadth, local: true, ..name },
        }
    }
}

/// Whether this member's own shelves hold a part of the set.
pub(super) fn uses_shelf(cx: &Cx, name: SetName) -> bool {
    name.local || cx.member.topology.core && domain_of(cx, name) == cx.me.isd()
}

/// Whether the set comes from this member's [`Near`] cores, so that nobody has to gather it.
pub(super) fn are_near(cx: &Cx, name: SetName) -> bool {
    name.breadth < Breadth::All
        && matches!(name.kind, SetKind::Core(_) | SetKind::Origin(_))
        && !(name.local || cx.member.topology.core)
}

/// The other core that gathers this set for our domain, if there is one. If every core gathered every
/// set, the questions would grow with the square of the cores.
pub(super) fn gatherer(cx: &Cx, name: SetName) -> Option<IsdAs> {
    let SetKind::Down(dst) = name.kind else { return None };
    let cores = cx.trust.cores(cx.me.isd(), cx.now.wall);
    let is_shared = !name.local && name.breadth < Breadth::All && uses_shelf(cx, name);
    let chosen = cores.get(dst.asn() as usize % cores.len().max(1)).copied();
    chosen.filter(|&core| {
        is_shared && !is_for_a_stranger(cx, name) && cores.len() > 2 && has_a_part(cx, core)
    })
}

/// Whether `core` is another whose segments can count. A banned one has signed all that it holds.
fn has_a_part(cx: &Cx, core: IsdAs) -> bool {
    core != cx.me && !cx.trust.is_banned(core)
}

/// Whether it is the down set of a network that this core's domain has not certified. No segment to
/// that would verify, so nobody is asked for one.
fn is_for_a_stranger(cx: &Cx, name: SetName) -> bool {
    matches!(name.kind, SetKind::Down(dst) if uses_shelf(cx, name) && cx.trust.chains(dst).is_empty())
}

/// The domain of which any core can be asked for the whole set, if that is where it comes from.
pub(super) fn any_core_of(cx: &Cx, name: SetName, near: &Near) -> Option<Isd> {
    if uses_shelf(cx, name) || are_near(cx, name) && !near.cores.is_empty() {
        None
    } else if cx.member.topology.core {
        // A domain without a TRC has nobody to ask.
        let isd = domain_of(cx, name);
        cx.trust.latest(isd, cx.now.wall).map(|_| isd)
    } else {
        Some(cx.me.isd())
    }
}

/// Who else holds parts of the set.
pub(super) fn of(cx: &Cx, name: SetName, near: &Near) -> Vec<Source> {
    if name.local || is_for_a_stranger(cx, name) {
        Vec::new()
    } else if uses_shelf(cx, name) {
        let others =
            cx.trust.cores(cx.me.isd(), cx.now.wall).iter().filter(|&&it| has_a_part(cx, it));
        others.map(|&core| Source::Core(core, name.breadth)).collect()
    } else if are_near(cx, name) && !near.cores.is_empty() {
        // One core fills the answer. The others add their fastest segments and the spares.
        let filler = near.cores.iter().find(|&&core| name.kind != SetKind::Origin(core));
        let breadth = |core| if Some(core) == filler { name.breadth } else { Breadth::Few };
        let count = if name.breadth == Breadth::Few { near.for_few } else { near.cores.len() };
        near.cores.iter().take(count).map(|core| Source::Core(*core, breadth(core))).collect()
    } else {
        Vec::from_iter(any_core_of(cx, name, near).map(Source::AnyCore))
    }
}

/// The cores that are asked beside any core of the domain: one on each side if they have lost each
/// other, and two if an answer is to be confirmed.
pub(super) fn also(cx: &Cx, isd: Isd, confirms: bool) -> Vec<IsdAs> {
    let mut cores = cx.links.apart.get(&isd).cloned().unwrap_or_default();
    if confirms && cores.is_empty() {
        cores.extend(live_cores(cx, isd).filter(|&it| cx.links.is_fresh(it, cx.now.mono)).take(2));
        cores.truncate(if cores.len() == 2 { 2 } else { 0 });
    }
    cores
}

/// The part of the set that is on this member's own shelves.
pub(super) fn on_shelf(cx: &Cx, name: SetName) -> Vec<&Verified<Segment>> {
    match name.kind {
        _ if !uses_shelf(cx, name) => Vec::new(),
        SetKind::Up => up_segments(cx).collect(),
        SetKind::Down(network) => cx.store.ending_at(Shelf::Down, network).collect(),
        SetKind::Core(_) | SetKind::Origin(_) => {
            origins(cx, name.kind).flat_map(|at| cx.store.starting_at(Shelf::Core, at)).collect()
        }
    }
}

/// This member's up segments, but for those from a network that has ceased to be a core.
pub(crate) fn up_segments(cx: &Cx) -> impl Iterator<Item = &Verified<Segment>> {
    let cores = cx.trust.cores(cx.me.isd(), cx.now.wall);
    cx.store.segments(Shelf::Up).filter(|up| cores.contains(&up.first()))
}

/// The cores at which the segments of a core set start.
pub(super) fn origins(cx: &Cx, kind: SetKind) -> impl Iterator<Item = IsdAs> {
    let (isd, only) = match kind {
        SetKind::Core(isd) => (Some(isd), None),
        SetKind::Origin(core) => (Some(core.isd()), Some(core)),
        SetKind::Up | SetKind::Down(_) => (None, None),
    };
    let cores = isd.into_iter().flat_map(|isd| cx.trust.cores(isd, cx.now.wall)).copied();
    cores.filter(move |&core| only.is_none_or(|only| only == core))
}

/// Whether this member has a way to a core of the domain other than `core`.
pub(super) fn has_other_core(cx: &Cx, isd: Isd, core: IsdAs) -> bool {
    cx.trust.cores(isd, cx.now.wall).iter().any(|&other| other != core && has_way(cx, other))
}

/// The cores of a domain that this member has a way to, nearest first.
pub(crate) fn live_cores(cx: &Cx, isd: Isd) -> impl Iterator<Item = IsdAs> {
    nearest_cores(cx, isd).into_iter().filter(|&core| core != cx.me && has_way(cx, core))
}

/// Whether `core` is a trusted one that this core has a way to.
pub(super) fn relays_beacons(cx: &Cx, core: IsdAs) -> bool {
    cx.member.topology.core
        && cx.trust.cores(core.isd(), cx.now.wall).contains(&core)
        && cx.store.starting_at(Shelf::Core, core).any(|way| {
            is_way(cx, way) && Standing::of(way, &cx.trust, cx.now.wall) != Standing::Banned
        })
}

fn is_way(cx: &Cx, segment: &Segment) -> bool {
    segment.servable(cx.now.wall) && !cx.store.link_states().blocks(segment)
}

/// Whether this member holds a segment from `core` whose links are up.
pub(crate) fn has_way(cx: &Cx, core: IsdAs) -> bool {
    cx.store.starting_at(own_shelf(cx), core).any(|segment| is_way(cx, segment))
}

/// Where the segments are that lead from cores to this member.
fn own_shelf(cx: &Cx) -> Shelf {
    if cx.member.topology.core { Shelf::Core } else { Shelf::Up }
}

/// The cores of a domain that this member has a segment to, nearest first. Those whose segments
/// are all cut come last: a link state may be out of date.
pub(super) fn nearest_cores(cx: &Cx, isd: Isd) -> Vec<IsdAs> {
    let shelf = own_shelf(cx);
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
        SetKind::Up | SetKind::Core(_) | SetKind::Origin(_) => cx.me.isd(),
    }
}

/// Whether this member, which is no core, has no way to one.
pub(crate) fn is_cut_off(cx: &Cx) -> bool {
    !cx.store.segments(Shelf::Up).any(|it| is_usable(cx, it))
}

pub(crate) fn is_usable(cx: &Cx, segment: &Verified<Segment>) -> bool {
    segment.servable(cx.now.wall)
        && !cx.store.link_states().blocks(segment)
        && segment.still_trusted(&cx.trust, cx.now.wall).is_ok()
}
