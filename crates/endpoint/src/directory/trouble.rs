//! When a route that failures have hit is looked up, and how widely.
//!
//! A wider set of core segments is by far the dearest thing to ask for: hundreds of signatures, at
//! the host and at its replica. Servers choose the usual few around the links that are signed down,
//! so more of them help only against a policy, or against failures that nobody has signed.

use std::time::Duration;

use tessa_clock::Mono;
use tessa_path::Path;

use super::route::{ANY_AGE, FEW_PATHS, Host, RECENT, Route, SECOND, spread};

/// A host's senders may ask for more paths once in this time: for a route that has few, and for one
/// that has plenty. When plenty of diverse paths fail together the cause is nearly always overload
/// or a dead peer, and a wide lookup costs as much as twenty usual ones.
const MORE_GAPS: [Duration; 2] = [Duration::from_millis(500), Duration::from_secs(20)];

/// How many paths a route keeps once its sender has asked for more.
const MORE_PATHS: usize = 50;

/// New paths from a patch get this long to prove themselves before servers are asked.
const PATCH_TRIAL: Duration = Duration::from_millis(500);

impl Route {
    /// The sender gets through on none of the paths.
    pub fn want_more(&mut self, host: &mut Host, now: Mono) {
        let plenty = !self.thin && self.paths.len() >= host.options.enough;
        let from = &mut host.more_from[usize::from(plenty)];
        let is_asking = self.fetching || self.recovery.is_some() || self.is_on_trial(now);
        if now < *from || is_asking || self.due <= now || self.due == Mono::NEVER {
            return;
        }
        (*from, self.due) = (now + MORE_GAPS[usize::from(plenty)], now);
        // The segments that it has may give more paths; only then are the servers troubled.
        if !self.thin && (self.paths.len() < self.limit || self.limit >= MORE_PATHS) {
            self.widen(!self.patches.end_is_cut);
            self.max_age = Duration::ZERO;
        }
        self.limit = self.limit.max(MORE_PATHS);
    }

    /// The sender has found failed links on most paths and no way through, so these segments will not do.
    pub fn want_wider(&mut self, host: &Host, now: Mono) {
        if self.is_on_trial(now) {
            self.patches.owes_lookup = true;
        } else if self.thin && self.recovery.is_none() {
            // The usual sets are new to it, and others have brought them into the caches.
            (self.due, self.patches.owes_lookup) = (self.due.min(now), false);
        } else if !self.fetching && self.due != Mono::NEVER {
            // Many hosts ask at once. One that has plenty of paths lacks other segments, not newer
            // ones, so the servers may answer it from their caches.
            let plenty = self.paths.len() >= host.options.enough;
            self.max_age = if plenty { ANY_AGE } else { Duration::ZERO };
            self.widen(!self.patches.end_is_cut);
            (self.due, self.patches.owes_lookup) = (now, false);
            self.limit = self.limit.max(MORE_PATHS);
        }
    }

    /// Has the next lookups ask for more down segments, and if `cores` for more core segments too.
    pub fn widen(&mut self, cores: bool) {
        if cores {
            self.breadth = self.breadth.wider();
        } else {
            self.all_downs = true;
        }
    }

    fn is_on_trial(&self, now: Mono) -> bool {
        self.patches.made_at.is_some_and(|at| now < at + PATCH_TRIAL)
    }

    /// About how soon it should be looked up, now that link states have changed.
    pub fn pause_after_links(
        &self,
        went_down: bool,
        came_up: bool,
        host: &Host,
    ) -> Option<Duration> {
        let is_up = |path: &&Path| {
            path.links().flat_map(|link| link.0).all(|(ia, id)| !host.link_states.is_down(ia, id))
        };
        let usable = self.paths.iter().filter(is_up).take(FEW_PATHS).count();
        // More bad news cannot help a route that the servers had nothing for.
        let thinned = went_down
            && !(self.found_none && usable == 0)
            && usable < FEW_PATHS.min(self.paths.len());
        let restorable = came_up && (self.reduced || usable == 0) && self.due != Mono::NEVER;
        // Every host hears of a link at the same moment. Only those that cannot send hurry.
        (thinned || restorable).then_some(if usable == 0 { SECOND / 4 } else { SECOND * 20 })
    }

    /// Has it looked up after about `pause`, unless that is due sooner.
    pub fn hurry(&mut self, pause: Duration, host: &mut Host, now: Mono) {
        self.due = self.due.min(now + spread(pause, &mut host.rng));
        (self.max_age, self.shortfalls) = (self.max_age.min(RECENT.max(pause / 8)), 0);
    }
}
