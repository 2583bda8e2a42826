//! One cached set: its parts, and the requests that wait for them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tessa_clock::{Mono, Wall};
use tessa_path::set::{Ask, Breadth, Fetched, Gaps, Need, PARK_FOR, SegmentSet, SetKind, SetName};
use tessa_proto::tessa::lookup::Segments;
use tessa_rpc::Peer;
use tessa_store::Shelf;
use tessa_wire::IsdAs;

use super::admission::{RETRY_WITHIN, Request};
use super::conditions::{Conditions, DETOURS_WITHIN};
use super::deadlines::{DEADLINE, sources_due};
use super::part::Part;
use super::sources::{self, Source};
use super::upstream::Upstreams;
use super::view::View;
use crate::context::Cx;
use crate::context::novelties::MAX_AGE;

/// [`MAX_AGE`] for a set that claims to hold every segment.
const MAX_AGE_OF_ALL: Duration = Duration::from_secs(60);

/// A part that is used after this long is compared with its source if that [may differ](Part::may_differ), or if it
/// is half as old as it may be. Nobody waits for that.
const RECHECK_AFTER: Duration = Duration::from_secs(30);

/// The same, if links that are down have thinned the set, or a repair or a lifted ban may bring segments back.
const RECHECK_REDUCED_AFTER: Duration = Duration::from_secs(2);

/// A part in which beaconing has segments to replace is read again for a request that comes this much later.
const RECHECK_REFILLING_AFTER: Duration = Duration::from_secs(1);

/// A part that is in doubt, and not watched, serves only the requests that arrive before it does or
/// this soon after, and the retries of those that it was read for. So does a round with a majority,
/// from its start, for sets that do not claim to be whole.
pub(super) const JUST_READ: Duration = Duration::from_millis(300);

/// This long after it came, a request is answered with the parts that there are, marked partial.
pub(super) const PARTIAL_AFTER: Duration = Duration::from_millis(700);

/// How long a set is held back when one of its links has just lost its fresh report.
const REPORT_WAIT: Duration = Duration::from_millis(400);

/// Hosts ask for whole sets when failures have taken their paths, and those may have taken the
/// nearest core too. So such a question goes to up to so many others, before patience runs out.
const HEDGES: u8 = 2;

/// For this long after a question that is to be confirmed, all for its set are.
const CONFIRMS_FOR: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Entry {
    parts: BTreeMap<Source, Part>,
    pub waiting: Vec<Request>,
    view: View,
    /// What the list of sources was made of.
    sources_of: Option<(u64, u64, Option<IsdAs>)>,
    /// Its gatherer failed or had nothing, so this replica gathers it by itself from then on.
    gathers: bool,
    /// The cores that are asked beside any core, and until when an answer is to be confirmed.
    also: Vec<IsdAs>,
    confirms_until: Mono,
    /// When the first came of the requests that were told "busy" in a row, and when the last was told.
    turned_away: Option<(Mono, Mono)>,
    pub used: Mono,
}

impl Entry {
    /// [`Request::first_try`] of one that comes `now`. Retries are told by their set, since a client
    /// may come back on another connection.
    pub fn first_try(&self, now: Mono) -> Option<Mono> {
        self.turned_away.filter(|(_, told)| now - *told <= RETRY_WITHIN).map(|(first, _)| first)
    }

    /// Its parts are older by `length`.
    pub fn on_stopped(&mut self, length: Duration) {
        for part in self.parts.values_mut() {
            part.received.backdate(length);
            part.fetched.iter_mut().for_each(|fetched| fetched.asked.backdate(length));
        }
    }

    /// Takes the requests that are to be told "busy".
    pub fn turn_away(&mut self, now: Mono, is_late: impl Fn(&Request) -> bool) -> Vec<Request> {
        let late = Vec::from_iter(self.waiting.extract_if(.., |it| is_late(it)));
        let first = late.iter().map(|it| it.first_try.unwrap_or(it.owed_from())).min();
        if let Some(first) = first {
            self.turned_away = Some((self.first_try(now).map_or(first, |it| it.min(first)), now));
        }
        late
    }

