//! How fast a peer may be sent to before anything has been heard of a queue.
//!
//! A peer starts at the rate of a leased line, and may be sent twice what it acks besides. That bounds what
//! one burst can put in doubt, and spreads out what a failed link has lost. Only what hosts report of their
//! sockets shrinks it, and neither loss nor delay does.
//!
//! What a path has carried with no sign of a queue still counts after a pause, as in RFC 7661.

use std::time::Duration;

use tessa_clock::Mono;
use tessa_wire::notice::Load;

use super::congestion::Bucket;
use crate::engine::sender::paths::PathKey;
use crate::engine::sender::tuning::{BURST, FIRST_RATE, FORGOTTEN, SMALL_SLACK, STRAINED};

pub struct Pace {
    /// The path that messages take, and its round trip with no queue, in seconds.
    path: PathKey,
    way: f32,
    /// The bytes acked within that and [`SMALL_SLACK`], and within that alone, as of the last ack.
    acked: [f32; 2],
    acked_at: Mono,
    /// The most that this path has lately carried in a second, and when.
    proven: (f32, Mono),
    rate: f32,
    bucket: Bucket,
}

impl Default for Pace {
    fn default() -> Pace {
        let way = SMALL_SLACK.as_secs_f32();
        let (path, acked, acked_at, proven, bucket) = Default::default();
        Pace { path, way, acked, acked_at, proven, rate: 2.0 * FIRST_RATE, bucket }
    }
}

impl Pace {
    /// Messages now take this `path`, whose round trip is `way`.
    #[inline]
    pub fn set_way(&mut self, path: PathKey, way: Duration) {
        if std::mem::replace(&mut self.path, path) != path {
            self.forget();
        }
        self.way = way.as_secs_f32();
    }

    /// The path may no longer carry what it has.
    pub fn forget(&mut self) {
        self.proven.0 = 0.0;
        self.rate = 2.0 * (FIRST_RATE + self.latest());
    }

    /// What was acked in a second, as of the last ack.
    fn latest(&self) -> f32 {
        let [slow, quick] = [false, true].map(|it| self.acked[usize::from(it)] / self.span(it));
        slow.max(quick)
    }

    fn proven(&self, now: Mono) -> f32 {
        if now < self.proven.1 + FORGOTTEN { self.proven.0 } else { 0.0 }
    }

    fn span(&self, is_large: bool) -> f32 {
        self.way + if is_large { 0.0 } else { SMALL_SLACK.as_secs_f32() }
    }

    fn acked(&self, is_large: bool, now: Mono) -> f32 {
        let faded = (now - self.acked_at).as_secs_f32() / self.span(is_large);
        self.acked[usize::from(is_large)] * (1.0 - faded).max(0.0)
    }

    #[inline]
    pub fn on_ack(&mut self, bytes: f32, now: Mono) {
        self.acked = [false, true].map(|it| self.acked(it, now) + bytes);
        self.acked_at = now;
        let latest = self.latest();
        if latest >= self.proven(now) {
            self.proven = (latest, now);
        }
        self.rate = 2.0 * (FIRST_RATE + self.proven.0);
    }

    /// Whether more may join so many bytes `in_flight`. Large messages stop first, so small ones pass them.
    ///
    /// Under `strain` that is what would keep the sockets' queues short, plus an allowance that all senders get
    /// alike, as in FAST TCP. A rate would not do: starved hosts run in fits, and only acks tell when they have.
    #[inline]
    pub fn has_room(
        &self,
        in_flight: usize,
        is_large: bool,
        strain: Option<Duration>,
        now: Mono,
    ) -> bool {
        let (in_flight, first) = (in_flight as f32, (FIRST_RATE * self.way).max(BURST));
        let fits = |wait: Duration| {
            let allowance = BURST * STRAINED.div_duration_f32(wait).powi(2);
            in_flight < allowance + self.delivered(now) * (self.way + 1.5 * STRAINED.as_secs_f32())
        };
        let unused = || (self.proven(now) * self.way - self.acked(true, now)).max(0.0);
        (in_flight < first || in_flight < first + 2.0 * (self.acked(is_large, now) + unused()))
            && strain.is_none_or(fits)
    }

    /// What the peer has lately acked in a second.
    pub fn delivered(&self, now: Mono) -> f32 {
        self.acked(false, now) / self.span(false)
    }

    #[inline]
    pub fn ready_at(&self) -> Mono {
        self.bucket.ready_at(self.rate)
    }

    #[inline]
    pub fn pay(&mut self, bytes: f32, batching: Duration, now: Mono) {
        let depth = (self.rate * (Load::TARGET + batching).as_secs_f32() / 2.0).max(BURST);
        self.bucket.pay(bytes, self.rate, depth, now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn a_peers_room_follows_its_acks_and_shrinks_under_strain() {
        let (mut pace, mut now) = (Pace::default(), Mono::START);
        pace.set_way(Default::default(), 10 * MS);
        assert!(
            pace.has_room(100_000, true, None, now)
                && !pace.has_room(BURST as usize, false, None, now)
        );
        for _ in 0..2000 {
            now += MS;
            pace.on_ack(10_000.0, now);
        }
        let room = |is_large, strain| {
            (0..).find(|it| !pace.has_room(100_000 * it, is_large, strain, now)).unwrap()
        };
        assert_eq!(
            [room(true, None), room(false, None), room(false, Some(500 * MS))],
            [4, 102, 16]
        );
    }
}
