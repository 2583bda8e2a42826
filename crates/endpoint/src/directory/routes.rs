//! All routes of a host, their timers, and the queues in which they wait for lookups.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use tessa_clock::{Mono, Now};
use tessa_path::set::Need;
use tessa_path::{Path, Policy};
use tessa_wire::IsdAs;

use super::footprint::Footprint;
use super::route::RouteState;
use super::window::Queue;
use super::{Event, RouteId};

#[derive(Default)]
pub(super) struct Routes {
    by_key: BTreeMap<(IsdAs, Policy), RouteId>,
    slots: BTreeMap<RouteId, Slot>,
    /// When each route that is not being looked up will be, by its queue, and when each is next reviewed.
    lookups: [BTreeSet<(Mono, RouteId)>; Queue::ALL.len()],
    reviews: BTreeSet<(Mono, RouteId)>,
    next_id: u32,
}

struct Slot {
    route: RouteState,
    footprint: Footprint,
    queue: Queue,
    lookup: Mono,
    review: Mono,
}

impl Routes {
    /// The route for this destination and policy, with one user more.
    pub fn acquire(
        &mut self,
        dst: IsdAs,
        policy: &Policy,
        new: impl FnOnce() -> RouteState,
    ) -> RouteId {
        let id = *self.by_key.entry((dst, policy.clone())).or_insert_with(|| {
            self.next_id += 1;
            RouteId(self.next_id)
        });
        let slot = || {
            let route = new();
            Slot {
                footprint: Footprint::of(&route.paths),
                route,
                queue: Queue::Of(Need::NoPath),
                lookup: Mono::NEVER,
                review: Mono::NEVER,
            }
        };
        self.slots.entry(id).or_insert_with(slot).route.users += 1;
        id
    }

    pub fn release(&mut self, id: RouteId) {
        let Some(slot) = self.slots.get_mut(&id) else { return };
        slot.route.users -= 1;
        if slot.route.users == 0 {
            self.lookups[slot.queue.place()].remove(&(slot.lookup, id));
            self.reviews.remove(&(slot.review, id));
            self.by_key.remove(&(slot.route.dst, slot.route.policy.clone()));
            self.slots.remove(&id);
        }
    }

    pub fn get(&self, id: RouteId) -> Option<&RouteState> {
        self.slots.get(&id).map(|slot| &slot.route)
    }

    pub fn iter(&self) -> impl Iterator<Item = (RouteId, &RouteState)> {
        self.slots.iter().map(|(&id, slot)| (id, &slot.route))
    }

    pub fn with_footprints(&self) -> impl Iterator<Item = (RouteId, &RouteState, &Footprint)> {
        self.slots.iter().map(|(&id, slot)| (id, &slot.route, &slot.footprint))
    }

    /// Changes a route, sets its timers again, and reports what its users must know.
    pub fn update(
        &mut self,
        id: RouteId,
        events: &mut VecDeque<Event>,
        now: Now,
        change: impl FnOnce(&mut RouteState),
    ) {
        let Some(Slot { route, footprint, queue, lookup, review }) = self.slots.get_mut(&id) else {
            return;
        };
        let (paths, why, settled) = (Arc::clone(&route.paths), route.told(), route.settled);
        change(route);
        if !Arc::ptr_eq(&paths, &route.paths) && are_same(&paths, &route.paths) {
            route.paths = Arc::clone(&paths);
        }
        let new_paths = !Arc::ptr_eq(&paths, &route.paths);
        if new_paths {
            *footprint = Footprint::of(&route.paths);
        }
        if new_paths || why != route.told() || settled != route.settled {
            events.extend(news(id, route));
        }
        let due = match route.queue() {
            _ if route.fetching => Mono::NEVER,
            // All are due at once, so those that have been idle for the least time go first.
            Queue::Renewal if route.plan.due <= now.mono => {
                Mono(0) + (route.plan.due - route.used_at)
            }
            _ => route.plan.due,
        };
        reschedule(&mut self.lookups[queue.place()], lookup, Mono::NEVER, id);
        *queue = route.queue();
        reschedule(&mut self.lookups[queue.place()], lookup, due, id);
        reschedule(&mut self.reviews, review, route.review_due(now), id);
    }

    /// The route that is next to be looked up, and when.
    pub fn next_lookup(&self, queue: Queue) -> Option<(Mono, RouteId)> {
        self.lookups[queue.place()].first().copied()
    }

    /// Those to one domain come together.
    pub fn by_destination(&self) -> impl Iterator<Item = RouteId> {
        self.by_key.values().copied()
    }

    /// The route that is next to be reviewed, and when.
    pub fn next_review(&self) -> Option<(Mono, RouteId)> {
        self.reviews.first().copied()
    }
}

/// The route's state as an event, unless there is nothing to tell yet.
pub(super) fn news(id: RouteId, route: &RouteState) -> Option<Event> {
    if route.paths.is_empty() {
        return route.told().map(|why| Event::NoPaths { route: id, why });
    }
    Some(Event::Paths { route: id, paths: Arc::clone(&route.paths), settled: route.settled })
}

fn reschedule(timers: &mut BTreeSet<(Mono, RouteId)>, set: &mut Mono, due: Mono, id: RouteId) {
    timers.remove(&(*set, id));
    *set = due;
    if due != Mono::NEVER {
        timers.insert((due, id));
    }
}

fn are_same(a: &[Path], b: &[Path]) -> bool {
    a.len() == b.len()
        && a.iter().zip(b).all(|(a, b)| a.segments().eq(b.segments()) && a.hops() == b.hops())
}
