//! One route in a pool: what is offered of it, what is held, and what is to be done about it.

use std::time::Duration;

use tessa_clock::{Mono, Wall};
use tessa_path::{Segment, SegmentId};
use tessa_rpc::Peer;
use tessa_wire::IfId;

use super::held::Held;
use super::local::Local;
use super::route::{Itinerary, Step, Terms};
use crate::context::Cx;

/// A route is replaced at most this often, whatever its neighbour offers.
pub(super) const REPLACE_GAP: Duration = Duration::from_secs(1);

/// The most time before going stale that a routine refresh takes its share of.
const MAX_SPARE: Duration = Duration::from_secs(3600);

pub(super) struct Entry {
    pub route: Itinerary,
    pub offer: Option<Terms>,
    /// Most entries are only offered.
    pub held: Option<Box<Held>>,
    /// Not to be fetched or signed again before this.
    pub not_before: Mono,
    /// Whether the last attempt came to nothing.
    pub failed: bool,
    pub urgency: Urgency,
    /// The neighbour has withdrawn its part as void.
    pub is_void_above: bool,
}

/// Whether a segment under a superseded key is replaced ahead of its pool's refill.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Urgency {
    None,
    /// This member or one downstream lacks a path or a spare without it.
    Needed,
    /// The neighbour was told so at this time.
    PassedOn(Mono),
}

