//! The sets of segments that lookups ask for.
//!
//! Paths to one destination come from three sets: the asker's up segments, the core segments to
//! the destination's domain, and the destination's down segments. The first two serve many
//! destinations, so each set is asked for, cached and compared by digest on its own.

mod client;
mod intake;
mod name;
mod need;
mod standing;
mod work;

use std::sync::Arc;
use std::time::Duration;

use aws_lc_rs::digest::{Context, SHA256};
use tessa_clock::Wall;

pub use self::client::{Ask, Client, Ended, MAX_AVOIDED, PARK_FOR, Reply};
pub use self::intake::{Fetched, Gaps, each_answer};
pub use self::name::{BadQuestion, Breadth, SetKind, SetName};
pub use self::need::Need;
pub use self::standing::Standing;
pub use self::work::{HANDSHAKE, Waits, Work};
use crate::segment::truncated;
use crate::{Segment, Verified};

/// For this long after a segment was signed, its like may still be on the way.
const SETTLING: Duration = Duration::from_millis(1_500);

/// Verified segments, one per identity, with a digest of them all. Cheap to clone.
#[derive(Clone, Debug, Default)]
pub struct SegmentSet {
    segments: Arc<[Verified<Segment>]>,
    digest: u64,
}

impl SegmentSet {
    /// Keeps the newest segment of each identity.
    pub fn new(mut segments: Vec<Verified<Segment>>) -> SegmentSet {
        segments.sort_by_key(|segment| (segment.id(), std::cmp::Reverse(segment.version())));
        segments.dedup_by_key(|segment| segment.id());
        SegmentSet { digest: digest_of(segments.iter().map(|s| &**s)), segments: segments.into() }
    }

    /// The segments, by identity.
    pub fn segments(&self) -> &[Verified<Segment>] {
        &self.segments
    }

    /// Equal for equal sets; 0 for the empty one.
    pub fn digest(&self) -> u64 {
        self.digest
    }

    /// The set without the segments that fail `keep`.
    pub fn retain(self, mut keep: impl FnMut(&Verified<Segment>) -> bool) -> SegmentSet {
        if self.segments.iter().all(&mut keep) {
            return self;
        }
        SegmentSet::new(self.segments.iter().filter(|segment| keep(segment)).cloned().collect())
    }

    /// Whether beaconing changed it so lately that it may change again in a moment.
    pub fn is_settling(&self, now: Wall) -> bool {
        self.segments.iter().any(|segment| now < segment.version().signed_at + SETTLING)
    }
}

/// The [`SegmentSet::digest`] of segments in the order in which an answer lists them.
pub fn digest_of<'a>(segments: impl ExactSizeIterator<Item = &'a Segment>) -> u64 {
    if segments.len() == 0 {
        return 0;
    }
    let mut hash = Context::new(&SHA256);
    for segment in segments {
        hash.update(&segment.id().0);
        hash.update(&segment.version().to_bytes());
    }
    u64::from_be_bytes(truncated(hash))
}
