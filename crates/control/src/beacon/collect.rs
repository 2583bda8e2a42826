//! The downstream end of all links: hears the offers, asks for the chosen ones, and stores them.
//!
//! Only the speaker collects. What it lacks is the difference between the offers and the store,
//! so nothing is acknowledged and nothing lost stays lost: a new speaker, or one with an empty
//! disk, simply sees a larger difference.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use tessa_clock::Mono;
use tessa_path::set::Need;
use tessa_path::{Segment, SegmentId};
use tessa_proto::tessa::beacon::{self as pb, Beacons, Offers};
use tessa_store::{Record, Shelf};
use tessa_wire::{IfId, IsdAs};

use super::local::{Local, UNSIGNED_RETRY, can_sign};
use super::pool::{MAX_HELD, Pool};
use super::route::{Itinerary, Terms};
use super::share::Shares;
use super::shelve::{self, is_stored};
use super::upstream::{Asked, PoolId, Upstream};
use super::{Counters, Refusal, queue};
use crate::context::Cx;

/// One neighbour's offers in one pool, and the pools that it may offer in. Others are ignored.
const MAX_OFFERS: usize = 2 * MAX_HELD;
const MAX_ORIGINS: usize = 1024;

/// Displaced segments are withdrawn together, at most this often: each withdrawal is a signed
/// record that stays for hours.
const WITHDRAWAL_GAP: Duration = Duration::from_millis(500);

/// Trust and link states change in bursts.
const CONDITIONS_BATCH: Duration = Duration::from_millis(30);

/// The work of one poll, a few milliseconds of each. Neighbours' wants, registrations and lookups
/// have their turn in between, so they never wait for a review of the whole store.
const ROUTES_PER_POLL: usize = 4_096;
const BEACONS_PER_POLL: usize = 32;

pub(super) struct Collector {
    pools: BTreeMap<PoolId, Pool>,
    upstreams: BTreeMap<IfId, Upstream>,
    /// Wanted beacons that have arrived, to be verified together.
    arrived: Vec<(IfId, Segment)>,
    conditions_at: Mono,
    /// Whether a key may have lost trust, or our own has changed.
    keys_changed: bool,
    /// The trust store's counts of warnings and losses, when those were last asked.
    losses: [u64; 2],
    shares: Shares,
    /// The pools from this one on have yet to be reviewed in the present pass.
    next_pool: PoolId,
    /// Whether a pool may have segments to withdraw.
    may_withdraw: bool,
    withdraw_at: Mono,
    /// The refill after new keys pauses until then.
    refill_at: Mono,
    /// No work is due before this.
    wake_at: Mono,
}

impl Collector {
    /// Starts from what the store holds.
    pub fn new(cx: &Cx, local: &Local, shares: &Shares) -> Collector {
        let mut collector = Collector {
            pools: BTreeMap::new(),
            upstreams: BTreeMap::new(),
            arrived: Vec::new(),
            conditions_at: Mono::NEVER,
            keys_changed: false,
            losses: losses(cx),
            shares: shares.clone(),
            next_pool: IsdAs(0),
            may_withdraw: false,
            withdraw_at: Mono(0),
            refill_at: Mono(0),
            wake_at: cx.now.mono,
        };
        for segment in cx.store.ending_at(local.shelf, cx.me) {
            collector.on_stored(cx, local, segment);
        }
        collector.on_reloaded(cx, local);
        collector
    }

    pub fn set_shares(&mut self, cx: &Cx, shares: &Shares) {
        self.shares = shares.clone();
        self.pools.iter_mut().for_each(|(&id, pool)| pool.set_share(cx, shares.of(id)));
        self.wake_at = cx.now.mono;
    }

    pub fn on_reloaded(&mut self, cx: &Cx, local: &Local) {
        let gone = self.upstreams.keys().copied().filter(|&id| local.ingress(id).is_none());
        for ingress in gone.collect::<Vec<_>>() {
            self.forget_offers(cx, ingress);
            self.upstreams.remove(&ingress);
            self.pools.values_mut().for_each(|pool| pool.select_for(cx, Need::NoSpare));
        }
        for ingress in local.ids().filter(|&id| local.ingress(id).is_some()) {
            self.upstreams.entry(ingress).or_insert_with(Upstream::new).compare_at = cx.now.mono;
        }
        self.on_keys_changed(cx);
        self.wake_at = cx.now.mono;
    }

