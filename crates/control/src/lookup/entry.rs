//! One cached set: its parts, their ages, and the requests that wait for them.

use std::collections::BTreeMap;
use std::time::Duration;

use tessa_clock::Mono;
use tessa_path::set::{Breadth, Fetched, Gaps, SegmentSet, SetKind, SetName};
use tessa_proto::tessa::lookup::Segments;
use tessa_rpc::Peer;
use tessa_wire::IsdAs;

use super::admission::Request;
use super::owed;
use super::sources::{self, Source};
use super::upstream::{Ask, Upstreams};
use super::view::{Versions, View, is_few_downs};
use crate::replica::Cx;

/// The oldest that a served part may be, counted from its source through every cache. Age can
/// only hide newer segments: expiry, trust and links are judged at each answer.
const MAX_AGE: Duration = Duration::from_secs(3_600);

/// The same for a set that claims to hold every segment.
const MAX_AGE_OF_ALL: Duration = Duration::from_secs(60);

/// A part that is used after this long is compared with its source, without making anybody wait,
/// as far as the budget for that goes.
const RECHECK_AFTER: Duration = Duration::from_secs(30);

/// The same, while a link that is down keeps segments out of the set, or a lifted ban may have.
const RECHECK_REDUCED_AFTER: Duration = Duration::from_secs(2);

/// A part that is in doubt serves only the requests that arrive within this time of asking for it.
const DOUBTFUL_FOR: Duration = Duration::from_millis(300);

/// After this long, a request is answered with the parts that there are, marked partial.
const PARTIAL_AFTER: Duration = Duration::from_millis(800);

/// How long a set is held back when one of its links has just lost its fresh report.
const REPORT_WAIT: Duration = Duration::from_millis(400);

/// Hosts ask for wide sets when failures have taken their paths, and those may have taken the
/// nearest core too. So such a question goes to up to so many others, before patience runs out.
const HEDGES: u8 = 2;

#[derive(Default)]
pub(super) struct Entry {
    parts: BTreeMap<Source, Part>,
    pub waiting: Vec<Request>,
    view: View,
    /// Of the trust store, when the sources were listed.
    generation: Option<u64>,
    pub used: Mono,
}

#[derive(Default)]
struct Part {
    fetched: Fetched,
    /// When the question was made that `fetched` answers.
    asked: Option<Mono>,
    settling: bool,
    asking: bool,
    /// The last question failed; the next may follow then.
    retry_at: Option<Mono>,
    /// There was nobody to ask.
    unreachable: bool,
    /// The core that last had nothing, and could not tell why. It may be parted from the others.
    not_at: Option<IsdAs>,
}

/// What an entry needs to know of the replica's other affairs.
#[derive(Clone, Copy, Default)]
pub(super) struct Conditions {
    /// How often the shelves and the link states have changed.
    pub shelf_changes: u64,
    pub link_changes: u64,
    /// Until then, the replica may not have heard of everybody.
    pub starting_until: Mono,
    /// When a link state last changed.
    pub links_changed: Mono,
    /// Until then, segments are being replaced because keys were.
    pub rekeyed_by: Mono,
    /// When the last completed round with a majority began, and whether a replica was missing.
    pub synced: Option<(Mono, bool)>,
}

impl Entry {
    /// Asks for the parts that the waiting requests need, and answers those that can be.
    pub fn advance(
        &mut self,
        cx: &Cx,
        name: SetName,
        conditions: Conditions,
        upstreams: &mut Upstreams,
        mut reply: impl FnMut(Request, Segments),
    ) {
        let shelves = if sources::uses_shelf(cx, name) { conditions.shelf_changes } else { 0 };
        let versions = Versions {
            trust: cx.trust.generation(),
            shelves,
            links: conditions.link_changes,
            starting: cx.now.mono < conditions.starting_until,
        };
        // Making a view is the costly step. It can wait while the outcome is "wait" anyway.
        let asking = self.parts.values().any(|part| part.asking);
        let verdict = |request| self.verdict(cx, request, conditions, upstreams);
        if !asking
            || is_few_downs(name)
            || self.view.gaps.partial
            || self.waiting.iter().any(|request| verdict(request).is_some())
        {
            self.renew(cx, name, versions, upstreams);
        }
        self.ask(cx, name, conditions, upstreams);
        let mut waiting = std::mem::take(&mut self.waiting);
        waiting.retain(|request| {
            let current = self.view.is_current(versions, cx.now.mono);
            let gaps = self.verdict(cx, request, conditions, upstreams).filter(|_| current);
            gaps.map(|gaps| reply(*request, self.answer(request, gaps))).is_none()
        });
        self.waiting = waiting;
    }

