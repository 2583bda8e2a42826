//! The constants of [`lease`](super::lease) and [`waits`](super::waits), and where each comes from.

use std::time::Duration;

use tessa_clock::Budget;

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

/// The most that routers' reports add to a timer, which is all that a liar can gain.
pub(super) const MOST_FOR_ROUTERS: Duration = Duration::from_millis(200);
/// The most that all reports add. A link that loses packets is still left within promise 4's second.
pub(super) const MOST_FOR_ALL: Duration = Duration::from_millis(600);
/// A report holds for this long beyond its wait. A router repeats it every 100 ms, so two may be lost.
pub(super) const REPORT_LASTS: Duration = Duration::from_millis(300);
/// It holds for this long if its queue does not drain by itself. A starved host's next stall, of which it
/// can say nothing beforehand, comes within about that time (journal/reported-waits.md).
pub(super) const OVERLOAD_LASTS: Duration = Duration::from_secs(2);
/// The reports whose signatures a host checks, at 35 µs each: a five-hundredth of a core.
pub(super) const CHECKS: Budget = Budget::new(50, 50);

// Where a packet goes.

/// The time between rungs from the second on, unless the RTO is longer: a few tries in the second
/// that promise 4 allows, and no burden to a peer that is only stalled.
pub(super) const RETRY: Duration = Duration::from_millis(250);
