//! How much to send: one congestion controller, used for each peer and for the host as a whole.
//!
//! | An answer or a timeout shows | The window | As in |
//! | --- | --- | --- |
//! | A queue | Moves towards what would have fitted without it, plus a fixed allowance | FAST TCP |
//! | Loss beyond noise | Shrinks to a little less than got through, once in a round trip | CUBIC |
//! | Neither | Grows faster the longer that lasts, until it doubles each round trip | CUBIC |
//!
//! So senders share a line equally, and one with less than its allowance in flight is never slowed.

use std::time::Duration;

use tessa_clock::Mono;

use super::PROMISE;
use super::losses::FORGOTTEN;

/// The least window: a few packets, which one receipt can answer.
pub(super) const LEAST: usize = 8 << 10;
/// The least allowance in a queue that loses much.
const PACKET: usize = 1000;
/// A queue that leaves no time for a resend.
pub(super) const SEVERE: Duration = Duration::from_millis(200);
/// Loss up to this share is noise, as in BBRv2.
const NOISE: f32 = 0.02;

pub(super) struct Window {
    limit: f32,
    /// The bytes that it may keep queued.
    allowance: f32,
    /// After a queue has overflowed, growth takes this long to reach its full speed, since only the next
    /// loss will say when to stop. After a mere delay it takes a second.
    careful: Duration,
    /// The share of recent packets that were lost.
    loss: f32,
    /// The allowance as things stand.
    share: f32,
    /// The queue at the last answer. News of congestion takes that much longer to come.
    standing: Duration,
    /// When it last saw a queue, and when it last lost more than noise.
    queued_at: Mono,
    lost_at: Mono,
    /// The first and the last time that such loss was taken for an overflow.
    overflows: Option<(Mono, Mono)>,
    /// The first and the last time that congestion held the sender back, in the latest spell.
    spell: Option<(Mono, Mono)>,
}

/// What an answer says.
#[derive(Clone, Copy)]
pub(super) struct Sample {
    pub bytes: usize,
    /// What was in flight when its packet left.
    pub in_flight: usize,
    /// Its round trip, and the part of that which was spent in queues that should not be there.
    pub rtt: Duration,
    pub excess: Duration,
    /// The same part of the smoothed round trip.
    pub standing: Duration,
    /// The sender has lost so much that its intake is limited.
    pub is_limited: bool,
}

impl Window {
    pub fn new(limit: usize, allowance: usize, careful: Duration) -> Window {
        let (loss, queued_at, lost_at, overflows, spell) = Default::default();
        Window {
            limit: limit as f32,
            allowance: allowance as f32,
            careful,
            loss,
            share: allowance as f32,
            standing: Duration::ZERO,
            queued_at,
            lost_at,
            overflows,
            spell,
        }
    }

    pub fn limit(&self) -> usize {
        self.limit as usize
    }

    /// Whether a queue has overflowed of late.
    pub fn is_losing(&self, now: Mono) -> bool {
        self.overflows.is_some_and(|(_, at)| now - at < self.careful)
    }

    pub fn is_congested(&self, now: Mono) -> bool {
        self.spell.is_some_and(|(_, last)| now - last < PROMISE + self.standing)
    }

    /// Whether congestion has held the sender back as recently as a loss is remembered. That spans the pauses between batches.
    pub fn was_congested(&self, now: Mono) -> bool {
        self.spell.is_some_and(|(_, last)| now - last < FORGOTTEN)
    }

    /// Whether the line is probably full, so that bursts would do harm.
    pub fn is_tight(&self, now: Mono) -> bool {
        self.is_losing(now) || self.is_congested(now)
    }

    /// Whether congestion has outlasted a failover.
    pub fn is_overloaded(&self, now: Mono) -> bool {
        self.is_congested(now) && self.spell.is_some_and(|(first, last)| last - first > PROMISE)
    }

    /// How long `bytes` take to leave, with round trips of `rtt`.
    pub fn time_for(&self, bytes: usize, rtt: Duration) -> Duration {
        Duration::from_nanos((rtt.as_nanos() as u64 as f32 * bytes as f32 / self.limit) as u64)
    }

    /// How long congestion will keep `bytes` from having left. Without any, that is no time at all.
    pub fn wait_for(&self, bytes: usize, rtt: Duration, now: Mono) -> Duration {
        if self.is_tight(now) { self.time_for(bytes, rtt) } else { Duration::ZERO }
    }

    /// Raises the limit, unless there has been a queue or loss of late.
    pub fn reopen(&mut self, limit: usize, now: Mono) {
        if now - self.queued_at > PROMISE && !self.is_losing(now) {
            self.limit = self.limit.max(limit as f32);
        }
    }

    /// Takes a loss of `bytes`, out of so many `used`.
    pub fn on_lost(&mut self, bytes: usize, used: usize) {
        self.loss += (1.0 - self.loss) * bytes as f32 / used.max(16 * LEAST) as f32;
    }