    /// Asks for the parts that the waiting requests need, and answers those that can be.
    pub fn advance(
        &mut self,
        cx: &Cx,
        name: SetName,
        conditions: &Conditions,
        upstreams: &mut Upstreams,
        mut reply: impl FnMut(&Request, Segments),
    ) {
        self.list_sources(cx, name, upstreams);
        self.parts.values_mut().for_each(|part| part.judge(cx));
        // Making a view is the costly step. It can wait while the outcome is "wait" anyway, but
        // not for a dead source, to which some question is always open.
        let is_awaited = |(&source, part): (&Source, &Part)| {
            part.open[0].is_some() && !(self.view.is_invalid() && upstreams.seems_dead(cx, source))
        };
        let asking = self.parts.iter().any(is_awaited);
        let verdict = |request| self.verdict(cx, request, conditions, upstreams);
        let is_worth_it = !asking
            || self.view.gaps.partial
            || self.waiting.iter().any(|it| verdict(it).is_some());
        if is_worth_it {
            let parts = self.parts.values().filter_map(|part| part.fetched.as_ref());
            let fetched = parts.flat_map(|fetched| fetched.set.segments());
            let candidates = || sources::on_shelf(cx, name).into_iter().chain(fetched);
            self.view.renew(cx, name, conditions, &upstreams.near, candidates);
        }
        self.ask(cx, name, conditions, upstreams);
        let mut waiting = std::mem::take(&mut self.waiting);
        waiting.retain_mut(|request| {
            let gaps = self.verdict(cx, request, conditions, upstreams).filter(|_| is_worth_it);
            let Some(gaps) = gaps else { return true };
            let is_known = request.held == self.view.set.digest()
                && (request.park == Some(gaps) || request.awaits_any() && gaps.partial);
            if is_known && cx.now.mono < request.arrived + PARK_FOR {
                request.is_parked = true;
                return true;
            }
            reply(request, self.answer(cx, request, gaps, conditions, upstreams));
            false
        });
        self.waiting = waiting;
        if self.waiting.iter().any(|request| request.is_parked) {
            self.ask(cx, name, conditions, upstreams);
        }
    }

    /// [`Request::ahead`] of the most modest client that waits for it.
    pub fn ahead(&self) -> Option<usize> {
        self.waiting.iter().map(|request| request.ahead).min()
    }

    /// The member's own part has changed.
    pub fn on_shelf_changed(&mut self) {
        self.view.invalidate();
    }

    /// `member` has answered for `source`.
    pub fn on_fetched(
        &mut self,
        cx: &Cx,
        (source, member, ask): (Source, IsdAs, &Ask),
        mut fetched: Fetched,
        conditions: &Conditions,
    ) {
        let Some(part) = self.parts.get_mut(&source) else { return };
        (part.open[usize::from(ask.park.is_some())], part.hedges) = (None, 0);
        (part.has_failed, part.asked_since) = (false, None);
        if part.has_overtaken(&fetched) {
            return;
        }
        let was_unconfirmed = std::mem::take(&mut part.unconfirmed);
        // One core's word that there is nothing is not enough.
        self.gathers |= matches!(source, Source::Gatherer(_))
            && fetched.set.segments().is_empty()
            && (!fetched.gaps.partial || fetched.gaps.reduced || conditions.is_calm(cx.now.mono))
            && !is_of_a_core(cx, ask.name);
        if let Source::AnyCore(isd) = source
            && fetched.set.segments().is_empty()
            && !is_of_a_core(cx, ask.name)
        {
            // While beaconing is at work, every core has nothing, and each would gather that anew.
            let is_explained = fetched.gaps.reduced || conditions.is_calm(cx.now.mono);
            let has_news = ask.park != Some(fetched.gaps) || ask.held.digest() != 0;
            if !fetched.gaps.partial && has_news && sources::has_other_core(cx, isd, member) {
                part.unconfirmed = !was_unconfirmed;
                // No other core has answered.
                fetched.gaps.partial = was_unconfirmed && part.not_at == Some(member);
            }
            if !fetched.gaps.partial || is_explained {
                part.not_at = Some(member);
            }
        }
        // Those who ask for few come in a crowd, and any replacement will do for them.
        part.settling = ask.name.breadth != Breadth::Few && fetched.set.is_settling(cx.now.wall);
        if part.fetched.as_ref().is_none_or(|old| old.set.digest() != fetched.set.digest()) {
            self.view.invalidate();
        }
        // A parked question would bring back at once what was not taken as it came.
        if fetched.forged + fetched.lapsed > 0 || was_unconfirmed && fetched.gaps.partial {
            part.retry_at = cx.now.mono + JUST_READ;
        }
        part.replace(fetched, cx.now.mono);
    }

