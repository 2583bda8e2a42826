//! How much a log holds, for how long, and who is refused first.

use std::time::Duration;

use foldhash::{HashMap, HashSet};
use tessa_endpoint::IsdAs;

/// A member may hold so many times the room that is left. Alone, it can have 16/17 of the whole; as
/// the room runs out, the largest holders are refused first.
const SHARE: u64 = 16;

/// The bounds of a log. Ages count only the time for which a gateway runs on it, so neither a stop
/// nor a clock that is set makes it forget.
#[derive(Clone, Debug)]
pub struct Limits {
    /// How long a final key is remembered past its deadline.
    pub keep: Duration,
    /// With more final records than this, the largest members' oldest are forgotten sooner.
    pub kept: u64,
    /// But none sooner than this.
    pub keep_at_least: Duration,
    /// With so many final records, new keys are refused.
    pub max_kept: u64,
    /// And with so many open keys.
    pub max_open: u64,
    /// A segment ends once it is this long.
    pub segment_bytes: u64,
    /// Room on the disk that is set aside for new keys, beyond what the open ones need.
    pub slack_bytes: u64,
}

impl Default for Limits {
    fn default() -> Limits {
        Limits {
            // Outlasts a weekend between two holidays.
            keep: Duration::from_secs(5 * 24 * 3600),
            // 1.1 GB of index.
            kept: 40_000_000,
            keep_at_least: Duration::from_secs(600),
            // One member's share of it is 11 minutes at 100,000 a second. 2.3 GB of index.
            max_kept: 72_000_000,
            // About 600 MB.
            max_open: 1_000_000,
            // A start reads the last whole, in a tenth of a second.
            segment_bytes: 64 << 20,
            // 60 ms at 100,000 payments a second.
            slack_bytes: 4 << 20,
        }
    }
}

impl Limits {
    pub(super) fn keep_if(&self, is_crowded: bool) -> Duration {
        if is_crowded { self.keep_at_least } else { self.keep }
    }
}

#[cfg(any(test, feature = "testing"))]
impl Limits {
    /// Ends a segment after a few records.
    pub fn tiny() -> Limits {
        Limits { segment_bytes: 4 << 10, slack_bytes: 8 << 10, ..Limits::default() }
    }
}

/// Why a log takes no new key now.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NoRoom {
    #[error("the log has too many open keys with {0}")]
    Open(IsdAs),
    #[error("the log has too many recent keys with {0}, and may not forget them yet")]
    Kept(IsdAs),
    #[error("the log's disk is nearly full, and the rest is kept for other members than {0}")]
    Disk(IsdAs),
    #[error("the log's disk is full")]
    Full,
    #[error("the log's disk is too far behind")]
    Behind,
    #[error("the log's disk does not answer")]
    Stalled,
    #[error("the log cannot be written: {0}")]
    Failing(String),
    #[error("the log's file {0} was removed or replaced while the gateway ran")]
    Tampered(String),
    #[error("the log is closed")]
    Closed,
}

/// How much of something each member holds.
#[derive(Default)]
pub(crate) struct Shares {
    held: HashMap<IsdAs, u64>,
    pub total: u64,
}

impl Shares {
    pub fn add(&mut self, member: IsdAs, count: u64) {
        *self.held.entry(member).or_default() += count;
        self.total += count;
    }

    pub fn remove(&mut self, member: IsdAs, count: u64) {
        let held = self.held.get_mut(&member).expect("only what was added is removed");
        (*held, self.total) = (*held - count, self.total - count);
        if *held == 0 {
            self.held.remove(&member);
        }
    }

    pub fn has_room_for(&self, member: IsdAs, limit: u64) -> bool {
        self.held.get(&member).copied().unwrap_or(0)
            < SHARE.saturating_mul(limit.saturating_sub(self.total))
    }

    /// The members that hold least, as many as fit into `limit` together.
    pub fn smallest(&self, mut limit: u64) -> HashSet<IsdAs> {
        let mut all: Vec<_> = self.held.iter().map(|(&member, &held)| (held, member)).collect();
        all.sort_unstable();
        let fitting =
            |(held, member)| limit.checked_sub(held).map(|left| limit = left).and(Some(member));
        all.into_iter().map_while(fitting).collect()
    }

    pub fn largest(&self) -> Option<IsdAs> {
        self.held.iter().map(|(&member, held)| (held, member)).max().map(|(_, member)| member)
    }
}
