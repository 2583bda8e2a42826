//! What the trust store makes of segments and paths. Routes share most of their segments, and a
//! host has thousands of paths, so each segment is judged once until trust changes.

use std::ops::Range;
use std::time::Duration;

use foldhash::HashMap;
use tessa_clock::{Mono, Wall};
use tessa_path::set::Standing;
use tessa_path::{Path, Segment, SegmentId, Verified, Version};
use tessa_trust::TrustStore;

/// How long a path stays in use if nothing replaces it, from when its trust ended, however late
/// that is noticed. With the changeover before it, this is 9 s of the 10 s allowed after a rollover.
pub(super) const DISTRUST_GRACE: Duration = Duration::from_secs(6);

/// A bad verdict is kept no longer than this, since late certificates change it; and than the
/// shorter time when its grace is about to end.
const LIFE: Duration = Duration::from_millis(1_500);
const LAST_LIFE: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Verdicts {
    /// With the time in which each stands.
    known: HashMap<(SegmentId, Version), (Verdict, Range<Wall>)>,
    /// The trust store's warnings and losses, when they were made.
    changes: u64,
}

/// From best to worst.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Verdict {
    Good,
    /// A signer has a new key, and the old one is trusted for a few seconds more.
    Superseded,
    /// No longer trusted, and within [`DISTRUST_GRACE`].
    InGrace,
    Unusable,
}

impl Verdicts {
    /// The verdict on the worst of its segments.
    pub fn of_path(&mut self, path: &Path, trust: &TrustStore, now: Wall) -> Verdict {
        path.segments().map(|segment| self.of(segment, trust, now)).max().unwrap_or(Verdict::Good)
    }

    pub fn of(&mut self, segment: &Verified<Segment>, trust: &TrustStore, now: Wall) -> Verdict {
        let changes = trust.warnings() + trust.losses();
        if std::mem::replace(&mut self.changes, changes) != changes {
            self.known.clear();
        }
        let judge = || match Standing::of(segment, trust, now) {
            Standing::Good => Verdict::Good,
            Standing::Superseded => Verdict::Superseded,
            Standing::Lapsed if segment.still_trusted(trust, now - DISTRUST_GRACE).is_ok() => {
                Verdict::InGrace
            }
            Standing::Lapsed | Standing::Banned => Verdict::Unusable,
        };
        let judge = || {
            let verdict = judge();
            let ends_soon = verdict == Verdict::InGrace
                && segment.still_trusted(trust, now + LIFE - DISTRUST_GRACE).is_err();
            (verdict, now..now + if ends_soon { LAST_LIFE } else { LIFE })
        };
        let known = self.known.entry((segment.id(), segment.version())).or_insert_with(judge);
        if known.0 != Verdict::Good && !known.1.contains(&now) {
            *known = judge();
        }
        known.0
    }
}

/// How many paths with these verdicts are losing trust and still allowed, and when they are next judged.
pub(super) fn next_review(mut verdicts: Vec<Verdict>, now: Mono) -> (usize, Mono) {
    verdicts.retain(|verdict| matches!(verdict, Verdict::Superseded | Verdict::InGrace));
    let due = match verdicts.iter().max() {
        None => Mono::NEVER,
        Some(Verdict::Superseded) => now + DISTRUST_GRACE,
        Some(_) => now + 2 * LAST_LIFE,
    };
    (verdicts.len(), due)
}