    /// `source` has said that it cannot answer.
    pub fn on_unable(&mut self, source: Source) {
        self.gathers |= matches!(source, Source::Gatherer(_));
    }

    /// `source` has said that it is fetching. It answers in part by itself once that is due.
    pub fn on_at_work(&mut self, source: Source) {
        self.parts.entry(source).and_modify(|part| part.asked_since = None);
    }

    /// A question for `source` has failed.
    pub fn on_failed(&mut self, source: Source, ask: &Ask, retry_at: Mono) {
        if let Some(part) = self.parts.get_mut(&source) {
            (part.open[usize::from(ask.park.is_some())], part.retry_at) = (None, retry_at);
            part.has_failed = true;
        }
    }

    /// The size of the segments that it holds for other members.
    pub fn bytes(&self) -> usize {
        let parts = self.parts.values().filter_map(|part| part.fetched.as_ref());
        parts.flat_map(|fetched| fetched.set.segments()).map(|segment| segment.bytes().len()).sum()
    }

    /// Whether it holds segments, and none that can still be served.
    pub fn has_expired(&self, now: Wall) -> bool {
        let parts = self.parts.values().filter_map(|part| part.fetched.as_ref());
        let held = parts.flat_map(|fetched| fetched.set.segments()).chain(&self.view.whole);
        held.map(|segment| segment.expiry()).max().is_some_and(|last| last < now)
    }

    fn list_sources(&mut self, cx: &Cx, name: SetName, upstreams: &mut Upstreams) {
        let near = if sources::are_near(cx, name) { upstreams.renew_near(cx) } else { 0 };
        let gatherer = sources::gatherer(cx, name).filter(|_| !self.gathers);
        // What it has given stays good for as long as nothing more is asked of it.
        let is_asked =
            |core| self.parts.get(&Source::Gatherer(core)).is_none_or(|it| it.has_failed);
        self.gathers |= gatherer.is_some_and(|core| {
            upstreams.is_silent(Source::Gatherer(core), cx.now.mono) && is_asked(core)
        });
        let gatherer = gatherer.filter(|_| !self.gathers);
        let of = Some((cx.trust.generation(), near, gatherer));
        if self.waiting.iter().any(|request| request.confirm) {
            self.confirms_until = cx.now.mono + CONFIRMS_FOR;
        }
        let is_outdated = std::mem::replace(&mut self.sources_of, of) != of;
        let also = match sources::any_core_of(cx, name, &upstreams.near) {
            Some(isd) => sources::also(cx, isd, cx.now.mono < self.confirms_until),
            None => Vec::new(),
        };
        if is_outdated || also != self.also {
            self.also = also;
            let mut old = std::mem::take(&mut self.parts);
            let sources = match gatherer {
                Some(core) => vec![Source::Gatherer(core)],
                None => sources::of(cx, name, &upstreams.near),
            };
            let sources = sources.into_iter().chain(self.also.iter().copied().map(Source::Also));
            self.parts = sources.map(|s| (s, old.remove(&s).unwrap_or_default())).collect();
            self.view.invalidate();
        }
    }

