//! The routes that compete with one another, and which of them this member keeps.
//!
//! A core has a pool for each origin. Any other member has one for all its up segments.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tessa_clock::{Mono, Wall};
use tessa_path::{Segment, SegmentId, Verified};
use tessa_rpc::Peer;
use tessa_store::Shelf;
use tessa_wire::IfId;

use super::held::Held;
use super::local::{Local, wake_for};
use super::rekey::Rekeying;
use super::route::{Route, Step, Terms};
use super::select::{Candidate, select};
use crate::replica::Cx;

/// The most segments that a pool holds, those that wait for a link or a key included.
pub(crate) const MAX_HELD: usize = 64;

/// How long changes settle before the pool is chosen anew, if it has nothing usable.
const SETTLE_URGENT: Duration = Duration::from_millis(10);

/// And otherwise.
const SETTLE: Duration = Duration::from_millis(250);

/// A route is replaced at most this often, whatever its neighbour offers.
const REPLACE_GAP: Duration = Duration::from_secs(1);

/// The most time before going stale that a routine refresh takes its share of.
const MAX_SPARE: Duration = Duration::from_secs(3600);

/// An offer that was not honoured is ignored for this long.
const PENALTY: Duration = Duration::from_secs(3);

/// How many segments a pool keeps, and how many of them it wants usable.
///
/// Segments behind a dead link keep their places, since the link may return and their intact parts
/// still serve. Only when too few others remain are more signed.
fn limits(local: &Local) -> (usize, usize) {
    if local.shelf == Shelf::Core { (50, 32) } else { (32, 24) }
}

pub(super) struct Pool {
    /// By the ID that the terminated segment has or would have.
    entries: BTreeMap<SegmentId, Entry>,
    /// The most important first.
    chosen: Vec<SegmentId>,
    /// Held, and unusable for now.
    parked: Vec<SegmentId>,
    /// Whether the last choice passed over a route for its dead link or its lack of trust.
    hindered: bool,
    /// Whether it holds a segment that a chain yet to come could make trusted.
    lacks_trust: bool,
    rekeying: Rekeying,
    /// When the choice is next undermined: a kept segment goes stale.
    stale_at: Wall,
    /// When an offer that failed may be tried again.
    retry_at: Mono,
    select_at: Mono,
    review_at: Mono,
}

struct Entry {
    route: Route,
    offer: Option<Terms>,
    held: Option<Held>,
    /// Not to be fetched or signed again before this.
    not_before: Mono,
    /// Whether the last attempt came to nothing.
    failed: bool,
}

/// What it takes to have a chosen route's segment up to date.
pub(super) enum Work {
    /// Asking the neighbour for its beacon.
    Fetch(Route),
    /// Making our own entry anew.
    Terminate(Segment),
}

