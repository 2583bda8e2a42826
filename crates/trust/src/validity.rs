//! A span of wall-clock time.

use std::fmt;
use std::time::Duration;

use tessa_clock::Wall;

/// A span of time that includes both of its ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Validity {
    /// Its first moment.
    pub from: Wall,
    /// Its last moment.
    pub until: Wall,
}

impl Validity {
    /// One moment.
    pub const fn at(moment: Wall) -> Validity {
        Validity { from: moment, until: moment }
    }

    /// From `before` ahead of `now` until `after` it, in whole seconds as certificates have it.
    pub fn around(now: Wall, before: Duration, after: Duration) -> Validity {
        let whole = |time: Wall| Wall::from_secs(time.as_secs());
        Validity { from: whole(now - before), until: whole(now + after) }
    }

    /// Whether `moment` lies within.
    pub fn contains(self, moment: Wall) -> bool {
        self.from <= moment && moment <= self.until
    }

    /// Whether all of `other` lies within.
    pub fn covers(self, other: Validity) -> bool {
        self.from <= other.from && other.until <= self.until
    }

    /// The part that also lies within `bounds`.
    pub fn within(self, bounds: Validity) -> Validity {
        Validity { from: self.from.max(bounds.from), until: self.until.min(bounds.until) }
    }
}

impl fmt::Display for Validity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "from {} until {}", self.from, self.until)
    }
}

/// No segment lives longer.
pub const LONGEST_LIFE: Duration = Duration::from_secs(24 * 3600);
/// Certificates start this long before they are issued: a segment's longest life, and a margin.
/// A new certificate for the same key thus covers every live segment that the key has signed.
pub const BACKDATE: Duration = LONGEST_LIFE.saturating_add(Duration::from_secs(600));
/// A replaced TRC stays active this long after its successor starts, even with no grace period.
/// Start times are whole seconds and clocks differ by two, so a member could otherwise drop the
/// old roots before the CAs have seen the new TRC start.
pub const CHANGEOVER: Duration = Duration::from_secs(3);