    fn ask(&mut self, cx: &Cx, name: SetName, conditions: &Conditions, upstreams: &mut Upstreams) {
        let now = cx.now.mono;
        let sources = Vec::from_iter(self.parts.keys().copied());
        let ahead = self.ahead().unwrap_or_default();
        for source in sources {
            let Some((need, max_age, park)) =
                self.question(cx, name, source, conditions, upstreams)
            else {
                continue;
            };
            let Some(part) = self.parts.get_mut(&source) else { continue };
            let (held, gaps) = part.fetched.clone().map(|it| (it.set, it.gaps)).unwrap_or_default();
            let (name_there, avoid) = (source.name(name), Default::default());
            let is_patient = self.waiting.iter().all(Request::is_patient)
                && upstreams.may_park(cx, source, part.not_at);
            let ask = Ask {
                name: name_there,
                is_patient,
                need,
                ahead,
                max_age,
                made: now,
                verify_by: Mono::NEVER,
                held,
                park: park.then_some(if part.fetched.is_some() { gaps } else { Gaps::AWAITED }),
                avoid,
                confirm: self.waiting.iter().any(|request| request.confirm),
            };
            part.hedges += u8::from(!park && part.open[0] == Some(need));
            part.asked_of = upstreams.ask(cx, (name, source), part.not_at, ask);
            part.asked_since = part.asked_since.or((!park).then_some(now));
            part.unreachable = part.asked_of.is_none() && !park;
            part.open[usize::from(park)] = part.asked_of.map(|_| need);
        }
    }

    /// The need and the greatest age of the question that is due for a part, and whether it is parked.
    fn question(
        &self,
        cx: &Cx,
        name: SetName,
        source: Source,
        conditions: &Conditions,
        upstreams: &mut Upstreams,
    ) -> Option<(Need, Duration, bool)> {
        let now = cx.now.mono;
        let part = self.parts.get(&source).filter(|part| part.retry_at <= now)?;
        let is_new =
            |need: &Need, park: bool| part.open[usize::from(park)].is_none_or(|it| *need < it);

        let unserved = self.waiting.iter().filter(|it| !self.serves(cx, part, it, conditions));
        if let Some(need) = unserved.clone().map(|request| request.need).min() {
            // The source passes it on in its turn, so an ordinary question could well be told "busy".
            if unserved.clone().all(Request::awaits_any)
                && !source.name(name).local
                && part.fetched.as_ref().is_none_or(|it| it.set.segments().is_empty())
                && !part.unconfirmed
                && (part.is_watched() || upstreams.may_park(cx, source, part.not_at))
            {
                return (part.open == [None; 2]).then_some((need, MAX_AGE, true));
            }
            let max_age = unserved.map(|it| max_age(it) + (now - it.arrived)).min()?;
            let may_hedge = need == Need::NoPath
                && name.breadth == Breadth::All
                && part.hedges < HEDGES
                && part.asked_of.is_some_and(|core| upstreams.leave_if_slow(cx, source, core));
            return (is_new(&need, false) || may_hedge).then_some((need, max_age, false));
        }

        let fetched = part.fetched.as_ref().filter(|_| part.open[0].is_none())?;
        let reduced = self.view.gaps.reduced || fetched.gaps.reduced;
        let parking = self.waiting.iter().filter(|request| request.is_parked);
        if let Some(need) = parking.map(|request| request.need).min() {
            // Time alone ends the wait for a detour, and only a new reading shows that none came.
            let calm_from = conditions.calm_from(reduced);
            if now - part.age_at(now) < calm_from && calm_from <= now - JUST_READ {
                let is_just_asked = now - fetched.asked < JUST_READ;
                return (!is_just_asked).then_some((need, now - calm_from, false));
            }
            return is_new(&need, true).then_some((need, MAX_AGE, true));
        }

        let read_at = cx.now.wall - part.age_at(now);
        let is_outdated = cx.trust.last_lifting().is_some_and(|at| read_at < at + DETOURS_WITHIN);
        // Links' changes, and the detours that follow them, matter only to a part that lacks something.
        let follows_links = (self.view.thinned || fetched.gaps.reduced)
            && now - part.age_at(now) < conditions.calm_from(true);
        let is_urgent = follows_links || is_outdated;
        let after = if is_urgent { RECHECK_REDUCED_AFTER } else { RECHECK_AFTER };
        let is_due = now - fetched.asked >= after
            && !part.is_watched()
            && (is_urgent
                || 2 * part.age_at(now) >= oldest(name)
                || part.may_differ(cx, name.kind));
        (is_due && upstreams.may_recheck(now)).then_some((Need::Refresh, after, false))
    }