/// What it takes to have a chosen route's segment up to date.
pub(super) enum Job<'a> {
    /// Asking the neighbour for its beacon.
    Fetch(&'a Itinerary),
    /// Making our own entry anew.
    Terminate(&'a Segment),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Standing {
    Usable,
    /// Usable, but its refresh is overdue. It only fills places that nothing else wants.
    Stale,
    /// A link is down or a key is not trusted, which may pass.
    Hindered,
    Useless,
}

impl Entry {
    pub fn new(route: Itinerary) -> Entry {
        Entry {
            route,
            offer: None,
            held: None,
            not_before: Mono(0),
            failed: false,
            urgency: Urgency::None,
            is_void_above: false,
        }
    }

    pub fn ingress(&self) -> IfId {
        self.route.last().ingress
    }

    /// Those offered, then those held.
    pub fn terms(&self) -> impl Iterator<Item = &Terms> {
        self.offer.iter().chain(self.held.iter().map(|held| &held.terms))
    }

    pub fn latency_us(&self) -> u32 {
        self.terms().next().map_or(0, |terms| terms.latency_us)
    }

    pub fn stale_at(&self) -> Wall {
        self.terms().map(|terms| terms.stale_at).max().unwrap_or_default()
    }

    /// When to fetch a new offer. One origin's beacon can be the start of thousands of segments,
    /// so after a routine refresh each waits for its own share of the time that is to spare.
    pub fn fetch_at(&self, cx: &Cx, id: SegmentId, offer: &Terms) -> Mono {
        let Some(Held { terms: held, since, .. }) = self.held.as_deref() else {
            return self.not_before;
        };
        let repeated = self.offer.is_some_and(|earlier| earlier.timestamp == offer.timestamp);
        let mut at = *since + REPLACE_GAP;
        if offer.routine && offer.timestamp > held.timestamp && !repeated {
            let spare = (held.stale_at - cx.now.wall).min(MAX_SPARE);
            at = at.max(cx.now.mono + spare / 6 * u32::from(id.0[0]) / 256);
        }
        at
    }

    /// Whether a segment is held that serves now, and will for a while.
    pub fn is_good(&self, cx: &Cx) -> bool {
        let lasts = |held: &Held| cx.now.wall < held.terms.stale_at && held.is_good(cx);
        self.held.as_deref().is_some_and(lasts) && !self.is_blocked(cx)
    }

    /// Whether a segment is held that must stay retrievable, if its links are up. One under a key that
    /// is being replaced ends when its turn for the new key has passed, or hosts would use it until the key ends.
    pub fn must_stay(&self, cx: &Cx, local: &Local) -> bool {
        let now = cx.now.wall;
        let lasts = |it: &Held| it.terms.servable(now) && now < local.rekeyed_by(cx, &it.segment);
        self.held.as_deref().is_some_and(|it| it.is_good(cx) && lasts(it))
            && self.standing(cx, local) != Standing::Useless
    }

    /// When its [`Job`] may be done. What has lost its keys need not wait out its last replacement.
    pub fn due_at(&self, cx: &Cx) -> Mono {
        match !self.failed && self.held.as_deref().is_none_or(|held| !held.is_good(cx)) {
            true => cx.now.mono,
            false => self.not_before,
        }
    }

    /// When a grace period next calls for a look at it.
    pub fn next_turn(&self, cx: &Cx, local: &Local) -> Wall {
        let held = self.held.iter();
        let turns = held.flat_map(|it| [local.rekey_at(cx, &it.segment), it.terms.stale_at]);
        turns.filter(|&at| cx.now.wall < at).min().unwrap_or(Wall::NEVER)
    }

    /// Whether the offer rests on a superseded key, so that it would not be honoured.
    pub fn has_old_offer(&self, local: &Local) -> bool {
        self.offer.is_some_and(|offer| local.old_keys.are_among(self.route.beacon(), offer.keys))
    }

    /// Whether a signer of what is held has a new key.
    pub fn has_old_key(&self, cx: &Cx) -> bool {
        self.held.as_deref().is_some_and(|held| held.has_old_key(cx))
    }

    /// Whether what is held has to be fetched again, since another signer has a new key.
    pub fn awaits_upstream(&self, cx: &Cx) -> bool {
        self.held.as_deref().is_some_and(|held| held.awaits_upstream(cx))
    }

    /// What is held, if all that may be wrong with it is our own entry.
    fn sound_beacon(&self, cx: &Cx) -> Option<&Held> {
        self.held.as_deref().filter(|held| held.has_sound_beacon(cx))
    }

    pub fn is_blocked(&self, cx: &Cx) -> bool {
        let is_down = |step: &Step, id| cx.store.link_states().is_down(step.isd_as, id);
        cx.links.disputed.contains(&self.ingress())
            || self.route.steps().iter().any(|s| is_down(s, s.ingress) || is_down(s, s.egress))
    }

    /// Whether it is no longer offered, and the cores have changed in a way that forbids it: it must
    /// start at one, and an up segment meets no other.
    pub fn is_obsolete(&self, cx: &Cx) -> bool {
        let is_misplaced = |(place, step): (usize, &Step)| {
            let cores = cx.trust.cores(step.isd_as.isd(), cx.now.wall);
            let is_cores_place = place == 0 || cx.member.topology.core;
            !cores.is_empty() && cores.contains(&step.isd_as) != is_cores_place
        };
        self.offer.is_none() && self.route.beacon().iter().enumerate().any(is_misplaced)
    }

    /// Whether one of its links has become another under the same number, which no link state shows.
    pub fn is_void(&self, cx: &Cx, local: &Local) -> bool {
        self.is_void_above
            || cx.member.topology.interface(self.ingress()).is_some() && !self.has_its_link(local)
    }

    fn has_its_link(&self, local: &Local) -> bool {
        let neighbour = self.route.beacon().last().map(|step| step.isd_as);
        local.ingress(self.ingress()).map(|port| port.neighbour) == neighbour
    }

    pub fn standing(&self, cx: &Cx, local: &Local) -> Standing {
        let now = cx.now;
        if !self.has_its_link(local)
            || self.is_void_above
            || !self.terms().any(|terms| terms.servable(now.wall))
            || self.is_obsolete(cx)
        {
            return Standing::Useless;
        }
        // What is held under old keys keeps its place for as long as it is offered.
        let obtainable = cx.is_connected(Peer::Neighbour(self.ingress()))
            && (self.held.is_some() || !self.has_old_offer(local))
            && (!self.failed || self.not_before <= now.mono);
        let offer = self.offer.as_ref().filter(|_| obtainable);
        let held = self.sound_beacon(cx).map(|held| &held.terms);
        let blocked = self.is_blocked(cx);
        match offer.into_iter().chain(held).map(|terms| terms.stale_at).max() {
            Some(stale_at) if !blocked && now.wall < stale_at => Standing::Usable,
            Some(_) if !blocked => Standing::Stale,
            _ => Standing::Hindered,
        }
    }

    pub fn job(&self, cx: &Cx, local: &Local) -> Option<Job<'_>> {
        let is_newer = |offer: &Terms| {
            self.held.as_deref().is_none_or(|Held { terms, .. }| {
                offer.stamp != terms.stamp && offer.timestamp >= terms.timestamp
            })
        };
        if self.offer.is_some_and(|offer| offer.servable(cx.now.wall) && is_newer(&offer))
            && cx.is_connected(Peer::Neighbour(self.ingress()))
            && !self.has_old_offer(local)
        {
            return Some(Job::Fetch(&self.route));
        }
        let held = self.sound_beacon(cx)?;
        held.has_outdated_end(cx, local).then_some(Job::Terminate(&held.segment))
    }
}