    /// Backs off from an overflow, unless it has done so since the lost packet was `sent`.
    pub fn overflow(&mut self, used: usize, sent: Mono, is_queued: bool, now: Mono) {
        // Loss with no queue is a link's fault, which a small window does not mend.
        let least = self.share;
        if self.loss <= NOISE || sent <= self.lost_at {
            return;
        }
        // A burst of noise spoils one round trip, and congestion the next one too.
        if now - std::mem::replace(&mut self.lost_at, now) < PROMISE
            || is_queued
            || self.is_losing(now)
        {
            let first = self.overflows.filter(|_| self.is_losing(now)).map_or(now, |it| it.0);
            self.overflows = Some((first, now));
            tracing::trace!(
                at_ms = now.0 / 1_000_000,
                used,
                self.limit,
                self.loss,
                "a window backs off"
            );
            if used as f32 > least {
                let kept = (0.9 - self.loss).max(if least < self.allowance { 0.25 } else { 0.5 });
                self.hold_back((self.limit.min(used as f32) * kept).max(least), now);
            }
        }
    }

    /// Takes an answer, which leaves `in_flight`.
    #[inline]
    pub fn on_answer(&mut self, sample: Sample, in_flight: usize, now: Mono) {
        let (bytes, used) = (sample.bytes as f32, sample.in_flight as f32);
        self.loss = (self.loss - self.loss * bytes / used.max(2.0 * LEAST as f32) - 1e-9).max(0.0);
        (self.share, self.standing) = (self.allowance_behind(sample, now), sample.standing);
        if !sample.excess.is_zero() {
            self.queued_at = now;
            let allowance = self.share;
            let goal =
                used * (1.0 - sample.excess.div_duration_f32(sample.rtt)).max(0.0) + allowance;
            if goal < used || sample.standing > SEVERE && used >= self.limit {
                self.hold_back(2.0 * used, now);
            }
            if goal < used || goal > self.limit {
                self.limit += (goal - self.limit) * bytes / used.max(allowance);
            }
        } else if self.loss <= NOISE && 2 * in_flight.max(sample.in_flight) >= self.limit() {
            let since = |spell: Option<(Mono, Mono)>, time| {
                spell.map_or(1.0, |(_, last)| (now - last).div_duration_f32(time))
            };
            let calm = since(self.spell, PROMISE).min(since(self.overflows, self.careful));
            self.limit +=
                bytes * (calm * calm).max(self.share / 4.0 / self.limit).clamp(NOISE / 2.0, 1.0);
        }
    }

    /// Many senders' allowances can add up to more than a queue holds, or than anyone can wait for.
    #[inline]
    fn allowance_behind(&self, Sample { standing, rtt, is_limited, .. }: Sample, now: Mono) -> f32 {
        let mut allowance = self.allowance;
        if standing > SEVERE / 2 {
            let (deep, least) = if is_limited { (SEVERE / 2, PACKET) } else { (2 * SEVERE, LEAST) };
            let shrunk = allowance / 4.0 * deep.div_duration_f32(standing).min(1.0).powi(2);
            allowance = shrunk.max(least as f32);
        }
        let keeps_losing = self.is_losing(now)
            && self.overflows.is_some_and(|(first, last)| last - first > PROMISE / 2);
        if keeps_losing && 2 * standing > rtt { allowance.min(LEAST as f32) } else { allowance }
    }

    /// Notes congestion, and takes away the room beyond `most`.
    fn hold_back(&mut self, most: f32, now: Mono) {
        let first = self.spell.filter(|_| self.is_congested(now)).map_or(now, |it| it.0);
        (self.spell, self.limit) = (Some((first, now)), self.limit.min(most));
    }
}

/// The delay that a peer does not back off from. A longer path and batching routers both look like a queue.
///
/// | Tolerated is | Since |
/// | --- | --- |
/// | Nothing, for a second after a queue has overflowed | That proves it one |
/// | Half of a severe queue, while only small messages go | Holding them back would only move the queue here |
/// | Else up to that, what packets meet that leave nearly alone | They cannot have caused it |
/// | More, if it holds steady while nothing is held back | A queue of ours would grow |
#[derive(Default)]
pub(super) struct Tolerance {
    alone: Duration,
    steady: Duration,
    large_at: Mono,
    /// When the round began, its answers, and the sum of their delays; and their mean in the last round.
    round: (Mono, u32, Duration),
    before: Duration,
}

impl Tolerance {
    /// Takes a sample, and returns it less the tolerated delay.
    #[inline]
    pub fn apply(
        &mut self,
        sample: Sample,
        is_large: bool,
        is_held: bool,
        window: &Window,
        now: Mono,
    ) -> Sample {
        let (began, count, sum) = &mut self.round;
        (*count, *sum) = (*count + 1, *sum + sample.excess);
        if now - *began > sample.rtt.max(SEVERE / 2) {
            let mean = *sum / *count;
            if !is_held && mean > SEVERE / 2 && mean.abs_diff(self.before) < mean / 20 {
                // A queue may creep up too slowly to be told from a steady delay.
                self.steady = mean.min(2 * SEVERE);
            }
            (self.steady, self.before, self.round) =
                (self.steady.min(mean), mean, (now, 0, Duration::ZERO));
        }
        if (sample.in_flight as f32) < window.allowance {
            self.alone = (2 * sample.excess).max(self.alone - self.alone / 64).min(SEVERE / 2);
        }
        self.large_at = if is_large { now } else { self.large_at };
        let usual = if now - self.large_at < PROMISE { self.alone } else { SEVERE / 2 };
        let has_overflowed = window.overflows.is_some_and(|(_, last)| now - last < PROMISE);
        let tolerated = if has_overflowed { Duration::ZERO } else { usual.max(self.steady) };
        let [excess, standing] =
            [sample.excess, sample.standing].map(|it| it.saturating_sub(tolerated));
        Sample { excess, standing, ..sample }
    }
}
