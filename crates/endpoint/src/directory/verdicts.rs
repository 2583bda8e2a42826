//! What the trust store makes of segments and paths. Routes share most of their segments, and a
//! host has thousands of paths, so each segment is judged once until trust changes.

use std::time::Duration;

use foldhash::HashMap;
use tessa_clock::Wall;
use tessa_path::{Path, Segment, SegmentId, Verified, Version};
use tessa_trust::TrustStore;
use tessa_wire::Isd;

/// How long a path stays in use if nothing replaces it, from when its trust ended, however late
/// that is noticed. With the changeover before it, this is 9 s of the 10 s allowed after a rollover.
pub(super) const DISTRUST_GRACE: Duration = Duration::from_secs(6);

#[derive(Default)]
pub(super) struct Verdicts {
    known: HashMap<(SegmentId, Version), Wall>,
    /// The domains in which a key has ever been superseded or lost. What was verified in any other
    /// is still good.
    doubted: Vec<Isd>,
    /// The trust store's, when those were found.
    generation: u64,
}

impl Verdicts {
    /// The earliest of its segments' ends.
    pub fn of_path(&mut self, path: &Path, trust: &TrustStore, now: Wall) -> Wall {
        path.segments().map(|segment| self.of(segment, trust, now)).min().unwrap_or(Wall::NEVER)
    }

    /// From when paths over the segment may not be used, expiry aside. Never, if its signers are
    /// trusted and have not moved on: no other makes new paths.
    pub fn of(&mut self, segment: &Verified<Segment>, trust: &TrustStore, now: Wall) -> Wall {
        if std::mem::replace(&mut self.generation, trust.generation()) != trust.generation() {
            self.known.clear();
            self.doubted = trust.warned_of(0).collect();
        }
        if !segment.hops().iter().any(|hop| self.doubted.contains(&hop.isd_as.isd())) {
            return Wall::NEVER;
        }
        let judge = || {
            let end = segment.trust_ends(&self.doubted, trust, now);
            end.map_or(Wall::NEVER, |end| end + DISTRUST_GRACE)
        };
        *self.known.entry((segment.id(), segment.version())).or_insert_with(judge)
    }
}

/// How many paths with these ends are losing trust, and when the first of them must go.
pub(super) fn next_review(ends: impl IntoIterator<Item = Wall>) -> (usize, Wall) {
    let losing = ends.into_iter().filter(|&end| end != Wall::NEVER);
    losing.fold((0, Wall::NEVER), |(count, first), end| (count + 1, end.min(first)))
}
