//! The paths that a host knows: their routes, their links, and one state for each that a peer has used.
//!
//! Nothing here decides anything. Each of the sender's parts keeps its own facts in a [`PathState`], and
//! is lent one peer's paths as [`Paths`] or [`PathsMut`].

mod links;
mod route;

use std::net::SocketAddr;
use std::ops::{Index, IndexMut};
use std::time::Duration;

use slotmap::{SlotMap, new_key_type};
use smallvec::SmallVec;
use tessa_clock::{Mono, Now, Wall};
use tessa_wire::IsdAs;

use self::links::Links;
pub use self::links::{LinkEnd, Name, Part, PartId, Sketch, entry};
use self::route::Routes;
pub use self::route::{Request, Route, RouteKey};
use super::admission::PendingLosses;
use super::health::Record;
use super::recovery::Timing;
use crate::SharedPath;
use crate::packet::SAFE_MTU;

new_key_type! {
    pub struct PathKey;
}

/// The paths of all of a host's peers.
pub struct PathTable {
    pub routes: Routes,
    pub links: Links,
    states: SlotMap<PathKey, PathState>,
    /// The host's own network, for its logs.
    local: IsdAs,
}

/// A path that one peer has used or probed.
pub struct PathState {
    pub path: SharedPath,
    pub router: Option<SocketAddr>,
    pub expiry: Wall,
    pub mtu: u16,
    /// Its place among the route's candidates, until the directory withdraws it.
    pub place: Option<usize>,
    /// Its first router and its links.
    pub links: SmallVec<[PartId; 8]>,
    /// Those, and all else that may lose its packets.
    pub parts: SmallVec<[PartId; 12]>,
    /// Its announced round trip, and the networks on it.
    pub announced: Duration,
    pub nodes: u8,
    /// What recovery, path health and admission know of it. Only its owner can change each.
    pub timing: Timing,
    pub record: Record,
    pub losses: PendingLosses,
}

/// Which paths one peer has, and which it uses. Steering owns this, and lends it only to be read.
#[derive(Default)]
pub struct PeerPaths {
    pub route: RouteKey,
    /// The paths that it has a state for, and their links.
    pub known: Vec<PathKey>,
    pub links: Sketch,
    /// Where messages go, and where their copies go.
    pub current: Option<PathKey>,
    pub spares: SmallVec<[PathKey; 2]>,
    /// The spare for protected messages alone, while a preference leaves the peer only one sound path.
    pub outside_spare: Option<PathKey>,
    /// It has been sent protected messages, so it always needs a spare.
    pub is_protected: bool,
    /// While packets are shrunk to [`SAFE_MTU`]: the size that was lost, and when to try that again.
    pub shrunk: Option<(u16, Mono)>,
}

/// One peer's paths at one moment.
#[derive(Clone, Copy)]
pub struct Paths<'a> {
    pub now: Mono,
    wall: Wall,
    pub own: &'a PeerPaths,
    table: &'a PathTable,
}

/// The same, for a part that updates its facts about them.
pub struct PathsMut<'a> {
    pub now: Mono,
    wall: Wall,
    pub own: &'a PeerPaths,
    table: &'a mut PathTable,
}

impl PathTable {
    pub fn new(local: IsdAs) -> PathTable {
        let (routes, links, states) = Default::default();
        PathTable { routes, links, states, local }
    }

    #[inline]
    pub fn of<'a>(&'a self, own: &'a PeerPaths, now: Now) -> Paths<'a> {
        Paths { now: now.mono, wall: now.wall, own, table: self }
    }

    #[inline]
    pub fn of_mut<'a>(&'a mut self, own: &'a PeerPaths, now: Now) -> PathsMut<'a> {
        PathsMut { now: now.mono, wall: now.wall, own, table: self }
    }

    pub fn insert(&mut self, state: PathState) -> PathKey {
        self.states.insert(state)
    }

    pub fn remove(&mut self, key: PathKey) {
        self.states.remove(key);
    }

    #[inline]
    pub fn states(&self) -> &SlotMap<PathKey, PathState> {
        &self.states
    }

    /// The paths that some peer has a state for.
    pub fn in_use(&self) -> impl Iterator<Item = &SharedPath> {
        self.states.values().map(|it| &it.path)
    }

    /// Follows a peer's paths into the new set of their route.
    pub fn renew(&mut self, own: &PeerPaths, now: Mono) {
        own.known.iter().for_each(|&it| self.routes.renew(own.route, &mut self.states[it], now));
    }

