//! What the choice of paths asks about the load.

use std::time::Duration;

use super::Context;
use super::peer::Peer;
use super::route::PathKey;

impl Context {
    /// Whether any path has a toll.
    pub(super) fn has_tolls(&self) -> bool {
        false
    }
}

impl Peer {
    /// What its limits add to the cost of the candidate at this place. Windows add nothing.
    pub fn toll(&self, _place: usize, _cx: &Context) -> Duration {
        Duration::ZERO
    }

    /// Whether the host's window binds it.
    pub fn is_held_back(&self, cx: &Context) -> bool {
        self.rate.is_held_back(&cx.rate, cx.now.mono)
    }

    /// Whether its timeouts are more likely a sign of overload than of a failure. Detours would spread it.
    pub fn is_unsteady(&self, cx: &Context) -> bool {
        self.steering.choice.patience(cx).is_unsteady() || self.is_held_back(cx)
    }

    /// Whether they have been false by the dozen, so that the network is slow and not broken.
    pub fn is_overloaded(&self, cx: &Context) -> bool {
        self.steering.choice.patience(cx).is_very_unsteady() || self.is_held_back(cx)
    }

    pub fn is_swamped(&self, cx: &Context) -> bool {
        self.steering.choice.patience(cx).is_swamped()
    }

    pub fn is_queued(&self, cx: &Context) -> bool {
        self.current().is_some_and(|key| cx.paths[key].rtt.is_queued(&cx.rtt))
    }

    /// Its paths have been compared, and messages take this one.
    pub fn on_choice(&mut self, path: PathKey, cx: &Context) {
        let (measured, now) = (&cx.paths[path].rtt, cx.now.mono);
        let rtt = measured.smoothed(&cx.rtt);
        // After congestion, a step that is believed may still be its queue, so the window has to grow into it.
        let is_doubted = self.rate.window.was_congested(now);
        let doubted = if is_doubted { measured.lengthened() } else { Duration::ZERO };
        self.rate.start(rtt, measured.queued(rtt) + doubted, now);
    }
}
