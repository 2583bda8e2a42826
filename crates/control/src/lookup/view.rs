//! What may be served of a set right now.
//!
//! Shelves and caches keep segments whatever becomes of their links and signers. Every answer
//! comes from a view, which judges expiry, trust and each link again.

use std::collections::BTreeSet;
use std::time::Duration;

use tessa_clock::Mono;
use tessa_path::set::{Breadth, Gaps, SegmentSet, SetKind, SetName, Standing};
use tessa_path::{Segment, Verified, are_apart};

use super::owed;
use crate::links::Verdict;
use crate::replica::Cx;

/// How long the verdicts on links and expiry serve, unless a link state changes first.
const LIFE: Duration = Duration::from_millis(100);

/// The most segment bytes in one answer, which must fit a frame. The slowest are left out.
const MAX_ANSWER_BYTES: usize = 3 << 20;

#[derive(Default)]
pub(super) struct View {
    pub set: SegmentSet,
    /// What this member's own hosts get, if that is more.
    pub for_hosts: Option<SegmentSet>,
    /// `partial` here means that a link has no fresh report.
    pub gaps: Gaps,
    /// Some segments have expired or are losing trust, so their replacements should exist.
    pub lapsed: bool,
    /// Since when `gaps.partial` has held.
    pub unsure_since: Option<Mono>,
    /// Beaconing owes it segments, unless it is empty because links are down.
    pub owed: bool,
    /// The few down segments that were asked for share no link, so others would add nothing.
    pub suffices: bool,
    trusted: Trusted,
    /// Which of those may be served. `set` is a selection from them.
    servable: Vec<bool>,
    made: Option<(Versions, Mono)>,
}

/// The candidates that are trusted.
#[derive(Default)]
struct Trusted {
    set: SegmentSet,
    /// Others are not, or soon will not be.
    lapsed: bool,
    /// Some of those were left out, and not for a ban.
    to_replace: bool,
    lacks_pair: bool,
}

/// Counters that grow when something changes that views depend on.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Versions {
    pub trust: u64,
    pub shelves: u64,
    pub links: u64,
    /// The replica is within [`owed::START_UP`] of its start.
    pub starting: bool,
}

impl View {
    pub fn is_current(&self, versions: Versions, now: Mono) -> bool {
        self.made.is_some_and(|(made_of, at)| made_of == versions && now - at < LIFE)
    }

    /// The candidates have changed.
    pub fn invalidate(&mut self) {
        self.made = None;
    }

    /// Signers are judged again only if trust or the candidates have changed, and a new selection
    /// is made only if other segments are servable than before.
    pub fn renew<'a, C: Iterator<Item = &'a Verified<Segment>>>(
        &mut self,
        cx: &Cx,
        name: SetName,
        versions: Versions,
        candidates: impl FnOnce() -> C,
    ) {
        let before = self.trusted.set.digest();
        let made_of = self.made.replace((versions, cx.now.mono));
        if made_of.is_none_or(|(old, _)| Versions { links: versions.links, ..old } != versions) {
            self.trusted = trusted(cx, name, versions.starting, candidates());
        }
        let (segments, truncated) = (self.trusted.set.segments(), self.gaps.truncated);
        (self.gaps, self.lapsed) = (Gaps { truncated, ..Gaps::default() }, self.trusted.lapsed);
        let lives = |segment: &&Verified<Segment>| segment.servable(cx.now.wall + LIFE);
        let mut expired = BTreeSet::new();
        let is_servable = |segment: &Verified<Segment>| {
            if !lives(&segment) {
                self.lapsed = true;
                expired.insert((segment.first(), segment.last()));
                return false;
            }
            let verdict = cx.links.segment_verdict(cx.store.link_states(), segment, cx.now);
            self.gaps.partial |= verdict == Verdict::Unknown;
            self.gaps.reduced |= verdict == Verdict::Down;
            verdict == Verdict::Up
        };
        let servable: Vec<bool> = segments.iter().map(is_servable).collect();
        self.unsure_since = self.gaps.partial.then(|| self.unsure_since.unwrap_or(cx.now.mono));
        if before != self.trusted.set.digest() || servable != self.servable {
            let whole = segments.iter().zip(&servable).filter(|(_, servable)| **servable);
            let whole: Vec<_> = whole.map(|(segment, _)| segment.clone()).collect();
            self.set = SegmentSet::new(fitting(name.select(&whole)));
            self.for_hosts = by_two_routers(cx, name, &self.set, &whole);
            self.gaps.truncated = self.set.segments().len() < whole.len();
            self.servable = servable;
            self.suffices = is_few_downs(name) && are_apart(self.set.segments());
        }
        let had_some = self.trusted.to_replace || !segments.is_empty();
        self.owed = match self.set.segments() {
            [] => had_some || owed::any_segment(cx, name, versions.starting),
            _ => {
                self.trusted.lacks_pair
                    || owed::pair_of_cores(cx, name, segments.iter().filter(lives), expired, false)
            }
        };
    }
}

/// Whether this is a set that may suffice before all of its parts are in.
pub(super) fn is_few_downs(name: SetName) -> bool {
    name.breadth == Breadth::Few && matches!(name.kind, SetKind::Down(_))
}

fn trusted<'a>(
    cx: &Cx,
    name: SetName,
    starting: bool,
    candidates: impl Iterator<Item = &'a Verified<Segment>>,
) -> Trusted {
    // Those who ask for few are replacing superseded segments.
    let worst = if name.breadth == Breadth::Few { Standing::Good } else { Standing::Superseded };
    let (mut lapsed, mut left_out) = (false, BTreeSet::new());
    let kept = candidates.filter(|segment| {
        let standing = Standing::of(segment, &cx.trust, cx.now.wall);
        lapsed |= standing != Standing::Good;
        if worst < standing && standing != Standing::Banned {
            left_out.insert((segment.first(), segment.last()));
        }
        standing <= worst
    });
    let set = SegmentSet::new(kept.cloned().collect());
    let to_replace = !left_out.is_empty();
    let lacks_pair = owed::pair_of_cores(cx, name, set.segments(), left_out, starting);
    Trusted { set, lapsed, to_replace, lacks_pair }
}

/// Segments name links but no routers. So where all of a core's few segments from one origin come
/// in by the same router, this adds one by another.
fn by_two_routers(
    cx: &Cx,
    name: SetName,
    few: &SegmentSet,
    whole: &[Verified<Segment>],
) -> Option<SegmentSet> {
    if !(name.breadth == Breadth::Few && name.local && matches!(name.kind, SetKind::Core(_))) {
        return None;
    }
    let router = |segment: &Segment| {
        let router = cx.member.topology.router_of(segment.last_hop().ingress);
        router.map(|router| router.internal_addr)
    };
    let origins: BTreeSet<_> = few.segments().iter().map(|segment| segment.first()).collect();
    let added = origins.into_iter().filter_map(|origin| {
        let is_its = |segment: &&Verified<Segment>| segment.first() == origin;
        let used: BTreeSet<_> = few.segments().iter().filter(is_its).map(|s| router(s)).collect();
        let others = whole.iter().filter(is_its).filter(|s| !used.contains(&router(s)));
        others.min_by_key(|segment| segment.latency_us()).filter(|_| used.len() == 1)
    });
    Some(SegmentSet::new(few.segments().iter().chain(added).cloned().collect()))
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
