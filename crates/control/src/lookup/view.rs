//! What may be served of a set right now.
//!
//! Shelves and caches keep segments whatever becomes of their links and signers. Every answer
//! comes from a view, which judges expiry, trust and each link again whenever they may have changed.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use tessa_clock::{MAX_SKEW, Mono, Wall};
use tessa_path::set::{Breadth, Gaps, SegmentSet, SetKind, SetName, Standing};
use tessa_path::{LinkStates, Risk, Segment, Verified};
use tessa_wire::IsdAs;

use super::conditions::Conditions;
use super::near::Near;
use super::owed;
use crate::context::Cx;
use crate::context::links::Verdict;

/// How long the verdicts on links and expiry serve, unless a link state changes first.
const LIFE: Duration = Duration::from_millis(100);

/// Those of a set that lacks nothing serve for so long, while link states and reports say the same.
const LONGEST_LIFE: Duration = Duration::from_secs(60);

/// The most segment bytes in one answer, which must fit a frame. The slowest are left out.
const MAX_ANSWER_BYTES: usize = 3 << 20;

#[derive(Default)]
pub(super) struct View {
    /// All that may be served, and the selection from it.
    pub whole: Vec<Verified<Segment>>,
    pub set: SegmentSet,
    /// `partial` here means that a link has no fresh report.
    pub gaps: Gaps,
    /// The members on up and down segments that have no fresh report.
    pub silent: BTreeSet<IsdAs>,
    /// A beacon may be stuck on its way to this set.
    pub held_up: bool,
    /// The members that may be reached without a core, by what is intact of the segments that are cut.
    pub stranded: BTreeSet<IsdAs>,
    /// Links that are down have taken so much of it that its sources' other segments are wanted.
    pub thinned: bool,
    /// Some segments have expired, so their replacements should exist.
    pub expired: bool,
    /// The same, or some are losing trust.
    pub lapsed: bool,
    /// Since when `gaps.partial` has held.
    pub unsure_since: Option<Mono>,
    /// Beaconing owes it segments, unless it is empty because links are down.
    pub owed: bool,
    trusted: Trusted,
    made: Option<(Versions, Mono)>,
    /// If it lacks nothing: the outlook and the link states that it rests on, and while none of it expires.
    lasts: Option<([u64; 2], Range<Wall>)>,
    /// The generation of the near cores that the selection was made for.
    picked_for: u64,
}

/// The candidates that are trusted.
#[derive(Default)]
struct Trusted {
    set: SegmentSet,
    /// The worst standing among all candidates but the banned.
    worst: Option<Standing>,
    /// Some were left out, and not for a ban.
    to_replace: bool,
    /// Some have a signer that has moved on to a new key.
    superseded: bool,
    /// Those that have lost their trust, or are about to, before their time.
    to_refill: Vec<Verified<Segment>>,
    /// Some were left out for having expired.
    expired: bool,
    lacks_pair: bool,
    unheard: bool,
}

/// Counters that grow when something changes that views depend on.
#[derive(Clone, Copy, PartialEq)]
struct Versions {
    trust: u64,
    links: u64,
    starting: bool,
}

impl View {
    /// The candidates have changed.
    pub fn invalidate(&mut self) {
        self.made = None;
    }

    pub fn is_invalid(&self) -> bool {
        self.made.is_none()
    }

