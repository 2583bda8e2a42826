//! The order in which a pool replaces its segments when their signers have new keys.
//!
//! A domain that replaces all its keys outdates half of all segments at once. Senders need only a
//! few of them to go on, so each pool replaces its most important ones at once, and the rest when
//! the senders have theirs.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use tessa_clock::Mono;
use tessa_path::set::pause_by_size;
use tessa_store::Shelf;
use tessa_wire::{IfId, IsdAs};

use super::local::Local;
use crate::replica::Cx;

/// How many segments are replaced at once: in a core's pool for one origin, and among up segments.
const FIRST_CORE: usize = 3;
const FIRST_UP: usize = 10;

/// In a large network, the rest follow after this long, and up to [`REST_SPREAD`] later.
const REST_AFTER: Duration = Duration::from_secs(14);
const REST_SPREAD: Duration = Duration::from_secs(12);

/// How long after new keys the last pool begins to replace the rest.
pub(crate) fn rekeying_lasts(cx: &Cx) -> Duration {
    pause_by_size(&cx.trust, REST_AFTER + REST_SPREAD)
}

/// A pool's progress.
#[derive(Default)]
pub(super) struct Rekeying {
    /// When it replaces the rest, while it has segments under old keys.
    rest_at: Option<Mono>,
    /// Whether it has a usable segment under the present keys.
    has_first: bool,
}

/// Says when each segment is replaced, during one review of a pool.
pub(super) struct Turns {
    first: usize,
    /// Segments under present keys, held or under way.
    sound: usize,
    /// The routers by which they come in.
    routers: BTreeSet<Option<SocketAddr>>,
    now: Mono,
    rest_at: Mono,
}

impl Rekeying {
    /// Until when the pool is content with what it has replaced.
    pub fn waits_until(&self, now: Mono) -> Option<Mono> {
        self.rest_at.filter(|&at| self.has_first && now < at)
    }

    /// For a pool that holds `sound` segments on these interfaces, and so many `old` ones.
    pub fn turns(
        &mut self,
        cx: &Cx,
        local: &Local,
        origin: IsdAs,
        sound: &[IfId],
        old: usize,
    ) -> Turns {
        // All cores come to one origin at the same time, so that its segments spread in one wave.
        let (first, by) =
            if local.shelf == Shelf::Core { (FIRST_CORE, origin) } else { (FIRST_UP, cx.me) };
        let share = || fastrand::Rng::with_seed(by.0).f32();
        let pause = || pause_by_size(&cx.trust, REST_AFTER + REST_SPREAD.mul_f32(share()));
        let rest_at = self.rest_at.unwrap_or_else(|| cx.now.mono + pause());
        *self = Rekeying { rest_at: (old > 0).then_some(rest_at), has_first: !sound.is_empty() };
        let routers = sound.iter().map(|&ingress| router(cx, ingress)).collect();
        Turns { first, sound: sound.len(), routers, now: cx.now.mono, rest_at }
    }
}

impl Turns {
    /// When to replace a segment that can be replaced now. Ask in the order of rank.
    ///
    /// Those of the first ranks may be long in coming, so until there are enough, any will do.
    /// Nor are there enough while all come in by one router.
    pub fn take(&mut self, cx: &Cx, rank: usize, ingress: IfId) -> Mono {
        let router = router(cx, ingress);
        let adds_router = self.routers.len() < 2 && !self.routers.contains(&router);
        if rank.min(self.sound) >= self.first && !adds_router {
            return self.rest_at;
        }
        self.sound += 1;
        self.routers.insert(router);
        self.now
    }
}

fn router(cx: &Cx, ingress: IfId) -> Option<SocketAddr> {
    cx.member.topology.router_of(ingress).map(|router| router.internal_addr)
}