    /// What an answer to this request would lack, or `None` if it must wait.
    fn verdict(
        &self,
        cx: &Cx,
        request: &Request,
        conditions: &Conditions,
        upstreams: &Upstreams,
    ) -> Option<Gaps> {
        let (mut gaps, uses_shelf) = (self.view.gaps, sources::uses_shelf(cx, request.name));
        if uses_shelf {
            gaps.partial |=
                conditions.synced_for(request).or(conditions.is_alone.then_some(true))?;
        }
        // Even an empty part is worth having: the asker may need no segment of this set.
        let can_do_without = uses_shelf
            || !self.view.set.segments().is_empty()
            || self.parts.values().any(|part| self.serves(cx, part, request, conditions));
        let overdue = cx.now.mono - request.arrived >= PARTIAL_AFTER;
        // A missing report is usually just late, and a partial answer would be asked for again.
        if !overdue && self.view.unsure_since.is_some_and(|since| cx.now.mono - since < REPORT_WAIT)
        {
            return None;
        }
        if let SetKind::Origin(origin) = request.name.kind
            && let Some(&(count, until)) = cx.filling.get(&origin)
            && cx.now.mono < until
            && cx.store.starting_at(Shelf::Core, origin).count() < count
        {
            return None;
        }
        for (&source, part) in &self.parts {
            gaps |= part.fetched.as_ref().map(|fetched| fetched.gaps).unwrap_or_default();
            if !self.serves(cx, part, request, conditions) {
                // Its source has answered, and the delay is this replica's own.
                if upstreams.verifying.contains(&(request.name, source)) {
                    return None;
                }
                // A source may take `PARTIAL_AFTER` itself, so only past its deadline is it overdue.
                let asked = request.first_try.zip(part.asked_since).map(|(a, b)| a.max(b));
                let overdue = sources_due(request) <= cx.now.mono
                    || asked.is_some_and(|at| cx.now.mono - at >= DEADLINE);
                let hopeless = overdue || upstreams.is_silent(source, cx.now.mono);
                if !(part.unreachable || can_do_without && hopeless || part.unconfirmed && overdue)
                {
                    return None;
                }
                gaps.partial = true;
            }
        }
        gaps.truncated |= sources::are_near(cx, request.name) && upstreams.near.leaves_some_out();
        gaps.truncated |= cx.can_keep_more && matches!(request.name.kind, SetKind::Core(_));
        let then = if request.is_parked { cx.now.mono } else { request.arrived };
        let read_at = then - self.age_at(cx, request, conditions, then);
        gaps.detouring |=
            read_at < conditions.calm_from(gaps.reduced) || gaps.reduced && self.view.lapsed;
        gaps.partial |= self.view.owed && !(gaps.reduced && self.view.set.segments().is_empty());
        Some(gaps)
    }

    /// Whether a part is recent enough for a request.
    fn serves(&self, cx: &Cx, part: &Part, request: &Request, conditions: &Conditions) -> bool {
        let Some(fetched) = part.fetched.as_ref().filter(|_| !part.unconfirmed) else {
            return false;
        };
        let empty = self.view.set.segments().is_empty() && !is_of_a_core(cx, request.name);
        // A host that takes any age sees the gap, and asks again. A stock client, which asks for all, does not.
        let restorable = fetched.gaps.reduced
            && fetched.asked < conditions.links_changed
            && max_age(request) < MAX_AGE;
        let has_any = request.awaits_any() && !self.view.set.segments().is_empty();
        let doubtful = !has_any && (empty || restorable || part.is_doubtful() || self.view.expired);
        // Any replacement will do for those who ask for few.
        let may_have_grown = fetched.gaps.refilling
            && request.name.breadth > Breadth::Few
            && request.arrived - part.received > RECHECK_REFILLING_AFTER;
        part.age_at(request.arrived) <= max_age(request)
            && (!may_have_grown || part.is_watched())
            && (!doubtful || part.is_watched() || request.follows(part.received))
    }

