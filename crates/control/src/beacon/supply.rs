//! The upstream end of a link: offers what the store holds, and signs what is asked for.
//!
//! Any replica can play this part, since all that it needs is in the store.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem;
use std::time::Duration;

use tessa_clock::{Budget, Mono};
use tessa_path::{Segment, SegmentId, Stamp, Verified};
use tessa_proto::tessa::beacon::beacon_message::Kind;
use tessa_proto::tessa::beacon::{self as pb, Beacons, Offers, Subscribe};
use tessa_rpc::Peer;
use tessa_store::Shelf;
use tessa_wire::{IfId, LinkTo};

use super::local::{Local, UNSIGNED_RETRY, can_sign, has_moved_on};
use super::route::{Itinerary, Terms};
use super::{Counters, send};
use crate::context::Cx;

/// Changes wait this long for others to travel with.
const BATCH: Duration = Duration::from_millis(10);

/// Trust changes come in bursts, and each may call for a look at every segment.
const TRUST_BATCH: Duration = Duration::from_millis(50);

/// A subscriber gets all offers anew at most this often.
const RESET_GAP: Duration = Duration::from_secs(1);

/// Signatures for all neighbours together: about a tenth of a core.
const ALL: Budget = Budget::new(4000, 128);

/// Signatures for one link.
const EACH: Budget = Budget::new(600, 600);

/// Signatures for one subscriber before the next has its turn.
const TURN: usize = 8;

/// Unanswered wants per subscriber. Our own keep to a quarter; one that exceeds it is dropped.
const MAX_WANTS: usize = 256;

/// Subscribers per link: one for each replica there. Past that the oldest is dropped, since a
/// connection that was closed while the link was cut stays open at this end.
const MAX_SUBSCRIBERS: usize = 5;

const OFFERS_PER_MESSAGE: usize = 512;

pub(super) struct Supply {
    subscribers: BTreeMap<Peer, Subscriber>,
    budgets: BTreeMap<IfId, Budget>,
    budget: Budget,
    /// Whose turn it was last.
    served: Option<Peer>,
    /// Stored segments whose offers may have changed.
    changed: BTreeSet<(Shelf, SegmentId)>,
    /// Stored segments that are not offered for lack of trust.
    untrusted: BTreeSet<SegmentId>,
    /// When to look at what a change of trust has done.
    judge_at: Mono,
    /// The trust store's count of losses, when all stored segments were last judged.
    losses: u64,
    offer_at: Mono,
    sign_at: Mono,
}

struct Subscriber {
    egress: IfId,
    /// By the ID under which we store the segment.
    offered: BTreeMap<SegmentId, (Verified<Segment>, Stamp)>,
    /// The digest that it last sent, until we have compared it with ours.
    subscribe: Option<Subscribe>,
    /// How many messages of offers it has been sent.
    last_offers: u64,
    reset_after: Mono,
    /// It has yet to be told which of our segments are void.
    lacks_void: bool,
    wants: VecDeque<Itinerary>,
}

impl Supply {
    pub fn new() -> Supply {
        Supply {
            subscribers: BTreeMap::new(),
            budgets: BTreeMap::new(),
            budget: ALL,
            served: None,
            changed: BTreeSet::new(),
            untrusted: BTreeSet::new(),
            judge_at: Mono::NEVER,
            losses: 0,
            offer_at: Mono::NEVER,
            sign_at: Mono::NEVER,
        }
    }

    pub fn on_subscribe(&mut self, cx: &mut Cx, peer: Peer, egress: IfId, subscribe: Subscribe) {
        let others = self.subscribers.iter().filter(|(p, s)| **p != peer && s.egress == egress);
        let others = Vec::from_iter(others.map(|(&other, _)| other));
        if let Some(&oldest) = others.first().filter(|_| others.len() >= MAX_SUBSCRIBERS) {
            self.subscribers.remove(&oldest);
            cx.hang_up(oldest);
        }
        let subscriber = self.subscribers.entry(peer).or_insert_with(|| Subscriber {
            egress,
            offered: BTreeMap::new(),
            subscribe: None,
            last_offers: 0,
            reset_after: Mono(0),
            lacks_void: false,
            wants: VecDeque::new(),
        });
        subscriber.subscribe = Some(subscribe);
        self.offer_at = self.offer_at.min(subscriber.reset_after.max(cx.now.mono));
    }

    pub fn on_want(&mut self, cx: &mut Cx, peer: Peer, routes: &[pb::Route]) {
        let Some(subscriber) = self.subscribers.get_mut(&peer) else { return };
        if subscriber.wants.len() + routes.len() > MAX_WANTS {
            self.subscribers.remove(&peer);
            return cx.hang_up(peer);
        }
        subscriber.wants.extend(routes.iter().filter_map(Itinerary::decode));
        self.sign_at = cx.now.mono;
    }

