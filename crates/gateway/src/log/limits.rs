//! How much a log holds, for how long, and who is refused first.

use std::time::Duration;

use foldhash::HashMap;
use tessa_endpoint::IsdAs;

/// A member may hold so many times the room that is left. Alone, it can have 16/17 of the whole; as
/// the room runs out, the largest holders are refused first.
const SHARE: u64 = 16;
/// With its voids, which end a payer's doubt, it may hold this many times. That adds 2 million to a
/// lone member's keys, or twice as many as a payer can have open.
const SHARE_WITH_VOIDS: u64 = 2 * SHARE;

/// The bounds of a log. Ages count only the time for which a gateway runs on it, so neither a stop
/// nor a clock that is set makes it forget.
#[derive(Clone, Debug)]
pub struct Limits {
    /// How long a final key is remembered past its deadline.
    pub keep: Duration,
    /// Segments' keys go from memory to the disk once they have so many records together.
    pub spill_records: u64,
    /// The memory for telling without a read that a key is not among those.
    pub filter_bytes: u64,
    /// If that fails until so many final keys are in memory, new keys are refused. None is forgotten to make room.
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
            // About 2 million keys, in 70 MB.
            spill_records: 4_000_000,
            // All that 1,000 million keys can use.
            filter_bytes: 2 << 30,
            // 2.3 GB.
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
    /// The shortest `keep` that a gateway takes.
    pub const LEAST_KEEP: Duration = Duration::from_secs(600);
}

#[cfg(any(test, feature = "testing"))]
impl Limits {
    /// Ends a segment, and spills it, after a few records.
    pub fn tiny() -> Limits {
        Limits {
            segment_bytes: 4 << 10,
            slack_bytes: 8 << 10,
            spill_records: 12,
            filter_bytes: 4 << 10,
            ..Limits::default()
        }
    }
}

/// Why a log takes no new key now.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NoRoom {
    #[error("the log has too many open keys with {0}")]
    Open(IsdAs),
    #[error(
        "the log has too many keys with {0} in memory, and cannot write their index to its disk"
    )]
    Kept(IsdAs),
    #[error("the log has too many files that --keep does not let it forget yet")]
    Segments,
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
        if count == 0 {
            return;
        }
        let held = self.held.get_mut(&member).expect("only what was added is removed");
        (*held, self.total) = (*held - count, self.total - count);
        if *held == 0 {
            self.held.remove(&member);
        }
    }

    pub fn each(&self) -> impl Iterator<Item = (IsdAs, u64)> {
        self.held.iter().map(|(&member, &held)| (member, held))
    }

    pub fn has_room_for(&self, member: IsdAs, limit: u64) -> bool {
        self.is_within(SHARE, member, limit)
    }

    pub fn has_room_for_a_void(&self, member: IsdAs, limit: u64) -> bool {
        self.is_within(SHARE_WITH_VOIDS, member, limit)
    }

    /// Whether a member that takes so much `more` still leaves as much free as it holds. It may always take its first.
    pub fn can_spare(&self, member: IsdAs, more: u64, limit: u64) -> bool {
        self.held
            .get(&member)
            .is_none_or(|held| held + more <= limit.saturating_sub(self.total + more))
    }

    fn is_within(&self, share: u64, member: IsdAs, limit: u64) -> bool {
        self.held.get(&member).copied().unwrap_or(0)
            < share.saturating_mul(limit.saturating_sub(self.total))
    }

    /// How near the largest holder is to being refused, which it is from 1 on.
    pub fn fill(&self, limit: u64) -> f64 {
        let most = self.held.values().copied().max().unwrap_or(0);
        (self.total as f64 + most as f64 / SHARE as f64) / limit as f64
    }

    pub fn largest(&self) -> Option<IsdAs> {
        self.held.iter().map(|(&member, held)| (held, member)).max().map(|(_, member)| member)
    }
}
