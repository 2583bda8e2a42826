//! What keeps a host from sending too much: patience, budgets and windows.

use std::time::Duration;

use tessa_clock::Mono;

/// Congestion may hold a message up for this long. After that it makes way for fresh ones, and its
/// sender is told "busy".
pub(super) const JAM: Duration = Duration::from_secs(1);

/// How much longer than its path's usual round trip a receipt may take.
///
/// It settles where three receipts in a thousand are later, so a starved machine makes its host
/// patient and not a source of resends.
pub(super) struct Patience {
    seconds: f32,
}

impl Patience {
    const LEAST: f32 = 0.04;
    pub const MOST: Duration = Duration::from_millis(200);

    pub fn new() -> Patience {
        Patience { seconds: 0.1 }
    }

    pub fn get(&self) -> Duration {
        Duration::from_micros((self.seconds * 1e6) as u64)
    }

    /// A receipt took `over` longer than expected.
    pub fn observe(&mut self, over: Duration) {
        let step = if over > self.get() { 1.05 } else { 1.0 - 0.05 * 0.003 };
        self.seconds = (self.seconds * step).clamp(Self::LEAST, Self::MOST.as_secs_f32());
    }
}

/// A token bucket.
pub(super) struct Budget {
    tokens: f32,
    most: f32,
    per_second: f32,
    at: Mono,
}

impl Budget {
    pub fn new(most: f32, per_second: f32) -> Budget {
        Budget { tokens: most, most, per_second, at: Mono(0) }
    }

    pub fn earn(&mut self, tokens: f32) {
        self.tokens = (self.tokens + tokens).min(self.most);
    }

    pub fn take(&mut self, now: Mono) -> bool {
        self.take_above(0.0, now)
    }

    /// Takes a token only if the share `reserve` of a full bucket stays for more urgent needs.
    pub fn take_above(&mut self, reserve: f32, now: Mono) -> bool {
        let enough = self.has(reserve, now);
        self.tokens -= f32::from(u8::from(enough));
        enough
    }

    /// Whether [`Budget::take_above`] would succeed.
    pub fn has(&mut self, reserve: f32, now: Mono) -> bool {
        self.earn((now - self.at).as_secs_f32() * self.per_second);
        self.at = self.at.max(now);
        self.tokens >= 1.0 + reserve * self.most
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
}

impl Window {
    const FIRST: usize = 256 << 10;
    const LEAST: usize = 16 << 10;
    const MOST: usize = 16 << 20;

    pub fn new() -> Window {
        Window { in_flight: 0, limit: Self::FIRST, threshold: Self::MOST, shrunk_at: Mono(0) }
    }

    pub fn is_open(&self) -> bool {
        self.in_flight < self.limit
    }

    /// Whether loss has made it smaller than it began, or has shrunk it a moment ago.
    pub fn is_congested(&self, now: Mono) -> bool {
        self.limit < Self::FIRST || now - self.shrunk_at < JAM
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

/// The bytes that a whole host may have in flight. It closes in while receipts stay very late or
/// missing for longer than a failover takes, which is what a network past its capacity looks like.
pub(super) struct Throttle {
    pub in_flight: usize,
    limit: usize,
    period_end: Mono,
    good: u32,
    bad: u32,
    bad_periods: u8,
    stressed_until: Mono,
    free_at: Mono,
}

impl Throttle {
    const PERIOD: Duration = Duration::from_millis(250);
    const LEAST: usize = 8 << 10;
    const MOST: usize = 32 << 20;

    pub fn new() -> Throttle {
        let (limit, period_end) = (Self::MOST, Mono(0));
        Throttle {
            in_flight: 0,
            limit,
            period_end,
            good: 0,
            bad: 0,
            bad_periods: 0,
            stressed_until: period_end,
            free_at: period_end,
        }
    }

    pub fn is_open(&self) -> bool {
        self.in_flight < self.limit
    }

    /// Whether the network has been overloaded of late.
    pub fn is_engaged(&self) -> bool {
        self.limit < Self::MOST
    }

    /// Whether trouble has lasted longer than a failover, so that more packets would add to it.
    pub fn is_stressed(&self, now: Mono) -> bool {
        now < self.stressed_until
    }

    /// Notes that no session waits for the throttle.
    pub fn note_free(&mut self, now: Mono) {
        self.free_at = now;
    }

    /// Whether senders should be told "not sent", with `waiting` bytes in the queue. A short jam
    /// only delays messages.
    pub fn is_backed_up(&self, waiting: usize, now: Mono) -> bool {
        !self.is_open() && waiting > 2 * self.limit && now - self.free_at > JAM
    }

    /// Counts a packet that was answered in fair time, or was not.
    pub fn observe(&mut self, good: bool, now: Mono) {
        if now >= self.period_end {
            self.close_period(now);
        }
        *(if good { &mut self.good } else { &mut self.bad }) += 1;
    }

    fn close_period(&mut self, now: Mono) {
        // One bad packet in four starts it. Once it is engaged, one in nine keeps it so.
        let weight = if self.is_engaged() { 8 } else { 3 };
        let overloaded = self.bad >= 4 && self.bad * weight > self.good;
        self.bad_periods = if overloaded { self.bad_periods.saturating_add(1) } else { 0 };
        if self.bad_periods >= 3 || overloaded && self.is_engaged() {
            self.stressed_until = now + 2 * Self::PERIOD;
        }
        if self.bad_periods >= 4 || overloaded && self.is_engaged() {
            self.limit = (self.limit.min(self.in_flight) / 2).max(Self::LEAST);
        } else if !overloaded {
            let step = self.limit / if self.is_stressed(now) { 8 } else { 2 };
            self.limit = (self.limit + step).min(Self::MOST);
        }
        (self.good, self.bad, self.period_end) = (0, 0, now + Self::PERIOD);
    }
}