    /// A packet that left at `sent` has crossed the links of `path`, which refutes earlier notices.
    #[inline]
    pub fn on_ack(&mut self, path: PathKey, sent: Mono) {
        self.links.crossed(&self.states[path].links, sent);
    }
}

impl PeerPaths {
    /// Whether messages or their copies take `path`.
    pub fn is_in_use(&self, path: PathKey) -> bool {
        self.current == Some(path)
            || self.spares.contains(&path)
            || self.outside_spare == Some(path)
    }
}

impl<'a> Paths<'a> {
    #[inline]
    pub fn route(self) -> &'a Route {
        &self.table.routes.all[self.own.route]
    }

    /// The route under both ends' policies, if the peer prefers its paths.
    pub fn preferred_route(self) -> Option<&'a Route> {
        self.route().sources.map(|it| &self.table.routes.all[it.shared])
    }

    #[inline]
    pub fn links(self) -> &'a Links {
        &self.table.links
    }

    #[inline]
    pub fn state(self, key: PathKey) -> &'a PathState {
        &self.table[key]
    }

    /// The state of a path, unless that has been forgotten.
    #[inline]
    pub fn get(self, key: PathKey) -> Option<&'a PathState> {
        self.table.states.get(key)
    }

    #[inline]
    pub fn current(self) -> Option<PathKey> {
        self.own.current
    }

    pub fn known(self) -> impl Iterator<Item = (PathKey, &'a PathState)> {
        self.own.known.iter().map(move |&key| (key, &self.table[key]))
    }

    /// The state of the candidate at `place`, if it has one.
    pub fn find(self, place: usize) -> Option<PathKey> {
        self.known().find(|it| it.1.place == Some(place)).map(|it| it.0)
    }

    pub fn is_expired(self, place: usize) -> bool {
        self.wall >= self.route().candidates[place].expiry
    }

    /// Whether a notice or a link state says that one of a path's links has failed.
    pub fn is_reported(self, path: PathKey) -> bool {
        self.links().is_any_reported(&self[path].links)
    }

    /// The largest packet for `path`, unless that has been forgotten.
    #[inline]
    pub fn mtu(self, path: PathKey) -> Option<u16> {
        let limit = if self.own.shrunk.is_some() { SAFE_MTU } else { u16::MAX };
        Some(self.get(path)?.mtu.min(limit))
    }

    /// Traces one step of a peer whose search is at this `stage`.
    pub fn log(self, what: &str, path: Option<PathKey>, stage: u8) {
        tracing::trace!(
            at_ms = self.now.0 / 1_000_000,
            from = %self.table.local,
            to = %self.route().dst,
            stage,
            path = path.map(|key| tracing::field::display(&*self.table[key].path)),
            "{what}"
        );
    }
}

impl PathsMut<'_> {
    #[inline]
    pub fn read(&self) -> Paths<'_> {
        Paths { now: self.now, wall: self.wall, own: self.own, table: self.table }
    }

    /// A path's state, with the route and the links to read beside it.
    pub fn split(&mut self, key: PathKey) -> (&mut PathState, &Route, &Links) {
        let PathTable { routes, links, states, .. } = self.table;
        (&mut states[key], &routes.all[self.own.route], links)
    }

    /// Takes the peer's turn to probe a candidate's noticed links, if it is due.
    pub fn may_try(&mut self, place: usize) -> bool {
        self.table.links.may_try(self.table.routes.all[self.own.route].links(place), self.now)
    }
}

impl Index<PathKey> for PathTable {
    type Output = PathState;

    #[inline]
    fn index(&self, key: PathKey) -> &PathState {
        &self.states[key]
    }
}

impl IndexMut<PathKey> for PathTable {
    #[inline]
    fn index_mut(&mut self, key: PathKey) -> &mut PathState {
        &mut self.states[key]
    }
}

impl Index<PathKey> for Paths<'_> {
    type Output = PathState;

    #[inline]
    fn index(&self, key: PathKey) -> &PathState {
        &self.table[key]
    }
}

impl Index<PathKey> for PathsMut<'_> {
    type Output = PathState;

    #[inline]
    fn index(&self, key: PathKey) -> &PathState {
        &self.table[key]
    }
}

impl IndexMut<PathKey> for PathsMut<'_> {
    #[inline]
    fn index_mut(&mut self, key: PathKey) -> &mut PathState {
        &mut self.table[key]
    }
}