/// What a pool asks for after a review.
#[derive(Default)]
pub(super) struct Needs {
    /// Routes with [`Work`] to do: their rank, their ingress and their ID.
    pub work: Vec<(usize, IfId, SegmentId)>,
    /// Segments whose places others have taken.
    pub displaced: Vec<Segment>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Standing {
    Usable,
    /// Usable, but its refresh is overdue. It only fills places that nothing else wants.
    Stale,
    /// A link is down or a key is not trusted, which may pass.
    Hindered,
    Useless,
}

impl Pool {
    pub fn new() -> Pool {
        Pool {
            entries: BTreeMap::new(),
            chosen: Vec::new(),
            parked: Vec::new(),
            hindered: false,
            lacks_trust: false,
            rekeying: Rekeying::default(),
            stale_at: Wall::NEVER,
            retry_at: Mono::NEVER,
            select_at: Mono::NEVER,
            review_at: Mono::NEVER,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn due_at(&self) -> Mono {
        self.select_at.min(self.review_at).min(self.retry_at)
    }

    /// The present offer for a route.
    pub fn offer(&self, id: SegmentId) -> Option<Terms> {
        self.entries.get(&id)?.offer
    }

    pub fn is_chosen(&self, id: SegmentId) -> bool {
        self.chosen.contains(&id)
    }

    /// A neighbour offers a route, whose ID is `id`.
    pub fn on_offer(&mut self, cx: &Cx, id: SegmentId, route: Route, terms: Terms) {
        let entry = self.entries.entry(id).or_insert_with(|| Entry::new(route));
        let was_current = entry.terms().any(|terms| cx.now.wall < terms.stale_at);
        let same_latency = entry.terms().any(|known| known.latency_us == terms.latency_us);
        if !entry.failed {
            entry.not_before = entry.fetch_at(cx, id, &terms);
        }
        entry.offer = Some(terms);
        // A mere refresh changes nothing that the choice depends on.
        if !was_current || !same_latency || self.parked.contains(&id) {
            self.select_soon(cx);
        }
        if self.is_chosen(id) {
            self.review_at = cx.now.mono;
        }
    }

    /// A route is no longer offered. A segment that we hold of it is good until it expires.
    pub fn on_offer_ended(&mut self, cx: &Cx, id: SegmentId) {
        if let Some(entry) = self.entries.get_mut(&id) {
            entry.offer = None;
            self.forget_if_empty(cx, id);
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
                self.review_at = cx.now.mono;
                self.forget_if_empty(cx, id);
            }
            return;
        };
        let entry = self.entries.entry(id).or_insert_with(|| Entry::new(Route::of(segment)));
        if entry.held.as_ref().is_some_and(|held| held.segment == *segment) {
            return;
        }
        entry.held = Some(Held::new(segment.clone(), terms, cx.now.mono));
        (entry.failed, entry.not_before) = (false, cx.now.mono + REPLACE_GAP);
        self.review_at = cx.now.mono;
        if !self.is_chosen(id) {
            self.select_soon(cx);
        }
    }

    /// The [`Work`] for a route came to nothing.
    pub fn on_failed(&mut self, cx: &Cx, id: SegmentId) {
        if let Some(entry) = self.entries.get_mut(&id) {
            (entry.failed, entry.not_before) = (true, cx.now.mono + PENALTY);
            self.select_soon(cx);
        }
    }

    /// The connection on `ingress` has come or gone.
    pub fn on_upstream_changed(&mut self, cx: &Cx, ingress: IfId, connected: bool) {
        let awaited = |id: &SegmentId| {
            self.entries.get(id).is_some_and(|e| e.ingress() == ingress && e.held.is_none())
        };
        if self.chosen.iter().any(awaited) || connected && self.hindered {
            self.select_soon(cx);
        }
        // Only an offer needs the connection.
        let offered = |entry: &Entry| entry.ingress() == ingress && entry.offer.is_some();
        if self.kept().any(offered) {
            self.review_at = cx.now.mono;
        }
    }

    /// Cheap unless trust is in question, since every member hears of every link's changes.
    pub fn on_conditions_changed(&mut self, cx: &Cx, local: &Local, keys_changed: bool) {
        self.lacks_trust |= keys_changed;
        if self.rekeying.waits_until(cx.now.mono).is_some() {
            // The few segments that are replaced may have been cut.
            self.review_at = cx.now.mono;
        }
        if self.lacks_trust {
            let is_sound =
                |entry: &Entry| entry.held.as_ref().is_none_or(|held| !held.lacks_chain(cx));
            self.lacks_trust = !self.entries.values().all(is_sound);
            self.reconsider(cx, local, |entry| entry.standing(cx, local) == Standing::Hindered);
            self.review_at = cx.now.mono;
        } else {
            self.reconsider(cx, local, |entry| entry.is_blocked(cx));
        }
    }

    /// The choice stands unless too little of it is usable, or it was made around something that
    /// may have passed.
    fn reconsider(&mut self, cx: &Cx, local: &Local, is_hindered: impl Fn(&Entry) -> bool) {
        let chosen = self.chosen.iter().filter_map(|id| self.entries.get(id));
        let usable = chosen.filter(|entry| !is_hindered(entry)).count();
        if self.hindered || usable < self.chosen.len().min(limits(local).1) {
            let settle = if usable == 0 { SETTLE_URGENT } else { SETTLE };
            self.select_at = self.select_at.min(cx.now.mono + settle);
        }
    }

    pub fn select_soon(&mut self, cx: &Cx) {
        let settle = if self.chosen.is_empty() { SETTLE_URGENT } else { SETTLE };
        self.select_at = self.select_at.min(cx.now.mono + settle);
    }

    /// Chooses anew if that is due, and adds to `needs` what the choice still lacks.
    pub fn review(&mut self, cx: &Cx, local: &Local, needs: &mut Needs) {
        let now = cx.now;
        // A new choice among offers that wait for new keys would only have to be made again.
        if let Some(until) = self.rekeying.waits_until(now.mono) {
            (self.select_at, self.retry_at) = (self.select_at.max(until), self.retry_at.max(until));
        }
        if self.stale_at <= now.wall
            && self.kept().any(|e| (self.stale_at..=now.wall).contains(&e.stale_at()))
            || self.select_at.min(self.retry_at) <= now.mono
        {
            self.select(cx, local);
        }
        let mut missing = 0;
        let fresh = self.kept().map(Entry::stale_at).filter(|&at| at > now.wall);
        self.stale_at = fresh.min().unwrap_or(Wall::NEVER);
        self.review_at = wake_for(self.stale_at, now);
        let chosen = self.chosen.iter().filter_map(|id| self.entries.get_key_value(id));
        let chosen: Vec<_> =
            chosen.map(|(&id, entry)| (id, entry, entry.has_old_key(cx))).collect();
        let old = chosen.iter().filter(|(.., has_old_key)| *has_old_key).count();
        let origin = chosen.first().map_or(cx.me, |(_, entry, _)| entry.route.origin());
        let is_sound = |entry: &Entry| entry.is_trusted(cx) && !entry.is_blocked(cx);
        let sound =
            chosen.iter().filter(|(_, entry, is_old)| old > 0 && !is_old && is_sound(entry));
        let sound: Vec<_> = sound.map(|(_, entry, _)| entry.ingress()).collect();
        let mut turns = self.rekeying.turns(cx, local, origin, &sound, old);
        for (rank, (id, entry, has_old_key)) in chosen.into_iter().enumerate() {
            missing += usize::from(entry.held.is_none());
            if entry.work(cx, local).is_some() {
                let due = match entry.failed {
                    false if has_old_key => turns.take(cx, rank, entry.ingress()),
                    false if !entry.is_trusted(cx) => now.mono,
                    _ => entry.not_before,
                };
                if due <= now.mono {
                    needs.work.push((rank, entry.ingress(), id));
                } else {
                    self.review_at = self.review_at.min(due);
                }
            }
        }

        // A segment goes only once the one that displaces it is verified and stored.
        if self.select_at == Mono::NEVER {
            let kept: BTreeSet<_> = self.chosen.iter().chain(&self.parked).collect();
            let spare = self.entries.iter().filter(|(id, _)| !kept.contains(id));
            let spare = spare.filter_map(|(_, entry)| entry.held.as_ref()).skip(missing);
            needs.displaced.extend(spare.map(|held| Segment::clone(&held.segment)));
        }
    }

    /// What is to be done about a route, if it is still chosen.
    pub fn work(&self, cx: &Cx, local: &Local, id: SegmentId) -> Option<Work> {
        self.entries.get(&id).filter(|_| self.is_chosen(id))?.work(cx, local)
    }

    fn kept(&self) -> impl Iterator<Item = &Entry> {
        self.chosen.iter().chain(&self.parked).filter_map(|id| self.entries.get(id))
    }

    fn select(&mut self, cx: &Cx, local: &Local) {
        let standings: Vec<_> =
            self.entries.values().map(|entry| entry.standing(cx, local)).collect();
        let with = |wanted: Standing| {
            let entries = self.entries.iter().zip(&standings);
            entries.filter(move |(_, standing)| **standing == wanted).map(|(entry, _)| entry)
        };
        let choose = |standing, count| {
            let entries: Vec<_> = with(standing).collect();
            let candidates = entries.iter().map(|(id, entry)| Candidate {
                route: &entry.route,
                latency_us: entry.terms().next().map_or(0, |terms| terms.latency_us),
                incumbent: entry.held.is_some() || self.chosen.contains(id),
            });
            let chosen = select(&candidates.collect::<Vec<_>>(), count);
            chosen.into_iter().map(|index| *entries[index].0).collect::<Vec<_>>()
        };
        let (keep, floor) = limits(local);
        let mut parked: Vec<_> =
            with(Standing::Hindered).filter(|(_, e)| e.held.is_some()).collect();
        parked.sort_by_key(|(_, entry)| std::cmp::Reverse(entry.stale_at()));
        let current = parked.iter().filter(|(_, entry)| cx.now.wall < entry.stale_at()).count();
        let mut chosen = choose(Standing::Usable, keep.saturating_sub(current).max(floor));
        chosen.extend(choose(Standing::Stale, keep.saturating_sub(current + chosen.len())));

        self.parked = parked.iter().take(MAX_HELD - chosen.len()).map(|(id, _)| **id).collect();
        self.hindered = standings.contains(&Standing::Hindered);
        self.chosen = chosen;
        self.select_at = Mono::NEVER;
        let penalised = self.entries.values().filter(|e| e.failed && e.not_before > cx.now.mono);
        self.retry_at = penalised.map(|entry| entry.not_before).min().unwrap_or(Mono::NEVER);
    }

    fn forget_if_empty(&mut self, cx: &Cx, id: SegmentId) {
        if self.entries.get(&id).is_some_and(|entry| entry.terms().next().is_none()) {
            self.entries.remove(&id);
            if self.is_chosen(id) || self.parked.contains(&id) {
                self.chosen.retain(|&chosen| chosen != id);
                self.select_soon(cx);
            }
        }
    }
}

impl Entry {
    fn new(route: Route) -> Entry {
        Entry { route, offer: None, held: None, not_before: Mono(0), failed: false }
    }