    /// Whether an answer from this source could add anything that is wanted.
    pub fn has_use_for(&self, source: Source) -> bool {
        !(self.view.suffices && self.held(source).segments().is_empty())
    }

    /// What is held of a source's part.
    pub fn held(&self, source: Source) -> SegmentSet {
        self.parts.get(&source).map(|part| part.fetched.set.clone()).unwrap_or_default()
    }

    pub fn on_fetched(
        &mut self,
        cx: &Cx,
        (member, ask): (IsdAs, Ask),
        mut fetched: Fetched,
        conditions: Conditions,
    ) {
        let Some(part) = self.parts.get_mut(&ask.source) else { return };
        // An older set comes marked partial, and asking again at once would not make it newer.
        fetched.age = fetched.age.min(ask.max_age);
        // Those who ask for few come in a crowd, and any replacement will do for them.
        let settling = ask.name.breadth != Breadth::Few && fetched.set.is_settling(cx.now.wall);
        // While beaconing is at work, every core has nothing, and each would gather that anew.
        let is_calm = cx.now.mono >= conditions.starting_until.max(conditions.rekeyed_by);
        let has_nothing = fetched.set.segments().is_empty() && (fetched.gaps.reduced || is_calm);
        let not_at = has_nothing.then_some(member).or(part.not_at).filter(|_| fetched.gaps.partial);
        *part = Part { fetched, asked: Some(ask.made), settling, not_at, ..Part::default() };
        self.view.invalidate();
    }

    pub fn on_failed(&mut self, source: Source, retry_at: Mono) {
        if let Some(part) = self.parts.get_mut(&source) {
            (part.asking, part.retry_at) = (false, Some(retry_at));
        }
    }

    /// The size of the segments that it holds for other members.
    pub fn bytes(&self) -> usize {
        let segments = self.parts.values().flat_map(|part| part.fetched.set.segments());
        segments.map(|segment| segment.bytes().len()).sum()
    }

    fn renew(&mut self, cx: &Cx, name: SetName, versions: Versions, upstreams: &Upstreams) {
        let is_silent = |source| upstreams.is_silent(source, cx.now.mono);
        let needs_others = sources::are_chosen(cx, name)
            && (self.parts.is_empty() || self.parts.keys().copied().any(is_silent));
        if self.generation.replace(versions.trust) != Some(versions.trust) || needs_others {
            let mut old = std::mem::take(&mut self.parts);
            let sources = sources::of(cx, name, is_silent).into_iter();
            self.parts = sources.map(|s| (s, old.remove(&s).unwrap_or_default())).collect();
            if !old.is_empty() {
                self.view.invalidate();
            }
        }
        if !self.view.is_current(versions, cx.now.mono) {
            let fetched = self.parts.values().flat_map(|part| part.fetched.set.segments());
            let candidates = || sources::on_shelf(cx, name).into_iter().chain(fetched);
            self.view.renew(cx, name, versions, candidates);
        }
    }

    fn ask(&mut self, cx: &Cx, name: SetName, conditions: Conditions, upstreams: &mut Upstreams) {
        let now = cx.now.mono;
        let mut asks = Vec::new();
        for (&source, part) in &self.parts {
            if part.asking || part.retry_at.is_some_and(|at| now < at) {
                continue;
            }
            let unserved = self.waiting.iter().filter(|r| !self.serves(cx, part, r, conditions));
            let needed = unserved.map(|r| max_age(r) + (now - r.arrived)).min();
            let reduced = self.view.gaps.reduced || part.fetched.gaps.reduced;
            let read_at = cx.now.wall - part.age_at(now);
            let is_outdated =
                cx.trust.last_lifting().is_some_and(|at| read_at < at + owed::DETOURS_WITHIN);
            let after = if reduced || is_outdated { RECHECK_REDUCED_AFTER } else { RECHECK_AFTER };
            let due = part.asked.is_some_and(|at| now - at >= after);
            let recheck = || (due && upstreams.may_recheck(now)).then_some(after);
            if let Some(max_age) = needed.or_else(recheck) {
                let is_urgent = needed.is_some()
                    && name.breadth > Breadth::Usual
                    && matches!(source, Source::AnyCore(_));
                asks.push(Ask {
                    name,
                    source,
                    held: part.fetched.set.digest(),
                    max_age,
                    made: now,
                    hedges: if is_urgent { HEDGES } else { 0 },
                    not_at: part.not_at,
                });
            }
        }
        for ask in asks {
            let asking = upstreams.ask(cx, ask);
            if let Some(part) = self.parts.get_mut(&ask.source) {
                (part.asking, part.unreachable) = (asking, !asking);
            }
        }
    }

