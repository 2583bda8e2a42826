//! Whether beaconing still owes segments to a set, so that "there are none" would be a guess.
//!
//! The TRCs and certificates say who exists. For a while after its start a replica may not have
//! heard of everybody, and then takes nothing for absent. Nor does a core while another of its
//! domain is out of reach, where a certificate or an admission may have come in.

use std::collections::BTreeSet;

use tessa_path::set::{SetKind, SetName};
use tessa_path::{Segment, Verified};
use tessa_store::Shelf;
use tessa_wire::IsdAs;

use super::sources;
use crate::context::Cx;

/// The first and the last network of a segment.
pub(super) type Ends = (IsdAs, IsdAs);

/// Whether it is for this replica to know that the set should not be empty. Where it only passes
/// a set on, its source knows.
pub(super) fn any_segment(cx: &Cx, name: SetName, starting: bool) -> bool {
    let cores = |isd| cx.trust.cores(isd, cx.now.wall);
    let is_away = |&core: &IsdAs| {
        core != cx.me && !cx.trust.is_banned(core) && !cx.links.is_fresh(core, cx.now.mono)
    };
    let may_have_missed = starting || cores(cx.me.isd()).iter().any(is_away);
    match name.kind {
        SetKind::Up => !cx.member.topology.core,
        _ if !cx.member.topology.core => false,
        SetKind::Core(isd) if cores(isd).is_empty() => may_have_missed,
        SetKind::Down(dst) | SetKind::Origin(dst) if cores(dst.isd()).is_empty() => may_have_missed,
        SetKind::Core(_) | SetKind::Origin(_) => origins(cx, name).next().is_some(),
        // A member registers only with the cores above it, so any one core may have nothing.
        SetKind::Down(_) if name.local || !sources::uses_shelf(cx, name) => false,
        SetKind::Down(dst) if cores(dst.isd()).contains(&dst) || cx.trust.is_banned(dst) => false,
        SetKind::Down(dst) => may_have_missed || !cx.trust.chains(dst).is_empty(),
    }
}

/// Whether some member that a beacon for this set may have to pass has not lately said that it is fed.
/// The `members` are those on the set's segments.
pub(super) fn may_be_stuck(
    cx: &Cx,
    name: SetName,
    mut members: impl Iterator<Item = IsdAs>,
) -> bool {
    let now = cx.now.mono;
    // Up and down segments start at a core, whatever that is fed.
    let is_core_set = matches!(name.kind, SetKind::Core(_) | SetKind::Origin(_));
    let is_unfed = |it: IsdAs| {
        cx.links.is_unfed(it, now)
            && (is_core_set || !cx.trust.cores(it.isd(), cx.now.wall).contains(&it))
    };
    let may_hold_up = |it: IsdAs| !cx.links.is_fresh(it, now) || is_unfed(it);
    let end = if let SetKind::Down(dst) = name.kind { dst } else { cx.me };
    let is_stuck_elsewhere = match name.kind {
        SetKind::Up => false,
        // A silent destination is cut off, unless it is, or lies below, one that a working link leads to.
        SetKind::Down(dst) => {
            dst.isd() == cx.me.isd()
                && !cx.links.is_fresh(dst, now)
                && !cx.trust.chains(dst).is_empty()
                && !cx.trust.is_banned(dst)
                && cx.links.missing_members(now).next().is_some()
        }
        // A beacon may cross any core that this one has a way to, of whichever domain.
        SetKind::Core(_) | SetKind::Origin(_) => cx
            .store
            .origins(Shelf::Core)
            .any(|it| may_hold_up(it) && sources::relays_beacons(cx, it)),
    };
    is_stuck_elsewhere || is_unfed(end) || members.any(may_hold_up)
}

/// Whether a core set lacks a pair of cores: one whose segments have `lapsed` and are not replaced,
/// or one that has had no time to be beaconed. Past that, a core may well be gone for good.
pub(super) fn pair_of_cores<'a>(
    cx: &Cx,
    name: SetName,
    good: impl IntoIterator<Item = &'a Verified<Segment>>,
    mut lapsed: BTreeSet<Ends>,
    starting: bool,
) -> bool {
    if matches!(name.kind, SetKind::Up | SetKind::Down(_)) {
        return false;
    }
    if starting {
        lapsed.extend(origins(cx, name).map(|origin| (origin, cx.me)));
    }
    let mut good = good.into_iter();
    while !lapsed.is_empty()
        && let Some(segment) = good.next()
    {
        lapsed.remove(&(segment.first(), segment.last()));
    }
    !lapsed.is_empty()
}

/// The cores from which this member, if it is a core, should have segments in the set.
pub(super) fn origins(cx: &Cx, name: SetName) -> impl Iterator<Item = IsdAs> {
    let named = sources::origins(cx, name.kind);
    named.filter(|&core| cx.member.topology.core && core != cx.me && !cx.trust.is_banned(core))
}
