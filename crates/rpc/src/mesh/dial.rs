//! Our standing wish for a connection to one peer: which path and which replica to try next.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use quinn_proto::ConnectionHandle;
use tessa_wire::{IfId, IsdAs};

use crate::{ControlPath, Peer, Routes};

/// How long a link stays in doubt after a route over it went silent.
const SILENT_DOUBT: Duration = Duration::from_secs(10);
/// The same after a route let only some packets through, as small ones. No link state will tell of
/// that, and only the next large message would show that it lasts.
const STUCK_DOUBT: Duration = Duration::from_secs(600);
/// A round trip that is so much longer than announced takes all of a lookup's time.
const DRAG: Duration = Duration::from_secs(1);
/// A route in use is chosen afresh this often, which keeps it clear of its expiry.
const ROUTE_LIFETIME: Duration = Duration::from_secs(2);
/// However quickly routes change, a route is not chosen afresh more often than this.
const ROUTE_SETTLING: Duration = Duration::from_millis(50);
/// A member that asks us to call elsewhere gets no more handshakes than one in this time.
const ASIDE_GAP: Duration = Duration::from_millis(500);
/// Routers wrap replica numbers round, and this is a multiple of 1, 3 and 5.
const REPLICA_CYCLE: u16 = 15;

pub struct Dial {
    /// Handshakes under way. The first to finish wins.
    pub attempts: Vec<ConnectionHandle>,
    pub next_attempt: Instant,
    /// When the open connection last left a silent route.
    pub switched: Option<Instant>,
    pub has_answered: bool,
    /// The member, if it has turned us away for speaking another version of the protocol.
    pub other_version: Option<IsdAs>,
    tried: u32,
    next_aside: Instant,
    last_called: Option<u16>,
    chosen: Option<Chosen>,
    /// The round trip for which a route was last left, until there has been a good one.
    dragged: Duration,
    /// Links on routes that went silent: how often, and until when that counts.
    doubts: BTreeMap<(IsdAs, IfId), (u32, Instant)>,
    /// Links on routes that got stuck, and until when that counts. Any silence weighs more.
    stuck: BTreeMap<(IsdAs, IfId), Instant>,
}

/// Why a route is left.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Failure {
    Silent,
    /// It lets only some packets through, or all far too late.
    Stuck,
}

struct Chosen {
    links: Vec<(IsdAs, IfId)>,
    latency: Duration,
    at: Instant,
    generation: u64,
}

impl Dial {
    pub fn new(now: Instant) -> Dial {
        Dial {
            attempts: Vec::new(),
            next_attempt: now,
            switched: None,
            has_answered: false,
            other_version: None,
            tried: 0,
            next_aside: now,
            last_called: None,
            chosen: None,
            dragged: Duration::ZERO,
            doubts: BTreeMap::new(),
            stuck: BTreeMap::new(),
        }
    }

    /// Starts an attempt: returns the route and the replica to try, counted from 1. Its rival
    /// waits for `allowance` longer than usual.
    pub fn attempt(
        &mut self,
        peer: Peer,
        routes: &dyn Routes,
        last_answered: &BTreeMap<IsdAs, u16>,
        allowance: Duration,
        now: Instant,
    ) -> Option<(ControlPath, u16)> {
        // A refusal proves no more of a route than silence, since any network on it can forge one.
        if self.has_tried() || !self.attempts.is_empty() {
            self.doubt(Failure::Silent, now);
        }
        let Some(route) = self.choose(peer, routes, now) else {
            self.next_attempt = now + Duration::from_millis(200);
            return None;
        };
        self.tried += 1;
        self.next_attempt =
            now + route.latency * 2 + allowance + Duration::from_millis(250) * self.tried.min(4);
        let first = last_answered.get(&route.to).copied().unwrap_or(1);
        let replica = self.last_called.map_or(first, |last| last % REPLICA_CYCLE + 1);
        self.last_called = Some(replica);
        Some((route, replica))
    }

    /// The route for a call beside a connection that works, unless there has just been one.
    pub fn aside(&mut self, peer: Peer, routes: &dyn Routes, now: Instant) -> Option<ControlPath> {
        if now < self.next_aside {
            return None;
        }
        self.next_aside = now + ASIDE_GAP;
        self.choose(peer, routes, now)
    }

    /// Whether it has made an attempt since its last success.
    pub fn has_tried(&self) -> bool {
        self.tried > 0
    }

    /// An attempt was turned away, so the next replica need not wait for it.
    pub fn on_refused(&mut self, now: Instant) {
        let pause = Duration::from_millis(20) * self.tried.min(25);
        self.next_attempt = self.next_attempt.min(now + pause);
    }

    /// An attempt has succeeded, or the open connection is answering again.
    pub fn on_success(&mut self, now: Instant) {
        (self.tried, self.has_answered, self.other_version) = (0, true, None);
        // A peer that closes every connection at once is not dialled in a tight loop.
        self.next_attempt = now + Duration::from_millis(200);
    }

    /// Whether the route in use should be chosen afresh.
    pub fn is_outdated(&self, routes: &dyn Routes, now: Instant) -> bool {
        self.chosen.as_ref().is_none_or(|chosen| {
            let changed = chosen.generation != routes.routes_generation();
            now >= chosen.at + if changed { ROUTE_SETTLING } else { ROUTE_LIFETIME }
        })
    }

    /// Doubts the route in use if the `measured` round trip is far too long. Patience grows with that, so a
    /// delay that creeps up is never a silence. While the measure falls, it is still that of an earlier route.
    pub fn judge_round_trip(&mut self, measured: Duration, now: Instant) {
        if self.chosen.as_ref().is_none_or(|chosen| measured < chosen.latency * 2 + DRAG) {
            self.dragged = Duration::ZERO;
        } else if measured > self.dragged {
            self.dragged = measured;
            self.doubt(Failure::Stuck, now);
        }
    }

    /// Blames every link of the route last chosen.
    pub fn doubt(&mut self, failure: Failure, now: Instant) {
        for link in self.chosen.iter().flat_map(|chosen| &chosen.links) {
            if failure == Failure::Stuck {
                self.stuck.insert(*link, now + STUCK_DOUBT);
            } else {
                let (count, until) = self.doubts.entry(*link).or_insert((0, now));
                (*count, *until) = (*count + 1, now + SILENT_DOUBT);
            }
        }
    }

    /// The best route among those with the least doubt on them. Of those that have been stuck, that
    /// is the one that was longest ago, so that a wrong mark keeps no connection on a bad route.
    pub fn choose(&mut self, peer: Peer, routes: &dyn Routes, now: Instant) -> Option<ControlPath> {
        self.doubts.retain(|_, (_, until)| now < *until);
        self.stuck.retain(|_, until| now < *until);
        let doubt = |route: &ControlPath| -> (u32, Vec<Instant>) {
            let silences = route.links.iter().filter_map(|link| self.doubts.get(link));
            let stuck = route.links.iter().filter_map(|link| self.stuck.get(link));
            let mut newest_first: Vec<_> = stuck.copied().collect();
            newest_first.sort_unstable_by(|a, b| b.cmp(a));
            (silences.map(|(count, _)| count).sum(), newest_first)
        };
        let clear = routes.routes(peer).find(|route| doubt(route) == (0, Vec::new()));
        let route = clear.or_else(|| routes.routes(peer).min_by_key(doubt));
        let (links, latency) =
            route.as_ref().map(|route| (route.links.clone(), route.latency)).unwrap_or_default();
        self.chosen =
            Some(Chosen { links, latency, at: now, generation: routes.routes_generation() });
        route
    }
}
