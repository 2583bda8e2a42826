//! A core's own beacons: one for each link, each refreshed at its own time.
//!
//! They lie in the store, so every replica hands out the same ones and a new speaker carries on
//! where the last one stopped.

use std::time::Duration;

use tessa_clock::{Mono, Wall};
use tessa_path::{Port, Segment, SegmentId, Verified};
use tessa_store::{Record, Shelf};
use tessa_trust::LONGEST_LIFE;
use tessa_wire::{IfId, LinkTo};

use super::Counters;
use super::local::{Local, UNSIGNED_RETRY, can_sign, drawn, wake_for};
use super::route::point_in_life;
use super::shelve;
use crate::context::Cx;

/// A beacon is refreshed at a random point between these shares of its life.
const REFRESH: [f64; 2] = [0.4, 0.7];

/// The least time between two refreshes, for when a certificate is about to end.
const RETRY: Duration = Duration::from_secs(1);

/// The least time between two that certificates call for, since those may come one by one.
const CERTIFICATE_GAP: Duration = Duration::from_secs(5);

/// Originates what is missing, outdated or due, and returns when to be called again.
pub(super) fn originate(cx: &mut Cx, local: &Local, counters: &mut Counters) -> Mono {
    if !cx.speaker || !cx.member.topology.core {
        return Mono::NEVER;
    }
    if !can_sign(cx) {
        return cx.now.mono + UNSIGNED_RETRY;
    }
    let links = local.ids().filter_map(|id| local.egress(id)).map(|(port, to)| (Some(port), to));
    // A segment that ends where it starts lets paths begin and end on a core's peering links.
    let alone = local.has_peers().then_some((None, LinkTo::Peer));
    let (mut next, mut records) = (Wall::NEVER, Vec::new());
    let [among_cores, below] = [true, false].map(|among_cores| covered_from(cx, among_cores));
    for (egress, to) in links.chain(alone) {
        let earliest = if to == LinkTo::Core { among_cores } else { below };
        let due = refresh_at(cx, local, egress, to, earliest);
        if let Some(due) = due.filter(|&due| cx.now.wall < due) {
            next = next.min(due);
            continue;
        }
        next = next.min(cx.now.wall + RETRY);
        // An odd SegID tells the networks downstream that nothing has changed but the time.
        let seg_id = cx.rng.u16(..) & !1 | u16::from(due.is_some());
        let lifetime = cx.member.settings.segment_lifetime();
        // The one that it replaces would outrank an earlier one.
        let replaced = originated(cx, egress.map_or(0, |port| port.id));
        let earliest = replaced.map_or(earliest, |it| earliest.max(start_of(it)));
        let beacon = local.extender(cx, to).originate_from(earliest, egress, lifetime, seg_id);
        let Ok(beacon) = beacon else { continue };
        counters.signatures_made += 1;
        let Ok(beacon) = cx.verifier.verify(&cx.trust, beacon, cx.now.wall) else { continue };
        let shelves: &[_] =
            if egress.is_some() { &[Shelf::Beacon] } else { &[Shelf::Up, Shelf::Down] };
        records.extend(shelves.iter().map(|&shelf| Record::Segment(shelf, beacon.clone())));
    }
    shelve::put(cx, records);
    if let Some(unwanted) = originated(cx, 0).filter(|_| !local.has_peers()) {
        shelve::withdraw(cx, false, &[Segment::clone(unwanted)], counters);
    }
    wake_for(next, cx.now)
}

/// This core's stored beacon for `egress`, or with 0 its segment of one entry.
pub(super) fn originated(cx: &Cx, egress: IfId) -> Option<&Verified<Segment>> {
    let shelf = if egress == 0 { Shelf::Up } else { Shelf::Beacon };
    cx.store.segment(shelf, cx.me, SegmentId::of([(cx.me, 0, egress)]))
}

/// The earliest timestamp that all cores' certificates cover, or else all of the own domain's. Nobody can
/// extend a beacon from before its own, and only our CAs backdate them. One that has yet to start covers nothing.
fn covered_from(cx: &Cx, among_cores: bool) -> Wall {
    let (trust, now) = (&cx.trust, cx.now.wall);
    let signers = match among_cores {
        true => Vec::from_iter(trust.domains().flat_map(|isd| trust.cores(isd, now)).copied()),
        false => Vec::from_iter(trust.members(cx.me.isd())),
    };
    let chains = signers.into_iter().flat_map(|member| trust.chains(member));
    let recent = chains.filter(|chain| (now - LONGEST_LIFE..=now).contains(&chain.validity().from));
    let in_force = recent.filter(|chain| trust.vouches_for(chain, now));
    in_force.map(|chain| chain.validity().from).max().unwrap_or_default()
}

fn start_of(beacon: &Segment) -> Wall {
    Wall::from_secs(beacon.timestamp().into())
}

/// When the stored beacon is due, unless it is missing or outdated already, as one from before `earliest` is.
fn refresh_at(
    cx: &Cx,
    local: &Local,
    egress: Option<&Port>,
    to: LinkTo,
    earliest: Wall,
) -> Option<Wall> {
    let up_to_date = |beacon: &&Verified<Segment>| {
        let foreseen = local.extender(cx, to).foresee(beacon, None, egress);
        foreseen.is_ok_and(|(stamp, _)| beacon.stamp(0) == Some(stamp))
            && beacon.owner() == egress.map_or(cx.me, |port| port.neighbour)
            && beacon.still_trusted(&cx.trust, cx.now.wall).is_ok()
    };
    let beacon = originated(cx, egress.map_or(0, |port| port.id)).filter(up_to_date)?;
    let born = beacon.originated_at();
    let due = point_in_life(born, beacon.expiry(), drawn(beacon, REFRESH)).max(born + RETRY);
    let mut outdated_at = local.rekey_at(cx, beacon);
    if start_of(beacon) < earliest {
        outdated_at = outdated_at.min(due).min(born + CERTIFICATE_GAP);
    }
    (cx.now.wall < outdated_at).then_some(due.min(outdated_at))
}
