//! Collects ways to far members. A member that has none gets them as part of its start. They are replaced
//! slowly, since they are needed only when many are dead, and whatever spoils them is work for all at once.
//!
//! A member asks one of its cores. Cores ask each other, for the members that are not below them.

use std::time::Duration;

use tessa_clock::Mono;
use tessa_path::set::Need;
use tessa_proto::tessa::trust::Ends;
use tessa_proto::tessa::trust::trust_message::Kind;
use tessa_rpc::Peer;
use tessa_store::Shelf;
use tessa_wire::IsdAs;

use super::{ASK_GAPS, MAX_WAYS, held, is_core, is_lasting, is_usable, leading_to, own_core};
use crate::context::Cx;
use crate::trust::send;

/// The longest pause while answers bring ways, and after a change that may have spoilt one.
const PACE: Duration = Duration::from_secs(10);
/// A member that begins without ways asks again at the shortest gap for so long. What it lacks then may not exist.
const FIRST_DRAW_WITHIN: Duration = Duration::from_secs(30);
/// A core asks so many others at a time.
const CORES_ASKED: usize = 8;
/// A way is looked at so often in its life, so that its successor can pass several cores in time.
const LOOKS_PER_LIFE: u32 = 16;
/// A member keeps ways to about so many others, or the network's would grow with its square. Each draws its
/// own, so one that runs is cut off only if twice as many are all dead.
const DRAWN_ENDS: u128 = 96;

#[derive(Default)]
pub struct Further {
    ask_at: Mono,
    gap: Duration,
    /// Until when it is on its first draw. That is known from the first poll on.
    new_until: Option<Mono>,
}

impl Further {
    /// More may be lacking, or to be had.
    pub fn ask_soon(&mut self, now: Mono) {
        (self.ask_at, self.gap) = (self.ask_at.min(now + PACE), self.gap.min(PACE));
    }

    /// Returns when to ask next.
    pub fn poll(&mut self, cx: &mut Cx) -> Mono {
        let now = cx.now.mono;
        let new_until = || now + FIRST_DRAW_WITHIN * u32::from(held(cx).next().is_none());
        let is_new = now < *self.new_until.get_or_insert_with(new_until);
        if now < self.ask_at {
            return self.ask_at;
        } else if cx.work.is_starved(now) && !is_new {
            return now + PACE;
        } else if let Err(at) = cx.work.allows(Need::Refresh, now) {
            return at;
        }
        let members = cx.trust.domains().flat_map(|isd| cx.trust.members(isd));
        let mut ends = Vec::from_iter(members.filter(|&end| lacks(cx, end)));
        // The way to a member leads through its core.
        ends.sort_by_cached_key(|&end| (!is_core(cx, end), end.isd() != cx.me.isd()));
        if !ends.is_empty() {
            let mut members = Vec::from_iter(ends.iter().map(|end| end.0));
            for to in givers(cx) {
                send(cx, to, Kind::WantWaysTo(Ends { members: members.clone() }));
                // An answer has room only for the first, so the next giver begins with others.
                members.rotate_left(MAX_WAYS % ends.len());
            }
        }
        let lives = held(cx).map(|way| (way.expiry() - way.originated_at()) / LOOKS_PER_LIFE);
        let longest = match is_new && !ends.is_empty() {
            true => ASK_GAPS[0],
            false => lives.fold(ASK_GAPS[1], Duration::min),
        };
        self.gap = (2 * self.gap).min(longest).max(ASK_GAPS[0]);
        self.ask_at = now + self.gap;
        self.ask_at
    }
}

/// Whether a way to `end` is wanted, and none is held that will do for some time yet.
pub fn lacks(cx: &Cx, end: IsdAs) -> bool {
    if !is_wanted(cx, end) {
        return false;
    }
    let is_good = |way| is_usable(cx, way) && is_lasting(cx, way);
    let is_above = |core| cx.store.starting_at(Shelf::Up, core).any(|up| is_usable(cx, up));
    let has_one = match (cx.member.topology.core, is_core(cx, end)) {
        (true, true) => true,
        (true, false) => {
            cx.store.ending_at(Shelf::Down, end).chain(leading_to(cx, end)).any(is_good)
        }
        (false, true) => {
            is_above(end) || leading_to(cx, end).any(|way| is_good(way) && is_above(way.last()))
        }
        (false, false) => leading_to(cx, end).any(is_good),
    };
    !has_one && end != cx.me && cx.trust.is_certified(end, cx.now.wall) && !cx.trust.is_banned(end)
}

/// A core wants all, since its members draw theirs from it.
fn is_wanted(cx: &Cx, end: IsdAs) -> bool {
    // Turned, so that two members' draws of each other are independent.
    let lot = u128::from(cx.preference_for(IsdAs(end.0.rotate_left(32))));
    let leads_on = || cx.store.starting_at(Shelf::Beacon, end).any(|way| !is_core(cx, way.last()));
    cx.member.topology.core
        || lot * (cx.trust.member_count() as u128) < DRAWN_ENDS << u64::BITS
        || is_core(cx, end) && (end.isd() == cx.me.isd() || leads_on())
}

fn givers(cx: &mut Cx) -> Vec<Peer> {
    if !cx.member.topology.core {
        return Vec::from_iter(own_core(cx));
    }
    let is_dialled = |peer| matches!(peer, Peer::Neighbour(_) | Peer::Member(_));
    let cores = cx.connected().filter(|it| is_dialled(it.peer) && is_core(cx, it.isd_as));
    let by_core = std::collections::BTreeMap::from_iter(cores.map(|it| (it.isd_as, it.peer)));
    cx.rng.choose_multiple(by_core.into_values(), CORES_ASKED)
}