    /// Signers are judged again only if trust or the candidates have changed, and a new selection
    /// is made only if other segments are servable than before.
    pub fn renew<'a, C: Iterator<Item = &'a Verified<Segment>>>(
        &mut self,
        cx: &Cx,
        name: SetName,
        conditions: &Conditions,
        near: &Near,
        candidates: impl FnOnce() -> C,
    ) {
        let (now, starting) = (cx.now.mono, conditions.is_starting(cx.now.mono));
        let versions =
            Versions { trust: cx.trust.generation(), links: conditions.link_changes, starting };
        let grounds =
            || [*conditions.outlook.get_or_init(|| cx.links.outlook(now)), conditions.records];
        // Whether a beacon may be stuck also depends on the shelves of other sets.
        let lasts = || {
            cx.links.keen_until <= now
                && matches!(&self.lasts, Some((of, during)) if during.contains(&cx.now.wall) && *of == grounds())
        };
        if self
            .made
            .is_some_and(|(made_of, at)| made_of == versions && (now - at < LIFE || lasts()))
        {
            return;
        }
        cx.links.sets_judged.update(|count| count + 1);
        let made_of = self.made.replace((versions, now));
        if made_of.is_none_or(|(old, _)| Versions { links: versions.links, ..old } != versions) {
            self.trusted = trusted(cx, name, starting, candidates());
        }
        let Trusted { superseded: detouring, unheard, .. } = self.trusted;
        // Nothing replaces one that crosses a dead link, for as long as that lasts.
        let refilling = !self.trusted.to_refill.iter().all(|it| cx.store.link_states().blocks(it));
        let (segments, truncated) = (self.trusted.set.segments(), self.gaps.truncated);
        self.gaps = Gaps { truncated, unheard, detouring, refilling, ..Gaps::default() };
        let lives = |segment: &&Verified<Segment>| segment.servable(cx.now.wall + LIFE);
        let mut expired = BTreeSet::new();
        let is_servable = |segment: &&Verified<Segment>| {
            if !lives(segment) {
                expired.insert((segment.first(), segment.last()));
                return false;
            }
            let verdict = cx.links.segment_verdict(cx.store.link_states(), segment, cx.now);
            self.gaps.partial |= verdict == Verdict::Unknown;
            self.gaps.reduced |= verdict == Verdict::Down;
            verdict == Verdict::Up
        };
        let whole = Vec::from_iter(segments.iter().filter(is_servable));
        let may_peer = matches!(name.kind, SetKind::Up | SetKind::Down(_));
        let members = || whole.iter().flat_map(|it| it.hops()).map(|it| it.isd_as);
        let is_silent = |&member: &IsdAs| !cx.links.is_fresh(member, now);
        self.silent =
            if may_peer { members().filter(is_silent).collect() } else { BTreeSet::new() };
        let cut = if may_peer && self.gaps.reduced { segments } else { &[] };
        self.stranded = cut.iter().flat_map(|it| stranded(it, cx.store.link_states())).collect();
        self.held_up = owed::may_be_stuck(cx, name, members());
        self.expired = self.trusted.expired || !expired.is_empty();
        self.lapsed = self.expired || self.trusted.worst > Some(Standing::Good);
        self.unsure_since = self.gaps.partial.then(|| self.unsure_since.unwrap_or(now));
        let name_of = |segment: &Verified<Segment>| (segment.id(), segment.version());
        let is_same = whole.iter().copied().map(name_of).eq(self.whole.iter().map(name_of));
        if !is_same || made_of.is_none() && self.picked_for != near.generation {
            self.whole = whole.into_iter().cloned().collect();
            // Many ask just after a cut, and each checks the signatures of whatever is new to it.
            let is_cut = self.gaps.reduced && now < conditions.calm_from(true);
            let incumbents = if is_cut { self.set.segments() } else { &[] };
            let incumbents = Vec::from_iter(incumbents.iter().map(|it| it.id()));
            let picked = name.select_keeping(&incumbents, &self.whole, &near.approaches, &[]);
            self.set = SegmentSet::new(fitting(picked));
            self.gaps.truncated = self.set.segments().len() < self.whole.len();
            self.picked_for = near.generation;
            self.thinned = self.gaps.reduced && is_thinned(segments, &self.whole);
        }
        // After new keys a member registers its spares first, and with the other cores much later.
        // Whoever gathers their parts knows whether any has come.
        let may_wait =
            name.local && name.breadth < Breadth::All && matches!(name.kind, SetKind::Down(_));
        let had_some = self.trusted.to_replace && !may_wait || !segments.is_empty();
        self.owed = match self.set.segments() {
            [] => had_some || owed::any_segment(cx, name, starting),
            _ => {
                self.trusted.lacks_pair
                    || owed::pair_of_cores(cx, name, segments.iter().filter(lives), expired, false)
            }
        };
        let ends = segments.iter().map(|it| it.expiry() - MAX_SKEW - LIFE);
        let during = cx.now.wall..ends.fold(cx.now.wall + LONGEST_LIFE, Wall::min);
        let lacks = self.gaps.partial || self.owed || self.held_up || self.lapsed;
        self.lasts = (!lacks).then(|| (grounds(), during));
    }
}