    pub fn on_gone(&mut self, peer: Peer) {
        self.subscribers.remove(&peer);
    }

    /// A segment has entered or left the store.
    pub fn on_stored(&mut self, shelf: Shelf, id: SegmentId, now: Mono) {
        if !self.subscribers.is_empty() {
            self.changed.insert((shelf, id));
            self.offer_at = self.offer_at.min(now + BATCH);
        }
    }

    /// Some of our segments have been withdrawn as void.
    pub fn on_void(&mut self, now: Mono) {
        self.subscribers.values_mut().for_each(|subscriber| subscriber.lacks_void = true);
        self.offer_at = self.offer_at.min(now + BATCH);
    }

    pub fn on_trust_changed(&mut self, cx: &Cx) {
        let now = cx.now.mono;
        self.judge_at = self.judge_at.min(now + TRUST_BATCH + cx.work.strain(now));
        self.sign_at = now;
    }

    /// Our own entries would now be different, or the store has become usable.
    pub fn review_all(&mut self, cx: &Cx, local: &Local) {
        self.changed.extend(stock(cx, local).map(|(shelf, segment)| (shelf, segment.id())));
        // A member that has become a core, or ceased to be one, has another shelf.
        let offered = self.subscribers.values().flat_map(|subscriber| &subscriber.offered);
        let shelf = |it: &Segment| if it.is_beacon() { Shelf::Beacon } else { local.shelf };
        self.changed.extend(offered.map(|(&id, (segment, _))| (shelf(segment), id)));
        (self.offer_at, self.sign_at) = (cx.now.mono, cx.now.mono);
    }

    pub fn poll(&mut self, cx: &mut Cx, local: &Local, counters: &mut Counters) -> Mono {
        if !cx.is_informed() {
            return Mono::NEVER;
        }
        if self.offer_at.min(self.judge_at) <= cx.now.mono {
            self.offer_at = Mono::NEVER;
            self.offer_changes(cx, local, counters);
            self.compare_digests(cx, local, counters);
            self.tell_void(cx, local);
        }
        if self.sign_at <= cx.now.mono {
            self.sign_at = if can_sign(cx) {
                self.sign(cx, local, counters)
            } else {
                cx.now.mono + UNSIGNED_RETRY
            };
        }
        self.offer_at.min(self.judge_at).min(self.sign_at)
    }

    fn offer_changes(&mut self, cx: &mut Cx, local: &Local, counters: &mut Counters) {
        if self.judge_at <= cx.now.mono {
            self.judge_at = Mono::NEVER;
            if !self.subscribers.is_empty() {
                self.judge_again(cx, local);
            }
        }
        let mut changes = Vec::new();
        for (shelf, id) in mem::take(&mut self.changed) {
            let stored = cx.store.segment(shelf, cx.me, id);
            if stored.is_some_and(|segment| has_old_key(cx, segment)) {
                // Its offers stay until its replacement is in, so that no choice downstream is upset.
                self.untrusted.insert(id);
                continue;
            }
            let trusted = stored.filter(|segment| is_trusted(cx, segment));
            if stored.is_some() && trusted.is_none() {
                self.untrusted.insert(id);
            } else {
                self.untrusted.remove(&id);
            }
            changes.push((id, trusted.cloned()));
        }
        for (&peer, subscriber) in &mut self.subscribers {
            // One that has not been sent its first offers yet is about to get them all.
            if subscriber.reset_after != Mono(0) {
                let mut offers = Offers::default();
                for (id, segment) in &changes {
                    subscriber.update(cx, local, *id, segment.as_ref(), &mut offers);
                }
                subscriber.send_offers(cx, peer, offers, counters);
            }
        }
    }

    /// Notes the stored segments that have lost trust, or regained it.
    fn judge_again(&mut self, cx: &Cx, local: &Local) {
        let lost = mem::replace(&mut self.losses, cx.trust.losses()) != cx.trust.losses();
        if !lost && self.untrusted.is_empty() {
            return;
        }
        let flipped = |(_, segment): &(Shelf, &Verified<Segment>)| match self
            .untrusted
            .contains(&segment.id())
        {
            true => !has_old_key(cx, segment),
            false => lost && !has_old_key(cx, segment) && !is_trusted(cx, segment),
        };
        self.changed.extend(stock(cx, local).filter(flipped).map(|(shelf, s)| (shelf, s.id())));
    }