    fn ingress(&self) -> IfId {
        self.route.last().ingress
    }

    /// Those offered, then those held.
    fn terms(&self) -> impl Iterator<Item = &Terms> {
        self.offer.iter().chain(self.held.iter().map(|held| &held.terms))
    }

    fn stale_at(&self) -> Wall {
        self.terms().map(|terms| terms.stale_at).max().unwrap_or_default()
    }

    /// When to fetch a new offer. One origin's beacon can be the start of thousands of segments,
    /// so after a routine refresh each waits for its own share of the time that is to spare.
    fn fetch_at(&self, cx: &Cx, id: SegmentId, offer: &Terms) -> Mono {
        let Some(Held { terms: held, since, .. }) = &self.held else { return self.not_before };
        let repeated = self.offer.is_some_and(|earlier| earlier.timestamp == offer.timestamp);
        let mut at = *since + REPLACE_GAP;
        if offer.routine && offer.timestamp > held.timestamp && !repeated {
            let spare = (held.stale_at - cx.now.wall).min(MAX_SPARE);
            at = at.max(cx.now.mono + spare / 6 * u32::from(id.0[0]) / 256);
        }
        at
    }

    fn is_trusted(&self, cx: &Cx) -> bool {
        self.held.as_ref().is_some_and(|held| held.is_trusted(cx))
    }