fn trusted<'a>(
    cx: &Cx,
    name: SetName,
    starting: bool,
    candidates: impl Iterator<Item = &'a Verified<Segment>>,
) -> Trusted {
    // No host makes new paths of superseded segments, so they take no place in a bounded answer.
    let least = if name.breadth == Breadth::All { Standing::Superseded } else { Standing::Good };
    let (mut found, mut left_out, mut origins) =
        (Trusted::default(), BTreeSet::new(), BTreeSet::new());
    let kept = candidates.filter(|segment| {
        let standing = Standing::of(segment, &cx.trust, cx.now.wall);
        origins.extend((segment.last() == cx.me).then(|| segment.first()));
        if standing != Standing::Banned {
            found.worst = found.worst.max(Some(standing));
            found.superseded |= standing == Standing::Superseded;
            if standing > Standing::Good && segment.servable(cx.now.wall) {
                found.to_refill.push(Verified::clone(segment));
            }
            found.expired |= least < standing && !segment.servable(cx.now.wall);
            left_out.extend((least < standing).then(|| (segment.first(), segment.last())));
        }
        standing <= least
    });
    let set = SegmentSet::new(kept.cloned().collect());
    let unheard = owed::origins(cx, name).any(|origin| !origins.contains(&origin));
    let to_replace = !left_out.is_empty();
    let lacks_pair = owed::pair_of_cores(cx, name, set.segments(), left_out, starting);
    Trusted { set, to_replace, lacks_pair, unheard, ..found }
}

/// Whether what is `left` is under three quarters of `all`, as for a pool of beacons, or has lost a spare from
/// one of its origins.
fn is_thinned(all: &[Verified<Segment>], left: &[Verified<Segment>]) -> bool {
    let weak_points = |segments: &[Verified<Segment>], origin| {
        let mut own = segments.iter().filter(|it| it.first() == origin).peekable();
        own.peek().is_some().then(|| Risk::common(own.map(|it| it.risks())))
    };
    let mut origins = BTreeSet::from_iter(all.iter().map(|it| it.first())).into_iter();
    4 * left.len() < 3 * all.len()
        || origins.any(|origin| weak_points(left, origin) != weak_points(all, origin))
}

/// The members below a segment's lowest dead link, and their peers over links that are up.
fn stranded(segment: &Segment, states: &LinkStates) -> Vec<IsdAs> {
    let hops = segment.hops();
    let Some(cut) = hops.array_windows().rposition(|[upper, lower]| {
        states.is_down(upper.isd_as, upper.egress) || states.is_down(lower.isd_as, lower.ingress)
    }) else {
        return Vec::new();
    };
    let mut members = Vec::new();
    for (at, hop) in hops.iter().enumerate().skip(cut + 1) {
        members.push(hop.isd_as);
        for peer in segment.peers(at) {
            let is_down = states.is_down(hop.isd_as, peer.ingress)
                || states.is_down(peer.isd_as, peer.remote);
            members.extend((!is_down).then_some(peer.isd_as));
        }
    }
    members
}

fn fitting(mut segments: Vec<Verified<Segment>>) -> Vec<Verified<Segment>> {
    segments.sort_by_cached_key(|segment| segment.latency_us());
    let mut bytes = 0;
    segments.retain(|segment| {
        bytes += segment.bytes().len();
        bytes <= MAX_ANSWER_BYTES
    });
    segments
}
