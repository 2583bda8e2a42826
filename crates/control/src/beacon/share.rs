//! How many segments a member keeps.

use tessa_store::Shelf;

use super::local::Local;
use crate::context::Cx;

/// A core's segments from all origins together.
const CORE_SEGMENTS: usize = 1_700;

/// From one origin, at most the paths that a host keeps to one peer. At least the fastest and the
/// ways round its parts, which exceeds the budget only beyond 280 origins.
const PER_ORIGIN: [usize; 2] = [6, 50];

/// Any other member's up segments.
const UP_SEGMENTS: usize = 32;

/// The places in each of this member's pools. The TRCs say who may originate, so that no
/// neighbour's offers can shrink another origin's share.
pub(super) fn share(cx: &Cx, local: &Local) -> usize {
    if local.shelf != Shelf::Core {
        return UP_SEGMENTS;
    }
    let cores: usize = cx.trust.domains().map(|isd| cx.trust.cores(isd, cx.now.wall).len()).sum();
    (CORE_SEGMENTS / cores.saturating_sub(1).max(1)).clamp(PER_ORIGIN[0], PER_ORIGIN[1])
}
