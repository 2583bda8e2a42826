//! Carries the engine's requests to the directory, and the directory's news back.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tessa_clock::{Mono, Now};
use tessa_path::Path;

use super::Driver;
use super::lanes::{FIRST, LaneId, News};
use crate::directory::{self, NoPaths, RouteId};
use crate::{Request, RouteKey};

/// A host that has not looked at its directory for this long does so before it sends: the second
/// that promise 3 leaves after paths under replaced keys have ended.
pub(super) const STALL: Duration = Duration::from_secs(1);

/// A route, as one lane's engine names it.
type User = (LaneId, RouteKey);

/// Who uses which of the directory's routes.
#[derive(Default)]
pub(super) struct Users {
    routes: BTreeMap<User, RouteId>,
    /// Each with its last use, as far as it has said.
    by_route: BTreeMap<RouteId, Vec<(User, Mono)>>,
}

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

    pub(super) fn ask(&mut self, lane: LaneId, request: Request, now: Now) {
        self.directory_due = now.mono;
        let Users { routes, by_route } = &mut self.users;
        match request {
            Request::Want { route, dst, policy } => {
                let id = self.directory.want(dst, &policy, now);
                routes.insert((lane, route), id);
                by_route.entry(id).or_default().push(((lane, route), Mono(0)));
            }
            Request::More { route, avoid } => {
                if let Some(&id) = routes.get(&(lane, route)) {
                    self.directory.more(id, avoid, now);
                }
            }
            Request::Release(route) => {
                let Some(id) = routes.remove(&(lane, route)) else { return };
                let users = by_route.entry(id).or_default();
                users.retain(|it| it.0 != (lane, route));
                if users.is_empty() {
                    by_route.remove(&id);
                }
                self.directory.release(id);
            }
        }
    }

    /// Tells the directory when a route last carried a message, so that it renews those in use first.
    pub(super) fn note_use(&mut self, user: User, at: Mono, now: Now) {
        let Some(&id) = self.users.routes.get(&user) else { return };
        let users = self.users.by_route.entry(id).or_default();
        users.iter_mut().filter(|it| it.0 == user).for_each(|it| it.1 = at);
        self.directory.on_used(id, users.iter().map(|it| it.1).fold(at, Mono::max), now);
    }

    pub(super) fn drive_directory(&mut self, now: Now) {
        self.directory_due = self.directory.drive(now);
        let book = self.directory.take_book(&self.membership.member.settings.pinned_bics, now);
        let terms = self.directory.take_terms().map(|terms| {
            terms.iter().map(|(&isd, &until)| (isd, self.clock.deadline(until))).collect()
        });
        self.names.publish(book, terms);
        while let Some(event) = self.directory.next_event() {
            let is_used = |route| self.users.by_route.contains_key(route);
            match event {
                directory::Event::Paths { ref route, paths, .. } if is_used(route) => {
                    self.set_paths(*route, Ok(paths), now);
                }
                directory::Event::NoPaths { ref route, why } if is_used(route) => {
                    self.set_paths(*route, Err(why), now);
                }
                directory::Event::Link { isd_as, ifid, down } => {
                    let end = (isd_as, ifid);
                    _ = if down { self.down.insert(end) } else { self.down.remove(&end) };
                    self.engine.set_link(isd_as, ifid, down, now);
                    self.relay.tell_all(News::Link { isd_as, ifid, down });
                }
                directory::Event::Trust => {
                    self.membership.follow_trust(self.directory.trust(), &mut self.engine, now);
                    let own = self.users.routes.keys().filter(|user| user.0 == FIRST);
                    for user in Vec::from_iter(own.copied()) {
                        self.note_use(user, self.engine.last_use(user.1), now);
                    }
                }
                other => self.lookups.push_back(other),
            }
        }
    }

    fn set_paths(&mut self, id: RouteId, found: Result<Arc<[Path]>, NoPaths>, now: Now) {
        for &((lane, route), _) in &self.users.by_route[&id] {
            match lane {
                FIRST => self.engine.set_paths(route, found.clone(), now),
                _ => self.relay.tell(lane, News::Paths(route, found.clone())),
            }
        }
    }
}