    /// Unless a key is lost or may be retiring, only what waits for one needs another look.
    pub fn on_trust_changed(&mut self, cx: &Cx, local: &Local) {
        self.keys_changed |= !local.graces.is_empty();
        self.keys_changed |= mem::replace(&mut self.losses, losses(cx)) != losses(cx);
        self.look_at_conditions(cx);
    }

    /// What our own entries would say has changed.
    pub fn on_keys_changed(&mut self, cx: &Cx) {
        self.keys_changed = true;
        self.look_at_conditions(cx);
    }

    pub fn on_links_changed(&mut self, cx: &Cx) {
        self.look_at_conditions(cx);
    }

    /// On a starved machine a burst is spread out, and each look would put off the last one's work.
    fn look_at_conditions(&mut self, cx: &Cx) {
        let at = cx.now.mono + CONDITIONS_BATCH + cx.work.strain(cx.now.mono);
        self.conditions_at = self.conditions_at.min(at);
        self.wake_at = self.wake_at.min(self.conditions_at);
    }

    pub fn on_upstream_changed(&mut self, cx: &Cx, local: &Local, ingress: IfId) {
        let Some(upstream) = self.upstreams.get_mut(&ingress) else { return };
        upstream.asked.clear();
        (upstream.compare_at, upstream.last_offers) = (cx.now.mono, 0);
        self.pools.values_mut().for_each(|pool| pool.on_upstream_changed(cx, local, ingress));
        self.look_at_conditions(cx);
        self.wake_at = cx.now.mono;
    }

    /// Some version of `segment` has entered or left our shelf.
    pub fn on_stored(&mut self, cx: &Cx, local: &Local, segment: &Segment) {
        let pool = self.pool(pool_id(local, segment.first()));
        pool.on_stored(cx, segment.id(), cx.store.segment(local.shelf, cx.me, segment.id()));
        self.wake_at = cx.now.mono;
    }

    pub fn on_offers(
        &mut self,
        cx: &Cx,
        local: &Local,
        ingress: IfId,
        offers: Offers,
        counters: &mut Counters,
    ) {
        self.upstreams.entry(ingress).and_modify(|upstream| upstream.last_offers = offers.number);
        if offers.reset {
            self.forget_offers(cx, ingress);
        }
        for route in offers.removed.iter().filter_map(Itinerary::decode) {
            let id = route.id_ending_at(cx.me, ingress);
            self.end_offer(cx, ingress, pool_id(local, route.origin()), id);
        }
        for offer in &offers.added {
            if let Err(refusal) = self.add_offer(cx, local, ingress, offer) {
                counters.refuse(refusal);
            }
        }
        self.wake_at = cx.now.mono;
    }

    /// The parent on `ingress` says that these segments of its own carry nothing any more.
    pub fn on_void(&mut self, cx: &Cx, ingress: IfId, void: &pb::Void) {
        let ids = void.ids.as_chunks().0.iter().map(|&id| SegmentId(id)).collect();
        if let Some(ups) = self.pools.get_mut(&IsdAs(0)) {
            ups.on_void(cx, ingress, &ids);
            self.wake_at = cx.now.mono;
        }
    }

    /// A neighbour lacks a path or a spare until these segments are replaced.
    pub fn on_needed(&mut self, cx: &Cx, local: &Local, routes: &[pb::Route]) {
        for route in routes.iter().take(MAX_HELD).filter_map(Itinerary::decode) {
            if let Some(pool) = self.pools.get_mut(&pool_id(local, route.origin())) {
                pool.on_needed(cx, route.id_leaving_by(0));
                self.wake_at = cx.now.mono;
            }
        }
    }

    /// A host is short of paths from `origin`.
    pub fn on_wished(&mut self, cx: &Cx, origin: IsdAs) {
        if let Some(pool) = self.pools.get_mut(&origin).filter(|pool| pool.has_old_keys()) {
            pool.on_wished(cx);
            self.wake_at = cx.now.mono;
        }
    }

