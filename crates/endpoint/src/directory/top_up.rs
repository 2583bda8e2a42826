//! After new keys, routes make up their number of paths from the segments at hand.
//!
//! Their own lookups for the usual sets are paced, and take a minute on a full network. But all routes
//! share the up segments, and those to one domain its core segments, so most need not wait for that.

use std::time::Duration;

use tessa_clock::{Mono, Now};
use tessa_path::set::Need;

use super::held::Sets;
use super::host::Host;
use super::route::{Refusal, RouteState};
use super::{Directory, RouteId};

/// The least time from an answer to the pass that uses it, so that one pass uses many.
pub(super) const PASS_GAP: Duration = Duration::from_secs(1);

/// The pause after each route, whose senders then have new paths to look at.
const ROUTE_GAP: Duration = Duration::from_millis(20);

/// Paths beyond those that are enough, for what a cut takes.
const SURPLUS: usize = 4;

#[derive(Default)]
pub(super) struct TopUps {
    /// When the next pass over the routes is due, if any is.
    due: Option<Mono>,
    /// The routes that the present one has yet to look at.
    left: Vec<RouteId>,
    paused_until: Mono,
}

impl TopUps {
    /// A route that new keys have hit has had an answer.
    pub fn on_answer(&mut self, now: Mono) {
        self.due.get_or_insert(now + PASS_GAP);
    }
}

impl Directory {
    /// Tops up one route, when the budget has nothing better to do. Returns when to be called again.
    pub(super) fn top_up(&mut self, now: Now) -> Mono {
        let TopUps { due, left, paused_until } = &mut self.top_ups;
        if left.is_empty() {
            let from = due.map_or(Mono::NEVER, |due| due.max(self.host.refreshes.top_up_from()));
            if now.mono < from {
                return from;
            }
            let short = self.routes.iter().filter(|(_, route)| route.is_short_after_new_keys());
            (*due, *left) = (None, short.map(|(id, _)| id).collect());
        }
        if now.mono < *paused_until {
            return *paused_until;
        }
        if let Err(at) = self.host.work.allows(Need::TooFew, now.mono) {
            return at;
        }
        if let Some(id) = left.pop() {
            let (sets, host) = (&self.fetcher.sets, &mut self.host);
            self.routes.update(id, &mut self.events, now, |route| route.top_up(sets, host, now));
        }
        *paused_until = now.mono + ROUTE_GAP;
        *paused_until
    }
}

impl RouteState {
    fn top_up(&mut self, sets: &Sets, host: &mut Host, now: Now) {
        let stock = self.all_segments(sets, host, now);
        if std::mem::replace(&mut self.topped_up_from, stock.stamp()) == self.topped_up_from {
            return;
        }
        let limit = host.options.paths.min(host.options.enough + SURPLUS);
        let paths = host.combine(&stock, (self.dst, &self.policy), &[], limit, now);
        if paths.len() + self.doubted.0 > self.paths.len() {
            self.take_paths(paths, false, host, now);
            (self.why, self.refusal) = (None, Refusal::None);
        }
    }
}
