//! Carries the engine's requests to the directory, and the directory's news back.

use std::time::Duration;

use tessa_clock::Now;

use super::Driver;
use crate::{Request, directory};

/// A host that has not looked at its directory for this long does so before it sends: the second
/// that promise 3 leaves after paths under replaced keys have ended.
const STALL: Duration = Duration::from_secs(1);

impl Driver {
    /// Returns the time. After a stall, paths may have lost their trust, and again while the news of
    /// that was read.
    #[inline]
    pub(super) fn catch_up(&mut self, mut now: Now) -> Now {
        while now.mono - self.round.0 > STALL {
            self.round.0 = now.mono;
            self.drive_directory(now);
            if self.engine.holds_handshakes() {
                // The next turn sees whether they may go on.
                self.directory_due = now.mono;
            }
            now = self.clock.now();
        }
        now
    }

    /// The process, or the application, may have stalled since the directory was driven.
    pub(super) fn next_lookup(&mut self) -> Option<directory::Event> {
        match self.lookups.pop_front()? {
            directory::Event::Lookup(attempt) => {
                let (now, was_last) = (self.clock.now(), attempt.last);
                let attempt = self.directory.hand_over(attempt, now);
                if was_last && !attempt.last {
                    self.directory_due = now.mono;
                }
                Some(directory::Event::Lookup(attempt))
            }
            other => Some(other),
        }
    }

    /// No session opens while the host may have missed its peer's revocation.
    pub(super) fn admit_handshakes(&mut self, now: Now) {
        let may_open = self.directory.has_caught_up(now);
        self.engine.admit_handshakes(may_open, self.directory.trust(), now);
    }

    pub(super) fn ask(&mut self, request: Request, now: Now) {
        match request {
            Request::Want { route, dst, policy } => {
                let id = self.directory.want(dst, &policy, now);
                self.routes.insert(route, id);
                self.route_keys.insert(id, route);
            }
            Request::More { route, avoid } => {
                if let Some(&id) = self.routes.get(&route) {
                    self.directory.more(id, avoid, now);
                }
            }
            Request::Release(route) => {
                if let Some(id) = self.routes.remove(&route) {
                    self.route_keys.remove(&id);
                    self.directory.release(id);
                }
            }
        }
    }

    pub(super) fn drive_directory(&mut self, now: Now) {
        self.directory_due = self.directory.drive(now);
        while let Some(event) = self.directory.next_event() {
            match event {
                directory::Event::Paths { route, paths, .. }
                    if self.route_keys.contains_key(&route) =>
                {
                    self.engine.set_paths(self.route_keys[&route], Ok(paths), now);
                }
                directory::Event::NoPaths { route, why }
                    if self.route_keys.contains_key(&route) =>
                {
                    self.engine.set_paths(self.route_keys[&route], Err(why), now);
                }
                directory::Event::Link { isd_as, ifid, down } => {
                    self.engine.set_link(isd_as, ifid, down, now);
                }
                directory::Event::Trust => {
                    self.membership.follow_trust(self.directory.trust(), &mut self.engine, now);
                    for (&route, &key) in &self.route_keys {
                        self.directory.on_used(route, self.engine.last_use(key), now);
                    }
                }
                other => self.lookups.push_back(other),
            }
        }
    }
}