    pub fn on_beacons(&mut self, cx: &Cx, ingress: IfId, answer: Beacons, counters: &mut Counters) {
        let Some(upstream) = self.upstreams.get_mut(&ingress) else { return };
        for bytes in answer.beacons {
            if upstream.asked.is_empty() {
                counters.refuse(Refusal::NotWanted);
                continue;
            }
            let Ok(beacon) = Segment::decode(&bytes) else {
                counters.refuse(Refusal::Malformed);
                continue;
            };
            match upstream.asked.get_mut(&terminated_id(cx, &beacon, ingress)) {
                Some(Asked { beacon: slot @ None, .. })
                    if beacon.is_beacon() && beacon.owner() == cx.me =>
                {
                    *slot = Some(beacon.clone());
                    self.arrived.push((ingress, beacon));
                }
                _ => counters.refuse(Refusal::NotWanted),
            }
        }
        for route in answer.unavailable.iter().filter_map(Itinerary::decode) {
            self.end_want(cx, ingress, route.id_ending_at(cx.me, ingress), false);
        }
        self.wake_at = cx.now.mono;
    }

    pub fn poll(&mut self, cx: &mut Cx, local: &Local, counters: &mut Counters) -> Mono {
        let now = cx.now.mono;
        if now < self.wake_at {
            return self.wake_at;
        }
        if self.conditions_at <= now {
            self.conditions_at = Mono::NEVER;
            let keys_changed = mem::take(&mut self.keys_changed);
            self.pools.values_mut().for_each(|pool| pool.on_conditions_changed(keys_changed));
            let waiting = self.upstreams.iter().flat_map(|(&ingress, upstream)| {
                upstream.asked.values().filter_map(move |a| Some((ingress, a.beacon.clone()?)))
            });
            self.arrived = waiting.collect();
        }
        self.wake_at = self.conditions_at;
        // Without a trusted key of our own, all that we could do is fail.
        if !can_sign(cx) {
            self.wake_at = self.wake_at.min(now + UNSIGNED_RETRY);
            return self.wake_at;
        }
        let verified = self.verify_arrivals(cx, counters);
        self.terminate(cx, local, verified, counters);
        self.end_overdue_wants(cx);

        if !self.review_pools(cx, local) {
            self.wake_at = now;
            return now;
        }
        self.pools.retain(|_, pool| !pool.is_empty());
        let withdraw_at = self.withdraw_displaced(cx, local, counters);

        // A new connection's subscription must precede its first want, which is ignored otherwise.
        self.upstreams.iter_mut().for_each(|(&ingress, upstream)| _ = upstream.poll(cx, ingress));
        let mut outdated = Vec::new();
        let Collector { pools, upstreams, refill_at, .. } = self;
        let work_at = queue::work_off(cx, local, pools, upstreams, &mut outdated, refill_at);
        self.terminate(cx, local, outdated, counters);
        let upstreams = self.upstreams.iter_mut().map(|(&ingress, up)| up.poll(cx, ingress));
        let verify_at = if self.arrived.is_empty() { Mono::NEVER } else { now };
        let pools = self.pools.values().map(Pool::due_at);
        let due = upstreams.chain(pools).chain([work_at, withdraw_at, verify_at]);
        self.wake_at = due.fold(self.wake_at, Mono::min);
        self.wake_at
    }

    /// Goes on with the pass over the pools that are due, and returns whether it has ended.
    fn review_pools(&mut self, cx: &mut Cx, local: &Local) -> bool {
        let is_asked = |ingress, id| {
            self.upstreams.get(&ingress).is_some_and(|upstream| upstream.asked.contains_key(&id))
        };
        let now = cx.now.mono;
        let mut due = self.pools.range_mut(self.next_pool..).filter(|(_, it)| it.due_at() <= now);
        let mut routes = 0;
        while routes < ROUTES_PER_POLL
            && let Some((&id, pool)) = due.next()
        {
            let refill_after = self.shares.refill_after((id != IsdAs(0)).then_some(id));
            routes += pool.review(cx, local, refill_after, is_asked);
            self.may_withdraw |= pool.has_displaced();
        }
        let next = due.next().map(|(&id, _)| id);
        self.next_pool = next.unwrap_or(IsdAs(0));
        next.is_none()
    }

