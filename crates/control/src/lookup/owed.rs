//! Whether beaconing still owes segments to a set, so that "there are none" would be a guess.
//!
//! The TRCs and certificates say who exists. For a while after its start a replica may not have
//! heard of everybody, and then takes nothing for absent.

use std::collections::BTreeSet;
use std::time::Duration;

use tessa_path::set::{SetKind, SetName};
use tessa_path::{Segment, Verified};
use tessa_wire::IsdAs;

use super::sources;
use crate::replica::Cx;

/// How long after a replica's start news of the whole network may still be on its way.
pub(super) const START_UP: Duration = Duration::from_secs(60);

/// How long after a link state the segments that lead around it may still be on their way. Members
/// look at it within 3 s; then each on the way chooses and signs, and the last registers.
pub(super) const DETOURS_WITHIN: Duration = Duration::from_secs(6);

/// The first and the last network of a segment.
pub(super) type Ends = (IsdAs, IsdAs);

/// Whether it is for this replica to know that the set should not be empty. Where it only passes
/// a set on, its source knows.
pub(super) fn any_segment(cx: &Cx, name: SetName, starting: bool) -> bool {
    let cores = |isd| cx.trust.cores(isd, cx.now.wall);
    match name.kind {
        SetKind::Up => !cx.member.topology.core,
        _ if !cx.member.topology.core => false,
        SetKind::Core(isd) if cores(isd).is_empty() => starting,
        SetKind::Down(dst) if cores(dst.isd()).is_empty() => starting,
        SetKind::Core(isd) => cores(isd).iter().any(|&core| is_origin(cx, core)),
        // A member registers only with the cores above it, so any one core may have nothing.
        SetKind::Down(_) if name.local || !sources::uses_shelf(cx, name) => false,
        SetKind::Down(dst) if cores(dst.isd()).contains(&dst) || cx.trust.is_banned(dst) => false,
        SetKind::Down(dst) => starting || !cx.trust.chains(dst).is_empty(),
    }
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
    let SetKind::Core(isd) = name.kind else { return false };
    if starting && cx.member.topology.core {
        let origins = cx.trust.cores(isd, cx.now.wall).iter().filter(|&&core| is_origin(cx, core));
        lapsed.extend(origins.map(|&origin| (origin, cx.me)));
    }
    let mut good = good.into_iter();
    while !lapsed.is_empty()
        && let Some(segment) = good.next()
    {
        lapsed.remove(&(segment.first(), segment.last()));
    }
    !lapsed.is_empty()
}

fn is_origin(cx: &Cx, core: IsdAs) -> bool {
    core != cx.me && !cx.trust.is_banned(core)
}
