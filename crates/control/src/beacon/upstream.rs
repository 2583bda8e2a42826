//! One link that beacons come in by: what its neighbour offers, and what has been asked of it.

use std::collections::BTreeMap;
use std::time::Duration;

use tessa_clock::{Budget, Mono};
use tessa_path::set::Need;
use tessa_path::{Segment, SegmentId};
use tessa_proto::tessa::beacon::beacon_message::Kind;
use tessa_proto::tessa::beacon::{Subscribe, Want};
use tessa_rpc::Peer;
use tessa_wire::{IfId, IsdAs};

use super::entry::Job;
use super::route::Itinerary;
use super::send;
use crate::context::Cx;

/// Beacons that one neighbour has been asked for and has not sent. Half is kept for first paths
/// and spares.
const WINDOW: usize = 64;

/// After this long, an unanswered want or a beacon without its keys counts as failed.
const PATIENCE: Duration = Duration::from_secs(5);

/// Beacons verified and signed for one link, however urgent its offers make them look.
const BUDGET: Budget = Budget::new(500, 500);

/// The origin at a core, and zero elsewhere.
pub(super) type PoolId = IsdAs;

pub(super) struct Upstream {
    /// The wrapping sum of its offers' stamps.
    pub digest: u64,
    /// The number of its last message of offers on the present connection.
    pub last_offers: u64,
    pub offer_counts: BTreeMap<PoolId, usize>,
    pub compare_at: Mono,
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
            last_offers: 0,
            offer_counts: BTreeMap::new(),
            compare_at: Mono(0),
            asked: BTreeMap::new(),
            budget: BUDGET,
        }
    }

    /// Compares offers if that is due, and returns when to be called again.
    pub fn poll(&mut self, cx: &mut Cx, ingress: IfId) -> Mono {
        let (now, peer) = (cx.now.mono, Peer::Neighbour(ingress));
        if self.compare_at <= now {
            self.compare_at = cx.next_round();
            if cx.is_connected(peer) {
                let Upstream { digest, last_offers, .. } = *self;
                send(cx, peer, Kind::Subscribe(Subscribe { digest, last_offers }));
            }
        }
        let refilled = (self.budget.available(now) == 0).then(|| self.budget.ready_at(WINDOW / 4));
        let deadlines = self.asked.values().map(|asked| asked.deadline);
        deadlines.chain(refilled).fold(self.compare_at, Mono::min)
    }

    /// How many more jobs it takes now.
    pub fn room(&self, need: Need, now: Mono) -> usize {
        let window = if need <= Need::NoSpare { WINDOW } else { WINDOW / 2 };
        window.saturating_sub(self.asked.len()).min(self.budget.available(now))
    }

    /// Asks for the beacons among `jobs`, and adds the segments that need none to `outdated`.
    pub fn start(
        &mut self,
        cx: &mut Cx,
        ingress: IfId,
        jobs: Vec<(PoolId, SegmentId, Job)>,
        outdated: &mut Vec<(IfId, Segment)>,
    ) {
        let deadline = cx.now.mono + PATIENCE + cx.work.allowance(cx.now.mono);
        let mut routes = Vec::new();
        self.budget.spend(jobs.len(), cx.now.mono);
        for (pool, id, job) in jobs {
            match job {
                Job::Fetch(route) => {
                    routes.push(Itinerary::encode(route.beacon()));
                    self.asked.insert(id, Asked { pool, deadline, beacon: None });
                }
                Job::Terminate(segment) => outdated.push((ingress, segment.clone())),
            }
        }
        if !routes.is_empty() {
            send(cx, Peer::Neighbour(ingress), Kind::Want(Want { routes, needed: Vec::new() }));
        }
    }
}
