//! What a directory does when the wall clock is set.

use std::time::Duration;

use tessa_clock::{MAX_SKEW, Mono, Now};

use super::Directory;

/// Certificates that have ended are kept this long after the wall clock was set.
const CLOCK_DOUBTED_FOR: Duration = Duration::from_secs(600);

/// The least time between two fresh subscriptions for a clock that was set, so that a host hears its
/// replicas however often that happens.
const RESUBSCRIBE_GAP: Duration = Duration::from_secs(1);

pub(super) struct Clocks {
    /// The two clocks as they stood when the routes' timers were set.
    last: Now,
    doubted_until: Mono,
    resubscribe_at: Mono,
    may_resubscribe_from: Mono,
}

impl Clocks {
    pub fn new(now: Now) -> Clocks {
        Clocks {
            last: now,
            doubted_until: now.mono,
            resubscribe_at: Mono::NEVER,
            may_resubscribe_from: now.mono,
        }
    }
}

impl Directory {
    /// Whether the wall clock has been set, so that it must be polled before its deadline.
    pub fn has_clock_been_set(&self, now: Now) -> bool {
        now.set_since(self.clocks.last).into_iter().any(|step| step > MAX_SKEW / 2)
    }

    /// Paths end by the wall clock, so their renewals move with it. Either reading may be the wrong
    /// one: nothing is deleted by the new one for a while, and what the old one cost is fetched again.
    pub(super) fn follow_clock(&mut self, now: Now) -> Mono {
        if self.has_clock_been_set(now) {
            let [forward, _] = now.set_since(self.clocks.last);
            for id in Vec::from_iter(self.routes.by_destination()) {
                self.routes.update(id, &mut self.events, now, |it| it.on_clock_set(forward, now));
            }
            self.clocks.doubted_until = now.mono + CLOCK_DOUBTED_FOR;
            self.host.trust.on_clock_set();
            self.clocks.resubscribe_at = self.clocks.may_resubscribe_from;
        }
        if self.clocks.resubscribe_at <= now.mono {
            self.clocks.resubscribe_at = Mono::NEVER;
            self.clocks.may_resubscribe_from = now.mono + RESUBSCRIBE_GAP;
            self.subscribe_afresh(now);
        }
        self.host.trust.keep_ended(now.mono < self.clocks.doubted_until, now.wall);
        self.clocks.last = now;
        self.clocks.resubscribe_at
    }
}
