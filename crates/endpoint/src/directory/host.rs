//! What all routes of a host share, and how it makes paths of the segments that it holds.

use std::collections::BTreeMap;
use std::hash::BuildHasher;

use foldhash::fast::FixedState;
use tessa_clock::{Budget, Now, Wall};
use tessa_path::set::{Breadth, SetKind, SetName, Work};
use tessa_path::{LinkStates, Path, Policy, Query, Segment, Verified, combine};
use tessa_trust::TrustStore;
use tessa_wire::{IfId, IsdAs};

use super::Options;
use super::held::Sets;
use super::refresh::Refreshes;
use super::verdicts::Verdicts;

/// Making this many paths takes about as long as one signature check.
const PATHS_PER_CHECK: usize = 4;

pub(super) struct Host {
    pub me: IsdAs,
    pub core: bool,
    pub options: Options,
    /// The place of each interface's router in the topology's list.
    pub routers: BTreeMap<IfId, usize>,
    pub trust: TrustStore,
    pub verdicts: Verdicts,
    pub link_states: LinkStates,
    pub rng: fastrand::Rng,
    pub work: Work,
    pub refreshes: Refreshes,
    /// The lookups that senders may cause.
    pub pleas: Budget,
}

/// Up, core and down segments whose signers are trusted and have not moved on.
#[derive(Default)]
pub(super) struct Stock(pub [Vec<Verified<Segment>>; 3]);

impl Host {
    /// A core's paths start with one of its own core segments, so it needs no others.
    pub fn name(&self, kind: SetKind, breadth: Breadth) -> SetName {
        match kind {
            SetKind::Up => SetName::UP,
            SetKind::Core(_) | SetKind::Origin(_) => SetName { kind, breadth, local: self.core },
            SetKind::Down(_) => SetName { kind, breadth, local: false },
        }
    }

    pub fn is_core(&self, isd_as: IsdAs, now: Wall) -> bool {
        self.trust.cores(isd_as.isd(), now).contains(&isd_as)
    }

    pub fn is_good(&mut self, segment: &Verified<Segment>, now: Wall) -> bool {
        self.verdicts.of(segment, &self.trust, now) == Wall::NEVER
    }

    /// Whether no link of the path is signed down.
    pub fn is_up(&self, path: &Path) -> bool {
        let is_down = |isd_as, id| id != 0 && self.link_states.is_down(isd_as, id);
        !path
            .hops()
            .iter()
            .any(|it| is_down(it.isd_as, it.ingress) || is_down(it.isd_as, it.egress))
    }

    /// The good ones among `segments`, which are of sets of these kinds.
    pub fn stock<'a>(
        &mut self,
        segments: impl Iterator<Item = (SetKind, &'a Verified<Segment>)>,
        now: Wall,
    ) -> Stock {
        let mut stock = Stock::default();
        for (kind, segment) in segments.filter(|(_, segment)| self.is_good(segment, now)) {
            stock.0[Stock::place(kind)].push(segment.clone());
        }
        stock
    }

    /// The cores above `dst` by the held segments that are up and cross none of `avoid`, nearest
    /// to it first. A core is above itself.
    pub fn origins(
        &self,
        sets: &Sets,
        dst: IsdAs,
        avoid: &[(IsdAs, IfId)],
        now: Wall,
    ) -> Vec<IsdAs> {
        let is_way = |down: &&Verified<Segment>| {
            down.servable(now) && !self.link_states.blocks(down) && !down.crosses(avoid)
        };
        let mut downs = Vec::from_iter(sets.of_kind(SetKind::Down(dst)).filter(is_way));
        downs.sort_by_key(|down| down.latency_us());
        let own = self.is_core(dst, now).then_some(dst);
        let mut origins = Vec::new();
        for origin in own.into_iter().chain(downs.iter().map(|down| down.first())) {
            if origin != self.me && !origins.contains(&origin) {
                origins.push(origin);
            }
        }
        origins
    }

    /// Up to `limit` paths to `dst` over links that are up and not among `avoid`.
    pub fn combine(
        &mut self,
        stock: &Stock,
        wanted: (IsdAs, &Policy),
        avoid: &[(IsdAs, IfId)],
        limit: usize,
        now: Now,
    ) -> Vec<Path> {
        let ([ups, cores, downs], (dst, policy)) = (&stock.0, wanted);
        let paths = combine(&Query {
            src: self.me,
            dst,
            ups,
            cores,
            downs,
            policy,
            is_down: &|isd_as, id| {
                self.link_states.is_down(isd_as, id)
                    || avoid.contains(&(isd_as, id))
                    || isd_as == self.me && !self.routers.contains_key(&id)
            },
            router_of: &|id| self.routers.get(&id).copied().unwrap_or(0),
            now: now.wall,
            limit,
        });
        self.work.spend(1 + paths.len() / PATHS_PER_CHECK, now.mono);
        paths
    }
}

impl Stock {
    /// Changes when any of its segments does.
    pub fn stamp(&self) -> u64 {
        let segments = self.0.iter().flatten().map(|it| (it.id(), it.version()));
        FixedState::default().hash_one(Vec::from_iter(segments))
    }

    /// Where the segments of such a set are.
    pub fn place(kind: SetKind) -> usize {
        match kind {
            SetKind::Up => 0,
            SetKind::Core(_) | SetKind::Origin(_) => 1,
            SetKind::Down(_) => 2,
        }
    }

    /// Whether `src` has a way up and `dst` a way down that `is_way` accepts, as far as they need one.
    /// If not, no core segment can help.
    pub fn has_both_ends(&self, are_cores: [bool; 2], is_way: impl Fn(&Segment) -> bool) -> bool {
        let [ups, _, downs] = &self.0;
        let has_way = |(is_core, own): (bool, &Vec<Verified<Segment>>)| {
            is_core || own.iter().any(|segment| is_way(segment))
        };
        are_cores.into_iter().zip([ups, downs]).all(has_way)
    }
}
