//! The host's copy of the map of links. It is followed only while some route's policy allows none of
//! the paths that members keep, or none that works. What such a route does with it is in [`super::requests`].

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use tessa_clock::{Budget, Mono, Now};
use tessa_path::Verifier;
use tessa_path::map::{FOLLOW_GAP, LISTS_PER_MESSAGE, LinkList, LinkMap};
use tessa_proto::tessa::envelope::Body;
use tessa_proto::tessa::map::map_message::Kind;
use tessa_proto::tessa::map::{Ask, Follow, MapMessage, Reach};
use tessa_trust::TrustStore;

use super::host::Host;
use super::replicas::Replicas;
use super::route::{RouteState, SECOND};
use super::routes::Routes;
use super::{Directory, RouteId};

/// The ways that a host asks for: what its replica grants one host.
const REQUESTS: Budget = Budget::new(20, 200);

/// The most bytes of lists that wait to be checked: the map of 12,000 members. Past that they are
/// dropped, and asked for again.
const MAX_UNCHECKED: usize = 8 << 20;

/// Once the map has not grown for this long, the lists that it lacks are not waited for. By then
/// replicas have turned from a silent core to the next.
const GROWN_AFTER: Duration = Duration::from_secs(2);

pub(super) struct Map {
    links: LinkMap,
    feed: Feed,
    /// When each route that needs the map next searches it.
    searches: BTreeMap<RouteId, Mono>,
    /// The map or trust has changed since the routes were last woken.
    has_news: bool,
    /// The trust store's generation when the lists were last judged.
    judged_at: u64,
    requests: Budget,
}

/// The lists as they come from a replica.
#[derive(Default)]
struct Feed {
    /// The replica, and the number of the connection to it.
    source: Option<(usize, u64)>,
    asked_at: Mono,
    /// Since when a reply is owed.
    owed_since: Option<Mono>,
    /// Some list that was sent is not held, and may be taken once trust has changed.
    has_missed: bool,
    afresh: bool,
    /// Requests have gone to the replica, so it must show that it runs.
    is_relied_on: bool,
    /// When it began, or last brought a member that the map lacked.
    grown_at: Option<Mono>,
    unchecked: VecDeque<Bytes>,
    unchecked_bytes: usize,
}

impl Default for Map {
    fn default() -> Map {
        Map {
            links: LinkMap::default(),
            feed: Feed::default(),
            searches: BTreeMap::new(),
            has_news: false,
            judged_at: 0,
            requests: REQUESTS,
        }
    }
}

impl Map {
    /// Takes on a route, if that has just come to need the map.
    pub fn serve(map: &mut Option<Box<Map>>, id: RouteId, route: &RouteState, now: Mono) {
        if route.requests.as_ref().is_some_and(|it| it.is_new()) {
            map.get_or_insert_default().searches.insert(id, now);
        }
    }

    /// Wakes the routes that lack a path or a spare.
    pub fn on_links_changed(&mut self, routes: &Routes, host: &Host) {
        for id in Vec::from_iter(self.searches.keys().copied()) {
            let requests = routes.get(id).and_then(|route| route.requests.as_ref());
            if !requests.is_some_and(|it| it.has_enough(host)) {
                self.wake(id, routes, host);
            }
        }
    }

    /// Has the route search again as soon as its pace allows, if it needs the map.
    pub fn wake(&mut self, id: RouteId, routes: &Routes, host: &Host) {
        if let Some(due) = self.searches.get_mut(&id) {
            *due = routes.get(id).map_or(Mono(0), |route| route.may_search_at(host).min(*due));
        }
    }
}

impl Feed {
    fn on_lists(&mut self, replica: usize, lists: Vec<Bytes>) {
        if self.source.is_none_or(|source| source.0 != replica) {
            return;
        }
        self.owed_since = None;
        for list in lists.into_iter().take(LISTS_PER_MESSAGE) {
            if self.unchecked_bytes + weight(&list) > MAX_UNCHECKED {
                return self.afresh = true;
            }
            self.unchecked_bytes += weight(&list);
            self.unchecked.push_back(list);
        }
    }

    /// Checks a few lists, and says whether any was new.
    fn check(
        &mut self,
        links: &mut LinkMap,
        verifier: &mut Verifier,
        trust: &TrustStore,
        now: Now,
    ) -> bool {
        let mut has_news = false;
        for bytes in self.unchecked.drain(..self.unchecked.len().min(LISTS_PER_MESSAGE)) {
            self.unchecked_bytes -= weight(&bytes);
            let Ok(list) = LinkList::decode(&bytes) else { continue };
            let was_lacking = links.get(list.isd_as()).is_none();
            let is_new = links.insert(list, verifier, trust, now.wall);
            if was_lacking && is_new.is_ok() {
                self.grown_at = Some(now.mono);
            }
            has_news |= is_new == Ok(true);
            self.has_missed |= is_new.is_err();
        }
        has_news
    }

