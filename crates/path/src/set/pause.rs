//! How long work is put off after a domain has replaced its keys.

use std::time::Duration;

use tessa_trust::TrustStore;

/// The size for which the pauses were measured. Larger networks keep them.
const FULL_SIZE: usize = 400;
const SMALLEST: usize = 20;

/// A pause that lasts `at_full_size` in a large network. A small one has less to put off, and is
/// better served by having all its paths back soon.
pub fn pause_by_size(trust: &TrustStore, at_full_size: Duration) -> Duration {
    at_full_size * trust.member_count().clamp(SMALLEST, FULL_SIZE) as u32 / FULL_SIZE as u32
}
