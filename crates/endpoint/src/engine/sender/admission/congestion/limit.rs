//! A rate that new messages keep to, and the two measures that it is made of. Rates are in bytes a second.

use std::time::Duration;

use tessa_clock::Mono;
use tessa_wire::notice::Load;

use crate::engine::sender::tuning::{BURST, GROWS_IN, LEAST_RATE, PACKET, ROUND, SAMPLE};

pub fn seconds(count: f32) -> Duration {
    Duration::from_nanos((count * 1e9) as u64)
}

/// It grows while packets pass with no word of a queue: slowly at first, so that a line stays nearly full,
/// and then ever faster, as CUBIC does (RFC 9438). Soon after that it ends.
#[derive(Clone, Copy)]
pub struct Limit {
    pub rate: f32,
    /// The rate that it was last set to, and when.
    set_to: f32,
    set_at: Mono,
    /// The time in which it first doubles.
    grows_in: Duration,
    ends: Mono,
    bucket: Bucket,
}

impl Limit {
    /// One of `rate` and a little more, in place of that from `before`. Its effect shows after `lag`, and
    /// the `wait` in its queue.
    pub fn set(before: Option<Limit>, rate: f32, [lag, wait]: [Duration; 2], now: Mono) -> Limit {
        // A small sender gains more by this than a large one, so their shares converge.
        let rate = (rate + (rate * LEAST_RATE).sqrt()).max(LEAST_RATE);
        let grows_in = (4 * lag.max(seconds(PACKET / rate))).clamp(GROWS_IN.0, GROWS_IN.1);
        let ends = now + 3 * (grows_in + wait);
        let mut bucket = before.map(|it| it.bucket).unwrap_or_default();
        bucket.pay(0.0, before.map_or(rate, |it| it.rate), 2.0 * PACKET, now);
        Limit { rate, set_to: rate, set_at: now, grows_in, ends, bucket }
    }

    /// It goes on while it binds, or it would let a backlog loose.
    pub fn has_ended(&self, now: Mono) -> bool {
        now > self.ends.max(self.ready_at() + self.grows_in)
    }

    /// Whether a packet that left at `sent` can show what has come of it.
    pub fn applied_to(&self, sent: Mono) -> bool {
        sent > self.set_at
    }

    /// A packet that left at `sent` has passed.
    pub fn prove(&mut self, sent: Mono) {
        let calm = (sent - self.set_at).div_duration_f32(self.grows_in).min(4.0);
        self.rate = self.rate.max(self.set_to * (calm * calm).exp2());
    }

    pub fn ready_at(&self) -> Mono {
        self.bucket.ready_at(self.rate)
    }

    /// Takes tokens, in a host that lets work gather for `batching`. Resends and probes do not wait for
    /// them, so there is a bound on what they leave new messages to pay for.
    pub fn pay(&mut self, bytes: f32, batching: Duration, now: Mono) {
        let depth = (self.rate * (Load::TARGET + batching).as_secs_f32()).max(2.0 * PACKET);
        self.bucket.pay(bytes, self.rate, depth, now);
        self.bucket.deficit = self.bucket.deficit.min(BURST).min(self.rate);
    }
}

/// A token bucket that may go into deficit.
#[derive(Clone, Copy, Default)]
pub struct Bucket {
    /// What was unpaid for at that time. Below zero it is saved up.
    deficit: f32,
    at: Mono,
}

impl Bucket {
    #[inline]
    pub fn ready_at(&self, rate: f32) -> Mono {
        if self.deficit > 0.0 { self.at + seconds(self.deficit / rate) } else { Mono(0) }
    }

    /// Takes `bytes`, of which `depth` at most can have been saved up.
    #[inline]
    pub fn pay(&mut self, bytes: f32, rate: f32, depth: f32, now: Mono) {
        self.deficit = (self.deficit - rate * (now - self.at).as_secs_f32()).max(-depth) + bytes;
        self.at = now;
    }
}

/// The rate of the last round or two, or of as long as it takes to have a sample.
#[derive(Clone, Copy, Default)]
pub struct Meter {
    bytes: f32,
    packets: f32,
    lost: f32,
    pub since: Mono,
}

impl Meter {
    pub fn new(since: Mono) -> Meter {
        Meter { since, ..Meter::default() }
    }

    pub fn add(&mut self, bytes: f32, now: Mono) {
        let lasted = now - self.since;
        let has_plenty = lasted > 2 * ROUND && self.packets + self.lost > 2.0 * SAMPLE;
        if has_plenty || lasted > 2 * GROWS_IN.1 {
            [self.bytes, self.packets, self.lost] =
                [self.bytes, self.packets, self.lost].map(|it| it / 2.0);
            self.since = now - lasted / 2;
        }
        (self.bytes, self.packets) = (self.bytes + bytes, self.packets + 1.0);
    }

    /// Counts so many packets as lost, or takes them back.
    pub fn lose(&mut self, packets: f32) {
        self.lost = (self.lost + packets).max(0.0);
    }

    pub fn has_sample(&self, now: Mono) -> bool {
        self.packets >= SAMPLE && now - self.since >= ROUND / 4
    }

    pub fn rate(&self, now: Mono) -> f32 {
        self.bytes / (now - self.since).max(ROUND / 4).as_secs_f32()
    }

    /// The share that is lost, less one standard deviation.
    pub fn loss(&self) -> f32 {
        (self.lost - self.lost.sqrt()).max(0.0) / (self.packets + self.lost).max(1.0)
    }
}