    /// Returns when to be called again.
    fn withdraw_displaced(&mut self, cx: &mut Cx, local: &Local, counters: &mut Counters) -> Mono {
        if self.withdraw_at <= cx.now.mono && mem::take(&mut self.may_withdraw) {
            for void in [false, true] {
                let displaced = self.pools.values().flat_map(Pool::displaced);
                // Its link may have come back since the choice.
                let displaced =
                    displaced.filter(|it| it.is_blocked(cx) || !it.must_stay(cx, local));
                let displaced = displaced.filter(|entry| entry.is_void(cx, local) == void);
                let held = displaced.filter_map(|entry| entry.held.as_ref());
                let segments = Vec::from_iter(held.map(|held| Segment::clone(&held.segment)));
                shelve::withdraw(cx, void, &segments, counters);
            }
            self.withdraw_at = cx.now.mono + WITHDRAWAL_GAP;
        }
        if self.may_withdraw { self.withdraw_at } else { Mono::NEVER }
    }

    fn pool(&mut self, id: PoolId) -> &mut Pool {
        self.pools.entry(id).or_insert_with(|| Pool::new(self.shares.of(id)))
    }

    fn add_offer(
        &mut self,
        cx: &Cx,
        local: &Local,
        ingress: IfId,
        offer: &pb::Offer,
    ) -> Result<(), Refusal> {
        let route = offer.route.as_ref().and_then(Itinerary::decode).ok_or(Refusal::Malformed)?;
        let (Some(upstream), Some(port)) =
            (self.upstreams.get_mut(&ingress), local.ingress(ingress))
        else {
            return Err(Refusal::WrongLink);
        };
        let within_domain = route.origin().isd() == cx.me.isd();
        if route.last().isd_as != port.neighbour
            || !route.may_enter(cx.me)
            || local.shelf == Shelf::Up && !within_domain
        {
            return Err(Refusal::BadRoute);
        }
        let (route, terms) = (route.ending_at(cx.me, port), Terms::decode(offer));
        let (pool_id, id) = (pool_id(local, route.origin()), route.id());
        let earlier = self.pools.get(&pool_id).and_then(|pool| pool.offer(id));
        if earlier.is_none() {
            let count = upstream.offer_counts.get(&pool_id).copied().unwrap_or(0);
            if count == MAX_OFFERS || count == 0 && upstream.offer_counts.len() == MAX_ORIGINS {
                return Err(Refusal::TooMany);
            }
            upstream.offer_counts.insert(pool_id, count + 1);
        }
        let earlier = earlier.map_or(0, |terms| terms.stamp.0);
        upstream.digest = upstream.digest.wrapping_sub(earlier).wrapping_add(terms.stamp.0);
        self.pool(pool_id).on_offer(cx, local, id, route, terms);
        Ok(())
    }

    fn end_offer(&mut self, cx: &Cx, ingress: IfId, pool_id: PoolId, id: SegmentId) {
        let (Some(upstream), Some(pool)) =
            (self.upstreams.get_mut(&ingress), self.pools.get_mut(&pool_id))
        else {
            return;
        };
        let Some(terms) = pool.offer(id) else { return };
        pool.on_offer_ended(cx, id);
        upstream.digest = upstream.digest.wrapping_sub(terms.stamp.0);
        if let Some(count @ 2..) = upstream.offer_counts.remove(&pool_id) {
            upstream.offer_counts.insert(pool_id, count - 1);
        }
    }

    fn forget_offers(&mut self, cx: &Cx, ingress: IfId) {
        let Some(upstream) = self.upstreams.get(&ingress) else { return };
        for pool_id in upstream.offer_counts.keys().copied().collect::<Vec<_>>() {
            let offered = self.pools.get(&pool_id).map(|pool| pool.offered_on(ingress));
            for id in offered.unwrap_or_default() {
                self.end_offer(cx, ingress, pool_id, id);
            }
        }
    }

    fn end_want(&mut self, cx: &Cx, ingress: IfId, id: SegmentId, honoured: bool) {
        let asked =
            self.upstreams.get_mut(&ingress).and_then(|upstream| upstream.asked.remove(&id));
        if let Some(pool) = asked.filter(|_| !honoured).and_then(|a| self.pools.get_mut(&a.pool)) {
            pool.on_failed(cx, id);
        }
    }

