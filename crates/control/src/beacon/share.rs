//! How many segments a member keeps.
//!
//! A core's budget is shared equally by the origins. Where there are so many that a share is less
//! than a host wants, it is raised for those origins that somebody does want more of.

use std::collections::BTreeMap;
use std::time::Duration;

use tessa_clock::Mono;
use tessa_proto::tessa::beacon::Wish;
use tessa_store::Shelf;
use tessa_wire::IsdAs;

use crate::context::Cx;

/// A core's segments from all origins together.
const CORE_SEGMENTS: usize = 1_700;

/// From one origin, at most the paths that a host keeps to one peer. At least the fastest and the
/// ways round its parts, which exceeds the budget only beyond 280 origins.
const PER_ORIGIN: [usize; 2] = [6, 50];

/// The 20 paths that a host wants, and two to spare.
pub(super) const ENOUGH: usize = 22;

/// What wishes may add: those of the core's own hosts, and as much for those of other members.
/// Further wishes are ignored until one has lapsed.
const WISHED_SEGMENTS: usize = CORE_SEGMENTS / 2;

/// Hosts look their destinations up again every hour. A wish is renewed in its second half.
const WISH_LASTS: Duration = Duration::from_secs(3 * 3600);

/// How long full stores take to refill after new keys. With the checks of its siblings and the
/// offers to its neighbours, that takes about a tenth of a processor for each core.
const REFILL: Duration = Duration::from_secs(40);

/// Any other member's up segments.
const UP_SEGMENTS: usize = 32;

/// The places in each of this member's pools.
#[derive(Clone, Default)]
pub(super) struct Shares {
    equal: usize,
    /// How many segments each core keeps.
    core_segments: usize,
    /// How many and until when, by origin and by whether this core's own hosts wished for them.
    wished: BTreeMap<(IsdAs, bool), (usize, Mono)>,
}

impl Shares {
    pub fn of(&self, origin: IsdAs) -> usize {
        let wished = self.wished.range((origin, false)..=(origin, true));
        wished.map(|(_, &(count, _))| count).fold(self.equal, usize::max)
    }

    /// The TRCs say who may originate, so that no neighbour's offers can shrink another origin's
    /// share. Returns whether any has changed.
    pub fn renew(&mut self, cx: &Cx) -> bool {
        let cores = cx.trust.domains().map(|isd| cx.trust.cores(isd, cx.now.wall).len());
        let origins = cores.sum::<usize>().saturating_sub(1).max(1);
        let at_cores = (CORE_SEGMENTS / origins).clamp(PER_ORIGIN[0], PER_ORIGIN[1]);
        let equal = if cx.member.topology.core { at_cores } else { UP_SEGMENTS };
        let before = (self.equal, self.core_segments);
        (self.equal, self.core_segments) = (equal, at_cores * origins);
        let lapsed = self.wished.extract_if(.., |_, wish| wish.1 <= cx.now.mono).count();
        before != (self.equal, self.core_segments) || lapsed > 0
    }

    /// How long a pool makes do with its spares once keys have been superseded. Senders keep their
    /// old paths at first, and every processor is needed to give them new ones. All cores come to
    /// one origin at the same time, so that its segments spread in one wave. Up segments, which have
    /// no one `origin`, do not wait: they are little work, and every route from or to their member needs them.
    pub fn refill_after(&self, origin: Option<IsdAs>) -> Duration {
        let Some(origin) = origin else { return Duration::ZERO };
        let draw = fastrand::Rng::with_seed(origin.0).f32();
        // Stores that are not full mean fewer cores too, so the work shrinks with the square.
        let fullness = (self.core_segments as f32 / CORE_SEGMENTS as f32).min(1.0);
        REFILL.mul_f32(fullness * fullness * (0.25 + draw))
    }

    pub fn can_grow(&self) -> bool {
        self.equal < PER_ORIGIN[1]
    }

    /// When the next wish lapses.
    pub fn renew_at(&self) -> Mono {
        self.wished.values().map(|&(_, until)| until).min().unwrap_or(Mono::NEVER)
    }

    /// Returns whether the wish was news.
    pub fn on_wish(&mut self, cx: &Cx, wish: Wish) -> bool {
        let (origin, now) = (IsdAs(wish.origin), cx.now.mono);
        // A host that finds too few goes on to ask for all, perhaps before its first wish is met.
        let has_enough = || cx.store.starting_at(Shelf::Core, origin).count() >= ENOUGH;
        let count = if wish.all && has_enough() { PER_ORIGIN[1] } else { ENOUGH };
        let key = (origin, wish.by_host);
        let is_known = |&(had, until): &(usize, Mono)| {
            had > count || had == count && now + WISH_LASTS / 2 < until
        };
        if count <= self.equal
            || self.wished.get(&key).is_some_and(is_known)
            || !cx.member.topology.core
            || !cx.trust.cores(origin.isd(), cx.now.wall).contains(&origin)
        {
            return false;
        }
        let others = self.wished.iter().filter(|(other, _)| other.1 == key.1 && **other != key);
        let counts = others.map(|(_, &(count, _))| count).chain([count]);
        let fits =
            counts.map(|count| count.saturating_sub(self.equal)).sum::<usize>() <= WISHED_SEGMENTS;
        if fits {
            self.wished.insert(key, (count, now + WISH_LASTS));
        }
        fits
    }
}
