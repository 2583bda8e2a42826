//! How many payments a host may start while it is behind with its own work.
//!
//! Most of its peers get too little for any bound of their own to bind. So it starts one payment for each that
//! has arrived: a little more while packets wait for less than [`AIMED_LAG`], and fewer beyond. That is the window
//! of FAST TCP, for the whole host. A rate would not do, since a starved host runs in fits.
//!
//! Only the host's own socket begins that or keeps it up, so no peer can.

use std::time::Duration;

use tessa_clock::Mono;

use crate::engine::sender::tuning::{
    AIMED_LAG, BESIDE_OTHER_WORK, NOISE, PROMISE, REPORT_LASTS, ROUND, SAMPLE, SHEDDING_LAG,
};

#[derive(Default)]
pub struct Credit {
    /// What arrivals have earned.
    earned: f32,
    /// What other work has. Else a host that is flooded, or sends bulk, could start no payment at all.
    spared: f32,
    counted_at: Mono,
    lag: Duration,
    binds_until: Mono,
    /// No packet has waited for a few turns. A host that is only stopped now and then has such times, and
    /// starting less would not shorten its waits.
    is_idle: bool,
    waited_at: Mono,
}

impl Credit {
    #[inline]
    pub fn binds(&self, now: Mono) -> bool {
        now < self.binds_until
    }

    /// Takes the host's `lasting` lag, the `latest` wait in its socket, and how much longer than usual it is
    /// `batching`. It has so many messages `under_way`, and others may be `held` back.
    #[inline]
    pub fn observe(
        &mut self,
        [lasting, latest, batching]: [Duration; 3],
        (under_way, held): (usize, bool),
        now: Mono,
    ) {
        if latest > NOISE {
            self.waited_at = now;
        }
        self.is_idle = now - self.waited_at > (AIMED_LAG / 2).max(2 * batching);
        self.earned = self.earned.max(-(under_way as f32));
        let is_wanted = held && self.binds(now);
        if lasting > AIMED_LAG && !self.binds(now) {
            (self.earned, self.spared, self.counted_at) = (SAMPLE, 0.0, now);
        }
        if lasting > AIMED_LAG || is_wanted && latest > AIMED_LAG / 2 {
            self.binds_until = now + PROMISE;
        } else if !is_wanted {
            self.binds_until = Mono(0);
        }
        self.lag = lasting;
    }

    /// A payment has arrived. Of its `round_trip`, so much was spent in the host's `own` socket and in the
    /// `receivers`. Once the host keeps to its aim, a slow receiver takes no more than a prompt one makes up for.
    #[inline]
    pub fn on_arrival(
        &mut self,
        round_trip: Duration,
        [own, receivers]: [Duration; 2],
        is_shedding: bool,
    ) {
        let aim = if is_shedding { SHEDDING_LAG } else { AIMED_LAG };
        let excess = (own + receivers.min(2 * aim.max(self.lag))).as_secs_f32() - aim.as_secs_f32();
        self.earned += (1.0 - excess / round_trip.max(REPORT_LASTS).as_secs_f32()).max(0.0);
    }

    /// The host has received so many messages, or had so many packets of bulk acked.
    #[inline]
    pub fn on_other_work(&mut self, count: u64) {
        let (each, most) = BESIDE_OTHER_WORK;
        self.spared = (self.spared + each * count as f32).min(most);
    }

    /// A payment has been started. It counts against both kinds, so that they never add up.
    #[inline]
    pub fn on_start(&mut self) {
        self.earned -= f32::from(self.earned >= 1.0 || self.spared < 1.0);
        self.spared = (self.spared - 1.0).max(-BESIDE_OTHER_WORK.1);
    }

    /// Whether a payment may start, after so many that are `about_to`. A few always may, to bring acks.
    #[inline]
    pub fn covers(&mut self, about_to: usize, now: Mono) -> bool {
        if !self.binds(now) {
            return true;
        }
        let time = now - std::mem::replace(&mut self.counted_at, now);
        self.earned += SAMPLE / 2.0 * time.div_duration_f32(self.lag.max(ROUND));
        self.is_idle || self.earned.max(self.spared) >= (about_to + 1) as f32
    }
}
