//! Which parts of the network lead through a queue, by the acks of all peers.
//!
//! A slow ack does not say where its packet waited, so it counts against every part of its path. A prompt one
//! clears them all. The packet that left last decides, so one slow peer marks no link that others cross in good time.

use std::time::Duration;

use tessa_clock::Mono;

use crate::engine::sender::paths::{PartId, entry};
use crate::engine::sender::tuning::{PROMISE, SLOW};

#[derive(Default)]
pub struct Delays {
    /// By part: when its latest acked packet left, and for how long that was queued.
    latest: Vec<(Mono, Duration)>,
    /// They are kept up only until then, so a calm host does not touch them.
    until: Mono,
}

impl Delays {
    /// Takes the ack of a packet that was `sent` over these `parts`, and so long `queued`.
    #[inline]
    pub fn on_ack(&mut self, parts: &[PartId], sent: Mono, queued: Duration, now: Mono) {
        if queued > SLOW {
            self.until = now + PROMISE;
        }
        for &id in if now < self.until { parts } else { &[] } {
            let latest = entry(&mut self.latest, id);
            *latest = (*latest).max((sent, queued));
        }
    }

    /// Starts loading what that will need.
    #[inline]
    pub fn prefetch(&self, parts: &[PartId], now: Mono) {
        if self.has_any(now) {
            let known = parts.iter().filter_map(|&id| self.latest.get(id as usize));
            known.for_each(|it| tessa_underlay::prefetch(&it.0));
        }
    }

    /// Whether any ack of the last second was slow.
    #[inline]
    pub fn has_any(&self, now: Mono) -> bool {
        now < self.until
    }

    /// The longest queue that has shown on one of these `parts` in the last second.
    pub fn on(&self, parts: &[PartId], now: Mono) -> Duration {
        self.each_on(parts, now).max().unwrap_or_default()
    }

    /// Whether any has.
    pub fn is_on(&self, parts: &[PartId], now: Mono) -> bool {
        self.each_on(parts, now).next().is_some()
    }

    fn each_on(&self, parts: &[PartId], now: Mono) -> impl Iterator<Item = Duration> {
        let known = parts.iter().filter_map(|&id| self.latest.get(id as usize));
        known
            .filter(move |&&(sent, queued)| queued > SLOW && now < sent + queued + PROMISE)
            .map(|it| it.1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn a_slow_ack_marks_only_the_parts_that_no_later_packet_has_crossed_promptly() {
        let (mut delays, at) = (Delays::default(), |ms| Mono::START + MS * ms);
        delays.on_ack(&[1, 2, 3], at(0), 200 * MS, at(250));
        delays.on_ack(&[1, 4], at(240), MS, at(260));
        delays.on_ack(&[1, 2, 3], at(20), 200 * MS, at(270));
        assert_eq!([1, 2, 4].map(|id| delays.on(&[id], at(300)).as_millis()), [0, 200, 0]);
        assert!(delays.on(&[2], at(1300)).is_zero() && !delays.has_any(at(1300)));
    }
}