    fn compare_digests(&mut self, cx: &mut Cx, local: &Local, counters: &mut Counters) {
        for (&peer, subscriber) in &mut self.subscribers {
            let Some(Subscribe { digest: theirs, last_offers }) = subscriber.subscribe else {
                continue;
            };
            if cx.now.mono < subscriber.reset_after {
                self.offer_at = self.offer_at.min(subscriber.reset_after);
                continue;
            }
            subscriber.subscribe = None;
            // Offers that are still on their way explain any difference.
            let is_behind = (1..subscriber.last_offers).contains(&last_offers);
            if subscriber.reset_after != Mono(0) && (is_behind || theirs == subscriber.own_digest())
            {
                continue;
            }
            subscriber.reset_after = cx.now.mono + RESET_GAP;
            subscriber.offered.clear();
            subscriber.lacks_void = true;
            let mut offers = Offers { reset: true, ..Offers::default() };
            let is_child = local.egress(subscriber.egress).is_some_and(|it| it.1 == LinkTo::Child);
            let stock = stock(cx, local).take_while(|it| !is_child || it.0 != Shelf::Core);
            for (_, segment) in stock {
                if is_trusted(cx, segment) {
                    subscriber.update(cx, local, segment.id(), Some(segment), &mut offers);
                } else {
                    self.untrusted.insert(segment.id());
                }
            }
            if theirs != subscriber.own_digest() {
                subscriber.send_offers(cx, peer, offers, counters);
            }
        }
    }

    /// A segment that is merely no longer offered stays good downstream. These do not.
    fn tell_void(&mut self, cx: &mut Cx, local: &Local) {
        for (&peer, subscriber) in self.subscribers.iter_mut().filter(|_| local.shelf == Shelf::Up)
        {
            if mem::take(&mut subscriber.lacks_void) {
                let void = cx.store.withdrawals(cx.me).filter(|it| it.is_void());
                let ids = Vec::from_iter(void.flat_map(|it| it.items()).flat_map(|(id, _)| id.0));
                if !ids.is_empty() {
                    send(cx, peer, Kind::Void(pb::Void { ids: ids.into() }));
                }
            }
        }
    }

    /// Serves the subscribers in turn, so that each gets its first beacons before any gets its
    /// last. Returns when to go on.
    fn sign(&mut self, cx: &mut Cx, local: &Local, counters: &mut Counters) -> Mono {
        let now = cx.now.mono;
        let waiting =
            self.subscribers.iter().filter(|(_, subscriber)| !subscriber.wants.is_empty());
        let mut turns: VecDeque<Peer> = waiting.map(|(&peer, _)| peer).collect();
        turns.rotate_left(turns.partition_point(|&peer| Some(peer) <= self.served));
        let mut next = Mono::NEVER;
        while let Some(peer) = turns.pop_front() {
            let Some(subscriber) = self.subscribers.get_mut(&peer) else { continue };
            let budget = self.budgets.entry(subscriber.egress).or_insert(EACH);
            let count = subscriber.wants.len().min(TURN);
            if self.budget.available(now) < count {
                return self.budget.ready_at(8 * TURN);
            }
            if budget.available(now) < count {
                next = next.min(budget.ready_at(count));
                continue;
            }
            self.budget.spend(count, now);
            budget.spend(count, now);
            let (beacons, corrected) = subscriber.answer(cx, local, count, counters);
            subscriber.send_offers(cx, peer, corrected, counters);
            send(cx, peer, Kind::Beacons(beacons));
            self.served = Some(peer);
            if !subscriber.wants.is_empty() {
                turns.push_back(peer);
            }
        }
        next
    }
}

impl Subscriber {
    fn own_digest(&self) -> u64 {
        self.offered.values().fold(0, |sum, (_, stamp)| sum.wrapping_add(stamp.0))
    }

    /// Adds to `offers` whatever has changed for this subscriber about one stored segment.
    fn update(
        &mut self,
        cx: &Cx,
        local: &Local,
        id: SegmentId,
        segment: Option<&Verified<Segment>>,
        offers: &mut Offers,
    ) {
        match segment.and_then(|segment| Some((segment, self.offer(cx, local, segment)?))) {
            Some((segment, (route, terms))) => {
                let earlier = self.offered.insert(id, (segment.clone(), terms.stamp));
                if earlier.is_none_or(|(_, stamp)| stamp != terms.stamp) {
                    offers.added.push(terms.encode(&route));
                }
            }
            None => {
                if let Some((segment, _)) = self.offered.remove(&id) {
                    let mut steps = Itinerary::of(&segment).steps().to_vec();
                    steps.last_mut().into_iter().for_each(|last| last.egress = self.egress);
                    offers.removed.push(Itinerary::encode(&steps));
                }
            }
        }
    }