    /// What an answer to this request would lack, or `None` if it must wait.
    fn verdict(
        &self,
        cx: &Cx,
        request: &Request,
        conditions: Conditions,
        upstreams: &Upstreams,
    ) -> Option<Gaps> {
        let (mut gaps, uses_shelf) = (self.view.gaps, sources::uses_shelf(cx, request.name));
        if uses_shelf {
            let (_, partial) = conditions.synced.filter(|(began, _)| *began >= request.arrived)?;
            gaps.partial |= partial;
        }
        let can_do_without = uses_shelf || !self.view.set.segments().is_empty();
        let overdue = cx.now.mono - request.arrived >= PARTIAL_AFTER;
        // A missing report is usually just late, and a partial answer would be asked for again.
        if !overdue && self.view.unsure_since.is_some_and(|since| cx.now.mono - since < REPORT_WAIT)
        {
            return None;
        }
        for (&source, part) in &self.parts {
            gaps |= part.fetched.gaps;
            if !self.serves(cx, part, request, conditions) {
                let hopeless = overdue || upstreams.is_silent(source, cx.now.mono);
                if !(part.unreachable || can_do_without && hopeless) {
                    return None;
                }
                gaps.partial = true;
            }
        }
        // What is left out then is left out by choice.
        gaps.partial &= !self.view.suffices;
        gaps.truncated |= self.view.suffices;
        let read_at = request.arrived - self.age_at(request.arrived);
        gaps.detouring |= read_at < conditions.rekeyed_by
            || gaps.reduced
                && (self.view.lapsed || read_at < conditions.links_changed + owed::DETOURS_WITHIN);
        gaps.partial |= self.view.owed && !(gaps.reduced && self.view.set.segments().is_empty());
        Some(gaps)
    }

    /// Whether a part is recent enough for a request.
    fn serves(&self, cx: &Cx, part: &Part, request: &Request, conditions: Conditions) -> bool {
        if self.view.suffices {
            return part.fetched.set.segments().is_empty()
                || part.age_at(request.arrived) <= max_age(request);
        }
        let Some(asked) = part.asked else { return false };
        // A core has no down segments; any other empty set may be about to fill.
        let is_core = |dst: IsdAs| cx.trust.cores(dst.isd(), cx.now.wall).contains(&dst);
        let empty = self.view.set.segments().is_empty()
            && !matches!(request.name.kind, SetKind::Down(dst) if is_core(dst));
        // An asker that takes any age does not wait for the segments of a link that is up again.
        let restorable = part.fetched.gaps.reduced
            && asked < conditions.links_changed
            && request.max_age < MAX_AGE;
        let doubtful =
            empty || restorable || part.settling || part.fetched.gaps.partial || self.view.lapsed;
        part.age_at(request.arrived) <= max_age(request)
            && !(doubtful && request.arrived - asked > DOUBTFUL_FOR)
    }

    /// That of the oldest part which an answer rests on.
    fn age_at(&self, then: Mono) -> Duration {
        let counts = |part: &&Part| !(self.view.suffices && part.fetched.set.segments().is_empty());
        self.parts.values().filter(counts).map(|part| part.age_at(then)).max().unwrap_or_default()
    }

    fn answer(&self, request: &Request, gaps: Gaps) -> Segments {
        let set = self.view.for_hosts.as_ref().filter(|_| matches!(request.client, Peer::Host(_)));
        let set = set.unwrap_or(&self.view.set);
        let unchanged = request.held == set.digest();
        let segments = if unchanged { &[] } else { set.segments() };
        Segments {
            segments: segments.iter().map(|segment| segment.bytes().clone()).collect(),
            unchanged,
            partial: gaps.partial || request.narrowed,
            truncated: gaps.truncated || request.narrowed,
            reduced: gaps.reduced,
            detouring: gaps.detouring,
            age_ms: u32::try_from(self.age_at(request.arrived).as_millis()).unwrap_or(u32::MAX),
        }
    }
}

fn max_age(request: &Request) -> Duration {
    request.max_age.min(if request.name.breadth == Breadth::All { MAX_AGE_OF_ALL } else { MAX_AGE })
}

impl Part {
    /// How long before `then` its segments were read at their source; zero if after.
    fn age_at(&self, then: Mono) -> Duration {
        self.asked.map_or(Duration::ZERO, |asked| then + self.fetched.age - asked)
    }
}
