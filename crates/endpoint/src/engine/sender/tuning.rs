//! The constants of [`lease`](super::lease), and where each comes from.

use std::time::Duration;

use super::PROMISE;
use crate::engine::LEASE;

/// A lease is renewed at this age, which leaves the probe as long as a failover has.
pub(super) const RENEW_AT: Duration = LEASE.saturating_sub(PROMISE);
/// Leases are looked at this often, so that a lost probe can be repeated within that time.
pub(super) const RENEW_EVERY: Duration = Duration::from_millis(200);
/// A peer that leaves so many probes in a row unanswered has probably gone. Its next message knocks.
pub(super) const RENEW_TRIES: u8 = 2;
/// A peer is expected to get another message for this long after its last, as its route is kept.
pub(super) const EXPECTED_FOR: Duration = Duration::from_secs(60);
/// So many messages pay for one such probe. The peak needs about one in sixty (journal/keeping-leases.md).
pub(super) const MESSAGES_PER_RENEWAL: usize = 16;
/// A knock on a shorter round trip costs less than it takes to notice a cut, so it is not worth a probe.
pub(super) const DEAR_KNOCK: Duration = Duration::from_millis(50);