    fn send_offers(
        &mut self,
        cx: &mut Cx,
        peer: Peer,
        mut offers: Offers,
        counters: &mut Counters,
    ) {
        counters.offers_sent += offers.added.len() as u64;
        counters.offers_reset += u64::from(offers.reset);
        while offers.reset || !offers.added.is_empty() || !offers.removed.is_empty() {
            self.last_offers += 1;
            let part = Offers {
                number: self.last_offers,
                reset: mem::take(&mut offers.reset),
                added: offers
                    .added
                    .split_off(offers.added.len().saturating_sub(OFFERS_PER_MESSAGE)),
                removed: offers
                    .removed
                    .split_off(offers.removed.len().saturating_sub(OFFERS_PER_MESSAGE)),
            };
            send(cx, peer, Kind::Offers(part));
        }
    }

    /// What we could make of a stored segment for this subscriber.
    fn offer(&self, cx: &Cx, local: &Local, segment: &Segment) -> Option<(Itinerary, Terms)> {
        let (egress, to) = local.egress(self.egress)?;
        if segment.is_beacon() {
            // A former core still holds those that it has originated.
            return (local.shelf == Shelf::Core && segment.last_hop().egress == egress.id)
                .then(|| Itinerary::of(segment))
                .zip(Terms::of_beacon(segment));
        }
        // A core's children get only its own beacon.
        if (to == LinkTo::Core) != (local.shelf == Shelf::Core) {
            return None;
        }
        let route =
            Some(Itinerary::of(segment)).filter(|route| route.may_enter(egress.neighbour))?;
        let ingress = local.ingress(route.last().ingress)?;
        let foreseen = local.extender(cx, to).foresee(segment, Some(ingress), Some(egress));
        let (stamp, expiry) = foreseen.ok()?;
        let latency_us = segment.latency_us().saturating_add(egress.latency_us);
        Some((route.leaving_by(egress), Terms::new(segment, latency_us, stamp, expiry)))
    }

    /// The beacons for so many wants. One that was offered under a retiring key is signed with the new
    /// one, so its offer is corrected.
    fn answer(
        &mut self,
        cx: &Cx,
        local: &Local,
        count: usize,
        counters: &mut Counters,
    ) -> (Beacons, Offers) {
        let (mut answer, mut corrected) = (Beacons::default(), Offers::default());
        let is_disputed = cx.links.disputed.contains(&self.egress);
        for route in self.wants.drain(..count) {
            let stored_as =
                if route.steps().len() == 1 { route.id() } else { route.id_leaving_by(0) };
            let offered = self.offered.get(&stored_as).filter(|_| !is_disputed);
            let beacon =
                offered.filter(|(segment, _)| is_trusted(cx, segment)).and_then(|(segment, _)| {
                    if segment.is_beacon() {
                        return Some(Segment::clone(segment));
                    }
                    let (egress, to) = local.egress(self.egress)?;
                    let ingress = local.ingress(segment.last_hop().ingress)?;
                    counters.signatures_made += 1;
                    local.extender(cx, to).extend(segment, ingress, Some(egress)).ok()
                });
            if let (Some(beacon), Some((_, offered))) = (&beacon, self.offered.get_mut(&stored_as))
                && let Some(terms) = Terms::of_beacon(beacon)
                && mem::replace(offered, terms.stamp) != terms.stamp
            {
                corrected.added.push(terms.encode(&Itinerary::of(beacon)));
            }
            match beacon {
                Some(beacon) => answer.beacons.push(beacon.bytes().clone()),
                None => answer.unavailable.push(Itinerary::encode(route.steps())),
            }
        }
        counters.unavailable += answer.unavailable.len() as u64;
        counters.beacons_sent += answer.beacons.len() as u64;
        (answer, corrected)
    }
}

/// All stored segments that beacons can be made of, the own beacons first.
fn stock<'a>(cx: &'a Cx, local: &Local) -> impl Iterator<Item = (Shelf, &'a Verified<Segment>)> {
    let on = move |shelf| cx.store.ending_at(shelf, cx.me).map(move |segment| (shelf, segment));
    on(Shelf::Beacon).chain(on(local.shelf))
}

/// Whether `segment` is trusted, and not just for a few seconds more.
fn is_trusted(cx: &Cx, segment: &Verified<Segment>) -> bool {
    !has_old_key(cx, segment) && segment.still_trusted(&cx.trust, cx.now.wall).is_ok()
}

fn has_old_key(cx: &Cx, segment: &Segment) -> bool {
    (0..segment.hops().len()).any(|hop| has_moved_on(cx, segment, hop))
}