    /// That of the oldest part, or of the round with a majority that the request rests on.
    fn age_at(&self, cx: &Cx, request: &Request, conditions: &Conditions, then: Mono) -> Duration {
        let rests_on_it =
            sources::uses_shelf(cx, request.name) && conditions.synced_for(request).is_some();
        let round = conditions.synced.filter(|_| rests_on_it);
        let round = round.map(|(began, _)| request.arrived - began);
        self.parts.values().map(|part| part.age_at(then)).chain(round).max().unwrap_or_default()
    }

    fn answer(
        &self,
        cx: &Cx,
        request: &Request,
        mut gaps: Gaps,
        conditions: &Conditions,
        upstreams: &Upstreams,
    ) -> Segments {
        let mut set = self.view.set.clone();
        if !request.avoid.is_empty() {
            let approaches = &upstreams.near.approaches;
            set =
                SegmentSet::new(request.name.select(&self.view.whole, approaches, &request.avoid));
            gaps.truncated = true;
        }
        let unchanged = request.held == set.digest();
        let segments = if unchanged { &[] } else { set.segments() };
        let then = if request.is_parked { cx.now.mono } else { request.arrived };
        let millis = |time: Duration| u32::try_from(time.as_millis()).unwrap_or(u32::MAX);
        let is_host = matches!(request.client, Peer::Host(_));
        let fetched = self.parts.values().filter_map(|part| part.fetched.as_ref());
        let stranded = fetched.flat_map(|it| &it.stranded).chain(&self.view.stranded);
        Segments {
            stranded: BTreeSet::from_iter(stranded).into_iter().map(|it| it.0).collect(),
            segments: segments.iter().map(|segment| segment.bytes().clone()).collect(),
            unchanged,
            gaps: gaps.bits(),
            parked_ms: millis(then - request.arrived),
            age_ms: millis(self.age_at(cx, request, conditions, then)),
            silent: self.view.silent.iter().filter(|_| is_host).map(|it| it.0).collect(),
            held_up: self.view.held_up || self.parts.values().any(|it| it.is_held_up(cx.now.mono)),
        }
    }
}

/// A core has no down segments; any other empty set may be about to fill.
fn is_of_a_core(cx: &Cx, name: SetName) -> bool {
    matches!(name.kind, SetKind::Down(dst) if cx.trust.cores(dst.isd(), cx.now.wall).contains(&dst))
}

fn max_age(request: &Request) -> Duration {
    request.max_age.min(oldest(request.name))
}

fn oldest(name: SetName) -> Duration {
    if name.breadth == Breadth::All { MAX_AGE_OF_ALL } else { MAX_AGE }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::trust::tests::Bench;

    #[test]
    fn an_overtaken_answer_ends_no_doubt_about_the_one_that_is_kept() {
        let bench = Bench::new();
        let (cx, source, mut entry) = (bench.replica.cx(), Source::AnyCore(1), Entry::default());
        let part = entry.parts.entry(source).or_default();
        part.fetched = Some(Fetched { asked: cx.now.mono, ..Fetched::default() });
        (part.unconfirmed, part.settling) = (true, true);
        let ask = Ask {
            name: SetName { kind: SetKind::Core(2), breadth: Breadth::Usual, local: false },
            need: Need::NoPath,
            ahead: 0,
            max_age: MAX_AGE,
            made: cx.now.mono - JUST_READ,
            verify_by: Mono::NEVER,
            held: SegmentSet::default(),
            park: None,
            is_patient: false,
            avoid: Default::default(),
            confirm: false,
        };
        let earlier = Fetched { asked: ask.made, ..Fetched::default() };
        entry.on_fetched(cx, (source, IsdAs::new(1, 1), &ask), earlier, &Conditions::default());
        assert!(entry.parts[&source].unconfirmed && entry.parts[&source].settling);
    }
}
