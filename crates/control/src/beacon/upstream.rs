//! One link that beacons come in by: what is to be asked of that neighbour, and what has been.

use std::collections::BTreeMap;
use std::time::Duration;

use tessa_clock::{Budget, Mono};
use tessa_path::{Segment, SegmentId};
use tessa_proto::tessa::beacon::beacon_message::Kind;
use tessa_proto::tessa::beacon::{Subscribe, Want};
use tessa_rpc::Peer;
use tessa_wire::{IfId, IsdAs};

use super::local::Local;
use super::pool::{Pool, Work};
use super::route::Route;
use super::send;
use crate::replica::Cx;

/// Beacons that one neighbour has been asked for and has not sent.
const WINDOW: usize = 64;

/// After this long, an unanswered want or a beacon without its keys counts as failed.
const PATIENCE: Duration = Duration::from_secs(5);

/// Beacons verified and signed for one link. The rest wait, the most important first.
const BUDGET: Budget = Budget::new(500, 500);

/// The origin at a core, and zero elsewhere.
pub(super) type PoolId = IsdAs;

pub(super) struct Upstream {
    /// The wrapping sum of its offers' stamps.
    pub digest: u64,
    pub offer_counts: BTreeMap<PoolId, usize>,
    pub compare_at: Mono,
    /// By rank, so that every origin gets its first segment before any gets its second. A pool
    /// has one place for each rank, which bounds the queue.
    pub queue: BTreeMap<(usize, PoolId), SegmentId>,
    pub asked: BTreeMap<SegmentId, Asked>,
    budget: Budget,
}

pub(super) struct Asked {
    pub pool: PoolId,
    pub deadline: Mono,
    /// The answer, until it is verified. It may come ahead of a signer's chain.
    pub beacon: Option<Segment>,
}

impl Upstream {
    pub fn new() -> Upstream {
        Upstream {
            digest: 0,
            offer_counts: BTreeMap::new(),
            compare_at: Mono(0),
            queue: BTreeMap::new(),
            asked: BTreeMap::new(),
            budget: BUDGET,
        }
    }

    /// Works off the queue as far as window and budget allow, and returns when to go on.
    pub fn work(
        &mut self,
        cx: &mut Cx,
        local: &Local,
        ingress: IfId,
        pools: &BTreeMap<PoolId, Pool>,
        outdated: &mut Vec<(IfId, Segment)>,
    ) -> Mono {
        let (now, peer) = (cx.now.mono, Peer::Neighbour(ingress));
        if self.compare_at <= now {
            self.compare_at = cx.next_round();
            if cx.is_connected(peer) {
                send(cx, peer, Kind::Subscribe(Subscribe { digest: self.digest }));
            }
        }
        let (mut routes, mut next) = (Vec::new(), self.compare_at);
        while self.asked.len() < WINDOW && !self.queue.is_empty() {
            if self.budget.available(now) == 0 {
                next = next.min(self.budget.ready_at(WINDOW / 4));
                break;
            }
            let Some(((_, pool), id)) = self.queue.pop_first() else { break };
            let work = pools.get(&pool).filter(|_| !self.asked.contains_key(&id));
            match work.and_then(|pool| pool.work(cx, local, id)) {
                Some(Work::Fetch(route)) => {
                    routes.push(Route::encode(route.beacon()));
                    self.asked.insert(id, Asked { pool, deadline: now + PATIENCE, beacon: None });
                }
                Some(Work::Terminate(segment)) => outdated.push((ingress, segment)),
                None => continue,
            }
            self.budget.spend(1, now);
        }
        if !routes.is_empty() {
            send(cx, peer, Kind::Want(Want { routes }));
        }
        self.asked.values().map(|asked| asked.deadline).fold(next, Mono::min)
    }
}
