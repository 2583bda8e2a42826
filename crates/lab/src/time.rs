//! The time that histories record.

use std::time::{SystemTime, UNIX_EPOCH};

use tessa_check::history::Nanos;

/// The machine's wall clock, which no event skews.
#[inline]
pub(crate) fn now() -> Nanos {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_nanos() as Nanos)
}