    /// Follows the primary, or the next replica in turn while there is no reply, as from one on a
    /// release that has no map. Returns when to be called again.
    fn follow(&mut self, replicas: &mut Replicas, trust: &TrustStore, now: Mono) -> Mono {
        let same = self.source.filter(|it| replicas.connection(it.0) == Some(it.1));
        let replica = match same {
            Some(_) if now < self.due() => return self.due(),
            Some((replica, _)) if self.owed_since.is_none() => replica,
            Some((replica, _)) => (replica + 1) % replicas.count(),
            // A replica that is dead refuses at once, and is connected to again at its own pace.
            None if replicas.connection(replicas.primary()).is_none() => return now + SECOND / 10,
            None => replicas.primary(),
        };
        let afresh = std::mem::take(&mut self.afresh) || same.is_none_or(|it| it.0 != replica);
        let follow = Follow { reach: Reach::All.into(), afresh };
        self.is_relied_on = false;
        replicas.send(replica, body(Kind::Follow(follow)), trust);
        (self.source, self.asked_at) = (replicas.connection(replica).map(|it| (replica, it)), now);
        self.owed_since.get_or_insert(now);
        self.due()
    }

    /// The pauses double while no replica replies.
    fn due(&self) -> Mono {
        let pause = match self.owed_since {
            Some(since) => self.asked_at - since,
            None if self.afresh || self.is_relied_on => Duration::ZERO,
            None => FOLLOW_GAP,
        };
        self.asked_at + pause.clamp(SECOND, FOLLOW_GAP)
    }
}

impl Directory {
    pub(super) fn on_map_message(&mut self, replica: usize, message: MapMessage, now: Now) {
        let Some(map) = &mut self.map else { return };
        match message.kind {
            Some(Kind::Lists(it)) => map.feed.on_lists(replica, it.lists),
            Some(Kind::Granted(it)) => {
                let id = RouteId(it.asker.unwrap_or_default().tag);
                self.routes.update(id, &mut self.events, now, |route| {
                    route.on_granted(&it.segments, &mut self.verifier, &mut self.host, now)
                });
                map.wake(id, &self.routes, &self.host);
            }
            _ => {}
        }
    }

    /// Checks a few lists, or has one route search. Returns when to be called again.
    pub(super) fn use_map(&mut self, now: Now) -> Mono {
        self.map.take_if(|map| map.searches.is_empty() && map.feed.due() <= now.mono);
        let (Some(map), host) = (self.map.as_deref_mut(), &mut self.host) else {
            return Mono::NEVER;
        };
        let (feed, replicas) = (&mut map.feed, &mut self.fetcher.replicas);
        if map.judged_at != host.trust.generation() {
            (map.judged_at, map.has_news) = (host.trust.generation(), true);
            feed.afresh |= feed.has_missed;
            feed.has_missed = map.links.review(&host.trust, now.wall);
        } else if feed.due() <= now.mono {
            map.has_news |= map.links.review(&host.trust, now.wall);
        }
        let follow_at = feed.follow(replicas, &host.trust, now.mono);
        let has_checked = !feed.unchecked.is_empty();
        map.has_news |= feed.check(&mut map.links, &mut self.verifier, &host.trust, now);
        let replica = feed.source.map_or(replicas.primary(), |it| it.0);
        if !has_checked && std::mem::take(&mut map.has_news) {
            for id in Vec::from_iter(map.searches.keys().copied()) {
                map.wake(id, &self.routes, host);
            }
        }
        let next = map.searches.iter().map(|(&id, &due)| (due, id)).min();
        let Some((_, id)) = next.filter(|it| it.0 <= now.mono) else {
            let due = next.map_or(follow_at, |it| it.0.min(follow_at));
            return if has_checked { now.mono } else { due };
        };
        map.searches.remove(&id);
        let links = (&map.links, *map.feed.grown_at.get_or_insert(now.mono) + GROWN_AFTER);
        self.routes.update(id, &mut self.events, now, |route| {
            let Some((ways, due)) = route.search(links, &mut map.requests, host, now) else {
                return;
            };
            map.searches.insert(id, due);
            self.stats.map_searches += 1;
            self.stats.way_requests += ways.len() as u64;
            map.feed.is_relied_on |= !ways.is_empty();
            for way in ways {
                let ask = Ask { tag: id.0, way: Some(way.encode()) };
                replicas.send(replica, body(Kind::Ask(ask)), &host.trust);
            }
        });
        now.mono
    }
}

fn weight(list: &Bytes) -> usize {
    list.len() + size_of::<Bytes>()
}

fn body(kind: Kind) -> Body {
    Body::Map(MapMessage { kind: Some(kind) })
}
