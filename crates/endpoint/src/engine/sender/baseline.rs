//! A path's round trip with no queue, which a reroute below the path can lengthen.
//!
//! A longer way and a queue begin alike, but only a queue goes on changing. So a **step** is the way's own once it has
//! held steady, and all steps are a queue after all if more delay piles up on them. Times are in milliseconds.

use std::time::Duration;

use tessa_clock::Mono;

use super::PROMISE;
use super::rtt::MARGIN_MS;

/// A smaller step in a round trip is left to the window's tolerance.
pub(super) const LEAST_STEP_MS: f32 = 125.0;

pub(super) struct Baseline {
    /// The least sample, plus the steps that it believes; and what another path to the peer suggests.
    pub least: f32,
    pub likely: f32,
    /// Those steps. They may still be a queue that never drains.
    pub lengthened: f32,
    /// A step that it does not believe yet, and since when that has had this size.
    step: Option<(f32, Mono)>,
}

impl Baseline {
    pub fn new() -> Baseline {
        Baseline { least: f32::MAX, likely: f32::MAX, lengthened: 0.0, step: None }
    }

    pub fn get(&self) -> f32 {
        self.least.min(self.likely)
    }

    /// Whether it has met no step, so that the next may be believed at once.
    pub fn is_level(&self) -> bool {
        self.lengthened == 0.0 && self.step.is_none()
    }

    /// Takes a sample, and the least of those of the `lasting` second or so.
    #[inline]
    pub fn observe(&mut self, rtt: f32, lasting: f32, now: Mono) {
        self.lengthened = (self.lengthened - (self.least - rtt).max(0.0)).max(0.0);
        self.least = self.least.min(rtt);
        if self.lengthened > 0.0 && lasting > self.least + 2.0 * LEAST_STEP_MS {
            self.least -= std::mem::take(&mut self.lengthened);
            self.suspect_step(rtt, now);
        }
    }

    /// The round trip has jumped to `rtt`.
    pub fn suspect_step(&mut self, rtt: f32, now: Mono) {
        self.step = self.step.or(Some((rtt - self.get(), now)));
    }

    /// Takes a later sample. Senders back off from a step, so packets that left a second after it show whether that helps.
    pub fn follow_step(&mut self, rtt: f32, lasting: f32, now: Mono) {
        let size = rtt - self.get();
        let Some((steady, since)) = self.step else { return };
        if size < LEAST_STEP_MS {
            self.step = None;
        } else if size < steady - MARGIN_MS.0 || lasting - self.get() > steady + MARGIN_MS.0 {
            self.step = Some((size, now));
        } else if size < steady + MARGIN_MS.0
            && now - since > PROMISE + Duration::from_secs_f32(rtt / 1e3)
        {
            self.lengthen(steady.min(size));
        }
    }

    /// Believes a step.
    pub fn lengthen(&mut self, step: f32) {
        (self.least, self.likely) = (self.get() + step, f32::MAX);
        (self.step, self.lengthened) = (None, self.lengthened + step);
    }
}
