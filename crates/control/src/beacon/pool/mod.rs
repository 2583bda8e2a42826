//! The routes that compete with one another, and which of them this member keeps.
//!
//! A core has a pool for each origin. Any other member has one for all its up segments.
//!
//! A pool does not know why a segment is missing. A start, new keys, a ban and a cut all leave it
//! with fewer good ones than it has chosen, and the need for each of the others follows from what
//! it would add to those.
//!
//! A saved segment stays until it expires or is revoked. So one that is left out of a choice is only
//! **retired**: it is not renewed. Where those leave no [`room`], new routes wait.

mod plan;
mod room;

use std::cmp::{Ordering, Reverse};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tessa_clock::{MAX_SKEW, Mono, Wall};
use tessa_path::set::Need;
use tessa_path::{Segment, SegmentId, Verified};
use tessa_wire::IfId;

use self::room::Room;
use super::entry::{Entry, Job, REPLACE_GAP, Standing, Urgency};
use super::held::Held;
use super::local::{Local, wake_for};
use super::parts::Cover;
use super::route::{Itinerary, Terms};
use super::select::{Candidate, select};
use super::share::ENOUGH;
use crate::context::Cx;

/// The most segments that a pool renews, those that wait for a link or a key included.
pub(crate) const MAX_HELD: usize = 64;

/// How long changes settle before the pool is chosen anew, by the need for that. Offers of one
/// origin come in over several round trips, and each early choice has signatures made in vain.
const SETTLE_MS: [u64; Need::ALL.len()] = [10, 50, 250, 1_000];

/// An offer that was not honoured is ignored for this long.
const PENALTY: Duration = Duration::from_secs(3);

/// Choosing among so many routes costs as much as a signature check.
const ROUTES_PER_CHECK: usize = 256;

pub(super) struct Pool {
    /// By the ID that the terminated segment has or would have.
    entries: BTreeMap<SegmentId, Entry>,
    /// How many it keeps.
    share: usize,
    /// The most important first.
    chosen: Vec<SegmentId>,
    /// That of the last choice.
    cover: Cover,
    /// Held, and unusable for now.
    parked: Vec<SegmentId>,
    /// Held, left out of the last choice, and still good.
    retired: Vec<SegmentId>,
    /// When to see whether they still are.
    retired_due: Mono,
    /// Held, left out of the last choice, and to be withdrawn: expired, void, behind a dead link, or under a key that has ended or been replaced.
    displaced: Vec<SegmentId>,
    /// Whether the last choice passed over a route for want of room.
    is_full: bool,
    /// What the choice still lacks, by need and in its order.
    pub tasks: [Vec<Task>; Need::ALL.len()],
    /// Whether link states or trust have changed since its last review.
    has_news: bool,
    /// Whether the last choice passed over a route for its dead link or its lack of trust.
    hindered: bool,
    /// Whether it holds a segment that a chain yet to come could make trusted.
    lacks_trust: bool,
    /// Since when it has held a chosen segment under a superseded key.
    superseded_at: Option<Mono>,
    /// Until then it makes do with its spares.
    refill_at: Mono,
    /// Whether it would take any way round that is offered under new keys.
    lacks_spare: bool,
    /// The routes that have been offered since it last found none, unless more than that has changed.
    offered_since: Option<BTreeSet<SegmentId>>,
    /// When the choice is next undermined: a kept segment goes stale.
    stale_at: Wall,
    /// When an offer that failed may be tried again.
    retry_at: Mono,
    /// When to choose anew, by the need for it.
    select_at: [Mono; Need::ALL.len()],
    review_at: Mono,
}

/// A chosen route with a [`Job`] that may be done now.
#[derive(Clone, Copy)]
pub(super) struct Task {
    /// Its place in the choice.
    pub rank: usize,
    pub ingress: IfId,
    pub id: SegmentId,
}

