//! The paths to one network under one policy, laid out so that all can be priced in one sweep.

use std::sync::Arc;
use std::time::Duration;

use tessa_clock::{Mono, Wall};
use tessa_path::{Path, Policy};
use tessa_wire::IsdAs;

use super::search::Search;
use super::{LaneKey, PartId, Parts, Routers, SAFE_MTU};
use crate::directory::NoPaths;
use crate::engine::SessionKey;

#[derive(Default)]
pub(crate) struct Route {
    /// Fastest first.
    pub paths: Arc<[Path]>,
    /// Why there are no paths, once the directory has said.
    pub lack: Option<NoPaths>,
    pub sessions: Vec<SessionKey>,
    pub(super) dst: IsdAs,
    pub(super) policy: Policy,
    /// Those of `paths` that can be used.
    pub(super) candidates: Vec<Candidate>,
    /// The parts of each candidate in turn.
    parts: Vec<PartId>,
    /// The least that round trips have lately taken beyond what was announced.
    pub(super) least_excess: Least,
    pub(super) ask_around_at: Mono,
    pub(super) ask_more_at: Mono,
    pub(super) ask_more_gap: Duration,
    pub(super) retest_at: Mono,
    pub(super) search: Search,
    stray_at: Mono,
}

/// What it takes to price a path. Most are never used, and never get a lane.
pub(super) struct Candidate {
    pub lane: Option<LaneKey>,
    pub expiry: Wall,
    /// Its place in the route's paths.
    pub index: u32,
    announced_us: u32,
    /// Where its parts begin, how many of them can be blamed, and how many there are.
    first: u32,
    blamable: u8,
    count: u8,
}

impl Candidate {
    /// Twice the announced latency.
    pub fn announced(&self) -> Duration {
        Duration::from_micros(self.announced_us.into())
    }
}

impl Route {
    pub(super) fn new(dst: IsdAs, policy: Policy) -> Route {
        Route { dst, policy, ..Route::default() }
    }

    /// Takes new paths, and returns the candidates that it had. Every packet that a session sends
    /// takes a candidate's path, so this is where the policy is enforced, whatever the directory
    /// handed over.
    pub(super) fn survey(
        &mut self,
        paths: Arc<[Path]>,
        routers: &Routers,
        known: &mut Parts,
    ) -> Vec<Candidate> {
        let old = std::mem::replace(&mut self.candidates, Vec::with_capacity(paths.len()));
        self.parts.clear();
        for (index, path) in paths.iter().enumerate() {
            let router = path.raw().first_egress().map(|egress| routers.get(&egress));
            if router == Some(None) || self.policy.check(path.hops()).is_err() || !has_room(path) {
                continue;
            }
            let first = self.parts.len();
            self.parts.extend(router.flatten().map(|&addr| known.router(addr)));
            self.parts.extend(path.hops().array_windows().map(|[near, far]| {
                known.link([(near.isd_as, near.egress), (far.isd_as, far.ingress)])
            }));
            let blamable = (self.parts.len() - first) as u8;
            let crossed = path.hops().iter().filter(|hop| hop.ingress != 0 && hop.egress != 0);
            self.parts.extend(crossed.map(|hop| known.network(hop.isd_as)));
            self.candidates.push(Candidate {
                lane: None,
                expiry: path.expiry(),
                index: index as u32,
                announced_us: u32::try_from(path.latency().as_micros() * 2).unwrap_or(u32::MAX),
                first: first as u32,
                blamable,
                count: (self.parts.len() - first) as u8,
            });
        }
        self.parts.shrink_to_fit();
        self.paths = paths;
        old
    }

    /// Loss is scattered only if many routes have it, so each counts once a second.
    pub fn may_count_stray(&mut self, now: Mono) -> bool {
        let may = now - self.stray_at >= Duration::from_secs(1);
        if may {
            self.stray_at = now;
        }
        may
    }

    /// A candidate's first router and its links.
    pub(super) fn blamable(&self, candidate: &Candidate) -> &[PartId] {
        &self.parts[candidate.first as usize..][..candidate.blamable.into()]
    }

    /// Those, and the networks that it crosses. Paths do not say which links share a router or a
    /// machine, but two through one network may.
    pub(super) fn exposure(&self, candidate: &Candidate) -> &[PartId] {
        &self.parts[candidate.first as usize..][..candidate.count.into()]
    }
}

/// Whether the path leaves room for the longest addresses and a receipt.
fn has_room(path: &Path) -> bool {
    usize::from(path.mtu().min(SAFE_MTU)) >= path.raw().as_bytes().len() + 400
}

/// The least of the recent samples: those of the present period and of the one before.
#[derive(Default)]
pub(super) struct Least {
    periods: Option<[Duration; 2]>,
    period_end: Mono,
}

impl Least {
    const PERIOD: Duration = Duration::from_secs(5);

    pub fn get(&self) -> Duration {
        self.periods.map_or(Duration::ZERO, |[before, present]| before.min(present))
    }

    pub fn add(&mut self, sample: Duration, now: Mono) {
        let [before, present] = self.periods.get_or_insert([sample; 2]);
        if now >= self.period_end {
            (*before, *present, self.period_end) = (*present, sample, now + Self::PERIOD);
        }
        *present = sample.min(*present);
    }
}