    fn end_overdue_wants(&mut self, cx: &Cx) {
        let overdue = self.upstreams.iter().flat_map(|(&ingress, upstream)| {
            let overdue = upstream.asked.iter().filter(|(_, asked)| asked.deadline <= cx.now.mono);
            overdue.map(move |(&id, _)| (ingress, id))
        });
        for (ingress, id) in overdue.collect::<Vec<_>>() {
            self.end_want(cx, ingress, id, false);
        }
    }

    /// Returns the good ones among the arrivals that are still chosen.
    fn verify_arrivals(&mut self, cx: &mut Cx, counters: &mut Counters) -> Vec<(IfId, Segment)> {
        let mut good = Vec::new();
        let count = self.arrived.len().min(BEACONS_PER_POLL);
        for (ingress, beacon) in Vec::from_iter(self.arrived.drain(..count)) {
            let id = terminated_id(cx, &beacon, ingress);
            let asked = self.upstreams.get(&ingress).and_then(|upstream| upstream.asked.get(&id));
            if !asked.and_then(|a| self.pools.get(&a.pool)).is_some_and(|pool| pool.is_chosen(id)) {
                self.end_want(cx, ingress, id, true);
                continue;
            }
            let verdict = match cx.verifier.verify(&cx.trust, beacon.clone(), cx.now.wall) {
                Err(rejected) if rejected.is_unknown_key() => continue,
                Err(rejected) => {
                    tracing::debug!(ingress, %beacon, %rejected, "a beacon was rejected");
                    Err(Refusal::Unverifiable)
                }
                Ok(_) if !starts_at_core(cx, &beacon) => Err(Refusal::BadRoute),
                Ok(_) => Ok(()),
            };
            self.end_want(cx, ingress, id, verdict.is_ok());
            match verdict {
                Ok(()) => good.push((ingress, beacon)),
                Err(refusal) => counters.refuse(refusal),
            }
        }
        good
    }

    /// Ends verified beacons with our own entry, and stores them.
    fn terminate(
        &mut self,
        cx: &mut Cx,
        local: &Local,
        beacons: Vec<(IfId, Segment)>,
        counters: &mut Counters,
    ) {
        let mut made = Vec::new();
        for (ingress, beacon) in beacons {
            let Some(port) = local.ingress(ingress) else { continue };
            counters.signatures_made += 1;
            let mut verifier = mem::take(&mut cx.verifier);
            let segment = verifier.terminate(&cx.trust, &local.terminator(cx), &beacon, port);
            cx.verifier = verifier;
            let id =
                if beacon.is_beacon() { terminated_id(cx, &beacon, ingress) } else { beacon.id() };
            made.push((pool_id(local, beacon.first()), id, segment));
        }
        let segments = made.iter().filter_map(|(_, _, segment)| segment.clone());
        shelve::put(cx, segments.map(|segment| Record::Segment(local.shelf, segment)).collect());
        for (pool, id, segment) in made {
            let Some(pool) = self.pools.get_mut(&pool) else { continue };
            match segment.filter(|segment| is_stored(cx, local.shelf, segment)) {
                Some(segment) => {
                    if !pool.holds(id) {
                        cx.links.gained_at = cx.now.mono;
                    }
                    pool.on_stored(cx, id, Some(&segment));
                }
                None => pool.on_failed(cx, id),
            }
        }
    }
}

fn losses(cx: &Cx) -> [u64; 2] {
    [cx.trust.warnings(), cx.trust.losses()]
}

fn pool_id(local: &Local, origin: IsdAs) -> PoolId {
    if local.shelf == Shelf::Core { origin } else { IsdAs(0) }
}

fn terminated_id(cx: &Cx, beacon: &Segment, ingress: IfId) -> SegmentId {
    Itinerary::of(beacon).id_ending_at(cx.me, ingress)
}

fn starts_at_core(cx: &Cx, beacon: &Segment) -> bool {
    cx.trust.cores(beacon.first().isd(), cx.now.wall).contains(&beacon.first())
}