impl Pool {
    pub fn new(share: usize) -> Pool {
        Pool {
            entries: BTreeMap::new(),
            share,
            chosen: Vec::new(),
            cover: Cover::default(),
            parked: Vec::new(),
            retired: Vec::new(),
            retired_due: Mono::NEVER,
            displaced: Vec::new(),
            is_full: false,
            tasks: Default::default(),
            has_news: false,
            hindered: false,
            lacks_trust: false,
            superseded_at: None,
            refill_at: Mono(0),
            lacks_spare: false,
            offered_since: None,
            stale_at: Wall::NEVER,
            retry_at: Mono::NEVER,
            select_at: [Mono::NEVER; Need::ALL.len()],
            review_at: Mono::NEVER,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn due_at(&self) -> Mono {
        let news_at = if self.has_news { Mono(0) } else { Mono::NEVER };
        self.select_at
            .into_iter()
            .fold(self.review_at.min(self.retry_at).min(self.retired_due).min(news_at), Mono::min)
    }

    /// The present offer for a route.
    pub fn offer(&self, id: SegmentId) -> Option<Terms> {
        self.entries.get(&id)?.offer
    }

    /// Whether it has segments under superseded keys yet to replace.
    pub fn has_old_keys(&self) -> bool {
        self.superseded_at.is_some()
    }

    pub fn holds(&self, id: SegmentId) -> bool {
        self.entries.get(&id).is_some_and(|entry| entry.held.is_some())
    }

    pub fn is_chosen(&self, id: SegmentId) -> bool {
        self.chosen.contains(&id)
    }

    pub fn set_share(&mut self, cx: &Cx, share: usize) {
        match std::mem::replace(&mut self.share, share).cmp(&share) {
            // A lookup is waiting, and no offers need settle.
            Ordering::Less => self.select_at[Need::TooFew as usize] = cx.now.mono,
            Ordering::Equal => {}
            Ordering::Greater => self.select_for(cx, Need::TooFew),
        }
    }

    /// A neighbour offers a route, whose ID is `id`.
    pub fn on_offer(
        &mut self,
        cx: &Cx,
        local: &Local,
        id: SegmentId,
        route: Itinerary,
        terms: Terms,
    ) {
        let adds = self.cover.need_of(&route, terms.latency_us);
        let entry = self.entries.entry(id).or_insert_with(|| Entry::new(route.clone()));
        let was_current = entry.terms().any(|terms| cx.now.wall < terms.stale_at);
        let is_same = entry.latency_us() == terms.latency_us && entry.route == route;
        if !entry.failed {
            entry.not_before = entry.fetch_at(cx, id, &terms);
        }
        // The last offer may have been overtaken by news of a key.
        let was_old = entry.has_old_offer(local);
        entry.failed &= !was_old;
        let was_passed_over = self.hindered && was_old && entry.held.is_none();
        (entry.route, entry.offer, entry.is_void_above) = (route, Some(terms), false);
        // A mere refresh changes nothing that the choice depends on.
        if !was_current || !is_same || was_passed_over || self.parked.contains(&id) {
            let is_full = self.chosen.len() >= self.share;
            self.select_for(cx, if adds == Need::TooFew && is_full { Need::Refresh } else { adds });
        }
        self.offered_since.iter_mut().for_each(|since| _ = since.insert(id));
        if self.lacks_spare || self.is_chosen(id) {
            self.review_at = cx.now.mono;
        }
    }

    /// A route is no longer offered. A segment that we hold of it is good until it expires.
    pub fn on_offer_ended(&mut self, cx: &Cx, id: SegmentId) {
        if let Some(entry) = self.entries.get_mut(&id) {
            entry.offer = None;
            if !entry.is_good(cx) || entry.is_obsolete(cx) {
                self.on_lost(cx, id);
            }
        }
    }

    /// The neighbour on `ingress` has withdrawn these segments of its own as void.
    pub fn on_void(&mut self, cx: &Cx, ingress: IfId, ids: &BTreeSet<SegmentId>) {
        let mut has_news = false;
        for entry in self.entries.values_mut().filter(|entry| entry.ingress() == ingress) {
            if entry.offer.is_none() && ids.contains(&entry.route.id_above()) {
                has_news |= !std::mem::replace(&mut entry.is_void_above, true);
            }
        }
        if has_news {
            self.select_for(cx, Need::NoSpare);
        }
    }

    /// The routes that are offered on `ingress`.
    pub fn offered_on(&self, ingress: IfId) -> Vec<SegmentId> {
        let offered = |entry: &Entry| entry.offer.is_some() && entry.ingress() == ingress;
        self.entries.iter().filter(|(_, entry)| offered(entry)).map(|(&id, _)| id).collect()
    }

    /// The store now holds `segment` under `id`, or nothing.
    pub fn on_stored(&mut self, cx: &Cx, id: SegmentId, segment: Option<&Verified<Segment>>) {
        let Some((segment, terms)) = segment.and_then(|s| Some((s, Terms::of_held(s)?))) else {
            if let Some(entry) = self.entries.get_mut(&id) {
                entry.held = None;
                self.on_lost(cx, id);
            }
            return;
        };
        let entry = self.entries.entry(id).or_insert_with(|| Entry::new(Itinerary::of(segment)));
        if entry.held.as_ref().is_some_and(|held| held.segment == *segment) {
            return;
        }
        // What was signed counts, not what was offered.
        entry.route = Itinerary::of(segment);
        entry.held = Some(Box::new(Held::new(segment.clone(), terms, cx.now.mono)));
        (entry.failed, entry.not_before) = (false, cx.now.mono + REPLACE_GAP);
        entry.urgency = Urgency::None;
        let adds = self.cover.need_of(&entry.route, terms.latency_us);
        self.review_at = cx.now.mono;
        if !self.is_chosen(id) {
            self.select_for(cx, adds);
        }
    }

    /// A member downstream needs this segment replaced.
    pub fn on_needed(&mut self, cx: &Cx, id: SegmentId) {
        if let Some(entry) = self.entries.get_mut(&id).filter(|entry| entry.has_old_key(cx)) {
            entry.urgency = entry.urgency.max(Urgency::Needed);
            self.review_at = cx.now.mono;
        }
    }

    /// A host is short of paths, so enough of its segments are replaced ahead of the refill. Those over a dead
    /// link do not count, nor those that the neighbour was asked for in vain.
    pub fn on_wished(&mut self, cx: &Cx) {
        let is_overdue =
            |it: &Entry| matches!(it.urgency, Urgency::PassedOn(at) if at + PENALTY <= cx.now.mono);
        let counts = |id: &SegmentId| {
            self.entries.get(id).is_some_and(|it| !it.is_blocked(cx) && !is_overdue(it))
        };
        let first = Vec::from_iter(self.chosen.iter().copied().filter(counts).take(ENOUGH));
        first.into_iter().for_each(|id| self.on_needed(cx, id));
    }

    /// The [`Job`] for a route came to nothing.
    pub fn on_failed(&mut self, cx: &Cx, id: SegmentId) {
        if let Some(entry) = self.entries.get_mut(&id) {
            (entry.failed, entry.not_before) = (true, cx.now.mono + PENALTY);
            self.retry_at = self.retry_at.min(entry.not_before);
            self.on_lost(cx, id);
        }
    }

    /// The connection on `ingress` has come or gone.
    pub fn on_upstream_changed(&mut self, cx: &Cx, local: &Local, ingress: IfId) {
        self.offered_since = None;
        // Only an offer needs the connection.
        let offered = |entry: &Entry| entry.ingress() == ingress && entry.offer.is_some();
        if self.kept().any(offered) {
            self.review_at = cx.now.mono;
            self.reconsider(cx, |entry| entry.standing(cx, local) == Standing::Hindered);
        } else if self.hindered {
            self.reconsider(cx, |entry| entry.is_blocked(cx));
        }
    }

    pub fn on_conditions_changed(&mut self, keys_changed: bool) {
        (self.has_news, self.offered_since) = (true, None);
        self.lacks_trust |= keys_changed;
    }

    /// Cheap unless trust is in question, since every member hears of every link's changes.
    fn take_news(&mut self, cx: &Cx, local: &Local) {
        if self.kept().any(|entry| entry.is_obsolete(cx)) {
            self.select_for(cx, Need::NoSpare);
        }
        if self.lacks_trust || self.tasks.iter().any(|tasks| !tasks.is_empty()) {
            self.review_at = cx.now.mono;
        }
        if self.lacks_trust {
            let lacks_chain = |entry: &Entry| entry.held.iter().any(|held| held.lacks_chain(cx));
            let lacks_trust = self.kept().any(lacks_chain);
            self.lacks_trust = lacks_trust;
            self.reconsider(cx, |entry| entry.standing(cx, local) == Standing::Hindered);
        } else {
            self.reconsider(cx, |entry| entry.is_blocked(cx));
        }
    }

    /// The choice stands unless what is usable of it is too little or has a new weak point, some
    /// of it will never return, or it was made around something that may have passed.
    fn reconsider(&mut self, cx: &Cx, is_hindered: impl Fn(&Entry) -> bool) {
        let mut chosen = self.chosen.iter().filter_map(|id| self.entries.get(id));
        let usable: Vec<_> = chosen.clone().filter(|entry| !is_hindered(entry)).collect();
        if usable.len() == self.chosen.len() && !self.hindered {
            return;
        }
        let need = if usable.is_empty() {
            Need::NoPath
        } else if cover_of(usable.iter().copied()).weak_points() > self.cover.weak_points() {
            Need::NoSpare
        } else if usable.len() < self.chosen.len().min(self.floor())
            || chosen.any(|entry| entry.awaits_upstream(cx) && is_hindered(entry))
        {
            Need::TooFew
        } else if self.hindered {
            if usable.len() < self.floor() { Need::NoSpare } else { Need::Refresh }
        } else {
            return;
        };
        self.select_for(cx, need);
    }

    pub fn select_for(&mut self, cx: &Cx, need: Need) {
        // Up to half as long again, so that not all pools and members choose at one moment.
        let draw = self.entries.keys().next().map_or(0, |id| id.0[1]);
        let settle =
            Duration::from_millis(SETTLE_MS[need as usize]) * (512 + u32::from(draw)) / 512;
        let not_before = if need > Need::NoSpare { self.refill_at } else { Mono(0) };
        let at = &mut self.select_at[need as usize];
        *at = (*at).min(not_before.max(cx.now.mono + settle));
    }

    /// Chooses anew if that is due, and works out the [`Pool::tasks`].
    /// `is_asked` tells which routes are on their way. Returns about how many routes it has judged.
    pub fn review(
        &mut self,
        cx: &mut Cx,
        local: &Local,
        refill_after: Duration,
        is_asked: impl Fn(IfId, SegmentId) -> bool,
    ) -> usize {
        let (now, mut judged) = (cx.now, self.chosen.len());
        if std::mem::take(&mut self.has_news) {
            self.take_news(cx, local);
            self.retired_due = Mono(0);
        }
        let went_stale = |entry: &Entry| (self.stale_at..=now.wall).contains(&entry.stale_at());
        if self.retry_at <= now.mono || self.stale_at <= now.wall && self.kept().any(went_stale) {
            (self.retry_at, self.review_at) = (Mono::NEVER, now.mono);
            self.select_for(cx, self.need_of_any(cx));
        }
        if self.select_at.iter().any(|&at| at <= now.mono) {
            cx.work.spend(self.entries.len() / ROUTES_PER_CHECK, now.mono);
            self.select(cx, local, &is_asked);
            judged += self.entries.len();
            self.review_at = now.mono;
        }
        if self.review_at <= now.mono {
            let has_seen_all = self.offered_since.is_some();
            let next_turn = self.follow_graces(cx, local);
            let fresh = self.kept().map(Entry::stale_at).filter(|&at| at > now.wall);
            self.stale_at = fresh.min().unwrap_or(Wall::NEVER);
            self.review_at = wake_for(self.stale_at.min(next_turn), now).min(self.plan(
                cx,
                local,
                refill_after,
                &is_asked,
            ));
            self.pass_on_needs(cx, local);
            if self.has_old_keys() && !has_seen_all {
                judged += self.entries.len();
            }
        }
        if self.retired_due <= now.mono {
            self.review_retired(cx, local);
        }
        judged
    }

    fn review_retired(&mut self, cx: &Cx, local: &Local) {
        let stays = |id: &SegmentId| self.entries.get(id).is_some_and(|it| it.must_stay(cx, local));
        self.displaced.extend(self.retired.extract_if(.., |id| !stays(id)));
        let held = self.retired.iter().filter_map(|id| self.entries.get(id)?.held.as_deref());
        let ends = held.map(|it| local.rekeyed_by(cx, &it.segment).min(it.terms.expiry - MAX_SKEW));
        self.retired_due = wake_for(ends.min().unwrap_or(Wall::NEVER), cx.now);
    }

    /// Returns when a grace period next calls for a review.
    fn follow_graces(&mut self, cx: &Cx, local: &Local) -> Wall {
        if !local.has_turns(cx.now.wall) {
            return Wall::NEVER;
        }
        for id in self.chosen.iter().chain(&self.parked) {
            let held = self.entries.get_mut(id).and_then(|entry| entry.held.as_mut());
            held.into_iter().for_each(|held| held.follow_graces(cx, local));
        }
        self.kept().map(|entry| entry.next_turn(cx, local)).min().unwrap_or(Wall::NEVER)
    }

    pub fn has_displaced(&self) -> bool {
        self.displaced.iter().any(|id| self.entries.get(id).is_some_and(|it| it.held.is_some()))
    }

    /// The entries whose segments are to be withdrawn. One goes only once the one that displaces it is
    /// verified and stored.
    pub fn displaced(&self) -> impl Iterator<Item = &Entry> {
        let held = |id: &SegmentId| self.entries.get(id).filter(|entry| entry.held.is_some());
        let is_settled =
            self.select_at[..Need::Refresh as usize].iter().all(|&at| at == Mono::NEVER);
        let displaced = if is_settled { &self.displaced[..] } else { &[] };
        let chosen = if displaced.is_empty() { &[] } else { &self.chosen[..] };
        let missing = chosen.iter().filter(|id| held(id).is_none()).count();
        displaced.iter().filter_map(held).skip(missing)
    }

    /// What is to be done about a route, if it is still chosen.
    pub fn job(&self, cx: &Cx, local: &Local, id: SegmentId) -> Option<Job<'_>> {
        self.entries.get(&id).filter(|_| self.is_chosen(id))?.job(cx, local)
    }

    /// How many segments it wants usable. Those behind a dead link keep their places, since the
    /// link may return and their intact parts still serve. Only below this are more signed.
    fn floor(&self) -> usize {
        (3 * self.share).div_ceil(4)
    }

    fn kept(&self) -> impl Iterator<Item = &Entry> {
        self.chosen.iter().chain(&self.parked).filter_map(|id| self.entries.get(id))
    }

    /// The need for whatever could join the good segments.
    fn need_of_any(&self, cx: &Cx) -> Need {
        match cover_of(self.kept().filter(|entry| entry.is_good(cx))).weak_points() {
            usize::MAX => Need::NoPath,
            weak_points if weak_points > self.cover.weak_points() => Need::NoSpare,
            _ => Need::TooFew,
        }
    }

    /// A route has lost its offer or its segment, or could not be had.
    fn on_lost(&mut self, cx: &Cx, id: SegmentId) {
        self.offered_since = None;
        if self.is_chosen(id) || self.parked.contains(&id) {
            self.select_for(cx, self.need_of_any(cx));
            self.review_at = cx.now.mono;
        } else if self.is_full && self.displaced.contains(&id) && !self.holds(id) {
            self.select_for(cx, Need::Refresh);
        }
        if self.entries.get(&id).is_some_and(|entry| entry.terms().next().is_none()) {
            self.entries.remove(&id);
        }
    }

    fn select(&mut self, cx: &Cx, local: &Local, is_asked: impl Fn(IfId, SegmentId) -> bool) {
        let judged = self.entries.iter().map(|(&id, entry)| (id, entry, entry.standing(cx, local)));
        let judged: Vec<_> = judged.collect();
        let with = |wanted| judged.iter().filter(move |(.., standing)| *standing == wanted);
        let choose = |standing, count, is_open: &dyn Fn(SegmentId) -> bool| {
            let entries: Vec<_> = with(standing).filter(|it| is_open(it.0)).collect();
            let candidates = entries.iter().map(|&&(id, entry, _)| Candidate {
                route: &entry.route,
                latency_us: entry.latency_us(),
                incumbent: entry.held.is_some()
                    || self.is_chosen(id) && is_asked(entry.ingress(), id),
            });
            let chosen = select(&candidates.collect::<Vec<_>>(), count);
            chosen.into_iter().map(|index| entries[index].0).collect::<Vec<_>>()
        };
        let hindered = with(Standing::Hindered).filter(|(_, entry, _)| entry.held.is_some());
        let (superseded, mut parked): (Vec<_>, Vec<_>) =
            hindered.partition(|(_, entry, _)| entry.awaits_upstream(cx));
        parked.sort_by_key(|(_, entry, _)| Reverse(entry.stale_at()));
        let waiting = parked.iter().filter(|(_, entry, _)| cx.now.wall < entry.stale_at()).count();
        let places = self.share.saturating_sub(waiting);
        let choose_among = |is_open: &dyn Fn(SegmentId) -> bool| {
            let mut chosen = choose(Standing::Usable, places.max(self.floor()), is_open);
            chosen.extend(choose(Standing::Stale, places.saturating_sub(chosen.len()), is_open));
            chosen
        };
        let mut chosen = choose_among(&|_| true);
        let unhindered = with(Standing::Usable).chain(with(Standing::Stale));
        let staying = unhindered.filter(|it| it.1.must_stay(cx, local));
        let staying = BTreeMap::from_iter(staying.map(|&(id, entry, _)| (id, entry)));
        let mut room = Room::beside(staying.values().copied(), self.share);
        let (fitting, left_out): (Vec<_>, Vec<_>) = (chosen.iter().copied())
            .filter(|id| !staying.contains_key(id))
            .partition(|id| room.take(&self.entries[id]));
        if !left_out.is_empty() {
            chosen = choose_among(&|id| staying.contains_key(&id) || fitting.contains(&id));
        }

        // One that no neighbour will replace gives way, or those downstream would wait for it.
        parked.extend(superseded.into_iter().take(places.saturating_sub(chosen.len())));
        let room = MAX_HELD.min(2 * self.share).saturating_sub(chosen.len()).min(room.left());
        self.parked = parked.iter().take(room).map(|(id, ..)| *id).collect();
        let held = judged.iter().filter(|(_, entry, _)| entry.held.is_some()).map(|(id, ..)| *id);
        let others = held.filter(|id| !chosen.contains(id) && !self.parked.contains(id));
        (self.retired, self.displaced) = others.partition(|id| staying.contains_key(id));
        (self.is_full, self.retired_due) = (!left_out.is_empty(), Mono(0));
        self.hindered = with(Standing::Hindered).next().is_some();
        self.cover = cover_of(chosen.iter().filter_map(|id| self.entries.get(id)));
        (self.chosen, self.offered_since) = (chosen, None);
        self.select_at.fill(Mono::NEVER);
        let penalised = self.entries.values().filter(|e| e.failed && e.not_before > cx.now.mono);
        self.retry_at = penalised.map(|entry| entry.not_before).min().unwrap_or(Mono::NEVER);
    }
}

fn cover_of<'a>(entries: impl IntoIterator<Item = &'a Entry>) -> Cover {
    let mut cover = Cover::default();
    entries.into_iter().for_each(|entry| cover.add(&entry.route, entry.latency_us()));
    cover
}