    /// Whether a signer of what is held has moved on to a new key.
    fn has_old_key(&self, cx: &Cx) -> bool {
        self.held.as_ref().is_some_and(|held| held.has_old_key(cx))
    }

    /// What is held, if all that may be wrong with it is our own entry, which is judged last.
    fn sound_beacon(&self, cx: &Cx) -> Option<&Held> {
        self.held.as_ref().filter(|held| held.has_sound_beacon(cx))
    }

    fn is_blocked(&self, cx: &Cx) -> bool {
        let is_down = |step: &Step, id| cx.store.link_states().is_down(step.isd_as, id);
        cx.links.disputed.contains(&self.ingress())
            || self.route.steps().iter().any(|s| is_down(s, s.ingress) || is_down(s, s.egress))
    }

    fn standing(&self, cx: &Cx, local: &Local) -> Standing {
        let now = cx.now;
        let neighbour = self.route.beacon().last().map(|step| step.isd_as);
        if local.ingress(self.ingress()).map(|port| port.neighbour) != neighbour
            || !self.terms().any(|terms| terms.servable(now.wall))
        {
            return Standing::Useless;
        }
        let obtainable = cx.is_connected(Peer::Neighbour(self.ingress()))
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

    fn work(&self, cx: &Cx, local: &Local) -> Option<Work> {
        let is_newer = |offer: &Terms| {
            self.held.as_ref().is_none_or(|Held { terms, .. }| {
                offer.stamp != terms.stamp && offer.timestamp >= terms.timestamp
            })
        };
        if self.offer.is_some_and(|offer| offer.servable(cx.now.wall) && is_newer(&offer))
            && cx.is_connected(Peer::Neighbour(self.ingress()))
        {
            return Some(Work::Fetch(self.route.clone()));
        }
        let held = self.sound_beacon(cx).filter(|held| !held.awaits_upstream(cx))?;
        let ingress = local.ingress(self.ingress())?;
        let (stamp, _) = local.terminator(cx).foresee(&held.segment, Some(ingress), None).ok()?;
        (Some(stamp) != held.own_stamp).then(|| Work::Terminate(Segment::clone(&held.segment)))
    }
}
