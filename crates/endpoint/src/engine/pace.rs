//! What keeps a host from sending too much: patience, and each session's window.

use std::time::Duration;

use tessa_clock::Mono;

use crate::paths::Timing;

/// Congestion may hold a message up for this long, or half as long if it lasts. Then it makes way
/// for fresh ones, and its sender is told "busy".
pub(super) const JAM: Duration = Duration::from_secs(1);

/// How much longer than its path's usual round trip a receipt may take.
///
/// A cut and a slow network both make receipts overdue, but only in a slow one do they come late.
/// So it follows the latest of those that do come, up at once and down within seconds, and keeps
/// ahead of a growing queue. Only the first answer to a piece counts: if a resend wins, as round a
/// link that delays, it was right not to wait.
pub(super) struct Patience {
    seconds: f32,
    /// The share of the last few receipts that were late.
    late: f32,
    at: Mono,
}

impl Patience {
    const LEAST: f32 = 0.04;
    /// The longest queue that is waited for: usually, and when most receipts are late. Both leave
    /// time to fail over within a second.
    const MOST: Duration = Duration::from_millis(350);
    const MOST_IF_CONGESTED: Duration = Duration::from_millis(550);
    /// A receipt that has queued for this long is late.
    const LATE: Duration = Duration::from_millis(120);
    /// Past this, a missing receipt is more likely late than lost.
    const SLUGGISH: f32 = 0.15;
    /// The lead that it keeps over a late receipt, and the share of the way that one moves it.
    const LEAD: f32 = 1.5;
    const RISE: f32 = 0.25;
    /// The seconds in which it would fall to nothing.
    const FALL: f32 = 2.0;

    pub fn new() -> Patience {
        Patience { seconds: 0.1, late: 0.0, at: Mono(0) }
    }

    pub fn get(&self) -> Duration {
        Duration::from_micros((self.seconds * 1e6) as u64).min(self.most())
    }

    pub fn most(&self) -> Duration {
        if self.is_congested() { Self::MOST_IF_CONGESTED } else { Self::MOST }
    }

    pub fn is_congested(&self) -> bool {
        self.late > 0.7
    }

    /// Whether receipts have been coming so late that spare copies and lookups would be wasted.
    pub fn is_sluggish(&self) -> bool {
        self.seconds > Self::SLUGGISH
    }

    pub fn observe(&mut self, timing: &Timing, now: Mono) {
        self.late += (f32::from(u8::from(timing.queued > Self::LATE)) - self.late) / 16.0;
        // One receipt after a silence says little, so it takes several to fall far.
        let fall = ((now - self.at).as_secs_f32() / Self::FALL).min(Self::RISE);
        let wanted = timing.over_usual.min(Self::MOST_IF_CONGESTED).as_secs_f32() * Self::LEAD;
        let share = if wanted > self.seconds { Self::RISE } else { fall };
        self.seconds = (self.seconds + (wanted - self.seconds) * share).max(Self::LEAST);
        self.at = now;
    }
}

/// The bytes that one session may have in flight. It shrinks only for loss on a path that
/// otherwise works: a cut says nothing about how much the next path takes.
pub(super) struct Window {
    pub in_flight: usize,
    limit: usize,
    /// Past this, growth is a few packets per round trip.
    threshold: usize,
    shrunk_at: Mono,
    /// When a message that waited for it was last refused.
    pub shed_at: Mono,
}

impl Window {
    const FIRST: usize = 256 << 10;
    const LEAST: usize = 16 << 10;
    const MOST: usize = 16 << 20;

    pub fn new() -> Window {
        Window {
            in_flight: 0,
            limit: Self::FIRST,
            threshold: Self::MOST,
            shrunk_at: Mono(0),
            shed_at: Mono(0),
        }
    }

    pub fn is_open(&self) -> bool {
        self.in_flight < self.limit
    }

    /// Whether loss has made it smaller than it began, or has shrunk it a moment ago.
    pub fn is_congested(&self, now: Mono) -> bool {
        self.limit < Self::FIRST || now - self.shrunk_at < JAM
    }

    /// The session has left a faulty path, whose losses say nothing of the next.
    pub fn restart(&mut self) {
        (self.limit, self.threshold) = (self.limit.max(Self::FIRST), Self::MOST);
        self.shrunk_at = Mono(0);
    }

    /// `len` bytes arrived without meeting a long queue. The limit grows to four times what is
    /// used, which leaves room for the pile-up before a cut is noticed.
    pub fn grow(&mut self, len: usize) {
        if self.limit < (4 * self.in_flight).clamp(Self::FIRST, Self::MOST) {
            let is_probing = self.limit < self.threshold;
            self.limit += if is_probing { len } else { (len * 8192).div_ceil(self.limit) };
        }
    }

    /// A packet sent at `sent` was lost on a working path. A session that uses little of its window
    /// is not the cause, unless the loss is `persistent`.
    pub fn shrink(&mut self, sent: Mono, persistent: bool, now: Mono) {
        if sent > self.shrunk_at && (persistent || self.in_flight * 2 > self.limit) {
            self.limit = (self.limit.min(self.in_flight * 3 / 2) / 2).max(Self::LEAST);
            self.threshold = self.limit;
            self.shrunk_at = now;
        }
    }
}
