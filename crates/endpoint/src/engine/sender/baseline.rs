//! A path's round trip with no queue, which a reroute below the path can lengthen.
//!
//! A longer way and a queue look alike, but for how they begin and go on. No queue **leaps** up between packets that left
//! nearly together, so that is believed at once. Any other sudden **step** is the way's own once it has held steady. All
//! are a queue after all if more delay piles up on them. Times are in milliseconds.

use std::time::Duration;

use tessa_clock::Mono;

use super::PROMISE;
use super::record::CHECK;
use super::rtt::MARGIN_MS;

/// A smaller step in a round trip is left to the window's tolerance.
pub(super) const LEAST_STEP_MS: f32 = 125.0;
/// A leap is so many times the time between its two packets. A queue grows as fast at five times its line's capacity.
const STEEP: f32 = 4.0;

pub(super) struct Baseline {
    /// The least sample, plus the steps that it believes; and what another path to the peer suggests.
    pub least: f32,
    pub likely: f32,
    /// Those steps. They may still be a queue that never drains.
    pub lengthened: f32,
    /// A step that it does not believe yet, and since when that has had this size.
    step: Option<(f32, Mono)>,
    /// The latest sample, and how much of it has come in leaps that are not believed yet.
    latest: f32,
    leapt: f32,
    /// The samples in a row that had no other delay.
    clear: u8,
}

impl Baseline {
    pub fn new() -> Baseline {
        let [least, likely, latest] = [f32::MAX; 3];
        let (lengthened, step, leapt, clear) = Default::default();
        Baseline { least, likely, lengthened, step, latest, leapt, clear }
    }

    pub fn get(&self) -> f32 {
        self.least.min(self.likely)
    }

    /// Whether it is where it began, so that the next step may be believed at once.
    pub fn is_level(&self) -> bool {
        self.lengthened < MARGIN_MS.0 && self.step.is_none()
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

    /// Takes a sample that came a `silence` after the last. Growth within the `noise` is no leap.
    #[inline]
    pub fn watch_leaps(&mut self, rtt: f32, silence: f32, noise: f32) {
        let grown = rtt - std::mem::replace(&mut self.latest, rtt);
        let is_leap = self.clear >= CHECK && grown > noise.max(STEEP * (silence - grown));
        let queued = (rtt - self.get()).max(0.0);
        self.leapt = queued.min(self.leapt + if is_leap { grown } else { 0.0 });
        let is_clear = queued - self.leapt < MARGIN_MS.0;
        self.clear = if is_clear { self.clear.saturating_add(1) } else { 0 };
    }

    /// Whether a sample, a `silence` after the last, has fallen faster than a queue drains.
    pub fn is_plunge(&self, rtt: f32, silence: f32) -> bool {
        self.latest < f32::MAX && self.latest - rtt > (2.0 * STEEP * silence).max(2.0 * MARGIN_MS.0)
    }

    /// The step that its leaps add up to. A reroute makes one for each direction.
    pub fn leap(&self) -> Option<f32> {
        (self.leapt > LEAST_STEP_MS && self.clear >= CHECK).then_some(self.leapt)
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
        (self.step, self.leapt, self.lengthened) = (None, 0.0, self.lengthened + step);
    }
}
