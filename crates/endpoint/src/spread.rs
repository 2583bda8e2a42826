//! How peers share out the paths that are about equally fast.

use std::time::Duration;

/// Paths within this much and a sixteenth of each other count as equally fast.
const AS_FAST: Duration = Duration::from_millis(2);

/// What one peer adds to a path's `round_trip` before it takes the least. `draw` is random, and
/// fixed for that peer and path. Planners call this too, to forecast where traffic will go.
#[inline]
pub fn spread(round_trip: Duration, draw: u8) -> Duration {
    (AS_FAST + round_trip / 16) * draw.into() / 256
}
